//! The pages that were fetched most recently.
//!
//! A commit usually changes a cold page a few milliseconds after its owner has fetched it. The
//! replica that still has the page then gets the new version without a read.

use bytes::Bytes;
use celldb_protocol::{GroupId, PAGE_SIZE};
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::change::PageKey;

/// Identifies one read of one page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reservation(u64);

enum Entry {
    Reserved(Reservation),
    /// The version at the group's `applied_lsn`.
    Loaded(Bytes),
}

pub struct PageCache {
    entries: LruCache<(GroupId, PageKey), Entry, FxBuildHasher>,
    reservation_count: u64,
}

impl PageCache {
    pub fn new() -> PageCache {
        PageCache { entries: LruCache::with_hasher(1, FxBuildHasher), reservation_count: 0 }
    }

    pub fn set_capacity(&mut self, byte_count: usize) {
        self.entries.set_capacity((byte_count / PAGE_SIZE).max(1));
    }

    pub fn get_page(&mut self, group: GroupId, key: PageKey) -> Option<Bytes> {
        match self.entries.get(&(group, key))? {
            Entry::Loaded(page) => Some(page.clone()),
            Entry::Reserved(_) => None,
        }
    }

    /// Notes that the page's current version is being read.
    pub fn reserve_page(&mut self, group: GroupId, key: PageKey) -> Reservation {
        self.reservation_count += 1;
        let reservation = Reservation(self.reservation_count);
        self.entries.insert((group, key), Entry::Reserved(reservation));
        reservation
    }

    /// Keeps `page` and returns `true`, unless it may have changed since `reservation`.
    pub fn insert_page(
        &mut self,
        group: GroupId,
        key: PageKey,
        reservation: Reservation,
        page: &Bytes,
    ) -> bool {
        let entry = self.entries.peek_mut(&(group, key));
        entry
            .filter(|entry| matches!(entry, Entry::Reserved(actual) if *actual == reservation))
            .map(|entry| *entry = Entry::Loaded(page.clone()))
            .is_some()
    }

    /// Call it for every change of the page.
    pub fn remove_page(&mut self, group: GroupId, key: PageKey) -> Option<Bytes> {
        match self.entries.remove(&(group, key))? {
            Entry::Loaded(page) => Some(page),
            Entry::Reserved(_) => None,
        }
    }

    pub fn remove_group(&mut self, group: GroupId) {
        self.entries.retain(|key, _| key.0 != group);
    }
}
