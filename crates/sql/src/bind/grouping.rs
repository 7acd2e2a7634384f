//! The rule that an aggregate query uses a column only if it has one value in each group. SQLite
//! would take the value from an arbitrary row.

use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Binder;
use super::scope::{Range, RangeKind};
use crate::tree::{ColumnRef, Expr, Field, Grouping};

impl Binder<'_> {
    pub(super) fn check_grouping<'a>(
        &self,
        grouping: &'a Grouping,
        projection: impl Iterator<Item = &'a Expr>,
    ) -> SqlResult<()> {
        // A key that refers to an output was bound under the rules of the select list.
        for key in &grouping.keys {
            if key.contains(&Expr::is_aggregate) {
                return Err(sql_error!(
                    GROUPING_ERROR,
                    "aggregate functions are not allowed in GROUP BY"
                ));
            }
            if key.contains(&Expr::is_window_call) {
                return Err(sql_error!(
                    WINDOWING_ERROR,
                    "window functions are not allowed in GROUP BY"
                ));
            }
            if key.is_volatile() {
                return Err(SqlError::unsupported("a volatile function in GROUP BY"));
            }
        }
        projection
            .chain(&grouping.having)
            .try_for_each(|expr| self.check_grouped(expr, &grouping.keys))
    }

    fn check_grouped(&self, expr: &Expr, keys: &[Expr]) -> SqlResult<()> {
        if expr.is_aggregate() || keys.contains(expr) {
            return Ok(());
        }
        let mut columns: Vec<_> = expr.as_column().into_iter().collect();
        if let Some(query) = expr.get_query() {
            query.visit(&mut |node| columns.extend(node.as_column()));
        }
        columns.into_iter().try_for_each(|column| self.check_column(column, keys))?;
        expr.get_operands().into_iter().try_for_each(|operand| self.check_grouped(operand, keys))
    }

    fn check_column(&self, column: ColumnRef, keys: &[Expr]) -> SqlResult<()> {
        let Some(range) = self.get_scope().get_ranges().find(|range| range.source == column.source)
        else {
            return Ok(());
        };
        if keys.iter().any(|key| key.as_column() == Some(column))
            || self.is_primary_key_grouped(range, keys)?
        {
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

    fn is_primary_key_grouped(&self, range: &Range, keys: &[Expr]) -> SqlResult<bool> {
        let RangeKind::Table(table_id) = range.kind else { return Ok(false) };
        let is_grouped = |column_id| {
            keys.iter().filter_map(Expr::as_column).any(|key| {
                key.source == range.source
                    && matches!(key.field, Field::Table { id, .. } if id == column_id)
            })
        };
        let primary_key = self.catalog.get_table(table_id)?.find_primary_key();
        let column_ids = primary_key.and_then(|index| index.get_column_ids());
        Ok(column_ids.is_some_and(|column_ids| column_ids.into_iter().all(is_grouped)))
    }
}
