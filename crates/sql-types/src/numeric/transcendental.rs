//! Roots, logarithms and powers of `numeric`. Each is computed in fixed point with guard digits
//! and rounded to the scale that PostgreSQL derives from an estimate of the result.

use std::cmp::Ordering;
use std::f64::consts::{LN_10, LOG10_E};

use super::Number::Finite;
use super::coefficient::Coefficient;
use super::decimal::Rounding::{HalfAwayFromZero, TowardZero};
use super::decimal::{Decimal, MAX_RESULT_SCALE, MIN_SIGNIFICANT_DIGITS, select_scale};
use super::{MAX_INTEGER_DIGITS, Numeric, create_overflow_error};
use crate::{SqlError, SqlResult, Type, float};

const GUARD_DIGITS: i32 = 30;
/// The number of digits beyond the result scale that PostgreSQL computes reliably.
const TIE_DIGITS: i32 = 7;
/// PostgreSQL's limit on the argument of `exp`.
const MAX_EXP_ARGUMENT: f64 = 6000.0;

pub(crate) fn create_negative_root_error() -> SqlError {
    sql_error!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number")
}

pub(crate) fn create_zero_power_error() -> SqlError {
    sql_error!(INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined")
}

pub(crate) fn create_complex_power_error() -> SqlError {
    sql_error!(
        INVALID_ARGUMENT_FOR_POWER_FUNCTION,
        "a negative number raised to a non-integer power yields a complex result"
    )
}

pub(crate) fn check_logarithm_sign(sign: Ordering) -> SqlResult<()> {
    let argument = match sign {
        Ordering::Greater => return Ok(()),
        Ordering::Equal => "zero",
        Ordering::Less => "a negative number",
    };
    Err(sql_error!(INVALID_ARGUMENT_FOR_LOGARITHM, "cannot take logarithm of {argument}"))
}

impl Numeric {
    fn get_sign(&self) -> Ordering {
        self.cmp(&0.into())
    }

    pub(super) fn compute_square_root(&self) -> SqlResult<Self> {
        match &self.0 {
            _ if self.get_sign().is_lt() => Err(create_negative_root_error()),
            Finite(value) => {
                let scale = select_scale(value.get_weight() * 2 + 1, value.scale);
                Self::from_decimal(compute_root(value, scale))
            }
            _ => Ok(self.clone()),
        }
    }

    pub(super) fn compute_exp(&self) -> SqlResult<Self> {
        let Finite(value) = &self.0 else {
            return Ok(Self::from_sign_class(self.to_sign_class().exp()));
        };
        let estimate = estimate_value(value);
        if estimate >= MAX_EXP_ARGUMENT {
            return Err(create_overflow_error());
        }
        let scale = select_scale((estimate * LOG10_E).max(-2000.0) as i32, value.scale);
        Self::from_decimal(compute_exp(value, scale))
    }

    pub(super) fn compute_ln(&self) -> SqlResult<Self> {
        check_logarithm_sign(self.get_sign())?;
        let Finite(value) = &self.0 else { return Ok(self.clone()) };
        let scale = select_scale(estimate_ln_exponent(value), value.scale);
        Self::from_decimal(compute_ln(value, scale))
    }

    pub(super) fn compute_log(&self, base: &Self) -> SqlResult<Self> {
        if !self.is_nan() && !base.is_nan() {
            check_logarithm_sign(base.get_sign().min(self.get_sign()))?;
        }
        let (Finite(value), Finite(base)) = (&self.0, &base.0) else {
            let class = self.to_sign_class().abs().max(1.0) / base.to_sign_class().abs().max(1.0);
            let has_nan = self.is_nan() || base.is_nan();
            return Ok(Self::from_sign_class(if has_nan { f64::NAN } else { class }));
        };
        let base_exponent = estimate_ln_exponent(base);
        let result_exponent = estimate_ln_exponent(value) - base_exponent;
        let scale = select_scale(result_exponent, value.scale.max(base.scale));
        let working_scale = scale + result_exponent.abs() + base_exponent.abs() + GUARD_DIGITS;
        let divisor = compute_ln(base, working_scale);
        if divisor.is_zero() {
            return Err(SqlError::division_by_zero());
        }
        Self::from_decimal(compute_ln(value, working_scale).divide_to_scale(&divisor, scale))
    }

    pub(super) fn compute_power(&self, exponent: &Self) -> SqlResult<Self> {
        if self.get_sign().is_lt() && exponent.as_decimal().is_some_and(|power| !power.is_integer())
        {
            return Err(create_complex_power_error());
        }
        let (Finite(base), Finite(power)) = (&self.0, &exponent.0) else {
            if !self.is_finite()
                && exponent.as_decimal().is_some_and(|power| power.get_exponent() > 14)
            {
                return Err(SqlError::unsupported("a large power of infinity"));
            }
            let estimate =
                |number: &Self| number.as_decimal().map_or(number.to_sign_class(), estimate_value);
            return float::compute_power(estimate(self), estimate(exponent))
                .map(Self::from_sign_class);
        };
        if base.is_zero() && power.get_sign().is_lt() {
            return Err(create_zero_power_error());
        }

        let small_integer = exponent.to_integer(Type::Int4).ok().filter(|_| power.is_integer());
        let magnitude = compute_power(&base.abs(), power, small_integer)?;
        let is_odd =
            (&power.round(0, TowardZero).coefficient % &Coefficient::new(2)) != Coefficient::new(0);
        Self::from_decimal(if base.get_sign().is_lt() && is_odd {
            magnitude.negate()
        } else {
            magnitude
        })
    }
}

/// Returns `base^power` for a `base` that is not negative.
fn compute_power(
    base: &Decimal,
    power: &Decimal,
    integer_power: Option<i64>,
) -> SqlResult<Decimal> {
    let input_scale =
        if integer_power.is_some() { base.scale } else { base.scale.max(power.scale) };
    if base.is_zero() {
        let scale = if integer_power.is_some() {
            select_scale(0, input_scale)
        } else {
            MIN_SIGNIFICANT_DIGITS
        };
        return Ok(Decimal::from(i128::from(power.is_zero())).round(scale, TowardZero));
    }
    let exponent = match integer_power {
        Some(power) => estimate_log10(base) * power as f64,
        None => {
            let logarithm = compute_ln(base, (8 - estimate_ln_exponent(base)).max(0));
            estimate_value(&logarithm.multiply(power).round(logarithm.scale, HalfAwayFromZero))
                * LOG10_E
        }
    };
    let exact_power = integer_power.filter(|power| {
        power.abs() * i64::from(base.coefficient.count_digits().max(base.scale))
            <= 2 * i64::from(MAX_INTEGER_DIGITS)
    });
    if exponent > f64::from(MAX_INTEGER_DIGITS) {
        return Err(create_overflow_error());
    } else if exponent < f64::from(-MAX_RESULT_SCALE - 1) {
        let scale = integer_power.map_or(MAX_RESULT_SCALE, |_| select_scale(0, input_scale));
        return Ok(Decimal::new(Coefficient::new(0), scale));
    } else if exact_power.is_none() && exponent > MAX_EXP_ARGUMENT * LOG10_E {
        let refusal = SqlError::unsupported("an inexact power with thousands of digits");
        return Err(if integer_power.is_some() { refusal } else { create_overflow_error() });
    }
    let scale =
        select_scale(if integer_power.is_some() { 0 } else { exponent as i32 }, input_scale);
    let Some(power) = exact_power else {
        let working_scale =
            scale + (exponent as i32).max(0) + power.get_exponent().max(0) + GUARD_DIGITS;
        let logarithm = compute_ln(base, working_scale).multiply(power);
        return round_unless_near_tie(&compute_exp(&logarithm, scale + TIE_DIGITS), scale);
    };
    // Each trailing zero of the fraction would add `power` digits, which a long division removes again.
    let base = base.round(base.get_min_scale(), TowardZero);
    let coefficient = base.coefficient.compute_power(power.unsigned_abs() as u32);
    let product = Decimal::new(coefficient, base.scale * power.abs() as i32);
    Ok(if power < 0 {
        Decimal::from(1).divide_to_scale(&product, scale)
    } else {
        product.round(scale, HalfAwayFromZero)
    })
}

/// PostgreSQL's own error decides how it rounds a power that is almost halfway between two results.
fn round_unless_near_tie(value: &Decimal, scale: i32) -> SqlResult<Decimal> {
    let unit = Coefficient::get_power_of_ten(TIE_DIGITS as u32);
    if &value.coefficient % &unit == &unit / &Coefficient::new(2) {
        return Err(SqlError::unsupported("a power that is halfway between two results"));
    }
    Ok(value.round(scale, HalfAwayFromZero))
}

/// Returns the square root of a `value` that is not negative.
pub(super) fn compute_root(value: &Decimal, scale: i32) -> Decimal {
    let radicand = value.round(2 * (scale + 1), TowardZero).coefficient;
    Decimal::new(radicand.to_big().sqrt().into(), scale + 1).round(scale, HalfAwayFromZero)
}

/// Sums the Taylor series of `exp(value / 2^n)`, and squares the sum `n` times.
fn compute_exp(value: &Decimal, scale: i32) -> Decimal {
    let estimate = estimate_value(value);
    if estimate <= -MAX_EXP_ARGUMENT {
        return Decimal::new(Coefficient::new(0), scale);
    }
    let working_scale = scale + (estimate * LOG10_E).max(0.0) as i32 + GUARD_DIGITS;
    let one = Coefficient::get_power_of_ten(working_scale as u32);
    let halving_count = (estimate.abs() as u32 + 1).ilog2() + 8;
    let reduced =
        &value.round(working_scale, TowardZero).coefficient / &Coefficient::new(1 << halving_count);
    let (mut sum, mut term) = (one.clone(), one.clone());
    for index in 1.. {
        term = &(&(&term * &reduced) / &one) / &Coefficient::new(index);
        if term == Coefficient::new(0) {
            break;
        }
        sum = &sum + &term;
    }
    for _ in 0..halving_count {
        sum = &(&sum * &sum) / &one;
    }
    Decimal::new(sum, working_scale).round(scale, HalfAwayFromZero)
}

/// Takes square roots until `x` is near 1, then sums `ln(x) = 2 artanh((x - 1) / (x + 1))`.
fn compute_ln(value: &Decimal, scale: i32) -> Decimal {
    let working_scale = scale + GUARD_DIGITS;
    let (mut reduced, mut factor) = (value.clone(), 2);
    while estimate_log10(&reduced).abs() > 0.01 {
        reduced = compute_root(&reduced, working_scale - reduced.get_exponent().min(0) / 2);
        factor *= 2;
    }
    let one = Coefficient::get_power_of_ten(working_scale as u32);
    let reduced = reduced.round(working_scale, TowardZero).coefficient;
    let mut power = &(&(&reduced - &one) * &one) / &(&reduced + &one);
    let square = &(&power * &power) / &one;
    let (mut sum, mut divisor) = (Coefficient::new(0), 1);
    while power != Coefficient::new(0) {
        sum = &sum + &(&power / &Coefficient::new(divisor));
        power = &(&power * &square) / &one;
        divisor += 2;
    }
    Decimal::new(&sum * &Coefficient::new(factor), working_scale).round(scale, HalfAwayFromZero)
}

/// Returns the nearest float, which may be infinite.
fn estimate_value(value: &Decimal) -> f64 {
    Numeric(Finite(value.clone())).format().parse().unwrap_or(f64::NAN)
}

/// Returns `log10(|value|)` for a non-zero `value` of any magnitude.
fn estimate_log10(value: &Decimal) -> f64 {
    let exponent = value.get_exponent();
    let mantissa = Decimal::new(value.coefficient.abs(), value.scale + exponent);
    estimate_value(&mantissa).log10() + f64::from(exponent)
}

/// Returns the decimal exponent of `ln(value)` as PostgreSQL estimates it.
fn estimate_ln_exponent(value: &Decimal) -> i32 {
    let distance = value.add(&Decimal::from(-1));
    if distance.abs().compare(&Decimal::new(Coefficient::new(1), 1)).is_le() {
        distance.get_exponent()
    } else {
        (estimate_log10(value) * LN_10).abs().log10() as i32
    }
}
