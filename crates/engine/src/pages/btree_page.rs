//! Reads the B-tree pages of [SQLite's file format](https://www.sqlite.org/fileformat.html), to
//! predict which pages SQLite will need.
//!
//! An overflow page can look like a B-tree page, so every function accepts any content.

use std::ops::Range;

use celldb_protocol::page::PAGE_CONTENT_SIZE;
use celldb_protocol::{Page, PageNumber};

use super::HEADER_PAGE_COUNT;
use super::record::{Record, take_varint};

/// SQLite's limit on the levels of a B-tree.
pub(crate) const MAX_BTREE_DEPTH: usize = 20;

const FIRST_FREE_BLOCK_OFFSET: usize = 1;
const CELL_COUNT_OFFSET: usize = 3;
const CONTENT_START_OFFSET: usize = 5;
const LAST_CHILD_OFFSET: usize = 8;
const CHILD_SIZE: usize = 4;
const CELL_POINTER_SIZE: usize = 2;
/// A larger entry of an index continues on overflow pages.
const MAX_LOCAL_RECORD_SIZE: usize = (PAGE_CONTENT_SIZE - 12) * 64 / 255 - 23;

#[derive(Clone, Copy)]
pub(crate) struct BTreePage<'a> {
    page: &'a Page,
    pub is_leaf: bool,
    /// A table is ordered by rowid, and an index by its records.
    pub is_table: bool,
}

impl<'a> BTreePage<'a> {
    pub fn parse(page: &'a Page) -> Option<Self> {
        let (is_leaf, is_table) = match page[0] {
            2 => (false, false),
            5 => (false, true),
            10 => (true, false),
            13 => (true, true),
            _ => return None,
        };
        Some(Self { page, is_leaf, is_table })
    }

    /// An interior page has one more child than cells.
    pub fn get_cell_count(self) -> usize {
        self.read_u16(CELL_COUNT_OFFSET).unwrap_or(0)
    }

    /// Returns the child of an interior page that precedes the cell at `index`.
    pub fn get_child(self, index: usize) -> Option<PageNumber> {
        let bytes = match index == self.get_cell_count() {
            true => &self.page[LAST_CHILD_OFFSET..],
            false => self.get_cell(index)?,
        };
        // SQLite numbers its pages from 1.
        u32::from_be_bytes(*bytes.first_chunk()?).checked_sub(1)?.checked_add(HEADER_PAGE_COUNT)
    }

    /// Returns the children of an interior page in key order.
    pub fn list_children(self) -> impl Iterator<Item = PageNumber> {
        (0..=self.get_cell_count()).map_while(move |index| self.get_child(index))
    }

    /// Returns the highest rowid that the child at `index` of a table's interior page can have.
    pub fn get_max_rowid(self, index: usize) -> Option<i64> {
        take_varint(&mut self.get_cell(index)?.get(CHILD_SIZE..)?)
    }

    /// Returns the index of the child that has `rowid`, in an interior page of a table.
    pub fn locate_rowid(self, rowid: i64) -> Option<usize> {
        self.count_preceding_cells(|index| Some(self.get_max_rowid(index)? < rowid))
    }

    /// Returns an entry of an index, unless it has overflow pages.
    pub fn get_record(self, index: usize) -> Option<Record<'a>> {
        let mut cell = self.get_cell(index)?.get(if self.is_leaf { 0 } else { CHILD_SIZE }..)?;
        let size = usize::try_from(take_varint(&mut cell)?).ok()?;
        Record::parse(cell.get(..size).filter(|_| size <= MAX_LOCAL_RECORD_SIZE)?)
    }

    /// Searches for the first cell whose index does not satisfy `precedes_key`.
    pub fn count_preceding_cells(
        self,
        precedes_key: impl Fn(usize) -> Option<bool>,
    ) -> Option<usize> {
        let mut range = 0..self.get_cell_count();
        while !range.is_empty() {
            let middle = range.start.midpoint(range.end);
            range = if precedes_key(middle)? { middle + 1..range.end } else { range.start..middle };
        }
        Some(range.start)
    }

    /// Returns whether one more cell of the average size would overflow the page.
    pub fn is_full(self) -> Option<bool> {
        let pointers_end = self.get_pointer_offset(self.get_cell_count());
        let mut free_bytes = self.read_u16(CONTENT_START_OFFSET)?.checked_sub(pointers_end)?;
        // Free blocks are in ascending order, and start with the next offset and their size.
        let mut link_offset = FIRST_FREE_BLOCK_OFFSET;
        while let Some(offset) = self.read_u16(link_offset).filter(|&next| next > link_offset) {
            free_bytes += self.read_u16(offset + 2)?;
            link_offset = offset;
        }
        let used_bytes = PAGE_CONTENT_SIZE.checked_sub(free_bytes)?;
        Some(free_bytes <= used_bytes.checked_div(self.get_cell_count())?)
    }

    /// Returns the children that SQLite balances when the one at `index` overflows.
    pub fn get_balanced_children(self, index: usize) -> Range<usize> {
        const SIBLING_COUNT: usize = 3;
        let end = (index + 2).max(SIBLING_COUNT).min(self.get_cell_count() + 1);
        end.saturating_sub(SIBLING_COUNT)..end
    }

    /// Returns the number of overflow pages on which the records of the cells continue.
    pub fn count_overflow_pages(self) -> usize {
        const MIN_LOCAL_SIZE: usize = (PAGE_CONTENT_SIZE - 12) * 32 / 255 - 23;
        const OVERFLOW_SIZE: usize = PAGE_CONTENT_SIZE - CHILD_SIZE;
        let max_local_size = match (self.is_table, self.is_leaf) {
            (true, false) => return 0,
            (true, true) => PAGE_CONTENT_SIZE - 35,
            (false, _) => MAX_LOCAL_RECORD_SIZE,
        };
        let count_pages = |index| {
            let mut cell =
                self.get_cell(index)?.get(if self.is_leaf { 0 } else { CHILD_SIZE }..)?;
            let size = u32::try_from(take_varint(&mut cell)?).ok()? as usize;
            let rest = size.checked_sub(MIN_LOCAL_SIZE).filter(|_| size > max_local_size)?;
            let is_remainder_local = MIN_LOCAL_SIZE + rest % OVERFLOW_SIZE <= max_local_size;
            Some(rest / OVERFLOW_SIZE + usize::from(!is_remainder_local))
        };
        (0..self.get_cell_count()).filter_map(count_pages).sum()
    }

    fn get_cell(self, index: usize) -> Option<&'a [u8]> {
        let offset = self.read_u16(self.get_pointer_offset(index))?;
        self.page.get(offset..).filter(|_| index < self.get_cell_count())
    }

    fn get_pointer_offset(self, index: usize) -> usize {
        LAST_CHILD_OFFSET + if self.is_leaf { 0 } else { CHILD_SIZE } + index * CELL_POINTER_SIZE
    }

    fn read_u16(self, offset: usize) -> Option<usize> {
        Some(u16::from_be_bytes(*self.page.get(offset..)?.first_chunk()?).into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn stays_inside_a_page_of_random_bytes() {
        let mut random = StdRng::seed_from_u64(1);
        let mut field_count = 0;
        for page_type in [2, 5, 10, 13].repeat(200) {
            let mut bytes: Page =
                std::array::from_fn(|_| random.random::<u8>() >> random.random_range(0..8));
            bytes[0] = page_type;
            let page = BTreePage::parse(&bytes).unwrap();
            assert!(page.list_children().count() <= bytes.len() / CELL_POINTER_SIZE);
            assert!(page.locate_rowid(7).is_none_or(|index| index <= page.get_cell_count()));
            page.is_full();
            field_count += (0..100).filter_map(|index| page.get_record(index)).flatten().count();
        }
        assert_ne!(field_count, 0);
    }
}
