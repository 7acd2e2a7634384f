//! The envelope that identifies, versions and checksums the start of every file.
//!
//! ```text
//! header = magic:[u8; 8] version:u32 length:u32 body:[u8; length] checksum:u64
//! ```
//!
//! The envelope is the same in every version, so an unknown version is never mistaken for damage.

use bytes::{Buf, BufMut};
use celldb_protocol::encoding::{decode, encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::StorageError;

const PREFIX_SIZE: usize = 16;

pub(crate) trait Header: Serialize + DeserializeOwned {
    const MAGIC: [u8; 8];
    const VERSION: u32 = 1;
    /// The oldest version that this type decodes too.
    const MIN_VERSION: u32 = Self::VERSION;

    fn encode(&self) -> Vec<u8> {
        let body = encode(self);
        let mut output = Self::MAGIC.to_vec();
        output.put_u32_le(Self::VERSION);
        output.put_u32_le(body.len() as u32);
        output.put_slice(&body);
        output.put_u64_le(xxh3_64(&output));
        output
    }

    /// Decodes the header at the start of `bytes`. Returns `None` if it is damaged.
    fn decode(file_name: &str, bytes: &[u8]) -> Result<Option<Self>, StorageError> {
        match open_envelope(Self::MAGIC, bytes) {
            None => Ok(None),
            Some((version, body)) if (Self::MIN_VERSION..=Self::VERSION).contains(&version) => {
                Ok(decode(body).ok())
            }
            Some((actual, _)) => Err(StorageError::UnsupportedVersion {
                file_name: file_name.to_owned(),
                actual,
                supported: Self::VERSION,
            }),
        }
    }
}

fn open_envelope(magic: [u8; 8], bytes: &[u8]) -> Option<(u32, &[u8])> {
    let mut input = bytes.strip_prefix(&magic)?;
    let version = input.try_get_u32_le().ok()?;
    let length = input.try_get_u32_le().ok()? as usize;
    let body = input.split_off(..length)?;
    let checksum = input.try_get_u64_le().ok()?;
    (checksum == xxh3_64(&bytes[..PREFIX_SIZE + length])).then_some((version, body))
}
