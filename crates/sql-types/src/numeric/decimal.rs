//! Finite decimal numbers and their exact arithmetic.

use std::cmp::Ordering;

use super::coefficient::{Coefficient, POWERS_OF_TEN, Packed};

/// Division and the transcendental functions compute at least this many significant digits.
pub(super) const MIN_SIGNIFICANT_DIGITS: i32 = 16;
/// The largest scale that those operations choose.
pub(super) const MAX_RESULT_SCALE: i32 = 1000;
/// PostgreSQL stores base-10000 digits, which shows in result scales and in the binary format.
pub(super) const DIGITS_PER_GROUP: i32 = 4;

/// Any number with this many digits fits in an `i64`.
pub(super) const MAX_SHORT_DIGITS: usize = 18;

/// The number `coefficient * 10^-scale`. The scale is not negative, and is the number of
/// fractional digits that the text format shows.
#[derive(Clone, Debug)]
pub(super) struct Decimal {
    pub coefficient: Coefficient,
    pub scale: i32,
}

#[derive(Clone, Copy)]
pub(super) enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Floor,
    Ceiling,
}

impl From<i128> for Decimal {
    fn from(value: i128) -> Self {
        Self { coefficient: Coefficient::new(value), scale: 0 }
    }
}

impl Decimal {
    /// Returns `coefficient * 10^-scale` for a `scale` of either sign.
    #[inline]
    pub fn new(coefficient: Coefficient, scale: i32) -> Self {
        if scale < 0 {
            Self { coefficient: coefficient.shift(-scale), scale: 0 }
        } else {
            Self { coefficient, scale }
        }
    }

    /// Returns the coefficient and the scale if both are small enough that no sum or product of two
    /// such numbers overflows an `i128`.
    #[inline]
    pub fn as_short(&self) -> Option<(i64, u8)> {
        let Coefficient::Small(Packed(coefficient)) = self.coefficient else { return None };
        let is_short = self.scale as usize <= MAX_SHORT_DIGITS;
        Some((coefficient.try_into().ok().filter(|_| is_short)?, self.scale as u8))
    }

    /// Like [`Decimal::align`], for the numbers that [`Decimal::as_short`] accepts.
    #[inline]
    pub fn align_short(&self, other: &Self) -> Option<(i128, i128, u8)> {
        let (left, right) = (self.as_short()?, other.as_short()?);
        let common_scale = left.1.max(right.1);
        let rescale = |(coefficient, scale): (i64, u8)| {
            i128::from(coefficient) * POWERS_OF_TEN[usize::from(common_scale - scale)]
        };
        Some((rescale(left), rescale(right), common_scale))
    }

    pub fn get_sign(&self) -> Ordering {
        self.coefficient.get_sign()
    }

    pub fn is_zero(&self) -> bool {
        self.get_sign().is_eq()
    }

    pub fn is_integer(&self) -> bool {
        self.round(0, Rounding::TowardZero).compare(self).is_eq()
    }

    /// Returns `floor(log10(|self|))`, or 0 for zero.
    pub fn get_exponent(&self) -> i32 {
        if self.is_zero() { 0 } else { self.coefficient.count_digits() - 1 - self.scale }
    }

    /// Returns the exponent of the first base-10000 digit.
    pub fn get_weight(&self) -> i32 {
        self.get_exponent().div_euclid(DIGITS_PER_GROUP)
    }

    /// Returns both coefficients at the larger of the two scales, and that scale.
    #[inline]
    pub fn align(&self, other: &Self) -> (Coefficient, Coefficient, i32) {
        let scale = self.scale.max(other.scale);
        let rescale = |number: &Self| number.coefficient.shift(scale - number.scale);
        (rescale(self), rescale(other), scale)
    }

    #[inline]
    pub fn compare(&self, other: &Self) -> Ordering {
        if self.scale == other.scale {
            self.coefficient.cmp(&other.coefficient)
        } else {
            self.compare_rescaled(other)
        }
    }

    fn compare_rescaled(&self, other: &Self) -> Ordering {
        if let Some((left, right, _)) = self.align_short(other) {
            return left.cmp(&right);
        }
        let (left, right, _) = self.align(other);
        left.cmp(&right)
    }

    pub fn negate(&self) -> Self {
        Self { coefficient: -&self.coefficient, scale: self.scale }
    }

    pub fn abs(&self) -> Self {
        Self { coefficient: self.coefficient.abs(), scale: self.scale }
    }

    pub fn add(&self, other: &Self) -> Self {
        let (left, right, scale) = self.align(other);
        Self { coefficient: &left + &right, scale }
    }

    pub fn multiply(&self, other: &Self) -> Self {
        Self {
            coefficient: &self.coefficient * &other.coefficient,
            scale: self.scale + other.scale,
        }
    }

    /// Divides by a non-zero `divisor`, with the result scale of PostgreSQL's `/`.
    pub fn divide(&self, divisor: &Self) -> Self {
        let get_first_group = |number: &Self| {
            number.coefficient.abs().shift(-number.scale - number.get_weight() * DIGITS_PER_GROUP)
        };
        let has_small_quotient = get_first_group(self) <= get_first_group(divisor);
        let weight = self.get_weight() - divisor.get_weight() - i32::from(has_small_quotient);
        let scale = select_scale(weight * DIGITS_PER_GROUP, self.scale.max(divisor.scale));
        self.divide_to_scale(divisor, scale)
    }

    pub fn divide_to_scale(&self, divisor: &Self, scale: i32) -> Self {
        let (dividend, divisor, _) = self.align(divisor);
        Self { coefficient: dividend.shift(scale).divide_rounded(&divisor), scale }
    }

    /// Rounds to `scale` fractional digits. A negative `scale` rounds to tens, hundreds and so on.
    pub fn round(&self, scale: i32, rounding: Rounding) -> Self {
        let Ok(removed_digits @ 1..) = u32::try_from(self.scale - scale) else {
            return Self { coefficient: self.coefficient.shift(scale - self.scale), scale };
        };
        let divisor = Coefficient::get_power_of_ten(removed_digits);
        let adjust_quotient = |direction: Ordering| {
            let is_inexact = (&self.coefficient % &divisor).get_sign() == direction;
            let adjustment = Coefficient::new(direction as i128 * i128::from(is_inexact));
            &(&self.coefficient / &divisor) + &adjustment
        };
        let quotient = match rounding {
            Rounding::HalfAwayFromZero => self.coefficient.divide_rounded(&divisor),
            Rounding::TowardZero => &self.coefficient / &divisor,
            Rounding::Floor => adjust_quotient(Ordering::Less),
            Rounding::Ceiling => adjust_quotient(Ordering::Greater),
        };
        Self::new(quotient, scale)
    }

    /// Returns the smallest scale that represents the value exactly.
    pub fn get_min_scale(&self) -> i32 {
        let count_zeros = |digits: &str| digits.len() - digits.trim_end_matches('0').len();
        let zero_count = self.coefficient.with_digits(count_zeros) as i32;
        if self.is_zero() { 0 } else { (self.scale - zero_count).max(0) }
    }
}

/// Returns the scale for an inexact result near `10^result_exponent`.
pub(super) fn select_scale(result_exponent: i32, input_scale: i32) -> i32 {
    (MIN_SIGNIFICANT_DIGITS - result_exponent).max(input_scale).clamp(0, MAX_RESULT_SCALE)
}
