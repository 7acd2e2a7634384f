//! Keeps a second store equal to the head of a database.

use std::rc::Rc;

use celldb_protocol::commit::{Commit, CommitError};
use celldb_protocol::page::verify_page;
use celldb_protocol::{Lsn, PAGE_SIZE, Page, PageNumber};

use super::{HEADER_PAGE_COUNT, PageStore, Version, copy_page};

/// No snapshot of the second store may be open during these calls.
impl PageStore {
    /// Applies the deltas of `payload` to the cached pages, and adds those that it defines whole.
    pub fn mirror_commit(self: &Rc<Self>, payload: &[u8]) -> Result<(), CommitError> {
        for delta in Commit::decode(payload)? {
            let delta = delta?;
            let mut page = match self.get_cached_page(delta.page_number) {
                Some(page) => *page,
                None if delta.is_reset && delta.page_number >= HEADER_PAGE_COUNT => [0; PAGE_SIZE],
                None => continue,
            };
            delta.apply(&mut page)?;
            self.mirror_page(delta.page_number, &page);
        }
        Ok(())
    }

    pub fn mirror_page(self: &Rc<Self>, page_number: PageNumber, page: &Page) {
        let database = self.database;
        assert!(
            verify_page(page, database, page_number),
            "FOLLOW-1 violated: page {page_number} of database {database} has a wrong checksum"
        );
        self.cache_page(page_number, copy_page(page).expect("the size is right"), Lsn::ZERO);
    }

    pub fn mirror_head(&self, head: Version) {
        self.head.set(head);
    }
}
