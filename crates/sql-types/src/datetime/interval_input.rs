//! Text input of intervals: PostgreSQL's own format, the SQL standard's, and ISO 8601 durations.

use super::field::Field;
use super::input::parse_fraction_micros;
use super::interval::{DAYS_PER_MONTH, create_infinity_error};
use super::{Interval, MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, MICROS_PER_SECOND};
use crate::codec::text::{is_space, split_sign, split_while, trim_spaces};
use crate::{SqlError, SqlResult, Type};

enum Failure {
    Syntax,
    Overflow,
}

/// Returns whether the date or the time of an ISO 8601 duration is in its alternative format.
fn has_no_unit(part: &str) -> bool {
    part.contains(|c: char| c.is_ascii_digit())
        && part.chars().all(|c| c.is_ascii_digit() || matches!(c, '-' | '.'))
}

pub(crate) fn parse_interval(input: &str) -> SqlResult<Interval> {
    if split_sign(trim_spaces(input)).1.eq_ignore_ascii_case("infinity") {
        return Err(create_infinity_error());
    }
    let mut sum = Sum::default();
    let result = match input.strip_prefix('P') {
        Some(duration) if duration.contains(':') || duration.split('T').any(has_no_unit) => {
            return Err(SqlError::unsupported("the alternative format of ISO 8601 durations"));
        }
        Some(duration) => sum.add_iso_duration(duration),
        None => sum.add_fields(input),
    };
    match result {
        Ok(()) => Interval::new(sum.years * 12 + sum.months, sum.days, sum.micros),
        Err(Failure::Syntax) => Err(SqlError::invalid_input(Type::Interval, input)),
        Err(Failure::Overflow) => Err(sql_error!(
            INTERVAL_FIELD_OVERFLOW,
            "interval field value out of range: \"{input}\""
        )),
    }
}

#[derive(Default)]
struct Sum {
    years: i128,
    months: i128,
    days: i128,
    micros: i128,
    used_units: Vec<Field>,
}

impl Sum {
    /// Reads the tokens from right to left, because a unit follows its quantity.
    fn add_fields(&mut self, input: &str) -> Result<(), Failure> {
        let mut tokens = split_tokens(input)?;
        let is_negated = tokens.pop_if(|token| token.eq_ignore_ascii_case("ago")).is_some();
        // A quantity without a unit counts seconds at the end, and days before a time or hours.
        let (mut unit, mut is_unit_pending) = (Field::Second, false);
        for token in tokens.iter().rev() {
            let (is_negative, unsigned) = split_sign(token);
            let sign = if is_negative { -1 } else { 1 };
            if token.starts_with(|c: char| c.is_ascii_alphabetic()) {
                unit =
                    Field::find_unit(token).filter(|_| !is_unit_pending).ok_or(Failure::Syntax)?;
                is_unit_pending = true;
                continue;
            } else if token.contains(':') {
                self.add_time(sign, unsigned)?;
                unit = Field::Day;
            } else if let Some((years, months)) = unsigned.split_once('-') {
                let leading_digits = split_while(months, |c| c.is_ascii_digit()).0;
                if parse_integer(leading_digits)? >= 12 {
                    return Err(Failure::Overflow);
                }
                let months = parse_integer(months)?;
                unit = Field::Month;
                self.mark_used(unit)?;
                self.months += sign * (parse_integer(years)? * 12 + months);
            } else {
                self.mark_used(unit)?;
                self.add_quantity(token, unit)?;
                unit = if unit == Field::Hour { Field::Day } else { unit };
            }
            is_unit_pending = false;
        }
        if is_unit_pending || self.used_units.is_empty() {
            return Err(Failure::Syntax);
        }
        if is_negated {
            for part in [&mut self.years, &mut self.months, &mut self.days, &mut self.micros] {
                *part = -*part;
            }
        }
        self.check_range()
    }

    fn mark_used(&mut self, unit: Field) -> Result<(), Failure> {
        if self.used_units.contains(&unit) {
            return Err(Failure::Syntax);
        }
        self.used_units.push(unit);
        Ok(())
    }

    fn add_time(&mut self, sign: i128, token: &str) -> Result<(), Failure> {
        use Field::*;
        let (clock, fraction) = token.split_at(token.find('.').unwrap_or(token.len()));
        let parts = clock.split(':').map(parse_integer).collect::<Result<Vec<_>, _>>()?;
        let (hours, minutes, seconds) = match parts[..] {
            [hours, minutes, seconds] => (hours, minutes, seconds),
            [hours, minutes] if fraction.is_empty() => (hours, minutes, 0),
            [minutes, seconds] => (0, minutes, seconds),
            _ => return Err(Failure::Syntax),
        };
        if minutes > 59 || seconds > 60 {
            return Err(Failure::Overflow);
        }
        let fraction_micros = parse_fraction_micros(fraction).ok_or(Failure::Syntax)?;
        let seconds = hours * 3600 + minutes * 60 + seconds;
        self.micros +=
            sign * (seconds * i128::from(MICROS_PER_SECOND) + i128::from(fraction_micros));
        [Hour, Minute, Second, Millisecond, Microsecond]
            .into_iter()
            .try_for_each(|unit| self.mark_used(unit))
    }

    /// Adds a signed decimal number of `unit`. Its fraction spills into the smaller parts.
    fn add_quantity(&mut self, token: &str, unit: Field) -> Result<(), Failure> {
        let (is_negative, unsigned) = split_sign(token);
        let (whole, fraction) = unsigned.split_at(unsigned.find('.').unwrap_or(unsigned.len()));
        let sign = if is_negative { -1 } else { 1 };
        let whole = i128::from(sign) * parse_integer(whole)?;
        let fraction =
            f64::from(sign) * format!("0{fraction}").parse::<f64>().map_err(|_| Failure::Syntax)?;
        match unit {
            Field::Microsecond => self.add_micros(whole, fraction, 1),
            Field::Millisecond => self.add_micros(whole, fraction, 1000),
            Field::Second => self.add_micros(whole, fraction, MICROS_PER_SECOND),
            Field::Minute => self.add_micros(whole, fraction, MICROS_PER_MINUTE),
            Field::Hour => self.add_micros(whole, fraction, MICROS_PER_HOUR),
            Field::Day => self.add_days(whole, fraction),
            Field::Week => self.add_days(whole * 7, fraction * 7.0),
            Field::Month => {
                self.months += whole;
                self.add_days(0, fraction * DAYS_PER_MONTH as f64);
            }
            Field::Year | Field::Decade | Field::Century | Field::Millennium => {
                let year_count = unit.count_years();
                self.years += whole * i128::from(year_count);
                self.months += (fraction * year_count as f64 * 12.0).round_ties_even() as i128;
            }
            _ => return Err(Failure::Syntax),
        }
        self.check_range()
    }

    fn add_days(&mut self, whole: i128, fraction: f64) {
        self.days += whole + fraction as i128;
        self.add_micros(0, fraction.fract(), MICROS_PER_DAY);
    }

    fn add_micros(&mut self, whole: i128, fraction: f64, unit_micros: i64) {
        let micros = fraction * unit_micros as f64;
        let rounded = micros.trunc() + micros.fract().round_ties_even();
        self.micros += whole * i128::from(unit_micros) + rounded as i128;
    }

    fn check_range(&self) -> Result<(), Failure> {
        let fits =
            [self.years, self.months, self.days].iter().all(|part| i32::try_from(*part).is_ok())
                && i64::try_from(self.micros).is_ok();
        if fits { Ok(()) } else { Err(Failure::Overflow) }
    }

    fn add_iso_duration(&mut self, duration: &str) -> Result<(), Failure> {
        use Field::*;
        let (date, time) = duration.split_once('T').unwrap_or((duration, ""));
        let date_units = [('Y', Year), ('M', Month), ('W', Week), ('D', Day)];
        let time_units = [('H', Hour), ('M', Minute), ('S', Second)];
        for (part, units) in [(date, &date_units[..]), (time, &time_units)] {
            for quantity in part.split_inclusive(|c: char| c.is_ascii_alphabetic()) {
                let split_unit =
                    |(letter, unit): &(char, Field)| Some((quantity.strip_suffix(*letter)?, *unit));
                let (number, unit) = units.iter().find_map(split_unit).ok_or(Failure::Syntax)?;
                if !number.contains(|c: char| c.is_ascii_digit()) {
                    return Err(Failure::Syntax);
                }
                self.add_quantity(number, unit)?;
            }
        }
        if duration.is_empty() { Err(Failure::Syntax) } else { Ok(()) }
    }
}

/// Splits into words and signed numbers, and drops other punctuation.
fn split_tokens(mut text: &str) -> Result<Vec<String>, Failure> {
    let mut tokens = Vec::new();
    loop {
        text = text.trim_start_matches(|c: char| {
            is_space(c) || c.is_ascii_punctuation() && !"+-.".contains(c)
        });
        if text.is_empty() {
            return Ok(tokens);
        }
        let (is_negative, unsigned) = split_sign(text);
        let token;
        (token, text) = match unsigned.trim_start_matches(is_space) {
            word if word.len() == text.len()
                && word.starts_with(|c: char| c.is_ascii_alphabetic()) =>
            {
                split_while(word, |c| c.is_ascii_alphabetic())
            }
            number if number.starts_with(|c: char| c.is_ascii_digit() || c == '.') => {
                split_while(number, |c| matches!(c, '0'..='9' | '.' | ':' | '-'))
            }
            _ => return Err(Failure::Syntax),
        };
        tokens.push(if is_negative { format!("-{token}") } else { token.to_owned() });
    }
}

/// An empty string is zero.
fn parse_integer(digits: &str) -> Result<i128, Failure> {
    if !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Failure::Syntax);
    }
    format!("0{digits}").parse::<i64>().map(i128::from).map_err(|_| Failure::Overflow)
}
