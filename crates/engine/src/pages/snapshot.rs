//! A read-only view of a database's pages at one version.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_protocol::{Lsn, Page, PageNumber};
use celldb_sql_types::{SqlResult, sql_error};

use super::{PageMap, PageStore, Version};
use crate::interrupt::Interrupt;

/// When old versions exceed their limit, a snapshot expires if it holds more than this part of it.
const EXPIRY_DIVISOR: usize = 64;

/// All transactions that start at one version share one snapshot.
pub(crate) struct Snapshot {
    pub(super) store: Rc<PageStore>,
    pub lsn: Lsn,
    page_count: u32,
    /// This version's content of the pages that later commits have replaced.
    preserved: RefCell<PageMap>,
    is_expired: Cell<bool>,
}

impl Snapshot {
    pub(super) fn new(store: Rc<PageStore>) -> Self {
        let Version { lsn, page_count } = store.get_head();
        let (preserved, is_expired) = Default::default();
        Self { store, lsn, page_count, preserved, is_expired }
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns whether no commit has followed this snapshot.
    pub fn is_head(&self) -> bool {
        self.lsn == self.store.get_head().lsn
    }

    pub fn open_head(&self) -> Rc<Self> {
        self.store.open_snapshot()
    }

    /// Returns whether a later commit has written or added the page.
    pub(super) fn is_replaced(&self, page_number: PageNumber) -> SqlResult<bool> {
        Ok(page_number >= self.page_count || self.find_preserved_page(page_number)?.is_some())
    }

    /// Returns the page if it is in memory.
    pub fn find_page(&self, page_number: PageNumber) -> SqlResult<Option<Rc<Page>>> {
        Ok(self
            .find_preserved_page(page_number)?
            .or_else(|| self.store.get_cached_page(page_number))
            .inspect(|_| self.store.cache.hit_counter.increment(1)))
    }

    /// Returns how many pages one fetch may request early, without evicting those of another.
    pub fn get_max_prefetch_count(&self) -> usize {
        self.store.cache.get_max_prefetch_count()
    }

    /// Starts one fetch for the missing pages among `page_numbers`.
    pub fn start_fetch(&self, page_numbers: impl IntoIterator<Item = PageNumber>) {
        self.store
            .start_fetch(page_numbers.into_iter().filter(|&number| number < self.get_page_count()));
    }

    pub fn is_fetching(&self, page_number: PageNumber) -> bool {
        self.store.fetches.borrow().contains_key(&page_number)
    }

    /// Blocks to fetch a page that [`find_page`](Self::find_page) has just missed.
    pub fn fetch_page(
        &self,
        page_number: PageNumber,
        interrupt: &Interrupt,
    ) -> SqlResult<Rc<Page>> {
        self.start_fetch([page_number]);
        let fetch = self.store.fetches.borrow().get(&page_number).cloned();
        let mut page = None;
        if let Some(fetch) = fetch {
            let reply = interrupt.wait(fetch.wait())?.as_ref().map_err(Clone::clone)?;
            self.store.record_use(page_number);
            // The reply may be newer than the snapshot only if a commit has preserved the page.
            page =
                self.find_preserved_page(page_number)?.or_else(|| reply.get(&page_number).cloned());
        }
        page.ok_or_else(|| {
            let database = self.store.database;
            sql_error!(DATA_CORRUPTED, "page {page_number} of database {database} does not exist")
        })
    }

    /// Returns the page, and blocks to fetch it if it is not in memory.
    pub(super) fn read_page(
        &self,
        page_number: PageNumber,
        interrupt: &Interrupt,
    ) -> SqlResult<Rc<Page>> {
        self.find_page(page_number)?.map_or_else(|| self.fetch_page(page_number, interrupt), Ok)
    }

    fn find_preserved_page(&self, page_number: PageNumber) -> SqlResult<Option<Rc<Page>>> {
        if self.is_expired.get() {
            return Err(sql_error!(SERIALIZATION_FAILURE, "snapshot too old")
                .with_detail("The node has reached its memory limit for old page versions."));
        }
        Ok(self.preserved.borrow().get(&page_number).cloned())
    }

    /// Keeps `page`, which a commit is about to replace, unless an older version is already kept.
    pub(super) fn preserve_page(&self, page_number: PageNumber, page: &Rc<Page>) {
        if self.is_expired.get() || page_number >= self.get_page_count() {
            return;
        }
        let cache = &self.store.cache;
        let mut preserved = self.preserved.borrow_mut();
        preserved.entry(page_number).or_insert_with(|| {
            cache.preserved_page_count.update(|count| count + 1);
            page.clone()
        });
        if cache.preserved_page_count.get() > cache.max_preserved_page_count
            && preserved.len() > cache.max_preserved_page_count / EXPIRY_DIVISOR
        {
            cache.preserved_page_count.update(|count| count - preserved.len());
            *preserved = PageMap::default();
            self.is_expired.set(true);
        }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        let released_count = self.preserved.get_mut().len();
        self.store.cache.preserved_page_count.update(|count| count - released_count);
    }
}
