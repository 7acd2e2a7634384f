//! Errors, classified by what a client may conclude from them.

use std::io;

use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::ErrorResponseBody;

pub const UNIQUE_VIOLATION: &str = "23505";
pub const CHECK_VIOLATION: &str = "23514";

#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("{sqlstate}: {message}")]
    Server { sqlstate: String, message: String },
    #[error("connection failed: {0}")]
    Io(#[from] io::Error),
    #[error("the server did not respond within the timeout")]
    Timeout,
    #[error("the request timeout passed while the request waited for a connection")]
    Expired,
    /// TLS or authentication cannot be negotiated.
    #[error("{0}")]
    Setup(String),
    /// The server answered, and the answer is wrong.
    #[error("{0}")]
    WrongAnswer(String),
}

impl QueryError {
    pub(super) fn from_response(body: &ErrorResponseBody) -> Self {
        let (mut sqlstate, mut message) = (String::new(), String::new());
        let mut fields = body.fields();
        while let Ok(Some(field)) = fields.next() {
            let value = String::from_utf8_lossy(field.value_bytes());
            match field.type_() {
                b'C' => sqlstate = value.into_owned(),
                b'M' => message = value.into_owned(),
                _ => {}
            }
        }
        Self::Server { sqlstate, message }
    }

    pub fn get_sqlstate(&self) -> Option<&str> {
        match self {
            Self::Server { sqlstate, .. } => Some(sqlstate),
            _ => None,
        }
    }

    /// Whether a commit that ended with this error may have taken effect, or may yet.
    pub fn is_outcome_unknown(&self) -> bool {
        match self.get_sqlstate() {
            Some("40003" | "57P01" | "57P02") | None => true,
            Some(sqlstate) => sqlstate.starts_with("08"),
        }
    }

    /// Whether an idempotent request may succeed on another attempt.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Server { sqlstate, .. } => {
                matches!(sqlstate.get(..2), Some("08" | "40" | "53" | "57"))
                    || matches!(sqlstate.as_str(), "55P03" | "25P03")
            }
            Self::Io(_) | Self::Timeout => true,
            Self::Expired | Self::Setup(_) | Self::WrongAnswer(_) => false,
        }
    }

    /// Returns a short label for error counts.
    pub fn get_label(&self) -> &str {
        match self {
            Self::Server { sqlstate, .. } => sqlstate,
            Self::Io(_) => "disconnect",
            Self::Timeout | Self::Expired => "timeout",
            Self::Setup(_) => "setup",
            Self::WrongAnswer(_) => "wrong answer",
        }
    }
}
