//! The newest version of one database's pages, fetched on demand.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::hash_map::Entry;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use celldb_btree::PageId;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::page::MAX_FETCH_PAGE_COUNT;
use celldb_protocol::{DatabaseId, Lsn, Page, PageNumber, Round};
use celldb_sql_types::{SqlResult, sql_error};
use rustc_hash::FxHashMap;
use tokio::sync::SetOnce;

use super::cached_page::CachedPage;
use super::commit_lock::CommitLock;
use super::header::join_header;
use super::old_versions::OldVersions;
use super::reclaim::Reclaimer;
use super::sqlite_file::has_schema;
use super::{HEADER_PAGE_COUNT, PageCache, PageMap, Snapshot, SpillSpace, Version, copy_page};
use crate::log::{DatabaseLog, LogError};

/// The pages of trees that the first fetch may include. The schema and the root of each table and index
/// are allocated first, so they spare the first statements one serial fetch per B-tree.
pub(super) const MAX_INITIAL_PAGE_COUNT: u32 = 16;

/// A database that has this many hits in a row is cached, so that a prefetch would waste time.
const WARM_HIT_COUNT: u32 = 512;

/// A database with fewer pages in flight may always begin a transaction.
const MIN_OVERCOMMITTED_FETCH_COUNT: usize = 16;

/// A log node reads the pages of one fetch while only a few others may begin.
pub(super) const MAX_PAGES_PER_FETCH: usize = 256;
const _: () = assert!(MAX_PAGES_PER_FETCH <= MAX_FETCH_PAGE_COUNT);

/// After this long, a fetch continues only if it has one page and a reader waits for that. The
/// readers of a larger one then request their own pages, so an unreadable page blocks no other.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The reply to a fetch, shared by all readers that wait for one of its pages. It is `None` after
/// [`FETCH_TIMEOUT`].
pub(super) type Fetch = SetOnce<Option<SqlResult<PageMap>>>;

pub(crate) struct PageStore {
    pub(super) database: DatabaseId,
    pub(super) log: Rc<dyn DatabaseLog>,
    pub(super) cache: Rc<PageCache>,
    pub(super) head: Cell<Version>,
    /// Whether the log has the header pages, which the first commit of a database creates.
    pub(super) has_header: Cell<bool>,
    pub(super) pages: RefCell<FxHashMap<PageNumber, CachedPage>>,
    /// The total size of `pages`.
    cached_bytes: Cell<usize>,
    /// The fetches in flight whose reply is still the newest version of the page.
    pub(super) fetches: RefCell<FxHashMap<PageNumber, Rc<Fetch>>>,
    pub(super) old_versions: RefCell<OldVersions>,
    /// Without it, a snapshot expires instead of spilling.
    pub spill_space: OnceCell<Rc<SpillSpace>>,
    pub(super) newest_snapshot: RefCell<Weak<Snapshot>>,
    newest_evicted_lsn: Cell<Lsn>,
    pub commit_lock: CommitLock,
    pub(super) reclaimer: Reclaimer,
    /// Whether the reserved list may belong to a transaction that has ended.
    pub(super) may_have_abandoned_pages: Cell<bool>,
    /// Counts down from [`WARM_HIT_COUNT`] after each fetch.
    remaining_cold_hits: Cell<u32>,
}

impl PageStore {
    pub fn new(database: DatabaseId, log: Rc<dyn DatabaseLog>, cache: Rc<PageCache>) -> Rc<Self> {
        cache.store_count.update(|count| count + 1);

        Rc::new(Self {
            database,
            log,
            cache,
            head: Cell::new(Version { lsn: Lsn::ZERO, page_count: HEADER_PAGE_COUNT }),
            has_header: Cell::new(false),
            pages: RefCell::default(),
            cached_bytes: Cell::new(0),
            fetches: RefCell::default(),
            old_versions: RefCell::default(),
            spill_space: OnceCell::new(),
            newest_snapshot: RefCell::default(),
            newest_evicted_lsn: Cell::new(Lsn::ZERO),
            commit_lock: CommitLock::default(),
            reclaimer: Reclaimer::default(),
            may_have_abandoned_pages: Cell::new(true),
            remaining_cold_hits: Cell::new(WARM_HIT_COUNT),
        })
    }

    /// Fetches the size and the first pages of the database. It must precede any other use.
    /// Returns the header, or `None` if the database has never been written.
    pub async fn load(self: &Rc<Self>) -> SqlResult<Option<Vec<u8>>> {
        let first_pages =
            HEADER_PAGE_COUNT..HEADER_PAGE_COUNT + self.cache.initial_page_count.get();
        let (page_count, mut pages) =
            self.fetch_pages([0].into_iter().chain(first_pages).collect()).await?;
        let Some(first_page) = pages.remove(&0) else { return Ok(None) };
        if MovedTo::from_page(&*first_page).is_some() {
            return Err(LogError::Fenced.into());
        }
        let header = match join_header(&[first_page]) {
            Some(header) => header,
            None => self.fetch_long_header().await?,
        };
        // The header has the schema's fingerprint, under which databases share catalogs.
        if header.is_empty() && pages.get(&HEADER_PAGE_COUNT).is_some_and(|page| has_schema(page)) {
            return Err(sql_error!(
                DATA_CORRUPTED,
                "database {} has tables but no header",
                self.database
            )
            .with_hint(
                "It is the copy of a restore that did not finish. Delete it, and restore again.",
            ));
        }
        self.head.update(|head| Version { page_count, ..head });
        self.has_header.set(true);
        if let Some(page) = pages.get(&HEADER_PAGE_COUNT) {
            self.reclaimer.record_loaded_first_page(page);
        }
        for (page_number, page) in pages {
            self.cache_page(page_number, page, Lsn::ZERO);
        }
        Ok(Some(header))
    }

    /// Sizes the first fetch of the next database after this one, because the databases of a node
    /// tend to share a schema. Behind the roots of a large one lie leaves that it rarely needs.
    pub fn adapt_initial_fetch(&self, last_root: Option<PageId>) {
        let is_large = self.get_head().page_count > HEADER_PAGE_COUNT + 2 * MAX_INITIAL_PAGE_COUNT;
        let page_count = last_root.filter(|_| is_large).unwrap_or(u32::MAX);
        self.cache.initial_page_count.set(page_count.clamp(1, MAX_INITIAL_PAGE_COUNT));
    }

    async fn fetch_long_header(&self) -> SqlResult<Vec<u8>> {
        let (_, mut pages) = self.fetch_pages((0..HEADER_PAGE_COUNT).collect()).await?;
        let pages: Vec<_> = (0..).map_while(|page_number| pages.remove(&page_number)).collect();
        join_header(&pages).ok_or_else(|| {
            sql_error!(DATA_CORRUPTED, "the header of database {} is truncated", self.database)
        })
    }

    /// Returns the content of the header's extension pages. It must precede any commit.
    pub async fn fetch_extension_pages(
        &self,
        page_numbers: &[PageNumber],
    ) -> SqlResult<Vec<Arc<Page>>> {
        let mut extensions = Vec::new();
        for batch in page_numbers.chunks(MAX_PAGES_PER_FETCH) {
            extensions.extend(self.fetch_pages(batch.to_vec()).await?.1.into_values());
        }
        if extensions.len() < page_numbers.len() {
            return Err(sql_error!(
                DATA_CORRUPTED,
                "database {} lacks a page of its sequences",
                self.database
            ));
        }
        Ok(extensions)
    }

    pub fn get_head(&self) -> Version {
        self.head.get()
    }

    /// Returns whether the database has recently been opened or has fetched a page.
    pub fn is_cold(&self) -> bool {
        self.remaining_cold_hits.get() > 0
    }

    /// Returns whether another transaction would mostly displace pages that the open ones need. That
    /// requires fetches in flight, so idle transactions never keep new ones from beginning.
    pub fn is_overcommitted(&self) -> bool {
        self.fetches.borrow().len() >= MIN_OVERCOMMITTED_FETCH_COUNT
            && self.cache.pins.borrow().has_used_share(self.database)
    }

    pub fn open_snapshot(self: &Rc<Self>) -> Rc<Snapshot> {
        let newest = self.newest_snapshot.borrow().upgrade();
        newest.filter(|newest| newest.is_head()).unwrap_or_else(|| {
            let snapshot = Rc::new(Snapshot::new(self.clone()));
            self.newest_snapshot.replace(Rc::downgrade(&snapshot));
            snapshot
        })
    }

    /// Returns the LSN of the oldest open snapshot.
    pub fn get_oldest_snapshot_lsn(&self) -> Option<Lsn> {
        self.old_versions.borrow().list_snapshots().next()
    }

    pub(super) fn get_cached_page(self: &Rc<Self>, page_number: PageNumber) -> Option<Arc<Page>> {
        let mut pages = self.pages.borrow_mut();
        let cached = pages.get_mut(&page_number)?;
        cached.prefetch_page();
        cached.record_use(&self.cache);
        self.remaining_cold_hits.update(|count| count.saturating_sub(1));
        let (page, lsn) = (cached.read_page(), cached.lsn);
        if cached.is_packed() {
            drop(pages);
            self.cache_page(page_number, page.clone(), lsn);
        }
        Some(page)
    }

    pub(super) fn record_use(&self, page_number: PageNumber) {
        if let Some(cached) = self.pages.borrow_mut().get_mut(&page_number) {
            cached.record_use(&self.cache);
        }
    }

    pub(super) fn cache_page(self: &Rc<Self>, page_number: PageNumber, page: Arc<Page>, lsn: Lsn) {
        match self.pages.borrow_mut().entry(page_number) {
            Entry::Occupied(entry) => {
                let cached = entry.into_mut();
                cached.lsn = lsn;
                if !cached.is_packed() {
                    return cached.set_page(page);
                }
                self.resize_page(cached, |cached| cached.set_page(page));
            }
            Entry::Vacant(entry) => {
                self.update_charge(0, entry.insert(CachedPage::new(page, lsn)).get_size());
                self.cache.admit_page(self, page_number);
            }
        }
        self.cache.add_unpacked_page(self, page_number);
    }

    pub(super) fn pack_page(&self, page_number: PageNumber) {
        if let Some(cached) = self.pages.borrow_mut().get_mut(&page_number) {
            self.resize_page(cached, CachedPage::pack);
        }
    }

    fn resize_page(&self, cached: &mut CachedPage, change: impl FnOnce(&mut CachedPage)) {
        let old_size = cached.get_size();
        change(cached);
        self.update_charge(old_size, cached.get_size());
    }

    fn update_charge(&self, old_size: usize, new_size: usize) {
        for total in [&self.cached_bytes, &self.cache.page_bytes] {
            total.update(|total| total - old_size + new_size);
        }
    }

    /// Evicts the page unless it is pinned, has a recorded use, or is among the last `reserved_bytes`
    /// of this database. A sparse page also passes probation.
    pub(super) fn try_evict(
        &self,
        page_number: PageNumber,
        reserved_bytes: usize,
        is_on_probation: bool,
    ) -> bool {
        let mut pages = self.pages.borrow_mut();
        let Some(cached) = pages.get_mut(&page_number) else { return true };
        if cached.take_use()
            || (is_on_probation && cached.is_sparse())
            || self.cached_bytes.get() <= reserved_bytes
            || cached.lsn > self.log.get_committed_lsn()
        {
            return false;
        }
        self.newest_evicted_lsn.update(|lsn| lsn.max(cached.lsn));
        self.update_charge(cached.get_size(), 0);
        pages.remove(&page_number);
        if pages.len() * 4 < pages.capacity() {
            pages.shrink_to_fit();
        }
        true
    }

    /// Forgets the pages that the record at `lsn` has changed without caching them.
    pub(super) fn discard_pages(&self, page_numbers: &[PageNumber], lsn: Lsn) {
        for page_number in page_numbers {
            if let Some(cached) = self.pages.borrow_mut().remove(page_number) {
                self.update_charge(cached.get_size(), 0);
            }
            self.fetches.borrow_mut().remove(page_number);
        }
        self.newest_evicted_lsn.set(lsn);
    }

    /// Starts to fetch those of `page_numbers` that are neither cached nor in flight. A fetch is a
    /// task of its own, so that cancelling one reader does not fail the others.
    pub(super) fn start_fetch(self: &Rc<Self>, page_numbers: impl Iterator<Item = PageNumber>) {
        let (pages, mut fetches) = (self.pages.borrow(), self.fetches.borrow_mut());
        let missing: Vec<_> = page_numbers
            .filter(|number| !pages.contains_key(number) && !fetches.contains_key(number))
            .collect();
        for page_numbers in missing.chunks(MAX_PAGES_PER_FETCH) {
            self.remaining_cold_hits.set(WARM_HIT_COUNT);
            let fetch = Rc::new(Fetch::new());
            fetches.extend(page_numbers.iter().map(|&page_number| (page_number, fetch.clone())));
            tokio::task::spawn_local(self.clone().run_fetch(page_numbers.to_vec(), fetch));
        }
    }

    async fn run_fetch(self: Rc<Self>, page_numbers: Vec<PageNumber>, fetch: Rc<Fetch>) {
        let mut request = pin!(self.fetch_pages(page_numbers.clone()));
        let reply = loop {
            match tokio::time::timeout(FETCH_TIMEOUT, &mut request).await {
                Ok(reply) => break Some(reply.map(|(_, pages)| pages)),
                // This task and `fetches` hold the other references.
                Err(_) if page_numbers.len() == 1 && Rc::strong_count(&fetch) > 2 => {}
                Err(_) => break None,
            }
        };
        self.finish_fetch(&page_numbers, &fetch, reply);
    }

    fn finish_fetch(
        self: &Rc<Self>,
        page_numbers: &[PageNumber],
        fetch: &Rc<Fetch>,
        reply: Option<SqlResult<PageMap>>,
    ) {
        let mut fetches = self.fetches.borrow_mut();
        for page_number in page_numbers {
            if fetches.get(page_number).is_some_and(|current| Rc::ptr_eq(current, fetch)) {
                fetches.remove(page_number);
                if let Some(Ok(pages)) = &reply
                    && let Some(page) = pages.get(page_number)
                {
                    self.cache_page(*page_number, page.clone(), Lsn::ZERO);
                }
            }
        }
        if fetches.is_empty() {
            fetches.shrink_to_fit();
        }
        fetch.set(reply).expect("a fetch finishes once");
    }

    /// Returns the size of the database on the replica, and the requested pages that exist.
    async fn fetch_pages(&self, page_numbers: Vec<PageNumber>) -> SqlResult<(u32, PageMap)> {
        self.cache.miss_counter.increment(page_numbers.len() as u64);
        let min_lsn = self.newest_evicted_lsn.get();
        if min_lsn > self.log.get_committed_lsn() {
            self.log.wait_for_quorum(min_lsn, Round(0)).await?;
        }
        let reply = self.log.fetch_pages(page_numbers.clone(), min_lsn).await?;
        let pages = page_numbers.into_iter().zip(reply.pages);
        let pages = pages.filter_map(|(number, bytes)| Some((number, copy_page(&bytes?)?)));
        Ok((reply.page_count, pages.collect()))
    }
}

impl Drop for PageStore {
    fn drop(&mut self) {
        self.cache.store_count.update(|count| count - 1);
        self.update_charge(self.cached_bytes.get(), 0);
    }
}
