//! The pages as the B-trees of one transaction read them.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_btree::{PageId, PageSource};
use celldb_protocol::{Lsn, Page, PageNumber};
use celldb_sql_types::{SqlError, SqlResult};
use smallvec::SmallVec;

use super::draft::DraftVersion;
use super::{HEADER_PAGE_COUNT, PageStore, Snapshot, get_page_number};
use crate::interrupt::Interrupt;
use crate::page_pins::PagePins;

/// Work that does little per page, such as dropping a table, yields by this count.
pub(super) const PAGES_PER_INTERRUPT_CHECK: u64 = 64;

/// What the views of one transaction share.
pub(crate) struct PageReader {
    pub(super) store: Rc<PageStore>,
    pub interrupt: Rc<Interrupt>,
    pins: RefCell<Option<PagePins>>,
    /// The transaction's only reference to each snapshot, so that it can tell whether others have one.
    snapshots: RefCell<SmallVec<[Weak<OwnSnapshot>; 2]>>,
    pub cached_read_count: Cell<u64>,
    pub fetched_read_count: Cell<u64>,
    /// Whether the transaction has announced pages, and may not have read them.
    pub has_announced_pages: Cell<bool>,
    /// The commit keeps no replaced page for its own transaction.
    pub(super) has_committed: Cell<bool>,
}

pub(super) struct OwnSnapshot(pub Rc<Snapshot>);

impl PageReader {
    pub fn new(store: Rc<PageStore>, interrupt: Rc<Interrupt>) -> Rc<Self> {
        Rc::new(Self {
            store,
            interrupt,
            pins: RefCell::default(),
            snapshots: RefCell::default(),
            cached_read_count: Cell::new(0),
            fetched_read_count: Cell::new(0),
            has_announced_pages: Cell::new(false),
            has_committed: Cell::new(false),
        })
    }

    pub fn open_head(self: &Rc<Self>) -> PageView {
        let snapshots = &mut *self.snapshots.borrow_mut();
        let newest = snapshots.last().and_then(Weak::upgrade).filter(|own| own.0.is_head());
        let base = newest.unwrap_or_else(|| {
            let own = Rc::new(OwnSnapshot(self.store.open_snapshot()));
            snapshots.retain(|own| own.strong_count() > 0);
            snapshots.push(Rc::downgrade(&own));
            own
        });
        PageView { reader: self.clone(), base, draft: None }
    }

    /// Returns the LSN of the oldest snapshot that the transaction has, or else that of the head.
    pub fn get_oldest_lsn(&self) -> Lsn {
        let snapshots = self.snapshots.borrow();
        let lsns = snapshots.iter().filter_map(Weak::upgrade).map(|own| own.0.lsn);
        lsns.min().unwrap_or(self.store.get_head().lsn)
    }

    /// Returns a view of the snapshot of another transaction.
    pub fn adopt_snapshot(self: &Rc<Self>, snapshot: &Rc<Snapshot>) -> PageView {
        let base = Rc::new(OwnSnapshot(snapshot.clone()));
        self.snapshots.borrow_mut().push(Rc::downgrade(&base));
        PageView { reader: self.clone(), base, draft: None }
    }

    /// Returns whether anything but this transaction uses a snapshot.
    pub(super) fn has_other_reader(&self) -> bool {
        let snapshots = self.snapshots.borrow();
        let is_private = |lsn: Lsn| {
            let mut snapshots = snapshots.iter().filter_map(Weak::upgrade);
            snapshots.any(|own| own.0.lsn == lsn && Rc::strong_count(&own.0) == 1)
        };
        self.store.find_snapshot(|lsn| !is_private(lsn)).is_some()
    }

    /// Returns the page, and blocks to fetch it if it is not in memory.
    #[inline]
    pub(super) fn read_page(
        &self,
        snapshot: &Snapshot,
        page_number: PageNumber,
    ) -> SqlResult<Arc<Page>> {
        if self.has_committed.get() {
            return Err(SqlError::internal("a transaction has read a page after its commit"));
        }
        let (page, counter) = match snapshot.find_page(page_number)? {
            Some(page) => (page, &self.cached_read_count),
            None => (snapshot.fetch_page(page_number, &self.interrupt)?, &self.fetched_read_count),
        };
        counter.update(|count| count + 1);
        snapshot.pin_page(page_number, &mut self.pins.borrow_mut());
        Ok(page)
    }
}

/// A snapshot, with one version of a draft on top.
#[derive(Clone)]
pub(crate) struct PageView {
    pub(super) reader: Rc<PageReader>,
    pub(super) base: Rc<OwnSnapshot>,
    pub(super) draft: Option<Rc<RefCell<DraftVersion>>>,
}

impl PageView {
    pub fn share_snapshot(&self) -> Rc<Snapshot> {
        self.base.0.clone()
    }

    pub fn get_lsn(&self) -> Lsn {
        self.base.0.lsn
    }

    /// Like [`read_page`](PageSource::read_page), with `draft` in place of the view's own.
    #[inline]
    pub(super) fn read_draft_page(
        &self,
        draft: Option<&DraftVersion>,
        page_id: PageId,
    ) -> SqlResult<Arc<Page>> {
        let (reader, page_number) = (&*self.reader, get_page_number(page_id));
        if (reader.cached_read_count.get() + 1).is_multiple_of(PAGES_PER_INTERRUPT_CHECK) {
            reader.interrupt.check()?;
        }
        if let Some(draft) = draft {
            if let Some(page) = draft.read_own_page(page_number)? {
                reader.cached_read_count.update(|count| count + 1);
                return Ok(page);
            } else if draft.is_staged(page_number) {
                return reader.read_page(&reader.store.open_snapshot(), page_number);
            }
        }
        reader.read_page(&self.base.0, page_number)
    }

    /// Like [`find_page`](PageSource::find_page), with `draft` in place of the view's own.
    pub(super) fn find_draft_page(
        &self,
        draft: Option<&DraftVersion>,
        page_id: PageId,
    ) -> Option<Arc<Page>> {
        let page_number = get_page_number(page_id);
        let is_unavailable = |draft: &DraftVersion| {
            draft.is_overwritten || draft.find_spilled_page(page_number).is_some()
        };
        if draft.is_some_and(is_unavailable) {
            return None;
        }
        match draft.map(|draft| (draft.find_page(page_number), draft.is_staged(page_number))) {
            Some((Some(page), _)) => Some(page.clone()),
            Some((None, true)) => self.reader.store.get_cached_page(page_number),
            _ => self.base.0.find_page(page_number).ok()?,
        }
    }
}

impl PageSource for PageView {
    fn get_page_count(&self) -> u32 {
        // A draft uses pages that were reserved after its snapshot.
        self.reader.store.get_head().page_count - HEADER_PAGE_COUNT
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.read_draft_page(self.draft.as_ref().map(|draft| draft.borrow()).as_deref(), page_id)
    }

    fn find_page(&self, page_id: PageId) -> Option<Arc<Page>> {
        self.find_draft_page(self.draft.as_ref().map(|draft| draft.borrow()).as_deref(), page_id)
    }

    fn get_prefetch_limit(&self) -> usize {
        self.reader.store.get_prefetch_limit()
    }

    fn announce_pages(&self, page_ids: &[PageId]) {
        if page_ids.is_empty() {
            return;
        }
        self.reader.has_announced_pages.set(true);
        let page_ids = page_ids.iter().filter(|id| (1..=self.get_page_count()).contains(id));
        let (page_numbers, pins) = (page_ids.copied().map(get_page_number), &self.reader.pins);
        self.reader.store.start_fetch(page_numbers.clone());
        for page_number in page_numbers {
            // The fetched pages would otherwise evict the cached ones before those are read.
            self.reader.store.record_use(page_number);
            // A buffered write announces pages that only its commit reads.
            self.base.0.pin_page(page_number, &mut pins.borrow_mut());
        }
    }
}
