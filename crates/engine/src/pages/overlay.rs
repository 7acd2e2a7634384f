//! The pages that one commit writes.

use std::sync::Arc;

use celldb_protocol::{Page, PageNumber};

use super::PageMap;

#[derive(Default)]
pub(crate) struct Overlay {
    pub(super) pages: PageMap,
    /// The size of the database.
    pub(super) page_count: u32,
    /// New pages whose content comes with the header of the commit.
    pub(super) extension_pages: Vec<PageNumber>,
}

impl Overlay {
    /// Returns an empty overlay on a database of `page_count` pages.
    pub fn new(page_count: u32) -> Self {
        Self { page_count, ..Self::default() }
    }

    pub fn write_page(&mut self, page_number: PageNumber, page: Arc<Page>) -> &mut Arc<Page> {
        self.page_count = self.page_count.max(page_number + 1);
        self.pages.entry(page_number).insert_entry(page).into_mut()
    }
}
