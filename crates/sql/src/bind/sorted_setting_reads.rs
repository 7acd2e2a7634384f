//! Finds the outputs that read a setting and that PostgreSQL computes after `ORDER BY`.
//!
//! In the source of an `INSERT` they alternate with its triggers. The check of call order sees them
//! only if they follow the sort here too.

use celldb_sql_parser::ast::Language;
use celldb_sql_types::Volatility;

use super::Binder;
use crate::routine::Callee;
use crate::tree::{Expr, Field, FromItem, Select};

/// Returns whether `select` is ordered by the `WITH ORDINALITY` column, which needs no sort.
fn is_ordered_by_ordinality(select: &Select) -> bool {
    let ([FromItem::Function { id, call }], [key]) = (&select.from[..], &select.order_by[..])
    else {
        return false;
    };
    let ordinality = Field::Output(call.callee.result_types.len());
    key.expr.as_column().is_some_and(|column| column.source == *id && column.field == ordinality)
        && !key.is_descending
        && !key.is_nulls_first
        && select.grouping.is_none()
        && !select.outputs.iter().any(|output| output.contains(&Expr::is_window_call))
}

impl Binder<'_> {
    /// Returns the indexes of those outputs in `select`. PostgreSQL postpones a costly output if there
    /// is a limit, or if it `has_postponed_output` anyway.
    pub(super) fn list_late_setting_reads(
        &self,
        select: &Select,
        has_postponed_output: bool,
    ) -> Vec<usize> {
        if !self.is_trigger_source
            || self.subquery_depth > 0
            || select.is_distinct
            || select.order_by.is_empty()
            || !(select.limit.is_some() || has_postponed_output || is_ordered_by_ordinality(select))
        {
            return Vec::new();
        }
        let reads_setting = |callee: &Callee| {
            self.find_user_function(callee).is_some_and(|function| {
                function.volatility == Volatility::Stable
                    && function.body.language == Language::PlPgSql
                    && self.catalog.has_setting_read(function)
            })
        };
        let is_late = |output: &Expr| {
            output.has_callee(&reads_setting)
                && select.order_by.iter().all(|key| key.expr != *output)
        };
        (0..select.outputs.len()).filter(|&index| is_late(&select.outputs[index])).collect()
    }
}
