//! The newest version of one database's pages, fetched on demand.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use celldb_btree::PageId;
use celldb_protocol::moves::MovedTo;
use celldb_protocol::page::MAX_FETCH_PAGE_COUNT;
use celldb_protocol::{DatabaseId, Lsn, Page, PageNumber, Round};
use celldb_quota::Account;
use celldb_sql_types::{SqlResult, sql_error};

use super::buffer::copy_page;
use super::cached_page::CachedPage;
use super::commit_lock::CommitLock;
use super::header::join_header;
use super::page_table::{Fetch, FetchRequest, PageTable, SharedPageTable};
use super::reclaim::Reclaimer;
use super::spill_file::SpillFile;
use super::sqlite_file::has_schema;
use super::{HEADER_PAGE_COUNT, PageCache, PageMap, Snapshot, SpillSpace, Version};
use crate::log::{DatabaseLog, LogError};

/// The pages of trees that the first fetch may include. The schema and the root of each table and index
/// are allocated first, so they spare the first statements one serial fetch per B-tree.
pub(super) const MAX_INITIAL_PAGE_COUNT: u32 = 16;

/// A database that has this many hits in a row is cached, so that a prefetch would waste time.
const WARM_HIT_COUNT: u32 = 512;
/// The work on a prefetched batch has only hits, and must not end the prefetching of the next.
const EXTRA_HITS_PER_FETCHED_PAGE: u32 = 64;

/// A database with fewer pages in flight may always begin a transaction.
const MIN_OVERCOMMITTED_FETCH_COUNT: usize = 16;

/// A log node reads the pages of one fetch while only a few others may begin.
pub(super) const MAX_PAGES_PER_FETCH: usize = 256;
const _: () = assert!(MAX_PAGES_PER_FETCH <= MAX_FETCH_PAGE_COUNT);

/// After this long, a fetch continues only if it has one page and a reader waits for that. The
/// readers of a larger one then request their own pages, so an unreadable page blocks no other.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct PageStore {
    pub(super) weak_self: Weak<Self>,
    pub(super) database: DatabaseId,
    pub(super) log: Rc<dyn DatabaseLog>,
    pub(super) cache: Rc<PageCache>,
    pub(super) head: Cell<Version>,
    /// Whether the log has the header pages, which the first commit of a database creates.
    pub(super) has_header: Cell<bool>,
    /// Whether an earlier owner has written pages, which this one must fetch.
    pub has_inherited_pages: Cell<bool>,
    pub(super) table: SharedPageTable,
    /// The total size of the table's pages.
    cached_bytes: Cell<usize>,
    /// These are older than the table's snapshots. Each has its versions in a file, or has lost them.
    pub(super) spilled_snapshots: RefCell<BTreeMap<Lsn, SqlResult<Rc<SpillFile>>>>,
    /// Without it, a snapshot expires instead of spilling. The files are charged to the account.
    pub spill_space: OnceCell<(Rc<SpillSpace>, Account)>,
    pub(super) newest_snapshot: RefCell<Weak<Snapshot>>,
    newest_evicted_lsn: Cell<Lsn>,
    pub commit_lock: CommitLock,
    pub(super) reclaimer: Reclaimer,
    /// Whether the reserved list may belong to a transaction that has ended.
    pub(super) may_have_abandoned_pages: Cell<bool>,
    /// Counts down from at least [`WARM_HIT_COUNT`] after each fetch.
    remaining_cold_hits: Cell<u32>,
}

impl PageStore {
    pub fn new(database: DatabaseId, log: Rc<dyn DatabaseLog>, cache: Rc<PageCache>) -> Rc<Self> {
        cache.store_count.update(|count| count + 1);

        Rc::new_cyclic(|weak_self| Self {
            weak_self: weak_self.clone(),
            database,
            log,
            cache,
            head: Cell::new(Version { lsn: Lsn::ZERO, page_count: HEADER_PAGE_COUNT }),
            has_header: Cell::new(false),
            has_inherited_pages: Cell::new(false),
            table: SharedPageTable::default(),
            cached_bytes: Cell::new(0),
            spilled_snapshots: RefCell::default(),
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
        self.has_inherited_pages.set(true);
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

    /// Returns the content of the header's extension pages, in order. It must precede any commit.
    pub async fn fetch_extension_pages(
        &self,
        page_numbers: &[PageNumber],
    ) -> SqlResult<Vec<Arc<Page>>> {
        let mut extensions = Vec::new();
        for batch in page_numbers.chunks(MAX_PAGES_PER_FETCH) {
            let (_, mut pages) = self.fetch_pages(batch.to_vec()).await?;
            extensions.extend(batch.iter().filter_map(|page_number| pages.remove(page_number)));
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

    /// See [`PageSource::get_prefetch_limit`](celldb_btree::PageSource::get_prefetch_limit).
    pub fn get_prefetch_limit(&self) -> usize {
        if self.is_cold() { self.cache.get_max_prefetch_count() } else { 0 }
    }

    /// Returns whether another transaction would mostly displace pages that the open ones need. That
    /// requires fetches in flight, so idle transactions never keep new ones from beginning.
    pub fn is_overcommitted(&self) -> bool {
        self.cache.pins.borrow().has_used_share(self.database)
            && self.table.lock().fetches.len() >= MIN_OVERCOMMITTED_FETCH_COUNT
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
        self.find_snapshot(|_| true)
    }

    pub(super) fn get_cached_page(self: &Rc<Self>, page_number: PageNumber) -> Option<Arc<Page>> {
        self.read_cached_page(self.table.lock(), page_number)
    }

    #[inline]
    pub(super) fn read_cached_page(
        self: &Rc<Self>,
        mut table: MutexGuard<PageTable>,
        page_number: PageNumber,
    ) -> Option<Arc<Page>> {
        let cached = table.pages.get_mut(&page_number)?;
        cached.record_read(self.cache.count_read());
        cached.record_use(self.cache.get_clock());
        self.remaining_cold_hits.update(|count| count.saturating_sub(1));
        if cached.is_unpacked() {
            return Some(cached.read_page());
        }
        self.resize_page(cached, CachedPage::unpack);
        let (page, is_reused) = (cached.read_page(), cached.is_reused());
        drop(table);
        self.cache.add_unpacked_page(self, page_number, is_reused);
        Some(page)
    }

    pub(super) fn record_use(&self, page_number: PageNumber) {
        if let Some(cached) = self.table.lock().pages.get_mut(&page_number) {
            cached.record_use(self.cache.get_clock());
        }
    }

    /// Adds the newest version of a page. A fetch that is in flight no longer caches its own (PAGE-3).
    pub(super) fn cache_page(self: &Rc<Self>, page_number: PageNumber, page: Arc<Page>, lsn: Lsn) {
        let mut table = self.table.lock();
        match table.pages.entry(page_number) {
            Entry::Occupied(entry) => {
                let cached = entry.into_mut();
                let was_unpacked = cached.is_unpacked();
                cached.lsn = lsn;
                self.resize_page(cached, |cached| cached.set_page(page));
                if was_unpacked {
                    return;
                }
            }
            Entry::Vacant(entry) => {
                self.update_charge(0, entry.insert(CachedPage::new(page, lsn)).get_size());
                table.fetches.remove(&page_number);
                self.cache.admit_page(self, page_number);
            }
        }
        drop(table);
        self.cache.add_unpacked_page(self, page_number, false);
    }

    /// See [`PageCache::set_busy`].
    pub fn set_busy(&self, is_busy: bool) {
        self.cache.set_busy(is_busy);
    }

    /// See [`CachedPage::try_pack`].
    pub(super) fn try_pack(&self, page_number: PageNumber) -> bool {
        let pages = &mut self.table.lock().pages;
        let cached = pages.get_mut(&page_number);
        cached.is_none_or(|cached| self.resize_page(cached, CachedPage::try_pack))
    }

    fn resize_page<T>(
        &self,
        cached: &mut CachedPage,
        change: impl FnOnce(&mut CachedPage) -> T,
    ) -> T {
        let old_size = cached.get_size();
        let result = change(cached);
        self.update_charge(old_size, cached.get_size());
        result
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
        let pages = &mut self.table.lock().pages;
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
        pages.remove(&page_number).into_iter().for_each(CachedPage::recycle);
        if pages.len() * 4 < pages.capacity() {
            pages.shrink_to_fit();
        }
        true
    }

    /// Forgets the pages that the record at `lsn` has changed without caching them.
    pub(super) fn discard_pages(&self, page_numbers: &[PageNumber], lsn: Lsn) {
        let mut table = self.table.lock();
        for page_number in page_numbers {
            if let Some(cached) = table.pages.remove(page_number) {
                self.update_charge(cached.get_size(), 0);
            }
            table.fetches.remove(page_number);
        }
        self.newest_evicted_lsn.set(lsn);
    }

    /// Starts to fetch those of `page_numbers` that are neither cached nor in flight. A fetch is a
    /// task of its own, so that cancelling one reader does not fail the others.
    pub(super) fn start_fetch(self: &Rc<Self>, page_numbers: impl Iterator<Item = PageNumber>) {
        let mut table = self.table.lock();
        // The request of a reader that retries its own page must not join another.
        self.spawn_fetches(&mut table);
        table.request_pages(page_numbers, MAX_PAGES_PER_FETCH);
        self.spawn_fetches(&mut table);
    }

    /// Starts the fetches that other threads have requested.
    pub fn send_requests(self: &Rc<Self>) {
        self.spawn_fetches(&mut self.table.lock());
    }

    fn spawn_fetches(self: &Rc<Self>, table: &mut PageTable) {
        for request in std::mem::take(&mut table.unsent_requests) {
            let extra_page_count = request.page_numbers.len() as u32 - 1;
            let hit_count = WARM_HIT_COUNT + EXTRA_HITS_PER_FETCHED_PAGE * extra_page_count;
            self.remaining_cold_hits.update(|count| count.max(hit_count));
            tokio::task::spawn_local(self.clone().run_fetch(request));
        }
    }

    async fn run_fetch(self: Rc<Self>, FetchRequest { page_numbers, fetch }: FetchRequest) {
        let mut request = pin!(self.fetch_pages(page_numbers.clone()));
        let reply = loop {
            match tokio::time::timeout(FETCH_TIMEOUT, &mut request).await {
                Ok(reply) => break Some(reply.map(|(_, pages)| pages)),
                // This task and `fetches` hold the other references.
                Err(_) if page_numbers.len() == 1 && Arc::strong_count(&fetch) > 2 => {}
                Err(_) => break None,
            }
        };
        self.finish_fetch(&page_numbers, &fetch, reply);
    }

    fn finish_fetch(
        self: &Rc<Self>,
        page_numbers: &[PageNumber],
        fetch: &Arc<Fetch>,
        reply: Option<SqlResult<PageMap>>,
    ) {
        let pages = reply.as_ref().and_then(|reply| reply.as_ref().ok());
        for page_number in page_numbers {
            let mut table = self.table.lock();
            if table.fetches.get(page_number).is_none_or(|current| !Arc::ptr_eq(current, fetch)) {
                continue;
            } else if let Some(page) = pages.and_then(|pages| pages.get(page_number)) {
                drop(table);
                self.cache_page(*page_number, page.clone(), Lsn::ZERO);
            } else {
                table.fetches.remove(page_number);
            }
        }
        let mut table = self.table.lock();
        if table.fetches.is_empty() {
            table.fetches.shrink_to_fit();
        }
        drop(table);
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
