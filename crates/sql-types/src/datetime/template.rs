//! `to_char` for timestamps and intervals, with English names.

use super::calendar::{CivilDate, MONTH_NAMES, WEEKDAY_NAMES, to_era_year};
use super::output::format_offset;
use super::{
    EPOCH_JULIAN_DAY, Interval, LocalTime, MICROS_PER_SECOND, TimeZone, Timestamp, split_time,
};
use crate::text::template::{LetterCase, Token, split_template};
use crate::{SqlError, SqlResult};

/// A pattern precedes the patterns that are its prefixes.
pub(super) const PATTERNS: &[&str] = &[
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "D", "FF1", "FF2",
    "FF3", "FF4", "FF5", "FF6", "FM", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW", "IYYY",
    "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "OF", "P.M.", "PM", "Q", "RM",
    "SSSSS", "SSSS", "SS", "TH", "TM", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY", "YYY",
    "YY", "Y",
];

/// What a pattern shows, before padding.
enum Item {
    /// A value and its width.
    Number(i64, usize),
    /// Capitalized text and its width. It takes the letter case of the pattern.
    Name(&'static str, usize),
    Verbatim(String),
}

use Item::{Name, Number, Verbatim};

pub(super) fn format_timestamp(local: Timestamp, template: &str) -> SqlResult<Option<String>> {
    format_local_time(LocalTime::from_timestamp(local), "", template)
}

pub(super) fn format_timestamptz(
    instant: Timestamp,
    template: &str,
    time_zone: &TimeZone,
) -> SqlResult<Option<String>> {
    format_local_time(time_zone.localize(instant), &time_zone.get_abbreviation(instant), template)
}

fn format_local_time(
    time: LocalTime,
    zone_name: &str,
    template: &str,
) -> SqlResult<Option<String>> {
    if !time.local.is_finite() {
        return Ok(None);
    }
    let (date, offset) = (time.local.get_civil_date(), time.offset.unwrap_or(0));
    expand_template(template, |name, case| {
        Some(match name {
            "TZ" if case == LetterCase::Lower => Verbatim(zone_name.to_ascii_lowercase()),
            "TZ" => Verbatim(zone_name.to_owned()),
            "TZH" => Verbatim(format_offset(offset, false)[..3].to_owned()),
            "TZM" => Verbatim(format!("{:02}", offset.abs() / 60 % 60)),
            "OF" => Verbatim(format_offset(offset / 60 * 60, false)),
            _ => {
                return get_time_item(name, time.local.get_time())
                    .or_else(|| get_date_item(name, date));
            }
        })
    })
}

pub(super) fn format_interval(interval: Interval, template: &str) -> SqlResult<Option<String>> {
    expand_template(template, |name, _| match name {
        "YYYY" => Some(Number((interval.months / 12).into(), 4)),
        "YY" => Some(Number((interval.months / 12 % 100).into(), 2)),
        "MM" => Some(Number((interval.months % 12).into(), 2)),
        "DD" if interval.days < 0 => Some(Number(interval.days.into(), 1)),
        "DD" => Some(Number(interval.days.into(), 2)),
        "HH24" | "MI" | "SS" => get_time_item(name, interval.micros),
        _ => get_time_item(name, interval.micros).filter(|_| interval.micros >= 0),
    })
}

fn get_time_item(name: &str, micros: i64) -> Option<Item> {
    let (hour, minute, second_micros) = split_time(micros);
    let format_fraction = |digit_count: usize| {
        Verbatim(format!("{:06}", second_micros % MICROS_PER_SECOND)[..digit_count].to_owned())
    };
    Some(match name {
        "HH24" => Number(hour, 2),
        "HH" | "HH12" => Number((hour + 11) % 12 + 1, 2),
        "MI" => Number(minute, 2),
        "SS" => Number(second_micros / MICROS_PER_SECOND, 2),
        "SSSS" | "SSSSS" => Number(micros / MICROS_PER_SECOND, 1),
        "MS" => format_fraction(3),
        "US" => format_fraction(6),
        "AM" | "PM" => Name(if hour % 24 < 12 { "Am" } else { "Pm" }, 0),
        "A.M." | "P.M." => Name(if hour % 24 < 12 { "A.m." } else { "P.m." }, 0),
        _ => format_fraction(name.strip_prefix("FF")?.parse().ok()?),
    })
}

fn get_date_item(name: &str, date: CivilDate) -> Option<Item> {
    let year = to_era_year(date.year);

    let get_last_digits = |year: i64| match name.len() {
        4 => Number(year.abs(), 4),
        width => Number(year.abs() % 10i64.pow(width as u32), width),
    };
    let month_name = MONTH_NAMES[date.month as usize - 1];
    let weekday_name = WEEKDAY_NAMES[date.get_weekday() as usize];
    Some(match name {
        "YYYY" | "YYY" | "YY" | "Y" => get_last_digits(year),
        "IYYY" | "IYY" | "IY" | "I" => get_last_digits(to_era_year(date.get_iso_week().0)),
        "Y,YYY" => Verbatim(format!("{},{:03}", year.abs() / 1000, year.abs() % 1000)),
        "CC" => Number(year.signum() * ((year.abs() - 1) / 100 + 1), 2),
        "AD" | "BC" => Name(if year > 0 { "Ad" } else { "Bc" }, 0),
        "A.D." | "B.C." => Name(if year > 0 { "A.d." } else { "B.c." }, 0),
        "Q" => Number((date.month + 2) / 3, 1),
        "MM" => Number(date.month, 2),
        "MONTH" => Name(month_name, 9),
        "MON" => Name(&month_name[..3], 0),
        "DAY" => Name(weekday_name, 9),
        "DY" => Name(&weekday_name[..3], 0),
        "DDD" => Number(date.get_day_of_year(), 3),
        "IDDD" => Number((date.get_iso_week().1 - 1) * 7 + date.get_iso_weekday(), 3),
        "DD" => Number(date.day, 2),
        "D" => Number(date.get_weekday() + 1, 1),
        "ID" => Number(date.get_iso_weekday(), 1),
        "WW" => Number((date.get_day_of_year() + 6) / 7, 2),
        "IW" => Number(date.get_iso_week().1, 2),
        "W" => Number((date.day + 6) / 7, 1),
        "J" => Number(date.to_days() + EPOCH_JULIAN_DAY, 1),
        _ => return None,
    })
}

/// An empty template gives null.
fn expand_template(
    template: &str,
    get_item: impl Fn(&str, LetterCase) -> Option<Item>,
) -> SqlResult<Option<String>> {
    let mut output = String::new();
    let mut tokens = split_template(template, PATTERNS)?.into_iter().peekable();
    let (mut is_fill_mode, mut is_translated) = (false, false);
    while let Some(token) = tokens.next() {
        match token {
            Token::Literal(character) => output.push(character),
            Token::Pattern { name: "FX", .. } => {}
            Token::Pattern { name: prefix @ ("FM" | "TM"), .. } => {
                (is_fill_mode, is_translated) = (prefix == "FM", prefix == "TM");
                continue;
            }
            Token::Pattern { name: "TH", case } => output += &case.apply("Th"),
            Token::Pattern { name, case } => {
                let item = get_item(name, case).ok_or_else(|| {
                    SqlError::unsupported(format_args!("pattern {name} in \"{template}\""))
                })?;
                let suffix =
                    tokens.next_if(|token| matches!(token, Token::Pattern { name: "TH", .. }));
                output += &match item {
                    Number(value, _) if is_fill_mode => value.to_string(),
                    Number(value, width) => format!("{value:00$}", width + usize::from(value < 0)),
                    Name(text, _) if is_fill_mode || is_translated => case.apply(text),
                    Name(text, width) => format!("{:width$}", case.apply(text)),
                    Verbatim(ref text) if is_fill_mode && name == "OF" => {
                        format!(
                            "{}{}",
                            &text[..1],
                            text[1..].strip_prefix('0').unwrap_or(&text[1..])
                        )
                    }
                    Verbatim(ref text) => text.clone(),
                };
                if let (Number(value, _), Some(Token::Pattern { case, .. })) = (item, suffix) {
                    output += &case.apply(get_ordinal_suffix(value));
                }
            }
        }
        (is_fill_mode, is_translated) = (false, false);
    }
    Ok((!template.is_empty()).then_some(output))
}

fn get_ordinal_suffix(value: i64) -> &'static str {
    match (value.abs() / 10 % 10, value.abs() % 10) {
        (1, _) | (_, 0 | 4..) => "Th",
        (_, 1) => "St",
        (_, 2) => "Nd",
        _ => "Rd",
    }
}
