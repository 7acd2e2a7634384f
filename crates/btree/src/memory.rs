//! A database whose pages are all in memory.

use std::sync::Arc;

use celldb_protocol::{PAGE_SIZE, Page};
use celldb_sql_types::SqlResult;

use crate::pages::create_link_error;
use crate::{PageId, PageSink, PageSource, create_first_page};

/// A clone is a snapshot, which shares the unchanged pages.
#[derive(Clone)]
pub struct MemoryPages {
    pages: Vec<Arc<Page>>,
}

impl Default for MemoryPages {
    fn default() -> Self {
        Self { pages: vec![Arc::new(create_first_page())] }
    }
}

impl MemoryPages {
    /// Copies the whole pages of a database file.
    pub fn from_bytes(file: &[u8]) -> Self {
        Self { pages: file.as_chunks().0.iter().copied().map(Arc::new).collect() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.pages.iter().map(|page| page.as_slice()).collect::<Vec<_>>().concat()
    }
}

fn get_page_index(page_id: PageId) -> usize {
    (page_id as usize).wrapping_sub(1)
}

impl PageSource for MemoryPages {
    fn get_page_count(&self) -> u32 {
        self.pages.len() as u32
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.pages.get(get_page_index(page_id)).cloned().ok_or_else(|| create_link_error(page_id))
    }
}

impl PageSink for MemoryPages {
    fn modify_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        let page = self.pages.get_mut(get_page_index(page_id));
        page.map(Arc::make_mut).ok_or_else(|| create_link_error(page_id))
    }

    fn reset_page(&mut self, page_id: PageId) -> SqlResult<&mut Page> {
        if self.pages.len() < page_id as usize {
            self.pages.resize_with(page_id as usize, || Arc::new([0; PAGE_SIZE]));
        }
        let page = self.modify_page(page_id)?;
        page.fill(0);
        Ok(page)
    }
}
