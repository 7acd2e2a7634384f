//! Anonymous rows, which can be printed and converted to JSON.

use crate::codec::text::is_space;
use crate::{TimeZone, Value, format_text};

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
