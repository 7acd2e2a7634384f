//! The `numeric` type: exact decimals with PostgreSQL's limits and result scales.
//!
//! Values of up to 38 digits, which covers ordinary money, are computed without allocation.

mod codec;
mod coefficient;
mod decimal;
mod functions;
mod template;
mod transcendental;

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

pub(crate) use codec::compare_formatted;
use coefficient::{Coefficient, POWERS_OF_TEN, Packed};
use decimal::{Decimal, Rounding};
pub(crate) use functions::{check_bucket_arguments, register_functions};
use num_bigint::BigInt;
pub(crate) use transcendental::{
    check_logarithm_sign, create_complex_power_error, create_negative_root_error,
    create_zero_power_error,
};

use crate::float::{self, Float};
use crate::{SqlError, SqlResult, Type, integer};

const MAX_INTEGER_DIGITS: i32 = 131_072;
const MAX_SCALE: i32 = 16_383;

/// Equality and order are numerical: 1.0 equals 1.00, and NaN is the largest value.
#[derive(Clone, Debug)]
pub struct Numeric(Number);

#[derive(Clone, Debug)]
enum Number {
    NegativeInfinity,
    Finite(Decimal),
    Infinity,
    NaN,
}

use Number::{Finite, Infinity, NaN, NegativeInfinity};

impl From<i64> for Numeric {
    #[inline]
    fn from(value: i64) -> Self {
        Self::from_scaled(value.into(), 0)
    }
}

impl Numeric {
    /// Returns `coefficient * 10^-scale`.
    #[inline]
    pub fn from_scaled(coefficient: i128, scale: u8) -> Self {
        Self(Finite(Decimal { coefficient: Coefficient::new(coefficient), scale: scale.into() }))
    }

    /// Returns `mantissa * 2^shift`.
    pub(crate) fn from_shifted(mantissa: u64, shift: u32) -> Self {
        Self(Finite(Decimal::new((BigInt::from(mantissa) << shift).into(), 0)))
    }

    /// Keeps the digits that the type of `value` guarantees, as PostgreSQL's cast does.
    pub(crate) fn from_float<F: Float>(value: F) -> SqlResult<Self> {
        let precision = F::DIGITS as usize - 1;
        Ok(Self::parse(&format!("{value:.precision$e}"))?.trim_scale())
    }

    #[inline]
    fn from_decimal(decimal: Decimal) -> SqlResult<Self> {
        let is_large = matches!(decimal.coefficient, Coefficient::Large(_));
        if decimal.scale > MAX_SCALE || is_large && decimal.get_exponent() >= MAX_INTEGER_DIGITS {
            return Err(create_overflow_error());
        }
        Ok(Self(Finite(decimal)))
    }

    /// Returns the coefficients of two ordinary numbers at their higher scale, and that scale.
    #[inline]
    pub fn align_short(&self, other: &Self) -> Option<(i128, i128, u8)> {
        self.as_decimal()?.align_short(other.as_decimal()?)
    }

    #[inline]
    fn as_decimal(&self) -> Option<&Decimal> {
        match &self.0 {
            Finite(decimal) => Some(decimal),
            _ => None,
        }
    }

    /// Returns the value times 10^18, truncated, and whether that is exact. Returns `None` if that or
    /// the coefficient exceeds 128 bits.
    pub(crate) fn to_fixed_point(&self) -> Option<(i128, bool)> {
        const SCALE: i32 = 18;
        let &Decimal { coefficient: Coefficient::Small(Packed(coefficient)), scale } =
            self.as_decimal()?
        else {
            return None;
        };
        let factor = *POWERS_OF_TEN.get(scale.abs_diff(SCALE) as usize)?;
        if scale <= SCALE {
            Some((coefficient.checked_mul(factor)?, true))
        } else {
            Some((coefficient / factor, coefficient % factor == 0))
        }
    }

    /// Returns the number of fractional digits of a finite value.
    pub fn get_scale(&self) -> Option<i32> {
        self.as_decimal().map(|decimal| decimal.scale)
    }

    #[inline]
    pub fn get_heap_size(&self) -> usize {
        match self.as_decimal().map(|decimal| &decimal.coefficient) {
            Some(Coefficient::Large(value)) => value.bits() as usize / 8,
            _ => 0,
        }
    }

    /// Returns the approximate length of the text format, or `None` for an ordinary number.
    #[inline]
    pub(crate) fn estimate_long_digit_count(&self) -> Option<usize> {
        let scale = self.get_scale()? as usize;
        (self.is_large() || scale > u8::MAX.into()).then(|| scale.max(self.get_heap_size() * 5 / 2))
    }

    #[inline]
    pub(crate) fn is_large(&self) -> bool {
        matches!(self.0, Finite(Decimal { coefficient: Coefficient::Large(_), .. }))
    }

    /// Returns the arguments of [`from_scaled`](Self::from_scaled) for an ordinary number.
    #[inline]
    pub fn to_short(&self) -> Option<(i64, u8)> {
        self.as_decimal()?.as_short()
    }

    pub(crate) fn is_finite(&self) -> bool {
        self.as_decimal().is_some()
    }

    pub fn is_nan(&self) -> bool {
        matches!(self.0, NaN)
    }

    /// Returns -1, 0, 1, an infinity or NaN. Arithmetic on these in IEEE 754 gives PostgreSQL's
    /// result whenever an operand is not finite.
    fn to_sign_class(&self) -> f64 {
        match &self.0 {
            NegativeInfinity => f64::NEG_INFINITY,
            Finite(decimal) => f64::from(decimal.get_sign() as i8),
            Infinity => f64::INFINITY,
            NaN => f64::NAN,
        }
    }

    pub(crate) fn from_sign_class(class: f64) -> Self {
        match class {
            f64::NEG_INFINITY => Self(NegativeInfinity),
            f64::INFINITY => Self(Infinity),
            _ if class.is_nan() => Self(NaN),
            _ => Self::from(class as i64),
        }
    }

    pub(crate) fn to_float8(&self) -> SqlResult<f64> {
        float::parse(&self.format())
    }

    /// Rounds half away from zero.
    pub(crate) fn to_integer(&self, target: Type) -> SqlResult<i64> {
        let decimal = self.as_decimal().ok_or_else(|| {
            sql_error!(FEATURE_NOT_SUPPORTED, "cannot convert {self} to {target}")
        })?;
        match decimal.round(0, Rounding::HalfAwayFromZero).coefficient {
            Coefficient::Small(Packed(value)) => integer::check_range(value, target),
            Coefficient::Large(_) => integer::check_range(i128::MAX, target),
        }
    }

    /// Converts to `numeric(precision, scale)`.
    pub(crate) fn fit_precision(&self, precision: i32, scale: i32) -> SqlResult<Self> {
        let rounded = self.round(scale.into(), Rounding::HalfAwayFromZero)?;
        let max_exponent = precision - scale;
        match &rounded.0 {
            Finite(decimal) if decimal.is_zero() || decimal.get_exponent() < max_exponent => {
                Ok(rounded)
            }
            NaN => Ok(rounded),
            _ => Err(sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow").with_detail(
                format!(
                    "A field with precision {precision}, scale {scale} must round to an absolute \
                     value less than 10^{max_exponent}."
                ),
            )),
        }
    }

    fn round(&self, scale: i64, rounding: Rounding) -> SqlResult<Self> {
        let scale = scale.clamp((-MAX_INTEGER_DIGITS - 1).into(), MAX_SCALE.into()) as i32;
        match &self.0 {
            Finite(decimal) => Self::from_decimal(decimal.round(scale, rounding)),
            _ => Ok(self.clone()),
        }
    }

    fn trim_scale(&self) -> Self {
        match &self.0 {
            Finite(decimal) => {
                Self(Finite(decimal.round(decimal.get_min_scale(), Rounding::TowardZero)))
            }
            _ => self.clone(),
        }
    }

    pub(crate) fn negate(&self) -> Self {
        match &self.0 {
            Finite(decimal) => Self(Finite(decimal.negate())),
            _ => Self::from_sign_class(-self.to_sign_class()),
        }
    }

    pub fn add(&self, other: &Self) -> SqlResult<Self> {
        if let Some((left, right, scale)) = self.align_short(other) {
            return Ok(Self::from_scaled(left + right, scale));
        }
        match (&self.0, &other.0) {
            (Finite(left), Finite(right)) => Self::from_decimal(left.add(right)),
            _ => Ok(Self::from_sign_class(self.to_sign_class() + other.to_sign_class())),
        }
    }

    /// Adds `other` if that needs no rescaling and no allocation, as in the sum of a money column.
    /// Returns whether it did.
    #[inline]
    pub fn try_add_in_place(&mut self, other: &Self) -> bool {
        if let (Finite(left), Finite(right)) = (&mut self.0, &other.0)
            && left.scale == right.scale
            && let (Coefficient::Small(sum), Coefficient::Small(addend)) =
                (&mut left.coefficient, &right.coefficient)
        {
            return sum.0.checked_add(addend.0).map(|new_sum| sum.0 = new_sum).is_some();
        }
        false
    }

    pub fn subtract(&self, other: &Self) -> SqlResult<Self> {
        if let Some((left, right, scale)) = self.align_short(other) {
            return Ok(Self::from_scaled(left - right, scale));
        }
        self.add(&other.negate())
    }

    pub fn multiply(&self, other: &Self) -> SqlResult<Self> {
        let (Finite(left), Finite(right)) = (&self.0, &other.0) else {
            return Ok(Self::from_sign_class(self.to_sign_class() * other.to_sign_class()));
        };
        if let (Some(left), Some(right)) = (left.as_short(), right.as_short()) {
            let product = i128::from(left.0) * i128::from(right.0);
            return Ok(Self::from_scaled(product, left.1 + right.1));
        }
        let product = left.multiply(right);
        Self::from_decimal(product.round(product.scale.min(MAX_SCALE), Rounding::HalfAwayFromZero))
    }

    pub fn divide(&self, divisor: &Self) -> SqlResult<Self> {
        self.divide_with(divisor, Decimal::divide)
    }

    /// Applies `divide_finite`, after handling a zero `divisor` and values that are not finite.
    fn divide_with(
        &self,
        divisor: &Self,
        divide_finite: impl FnOnce(&Decimal, &Decimal) -> Decimal,
    ) -> SqlResult<Self> {
        match (&self.0, &divisor.0) {
            (NaN, _) => Ok(Self(NaN)),
            (_, Finite(divisor)) if divisor.is_zero() => Err(SqlError::division_by_zero()),
            (Finite(left), Finite(right)) => Self::from_decimal(divide_finite(left, right)),
            _ => Ok(Self::from_sign_class(self.to_sign_class() / divisor.to_sign_class())),
        }
    }

    /// Returns the square root, rounded to the scale of `self`, as `stddev` does.
    pub(crate) fn compute_root_at_same_scale(&self) -> Self {
        match &self.0 {
            Finite(decimal) => Self(Finite(transcendental::compute_root(decimal, decimal.scale))),
            _ => self.clone(),
        }
    }

    fn get_rank(&self) -> u8 {
        match self.0 {
            NegativeInfinity => 0,
            Finite(_) => 1,
            Infinity => 2,
            NaN => 3,
        }
    }
}

fn create_overflow_error() -> SqlError {
    sql_error!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format")
}

impl Ord for Numeric {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (&self.0, &other.0) {
            (Finite(left), Finite(right)) => left.compare(right),
            _ => self.get_rank().cmp(&other.get_rank()),
        }
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

impl Hash for Numeric {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match self.trim_scale().0 {
            Finite(decimal) => (decimal.coefficient, decimal.scale).hash(hasher),
            _ => self.get_rank().hash(hasher),
        }
    }
}
