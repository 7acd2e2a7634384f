//! Finds the `STABLE` calls in the source of an `INSERT` that read `currval` or `lastval`.
//!
//! In PostgreSQL they alternate with the defaults and triggers of the target, which may call `nextval`.

use std::rc::Rc;

use celldb_sql_types::Volatility;

use super::blocking_source::has_aggregate;
use super::late_outputs::may_change_state;
use crate::catalog::{Catalog, Table};
use crate::tree::{Expr, ExprKind, FromItem, Query, QueryBody};

/// Marks those calls in the outputs of `source` volatile, so that SQLite repeats them for each row,
/// if the insert of `row` into `table` may change a sequence. Returns whether it has marked any.
pub(super) fn repeat_sequence_reads(
    source: &mut Query,
    table: &Table,
    row: &[Expr],
    catalog: &Catalog,
) -> bool {
    let may_change_sequence = row.iter().any(|value| value.has_callee(&may_change_state))
        || (catalog.get_triggers())
            .any(|trigger| trigger.table_id == table.id && trigger.is_before && trigger.is_per_row);
    if may_change_sequence
        && is_pipelined(source)
        && let QueryBody::Select(select) = &mut source.body
    {
        return mark_sequence_reads(select.outputs.iter_mut().collect(), catalog);
    }
    false
}

/// Returns `false` if `query` has a clause for which PostgreSQL may compute all outputs first. The
/// binder moves some of these clauses into a subquery.
fn is_pipelined(query: &Query) -> bool {
    query.as_select().is_none_or(|select| {
        !select.is_distinct
            && select.order_by.is_empty()
            && !has_aggregate(select)
            && query.get_leaves().all(|item| match item {
                FromItem::Subquery { query, .. } => is_pipelined(query),
                _ => true,
            })
    })
}

fn mark_sequence_reads(exprs: Vec<&mut Expr>, catalog: &Catalog) -> bool {
    let mut is_marked = false;
    for expr in exprs {
        if let ExprKind::Call { callee, .. } = &mut expr.kind
            && callee.volatility == Volatility::Stable
            && let Some(Ok(function)) =
                callee.get_user_function_id().map(|id| catalog.get_function(id))
            && catalog.has_sequence_read(function)
        {
            Rc::make_mut(callee).volatility = Volatility::Volatile;
            is_marked = true;
        }
        is_marked |= mark_sequence_reads(expr.get_operands_mut(), catalog);
    }
    is_marked
}
