//! The memory bound that all databases of a node share.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Weak;

use celldb_protocol::{PAGE_SIZE, PageNumber};

use super::PageStore;

/// Bounds the pause of one insertion. The cache exceeds its capacity until later insertions have
/// moved past a longer run of pinned or recently used pages.
const MAX_STEPS_PER_INSERTION: usize = 64;

/// Evicts pages by the CLOCK algorithm. The pages themselves are in each database's [`PageStore`].
pub(crate) struct PageCache {
    capacity: usize,
    /// One entry per cached page. The front is the hand of the clock.
    clock: RefCell<VecDeque<(Weak<PageStore>, PageNumber)>>,
    pub(super) store_count: Cell<usize>,
    pub(super) hit_counter: metrics::Counter,
    pub(super) miss_counter: metrics::Counter,
    pub(super) max_preserved_page_count: usize,
    /// The number of replaced pages that open snapshots reference.
    pub(super) preserved_page_count: Cell<usize>,
}

impl PageCache {
    pub fn new(capacity_bytes: usize, snapshot_bytes: usize) -> Self {
        Self {
            capacity: capacity_bytes / PAGE_SIZE,
            clock: RefCell::default(),
            store_count: Cell::new(0),
            hit_counter: metrics::counter!("celldb_compute_page_hits_total"),
            miss_counter: metrics::counter!("celldb_compute_page_misses_total"),
            max_preserved_page_count: snapshot_bytes / PAGE_SIZE,
            preserved_page_count: Cell::new(0),
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    pub fn get_cached_page_count(&self) -> usize {
        self.clock.borrow().len()
    }

    pub fn get_preserved_page_count(&self) -> usize {
        self.preserved_page_count.get()
    }

    /// Accounts for a page that `store` has cached, and evicts others if the cache is full.
    pub(super) fn add_page(&self, store: Weak<PageStore>, page_number: PageNumber) {
        let mut clock = self.clock.borrow_mut();
        // Half of the cache is divided equally, so one database's scan cannot evict all of another.
        let reserved_page_count = self.capacity / 2 / self.store_count.get().max(1);
        for _ in 0..MAX_STEPS_PER_INSERTION {
            if clock.len() < self.capacity {
                break;
            }
            let Some((owner, candidate)) = clock.pop_front() else { break };
            if owner.upgrade().is_some_and(|owner| !owner.try_evict(candidate, reserved_page_count))
            {
                clock.push_back((owner, candidate));
            }
        }
        clock.push_back((store, page_number));
    }
}
