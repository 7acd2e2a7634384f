//! Rejects queries in which SQLite would call a volatile function less often than PostgreSQL.

use celldb_sql_types::{SqlError, SqlResult};

use super::rewrite::is_volatile_call;
use crate::tree::{Expr, FromItem, QueryBody, Select};

/// Checks `select` before it is rewritten. Its `HAVING` is still separate.
pub(super) fn check_volatile_calls(select: &Select, having: Option<&Expr>) -> SqlResult<()> {
    if has_join(select) {
        check_join_filter(select.filter.as_ref())?;
    }
    // A sort key that equals an output is that output, in PostgreSQL too.
    let sort_keys = select
        .order_by
        .iter()
        .map(|key| &key.expr)
        .filter(|key| key.contains(&is_volatile_call) && !select.outputs.contains(key));
    let mut aggregates = Vec::new();
    for expr in select.outputs.iter().chain(having).chain(sort_keys) {
        collect_volatile_aggregates(expr, &mut aggregates)?;
    }
    Ok(())
}

/// SQLite tests a conjunct without columns in the outermost loop of a join.
pub(crate) fn check_join_filter(filter: Option<&Expr>) -> SqlResult<()> {
    let mut conjuncts = filter.into_iter().flat_map(Expr::get_conjuncts);
    if conjuncts
        .any(|conjunct| conjunct.contains(&is_volatile_call) && !conjunct.references(|_| true))
    {
        return Err(SqlError::unsupported("a volatile WHERE condition without columns in a join"));
    }
    Ok(())
}

/// Includes the joins of subqueries, which SQLite may flatten.
fn has_join(select: &Select) -> bool {
    match &select.from[..] {
        [FromItem::Subquery { query, .. }] => {
            matches!(&query.body, QueryBody::Select(inner) if inner.grouping.is_none() && has_join(inner))
        }
        items => matches!(items, [FromItem::Join(_)] | [_, _, ..]),
    }
}

/// Fails on a duplicate, because SQLite computes identical aggregate calls once.
fn collect_volatile_aggregates<'a>(
    expr: &'a Expr,
    aggregates: &mut Vec<&'a Expr>,
) -> SqlResult<()> {
    if !expr.is_aggregate() {
        return expr
            .get_operands()
            .into_iter()
            .try_for_each(|operand| collect_volatile_aggregates(operand, aggregates));
    }
    if expr.contains(&is_volatile_call) {
        if aggregates.contains(&expr) {
            return Err(SqlError::unsupported(
                "repeating an aggregate call that has a volatile function",
            ));
        }
        aggregates.push(expr);
    }
    Ok(())
}
