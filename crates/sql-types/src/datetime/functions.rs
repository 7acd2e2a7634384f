//! The SQL operators and functions of dates, times and intervals.

use super::arithmetic::{
    add_days, add_interval, add_to_time, check_overlap, compute_age, create_period, find_bin,
    generate_series, subtract_dates, subtract_timestamps,
};
use super::calendar::CivilDate;
use super::field::{
    extract_from_date, extract_from_interval, extract_from_time, extract_from_timestamp,
    truncate_interval, truncate_timestamp, truncate_timestamptz,
};
use super::template::{format_interval, format_timestamp, format_timestamptz};
use super::{
    Date, EPOCH_UNIX_SECONDS, Interval, LocalTime, MICROS_PER_HOUR, MICROS_PER_MINUTE,
    MICROS_PER_SECOND, TimeZone, Timestamp, combine_time, create_field_error, create_range_error,
    template_input,
};
use crate::function::registry::Registry;
use crate::{Context, Numeric, SqlResult, TimeContext, Value};

const UTC: &TimeZone = &TimeZone::from_offset(0);

pub(crate) fn register_functions(registry: &mut Registry) {
    register_operators(registry);
    register_overlaps(registry);
    register_current_time(registry);
    register_fields(registry);
    register_conversions(registry);
}

fn register_operators(registry: &mut Registry) {
    define_functions! { registry, context;
        "+"(date: Date, days: Int4) -> Date = add_days(date, days)?;
        "+"(days: Int4, date: Date) -> Date = add_days(date, days)?;
        "-"(date: Date, days: Int4) -> Date = add_days(date, -days)?;
        "-"(left: Date, right: Date) -> Int4 = subtract_dates(left, right)?;
        "+"(date: Date, time: Time) -> Timestamp = date.to_timestamp()?.add_micros(time)?;
        "+"(time: Time, date: Date) -> Timestamp = date.to_timestamp()?.add_micros(time)?;
        "+"(date: Date, span: Interval) -> Timestamp =
            add_interval(date.to_timestamp()?, span, UTC)?;
        "+"(span: Interval, date: Date) -> Timestamp =
            add_interval(date.to_timestamp()?, span, UTC)?;
        "-"(date: Date, span: Interval) -> Timestamp =
            add_interval(date.to_timestamp()?, span.negate()?, UTC)?;

        "+"(time: Time, span: Interval) -> Time = add_to_time(time, span.micros.into());
        "+"(span: Interval, time: Time) -> Time = add_to_time(time, span.micros.into());
        "-"(time: Time, span: Interval) -> Time = add_to_time(time, -i128::from(span.micros));
        "-"(left: Time, right: Time) -> Interval = Interval::from_micros(left - right);

        "+"(time: Timestamp, span: Interval) -> Timestamp = add_interval(time, span, UTC)?;
        "+"(span: Interval, time: Timestamp) -> Timestamp = add_interval(time, span, UTC)?;
        "-"(time: Timestamp, span: Interval) -> Timestamp =
            add_interval(time, span.negate()?, UTC)?;
        "-"(left: Timestamp, right: Timestamp) -> Interval = subtract_timestamps(left, right)?;

        #[Stable] "+"(time: Timestamptz, span: Interval) -> Timestamptz =
            add_interval(time, span, &context.get_time_zone())?;
        #[Stable] "+"(span: Interval, time: Timestamptz) -> Timestamptz =
            add_interval(time, span, &context.get_time_zone())?;
        #[Stable] "-"(time: Timestamptz, span: Interval) -> Timestamptz =
            add_interval(time, span.negate()?, &context.get_time_zone())?;
        "-"(left: Timestamptz, right: Timestamptz) -> Interval = subtract_timestamps(left, right)?;

        "+"(left: Interval, right: Interval) -> Interval = left.add(right)?;
        "-"(left: Interval, right: Interval) -> Interval = left.add(right.negate()?)?;
        "-"(span: Interval) -> Interval = span.negate()?;
        "*"(span: Interval, factor: Float8) -> Interval = span.multiply(factor)?;
        "*"(factor: Float8, span: Interval) -> Interval = span.multiply(factor)?;
        "/"(span: Interval, divisor: Float8) -> Interval = span.divide(divisor)?;
        "justify_hours"(span: Interval) -> Interval = span.justify_hours()?;
        "justify_days"(span: Interval) -> Interval = span.justify_days()?;
        "justify_interval"(span: Interval) -> Interval = span.justify()?;

        "age"(end: Timestamp, start: Timestamp) -> Interval = compute_age(end, start, UTC)?;
        "age"(end: Timestamptz, start: Timestamptz) -> Interval =
            compute_age(end, start, &context.get_time_zone())?;
        #[Stable] "age"(start: Timestamp) -> Interval =
            compute_age(get_midnight(context)?, start, UTC)?;
        #[Stable] "age"(start: Timestamptz) -> Interval = {
            let zone = context.get_time_zone();
            compute_age(zone.convert_to_utc(get_midnight(context)?)?, start, &zone)?
        };
    }
    define_set_functions! { registry, context;
        "generate_series"(start: Timestamp, stop: Timestamp, step: Interval) -> Timestamp =
            generate_series(start, stop, step, UTC.clone())?
                .map(|time| Ok(vec![Value::Timestamp(time?)]));
        #[Stable] "generate_series"(start: Timestamptz, stop: Timestamptz, step: Interval)
            -> Timestamptz = generate_series(start, stop, step, context.get_time_zone())?
                .map(|time| Ok(vec![Value::Timestamptz(time?)]));
    }
}

fn register_overlaps(registry: &mut Registry) {
    macro_rules! define_overlaps {
        ($($type:ident),+) => {$(define_functions! { registry;
            "overlaps"(
                first_start: Nullable<$type>, first_end: Nullable<$type>,
                second_start: Nullable<$type>, second_end: Nullable<$type>
            ) -> Nullable<Bool> =
                check_overlap((first_start, first_end), (second_start, second_end));
        })+};
    }
    define_overlaps!(Time, Timestamp, Timestamptz);
    macro_rules! define_interval_overlaps {
        ($(#[$volatility:ident] $type:ident in $get_zone:expr;)+) => {$(
            define_functions! { registry, context;
                #[$volatility] "overlaps"(
                    first: Nullable<$type>, first_length: Nullable<Interval>,
                    second: Nullable<$type>, second_length: Nullable<Interval>
                ) -> Nullable<Bool> = check_overlap(
                    create_period(first, first_length, &$get_zone(context))?,
                    create_period(second, second_length, &$get_zone(context))?,
                );
                #[$volatility] "overlaps"(
                    first: Nullable<$type>, first_end: Nullable<$type>,
                    second: Nullable<$type>, length: Nullable<Interval>
                ) -> Nullable<Bool> = check_overlap(
                    (first, first_end),
                    create_period(second, length, &$get_zone(context))?,
                );
                #[$volatility] "overlaps"(
                    first: Nullable<$type>, length: Nullable<Interval>,
                    second: Nullable<$type>, second_end: Nullable<$type>
                ) -> Nullable<Bool> = check_overlap(
                    create_period(first, length, &$get_zone(context))?,
                    (second, second_end),
                );
            }
        )+};
    }
    define_interval_overlaps! {
        #[Immutable] Timestamp in |_| TimeZone::default();
        #[Stable] Timestamptz in TimeContext::get_time_zone;
    }
}

fn register_current_time(registry: &mut Registry) {
    define_functions! { registry, context;
        #[Stable] "now transaction_timestamp"() -> Timestamptz = context.get_transaction_time();
        #[Stable] "statement_timestamp"() -> Timestamptz = context.get_statement_time();
        #[Volatile] "clock_timestamp"() -> Timestamptz = context.get_clock_time();
        #[Stable] "current_date"() -> Date = get_local_now(context).get_date();
        #[Stable] "localtime"() -> Time = get_local_now(context).get_time();
        #[Stable] "localtimestamp"() -> Timestamp = get_local_now(context);
    }
}

fn register_fields(registry: &mut Registry) {
    define_functions! { registry, context;
        "extract"(field: Text, date: Date) -> Nullable<Numeric> = extract_from_date(field, date)?;
        "extract"(field: Text, time: Time) -> Numeric = extract_from_time(field, time)?;
        "extract"(field: Text, time: Timestamp) -> Nullable<Numeric> =
            extract_from_timestamp(field, LocalTime::from_timestamp(time))?;
        #[Stable] "extract"(field: Text, time: Timestamptz) -> Nullable<Numeric> =
            extract_from_timestamp(field, context.get_time_zone().localize(time))?;
        "extract"(field: Text, span: Interval) -> Numeric = extract_from_interval(field, span)?;

        "date_part"(field: Text, date: Date) -> Nullable<Float8> = to_float(
            extract_from_timestamp(field, LocalTime::from_timestamp(date.to_timestamp()?))?,
        )?;
        "date_part"(field: Text, time: Time) -> Float8 =
            extract_from_time(field, time)?.to_float8()?;
        "date_part"(field: Text, time: Timestamp) -> Nullable<Float8> =
            to_float(extract_from_timestamp(field, LocalTime::from_timestamp(time))?)?;
        #[Stable] "date_part"(field: Text, time: Timestamptz) -> Nullable<Float8> =
            to_float(extract_from_timestamp(field, context.get_time_zone().localize(time))?)?;
        "date_part"(field: Text, span: Interval) -> Float8 =
            extract_from_interval(field, span)?.to_float8()?;

        "date_trunc"(unit: Text, time: Timestamp) -> Timestamp = truncate_timestamp(unit, time)?;
        #[Stable] "date_trunc"(unit: Text, time: Timestamptz) -> Timestamptz =
            truncate_timestamptz(unit, time, &context.get_time_zone())?;
        "date_trunc"(unit: Text, time: Timestamptz, zone: Text) -> Timestamptz =
            map_finite(time, || {
                truncate_timestamptz(unit, time, &TimeZone::parse_argument(zone)?)
            })?;
        "date_trunc"(unit: Text, span: Interval) -> Interval = truncate_interval(unit, span)?;
        "date_bin"(stride: Interval, time: Timestamp, origin: Timestamp) -> Timestamp =
            find_bin(stride, time, origin)?;
        "date_bin"(stride: Interval, time: Timestamptz, origin: Timestamptz) -> Timestamptz =
            find_bin(stride, time, origin)?;

        "isfinite"(date: Date) -> Bool = date.is_finite();
        "isfinite"(time: Timestamp) -> Bool = time.is_finite();
        "isfinite"(time: Timestamptz) -> Bool = time.is_finite();
        "isfinite"(_span: Interval) -> Bool = true;
    }
}

fn register_conversions(registry: &mut Registry) {
    define_functions! { registry, context;
        "timezone"(zone: Text, time: Timestamptz) -> Timestamp =
            map_finite(time, || TimeZone::parse_argument(zone)?.convert_to_local(time))?;
        "timezone"(zone: Text, time: Timestamp) -> Timestamptz =
            map_finite(time, || TimeZone::parse_argument(zone)?.convert_to_utc(time))?;
        "timezone"(offset: Interval, time: Timestamptz) -> Timestamp =
            map_finite(time, || TimeZone::from_interval(offset)?.convert_to_local(time))?;
        "timezone"(offset: Interval, time: Timestamp) -> Timestamptz =
            map_finite(time, || TimeZone::from_interval(offset)?.convert_to_utc(time))?;

        "date"(time: Timestamp) -> Date = time.get_date();
        #[Stable] "date"(time: Timestamptz) -> Date =
            context.get_time_zone().convert_to_local(time)?.get_date();
        #[Stable] "date"(text: Text) -> Date = super::parse_date(text, context)?;
        "to_timestamp"(seconds: Float8) -> Timestamptz = convert_unix_time(seconds)?;
        #[Stable] "to_timestamp"(text: Text, template: Text) -> Timestamptz =
            template_input::parse_timestamptz(text, template, &context.get_time_zone())?;
        #[Stable] "to_date"(text: Text, template: Text) -> Date =
            template_input::parse_date(text, template)?;
        #[Stable] "to_char"(time: Timestamp, template: Text) -> Nullable<Text> =
            format_timestamp(time, template)?;
        #[Stable] "to_char"(time: Timestamptz, template: Text) -> Nullable<Text> =
            format_timestamptz(time, template, &context.get_time_zone())?;
        #[Stable] "to_char"(span: Interval, template: Text) -> Nullable<Text> =
            format_interval(span, template)?;

        "make_date"(year: Int4, month: Int4, day: Int4) -> Date = make_date(year, month, day)?;
        "make_time"(hour: Int4, minute: Int4, second: Float8) -> Time =
            make_time(hour, minute, second)?;
        "make_timestamp"(
            year: Int4, month: Int4, day: Int4, hour: Int4, minute: Int4, second: Float8
        ) -> Timestamp = make_timestamp([year, month, day, hour, minute], second)?;
        #[Stable] "make_timestamptz"(
            year: Int4, month: Int4, day: Int4, hour: Int4, minute: Int4, second: Float8
        ) -> Timestamptz = context
            .get_time_zone()
            .convert_to_utc(make_timestamp([year, month, day, hour, minute], second)?)?;
        #[Stable] "make_timestamptz"(
            year: Int4, month: Int4, day: Int4, hour: Int4, minute: Int4, second: Float8, zone: Text
        ) -> Timestamptz = {
            let local = make_timestamp([year, month, day, hour, minute], second)?;
            parse_iso_zone(zone, context)?.convert_to_utc(local)?
        };
        "make_interval"(
            years: Int4, months: Int4, weeks: Int4, days: Int4, hours: Int4, minutes: Int4,
            seconds: Float8
        ) -> Interval = make_interval([years, months, weeks, days, hours, minutes], seconds)?;
    }
}

/// An infinite `time` needs no conversion, and therefore no valid zone.
fn map_finite(
    time: Timestamp,
    convert: impl FnOnce() -> SqlResult<Timestamp>,
) -> SqlResult<Timestamp> {
    if time.is_finite() { convert() } else { Ok(time) }
}

/// Unlike `AT TIME ZONE`, counts a bare offset eastward, as timestamp input does.
fn parse_iso_zone(name: &str, context: &dyn Context) -> SqlResult<TimeZone> {
    if name.starts_with(|c: char| c.is_ascii_digit()) {
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "time zone \"{name}\" needs a sign"));
    } else if !name.starts_with(['+', '-']) {
        return TimeZone::parse_argument(name);
    }
    let local_epoch = super::parse_timestamptz(&format!("2000-01-01 00:00{name}"), context)
        .map_err(|error| sql_error!(INVALID_PARAMETER_VALUE, "{}", error.message))?;
    Ok(TimeZone::from_offset(-local_epoch.0 / MICROS_PER_SECOND))
}

fn get_local_now(context: &dyn Context) -> Timestamp {
    context.get_time_zone().localize(context.get_transaction_time()).local
}

fn get_midnight(context: &dyn Context) -> SqlResult<Timestamp> {
    get_local_now(context).get_date().to_timestamp()
}

fn to_float(number: Option<Numeric>) -> SqlResult<Option<f64>> {
    number.map(|number| number.to_float8()).transpose()
}

fn convert_to_micros(seconds: f64) -> SqlResult<i128> {
    let micros = (seconds * 1e6).round_ties_even();
    if micros.abs() < 1e30 {
        Ok(micros as i128)
    } else {
        Err(create_range_error("number of seconds"))
    }
}

fn convert_unix_time(seconds: f64) -> SqlResult<Timestamp> {
    match seconds {
        f64::INFINITY => Ok(Timestamp::INFINITY),
        f64::NEG_INFINITY => Ok(Timestamp::NEGATIVE_INFINITY),
        _ => Timestamp::new(convert_to_micros(seconds - EPOCH_UNIX_SECONDS as f64)?),
    }
}

/// A negative `year` is before Christ.
fn make_date(year: i64, month: i64, day: i64) -> SqlResult<Date> {
    let date = CivilDate::new(year + i64::from(year < 0), month, day).filter(|_| year != 0);
    Date::new(
        date.ok_or_else(|| create_field_error(&format!("{year}-{month:02}-{day:02}")))?.to_days(),
    )
}

fn make_time(hour: i64, minute: i64, second: f64) -> SqlResult<i64> {
    let second_micros = i64::try_from(convert_to_micros(second)?).ok();
    let second_micros = second_micros.filter(|micros| *micros <= MICROS_PER_MINUTE);
    second_micros
        .and_then(|micros| combine_time(hour, minute, micros))
        .ok_or_else(|| create_field_error(&format!("{hour}:{minute:02}:{second}")))
}

fn make_timestamp([year, month, day, hour, minute]: [i64; 5], second: f64) -> SqlResult<Timestamp> {
    make_date(year, month, day)?.to_timestamp()?.add_micros(make_time(hour, minute, second)?)
}

fn make_interval(fields: [i64; 6], seconds: f64) -> SqlResult<Interval> {
    let [years, months, weeks, days, hours, minutes] = fields.map(i128::from);
    let micros = hours * i128::from(MICROS_PER_HOUR) + minutes * i128::from(MICROS_PER_MINUTE);
    Interval::new(years * 12 + months, weeks * 7 + days, micros + convert_to_micros(seconds)?)
}
