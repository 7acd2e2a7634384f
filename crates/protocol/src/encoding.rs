//! The serialization of messages and stored metadata.

use serde::{Deserialize, Serialize};

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(#[from] postcard::Error);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    encode_into(value, &mut output);
    output
}

/// Appends the encoding of `value` to `output`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("sized values always serialize into a Vec");
}

/// Decodes a value from the start of `bytes` and ignores any bytes after it.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}
