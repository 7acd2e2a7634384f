//! The rule that an aggregate query uses a column only if it has one value in each group. SQLite
//! would take the value from an arbitrary row.

use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::Binder;
use super::grouping_sets::is_grouping_call;
use super::scope::{Range, RangeKind};
use crate::catalog::Oid;
use crate::routine::AggregateMode;
use crate::tree::{AggregateFunction, ColumnRef, Expr, ExprKind, Field, Grouping, Select};

struct Keys<'a> {
    all: &'a [Expr],
    /// The columns that are keys in every grouping set.
    common: Vec<ColumnRef>,
}

/// A key that refers to an output was bound under the rules of the select list.
fn check_key(key: &Expr) -> SqlResult<()> {
    if key.contains(&|node| node.is_aggregate() || is_grouping_call(node)) {
        return Err(sql_error!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY"));
    }
    if key.contains(&Expr::is_window_call) {
        return Err(sql_error!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY"));
    }
    if key.is_volatile() {
        return Err(SqlError::unsupported("a volatile function in GROUP BY"));
    }
    Ok(())
}

/// Returns the arguments that an aggregate with `WITHIN GROUP` evaluates once for each group.
fn get_direct_arguments(expr: &Expr) -> &[Expr] {
    if let ExprKind::Aggregate(call) = &expr.kind
        && let AggregateFunction::Custom(callee) = &call.function
        && let AggregateMode::OrderedSet(_) = AggregateMode::from_options(&callee.options)
        && let [arguments @ .., _sort_key] = &call.arguments[..]
    {
        return arguments;
    }
    &[]
}

impl Binder<'_> {
    /// Makes `select` an aggregate query if it has grouping `sets`, `HAVING` or an aggregate.
    pub(super) fn apply_grouping(
        &mut self,
        select: &mut Select,
        distinct_keys: &mut [Expr],
        mut grouping: Grouping,
        sets: &[Vec<usize>],
    ) -> SqlResult<()> {
        let has_call = |is_call: fn(&Expr) -> bool| {
            select
                .get_projection()
                .chain(&*distinct_keys)
                .chain(&grouping.having)
                .any(|expr| expr.contains(&is_call))
        };
        let (has_aggregate, has_grouping_call) =
            (has_call(Expr::is_aggregate), has_call(is_grouping_call));
        if has_aggregate {
            select
                .from
                .iter()
                .try_for_each(|item| self.check_not_recursive(item, "an aggregate query"))?;
        } else if !has_grouping_call && sets.is_empty() && grouping.having.is_none() {
            return Ok(());
        }
        grouping.keys.iter().try_for_each(check_key)?;
        grouping.keys = self.expand_set_calls_in_keys(select, grouping.keys)?;
        let sets = if sets.is_empty() { &[Vec::new()] } else { sets };
        let is_in_set =
            |key: &Expr, set: &Vec<usize>| set.iter().any(|&index| grouping.keys[index] == *key);
        let is_common = |key: &&Expr| sets.len() == 1 || sets.iter().all(|set| is_in_set(key, set));
        let keys = Keys {
            all: &grouping.keys,
            common: grouping.keys.iter().filter(is_common).filter_map(Expr::as_column).collect(),
        };
        for expr in select.get_projection().chain(&*distinct_keys).chain(&grouping.having) {
            self.check_grouped(expr, &keys)?;
        }
        if sets.len() > 1 || has_grouping_call {
            return self.apply_grouping_sets(select, distinct_keys, grouping, sets);
        }
        select.grouping = Some(grouping);
        Ok(())
    }

    fn check_grouped(&mut self, expr: &Expr, keys: &Keys) -> SqlResult<()> {
        if expr.is_aggregate() {
            let mut arguments = get_direct_arguments(expr).iter();
            return arguments.try_for_each(|argument| self.check_grouped(argument, keys));
        } else if keys.all.contains(expr) {
            return Ok(());
        }
        let mut columns: Vec<_> = expr.as_column().into_iter().collect();
        if let Some(query) = expr.get_query() {
            query.visit(&mut |node| columns.extend(node.as_column()));
        }
        columns.into_iter().try_for_each(|column| self.check_column(column, keys))?;
        expr.get_operands().into_iter().try_for_each(|operand| self.check_grouped(operand, keys))
    }

    fn check_column(&mut self, column: ColumnRef, keys: &Keys) -> SqlResult<()> {
        let Some(range) = self.get_scope().get_ranges().find(|range| range.source == column.source)
        else {
            return Ok(());
        };
        if keys.all.iter().any(|key| key.as_column() == Some(column)) {
            return Ok(());
        }
        if let Some(index_id) = self.find_grouped_primary_key(range, keys) {
            self.findings.usage.object_ids.insert(index_id);
            return Ok(());
        }
        let named_column =
            range.columns.iter().find(|candidate| candidate.expr.as_column() == Some(column));
        Err(sql_error!(
            GROUPING_ERROR,
            "column \"{}.{}\" must appear in the GROUP BY clause or be used in an aggregate function",
            range.name,
            named_column.map_or("*", |column| &column.name)
        ))
    }

    /// Returns the index of the primary key of `range`, if all its columns are among `keys`.
    fn find_grouped_primary_key(&self, range: &Range, keys: &Keys) -> Option<Oid> {
        let RangeKind::Table(table_id) = range.kind else { return None };
        let is_grouped = |column_id| {
            keys.common.iter().any(|key| {
                key.source == range.source
                    && matches!(key.field, Field::Table { id, .. } if id == column_id)
            })
        };
        let primary_key = self.catalog.get_object(table_id)?.as_table()?.find_primary_key()?;
        primary_key.get_column_ids()?.into_iter().all(is_grouped).then_some(primary_key.id)
    }
}
