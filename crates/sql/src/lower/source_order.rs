//! Keeps the order of a sorted source below a filter.
//!
//! In a subquery, SQLite serves an equality with a temporary index on the source, which returns the
//! rows in its own order. The equality therefore moves into the source, or gets a form that only a
//! permanent index serves. [`stored_join`](super::stored_join) handles the remaining correlations.

use std::collections::BTreeSet;

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{Type, Value};

use super::Writer;
use super::index_use::{get_equal_operands, is_column, may_fail};
use super::stored_join::depends_only_on;
use crate::tree::{
    ColumnRef, CommonTable, Expr, ExprKind, Field, FromItem, Query, QueryBody, Select, SourceId,
};

/// Each reference to an output gets a copy of it, so nested views could grow exponentially.
const MAX_MOVED_NODE_COUNT: usize = 128;
/// Bounds the nesting of the copies in a chain of common tables.
pub(super) const MAX_SORTED_VIEW_COUNT: usize = 16;

impl Writer<'_> {
    /// Returns whether an `ORDER BY` at any depth determines the order of the rows of `query`.
    pub(super) fn is_sorted_query(&self, query: &Query, outer_tables: &[&CommonTable]) -> bool {
        let tables = Vec::from_iter(outer_tables.iter().copied().chain(&query.common_tables));
        let Some(select) = query.as_select() else {
            // With `tables`, the time would be exponential in the length of a chain of unions.
            return matches!(&query.body, QueryBody::SetOperation { is_all: true, operands, .. }
                if operands.iter().any(|operand| self.is_sorted_query(operand, &[])));
        };
        !select.order_by.is_empty()
            || (select.grouping.is_none()
                && select.find_only_item().is_some_and(|item| self.is_sorted_item(item, &tables)))
    }

    /// `tables` are the common tables in scope that have not been written yet.
    pub(super) fn is_sorted_item(&self, item: &FromItem, tables: &[&CommonTable]) -> bool {
        match item {
            // A stored source has a row number, which keeps its order in a temporary index.
            FromItem::Subquery { id, query } => {
                id.0 < u32::MAX - self.added_source_count && self.is_sorted_query(query, tables)
            }
            FromItem::CommonTable { common_table_id: id, .. } => {
                match tables.iter().rposition(|table| table.id == *id) {
                    Some(index) => self.is_sorted_query(&tables[index].query, &tables[..index]),
                    None => {
                        self.transitively_sorted_tables.contains(id)
                            && !self.open_common_tables.contains(id)
                    }
                }
            }
            _ => false,
        }
    }

    /// Returns the only source of `select`, if it is sorted and a temporary index could lose its order.
    pub(super) fn find_sorted_source<'q>(&self, select: &'q Select) -> Option<&'q FromItem> {
        // A subquery may read a common table.
        let may_repeat = self.subquery_depth > 0 || !self.open_common_tables.is_empty();
        let shows_order = (select.order_by.is_empty() || select.grouping.is_some())
            && !ignores_input_order(select);
        let item = select.find_only_item()?;
        (may_repeat && shows_order && select.filter.is_some() && self.is_sorted_item(item, &[]))
            .then_some(item)
    }

    /// Returns the equivalent of `select` with its conditions inside its sorted source, if one of
    /// those that can move is an equality.
    pub(super) fn move_equalities_into_source(&self, select: &Select) -> Option<Select> {
        let (id, source) = match self.find_sorted_source(select)? {
            FromItem::Subquery { id, query } if self.accepts_conditions(query) => (*id, &**query),
            FromItem::CommonTable { id, common_table_id } => {
                (*id, self.sorted_views.get(common_table_id)?)
            }
            _ => return None,
        };
        let view = source.as_select()?;
        // SQLite would scan the whole join for each outer row.
        if view.from.iter().any(has_outer_join) {
            return None;
        }
        let (mut moved, mut remaining, mut has_equality) = (Vec::new(), Vec::new(), false);
        for conjunct in select.filter.as_ref()?.get_conjuncts() {
            let operands =
                get_equal_operands(conjunct).or_else(|| get_not_distinct_operands(conjunct));
            let pair = operands.and_then(|(left, right)| {
                [(left, right), (right, left)].into_iter().find(|(key, probe)| {
                    depends_only_on(key, &[id]) && !probe.references(|column| column.source == id)
                })
            });
            let pair = pair.map(|(key, probe)| (expand_outputs(key, id, view), probe));
            // An earlier condition may guard a computed operand, so the conditions keep their order.
            let is_in_order = remaining.is_empty()
                || pair.as_ref().is_some_and(|(key, probe)| is_column(key) && !may_fail(probe));
            let condition = expand_outputs(conjunct, id, view);
            if is_in_order
                && !condition.is_volatile()
                && can_move(pair.as_ref().map_or(&condition, |(key, _)| key))
            {
                has_equality |= pair.is_some();
                moved.push(condition);
            } else {
                remaining.push(conjunct.clone());
            }
        }
        // A copy of a common table inside another copy would capture the columns of the latter.
        let is_captured = |column: ColumnRef| {
            source.get_leaves().any(|item| item.get_id() == Some(column.source))
        };
        if !has_equality || select.filter.iter().any(|filter| filter.references(is_captured)) {
            return None;
        }
        let mut select = Select { filter: Expr::from_conjuncts(remaining), ..select.clone() };
        let filter = Expr::from_conjuncts(view.filter.iter().cloned().chain(moved).collect());
        let mut view = Select { filter, ..view.clone() };
        select.from.clear();
        clear_unused_outputs(&mut view, id, &mut select);
        let query = Query { body: QueryBody::Select(Box::new(view)), ..source.clone() };
        select.from.push(FromItem::Subquery { id, query: Box::new(query) });
        Some(select)
    }

    /// Returns whether `query` only joins, filters, projects and sorts, without volatile calls.
    pub(super) fn accepts_conditions(&self, query: &Query) -> bool {
        query.as_select().is_some_and(|select| {
            !(select.is_distinct || select.is_barrier)
                && select.grouping.is_none()
                && select.limit.is_none()
                && select.offset.is_none()
                && !select.get_projection().any(|expr| expr.contains(&Expr::is_window_call))
        }) && !query.get_leaves().any(|item| matches!(item, FromItem::Function { .. }))
            && !query.is_volatile()
            && !query.has_volatile_expression()
            && !self.reads_volatile_table(query)
    }

    /// Returns the equivalent of `select` with `key IN (value, value)` in place of each uncorrelated
    /// `key = value` on its sorted source, and `IS TRUE` around each `IS NOT DISTINCT FROM`.
    pub(super) fn prevent_temporary_index(&self, select: &Select) -> Option<Select> {
        let id = self.find_sorted_source(select)?.get_id()?;
        let is_search = |&(key, value): &(&Expr, &Expr)| {
            is_column(key)
                && depends_only_on(key, &[id])
                && !value.is_volatile()
                && !self.uses_source(value, &|_| true)
        };
        let (mut filter, mut is_changed) = (select.filter.clone()?, false);
        for conjunct in filter.get_conjuncts_mut() {
            if get_not_distinct_operands(conjunct).is_some() && !conjunct.is_volatile() {
                let operand = Box::new(conjunct.clone());
                conjunct.kind = ExprKind::IsBoolean { operand, value: true };
                is_changed = true;
            }
            let pair = get_equal_operands(conjunct).and_then(|(left, right)| {
                [(left, right), (right, left)].into_iter().find(is_search)
            });
            let Some((key, value)) = pair else { continue };
            let second_value = match value.has_subquery() {
                true => Expr::from_constant(Value::Null, value.data_type),
                false => value.clone(),
            };
            let (operand, list) = (Box::new(key.clone()), vec![value.clone(), second_value]);
            conjunct.kind = ExprKind::InList { operand, list };
            is_changed = true;
        }
        is_changed.then(|| Select { filter: Some(filter), ..select.clone() })
    }
}

/// Returns whether `select` has one group, and only aggregates that no order of their input changes.
fn ignores_input_order(select: &Select) -> bool {
    let is_order_sensitive = |node: &Expr| {
        let ExprKind::Aggregate(call) = &node.kind else { return node.get_query().is_some() };
        match call.function.get_name() {
            "count" | "bool_and" | "bool_or" | "every" => false,
            "sum" | "avg" => !(node.data_type.is_integer() || node.data_type == Type::Numeric),
            // Equal values of other types may differ, such as 1.0 and 1.00.
            "min" | "max" => {
                !(node.data_type.is_integer()
                    || matches!(
                        node.data_type,
                        Type::Text | Type::Date | Type::Timestamp | Type::Timestamptz
                    ))
            }
            _ => true,
        }
    };
    select.grouping.as_ref().is_some_and(|grouping| {
        let mut expressions = select.get_projection().chain(&grouping.having);
        grouping.keys.is_empty() && !expressions.any(|expr| expr.contains(&is_order_sensitive))
    })
}

fn has_outer_join(item: &FromItem) -> bool {
    matches!(item, FromItem::Join(join)
        if matches!(join.kind, JoinKind::Left | JoinKind::Right | JoinKind::Full)
            || has_outer_join(&join.left) || has_outer_join(&join.right))
}

fn get_not_distinct_operands(condition: &Expr) -> Option<(&Expr, &Expr)> {
    let ExprKind::Not(operand) = &condition.kind else { return None };
    let ExprKind::IsDistinct { left, right } = &operand.kind else { return None };
    Some((left, right))
}

/// Returns `expr` with the outputs of `view` in place of the columns of the source `id`.
fn expand_outputs(expr: &Expr, id: SourceId, view: &Select) -> Expr {
    let mut expanded = expr.clone();
    expanded.replace_columns(&mut |node| {
        if let Some(index) = find_output_index(node, id) {
            *node = view.outputs[index].clone();
        }
    });
    expanded
}

fn find_output_index(expr: &Expr, id: SourceId) -> Option<usize> {
    match expr.as_column()? {
        ColumnRef { source, field: Field::Output(index), .. } if source == id => Some(index),
        _ => None,
    }
}

fn can_move(condition: &Expr) -> bool {
    let mut node_count = 0;
    condition.visit(&mut |_| node_count += 1);
    node_count <= MAX_MOVED_NODE_COUNT && !condition.has_subquery()
}

/// SQLite computes all outputs of a correlated source, and one that `reader` does not use may fail.
fn clear_unused_outputs(view: &mut Select, id: SourceId, reader: &mut Select) {
    let mut used_indexes = BTreeSet::new();
    reader.replace_columns(&mut |node| used_indexes.extend(find_output_index(node, id)));
    for (index, output) in view.outputs.iter_mut().enumerate() {
        if !used_indexes.contains(&index) {
            *output = Expr::from_constant(Value::Null, output.data_type);
        }
    }
}
