//! Rewrites of what SQLite lacks into nested queries that it can run.

use std::rc::Rc;

use celldb_sql_parser::ast::SetOperator;
use celldb_sql_types::{
    Collation, SqlError, SqlResult, Type, Value, Volatility, resolve_function, sql_error,
};

use super::call::{create_internal_call, create_record, get_types};
use super::expression::{check_no_set_call, create_scalar_subquery, get_array_type};
use super::limits::MAX_LIST_LENGTH;
use super::scan_effects::keep_order;
use super::{Binder, distinct_on};
use crate::catalog::TypeDescriptor;
use crate::routine::{Callee, Routine, internal, subplan};
use crate::sqlite::MAX_FUNCTION_COLUMN_COUNT;
use crate::tree::{
    Aggregate, AggregateFunction, Comparison, Expr, ExprKind, Field, FromItem, Grouping, Query,
    QueryBody, Select, SortKey, SourceId, TableCall, Window,
};

pub(super) fn check_function_width(callee: &Callee) -> SqlResult<()> {
    if callee.result_types.len() > MAX_FUNCTION_COLUMN_COUNT {
        return Err(SqlError::unsupported(format!(
            "a function, lateral subquery or data-modifying WITH statement with more than \
             {MAX_FUNCTION_COLUMN_COUNT} columns"
        )));
    }
    Ok(())
}

pub(super) fn create_function_item(
    id: SourceId,
    callee: Callee,
    arguments: Vec<Expr>,
    is_inner_loop: bool,
) -> SqlResult<FromItem> {
    check_function_width(&callee)?;
    let arguments = create_internal_call(&internal::ROW, arguments, Type::Record);
    Ok(FromItem::Function {
        id,
        call: TableCall { callee: Rc::new(callee), arguments, is_inner_loop },
    })
}

pub(super) fn get_function_columns(id: SourceId, callee: &Callee) -> Vec<Expr> {
    let types = callee.result_types.iter().enumerate();
    types
        .map(|(index, &data_type)| Expr::from_column(id, Field::Output(index), data_type, true))
        .collect()
}

pub(super) fn create_window_call(
    name: &'static str,
    partition_by: Vec<Expr>,
    order_by: Vec<SortKey>,
) -> Expr {
    let function = AggregateFunction::Native { name, is_distinct: false };
    let window = Some(Window { partition_by, order_by, frame: None });
    let call = Aggregate { function, arguments: Vec::new(), filter: None, window };
    Expr::new(ExprKind::Aggregate(Box::new(call)), Type::Int8)
}

pub(super) fn is_volatile_call(expr: &Expr) -> bool {
    expr.get_callee().is_some_and(|callee| callee.volatility == Volatility::Volatile)
}

/// Returns whether `node` must be evaluated only if the branch that contains it is taken.
fn stays_in_branch(node: &Expr) -> bool {
    !matches!(node.kind, ExprKind::Column(_) | ExprKind::Aggregate(_))
        && node.get_query().is_none_or(|query| query.has_callee(&subplan::may_have_effects))
}

/// A query that is being divided in two. `outer` reads the outputs of `inner`.
struct Split {
    id: SourceId,
    inner: Select,
    outer: Select,
}

impl Split {
    /// Replaces the largest parts of `expr` that contain no node for which `stays_outside` holds
    /// with outputs of the inner query.
    fn move_inside(&mut self, expr: &mut Expr, stays_outside: fn(&Expr) -> bool) {
        if !matches!(expr.kind, ExprKind::Aggregate(_)) && expr.contains(&stays_outside) {
            let is_conditional = matches!(
                expr.kind,
                ExprKind::Case { .. } | ExprKind::Coalesce(_) | ExprKind::And(_) | ExprKind::Or(_)
            );
            for (index, operand) in expr.get_operands_mut().into_iter().enumerate() {
                let is_branch = is_conditional && index > 0;
                self.move_inside(operand, if is_branch { stays_in_branch } else { stays_outside });
            }
            if let Some(query) = expr.get_query_mut() {
                let outer_columns = query.find_outer_references().columns;
                query.replace_columns(&mut |column| {
                    if outer_columns.contains(column) {
                        self.move_inside(column, |_| false)
                    }
                });
            }
        } else if expr.is_row_dependent() {
            let (id, inner_outputs) = (self.id, &mut self.inner.outputs);
            let (data_type, type_modifier, is_nullable) =
                (expr.data_type, expr.type_modifier, expr.is_nullable());
            let index = inner_outputs
                .iter()
                .take(MAX_LIST_LENGTH)
                .position(|output| output == expr)
                .unwrap_or_else(|| {
                    inner_outputs.push(expr.take());
                    inner_outputs.len() - 1
                });
            *expr = Expr::from_column(id, Field::Output(index), data_type, is_nullable)
                .with_type_modifier(type_modifier);
        }
    }

    fn join(self) -> Select {
        let query = Box::new(Query::from_select(self.inner));
        Select { from: vec![FromItem::Subquery { id: self.id, query }], ..self.outer }
    }
}

impl Binder<'_> {
    /// Applies `DISTINCT ON (distinct_keys)` and row `locks` to `select`, and moves the calls whose
    /// time of evaluation matters.
    pub(super) fn rewrite_select(
        &mut self,
        select: Select,
        distinct_keys: Vec<Expr>,
        locks: Vec<Expr>,
    ) -> SqlResult<Select> {
        let has_call = |is_call: fn(&Expr) -> bool| {
            select.get_projection().any(|expr| expr.contains(&is_call))
        };
        // Without a limit, PostgreSQL computes a subquery before the sort.
        let is_postponed: fn(&Expr) -> bool = match select.limit.is_some() || !locks.is_empty() {
            true => {
                |node| is_volatile_call(node) || node.get_query().is_some_and(Query::is_volatile)
            }
            false => is_volatile_call,
        };
        let is_key = |output: &Expr| select.order_by.iter().any(|key| key.expr == *output);
        let has_postponed_output = !select.order_by.is_empty()
            && !select.is_distinct
            && select.outputs.iter().enumerate().any(|(index, output)| {
                output.contains(&is_postponed)
                    && (!is_key(output) || select.outputs[..index].contains(output))
            });
        let late_indexes = self.list_late_setting_reads(&select, has_postponed_output);
        if !distinct_keys.is_empty() {
            check_no_set_call(
                select.get_projection().chain(&distinct_keys),
                "a query with DISTINCT ON",
            )?;
            Ok(self.rewrite_distinct_on(select, distinct_keys))
        } else if has_call(Expr::is_set_call) {
            self.rewrite_set_calls(select)
        } else if !locks.is_empty() || has_postponed_output || !late_indexes.is_empty() {
            Ok(self.evaluate_after_sort(select, locks, is_postponed, &late_indexes))
        } else {
            Ok(select)
        }
    }

    /// Moves `FROM`, `WHERE`, grouping and as much as possible of the projection to an inner query.
    fn split(&mut self, mut outer: Select, stays_outside: fn(&Expr) -> bool) -> Split {
        let (id, from) = (self.allocate_source_id(), std::mem::take(&mut outer.from));
        let inner = Select {
            from,
            filter: outer.filter.take(),
            grouping: outer.grouping.take(),
            ..Select::default()
        };
        let mut split = Split { id, inner, outer: Select::default() };
        for expr in outer.get_projection_mut() {
            // As a column, a null would no longer spare the evaluation of other operands.
            if expr.contains(&stays_outside) {
                expr.fold_null_calls();
            }
            split.move_inside(expr, stays_outside);
        }
        Split { outer, ..split }
    }

    /// Takes `locks` and calls volatile functions in sorted order, and only until the limit. In the
    /// outputs at `late_indexes`, that applies to all user-defined functions.
    fn evaluate_after_sort(
        &mut self,
        mut select: Select,
        locks: Vec<Expr>,
        is_postponed: fn(&Expr) -> bool,
        late_indexes: &[usize],
    ) -> Select {
        let (order_by, output_count) = (std::mem::take(&mut select.order_by), select.outputs.len());
        select.outputs.extend(locks);
        // An output that is a sort key must have the value by which its row was sorted.
        let key_outputs: Vec<_> = select
            .outputs
            .iter_mut()
            .enumerate()
            .filter(|(_, output)| {
                output.is_volatile() && order_by.iter().any(|key| key.expr == **output)
            })
            .map(|(index, output)| (index, output.take()))
            .collect();
        let late_outputs =
            Vec::from_iter(late_indexes.iter().map(|&index| (index, select.outputs[index].take())));
        let mut split = self.split(select, is_postponed);
        for (index, mut output) in late_outputs {
            output.fold_null_calls();
            split.move_inside(&mut output, |node| {
                is_volatile_call(node)
                    || node.get_callee().and_then(Callee::get_user_function_id).is_some()
                    || node.get_query().is_some_and(Query::is_volatile)
            });
            split.outer.outputs[index] = output;
        }
        for (index, mut output) in key_outputs {
            split.move_inside(&mut output, |_| false);
            split.outer.outputs[index] = output;
        }
        split.outer.filter = Expr::from_conjuncts(split.outer.outputs.split_off(output_count));
        (split.inner.order_by, split.inner.is_barrier) = (order_by, true);
        split.join()
    }

    /// Keeps the first in sorted order of the rows that have equal `keys`.
    fn rewrite_distinct_on(&mut self, mut select: Select, keys: Vec<Expr>) -> Select {
        let output_count = select.outputs.len();
        let is_groupable = distinct_on::is_groupable(&select);
        select.outputs.extend(keys);
        let mut outer = self.split(select, |_| false).join();
        let keys = outer.outputs.split_off(output_count);
        let order_by: Vec<_> =
            outer.order_by.extract_if(.., |key| !keys.contains(&key.expr)).collect();
        if is_groupable {
            return distinct_on::group_by_keys(outer, keys, order_by);
        }
        self.filter_by_position(outer, create_window_call("row_number", keys, order_by), 1)
    }

    /// Implements `FETCH FIRST ... WITH TIES`: keeps the rows whose rank is within the limit.
    pub(super) fn rewrite_ties(&mut self, mut select: Select) -> SqlResult<Select> {
        if select.order_by.is_empty() {
            return Err(sql_error!(
                SYNTAX_ERROR,
                "WITH TIES cannot be specified without ORDER BY clause"
            ));
        }
        let is_plain = !select.is_distinct
            && !select
                .get_projection()
                .any(|expr| expr.contains(&Expr::is_set_call) || expr.is_volatile());
        let limit = select.limit.take();
        let offset = select.offset.as_ref().map_or(Some(&Value::Int(0)), Expr::as_constant);
        let (Some(&Value::Int(limit @ 1..)), Some(&Value::Int(offset)), true) =
            (limit.as_ref().and_then(Expr::as_constant), offset, is_plain)
        else {
            return Err(SqlError::unsupported(
                "WITH TIES with DISTINCT, a volatile or set-returning function, or a row count that is not a positive constant",
            ));
        };
        let ranked = self.split(select, |_| false).join();
        let rank = create_window_call("rank", Vec::new(), ranked.order_by.clone());
        Ok(self.filter_by_position(ranked, rank, limit.saturating_add(offset)))
    }

    /// Keeps the rows of `select` in which the window call `position` is at most `last_position`.
    fn filter_by_position(
        &mut self,
        mut select: Select,
        position: Expr,
        last_position: i64,
    ) -> Select {
        select.outputs.push(position);
        let mut filtered = self.split(select, |_| false).join();
        let last_position = Expr::from_integer(last_position);
        filtered.filter = filtered.outputs.pop().map(|position| {
            Expr::from_comparison(Comparison::LessOrEqual, position, last_position)
        });
        filtered
    }

    /// Joins the rows of the set-returning calls in the projection to the query.
    fn rewrite_set_calls(&mut self, mut select: Select) -> SqlResult<Select> {
        let is_sorted_first = !select.is_distinct
            && !select.order_by.iter().any(|key| key.expr.contains(&Expr::is_set_call));
        let order_by =
            if is_sorted_first { std::mem::take(&mut select.order_by) } else { Vec::new() };
        if let [FromItem::Subquery { query, .. }] = &mut select.from[..] {
            keep_order(query);
        }
        let mut split = self.split(select, |node| node.is_set_call() || is_volatile_call(node));
        (split.inner.is_barrier, split.inner.order_by) = (!order_by.is_empty(), order_by);
        let mut select = split.join();
        let mut projection: Vec<_> = select.get_projection_mut().collect();
        let items = self.expand_set_calls(projection.len(), &mut projection)?;
        select.from.extend(items);
        Ok(select)
    }

    /// Joins the rows of the set-returning calls in group `keys` to `select`, ahead of grouping.
    pub(super) fn expand_set_calls_in_keys(
        &mut self,
        select: &mut Select,
        mut keys: Vec<Expr>,
    ) -> SqlResult<Vec<Expr>> {
        if !keys.iter().any(|key| key.contains(&Expr::is_set_call)) {
            return Ok(keys);
        }
        // Outside a whole key, an equal call is expanded again after grouping.
        let mut copies = Vec::new();
        select.get_projection_mut().for_each(|expr| find_copies(expr, &keys, &mut copies));
        let key_count = keys.len();
        let items = self
            .expand_set_calls(key_count, &mut keys.iter_mut().chain(copies).collect::<Vec<_>>())?;
        // PostgreSQL finds a key in such an expression only for some values and plans.
        let has_parameter = |expr: &Expr| {
            expr.contains(&Expr::is_set_call)
                && expr.contains(&|node| matches!(node.kind, ExprKind::Parameter(_)))
        };
        if select.get_projection().any(has_parameter) {
            return Err(SqlError::unsupported(
                "a parameter beside a set-returning function, if GROUP BY has one too",
            ));
        }
        select.from.extend(items);
        Ok(keys)
    }

    /// Returns `FROM` items for the set-returning calls in the first `count` of `exprs`, and replaces
    /// those calls in all of `exprs`. Each item holds the calls of one level of nesting.
    fn expand_set_calls(
        &mut self,
        count: usize,
        exprs: &mut [&mut Expr],
    ) -> SqlResult<Vec<FromItem>> {
        let mut items = Vec::new();
        loop {
            let mut calls = Vec::new();
            exprs[..count].iter().for_each(|expr| find_innermost_set_calls(expr, &mut calls));
            if calls.is_empty() {
                return Ok(items);
            }
            let (item, results) = self.create_lockstep_item(&calls)?;
            items.push(item);
            exprs.iter_mut().for_each(|expr| replace_calls(expr, &calls, &results));
        }
    }

    /// Returns a `FROM` item that runs `calls` side by side, and the expression for each result.
    fn create_lockstep_item(&mut self, calls: &[Expr]) -> SqlResult<(FromItem, Vec<Expr>)> {
        let id = self.allocate_source_id();
        let mut invocations: Vec<_> = calls
            .iter()
            .filter_map(|call| {
                Some((
                    call.get_callee()?.clone(),
                    call.get_operands().into_iter().cloned().collect(),
                ))
            })
            .collect();
        if calls.len() == 1
            && let Some((callee, arguments)) = invocations.pop()
        {
            let result = create_set_result(
                calls[0].data_type,
                &self.get_result_fields(&callee),
                get_function_columns(id, &callee),
            );
            return Ok((create_function_item(id, callee, arguments, true)?, vec![result]));
        }
        let mut arrays = Vec::new();
        for ((callee, arguments), call) in invocations.into_iter().zip(calls) {
            let query = self.select_from_function(callee.clone(), arguments)?;
            let fields = self.get_result_fields(&callee);
            arrays.push(self.collect_array(query, |columns| {
                create_set_result(call.data_type, &fields, columns)
            })?);
        }
        let callee =
            Callee::from_builtin(&internal::UNNEST_ARRAYS, get_types(&arrays), get_types(calls));
        let results = get_function_columns(id, &callee);
        Ok((create_function_item(id, callee, arrays, true)?, results))
    }

    /// Returns `SELECT * FROM callee(arguments)`.
    pub(super) fn select_from_function(
        &mut self,
        callee: Callee,
        arguments: Vec<Expr>,
    ) -> SqlResult<Query> {
        let id = self.allocate_source_id();
        let outputs = get_function_columns(id, &callee);
        let from = vec![create_function_item(id, callee, arguments, false)?];
        Ok(Query::from_select(Select { outputs, from, ..Select::default() }))
    }

    /// Returns an array with one element for each row of `query`, in the order of the rows.
    pub(super) fn collect_array(
        &mut self,
        query: Query,
        create_element: impl FnOnce(Vec<Expr>) -> Expr,
    ) -> SqlResult<Expr> {
        let mut select = Select::from_subquery(self.allocate_source_id(), query);
        let element = create_element(select.outputs);
        self.has_nominal_array |= element.nominal_oid.is_some();
        let array_type = get_array_type(element.data_type)?;
        let callee = Callee::from_resolved(
            Routine::Function,
            resolve_function("array_agg", &[element.data_type])?,
        );
        let function = AggregateFunction::Custom(Rc::new(callee));
        let call = Aggregate { function, arguments: vec![element], filter: None, window: None };
        select.outputs = vec![Expr::new(ExprKind::Aggregate(Box::new(call)), array_type)];
        select.grouping = Some(Grouping::default());
        let empty_array = Expr::from_constant(Value::Array(Vec::new()), array_type);
        let operands = vec![create_scalar_subquery(Query::from_select(select)), empty_array];
        Ok(Expr::new(ExprKind::Coalesce(operands), array_type))
    }

    /// Of rows that are equal but print differently, such as 1 and 1.0, PostgreSQL's `UNION` keeps
    /// the first and SQLite's the last. SQLite's `DISTINCT` keeps the first.
    pub(super) fn keep_first_duplicates(&mut self, mut query: Query) -> Query {
        let has_variants = query
            .columns
            .iter()
            .any(|column| column.data_type.get_collation() != Collation::Binary);
        match &mut query.body {
            QueryBody::SetOperation {
                operator: SetOperator::Union,
                is_all: is_all @ false,
                ..
            } if has_variants => *is_all = true,
            _ => return query,
        }
        let columns = query.columns.clone();
        let select =
            Select { is_distinct: true, ..Select::from_subquery(self.allocate_source_id(), query) };
        Query { columns, ..Query::from_select(select) }
    }

    /// Implements `INTERSECT ALL` and `EXCEPT ALL`: numbering equal rows makes them distinct.
    pub(super) fn combine_multisets(
        &mut self,
        operator: SetOperator,
        left: Query,
        right: Query,
    ) -> Query {
        let operands = [left, right].map(|operand| {
            let mut select = Select::from_subquery(self.allocate_source_id(), operand);
            select.outputs.push(create_window_call(
                "row_number",
                select.outputs.clone(),
                Vec::new(),
            ));
            Query::from_select(select)
        });
        let columns = operands[0].columns.clone();
        let body = QueryBody::SetOperation { operator, is_all: false, operands: operands.into() };
        let mut select = Select::from_subquery(
            self.allocate_source_id(),
            Query { common_tables: Vec::new(), body, columns },
        );
        select.outputs.pop();
        Query::from_select(select)
    }
}

/// Returns the value that a set-returning call has in a select list.
fn create_set_result(
    result_type: Type,
    fields: &[(String, TypeDescriptor)],
    mut columns: Vec<Expr>,
) -> Expr {
    if matches!(&columns[..], [only] if only.data_type == result_type) {
        return columns.swap_remove(0);
    }
    create_record(fields.iter().map(|(name, _)| name.as_str()).zip(columns))
}

fn find_innermost_set_calls(expr: &Expr, calls: &mut Vec<Expr>) {
    let operands = expr.get_operands();
    if !expr.is_set_call() || operands.iter().any(|operand| operand.contains(&Expr::is_set_call)) {
        operands.into_iter().for_each(|operand| find_innermost_set_calls(operand, calls));
    } else if !calls.iter().take(MAX_LIST_LENGTH).any(|call| call == expr) {
        calls.push(expr.clone());
    }
}

/// Collects the largest parts of `expr` that equal one of `keys`.
fn find_copies<'e>(expr: &'e mut Expr, keys: &[Expr], copies: &mut Vec<&'e mut Expr>) {
    if keys.contains(expr) {
        return copies.push(expr);
    }
    expr.get_operands_mut().into_iter().for_each(|operand| find_copies(operand, keys, copies));
}

fn replace_calls(expr: &mut Expr, calls: &[Expr], results: &[Expr]) {
    match calls.iter().position(|call| call == expr) {
        Some(index) => *expr = results[index].clone(),
        None => expr
            .get_operands_mut()
            .into_iter()
            .for_each(|operand| replace_calls(operand, calls, results)),
    }
}
