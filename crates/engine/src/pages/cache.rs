//! The memory bound that all databases of a node share.
//!
//! A full cache first packs the pages that are not in active use. It then evicts as S3-FIFO does: a
//! new page is on probation, and enters the main queue only if it is used again, there or soon after
//! its eviction. Leaves that are read once therefore displace only each other. See
//! `journal/cold-reads.md`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

use celldb_protocol::{PAGE_SIZE, PageNumber};

use super::PageStore;
use super::ghost_table::GhostTable;
use super::store::MAX_INITIAL_PAGE_COUNT;
use crate::page_pins::PinTable;

/// Bounds the pause of one insertion. The cache exceeds its capacity until later insertions have
/// moved past a longer run of pinned or recently used pages.
const MAX_STEPS_PER_INSERTION: usize = 64;
/// This part of a full cache stays unpacked.
const UNPACKED_DIVISOR: usize = 32;
/// While the event loop is busy, this further part keeps reused pages unpacked, up to a number that
/// covers the interior pages of a few large trees. See `journal/owner-thread.md`.
const REUSED_DIVISOR: usize = 6;
const MAX_REUSED_PAGE_COUNT: usize = 2048;
/// At least this part of the capacity is for pages on probation.
const PROBATION_DIVISOR: usize = 8;
/// A transaction reads a page several times. Uses count as one while less than this part of the
/// capacity is admitted between them.
const CORRELATION_DIVISOR: usize = 32;

/// A time that is further ahead is an old one, after the clock has wrapped around.
const MAX_CLOCK_LAG: i32 = 1 << 24;

type QueueEntry = (Weak<PageStore>, PageNumber);

/// Each queue has its oldest entry first.
#[derive(Default)]
struct Queues {
    /// Every cached page is here, in `pinned` or in `main`.
    probation: VecDeque<QueueEntry>,
    /// Pages that were pinned at the end of their probation. In `probation` they would displace the
    /// pages of a read-ahead before those are read.
    pinned: VecDeque<QueueEntry>,
    main: VecDeque<QueueEntry>,
    /// Every unpacked page is here or in `reused`. Both also have some that have been evicted since.
    unpacked: VecDeque<QueueEntry>,
    /// Pages with earlier uses that were unpacked again while the event loop was busy.
    reused: VecDeque<QueueEntry>,
}

impl Queues {
    fn get_size(&self) -> usize {
        let queues = [&self.probation, &self.pinned, &self.main, &self.unpacked, &self.reused];
        queues.map(VecDeque::len).iter().sum::<usize>() * size_of::<QueueEntry>()
    }
}

/// The number of pages that had been added to the cache at some moment.
#[derive(Clone, Copy)]
pub(super) struct UseClock {
    pub time: u32,
    correlation_time: u32,
}

impl UseClock {
    /// Returns whether a use of a page at this time is independent of one at `previous_time`, which
    /// another thread may have recorded with a later clock.
    pub fn is_new_use(self, previous_time: u32) -> bool {
        self.time.wrapping_sub(previous_time) as i32 > self.correlation_time as i32
            || previous_time.wrapping_sub(self.time) as i32 > MAX_CLOCK_LAG
    }
}

/// Chooses the pages to pack and to evict. The pages themselves are in each database's [`PageStore`].
pub(crate) struct PageCache {
    capacity_bytes: usize,
    /// The sum of [`CachedPage::get_size`](super::cached_page::CachedPage::get_size).
    pub(super) page_bytes: Cell<usize>,
    queues: RefCell<Queues>,
    ghosts: GhostTable,
    /// The number of pages that have been added, which serves as a clock.
    admission_count: Cell<u32>,
    read_count: Cell<u32>,
    /// See [`set_busy`](Self::set_busy).
    busy_count: Cell<usize>,
    pub(super) store_count: Cell<usize>,
    pub(super) pins: Rc<RefCell<PinTable>>,
    /// The B-tree pages that the first fetch of the next database includes.
    pub(super) initial_page_count: Cell<u32>,
    pub(super) hit_counter: metrics::Counter,
    pub(super) miss_counter: metrics::Counter,
    pub(super) max_preserved_page_count: usize,
    /// The number of replaced pages that open snapshots reference.
    pub(super) preserved_page_count: Cell<usize>,
    /// Includes every store that has enough of those pages to spill.
    pub(super) spill_candidates: RefCell<Vec<Weak<PageStore>>>,
}

impl PageCache {
    pub fn new(capacity_bytes: usize, snapshot_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            page_bytes: Cell::new(0),
            queues: RefCell::default(),
            ghosts: GhostTable::new(capacity_bytes / PAGE_SIZE),
            admission_count: Cell::new(0),
            read_count: Cell::new(0),
            busy_count: Cell::new(0),
            store_count: Cell::new(0),
            pins: Rc::new(PinTable::new(capacity_bytes / PAGE_SIZE).into()),
            initial_page_count: Cell::new(MAX_INITIAL_PAGE_COUNT),
            hit_counter: metrics::counter!("celldb_compute_page_hits_total"),
            miss_counter: metrics::counter!("celldb_compute_page_misses_total"),
            max_preserved_page_count: snapshot_bytes / PAGE_SIZE,
            preserved_page_count: Cell::new(0),
            spill_candidates: RefCell::default(),
        }
    }

    /// Returns how many new pages fit before the first of them may be evicted.
    fn get_probation_page_count(&self) -> usize {
        self.capacity_bytes / PAGE_SIZE / PROBATION_DIVISOR
    }

    /// A scan has two windows in flight. They may arrive in either order, before a third.
    pub(super) fn get_max_prefetch_count(&self) -> usize {
        self.get_probation_page_count() / 3
    }

    /// While the calls with `true` outnumber the others, the cache holds fewer pages to pack them less
    /// often.
    pub(super) fn set_busy(&self, is_busy: bool) {
        self.busy_count.update(|count| if is_busy { count + 1 } else { count - 1 });
    }

    fn get_max_reused_count(&self) -> usize {
        match self.busy_count.get() {
            0 => 0,
            _ => MAX_REUSED_PAGE_COUNT.min(self.capacity_bytes / PAGE_SIZE / REUSED_DIVISOR),
        }
    }

    pub fn get_used_bytes(&self) -> usize {
        self.page_bytes.get() + self.queues.borrow().get_size()
    }

    pub fn get_preserved_page_count(&self) -> usize {
        self.preserved_page_count.get()
    }

    pub(super) fn get_clock(&self) -> UseClock {
        let correlation_time = (self.capacity_bytes / PAGE_SIZE / CORRELATION_DIVISOR) as u32;
        UseClock { time: self.admission_count.get(), correlation_time }
    }

    /// Counts one read on the owner's thread, and returns the number of all.
    pub(super) fn count_read(&self) -> u32 {
        self.read_count.update(|count| count.wrapping_add(1));
        self.read_count.get()
    }

    /// Queues a page that `store` did not have.
    pub(super) fn admit_page(&self, store: &Rc<PageStore>, page_number: PageNumber) {
        self.admission_count.update(|count| count.wrapping_add(1));
        let Queues { probation, main, .. } = &mut *self.queues.borrow_mut();
        let queue =
            if self.ghosts.contains(store.database, page_number) { main } else { probation };
        queue.push_back((Rc::downgrade(store), page_number));
    }

    /// Queues a page that `store` has added or unpacked, and makes room for it.
    pub(super) fn add_unpacked_page(
        &self,
        store: &Rc<PageStore>,
        page_number: PageNumber,
        is_reused: bool,
    ) {
        let (queues, max_reused_count) =
            (&mut *self.queues.borrow_mut(), self.get_max_reused_count());
        let queue = if is_reused && max_reused_count > 0 {
            &mut queues.reused
        } else {
            &mut queues.unpacked
        };
        queue.push_back((Rc::downgrade(store), page_number));
        for _ in 0..MAX_STEPS_PER_INSERTION {
            if self.page_bytes.get() + queues.get_size() <= self.capacity_bytes {
                break;
            }
            if queues.reused.len() > max_reused_count {
                pack_or_requeue_page(&mut queues.reused);
            } else if queues.unpacked.len() > self.capacity_bytes / PAGE_SIZE / UNPACKED_DIVISOR {
                pack_or_requeue_page(&mut queues.unpacked);
            } else {
                self.evict_or_requeue_page(queues);
            }
        }
    }

    fn evict_or_requeue_page(&self, Queues { probation, pinned, main, .. }: &mut Queues) {
        if let Some((store, page_number)) = pop_entry(pinned) {
            let is_pinned = self.pins.borrow().is_pinned(store.database, page_number);
            let queue = if is_pinned { &mut *pinned } else { &mut *probation };
            queue.push_back((Rc::downgrade(&store), page_number));
        }
        let is_on_probation = probation.len() > self.get_probation_page_count() || main.is_empty();
        let Some((store, page_number)) = pop_entry(if is_on_probation { probation } else { main })
        else {
            return;
        };
        // Half of the cache is divided equally, so one database cannot evict all of another.
        let reserved_bytes = self.capacity_bytes / 2 / self.store_count.get();
        if self.pins.borrow().is_pinned(store.database, page_number) {
            let queue = if is_on_probation { pinned } else { main };
            queue.push_back((Rc::downgrade(&store), page_number));
        } else if !store.try_evict(page_number, reserved_bytes, is_on_probation) {
            main.push_back((Rc::downgrade(&store), page_number));
        } else if is_on_probation {
            self.ghosts.insert(store.database, page_number);
        }
    }
}

fn pack_or_requeue_page(queue: &mut VecDeque<QueueEntry>) {
    if let Some((store, page_number)) = pop_entry(queue)
        && !store.try_pack(page_number)
    {
        queue.push_back((Rc::downgrade(&store), page_number));
    }
}

/// Removes the oldest entry, and returns it if its database is still open.
fn pop_entry(queue: &mut VecDeque<QueueEntry>) -> Option<(Rc<PageStore>, PageNumber)> {
    queue.pop_front().and_then(|(store, page_number)| Some((store.upgrade()?, page_number)))
}
