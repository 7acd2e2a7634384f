//! Moves the pages of a large transaction to the log before it commits.
//!
//! A reserved page is invisible whatever it holds. The transaction that has reserved it may therefore
//! *stage* it: append it in a small commit of its own, and read it back through the cache. The final
//! commit changes only the pages that lead to the staged ones.
//!
//! - STAGE-1: only a page of the transaction's [`Reservation`] is staged.
//! - STAGE-2: staging never replaces a version that an open savepoint or an older snapshot needs.
//!
//! See `journal/large-transactions.md`.

use std::rc::Rc;

use celldb_protocol::PAGE_SIZE;
use celldb_sql_types::SqlResult;

use super::overlay::StageablePage;
use super::reservation::Reservation;
use super::{Overlay, PageMap, Snapshot};
use crate::EngineOptions;
use crate::interrupt::Interrupt;

/// A smaller transaction is one commit.
const MIN_OVERLAY_BATCH_COUNT: usize = 4;
/// Each search for pages to stage reads the whole overlay, which must have grown by this part since.
const GROWTH_DIVISOR: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StagingScope {
    /// The pages that are unlikely to change again, once there are enough of them.
    Settled,
    /// All pages, unless the commit would be no larger than one batch.
    All,
}

/// The progress of one transaction that may stage pages.
pub(super) struct Stager {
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
            batch_page_count,
            due_page_count: (MIN_OVERLAY_BATCH_COUNT * batch_page_count).min(max_page_count / 2),
            max_rewritten_page_count: max_page_count / 8,
        }
    }

    /// Stages pages of `overlay`, which lies on `snapshot`.
    pub fn stage_pages(
        &mut self,
        scope: StagingScope,
        overlay: &mut Overlay,
        reservation: &Reservation,
        snapshot: &Rc<Snapshot>,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let due_page_count = match scope {
            StagingScope::Settled => self.due_page_count,
            StagingScope::All => self.batch_page_count,
        };
        if overlay.pages.len() < due_page_count {
            return Ok(());
        }
        for batch in self.select_pages(scope, overlay, reservation).chunks(self.batch_page_count) {
            interrupt.check()?;
            interrupt.wait(snapshot.store.log.wait_for_capacity())??;
            snapshot.stage_batch(overlay.copy_for_staging(batch), reservation, interrupt)?;
            overlay.mark_staged(batch);
            metrics::counter!("celldb_compute_staged_pages_total").increment(batch.len() as u64);
        }
        let page_count = overlay.pages.len();
        self.due_page_count = page_count + self.batch_page_count.max(page_count / GROWTH_DIVISOR);
        Ok(())
    }

    /// Returns the pages to stage, in ascending order.
    fn select_pages(
        &self,
        scope: StagingScope,
        overlay: &Overlay,
        reservation: &Reservation,
    ) -> Vec<StageablePage> {
        let (rewritten, mut selected): (Vec<_>, Vec<_>) = overlay
            .list_stageable_pages(|page_number| reservation.contains(page_number))
            .partition(|page| overlay.is_staged(page.number));
        if scope == StagingScope::All || rewritten.len() > self.max_rewritten_page_count {
            selected.extend(rewritten);
        }
        selected.sort_unstable();
        selected
    }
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
