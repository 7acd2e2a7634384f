//! Binding of aggregate calls, window function calls and windows.

use std::sync::Arc;

use celldb_sql_catalog::Oid;
use celldb_sql_parser::ast::{self, FrameUnit};
use celldb_sql_types::{
    CastContext, Implementation, ResolvedCall, SqlError, SqlResult, Type, Value, resolve_function,
    sql_error,
};

use super::expression::check_no_set_call;
use super::grouping::is_grouping_call;
use super::limits::check_list_length;
use super::{Binder, Clause, Locate};
use crate::routine::{Callee, Routine};
use crate::tree::{Aggregate, Expr, ExprKind, Frame, FrameBound, FrameOffset, SortKey, Window};

/// The aggregates whose last argument is written in `WITHIN GROUP (ORDER BY ...)`.
const ORDERED_SET_AGGREGATES: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];

pub(super) fn create_sort_key(expr: Expr, key: &ast::OrderKey) -> SortKey {
    SortKey { expr, is_descending: key.is_descending, is_nulls_first: key.is_nulls_first }
}

impl Binder<'_> {
    /// Binds `count(*)`.
    pub(super) fn bind_row_count(&mut self, call: &ast::FunctionCall) -> SqlResult<Expr> {
        let window = self.bind_over(call)?;
        let aggregate = Aggregate {
            callee: Arc::new(Callee::from_resolved(
                Routine::Function,
                resolve_function("count", &[])?,
            )),
            arguments: Vec::new(),
            is_distinct: false,
            order_by: Vec::new(),
            is_ordered_set: false,
            filter: None,
            window,
        };
        self.finish_aggregate(call, aggregate)
    }

    pub(super) fn bind_aggregate(
        &mut self,
        call: &ast::FunctionCall,
        resolved: ResolvedCall,
        mut arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        check_call_clauses(call, &resolved)?;
        if let ("lag" | "lead", [value, _, default]) = (resolved.function.name, &mut arguments[..])
        {
            // An untyped argument takes the domain of the other one.
            let [typed, untyped] =
                if value.data_type == Type::Unknown { [default, value] } else { [value, default] };
            if let Some(domain) = self.catalog.find_type_domain(typed.get_type())
                && untyped.data_type == Type::Unknown
            {
                *untyped = self.cast_to_domain(untyped.take(), domain, CastContext::Implicit)?;
            }
        }
        let original_types: Vec<_> = arguments.iter().map(|argument| argument.data_type).collect();
        let nominal_oid = self.find_nominal_result(resolved.function.name, &arguments);
        let arguments = self.coerce_arguments(arguments, &resolved)?;
        let callee = Callee::from_resolved(Routine::Function, resolved);
        Ok(Expr { nominal_oid, ..self.create_aggregate(call, callee, arguments, original_types)? })
    }

    /// `arguments` have the types of the parameters of `callee`.
    pub(super) fn bind_user_aggregate(
        &mut self,
        call: &ast::FunctionCall,
        callee: Callee,
        arguments: Vec<Expr>,
    ) -> SqlResult<Expr> {
        if !call.within_group.is_empty() {
            return Err(create_within_group_error(&call.name.name));
        }
        check_window_order(call)?;
        let original_types = vec![Type::Unknown; arguments.len()];
        self.create_aggregate(call, callee, arguments, original_types)
    }

    /// `original_types` are those of `arguments` before their implicit casts.
    fn create_aggregate(
        &mut self,
        call: &ast::FunctionCall,
        callee: Callee,
        arguments: Vec<Expr>,
        original_types: Vec<Type>,
    ) -> SqlResult<Expr> {
        let mut sort_keys = self.bind_sort_keys(&call.order_by)?;
        if call.is_distinct {
            // A key that matches an argument without its implicit cast sorts by the argument.
            for (argument, original_type) in arguments.iter().zip(original_types) {
                if let ExprKind::Cast { operand, .. } = &argument.kind
                    && argument.data_type != original_type
                    && let Some(key) = sort_keys.iter_mut().find(|key| key.expr == **operand)
                {
                    key.expr = self.copy_expr(argument)?;
                }
            }
            arguments.iter().try_for_each(|argument| self.check_key(argument))?;
            check_distinct_arguments(&arguments, &sort_keys)?;
            if callee.get_name() != "count" {
                arguments.iter().for_each(|argument| self.record_group_key(argument));
            }
        }
        if !call.within_group.is_empty() || matches!(callee.get_name(), "min" | "max") {
            arguments.iter().for_each(|argument| self.record_ordered_argument(argument));
        }
        for (key, argument) in call.within_group.iter().zip(arguments.last()) {
            sort_keys.push(create_sort_key(self.copy_expr(argument)?, key));
        }
        let aggregate = Aggregate {
            callee: Arc::new(callee),
            arguments,
            is_distinct: call.is_distinct,
            order_by: sort_keys,
            is_ordered_set: !call.within_group.is_empty(),
            filter: None,
            window: self.bind_over(call)?,
        };
        self.finish_aggregate(call, aggregate)
    }

    /// Returns the domain or the row type that the polymorphic function `name` passes on.
    fn find_nominal_result(&mut self, name: &str, arguments: &[Expr]) -> Option<Oid> {
        let (first, last) = (arguments.first()?.nominal_oid, arguments.last()?.nominal_oid);
        self.has_nominal_array |= name == "array_agg" && first.is_some();
        match name {
            "array_agg" => self.find_composite_array_oid(arguments[0].get_type()),
            "lag" | "lead" if arguments.len() == 3 => first.filter(|_| first == last),
            "lag" | "lead" | "first_value" | "last_value" | "nth_value" => first,
            "mode" => last,
            "percentile_disc" => last.filter(|_| !matches!(arguments[0].data_type, Type::Array(_))),
            _ => None,
        }
    }

    /// Adds the filter, and checks the position and the operands of the call.
    fn finish_aggregate(
        &mut self,
        call: &ast::FunctionCall,
        mut aggregate: Aggregate,
    ) -> SqlResult<Expr> {
        let result_type = aggregate.callee.get_result_type();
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
            return Ok(expr);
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
        self.check_key(&key).locate(expr.position)?;
        self.resolve_unknown(key)
    }

    fn bind_sort_keys(&mut self, keys: &[ast::OrderKey]) -> SqlResult<Vec<SortKey>> {
        keys.iter().map(|key| Ok(create_sort_key(self.bind_key(&key.expr)?, key))).collect()
    }

    fn bind_over(&mut self, call: &ast::FunctionCall) -> SqlResult<Option<Window>> {
        let definitions = &self.get_scope().windows;
        let window = match &call.over {
            None => return Ok(None),
            Some(ast::Over::Named(name)) => find_window(definitions, name)?.clone(),
            Some(ast::Over::Window(window)) => inherit_window(definitions, window)?,
        };
        let partition_by =
            window.partition_by.iter().map(|key| self.bind_key(key)).collect::<SqlResult<_>>()?;
        let order_by = self.bind_sort_keys(&window.order_by)?;
        let frame = window.frame.map(|frame| self.bind_frame(&frame, &order_by)).transpose()?;
        self.widen_range_key(Window { partition_by, order_by, frame }).map(Some)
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
            let mut bind_offset = |offset| {
                let value = self.bind_frame_offset(offset, *unit, order_by)?;
                let is_following = matches!(bound, ast::FrameBound::Following(_));
                let boundary_key = (!value.data_type.is_integer())
                    .then(|| self.create_boundary_key(&order_by[0], &value, is_following));
                SqlResult::Ok(FrameOffset { value, boundary_key: boundary_key.transpose()? })
            };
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
            _ if !offset.is_row_dependent() => Ok(offset),
            _ => Err(SqlError::unsupported(
                "a frame offset with a column, a subquery or a volatile call",
            )),
        }
    }
}

fn check_call_clauses(call: &ast::FunctionCall, resolved: &ResolvedCall) -> SqlResult<()> {
    let name = resolved.function.name;
    let is_window_function = matches!(resolved.function.implementation, Implementation::Window);
    if ORDERED_SET_AGGREGATES.contains(&name) != (call.within_group.len() == 1) {
        return Err(create_within_group_error(name));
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
    check_window_order(call)?;
    if is_window_function && call.filter.is_some() {
        return Err(SqlError::unsupported("FILTER in a non-aggregate window function call"));
    }
    Ok(())
}

fn create_within_group_error(name: &str) -> SqlError {
    sql_error!(WRONG_OBJECT_TYPE, "WITHIN GROUP does not match the aggregate {name}")
}

fn check_window_order(call: &ast::FunctionCall) -> SqlResult<()> {
    let is_sorted = call.is_distinct || !call.order_by.is_empty() || !call.within_group.is_empty();
    if call.over.is_some() && is_sorted {
        return Err(SqlError::unsupported("DISTINCT or ORDER BY in a window function call"));
    }
    Ok(())
}

fn check_distinct_arguments(arguments: &[Expr], sort_keys: &[SortKey]) -> SqlResult<()> {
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
