//! The integer types. Arithmetic is done in `i128`, and the result type checks the range.

use std::num::IntErrorKind::{NegOverflow, PosOverflow};

use num_integer::Integer;

use crate::codec::text::trim_spaces;

use crate::function::into_rows;
use crate::function::registry::Registry;
use crate::{SqlError, SqlResult, Type, Value};

/// Returns `value` if `data_type` can represent it. A negative `int4` wraps around as an OID.
pub(crate) fn check_range(value: impl TryInto<i64>, data_type: Type) -> SqlResult<i64> {
    let checked = value.try_into().ok().and_then(|value| match data_type {
        Type::Int2 => i16::try_from(value).ok().map(i64::from),
        Type::Int4 => i32::try_from(value).ok().map(i64::from),
        Type::Int8 => Some(value),
        _ => u32::try_from(value)
            .or(i32::try_from(value).map(i32::cast_unsigned))
            .ok()
            .map(i64::from),
    });
    checked.ok_or_else(|| sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "{data_type} out of range"))
}

pub(crate) fn parse(input: &str, data_type: Type) -> SqlResult<i64> {
    let value = match trim_spaces(input).parse::<i64>() {
        Ok(value) => check_range(value, data_type).ok(),
        Err(error) if matches!(error.kind(), PosOverflow | NegOverflow) => None,
        Err(_) => return Err(SqlError::invalid_input(data_type, input)),
    };
    value.ok_or_else(|| {
        sql_error!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "value \"{input}\" is out of range for type {data_type}"
        )
    })
}

fn widen(value: i64) -> i128 {
    value.into()
}

fn check_divisor(divisor: i64) -> SqlResult<i128> {
    if divisor == 0 { Err(SqlError::division_by_zero()) } else { Ok(divisor.into()) }
}

fn generate_series(start: i64, stop: i64, step: i64) -> SqlResult<impl Iterator<Item = Value>> {
    if step == 0 {
        return Err(create_zero_step_error());
    }
    let values = std::iter::successors(Some(start), move |value| value.checked_add(step));
    let is_in_range = move |value: &i64| if step > 0 { *value <= stop } else { *value >= stop };
    Ok(values.take_while(is_in_range).map(Value::Int))
}

pub(crate) fn create_zero_step_error() -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "step size cannot equal zero")
}

pub(crate) fn register_functions(registry: &mut Registry) {
    macro_rules! define_arithmetic {
        ($($type:ident),+) => {$(define_functions! { registry;
            "+"(left: $type, right: $type) -> $type = widen(left) + widen(right);
            "-"(left: $type, right: $type) -> $type = widen(left) - widen(right);
            "*"(left: $type, right: $type) -> $type = widen(left) * widen(right);
            "/"(left: $type, right: $type) -> $type = widen(left) / check_divisor(right)?;
            "% mod"(left: $type, right: $type) -> $type = widen(left) % check_divisor(right)?;
            "&"(left: $type, right: $type) -> $type = left & right;
            "|"(left: $type, right: $type) -> $type = left | right;
            "#"(left: $type, right: $type) -> $type = left ^ right;
            "+"(value: $type) -> $type = value;
            "-"(value: $type) -> $type = -widen(value);
            "~"(value: $type) -> $type = !value;
            "@ abs"(value: $type) -> $type = value.unsigned_abs();
        })+};
    }
    define_arithmetic!(Int2, Int4, Int8);

    macro_rules! define_wide_functions {
        ($($type:ident),+) => {$(
            define_functions! { registry;
                "gcd"(left: $type, right: $type) -> $type = widen(left).gcd(&widen(right));
                "lcm"(left: $type, right: $type) -> $type = widen(left).lcm(&widen(right));
            }
            define_set_functions! { registry, context;
                "generate_series"(start: $type, stop: $type) -> $type =
                    into_rows(generate_series(start, stop, 1)?);
                "generate_series"(start: $type, stop: $type, step: $type) -> $type =
                    into_rows(generate_series(start, stop, step)?);
            }
        )+};
    }
    define_wide_functions!(Int4, Int8);

    define_functions! { registry;
        "<<"(value: Int2, count: Int4) -> Int2 = (value as i32).wrapping_shl(count as u32) as i16;
        "<<"(value: Int4, count: Int4) -> Int4 = (value as i32).wrapping_shl(count as u32);
        "<<"(value: Int8, count: Int4) -> Int8 = value.wrapping_shl(count as u32);
        ">>"(value: Int2, count: Int4) -> Int2 = (value as i32).wrapping_shr(count as u32);
        ">>"(value: Int4, count: Int4) -> Int4 = (value as i32).wrapping_shr(count as u32);
        ">>"(value: Int8, count: Int4) -> Int8 = value.wrapping_shr(count as u32);
        "to_hex"(value: Int4) -> Text = format!("{:x}", value as i32);
        "to_hex"(value: Int8) -> Text = format!("{value:x}");
        "num_nulls"(values: Variadic<Any>) -> Int4 =
            values.iter().filter(|value| value.is_null()).count();
        "num_nonnulls"(values: Variadic<Any>) -> Int4 =
            values.iter().filter(|value| !value.is_null()).count();
    }
}
