//! Chains of overflow pages. Each page has the id of the next one, and then a part of a payload.

use celldb_sql_types::SqlResult;
use smallvec::SmallVec;

use crate::node::{Cell, OVERFLOW_CAPACITY, PAGE_ID_SIZE, read_u32};
use crate::pages::{OrCorrupt, create_link_error, read_linked_page};
use crate::varint::put_varint;
use crate::{PageId, PageSink, PageSource, TreeKind};

/// The format's limit.
const MAX_PAYLOAD_SIZE: usize = i32::MAX as usize;
const INITIAL_WINDOW_SIZE: usize = 4;
const WINDOW_GROWTH_FACTOR: usize = 4;

pub(crate) type CellBuffer = SmallVec<[u8; 256]>;

/// The part of a payload that is not in its cell.
#[derive(Clone, Copy)]
pub(crate) struct Chain {
    first_page: PageId,
    size: usize,
}

impl Chain {
    #[inline(always)]
    pub fn from_cell(cell: &Cell) -> Option<Self> {
        let size = cell.payload_size - cell.local_payload.len();
        cell.first_overflow_page.map(|first_page| Self { first_page, size })
    }

    pub fn count_pages(self, pages: &dyn PageSource) -> SqlResult<usize> {
        let page_count = self.size.div_ceil(OVERFLOW_CAPACITY);
        let is_valid =
            self.size <= MAX_PAYLOAD_SIZE && page_count <= pages.get_page_count() as usize;
        if is_valid { Ok(page_count) } else { Err(create_link_error(self.first_page)) }
    }

    /// Calls `visit` with the next page id and the content of each of the first `page_count` pages.
    /// The pages are usually consecutive, and are announced for as long as that holds.
    fn visit_pages(
        self,
        pages: &dyn PageSource,
        page_count: usize,
        mut visit: impl FnMut(PageId, &[u8]),
    ) -> SqlResult<()> {
        let (mut page_id, mut window) = (self.first_page, 0..0);
        for remaining_count in (1..=page_count).rev() {
            let max_size = remaining_count.min(pages.get_prefetch_limit());
            if max_size > 1 && !window.contains(&page_id) {
                let size = match page_id == window.end {
                    true => window.len() * WINDOW_GROWTH_FACTOR,
                    false => INITIAL_WINDOW_SIZE,
                };
                window = page_id..page_id.saturating_add(size.min(max_size) as u32);
                pages.announce_pages(&Vec::from_iter(window.clone()));
            }
            let page = read_linked_page(pages, page_id)?;
            page_id = read_u32(&*page, 0).or_corrupt(page_id)?;
            visit(page_id, &page[PAGE_ID_SIZE..][..OVERFLOW_CAPACITY]);
        }
        Ok(())
    }

    /// Appends the ids of the pages to `page_ids`, without reading the last page.
    pub fn list_pages(self, pages: &dyn PageSource, page_ids: &mut Vec<PageId>) -> SqlResult<()> {
        page_ids.push(self.first_page);
        self.visit_pages(pages, self.count_pages(pages)? - 1, |next, _| page_ids.push(next))
    }

    pub fn free_pages(self, pages: &mut dyn PageSink) -> SqlResult<()> {
        let mut page_ids = Vec::new();
        self.list_pages(pages, &mut page_ids)?;
        crate::tree::free_pages(pages, page_ids)
    }
}

/// Replaces `payload` with the whole payload of `cell`.
pub(crate) fn read_payload(
    pages: &dyn PageSource,
    cell: &Cell,
    payload: &mut Vec<u8>,
) -> SqlResult<()> {
    payload.clear();
    payload.extend_from_slice(cell.local_payload);
    let Some(chain) = Chain::from_cell(cell) else { return Ok(()) };
    let (page_count, mut last_link) = (chain.count_pages(pages)?, 0);
    payload.reserve_exact(chain.size);
    chain.visit_pages(pages, page_count, |next, content| {
        let size = content.len().min(cell.payload_size - payload.len());
        payload.extend_from_slice(&content[..size]);
        last_link = next;
    })?;
    if last_link == 0 { Ok(()) } else { Err(create_link_error(last_link)) }
}

/// Returns the leaf cell for `payload`, and writes its overflow pages. An index has no `rowid`.
pub(crate) fn create_cell(
    pages: &mut dyn PageSink,
    rowid: Option<i64>,
    payload: &[u8],
) -> SqlResult<CellBuffer> {
    if payload.len() > MAX_PAYLOAD_SIZE {
        return Err(celldb_sql_types::sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "row is too big: size {}, maximum size {MAX_PAYLOAD_SIZE}",
            payload.len()
        ));
    }
    let kind = if rowid.is_some() { TreeKind::Table } else { TreeKind::Index };
    let (local_payload, rest) = payload.split_at(kind.get_local_size(payload.len()));
    let mut cell = CellBuffer::new();
    put_varint(&mut cell, payload.len() as u64);
    if let Some(rowid) = rowid {
        put_varint(&mut cell, rowid as u64);
    }
    cell.extend_from_slice(local_payload);
    if rest.is_empty() {
        return Ok(cell);
    }
    let mut page_id = pages.allocate_page()?;
    cell.extend_from_slice(&page_id.to_be_bytes());
    let mut parts = rest.chunks(OVERFLOW_CAPACITY).peekable();
    while let Some(part) = parts.next() {
        // The page must exist before the file is extended again.
        pages.reset_page(page_id)?[PAGE_ID_SIZE..][..part.len()].copy_from_slice(part);
        if parts.peek().is_some() {
            let next_id = pages.allocate_page()?;
            pages.modify_page(page_id)?[..PAGE_ID_SIZE].copy_from_slice(&next_id.to_be_bytes());
            page_id = next_id;
        }
    }
    Ok(cell)
}
