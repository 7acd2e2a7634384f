//! Conditions that select at most one row of a table.

use super::{Comparison, Expr, ExprKind, Field, SourceId};
use crate::catalog::{IndexKey, Table};

impl Expr {
    /// Returns whether this condition compares each column of a unique index of `table`, which is
    /// the item `source`, with a value that satisfies `is_fixed`.
    pub fn fixes_unique_key(
        &self,
        source: SourceId,
        table: &Table,
        is_fixed: impl Fn(&Expr) -> bool,
    ) -> bool {
        let find_column_id = |column: &Expr, value: &Expr| {
            let column = column.skip_relabeling().as_column()?;
            let Field::Table { id, .. } = column.field else { return None };
            (column.source == source && is_fixed(value)).then_some(id)
        };
        let find_fixed_column_id = |conjunct: &Expr| match &conjunct.kind {
            ExprKind::Compare { operator: Comparison::Equal, left, right } => {
                find_column_id(left, right).or_else(|| find_column_id(right, left))
            }
            _ => None,
        };
        let fixed_ids =
            Vec::from_iter(self.get_conjuncts().into_iter().filter_map(find_fixed_column_id));
        let is_fixed_key =
            |key: &IndexKey| key.get_column_id().is_some_and(|id| fixed_ids.contains(&id));
        (table.indexes.iter()).any(|index| {
            index.is_unique && index.predicate.is_none() && index.keys.iter().all(is_fixed_key)
        })
    }
}
