//! Returns the disk space of dropped data.
//!
//! A freed page keeps its content until it is used again. Once many have been freed, a background
//! pass overwrites them with zeros, which take almost no space in the log or in page files.
//!
//! - RECLAIM-1: a page is zeroed only if it was a leaf of the free list in the snapshot of the pass,
//!   no commit has written or reserved it since, and no older snapshot is open.
//! - RECLAIM-2: the first page counts the zeroed pages at the end of the free list, which is a stack.
//!   The owner of any later epoch therefore finds the others.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::{PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::SqlResult;
use fixedbitset::FixedBitSet;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::sqlite_file::{
    AllocationState, FIRST_PAGE_NUMBER, Trunk, read_zeroed_page_count, write_zeroed_page_count,
};
use super::{PageStore, Snapshot, Version};
use crate::interrupt::Interrupt;
use crate::scheduler::Tenant;
use crate::{CommitKind, LogError, run_coroutine};

/// Fewer freed pages (4 MiB) are left to be used again.
pub(super) const MIN_FREED_PAGE_COUNT: u32 = 1024;
/// Also spares a table that is emptied and filled again at once.
const PASS_DELAY: Duration = Duration::from_secs(5);
/// Together, these reclaim 200 MiB a second.
const PAGES_PER_COMMIT: usize = 512;
const COMMIT_INTERVAL: Duration = Duration::from_millis(10);
const DISK_FULL_DELAY: Duration = Duration::from_secs(1);

/// Returns whether the database with `first_page` has pages to reclaim, which loading it starts.
pub fn has_unreclaimed_pages(first_page: &Page) -> bool {
    let reclaimer = Reclaimer::default();
    reclaimer.record_loaded_first_page(first_page);
    reclaimer.has_unreclaimed_pages()
}

#[derive(Default)]
pub(super) struct Reclaimer {
    free_page_count: Cell<u32>,
    reserved_page_count: Cell<u32>,
    /// The pages at the end of the free list that are zeroed.
    zeroed_page_count: Cell<u32>,
    /// The pages at the end of the free list that have been there since the snapshot of the pass.
    unchanged_page_count: Cell<u32>,
    is_running: Cell<bool>,
    /// The pages that were written or reserved since the snapshot of the pass, if one is running.
    written_pages: RefCell<Option<FixedBitSet>>,
}

impl Reclaimer {
    pub fn record_loaded_first_page(&self, page: &Page) {
        self.zeroed_page_count.set(read_zeroed_page_count(page));
        self.record_written_page(FIRST_PAGE_NUMBER, page);
    }

    /// Stores the count of RECLAIM-2 in a page that is about to be committed.
    pub fn update_first_page(&self, page: &mut Page) {
        let free_page_count = AllocationState::decode(page).free.page_count;
        write_zeroed_page_count(page, self.zeroed_page_count.get().min(free_page_count));
    }

    /// Records a change of the free list that leaves its last `unchanged_page_count` pages alone.
    pub fn record_list_change(&self, unchanged_page_count: u32) {
        for page_count in [&self.zeroed_page_count, &self.unchanged_page_count] {
            page_count.update(|count| count.min(unchanged_page_count));
        }
    }

    /// Keeps the running pass from zeroing the page.
    pub fn exclude_page(&self, page_number: PageNumber) {
        if let Some(pages) = &mut *self.written_pages.borrow_mut() {
            pages.grow_and_insert(page_number as usize);
        }
    }

    fn is_excluded(&self, page_number: PageNumber) -> bool {
        let pages = self.written_pages.borrow();
        pages.as_ref().expect("the pass has set written_pages").contains(page_number as usize)
    }

    pub fn record_written_page(&self, page_number: PageNumber, page: &Page) {
        self.exclude_page(page_number);
        if page_number == FIRST_PAGE_NUMBER {
            let AllocationState { free, reserved, .. } = AllocationState::decode(page);
            self.free_page_count.set(free.page_count);
            self.reserved_page_count.set(reserved.page_count);
            self.record_list_change(free.page_count);
        }
    }

    /// Returns how many more pages are free or reserved if a commit writes `page`.
    pub fn count_freed_pages(&self, page_number: PageNumber, page: &Page) -> usize {
        if page_number != FIRST_PAGE_NUMBER {
            return 0;
        }
        let AllocationState { free, reserved, .. } = AllocationState::decode(page);
        (free.page_count as usize + reserved.page_count as usize).saturating_sub(
            self.free_page_count.get() as usize + self.reserved_page_count.get() as usize,
        )
    }

    fn count_unzeroed_pages(&self) -> u32 {
        self.free_page_count.get() - self.zeroed_page_count.get()
    }

    /// Counts the reserved pages too, so no transaction may own them.
    fn has_unreclaimed_pages(&self) -> bool {
        let page_count = self.count_unzeroed_pages().saturating_add(self.reserved_page_count.get());
        page_count >= MIN_FREED_PAGE_COUNT
    }

    fn is_due(&self) -> bool {
        self.count_unzeroed_pages() >= MIN_FREED_PAGE_COUNT
    }
}

impl PageStore {
    /// Reclaims the pages that earlier epochs have freed or abandoned. Call it after `load`.
    pub fn resume_reclamation(self: &Rc<Self>, tenant: &Rc<Tenant>) {
        if self.reclaimer.has_unreclaimed_pages() {
            drop(self.schedule_cleanup(tenant));
        }
    }

    pub fn start_due_reclamation(self: &Rc<Self>, tenant: &Rc<Tenant>) {
        if !self.reclaimer.is_due() || self.reclaimer.is_running.replace(true) {
            return;
        }
        let (store, interrupt) = (self.clone(), Interrupt::new(tenant.clone()));
        tokio::task::spawn_local(run_coroutine(move || {
            // After an error, the next commit starts another pass.
            while store.reclaimer.is_due() && store.run_reclamation_pass(&interrupt).is_ok() {}
            store.reclaimer.written_pages.take();
            store.reclaimer.is_running.set(false);
        }));
    }

    /// Reclaims the pages that a transaction has abandoned, once the result is dropped. The next writer
    /// would free them too, but there may be none, and they may have filled the disks.
    pub(super) fn schedule_cleanup(self: &Rc<Self>, tenant: &Rc<Tenant>) -> oneshot::Sender<()> {
        let (store, tenant) = (Rc::downgrade(self), Rc::downgrade(tenant));
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_local(async move {
            receiver.await.ok();
            sleep(PASS_DELAY).await;
            let Some((store, tenant)) = store.upgrade().zip(tenant.upgrade()) else { return };
            run_coroutine(move || {
                if store.free_abandoned_pages(&Interrupt::new(tenant.clone())).is_ok() {
                    store.start_due_reclamation(&tenant);
                }
            })
            .await;
        });
        sender
    }

    fn run_reclamation_pass(self: &Rc<Self>, interrupt: &Interrupt) -> SqlResult<()> {
        let Reclaimer { zeroed_page_count, unchanged_page_count, written_pages, .. } =
            &self.reclaimer;
        interrupt.wait(sleep(PASS_DELAY))?;
        self.free_abandoned_pages(interrupt)?;
        written_pages.replace(Some(FixedBitSet::new()));
        unchanged_page_count.set(self.reclaimer.free_page_count.get());
        let (snapshot_lsn, page_count) =
            (self.get_head().lsn, self.reclaimer.count_unzeroed_pages());
        let Some(leaves) = self.open_snapshot().list_free_leaves(page_count, interrupt)? else {
            return Ok(());
        };
        let mut leaves = leaves.into_ones().map(|page_number| page_number as PageNumber);
        let mut batch: Vec<_> = leaves.by_ref().take(PAGES_PER_COMMIT).collect();
        while !batch.is_empty() {
            interrupt.wait(sleep(COMMIT_INTERVAL))?;
            // A full disk is no reason to stop, because these commits free its space.
            interrupt.wait(self.log.wait_for_capacity())?.ok();

            // Nothing yields from here to the commit.
            interrupt.check_cancellation()?;
            if !self.commit_lock.allows_commit(interrupt)
                || self.get_oldest_snapshot_lsn().is_some_and(|lsn| lsn < snapshot_lsn)
            {
                continue;
            }
            batch.retain(|page_number| !self.reclaimer.is_excluded(*page_number));
            let result = if batch.is_empty() { Ok(()) } else { self.commit_zero_pages(&batch) };
            match result {
                Ok(()) => batch = leaves.by_ref().take(PAGES_PER_COMMIT).collect(),
                Err(LogError::DiskFull) => interrupt.wait(sleep(DISK_FULL_DELAY))?,
                Err(error) => return Err(error.into()),
            }
        }
        zeroed_page_count.set(unchanged_page_count.get());
        self.rewrite_first_page(interrupt)
    }

    /// The pages bypass the cache. The head moves, because a delta against their old content is void.
    fn commit_zero_pages(&self, page_numbers: &[PageNumber]) -> Result<(), LogError> {
        let mut encoder = CommitEncoder::new(self.database, self.get_head().page_count);
        for &page_number in page_numbers {
            let mut page = [0; PAGE_SIZE];
            stamp_page(&mut page, self.database, page_number, self.log.get_next_lsn());
            encoder.add_page(page_number, None, &page);
        }
        let lsn = self.log.append_with_kind(encoder.finish(), CommitKind::Cleanup)?;
        self.discard_pages(page_numbers, lsn);
        self.head.update(|head| Version { lsn, ..head });
        Ok(())
    }
}

impl Snapshot {
    /// Returns the leaves among the first `page_count` pages of the free list, or `None` while any
    /// page is reserved.
    fn list_free_leaves(
        &self,
        page_count: u32,
        interrupt: &Interrupt,
    ) -> SqlResult<Option<FixedBitSet>> {
        let state = AllocationState::decode(&*self.read_first_page(interrupt)?);
        if state.reserved.first_trunk.is_some() {
            return Ok(None);
        }
        let mut leaves = FixedBitSet::with_capacity(state.end_page_number as usize);
        let (mut next_trunk, mut listed_count) = (state.free.first_trunk, 0);
        while let Some(page_number) = next_trunk.filter(|_| listed_count < page_count as usize) {
            interrupt.check()?;
            let trunk = Trunk::decode(&*self.read_page(page_number, interrupt)?);
            (next_trunk, listed_count) = (trunk.next_trunk, listed_count + 1 + trunk.leaves.len());
            leaves.extend(trunk.leaves.into_iter().map(|leaf| leaf as usize));
        }
        Ok(Some(leaves))
    }
}
