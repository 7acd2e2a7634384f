//! Rejects queries in which SQLite would call a volatile function more or less often than PostgreSQL.

use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Binder;
use super::common_table::TableProperties;
use super::rewrite::is_volatile_call;
use crate::catalog::Function;
use crate::routine::{Callee, has_side_effect, internal, subplan};
use crate::tree::{
    AggregateFunction, ColumnRef, CommonTable, Expr, ExprKind, Field, FromItem, Query, QueryBody,
    Select,
};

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

    fn is_join(&self, items: &[FromItem]) -> bool {
        match items {
            [FromItem::Subquery { query, .. }] => self.has_join(query),
            [FromItem::CommonTable { common_table_id, .. }] => {
                self.joined_table_ids.contains(common_table_id)
            }
            items => matches!(items, [FromItem::Join(_)] | [_, _, ..]),
        }
    }

    fn is_effectful_callee(&self, callee: &Callee) -> bool {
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
    fn reads_table(&self, query: &Query, predicate: fn(TableProperties) -> bool) -> bool {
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
        let is_random = |word: &str| {
            word.contains("random")
                || word.starts_with("uuid_generate")
                || word == "clock_timestamp"
        };
        !self.may_have_side_effects(function) && !self.catalog.may_reach_word(function, is_random)
    }

    pub(super) fn may_have_side_effects(&self, function: &Function) -> bool {
        self.catalog.may_write_rows(function)
            || self.catalog.may_reach_word(function, has_side_effect)
    }

    /// Returns whether PostgreSQL could skip side effects of `query` by reading only its first rows.
    pub(super) fn has_effects_per_row(&self, query: &Query) -> bool {
        let is_repeated = |callee: &Callee| self.is_repeated_effect(callee);
        let is_per_row = |item: &FromItem| match item {
            // A function computes all its rows at once.
            FromItem::Function { call, .. } => {
                call.arguments.references(|_| true)
                    && query.get_leaves().nth(1).is_some()
                    && is_repeated(&call.callee)
            }
            _ => self.is_subplan_with_effects_per_row(item),
        };
        self.findings.has_effects_per_row
            && query.may_return_many_rows()
            && (query.get_expressions().iter().any(|expr| expr.has_callee(&is_repeated))
                || query.list_queries().into_iter().flat_map(Query::get_leaves).any(is_per_row))
    }

    /// Returns whether `query` has side effects for rows that PostgreSQL would compute only when
    /// they are fetched. `tables` are the outer common tables. Unless `is_streamed`, all rows of
    /// `query` are computed at once.
    pub(super) fn has_early_effects(
        &self,
        query: &Query,
        tables: &[CommonTable],
        is_streamed: bool,
    ) -> bool {
        if !self.findings.has_effects_per_row {
            return false;
        } else if !is_streamed && self.has_effects_per_row(query) {
            return true;
        }
        let search = |inner, is_streamed| self.has_early_effects(inner, tables, is_streamed);
        let select = match &query.body {
            QueryBody::Select(select)
                if select.grouping.is_none() && select.order_by.is_empty() =>
            {
                select
            }
            QueryBody::SetOperation { operands, is_all: true, .. } => {
                return operands.iter().any(|operand| search(operand, true));
            }
            _ => return false,
        };
        query.get_leaves().any(|item| match item {
            FromItem::Subquery { query, .. } => {
                search(query, select.find_only_item().is_some() || !query.has_volatile_expression())
            }
            FromItem::CommonTable { common_table_id, .. } => {
                let table = tables
                    .iter()
                    .chain(&query.common_tables)
                    .find(|table| table.id == *common_table_id);
                table.is_some_and(|table| {
                    let earlier_count =
                        tables.iter().take_while(|other| other.id != table.id).count();
                    self.has_early_effects(
                        &table.query,
                        &tables[..earlier_count],
                        table.is_materialized != Some(true),
                    )
                })
            }
            _ => self.is_subplan_with_effects_per_row(item),
        })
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

    /// PostgreSQL moves a condition on the other outputs of a subquery ahead of its side effects.
    fn check_filtered_effects(&self, item: &FromItem, filter: Option<&Expr>) -> SqlResult<()> {
        let FromItem::Subquery { id, query } = item else { return Ok(()) };
        let QueryBody::Select(inner) = &query.body else { return Ok(()) };
        let is_volatile = |column: ColumnRef| {
            column.source != *id
                || matches!(column.field, Field::Output(index) if inner.outputs.get(index).is_some_and(Expr::is_volatile))
        };
        let is_movable =
            |conjunct: &Expr| conjunct.references(|_| true) && !conjunct.references(is_volatile);
        if inner.limit.is_none()
            && inner.offset.is_none()
            && !inner.from.is_empty()
            && filter.into_iter().flat_map(Expr::get_conjuncts).any(is_movable)
        {
            self.check_no_output_effects(inner, "an outer WHERE condition")?;
        }
        Ok(())
    }

    /// Moves the conjuncts of `filter` that have side effects or random values to its end, and hides
    /// them from indexes, whose search would compute them once instead of for each row.
    pub(super) fn postpone_effects(&self, filter: Expr) -> Expr {
        let is_per_row = |conjunct: &Expr| {
            conjunct.contains(&|node| {
                node.get_callee().is_some_and(|callee| {
                    callee.is_volatile()
                        && (self.is_effectful_callee(callee) || callee.get_name() == "random")
                })
            })
        };
        if !is_per_row(&filter) {
            return filter;
        }
        let (postponed, mut conjuncts): (Vec<_>, Vec<_>) =
            filter.get_conjuncts().into_iter().cloned().partition(is_per_row);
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

    /// SQLite computes no outputs for the rows that `OFFSET` skips, and all rows of a volatile
    /// subquery. `is_unsorted` says that `select` has neither `ORDER BY` nor `DISTINCT`.
    pub(super) fn check_limited_effects(
        &self,
        select: &Select,
        is_unsorted: bool,
    ) -> SqlResult<()> {
        if !self.findings.has_effects_per_row {
            return Ok(());
        }
        let skips_rows = select
            .offset
            .as_ref()
            .is_some_and(|offset| offset.as_constant() != Some(&Value::Int(0)));
        if skips_rows {
            self.check_no_output_effects(select, "OFFSET")?;
        }
        select
            .from
            .iter()
            .flat_map(FromItem::get_leaves)
            .try_for_each(|item| self.check_filtered_effects(item, select.filter.as_ref()))?;
        let has_effects = |item: &FromItem| match item {
            // SQLite stops a subquery that it has not materialized.
            FromItem::Subquery { query, .. } => {
                self.has_effects_per_row(query)
                    && (query.has_volatile_expression() || !query.common_tables.is_empty())
            }
            _ => self.find_table_properties(item).is_some_and(|table| table.has_effects_per_row),
        };
        let may_stop_early = select.limit.is_some() && is_unsorted && select.grouping.is_none();
        if may_stop_early && select.from.iter().flat_map(FromItem::get_leaves).any(has_effects) {
            return Err(SqlError::unsupported(
                "LIMIT around a subquery whose functions have side effects",
            )
            .with_hint("Write LIMIT inside the subquery."));
        }
        Ok(())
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
