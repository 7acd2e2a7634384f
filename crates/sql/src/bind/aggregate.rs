//! Binding of aggregate calls, window function calls and windows.

use std::rc::Rc;

use celldb_sql_parser::ast::{self, FrameUnit};
use celldb_sql_types::{
    Implementation, NO_TYPMOD, ResolvedCall, SqlError, SqlResult, Type, Value, sql_error,
};

use super::coercion::check_comparable;
use super::expression::check_no_set_call;
use super::grouping_sets::is_grouping_call;
use super::limits::check_list_length;
use super::{Binder, Clause, Locate};
use crate::catalog::Oid;
use crate::routine::{AggregateMode, Callee, Routine, SortDirection};
use crate::tree::{
    Aggregate, AggregateFunction, Expr, ExprKind, Frame, FrameBound, SortKey, Window,
};

/// The aggregates whose last argument is written in `WITHIN GROUP (ORDER BY ...)`.
const ORDERED_SET_AGGREGATES: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];

pub(super) fn create_sort_key(expr: Expr, key: &ast::OrderKey) -> SortKey {
    SortKey { expr, is_descending: key.is_descending, is_nulls_first: key.is_nulls_first }
}

impl Binder<'_> {
    /// Binds `count(*)`.
    pub(super) fn bind_row_count(&mut self, call: &ast::FunctionCall) -> SqlResult<Expr> {
        let window = self.bind_over(call)?;
        let function = AggregateFunction::Native { name: "count", is_distinct: false };
        self.finish_aggregate(
            call,
            Aggregate { function, arguments: Vec::new(), filter: None, window },
            Type::Int8,
        )
    }

    pub(super) fn bind_aggregate(
        &mut self,
        call: &ast::FunctionCall,
        resolved: ResolvedCall,
        arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        check_call_clauses(call, &resolved)?;
        let original_types: Vec<_> = arguments.iter().map(|argument| argument.data_type).collect();
        let nominal_oid = self.find_nominal_result(resolved.function.name, &arguments);
        let mut arguments = self.coerce_arguments(arguments, &resolved)?;
        let mut sort_keys = self.bind_sort_keys(&call.order_by)?;
        if call.is_distinct {
            // The keys of records follow the check of the keys against the arguments.
            for key in &mut sort_keys {
                if let Some(argument) = arguments
                    .iter()
                    .find(|argument| self.create_order_key((*argument).clone()) == key.expr)
                {
                    key.expr = argument.clone();
                }
            }
            // A key that matches an argument without its implicit cast sorts by the argument.
            for (argument, original_type) in arguments.iter().zip(original_types) {
                if let ExprKind::Cast { operand, .. } = &argument.kind
                    && argument.data_type != original_type
                    && let Some(key) = sort_keys.iter_mut().find(|key| key.expr == **operand)
                {
                    key.expr = self.copy_expr(argument)?;
                }
            }
            check_distinct_arguments(&arguments, &sort_keys)?;
            self.order_distinct_records(resolved.function.name, &mut arguments, &mut sort_keys)?;
        }
        let (window, result_type) = (self.bind_over(call)?, resolved.result_type);
        // PostgreSQL computes the argument again for each row that the value is returned for.
        if matches!(resolved.function.name, "first_value" | "last_value" | "nth_value")
            && arguments[0].contains(&|node| node.get_callee().is_some_and(Callee::is_random))
            && !self.is_binding_stored_text()
        {
            return Err(SqlError::unsupported(format!(
                "a random value as the argument of {}",
                resolved.function.name
            )));
        }
        // Equal values of a fixed scale are identical, so SQLite may find the extreme in an index.
        let is_native = matches!(resolved.function.name, "min" | "max")
            && result_type == Type::Numeric
            && arguments.iter().all(|value| value.type_modifier != NO_TYPMOD);
        let function = match resolved.function.implementation {
            Implementation::Aggregate(_) if !is_native => {
                let mode = match call.within_group.first() {
                    Some(&ast::OrderKey { is_descending, is_nulls_first, .. }) => {
                        AggregateMode::OrderedSet(SortDirection { is_descending, is_nulls_first })
                    }
                    None => select_mode(call.is_distinct, &sort_keys, window.as_ref()),
                };
                let mut callee = Callee::from_resolved(Routine::Function, resolved)
                    .with_options(mode.to_options());
                callee.argument_types.extend(sort_keys.iter().map(|key| key.expr.data_type));
                arguments.extend(sort_keys.into_iter().map(|key| key.expr));
                AggregateFunction::Custom(Rc::new(callee))
            }
            _ => AggregateFunction::Native {
                name: resolved.function.name,
                is_distinct: call.is_distinct,
            },
        };
        let expr = self.finish_aggregate(
            call,
            Aggregate { function, arguments, filter: None, window },
            result_type,
        )?;
        let expr = self.adapt_null_count(Expr { nominal_oid, ..expr })?;
        self.adapt_row_offset(expr)
    }

    /// Makes the aggregate `name` with `DISTINCT` compare its record `arguments` by their field types.
    fn order_distinct_records(
        &mut self,
        name: &str,
        arguments: &mut [Expr],
        sort_keys: &mut Vec<SortKey>,
    ) -> SqlResult<()> {
        for argument in arguments {
            if name == "count" {
                *argument = self.create_order_key(argument.take());
                self.check_equal_padding([&*argument])?;
                continue;
            }
            self.check_orderable(argument)?;
            self.check_equal_padding([&*argument])?;
            if self.find_ordering_types(argument).is_some()
                && sort_keys.iter().all(|key| key.expr != *argument)
            {
                sort_keys.push(SortKey {
                    expr: self.copy_expr(argument)?,
                    is_descending: false,
                    is_nulls_first: false,
                });
            }
        }
        for key in sort_keys {
            key.expr = self.create_order_key(key.expr.take());
        }
        Ok(())
    }

    /// Returns the domain or the row type that the polymorphic function `name` passes on.
    fn find_nominal_result(&mut self, name: &str, arguments: &[Expr]) -> Option<Oid> {
        let (first, last) = (arguments.first()?.nominal_oid, arguments.last()?.nominal_oid);
        self.has_nominal_array |= name == "array_agg" && first.is_some();
        match name {
            "lag" | "lead" if arguments.len() == 3 => first.filter(|_| first == last),
            "lag" | "lead" | "first_value" | "last_value" | "nth_value" => first,
            "mode" => last,
            "percentile_disc" => last.filter(|_| !matches!(arguments[0].data_type, Type::Array(_))),
            _ => None,
        }
    }

    /// SQLite's `ntile` and `nth_value` fail for a null count, where PostgreSQL's return null.
    fn adapt_null_count(&mut self, mut expr: Expr) -> SqlResult<Expr> {
        let ExprKind::Aggregate(call) = &mut expr.kind else { return Ok(expr) };
        let (AggregateFunction::Native { name: name @ ("ntile" | "nth_value"), .. }, [.., count]) =
            (&call.function, &mut call.arguments[..])
        else {
            return Ok(expr);
        };
        // `ntile` reads its count only until that is not null, which no expression can reproduce.
        let varies_by_row =
            count.references(|column| self.get_scope().source_ids.contains(&column.source));
        if !count.is_nullable() || count.is_volatile() || (*name == "ntile" && varies_by_row) {
            return Ok(expr);
        }
        let is_missing = Expr::from_condition(ExprKind::IsNull(Box::new(self.copy_expr(count)?)));
        let operands = vec![count.take(), Expr::from_constant(Value::Int(1), Type::Int4)];
        *count = Expr::new(ExprKind::Coalesce(operands), Type::Int4);
        Ok(expr.replace_with_null_if(is_missing))
    }

    /// SQLite's `lag` cannot look ahead, and a null offset gives the default instead of null.
    fn adapt_row_offset(&mut self, mut expr: Expr) -> SqlResult<Expr> {
        let ExprKind::Aggregate(call) = &mut expr.kind else { return Ok(expr) };
        let (AggregateFunction::Native { name: name @ ("lag" | "lead"), .. }, [_, offset, ..]) =
            (&mut call.function, &mut call.arguments[..])
        else {
            return Ok(expr);
        };
        if let Some(Value::Int(0..)) = offset.as_constant() {
            return Ok(expr);
        }
        let is_missing = Expr::from_condition(ExprKind::IsNull(Box::new(self.copy_expr(offset)?)));
        if std::mem::replace(name, "lead") == "lag" {
            *offset = self.apply_operator("-", vec![offset.take()])?;
        }
        Ok(expr.replace_with_null_if(is_missing))
    }

    /// Adds the filter, and checks the position and the operands of the call.
    fn finish_aggregate(
        &mut self,
        call: &ast::FunctionCall,
        mut aggregate: Aggregate,
        result_type: Type,
    ) -> SqlResult<Expr> {
        aggregate.filter =
            call.filter.as_ref().map(|filter| self.bind_condition(filter, "FILTER")).transpose()?;
        let expr = Expr::new(ExprKind::Aggregate(Box::new(aggregate)), result_type);
        let has_operand = |predicate: fn(&Expr) -> bool| {
            expr.get_operands().iter().any(|operand| operand.contains(&predicate))
        };
        check_no_set_call(expr.get_operands().into_iter(), "an aggregate or window function call")?;
        let (scope, outer_scopes) = (self.get_scope(), &self.scopes[..self.scopes.len() - 1]);
        let clause_name = scope.clause.get_name();
        if expr.is_window_call() {
            if has_operand(Expr::is_window_call) {
                return Err(sql_error!(WINDOWING_ERROR, "window function calls cannot be nested"));
            }
            if scope.clause != Clause::Projection {
                return Err(sql_error!(
                    WINDOWING_ERROR,
                    "window functions are not allowed in {clause_name}"
                ));
            }
            return self.rewrite_range_frame(expr);
        }
        if has_operand(|operand| {
            matches!(operand.kind, ExprKind::Aggregate(_)) || is_grouping_call(operand)
        }) {
            return Err(sql_error!(GROUPING_ERROR, "aggregate function calls cannot be nested"));
        }
        let references = |scope: &super::Scope| {
            expr.references(|column| scope.source_ids.contains(&column.source))
        };
        if !references(scope) && outer_scopes.iter().any(references) {
            return Err(SqlError::unsupported(
                "an aggregate over only the columns of an outer query",
            ));
        }
        if !matches!(scope.clause, Clause::Projection | Clause::Having) {
            return Err(sql_error!(
                GROUPING_ERROR,
                "aggregate functions are not allowed in {clause_name}"
            ));
        }
        Ok(expr)
    }

    /// Binds an expression whose values are sorted or grouped.
    fn bind_key(&mut self, expr: &ast::Expr) -> SqlResult<Expr> {
        let key = self.bind_expr(expr)?;
        check_comparable(key.data_type).locate(expr.position)?;
        self.resolve_unknown(key)
    }

    fn bind_sort_keys(&mut self, keys: &[ast::OrderKey]) -> SqlResult<Vec<SortKey>> {
        let bind_key = |key: &ast::OrderKey| {
            let value = self.bind_key(&key.expr)?;
            Ok(create_sort_key(self.create_sort_value(value)?, key))
        };
        keys.iter().map(bind_key).collect()
    }

    fn bind_over(&mut self, call: &ast::FunctionCall) -> SqlResult<Option<Window>> {
        let definitions = &self.get_scope().windows;
        let window = match &call.over {
            None => return Ok(None),
            Some(ast::Over::Named(name)) => find_window(definitions, name)?.clone(),
            Some(ast::Over::Window(window)) => inherit_window(definitions, window)?,
        };
        let bind_partition_key = |key| {
            let value = self.bind_key(key)?;
            let key = self.create_order_key(value);
            self.check_equal_padding([&key]).map(|()| key)
        };
        let partition_by =
            window.partition_by.iter().map(bind_partition_key).collect::<SqlResult<_>>()?;
        let order_by = self.bind_sort_keys(&window.order_by)?;
        let frame = window.frame.map(|frame| self.bind_frame(&frame, &order_by)).transpose()?;
        Ok(Some(Window { partition_by, order_by, frame }))
    }

    /// Makes the definitions of a `WINDOW` clause available to calls.
    pub(super) fn define_windows(
        &mut self,
        definitions: &[(String, ast::Window)],
    ) -> SqlResult<()> {
        check_list_length(definitions.len(), "WINDOW")?;
        let windows = &mut self.get_scope_mut().windows;
        for (name, window) in definitions {
            if find_window(windows, name).is_ok() {
                return Err(sql_error!(WINDOWING_ERROR, "window \"{name}\" is already defined"));
            }
            windows.push((name.clone(), inherit_window(windows, window)?));
        }
        Ok(())
    }

    fn bind_frame(&mut self, frame: &ast::Frame, order_by: &[SortKey]) -> SqlResult<Frame> {
        let ast::Frame { unit, start, end, exclusion } = frame;
        if *unit == FrameUnit::Groups && order_by.is_empty() {
            return Err(sql_error!(WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause"));
        }
        let mut bind_bound = |bound: &ast::FrameBound| {
            let mut bind_offset = |offset| self.bind_frame_offset(offset, *unit, order_by);
            SqlResult::Ok(match bound {
                ast::FrameBound::UnboundedPreceding => FrameBound::UnboundedPreceding,
                ast::FrameBound::Preceding(offset) => FrameBound::Preceding(bind_offset(offset)?),
                ast::FrameBound::CurrentRow => FrameBound::CurrentRow,
                ast::FrameBound::Following(offset) => FrameBound::Following(bind_offset(offset)?),
                ast::FrameBound::UnboundedFollowing => FrameBound::UnboundedFollowing,
            })
        };
        Ok(Frame {
            unit: *unit,
            start: bind_bound(start)?,
            end: bind_bound(end)?,
            exclusion: *exclusion,
        })
    }

    fn bind_frame_offset(
        &mut self,
        offset: &ast::Expr,
        unit: FrameUnit,
        order_by: &[SortKey],
    ) -> SqlResult<Expr> {
        let offset = self.bind_expr(offset)?;
        let offset = match (unit, order_by) {
            (FrameUnit::Rows | FrameUnit::Groups, _) => {
                self.coerce_argument(offset, Type::Int8, "ROWS")?
            }
            (FrameUnit::Range, [key]) => self.coerce_range_offset(offset, key.expr.data_type)?,
            (FrameUnit::Range, _) => {
                return Err(sql_error!(
                    WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column"
                ));
            }
        };
        match offset.skip_relabeling().kind {
            ExprKind::Constant(Value::Null) => {
                Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "frame offset must not be null"))
            }
            ExprKind::Constant(_) | ExprKind::Parameter(_) => Ok(offset),
            _ if !offset.data_type.is_integer() && !offset.is_row_dependent() => Ok(offset),
            _ => Err(SqlError::unsupported("a frame offset that is not a constant or a parameter")),
        }
    }
}

fn check_call_clauses(call: &ast::FunctionCall, resolved: &ResolvedCall) -> SqlResult<()> {
    let name = resolved.function.name;
    let is_window_function = matches!(resolved.function.implementation, Implementation::Window);
    if ORDERED_SET_AGGREGATES.contains(&name) != (call.within_group.len() == 1) {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "WITHIN GROUP does not match the aggregate {name}"
        ));
    }
    if !call.within_group.is_empty() && (call.is_distinct || !call.order_by.is_empty()) {
        return Err(sql_error!(
            SYNTAX_ERROR,
            "cannot use DISTINCT or a second ORDER BY with WITHIN GROUP"
        ));
    }
    if !is_window_function && resolved.argument_types.is_empty() {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "{name}(*) must be used to call a parameterless aggregate function"
        ));
    }
    if is_window_function && call.over.is_none() {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "window function {name} requires an OVER clause"
        ));
    }
    let is_sorted = call.is_distinct || !call.order_by.is_empty() || !call.within_group.is_empty();
    if call.over.is_some() && is_sorted {
        return Err(SqlError::unsupported("DISTINCT or ORDER BY in a window function call"));
    }
    if is_window_function && call.filter.is_some() {
        return Err(SqlError::unsupported("FILTER in a non-aggregate window function call"));
    }
    Ok(())
}

fn check_distinct_arguments(arguments: &[Expr], sort_keys: &[SortKey]) -> SqlResult<()> {
    arguments.iter().try_for_each(|argument| check_comparable(argument.data_type))?;
    let is_argument = |key: &SortKey| {
        arguments.iter().any(|argument| argument.skip_relabeling() == key.expr.skip_relabeling())
    };
    if !sort_keys.iter().all(is_argument) {
        return Err(sql_error!(
            INVALID_COLUMN_REFERENCE,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"
        ));
    }
    Ok(())
}

fn select_mode(is_distinct: bool, sort_keys: &[SortKey], window: Option<&Window>) -> AggregateMode {
    let frame = window.and_then(|window| window.frame.as_ref());
    if frame.is_some_and(|frame| frame.start != FrameBound::UnboundedPreceding) {
        return AggregateMode::Sliding;
    }
    if !is_distinct && sort_keys.is_empty() {
        return AggregateMode::Plain;
    }
    let get_direction = |key: &SortKey| SortDirection {
        is_descending: key.is_descending,
        is_nulls_first: key.is_nulls_first,
    };
    AggregateMode::Sorted { is_distinct, directions: sort_keys.iter().map(get_direction).collect() }
}

fn find_window<'a>(
    definitions: &'a [(String, ast::Window)],
    name: &str,
) -> SqlResult<&'a ast::Window> {
    let definition = definitions.iter().find(|(candidate, _)| candidate == name);
    definition
        .map(|(_, window)| window)
        .ok_or_else(|| sql_error!(UNDEFINED_OBJECT, "window \"{name}\" does not exist"))
}

/// Returns `window` with the clauses of the window that it extends.
fn inherit_window(
    definitions: &[(String, ast::Window)],
    window: &ast::Window,
) -> SqlResult<ast::Window> {
    let Some(name) = &window.base else { return Ok(window.clone()) };
    let base = find_window(definitions, name)?;
    let overrides_order = !window.order_by.is_empty() && !base.order_by.is_empty();
    if !window.partition_by.is_empty() || overrides_order || base.frame.is_some() {
        return Err(sql_error!(WINDOWING_ERROR, "cannot override a clause of window \"{name}\""));
    }
    let order_by = [&base.order_by[..], &window.order_by].concat();
    Ok(ast::Window {
        base: None,
        partition_by: base.partition_by.clone(),
        order_by,
        frame: window.frame.clone(),
    })
}
