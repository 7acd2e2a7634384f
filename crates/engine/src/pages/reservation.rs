//! Sets pages aside for one transaction, while the others keep allocating and committing.
//!
//! A small commit moves pages from the free list, or from the end of the file, to the *reserved
//! list*, which has the format of the free list. The transaction's own commit empties that list.
//! After a rollback or a takeover, the next writer links it to the free list by changing two pages.
//!
//! - RESERVE-1: the reserved list is empty, abandoned, or belongs to the one open [`Reservation`].
//! - RESERVE-2: no reserved page is in use in the snapshot of the transaction that has reserved it.
//!
//! See `journal/table-locks.md`.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use fixedbitset::FixedBitSet;
use tokio::sync::oneshot;

use super::reclaim::MIN_FREED_PAGE_COUNT;
use super::sqlite_file::{
    AllocationState, FIRST_PAGE_NUMBER, LOCK_BYTE_PAGE_NUMBER, PageList, Trunk,
};
use super::{Overlay, PageMap, PageStore, Snapshot};
use crate::interrupt::Interrupt;

/// The search for free pages that satisfy RESERVE-2 passes at most this many trunks.
const MAX_SKIPPED_TRUNK_COUNT: usize = 16;
/// The first pages of reservations can take a file this far past the size limit.
pub(super) const MAX_EXEMPT_BYTES: u64 = 16 * PAGE_SIZE as u64;

pub(super) struct Reservation {
    store: Rc<PageStore>,
    max_database_bytes: u64,
    /// Whether the pages are for feed entries that record a deletion.
    pub is_size_limit_raised: bool,
    /// The leaves of the reserved list, which are the pages that the transaction may write.
    pages: FixedBitSet,
    /// Those of `pages` that [`take_pages`](Self::take_pages) has not returned.
    spare_pages: VecDeque<PageNumber>,
    /// The trunks of the reserved list.
    trunks: Vec<PageNumber>,
    /// The pages that came from the free list, which snapshots before `last_reuse_lsn` may use.
    reused_pages: FixedBitSet,
    pub last_reuse_lsn: Lsn,
    /// Present once the pages are many enough to be reclaimed.
    cleanup_trigger: Option<oneshot::Sender<()>>,
}

impl Reservation {
    /// The caller must hold the maintenance lock for as long as the result exists.
    pub fn open(
        store: &Rc<PageStore>,
        max_database_bytes: u64,
        interrupt: &Interrupt,
    ) -> SqlResult<Self> {
        store.free_abandoned_pages(interrupt)?;
        Ok(Self {
            store: store.clone(),
            max_database_bytes,
            is_size_limit_raised: false,
            pages: FixedBitSet::new(),
            spare_pages: VecDeque::new(),
            trunks: Vec::new(),
            reused_pages: FixedBitSet::new(),
            last_reuse_lsn: Lsn::ZERO,
            cleanup_trigger: None,
        })
    }

    pub fn contains(&self, page_number: PageNumber) -> bool {
        self.pages.contains(page_number as usize)
    }

    pub fn is_reused(&self, page_number: PageNumber) -> bool {
        self.reused_pages.contains(page_number as usize)
    }

    /// Returns the pages that the transaction's commit must free.
    pub fn list_untaken_pages(&self) -> impl Iterator<Item = PageNumber> {
        self.spare_pages.iter().chain(&self.trunks).copied()
    }

    /// Returns `page_count` pages for a transaction that reads `snapshot`.
    pub fn take_pages(
        &mut self,
        page_count: usize,
        snapshot: &Snapshot,
        interrupt: &Interrupt,
    ) -> SqlResult<Vec<PageNumber>> {
        while self.spare_pages.len() < page_count {
            // One of the pages may become a trunk.
            self.try_reserve(page_count - self.spare_pages.len() + 1, snapshot, interrupt)?;
        }
        Ok(self.spare_pages.drain(..page_count).collect())
    }

    /// Reserves at least `page_count` pages, or none if another commit comes first.
    fn try_reserve(
        &mut self,
        page_count: usize,
        snapshot: &Snapshot,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let mut change = ListChange::begin(&self.store, interrupt)?;
        let used_bytes = change.state.count_used_bytes();
        let reused_pages = change.take_free_pages(page_count, snapshot)?;
        let new_pages = change.extend_file(page_count.saturating_sub(reused_pages.len()));
        // The first pages are exempt, so that a database at its limit can still drop a table.
        let get_offset = |page: &PageNumber| u64::from(page - FIRST_PAGE_NUMBER) * PAGE_SIZE as u64;
        let max_bytes = match self.is_size_limit_raised {
            true => compute_raised_size_limit(self.max_database_bytes),
            false => self.max_database_bytes,
        };
        if !self.trunks.is_empty()
            && (new_pages.last().map(get_offset) >= Some(max_bytes)
                || (!self.is_size_limit_raised && used_bytes > max_bytes + MAX_EXEMPT_BYTES))
        {
            return Err(create_size_limit_error(self.max_database_bytes));
        }
        let pages = [reused_pages.as_slice(), &new_pages].concat();
        let trunks = change.add_reserved_pages(&pages)?;
        let Some(lsn) = change.try_commit()? else { return Ok(()) };

        for page_number in pages.into_iter().filter(|page_number| !trunks.contains(page_number)) {
            self.pages.grow_and_insert(page_number as usize);
            self.spare_pages.push_back(page_number);
        }
        for page_number in reused_pages {
            self.store.reclaimer.exclude_page(page_number);
            self.reused_pages.grow_and_insert(page_number as usize);
            self.last_reuse_lsn = lsn;
        }
        self.trunks.extend(trunks);
        if self.cleanup_trigger.is_none()
            && self.pages.count_ones(..) >= MIN_FREED_PAGE_COUNT as usize
        {
            self.cleanup_trigger = Some(self.store.schedule_cleanup(interrupt.get_tenant()));
        }
        Ok(())
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.store.may_have_abandoned_pages.set(true);
    }
}

/// Returns the limit for the feed entries of a deletion. They can be larger than the deleted rows,
/// whose pages a transaction may not be able to reuse.
pub(super) fn compute_raised_size_limit(max_database_bytes: u64) -> u64 {
    max_database_bytes.saturating_mul(3)
}

pub(crate) fn create_size_limit_error(max_database_bytes: u64) -> SqlError {
    sql_error!(DISK_FULL, "the database has reached its size limit of {max_database_bytes} bytes")
}

impl PageStore {
    /// Moves the reserved pages of a transaction that has not committed to the free list.
    pub fn free_abandoned_pages(self: &Rc<Self>, interrupt: &Interrupt) -> SqlResult<()> {
        while self.may_have_abandoned_pages.get() {
            let mut change = ListChange::begin(self, interrupt)?;
            // Another session may have freed the pages and reserved others during a wait. From here
            // on, that would move the head.
            if !self.may_have_abandoned_pages.get() {
                break;
            }
            let is_list_empty = match change.free_reserved_pages()? {
                true => change.try_commit()?.is_some(),
                false => change.head.is_head(),
            };
            if is_list_empty {
                self.may_have_abandoned_pages.set(false);
            }
        }
        Ok(())
    }

    /// Commits the first page with the current count of RECLAIM-2.
    pub(super) fn rewrite_first_page(self: &Rc<Self>, interrupt: &Interrupt) -> SqlResult<()> {
        while ListChange::begin(self, interrupt)?.try_commit()?.is_none() {}
        Ok(())
    }
}

/// A commit that moves pages between the lists, and changes no table.
struct ListChange<'a> {
    head: Rc<Snapshot>,
    interrupt: &'a Interrupt,
    first_page: Arc<Page>,
    state: AllocationState,
    overlay: Overlay,
}

impl<'a> ListChange<'a> {
    fn begin(store: &Rc<PageStore>, interrupt: &'a Interrupt) -> SqlResult<Self> {
        store.commit_lock.wait_until_allowed(interrupt)?;
        let head = store.open_snapshot();
        let first_page = head.read_first_page(interrupt)?;
        let state = AllocationState::decode(&first_page);
        if state.end_page_number > head.get_page_count().max(FIRST_PAGE_NUMBER + 1) {
            return Err(sql_error!(DATA_CORRUPTED, "the first page has an invalid page count"));
        }
        Ok(Self { head, interrupt, first_page, state, overlay: Overlay::default() })
    }

    fn read_trunk(&self, page_number: PageNumber) -> SqlResult<Trunk> {
        Ok(Trunk::decode(&*self.head.read_page(page_number, self.interrupt)?))
    }

    /// Removes whole trunks from the free list until they have `page_count` pages. A trunk that has
    /// changed since `snapshot` may list pages that `snapshot` uses, and stays.
    fn take_free_pages(
        &mut self,
        page_count: usize,
        snapshot: &Snapshot,
    ) -> SqlResult<Vec<PageNumber>> {
        let (mut pages, mut skipped_trunks) = (Vec::new(), Vec::new());
        let (mut next_trunk, mut passed_count) = (self.state.free.first_trunk, 0);
        let free_count = self.state.free.page_count;
        while let Some(page_number) = next_trunk
            && pages.len() < page_count
            && skipped_trunks.len() <= MAX_SKIPPED_TRUNK_COUNT
        {
            let trunk = self.read_trunk(page_number)?;
            next_trunk = trunk.next_trunk;
            passed_count += 1 + trunk.leaves.len() as u32;
            if snapshot.is_replaced(page_number)? {
                skipped_trunks.push((page_number, trunk));
                continue;
            }
            self.head.store.reclaimer.record_list_change(free_count.saturating_sub(passed_count));
            pages.extend(trunk.leaves.into_iter().chain([page_number]));
            match skipped_trunks.last_mut() {
                Some((previous_number, previous)) => {
                    previous.next_trunk = next_trunk;
                    self.overlay.write_page(*previous_number, previous.encode());
                }
                None => self.state.free.first_trunk = next_trunk,
            }
        }
        self.state.free.page_count = (free_count.checked_sub(pages.len() as u32))
            .ok_or_else(|| sql_error!(DATA_CORRUPTED, "the free list exceeds its page count"))?;
        pages.sort_unstable();
        Ok(pages)
    }

    fn extend_file(&mut self, page_count: usize) -> Vec<PageNumber> {
        let end_page_number = &mut self.state.end_page_number;
        let unused_pages = (*end_page_number..).filter(|&number| number != LOCK_BYTE_PAGE_NUMBER);
        let pages: Vec<_> = unused_pages.take(page_count).collect();
        *end_page_number = pages.last().map_or(*end_page_number, |last| last + 1);
        pages
    }

    /// Adds `pages` to the reserved list, and returns those that have become its trunks.
    fn add_reserved_pages(&mut self, mut pages: &[PageNumber]) -> SqlResult<Vec<PageNumber>> {
        self.state.reserved.page_count += pages.len() as u32;
        if let Some(page_number) = self.state.reserved.first_trunk {
            let mut trunk = self.read_trunk(page_number)?;
            let added_count = (Trunk::MAX_LEAF_COUNT - trunk.leaves.len()).min(pages.len());
            trunk.leaves.extend(&pages[..added_count]);
            pages = &pages[added_count..];
            self.overlay.write_page(page_number, trunk.encode());
        }
        let trunks = prepend_trunks(pages, &mut self.state.reserved.first_trunk, &mut self.overlay);
        self.state.last_reserved_trunk = self.state.last_reserved_trunk.or(trunks.first().copied());
        Ok(trunks)
    }

    /// Puts the reserved list in front of the free list. Returns whether it had any page.
    fn free_reserved_pages(&mut self) -> SqlResult<bool> {
        let AllocationState { end_page_number, free, reserved, last_reserved_trunk } = self.state;
        let Some(page_number) = last_reserved_trunk else { return Ok(false) };
        let trunk = Trunk { next_trunk: free.first_trunk, ..self.read_trunk(page_number)? };
        self.overlay.write_page(page_number, trunk.encode());
        let page_count = free.page_count + reserved.page_count;
        self.state = AllocationState::new(end_page_number, PageList { page_count, ..reserved });
        Ok(true)
    }

    /// Returns `None` if the head has moved, or may not move now.
    fn try_commit(self) -> SqlResult<Option<Lsn>> {
        let Self { head, interrupt, first_page, state, mut overlay } = self;
        overlay.write_page(FIRST_PAGE_NUMBER, state.encode(&first_page));
        overlay.page_count = state.end_page_number;
        let overlay = head.encode_overlay(overlay, interrupt)?;
        let replaced = match head.has_other_reader_before(head.lsn.next()) {
            true => head.fetch_replaced_pages(&overlay, interrupt)?,
            false => PageMap::default(),
        };

        // Nothing below yields.
        interrupt.check_cancellation()?;
        let store = head.store.clone();
        if !head.is_head() || !store.commit_lock.allows_commit(interrupt) {
            return Ok(None);
        }
        drop(head);
        store.commit_overlay(overlay, replaced, None).map(Some)
    }
}

/// Puts `pages` in front of the list that starts at `first_trunk`. Returns the new trunks.
fn prepend_trunks(
    pages: &[PageNumber],
    first_trunk: &mut Option<PageNumber>,
    overlay: &mut Overlay,
) -> Vec<PageNumber> {
    let write_trunk = |pages: &[PageNumber]| {
        let trunk = Trunk { next_trunk: first_trunk.replace(pages[0]), leaves: pages[1..].into() };
        overlay.write_page(pages[0], trunk.encode());
        pages[0]
    };
    pages.chunks(Trunk::MAX_LEAF_COUNT + 1).map(write_trunk).collect()
}

impl Snapshot {
    /// A database without pages has the first page of one without trees.
    pub(super) fn read_first_page(&self, interrupt: &Interrupt) -> SqlResult<Arc<Page>> {
        match self.get_page_count() {
            FIRST_PAGE_NUMBER => Ok(Arc::new(celldb_btree::create_first_page())),
            _ => self.read_page(FIRST_PAGE_NUMBER, interrupt),
        }
    }
}
