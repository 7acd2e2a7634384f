//! The pages that were fetched most recently.
//!
//! A commit usually changes a cold page a few milliseconds after its owner has fetched it. The
//! replica that still has the page then gets the new version without a read. Otherwise it stores a
//! patch, which costs later fetches a read. So a page's time in the cache starts only when it is
//! served, and the fetches that wait for the disk displace no page.

use celldb_protocol::GroupId;
use hashlink::LruCache;
use rustc_hash::FxBuildHasher;

use super::change::{Change, PageKey};

/// A fetch that fails leaves its reservations, until this many later ones displace them.
const MAX_RESERVATION_COUNT: usize = 8192;

/// Identifies one read of one page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reservation(u64);

pub struct PageCache {
    /// Each is the whole version at its group's `applied_lsn`, usually still compressed.
    images: LruCache<(GroupId, PageKey), Change, FxBuildHasher>,
    memory_bytes: usize,
    max_memory_bytes: usize,
    reservations: LruCache<(GroupId, PageKey), Reservation, FxBuildHasher>,
    reservation_count: u64,
}

impl PageCache {
    pub fn new() -> PageCache {
        PageCache {
            images: LruCache::with_hasher(usize::MAX, FxBuildHasher),
            memory_bytes: 0,
            max_memory_bytes: 0,
            reservations: LruCache::with_hasher(MAX_RESERVATION_COUNT, FxBuildHasher),
            reservation_count: 0,
        }
    }

    pub fn set_capacity(&mut self, byte_count: usize) {
        self.max_memory_bytes = byte_count;
        self.evict_pages();
    }

    pub fn get_page(&mut self, group: GroupId, key: PageKey) -> Option<Change> {
        self.images.get(&(group, key)).cloned()
    }

    /// Notes that the page's current version is being read.
    pub fn reserve_page(&mut self, group: GroupId, key: PageKey) -> Reservation {
        self.reservation_count += 1;
        let reservation = Reservation(self.reservation_count);
        self.reservations.insert((group, key), reservation);
        reservation
    }

    /// Ends `reservation`. Returns `false` if the page may have changed since it began.
    pub fn end_reservation(
        &mut self,
        group: GroupId,
        key: PageKey,
        reservation: Reservation,
    ) -> bool {
        self.reservations.peek(&(group, key)) == Some(&reservation)
            && self.reservations.remove(&(group, key)).is_some()
    }

    /// `image` must be the version at the group's `applied_lsn`.
    pub fn insert_page(&mut self, group: GroupId, key: PageKey, image: Change) {
        assert!(image.is_image(), "the cache was given a patch for {key:?}");
        self.memory_bytes += image.get_memory_bytes();
        if let Some(previous) = self.images.insert((group, key), image) {
            self.memory_bytes -= previous.get_memory_bytes();
        }
        self.evict_pages();
    }

    /// Call it for every change of the page.
    pub fn remove_page(&mut self, group: GroupId, key: PageKey) -> Option<Change> {
        self.reservations.remove(&(group, key));
        let image = self.images.remove(&(group, key))?;
        self.memory_bytes -= image.get_memory_bytes();
        Some(image)
    }

    pub fn remove_group(&mut self, group: GroupId) {
        self.reservations.retain(|key, _| key.0 != group);
        self.images.retain(|key, _| key.0 != group);
        self.memory_bytes = self.images.iter().map(|(_, image)| image.get_memory_bytes()).sum();
    }

    fn evict_pages(&mut self) {
        while self.memory_bytes > self.max_memory_bytes
            && let Some((_, image)) = self.images.remove_lru()
        {
            self.memory_bytes -= image.get_memory_bytes();
        }
    }
}
