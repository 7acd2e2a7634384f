//! The interface to the pages of one database.

use std::sync::Arc;

use celldb_protocol::Page;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use crate::file;

/// The number of a page as the format stores it. The first page is 1, and 0 means no page.
pub type PageId = u32;

/// One version of a database. A cursor must get the same version in all of its calls.
pub trait PageSource {
    /// Returns the highest valid [`PageId`].
    fn get_page_count(&self) -> u32;

    /// Returns a page in `1..=get_page_count()`, and may block to fetch it.
    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>>;

    /// Returns the page if [`read_page`](Self::read_page) would not block.
    fn find_page(&self, page_id: PageId) -> Option<Arc<Page>> {
        self.read_page(page_id).ok()
    }

    /// Returns how many pages one announcement may name, or 0 if no read will block.
    fn get_prefetch_limit(&self) -> usize {
        0
    }

    /// Starts one fetch of the missing pages among `page_ids`, without blocking. They are guesses,
    /// and may be out of range.
    fn announce_pages(&self, _page_ids: &[PageId]) {}
}

/// A version of a database that is being written. Reads see the writes.
pub trait PageSink: PageSource {
    /// Returns a private copy of the page, and may block to fetch it.
    fn modify_page(&mut self, page_id: PageId) -> SqlResult<&mut Page>;

    /// Replaces the page with zeros without reading it. A page past the end extends the database.
    fn reset_page(&mut self, page_id: PageId) -> SqlResult<&mut Page>;

    /// Returns an unused page, which the caller then resets.
    fn allocate_page(&mut self) -> SqlResult<PageId> {
        match file::take_free_page(self)? {
            Some(page_id) => Ok(page_id),
            None => file::extend_file(self),
        }
    }

    fn free_page(&mut self, page_id: PageId) -> SqlResult<()> {
        file::add_free_page(self, page_id)
    }
}

/// Reads a page whose `page_id` comes from another page.
#[inline]
pub(crate) fn read_linked_page(
    pages: &(impl PageSource + ?Sized),
    page_id: PageId,
) -> SqlResult<Arc<Page>> {
    if page_id == 0 || page_id > pages.get_page_count() {
        return Err(create_link_error(page_id));
    }
    pages.read_page(page_id)
}

#[cold]
pub(crate) fn create_link_error(page_id: PageId) -> SqlError {
    sql_error!(DATA_CORRUPTED, "the database has an invalid reference to page {page_id}")
}

#[cold]
pub(crate) fn create_page_error(page_id: PageId) -> SqlError {
    sql_error!(DATA_CORRUPTED, "page {page_id} of the database is malformed")
}

/// Converts the `None` with which parsers report a malformed page.
pub(crate) trait OrCorrupt<T> {
    fn or_corrupt(self, page_id: PageId) -> SqlResult<T>;
}

impl<T> OrCorrupt<T> for Option<T> {
    #[inline]
    fn or_corrupt(self, page_id: PageId) -> SqlResult<T> {
        self.ok_or_else(|| create_page_error(page_id))
    }
}
