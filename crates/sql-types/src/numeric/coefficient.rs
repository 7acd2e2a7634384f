//! An integer of any size that does not allocate while it fits in 128 bits.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::ops::{Add, Div, Mul, Neg, Rem, Sub};

use num_bigint::{BigInt, Sign};

use crate::interrupt::run_with_deferred_error;
use crate::{Cost, run_with_cost};

/// Invariant: `Large` holds only values outside the range of `i128`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Coefficient {
    Small(Packed),
    Large(Box<BigInt>),
}

/// The alignment of a plain `i128` would make every [`Value`](crate::Value) 48 bytes instead of 32.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(C, packed(8))]
pub(super) struct Packed(pub i128);

use Coefficient::{Large, Small};

pub(super) const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

impl From<BigInt> for Coefficient {
    fn from(value: BigInt) -> Self {
        i128::try_from(&value).map_or_else(|_| Large(Box::new(value)), Self::new)
    }
}

impl Coefficient {
    #[inline]
    pub fn new(value: i128) -> Self {
        Small(Packed(value))
    }

    #[inline]
    pub fn get_power_of_ten(exponent: u32) -> Self {
        match POWERS_OF_TEN.get(exponent as usize) {
            Some(power) => Coefficient::new(*power),
            None => Coefficient::new(10).compute_power(exponent),
        }
    }

    #[cold]
    pub fn compute_power(&self, exponent: u32) -> Self {
        let base = self.to_big();
        let half_bit_count = base.bits() * u64::from(exponent) / 2;
        run_arithmetic(Cost::of_multiplication(half_bit_count, half_bit_count), || {
            base.pow(exponent).into()
        })
    }

    /// Converts decimal digits. An empty string is zero.
    pub fn from_digits(digits: &str) -> Self {
        digits
            .parse()
            .map_or_else(|_| digits.parse::<BigInt>().unwrap_or_default().into(), Self::new)
    }

    pub fn to_big(&self) -> Cow<'_, BigInt> {
        match self {
            &Small(Packed(value)) => Cow::Owned(BigInt::from(value)),
            Large(value) => Cow::Borrowed(value),
        }
    }

    #[inline]
    pub fn get_sign(&self) -> Ordering {
        match self {
            &Small(Packed(value)) => value.cmp(&0),
            Large(value) => value.sign().cmp(&Sign::NoSign),
        }
    }

    #[inline]
    pub fn abs(&self) -> Self {
        if self.get_sign().is_lt() { -self } else { self.clone() }
    }

    /// Returns the number of decimal digits, which is 0 for zero.
    pub fn count_digits(&self) -> i32 {
        match self {
            &Small(Packed(value)) => {
                // 1233 / 4096 is just below log10(2).
                let bit_count = i128::BITS - value.unsigned_abs().leading_zeros();
                let estimate = (bit_count * 1233 / 4096) as usize;
                estimate as i32
                    + i32::from(value.unsigned_abs() >= POWERS_OF_TEN[estimate].unsigned_abs())
            }
            Large(value) => {
                let estimate = (value.bits() as f64 * std::f64::consts::LOG10_2) as u32;
                estimate as i32 + i32::from(self.abs() >= Self::get_power_of_ten(estimate))
            }
        }
    }

    /// Calls `consume` with the decimal digits of the absolute value.
    pub fn with_digits<T>(&self, consume: impl FnOnce(&str) -> T) -> T {
        match self {
            &Small(Packed(value)) => match u64::try_from(value.unsigned_abs()) {
                Ok(magnitude) => consume(itoa::Buffer::new().format(magnitude)),
                Err(_) => consume(itoa::Buffer::new().format(value.unsigned_abs())),
            },
            Large(value) => consume(&value.magnitude().to_string()),
        }
    }

    /// Multiplies by `10^exponent`, truncating toward zero if `exponent` is negative.
    #[inline]
    pub fn shift(&self, exponent: i32) -> Self {
        match exponent {
            0 => self.clone(),
            1.. => self * &Self::get_power_of_ten(exponent.unsigned_abs()),
            _ => self / &Self::get_power_of_ten(exponent.unsigned_abs()),
        }
    }

    /// Divides by a non-zero `divisor`, rounding half away from zero.
    #[inline]
    pub fn divide_rounded(&self, divisor: &Self) -> Self {
        if let (&Small(Packed(dividend)), &Small(Packed(divisor))) = (self, divisor)
            && let Some(adjusted) = dividend.checked_add(dividend.signum() * (divisor / 2).abs())
            && let Some(quotient) = adjusted.checked_div(divisor)
        {
            return Coefficient::new(quotient);
        }
        let doubled_quotient = &(self + self) / divisor;
        &(&doubled_quotient + &Coefficient::new(doubled_quotient.get_sign() as i128))
            / &Coefficient::new(2)
    }
}

#[cold]
fn compute_large(
    left: &Coefficient,
    right: &Coefficient,
    operator: fn(&BigInt, &BigInt) -> BigInt,
) -> Coefficient {
    operator(&left.to_big(), &right.to_big()).into()
}

/// Like [`compute_large`], for an `operator` that takes quadratic time. All long computations on
/// numbers consist of these, whatever the size of their arguments.
#[cold]
fn compute_quadratic(
    left: &Coefficient,
    right: &Coefficient,
    operator: fn(&BigInt, &BigInt) -> BigInt,
) -> Coefficient {
    let cost = Cost::of_multiplication(left.to_big().bits(), right.to_big().bits());
    run_arithmetic(cost, || compute_large(left, right, operator))
}

fn run_arithmetic(cost: Cost, compute: impl FnOnce() -> Coefficient + Send) -> Coefficient {
    run_with_deferred_error(cost.get_step_count(), || run_with_cost(cost, compute))
}

macro_rules! implement_operators {
    ($($trait:ident $method:ident $checked_method:ident $compute:ident;)+) => {$(
        impl $trait for &Coefficient {
            type Output = Coefficient;

            #[inline]
            fn $method(self, other: Self) -> Coefficient {
                if let (&Small(Packed(left)), &Small(Packed(right))) = (self, other)
                    && let Some(result) = left.$checked_method(right)
                {
                    return Coefficient::new(result);
                }
                $compute(self, other, |left, right| left.$method(right))
            }
        }
    )+};
}

implement_operators! {
    Add add checked_add compute_large;
    Sub sub checked_sub compute_large;
    Mul mul checked_mul compute_quadratic;
    Div div checked_div compute_quadratic;
    Rem rem checked_rem compute_quadratic;
}

impl Neg for &Coefficient {
    type Output = Coefficient;

    fn neg(self) -> Coefficient {
        &Coefficient::new(0) - self
    }
}

impl Ord for Coefficient {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        match (self, other) {
            (&Small(Packed(left)), &Small(Packed(right))) => left.cmp(&right),
            _ => compute_large(self, other, |left, right| left - right).get_sign(),
        }
    }
}

impl PartialOrd for Coefficient {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
