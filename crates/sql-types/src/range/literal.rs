//! The text and binary formats of ranges.

use std::iter::Peekable;
use std::str::Chars;

use super::Range;
use crate::codec::binary::{Reader, read_counted_value, write_counted_value};
use crate::codec::text::{is_space, trim_spaces};
use crate::{SqlResult, TimeContext, TimeZone, Type, Value, format_text, parse_text};

const EMPTY_FLAG: u8 = 1;
/// The flags of the upper bound are twice those of the lower one.
const INCLUSIVE_FLAG: u8 = 2;
const INFINITE_FLAG: u8 = 8;

/// Reads up to the next delimiter, which it returns too. An absent bound has no text.
fn read_bound(characters: &mut Peekable<Chars>) -> Option<(Option<String>, char)> {
    let (mut text, mut is_quoted) = (None::<String>, false);
    loop {
        match characters.next()? {
            delimiter @ (',' | ')' | ']') if !is_quoted => return Some((text, delimiter)),
            '\\' => text.get_or_insert_default().push(characters.next()?),
            '"' => {
                let escaped_quote = characters.next_if(|&next| is_quoted && next == '"');
                is_quoted ^= escaped_quote.is_none();
                text.get_or_insert_default().extend(escaped_quote);
            }
            character => text.get_or_insert_default().push(character),
        }
    }
}

/// Returns the text of each bound, and whether it is inclusive.
fn split_bounds(input: &str) -> Option<[(Option<String>, bool); 2]> {
    let mut characters = input.chars().peekable();
    let opening = characters.next_if(|character| matches!(character, '[' | '('))?;
    let (lower, separator) = read_bound(&mut characters)?;
    let (upper, closing) = read_bound(&mut characters)?;
    (separator == ',' && closing != ',' && characters.next().is_none())
        .then_some([(lower, opening == '['), (upper, closing == ']')])
}

impl Range {
    pub(crate) fn parse(
        input: &str,
        data_type: Type,
        context: &dyn TimeContext,
    ) -> SqlResult<Self> {
        if trim_spaces(input).eq_ignore_ascii_case("empty") {
            return Ok(Self { data_type, bounds: None });
        }
        let [lower, upper] = split_bounds(trim_spaces(input)).ok_or_else(|| {
            sql_error!(INVALID_TEXT_REPRESENTATION, "malformed range literal: \"{input}\"")
        })?;
        let subtype = data_type.get_subtype().unwrap_or(Type::Unknown);
        let parse_bound = |(text, is_inclusive): (Option<String>, bool)| {
            let value = text.map_or(Ok(Value::Null), |text| parse_text(&text, subtype, context));
            value.map(|value| (value, is_inclusive))
        };
        Self::new(data_type, parse_bound(lower)?, parse_bound(upper)?)
    }

    pub(crate) fn format(&self, time_zone: &TimeZone) -> String {
        let Some(bounds) = &self.bounds else { return "empty".to_owned() };
        // A space is the only special character in the output of a subtype.
        let [lower, upper] =
            bounds.each_ref().map(|bound| match format_text(&bound.value, time_zone) {
                text if text.contains(is_space) => format!("\"{text}\""),
                text => text,
            });
        let opening = if self.includes_bound(0) { '[' } else { '(' };
        let closing = if self.includes_bound(1) { ']' } else { ')' };
        format!("{opening}{lower},{upper}{closing}")
    }

    pub(crate) fn read_binary(reader: &mut Reader, data_type: Type) -> SqlResult<Self> {
        let [flags] = reader.read_array()?;
        if flags & EMPTY_FLAG != 0 {
            return Ok(Self { data_type, bounds: None });
        }
        let subtype = data_type.get_subtype().unwrap_or(Type::Unknown);
        let mut read_bound = |side: usize| {
            let value = match flags & INFINITE_FLAG << side {
                0 => read_counted_value(reader, subtype)?,
                _ => Value::Null,
            };
            SqlResult::Ok((value, flags & INCLUSIVE_FLAG << side != 0))
        };
        Self::new(data_type, read_bound(0)?, read_bound(1)?)
    }

    pub(crate) fn write_binary(&self, output: &mut Vec<u8>) -> SqlResult<()> {
        let get_flags = |(side, value): (usize, &Value)| match value {
            Value::Null => INFINITE_FLAG << side,
            _ => (u8::from(self.includes_bound(side)) * INCLUSIVE_FLAG) << side,
        };
        let flags = self.list_values().enumerate().map(get_flags);
        output.push(flags.reduce(|lower, upper| lower | upper).unwrap_or(EMPTY_FLAG));
        let subtype = self.data_type.get_subtype().unwrap_or(Type::Unknown);
        let mut values = self.list_values().filter(|value| !value.is_null());
        values.try_for_each(|value| write_counted_value(value, subtype, output))
    }
}
