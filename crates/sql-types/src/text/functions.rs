//! The string functions. Positions and lengths count characters, from 1.

use super::hash::hash_text;
use super::{find_character_offset, get_substring_range, join_strings};
use crate::function::into_rows;
use crate::function::registry::Registry;
use crate::value::{check_element_count, check_value_size};
use crate::{BYTES_PER_STEP, Cost, SqlResult, Value, count_steps, run_with_cost};

fn get_substring(text: &str, start: i64, length: Option<i64>) -> SqlResult<&str> {
    let range = get_substring_range(start, length)?;
    Ok(&text[find_character_offset(text, range.start)..find_character_offset(text, range.end)])
}

/// Splits after `count` characters, or before the last `-count` characters.
fn split_at_count(text: &str, count: i64) -> (&str, &str) {
    let index = if count < 0 { (text.chars().count() as i64 + count).max(0) } else { count };
    text.split_at(find_character_offset(text, index as usize))
}

fn find_position(text: &str, pattern: &str) -> usize {
    text.find(pattern).map_or(0, |offset| text[..offset].chars().count() + 1)
}

fn split_fields<'a>(text: &'a str, delimiter: &str) -> impl Iterator<Item = &'a str> {
    text.splitn(if delimiter.is_empty() { 1 } else { usize::MAX }, delimiter)
}

fn get_field<'a>(text: &'a str, delimiter: &str, position: i64) -> SqlResult<&'a str> {
    let index = match position {
        0 => return Err(sql_error!(INVALID_PARAMETER_VALUE, "field position must not be zero")),
        1.. => Some(position as usize - 1),
        _ => split_fields(text, delimiter).count().checked_sub(-position as usize),
    };
    Ok(index.and_then(|index| split_fields(text, delimiter).nth(index)).unwrap_or(""))
}

/// A null `delimiter` splits into characters.
fn split_to_values(
    text: &str,
    delimiter: Option<&str>,
    null_text: Option<&str>,
) -> SqlResult<Vec<Value>> {
    let mut values = Vec::new();
    let add_field = |field| {
        values.push(if Some(field) == null_text { Value::Null } else { Value::from(field) });
        check_element_count(values.len())?;
        count_steps(1)
    };
    match delimiter {
        _ if text.is_empty() => {}
        Some(delimiter) => split_fields(text, delimiter).try_for_each(add_field)?,
        None => text.split_inclusive(|_| true).try_for_each(add_field)?,
    }
    Ok(values)
}

/// Returns `text` cut to `length` characters, and the padding that extends it to that length.
fn compute_padding<'a>(text: &'a str, length: i64, fill: &str) -> SqlResult<(&'a str, String)> {
    let length = length.max(0) as usize;
    check_value_size(length * 4)?;
    let text = &text[..find_character_offset(text, length)];
    let (padding_length, fill_length) =
        (length - text.chars().count(), fill.chars().count().max(1));
    let last_part = &fill[..find_character_offset(fill, padding_length % fill_length)];
    Ok((text, fill.repeat(padding_length / fill_length) + last_part))
}

fn pad_left(text: &str, length: i64, fill: &str) -> SqlResult<String> {
    run_with_cost(Cost::of_copied_bytes(length.max(0) as usize), || {
        compute_padding(text, length, fill).map(|(text, padding)| padding + text)
    })
}

fn pad_right(text: &str, length: i64, fill: &str) -> SqlResult<String> {
    run_with_cost(Cost::of_copied_bytes(length.max(0) as usize), || {
        compute_padding(text, length, fill).map(|(text, padding)| [text, &padding].concat())
    })
}

fn repeat_text(text: &str, count: i64) -> SqlResult<String> {
    let count = count.max(0) as usize;
    check_value_size(text.len() * count)?;
    let cost = Cost::of_copied_bytes(text.len() * count);
    Ok(run_with_cost(cost, || text.repeat(count)))
}

fn translate_characters(text: &str, from: &str, to: &str) -> SqlResult<String> {
    let mut output = String::new();
    for character in text.chars() {
        count_steps(1 + from.len())?;
        output.extend(match from.chars().position(|candidate| candidate == character) {
            Some(index) => to.chars().nth(index),
            None => Some(character),
        });
    }
    Ok(output)
}

/// Returns the length in bytes of the leading `characters` that are in `set`.
fn measure_run(characters: impl Iterator<Item = char>, set: &str) -> SqlResult<usize> {
    characters.take_while(|&character| set.contains(character)).try_fold(0, |length, character| {
        count_steps(1 + set.len() / BYTES_PER_STEP).map(|()| length + character.len_utf8())
    })
}

fn trim_start<'a>(text: &'a str, set: &str) -> SqlResult<&'a str> {
    Ok(&text[measure_run(text.chars(), set)?..])
}

fn trim_end<'a>(text: &'a str, set: &str) -> SqlResult<&'a str> {
    Ok(&text[..text.len() - measure_run(text.chars().rev(), set)?])
}

fn overlay_text(text: &str, replacement: &str, start: i64, length: i64) -> SqlResult<String> {
    let prefix = get_substring(text, 1, Some(start - 1))?;
    crate::integer::check_range(start + length, crate::Type::Int4)?;
    join_strings([prefix, replacement, get_substring(text, start + length, None)?], "")
}

fn convert_code_point(code: i64) -> SqlResult<char> {
    let Ok(code) = u32::try_from(code) else {
        return Err(sql_error!(INVALID_PARAMETER_VALUE, "character number must be positive"));
    };
    let character = char::from_u32(code).filter(|character| *character != '\0');
    character.ok_or_else(|| sql_error!(PROGRAM_LIMIT_EXCEEDED, "{code} is not a valid character"))
}

pub(super) fn register_functions(registry: &mut Registry) {
    define_functions! { registry;
        "length char_length character_length"(text: Text) -> Int4 = text.chars().count();
        "length char_length character_length"(text: Bpchar) -> Int4 =
            text.trim_end_matches(' ').chars().count();
        "octet_length"(text: Text) -> Int4 = text.len();
        "octet_length"(text: Bpchar) -> Int4 = text.len();
        "bit_length"(text: Text) -> Int4 = text.len() * 8;
        "substr substring"(text: Text, start: Int4) -> Text = get_substring(text, start, None)?;
        "substr substring"(text: Text, start: Int4, length: Int4) -> Text =
            get_substring(text, start, Some(length))?;
        "left"(text: Text, count: Int4) -> Text = split_at_count(text, count).0;
        "right"(text: Text, count: Int4) -> Text =
            if count == 0 { "" } else { split_at_count(text, -count).1 };
        "position strpos"(text: Text, pattern: Text) -> Int4 = find_position(text, pattern);
        "^@ starts_with"(text: Text, prefix: Text) -> Bool = text.starts_with(prefix);
        "split_part"(text: Text, delimiter: Text, position: Int4) -> Text =
            get_field(text, delimiter, position)?;
        "lpad"(text: Text, length: Int4) -> Text = pad_left(text, length, " ")?;
        "lpad"(text: Text, length: Int4, fill: Text) -> Text = pad_left(text, length, fill)?;
        "rpad"(text: Text, length: Int4) -> Text = pad_right(text, length, " ")?;
        "rpad"(text: Text, length: Int4, fill: Text) -> Text = pad_right(text, length, fill)?;
        "btrim"(text: Text) -> Text = text.trim_matches(' ');
        "ltrim"(text: Text) -> Text = text.trim_start_matches(' ');
        "rtrim"(text: Text) -> Text = text.trim_end_matches(' ');
        "btrim"(text: Text, set: Text) -> Text = trim_end(trim_start(text, set)?, set)?;
        "ltrim"(text: Text, set: Text) -> Text = trim_start(text, set)?;
        "rtrim"(text: Text, set: Text) -> Text = trim_end(text, set)?;
        "replace"(text: Text, from: Text, to: Text) -> Text =
            join_strings(split_fields(text, from), to)?;
        "translate"(text: Text, from: Text, to: Text) -> Text =
            translate_characters(text, from, to)?;
        "overlay"(text: Text, replacement: Text, start: Int4) -> Text =
            overlay_text(text, replacement, start, replacement.chars().count() as i64)?;
        "overlay"(text: Text, replacement: Text, start: Int4, length: Int4) -> Text =
            overlay_text(text, replacement, start, length)?;
        "repeat"(text: Text, count: Int4) -> Text = repeat_text(text, count)?;
        "reverse"(text: Text) -> Text = text.chars().rev().collect::<String>();
        "hashtext"(text: Text) -> Int4 = hash_text(text, 0) as i32;
        "hashtextextended"(text: Text, seed: Int8) -> Int8 = hash_text(text, seed);
        "ascii"(text: Text) -> Int4 = text.chars().next().map_or(0, u32::from);
        "chr"(code: Int4) -> Text = convert_code_point(code)?;
        "string_to_array"(text: Text, delimiter: Nullable<Text>) -> TextArray =
            split_to_values(text, delimiter, None)?;
        "string_to_array"(text: Text, delimiter: Nullable<Text>, null_text: Nullable<Text>)
            -> TextArray = split_to_values(text, delimiter, null_text)?;
    }
    define_set_functions! { registry, context;
        "string_to_table"(text: Text, delimiter: Nullable<Text>) -> Text =
            into_rows(split_to_values(text, delimiter, None)?);
        "string_to_table"(text: Text, delimiter: Nullable<Text>, null_text: Nullable<Text>)
            -> Text = into_rows(split_to_values(text, delimiter, null_text)?);
    }
}
