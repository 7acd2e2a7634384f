//! Anonymous rows, which can be printed and converted to JSON.

use crate::codec::text::is_space;
use crate::{SqlResult, TimeZone, Value, check_value_size, format_text};

const JSONB_BYTES_PER_QUOTE: usize = 8;

/// Fails like [`Value::check_text_size`].
pub fn build_record(fields: Vec<(String, Value)>) -> SqlResult<Value> {
    let is_nested =
        fields.iter().any(|(_, value)| matches!(value, Value::Record(_) | Value::Array(_)));
    let record = Value::Record(fields);
    if is_nested {
        record.check_text_size()?;
    }
    Ok(record)
}

impl Value {
    /// Fails with 54000 if the text format would exceed the size limit of a value. Each level of
    /// nesting doubles the quotes, so a small row, or an array of rows, can have a text of any size.
    pub fn check_text_size(&self) -> SqlResult<()> {
        check_value_size(count_escaped_characters(self))
    }
}

/// Estimates the number of quotes and backslashes in the text format of `value`.
fn count_escaped_characters(value: &Value) -> usize {
    let count_in_part = |part: &Value| match (part, count_escaped_characters(part)) {
        (Value::Record(_) | Value::Array(_), count) | (_, count @ 1..) => 2 * count + 2,
        _ => 0,
    };
    match value {
        Value::Text(text) | Value::Json(text) => {
            text.bytes().filter(|byte| matches!(byte, b'"' | b'\\')).count()
        }
        Value::Bytea(_) => 1,
        Value::Jsonb(json) => json.get_size() / JSONB_BYTES_PER_QUOTE,
        Value::Array(elements) => elements.iter().map(count_in_part).sum(),
        Value::Record(fields) => fields.iter().map(|(_, field)| count_in_part(field)).sum(),
        _ => 0,
    }
}

pub(crate) fn write(fields: &[(String, Value)], time_zone: &TimeZone, output: &mut Vec<u8>) {
    output.push(b'(');
    for (index, (_, value)) in fields.iter().enumerate() {
        if index > 0 {
            output.push(b',');
        }
        let text = format_text(value, time_zone);
        let is_special = |character| is_space(character) || "\"\\(),".contains(character);
        if !value.is_null() && (text.is_empty() || text.contains(is_special)) {
            let escaped = text.replace('\\', "\\\\").replace('"', "\"\"");
            output.extend(format!("\"{escaped}\"").as_bytes());
        } else {
            output.extend(text.as_bytes());
        }
    }
    output.push(b')');
}

/// Returns the text of each field of the record literal `input`, or `None` if it is malformed.
pub fn split_record(input: &str) -> Option<Vec<Option<String>>> {
    let mut characters = input.trim_matches(is_space).strip_prefix('(')?.chars().peekable();
    let (mut fields, mut field, mut is_quoted) = (Vec::new(), None::<String>, false);
    loop {
        match (characters.next()?, is_quoted) {
            (',', false) => fields.push(field.take()),
            (')', false) => {
                fields.push(field);
                return characters.next().is_none().then_some(fields);
            }
            ('\\', _) => field.get_or_insert_default().push(characters.next()?),
            ('"', _) => {
                let escaped_quote = characters.next_if(|&next| is_quoted && next == '"');
                is_quoted ^= escaped_quote.is_none();
                field.get_or_insert_default().extend(escaped_quote);
            }
            (character, _) => field.get_or_insert_default().push(character),
        }
    }
}
