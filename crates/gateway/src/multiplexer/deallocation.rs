//! Detects when an error that ends a session could be attributed to an acknowledged commit (I4).
//!
//! psycopg deallocates prepared statements in a second request of the call that has committed, and
//! raises that request's error from the call. An error that the gateway sends to an idle session can
//! cross that request, so the request must also be predicted.

use celldb_postgres_wire::{Frame, is_session_cleanup, list_frames};
use celldb_protocol::session::SessionState;
use serde::{Deserialize, Serialize};

/// The prefix of the names of psycopg's prepared statements.
const CACHED_NAME_PREFIX: &[u8] = b"_pg3_";
/// The default of psycopg's `prepared_max`.
const DEFAULT_CACHE_CAPACITY: usize = 100;
/// With a lower `prepared_max`, an eviction can follow the request that prepares a statement, or the
/// next one, which executes it.
const EVICTION_REQUEST_COUNT: u8 = 2;
/// The prefixes of the command tags after which psycopg sends `DEALLOCATE ALL`.
const INVALIDATING_TAGS: [&[u8]; 5] =
    [b"ALTER", b"DEALLOCATE ALL", b"DISCARD ALL", b"DROP", b"ROLLBACK"];

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeallocationTracker {
    /// The number of statements whose names have [`CACHED_NAME_PREFIX`].
    cached_count: usize,
    /// An eviction is expected until this many more requests have begun.
    remaining_request_count: u8,
    is_cache_invalid: bool,
    /// Whether the last request other than a cleanup has been answered with the tag `COMMIT`.
    has_commit_tag: bool,
}

impl DeallocationTracker {
    pub fn record_request(&mut self, request: &[u8]) {
        self.remaining_request_count = self.remaining_request_count.saturating_sub(1);
        self.is_cache_invalid &= self.cached_count > 0;
        self.has_commit_tag = self.has_commit_tag && is_session_cleanup(request);
    }

    /// Must precede [`record_statements`](Self::record_statements) for the changes of `reply`.
    pub fn record_reply(&mut self, request: &[u8], reply: &[u8]) {
        if self.cached_count == 0 {
            return;
        }
        for Frame { body, .. } in list_frames(reply).filter(|frame| frame.tag == b'C') {
            self.has_commit_tag |= body.starts_with(b"COMMIT");
            if INVALIDATING_TAGS.iter().any(|tag| body.starts_with(tag)) {
                self.is_cache_invalid =
                    !(body.starts_with(b"DEALLOCATE") && is_session_cleanup(request));
            }
        }
    }

    pub fn record_statements(&mut self, state: &SessionState) {
        let count =
            state.statements.keys().filter(|name| name.starts_with(CACHED_NAME_PREFIX)).count();
        if std::mem::replace(&mut self.cached_count, count) != count {
            self.remaining_request_count = if count > 0 { EVICTION_REQUEST_COUNT } else { 0 };
        }
    }

    /// `request` is the client's unanswered request, if it has one. With `is_default_capacity`, no
    /// eviction is predicted that needs a `prepared_max` other than the default.
    pub fn may_follow_commit(
        &self,
        request: Option<&[u8]>,
        has_open_transaction: bool,
        is_default_capacity: bool,
    ) -> bool {
        let has_recent_change = self.remaining_request_count > 0;
        let may_evict = if is_default_capacity {
            self.cached_count == DEFAULT_CACHE_CAPACITY + 1
                || (has_recent_change && self.cached_count > DEFAULT_CACHE_CAPACITY)
        } else {
            has_recent_change || self.cached_count > DEFAULT_CACHE_CAPACITY
        };
        (self.has_commit_tag || !has_open_transaction)
            && request.map_or(self.is_cache_invalid || may_evict, is_session_cleanup)
    }
}
