//! Analysis of conditions, for the rewrites that are useful only where SQLite has no index.

use super::Writer;
use super::index_layout::{list_carried_columns, may_be_long};
use crate::catalog::{Index, IndexKey, Table};
use crate::tree::{ColumnRef, Comparison, Expr, ExprKind, Field, FromItem, Select, SourceId};

impl Writer<'_> {
    /// Returns whether `expr` reads a column that satisfies `predicate` and is not a parameter.
    pub(super) fn uses_source(&self, expr: &Expr, predicate: &dyn Fn(ColumnRef) -> bool) -> bool {
        expr.references(|column| predicate(column) && !(self.is_input)(column))
    }

    /// Returns the SQLite name of `output`, if that is a column whose short values are carried by an
    /// index that `select` may search. A column that is sorted or grouped must stay a plain column.
    pub(super) fn find_carried_column(&self, output: &Expr, select: &Select) -> Option<String> {
        let column = output.as_column().filter(|&column| !(self.is_input)(column))?;
        let ColumnRef { source, field: Field::Table { id, .. }, .. } = column else { return None };
        let table = self.tables.get(&source)?;
        let carries_column = |index: &&Index| {
            let columns = list_carried_columns(table, index);
            columns.iter().any(|column| column.id == id && may_be_long(column))
        };
        let may_search = |index: &Index| {
            let is_first_key = |column: ColumnRef| {
                column.source == source
                    && matches!(column.field, Field::Table { id, .. } if index.keys[0].get_column_id() == Some(id))
            };
            let sources = list_sources(&select.from);
            sources.contains(&source)
                && (sources.len() > 1
                    || select.filter.iter().any(|filter| filter.references(is_first_key)))
        };
        let is_plain = || {
            !select.is_distinct
                && select.grouping.is_none()
                && select.order_by.iter().all(|key| key.expr != *output)
        };
        (table.indexes.iter().filter(carries_column).any(may_search) && is_plain())
            .then(|| format!("s{}.c{id}", source.0))
    }

    /// Returns whether an index may narrow the search by `exprs`. A single inequality would leave
    /// half of the table for each outer row, so a range needs two.
    pub(super) fn has_selective_index<'e>(
        &self,
        exprs: impl Iterator<Item = &'e Expr>,
        conditions: &[&Expr],
        is_searched: &dyn Fn(SourceId) -> bool,
    ) -> bool {
        let mut usable = exprs.filter(|expr| self.may_use_index(expr, conditions, is_searched));
        let is_inequality = |expr: &Expr| matches!(expr.kind, ExprKind::Compare { operator, .. } if operator != Comparison::Equal);
        usable.next().is_some_and(|first| !is_inequality(first) || usable.next().is_some())
    }

    /// Returns whether a table that `is_searched` may have an index for a column in `expr`. The
    /// keys before that column must appear in `conditions`.
    pub(super) fn may_use_index(
        &self,
        expr: &Expr,
        conditions: &[&Expr],
        is_searched: &dyn Fn(SourceId) -> bool,
    ) -> bool {
        expr.references(|ColumnRef { source, field, .. }| {
            let reads_key = |expr: &Expr, key: &IndexKey| match key.get_column_id() {
                Some(key_id) => {
                    expr.references(|column| {
                        column.source == source
                            && matches!(column.field, Field::Table { id, .. } if id == key_id)
                    }) && !compares_expression(expr, source)
                }
                None => compares_expression(expr, source),
            };
            let serves_expr = |index: &Index| {
                let is_bound =
                    |key: &&IndexKey| conditions.iter().any(|condition| reads_key(condition, key));
                let bound_count = index.keys.iter().take_while(is_bound).count();
                index.keys.iter().take(bound_count + 1).any(|key| reads_key(expr, key))
            };
            let table = self.tables.get(&source).filter(|_| is_searched(source));
            table.is_some_and(|table| {
                field == Field::Rowid
                    || table.indexes.iter().filter(|index| index.is_built()).any(serves_expr)
            })
        })
    }
}

/// Includes partial indexes.
pub(super) fn has_expression_index(table: &Table) -> bool {
    table.indexes.iter().any(|index| index.get_expressions().next().is_some())
}

pub(super) fn is_column(expr: &Expr) -> bool {
    expr.skip_relabeling().as_column().is_some()
}

/// Returns whether the comparison `expr` has an expression over `source`, instead of a column.
fn compares_expression(expr: &Expr, source: SourceId) -> bool {
    let ExprKind::Compare { left, right, .. } = &expr.kind else { return false };
    [left, right]
        .iter()
        .any(|operand| !is_column(operand) && operand.references(|column| column.source == source))
}

pub(super) fn list_sources(items: &[FromItem]) -> Vec<SourceId> {
    items.iter().flat_map(FromItem::get_leaves).filter_map(FromItem::get_id).collect()
}

pub(super) fn get_equal_operands(condition: &Expr) -> Option<(&Expr, &Expr)> {
    match &condition.kind {
        ExprKind::Compare { operator: Comparison::Equal, left, right } => Some((left, right)),
        _ => None,
    }
}

/// Returns whether `expr` has a call on the values of a row.
pub(super) fn may_fail(expr: &Expr) -> bool {
    expr.contains(&|node| node.get_callee().is_some() && node.is_row_dependent())
}
