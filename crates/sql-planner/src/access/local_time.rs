//! Bounds for a `date` or `timestamp` key that is cast for its comparison, as in `created_at > now()`.

use std::sync::Arc;

use celldb_sql_binder::routine::{Body, Builtin};
use celldb_sql_catalog::Catalog;
use celldb_sql_types::{Context, SqlResult, Timestamp, Type, Value, Volatility, cast_value};

use crate::plan::{Callee, KeyBound, Scalar, ScalarKind};

/// Exceeds every jump of a time zone's offset.
const TRANSITION_MARGIN_MICROSECONDS: i64 = 2 * 86_400_000_000;

/// Option: whether the bound is the lower one. The result is null if there is no bound.
static LOCAL_BOUND: Builtin = Builtin {
    name: "local_bound",
    volatility: Volatility::Stable,
    is_strict: true,
    body: Body::Catalog(compute_bound),
};

/// Returns the operand of a cast from a local date or time to a later type of that family.
pub(super) fn find_local_operand(value: &Scalar) -> Option<&Scalar> {
    let ScalarKind::Call { callee, arguments } = &value.kind else { return None };
    let ("cast", [operand]) = (callee.get_name(), &arguments[..]) else { return None };
    let types = (operand.data_type, value.data_type);
    let is_rounded = callee.options.first().is_some_and(|&type_modifier| type_modifier >= 0);
    (matches!(
        types,
        (Type::Date, Type::Timestamp) | (Type::Date | Type::Timestamp, Type::Timestamptz)
    ) && !is_rounded)
        .then_some(operand)
}

/// Returns a bound of `key_type` that admits at least the keys whose cast is on one side of `value`.
pub(super) fn create_local_bound(value: &Scalar, key_type: Type, is_lower: bool) -> KeyBound {
    let callee = Callee::from_builtin(&LOCAL_BOUND, vec![value.data_type], vec![key_type])
        .with_options(vec![is_lower.into()]);
    let kind = ScalarKind::Call { callee: Arc::new(callee), arguments: vec![value.clone()] };
    KeyBound {
        values: vec![Scalar { kind, data_type: key_type }],
        is_inclusive: true,
        is_optional: true,
    }
}

fn compute_bound(
    callee: &Callee,
    arguments: &[Value],
    _: &Catalog,
    context: &dyn Context,
) -> SqlResult<Value> {
    let local_time = match arguments[0] {
        Value::Timestamptz(time) => find_extreme_local_time(time, callee.options[0] != 0, context),
        Value::Timestamp(time) => Some(time),
        _ => None,
    };
    let convert = |time| {
        cast_value(Value::Timestamp(time), Type::Timestamp, callee.get_result_type(), context).ok()
    };
    Ok(local_time.and_then(convert).unwrap_or(Value::Null))
}

/// Near a transition, a local time may be converted with the offset from either side of it.
fn find_extreme_local_time(
    time: Timestamp,
    is_lowest: bool,
    context: &dyn Context,
) -> Option<Timestamp> {
    let convert_with_shift = |shift: i64| {
        let shifted = Value::Timestamptz(Timestamp(time.0.checked_add(shift)?));
        match cast_value(shifted, Type::Timestamptz, Type::Timestamp, context).ok()? {
            Value::Timestamp(local_time) => local_time.0.checked_sub(shift),
            _ => None,
        }
    };
    let [before, current, after] =
        [-TRANSITION_MARGIN_MICROSECONDS, 0, TRANSITION_MARGIN_MICROSECONDS]
            .map(convert_with_shift);
    let times = [before?, current?, after?].into_iter();
    if is_lowest { times.min() } else { times.max() }.map(Timestamp)
}
