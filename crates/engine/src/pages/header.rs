//! The header pages: a byte string that is logged with a database but is outside its snapshots.
//!
//! The content areas of the header pages, concatenated, hold `length:u32le bytes`.

use std::rc::Rc;

use celldb_protocol::page::PAGE_CONTENT_SIZE;
use celldb_protocol::{PAGE_SIZE, Page, PageNumber};

/// SQLite's pages follow this many pages of the engine.
pub const HEADER_PAGE_COUNT: u32 = 4;
const LENGTH_SIZE: usize = 4;
pub(crate) const MAX_HEADER_SIZE: usize =
    HEADER_PAGE_COUNT as usize * PAGE_CONTENT_SIZE - LENGTH_SIZE;

/// Returns the pages that `header` occupies.
pub(super) fn split_header(header: &[u8]) -> Vec<(PageNumber, Rc<Page>)> {
    assert!(header.len() <= MAX_HEADER_SIZE, "header of {} bytes is too long", header.len());
    let content = [&(header.len() as u32).to_le_bytes(), header].concat();
    let pages = content.chunks(PAGE_CONTENT_SIZE).map(|chunk| {
        let mut page = [0; PAGE_SIZE];
        page[..chunk.len()].copy_from_slice(chunk);
        Rc::new(page)
    });
    (0..).zip(pages).collect()
}

/// Returns the header, or `None` if it extends past `pages`.
pub(super) fn join_header(pages: &[Rc<Page>]) -> Option<Vec<u8>> {
    let content = pages.iter().map(|page| &page[..PAGE_CONTENT_SIZE]).collect::<Vec<_>>().concat();
    let (length, header) = content.split_first_chunk::<LENGTH_SIZE>()?;
    header.get(..u32::from_le_bytes(*length) as usize).map(<[u8]>::to_vec)
}
