//! Finds the rows of [later commits](super::ordered_values) that a look-up has compared with an early value.
//!
//! In a serial execution, `last_id < currval(..)` holds for each row of an earlier commit. A lock does
//! not restore that, so a transaction fails if its early value may have decided such a test.

use celldb_sql::{KnownBound, TestOperands, TestedRow, ValueSource};
use celldb_sql_types::Timestamp;

/// A client may have truncated a time to whole seconds.
const MAX_TRUNCATION_MICROSECONDS: i64 = 1_000_000;
const DAY_MICROSECONDS: i128 = 86_400_000_000;
/// The offset of each time zone is a multiple of 15 minutes.
const ZONE_STEP_MICROSECONDS: i128 = 900_000_000;

/// The values that `source` has issued, from the first one of the transaction to the last one of any.
#[derive(Clone, Copy)]
pub(super) struct IssuedValues {
    pub source: ValueSource,
    pub first: i64,
    pub last: i64,
}

impl IssuedValues {
    /// Returns whether `bound` may be one of these values times a power of ten, or one of these times
    /// as an epoch, as a date or in another time zone.
    pub fn may_derive_bound(self, bound: KnownBound) -> bool {
        let min = i128::from(self.first.min(self.last));
        let max = i128::from(self.first.max(self.last));
        let margin = i128::from(MAX_TRUNCATION_MICROSECONDS);
        let times = min - margin..=max + margin;
        let mut scales = (0..=18).map(|exponent| 10_i128.pow(exponent));
        match (self.source == ValueSource::Clock, bound) {
            (true, KnownBound::Number { bound, .. }) => {
                let unix_epoch = i128::from(Timestamp::from_unix_micros(0).0);
                scales.any(|scale| times.contains(&(bound / scale).saturating_add(unix_epoch)))
            }
            (true, KnownBound::Time(time)) => (-96..=96).any(|step_count| {
                times.contains(&(i128::from(time) + step_count * ZONE_STEP_MICROSECONDS))
            }),
            (true, KnownBound::Date(day)) => {
                (min / DAY_MICROSECONDS - 1..=max / DAY_MICROSECONDS + 1).contains(&day.into())
            }
            // The column may hold the successor of the last value.
            (false, KnownBound::Number { bound, value }) => scales.skip(6).any(|scale| {
                bound % scale == 0
                    && (min..=max).contains(&(bound / scale))
                    && value <= (max + 1) * scale
            }),
            (false, _) => false,
        }
    }

    /// Returns whether the column of `test` may hold a later value, and its bound an early one.
    pub fn may_contain_operands(self, test: &TestedRow) -> bool {
        let Some(TestOperands { is_time, value, bound }) = test.operands else { return false };
        let sign = if self.first <= self.last { 1 } else { -1 };
        let get_distance = |value| sign * (i128::from(value) - i128::from(self.first));
        let value_distance = get_distance(value.unwrap_or(self.last));
        let min_distance = if is_time { -i128::from(MAX_TRUNCATION_MICROSECONDS) } else { 0 };
        is_time == (self.source == ValueSource::Clock)
            && (1..=get_distance(self.last)).contains(&value_distance)
            && bound
                .is_none_or(|bound| (min_distance..value_distance).contains(&get_distance(bound)))
    }
}
