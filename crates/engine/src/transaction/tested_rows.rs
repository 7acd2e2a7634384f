//! Finds the rows of [later commits](super::ordered_values) that a look-up has compared with an early value.
//!
//! In a serial execution, `last_id < currval(..)` holds for each row of an earlier commit. A lock does
//! not restore that, so a transaction fails if its early value may have decided such a test.

use celldb_sql::{TestOperands, TestedRow, ValueSource};

/// A client may have truncated a time to whole seconds.
const MAX_TRUNCATION_MICROSECONDS: i64 = 1_000_000;

/// The values that `source` has issued, from the first one of the transaction to the last one of any.
#[derive(Clone, Copy)]
pub(super) struct IssuedValues {
    pub source: ValueSource,
    pub first: i64,
    pub last: i64,
}

impl IssuedValues {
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
