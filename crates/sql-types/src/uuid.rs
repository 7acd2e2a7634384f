//! The `uuid` type.

use crate::bytea::write_hex;
use crate::context::generate_random_bytes;
use crate::function::registry::Registry;
use crate::{Context, SqlError, SqlResult, Type};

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

/// Returns a random UUID, with the version and variant fields of RFC 9562.
fn generate_version_4(context: &dyn Context) -> [u8; 16] {
    let mut bytes: [u8; 16] = generate_random_bytes(context);
    bytes[6] = bytes[6] & 0x0f | 0x40;
    bytes[8] = bytes[8] & 0x3f | 0x80;
    bytes
}

pub(crate) fn register_functions(registry: &mut Registry) {
    define_functions! { registry, context;
        #[Volatile] "gen_random_uuid"() -> Uuid = generate_version_4(context);
    }
}
