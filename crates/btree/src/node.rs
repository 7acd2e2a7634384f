//! Parses one page of a tree. Every function returns `None` for a malformed page.
//!
//! A page has a header, the offsets of its cells in key order, unused space, and the cells.

use std::ops::Range;

use celldb_protocol::Page;
use celldb_protocol::page::PAGE_CONTENT_SIZE;

use crate::varint::take_varint;
use crate::{FIRST_PAGE, PageId, file};

pub(crate) const FIRST_FREE_BLOCK_OFFSET: usize = 1;
pub(crate) const CELL_COUNT_OFFSET: usize = 3;
pub(crate) const CONTENT_START_OFFSET: usize = 5;
pub(crate) const FRAGMENT_BYTES_OFFSET: usize = 7;
pub(crate) const LAST_CHILD_OFFSET: usize = 8;
pub(crate) const PAGE_ID_SIZE: usize = 4;
pub(crate) const POINTER_SIZE: usize = 2;
/// The size of the header of a free block: the offset of the next one, and its own size.
pub(crate) const MIN_CELL_SIZE: usize = 4;
pub(crate) const OVERFLOW_CAPACITY: usize = PAGE_CONTENT_SIZE - PAGE_ID_SIZE;
/// A longer path is a cycle.
pub(crate) const MAX_DEPTH: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TreeKind {
    Table,
    Index,
}

impl TreeKind {
    /// Returns how many bytes of a payload are in its cell. The others are on overflow pages.
    #[inline(always)]
    pub(crate) fn get_local_size(self, payload_size: usize) -> usize {
        const MIN_SIZE: usize = (PAGE_CONTENT_SIZE - 12) * 32 / 255 - 23;
        let max_size = match self {
            Self::Table => PAGE_CONTENT_SIZE - 35,
            Self::Index => (PAGE_CONTENT_SIZE - 12) * 64 / 255 - 23,
        };
        if payload_size <= max_size {
            return payload_size;
        }
        let size = MIN_SIZE + (payload_size - MIN_SIZE) % OVERFLOW_CAPACITY;
        if size <= max_size { size } else { MIN_SIZE }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NodeType {
    pub kind: TreeKind,
    pub is_leaf: bool,
}

impl NodeType {
    #[inline(always)]
    fn decode(byte: u8) -> Option<Self> {
        let kind = match byte {
            2 | 10 => TreeKind::Index,
            5 | 13 => TreeKind::Table,
            _ => return None,
        };
        Some(Self { kind, is_leaf: byte >= 8 })
    }

    pub fn encode(self) -> u8 {
        (if self.kind == TreeKind::Table { 5 } else { 2 }) + if self.is_leaf { 8 } else { 0 }
    }

    #[inline(always)]
    pub fn get_header_size(self) -> usize {
        LAST_CHILD_OFFSET + self.get_child_size()
    }

    /// Returns the size of the child's page id with which each cell starts.
    #[inline(always)]
    pub fn get_child_size(self) -> usize {
        if self.is_leaf { 0 } else { PAGE_ID_SIZE }
    }

    /// Returns the space for cells and their pointers, in any page but the first.
    pub fn get_capacity(self) -> usize {
        PAGE_CONTENT_SIZE - self.get_header_size()
    }

    /// Only between the leaves of a table is the divider a copy of a key, instead of a moved cell.
    pub fn is_table_leaf(self) -> bool {
        self.is_leaf && self.kind == TreeKind::Table
    }

    /// Parses the cell at the start of `bytes`.
    #[inline(always)]
    pub fn parse_cell(self, bytes: &[u8]) -> Option<Cell<'_>> {
        let mut rest = bytes.get(self.get_child_size()..)?;
        let is_table = self.kind == TreeKind::Table;
        let payload_size =
            if is_table && !self.is_leaf { 0 } else { take_varint(&mut rest)? as usize };
        let rowid = if is_table { take_varint(&mut rest)? as i64 } else { 0 };
        let local_payload;
        (local_payload, rest) = rest.split_at_checked(self.kind.get_local_size(payload_size))?;
        let mut first_overflow_page = None;
        if local_payload.len() < payload_size {
            first_overflow_page = Some(read_u32(rest, 0)?);
            rest = &rest[PAGE_ID_SIZE..];
        }
        let bytes = &bytes[..bytes.len() - rest.len()];
        Some(Cell { bytes, rowid, payload_size, local_payload, first_overflow_page })
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    pub bytes: &'a [u8],
    /// 0 in an index.
    pub rowid: i64,
    pub payload_size: usize,
    pub local_payload: &'a [u8],
    pub first_overflow_page: Option<PageId>,
}

/// Returns whether `page` is likely to have children. A page outside the trees can look like one.
pub fn is_interior_page(page: &Page) -> bool {
    NodeType::decode(page[0]).is_some_and(|node_type| !node_type.is_leaf)
}

/// Returns the bytes of `page` that a search is likely to read. In a table, it computes the position of
/// a row from the first and the last one, which are usually at the two ends of the cells.
pub fn list_searched_bytes(page: &Page) -> [Range<usize>; 3] {
    const ROW_BYTES: usize = 64;
    let Some(node) = Node::parse(page, 0) else { return Default::default() };
    let start = read_u16(page, CONTENT_START_OFFSET).unwrap_or(0).min(PAGE_CONTENT_SIZE);
    let end = match node.get_type().is_table_leaf() {
        true => PAGE_CONTENT_SIZE.min(start + ROW_BYTES),
        false => PAGE_CONTENT_SIZE,
    };
    let pointers = 0..node.get_pointer_offset(node.get_cell_count());
    [pointers, start..end, PAGE_CONTENT_SIZE - ROW_BYTES..PAGE_CONTENT_SIZE]
}

/// Returns the space that `cell` and its pointer take in a page.
pub(crate) fn get_cell_space(cell: &[u8]) -> usize {
    cell.len().max(MIN_CELL_SIZE) + POINTER_SIZE
}

pub(crate) fn sum_cell_space(cells: &[&[u8]]) -> usize {
    cells.iter().map(|cell| get_cell_space(cell)).sum()
}

#[inline(always)]
pub(crate) fn get_header_offset(page_id: PageId) -> usize {
    if page_id == FIRST_PAGE { file::HEADER_SIZE } else { 0 }
}

/// The parsed header of a page.
#[derive(Clone, Copy)]
pub(crate) struct NodeHeader {
    pub node_type: NodeType,
    offset: u8,
    cell_count: u16,
}

#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    pub page: &'a Page,
    pub header: NodeHeader,
}

impl<'a> Node<'a> {
    #[inline(always)]
    pub fn parse(page: &'a Page, page_id: PageId) -> Option<Self> {
        let offset = get_header_offset(page_id);
        let header = NodeHeader {
            node_type: NodeType::decode(page[offset])?,
            offset: offset as u8,
            cell_count: read_u16(page, offset + CELL_COUNT_OFFSET)? as u16,
        };
        let node = Self { page, header };
        (node.get_pointer_offset(node.get_cell_count()) <= PAGE_CONTENT_SIZE).then_some(node)
    }

    #[inline(always)]
    pub fn get_type(self) -> NodeType {
        self.header.node_type
    }

    /// An interior page has one more child than cells.
    #[inline(always)]
    pub fn get_cell_count(self) -> usize {
        self.header.cell_count.into()
    }

    #[inline(always)]
    pub fn get_header_offset(self) -> usize {
        self.header.offset.into()
    }

    #[inline(always)]
    pub fn get_pointer_offset(self, index: usize) -> usize {
        self.get_header_offset() + self.get_type().get_header_size() + index * POINTER_SIZE
    }

    #[inline(always)]
    pub fn get_cell_offset(self, index: usize) -> Option<usize> {
        read_u16(self.page, self.get_pointer_offset(index))
    }

    #[inline(always)]
    pub fn get_cell(self, index: usize) -> Option<Cell<'a>> {
        self.get_type().parse_cell(self.page.get(self.get_cell_offset(index)?..PAGE_CONTENT_SIZE)?)
    }

    /// Returns the key of a cell of a table. In an interior page, it bounds the child's rowids.
    #[inline(always)]
    pub fn get_rowid(self, index: usize) -> Option<i64> {
        let offset = self.get_cell_offset(index)? + self.get_type().get_child_size();
        let mut bytes = self.page.get(offset..PAGE_CONTENT_SIZE)?;
        if self.get_type().is_leaf {
            take_varint(&mut bytes)?;
        }
        take_varint(&mut bytes).map(|rowid| rowid as i64)
    }

    #[inline]
    pub fn get_child_offset(self, index: usize) -> Option<usize> {
        match index.cmp(&self.get_cell_count()) {
            _ if self.get_type().is_leaf => None,
            std::cmp::Ordering::Less => self.get_cell_offset(index),
            std::cmp::Ordering::Equal => Some(self.get_header_offset() + LAST_CHILD_OFFSET),
            std::cmp::Ordering::Greater => None,
        }
    }

    /// Returns the child that precedes the cell at `index`.
    #[inline]
    pub fn get_child(self, index: usize) -> Option<PageId> {
        read_u32(self.page, self.get_child_offset(index)?).filter(|&child| child > FIRST_PAGE)
    }

    /// Returns 0 for a leaf.
    pub fn get_last_child(self) -> Option<PageId> {
        if self.get_type().is_leaf { Some(0) } else { self.get_child(self.get_cell_count()) }
    }

    pub fn list_cells(self) -> Option<Vec<&'a [u8]>> {
        let mut cells = Vec::with_capacity(self.get_cell_count() + 1);
        for index in 0..self.get_cell_count() {
            cells.push(self.get_cell(index)?.bytes);
        }
        (sum_cell_space(&cells) <= self.get_type().get_capacity()).then_some(cells)
    }

    /// Returns the offset of the first cell or free block.
    pub fn get_content_start(self) -> Option<usize> {
        let range = self.get_pointer_offset(self.get_cell_count())..=PAGE_CONTENT_SIZE;
        read_u16(self.page, self.get_header_offset() + CONTENT_START_OFFSET)
            .filter(|offset| range.contains(offset))
    }

    /// Follows the link at `link_offset`. The inner `None` is the end of the list, which ascends.
    pub fn get_free_block(self, link_offset: usize) -> Option<Option<FreeBlock>> {
        let offset = read_u16(self.page, link_offset)?;
        if offset == 0 {
            return Some(None);
        }
        let size = read_u16(self.page, offset + POINTER_SIZE)?;
        let is_valid = offset > link_offset
            && offset >= self.get_content_start()?
            && size >= MIN_CELL_SIZE
            && offset + size <= PAGE_CONTENT_SIZE;
        is_valid.then_some(Some(FreeBlock { offset, size }))
    }

    /// Returns the space that the cells and their pointers take.
    pub fn count_used_bytes(self) -> Option<usize> {
        let header_offset = self.get_header_offset();
        let mut free_bytes = usize::from(self.page[header_offset + FRAGMENT_BYTES_OFFSET]);
        let mut link_offset = header_offset + FIRST_FREE_BLOCK_OFFSET;
        while let Some(block) = self.get_free_block(link_offset)? {
            (free_bytes, link_offset) = (free_bytes + block.size, block.offset);
        }
        let cell_bytes = (PAGE_CONTENT_SIZE - self.get_content_start()?).checked_sub(free_bytes)?;
        Some(cell_bytes + self.get_cell_count() * POINTER_SIZE)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FreeBlock {
    pub offset: usize,
    pub size: usize,
}

#[inline(always)]
pub(crate) fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

#[inline(always)]
pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}
