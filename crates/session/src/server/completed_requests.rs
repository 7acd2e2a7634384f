//! The hashes of recent requests that this process has survived.
//!
//! Any bug strikes while some request runs. A crash report does not name a request that has completed
//! before, because refusing a health check or a polling query would stop its application.

use std::cell::Cell;
use std::num::NonZeroU64;

/// The table takes 256 KiB, and covers several seconds of a busy node's requests.
const ENTRY_COUNT: usize = 1 << 15;

/// A direct-mapped table, in which a new hash replaces the one with the same index.
pub struct CompletedRequests(Box<[Cell<Option<NonZeroU64>>]>);

impl CompletedRequests {
    pub fn new() -> Self {
        Self(vec![Cell::new(None); ENTRY_COUNT].into())
    }

    pub fn insert(&self, hash: NonZeroU64) {
        self.get_entry(hash).set(Some(hash));
    }

    pub fn contains(&self, hash: NonZeroU64) -> bool {
        self.get_entry(hash).get() == Some(hash)
    }

    fn get_entry(&self, hash: NonZeroU64) -> &Cell<Option<NonZeroU64>> {
        &self.0[hash.get() as usize % ENTRY_COUNT]
    }
}
