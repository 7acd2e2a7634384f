//! The `bytea` type, its text encodings and the hash functions.

use base64::prelude::{BASE64_STANDARD, Engine};
use md5::Md5;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use crate::codec::text::{collect_text, is_space};
use crate::function::registry::Registry;
use crate::text::get_substring_range;
use crate::value::check_value_size;
use crate::{SqlError, SqlResult, Type, decode_utf8};

/// The number of input bytes in one 76-character line of base64.
const BASE64_LINE_BYTES: usize = 57;

pub(crate) fn parse(input: &str) -> SqlResult<Vec<u8>> {
    input.strip_prefix("\\x").map_or_else(|| decode_escapes(input), decode_hex)
}

pub(crate) fn write_hex(bytes: &[u8], output: &mut Vec<u8>) {
    let get_digit = |nibble: u8| b"0123456789abcdef"[usize::from(nibble)];
    output.extend(bytes.iter().flat_map(|byte| [get_digit(byte >> 4), get_digit(byte & 15)]));
}

fn format_hex(bytes: &[u8]) -> String {
    collect_text(|output| write_hex(bytes, output))
}

pub(crate) fn decode_hex(text: &str) -> SqlResult<Vec<u8>> {
    let parse_digit = |digit: char| {
        digit.to_digit(16).ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal digit: \"{digit}\"")
        })
    };
    let mut bytes = Vec::with_capacity(text.len() / 2);
    let mut digits = text.chars();
    while let Some(high) = digits.find(|digit| !is_space(*digit)) {
        let high = parse_digit(high)?;
        let low = digits.next().ok_or_else(|| {
            sql_error!(INVALID_PARAMETER_VALUE, "invalid hexadecimal data: odd number of digits")
        })?;
        bytes.push((high << 4 | parse_digit(low)?) as u8);
    }
    Ok(bytes)
}

fn decode_escapes(text: &str) -> SqlResult<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut input = text.as_bytes();
    loop {
        let (byte, length) = match *input {
            [] => return Ok(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, 4)
            }
            [b'\\', ..] => return Err(SqlError::invalid_input(Type::Bytea, text)),
            [byte, ..] => (byte, 1),
        };
        bytes.push(byte);
        input = &input[length..];
    }
}

fn encode(bytes: &[u8], format: &str) -> SqlResult<String> {
    check_value_size(bytes.len() * 2)?;
    let escape_byte = |byte: &u8| match byte {
        b'\\' => "\\\\".to_owned(),
        0 | 0x80.. => format!("\\{byte:03o}"),
        _ => char::from(*byte).to_string(),
    };
    let encode_line = |line: &[u8]| {
        BASE64_STANDARD.encode(line) + if line.len() == BASE64_LINE_BYTES { "\n" } else { "" }
    };
    match format.to_ascii_lowercase().as_str() {
        "hex" => Ok(format_hex(bytes)),
        "escape" => Ok(bytes.iter().map(escape_byte).collect()),
        "base64" => Ok(bytes.chunks(BASE64_LINE_BYTES).map(encode_line).collect()),
        _ => Err(create_encoding_error(format)),
    }
}

fn decode(text: &str, format: &str) -> SqlResult<Vec<u8>> {
    use base64::engine::{GeneralPurpose, general_purpose::PAD};
    const DECODER: GeneralPurpose =
        GeneralPurpose::new(&base64::alphabet::STANDARD, PAD.with_decode_allow_trailing_bits(true));
    match format.to_ascii_lowercase().as_str() {
        "hex" => decode_hex(text),
        "escape" => decode_escapes(text),
        "base64" => DECODER
            .decode(text.replace(is_space, ""))
            .map_err(|error| sql_error!(INVALID_PARAMETER_VALUE, "invalid base64: {error}")),
        _ => Err(create_encoding_error(format)),
    }
}

fn create_encoding_error(format: &str) -> SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "unrecognized encoding: \"{format}\"")
}

/// Returns `bytes` if `encoding` names UTF-8, the only supported character set.
fn require_utf8<'a>(bytes: &'a [u8], encoding: &str) -> SqlResult<&'a [u8]> {
    match encoding.to_ascii_lowercase().as_str() {
        "utf8" | "utf-8" | "unicode" => Ok(bytes),
        _ => Err(SqlError::unsupported(format_args!("encoding \"{encoding}\""))),
    }
}

fn get_subsequence(bytes: &[u8], start: i64, length: Option<i64>) -> SqlResult<&[u8]> {
    let range = get_substring_range(start, length)?;
    Ok(&bytes[range.start.min(bytes.len())..range.end.min(bytes.len())])
}

fn find_position(bytes: &[u8], pattern: &[u8]) -> usize {
    (0..=bytes.len())
        .find(|&index| bytes[index..].starts_with(pattern))
        .map_or(0, |index| index + 1)
}

fn get_byte(bytes: &[u8], index: i64) -> SqlResult<u8> {
    usize::try_from(index).ok().and_then(|index| bytes.get(index).copied()).ok_or_else(|| {
        let last_index = bytes.len() as i64 - 1;
        sql_error!(ARRAY_SUBSCRIPT_ERROR, "index {index} out of valid range, 0..{last_index}")
    })
}

fn set_byte(bytes: &[u8], index: i64, value: u8) -> SqlResult<Vec<u8>> {
    get_byte(bytes, index)?;
    let mut changed = bytes.to_vec();
    changed[index as usize] = value;
    Ok(changed)
}

/// The bits of each byte are numbered from the lowest.
fn set_bit(bytes: &[u8], index: i64, value: i64) -> SqlResult<Vec<u8>> {
    let (byte, mask) = (get_byte(bytes, index >> 3)?, 1 << (index & 7));
    match value {
        0 => set_byte(bytes, index >> 3, byte & !mask),
        1 => set_byte(bytes, index >> 3, byte | mask),
        _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "new bit must be 0 or 1")),
    }
}

pub(crate) fn register_functions(registry: &mut Registry) {
    define_functions! { registry;
        "int2send"(value: Int2) -> Bytea = value.to_be_bytes()[6..].to_vec();
        "int4send"(value: Int4) -> Bytea = value.to_be_bytes()[4..].to_vec();
        "int8send"(value: Int8) -> Bytea = value.to_be_bytes().to_vec();
        "uuid_send"(value: Uuid) -> Bytea = value.to_vec();
        "||"(left: Bytea, right: Bytea) -> Bytea = {
            check_value_size(left.len() + right.len())?;
            [left, right].concat()
        };
        "length octet_length"(bytes: Bytea) -> Int4 = bytes.len();
        "bit_length"(bytes: Bytea) -> Int4 = bytes.len() * 8;
        "substr substring"(bytes: Bytea, start: Int4) -> Bytea =
            get_subsequence(bytes, start, None)?;
        "substr substring"(bytes: Bytea, start: Int4, length: Int4) -> Bytea =
            get_subsequence(bytes, start, Some(length))?;
        "position"(bytes: Bytea, pattern: Bytea) -> Int4 = find_position(bytes, pattern);
        "get_byte"(bytes: Bytea, index: Int4) -> Int4 = get_byte(bytes, index)?;
        "set_byte"(bytes: Bytea, index: Int4, value: Int4) -> Bytea = set_byte(bytes, index, value as u8)?;
        "get_bit"(bytes: Bytea, index: Int8) -> Int4 = get_byte(bytes, index >> 3)? >> (index & 7) & 1;
        "set_bit"(bytes: Bytea, index: Int8, value: Int4) -> Bytea = set_bit(bytes, index, value)?;
        "encode"(bytes: Bytea, format: Text) -> Text = encode(bytes, format)?;
        "decode"(text: Text, format: Text) -> Bytea = decode(text, format)?;
        #[Stable] "convert_to"(text: Text, encoding: Name) -> Bytea =
            require_utf8(text.as_bytes(), encoding)?;
        #[Stable] "convert_from"(bytes: Bytea, encoding: Name) -> Text =
            decode_utf8(require_utf8(bytes, encoding)?)?;
        "md5"(text: Text) -> Text = format_hex(&Md5::digest(text));
        "md5"(bytes: Bytea) -> Text = format_hex(&Md5::digest(bytes));
        "sha224"(bytes: Bytea) -> Bytea = Sha224::digest(bytes).to_vec();
        "sha256"(bytes: Bytea) -> Bytea = Sha256::digest(bytes).to_vec();
        "sha384"(bytes: Bytea) -> Bytea = Sha384::digest(bytes).to_vec();
        "sha512"(bytes: Bytea) -> Bytea = Sha512::digest(bytes).to_vec();
    }
}
