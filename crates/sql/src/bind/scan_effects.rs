//! Decides for which rows the functions in `FROM` run, whichever order SQLite gives to its loops.

use celldb_sql_parser::ast::JoinKind;
use celldb_sql_types::{SqlError, SqlResult, Type, Volatility};

use super::Binder;
use super::rewrite::create_function_item;
use super::subplan::{
    create_subplan_callee, is_unrepeatable, is_volatile_function, select_function_columns,
};
use crate::routine::{Callee, subplan};
use crate::tree::{Expr, ExprKind, Field, FromItem, Query, QueryBody, Select, SourceId};

impl Binder<'_> {
    /// Applies PostgreSQL's rules to the `FROM` and `WHERE` of `select`. `has_target` says that a
    /// statement joins them to the table that it modifies.
    pub(super) fn control_scan_effects(
        &mut self,
        select: &mut Select,
        has_target: bool,
    ) -> SqlResult<()> {
        if !matches!(select.from[..], [] | [FromItem::Table { .. }]) {
            if self.has_order_sensitive_call(select)
                && let Some(FromItem::Subquery { query, .. }) =
                    select.find_item_mut(|item| matches!(item, FromItem::Subquery { .. }))
            {
                keep_order(query);
            }
            self.memoize_lateral_calls(select, has_target)?;
        }
        self.hoist_guards(select);
        Ok(())
    }

    /// Returns whether `select` has a lateral call with side effects, which PostgreSQL makes in the
    /// order of the rows that it refers to.
    pub(super) fn has_order_sensitive_call(&self, select: &Select) -> bool {
        self.may_call_effects()
            && select.from.iter().flat_map(FromItem::get_leaves).any(|item| {
                matches!(item, FromItem::Function { call, .. } if call.arguments.references(|_| true)
                    && (self.is_effectful_callee(&call.callee) || self.has_effectful_call(&call.arguments)))
            })
    }

    /// Returns whether SQLite may merge the current query into an outer one.
    fn may_be_merged(&self) -> bool {
        self.list_query_scopes().nth(1).is_some() || !self.bindings.ranges.is_empty()
    }

    /// PostgreSQL also tests the conjuncts of `having` that read no row before the scan.
    pub(super) fn copy_having_guards(&self, select: &mut Select, having: &Expr) {
        let own_ids = &self.get_scope().source_ids;
        let is_guard = |conjunct: &&Expr| {
            !conjunct.references(|column| own_ids.contains(&column.source))
                && !conjunct.contains(&|node| {
                    node.is_aggregate() || matches!(node.kind, ExprKind::InQuery { .. })
                })
                && !conjunct.is_volatile()
        };
        let guards: Vec<_> = having.get_conjuncts().into_iter().filter(is_guard).cloned().collect();
        if !guards.is_empty() && self.has_effects(&Query::from_select(select.clone())) {
            select.filter =
                Expr::from_conjuncts(guards.into_iter().chain(select.filter.take()).collect());
        }
    }

    /// PostgreSQL tests a condition that reads no row of the query once, before the scan. SQLite
    /// does that only if the condition has no subquery, so it becomes a call.
    fn hoist_guards(&mut self, select: &mut Select) {
        let leaves = select.from.iter().flat_map(FromItem::get_leaves);
        let mut own_ids: Vec<_> = leaves.filter_map(FromItem::get_id).collect();
        own_ids.extend(self.get_scope().source_ids.iter().filter(|&&id| id == SourceId::TARGET));
        // SQLite may also merge a subquery in `FROM` or a view into an outer join.
        let may_be_copied = self.subquery_depth > 0 || self.may_be_merged();
        let is_guard = |conjunct: &Expr| {
            (conjunct.has_subquery() || may_be_copied)
                && !conjunct.references(|column| own_ids.contains(&column.source))
                && !conjunct.has_callee(&is_volatile_function)
        };
        if !self.may_call_effects()
            || !list_scan_conditions(select).iter().any(|conjunct| is_guard(conjunct))
            || !self.has_effects(&Query::from_select(Select {
                from: select.from.clone(),
                filter: select.filter.clone(),
                ..Select::default()
            }))
        {
            return;
        }
        for guard in list_scan_conditions(select).into_iter().filter(|conjunct| is_guard(conjunct))
        {
            let query =
                Query::from_select(Select { outputs: vec![guard.clone()], ..Select::default() });
            if let Some(call) = self.share_row(&query).and_then(|mut fields| fields.pop()) {
                *guard = call;
            }
        }
    }

    /// Makes each correlated, volatile function run once for each combination of the rows that it
    /// refers to, and not again for the rows of other items.
    fn memoize_lateral_calls(&mut self, select: &mut Select, has_target: bool) -> SqlResult<()> {
        let leaves = || select.from.iter().flat_map(FromItem::get_leaves);
        let calls: Vec<_> = leaves()
            .filter_map(|item| Some((item.get_id()?, select_function_columns(item)?)))
            .filter(|(_, query)| query.has_callee(&is_unrepeatable))
            .collect();
        if calls.is_empty() {
            return Ok(());
        }
        let scan = Query::from_select(select.clone());
        let mut outer_columns = scan.find_outer_references().columns;
        outer_columns.retain(|column| {
            !(has_target && column.references(|column| column.source == SourceId::TARGET))
        });

        let items: Vec<_> = scan.get_leaves().collect();
        for (id, query) in calls {
            let key_items = list_key_items(id, &items);
            let has_other_items = has_target || key_items.len() + 1 < items.len();
            if self.is_in_recursive_term() {
                // The rows of the working table have no key.
                if has_other_items && self.has_effects(&query) {
                    return Err(SqlError::unsupported(
                        "a lateral function with side effects in a join of a recursive term",
                    ));
                }
                continue;
            }
            // An outer query may add items.
            let is_needed = has_other_items
                || (self.may_be_merged()
                    && self.has_effects(&query)
                    && key_items.iter().all(|item| has_row_number(item)));
            let Some(references) = self.find_subplan_references(&query).filter(|_| is_needed)
            else {
                continue;
            };
            let result_types = query.get_column_types();
            let index = self.add_subplan(query, &references);
            let mut arguments = references.columns;
            arguments.extend(key_items.into_iter().filter_map(|item| self.create_row_key(item)));
            let callee = create_subplan_callee(&subplan::ROWS, index, &arguments, result_types);
            if let Some(item) = select.find_item_mut(|item| item.get_id() == Some(id)) {
                *item = create_function_item(
                    id,
                    Callee { volatility: Volatility::Volatile, ..callee },
                    arguments,
                    false,
                )?;
            }
            if let Some(column) = outer_columns.first() {
                let arguments = vec![Expr::from_condition(ExprKind::IsNull(Box::new(Expr::new(
                    ExprKind::Coalesce(vec![column.clone()]),
                    column.data_type,
                ))))];
                let callee =
                    create_subplan_callee(&subplan::RESET, index, &arguments, vec![Type::Bool]);
                let conjuncts =
                    [Expr::from_call(callee, arguments)].into_iter().chain(select.filter.take());
                select.filter = Expr::from_conjuncts(conjuncts.collect());
            }
        }
        Ok(())
    }

    /// Returns an integer that differs between the rows of one scan of `item`.
    fn create_row_key(&mut self, item: &FromItem) -> Option<Expr> {
        let id = item.get_id()?;
        let field = match (item, item.get_callee()) {
            (FromItem::Table { .. }, _) => Field::Rowid,
            (_, Some(callee)) => Field::Output(callee.result_types.len()),
            (_, None) => {
                let column_count = self
                    .get_scope()
                    .get_ranges()
                    .find(|range| range.source == id)?
                    .get_row_fields()
                    .len();
                self.numbered_sources.push(id);
                Field::Output(column_count)
            }
        };
        Some(Expr::from_column(id, field, Type::Int8, true))
    }
}

/// SQLite drops the `ORDER BY` of an operand of a join, unless that has a limit.
pub(super) fn keep_order(query: &mut Query) {
    if let QueryBody::Select(select) = &mut query.body {
        select.is_barrier |= !select.order_by.is_empty();
    }
}

fn has_row_number(item: &FromItem) -> bool {
    !matches!(item, FromItem::Subquery { .. } | FromItem::CommonTable { .. })
}

/// Returns the `items` that the function `id` refers to, directly or through other functions.
fn list_key_items<'i>(id: SourceId, items: &[&'i FromItem]) -> Vec<&'i FromItem> {
    let (mut ids, mut key_items) = (vec![id], Vec::new());
    // A function can refer only to the items before it.
    for &item in items.iter().rev() {
        if !item.get_id().is_some_and(|own_id| ids.contains(&own_id)) {
            continue;
        }
        key_items.extend((item.get_id() != Some(id)).then_some(item));
        if let FromItem::Function { call, .. } = item {
            call.arguments
                .visit(&mut |node| ids.extend(node.as_column().map(|column| column.source)));
        }
    }
    key_items
}

/// Returns the conjuncts that every row of the scan must satisfy.
fn list_scan_conditions(select: &mut Select) -> Vec<&mut Expr> {
    let (mut items, mut conditions) =
        (Vec::from_iter(&mut select.from), Vec::from_iter(&mut select.filter));
    while let Some(item) = items.pop() {
        if let FromItem::Join(join) = item
            && join.kind == JoinKind::Inner
        {
            items.extend([&mut join.left, &mut join.right]);
            conditions.extend(&mut join.condition);
        }
    }
    conditions.into_iter().flat_map(Expr::get_conjuncts_mut).collect()
}
