//! A read-only view of a database's pages at one version.

use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_protocol::{Lsn, Page, PageNumber};
use celldb_sql_types::{SqlResult, sql_error};

use super::spill_file::{SpillFile, create_expiry_error};
use super::{PageCache, PageMap, PageStore, Version};
use crate::interrupt::Interrupt;
use crate::page_pins::PagePins;

/// When old versions exceed their limit, only a database with more than this part of it spills.
const SPILL_DIVISOR: usize = 64;
/// Bounds the disk space of one database, and the work of each of its commits.
const MAX_SPILL_FILE_COUNT: usize = 8;

/// All transactions that start at one version share one snapshot.
pub(crate) struct Snapshot {
    pub(super) store: Rc<PageStore>,
    pub lsn: Lsn,
    page_count: u32,
}

impl Snapshot {
    pub(super) fn new(store: Rc<PageStore>) -> Self {
        let Version { lsn, page_count } = store.get_head();
        store.table.lock().old_versions.add_snapshot(store.get_head());
        Self { store, lsn, page_count }
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns whether no commit has followed this snapshot.
    pub fn is_head(&self) -> bool {
        self.lsn == self.store.get_head().lsn
    }

    /// Returns whether a later commit has written or added the page.
    pub(super) fn is_replaced(&self, page_number: PageNumber) -> SqlResult<bool> {
        Ok(page_number >= self.page_count
            || self.find_spill_file(page_number)?.is_some()
            || self.find_preserved_page(page_number).is_some())
    }

    /// Returns the page if it is in memory.
    pub fn find_page(&self, page_number: PageNumber) -> SqlResult<Option<Arc<Page>>> {
        if let Some(file) = self.find_spill_file(page_number)? {
            return Ok(file.find_page(page_number));
        }
        let table = self.store.table.lock();
        let page = match table.old_versions.find_page(page_number, self.lsn) {
            Some(page) => Some(page.clone()),
            None => self.store.read_cached_page(table, page_number),
        };
        Ok(page.inspect(|_| self.store.cache.hit_counter.increment(1)))
    }

    /// Adds the page to `pins`, unless the database is cached.
    pub fn pin_page(&self, page_number: PageNumber, pins: &mut Option<PagePins>) {
        if self.store.is_cold() {
            let create_pins = || PagePins::new(self.store.cache.pins.clone(), self.store.database);
            pins.get_or_insert_with(create_pins).pin_page(page_number);
        }
    }

    /// Starts to fetch the missing pages among `page_numbers`.
    pub fn start_fetch(&self, page_numbers: impl IntoIterator<Item = PageNumber>) {
        self.store
            .start_fetch(page_numbers.into_iter().filter(|&number| number < self.get_page_count()));
    }

    /// Blocks to fetch a page that [`find_page`](Self::find_page) has just missed.
    pub fn fetch_page(
        &self,
        page_number: PageNumber,
        interrupt: &Interrupt,
    ) -> SqlResult<Arc<Page>> {
        let create_error = || {
            let database = self.store.database;
            sql_error!(DATA_CORRUPTED, "page {page_number} of database {database} does not exist")
        };
        loop {
            if let Some(file) = self.find_spill_file(page_number)? {
                return file.read_page(page_number, interrupt);
            }
            self.start_fetch([page_number]);
            let fetch = self.store.table.lock().fetches.get(&page_number).cloned();
            let fetch = fetch.ok_or_else(create_error)?;
            let Some(reply) = interrupt.wait_for_pages(fetch.wait())? else {
                match self.find_page(page_number)? {
                    Some(page) => return Ok(page),
                    None => continue,
                }
            };
            let reply = reply.as_ref().map_err(Clone::clone)?;
            self.store.record_use(page_number);
            // The reply may be newer than the snapshot only if a commit has preserved the page.
            if let Some(file) = self.find_spill_file(page_number)? {
                return file.read_page(page_number, interrupt);
            }
            let page =
                self.find_preserved_page(page_number).or_else(|| reply.get(&page_number).cloned());
            return page.ok_or_else(create_error);
        }
    }

    /// Returns the page, and blocks to fetch it if it is not in memory.
    pub(super) fn read_page(
        &self,
        page_number: PageNumber,
        interrupt: &Interrupt,
    ) -> SqlResult<Arc<Page>> {
        self.find_page(page_number)?.map_or_else(|| self.fetch_page(page_number, interrupt), Ok)
    }

    fn find_preserved_page(&self, page_number: PageNumber) -> Option<Arc<Page>> {
        self.store.table.lock().old_versions.find_page(page_number, self.lsn).cloned()
    }

    /// Returns the snapshot's file, if that has the page. No other version is then the right one.
    fn find_spill_file(&self, page_number: PageNumber) -> SqlResult<Option<Rc<SpillFile>>> {
        let Some(file) = self.store.find_spill_file(self.lsn)? else {
            return Ok(None);
        };
        Ok(file.contains(page_number)?.then_some(file))
    }

    /// Returns whether a snapshot before `end_lsn` is in use, other than through `self`.
    pub(super) fn has_other_reader_before(self: &Rc<Self>, end_lsn: Lsn) -> bool {
        let is_other = |lsn| lsn != self.lsn || Rc::strong_count(self) > 1;
        self.store.find_snapshot(is_other).is_some_and(|lsn| lsn < end_lsn)
    }
}

impl PageStore {
    /// Returns the oldest open snapshot that `is_selected` accepts. That must not use the store.
    pub(super) fn find_snapshot(&self, is_selected: impl Fn(Lsn) -> bool) -> Option<Lsn> {
        let (spilled, table) = (self.spilled_snapshots.borrow(), self.table.lock());
        let mut snapshots = spilled.keys().copied().chain(table.old_versions.list_snapshots());
        snapshots.find(|&lsn| is_selected(lsn))
    }

    pub fn has_snapshot_before(&self, end_lsn: Lsn) -> bool {
        self.find_snapshot(|lsn| lsn < end_lsn).is_some()
    }

    /// Returns the file of the snapshot at `lsn` if it has one. Fails if the snapshot has expired.
    fn find_spill_file(&self, lsn: Lsn) -> SqlResult<Option<Rc<SpillFile>>> {
        self.spilled_snapshots.borrow().get(&lsn).cloned().transpose()
    }

    /// Keeps `replaced`, which a commit is about to replace, for the snapshots before `end_lsn`.
    pub(super) fn preserve_pages(&self, replaced: PageMap, end_lsn: Lsn) {
        let version_count = {
            let old_versions = &mut self.table.lock().old_versions;
            let spilled = self.spilled_snapshots.borrow();
            for (page_number, page) in replaced {
                let files = spilled.range(..end_lsn).flat_map(|(_, file)| file);
                files.for_each(|file| file.add_page(page_number, &page));
                let is_kept = old_versions.preserve_page(page_number, &page, end_lsn);
                self.cache.preserved_page_count.update(|count| count + usize::from(is_kept));
            }
            old_versions.count_versions()
        };
        if version_count > self.cache.get_min_spilled_count() {
            self.cache.add_spill_candidate(&self.weak_self);
        }
        while self.cache.preserved_page_count.get() > self.cache.max_preserved_page_count
            && let Some(store) = self.cache.choose_spilled_store()
        {
            store.spill_oldest_snapshot();
        }
    }

    fn count_versions(&self) -> usize {
        self.table.lock().old_versions.count_versions()
    }

    fn has_max_spill_file_count(&self) -> bool {
        self.spilled_snapshots.borrow().values().flatten().count() >= MAX_SPILL_FILE_COUNT
    }

    /// Moves the versions that the oldest snapshot in memory sees to a file, or else expires it.
    fn spill_oldest_snapshot(&self) {
        let old_versions = &mut self.table.lock().old_versions;
        let Version { lsn, page_count } =
            old_versions.find_oldest_snapshot().expect("each old version has a snapshot");
        let file = match self.spill_space.get() {
            _ if self.has_max_spill_file_count() => {
                Err(create_expiry_error("The database has too many old snapshots."))
            }
            Some((space, account)) => SpillFile::create(space, account, self.database, page_count),
            None => Err(create_expiry_error("The node has no room for old page versions.")),
        };
        if let Ok(file) = &file {
            old_versions.list_pages(lsn).for_each(|(number, page)| file.add_page(number, page));
        }
        let freed_count = old_versions.remove_snapshot(lsn);
        self.cache.preserved_page_count.update(|count| count - freed_count);
        self.spilled_snapshots.borrow_mut().insert(lsn, file);
    }
}

impl PageCache {
    fn get_min_spilled_count(&self) -> usize {
        self.max_preserved_page_count / SPILL_DIVISOR
    }

    fn add_spill_candidate(&self, store: &Weak<PageStore>) {
        if !self.spill_candidates.borrow().iter().any(|candidate| candidate.ptr_eq(store)) {
            self.remove_small_candidates();
            self.spill_candidates.borrow_mut().push(store.clone());
        }
    }

    fn remove_small_candidates(&self) {
        let is_large = |store: Rc<PageStore>| store.count_versions() > self.get_min_spilled_count();
        self.spill_candidates.borrow_mut().retain(|store| store.upgrade().is_some_and(is_large));
    }

    /// Returns the store with the most old versions, whichever store has committed. One that holds at
    /// most half of the limit loses a snapshot only if no other can spill.
    fn choose_spilled_store(&self) -> Option<Rc<PageStore>> {
        self.remove_small_candidates();
        let rank_store = |store: Rc<PageStore>| {
            let version_count = store.count_versions();
            let has_majority = version_count > self.max_preserved_page_count / 2;
            // The snapshots of a backlog have many versions of a few pages, and end soon.
            let page_count = store.table.lock().old_versions.count_pages();
            (has_majority || page_count > self.get_min_spilled_count()).then(|| {
                ((has_majority || !store.has_max_spill_file_count(), version_count), store)
            })
        };
        let candidates = self.spill_candidates.borrow();
        let ranked = candidates.iter().filter_map(Weak::upgrade).filter_map(rank_store);
        ranked.max_by_key(|(rank, _)| *rank).map(|(_, store)| store)
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // The allocation is freed now, while it is in the CPU cache.
        if std::ptr::eq(self.store.newest_snapshot.borrow().as_ptr(), self) {
            self.store.newest_snapshot.take();
        }
        self.store.spilled_snapshots.borrow_mut().remove(&self.lsn);
        let released_count = self.store.table.lock().old_versions.remove_snapshot(self.lsn);
        self.store.cache.preserved_page_count.update(|count| count - released_count);
    }
}
