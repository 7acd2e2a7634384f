//! The `uuid` type.

use crate::bytea::write_hex;
use crate::context::generate_random_bytes;
use crate::function::registry::Registry;
use crate::{Context, SqlError, SqlResult, Timestamp, Type};

/// Accepts optional braces, and a hyphen after any group of four digits.
pub(crate) fn parse(input: &str) -> SqlResult<[u8; 16]> {
    let unbraced = input.strip_prefix('{').and_then(|text| text.strip_suffix('}'));
    parse_digits(unbraced.unwrap_or(input).as_bytes())
        .ok_or_else(|| SqlError::invalid_input(Type::Uuid, input))
}

fn parse_digits(mut text: &[u8]) -> Option<[u8; 16]> {
    let mut value = 0u128;
    for group_index in 0..8 {
        if group_index > 0 {
            text = text.strip_prefix(b"-").unwrap_or(text);
        }
        for digit in text.split_off(..4)? {
            value = value << 4 | u128::from(char::from(*digit).to_digit(16)?);
        }
    }
    text.is_empty().then_some(value.to_be_bytes())
}

pub(crate) fn write(bytes: &[u8; 16], output: &mut Vec<u8>) {
    write_hex(&bytes[..4], output);
    for group in [4..6, 6..8, 8..10, 10..16] {
        output.push(b'-');
        write_hex(&bytes[group], output);
    }
}

/// Sets the version and variant fields of RFC 9562.
fn set_version(mut bytes: [u8; 16], version: u8) -> [u8; 16] {
    bytes[6] = bytes[6] & 0x0f | version << 4;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    bytes
}

/// Returns a UUID that starts with the time in milliseconds and a 12-bit fraction.
fn generate_version_7(context: &dyn Context) -> [u8; 16] {
    let micros = context.get_clock_time().to_unix_micros() as u64;
    let time_fields = ((micros / 1000) << 16) | (micros % 1000 * 4096 / 1000);
    let mut bytes: [u8; 16] = generate_random_bytes(context);
    bytes[..8].copy_from_slice(&time_fields.to_be_bytes());
    set_version(bytes, 7)
}

/// Returns the creation time of a UUID of version 1 or 7.
fn extract_timestamp(bytes: [u8; 16]) -> Option<Timestamp> {
    /// Version 1 counts from 1582-10-15.
    const GREGORIAN_TO_UNIX_MICROS: i64 = 12_219_292_800_000_000;
    let fields = (u128::from_be_bytes(bytes) >> 64) as u64;
    let unix_micros = match get_version(bytes)? {
        1 => {
            let ticks = (fields & 0xfff) << 48 | (fields >> 16 & 0xffff) << 32 | fields >> 32;
            ticks as i64 / 10 - GREGORIAN_TO_UNIX_MICROS
        }
        7 => (fields >> 16) as i64 * 1000,
        _ => return None,
    };
    Some(Timestamp::from_unix_micros(unix_micros))
}

fn get_version(bytes: [u8; 16]) -> Option<u8> {
    (bytes[8] >> 6 == 2).then_some(bytes[6] >> 4)
}

pub(crate) fn register_functions(registry: &mut Registry) {
    define_functions! { registry, context;
        #[Volatile] "gen_random_uuid uuidv4"() -> Uuid =
            set_version(generate_random_bytes(context), 4);
        #[Volatile] "uuidv7"() -> Uuid = generate_version_7(context);
        "uuid_extract_version"(uuid: Uuid) -> Nullable<Int2> = get_version(uuid);
        "uuid_extract_timestamp"(uuid: Uuid) -> Nullable<Timestamptz> = extract_timestamp(uuid);
    }
}
