//! Arithmetic between dates, timestamps and intervals. A timestamp without time zone is computed
//! as one in UTC.

use super::calendar::{CivilDate, count_month_days};
use super::interval::create_infinity_error;
use super::{Date, Interval, MICROS_PER_DAY, TimeZone, Timestamp, create_range_error};
use crate::integer::create_zero_step_error;
use crate::{SqlError, SqlResult};

pub(super) fn add_days(date: Date, days: i64) -> SqlResult<Date> {
    if date.is_finite() { Date::new(i64::from(date.0) + days) } else { Ok(date) }
}

pub(super) fn subtract_dates(left: Date, right: Date) -> SqlResult<i64> {
    if !left.is_finite() || !right.is_finite() {
        return Err(sql_error!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates"));
    }
    Ok(i64::from(left.0) - i64::from(right.0))
}

/// Adds months and days on the local calendar, then microseconds on the time line.
pub(super) fn add_interval(
    mut instant: Timestamp,
    interval: Interval,
    time_zone: &TimeZone,
) -> SqlResult<Timestamp> {
    for (months, days) in [(interval.months, 0), (0, interval.days)] {
        if instant.is_finite() && (months, days) != (0, 0) {
            let local = time_zone.localize(instant).local;
            let days = local.get_civil_date().add_months(months.into()).to_days() + i64::from(days);
            instant = time_zone.convert_parts_to_utc(days, local.get_time())?;
        }
    }
    instant.add_micros(interval.micros)
}

pub(super) fn add_to_time(micros: i64, interval_micros: i128) -> i64 {
    (i128::from(micros) + interval_micros).rem_euclid(MICROS_PER_DAY.into()) as i64
}

fn require_finite(left: Timestamp, right: Timestamp) -> SqlResult<()> {
    if left.is_finite() && right.is_finite() { Ok(()) } else { Err(create_infinity_error()) }
}

pub(super) fn subtract_timestamps(left: Timestamp, right: Timestamp) -> SqlResult<Interval> {
    require_finite(left, right)?;
    Interval::new(0, 0, i128::from(left.0) - i128::from(right.0))?.justify_hours()
}

/// Subtracts field by field, borrowing the length of the earlier timestamp's month.
pub(super) fn compute_age(
    end: Timestamp,
    start: Timestamp,
    time_zone: &TimeZone,
) -> SqlResult<Interval> {
    require_finite(end, start)?;
    if end < start {
        return compute_age(start, end, time_zone)?.negate();
    }
    let (end, start) = (time_zone.localize(end).local, time_zone.localize(start).local);
    let (CivilDate { year, month, day }, end_date) = (start.get_civil_date(), end.get_civil_date());
    let micros = end.get_time() - start.get_time();
    let days = end_date.day - day + micros.div_euclid(MICROS_PER_DAY);
    let month_days = count_month_days(year, month);
    let months = (end_date.year - year) * 12 + end_date.month - month - i64::from(days < 0);
    let days = if days < 0 { days + month_days } else { days };
    Interval::new(months.into(), days.into(), micros.rem_euclid(MICROS_PER_DAY).into())
}

pub(super) fn find_bin(
    stride: Interval,
    time: Timestamp,
    origin: Timestamp,
) -> SqlResult<Timestamp> {
    if !time.is_finite() {
        Ok(time)
    } else if !origin.is_finite() {
        Err(create_range_error("origin"))
    } else if stride.months != 0 {
        Err(SqlError::unsupported("date_bin with a stride of months or years"))
    } else if stride.get_span() <= 0 {
        Err(sql_error!(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero"))
    } else {
        let distance =
            time.0.checked_sub(origin.0).ok_or_else(|| create_range_error("interval"))?;
        time.add_micros(-i128::from(distance).rem_euclid(stride.get_span()))
    }
}

pub(super) fn generate_series(
    start: Timestamp,
    stop: Timestamp,
    step: Interval,
    time_zone: TimeZone,
) -> SqlResult<impl Iterator<Item = SqlResult<Timestamp>> + use<>> {
    let direction = step.get_span().cmp(&0);
    if direction.is_eq() {
        return Err(create_zero_step_error());
    }
    let values = std::iter::successors(Some(Ok(start)), move |previous: &SqlResult<Timestamp>| {
        Some(add_interval(*previous.as_ref().ok()?, step, &time_zone))
    });
    Ok(values
        .take_while(move |value| !value.as_ref().is_ok_and(|value| value.cmp(&stop) == direction)))
}

pub(super) fn create_period(
    start: Option<Timestamp>,
    length: Option<Interval>,
    time_zone: &TimeZone,
) -> SqlResult<(Option<Timestamp>, Option<Timestamp>)> {
    let end = start.zip(length).map(|(start, length)| add_interval(start, length, time_zone));
    Ok((start, end.transpose()?))
}

/// SQL's `OVERLAPS` for half-open periods, whose endpoints may be in either order or null.
pub(super) fn check_overlap<T: Ord + Copy>(
    first: (Option<T>, Option<T>),
    second: (Option<T>, Option<T>),
) -> Option<bool> {
    let sort_endpoints = |period: (Option<T>, Option<T>)| match period {
        (Some(start), Some(end)) => Some((start.min(end), Some(start.max(end)))),
        (start, end) => Some((start.or(end)?, None)),
    };
    let (first, second) = (sort_endpoints(first)?, sort_endpoints(second)?);
    let (earlier, later) = if first.0 <= second.0 { (first, second) } else { (second, first) };
    if earlier.0 == later.0 {
        earlier.1.and(later.1).map(|_| true)
    } else if later.0 < earlier.1? {
        Some(true)
    } else {
        later.1.map(|_| false)
    }
}
