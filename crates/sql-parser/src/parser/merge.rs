//! `MERGE`.

use celldb_sql_types::{SqlResult, sql_error};

use super::Parser;
use crate::ast::{Insert, Merge, MergeAction, MergeClause, QualifiedName, QueryBody, With};

/// Each clause is one step of the statement.
const MAX_CLAUSE_COUNT: usize = 100;

impl Parser<'_> {
    pub(super) fn parse_merge(&mut self, with: Option<With>) -> SqlResult<Box<Merge>> {
        self.expect_sequence(&["merge", "into"])?;
        let (table, alias) = (self.parse_table_name()?, self.parse_target_alias()?);
        self.expect("using")?;
        let source = self.parse_from_item()?;
        self.expect("on")?;
        let (condition, mut clauses) = (self.parse_expression()?, Vec::<MergeClause>::new());
        while clauses.is_empty() || self.is_at("when") {
            let clause = self.parse_merge_clause(&table)?;
            if clauses.iter().any(|earlier| {
                earlier.is_matched == clause.is_matched && earlier.condition.is_none()
            }) {
                return Err(self.locate_error(sql_error!(
                    SYNTAX_ERROR,
                    "unreachable WHEN clause specified after unconditional WHEN clause"
                )));
            }
            if clauses.len() == MAX_CLAUSE_COUNT {
                return Err(self.create_unsupported_error(format!(
                    "MERGE with more than {MAX_CLAUSE_COUNT} clauses"
                )));
            }
            clauses.push(clause);
        }
        Ok(Box::new(Merge { with, table, alias, source, condition, clauses }))
    }

    fn parse_merge_clause(&mut self, table: &QualifiedName) -> SqlResult<MergeClause> {
        self.expect("when")?;
        let is_matched =
            self.expect_choice(&[(&["matched"], true), (&["not", "matched"], false)])?;
        let condition = self.parse_clause(&["and"], Self::parse_expression)?;
        self.expect("then")?;
        let action = if self.accept_sequence(&["do", "nothing"]) {
            MergeAction::Nothing
        } else if !is_matched {
            MergeAction::Insert(self.parse_merge_insert(table)?)
        } else if self.accept("delete") {
            MergeAction::Delete
        } else {
            self.expect("update")
                .and_then(|()| self.parse_assignments())
                .map(MergeAction::Update)?
        };
        Ok(MergeClause { is_matched, condition, action })
    }

    fn parse_merge_insert(&mut self, table: &QualifiedName) -> SqlResult<Box<Insert>> {
        self.expect("insert")?;
        let (columns, overriding) =
            (self.parse_optional_list(Self::parse_target_column)?, self.parse_overriding());
        let is_default_row = columns.is_empty() && self.accept("default");
        self.expect("values")?;
        let values = (!is_default_row)
            .then(|| self.parse_parenthesized(Self::parse_expressions))
            .transpose()?;
        let source = values.map(|values| QueryBody::Values(vec![values]).into());
        Ok(Box::new(Insert {
            with: None,
            table: table.clone(),
            alias: None,
            columns,
            overriding,
            source,
            copy_filter: None,
            on_conflict: None,
            returning: Vec::new(),
        }))
    }
}
