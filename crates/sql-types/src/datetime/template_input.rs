//! `to_timestamp` and `to_date`: input that follows a template.

use super::calendar::{CivilDate, MONTH_NAMES, WEEKDAY_NAMES, get_year_start};
use super::input::expand_short_year;
use super::template::PATTERNS;
use super::{Date, MICROS_PER_SECOND, TimeZone, Timestamp, combine_time, create_field_error};
use crate::codec::text::{is_space, split_sign, split_while};
use crate::text::template::{Token, split_template};
use crate::{SqlError, SqlResult};

pub(super) fn parse_date(input: &str, template: &str) -> SqlResult<Date> {
    let fields = Fields::parse(input, template)?;
    fields
        .get_time()
        .and(fields.get_days())
        .ok_or_else(|| create_field_error(input))
        .and_then(Date::new)
}

pub(super) fn parse_timestamptz(
    input: &str,
    template: &str,
    session_zone: &TimeZone,
) -> SqlResult<Timestamp> {
    let fields = Fields::parse(input, template)?;
    let (days, micros) =
        fields.get_days().zip(fields.get_time()).ok_or_else(|| create_field_error(input))?;
    let local = Timestamp::from_parts(days, micros)?;
    match fields.offset_sign {
        0 => session_zone.convert_to_utc(local),
        _ if fields.offset_hour > 15 || fields.offset_minute > 59 => Err(sql_error!(
            INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            "time zone displacement out of range: \"{input}\""
        )),
        sign => TimeZone::from_offset(sign * (fields.offset_hour * 60 + fields.offset_minute) * 60)
            .convert_to_utc(local),
    }
}

/// As in PostgreSQL, zero means that a field is absent.
#[derive(Default)]
struct Fields {
    year: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    hour: i64,
    minute: i64,
    second: i64,
    micros: i64,
    is_afternoon: bool,
    has_twelve_hour_clock: bool,
    offset_sign: i64,
    offset_hour: i64,
    offset_minute: i64,
}

fn create_value_error(text: &str, pattern: &str) -> SqlError {
    sql_error!(INVALID_DATETIME_FORMAT, "invalid value \"{text}\" for \"{pattern}\"")
}

fn is_separator(character: char) -> bool {
    is_space(character) || character.is_ascii_punctuation()
}

fn is_numeric_pattern(token: &Token) -> bool {
    match token {
        Token::Pattern { name, .. } => {
            !["MONTH", "MON", "DAY", "DY", "AM", "PM", "TZH"].contains(name)
        }
        Token::Literal(character) => character.is_ascii_digit(),
    }
}

impl Fields {
    fn parse(input: &str, template: &str) -> SqlResult<Self> {
        let mut fields = Self::default();
        let tokens = split_template(template, PATTERNS)?;
        let mut rest = input.trim_start_matches(is_space);
        // Spaces that were skipped after a field stand in for literal text of the template. The
        // count is negative if the input lacks separators.
        let mut skipped_spaces: isize = 0;
        for (index, token) in tokens.iter().enumerate() {
            match *token {
                _ if rest.is_empty() => break,
                Token::Pattern { name: "FM", .. } => {}
                Token::Pattern { name, .. } => {
                    let is_fixed_width = tokens.get(index + 1).is_some_and(is_numeric_pattern);
                    let mut text = rest.trim_start_matches(is_space);
                    skipped_spaces += (rest.len() - text.len()) as isize;
                    // A minus that was skipped as a surplus separator is the sign of the offset.
                    let preceding_text = &input[..input.len() - text.len()];
                    if name == "TZH"
                        && skipped_spaces > 0
                        && !text.starts_with(['+', '-'])
                        && let Some(before_sign) = preceding_text.strip_suffix('-')
                    {
                        text = &input[before_sign.len()..];
                    }
                    let after_field = fields.read_field(name, text, is_fixed_width)?;
                    rest = after_field.trim_start_matches(is_space);
                    skipped_spaces = (after_field.len() - rest.len()) as isize;
                }
                Token::Literal(character) if is_separator(character) => {
                    let is_before_offset =
                        matches!(tokens.get(index + 1), Some(Token::Pattern { name: "OF", .. }));
                    if !(is_before_offset && rest.starts_with(['+', '-'])) {
                        match rest.strip_prefix(is_separator) {
                            Some(after_separator) => rest = after_separator,
                            None => skipped_spaces -= 1,
                        }
                    }
                }
                Token::Literal(_) if skipped_spaces > 0 => skipped_spaces -= 1,
                Token::Literal(_) => rest = &rest[rest.ceil_char_boundary(1)..],
            }
        }
        if fields.day_of_year != 0 && fields.year == 0 && fields.month.min(fields.day) <= 1 {
            return Err(sql_error!(
                INVALID_DATETIME_FORMAT,
                "cannot calculate day of year without year information"
            ));
        }
        if fields.has_twelve_hour_clock && !(1..=12).contains(&fields.hour) {
            let hour = fields.hour;
            return Err(sql_error!(
                INVALID_DATETIME_FORMAT,
                "hour \"{hour}\" is invalid for the 12-hour clock"
            ));
        }
        Ok(fields)
    }

    /// Reads the field of the pattern `name`, and returns the remaining text.
    fn read_field<'a>(
        &mut self,
        name: &str,
        text: &'a str,
        is_fixed_width: bool,
    ) -> SqlResult<&'a str> {
        let read_name = |names: &[&str], length: usize| {
            let strip_name = |(index, candidate): (usize, &&str)| {
                let candidate = &candidate[..length.min(candidate.len())];
                let (prefix, rest) = text.split_at_checked(candidate.len())?;
                prefix.eq_ignore_ascii_case(candidate).then_some((index as i64 + 1, rest))
            };
            names
                .iter()
                .enumerate()
                .find_map(strip_name)
                .ok_or_else(|| create_value_error(text, name))
        };
        let read_number = |width| read_number(text, name, is_fixed_width.then_some(width));
        self.has_twelve_hour_clock |= matches!(name, "HH" | "HH12" | "AM" | "PM");
        let (slot, (value, rest)) = match name {
            "YYYY" => (&mut self.year, read_number(4)?),
            "YY" => match read_number(2)? {
                (year, rest) if text.len() - rest.len() <= 2 => {
                    (&mut self.year, (expand_short_year(year), rest))
                }
                (_, rest) if text.len() - rest.len() == 3 => {
                    return Err(SqlError::unsupported("three digits for YY"));
                }
                number => (&mut self.year, number),
            },
            "MM" => (&mut self.month, read_number(2)?),
            "MONTH" => (&mut self.month, read_name(&MONTH_NAMES, usize::MAX)?),
            "MON" => (&mut self.month, read_name(&MONTH_NAMES, 3)?),
            "DD" => (&mut self.day, read_number(2)?),
            "DDD" => (&mut self.day_of_year, read_number(3)?),
            "HH24" | "HH12" | "HH" => (&mut self.hour, read_number(2)?),
            "MI" => (&mut self.minute, read_number(2)?),
            "SS" => (&mut self.second, read_number(2)?),
            "MS" | "US" => {
                let width = if name == "MS" { 3 } else { 6 };
                let (value, rest) = read_number(width)?;
                let digit_count = (text.len() - rest.len()).min(width);
                (&mut self.micros, (value * 10i64.pow(6 - digit_count as u32), rest))
            }
            "DAY" => return Ok(read_name(&WEEKDAY_NAMES, usize::MAX)?.1),
            "DY" => return Ok(read_name(&WEEKDAY_NAMES, 3)?.1),
            "AM" | "PM" => {
                let (position, rest) = read_name(&["AM", "PM"], 2)?;
                self.is_afternoon = position == 2;
                return Ok(rest);
            }
            "TZH" | "OF" => {
                let (is_negative, text) = split_sign(text);
                self.offset_sign = if is_negative { -1 } else { 1 };
                let rest;
                (self.offset_hour, rest) = self::read_number(
                    text.trim_start_matches(is_space),
                    name,
                    is_fixed_width.then_some(2),
                )?;
                match rest.strip_prefix(':').filter(|_| name == "OF") {
                    Some(minutes) => return self.read_field("TZM", minutes, is_fixed_width),
                    None => return Ok(rest),
                }
            }
            "TZM" if self.offset_sign != 0 => (&mut self.offset_minute, read_number(2)?),
            _ => return Err(SqlError::unsupported(format_args!("input pattern {name}"))),
        };
        if ![0, value].contains(slot) {
            return Err(sql_error!(INVALID_DATETIME_FORMAT, "conflicting values for \"{name}\""));
        }
        *slot = value;
        Ok(rest)
    }

    fn get_days(&self) -> Option<i64> {
        let (mut month, mut day) = (self.month.max(1), self.day.max(1));
        // As in PostgreSQL, `day_of_year` replaces each of the two fields that is absent or 1.
        if self.day_of_year != 0 && (month == 1 || day == 1) {
            let days = get_year_start(self.year) + self.day_of_year - 1;
            if days >= get_year_start(self.year + 1) {
                return None;
            }
            let date = CivilDate::from_days(days);
            month = if month == 1 { date.month } else { month };
            day = if day == 1 { date.day } else { day };
        }
        CivilDate::new(self.year, month, day).map(CivilDate::to_days)
    }

    fn get_time(&self) -> Option<i64> {
        let afternoon_hours = 12 * i64::from(self.is_afternoon);
        let hour =
            if self.has_twelve_hour_clock { self.hour % 12 + afternoon_hours } else { self.hour };
        let is_valid = hour < 24 && self.second < 60 && self.micros < MICROS_PER_SECOND;
        combine_time(hour, self.minute, self.second * MICROS_PER_SECOND + self.micros)
            .filter(|_| is_valid)
    }
}

/// Reads exactly `width` digits, or as many as there are.
fn read_number<'a>(
    text: &'a str,
    pattern: &str,
    width: Option<usize>,
) -> SqlResult<(i64, &'a str)> {
    if text.starts_with(['+', '-']) {
        return Err(SqlError::unsupported(format_args!("a signed value for {pattern}")));
    }
    let digit_count = split_while(text, |c| c.is_ascii_digit()).0.len();
    let length = width.unwrap_or(digit_count);
    if length == 0 || length > digit_count {
        return Err(create_value_error(text, pattern));
    }
    let (digits, rest) = text.split_at(length);
    let value: i32 = digits.parse().map_err(|_| create_field_error(text))?;
    Ok((value.into(), rest))
}
