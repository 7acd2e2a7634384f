//! The head, with the writes of one attempt to commit on top.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use celldb_btree::{PageId, PageSink, PageSource, create_first_page, extend_file};
use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::SqlResult;

use super::buffer::create_page;
use super::commit::EncodedOverlay;
use super::reservation::{MAX_EXEMPT_BYTES, compute_raised_size_limit};
use super::{
    EncodedHeader, FIRST_PAGE_NUMBER, HEADER_PAGE_COUNT, Overlay, PageMap, PageView,
    create_size_limit_error, get_page_number,
};

/// Enough for a payment.
const INITIAL_PAGE_CAPACITY: usize = 14;

pub(crate) struct CommitPages {
    head: PageView,
    pub(super) overlay: Overlay,
    max_database_bytes: u64,
    /// The size up to which the file may grow.
    max_file_bytes: u64,
    /// The bytes in use before the rows were written, if the file is larger than the limit.
    initial_used_bytes: Option<u64>,
}

/// A commit that can be appended without yielding.
pub(crate) struct PreparedCommit {
    head: PageView,
    overlay: EncodedOverlay,
    /// `None` if no other transaction had a snapshot.
    replaced_pages: Option<PageMap>,
}

impl CommitPages {
    pub fn new(head: PageView, max_database_bytes: u64) -> Self {
        let mut overlay = Overlay::new(head.base.0.get_page_count());
        overlay.pages.reserve(INITIAL_PAGE_CAPACITY);
        if overlay.page_count == FIRST_PAGE_NUMBER {
            overlay.write_page(FIRST_PAGE_NUMBER, Arc::new(create_first_page()));
        }
        let max_file_bytes = max_database_bytes;
        Self { head, overlay, max_database_bytes, max_file_bytes, initial_used_bytes: None }
    }

    /// The free pages of a file that has outgrown the limit must not take rows beyond the limit.
    pub fn start_size_check(&mut self) -> SqlResult<()> {
        let file_bytes = u64::from(self.get_page_count()) * PAGE_SIZE as u64;
        let is_oversized = file_bytes > self.max_database_bytes + MAX_EXEMPT_BYTES;
        self.initial_used_bytes = is_oversized.then(|| self.count_used_bytes()).transpose()?;
        Ok(())
    }

    /// Fails if the writes since [`Self::start_size_check`] have used pages beyond the limit.
    pub fn finish_size_check(&mut self) -> SqlResult<()> {
        match self.initial_used_bytes.take() {
            Some(bytes) if self.count_used_bytes()? > bytes.max(self.max_database_bytes) => {
                Err(create_size_limit_error(self.max_database_bytes))
            }
            _ => Ok(()),
        }
    }

    /// For a commit without new rows. Removing a key from an index can split a page.
    pub fn remove_size_limit(&mut self) {
        (self.max_file_bytes, self.initial_used_bytes) = (u64::MAX, None);
    }

    /// Lets the remaining writes exceed the size limit, because they record a deletion in the feed.
    pub fn raise_size_limit(&mut self) -> SqlResult<()> {
        self.max_file_bytes = compute_raised_size_limit(self.max_database_bytes);
        self.finish_size_check()
    }

    fn count_used_bytes(&self) -> SqlResult<u64> {
        let first_page = self.read_page(celldb_btree::FIRST_PAGE)?;
        Ok(super::sqlite_file::AllocationState::decode(&first_page).count_used_bytes())
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.overlay.pages.len() * PAGE_SIZE
    }

    /// Returns how much the database can still store. Free pages count only in a file of over half
    /// the limit, so that it usually reads no page.
    pub fn count_available_bytes(&self) -> SqlResult<u64> {
        let file_bytes = u64::from(self.get_page_count()) * PAGE_SIZE as u64;
        let mut available_bytes = self.max_database_bytes.saturating_sub(file_bytes);
        if available_bytes < file_bytes {
            let free_list = super::sqlite_file::AllocationState::decode(
                &*self.read_page(celldb_btree::FIRST_PAGE)?,
            )
            .free;
            available_bytes += u64::from(free_list.page_count) * PAGE_SIZE as u64;
        }
        Ok(available_bytes)
    }

    /// Adds a page for [`EncodedHeader::extensions`]. It has never been used, so no snapshot reads it.
    pub fn add_extension_page(&mut self) -> SqlResult<PageNumber> {
        let page_number = get_page_number(extend_file(self)?);
        self.overlay.page_count = self.overlay.page_count.max(page_number + 1);
        self.overlay.extension_pages.push(page_number);
        Ok(page_number)
    }

    /// Computes the deltas. It may block.
    pub fn prepare_commit(self, kind: crate::CommitKind) -> SqlResult<PreparedCommit> {
        let PageView { reader, base, .. } = &self.head;
        let mut overlay = base.0.encode_overlay(self.overlay, &reader.interrupt)?;
        overlay.kind = kind;
        let fetch_pages = || base.0.fetch_replaced_pages(&overlay, &reader.interrupt);
        let replaced_pages = reader.has_other_reader().then(fetch_pages).transpose()?;
        Ok(PreparedCommit { head: self.head, overlay, replaced_pages })
    }
}

impl PreparedCommit {
    /// Returns whether the head has not moved, and may move now.
    pub fn is_on_head(&self) -> bool {
        let PageView { reader, base, .. } = &self.head;
        base.0.is_head() && reader.store.commit_lock.allows_commit(&reader.interrupt)
    }

    /// See [`PageStore::is_freeing`](super::PageStore::is_freeing).
    pub fn is_freeing(&self) -> bool {
        self.head.reader.store.is_freeing(&self.overlay)
    }

    /// The caller must not have yielded since it prepared the commit. With `ends_transaction`, the views
    /// of its reader become invalid. Otherwise they must not read a page that the commit replaces.
    pub fn append_commit(
        self,
        header: Option<&EncodedHeader>,
        ends_transaction: bool,
    ) -> SqlResult<Lsn> {
        let Self { head: PageView { reader, .. }, overlay, replaced_pages } = self;
        let lsn =
            reader.store.commit_overlay(overlay, replaced_pages.unwrap_or_default(), header)?;
        reader.has_committed.set(ends_transaction);
        Ok(lsn)
    }
}

/// Unlike those of a [`PageView`], its reads do not yield, so that no other commit overtakes this one.
impl PageSource for CommitPages {
    fn get_page_count(&self) -> u32 {
        self.overlay.page_count - HEADER_PAGE_COUNT
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        let page_number = get_page_number(page_id);
        match self.overlay.pages.get(&page_number) {
            Some(page) => Ok(page.clone()),
            None => self.head.reader.read_page(&self.head.base.0, page_number),
        }
    }

    fn find_page(&self, page_id: PageId) -> Option<Arc<Page>> {
        let page = self.overlay.pages.get(&get_page_number(page_id));
        page.cloned().or_else(|| self.head.find_page(page_id))
    }

    fn get_prefetch_limit(&self) -> usize {
        self.head.get_prefetch_limit()
    }

    fn announce_pages(&self, page_ids: &[PageId]) {
        self.head.announce_pages(page_ids);
    }
}

impl PageSink for CommitPages {
    fn modify_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        Ok(Arc::make_mut(match self.overlay.pages.entry(get_page_number(page_id)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let original = self.head.reader.read_page(&self.head.base.0, *entry.key())?;
                entry.insert(create_page(|page| *page = *original))
            }
        }))
    }

    fn reset_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        let offset = u64::from(page_id - 1) * PAGE_SIZE as u64;
        if page_id > self.get_page_count() && offset >= self.max_file_bytes {
            return Err(create_size_limit_error(self.max_database_bytes));
        }
        let page = create_page(|page| page.fill(0));
        Ok(Arc::make_mut(self.overlay.write_page(get_page_number(page_id), page)))
    }
}
