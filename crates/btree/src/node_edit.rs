//! Changes one page of a tree. The log stores the changed bytes, so an edit moves no cell unless the
//! free space is too fragmented. Every function returns `None` for a malformed page.

use celldb_protocol::Page;
use celldb_protocol::page::PAGE_CONTENT_SIZE;

use crate::PageId;
use crate::node::*;

/// The format's limit on the sum of the gaps that are too small for a free block.
const MAX_FRAGMENT_BYTES: usize = 60;

pub(crate) struct NodeEditor<'a> {
    page: &'a mut Page,
    page_id: PageId,
}

impl<'a> NodeEditor<'a> {
    pub fn new(page: &'a mut Page, page_id: PageId) -> Self {
        Self { page, page_id }
    }

    fn parse_node(&self) -> Option<Node<'_>> {
        Node::parse(self.page, self.page_id)
    }

    fn write_u16(&mut self, offset: usize, value: usize) {
        self.page[offset..offset + 2].copy_from_slice(&(value as u16).to_be_bytes());
    }

    fn write_header_u16(&mut self, offset: usize, value: usize) {
        self.write_u16(get_header_offset(self.page_id) + offset, value);
    }

    fn get_fragment_bytes(&mut self) -> &mut u8 {
        &mut self.page[get_header_offset(self.page_id) + FRAGMENT_BYTES_OFFSET]
    }

    /// Replaces the content of the page. `last_child` is ignored in a leaf.
    pub fn fill_page(
        &mut self,
        node_type: NodeType,
        cells: &[&[u8]],
        last_child: PageId,
    ) -> Option<()> {
        let header_offset = get_header_offset(self.page_id);
        if header_offset + sum_cell_space(cells) > node_type.get_capacity() {
            return None;
        }
        self.page[header_offset..PAGE_CONTENT_SIZE].fill(0);
        self.page[header_offset] = node_type.encode();
        let mut offset = PAGE_CONTENT_SIZE;
        for (index, cell) in cells.iter().enumerate() {
            offset -= cell.len().max(MIN_CELL_SIZE);
            self.page[offset..offset + cell.len()].copy_from_slice(cell);
            self.write_header_u16(node_type.get_header_size() + index * POINTER_SIZE, offset);
        }
        self.write_header_u16(CELL_COUNT_OFFSET, cells.len());
        self.write_header_u16(CONTENT_START_OFFSET, offset);
        if node_type.is_leaf { Some(()) } else { self.set_child(cells.len(), last_child) }
    }

    pub fn set_child(&mut self, index: usize, child: PageId) -> Option<()> {
        let offset = self.parse_node()?.get_child_offset(index)?;
        *self.page.get_mut(offset..PAGE_CONTENT_SIZE)?.first_chunk_mut()? = child.to_be_bytes();
        Some(())
    }

    /// Inserts `cell`, for which the caller has found room with [`has_room`].
    pub fn insert_cell(&mut self, index: usize, cell: &[u8]) -> Option<()> {
        let size = cell.len().max(MIN_CELL_SIZE);
        let offset = match self.allocate_space(size)? {
            Some(offset) => offset,
            None => self.defragment_page().and_then(|()| self.allocate_space(size)?)?,
        };
        let node = self.parse_node().filter(|node| index <= node.get_cell_count())?;
        let cell_count = node.get_cell_count();
        let (start, end) = (node.get_pointer_offset(index), node.get_pointer_offset(cell_count));
        self.page[offset..offset + cell.len()].copy_from_slice(cell);
        self.page.copy_within(start..end, start + POINTER_SIZE);
        self.write_u16(start, offset);
        self.write_header_u16(CELL_COUNT_OFFSET, cell_count + 1);
        Some(())
    }

    /// Replaces the cell at `index` with `cell`, which has the same size.
    pub fn overwrite_cell(&mut self, index: usize, cell: &[u8]) -> Option<()> {
        let offset = self.parse_node()?.get_cell_offset(index)?;
        self.page.get_mut(offset..offset + cell.len())?.copy_from_slice(cell);
        Some(())
    }

    pub fn remove_cell(&mut self, index: usize) -> Option<()> {
        let node = self.parse_node().filter(|node| index < node.get_cell_count())?;
        let (offset, cell_count) = (node.get_cell_offset(index)?, node.get_cell_count());
        let size = node.get_cell(index)?.bytes.len().max(MIN_CELL_SIZE);
        let (start, end) = (node.get_pointer_offset(index), node.get_pointer_offset(cell_count));
        self.free_space(offset, offset + size)?;
        self.page.copy_within(start + POINTER_SIZE..end, start);
        self.write_u16(end - POINTER_SIZE, 0);
        self.write_header_u16(CELL_COUNT_OFFSET, cell_count - 1);
        Some(())
    }

    /// Takes `size` contiguous bytes and leaves room for a pointer. The inner `None` means that this
    /// needs a defragmentation.
    fn allocate_space(&mut self, size: usize) -> Option<Option<usize>> {
        let fragment_bytes = usize::from(*self.get_fragment_bytes());
        let node = self.parse_node()?;
        let content_start = node.get_content_start()?;
        let gap_size = content_start - node.get_pointer_offset(node.get_cell_count());
        if gap_size < POINTER_SIZE {
            return Some(None);
        }
        let mut link_offset = node.get_header_offset() + FIRST_FREE_BLOCK_OFFSET;
        while let Some(block) = node.get_free_block(link_offset)? {
            match block.size.checked_sub(size) {
                Some(rest @ MIN_CELL_SIZE..) => {
                    self.write_u16(block.offset + POINTER_SIZE, rest);
                    return Some(Some(block.offset + rest));
                }
                Some(rest) if fragment_bytes + rest <= MAX_FRAGMENT_BYTES => {
                    self.page.copy_within(block.offset..block.offset + POINTER_SIZE, link_offset);
                    *self.get_fragment_bytes() += rest as u8;
                    return Some(Some(block.offset));
                }
                _ => link_offset = block.offset,
            }
        }
        if gap_size < size + POINTER_SIZE {
            return Some(None);
        }
        self.write_header_u16(CONTENT_START_OFFSET, content_start - size);
        Some(Some(content_start - size))
    }

    /// Frees `start..end`, and joins it with the free blocks that at most a fragment separates from it.
    fn free_space(&mut self, mut start: usize, mut end: usize) -> Option<()> {
        let node = self.parse_node()?;
        let content_start = node.get_content_start()?;
        if start < content_start || end > PAGE_CONTENT_SIZE {
            return None;
        }
        let mut link_offset = node.get_header_offset() + FIRST_FREE_BLOCK_OFFSET;
        let mut joined_fragment_bytes = 0;
        let mut next_block = node.get_free_block(link_offset)?;
        while let Some(block) = next_block.filter(|block| block.offset < end + MIN_CELL_SIZE) {
            if block.offset >= start {
                joined_fragment_bytes += block.offset.checked_sub(end)?;
                end = block.offset + block.size;
            } else if let gap @ ..MIN_CELL_SIZE = start.checked_sub(block.offset + block.size)? {
                joined_fragment_bytes += gap;
                start = block.offset;
            } else {
                link_offset = block.offset;
            }
            next_block = node.get_free_block(block.offset)?;
        }
        let fragment_bytes = self.get_fragment_bytes();
        *fragment_bytes = fragment_bytes.checked_sub(joined_fragment_bytes.try_into().ok()?)?;
        self.page[start..end].fill(0);
        let next_offset = next_block.map_or(0, |block| block.offset);
        if start == content_start {
            self.write_u16(link_offset, next_offset);
            self.write_header_u16(CONTENT_START_OFFSET, end);
        } else {
            self.write_u16(link_offset, start);
            self.write_u16(start, next_offset);
            self.write_u16(start + POINTER_SIZE, end - start);
        }
        Some(())
    }

    /// Moves the cells to the end of the page in their physical order, so those above the last gap stay.
    fn defragment_page(&mut self) -> Option<()> {
        let node = self.parse_node()?;
        let content_start = node.get_content_start()?;
        let mut cells = Vec::with_capacity(node.get_cell_count());
        for index in 0..node.get_cell_count() {
            let size = node.get_cell(index)?.bytes.len().max(MIN_CELL_SIZE);
            cells.push((node.get_cell_offset(index)?, size, node.get_pointer_offset(index)));
        }
        cells.sort_unstable();
        let mut end = PAGE_CONTENT_SIZE;
        for (offset, size, pointer_offset) in cells.into_iter().rev() {
            if offset < content_start || offset + size > end {
                return None;
            }
            end -= size;
            self.page.copy_within(offset..offset + size, end);
            self.write_u16(pointer_offset, end);
        }
        self.page[content_start..end].fill(0);
        self.write_header_u16(FIRST_FREE_BLOCK_OFFSET, 0);
        self.write_header_u16(CONTENT_START_OFFSET, end);
        *self.get_fragment_bytes() = 0;
        Some(())
    }
}

/// Returns whether `node` has `size` free bytes, contiguous or not.
pub(crate) fn has_room(node: Node, size: usize) -> Option<bool> {
    let pointers_end = node.get_pointer_offset(node.get_cell_count());
    Some(
        pointers_end + size <= node.get_content_start()?
            || node.get_pointer_offset(0) + node.count_used_bytes()? + size <= PAGE_CONTENT_SIZE,
    )
}
