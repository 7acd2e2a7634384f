//! Makes SQLite allocate the pages of a pinned transaction from a [`Reservation`].
//!
//! The transaction's first page claims a huge file with a huge free list. Each trunk of that list is
//! generated when SQLite reads it, from newly reserved pages. The transaction therefore writes only
//! the pages of its own tables, of the schema and of its reservation, none of which other commits
//! change. Its overlay applies to any later version, once the free lists are joined.

use std::ops::RangeInclusive;
use std::rc::Rc;

use celldb_protocol::{PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashMap;

use super::reservation::{Reservation, prepend_trunks};
use super::sqlite_file::{AllocationState, FIRST_PAGE_NUMBER, PageList, Trunk};
use super::staging::{Stager, StagingScope};
use super::{Overlay, Snapshot};
use crate::EngineOptions;
use crate::interrupt::Interrupt;

/// The size that SQLite sees. It takes a higher page number for corruption.
pub(crate) const CLAIMED_PAGE_COUNT: u32 = i32::MAX as u32;
/// SQLite adds the pages that it frees, and the sum must stay below the size.
const CLAIMED_FREE_PAGE_COUNT: u32 = CLAIMED_PAGE_COUNT / 2;

/// A trunk lists this part of the pages so far, so that a small transaction leaves few unused.
const GROWTH_DIVISOR: usize = 4;
const LEAF_COUNTS: RangeInclusive<usize> = 1..=255;

/// A generated trunk.
struct Extent {
    next_trunk: PageNumber,
    leaves: Box<[RangeInclusive<PageNumber>]>,
}

impl Extent {
    fn encode(&self) -> Rc<Page> {
        let mut leaves: Vec<_> = self.leaves.iter().cloned().flatten().collect();
        // SQLite takes the first leaf and moves the last one there, so this order ascends.
        leaves[1..].reverse();
        Trunk { next_trunk: Some(self.next_trunk), leaves }.encode()
    }
}

pub(crate) struct PrivateAllocator {
    reservation: Reservation,
    stager: Stager,
    /// By the page number of the trunk. SQLite reads a trunk again after a rollback to a savepoint.
    extents: FxHashMap<PageNumber, Extent>,
    /// The trunks and the leaves of `extents`.
    listed_page_count: usize,
    /// The end of the list, which SQLite has not read yet.
    last_trunk: PageNumber,
}

impl PrivateAllocator {
    /// Writes the first page to `overlay`, which must be empty. The caller must hold the maintenance
    /// lock for as long as the result exists.
    pub fn open(
        overlay: &mut Overlay,
        snapshot: &Snapshot,
        options: &EngineOptions,
        interrupt: &Interrupt,
    ) -> SqlResult<Self> {
        let mut reservation =
            Reservation::open(&snapshot.store, options.max_database_bytes, interrupt)?;
        let pages = reservation.take_pages(LEAF_COUNTS.start() + 2, snapshot, interrupt)?;
        let free = PageList { first_trunk: Some(pages[0]), page_count: CLAIMED_FREE_PAGE_COUNT };
        let state = AllocationState::new(CLAIMED_PAGE_COUNT, free);
        overlay.write_page(FIRST_PAGE_NUMBER, state.encode(&*snapshot.read_first_page(interrupt)?));
        let mut allocator = Self {
            reservation,
            stager: Stager::new(options),
            extents: FxHashMap::default(),
            listed_page_count: 0,
            last_trunk: pages[0],
        };
        allocator.add_extent(&pages[1..]);
        Ok(allocator)
    }

    /// Defines `last_trunk`. `pages` are its leaves, followed by the next trunk.
    fn add_extent(&mut self, pages: &[PageNumber]) {
        let (&next_trunk, leaves) = pages.split_last().expect("an extent has a next trunk");
        let runs = leaves.chunk_by(|left, right| left + 1 == *right);
        let leaves = runs.map(|run| run[0]..=run[run.len() - 1]).collect();
        self.extents.insert(self.last_trunk, Extent { next_trunk, leaves });
        self.listed_page_count += pages.len();
        self.last_trunk = next_trunk;
    }

    /// Returns a page that `overlay` lacks, or `None` if it is not reserved.
    pub fn read_page(
        &mut self,
        page_number: PageNumber,
        overlay: &Overlay,
        snapshot: &Snapshot,
        interrupt: &Interrupt,
    ) -> SqlResult<Option<ReservedPage>> {
        if !self.reservation.contains(page_number) {
            return Ok(None);
        }
        if overlay.is_staged(page_number) {
            return Ok(Some(ReservedPage::Staged(snapshot.store.open_snapshot())));
        }
        if page_number == self.last_trunk {
            let leaf_count = (self.listed_page_count / GROWTH_DIVISOR)
                .clamp(*LEAF_COUNTS.start(), *LEAF_COUNTS.end());
            let pages = self.reservation.take_pages(leaf_count + 1, snapshot, interrupt)?;
            self.add_extent(&pages);
        }
        // SQLite reads any other page only to overwrite it.
        let trunk = self.extents.get(&page_number).map(Extent::encode);
        Ok(Some(ReservedPage::Generated(trunk.unwrap_or_else(|| Rc::new([0; PAGE_SIZE])))))
    }

    /// See [`Stager::stage_pages`].
    pub fn stage_pages(
        &mut self,
        scope: StagingScope,
        overlay: &mut Overlay,
        snapshot: &Rc<Snapshot>,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        self.stager.stage_pages(scope, overlay, &self.reservation, snapshot, interrupt)
    }

    /// Makes `overlay` a successor of `head`: appends the free list of `head` to its own, frees the
    /// pages that it has not used, and empties the reserved list.
    pub fn join_free_lists(
        self,
        overlay: &mut Overlay,
        head: &Snapshot,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let shared = AllocationState::decode(&*head.read_first_page(interrupt)?);
        for (&page_number, extent) in &self.extents {
            if overlay.get_page(page_number).is_none() && !overlay.is_staged(page_number) {
                overlay.write_page(page_number, extent.encode());
            }
        }
        let mut leaves: Vec<_> = self.reservation.list_untaken_pages().collect();
        let mut next_trunk = shared.free.first_trunk;
        let further_pages = leaves.split_off(leaves.len().min(Trunk::MAX_LEAF_COUNT));
        prepend_trunks(&further_pages, &mut next_trunk, overlay);
        overlay.write_page(self.last_trunk, Trunk { next_trunk, leaves }.encode());

        let first_page = overlay.get_page(FIRST_PAGE_NUMBER).expect("open has written it").clone();
        let own = AllocationState::decode(&first_page).free;
        let page_count = own.page_count + shared.reserved.page_count + shared.free.page_count
            - CLAIMED_FREE_PAGE_COUNT;
        let state = AllocationState::new(shared.end_page_number, PageList { page_count, ..own });
        overlay.write_page(FIRST_PAGE_NUMBER, state.encode(&first_page));
        Ok(())
    }
}

pub(crate) enum ReservedPage {
    Generated(Rc<Page>),
    /// The transaction's version of the page is in this snapshot.
    Staged(Rc<Snapshot>),
}
