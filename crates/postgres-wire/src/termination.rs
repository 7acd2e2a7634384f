//! Keeps an error that ends a session from denying an acknowledged commit (I4).
//!
//! Drivers clean up a session in a second request of the call that has committed, and raise that
//! request's error from the call. An error that answers no request can cross such a cleanup.

use bytes::Bytes;

use crate::backend::{find_error_state, mark_outcome_unknown};
use crate::{is_retryable_state, is_session_cleanup, list_frames};

/// The request that a gateway or a proxy has received from the client, and not yet answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnansweredRequest {
    None,
    Cleanup,
    Other,
}

impl UnansweredRequest {
    pub fn from_data(data: Option<&[u8]>) -> Self {
        match data {
            None => Self::None,
            Some(data) if is_session_cleanup(data) => Self::Cleanup,
            Some(_) => Self::Other,
        }
    }

    /// Returns the FATAL ErrorResponse `error`, with the state 08007 if it answers a cleanup, or if
    /// it is retryable and answers no request.
    pub fn adjust_fatal_error(self, error: Bytes) -> Bytes {
        let is_outcome_unknown = match self {
            Self::None => {
                list_frames(&error).find_map(find_error_state).is_some_and(is_retryable_state)
            }
            Self::Cleanup => true,
            Self::Other => false,
        };
        if is_outcome_unknown { mark_outcome_unknown(&error).into() } else { error }
    }
}
