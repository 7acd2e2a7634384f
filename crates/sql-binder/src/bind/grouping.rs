//! Grouping sets, `GROUPING`, and the rule that an aggregate query uses a column only if it has one
//! value in each group.

use std::collections::BTreeSet;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast;
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::scope::{Range, RangeKind, Scope};
use super::sort_keys::find_or_add_expr;
use super::{Binder, Clause};
use crate::tree::{ColumnRef, Expr, ExprKind, Field, Grouping, Select, SourceId};

struct Keys<'a> {
    all: &'a [Expr],
    /// The columns that are keys in every grouping set.
    common: Vec<ColumnRef>,
}

/// A key that refers to an output was bound under the rules of the select list.
fn check_key(key: &Expr) -> SqlResult<()> {
    if key.contains(&|node| node.is_aggregate() || is_grouping_call(node)) {
        return Err(sql_error!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY"));
    }
    if key.contains(&Expr::is_window_call) {
        return Err(sql_error!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY"));
    }
    Ok(())
}

/// Returns the arguments that an aggregate with `WITHIN GROUP` evaluates once for each group.
fn get_direct_arguments(expr: &Expr) -> &[Expr] {
    if let ExprKind::Aggregate(call) = &expr.kind
        && call.is_ordered_set
        && let [arguments @ .., _sort_key] = &call.arguments[..]
    {
        return arguments;
    }
    &[]
}

pub(super) fn is_grouping_call(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Grouping(_))
}

/// Here a key is identified by its value. PostgreSQL keeps equal `keys` apart if they refer to
/// different `outputs`, so that a set can have one without the other.
pub(super) fn check_distinct_set_keys(
    select: &ast::Select,
    keys: &[Expr],
    outputs: &[Expr],
) -> SqlResult<()> {
    let written_keys = || keys.iter().zip(&select.group_by);
    let is_ambiguous = |(key, syntax)| {
        outputs.iter().filter(|&output| output == key).count() > 1
            && written_keys().any(|(other, other_syntax)| other == key && other_syntax != syntax)
    };
    if select.grouping_sets.len() > 1 && written_keys().any(is_ambiguous) {
        return Err(SqlError::unsupported(
            "grouping sets over several outputs with the same value",
        ));
    }
    Ok(())
}

impl Binder<'_> {
    pub(super) fn bind_grouping_call(&mut self, keys: &[ast::Expr]) -> SqlResult<Expr> {
        const MAX_KEY_COUNT: usize = 31;
        let clause = self.get_scope().clause;
        if !matches!(clause, Clause::Projection | Clause::Having) {
            return Err(sql_error!(
                GROUPING_ERROR,
                "grouping operations are not allowed in {}",
                clause.get_name()
            ));
        }
        if keys.len() > MAX_KEY_COUNT {
            return Err(sql_error!(
                TOO_MANY_ARGUMENTS,
                "GROUPING can have at most {MAX_KEY_COUNT} arguments"
            ));
        }
        let call = Expr::new(ExprKind::Grouping(self.bind_exprs(keys)?), Type::Int4);
        let own_ids = &self.get_scope().source_ids;
        if call.references(|_| true) && !call.references(|column| own_ids.contains(&column.source))
        {
            return Err(SqlError::unsupported("GROUPING over only the columns of an outer query"));
        }
        Ok(call)
    }

    /// Returns `None` unless `select` has grouping `sets`, `having` or an aggregate. The sets hold
    /// indexes into `written_keys`.
    pub(super) fn bind_grouping(
        &mut self,
        select: &Select,
        written_keys: Vec<Expr>,
        sets: &[Vec<usize>],
        having: Option<Expr>,
    ) -> SqlResult<Option<Grouping>> {
        let list_grouped = || select.outputs.iter().chain(&having);
        let has_grouping_call = list_grouped().any(|expr| expr.contains(&is_grouping_call));
        if list_grouped().any(|expr| expr.contains(&Expr::is_aggregate)) {
            for item in &select.from {
                self.check_not_recursive(item, "an aggregate query")?;
            }
        } else if !has_grouping_call && sets.is_empty() && having.is_none() {
            return Ok(None);
        }
        self.findings.needs_literals |= sets.len() > 1 || has_grouping_call;
        let (mut keys, mut key_indexes) = (Vec::new(), Vec::new());
        for key in written_keys {
            check_key(&key)?;
            self.record_group_key(&key);
            key_indexes.push(find_or_add_expr(&mut keys, key));
        }
        let normalize = |set: &Vec<usize>| {
            Vec::from_iter(BTreeSet::from_iter(set.iter().map(|&index| key_indexes[index])))
        };
        let mut sets: Vec<_> =
            if sets.is_empty() { vec![Vec::new()] } else { sets.iter().map(normalize).collect() };
        let is_common = |index: &usize| sets.iter().all(|set| set.contains(index));
        let common = (0..keys.len()).filter(is_common).filter_map(|index| keys[index].as_column());
        let grouped = Keys { all: &keys, common: common.collect() };
        list_grouped().try_for_each(|expr| self.check_grouped(expr, &grouped))?;
        if sets.len() > 1 {
            for row in self.list_grouped_rows(&Vec::from_iter(list_grouped()), &grouped)? {
                sets.iter_mut().for_each(|set| set.push(keys.len()));
                keys.push(row);
            }
        }
        Ok(Some(Grouping { keys, sets, having }))
    }

    /// Records `row` if the level of the table `source` has grouping sets.
    pub(super) fn record_whole_row(&mut self, source: SourceId, row: &Expr) {
        if let Some(scope) =
            self.scopes.iter_mut().rfind(|scope| scope.source_ids.contains(&source))
            && scope.has_grouping_sets
            && scope.whole_rows.iter().all(|(_, other)| other != row)
        {
            scope.whole_rows.push((source, row.clone()));
        }
    }

    /// Returns the table of `row`, if that is a recorded whole-row reference.
    pub(super) fn find_whole_row_source(&self, row: &Expr) -> Option<SourceId> {
        let mut rows = self.scopes.iter().flat_map(|scope| &scope.whole_rows);
        rows.find(|(_, other)| other == row).map(|&(source, _)| source)
    }

    /// Returns whether grouping sets can replace columns of the table `range` with nulls.
    pub(super) fn is_under_grouping_sets(&self, range: &Range) -> bool {
        let is_owner =
            |scope: &Scope| scope.has_grouping_sets && scope.source_ids.contains(&range.source);
        matches!(range.kind, RangeKind::Table(_)) && self.scopes.iter().any(is_owner)
    }

    /// Returns the whole-row references in `outputs` that depend on a grouped primary key. Each must
    /// become a key of every set, or it would have nulls for the columns that a set omits.
    fn list_grouped_rows(&self, outputs: &[&Expr], keys: &Keys) -> SqlResult<Vec<Expr>> {
        let (scope, mut rows) = (self.get_scope(), Vec::new());
        for (source, row) in &scope.whole_rows {
            let is_optional = |key: ColumnRef| key.source == *source && !keys.common.contains(&key);
            let mut ranges = scope.get_ranges().filter(|range| range.source == *source);
            if keys.all.contains(row)
                || !keys.all.iter().filter_map(Expr::as_column).any(is_optional)
                || !ranges.any(|range| self.find_grouped_primary_key(range, keys).is_some())
            {
                continue;
            }
            let mut nodes = outputs.to_vec();
            let (mut is_output, mut is_in_subquery) = (false, false);
            while let Some(node) = nodes.pop() {
                is_output |= node == row;
                if !node.is_aggregate() && !keys.all.contains(node) {
                    if let Some(query) = node.get_query() {
                        query.visit(&mut |nested| is_in_subquery |= nested == row);
                    }
                    nodes.extend(node.get_operands());
                }
            }
            if is_in_subquery {
                return Err(SqlError::unsupported(
                    "a subquery with a whole row of which a grouping set omits a column",
                ));
            }
            rows.extend(is_output.then(|| row.clone()));
        }
        Ok(rows)
    }

    fn check_grouped(&mut self, expr: &Expr, keys: &Keys) -> SqlResult<()> {
        if expr.is_aggregate() {
            let mut arguments = get_direct_arguments(expr).iter();
            return arguments.try_for_each(|argument| self.check_grouped(argument, keys));
        } else if keys.all.contains(expr) {
            return Ok(());
        }
        if let ExprKind::Grouping(arguments) = &expr.kind
            && !arguments.iter().all(|argument| keys.all.contains(argument))
        {
            return Err(sql_error!(
                GROUPING_ERROR,
                "arguments to GROUPING must be grouping expressions of the associated query level"
            ));
        }
        let mut columns: Vec<_> = expr.as_column().into_iter().collect();
        if let Some(query) = expr.get_query() {
            query.visit(&mut |node| columns.extend(node.as_column()));
        }
        columns.into_iter().try_for_each(|column| self.check_column(column, keys))?;
        expr.get_operands().into_iter().try_for_each(|operand| self.check_grouped(operand, keys))
    }

    fn check_column(&mut self, column: ColumnRef, keys: &Keys) -> SqlResult<()> {
        let Some(range) = self.get_scope().get_ranges().find(|range| range.source == column.source)
        else {
            return Ok(());
        };
        if keys.all.iter().any(|key| key.as_column() == Some(column)) {
            return Ok(());
        }
        if let Some(index_id) = self.find_grouped_primary_key(range, keys) {
            self.findings.usage.object_ids.insert(index_id);
            return Ok(());
        }
        let named_column =
            range.columns.iter().find(|candidate| candidate.expr.as_column() == Some(column));
        Err(sql_error!(
            GROUPING_ERROR,
            "column \"{}.{}\" must appear in the GROUP BY clause or be used in an aggregate function",
            range.name,
            named_column.map_or("*", |column| &column.name)
        ))
    }

    /// Returns the index of the primary key of `range`, if all its columns are among `keys`.
    fn find_grouped_primary_key(&self, range: &Range, keys: &Keys) -> Option<Oid> {
        let RangeKind::Table(table_id) = range.kind else { return None };
        let is_grouped = |column_id| {
            keys.common.iter().any(|key| {
                key.source == range.source
                    && matches!(key.field, Field::Table { id, .. } if id == column_id)
            })
        };
        let primary_key = self
            .catalog
            .get_object(table_id)?
            .as_table()?
            .find_primary_key()
            .filter(|index| index.is_unique)?;
        primary_key.get_column_ids()?.into_iter().all(is_grouped).then_some(primary_key.id)
    }
}
