//! Shared secrets that never appear in logs.

use std::fmt;

use ring::hmac;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

/// A shared secret. Its `Debug` output is redacted.
#[derive(Clone, PartialEq, Eq, Serialize)]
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

    /// Returns a secret for `purpose`, from which this one cannot be computed.
    pub fn derive(&self, purpose: &str) -> Self {
        let tag =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.as_bytes()), purpose.as_bytes());
        Self(tag.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect())
    }

    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl<'de> Deserialize<'de> for Secret {
    /// Serde's own error would repeat a secret that was written as a number.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer);
        text.map(Self).map_err(|_| D::Error::custom("secret must be a string in quotes"))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(<redacted>)")
    }
}
