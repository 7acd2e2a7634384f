//! `GROUP BY`, whose `ROLLUP`, `CUBE` and `GROUPING SETS` are expanded to one list of sets.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{Expr, ExprKind, Select};

/// Each set reads the input once, as one operand of a union.
const MAX_SET_COUNT: usize = 256;

/// Each set holds indexes into [`Select::group_by`].
type Sets = Vec<Vec<usize>>;

impl Parser<'_> {
    pub(super) fn parse_group_by(&mut self, select: &mut Select) -> SqlResult<()> {
        if !self.accept_sequence(&["group", "by"]) {
            return Ok(());
        }
        let is_distinct = !self.accept("all") && self.accept("distinct");
        let mut sets = vec![Vec::new()];
        for element in
            self.parse_list(|parser| parser.parse_grouping_element(&mut select.group_by))?
        {
            sets = self.combine_sets(sets, &element)?;
        }
        if sets.len() > 1 && is_distinct {
            return Err(self.create_unsupported_error("GROUP BY DISTINCT with grouping sets"));
        }
        select.grouping_sets = sets;
        Ok(())
    }

    fn parse_grouping_element(&mut self, keys: &mut Vec<Expr>) -> SqlResult<Sets> {
        if self.accept_sequence(&["(", ")"]) {
            return Ok(vec![Vec::new()]);
        }
        if self.accept_sequence(&["grouping", "sets"]) {
            let parse_elements =
                |parser: &mut Self| parser.parse_list(|parser| parser.parse_grouping_element(keys));
            let sets =
                self.parse_nested(|parser| parser.parse_parenthesized(parse_elements))?.concat();
            return self.check_set_count(sets.len()).map(|()| sets);
        }
        let is_rollup = self.is_at("rollup");
        if self.peek_symbol(1) != "(" || !self.accept_any(&["rollup", "cube"]) {
            return Ok(vec![self.parse_group_keys(keys)?]);
        }
        let groups = self.parse_parenthesized(|parser| {
            parser.parse_list(|parser| parser.parse_group_keys(keys))
        })?;
        if is_rollup {
            self.check_set_count(groups.len() + 1)?;
            return Ok((0..=groups.len()).rev().map(|length| groups[..length].concat()).collect());
        }
        groups
            .into_iter()
            .try_fold(vec![Vec::new()], |sets, group| self.combine_sets(sets, &[group, Vec::new()]))
    }

    /// Adds one key, or a parenthesized list of them, to `keys`, and returns their indexes.
    fn parse_group_keys(&mut self, keys: &mut Vec<Expr>) -> SqlResult<Vec<usize>> {
        let (first_index, is_parenthesized) = (keys.len(), self.is_at("("));
        match self.parse_expression()? {
            Expr { kind: ExprKind::Row(fields), .. } if is_parenthesized => keys.extend(fields),
            key => keys.push(key),
        }
        Ok((first_index..keys.len()).collect())
    }

    /// Returns the union of each set in `left` with each set in `right`.
    fn combine_sets(&self, mut left: Sets, right: &[Vec<usize>]) -> SqlResult<Sets> {
        if let [only] = right {
            left.iter_mut().for_each(|set| set.extend(only));
            return Ok(left);
        }
        self.check_set_count(left.len() * right.len())?;
        Ok(left
            .iter()
            .flat_map(|set| right.iter().map(|other| [&set[..], other].concat()))
            .collect())
    }

    fn check_set_count(&self, set_count: usize) -> SqlResult<()> {
        if set_count > MAX_SET_COUNT {
            let error = sql_error!(
                STATEMENT_TOO_COMPLEX,
                "too many grouping sets present (maximum {MAX_SET_COUNT})"
            );
            return Err(self.locate_error(error));
        }
        Ok(())
    }
}
