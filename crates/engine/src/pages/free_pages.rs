//! Finds the pages that no open snapshot uses.
//!
//! A commit need not fetch such a page to overwrite it. All open transactions would otherwise wait
//! for the same free page, and all but one would then start again with the next.

use std::rc::Rc;
use std::sync::Arc;

use celldb_protocol::{Lsn, Page, PageNumber};

use super::PageStore;
use super::sqlite_file::{AllocationState, FIRST_PAGE_NUMBER, Trunk};

/// Bounds the time of a search, which does not yield.
const MAX_CANDIDATE_COUNT: usize = 32;
const MAX_TRUNK_VERSION_COUNT: usize = 256;

impl PageStore {
    /// Returns some of the uncached pages among `page_numbers`: those that are leaves of the first
    /// trunk of the free list in every open snapshot.
    pub(super) fn list_unused_pages(
        self: &Rc<Self>,
        page_numbers: impl Iterator<Item = PageNumber>,
    ) -> Vec<PageNumber> {
        let uncached = page_numbers.filter(|number| !self.table.lock().pages.contains_key(number));
        let mut candidates: Vec<_> = uncached.take(MAX_CANDIDATE_COUNT).collect();
        if candidates.is_empty() {
            return candidates;
        }
        let Some(trunks) = self.list_first_trunks() else { return Vec::new() };
        for trunk in trunks {
            let leaves = Trunk::decode(&trunk).leaves;
            candidates.retain(|page_number| leaves.contains(page_number));
        }
        candidates
    }

    /// Returns `None` unless each open snapshot has a trunk, and that is in memory. It also does while
    /// pages are reserved: staging may have replaced the trunk of that transaction's snapshot.
    fn list_first_trunks(self: &Rc<Self>) -> Option<Vec<Arc<Page>>> {
        if !self.spilled_snapshots.borrow().is_empty() {
            return None;
        }
        let snapshots: Vec<_> = self.table.lock().old_versions.list_snapshots().collect();
        let find_trunk = |lsn| {
            let state = AllocationState::decode(&*self.find_version(FIRST_PAGE_NUMBER, lsn)?);
            let trunk = state.free.first_trunk.filter(|_| state.reserved.first_trunk.is_none())?;
            self.find_version(trunk, lsn)
        };
        let mut trunks: Vec<_> = snapshots.into_iter().map(find_trunk).collect::<Option<_>>()?;
        trunks.dedup_by(|next, previous| Arc::ptr_eq(next, previous));
        (trunks.len() <= MAX_TRUNK_VERSION_COUNT).then_some(trunks)
    }

    fn find_version(self: &Rc<Self>, page_number: PageNumber, lsn: Lsn) -> Option<Arc<Page>> {
        let old_version = self.table.lock().old_versions.find_page(page_number, lsn).cloned();
        old_version.or_else(|| self.get_cached_page(page_number))
    }
}
