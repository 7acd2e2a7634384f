//! The pages of a database in a file, such as a restore's copy.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use celldb_btree::{PageId, PageSink, PageSource};
use celldb_protocol::{PAGE_SIZE, Page};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

/// The file starts with the first page after the header pages.
pub(crate) struct FilePages<'a> {
    file: &'a File,
    page_count: u32,
    changed_pages: BTreeMap<PageId, Arc<Page>>,
}

fn convert_error(error: io::Error) -> SqlError {
    sql_error!(IO_ERROR, "could not access the file of a database: {error}")
}

fn get_offset(page_id: PageId) -> u64 {
    u64::from(page_id - 1) * PAGE_SIZE as u64
}

impl<'a> FilePages<'a> {
    pub fn open(file: &'a File) -> SqlResult<Self> {
        let page_count = (file.metadata().map_err(convert_error)?.len() / PAGE_SIZE as u64) as u32;
        Ok(Self { file, page_count, changed_pages: BTreeMap::new() })
    }

    pub fn write_changes(self) -> SqlResult<()> {
        (self.changed_pages.into_iter())
            .try_for_each(|(page_id, page)| self.file.write_all_at(&*page, get_offset(page_id)))
            .map_err(convert_error)
    }
}

impl PageSource for FilePages<'_> {
    fn get_page_count(&self) -> u32 {
        self.page_count
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        if let Some(page) = self.changed_pages.get(&page_id) {
            return Ok(page.clone());
        }
        let mut page = [0; PAGE_SIZE];
        self.file.read_exact_at(&mut page, get_offset(page_id)).map_err(convert_error)?;
        Ok(Arc::new(page))
    }
}

impl PageSink for FilePages<'_> {
    fn modify_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        let page = self.read_page(page_id)?;
        Ok(Arc::make_mut(self.changed_pages.entry(page_id).or_insert(page)))
    }

    fn reset_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        self.page_count = self.page_count.max(page_id);
        self.changed_pages.insert(page_id, Arc::new([0; PAGE_SIZE]));
        self.modify_page(page_id)
    }
}
