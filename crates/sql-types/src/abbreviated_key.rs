//! Fixed-size prefixes of sort keys, which decide most comparisons without reading the values.

use std::cmp::Ordering;

use crate::{Type, Value};

/// The last of the 16 bytes holds the length.
const MAX_TEXT_BYTES: usize = 15;

/// A number that never decreases as the value increases.
#[derive(Clone, Copy, Debug)]
pub struct AbbreviatedKey {
    /// The halves of an `i128`, whose alignment would enlarge every entry of a sort.
    rank: (i64, u64),
    /// Exact keys of equal rank have equal values.
    is_exact: bool,
}

impl AbbreviatedKey {
    /// Decides no comparison with itself.
    pub const UNKNOWN: Self = Self::from_rank(0, false);
    /// No key is lower.
    pub const MIN: Self = Self::from_rank(i128::MIN, false);
    /// No key is higher.
    pub const MAX: Self = Self::from_rank(i128::MAX, false);

    /// Returns `None` if `value` has no abbreviation.
    pub fn new(value: &Value, data_type: Type) -> Option<Self> {
        let (rank, is_exact) = match (value, data_type) {
            (Value::Bool(boolean), _) => ((*boolean).into(), true),
            (Value::Int(integer) | Value::Time(integer), _) => ((*integer).into(), true),
            (Value::Date(date), _) => (date.0.into(), true),
            (Value::Timestamp(time) | Value::Timestamptz(time), _) => (time.0.into(), true),
            (Value::Float4(float), _) => (rank_float((*float).into()), true),
            (Value::Float8(float), _) => (rank_float(*float), true),
            (Value::Numeric(number), _) => number.to_fixed_point()?,
            (Value::Uuid(bytes), _) => (rank_bytes(*bytes), true),
            (Value::Text(_), Type::Enum(_)) => return None,
            (Value::Text(text), _) => rank_text(&data_type.get_comparison_key(text)),
            _ => return None,
        };
        Some(Self::from_rank(rank, is_exact))
    }

    const fn from_rank(rank: i128, is_exact: bool) -> Self {
        Self { rank: ((rank >> 64) as i64, rank as u64), is_exact }
    }

    /// Returns the key for a descending order.
    pub fn reverse(self) -> Self {
        Self { rank: (!self.rank.0, !self.rank.1), ..self }
    }

    /// Returns `None` if only the values can decide.
    #[inline]
    pub fn compare(&self, other: &Self) -> Option<Ordering> {
        let ordering = self.rank.cmp(&other.rank);
        (ordering.is_ne() || self.is_exact && other.is_exact).then_some(ordering)
    }
}

fn rank_float(float: f64) -> i128 {
    let magnitude = i128::from(float.abs().to_bits());
    match float {
        _ if float.is_nan() => u64::MAX.into(),
        ..0.0 => -magnitude,
        _ => magnitude,
    }
}

fn rank_bytes(bytes: [u8; 16]) -> i128 {
    i128::from_be_bytes(bytes) ^ i128::MIN
}

/// Also returns whether the rank is exact.
fn rank_text(text: &str) -> (i128, bool) {
    let (mut bytes, length) = ([0; 16], text.len().min(MAX_TEXT_BYTES));
    bytes[..length].copy_from_slice(&text.as_bytes()[..length]);
    bytes[MAX_TEXT_BYTES] = length as u8;
    (rank_bytes(bytes), length == text.len())
}
