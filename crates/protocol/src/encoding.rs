//! The serialization of messages and stored metadata.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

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

/// Why the content of a file or an object cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    #[error("it has format version {actual}, but this release reads version {expected}")]
    Version { expected: u8, actual: u8 },
    #[error("it is truncated or damaged")]
    Checksum,
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

/// Encodes `value` for storage, as `version:u8 checksum:u64le body`.
pub fn encode_sealed<T: Serialize + ?Sized>(version: u8, value: &T) -> Vec<u8> {
    let body = encode(value);
    [&[version][..], &xxh3_64(&body).to_le_bytes(), &body].concat()
}

pub fn decode_sealed<'a, T: Deserialize<'a>>(version: u8, bytes: &'a [u8]) -> Result<T, SealError> {
    let (&[actual, checksum @ ..], body) =
        bytes.split_first_chunk::<9>().ok_or(SealError::Checksum)?;
    if actual != version {
        return Err(SealError::Version { expected: version, actual });
    }
    if checksum != xxh3_64(body).to_le_bytes() {
        return Err(SealError::Checksum);
    }
    Ok(decode(body)?)
}
