//! The parts of [SQLite's file format](https://www.sqlite.org/fileformat.html) that tell which pages
//! a database uses.

use std::sync::Arc;

use celldb_protocol::page::PAGE_CONTENT_SIZE;
use celldb_protocol::{PAGE_SIZE, Page, PageNumber};

use super::HEADER_PAGE_COUNT;

/// The first page after the header pages, which has the file header.
pub const FIRST_PAGE_NUMBER: PageNumber = HEADER_PAGE_COUNT;
/// The format never uses the page at the offset 1 GiB, not even in its free list.
pub(super) const LOCK_BYTE_PAGE_NUMBER: PageNumber =
    FIRST_PAGE_NUMBER + (1 << 30) / PAGE_SIZE as PageNumber;

/// Indexes of 32-bit words in the first page.
const PAGE_COUNT_WORD: usize = 7;
const FREE_LIST_WORDS: [usize; 2] = [8, 9];
const SCHEMA_VERSION_WORD: usize = 10;
/// The format leaves these words unused.
const RESERVED_LIST_WORDS: [usize; 2] = [18, 19];
const LAST_RESERVED_TRUNK_WORD: usize = 20;
const ZEROED_PAGE_COUNT_WORD: usize = 21;
/// Indexes of 32-bit words in a trunk page.
const NEXT_TRUNK_WORD: usize = 0;
const LEAF_COUNT_WORD: usize = 1;
const FIRST_LEAF_WORD: usize = 2;
const WORD_COUNT: usize = PAGE_CONTENT_SIZE / size_of::<u32>();

/// A chain of [`Trunk`]s.
#[derive(Clone, Copy, Default)]
pub(super) struct PageList {
    pub first_trunk: Option<PageNumber>,
    /// Trunks and leaves.
    pub page_count: u32,
}

/// The fields of the first page that change when a page is allocated or freed.
#[derive(Clone, Copy)]
pub(super) struct AllocationState {
    pub end_page_number: PageNumber,
    pub free: PageList,
    /// The pages that a [`Reservation`](super::Reservation) has taken.
    pub reserved: PageList,
    pub last_reserved_trunk: Option<PageNumber>,
}

impl AllocationState {
    pub fn new(end_page_number: PageNumber, free: PageList) -> Self {
        Self { end_page_number, free, reserved: PageList::default(), last_reserved_trunk: None }
    }

    pub fn decode(first_page: &Page) -> Self {
        let read_list = |[trunk_word, count_word]: [usize; 2]| PageList {
            first_trunk: read_page_number(first_page, trunk_word),
            page_count: read_word(first_page, count_word),
        };
        Self {
            end_page_number: read_word(first_page, PAGE_COUNT_WORD)
                .saturating_add(FIRST_PAGE_NUMBER),
            free: read_list(FREE_LIST_WORDS),
            reserved: read_list(RESERVED_LIST_WORDS),
            last_reserved_trunk: read_page_number(first_page, LAST_RESERVED_TRUNK_WORD),
        }
    }

    /// Returns the size of the pages that are not free. Reserved pages count as used.
    pub fn count_used_bytes(self) -> u64 {
        let page_count = self.end_page_number - FIRST_PAGE_NUMBER;
        u64::from(page_count.saturating_sub(self.free.page_count)) * PAGE_SIZE as u64
    }

    /// Returns a copy of `first_page` with this state.
    pub fn encode(self, first_page: &Page) -> Arc<Page> {
        let mut page = *first_page;
        write_word(&mut page, PAGE_COUNT_WORD, self.end_page_number - FIRST_PAGE_NUMBER);
        for ([trunk_word, count_word], list) in
            [(FREE_LIST_WORDS, self.free), (RESERVED_LIST_WORDS, self.reserved)]
        {
            write_page_number(&mut page, trunk_word, list.first_trunk);
            write_word(&mut page, count_word, list.page_count);
        }
        write_page_number(&mut page, LAST_RESERVED_TRUNK_WORD, self.last_reserved_trunk);
        Arc::new(page)
    }
}

/// A page that lists unused pages. Its leaves are allocated first, and then the trunk itself.
#[derive(Clone, Default)]
pub(super) struct Trunk {
    pub next_trunk: Option<PageNumber>,
    pub leaves: Vec<PageNumber>,
}

impl Trunk {
    /// The number up to which a trunk is filled.
    pub const MAX_LEAF_COUNT: usize = WORD_COUNT - 8;

    pub fn decode(page: &Page) -> Self {
        let words = (FIRST_LEAF_WORD..WORD_COUNT).take(read_word(page, LEAF_COUNT_WORD) as usize);
        Self {
            next_trunk: read_page_number(page, NEXT_TRUNK_WORD),
            leaves: words.filter_map(|index| read_page_number(page, index)).collect(),
        }
    }

    pub fn encode(&self) -> Arc<Page> {
        let mut page = [0; PAGE_SIZE];
        write_page_number(&mut page, NEXT_TRUNK_WORD, self.next_trunk);
        write_word(&mut page, LEAF_COUNT_WORD, self.leaves.len() as u32);
        for (index, &leaf) in (FIRST_LEAF_WORD..).zip(&self.leaves) {
            write_page_number(&mut page, index, Some(leaf));
        }
        Arc::new(page)
    }
}

/// Returns how many pages at the end of the free list have been overwritten with zeros.
pub(super) fn read_zeroed_page_count(first_page: &Page) -> u32 {
    read_word(first_page, ZEROED_PAGE_COUNT_WORD)
}

pub(super) fn write_zeroed_page_count(first_page: &mut Page, page_count: u32) {
    write_word(first_page, ZEROED_PAGE_COUNT_WORD, page_count);
}

/// Returns whether any DDL has changed the database.
pub(super) fn has_schema(first_page: &Page) -> bool {
    read_word(first_page, SCHEMA_VERSION_WORD) != 0
}

fn read_word(page: &Page, index: usize) -> u32 {
    u32::from_be_bytes(page.as_chunks().0[index])
}

fn write_word(page: &mut Page, index: usize, word: u32) {
    page.as_chunks_mut().0[index] = word.to_be_bytes();
}

/// The format numbers its pages from 1, and 0 means no page.
fn read_page_number(page: &Page, word_index: usize) -> Option<PageNumber> {
    read_word(page, word_index).checked_sub(1)?.checked_add(FIRST_PAGE_NUMBER)
}

fn write_page_number(page: &mut Page, word_index: usize, page_number: Option<PageNumber>) {
    write_word(page, word_index, page_number.map_or(0, |number| number - FIRST_PAGE_NUMBER + 1));
}
