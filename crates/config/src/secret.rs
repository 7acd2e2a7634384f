//! Shared secrets that never appear in logs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A shared secret. Its `Debug` output is redacted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    pub(crate) const MIN_LENGTH: usize = 16;

    pub fn new(text: impl Into<String>) -> Self {
        Self(text.into())
    }

    /// Returns 128 bits from a cryptographically secure generator, in hexadecimal.
    pub fn generate() -> Self {
        Self(format!("{:032x}", rand::random::<u128>()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(<redacted>)")
    }
}
