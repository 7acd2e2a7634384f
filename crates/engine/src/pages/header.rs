//! The header pages: a byte string that is logged with a database but is outside its snapshots.
//!
//! The content areas of the header pages, concatenated, hold `length:u32le bytes`.

use std::sync::Arc;

use celldb_protocol::page::PAGE_CONTENT_SIZE;
use celldb_protocol::{PAGE_SIZE, Page, PageNumber};

/// The pages of trees follow this many pages of the engine.
pub const HEADER_PAGE_COUNT: u32 = 4;
const LENGTH_SIZE: usize = 4;
pub(crate) const MAX_HEADER_SIZE: usize =
    HEADER_PAGE_COUNT as usize * PAGE_CONTENT_SIZE - LENGTH_SIZE;

pub(crate) struct EncodedHeader {
    pub bytes: Vec<u8>,
    /// The new content of further pages that belong to the header. Nothing else reads or frees them.
    pub extensions: Vec<(PageNumber, Vec<u8>)>,
}

impl EncodedHeader {
    /// Returns the pages to write, which include at least `min_page_count` header pages.
    pub(super) fn list_pages(&self, min_page_count: u32) -> Vec<(PageNumber, Box<Page>)> {
        let size = self.bytes.len();
        assert!(size <= MAX_HEADER_SIZE, "header of {size} bytes is too long");
        let mut content = [&(size as u32).to_le_bytes(), &self.bytes[..]].concat();
        content.resize(content.len().max(min_page_count as usize * PAGE_CONTENT_SIZE), 0);
        let extensions = self.extensions.iter().map(|(number, bytes)| (*number, &bytes[..]));
        let create_page = |(page_number, bytes): (PageNumber, &[u8])| {
            let mut page = Box::new([0; PAGE_SIZE]);
            page[..PAGE_CONTENT_SIZE][..bytes.len()].copy_from_slice(bytes);
            (page_number, page)
        };
        (0..).zip(content.chunks(PAGE_CONTENT_SIZE)).chain(extensions).map(create_page).collect()
    }
}

/// Returns the header, or `None` if it extends past `pages`.
pub(super) fn join_header(pages: &[Arc<Page>]) -> Option<Vec<u8>> {
    let content = pages.iter().map(|page| &page[..PAGE_CONTENT_SIZE]).collect::<Vec<_>>().concat();
    let (length, header) = content.split_first_chunk::<LENGTH_SIZE>()?;
    header.get(..u32::from_le_bytes(*length) as usize).map(<[u8]>::to_vec)
}
