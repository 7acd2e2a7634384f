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
