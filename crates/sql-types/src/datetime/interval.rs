//! The `interval` type. Infinite intervals are not supported.

use std::fmt;

use super::{MICROS_PER_DAY, MICROS_PER_MINUTE, create_range_error, write_time};
use crate::codec::text::{collect_text, write_display};
use crate::{SqlError, SqlResult};

pub(super) const DAYS_PER_MONTH: i64 = 30;
const SECONDS_PER_DAY: f64 = 86_400.0;

/// The three parts are independent, because months and days vary in length. `PartialEq` compares
/// the parts; SQL compares [`Interval::get_span`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    pub(crate) fn new(months: i128, days: i128, micros: i128) -> SqlResult<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(i32::MAX), Ok(i32::MAX), Ok(i64::MAX))
            | (Ok(i32::MIN), Ok(i32::MIN), Ok(i64::MIN)) => Err(create_infinity_error()),
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(create_range_error("interval")),
        }
    }

    pub(crate) fn from_micros(micros: i64) -> Self {
        Self { months: 0, days: 0, micros }
    }

    fn get_parts(self) -> (i128, i128, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// Returns the length in microseconds, with months of 30 days and days of 24 hours.
    pub fn get_span(self) -> i128 {
        let (months, days, micros) = self.get_parts();
        (months * i128::from(DAYS_PER_MONTH) + days) * i128::from(MICROS_PER_DAY) + micros
    }

    pub(crate) fn add(self, other: Self) -> SqlResult<Self> {
        let (left, right) = (self.get_parts(), other.get_parts());
        Self::new(left.0 + right.0, left.1 + right.1, left.2 + right.2)
    }

    pub(crate) fn negate(self) -> SqlResult<Self> {
        let (months, days, micros) = self.get_parts();
        Self::new(-months, -days, -micros)
    }

    pub(crate) fn multiply(self, factor: f64) -> SqlResult<Self> {
        if factor.is_infinite() && self.get_span() != 0 {
            return Err(create_infinity_error());
        }
        self.scale(|part| part * factor)
    }

    pub(crate) fn divide(self, divisor: f64) -> SqlResult<Self> {
        if divisor == 0.0 {
            return Err(SqlError::division_by_zero());
        }
        self.scale(|part| part / divisor)
    }

    /// Scales each part, and carries fractions of months into days and of days into microseconds.
    fn scale(self, scale_part: impl Fn(f64) -> f64) -> SqlResult<Self> {
        let round_to_micros = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale_part(self.months.into()), scale_part(self.days.into()));
        let carried_days = round_to_micros(months.fract() * DAYS_PER_MONTH as f64);
        let day_fraction = days.fract() + carried_days - carried_days.trunc();
        let carried_seconds = round_to_micros(day_fraction * SECONDS_PER_DAY);
        let overflow_days = (carried_seconds / SECONDS_PER_DAY).trunc();
        let micros = scale_part(self.micros as f64)
            + (carried_seconds - overflow_days * SECONDS_PER_DAY) * 1e6;
        if !micros.is_finite() {
            return Err(create_range_error("interval"));
        }
        let days = days.trunc() + carried_days.trunc() + overflow_days;
        Self::new(months as i128, days as i128, micros.round_ties_even() as i128)
    }

    /// Converts each 24 hours to a day.
    pub(super) fn justify_hours(self) -> SqlResult<Self> {
        let (months, days, micros) = self.get_parts();
        let (days, micros) = carry(days, micros, MICROS_PER_DAY);
        Self::new(months, days, micros)
    }

    /// Converts each 30 days to a month.
    pub(super) fn justify_days(self) -> SqlResult<Self> {
        let (months, days, micros) = self.get_parts();
        let (months, days) = carry(months, days, DAYS_PER_MONTH);
        Self::new(months, days, micros)
    }

    pub(super) fn justify(self) -> SqlResult<Self> {
        let (days, micros) = carry(0, self.get_span(), MICROS_PER_DAY);
        let (months, days) = carry(0, days, DAYS_PER_MONTH);
        Self::new(months, days, micros)
    }
}

/// Normalizes `high * ratio + low` so that `low` is less than `ratio` and both have one sign.
fn carry(high: i128, low: i128, ratio: i64) -> (i128, i128) {
    let total = high * i128::from(ratio) + low;
    (total / i128::from(ratio), total % i128::from(ratio))
}

pub(super) fn create_infinity_error() -> SqlError {
    SqlError::unsupported("an infinite interval")
}

/// The supported values of the setting `IntervalStyle`.
#[derive(Clone, Copy, Debug)]
pub enum IntervalStyle {
    Postgres,
    Iso8601,
}

impl Interval {
    pub(crate) fn write(self, style: IntervalStyle, output: &mut Vec<u8>) {
        match style {
            IntervalStyle::Postgres => write_display(self, output),
            IntervalStyle::Iso8601 => write_display(self.format_iso_8601(), output),
        }
    }

    fn format_iso_8601(self) -> String {
        let Self { months, days, micros } = self;
        let format_part = |(value, unit): (i64, char)| {
            if value == 0 { String::new() } else { format!("{value}{unit}") }
        };
        let date_parts = [(months / 12, 'Y'), (months % 12, 'M'), (days, 'D')];
        let date = date_parts.map(|(value, unit)| format_part((value.into(), unit))).concat();
        let (minutes, micros) = (micros / MICROS_PER_MINUTE, micros % MICROS_PER_MINUTE);
        let mut time = [(minutes / 60, 'H'), (minutes % 60, 'M')].map(format_part).concat();
        if micros != 0 || date.is_empty() && time.is_empty() {
            // Eight digits are few enough to be printed exactly.
            time += &format!("{}S", micros as f64 / 1e6);
        }
        format!("P{date}{}{time}", if time.is_empty() { "" } else { "T" })
    }
}

/// Writes the text format under `IntervalStyle = postgres`.
impl fmt::Display for Interval {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A positive part shows its sign after a negative one.
        let (mut separator, mut plus) = ("", "");
        let parts = [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")];
        for (value, unit) in parts.into_iter().filter(|(value, _)| *value != 0) {
            let sign = if value > 0 { plus } else { "" };
            let plural = if value == 1 { "" } else { "s" };
            write!(formatter, "{separator}{sign}{value} {unit}{plural}")?;
            (separator, plus) = (" ", if value < 0 { "+" } else { "" });
        }
        if self.micros != 0 || separator.is_empty() {
            let sign = if self.micros < 0 { "-" } else { plus };
            let time = collect_text(|output| write_time(self.micros, output));
            write!(formatter, "{separator}{sign}{time}")?;
        }
        Ok(())
    }
}
