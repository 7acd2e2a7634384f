//! Estimates of running time, from the size of the inputs alone.

use std::iter::Sum;
use std::ops::{Add, AddAssign};

use crate::{BYTES_PER_STEP, Jsonb, Numeric, Type, Value};

/// About a millisecond, the longest work that stays on the event loop.
const MAX_INLINE_UNITS: usize = 1 << 18;
/// The work for one element of an array, a record or a `jsonb` value, or for one row.
const UNITS_PER_ELEMENT: usize = 16;
const COPIED_BYTES_PER_UNIT: usize = 8;
/// A function may compare each byte of one argument with each byte of another.
const BYTE_PAIRS_PER_UNIT: usize = 32;
/// A logarithm of a thousand digits takes a millisecond.
const DIGIT_PAIRS_PER_UNIT: usize = 4;
const BIT_PAIRS_PER_UNIT: usize = 2 * 64 * 64;

/// An estimate of running time. Its unit, about 4 ns, is the work of a slow function for one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost(usize);

impl Cost {
    #[inline]
    pub fn is_high(self) -> bool {
        self.0 > MAX_INLINE_UNITS
    }

    /// Returns the argument of [`count_steps`](crate::count_steps) for this work.
    #[inline]
    pub fn get_step_count(self) -> usize {
        self.0 / BYTES_PER_STEP
    }

    /// Returns the length of a string over which one pass has this cost.
    pub fn to_byte_count(self) -> usize {
        self.0
    }

    #[inline]
    pub fn of_bytes(byte_count: usize) -> Self {
        Self(byte_count)
    }

    #[inline]
    pub fn of_copied_bytes(byte_count: usize) -> Self {
        Self(byte_count / COPIED_BYTES_PER_UNIT)
    }

    #[inline]
    pub fn of_elements(element_count: usize) -> Self {
        Self(UNITS_PER_ELEMENT).repeat(element_count)
    }

    /// The cost of any function of a number of `digit_count` digits.
    #[inline]
    pub fn of_digits(digit_count: usize) -> Self {
        Self(digit_count.saturating_mul(digit_count) / DIGIT_PAIRS_PER_UNIT)
    }

    pub(crate) fn of_multiplication(left_bit_count: u64, right_bit_count: u64) -> Self {
        Self((left_bit_count * right_bit_count) as usize / BIT_PAIRS_PER_UNIT)
    }

    /// The cost of reading `byte_count` bytes of any format as a value of `data_type`.
    #[inline]
    pub fn of_parsing(byte_count: usize, data_type: Type) -> Self {
        match data_type {
            Type::Numeric | Type::NumRange => Self::of_digits(byte_count),
            _ => Self::of_bytes(2 * byte_count),
        }
    }

    /// The cost of parsing the stored `text` of a document, an array or a record, in which one number can
    /// have thousands of digits.
    #[inline]
    pub(crate) fn of_stored_parts(text: &[u8]) -> Self {
        // Each number that needs a worker covers one chunk.
        const CHUNK_BYTES: usize = 512;
        let is_number = |chunk: &[u8]| chunk.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'.'));
        let has_long_number = text.chunks_exact(CHUNK_BYTES).any(is_number);
        Self::of_parsing(text.len(), if has_long_number { Type::Numeric } else { Type::Jsonb })
    }

    /// The cost of one pass over `value`. The estimate itself stops once it is high.
    #[inline]
    pub fn of_value(value: &Value) -> Self {
        match value {
            Value::Text(text) | Value::Json(text) => Self(text.len()),
            Value::Bytea(bytes) => Self(bytes.len()),
            Value::Numeric(number) => Self::of_number(number),
            Value::Jsonb(document) => document.get_cost(),
            Value::Range(range) => range.list_values().map(Self::of_value).sum(),
            Value::Array(_) | Value::Record(_) => Self::of_parts(value),
            _ => Self(0),
        }
    }

    /// The cost of one pass over `row`.
    #[inline(always)]
    pub fn of_row(row: &[Value]) -> Self {
        if matches!(row, [value] if value.is_small()) {
            return Self(UNITS_PER_ELEMENT);
        }
        Self(row.iter().fold(UNITS_PER_ELEMENT, |units, value| units + Self::of_value(value).0))
    }

    pub(super) fn of_copies(values: &[Value]) -> Self {
        let estimate = |value: &Value| match Self::of_value(value) {
            _ if matches!(value, Value::Jsonb(_)) => Self(0),
            cost if value.has_parts() => cost,
            Self(byte_count) => Self::of_copied_bytes(byte_count),
        };
        values.iter().map(estimate).sum()
    }

    /// The cost of any function of `arguments`, which may be quadratic.
    #[inline]
    pub fn of_call(arguments: &[Value]) -> Self {
        let (mut total, mut pair_count) = (0, 0usize);
        for argument in arguments {
            let Self(units) = Self::of_value(argument);
            // A product overflows only if `total` is already high.
            pair_count = pair_count.wrapping_add(units.wrapping_mul(total));
            total += units;
        }
        Self(total + pair_count / BYTE_PAIRS_PER_UNIT)
    }

    #[inline]
    pub fn repeat(self, count: usize) -> Self {
        Self(self.0.saturating_mul(count))
    }

    pub fn divide(self, count: usize) -> Self {
        Self(self.0 / count.max(1))
    }

    pub fn of_sort(row_count: usize, row_cost: Self) -> Self {
        row_cost.repeat(row_count).repeat(1 + row_count.max(1).ilog2() as usize / 4)
    }

    #[inline]
    pub(crate) fn of_number(number: &Numeric) -> Self {
        number.estimate_long_digit_count().map_or(Self(0), Self::of_digits)
    }

    #[inline(never)]
    fn of_parts(value: &Value) -> Self {
        // The text format doubles the quotes of a nested value.
        let estimate = |part: &Value| match part {
            Value::Array(_) | Value::Record(_) => Self::of_parts(part).repeat(2),
            _ => Self::of_value(part),
        };
        match value {
            Value::Array(elements) => Self::of_children(elements, estimate),
            Value::Record(fields) => Self::of_children(fields, |(_, field)| estimate(field)),
            _ => Self(0),
        }
    }

    pub(crate) fn of_json(json: &Jsonb) -> Self {
        match json {
            Jsonb::Null | Jsonb::Bool(_) => Self(0),
            Jsonb::String(text) => Self(text.len()),
            Jsonb::Number(number) => Self::of_number(number),
            Jsonb::Array(elements) => Self::of_children(elements, Self::of_json),
            Jsonb::Object(members) => {
                Self::of_children(members, |(key, value)| Self(key.len()) + Self::of_json(value))
            }
        }
    }

    fn of_children<T>(children: &[T], estimate: impl Fn(&T) -> Self) -> Self {
        std::iter::once(Self::of_elements(children.len()))
            .chain(children.iter().map(estimate))
            .sum()
    }
}

impl Add for Cost {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

impl AddAssign for Cost {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Cost {
    /// Stops once the sum is high.
    #[inline]
    fn sum<I: Iterator<Item = Self>>(costs: I) -> Self {
        let mut total = Self(0);
        for cost in costs {
            total += cost;
            if total.is_high() {
                break;
            }
        }
        total
    }
}
