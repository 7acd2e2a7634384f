//! The database file of one connection: a snapshot, with the connection's own writes on top.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use celldb_protocol::page::PAGE_CONTENT_SIZE;
use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::read_ahead::ReadAhead;
use crate::EngineOptions;
use crate::interrupt::Interrupt;
use crate::memory::{MemoryBudget, MemoryCharge};
use crate::page_pins::PagePins;
use crate::pages::{
    CLAIMED_PAGE_COUNT, HEADER_PAGE_COUNT, Overlay, PrivateAllocator, ReservedPage, Snapshot,
    StagingScope, copy_page, create_size_limit_error,
};

/// At the start of each transaction, SQLite reads these bytes of the file and drops its page cache
/// if they differ from its copy.
const FILE_VERSION_BYTES: Range<u64> = 24..40;
/// SQLite's first page without the two copies of its change counter, which every commit increments
/// and nothing here needs. Most commits change nothing else in it.
const FIRST_PAGE_CONTENT: [Range<usize>; 3] = [0..24, 28..92, 96..PAGE_CONTENT_SIZE];
/// A scan that executes few instructions per page, such as `count(*)`, yields by this count.
const PAGES_PER_INTERRUPT_CHECK: u32 = 64;

struct Attachment {
    snapshot: Rc<Snapshot>,
    interrupt: Rc<Interrupt>,
}

pub(crate) struct View {
    pub(super) options: Rc<EngineOptions>,
    attachment: RefCell<Option<Attachment>>,
    pub overlay: RefCell<Overlay>,
    /// Present in a pinned transaction.
    allocator: RefCell<Option<Box<PrivateAllocator>>>,
    page_charge: RefCell<Option<MemoryCharge>>,
    /// Outlives the snapshots of a transaction.
    pins: RefCell<Option<PagePins>>,
    read_ahead: ReadAhead,
    read_count: Cell<u32>,
    should_wait: Cell<bool>,
    pub(super) temporary_bytes: Cell<u64>,
    /// The cause of the last error code that a callback returned to SQLite.
    failure: Cell<Option<SqlError>>,
}

impl View {
    pub fn new(options: Rc<EngineOptions>) -> Self {
        Self {
            options,
            attachment: RefCell::default(),
            overlay: RefCell::default(),
            allocator: RefCell::default(),
            page_charge: RefCell::default(),
            pins: RefCell::default(),
            read_ahead: ReadAhead::default(),
            read_count: Cell::new(0),
            should_wait: Cell::new(true),
            temporary_bytes: Cell::new(0),
            failure: Cell::new(None),
        }
    }

    /// Shows `snapshot` to SQLite, which must not be in a transaction.
    pub fn attach(&self, snapshot: Rc<Snapshot>, interrupt: Rc<Interrupt>) {
        self.overlay.replace(Overlay::new(snapshot.get_page_count()));
        self.attachment.replace(Some(Attachment { snapshot, interrupt }));
        self.allocator.take();
        self.read_ahead.reset();
        self.failure.set(None);
    }

    /// Releases the snapshot and the overlay. Any read fails from now on, so SQLite cannot block.
    pub fn detach(&self) {
        self.overlay.take();
        self.allocator.take();
        self.attachment.take();
    }

    /// Makes the overlay, which must be empty, independent of the pages that other commits allocate.
    /// The caller must hold the maintenance lock until the view is detached.
    pub fn begin_private_allocation(&self) -> SqlResult<()> {
        let allocator = self.use_attachment(|Attachment { snapshot, interrupt }| {
            let overlay = &mut self.overlay.borrow_mut();
            PrivateAllocator::open(overlay, snapshot, &self.options, interrupt)
        })?;
        self.allocator.replace(Some(Box::new(allocator)));
        Ok(())
    }

    /// Moves the overlay to the head, if its allocation is private. SQLite must have flushed its
    /// writes, and must not use the overlay again.
    pub fn finish_private_allocation(&self) -> SqlResult<()> {
        let Some(allocator) = self.allocator.take() else { return Ok(()) };
        self.replace_snapshot(self.get_snapshot()?.open_head());
        self.use_attachment(|Attachment { snapshot, interrupt }| {
            allocator.join_free_lists(&mut self.overlay.borrow_mut(), snapshot, interrupt)
        })
    }

    /// Puts `snapshot` below the overlay, whose allocation must be private.
    pub fn replace_snapshot(&self, snapshot: Rc<Snapshot>) {
        if let Some(attachment) = &mut *self.attachment.borrow_mut() {
            attachment.snapshot = snapshot;
        }
    }

    /// Tells the read-ahead that a statement starts, and its `LIMIT`.
    pub fn begin_statement(&self, row_limit: Option<usize>) {
        self.read_ahead.begin_statement(row_limit);
    }

    /// Returns the size of the written pages that are in memory.
    pub fn get_overlay_bytes(&self) -> usize {
        self.overlay.borrow().get_version_count() * PAGE_SIZE
    }

    /// Counts the written pages against `budget`, until [`release_page_charge`](Self::release_page_charge).
    pub fn charge_pages_to(&self, budget: &Rc<MemoryBudget>) {
        self.page_charge.replace(Some(MemoryCharge::new(budget)));
    }

    pub fn release_pins(&self) {
        self.pins.take();
    }

    pub fn release_page_charge(&self) {
        self.page_charge.take();
    }

    pub fn get_snapshot(&self) -> SqlResult<Rc<Snapshot>> {
        self.use_attachment(|attachment| Ok(attachment.snapshot.clone()))
    }

    /// Returns the LSN of the attached snapshot, or zero.
    pub fn get_snapshot_lsn(&self) -> Lsn {
        self.attachment.borrow().as_ref().map_or(Lsn::ZERO, |attachment| attachment.snapshot.lsn)
    }

    /// Removes the pages that SQLite has written.
    pub fn take_overlay(&self) -> Overlay {
        let mut overlay = self.overlay.take();
        let first_page = get_page_number(0);
        if let Some(after) = overlay.get_page(first_page)
            && let Ok(Some(before)) =
                self.use_attachment(|attachment| attachment.snapshot.find_page(first_page))
            && FIRST_PAGE_CONTENT.into_iter().all(|range| before[range.clone()] == after[range])
        {
            overlay.remove_page(first_page);
        }
        overlay
    }

    /// Calls `read`, in which a page that is not in memory starts its fetch and fails the statement.
    pub fn run_without_waiting<T>(&self, read: impl FnOnce() -> T) -> T {
        self.should_wait.set(false);
        let result = read();
        self.should_wait.set(true);
        self.failure.take();
        result
    }

    pub fn take_failure(&self) -> Option<SqlError> {
        self.failure.take()
    }

    pub(super) fn set_failure(&self, error: SqlError) {
        self.failure.set(Some(error));
    }

    pub fn get_interrupt(&self) -> SqlResult<Rc<Interrupt>> {
        self.use_attachment(|attachment| Ok(Rc::clone(&attachment.interrupt)))
    }

    pub(super) fn check_interrupt(&self) -> SqlResult<()> {
        self.attachment.borrow().as_ref().map_or(Ok(()), |attachment| attachment.interrupt.check())
    }

    pub(super) fn get_size(&self) -> u64 {
        get_offset(self.overlay.borrow().get_page_count())
    }

    /// Returns the size of the file that SQLite sees.
    pub(super) fn get_claimed_size(&self) -> u64 {
        match self.allocator.borrow().is_some() {
            true => get_offset(CLAIMED_PAGE_COUNT),
            false => self.get_size(),
        }
    }

    /// Fills `buffer`, which lies within one page. Returns `false` if that is past the end.
    pub(super) fn read(&self, buffer: &mut [u8], offset: u64) -> SqlResult<bool> {
        if (offset..offset + buffer.len() as u64) == FILE_VERSION_BYTES {
            // Its change counter cannot tell two databases apart, nor an abandoned commit from the
            // one that overtook it. A page count and a free page count of 2^32 - 1 never match.
            buffer.fill(0xFF);
            return Ok(true);
        }
        let mut copy_from = |page: Option<&Page>| {
            let start = offset as usize % PAGE_SIZE;
            let bytes = page.and_then(|page| page.get(start..start + buffer.len()));
            match bytes {
                Some(bytes) => buffer.copy_from_slice(bytes),
                None => buffer.fill(0),
            }
            bytes.is_some()
        };
        if let Some(page) = self.overlay.borrow().get_page(get_page_number(offset)) {
            return Ok(copy_from(Some(page)));
        }
        Ok(copy_from(self.map_page(offset)?.as_deref()))
    }

    /// Returns the snapshot's page at `offset`, unless the connection has written or added it.
    pub(super) fn map_page(&self, offset: u64) -> SqlResult<Option<Rc<Page>>> {
        let page_number = get_page_number(offset);
        if self.overlay.borrow().get_page(page_number).is_some() {
            return Ok(None);
        }
        self.use_attachment(|Attachment { snapshot, interrupt }| {
            let reserved_page = match &mut *self.allocator.borrow_mut() {
                Some(allocator) => {
                    allocator.read_page(page_number, &self.overlay.borrow(), snapshot, interrupt)?
                }
                None => None,
            };
            let snapshot = match &reserved_page {
                Some(ReservedPage::Generated(page)) => return Ok(Some(page.clone())),
                Some(ReservedPage::Staged(head)) => head,
                None if page_number >= snapshot.get_page_count() => return Ok(None),
                None => snapshot,
            };
            self.read_count.update(|count| count.wrapping_add(1));
            if self.read_count.get().is_multiple_of(PAGES_PER_INTERRUPT_CHECK) {
                interrupt.check()?;
            }
            let page = match snapshot.find_page(page_number)? {
                Some(page) => page,
                None if !self.should_wait.get() => {
                    snapshot.start_fetch([page_number]);
                    return Err(SqlError::internal(format!("page {page_number} is not in memory")));
                }
                None if snapshot.is_fetching(page_number) => {
                    snapshot.fetch_page(page_number, interrupt)?
                }
                None => {
                    self.read_ahead.start_fetch(page_number, snapshot);
                    snapshot.fetch_page(page_number, interrupt)?
                }
            };
            snapshot.pin_page(page_number, &mut self.pins.borrow_mut());
            if let Some(window) = self.read_ahead.record_read(page_number, &page) {
                snapshot.start_fetch(window);
            }
            Ok(Some(page))
        })
    }

    pub(super) fn write(&self, bytes: &[u8], offset: u64) -> SqlResult<()> {
        let page = copy_page(bytes)
            .ok_or_else(|| SqlError::internal(format!("SQLite wrote {} bytes", bytes.len())))?;
        let EngineOptions { max_transaction_bytes, max_database_bytes, .. } = *self.options;
        if offset >= max_database_bytes.max(self.get_claimed_size()) {
            return Err(create_size_limit_error(max_database_bytes));
        }
        self.overlay.borrow_mut().write_page(get_page_number(offset), page);
        self.stage_pages(StagingScope::Settled)?;
        let byte_count = self.get_overlay_bytes();
        if byte_count > max_transaction_bytes {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the transaction changes more than {max_transaction_bytes} bytes of existing pages"
            )
            .with_hint("Split the work into several transactions."));
        }
        self.page_charge.borrow().as_ref().map_or(Ok(()), |charge| charge.resize(byte_count))
    }

    /// Does nothing unless the allocation is private.
    pub fn stage_pages(&self, scope: StagingScope) -> SqlResult<()> {
        let Some(allocator) = &mut *self.allocator.borrow_mut() else { return Ok(()) };
        self.use_attachment(|Attachment { snapshot, interrupt }| {
            allocator.stage_pages(scope, &mut self.overlay.borrow_mut(), snapshot, interrupt)
        })
    }

    fn use_attachment<T>(
        &self,
        function: impl FnOnce(&Attachment) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let attachment = self.attachment.borrow();
        function(
            attachment
                .as_ref()
                .ok_or_else(|| SqlError::internal("the connection has no snapshot"))?,
        )
    }
}

pub(super) fn get_offset(page_number: PageNumber) -> u64 {
    u64::from(page_number.saturating_sub(HEADER_PAGE_COUNT)) * PAGE_SIZE as u64
}

fn get_page_number(offset: u64) -> PageNumber {
    PageNumber::try_from(offset / PAGE_SIZE as u64 + u64::from(HEADER_PAGE_COUNT))
        .unwrap_or(PageNumber::MAX)
}
