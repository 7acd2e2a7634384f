//! Moves the pages of a large transaction to the log before it commits.
//!
//! A page that the head does not use, because it is free or lies past the end of SQLite's file, is
//! invisible whatever it holds. A transaction that holds the database lock may therefore *stage*
//! it: append it in a small commit of its own, and read it back through the cache. The final commit
//! changes only the pages that lead to the staged ones. A rollback or a takeover has nothing to undo.
//!
//! - STAGE-1: only a page that the head does not use is staged, and only while the head cannot move.
//! - STAGE-2: staging never replaces a version that an open savepoint or an older snapshot needs.
//!
//! See `journal/large-transactions.md`.

use std::rc::Rc;

use celldb_protocol::{PAGE_SIZE, PageNumber};
use celldb_sql_types::SqlResult;

use super::sqlite_file::{FIRST_PAGE_NUMBER, UnusedPages, create_empty_database};
use super::{Overlay, PageMap, Snapshot};
use crate::EngineOptions;
use crate::interrupt::Interrupt;

/// A smaller transaction is one commit.
const MIN_OVERLAY_BATCH_COUNT: usize = 4;
/// Each search for pages to stage reads the whole overlay, which must have grown by this part since.
const GROWTH_DIVISOR: usize = 16;

/// The progress of one transaction that may stage pages.
pub(crate) struct Stager {
    /// `None` until the first search.
    unused_pages: Option<UnusedPages>,
    /// The size of the overlay at which the next search is due.
    due_page_count: usize,
    /// A page that changes after it was staged, such as a leaf of an index on random keys, is likely
    /// to change again. This many of them stay in the overlay.
    max_rewritten_page_count: usize,
    batch_page_count: usize,
}

impl Stager {
    pub fn new(options: &EngineOptions) -> Self {
        let max_page_count = options.max_transaction_bytes / PAGE_SIZE;
        let batch_page_count = options.escalation.staging_batch_page_count;
        Self {
            unused_pages: None,
            batch_page_count,
            due_page_count: (MIN_OVERLAY_BATCH_COUNT * batch_page_count).min(max_page_count / 2),
            max_rewritten_page_count: max_page_count / 8,
        }
    }

    /// Stages pages of `overlay` if it has grown enough. `snapshot` must be the head and stay so.
    /// After an error, the writes since the last savepoint must be rolled back.
    pub fn stage_pages(
        &mut self,
        overlay: &mut Overlay,
        snapshot: &Rc<Snapshot>,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        if overlay.pages.len() < self.due_page_count {
            return Ok(());
        }
        for batch in self.select_pages(overlay, snapshot, interrupt)?.chunks(self.batch_page_count)
        {
            interrupt.check()?;
            interrupt.wait(snapshot.store.log.wait_for_capacity())??;
            snapshot.stage_batch(overlay.take_for_staging(batch), interrupt)?;
            metrics::counter!("celldb_compute_staged_pages_total").increment(batch.len() as u64);
        }
        let page_count = overlay.pages.len();
        self.due_page_count = page_count + self.batch_page_count.max(page_count / GROWTH_DIVISOR);
        Ok(())
    }

    /// Returns the pages to stage, in ascending order.
    fn select_pages(
        &mut self,
        overlay: &Overlay,
        snapshot: &Snapshot,
        interrupt: &Interrupt,
    ) -> SqlResult<Vec<PageNumber>> {
        let unused_pages = match &mut self.unused_pages {
            Some(unused_pages) => unused_pages,
            empty => empty.insert(UnusedPages::open(snapshot, interrupt)?),
        };
        unused_pages.read_free_list(overlay.count_written_pages(), snapshot, interrupt)?;
        let (rewritten, mut selected): (Vec<_>, Vec<_>) = overlay
            .list_stageable_pages(|page_number| unused_pages.contains(page_number))
            .partition(|&page_number| overlay.is_staged(page_number));
        if rewritten.len() > self.max_rewritten_page_count {
            selected.extend(rewritten);
        }
        selected.sort_unstable();
        Ok(selected)
    }
}

impl Snapshot {
    /// Appends `batch` without creating a new version of the database.
    fn stage_batch(self: &Rc<Self>, mut batch: Overlay, interrupt: &Interrupt) -> SqlResult<()> {
        let store = &self.store;
        // SQLite accepts an empty file, but not one that starts with a page of zeros.
        if self.get_page_count() == FIRST_PAGE_NUMBER {
            batch.write_page(FIRST_PAGE_NUMBER, create_empty_database());
        }
        let batch = self.encode_overlay(batch, interrupt)?;
        let replaced = match store.get_oldest_snapshot_lsn() == Some(self.lsn) {
            true => PageMap::default(),
            false => self.fetch_replaced_pages(&batch, interrupt)?,
        };

        // Nothing below yields.
        interrupt.check_cancellation()?;
        assert!(self.is_head(), "STAGE-1 violated: the head has moved past LSN {}", self.lsn);
        store.append_overlay(batch, replaced, None, |reader| !reader.is_head())?;
        self.page_count.set(store.get_head().page_count);
        Ok(())
    }
}
