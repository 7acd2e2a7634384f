//! The sessions of proxies that `pg_terminate_backend` has ended. A failed gateway may not have told
//! the proxy, which then tries to resume its session, perhaps on another owner.

use std::collections::VecDeque;
use std::ops::Range;

const MAX_SESSION_COUNT: usize = 16_384;
/// Each reservation of a sequence logs the whole header.
const MAX_LOGGED_COUNT: usize = 256;
/// The version byte, the length, `COUNT_TAG` and the count.
pub(super) const FIXED_BYTES: usize = 3 + 2 * size_of::<KeyPrefix>();
/// In place of the first logged key, it precedes the number of forgotten sessions. A release without
/// it takes both for keys that no session has.
const COUNT_TAG: KeyPrefix = *b"\xffcount\0\xff";

/// The keys of these sessions are random, so half of one identifies it.
pub(super) type KeyPrefix = [u8; 8];

#[derive(Clone, Default)]
pub(crate) struct TerminatedSessions {
    /// The oldest comes first.
    keys: VecDeque<KeyPrefix>,
    /// The number of terminations before those of `keys`.
    forgotten_count: u64,
}

impl TerminatedSessions {
    pub(super) fn from_entries(entries: &[KeyPrefix]) -> Self {
        let (forgotten_count, keys) = match entries {
            [COUNT_TAG, count, keys @ ..] => (u64::from_le_bytes(*count), keys),
            keys => (0, keys),
        };
        Self { keys: keys.iter().copied().collect(), forgotten_count }
    }

    pub fn add_session(&mut self, key: u128) {
        if self.keys.len() == MAX_SESSION_COUNT {
            self.keys.pop_front();
            self.forgotten_count += 1;
        }
        self.keys.push_back(shorten_key(key));
    }

    pub fn contains(&self, key: u128) -> bool {
        self.keys.contains(&shorten_key(key))
    }

    /// Returns the indexes, among all terminations, of those that `contains` knows.
    pub fn get_known_range(&self) -> Range<u64> {
        self.forgotten_count..self.forgotten_count + self.keys.len() as u64
    }

    /// Returns the newest sessions and the number of the others, whose encoding has at most `max_bytes`.
    pub(super) fn list_entries(&self, max_bytes: usize) -> Vec<KeyPrefix> {
        let count = (max_bytes - FIXED_BYTES) / size_of::<KeyPrefix>();
        let omitted_count = self.keys.len().saturating_sub(count.min(MAX_LOGGED_COUNT));
        let forgotten_count = self.forgotten_count + omitted_count as u64;
        let prefix = (forgotten_count > 0).then_some([COUNT_TAG, forgotten_count.to_le_bytes()]);
        prefix.into_iter().flatten().chain(self.keys.range(omitted_count..).copied()).collect()
    }
}

fn shorten_key(key: u128) -> KeyPrefix {
    (key as u64).to_le_bytes()
}
