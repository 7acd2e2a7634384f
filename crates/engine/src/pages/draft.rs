//! The private pages of DDL or of a large transaction.
//!
//! A draft writes only the pages of its own tables, of the schema and of its [`Reservation`], none of
//! which other commits change. It therefore applies to any later version, once the free lists are
//! joined. Its copy of the first page has a free list of only the committed pages that it has freed.
//! It does not reuse those, because it could not stage them.

mod file;

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_btree::{FIRST_PAGE, PageId, PageSink, PageSource, add_free_page};
use celldb_protocol::{PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::{SqlError, SqlResult};
use rpds::{RedBlackTreeMap, Stack};

use super::buffer::create_page;
use super::reservation::Reservation;
use super::sqlite_file::{AllocationState, FIRST_PAGE_NUMBER, PageList, Trunk};
use super::staging::{Stager, StagingScope};
use super::{CommitPages, PageView, get_page_id, get_page_number};
use crate::EngineOptions;
pub(super) use file::DraftFile;
use file::SpilledPage;

/// A reservation adds this part of the pages so far, so that a small transaction leaves few unused.
const GROWTH_DIVISOR: usize = 4;
const RESERVATION_SIZES: RangeInclusive<usize> = 2..=256;

/// The state of a draft at one time. A clone shares its memory.
#[derive(Clone, Default)]
pub(super) struct DraftVersion {
    /// The second field counts the page versions of all clones.
    pages: RedBlackTreeMap<PageNumber, (Arc<Page>, Rc<()>)>,
    /// The changed pages that are not in `pages`. All of them belong to the reservation.
    spilled_pages: RedBlackTreeMap<PageNumber, Rc<SpilledPage>>,
    /// Whether the commit has replaced a staged page that this earlier version needs.
    pub is_overwritten: bool,
    /// The pages that have moved to the store: 64 bits for each block that has one.
    staged_blocks: RedBlackTreeMap<PageNumber, u64>,
    /// How many of [`DraftPages::taken_pages`] have been allocated.
    allocated_count: usize,
    /// Those of them that have been freed again.
    reusable_pages: Stack<PageNumber>,
    last_free_trunk: Option<PageNumber>,
}

impl DraftVersion {
    pub fn find_page(&self, page_number: PageNumber) -> Option<&Arc<Page>> {
        self.pages.get(&page_number).map(|(page, _)| page)
    }

    pub fn list_pages(&self) -> impl ExactSizeIterator<Item = (PageNumber, &Arc<Page>)> {
        self.pages.iter().map(|(&page_number, (page, _))| (page_number, page))
    }

    pub fn find_spilled_page(&self, page_number: PageNumber) -> Option<&Rc<SpilledPage>> {
        self.spilled_pages.get(&page_number)
    }

    pub fn list_spilled_pages(&self) -> impl ExactSizeIterator<Item = PageNumber> {
        self.spilled_pages.iter().map(|(&page_number, _)| page_number)
    }

    /// Returns the page, unless it is read from the store or from the base.
    #[inline]
    pub fn read_own_page(&self, page_number: PageNumber) -> SqlResult<Option<Arc<Page>>> {
        if self.is_overwritten {
            return Err(SqlError::internal("a commit has read an earlier version of its draft"));
        }
        match self.find_page(page_number) {
            Some(page) => Ok(Some(page.clone())),
            None => self.find_spilled_page(page_number).map(|page| page.read_page()).transpose(),
        }
    }

    /// Identifies the version that [`read_own_page`](Self::read_own_page) returns.
    pub fn find_page_address(&self, page_number: PageNumber) -> Option<*const ()> {
        (self.find_page(page_number).map(|page| Arc::as_ptr(page).cast()))
            .or_else(|| self.find_spilled_page(page_number).map(|page| Rc::as_ptr(page).cast()))
    }

    pub fn mark_spilled(&mut self, page_number: PageNumber, page: Rc<SpilledPage>) {
        self.pages.remove_mut(&page_number);
        self.spilled_pages.insert_mut(page_number, page);
    }

    fn remove_page(&mut self, page_number: PageNumber) {
        self.pages.remove_mut(&page_number);
        self.spilled_pages.remove_mut(&page_number);
    }

    /// Returns whether the page is read from the store, unless this version has its own.
    pub fn is_staged(&self, page_number: PageNumber) -> bool {
        let bits = self.staged_blocks.get(&(page_number / 64));
        bits.is_some_and(|bits| bits >> (page_number % 64) & 1 == 1)
    }

    /// Drops a page that the store now has.
    pub fn mark_staged(&mut self, page_number: PageNumber) {
        let bits = self.staged_blocks.get(&(page_number / 64)).unwrap_or(&0);
        self.staged_blocks.insert_mut(page_number / 64, bits | 1 << (page_number % 64));
        self.remove_page(page_number);
    }
}

pub(crate) struct DraftPages {
    base: PageView,
    version: DraftVersion,
    /// The versions that views have.
    published_versions: Vec<Weak<RefCell<DraftVersion>>>,
    page_counter: Rc<()>,
    reservation: Reservation,
    taken_pages: Vec<PageNumber>,
    stager: Stager,
}

impl DraftPages {
    /// The caller must hold the maintenance lock for as long as the result exists.
    pub fn open(head: PageView, options: &Rc<EngineOptions>) -> SqlResult<Self> {
        let reader = &head.reader;
        let reservation =
            Reservation::open(&reader.store, options.max_database_bytes, &reader.interrupt)?;
        Ok(Self {
            base: reader.open_head(),
            version: DraftVersion::default(),
            published_versions: Vec::new(),
            page_counter: Rc::default(),
            reservation,
            taken_pages: Vec::new(),
            stager: Stager::new(options),
        })
    }

    /// Returns the current pages, which later writes do not affect.
    pub fn create_view(&mut self) -> PageView {
        let version = Rc::new(RefCell::new(self.version.clone()));
        if self.published_versions.len() == self.published_versions.capacity() {
            self.published_versions.retain(|version| version.strong_count() > 0);
            self.published_versions.reserve(self.published_versions.len());
        }
        self.published_versions.push(Rc::downgrade(&version));
        PageView { draft: Some(version), ..self.base.clone() }
    }

    /// Discards the writes since `view` was created, or all writes.
    pub fn restore_view(&mut self, view: Option<&PageView>) {
        self.version = view
            .and_then(|view| view.draft.as_ref())
            .map(|draft| draft.borrow().clone())
            .unwrap_or_default();
    }

    pub fn advance_to_head(&mut self) {
        self.base = self.base.reader.open_head();
    }

    /// Returns the size of the page versions in memory, those of views included.
    pub fn get_memory_bytes(&self) -> usize {
        (Rc::strong_count(&self.page_counter) - 1) * PAGE_SIZE + self.stager.get_memory_bytes()
    }

    /// While `is_raised`, new pages may exceed the size limit, because a deletion needs them.
    pub fn set_size_limit_raised(&mut self, is_raised: bool) {
        self.reservation.is_size_limit_raised = is_raised;
    }

    pub fn stage_pages(&mut self, scope: StagingScope) -> SqlResult<()> {
        let Self { base, version, published_versions, reservation, stager, .. } = self;
        stager.stage_pages(scope, version, published_versions, reservation, base)
    }

    /// Writes the draft to `output`, which has no writes yet. It joins the free lists, frees the pages
    /// that the draft has not used, and empties the reserved list.
    pub fn copy_to_commit(&self, output: &mut CommitPages) -> SqlResult<()> {
        if self.version.is_overwritten || !self.version.spilled_pages.is_empty() {
            return Err(SqlError::internal("the draft of a commit has not been staged"));
        }
        let shared = AllocationState::decode(&*output.read_page(FIRST_PAGE)?);
        for (page_number, page) in self.version.list_pages() {
            output.overlay.write_page(page_number, page.clone());
        }
        let mut free = shared.free;
        if let Some(page_number) = self.version.last_free_trunk {
            let own = AllocationState::decode(&*output.read_page(FIRST_PAGE)?).free;
            let trunk = Trunk::decode(&*output.read_page(get_page_id(page_number))?);
            let trunk = Trunk { next_trunk: free.first_trunk, ..trunk };
            output.overlay.write_page(page_number, trunk.encode());
            free = PageList { page_count: own.page_count + free.page_count, ..own };
        }
        let state = AllocationState::new(shared.end_page_number, free);
        let first_page = state.encode(&*output.read_page(FIRST_PAGE)?);
        output.overlay.write_page(FIRST_PAGE_NUMBER, first_page);

        let mut unused_pages = self.taken_pages[self.version.allocated_count..].to_vec();
        unused_pages.extend(&self.version.reusable_pages);
        unused_pages.extend(self.reservation.list_untaken_pages());
        unused_pages.sort_unstable();
        unused_pages.into_iter().rev().try_for_each(|number| output.free_page(get_page_id(number)))
    }

    fn put_page(&mut self, page_id: PageId, page: Arc<Page>) {
        self.version.spilled_pages.remove_mut(&get_page_number(page_id));
        self.version.pages.insert_mut(get_page_number(page_id), (page, self.page_counter.clone()));
    }
}

impl PageSource for DraftPages {
    fn get_page_count(&self) -> u32 {
        self.base.get_page_count()
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.base.read_draft_page(Some(&self.version), page_id)
    }

    fn find_page(&self, page_id: PageId) -> Option<Arc<Page>> {
        self.base.find_draft_page(Some(&self.version), page_id)
    }

    fn get_prefetch_limit(&self) -> usize {
        self.base.get_prefetch_limit()
    }

    fn announce_pages(&self, page_ids: &[PageId]) {
        self.base.announce_pages(page_ids);
    }
}

impl PageSink for DraftPages {
    fn modify_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        let page_number = get_page_number(page_id);
        if !self.version.pages.contains_key(&page_number) {
            self.put_page(page_id, self.read_page(page_id)?);
        }
        let (page, _) = self.version.pages.get_mut(&page_number).expect("the page has been added");
        Ok(Arc::make_mut(page))
    }

    fn reset_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        self.put_page(page_id, create_page(|page| page.fill(0)));
        self.modify_page(page_id)
    }

    fn allocate_page(&mut self) -> SqlResult<PageId> {
        if let Some(&page_number) = self.version.reusable_pages.peek() {
            self.version.reusable_pages.pop_mut();
            return Ok(get_page_id(page_number));
        }
        if self.version.allocated_count == self.taken_pages.len() {
            let page_count = (self.taken_pages.len() / GROWTH_DIVISOR)
                .clamp(*RESERVATION_SIZES.start(), *RESERVATION_SIZES.end());
            let PageView { base, reader, .. } = &self.base;
            let pages = self.reservation.take_pages(page_count, &base.0, &reader.interrupt)?;
            self.taken_pages.extend(pages);
        }
        self.version.allocated_count += 1;
        Ok(get_page_id(self.taken_pages[self.version.allocated_count - 1]))
    }

    fn free_page(&mut self, page_id: PageId) -> SqlResult<()> {
        let page_number = get_page_number(page_id);
        self.version.remove_page(page_number);
        if self.reservation.contains(page_number) {
            self.version.reusable_pages.push_mut(page_number);
            return Ok(());
        }
        if self.version.last_free_trunk.is_none() {
            let first_page = self.read_page(FIRST_PAGE)?;
            let state = AllocationState {
                free: PageList::default(),
                ..AllocationState::decode(&first_page)
            };
            self.put_page(FIRST_PAGE, state.encode(&first_page));
            self.version.last_free_trunk = Some(page_number);
        }
        add_free_page(self, page_id)
    }
}
