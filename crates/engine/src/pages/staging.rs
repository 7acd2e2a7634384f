//! Moves the pages of a large transaction to the log before it commits.
//!
//! A reserved page is invisible whatever it holds. The transaction that has reserved it may therefore
//! *stage* it: append it in a small commit of its own, and read it back through the cache. The final
//! commit changes only the pages that lead to the staged ones.
//!
//! - STAGE-1: only a page of the transaction's [`Reservation`] is staged.
//! - STAGE-2: staging never replaces a version that a view of the draft or an older snapshot needs.
//!   The new version waits in memory or in a [`DraftFile`]. The commit ends the use of earlier views.
//!
//! See `journal/large-transactions.md`.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use celldb_btree::PageSource;
use celldb_protocol::{PAGE_SIZE, PageNumber};
use celldb_sql_types::SqlResult;
use fixedbitset::FixedBitSet;

use super::draft::{DraftFile, DraftVersion};
use super::reader::PAGES_PER_INTERRUPT_CHECK;
use super::reservation::Reservation;
use super::{Overlay, PageMap, PageView, Snapshot};
use crate::EngineOptions;
use crate::interrupt::Interrupt;

/// A smaller transaction is one commit.
const MIN_DRAFT_BATCH_COUNT: usize = 4;
/// Each search for pages to stage reads the whole draft, which must have grown by this part since.
const GROWTH_DIVISOR: usize = 16;
/// Pages that STAGE-2 keeps from the log spill above this multiple of `max_rewritten_page_count`.
const SPILL_FACTOR: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StagingScope {
    /// The pages that are unlikely to change again, once there are enough of them.
    Settled,
    /// All pages, unless the commit would be no larger than one batch.
    All,
}

/// The progress of one transaction that may stage pages.
pub(super) struct Stager {
    /// The size of the draft at which the next search is due.
    due_page_count: usize,
    /// A page that changes after it was staged, such as a leaf of an index on random keys, is likely
    /// to change again. This many of them stay in the overlay.
    max_rewritten_page_count: usize,
    batch_page_count: usize,
    /// Unlike those of a [`DraftVersion`], a rollback does not remove any.
    staged_pages: FixedBitSet,
    file: Option<Rc<DraftFile>>,
    options: Rc<EngineOptions>,
}

impl Stager {
    pub fn new(options: &Rc<EngineOptions>) -> Self {
        let max_page_count = options.max_transaction_bytes / PAGE_SIZE;
        let batch_page_count = options.escalation.staging_batch_page_count;
        Self {
            batch_page_count,
            staged_pages: FixedBitSet::new(),
            file: None,
            options: options.clone(),
            due_page_count: (MIN_DRAFT_BATCH_COUNT * batch_page_count).min(max_page_count / 2),
            max_rewritten_page_count: max_page_count
                .min(options.max_database_memory_bytes / PAGE_SIZE)
                / 8,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.file.as_ref().map_or(0, |file| file.get_memory_bytes())
    }

    /// Stages pages of `draft`, which lies on `base`. Views have `published_versions` of it.
    pub fn stage_pages(
        &mut self,
        scope: StagingScope,
        draft: &mut DraftVersion,
        published_versions: &[Weak<RefCell<DraftVersion>>],
        reservation: &Reservation,
        base: &PageView,
    ) -> SqlResult<()> {
        let due_page_count = match scope {
            StagingScope::Settled => self.due_page_count,
            StagingScope::All => self.batch_page_count,
        };
        let stages_spilled = scope == StagingScope::All && draft.list_spilled_pages().len() > 0;
        if draft.list_pages().len() < due_page_count && !stages_spilled {
            return Ok(());
        }
        let (snapshot, interrupt) = (&base.base.0, &base.reader.interrupt);
        let views = Vec::from_iter(published_versions.iter().filter_map(Weak::upgrade));
        let (mut selected, retained) = self.select_pages(scope, draft, &views, reservation);
        if stages_spilled {
            selected.extend(draft.list_spilled_pages());
        } else if scope == StagingScope::Settled
            && retained.len() > SPILL_FACTOR * self.max_rewritten_page_count
        {
            self.spill_pages(&retained, draft, &views, base)?;
        }
        selected.sort_unstable();
        for batch in selected.chunks(self.batch_page_count) {
            interrupt.check()?;
            interrupt.wait(snapshot.store.log.wait_for_page_replicas())?;
            interrupt.wait(snapshot.store.log.wait_for_capacity())??;
            let mut overlay = Overlay::default();
            for &page_number in batch {
                let page = draft.read_own_page(page_number)?;
                overlay.write_page(page_number, page.expect("the draft has each selected page"));
                for mut view in views.iter().map(|view| view.borrow_mut()) {
                    view.is_overwritten |= stages_spilled && reads_from_store(&view, page_number);
                }
                self.staged_pages.grow_and_insert(page_number as usize);
            }
            snapshot.stage_batch(overlay, reservation, interrupt)?;
            for &page_number in batch {
                // A view with the same version would otherwise keep it in memory.
                let address = draft.find_page_address(page_number);
                for mut view in views.iter().map(|view| view.borrow_mut()) {
                    if view.find_page_address(page_number) == address {
                        view.mark_staged(page_number);
                    }
                }
                draft.mark_staged(page_number);
            }
            metrics::counter!("celldb_compute_staged_pages_total").increment(batch.len() as u64);
        }
        let page_count = draft.list_pages().len();
        self.due_page_count = page_count + self.batch_page_count.max(page_count / GROWTH_DIVISOR);
        Ok(())
    }

    /// Returns the pages in memory to stage, and those that STAGE-2 excludes.
    fn select_pages(
        &self,
        scope: StagingScope,
        draft: &DraftVersion,
        views: &[Rc<RefCell<DraftVersion>>],
        reservation: &Reservation,
    ) -> (Vec<PageNumber>, Vec<PageNumber>) {
        let is_read_from_store = |&page_number: &PageNumber| {
            self.staged_pages.contains(page_number as usize)
                && views.iter().any(|view| reads_from_store(&view.borrow(), page_number))
        };
        let (retained, candidates): (Vec<_>, Vec<_>) = (draft.list_pages())
            .map(|(page_number, _)| page_number)
            .filter(|&number| reservation.contains(number))
            .partition(is_read_from_store);
        let (rewritten, mut selected): (Vec<_>, Vec<_>) =
            candidates.into_iter().partition(|&page_number| draft.is_staged(page_number));
        if scope == StagingScope::All || rewritten.len() > self.max_rewritten_page_count {
            selected.extend(rewritten);
        }
        (selected, retained)
    }

    /// Moves `page_numbers` of `draft`, and of the `views` with the same versions, to the file.
    fn spill_pages(
        &mut self,
        page_numbers: &[PageNumber],
        draft: &mut DraftVersion,
        views: &[Rc<RefCell<DraftVersion>>],
        base: &PageView,
    ) -> SqlResult<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                let database_bytes = u64::from(base.get_page_count()) * PAGE_SIZE as u64;
                let max_size = self.options.max_temporary_bytes.max(database_bytes);
                let (directory, account) =
                    (&self.options.temporary_directory, base.reader.interrupt.get_memory_account());
                self.file.insert(DraftFile::create(directory, account, max_size)?)
            }
        };
        for batch in page_numbers.chunks(PAGES_PER_INTERRUPT_CHECK as usize) {
            base.reader.interrupt.check()?;
            for &page_number in batch {
                let page = draft.find_page(page_number).expect("a retained page is in memory");
                let (spilled, address) =
                    (file.write_page(page)?, draft.find_page_address(page_number));
                for mut view in views.iter().map(|view| view.borrow_mut()) {
                    if view.find_page_address(page_number) == address {
                        view.mark_spilled(page_number, spilled.clone());
                    }
                }
                draft.mark_spilled(page_number, spilled);
            }
        }
        Ok(())
    }
}

fn reads_from_store(view: &DraftVersion, page_number: PageNumber) -> bool {
    view.is_staged(page_number) && view.find_page_address(page_number).is_none()
}

impl Snapshot {
    /// Appends `batch` without creating a new version of the database.
    fn stage_batch(
        self: &Rc<Self>,
        batch: Overlay,
        reservation: &Reservation,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let (store, reuse_lsn) = (&self.store, reservation.last_reuse_lsn);
        let mut replaced = PageMap::default();
        if self.has_other_reader_before(reuse_lsn) {
            let reused = batch.pages.keys().copied().filter(|&page| reservation.is_reused(page));
            replaced = store.open_snapshot().read_pages(reused, interrupt)?;
        }

        // Nothing below yields, because a batch is small.
        interrupt.check_cancellation()?;
        let head = store.open_snapshot();
        let batch = head.encode_overlay(batch, interrupt)?;
        assert!(head.is_head(), "the head has moved past LSN {} within a batch", head.lsn);
        store.append_overlay(batch, replaced, None, reuse_lsn).map(drop)
    }
}
