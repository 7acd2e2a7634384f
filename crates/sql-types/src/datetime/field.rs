//! The named fields of dates, times and intervals: `extract` and `date_trunc`.

use super::calendar::{CivilDate, to_era_year};
use super::interval::DAYS_PER_MONTH;
use super::{
    Date, EPOCH_JULIAN_DAY, EPOCH_UNIX_SECONDS, Interval, LocalTime, MICROS_PER_DAY,
    MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND, TimeZone, Timestamp, split_time,
};
use crate::{Numeric, SqlError, SqlResult, Type};

/// The units up to `Millennium` are ordered by length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Field {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Timezone,
    TimezoneHour,
    TimezoneMinute,
    Epoch,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
}

use Field::*;

const MAX_FIELD_NAME_BYTES: usize = "timezone_minute".len();

impl Field {
    /// Runs once for each row of `date_trunc` or `extract`.
    fn find(name: &str) -> Option<Self> {
        let mut buffer = [0; MAX_FIELD_NAME_BYTES];
        let lowercase_name = buffer.get_mut(..name.len())?;
        lowercase_name.copy_from_slice(name.as_bytes());
        lowercase_name.make_ascii_lowercase();
        Some(match &*lowercase_name {
            b"microsecond" | b"microseconds" | b"us" | b"usec" | b"usecs" | b"usecond"
            | b"useconds" => Microsecond,
            b"millisecond" | b"milliseconds" | b"ms" | b"msec" | b"msecs" | b"msecond"
            | b"mseconds" => Millisecond,
            b"second" | b"seconds" | b"s" | b"sec" | b"secs" => Second,
            b"minute" | b"minutes" | b"m" | b"min" | b"mins" => Minute,
            b"hour" | b"hours" | b"h" | b"hr" | b"hrs" => Hour,
            b"day" | b"days" | b"d" => Day,
            b"week" | b"weeks" | b"w" => Week,
            b"month" | b"months" | b"mon" | b"mons" => Month,
            b"quarter" | b"qtr" => Quarter,
            b"year" | b"years" | b"y" | b"yr" | b"yrs" => Year,
            b"decade" | b"decades" | b"dec" | b"decs" => Decade,
            b"century" | b"centuries" | b"c" | b"cent" => Century,
            b"millennium" | b"millenniums" | b"millennia" | b"mil" | b"mils" => Millennium,
            b"timezone" => Timezone,
            b"timezone_hour" => TimezoneHour,
            b"timezone_minute" => TimezoneMinute,
            b"epoch" => Epoch,
            b"dow" => DayOfWeek,
            b"isodow" => IsoDayOfWeek,
            b"doy" => DayOfYear,
            b"isoyear" => IsoYear,
            b"julian" | b"j" | b"jd" => Julian,
            _ => return None,
        })
    }

    /// Finds a field that is not derived from others.
    pub fn find_unit(name: &str) -> Option<Self> {
        Self::find(name).filter(|field| *field < Epoch)
    }

    pub fn count_years(self) -> i64 {
        match self {
            Millennium => 1000,
            Century => 100,
            Decade => 10,
            _ => 1,
        }
    }

    fn count_micros(self) -> Option<i64> {
        let lengths = [1, 1000, MICROS_PER_SECOND, MICROS_PER_MINUTE, MICROS_PER_HOUR];
        lengths.get(self as usize).copied()
    }
}

/// Runs `compute` on `field`, the result of looking up `name`. `compute` returns `None` if
/// `data_type` does not have the field.
fn apply_field<T>(
    field: Option<Field>,
    name: &str,
    data_type: Type,
    compute: impl FnOnce(Field) -> Option<T>,
) -> SqlResult<T> {
    let field = field.ok_or_else(|| {
        sql_error!(INVALID_PARAMETER_VALUE, "unit \"{name}\" not recognized for type {data_type}")
    })?;
    compute(field)
        .ok_or_else(|| SqlError::unsupported(format_args!("unit \"{name}\" for type {data_type}")))
}

fn extract_time_field(field: Field, micros: i64) -> Option<Numeric> {
    let (hour, minute, second_micros) = split_time(micros);
    Some(match field {
        Microsecond => second_micros.into(),
        Millisecond => Numeric::from_scaled(second_micros.into(), 3),
        Second => Numeric::from_scaled(second_micros.into(), 6),
        Minute => minute.into(),
        Hour => hour.into(),
        _ => return None,
    })
}

fn extract_date_field(field: Field, days: i64) -> Option<Numeric> {
    let date = CivilDate::from_days(days);
    let era_year = to_era_year(date.year);
    Some(Numeric::from(match field {
        Day => date.day,
        Week => date.get_iso_week().1,
        Month => date.month,
        Quarter => (date.month + 2) / 3,
        Year => era_year,
        Decade => date.year.div_euclid(10),
        Century | Millennium => {
            era_year.signum() * ((era_year.abs() - 1) / field.count_years() + 1)
        }
        Epoch => days * 86_400 + EPOCH_UNIX_SECONDS,
        DayOfWeek => date.get_weekday(),
        IsoDayOfWeek => date.get_iso_weekday(),
        DayOfYear => date.get_day_of_year(),
        IsoYear => to_era_year(date.get_iso_week().0),
        Julian => days + EPOCH_JULIAN_DAY,
        _ => return None,
    }))
}

/// Fields that grow without bound are infinite at an infinity. The others are null.
fn extract_from_infinity(field: Field, sign: i64) -> Option<Numeric> {
    matches!(field, Year | Decade | Century | Millennium | Epoch | IsoYear | Julian)
        .then(|| Numeric::from_sign_class(sign as f64 * f64::INFINITY))
}

pub(super) fn extract_from_date(name: &str, date: Date) -> SqlResult<Option<Numeric>> {
    apply_field(Field::find(name), name, Type::Date, |field| {
        let value = extract_date_field(field, date.0.into())?;
        Some(if date.is_finite() {
            Some(value)
        } else {
            extract_from_infinity(field, date.0.into())
        })
    })
}

pub(super) fn extract_from_time(name: &str, micros: i64) -> SqlResult<Numeric> {
    apply_field(Field::find(name), name, Type::Time, |field| match field {
        Epoch => Some(Numeric::from_scaled(micros.into(), 6)),
        _ => extract_time_field(field, micros),
    })
}

pub(super) fn extract_from_timestamp(name: &str, time: LocalTime) -> SqlResult<Option<Numeric>> {
    let LocalTime { local, offset } = time;
    let data_type = if offset.is_some() { Type::Timestamptz } else { Type::Timestamp };
    apply_field(Field::find(name), name, data_type, |field| {
        Some(Some(match field {
            _ if !local.is_finite() => return Some(extract_from_infinity(field, local.0)),
            Timezone => offset?.into(),
            TimezoneHour => (offset? / 3600).into(),
            TimezoneMinute => (offset? / 60 % 60).into(),
            Epoch => {
                let shift = (EPOCH_UNIX_SECONDS - offset.unwrap_or(0)) * MICROS_PER_SECOND;
                Numeric::from_scaled(i128::from(local.0) + i128::from(shift), 6)
            }
            Julian => {
                let fraction =
                    Numeric::from(local.get_time()).divide(&MICROS_PER_DAY.into()).ok()?;
                extract_date_field(field, local.get_days())?.add(&fraction).ok()?
            }
            _ => extract_time_field(field, local.get_time())
                .or_else(|| extract_date_field(field, local.get_days()))?,
        }))
    })
}

pub(super) fn extract_from_interval(name: &str, interval: Interval) -> SqlResult<Numeric> {
    let (months, days) = (i64::from(interval.months), i64::from(interval.days));
    apply_field(Field::find(name), name, Type::Interval, |field| {
        Some(Numeric::from(match field {
            Day => days,

            Month => months % 12,
            Quarter => months % 12 / 3 + 1,
            Year | Decade | Century | Millennium => months / 12 / field.count_years(),
            Epoch => {
                // A year has 365.25 days.
                let hours = months / 12 * 8766 + (months % 12 * DAYS_PER_MONTH + days) * 24;
                let micros = i128::from(hours) * i128::from(MICROS_PER_HOUR);
                return Some(Numeric::from_scaled(micros + i128::from(interval.micros), 6));
            }
            _ => return extract_time_field(field, interval.micros),
        }))
    })
}

pub(super) fn truncate_timestamp(name: &str, local: Timestamp) -> SqlResult<Timestamp> {
    if !local.is_finite() {
        return Ok(local);
    }
    let (days, micros) = apply_field(Field::find_unit(name), name, Type::Timestamp, |field| {
        if let Some(unit) = field.count_micros() {
            return Some((local.get_days(), local.get_time() / unit * unit));
        }
        let date = local.get_civil_date();
        let (year, month) = match field {
            Day => return Some((local.get_days(), 0)),
            Week => return Some((local.get_days() - date.get_iso_weekday() + 1, 0)),
            Month => (date.year, date.month),
            Quarter => (date.year, (date.month - 1) / 3 * 3 + 1),
            Year | Decade => (date.year - date.year.rem_euclid(field.count_years()), 1),
            Century | Millennium => {
                (date.year - (date.year - 1).rem_euclid(field.count_years()), 1)
            }
            _ => return None,
        };
        Some((CivilDate { year, month, day: 1 }.to_days(), 0))
    })?;
    Timestamp::from_parts(days, micros)
}

/// Units shorter than a day keep the offset of `instant`, even in a repeated hour.
pub(super) fn truncate_timestamptz(
    name: &str,
    instant: Timestamp,
    time_zone: &TimeZone,
) -> SqlResult<Timestamp> {
    let local = time_zone.localize(instant).local;
    let truncated = truncate_timestamp(name, local)?;
    if Field::find_unit(name) < Some(Day) {
        instant.add_micros(truncated.0 - local.0)
    } else {
        time_zone.convert_to_utc(truncated)
    }
}

pub(super) fn truncate_interval(name: &str, interval: Interval) -> SqlResult<Interval> {
    apply_field(Field::find_unit(name), name, Type::Interval, |field| {
        if let Some(unit) = field.count_micros() {
            return Some(Interval { micros: interval.micros / unit * unit, ..interval });
        }
        let unit = match field {
            Day => return Some(Interval { micros: 0, ..interval }),
            Month => 1,
            Quarter => 3,
            Year | Decade | Century | Millennium => 12 * field.count_years() as i32,
            _ => return None,
        };
        Some(Interval { months: interval.months / unit * unit, days: 0, micros: 0 })
    })
}
