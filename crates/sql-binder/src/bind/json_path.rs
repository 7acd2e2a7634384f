//! Chooses how a path enters a `json` object that has a key several times.
//!
//! PostgreSQL searches all such members. Earlier releases followed only the last one, and stored index
//! entries, generated columns and partitions depend on that.

use std::sync::Arc;

use celldb_sql_catalog::{Index, Table};
use celldb_sql_types::{Type, find_last_member_variant};

use super::{Binder, Clause};
use crate::routine::Routine;
use crate::tree::{Expr, ExprKind};

/// Returns whether an index or the partition key of `table` may follow a path into a `json` value.
fn has_stored_path(table: &Table) -> bool {
    let has_path = |index: &Index| {
        let mut texts = index.get_expressions().map(|stored| &stored.text);
        texts.any(|text| text.contains("#>") || text.contains("json_extract_path"))
    };
    table.indexes.iter().any(has_path)
        || table.partitioning.key.as_ref().is_some_and(|key| has_path(&key.to_index()))
}

impl Binder<'_> {
    /// Returns whether stored rows or index entries may depend on the expression that is being bound.
    pub(super) fn is_in_table_expression(&self) -> bool {
        self.scopes.last().is_some_and(|scope| {
            matches!(scope.clause, Clause::Check | Clause::IndexExpression | Clause::Definition)
        })
    }

    /// Gives `call` the earlier rule in an expression of a table, and in a statement that could use
    /// such an expression to find its rows. The variants compare as equal, because a subquery that is bound
    /// between a target and its `GROUP BY` can change the rule.
    pub(super) fn select_json_path_rule(&self, call: &mut Expr) {
        let ExprKind::Call { callee, .. } = &mut call.kind else { return };
        let (Routine::Function(function) | Routine::Operator(function)) = callee.routine else {
            return;
        };
        let is_json = callee.argument_types.first() == Some(&Type::Json);
        let Some(variant) = is_json.then(|| find_last_member_variant(function)).flatten() else {
            return;
        };
        let table_ids = self.findings.tables.scanned.iter().chain(&self.findings.tables.written);
        let mut tables = table_ids.filter_map(|&id| self.catalog.get_table(id).ok());
        if self.is_in_table_expression() || tables.any(has_stored_path) {
            let callee = Arc::make_mut(callee);
            callee.routine = match callee.routine {
                Routine::Operator(_) => Routine::Operator(variant),
                _ => Routine::Function(variant),
            };
        }
    }
}
