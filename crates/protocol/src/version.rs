//! The format version: one number for all messages between processes, and for what a cell stores.
//!
//! A connection uses the newest version that both sides have. Stored data uses
//! [`CellMap::format_version`](crate::CellMap::format_version), which an operator raises once every
//! node has the new release. `docs/upgrades.md` says how to change a message or a format.

use std::cell::Cell;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{DecodeError, decode, encode_into};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FormatVersion(pub u8);

thread_local! {
    /// The version in which this thread is encoding or decoding.
    static CURRENT_VERSION: Cell<Option<FormatVersion>> = const { Cell::new(None) };
}

impl FormatVersion {
    /// The oldest version with which this release can share a cell.
    pub const OLDEST: Self = Self(5);
    pub const NEWEST: Self = Self(8);

    /// Appends the encoding of `value` in this version to `output`.
    pub fn encode_into<T: Serialize + ?Sized>(self, value: &T, output: &mut Vec<u8>) {
        self.run_with_version(|| encode_into(value, output))
    }

    pub fn decode<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, DecodeError> {
        self.run_with_version(|| decode(bytes))
    }

    fn run_with_version<T>(self, action: impl FnOnce() -> T) -> T {
        let previous = CURRENT_VERSION.replace(Some(self));
        let result = action();
        CURRENT_VERSION.set(previous);
        result
    }
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::NEWEST
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Marks a field that `VERSION` has added: `#[serde(with = "Since::<7>")]`.
///
/// An older version omits the field, and its reader gets the default value.
///
/// # Panics
/// Its functions panic unless a method of [`FormatVersion`] has started the encoding or decoding.
pub struct Since<const VERSION: u8>;

impl<const VERSION: u8> Since<VERSION> {
    pub fn serialize<T: Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if Self::is_included() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if Self::is_included() { T::deserialize(deserializer) } else { Ok(T::default()) }
    }

    fn is_included() -> bool {
        const { assert!(VERSION <= FormatVersion::NEWEST.0, "raise FormatVersion::NEWEST") };
        let version = CURRENT_VERSION.get();
        version.expect("a field with `Since` needs FormatVersion::encode_into or decode").0
            >= VERSION
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::encode;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message(u8, #[serde(with = "Since::<6>")] Vec<u8>, u8);

    #[test]
    fn older_version_has_the_encoding_without_the_field() {
        for (version, expected_bytes, expected_field) in
            [(5, encode(&(1_u8, 3_u8)), vec![]), (6, encode(&(1_u8, vec![2_u8], 3_u8)), vec![2])]
        {
            let mut bytes = Vec::new();
            FormatVersion(version).encode_into(&Message(1, vec![2], 3), &mut bytes);
            assert_eq!(bytes, expected_bytes);
            assert_eq!(FormatVersion(version).decode(&bytes), Ok(Message(1, expected_field, 3)));
        }
    }

    #[test]
    #[should_panic(expected = "needs FormatVersion::encode_into")]
    fn field_cannot_be_stored_without_a_version() {
        encode(&Message(1, vec![2], 3));
    }
}
