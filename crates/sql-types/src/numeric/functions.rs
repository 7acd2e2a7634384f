//! The SQL operators and functions of `numeric`.

use num_integer::Integer;

use super::Number::{Finite, NaN};
use super::Numeric;
use super::decimal::Decimal;
use super::decimal::Rounding::{Ceiling, Floor, HalfAwayFromZero, TowardZero};
use super::template::{format_float, format_number, parse_number};
use crate::function::registry::Registry;
use crate::integer::create_zero_step_error;
use crate::{SqlResult, Type, Value};

fn divide_truncated(dividend: &Numeric, divisor: &Numeric) -> SqlResult<Numeric> {
    dividend.divide_with(divisor, |dividend, divisor| {
        let (dividend, divisor, _) = dividend.align(divisor);
        Decimal::new(&dividend / &divisor, 0)
    })
}

fn compute_remainder(dividend: &Numeric, divisor: &Numeric) -> SqlResult<Numeric> {
    let remainder = dividend.divide_with(divisor, |dividend, divisor| {
        let (dividend, divisor, scale) = dividend.align(divisor);
        Decimal::new(&dividend % &divisor, scale)
    })?;
    Ok(match (&dividend.0, &divisor.0) {
        (Finite(_), Finite(_) | NaN) => remainder,
        (Finite(_), _) => dividend.clone(),
        _ => Numeric(NaN),
    })
}

fn compute_gcd(left: &Numeric, right: &Numeric) -> Numeric {
    let (Finite(left), Finite(right)) = (&left.0, &right.0) else { return Numeric(NaN) };
    let (left, right, scale) = left.align(right);
    Numeric(Finite(Decimal::new(left.to_big().gcd(&right.to_big()).into(), scale)))
}

fn compute_lcm(left: &Numeric, right: &Numeric) -> SqlResult<Numeric> {
    let (Finite(left), Finite(right)) = (&left.0, &right.0) else { return Ok(Numeric(NaN)) };
    let (left, right, scale) = left.align(right);
    Numeric::from_decimal(Decimal::new(left.to_big().lcm(&right.to_big()).into(), scale))
}

pub(crate) fn check_bucket_arguments(are_numbers_valid: bool, bucket_count: i64) -> SqlResult<()> {
    if bucket_count <= 0 || !are_numbers_valid {
        return Err(sql_error!(
            INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
            "width_bucket needs a positive count, distinct finite bounds, and no NaN"
        ));
    }
    Ok(())
}

fn compute_bucket(value: &Numeric, low: &Numeric, high: &Numeric, count: i64) -> SqlResult<i64> {
    let are_bounds_valid = low.is_finite() && high.is_finite() && low != high;
    check_bucket_arguments(are_bounds_valid && !value.is_nan(), count)?;
    let direction = low.cmp(high);
    if value.cmp(low) == direction {
        Ok(0)
    } else if value.cmp(high) != direction {
        Ok(count + 1)
    } else {
        let scaled_offset = value.subtract(low)?.multiply(&count.into())?;
        Ok(scaled_offset.divide(&high.subtract(low)?)?.round(0, Floor)?.to_integer(Type::Int4)? + 1)
    }
}

fn generate_series(
    start: Numeric,
    stop: Numeric,
    step: Numeric,
) -> SqlResult<impl Iterator<Item = SqlResult<Vec<Value>>>> {
    if let Some(bound) = [&start, &stop, &step].into_iter().find(|bound| !bound.is_finite()) {
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "generate_series cannot use {bound}"));
    }
    let direction = step.cmp(&0.into());
    if direction.is_eq() {
        return Err(create_zero_step_error());
    }
    let values = std::iter::successors(Some(start), move |value| value.add(&step).ok());
    let values = values.take_while(move |value| value.cmp(&stop) != direction);
    Ok(values.map(|value| Ok(vec![Value::Numeric(value)])))
}

pub(crate) fn register_functions(registry: &mut Registry) {
    define_functions! { registry;
        "+"(left: Numeric, right: Numeric) -> Numeric = left.add(right)?;
        "-"(left: Numeric, right: Numeric) -> Numeric = left.subtract(right)?;
        "*"(left: Numeric, right: Numeric) -> Numeric = left.multiply(right)?;
        "/"(left: Numeric, right: Numeric) -> Numeric = left.divide(right)?;
        "% mod"(left: Numeric, right: Numeric) -> Numeric = compute_remainder(left, right)?;
        "div"(left: Numeric, right: Numeric) -> Numeric = divide_truncated(left, right)?;
        "gcd"(left: Numeric, right: Numeric) -> Numeric = compute_gcd(left, right);
        "lcm"(left: Numeric, right: Numeric) -> Numeric = compute_lcm(left, right)?;
        "+"(value: Numeric) -> Numeric = value.clone();
        "-"(value: Numeric) -> Numeric = value.negate();
        "@ abs"(value: Numeric) -> Numeric = value.negate().max(value.clone());
        "sign"(value: Numeric) -> Numeric =
            Numeric::from_sign_class(value.to_sign_class().clamp(-1.0, 1.0));
        "round"(value: Numeric) -> Numeric = value.round(0, HalfAwayFromZero)?;
        "round"(value: Numeric, scale: Int4) -> Numeric = value.round(scale, HalfAwayFromZero)?;
        "trunc"(value: Numeric) -> Numeric = value.round(0, TowardZero)?;
        "trunc"(value: Numeric, scale: Int4) -> Numeric = value.round(scale, TowardZero)?;
        "ceil ceiling"(value: Numeric) -> Numeric = value.round(0, Ceiling)?;
        "floor"(value: Numeric) -> Numeric = value.round(0, Floor)?;
        "scale"(value: Numeric) -> Nullable<Int4> = value.get_scale();
        "min_scale"(value: Numeric) -> Nullable<Int4> =
            value.as_decimal().map(Decimal::get_min_scale);
        "trim_scale"(value: Numeric) -> Numeric = value.trim_scale();
        "sqrt"(value: Numeric) -> Numeric = value.compute_square_root()?;
        "exp"(value: Numeric) -> Numeric = value.compute_exp()?;
        "ln"(value: Numeric) -> Numeric = value.compute_ln()?;
        "log log10"(value: Numeric) -> Numeric = value.compute_log(&10.into())?;
        "log"(base: Numeric, value: Numeric) -> Numeric = value.compute_log(base)?;
        "^ power pow"(base: Numeric, exponent: Numeric) -> Numeric = base.compute_power(exponent)?;
        "width_bucket"(value: Numeric, low: Numeric, high: Numeric, count: Int4) -> Int4 =
            compute_bucket(value, low, high, count)?;
        #[Stable] "to_char"(value: Numeric, template: Text) -> Text =
            format_number(value, template)?;
        #[Stable] "to_char"(value: Int4, template: Text) -> Text =
            format_number(&value.into(), template)?;
        #[Stable] "to_char"(value: Int8, template: Text) -> Text =
            format_number(&value.into(), template)?;
        #[Stable] "to_char"(value: Float4, template: Text) -> Text = format_float(value, template)?;
        #[Stable] "to_char"(value: Float8, template: Text) -> Text = format_float(value, template)?;
        #[Stable] "to_number"(text: Text, template: Text) -> Nullable<Numeric> =
            parse_number(text, template)?;
    }
    define_set_functions! { registry, context;
        "generate_series"(start: Numeric, stop: Numeric) -> Numeric =
            generate_series(start.clone(), stop.clone(), 1.into())?;
        "generate_series"(start: Numeric, stop: Numeric, step: Numeric) -> Numeric =
            generate_series(start.clone(), stop.clone(), step.clone())?;
    }
}
