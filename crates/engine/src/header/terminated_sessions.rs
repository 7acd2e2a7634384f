//! The sessions of proxies that `pg_terminate_backend` has ended. A failed gateway may not have told
//! the proxy, which then tries to resume its session, perhaps on another owner.

use std::collections::VecDeque;

const MAX_SESSION_COUNT: usize = 16_384;
/// Each reservation of a sequence logs the whole header.
const MAX_LOGGED_COUNT: usize = 256;
/// The version byte and the length.
const FIXED_BYTES: usize = 3;

/// The keys of these sessions are random, so half of one identifies it.
pub(super) type KeyPrefix = [u8; 8];

/// The oldest comes first.
#[derive(Clone, Default)]
pub(crate) struct TerminatedSessions(pub(super) VecDeque<KeyPrefix>);

impl TerminatedSessions {
    pub fn add_session(&mut self, key: u128) {
        if self.0.len() == MAX_SESSION_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(shorten_key(key));
    }

    pub fn contains(&self, key: u128) -> bool {
        self.0.contains(&shorten_key(key))
    }

    /// Returns the newest sessions whose encoding has at most `max_bytes`.
    pub(super) fn list_newest(&self, max_bytes: usize) -> Vec<KeyPrefix> {
        let count = max_bytes.saturating_sub(FIXED_BYTES) / size_of::<KeyPrefix>();
        self.0.range(self.0.len().saturating_sub(count.min(MAX_LOGGED_COUNT))..).copied().collect()
    }
}

fn shorten_key(key: u128) -> KeyPrefix {
    (key as u64).to_le_bytes()
}
