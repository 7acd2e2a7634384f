//! Keeps the old page versions of a long-lived snapshot on the node's scratch disk.
//!
//! Each page lies at its own offset in a sparse file, so the memory is one bit for each page of the
//! database. Other threads do the I/O, and a commit never waits for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use celldb_protocol::page::verify_page;
use celldb_protocol::{DatabaseId, PAGE_SIZE, Page, PageNumber};
use celldb_quota::{Account, FileCharge};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use fixedbitset::FixedBitSet;

use super::PageMap;
use crate::interrupt::Interrupt;

const PAGES_PER_WRITE: usize = 256;
/// Enough for the upper levels of the B-trees that a join searches.
const MAX_RECENT_PAGE_COUNT: usize = 1024;

/// What the spill files of a node share.
pub(crate) struct SpillSpace {
    directory: PathBuf,
    /// Limit on the pages that wait in memory for the disk.
    max_backlog_page_count: usize,
    backlog_page_count: Cell<usize>,
    /// Includes all open files.
    files: RefCell<Vec<Weak<SpillFile>>>,
}

impl SpillSpace {
    pub fn new(directory: PathBuf, max_backlog_bytes: usize) -> Rc<Self> {
        let max_backlog_page_count = max_backlog_bytes / PAGE_SIZE;
        let (backlog_page_count, files) = Default::default();
        Rc::new(Self { directory, max_backlog_page_count, backlog_page_count, files })
    }

    /// Returns the file with the largest backlog, of the database whose files have the largest in total.
    fn find_largest_backlog(&self) -> Option<Rc<SpillFile>> {
        let files = Vec::from_iter(self.files.borrow().iter().filter_map(Weak::upgrade));
        let mut page_counts = BTreeMap::<DatabaseId, usize>::new();
        for file in &files {
            *page_counts.entry(file.database).or_default() += file.backlog.borrow().len();
        }
        files
            .into_iter()
            .max_by_key(|file| (page_counts[&file.database], file.backlog.borrow().len()))
    }
}

pub(super) struct SpillFile {
    space: Rc<SpillSpace>,
    database: DatabaseId,
    /// The size of the snapshot.
    page_count: u32,
    /// It has no name, so the operating system deletes it when it is closed. `None` during `drop`.
    file: Option<Arc<File>>,
    charge: RefCell<FileCharge>,
    pages: RefCell<FixedBitSet>,
    /// Those of `pages` that are not in the file yet. A task writes them while there is any.
    backlog: RefCell<BTreeMap<PageNumber, Arc<Page>>>,
    recently_read: RefCell<PageMap>,
    failure: RefCell<Option<SqlError>>,
}

impl SpillFile {
    pub fn create(
        space: &Rc<SpillSpace>,
        account: &Account,
        database: DatabaseId,
        page_count: u32,
    ) -> SqlResult<Rc<Self>> {
        let file = tempfile::tempfile_in(&space.directory).map_err(convert_error)?;
        let (pages, backlog, recently_read, failure) = Default::default();
        let spill_file = Rc::new(Self {
            space: space.clone(),
            database,
            page_count,
            file: Some(Arc::new(file)),
            charge: RefCell::new(FileCharge::new(account)),
            pages,
            backlog,
            recently_read,
            failure,
        });
        let files = &mut *space.files.borrow_mut();
        files.retain(|file| file.strong_count() > 0);
        files.push(Rc::downgrade(&spill_file));
        Ok(spill_file)
    }

    /// Fails if any page could not be kept.
    pub fn contains(&self, page_number: PageNumber) -> SqlResult<bool> {
        let failure = self.failure.borrow().clone();
        failure.map_or_else(|| Ok(self.pages.borrow().contains(page_number as usize)), Err)
    }

    /// Keeps `page`, unless an older version is already kept.
    pub fn add_page(self: &Rc<Self>, page_number: PageNumber, page: &Arc<Page>) {
        if page_number >= self.page_count || self.contains(page_number) != Ok(false) {
            return;
        }
        if self.space.backlog_page_count.get() >= self.space.max_backlog_page_count
            && let Some(largest) = self.space.find_largest_backlog()
        {
            largest.fail(create_expiry_error("Pages change faster than the node's disk writes."));
            if Rc::ptr_eq(&largest, self) {
                return;
            }
        }
        self.pages.borrow_mut().grow_and_insert(page_number as usize);
        self.space.backlog_page_count.update(|count| count + 1);
        let mut backlog = self.backlog.borrow_mut();
        if backlog.is_empty() {
            tokio::task::spawn_local(write_backlog(Rc::downgrade(self)));
        }
        backlog.insert(page_number, page.clone());
    }

    /// Returns the page if it is in memory.
    pub fn find_page(&self, page_number: PageNumber) -> Option<Arc<Page>> {
        let (backlog, recently_read) = (self.backlog.borrow(), self.recently_read.borrow());
        backlog.get(&page_number).or_else(|| recently_read.get(&page_number)).cloned()
    }

    /// Blocks to read a page that the file [`contains`](Self::contains).
    pub fn read_page(
        &self,
        page_number: PageNumber,
        interrupt: &Interrupt,
    ) -> SqlResult<Arc<Page>> {
        if let Some(page) = self.find_page(page_number) {
            return Ok(page);
        }
        let page = Arc::new(interrupt.wait(self.use_file(move |file| {
            let mut page = [0; PAGE_SIZE];
            file.read_exact_at(&mut page, get_offset(page_number)).map(|()| page)
        }))??);
        if !verify_page(&*page, self.database, page_number) {
            return Err(create_expiry_error("An old page version on the node's disk is damaged."));
        }
        let mut recently_read = self.recently_read.borrow_mut();
        if recently_read.len() >= MAX_RECENT_PAGE_COUNT {
            recently_read.clear();
        }
        recently_read.insert(page_number, page.clone());
        Ok(page)
    }

    fn use_file<T: Send + 'static, F: FnOnce(&File) -> io::Result<T> + Send + 'static>(
        &self,
        operation: F,
    ) -> impl Future<Output = SqlResult<T>> + use<T, F> {
        let file = self.file.clone().expect("the file is open");
        let task = tokio::task::spawn_blocking(move || operation(&file));
        async { task.await.map_err(io::Error::from).flatten().map_err(convert_error) }
    }

    fn fail(&self, error: SqlError) {
        self.failure.replace(Some(error));
        self.discard_backlog();
    }

    fn discard_backlog(&self) {
        let page_count = self.backlog.take().len();
        self.space.backlog_page_count.update(|count| count - page_count);
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        self.discard_backlog();
        crate::drop_in_background(self.file.take());
    }
}

async fn write_backlog(spill: Weak<SpillFile>) {
    while let Some(spill) = spill.upgrade() {
        let copy = |(&page_number, page): (_, &Arc<Page>)| (page_number, **page);
        let batch: Vec<_> = spill.backlog.borrow().iter().take(PAGES_PER_WRITE).map(copy).collect();
        let growth = (batch.len() * PAGE_SIZE) as u64;
        if let Err(error) = spill.charge.borrow_mut().add_bytes(growth, &spill.space.directory) {
            return spill.fail(convert_error(error));
        }
        let write = spill.use_file(move |file| {
            let write_page = |(number, page): &(PageNumber, Page)| {
                file.write_all_at(page, get_offset(*number)).map(|()| *number)
            };
            batch.iter().map(write_page).collect::<io::Result<Vec<_>>>()
        });
        let page_numbers = match write.await {
            Ok(page_numbers) => page_numbers,
            Err(error) => return spill.fail(error),
        };
        let mut backlog = spill.backlog.borrow_mut();
        let page_count = page_numbers.iter().filter_map(|number| backlog.remove(number)).count();
        spill.space.backlog_page_count.update(|count| count - page_count);
        metrics::counter!("celldb_compute_spilled_pages_total").increment(page_count as u64);
        if backlog.is_empty() {
            return;
        }
    }
}

fn get_offset(page_number: PageNumber) -> u64 {
    u64::from(page_number) * PAGE_SIZE as u64
}

fn convert_error(error: io::Error) -> SqlError {
    create_expiry_error(&format!("The node cannot keep old page versions on its disk: {error}."))
}

pub(super) fn create_expiry_error(detail: &str) -> SqlError {
    sql_error!(SERIALIZATION_FAILURE, "snapshot too old").with_detail(detail)
}
