//! Outputs of views that may fail. PostgreSQL merges a view into its query, and so computes them
//! only for the rows that pass the view's filter and the joins.

use celldb_sql_types::Value;

use super::Writer;
use super::hash_join::list_inner_sources;
use super::index_use::{get_equal_operands, list_sources, may_fail};
use super::stored_join::depends_only_on;
use super::subquery::{MAX_GUARD_COUNT, has_division};
use crate::tree::{ColumnRef, Expr, ExprKind, Field, FromItem, Query, Select, SourceId};

/// Each reference to an output gets a copy of it, so nested views could grow exponentially.
const MAX_HOISTED_NODE_COUNT: usize = 128;

impl Writer<'_> {
    /// Returns the equivalent of `select` that computes the fallible outputs of its views itself, if
    /// it reads any. A stored copy of a view would compute them also for rows that find no match.
    pub(super) fn hoist_view_outputs(&self, select: &Select) -> Option<Select> {
        let mut hoisted = None;
        for item in select.from.iter().flat_map(FromItem::get_leaves) {
            if let FromItem::CommonTable { common_table_id, .. } = item
                && self.open_common_tables.contains(common_table_id)
            {
                continue;
            }
            let Some(id) = item.get_id() else { continue };
            let Some(view) = self.find_view(select, id) else { continue };
            let view = self.hoist_view_outputs(view).unwrap_or_else(|| view.clone());
            hoisted = hoist_outputs(hoisted.as_ref().unwrap_or(select), id, view).or(hoisted);
        }
        hoisted
    }

    /// SQLite merges a view into its query and then copies the conditions of both into the view's
    /// subqueries, in reverse order. Returns `select` with each output that has a division inside a
    /// `CASE` on the filter of those subqueries.
    pub(super) fn guard_view_outputs(&self, select: &Select) -> Option<Select> {
        if select.grouping.is_some() || !select.outputs.iter().any(has_division) {
            return None;
        }
        let leaves = select.from.iter().flat_map(FromItem::get_leaves);
        let subqueries = leaves.filter(|item| {
            matches!(item, FromItem::Subquery { .. } | FromItem::CommonTable { .. })
                && !self.must_stay(item)
        });
        let sources: Vec<_> = subqueries.filter_map(FromItem::get_id).collect();
        let conjuncts = select.filter.as_ref()?.get_conjuncts().into_iter();
        let guards = conjuncts
            .filter(|conjunct| depends_only_on(conjunct, &sources) && !conjunct.has_subquery());
        let guard = Expr::from_conjuncts(guards.take(MAX_GUARD_COUNT).cloned().collect())?;
        let mut guarded = select.clone();
        for output in guarded.get_projection_mut().filter(|output| has_division(output)) {
            *output = evaluate_if(guard.clone(), output.take());
        }
        Some(guarded)
    }
}

/// Replaces the source `id` of `select` with `view`, extended by the operands of the outputs that
/// move into `select`. Returns `None` if none moves.
fn hoist_outputs(select: &Select, id: SourceId, mut view: Select) -> Option<Select> {
    let (view_sources, output_count) = (list_sources(&view.from), view.outputs.len());
    let is_inner = list_inner_sources(select).contains(&id);
    let mut hoist_output = |expr: &mut Expr| {
        let Some(ColumnRef { source, field: Field::Output(index), .. }) = expr.as_column() else {
            return;
        };
        if source != id
            || view.outputs[index].data_type != expr.data_type
            || !can_hoist(&view.outputs[index], &view_sources)
        {
            return;
        }
        *expr = view.outputs[index].clone();
        let mut export_operand = |operand: &mut Expr| {
            let mut added = view.outputs.iter().skip(output_count);
            let offset = added.position(|output| output == operand).unwrap_or_else(|| {
                view.outputs.push(operand.clone());
                view.outputs.len() - 1 - output_count
            });
            let field = Field::Output(output_count + offset);
            operand.kind = ExprKind::Column(ColumnRef { source: id, field, is_nullable: true });
        };
        expr.replace_columns(&mut export_operand);
        // The output must be null in the rows that an outer join adds.
        if !is_inner {
            let mut marker = Expr::from_integer(1);
            export_operand(&mut marker);
            let is_null = Expr::from_condition(ExprKind::IsNull(Box::new(marker)));
            *expr = evaluate_if(is_null.negate_if(true), expr.take());
        }
    };
    let mut select = select.clone();
    select.get_projection_mut().for_each(|expr| expr.replace_columns(&mut hoist_output));
    if let Some(grouping) = &mut select.grouping {
        let exprs = grouping.keys.iter_mut().chain(&mut grouping.having);
        exprs.for_each(|expr| expr.replace_columns(&mut hoist_output));
    }
    // PostgreSQL also computes keys and the view's own filters before the join.
    for conjunct in list_conjuncts_mut(&mut select) {
        if get_equal_operands(conjunct).is_none() && !depends_only_on(conjunct, &[id]) {
            conjunct.replace_columns(&mut hoist_output);
        }
    }
    if view.outputs.len() == output_count {
        return None;
    }
    *select.find_item_mut(|item| item.get_id() == Some(id))? =
        FromItem::Subquery { id, query: Box::new(Query::from_select(view)) };
    Some(select)
}

fn can_hoist(output: &Expr, view_sources: &[SourceId]) -> bool {
    let mut node_count = 0;
    output.visit(&mut |_| node_count += 1);
    node_count <= MAX_HOISTED_NODE_COUNT
        && may_fail(output)
        && !output.has_subquery()
        && depends_only_on(output, view_sources)
}

/// Returns the conjuncts of the filter and the join conditions of `select`.
fn list_conjuncts_mut(select: &mut Select) -> Vec<&mut Expr> {
    let (mut items, mut conditions) =
        (Vec::from_iter(&mut select.from), Vec::from_iter(&mut select.filter));
    while let Some(item) = items.pop() {
        if let FromItem::Join(join) = item {
            items.extend([&mut join.left, &mut join.right]);
            conditions.extend(&mut join.condition);
        }
    }
    conditions.into_iter().flat_map(Expr::get_conjuncts_mut).collect()
}

/// Returns `CASE WHEN condition THEN value END`.
fn evaluate_if(condition: Expr, value: Expr) -> Expr {
    let descriptor = value.get_type();
    let otherwise = Box::new(Expr::from_constant(Value::Null, value.data_type));
    let branches = vec![(condition, value)];
    Expr::from_descriptor(ExprKind::Case { operand: None, branches, otherwise }, descriptor)
}
