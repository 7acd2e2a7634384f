//! Rejects queries in which SQLite would call a volatile function more or less often than PostgreSQL.

use std::cell::RefCell;
use std::collections::BTreeSet;

use celldb_sql_parser::ast::{JoinKind, Language};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, Volatility};

use super::Binder;
use super::common_table::TableProperties;
use super::rewrite::is_volatile_call;
use crate::catalog::{Function, Oid};
use crate::routine::{Callee, has_side_effect, internal, is_random_name, subplan};
use crate::tree::{AggregateFunction, Expr, ExprKind, FromItem, Query, QueryBody, Select};

/// PostgreSQL's default `COST` of a function, in operator calls.
const USER_FUNCTION_COST: usize = 100;
/// A correlated subquery that reads one page.
const SUBQUERY_COST: usize = 400;

/// Returns the user's volatile functions that `query` itself calls.
fn list_direct_function_ids(query: &Query) -> BTreeSet<Oid> {
    let ids = RefCell::new(BTreeSet::new());
    query.has_callee(&|callee| {
        ids.borrow_mut().extend(callee.get_user_function_id().filter(|_| callee.is_volatile()));
        false
    });
    ids.into_inner()
}

impl Binder<'_> {
    /// Includes the joins of subqueries, common tables and unions, which SQLite may flatten.
    pub(super) fn has_join(&self, query: &Query) -> bool {
        match &query.body {
            QueryBody::Select(select) => select.grouping.is_none() && self.is_join(&select.from),
            QueryBody::SetOperation { operands, .. } => {
                operands.iter().any(|operand| self.has_join(operand))
            }
            QueryBody::Values(_) => false,
        }
    }

    pub(super) fn is_join(&self, items: &[FromItem]) -> bool {
        match items {
            [FromItem::Subquery { query, .. }] => self.has_join(query),
            [FromItem::CommonTable { common_table_id, .. }] => {
                self.joined_table_ids.contains(common_table_id)
            }
            items => matches!(items, [FromItem::Join(_)] | [_, _, ..]),
        }
    }

    pub(super) fn is_effectful_callee(&self, callee: &Callee) -> bool {
        match (subplan::find_index(callee), self.find_user_function(callee)) {
            (Some(index), _) => self.subplans[index].has_effects,
            (_, Some(function)) => self.may_have_side_effects(function),
            _ => has_side_effect(callee.get_name()),
        }
    }

    /// Ignores subplans that run only once.
    fn is_repeated_effect(&self, callee: &Callee) -> bool {
        (callee.is_volatile() || subplan::find_index(callee).is_none())
            && self.is_effectful_callee(callee)
    }

    /// Returns whether `predicate` holds for an outer common table that `query` reads.
    pub(super) fn reads_table(
        &self,
        query: &Query,
        predicate: fn(TableProperties) -> bool,
    ) -> bool {
        let leaves = query.list_queries().into_iter().flat_map(Query::get_leaves);
        leaves.filter_map(|item| self.find_table_properties(item)).any(predicate)
    }

    pub(super) fn has_effects(&self, query: &Query) -> bool {
        query.has_callee(&|callee| self.is_effectful_callee(callee))
            || self.reads_table(query, |table| table.has_effects)
    }

    /// Returns whether two plans of `query` may choose different rows among ties.
    pub(super) fn has_limit(&self, query: &Query) -> bool {
        let chooses_rows = |select: &Select| {
            select.limit.is_some() || select.offset.is_some() || select.outputs.iter().any(|output| output.contains(&|node| {
node.is_window_call() || matches!(&node.kind, ExprKind::Aggregate(call)
if matches!(&call.function, AggregateFunction::Custom(callee) if callee.get_name() == internal::FIRST.name))
}))
        };
        query.list_queries().into_iter().filter_map(Query::as_select).any(chooses_rows)
            || self.reads_table(query, |table| table.has_limit)
    }

    /// Returns whether a second call of `function` would give the same rows and change nothing.
    pub(super) fn is_repeatable(&self, function: &Function) -> bool {
        let is_random = |word: &str| is_random_name(word) || word == "clock_timestamp";
        !self.may_have_side_effects(function) && !self.catalog.may_reach_word(function, is_random)
    }

    /// Returns whether all volatile calls in `query` are of repeatable functions.
    pub(super) fn is_query_repeatable(&self, query: &Query) -> bool {
        !query.has_callee(&|callee| match (
            subplan::find_index(callee),
            self.find_user_function(callee),
        ) {
            (Some(index), _) => {
                callee.is_volatile()
                    && !self.is_query_repeatable(&self.subplans[index].subplan.query)
            }
            (_, Some(function)) => !self.is_repeatable(function),
            _ => callee.is_volatile(),
        })
    }

    pub(super) fn may_have_side_effects(&self, function: &Function) -> bool {
        self.catalog.may_write_rows(function)
            || self.catalog.may_reach_word(function, has_side_effect)
    }

    /// Returns whether PostgreSQL could skip side effects of `query` by reading only its first rows.
    pub(super) fn has_effects_per_row(&self, query: &Query) -> bool {
        let is_repeated = |callee: &Callee| self.is_repeated_effect(callee);
        let has_item_per_row = |block: &Query| {
            block.get_leaves().any(|item| match item {
                // A function computes all its rows at once.
                FromItem::Function { call, .. } => {
                    (call.is_inner_loop || call.arguments.references(|_| true))
                        && block.get_leaves().nth(1).is_some()
                        && is_repeated(&call.callee)
                }
                _ => self.is_subplan_with_effects_per_row(item),
            })
        };
        self.findings.has_effects_per_row
            && query.may_return_many_rows()
            && (query.get_expressions().iter().any(|expr| expr.has_callee(&is_repeated))
                || query.list_queries().into_iter().any(has_item_per_row))
    }

    /// Returns whether `query` has side effects in a subquery or in a later operand of a set
    /// operation, which its first rows may not need.
    pub(super) fn has_effects_in_later_part(&self, query: &Query) -> bool {
        let has_later_operand = |block: &Query| {
            matches!(&block.body, QueryBody::SetOperation { operands, .. }
                if operands[1..].iter().any(|operand| self.has_effects(operand)))
        };
        let has_subquery = |expr: &Expr| expr.has_subquery() && self.has_effectful_call(expr);
        let has_shared_part = |item: &FromItem| {
            let index = item.get_callee().and_then(subplan::find_index);
            index.is_some_and(|index| {
                self.has_effects_in_later_part(&self.subplans[index].subplan.query)
            })
        };
        self.may_call_effects()
            && query.may_return_many_rows()
            && (query.list_queries().into_iter().any(has_later_operand)
                || query.get_leaves().any(has_shared_part)
                || query.get_expressions().into_iter().any(has_subquery))
    }

    /// Moves the condition of an inner join of two tables in `from` to `filter` if either has side
    /// effects, so that [`Binder::postpone_effects`] orders the conjuncts of both.
    pub(super) fn merge_join_condition(
        &self,
        from: &mut [FromItem],
        filter: Option<Expr>,
    ) -> Option<Expr> {
        if let [FromItem::Join(join)] = from
            && let (JoinKind::Inner, FromItem::Table { .. }, FromItem::Table { .. }) =
                (join.kind, &join.left, &join.right)
            && join.condition.iter().chain(&filter).any(|test| self.has_effectful_call(test))
        {
            return Expr::from_conjuncts(join.condition.take().into_iter().chain(filter).collect());
        }
        filter
    }

    fn is_subplan_with_effects_per_row(&self, item: &FromItem) -> bool {
        matches!(item, FromItem::Computed { callee, .. } if subplan::find_index(callee).is_some_and(|index| self.subplans[index].has_effects_per_row))
    }

    pub(super) fn check_no_output_effects(&self, select: &Select, clause: &str) -> SqlResult<()> {
        if select
            .outputs
            .iter()
            .any(|output| output.has_callee(&|callee| self.is_repeated_effect(callee)))
        {
            return Err(SqlError::unsupported(format!(
                "{clause} in a query whose outputs have side effects"
            )));
        }
        Ok(())
    }

    /// Moves the constant `operands` of `AND` or `OR` ahead of those with side effects, which
    /// PostgreSQL removes while it plans if a constant decides the result.
    pub(super) fn order_operands(&self, mut operands: Vec<Expr>) -> Vec<Expr> {
        if operands.iter().any(|operand| self.has_effectful_call(operand)) {
            // The plan of an expression in a function does not depend on the variables.
            let is_variable = |node: &Expr| {
                matches!(node.kind, ExprKind::Parameter(_))
                    && self.get_variable_priority().is_some()
            };
            operands.sort_by_cached_key(|operand| {
                operand.is_row_dependent()
                    || operand.get_volatility() != Volatility::Immutable
                    || operand.contains(&is_variable)
            });
        }
        operands
    }

    /// Returns false only if no call that has been bound has side effects.
    pub(super) fn may_call_effects(&self) -> bool {
        self.findings.calls_user_function || self.findings.has_effects_per_row
    }

    pub(super) fn has_effectful_call(&self, expr: &Expr) -> bool {
        self.may_call_effects()
            && expr.contains(&|node| {
                node.get_callee().is_some_and(|callee| self.is_effectful_callee(callee))
                    || node.get_query().is_some_and(|query| self.has_effects(query))
            })
    }

    /// Estimates the cost by which PostgreSQL sorts the conditions of a scan. It inlines most
    /// functions in SQL that have no side effects.
    fn estimate_cost(&self, condition: &Expr) -> usize {
        let own_cost = match condition.get_callee().map(|callee| self.find_user_function(callee)) {
            Some(Some(function))
                if function.body.language == Language::PlPgSql
                    || self.may_have_side_effects(function) =>
            {
                USER_FUNCTION_COST
            }
            Some(_) => 1,
            // PostgreSQL widens an integer with a function.
            None if let ExprKind::Cast { operand, .. } = &condition.kind => {
                (operand.data_type != condition.data_type && operand.data_type.is_integer()).into()
            }
            None if condition
                .get_query()
                .is_some_and(|query| !query.find_outer_references().columns.is_empty()) =>
            {
                SUBQUERY_COST
            }
            None => matches!(
                condition.kind,
                ExprKind::Compare { .. }
                    | ExprKind::IsDistinct { .. }
                    | ExprKind::InList { .. }
                    | ExprKind::InQuery { .. }
            )
            .into(),
        };
        own_cost
            + condition
                .get_operands()
                .into_iter()
                .map(|operand| self.estimate_cost(operand))
                .sum::<usize>()
    }

    /// Moves the conjuncts of `filter` that have side effects or random values to its end, and hides
    /// them from indexes, whose search would compute them once instead of for each row.
    pub(super) fn postpone_effects(&self, filter: Expr) -> Expr {
        let is_per_row = |conjunct: &Expr| {
            conjunct.contains(&|node| {
                node.get_callee().is_some_and(|callee| callee.get_name() == "random")
            }) || (self.may_call_effects()
                && conjunct
                    .has_callee(&|callee| callee.is_volatile() && self.is_effectful_callee(callee)))
        };
        if !is_per_row(&filter) && !self.has_effectful_call(&filter) {
            return filter;
        }
        let mut conjuncts = Vec::new();
        collect_conjuncts(&filter, false, &mut conjuncts);
        conjuncts.sort_by_cached_key(|conjunct| self.estimate_cost(conjunct));
        // A costly condition that follows a call of a function must not spare any of its calls.
        let mut follows_call = false;
        let (postponed, mut conjuncts): (Vec<_>, Vec<_>) =
            conjuncts.into_iter().partition(|conjunct| {
                let is_costly = self.estimate_cost(conjunct) >= USER_FUNCTION_COST;
                follows_call |= is_costly && is_per_row(conjunct);
                is_per_row(conjunct)
                    || (follows_call
                        && conjunct.contains(&|node| {
                            node.get_callee()
                                .is_some_and(|callee| callee.get_user_function_id().is_some())
                                && node.references(|_| true)
                        }))
            });
        let create_boolean = |value| Expr::from_constant(Value::Bool(value), Type::Bool);
        conjuncts.extend(postponed.into_iter().map(|conjunct| {
            Expr::from_condition(ExprKind::Case {
                operand: None,
                branches: vec![(conjunct, create_boolean(true))],
                otherwise: Box::new(create_boolean(false)),
            })
        }));
        Expr::from_conjuncts(conjuncts).unwrap_or(filter)
    }

    /// PostgreSQL tests the conjuncts of a condition outside a scan in their order, until one is not true.
    pub(super) fn sequence_effects(&self, condition: Expr) -> Expr {
        if !self.has_effectful_call(&condition) {
            return condition;
        }
        let mut conjuncts = Vec::new();
        collect_conjuncts(&condition, false, &mut conjuncts);
        let tests = self.order_operands(conjuncts).into_iter().map(|conjunct| {
            Expr::from_condition(ExprKind::IsBoolean { operand: Box::new(conjunct), value: true })
        });
        Expr::from_conjuncts(tests.collect()).unwrap_or(condition)
    }

    /// PostgreSQL evaluates no subscript of a null array.
    pub(super) fn skip_for_null_array(&mut self, subscript: Expr, array: &Expr) -> SqlResult<Expr> {
        if !self.has_effectful_call(&subscript) {
            return Ok(subscript);
        }
        if array.is_volatile() {
            return Err(SqlError::unsupported(
                "a function with side effects in a subscript of a volatile array",
            ));
        }
        let is_null = Expr::from_condition(ExprKind::IsNull(Box::new(self.copy_expr(array)?)));
        Ok(subscript.replace_with_null_if(is_null))
    }

    /// SQLite tests the filter on later rows before it computes the outputs beside a window
    /// function. PostgreSQL does that only if it sorts the rows first.
    fn check_window_order(&self, select: &Select) -> SqlResult<()> {
        let has_window = |is_sorted: bool| {
            select.outputs.iter().any(|output| output.contains(&|node| {
                matches!(&node.kind, ExprKind::Aggregate(call) if call.window.as_ref().is_some_and(|window| {
                    is_sorted != (window.partition_by.is_empty() && window.order_by.is_empty())
                }))
            }))
        };
        let is_writer = |callee: &Callee| {
            self.find_user_function(callee)
                .is_some_and(|function| self.catalog.may_write_rows(function))
        };
        if select
            .filter
            .as_ref()
            .is_some_and(|filter| filter.has_callee(&Callee::is_volatile_user_function))
            && select.outputs.iter().any(|output| output.has_callee(&is_writer))
            && has_window(false)
            && !has_window(true)
        {
            return Err(SqlError::unsupported(
                "a writing function beside an unordered window function, with a volatile function in WHERE,",
            ));
        }
        Ok(())
    }

    /// Returns whether `query`, or a query or common table that it reads, has `ORDER BY`.
    pub(super) fn has_sort(&self, query: &Query) -> bool {
        query.list_queries().into_iter().any(|block| {
            block.as_select().is_some_and(|select| !select.order_by.is_empty())
                || block.get_leaves().any(|item| {
                    matches!(item, FromItem::CommonTable { common_table_id, .. } if self.sorted_table_ids.contains(common_table_id))
                })
        })
    }

    /// Records the volatile functions in the input of `select`, if PostgreSQL computes all its windows
    /// without a later row. The lowering streams `row_number` alone, outside expressions, if
    /// the input has no `ORDER BY`.
    pub(super) fn record_window_input(&mut self, select: &Select) {
        let (mut is_streamed, mut is_buffered_by_sqlite) = (select.order_by.is_empty(), false);
        for output in &select.outputs {
            output.visit(&mut |node| {
                let ExprKind::Aggregate(call) = &node.kind else { return };
                let name = call.function.get_name();
                is_streamed &=
                    ["row_number", "rank", "dense_rank", "lag", "first_value", "nth_value"]
                        .contains(&name)
                        && call.window.as_ref().is_some_and(|window| {
                            window.partition_by.is_empty() && window.order_by.is_empty()
                        });
                is_buffered_by_sqlite |= name != "row_number" || self.subquery_depth > 0;
            });
        }
        if !is_streamed
            || !select.outputs.iter().any(|output| output.contains(&Expr::is_window_call))
        {
            return;
        }
        let input = Query::from_select(Select { outputs: Vec::new(), ..select.clone() });
        let function_ids = if self.has_sort(&input) {
            self.list_volatile_function_ids(&input)
        } else if is_buffered_by_sqlite {
            list_direct_function_ids(&input)
        } else {
            return;
        };
        self.findings.tables.window_input_function_ids.extend(function_ids);
    }

    /// Returns the user's volatile functions that `query`, or a common table that it reads, calls.
    pub(super) fn list_volatile_function_ids(&self, query: &Query) -> BTreeSet<Oid> {
        let mut function_ids = list_direct_function_ids(query);
        for item in query.list_queries().into_iter().flat_map(Query::get_leaves) {
            if let FromItem::CommonTable { common_table_id: id, .. } = item {
                let entries = self.table_function_ids.range((*id, Oid::MIN)..=(*id, Oid::MAX));
                function_ids.extend(entries.map(|&(_, function_id)| function_id));
            }
        }
        function_ids
    }

    /// Checks `select` before it is rewritten. Its `HAVING` is still separate.
    pub(super) fn check_volatile_calls(
        &self,
        select: &Select,
        having: Option<&Expr>,
    ) -> SqlResult<()> {
        if self.is_join(&select.from) {
            check_join_filter(select.filter.as_ref())?;
        }
        self.check_window_order(select)?;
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
}

/// Lists the conjuncts of `condition` or of its negation, with `NOT` moved inside `OR` as in PostgreSQL.
fn collect_conjuncts(condition: &Expr, is_negated: bool, conjuncts: &mut Vec<Expr>) {
    match (&condition.kind, is_negated) {
        (ExprKind::And(operands), false) | (ExprKind::Or(operands), true) => {
            operands.iter().for_each(|operand| collect_conjuncts(operand, is_negated, conjuncts))
        }
        (ExprKind::Not(operand), _) => collect_conjuncts(operand, !is_negated, conjuncts),
        _ => conjuncts.push(condition.clone().negate_if(is_negated)),
    }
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
