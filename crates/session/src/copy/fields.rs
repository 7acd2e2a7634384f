//! Escaping and quoting of the fields of one line, in the text and CSV formats.

use celldb_sql_types::{SqlResult, sql_error};

use super::options::CopyOptions;
use super::{END_MARKER, TEXT_ESCAPES};

/// What a field's syntax says beyond its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    pub is_null: bool,
    pub is_last: bool,
}

/// Removes one text field and its delimiter from `line`, and appends its content to `content`.
pub fn read_text_field(
    line: &mut &[u8],
    options: &CopyOptions,
    content: &mut Vec<u8>,
) -> SqlResult<Field> {
    let start = *line;
    let is_last = loop {
        copy_until(line, [options.delimiter, b'\\'], content);
        match line.split_off_first() {
            None => break true,
            Some(&byte) if byte == options.delimiter => break false,
            Some(_) if line.starts_with(b".") => {
                return Err(sql_error!(BAD_COPY_FILE_FORMAT, "end-of-copy marker corrupt"));
            }
            Some(_) => content.extend(read_escape(line)),
        }
    };
    let source = &start[..start.len() - line.len() - usize::from(!is_last)];
    Ok(Field { is_null: source == options.null_text.as_bytes(), is_last })
}

/// Moves the bytes before the first of `special_bytes` from `line` to `content`.
fn copy_until(line: &mut &[u8], [first, second]: [u8; 2], content: &mut Vec<u8>) {
    let (plain, rest) = line.split_at(memchr::memchr2(first, second, line).unwrap_or(line.len()));
    content.extend_from_slice(plain);
    *line = rest;
}

/// Removes what follows a backslash from `line`, and returns the byte that it stands for.
fn read_escape(line: &mut &[u8]) -> Option<u8> {
    match **line {
        [b'0'..=b'7', ..] => Some(read_number(line, 8, 3)),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            line.split_off_first();
            Some(read_number(line, 16, 2))
        }
        _ => {
            let letter = *line.split_off_first()?;
            Some(
                TEXT_ESCAPES
                    .iter()
                    .find(|escape| escape.0 == letter)
                    .map_or(letter, |escape| escape.1),
            )
        }
    }
}

fn read_number(line: &mut &[u8], radix: u32, max_digit_count: usize) -> u8 {
    let digits =
        line.iter().take(max_digit_count).map_while(|&byte| char::from(byte).to_digit(radix));
    let (number, digit_count) =
        digits.fold((0, 0), |(number, count), digit| (number * radix + digit, count + 1));
    *line = &line[digit_count..];
    number as u8
}

/// Like [`read_text_field`], for the CSV field in `column_index`.
pub fn read_csv_field(
    line: &mut &[u8],
    options: &CopyOptions,
    column_index: usize,
    content: &mut Vec<u8>,
) -> SqlResult<Field> {
    let (mut is_in_quotes, mut has_quotes) = (false, false);
    let is_last = loop {
        let other_special = if is_in_quotes { options.escape } else { options.delimiter };
        copy_until(line, [options.quote, other_special], content);
        match line.split_off_first() {
            None if is_in_quotes => {
                return Err(sql_error!(BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field"));
            }
            None => break true,
            Some(&byte) if is_in_quotes && options.is_csv_escape(byte, line.first()) => {
                content.extend(line.split_off_first())
            }
            Some(&byte) if byte == options.quote => {
                (is_in_quotes, has_quotes) = (!is_in_quotes, true)
            }
            Some(&byte) if byte == options.delimiter && !is_in_quotes => break false,
            Some(&byte) => content.push(byte),
        }
    };
    let is_set = |flags: &[bool]| flags.get(column_index) == Some(&true);
    let is_nullable =
        if has_quotes { is_set(&options.force_null) } else { !is_set(&options.force_not_null) };
    Ok(Field { is_null: is_nullable && content == options.null_text.as_bytes(), is_last })
}

impl CopyOptions {
    /// Returns whether `byte`, inside quotes, escapes `next_byte`.
    fn is_csv_escape(&self, byte: u8, next_byte: Option<&u8>) -> bool {
        byte == self.escape
            && next_byte
                .is_some_and(|&next_byte| next_byte == self.quote || next_byte == self.escape)
    }
}

pub fn write_text_field(output: &mut Vec<u8>, content: &[u8], options: &CopyOptions) {
    for &byte in content {
        if byte >= b' ' && byte != b'\\' && byte != options.delimiter {
            output.push(byte);
        } else if let Some(&(letter, _)) = TEXT_ESCAPES.iter().find(|escape| escape.1 == byte) {
            output.extend([b'\\', letter]);
        } else if byte == b'\\' || byte == options.delimiter {
            output.extend([b'\\', byte]);
        } else {
            output.push(byte);
        }
    }
}

pub fn write_csv_field(
    output: &mut Vec<u8>,
    content: &[u8],
    options: &CopyOptions,
    is_quote_forced: bool,
) {
    let is_special = |&byte: &u8| {
        byte == options.delimiter || byte == options.quote || matches!(byte, b'\n' | b'\r')
    };
    let is_only_column = options.force_quote.len() == 1;
    let is_ambiguous =
        content == options.null_text.as_bytes() || is_only_column && content == END_MARKER;
    if !is_quote_forced && !is_ambiguous && !content.iter().any(is_special) {
        return output.extend_from_slice(content);
    }
    output.push(options.quote);
    for &byte in content {
        if byte == options.quote || byte == options.escape {
            output.push(options.escape);
        }
        output.push(byte);
    }
    output.push(options.quote);
}
