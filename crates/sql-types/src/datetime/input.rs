//! Text input of dates, times and timestamps, under `DateStyle = ISO, MDY`.

use super::calendar::{CivilDate, MONTH_NAMES, WEEKDAY_NAMES, get_year_start};
use super::{Date, MICROS_PER_SECOND, TimeZone, Timestamp, combine_time, create_field_error};
use crate::codec::text::{is_space, split_sign, split_while};
use crate::{SqlError, SqlResult, TimeContext, Type};

pub(crate) fn parse_date(input: &str, context: &dyn TimeContext) -> SqlResult<Date> {
    let fields = Fields::parse(input, Type::Date, context)?;
    match fields.instant {
        Some(instant) => Ok(instant.get_date()),
        None => Date::new(fields.get_days()?),
    }
}

pub(crate) fn parse_time(input: &str, context: &dyn TimeContext) -> SqlResult<i64> {
    let fields = Fields::parse(input, Type::Time, context)?;
    if fields.instant.is_some() || fields.time.is_none() {
        return Err(fields.create_syntax_error());
    }
    if fields.year.or(fields.month).is_some() {
        fields.get_days()?;
    }
    fields.get_time()
}

pub(crate) fn parse_timestamp(input: &str, context: &dyn TimeContext) -> SqlResult<Timestamp> {
    Fields::parse(input, Type::Timestamp, context)?.get_timestamp(TimeZone::default)
}

pub(crate) fn parse_timestamptz(input: &str, context: &dyn TimeContext) -> SqlResult<Timestamp> {
    let fields = Fields::parse(input, Type::Timestamptz, context)?;
    fields.get_timestamp(|| fields.time_zone.clone().unwrap_or_else(|| context.get_time_zone()))
}

/// The parts of the input, which may come in almost any order.
struct Fields<'a> {
    input: &'a str,
    data_type: Type,
    context: &'a dyn TimeContext,
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    has_short_year: bool,
    has_month_name: bool,
    is_before_christ: bool,
    /// Hour, minute and the microseconds of the minute.
    time: Option<(i64, i64, i64)>,
    is_afternoon: Option<bool>,
    time_zone: Option<TimeZone>,
    /// `epoch` or an infinity, which do not depend on a time zone.
    instant: Option<Timestamp>,
}

impl<'a> Fields<'a> {
    fn parse(input: &'a str, data_type: Type, context: &'a dyn TimeContext) -> SqlResult<Self> {
        let mut fields = Self {
            input,
            data_type,
            context,
            year: None,
            month: None,
            day: None,
            day_of_year: None,
            has_short_year: false,
            has_month_name: false,
            is_before_christ: false,
            time: None,
            is_afternoon: None,
            time_zone: None,
            instant: None,
        };
        let is_separator = |c: char| is_space(c) || c.is_ascii_punctuation() && !"+-.".contains(c);
        let mut rest = input.trim_start_matches(is_separator);
        while !rest.is_empty() {
            rest = fields.read_field(rest)?.trim_start_matches(is_separator);
        }
        let has_parts = fields.year.or(fields.month).is_some() || fields.time.is_some();
        if fields.instant.is_some() && (has_parts || fields.time_zone.is_some()) {
            return Err(fields.create_syntax_error());
        }
        Ok(fields)
    }

    fn create_syntax_error(&self) -> SqlError {
        SqlError::invalid_input(self.data_type, self.input)
    }

    fn parse_integer(&self, digits: &str) -> SqlResult<i64> {
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(self.create_syntax_error());
        }
        digits.parse::<i32>().map(i64::from).map_err(|_| create_field_error(self.input))
    }

    /// Consumes the first field of `text`, and returns the remainder.
    fn read_field(&mut self, text: &'a str) -> SqlResult<&'a str> {
        let (digits, after_digits) = split_while(text, |c| c.is_ascii_digit());
        let mut next_characters = after_digits.chars();
        let (field, rest);
        match (digits.is_empty(), next_characters.next()) {
            (true, Some('+' | '-')) => return self.read_signed_field(text),
            (true, Some('a'..='z' | 'A'..='Z')) => return self.read_word(text),
            (true, _) => return Err(self.create_syntax_error()),
            (false, Some(':')) => {
                (field, rest) = split_while(text, |c| matches!(c, '0'..='9' | ':' | '.'));
                self.read_time(field)?;
                self.get_time()?;
            }
            (false, Some('-')) if self.has_date() || self.is_compact_time(digits) => {
                (field, rest) = (digits, after_digits);
                self.read_number(field)?;
            }
            (false, Some(delimiter @ ('-' | '/' | '.'))) => {
                let has_letters = next_characters.next().is_some_and(|c| c.is_ascii_alphabetic());
                (field, rest) = split_while(text, |c| {
                    c.is_ascii_digit() || c == delimiter || has_letters && c.is_ascii_alphabetic()
                });
                if field.matches(delimiter).count() == 1 && delimiter == '.' && digits.len() > 4 {
                    self.read_number(field)?;
                } else {
                    self.read_date(field)?;
                }
            }
            (false, _) => {
                (field, rest) = (digits, after_digits);
                self.read_number(field)?;
            }
        }
        Ok(rest)
    }

    fn has_date(&self) -> bool {
        self.year.is_some() && (self.month.and(self.day).is_some() || self.day_of_year.is_some())
    }

    fn is_compact_time(&self, digits: &str) -> bool {
        self.data_type == Type::Time && matches!(digits.len(), 4 | 6) && !self.input.contains(':')
    }

    fn read_date(&mut self, field: &str) -> SqlResult<()> {
        let parts = || field.split(['-', '/', '.']).filter(|part| !part.is_empty());
        let is_name = |part: &&str| part.starts_with(|c: char| c.is_ascii_alphabetic());
        for name in parts().filter(is_name) {
            self.set_month_name(find_month(name).ok_or_else(|| self.create_syntax_error())?)?;
        }
        parts()
            .filter(|part| !is_name(part))
            .try_for_each(|digits| self.read_date_number(digits))?;
        if self.has_date() { Ok(()) } else { Err(self.create_syntax_error()) }
    }

    /// Assigns a number to the year, month or day, depending on which are still missing.
    fn read_date_number(&mut self, digits: &str) -> SqlResult<()> {
        let value = self.parse_integer(digits)?;
        let is_long = digits.len() >= 3;
        let slot = match (self.year, self.month, self.day) {
            _ if self.has_date() => return Err(self.create_syntax_error()),
            (Some(_), None, None) if digits.len() == 3 && (1..=366).contains(&value) => {
                &mut self.day_of_year
            }
            (None, None, None) if is_long => &mut self.year,
            (None, Some(_), None) if is_long && self.has_month_name => &mut self.year,
            (_, None, _) => &mut self.month,
            (_, Some(_), None) => &mut self.day,
            (_, Some(_), Some(_)) => {
                self.has_short_year = !is_long;
                &mut self.year
            }
        };
        *slot = Some(value);
        Ok(())
    }

    fn set_month_name(&mut self, month: i64) -> SqlResult<()> {
        match self.month.replace(month) {
            None => {}
            // The number before the name was the day, as in "5 Jan 2024".
            Some(day @ 1..=31) if !self.has_month_name && self.day.is_none() => {
                self.day = Some(day)
            }
            Some(_) => return Err(self.create_syntax_error()),
        }
        self.has_month_name = true;
        Ok(())
    }

    /// Reads a number that is one part of a date, or a whole date or time without separators.
    fn read_number(&mut self, field: &str) -> SqlResult<()> {
        let (digits, fraction) = field.split_at(field.find('.').unwrap_or(field.len()));
        let length = digits.len();
        if self.has_date() || self.is_compact_time(digits) {
            if !matches!(length, 4 | 6) {
                return Err(self.create_syntax_error());
            }
            let second = if length == 6 { &digits[4..] } else { "0" };
            self.read_time(&format!("{}:{}:{second}{fraction}", &digits[..2], &digits[2..4]))
        } else if !fraction.is_empty() || length >= 6 && self.year.or(self.month).is_some() {
            Err(self.create_syntax_error())
        } else if length >= 6 {
            self.year = Some(self.parse_integer(&digits[..length - 4])?);
            self.month = Some(self.parse_integer(&digits[length - 4..length - 2])?);
            self.day = Some(self.parse_integer(&digits[length - 2..])?);
            self.has_short_year = length == 6;
            Ok(())
        } else {
            self.read_date_number(digits)
        }
    }

    fn read_time(&mut self, field: &str) -> SqlResult<()> {
        let (clock, fraction) = field.split_at(field.find('.').unwrap_or(field.len()));
        let mut parts = [None; 3];
        for (index, digits) in clock.split(':').enumerate() {
            let value = if digits.is_empty() { 0 } else { self.parse_integer(digits)? };
            *parts.get_mut(index).ok_or_else(|| self.create_syntax_error())? = Some(value);
        }
        let (hour, minute, second) = match parts {
            [Some(hour), Some(minute), Some(second)] => (hour, minute, second),
            [Some(hour), Some(minute), None] if fraction.is_empty() => (hour, minute, 0),
            [Some(minute), Some(second), None] => (0, minute, second),
            _ => return Err(self.create_syntax_error()),
        };
        let micros = parse_fraction_micros(fraction).ok_or_else(|| self.create_syntax_error())?;
        if second > 60 {
            return Err(create_field_error(self.input));
        }
        match self.time.replace((hour, minute, second * MICROS_PER_SECOND + micros)) {
            Some(_) => Err(self.create_syntax_error()),
            None => Ok(()),
        }
    }

    fn read_signed_field(&mut self, text: &'a str) -> SqlResult<&'a str> {
        let (is_negative, text) = split_sign(text);
        let text = text.trim_start_matches(is_space);
        let (word, rest) = split_while(text, |c| c.is_ascii_alphabetic());
        if word.eq_ignore_ascii_case("infinity") {
            self.instant =
                Some(if is_negative { Timestamp::NEGATIVE_INFINITY } else { Timestamp::INFINITY });
            return Ok(rest);
        }
        let (field, rest) = split_while(text, |c| c.is_ascii_digit() || c == ':');
        let mut parts = field.split(':').map(|digits| self.parse_integer(digits));
        let mut read_part = || parts.next().unwrap_or(Ok(0));
        let (mut hour, mut minute, second) = (read_part()?, read_part()?, read_part()?);
        if field.len() > 2 && !field.contains(':') && !rest.starts_with('-') {
            (hour, minute) = (hour / 100, hour % 100);
        }
        if hour > 15 || minute > 59 || second > 59 {
            let input = self.input;
            return Err(sql_error!(
                INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                "time zone displacement out of range: \"{input}\""
            ));
        }
        let offset = hour * 3600 + minute * 60 + second;
        self.set_time_zone(TimeZone::from_offset(if is_negative { -offset } else { offset }))?;
        Ok(rest)
    }

    fn set_time_zone(&mut self, time_zone: TimeZone) -> SqlResult<()> {
        self.time_zone.replace(time_zone).map_or(Ok(()), |_| Err(self.create_syntax_error()))
    }

    fn read_word(&mut self, text: &'a str) -> SqlResult<&'a str> {
        let (word, rest) = split_while(text, |c| c.is_ascii_alphabetic());
        let is_compound = rest.starts_with(['-', '/', '.', '_']);
        if !is_compound && self.read_keyword(word, rest)? {
            return Ok(rest);
        }
        let (field, rest) =
            split_while(text, |c| c.is_ascii_alphanumeric() || "+-/_.:".contains(c));
        if find_month(word).is_some() {
            return self.read_date(field).map(|()| rest);
        }
        match TimeZone::find(field)? {
            _ if field.contains('/')
                && self.data_type != Type::Time
                && self.month.and(self.day).or(self.day_of_year).is_none()
                && rest.is_empty() =>
            {
                Err(self.create_syntax_error())
            }
            Some(time_zone) => self.set_time_zone(time_zone).map(|()| rest),
            None if field != word && self.month.and(self.day).or(self.day_of_year).is_some() => {
                Err(sql_error!(INVALID_PARAMETER_VALUE, "time zone \"{field}\" not recognized"))
            }
            None => Err(self.create_syntax_error()),
        }
    }

    /// Returns whether `word` is a keyword.
    fn read_keyword(&mut self, word: &str, rest: &str) -> SqlResult<bool> {
        let is = |keyword: &str| word.eq_ignore_ascii_case(keyword);
        let is_before_digit = rest.starts_with(|c: char| c.is_ascii_digit());
        let relative_day = ["yesterday", "today", "tomorrow"].into_iter().position(is);
        if is("t") && is_before_digit && (self.has_date() || self.data_type == Type::Time) {
            // The separator of ISO 8601.
        } else if let Some(month) = find_month(word) {
            self.set_month_name(month)?;
        } else if is("am") || is("pm") {
            self.is_afternoon = Some(is("pm"));
        } else if is("bc") || is("ad") {
            self.is_before_christ = is("bc");
        } else if is("epoch") || is("infinity") {
            self.instant = Some(if is("epoch") {
                Timestamp::from_unix_micros(0)
            } else {
                Timestamp::INFINITY
            });
        } else if is("allballs") {
            self.read_time("00:00")?;
            self.set_time_zone(TimeZone::default())?;
        } else if is("now") || relative_day.is_some() {
            self.read_current_time(relative_day.map(|index| index as i64 - 1))?;
        } else if is("j") && is_before_digit {
            return Err(SqlError::unsupported("input of a Julian day"));
        } else {
            let is_weekday = WEEKDAY_NAMES.iter().any(|name| is(name) || is(&name[..3]));
            return Ok(
                is_weekday || ["at", "on", "tues", "weds", "thur", "thurs"].into_iter().any(is)
            );
        }
        Ok(true)
    }

    /// Sets the date to `day_offset` days from today, or sets all fields to now.
    fn read_current_time(&mut self, day_offset: Option<i64>) -> SqlResult<()> {
        if self.year.or(self.month).is_some() || day_offset.is_none() && self.time.is_some() {
            return Err(self.create_syntax_error());
        }
        let now = self.context.get_time_zone().localize(self.context.get_transaction_time());
        let date = CivilDate::from_days(now.local.get_days() + day_offset.unwrap_or(0));
        (self.year, self.month, self.day) = (Some(date.year), Some(date.month), Some(date.day));
        if day_offset.is_none() {
            self.time = Some(super::split_time(now.local.get_time()));
            self.set_time_zone(TimeZone::from_offset(now.offset.unwrap_or(0)))?;
        }
        Ok(())
    }

    fn get_days(&self) -> SqlResult<i64> {
        let create_error = || create_field_error(self.input);
        let is_outside =
            |field: Option<i64>, max| field.is_some_and(|value| !(1..=max).contains(&value));
        if is_outside(self.month, 12) || is_outside(self.day, 31) {
            return Err(create_error());
        }
        self.get_time()?;
        let year = match self.year.ok_or_else(|| self.create_syntax_error())? {
            0 if self.is_before_christ || !self.has_short_year => return Err(create_error()),
            year if self.is_before_christ => 1 - year,
            year if self.has_short_year => expand_short_year(year),
            year => year,
        };
        match (self.month, self.day, self.day_of_year) {
            (_, _, Some(day_of_year)) => Ok(get_year_start(year) + day_of_year - 1),
            (Some(month), Some(day), _) => {
                CivilDate::new(year, month, day).map(CivilDate::to_days).ok_or_else(create_error)
            }
            _ => Err(self.create_syntax_error()),
        }
    }

    fn get_time(&self) -> SqlResult<i64> {
        let (hour, minute, second_micros) = self.time.unwrap_or_default();
        let hour = match self.is_afternoon {
            Some(_) if hour > 12 => return Err(create_field_error(self.input)),
            Some(is_afternoon) => hour % 12 + 12 * i64::from(is_afternoon),
            None => hour,
        };
        combine_time(hour, minute, second_micros).ok_or_else(|| create_field_error(self.input))
    }

    fn get_timestamp(&self, get_time_zone: impl FnOnce() -> TimeZone) -> SqlResult<Timestamp> {
        match self.instant {
            Some(instant) => Ok(instant),
            None => get_time_zone().convert_parts_to_utc(self.get_days()?, self.get_time()?),
        }
    }
}

/// Maps a two-digit year into 1970 to 2069.
pub(super) fn expand_short_year(year: i64) -> i64 {
    year + if year < 70 { 2000 } else { 1900 }
}

/// Converts an empty string, or a point followed by digits, to microseconds.
pub(super) fn parse_fraction_micros(fraction: &str) -> Option<i64> {
    let seconds: f64 = if fraction.len() <= 1 { 0.0 } else { fraction.parse().ok()? };
    Some((seconds * 1e6).round_ties_even() as i64)
}

fn find_month(word: &str) -> Option<i64> {
    let is = |name: &str| word.eq_ignore_ascii_case(name);
    let index = MONTH_NAMES.iter().position(|name| is(name) || is(&name[..3]));
    index.map(|index| index as i64 + 1).or(is("sept").then_some(9))
}
