//! Dates, times, timestamps and intervals, in the proleptic Gregorian calendar.
//!
//! Representations and ranges are PostgreSQL's: days or microseconds since 2000-01-01, with the
//! extreme integers as the infinities.

mod arithmetic;
mod calendar;
mod field;
mod functions;
mod input;
mod interval;
mod interval_input;
mod output;
mod template;
mod template_input;
mod time_zone;

use calendar::CivilDate;
pub(crate) use functions::register_functions;
pub(crate) use input::{parse_date, parse_time, parse_timestamp, parse_timestamptz};
pub use interval::{Interval, IntervalStyle};
pub(crate) use interval_input::parse_interval;
pub(crate) use output::{LocalTime, write_date, write_time};
pub use time_zone::{TimeZone, list_time_zones};

use crate::{SqlError, SqlResult};

const MICROS_PER_SECOND: i64 = 1_000_000;
const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
pub(crate) const MICROS_PER_DAY: i64 = 24 * MICROS_PER_HOUR;
/// The Unix time of 2000-01-01.
const EPOCH_UNIX_SECONDS: i64 = 946_684_800;
/// The Julian day number of 2000-01-01. Julian day 0 is the first valid date.
const EPOCH_JULIAN_DAY: i64 = 2_451_545;
/// 5874898-01-01, the day after the last valid date.
const DATE_END: i64 = 2_145_031_949;
/// 294277-01-01, the day after the last valid timestamp.
const TIMESTAMP_END_DAY: i64 = 106_751_983;

/// Days since 2000-01-01.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Date(pub i32);

/// Microseconds since 2000-01-01 00:00:00, in UTC or in an unspecified local time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Timestamp(pub i64);

impl Date {
    const INFINITY: Self = Self(i32::MAX);
    const NEGATIVE_INFINITY: Self = Self(i32::MIN);

    pub(crate) fn new(days: i64) -> SqlResult<Self> {
        let is_valid = (-EPOCH_JULIAN_DAY..DATE_END).contains(&days);
        is_valid.then_some(Self(days as i32)).ok_or_else(|| create_range_error("date"))
    }

    pub(crate) fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::NEGATIVE_INFINITY
    }

    pub(crate) fn to_timestamp(self) -> SqlResult<Timestamp> {
        match self {
            Self::INFINITY => Ok(Timestamp::INFINITY),
            Self::NEGATIVE_INFINITY => Ok(Timestamp::NEGATIVE_INFINITY),
            Self(days) => Timestamp::from_parts(days.into(), 0),
        }
    }
}

impl Timestamp {
    const INFINITY: Self = Self(i64::MAX);
    const NEGATIVE_INFINITY: Self = Self(i64::MIN);

    pub const fn from_unix_micros(micros: i64) -> Self {
        Self(micros - EPOCH_UNIX_SECONDS * MICROS_PER_SECOND)
    }

    pub(crate) fn new(micros: i128) -> SqlResult<Self> {
        let valid_range = -EPOCH_JULIAN_DAY * MICROS_PER_DAY..TIMESTAMP_END_DAY * MICROS_PER_DAY;
        let micros = i64::try_from(micros).ok().filter(|micros| valid_range.contains(micros));
        micros.map(Self).ok_or_else(|| create_range_error("timestamp"))
    }

    fn from_parts(days: i64, micros: i64) -> SqlResult<Self> {
        Self::new(i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(micros))
    }

    pub(crate) fn is_finite(self) -> bool {
        self != Self::INFINITY && self != Self::NEGATIVE_INFINITY
    }

    pub(crate) fn get_date(self) -> Date {
        match self {
            Self::INFINITY => Date::INFINITY,
            Self::NEGATIVE_INFINITY => Date::NEGATIVE_INFINITY,
            Self(micros) => Date(micros.div_euclid(MICROS_PER_DAY) as i32),
        }
    }

    /// Returns the microseconds since midnight.
    pub(crate) fn get_time(self) -> i64 {
        self.0.rem_euclid(MICROS_PER_DAY)
    }

    fn get_days(self) -> i64 {
        self.0.div_euclid(MICROS_PER_DAY)
    }

    fn get_civil_date(self) -> CivilDate {
        CivilDate::from_days(self.get_days())
    }

    /// Infinite timestamps absorb any addition.
    fn add_micros(self, micros: impl Into<i128>) -> SqlResult<Self> {
        if self.is_finite() { Self::new(i128::from(self.0) + micros.into()) } else { Ok(self) }
    }
}

/// Rounds half away from zero to `precision` fractional digits of a second, at most 6.
pub(crate) fn round_micros(micros: i64, precision: i32) -> i128 {
    let unit = 10i128.pow(precision.abs_diff(6));
    (i128::from(micros) + i128::from(micros.signum()) * (unit / 2)) / unit * unit
}

/// Splits into hours, minutes and the microseconds of the last minute, each with the same sign.
fn split_time(micros: i64) -> (i64, i64, i64) {
    (micros / MICROS_PER_HOUR, micros / MICROS_PER_MINUTE % 60, micros % MICROS_PER_MINUTE)
}

/// Returns the microseconds since midnight of a valid time. It may be 24:00 or a leap second.
fn combine_time(hour: i64, minute: i64, second_micros: i64) -> Option<i64> {
    let are_fields_valid = (0..=24).contains(&hour)
        && (0..60).contains(&minute)
        && (0..=61 * MICROS_PER_SECOND).contains(&second_micros);
    are_fields_valid
        .then(|| hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + second_micros)
        .filter(|micros| *micros <= MICROS_PER_DAY)
}

fn create_range_error(subject: &str) -> SqlError {
    sql_error!(DATETIME_FIELD_OVERFLOW, "{subject} out of range")
}

fn create_field_error(input: &str) -> SqlError {
    sql_error!(DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"{input}\"")
}
