//! Recognizes sources of an `INSERT` that PostgreSQL 15 computes completely before the first insert.
//!
//! That takes a sort or a hash table in every plan. An index on the first key could replace it with
//! an ordered scan or an incremental sort.

use celldb_sql_parser::ast::Language;
use celldb_sql_types::Volatility;

use crate::catalog::Catalog;
use crate::routine::{Callee, internal};
use crate::tree::{Expr, Field, FromItem, Query, Select};

/// Returns whether `query` changes no setting or sequence, and every plan computes its outputs for
/// all rows before it returns one. Returns `false` if that is unknown.
pub(super) fn is_blocking_source(query: &Query, catalog: &Catalog) -> bool {
    let Some(select) = query.as_select() else { return false };
    if select.is_distinct {
        // PostgreSQL 15 has no incremental sort for `DISTINCT`, so any key suffices.
        return is_table_scan(query)
            && select.outputs.iter().any(|key| is_unordered_key(key, select, catalog));
    }
    (find_locked_sort(select).filter(|sorted| is_table_scan(sorted)))
        .and_then(Query::as_select)
        .filter(|sorted| !is_limited(sorted))
        .is_some_and(|sorted| {
            sorted.order_by.first().is_some_and(|key| is_unordered_key(&key.expr, sorted, catalog))
        })
}

fn is_limited(select: &Select) -> bool {
    select.limit.is_some() || select.offset.is_some()
}

pub(super) fn has_aggregate(select: &Select) -> bool {
    select.grouping.is_some()
        || select.get_projection().any(|expr| expr.contains(&Expr::is_window_call))
}

/// Returns the subquery into which the binder has moved the sort of `ORDER BY ... FOR UPDATE`. With
/// a limit or a volatile output in `select`, PostgreSQL computes costly outputs after that sort.
fn find_locked_sort(select: &Select) -> Option<&Query> {
    let FromItem::Subquery { query, .. } = select.find_only_item()? else { return None };
    let is_locked_sort = select.filter.as_ref()?.get_callee()?.get_name()
        == internal::LOCK_ROW.name
        && query.as_select()?.is_barrier
        && !is_limited(select)
        && !select.outputs.iter().any(|output| output.has_callee(&Callee::is_volatile));
    is_locked_sort.then_some(query)
}

/// Returns whether `query` reads one table, without aggregates, windows or volatile calls.
fn is_table_scan(query: &Query) -> bool {
    !query.has_callee(&Callee::is_volatile)
        && query.as_select().is_some_and(|select| {
            matches!(select.find_only_item(), Some(FromItem::Table { .. }))
                && !has_aggregate(select)
        })
}

/// Returns whether no index orders the rows of `select` by `key`, and no condition makes it constant.
fn is_unordered_key(key: &Expr, select: &Select, catalog: &Catalog) -> bool {
    let Some(&FromItem::Table { table_id, .. }) = select.find_only_item() else { return false };
    let filter = select.filter.as_ref();
    if let Some(column) = key.as_column() {
        let (Field::Table { id, .. }, Ok(table)) = (column.field, catalog.get_table(table_id))
        else {
            return false;
        };
        return table.indexes.iter().all(|index| !table.get_index_column_ids(index).contains(&id))
            && !filter.is_some_and(|filter| filter.references(|other| other == column));
    }
    // An index cannot call a `STABLE` function. Inlining an SQL function may remove its arguments.
    let function_id = key.get_callee().and_then(Callee::get_user_function_id);
    let arguments = key.get_operands();
    function_id.and_then(|id| catalog.get_function(id).ok()).is_some_and(|function| {
        function.volatility == Volatility::Stable && function.body.language != Language::Sql
    }) && !arguments.is_empty()
        && arguments.iter().all(|argument| argument.as_column().is_some())
        && !filter.is_some_and(|filter| {
            filter.has_callee(&|callee| callee.get_user_function_id().is_some())
        })
}
