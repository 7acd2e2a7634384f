//! The parts of [SQLite's file format](https://www.sqlite.org/fileformat.html) that tell which pages
//! a database uses.

use std::rc::Rc;

use celldb_protocol::page::{PAGE_CONTENT_SIZE, PAGE_TRAILER_SIZE};
use celldb_protocol::{PAGE_SIZE, Page, PageNumber};
use celldb_sql_types::{SqlResult, sql_error};
use fixedbitset::FixedBitSet;

use super::{HEADER_PAGE_COUNT, Snapshot};
use crate::interrupt::Interrupt;

pub(super) const FIRST_PAGE_NUMBER: PageNumber = HEADER_PAGE_COUNT;

/// Indexes of 32-bit words in the first page.
const PAGE_COUNT_WORD: usize = 7;
const FIRST_TRUNK_WORD: usize = 8;
/// Indexes of 32-bit words in a trunk page of the free list.
const NEXT_TRUNK_WORD: usize = 0;
const LEAF_COUNT_WORD: usize = 1;
const FIRST_LEAF_WORD: usize = 2;

/// Pages of one snapshot that SQLite never reads. It may lack some of the free pages.
pub(super) struct UnusedPages {
    /// The end of the database according to its first page. Abandoned staged pages may follow.
    end_page_number: PageNumber,
    /// The leaves of the trunks before `next_trunk`. A trunk itself is in use.
    free_pages: FixedBitSet,
    free_page_count: usize,
    next_trunk: Option<PageNumber>,
}

impl UnusedPages {
    pub fn open(snapshot: &Snapshot, interrupt: &Interrupt) -> SqlResult<Self> {
        let first_page = match snapshot.get_page_count() {
            FIRST_PAGE_NUMBER => create_empty_database(),
            _ => snapshot.read_page(FIRST_PAGE_NUMBER, interrupt)?,
        };
        let last_page_number = read_page_number(&first_page, PAGE_COUNT_WORD)
            .filter(|&number| number < snapshot.get_page_count().max(FIRST_PAGE_NUMBER + 1))
            .ok_or_else(|| {
                sql_error!(DATA_CORRUPTED, "the first page has an invalid page count")
            })?;
        Ok(Self {
            end_page_number: last_page_number + 1,
            free_pages: FixedBitSet::new(),
            free_page_count: 0,
            next_trunk: read_page_number(&first_page, FIRST_TRUNK_WORD),
        })
    }

    pub fn contains(&self, page_number: PageNumber) -> bool {
        page_number >= self.end_page_number || self.free_pages.contains(page_number as usize)
    }

    /// Reads at least the first `page_count` pages of the free list, which SQLite allocates in order.
    pub fn read_free_list(
        &mut self,
        page_count: usize,
        snapshot: &Snapshot,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        while let Some(trunk_number) = self.next_trunk.filter(|_| self.free_page_count < page_count)
        {
            let trunk = snapshot.read_page(trunk_number, interrupt)?;
            let leaf_count = read_word(&trunk, LEAF_COUNT_WORD).unwrap_or(0) as usize;
            let words = (FIRST_LEAF_WORD..PAGE_CONTENT_SIZE / size_of::<u32>()).take(leaf_count);
            self.free_pages.grow(self.end_page_number as usize);
            let leaves = words.filter_map(|index| read_page_number(&trunk, index));
            let leaves = leaves.filter(|&leaf| leaf < self.end_page_number);
            self.free_pages.extend(leaves.map(|leaf| leaf as usize));
            self.free_page_count += 1 + leaf_count;
            self.next_trunk = read_page_number(&trunk, NEXT_TRUNK_WORD);
        }
        Ok(())
    }
}

/// Returns the only page of a database without tables.
pub(super) fn create_empty_database() -> Rc<Page> {
    const SCHEMA_TABLE_OFFSET: usize = 100;
    const TABLE_LEAF_TYPE: u8 = 13;
    const FORMAT_VERSIONS: [u8; 2] = [1, 1];
    const PAYLOAD_FRACTIONS: [u8; 3] = [64, 32, 32];
    let file_header: [&[u8]; _] = [
        b"SQLite format 3\0",
        &(PAGE_SIZE as u16).to_be_bytes(),
        &FORMAT_VERSIONS,
        &[PAGE_TRAILER_SIZE as u8],
        &PAYLOAD_FRACTIONS,
    ];
    // The type, no free block, no cell, and the start of the cells.
    let table_header: [&[u8]; _] =
        [&[TABLE_LEAF_TYPE], &[0; 2], &[0; 2], &(PAGE_CONTENT_SIZE as u16).to_be_bytes()];
    let mut page = [0; PAGE_SIZE];
    for (offset, bytes) in [
        (0, file_header.concat()),
        (PAGE_COUNT_WORD * size_of::<u32>(), 1u32.to_be_bytes().to_vec()),
        (SCHEMA_TABLE_OFFSET, table_header.concat()),
    ] {
        page[offset..][..bytes.len()].copy_from_slice(&bytes);
    }
    Rc::new(page)
}

fn read_word(page: &Page, index: usize) -> Option<u32> {
    page.as_chunks().0.get(index).copied().map(u32::from_be_bytes)
}

/// SQLite numbers its pages from 1, and 0 means no page.
fn read_page_number(page: &Page, word_index: usize) -> Option<PageNumber> {
    read_word(page, word_index)?.checked_sub(1)?.checked_add(FIRST_PAGE_NUMBER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sqlite_accepts_an_empty_database_with_abandoned_pages() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, [*create_empty_database(), [0xAB; PAGE_SIZE]].concat()).unwrap();
        crate::remove_receipts(file.path()).unwrap();
        let sqlite = rusqlite::Connection::open(&file).unwrap();
        let result = sqlite.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0));
        assert_eq!(result.unwrap(), "ok");
    }
}
