//! The floating-point types. Unlike IEEE 754, overflow is an error and NaN is the largest value.

use std::cmp::Ordering;
use std::fmt::LowerExp;
use std::str::FromStr;

use crate::codec::text::trim_spaces;
use crate::context::generate_random_bytes;
use crate::function::registry::Registry;
use crate::numeric::{check_logarithm_sign, create_complex_power_error, create_zero_power_error};
use crate::{Numeric, SqlError, SqlResult, Type, integer, numeric};

pub(crate) trait Float: num_traits::Float + FromStr + LowerExp + Into<f64> {
    const TYPE: Type;
    /// The number of decimal digits that survive a round trip through the type.
    const DIGITS: i32;
}

impl Float for f32 {
    const TYPE: Type = Type::Float4;
    const DIGITS: i32 = f32::DIGITS as i32;
}

impl Float for f64 {
    const TYPE: Type = Type::Float8;
    const DIGITS: i32 = f64::DIGITS as i32;
}

pub(crate) fn parse<F: Float>(input: &str) -> SqlResult<F> {
    let text = trim_spaces(input);
    let value: F = text.parse().map_err(|_| SqlError::invalid_input(F::TYPE, input))?;
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let has_nonzero_digit = mantissa.bytes().any(|byte| matches!(byte, b'1'..=b'9'));
    if has_nonzero_digit && (value.is_infinite() || value.is_zero()) {
        let data_type = F::TYPE;
        return Err(sql_error!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "\"{input}\" is out of range for type {data_type}"
        ));
    }
    Ok(value)
}

pub(crate) fn format<F: Float>(value: F) -> String {
    let sign = if value.is_sign_negative() { "-" } else { "" };
    if value.is_nan() {
        return "NaN".to_owned();
    } else if value.is_infinite() {
        return format!("{sign}Infinity");
    }
    let scientific = format_shortest(value.abs());
    let (mantissa, exponent) = scientific.split_once('e').expect("LowerExp writes an exponent");
    let exponent: i32 = exponent.parse().expect("LowerExp writes a decimal exponent");
    let digits = mantissa.replace('.', "");
    let integer_length = exponent.unsigned_abs() as usize + 1;
    if !(-4..F::DIGITS).contains(&exponent) {
        format!("{sign}{mantissa}e{exponent:+03}")
    } else if exponent < 0 {
        format!("{sign}0.{}{digits}", "0".repeat(integer_length - 2))
    } else if digits.len() > integer_length {
        format!("{sign}{}.{}", &digits[..integer_length], &digits[integer_length..])
    } else {
        format!("{sign}{digits:0<integer_length$}")
    }
}

/// Returns the shortest scientific notation that is closer to `value` than to any other float.
/// Rust's own also accepts a decimal that is exactly halfway, and rounds a tied last digit up.
fn format_shortest<F: Float>(value: F) -> String {
    let shortest = format!("{value:e}");
    let digit_count = shortest.bytes().take_while(|byte| *byte != b'e').filter(u8::is_ascii_digit);
    let min_precision = digit_count.count() - 1;
    for precision in min_precision..F::DIGITS as usize + 3 {
        let candidate = format!("{value:.precision$e}");
        let is_round_trip = candidate.parse::<F>().is_ok_and(|parsed| parsed == value);
        let candidate = if is_round_trip { &candidate } else { &shortest };
        if !is_halfway(candidate, value) {
            return candidate.clone();
        }
    }
    shortest
}

/// Returns whether `decimal` is the midpoint between `value` and one of its neighbors.
fn is_halfway<F: Float>(decimal: &str, value: F) -> bool {
    let (mantissa, exponent, _) = value.integer_decode();
    // A midpoint with a fraction has more digits than the shortest notation.
    let Ok(shift) = u32::try_from(exponent - 1) else { return false };
    let decimal = Numeric::parse(decimal).ok();
    [2 * mantissa - 1, 2 * mantissa + 1]
        .into_iter()
        .any(|midpoint| decimal == Some(Numeric::from_shifted(midpoint, shift)))
}

pub(crate) fn compare(left: f64, right: f64) -> Ordering {
    left.partial_cmp(&right).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
}

/// Rounds half to even.
pub(crate) fn to_integer(value: f64, target: Type) -> SqlResult<i64> {
    let rounded = if value.is_nan() { i128::MAX } else { value.round_ties_even() as i128 };
    integer::check_range(rounded, target)
}

pub(crate) fn to_float4(value: f64) -> SqlResult<f32> {
    check_result(value as f32, value.is_infinite(), value == 0.0)
}

fn check_result<F: Float>(result: F, may_be_infinite: bool, may_be_zero: bool) -> SqlResult<F> {
    if result.is_infinite() && !may_be_infinite {
        Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow"))
    } else if result.is_zero() && !may_be_zero {
        Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow"))
    } else {
        Ok(result)
    }
}

pub(crate) fn add<F: Float>(left: F, right: F) -> SqlResult<F> {
    check_result(left + right, left.is_infinite() || right.is_infinite(), true)
}

fn multiply<F: Float>(left: F, right: F) -> SqlResult<F> {
    let has_infinity = left.is_infinite() || right.is_infinite();
    check_result(left * right, has_infinity, left.is_zero() || right.is_zero())
}

fn divide<F: Float>(left: F, right: F) -> SqlResult<F> {
    if right.is_zero() && !left.is_nan() {
        return Err(SqlError::division_by_zero());
    }
    check_result(left / right, left.is_infinite(), left.is_zero() || right.is_infinite())
}

pub(crate) fn compute_power(base: f64, exponent: f64) -> SqlResult<f64> {
    if base == 0.0 && exponent < 0.0 {
        return Err(create_zero_power_error());
    }
    if base < 0.0 && !exponent.is_nan() && exponent.floor() != exponent {
        return Err(create_complex_power_error());
    }
    let has_infinity = base.is_infinite() || exponent.is_infinite();
    check_result(base.powf(exponent), has_infinity, has_infinity || base == 0.0)
}

fn compute_square_root(value: f64) -> SqlResult<f64> {
    if value < 0.0 { Err(numeric::create_negative_root_error()) } else { Ok(value.sqrt()) }
}

fn check_logarithm_argument(value: f64) -> SqlResult<f64> {
    check_logarithm_sign(compare(value, 0.0)).map(|()| value)
}

fn get_sign(value: f64) -> f64 {
    f64::from(i8::from(value > 0.0) - i8::from(value < 0.0))
}

fn compute_bucket(value: f64, low: f64, high: f64, bucket_count: i64) -> SqlResult<i64> {
    let are_bounds_valid = low.is_finite() && high.is_finite() && low != high;
    numeric::check_bucket_arguments(are_bounds_valid && !value.is_nan(), bucket_count)?;
    let is_ascending = low < high;
    Ok(if value != low && (value < low) == is_ascending {
        0
    } else if value == high || (value > high) == is_ascending {
        bucket_count + 1
    } else {
        let offset = bucket_count as f64 * (value - low) / (high - low);
        if offset.is_finite() {
            (offset + 1.0) as i64
        } else {
            // This form cannot overflow, but rounds differently from PostgreSQL 15.
            let fraction = (value / 2.0 - low / 2.0) / (high / 2.0 - low / 2.0);
            bucket_count.min((bucket_count as f64 * fraction) as i64 + 1)
        }
    })
}

pub(crate) fn register_functions(registry: &mut Registry) {
    macro_rules! define_arithmetic {
        ($(($left:ident, $right:ident) -> $result:ident as $native:ty;)+) => {$(
            define_functions! { registry;
                "+"(left: $left, right: $right) -> $result = add(left as $native, right as _)?;
                "-"(left: $left, right: $right) -> $result = add(left as $native, -right as _)?;
                "*"(left: $left, right: $right) -> $result = multiply(left as $native, right as _)?;
                "/"(left: $left, right: $right) -> $result = divide(left as $native, right as _)?;
            }
        )+};
    }
    define_arithmetic! {
        (Float4, Float4) -> Float4 as f32;
        (Float4, Float8) -> Float8 as f64;
        (Float8, Float4) -> Float8 as f64;
        (Float8, Float8) -> Float8 as f64;
    }
    define_functions! { registry, context;
        "+"(value: Float4) -> Float4 = value;
        "+"(value: Float8) -> Float8 = value;
        "-"(value: Float4) -> Float4 = -value;
        "-"(value: Float8) -> Float8 = -value;
        "@ abs"(value: Float4) -> Float4 = value.abs();
        "@ abs"(value: Float8) -> Float8 = value.abs();
        "round"(value: Float8) -> Float8 = value.round_ties_even();
        "trunc"(value: Float8) -> Float8 = value.trunc();
        "ceil ceiling"(value: Float8) -> Float8 = value.ceil();
        "floor"(value: Float8) -> Float8 = value.floor();
        "sign"(value: Float8) -> Float8 = get_sign(value);
        "|/ sqrt"(value: Float8) -> Float8 = compute_square_root(value)?;
        "^ power pow"(base: Float8, exponent: Float8) -> Float8 = compute_power(base, exponent)?;
        "exp"(value: Float8) -> Float8 =
            check_result(value.exp(), value.is_infinite(), value.is_infinite())?;
        "ln"(value: Float8) -> Float8 = check_logarithm_argument(value)?.ln();
        "log log10"(value: Float8) -> Float8 = check_logarithm_argument(value)?.log10();
        "pi"() -> Float8 = std::f64::consts::PI;
        "width_bucket"(value: Float8, low: Float8, high: Float8, count: Int4) -> Int4 =
            compute_bucket(value, low, high, count)?;
        #[Volatile] "random"() -> Float8 =
            (u64::from_le_bytes(generate_random_bytes(context)) >> 12) as f64 * f64::EPSILON;
    }
}
