//! The text format of `jsonb`.

use std::fmt::{self, Display, Formatter, Write};

use super::Jsonb;
use crate::interrupt::count_infallible_steps;
use crate::{MAX_VALUE_BYTES, SqlResult, check_value_size};

/// Displays a string as a JSON string.
pub(super) struct Quoted<'a>(pub &'a str);

impl Display for Quoted<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_char('"')?;
        let mut rest = self.0;
        while let Some(offset) =
            rest.bytes().position(|byte| matches!(byte, 0..0x20 | b'"' | b'\\'))
        {
            formatter.write_str(&rest[..offset])?;
            match rest.as_bytes()[offset] {
                0x08 => formatter.write_str("\\b"),
                0x0c => formatter.write_str("\\f"),
                b'\n' => formatter.write_str("\\n"),
                b'\r' => formatter.write_str("\\r"),
                b'\t' => formatter.write_str("\\t"),
                control @ 0..0x20 => write!(formatter, "\\u{control:04x}"),
                byte => write!(formatter, "\\{}", char::from(byte)),
            }?;
            rest = &rest[offset + 1..];
        }
        write!(formatter, "{rest}\"")
    }
}

/// The alternate form `{:#}` is that of `jsonb_pretty`.
impl Display for Jsonb {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.write(formatter, 0)
    }
}

/// A string that refuses to grow beyond the limit of a value.
struct LimitedString(String);

impl Write for LimitedString {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(text);
        if self.0.len() > MAX_VALUE_BYTES { Err(fmt::Error) } else { Ok(()) }
    }
}

impl Jsonb {
    /// The indentation can make the text hundreds of times as large as the value.
    pub(super) fn format_indented(&self) -> SqlResult<String> {
        let mut output = LimitedString(String::new());
        if write!(output, "{self:#}").is_err() {
            check_value_size(output.0.len())?;
        }
        Ok(output.0)
    }

    fn write(&self, formatter: &mut Formatter<'_>, depth: usize) -> fmt::Result {
        // `to_string` panics on an error.
        count_infallible_steps(1);
        match self {
            Self::Null => formatter.write_str("null"),
            Self::String(text) => Quoted(text).fmt(formatter),
            Self::Number(number) => number.fmt(formatter),
            Self::Bool(boolean) => boolean.fmt(formatter),
            Self::Array(elements) => write_children(
                formatter,
                ['[', ']'],
                elements.iter().map(|value| (None, value)),
                depth,
            ),
            Self::Object(members) => {
                let children = members.iter().map(|(key, value)| (Some(key.as_str()), value));
                write_children(formatter, ['{', '}'], children, depth)
            }
        }
    }
}

fn write_children<'a>(
    formatter: &mut Formatter<'_>,
    [opening, closing]: [char; 2],
    children: impl Iterator<Item = (Option<&'a str>, &'a Jsonb)>,
    depth: usize,
) -> fmt::Result {
    let write_line_break = |formatter: &mut Formatter<'_>, depth: usize, compact: &str| {
        if formatter.alternate() {
            write!(formatter, "\n{:1$}", "", depth * 4)
        } else {
            formatter.write_str(compact)
        }
    };
    formatter.write_char(opening)?;
    for (index, (key, value)) in children.enumerate() {
        let (separator, space) = if index > 0 { (",", " ") } else { ("", "") };
        formatter.write_str(separator)?;
        write_line_break(formatter, depth + 1, space)?;
        if let Some(key) = key {
            write!(formatter, "{}: ", Quoted(key))?;
        }
        value.write(formatter, depth + 1)?;
    }
    write_line_break(formatter, depth, "")?;
    formatter.write_char(closing)
}
