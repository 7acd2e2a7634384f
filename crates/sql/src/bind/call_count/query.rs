//! The positions of the clauses and `FROM` items of a query.

use celldb_sql_parser::ast::{JoinKind, SetOperator};
use celldb_sql_types::{SqlResult, Type, Value, count_steps};

use super::conditions::{FOLDED_CONSTANT, has_folded_null, is_cheap};
use super::planner::{
    Scan, depends_on_row, has_window, is_filtered_last, is_limited, is_merged, list_nullable_sides,
};
use super::{Checker, DefinedTable, Demand, Mismatch, OuterCondition, Position};
use crate::routine::{internal, subplan};
use crate::tree::{
    ColumnRef, Expr, ExprKind, Field, FromItem, Query, QueryBody, Select, SourceId, TableCall,
};

const OUTER_CONDITION: &str = "in a subquery that an outer condition could filter first";
const LIMITED_SORT: &str = "below a limited sort that an index could serve";
const SUBQUERY_ORDER: &str = "among several conditions with subqueries";
const EARLY_STOP: &str = "in a subquery that its reader may stop early";

impl<'q> Checker<'q, '_> {
    pub(super) fn check_query(
        &mut self,
        query: &'q Query,
        mut position: Position,
        conditions: &[OuterCondition],
    ) -> SqlResult<()> {
        count_steps(1)?;
        let (table_count, loop_depth) = (self.tables.len(), position.loop_depth);
        self.tables
            .extend(query.common_tables.iter().map(|table| DefinedTable { table, loop_depth }));
        if !is_merged(query) {
            position.is_joined = false;
        }
        if position.skips_outputs && query.as_select().is_none() {
            position.skips_outputs = false;
            position = position.add_start_mismatch(Mismatch::in_every_plan("in this EXISTS"));
        }
        match &query.body {
            QueryBody::Select(select) => self.check_select(select, position, conditions)?,
            QueryBody::Values(rows) => {
                let demand = if rows.len() > 1 { position.demand } else { Demand::All };
                for (index, row) in rows.iter().enumerate() {
                    let position = position
                        .enter_row(demand)
                        .add_start_mismatch(demand.find_mismatch().filter(|_| index > 0));
                    row.iter().try_for_each(|value| self.check_expr(value, position, &[]))?;
                }
            }
            QueryBody::SetOperation { operator, is_all, operands } => {
                if !is_all {
                    let mismatch = Mismatch::in_every_plan("in a set operation under a limit");
                    position.demand = position.demand.require_all(mismatch);
                }
                for (index, operand) in operands.iter().enumerate() {
                    let mut position = position;
                    // SQLite stops at the last row that can be in the result.
                    if *operator == SetOperator::Intersect
                        || (*operator == SetOperator::Except && index > 0)
                    {
                        position = position
                            .add_start_mismatch(Mismatch::in_every_plan("in INTERSECT or EXCEPT"));
                    }
                    let is_recursive = operand.get_leaves().any(|item| {
                        matches!(item, FromItem::CommonTable { common_table_id, .. } if self.open_table_ids.contains(common_table_id))
                    });
                    position = self.enter_subquery(operand, position);
                    position.loop_depth += usize::from(is_recursive);
                    if index > 0 && position.demand != Demand::All {
                        position = position.enter_branch().add_start_mismatch(
                            position.demand.find_mismatch().filter(|_| *is_all),
                        );
                    }
                    let conditions =
                        if *operator == SetOperator::Except { &[] } else { conditions };
                    self.check_query(operand, position, conditions)?;
                }
            }
        }
        self.tables.truncate(table_count);
        Ok(())
    }

    fn check_select(
        &mut self,
        select: &'q Select,
        mut position: Position,
        conditions: &[OuterCondition],
    ) -> SqlResult<()> {
        let mut scan = Scan::new(&select.from, None, &select.filter);
        self.register_constant_columns(&select.from, &scan);
        let keys = select.grouping.as_ref().map(|grouping| &grouping.keys[..]);
        let having = select.grouping.as_ref().and_then(|grouping| grouping.having.as_ref());
        let unread_outputs = std::mem::take(&mut position.unread_outputs);
        let is_result = self.result.is_some_and(|result| std::ptr::eq(result, select));
        let is_unread = |index: usize| match index < select.outputs.len() {
            true => {
                index < u64::BITS as usize
                    && unread_outputs >> index & 1 == 1
                    && !select.is_distinct
            }
            // SQLite drops the order of a subquery that is joined or aggregated.
            false => !is_result && !is_limited(select) && !select.is_barrier,
        };
        let is_read = |(index, expr): &(usize, &Expr)| {
            !expr.is_folded_to_null()
                && (!is_unread(*index) || expr.has_callee(&subplan::may_have_effects))
        };
        let projection = select.get_projection().enumerate().filter(is_read).map(|(_, expr)| expr);
        scan.readers = projection.chain(having).chain(keys.into_iter().flatten()).collect();
        (scan.is_distinct, scan.is_joined) =
            (select.is_distinct || position.is_distinct, position.is_joined);
        for limit in select.limit.iter().chain(&select.offset) {
            self.check_expr(limit, position.enter_start(), &[])?;
        }
        let skips_outputs = std::mem::take(&mut position.skips_outputs);
        // PostgreSQL drops these clauses in `EXISTS`.
        let is_sorted = |select: &Select| !select.order_by.is_empty();
        let has_barrier = |predicate: &dyn Fn(&Select) -> bool| {
            matches!(&select.from[..], [FromItem::Subquery { query, .. }, ..]
                if query.as_select().is_some_and(|inner| inner.is_barrier && predicate(inner)))
        };
        if skips_outputs
            && (is_sorted(select)
                || has_barrier(&is_sorted)
                || keys.is_some_and(|keys| !keys.is_empty()))
        {
            position = position.add_start_mismatch(Mismatch::in_every_plan("in this EXISTS"));
        }
        let is_filtered = !is_limited(select) && move_conditions(select, conditions, &mut scan);
        // A condition on a constant output becomes a guard in PostgreSQL.
        if scan.moved_conditions.iter().any(|(columns, _)| columns.is_empty()) {
            position = position.add_start_mismatch(Mismatch::in_some_plans(OUTER_CONDITION));
        }
        if having.is_some_and(has_folded_null) {
            position = position.add_start_mismatch(Mismatch::in_some_plans(FOLDED_CONSTANT));
        }
        let [output_demand, group_demand, mut scan_demand] =
            self.derive_demands(select, &scan, position.demand);
        // PostgreSQL stops at the last row whose rank can satisfy a condition.
        let is_presorted_window = |node: &Expr| {
            matches!(&node.kind, ExprKind::Aggregate(call) if call.window.as_ref().is_some_and(|window| {
               window.partition_by.is_empty() && window.order_by.first().is_none_or(|key| self.may_be_presorted(&key.expr, &scan))
            }))
        };
        let mut tested_outputs = conditions
            .iter()
            .flat_map(|condition| &condition.output_indexes)
            .filter_map(|&index| select.outputs.get(index));
        if tested_outputs.any(is_presorted_window) {
            scan_demand =
                scan_demand.max(Demand::Prefix.require_all(Mismatch::in_some_plans(LIMITED_SORT)));
        }

        let mut row = position;
        if is_filtered {
            row = row.add_count_mismatch(Mismatch::in_every_plan(OUTER_CONDITION));
        }
        row.is_conditional |= !select.from.is_empty() || select.filter.is_some();
        if select.filter.is_some() {
            // One start more may be the only one that has a row.
            row = row.add_start_mismatch(position.count_mismatch);
        }
        let mut output = row.enter_row(output_demand);
        if select.offset.as_ref().is_some_and(|offset| offset.as_constant() != Some(&Value::Int(0)))
        {
            output = output
                .add_count_mismatch(Mismatch::in_every_plan("before OFFSET"))
                .add_start_mismatch(Mismatch::in_some_plans("before OFFSET"));
        }
        let expands_rows = scan
            .leaves
            .iter()
            .any(|item| matches!(item, FromItem::Function { call, .. } if call.is_inner_loop));
        let is_plain = keys.is_none()
            && select.offset.is_none()
            && !(has_window(select) || has_barrier(&|_| true) || expands_rows);
        // Neither executor computes the outputs of a plain query in `EXISTS`.
        if skips_outputs && !is_plain {
            output = output.add_start_mismatch(Mismatch::in_every_plan("in this EXISTS"));
        }
        let source_ids = if keys.is_some_and(<[_]>::is_empty) { &[] } else { &scan.source_ids[..] };
        let set_call_id = find_projected_set_call(select);
        for (index, expr) in
            select.outputs.iter().enumerate().filter(|_| !(skips_outputs && is_plain))
        {
            let mut output = output;
            if is_unread(index) {
                output.unread_table_count = self.tables.len();
            }
            // PostgreSQL computes the other outputs once more, when it finds that the set has ended.
            let output = output.add_count_mismatch(
                Mismatch::in_some_plans("beside a set-returning function").filter(|_| {
                    set_call_id.is_some_and(|id| !expr.references(|column| column.source == id))
                }),
            );
            // PostgreSQL postpones a costly output until after the sort if it expects to stop early.
            let may_be_postponed = position.demand != Demand::All
                && !select.is_distinct
                && is_sorted(select)
                && select.order_by.iter().all(|key| key.expr != *expr);
            let mismatch = Mismatch::in_some_plans(EARLY_STOP)
                .filter(|_| may_be_postponed && self.may_scan_many_rows(select));
            self.check_expr(expr, output.add_count_mismatch(mismatch), source_ids)?;
        }
        for (index, key) in select.order_by.iter().enumerate() {
            // SQLite omits a key that cannot change the order.
            let is_computed = index == 0
                && scan.leaves.len() == 1
                && keys.is_none()
                && self.may_scan_many_rows(select)
                && (select.is_barrier || is_limited(select) || is_result);
            let mismatch = Mismatch::in_every_plan("in this sort key").filter(|_| !is_computed);
            if !select.outputs.contains(&key.expr) {
                self.check_expr(&key.expr, output.add_start_mismatch(mismatch), source_ids)?;
            }
        }
        if let Some(having) = having {
            let mut group = row.enter_row(group_demand);
            let is_negated_or = |test: &Expr| matches!(&test.kind, ExprKind::Not(operand) if operand.contains(&|node| matches!(node.kind, ExprKind::Or(_))));
            if having.get_conjuncts().len() > 1 || is_negated_or(having) {
                group = group.add_count_mismatch(Mismatch::in_some_plans("in HAVING with AND"));
            }
            self.check_expr(having, group, source_ids)?;
            for conjunct in having.get_conjuncts() {
                if !conjunct.contains(&Expr::is_aggregate) && !conjunct.is_volatile() {
                    scan.moved_conditions.push((scan.list_columns(conjunct), true));
                }
            }
        }
        let mut aggregated = row.enter_row(match keys {
            Some([_, ..]) => group_demand.require_all(Mismatch::in_some_plans(EARLY_STOP)),
            _ => Demand::All,
        });
        if scan.moved_conditions.iter().any(|(columns, _)| !columns.is_empty()) {
            aggregated = aggregated.add_count_mismatch(Mismatch::in_every_plan(OUTER_CONDITION));
        }
        // SQLite does not recognize an aggregate with a subquery when a sort key repeats it.
        let has_subquery = |node: &Expr| node.is_aggregate() && node.has_subquery();
        if select.order_by.iter().any(|key| key.expr.contains(&has_subquery)) {
            aggregated = aggregated.add_count_mismatch(Mismatch::in_every_plan("in this sort key"));
        }
        if skips_outputs {
            aggregated = aggregated.add_start_mismatch(Mismatch::in_every_plan("in this EXISTS"));
        }
        let is_window_repeated =
            select.order_by.iter().any(|key| key.expr.contains(&Expr::is_window_call));
        let windowed = row.enter_row(group_demand).add_count_mismatch(
            Mismatch::in_every_plan("in this sort key").filter(|_| is_window_repeated),
        );
        for expr in &scan.readers {
            self.check_aggregates(expr, [aggregated, windowed], &scan.source_ids)?;
        }
        // Without an aggregate that is read, PostgreSQL does not scan a union.
        if keys.is_some_and(<[_]>::is_empty)
            && !scan.readers.iter().any(|reader| reader.contains(&Expr::is_aggregate))
            && matches!(select.find_only_item(), Some(FromItem::Subquery { query, .. }) if query.as_select().is_none())
        {
            position =
                position.add_start_mismatch(Mismatch::in_some_plans("below an unused aggregate"));
        }
        for key in keys.into_iter().flatten() {
            self.check_expr(key, aggregated, &scan.source_ids)?;
        }
        self.check_scan(&select.from, &scan, Position { demand: scan_demand, ..position })
    }

    /// Returns the demands on the outputs, on the groups and on the scan of `select`.
    fn derive_demands(&self, select: &Select, scan: &Scan, mut demand: Demand) -> [Demand; 3] {
        let keys = select.grouping.as_ref().map(|grouping| &grouping.keys[..]);
        if keys.is_some_and(<[_]>::is_empty) {
            let mismatch = Mismatch::in_some_plans("below min or max")
                .filter(|_| self.may_search_extremes(select, scan));
            return [Demand::All, Demand::All, mismatch.map_or(Demand::All, Demand::Unequal)];
        }
        if let Some(limit) = &select.limit {
            demand = match limit.as_constant() {
                Some(Value::Int(1)) => Demand::Prefix,
                _ => demand.max(Demand::Prefix),
            };
        }
        if !self.may_scan_many_rows(select) {
            return [Demand::All; 3];
        }
        // PostgreSQL does not sort by a constant, so its only group streams.
        let is_constant = |key: &Expr| {
            key.as_column().is_some_and(|column| self.find_constant_column(column).is_some())
        };
        if keys.into_iter().flatten().any(is_constant) {
            demand = demand.require_all(Mismatch::in_every_plan(EARLY_STOP));
        }
        let limited_sort = Mismatch::in_some_plans(LIMITED_SORT);
        if let Some(first_key) = select.order_by.first() {
            if !self.may_be_presorted(&first_key.expr, scan) {
                // A sort below the groups or the windows can also give the order.
                let is_sorted_below = (keys.is_some() || has_window(select))
                    && !first_key.expr.is_volatile()
                    && !first_key
                        .expr
                        .contains(&|node| matches!(node.kind, ExprKind::Aggregate(_)));
                if is_sorted_below
                    && keys.into_iter().flatten().all(|key| !self.may_be_presorted(key, scan))
                {
                    demand = demand.require_all(limited_sort);
                    return [demand, demand, Demand::All];
                }
                demand =
                    if is_sorted_below { demand.require_all(limited_sort) } else { Demand::All };
            } else if select.is_distinct || keys.is_some() || !self.scans_in_key_order(select, scan)
            {
                demand = demand.require_all(limited_sort);
            }
        }
        if select.is_distinct {
            demand = demand.require_all(Mismatch::in_every_plan("in DISTINCT under a limit"));
        }
        let output_demand = demand;
        if has_window(select) {
            demand = demand.require_all(Mismatch::in_every_plan("below a window under a limit"));
        }
        let scan_demand = match keys {
            Some(keys) if keys.iter().any(|key| self.may_be_presorted(key, scan)) => {
                demand.require_all(limited_sort)
            }
            Some(_) => Demand::All,
            None => demand,
        };
        [output_demand, demand, scan_demand]
    }

    /// Checks `items` and the conditions of `scan`, which may also have the target of a write.
    pub(super) fn check_scan(
        &mut self,
        items: &'q [FromItem],
        scan: &Scan<'q, '_>,
        mut position: Position,
    ) -> SqlResult<()> {
        let is_whole_join = !position.is_joined && position.demand == Demand::All;
        position.is_joined |= scan.leaves.len() > 1 || scan.has_semi_join();
        if self.may_be_folded_to_empty(scan) {
            position = position.add_start_mismatch(Mismatch::in_some_plans(FOLDED_CONSTANT));
        }
        let mut row = position.enter_row(position.demand);
        row.is_conditional |= !scan.leaves.is_empty() || scan.filter.len() > 1;
        row.is_in_early_condition |=
            position.demand.find_mismatch().is_some_and(|mismatch| mismatch.is_certain);
        self.register_constant_columns(items, scan);
        if scan.moved_conditions.iter().any(|(_, is_blocked)| *is_blocked) {
            row = row.add_count_mismatch(Mismatch::in_every_plan(OUTER_CONDITION));
        }
        let is_correlated = |condition: &Expr| {
            condition.contains(&|node| {
                node.get_query().is_some_and(|query| {
                    query
                        .find_outer_references()
                        .columns
                        .iter()
                        .any(|column| !scan.list_columns(column).is_empty())
                })
            })
        };
        let is_plain =
            !position.is_joined && scan.leaves.iter().all(|item| is_filtered_last(item, &is_cheap));
        let mismatch = if !is_plain {
            Mismatch::in_some_plans("in a condition of a join")
        } else if scan.filter.iter().filter(|condition| is_correlated(condition)).count() > 1 {
            Mismatch::in_some_plans(SUBQUERY_ORDER)
        } else {
            None
        };
        for condition in &scan.filter {
            // PostgreSQL may estimate that such a subquery costs less than the other conditions.
            let is_bare = |node: &Expr| {
                node.get_query().is_some_and(|query| query.get_leaves().next().is_none())
            };
            let order_mismatch = Mismatch::in_some_plans(SUBQUERY_ORDER)
                .filter(|_| scan.filter.len() > 1 && condition.contains(&is_bare));
            // The cost of `IN` decides its position among the guards.
            let follows_guard = scan.is_guard(condition)
                && (position.is_guarded
                    || scan.filter.iter().any(|other| {
                        !std::ptr::eq(*other, *condition)
                            && scan.is_guard(other)
                            && self.has_in_subquery(other)
                    }));
            let guard_mismatch =
                Mismatch::in_some_plans("in one of several guards").filter(|_| follows_guard);
            let mismatch =
                mismatch.filter(|_| !(is_whole_join && self.is_tested_after_join(condition, scan)));
            let row = row
                .add_count_mismatch(mismatch.max(order_mismatch))
                .add_start_mismatch(guard_mismatch.max(self.find_order_mismatch(condition, scan)));
            self.check_expr(condition, row, &scan.source_ids)?;
        }
        let has_guard = scan.filter.iter().any(|condition| scan.is_guard(condition));
        position.is_guarded |= has_guard;
        if has_guard {
            // One start more may be the only one that passes the guard.
            position = position.enter_branch().add_start_mismatch(position.count_mismatch);
        }
        let is_filtered = scan.leaves.len() == 1 && !scan.filter.is_empty();
        position.is_in_early_condition |= is_filtered
            && position.demand != Demand::All
            && !matches!(scan.leaves[0], FromItem::Function { .. });
        if position.is_nullable && has_guard {
            position = position
                .add_start_mismatch(Mismatch::in_every_plan("behind a guard in an outer join"));
        }
        items.iter().try_for_each(|item| self.check_item(item, scan, position))
    }

    fn check_item(
        &mut self,
        item: &'q FromItem,
        scan: &Scan<'q, '_>,
        mut position: Position,
    ) -> SqlResult<()> {
        let is_only_item = scan.leaves.len() == 1;
        let joined_demand = position.demand.require_all(Mismatch::in_every_plan(EARLY_STOP));
        // SQLite computes a correlated query again for each row of an outer loop.
        let is_outer_loop = std::ptr::eq(item, scan.leaves[0]) && scan.leaves[1..].iter().all(|other| matches!(other, FromItem::Function { call, .. } if call.is_inner_loop || call.arguments.references(|column| Some(column.source) == item.get_id())));
        let enter_stored = |query: &Query, position: Position| {
            let is_repeated = !is_outer_loop && !query.find_outer_references().columns.is_empty();
            position.add_count_mismatch(
                Mismatch::in_every_plan("in a correlated operand of a join")
                    .filter(|_| is_repeated),
            )
        };
        let is_lateral = matches!(item, FromItem::Function { call, .. }
            if call.is_inner_loop || !scan.list_columns(&call.arguments).is_empty());
        if !(is_outer_loop || is_lateral || matches!(item, FromItem::Join(_))) {
            position = position.enter_operand();
        }
        match item {
            FromItem::Table { .. } => Ok(()),
            FromItem::Join(join) => {
                let mismatch = Mismatch::in_some_plans("in a condition of a join");
                let row = position.enter_row(position.demand).enter_branch();
                if let Some(condition) = &join.condition {
                    let row = match join.kind {
                        // PostgreSQL may remove an operand that nothing reads, together with the condition.
                        JoinKind::Left | JoinKind::Right
                            if !scan.is_read(&join.left) || !scan.is_read(&join.right) =>
                        {
                            row.add_start_mismatch(mismatch)
                        }
                        _ => row.add_count_mismatch(mismatch),
                    };
                    self.check_expr(condition, row, &scan.source_ids)?;
                }
                let mut conjuncts = join.condition.iter().flat_map(Expr::get_conjuncts);
                let has_guard = conjuncts.any(|conjunct| scan.is_guard(conjunct));
                for (operand, is_nullable) in
                    [&join.left, &join.right].into_iter().zip(list_nullable_sides(join.kind))
                {
                    let mut position = position;
                    position.is_nullable |= is_nullable;
                    if has_guard
                        && (is_nullable || (position.is_nullable && join.kind == JoinKind::Inner))
                    {
                        let mismatch = Mismatch::in_every_plan("behind a guard in an outer join");
                        position = position.add_start_mismatch(mismatch);
                    }
                    if is_nullable
                        && scan.may_remove(
                            operand,
                            self.may_have_unique_rows(operand),
                            join.condition.as_ref(),
                        )
                    {
                        let mismatch = Mismatch::in_every_plan("in an unused operand of a join");
                        position = position.add_start_mismatch(mismatch);
                    }
                    // An outer condition can make the join an inner one, whose condition precedes the calls.
                    let has_outer_condition = scan.is_joined
                        || scan.leaves.len() > 2
                        || !scan.filter.is_empty()
                        || !scan.moved_conditions.is_empty();
                    let reads_other_side = |conjunct: &Expr| {
                        let columns = scan.list_columns(conjunct);
                        !columns.is_empty()
                            && columns.iter().all(|column| Some(column.source) != operand.get_id())
                    };
                    if is_nullable
                        && has_outer_condition
                        && matches!(operand, FromItem::Function { .. })
                        && join.condition.iter().flat_map(Expr::get_conjuncts).any(reads_other_side)
                    {
                        position = position
                            .add_count_mismatch(Mismatch::in_some_plans("in this outer join"));
                    }
                    self.check_item(operand, scan, position)?;
                }
                Ok(())
            }
            FromItem::Computed { id, callee } => {
                position.unread_outputs = scan.find_unread_outputs(*id);
                let Some(index) = subplan::find_index(callee) else { return Ok(()) };
                let mut conditions = scan.list_item_conditions(*id);
                // PostgreSQL moves no condition into a `WITH` query or a function.
                conditions.retain(|_| self.binder.subplans[index].subplan.is_subquery);
                conditions.iter_mut().for_each(|condition| condition.is_blocked = true);
                self.check_shared_subplan(index, position, &conditions)
            }
            FromItem::CommonTable { common_table_id, .. } => {
                if !is_only_item {
                    position.demand = joined_demand;
                }
                if let Some(defined) =
                    self.tables.iter().rfind(|defined| defined.table.id == *common_table_id)
                {
                    position = enter_stored(&defined.table.query, position);
                }
                position.unread_outputs =
                    item.get_id().map_or(0, |id| scan.find_unread_outputs(id));
                self.check_common_table(*common_table_id, position)
            }
            FromItem::Subquery { id, query } => {
                let mut conditions = scan.list_item_conditions(*id);
                position.unread_outputs = scan.find_unread_outputs(*id);
                position.is_distinct = scan.is_distinct;
                let is_barrier = query.has_volatile_expression();
                if is_barrier {
                    conditions.iter_mut().for_each(|condition| condition.is_blocked = true);
                    (position.is_nullable, position.is_guarded) = (false, false);
                }
                if is_barrier || has_set_comparison(query) {
                    position = enter_stored(query, position);
                }
                if !is_only_item || (is_barrier && matches!(query.body, QueryBody::Values(_))) {
                    position.demand = joined_demand;
                }
                self.check_query(query, self.enter_subquery(query, position), &conditions)
            }
            FromItem::Function { id, call } => {
                self.check_function(call, scan.list_item_conditions(*id), scan, position)
            }
        }
    }

    /// When an outer query starts again, only some plans run an uncorrelated part of it again.
    fn enter_subquery(&self, query: &Query, position: Position) -> Position {
        if position.loop_depth == 0 || !query.is_volatile() {
            return position;
        }
        let references = query.find_outer_references();
        let is_invariant = references.columns.is_empty()
            && !references.common_table_ids.iter().any(|id| self.open_table_ids.contains(id));
        let mismatch = Mismatch::in_some_plans("in an uncorrelated part of a correlated subquery");
        position.add_count_mismatch(mismatch.filter(|_| is_invariant))
    }

    /// Returns the call whose results the subplan of `call` keeps for each outer row, or else `call`.
    fn find_original_call(&self, call: &'q TableCall) -> &'q TableCall {
        let query = subplan::find_index(&call.callee).map(|index| self.get_subplan_query(index));
        match query.and_then(|query| query.get_leaves().next()) {
            Some(FromItem::Function { call, .. }) => call,
            _ => call,
        }
    }

    fn check_function(
        &mut self,
        call: &'q TableCall,
        mut conditions: Vec<OuterCondition>,
        scan: &Scan<'q, '_>,
        position: Position,
    ) -> SqlResult<()> {
        let is_lateral = call.is_inner_loop || !scan.list_columns(&call.arguments).is_empty();
        let mut row = position.enter_start();
        if is_lateral {
            let mismatch = Mismatch::in_some_plans("in a lateral call of a join under a limit");
            let demand = match scan.leaves[..] {
                [FromItem::Subquery { query, .. }, _] if !self.may_return_many_rows(query) => {
                    Demand::All
                }
                [_, _] => position.demand,
                _ if self.joins_single_rows(scan) => position.demand,
                _ => position.demand.require_all(mismatch),
            };
            row = position.enter_row(demand).enter_branch();
            row.loop_depth += 1;
            let is_repeated_constant = |column: ColumnRef| {
                self.find_constant_column(column).is_some_and(|constant| constant.has_many_rows)
            };
            if !call.is_inner_loop
                && !depends_on_row(&self.find_original_call(call).arguments, &|column| {
                    scan.source_ids.contains(&column.source) && !is_repeated_constant(column)
                })
            {
                row = row.add_count_mismatch(Mismatch::in_every_plan(
                    "in a lateral call that constants may make uncorrelated",
                ));
            }
            let reads_own_output = |columns: &[ColumnRef]| {
                columns.iter().any(|column| {
                    matches!(scan.find_leaf(column.source), Some(FromItem::Function { call: other, .. }) if std::ptr::eq(call, other))
                })
            };
            if scan
                .moved_conditions
                .iter()
                .any(|(columns, is_blocked)| *is_blocked && !reads_own_output(columns))
            {
                row = row.add_count_mismatch(Mismatch::in_every_plan(OUTER_CONDITION));
            }
        }
        // The function computes all its rows at once.
        conditions.iter_mut().for_each(|condition| condition.is_blocked = true);
        let demand = position.demand.require_all(Mismatch::in_every_plan(EARLY_STOP));
        let call = self.find_original_call(call);
        if let Some(query) = find_lateral_query(call) {
            return self.check_query(query, Position { demand, ..row }, &conditions);
        }
        let is_stopped = call.is_inner_loop
            && position.demand != Demand::All
            && self.has_lazy_effects(&call.callee);
        let mismatch = Mismatch::in_every_plan("in a set-returning function under a limit");
        self.check_call(&call.callee, row.add_count_mismatch(mismatch.filter(|_| is_stopped)));
        let source_ids = if is_lateral { &scan.source_ids[..] } else { &[] };
        for (index, argument) in call.arguments.get_operands().into_iter().enumerate() {
            if let mismatch @ Some(_) = self.find_argument_mismatch(&call.callee, index, argument) {
                self.check_expr(argument, row.add_start_mismatch(mismatch), source_ids)?;
            }
        }
        // PostgreSQL may compute the arguments before a join that repeats their columns.
        let reads_join = scan.list_columns(&call.arguments).iter().any(|column| {
            matches!(scan.find_leaf(column.source), Some(FromItem::Subquery { query, .. }) if is_merged(query) && self.binder.has_join(query))
        });
        if is_lateral && !call.is_inner_loop {
            let mismatch = Mismatch::in_some_plans("in an argument of a lateral call in a join");
            row = row.add_count_mismatch(mismatch.filter(|_| reads_join || position.is_in_operand));
        }
        self.check_expr(&call.arguments, row, source_ids)
    }
}

/// Returns whether `query` has `INTERSECT` or `EXCEPT`, which PostgreSQL does not merge into a join.
fn has_set_comparison(query: &Query) -> bool {
    query.list_queries().into_iter().any(|block| {
        matches!(block.body, QueryBody::SetOperation { operator, .. } if operator != SetOperator::Union)
    })
}

/// Returns the item with the set-returning calls of the select list, if each is a whole output.
fn find_projected_set_call(select: &Select) -> Option<SourceId> {
    let Some(&FromItem::Function { id, call: TableCall { is_inner_loop: true, .. } }) =
        select.from.last()
    else {
        return None;
    };
    let is_whole_output = |output: &Expr| {
        !output.references(|column| column.source == id)
            || output.as_column().is_some()
            || (output.data_type == Type::Record && !output.is_volatile())
    };
    (select.grouping.is_none() && select.outputs.iter().all(is_whole_output)).then_some(id)
}

/// Returns the `LATERAL` subquery whose rows `call` expands.
fn find_lateral_query(call: &TableCall) -> Option<&Query> {
    if call.callee.get_name() != internal::UNNEST_RECORDS.name {
        return None;
    }
    let ExprKind::Coalesce(operands) = &call.arguments.get_operands().first()?.kind else {
        return None;
    };
    let collection = operands[0].get_query()?.as_select()?;
    match collection.find_only_item()? {
        FromItem::Subquery { query, .. } if collection.filter.is_none() => Some(query),
        _ => None,
    }
}

/// Adds the outer `conditions` that PostgreSQL applies before the outputs of `select` to `scan`.
/// Returns whether SQLite applies one of them afterwards.
fn move_conditions(select: &Select, conditions: &[OuterCondition], scan: &mut Scan) -> bool {
    let mut is_filtered = false;
    for OuterCondition { output_indexes, is_blocked } in conditions {
        let outputs = || {
            let outputs = output_indexes.iter().filter_map(|&index| select.outputs.get(index));
            outputs.filter(|output| !output.is_folded_to_null())
        };
        if outputs().any(Expr::is_volatile) {
            continue;
        }
        let columns: Vec<_> = outputs().flat_map(|output| scan.list_columns(output)).collect();
        let is_computed_later =
            |column: &ColumnRef| match (scan.find_leaf(column.source), column.field) {
                (Some(FromItem::Function { call, .. }), _) => call.is_inner_loop,
                (Some(FromItem::Subquery { query, .. }), Field::Output(index)) => {
                    query.as_select().is_some_and(|inner| {
                        inner.is_barrier && inner.outputs.get(index).is_some_and(Expr::is_volatile)
                    })
                }
                _ => false,
            };
        if columns.iter().any(is_computed_later) {
            continue;
        }
        is_filtered |= is_blocked;
        if !outputs()
            .any(|output| output.contains(&|node| matches!(node.kind, ExprKind::Aggregate(_))))
        {
            scan.moved_conditions.push((columns, *is_blocked));
        }
    }
    is_filtered
}
