//! Rejects queries in which SQLite would call a volatile function more or less often than PostgreSQL.

use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Binder;
use super::rewrite::is_volatile_call;
use crate::catalog::Function;
use crate::routine::has_side_effect;
use crate::tree::{ColumnRef, Expr, ExprKind, Field, FromItem, Query, QueryBody, Select};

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

    fn is_effectful_call(&self, expr: &Expr) -> bool {
        expr.get_callee().is_some_and(|callee| match self.find_user_function(callee) {
            Some(function) => self.may_have_side_effects(function),
            None => has_side_effect(callee.get_name()),
        })
    }

    pub(super) fn may_have_side_effects(&self, function: &Function) -> bool {
        self.catalog.may_write_rows(function)
            || self.catalog.may_reach_word(function, has_side_effect)
    }

    /// Returns whether PostgreSQL could skip side effects of `query` by reading only its first rows.
    pub(super) fn has_effects_per_row(&self, query: &Query) -> bool {
        let mut is_found = false;
        if self.findings.has_effects_per_row && query.may_return_many_rows() {
            query.visit(&mut |node| is_found |= self.is_effectful_call(node));
        }
        is_found
    }

    pub(super) fn check_no_output_effects(&self, select: &Select, clause: &str) -> SqlResult<()> {
        if select.outputs.iter().any(|output| output.contains(&|node| self.is_effectful_call(node)))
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
                is_volatile_call(node)
                    && (self.is_effectful_call(node)
                        || node.get_callee().is_some_and(|callee| callee.get_name() == "random"))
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
            FromItem::Subquery { query, .. } => self.has_effects_per_row(query),
            FromItem::CommonTable { common_table_id, .. } => {
                self.effectful_table_ids.contains(common_table_id)
            }
            _ => false,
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
