//! Reads a snapshot from another thread than its owner's.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_btree::{PageId, PageSource};
use celldb_protocol::{Lsn, Page, PageNumber};
use celldb_sql_types::SqlResult;
use tokio::sync::Notify;

use super::cache::UseClock;
use super::page_table::{PageTable, SharedPageTable};
use super::reader::PAGES_PER_INTERRUPT_CHECK;
use super::store::MAX_PAGES_PER_FETCH;
use super::{HEADER_PAGE_COUNT, PageMap, Snapshot, get_page_number};
use crate::follower::create_declined_error;
use crate::interrupt::Interrupt;

/// The misses of different queries share a fetch of up to this size, which costs the owner's thread
/// little more than a fetch of one page.
const MAX_MERGED_PAGE_COUNT: usize = 16;
/// Bounds the memory that one [`RemotePages`] keeps outside the cache.
const MAX_KEPT_PAGE_COUNT: usize = 256;
/// A query that waits for pages more often is declined.
const MAX_WAIT_COUNT: u32 = 16;

/// It is `Send`. Its reads fail once the owner has dropped the [`Snapshot`], or has spilled it.
pub(crate) struct RemoteSnapshot {
    table: SharedPageTable,
    pub lsn: Lsn,
    page_count: u32,
    clock: UseClock,
    prefetch_limit: usize,
    hit_counter: metrics::Counter,
    fetch_requested: Arc<Notify>,
}

impl Snapshot {
    /// After `fetch_requested` is notified, the owner must call
    /// [`send_requests`](super::PageStore::send_requests).
    pub fn share(&self, fetch_requested: Arc<Notify>) -> RemoteSnapshot {
        RemoteSnapshot {
            table: self.store.table.clone(),
            lsn: self.lsn,
            page_count: self.get_page_count(),
            clock: self.store.cache.get_clock(),
            prefetch_limit: self.store.get_prefetch_limit(),
            hit_counter: self.store.cache.hit_counter.clone(),
            fetch_requested,
        }
    }
}

/// What the queries of one thread share. Each page takes the table's lock only once.
pub(crate) struct RemotePages {
    snapshot: RemoteSnapshot,
    kept_pages: RefCell<PageMap>,
    hit_count: Cell<u64>,
}

impl RemotePages {
    pub fn new(snapshot: RemoteSnapshot) -> Rc<Self> {
        Rc::new(Self { snapshot, kept_pages: RefCell::default(), hit_count: Cell::new(0) })
    }

    fn find_page(&self, page_number: PageNumber) -> SqlResult<Option<Arc<Page>>> {
        let mut page = self.kept_pages.borrow().get(&page_number).cloned();
        if page.is_none() {
            let table = &mut *self.snapshot.table.lock();
            page = self.find_old_version(table, page_number)?.or_else(|| {
                let cached = table.pages.get_mut(&page_number)?;
                cached.record_use(self.snapshot.clock);
                cached.prefetch_page();
                Some(cached.read_page())
            });
            page.iter().for_each(|page| self.keep_page(page_number, page));
        }
        self.hit_count.update(|count| count + u64::from(page.is_some()));
        Ok(page)
    }

    fn find_old_version(
        &self,
        table: &PageTable,
        page_number: PageNumber,
    ) -> SqlResult<Option<Arc<Page>>> {
        match table.old_versions.has_snapshot(self.snapshot.lsn) {
            true => Ok(table.old_versions.find_page(page_number, self.snapshot.lsn).cloned()),
            false => Err(create_declined_error()),
        }
    }

    fn keep_page(&self, page_number: PageNumber, page: &Arc<Page>) {
        let mut kept_pages = self.kept_pages.borrow_mut();
        if kept_pages.len() < MAX_KEPT_PAGE_COUNT {
            kept_pages.insert(page_number, page.clone());
        }
    }

    /// Blocks to fetch a page that [`find_page`](Self::find_page) has missed. Returns `None` if the
    /// page has arrived since.
    fn fetch_page(
        &self,
        page_number: PageNumber,
        interrupt: &Interrupt,
    ) -> SqlResult<Option<Arc<Page>>> {
        let fetch = {
            let table = &mut *self.snapshot.table.lock();
            table.request_pages([page_number].into_iter(), MAX_MERGED_PAGE_COUNT);
            table.fetches.get(&page_number).cloned()
        };
        let Some(fetch) = fetch else { return Ok(None) };
        self.snapshot.fetch_requested.notify_one();
        let Some(Ok(reply)) = interrupt.wait_for_pages(fetch.wait())? else {
            return Err(create_declined_error());
        };
        let table = &mut *self.snapshot.table.lock();
        if let Some(cached) = table.pages.get_mut(&page_number) {
            cached.record_use(self.snapshot.clock);
        }
        // The reply may be newer than the snapshot only if a commit has preserved the page.
        let old_version = self.find_old_version(table, page_number)?;
        let page = old_version.or_else(|| reply.get(&page_number).cloned());
        let page = page.ok_or_else(create_declined_error)?;
        self.keep_page(page_number, &page);
        Ok(Some(page))
    }
}

impl Drop for RemotePages {
    fn drop(&mut self) {
        self.snapshot.hit_counter.increment(self.hit_count.get());
    }
}

/// The pages as the B-trees of one query read them.
pub(crate) struct RemoteView {
    pages: Rc<RemotePages>,
    interrupt: Rc<Interrupt>,
    read_count: Cell<u64>,
    wait_count: Cell<u32>,
}

impl RemoteView {
    pub fn new(pages: Rc<RemotePages>, interrupt: Rc<Interrupt>) -> Self {
        Self { pages, interrupt, read_count: Cell::new(0), wait_count: Cell::new(0) }
    }
}

impl PageSource for RemoteView {
    fn get_page_count(&self) -> u32 {
        self.pages.snapshot.page_count - HEADER_PAGE_COUNT
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.read_count.update(|count| count + 1);
        if self.read_count.get().is_multiple_of(PAGES_PER_INTERRUPT_CHECK) {
            self.interrupt.check()?;
        }
        let page_number = get_page_number(page_id);
        loop {
            if let Some(page) = self.pages.find_page(page_number)? {
                return Ok(page);
            } else if self.wait_count.replace(self.wait_count.get() + 1) >= MAX_WAIT_COUNT {
                return Err(create_declined_error());
            } else if let Some(page) = self.pages.fetch_page(page_number, &self.interrupt)? {
                return Ok(page);
            }
        }
    }

    fn find_page(&self, page_id: PageId) -> Option<Arc<Page>> {
        self.pages.find_page(get_page_number(page_id)).ok()?
    }

    fn get_prefetch_limit(&self) -> usize {
        self.pages.snapshot.prefetch_limit
    }

    fn announce_pages(&self, page_ids: &[PageId]) {
        let page_ids = page_ids.iter().filter(|id| (1..=self.get_page_count()).contains(id));
        let RemoteSnapshot { table, fetch_requested, .. } = &self.pages.snapshot;
        let mut table = table.lock();
        table.request_pages(page_ids.copied().map(get_page_number), MAX_PAGES_PER_FETCH);
        if !table.unsent_requests.is_empty() {
            drop(table);
            fetch_requested.notify_one();
        }
    }
}
