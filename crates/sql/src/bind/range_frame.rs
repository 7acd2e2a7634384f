//! Binding of `RANGE` offsets. SQLite computes them only for integers, so any other frame is left
//! to [`RangeFrame`](crate::routine::RangeFrame).

use std::rc::Rc;

use celldb_sql_parser::ast::{FrameExclusion, FrameUnit};
use celldb_sql_types::{
    CastContext, NO_TYPMOD, SqlError, SqlResult, Type, Value, find_cast, resolve_function,
};

use super::Binder;
use super::call::get_types;
use crate::routine::{AggregateMode, Callee, RangeBound, RangeFrame, Routine};
use crate::tree::{Aggregate, AggregateFunction, Expr, ExprKind, Frame, FrameBound, SortKey};

fn get_offset(bound: &FrameBound) -> Option<&Expr> {
    match bound {
        FrameBound::Preceding(offset) | FrameBound::Following(offset) => Some(offset),
        _ => None,
    }
}

impl Binder<'_> {
    /// Casts `offset` to the type that PostgreSQL adds to a sort key of `key_type`.
    pub(super) fn coerce_range_offset(&mut self, offset: Expr, key_type: Type) -> SqlResult<Expr> {
        let source = offset.data_type;
        let target = match key_type {
            Type::Int2 | Type::Int4 | Type::Int8 => Some(Type::Int8),
            Type::Numeric => Some(Type::Numeric),
            Type::Float4 | Type::Float8 => Some(Type::Float8),
            Type::Date | Type::Timestamp | Type::Timestamptz | Type::Interval => {
                Some(Type::Interval)
            }
            _ => None,
        };
        let is_implicit = |&target: &Type| {
            find_cast(source, target).is_some_and(|cast| cast.context == CastContext::Implicit)
        };
        let target = target.filter(is_implicit).ok_or_else(|| {
            SqlError::unsupported(format!(
                "a RANGE offset of type {source} for a sort key of type {key_type}"
            ))
        })?;
        self.cast(offset, target, NO_TYPMOD, CastContext::Implicit)
    }

    /// Rewrites the window function call `expr` if SQLite cannot compute its frame.
    pub(super) fn rewrite_range_frame(&mut self, mut expr: Expr) -> SqlResult<Expr> {
        let ExprKind::Aggregate(call) = &mut expr.kind else { return Ok(expr) };
        let Some(window) = &mut call.window else { return Ok(expr) };
        let has_other_offset = |frame: &mut Frame| {
            [&frame.start, &frame.end]
                .into_iter()
                .filter_map(get_offset)
                .any(|offset| !offset.data_type.is_integer())
        };
        let Some(frame) = window.frame.take_if(has_other_offset) else { return Ok(expr) };
        if frame.exclusion != FrameExclusion::NoOthers {
            return Err(SqlError::unsupported(
                "EXCLUDE with a RANGE offset that is not an integer",
            ));
        }
        let key = window.order_by[0].clone();
        let Some(mut callee) = find_frame_callee(call)? else { return Ok(expr) };
        let filter =
            call.filter.take().unwrap_or(Expr::from_constant(Value::Bool(true), Type::Bool));
        let (start, start_value) = self.bind_range_bound(&frame.start, &key)?;
        let (end, end_value) = self.bind_range_bound(&frame.end, &key)?;
        let mut values = [key.expr, start_value, end_value];
        self.unify(&mut values.each_mut(), "RANGE")?;
        let are_offsets_valid = self.test_range_offsets(&frame)?;
        call.arguments.extend([filter].into_iter().chain(values).chain([are_offsets_valid]));
        callee.argument_types = get_types(&call.arguments);
        callee.options = AggregateMode::Range(RangeFrame {
            is_descending: key.is_descending,
            is_nulls_first: key.is_nulls_first,
            start,
            end,
        })
        .to_options();
        call.function = AggregateFunction::Custom(Rc::new(callee));
        let (start, end) = (FrameBound::CurrentRow, FrameBound::UnboundedFollowing);
        call.window.iter_mut().for_each(|window| {
            window.frame = Some(Frame {
                unit: FrameUnit::Rows,
                start: start.clone(),
                end: end.clone(),
                ..frame
            })
        });
        Ok(expr)
    }

    /// Returns the condition that no numeric offset of `frame` is negative or NaN, which its sum
    /// with a large sort key would not show.
    fn test_range_offsets(&mut self, frame: &Frame) -> SqlResult<Expr> {
        let mut conditions = Vec::new();
        let offsets = [&frame.start, &frame.end].into_iter().filter_map(get_offset);
        for offset in offsets.filter(|offset| offset.data_type != Type::Interval) {
            for (symbol, limit) in [(">=", "0"), ("<", "NaN")] {
                let limit = Expr::from_constant(limit.into(), Type::Unknown);
                conditions.push(self.apply_operator(symbol, vec![offset.clone(), limit])?);
            }
        }
        Ok(Expr::from_conjuncts(conditions)
            .unwrap_or(Expr::from_constant(Value::Bool(true), Type::Bool)))
    }

    /// Also returns the value of the sort key at `bound`.
    fn bind_range_bound(
        &mut self,
        bound: &FrameBound,
        key: &SortKey,
    ) -> SqlResult<(RangeBound, Expr)> {
        let value = self.copy_expr(&key.expr)?;
        let (kind, offset) = match bound {
            FrameBound::UnboundedPreceding | FrameBound::UnboundedFollowing => {
                return Ok((RangeBound::Unbounded, value));
            }
            FrameBound::CurrentRow => return Ok((RangeBound::Preceding, value)),
            FrameBound::Preceding(offset) => (RangeBound::Preceding, offset),
            FrameBound::Following(offset) => (RangeBound::Following, offset),
        };
        let symbol = if (kind == RangeBound::Following) == key.is_descending { "-" } else { "+" };
        Ok((kind, self.apply_operator(symbol, vec![value, offset.clone()])?))
    }
}

/// Returns `None` for a function that ignores its frame, such as `rank`.
fn find_frame_callee(call: &Aggregate) -> SqlResult<Option<Callee>> {
    Ok(match &call.function {
        AggregateFunction::Custom(callee) => Some(Callee::clone(callee)),
        AggregateFunction::Native {
            name: name @ ("count" | "min" | "max" | "first_value" | "last_value"),
            ..
        } => Some(Callee::from_resolved(
            Routine::Function,
            resolve_function(name, &get_types(&call.arguments))?,
        )),
        AggregateFunction::Native { name: "nth_value", .. } => {
            return Err(SqlError::unsupported(
                "nth_value with a RANGE offset that is not an integer",
            ));
        }
        AggregateFunction::Native { .. } => None,
    })
}
