//! Bounds the requests that a session runs in an overload because they may release an advisory lock.

use super::Session;
use crate::advisory_locks::LockScope;

/// A driver may send a statement's Parse, Describe and Execute in separate requests.
const MAX_REQUESTS_PER_RELEASE: u32 = 3;

/// The requests since the session was last admitted, or has released a lock.
#[derive(Clone, Copy)]
pub(super) struct UnlockAttempts {
    /// The lowest number of acquisitions that the session has held.
    acquisition_count: u64,
    request_count: u32,
    last_sequence: u64,
}

impl Session {
    /// Counts the request with the number `sequence`. Returns false once too many have released nothing.
    pub fn add_unlock_attempt(&self, sequence: u64) -> bool {
        let locks = self.0.advisory_locks.borrow();
        let acquisition_count: u64 =
            locks.list_session_locks().map(|lock| locks.get_count(lock, LockScope::Session)).sum();
        let mut attempts = (self.0.unlock_attempts.get())
            .filter(|attempts| attempts.acquisition_count <= acquisition_count)
            .unwrap_or(UnlockAttempts {
                acquisition_count,
                request_count: 1,
                last_sequence: sequence,
            });
        if std::mem::replace(&mut attempts.last_sequence, sequence) != sequence {
            attempts.request_count = attempts.request_count.saturating_add(1);
        }
        self.0.unlock_attempts.set(Some(attempts));
        attempts.request_count <= MAX_REQUESTS_PER_RELEASE
    }

    /// Follows the admission of a request.
    pub fn reset_unlock_attempts(&self) {
        self.0.unlock_attempts.set(None);
    }
}
