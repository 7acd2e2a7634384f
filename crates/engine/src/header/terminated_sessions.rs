//! The sessions of proxies that `pg_terminate_backend` has ended. A failed gateway may not have told
//! the proxy, which then tries to resume its session, perhaps on another owner.

use std::collections::VecDeque;
use std::ops::Range;

const MAX_SESSION_COUNT: usize = 16_384;
/// Each reservation of a sequence logs the whole header.
const MAX_LOGGED_COUNT: usize = 256;
/// The version byte, the length, `COUNT_TAG` and the count.
pub(super) const FIXED_BYTES: usize = 3 + 2 * size_of::<KeyPrefix>();
/// It follows the logged keys, and precedes the number of all terminations. A release without it takes
/// both for keys that no session has, and keeps them for as long as they are among the newest.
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
        let tag_index = entries.iter().position(|entry| *entry == COUNT_TAG);
        let (counted_keys, rest) = entries.split_at(tag_index.unwrap_or(entries.len()));
        let (count, later_keys) = match rest {
            [_, count, later_keys @ ..] => (u64::from_le_bytes(*count), later_keys),
            _ => (0, rest),
        };
        Self {
            keys: counted_keys.iter().chain(later_keys).copied().collect(),
            forgotten_count: count.saturating_sub(counted_keys.len() as u64),
        }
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

    /// Returns the newest sessions and the number of all, whose encoding has at most `max_bytes`.
    pub(super) fn list_entries(&self, max_bytes: usize) -> Vec<KeyPrefix> {
        let count = (max_bytes - FIXED_BYTES) / size_of::<KeyPrefix>();
        let omitted_count = self.keys.len().saturating_sub(count.min(MAX_LOGGED_COUNT));
        let suffix = (self.forgotten_count > 0 || omitted_count > 0)
            .then_some([COUNT_TAG, self.get_known_range().end.to_le_bytes()]);
        self.keys.range(omitted_count..).copied().chain(suffix.into_iter().flatten()).collect()
    }
}

fn shorten_key(key: u128) -> KeyPrefix {
    (key as u64).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_survives_a_release_that_takes_it_for_keys() {
        let mut sessions = TerminatedSessions::default();
        (0..1000).for_each(|key| sessions.add_session(key));
        // That release appends keys, and logs the newest entries.
        let mut entries = sessions.list_entries(4096);
        entries.extend((1000..1100).map(shorten_key));
        let sessions = TerminatedSessions::from_entries(entries.last_chunk::<256>().unwrap());
        assert_eq!(sessions.get_known_range(), 846..1100);
        assert_eq!([845, 846, 1099].map(|key| sessions.contains(key)), [false, true, true]);
    }
}
