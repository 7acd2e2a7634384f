//! An approximate set of recently evicted pages.

use std::cell::RefCell;

use celldb_protocol::{DatabaseId, PageNumber};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each slot has the fingerprint of the last page that was hashed to it.
pub(super) struct GhostTable(RefCell<Vec<u16>>);

impl GhostTable {
    /// The table remembers a page for `slot_count` insertions on average.
    pub fn new(slot_count: usize) -> Self {
        Self(RefCell::new(vec![0; slot_count.max(1)]))
    }

    pub fn insert(&self, database: DatabaseId, page_number: PageNumber) {
        let (index, fingerprint) = self.locate_page(database, page_number);
        self.0.borrow_mut()[index] = fingerprint;
    }

    pub fn contains(&self, database: DatabaseId, page_number: PageNumber) -> bool {
        let (index, fingerprint) = self.locate_page(database, page_number);
        self.0.borrow()[index] == fingerprint
    }

    fn locate_page(&self, database: DatabaseId, page_number: PageNumber) -> (usize, u16) {
        let hash = xxh3_64_with_seed(&page_number.to_le_bytes(), database.0);
        ((hash >> u16::BITS) as usize % self.0.borrow().len(), hash as u16)
    }
}
