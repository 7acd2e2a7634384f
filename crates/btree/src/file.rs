//! The file header in the first page, and the free list.
//!
//! The free list is a stack: a chain of *trunk* pages, each of which lists further free pages.

use celldb_protocol::page::{PAGE_CONTENT_SIZE, PAGE_TRAILER_SIZE};
use celldb_protocol::{PAGE_SIZE, Page};
use celldb_sql_types::{SqlResult, sql_error};

use crate::node::NodeType;
use crate::node_edit::NodeEditor;
use crate::pages::{OrCorrupt, create_link_error, create_page_error};
use crate::{PageId, PageSink, TreeKind};

/// Holds the file header, and after it the root of the table that lists the other trees.
pub const FIRST_PAGE: PageId = 1;
pub(crate) const HEADER_SIZE: usize = 100;
/// The format excludes the page at the offset 1 GiB from all trees and from the free list.
const LOCK_BYTE_PAGE: PageId = (1 << 30) / PAGE_SIZE as PageId + 1;
const MAX_PAGE_COUNT: u32 = i32::MAX as u32;

/// Indexes of 32-bit words in the first page.
const PAGE_COUNT_WORD: usize = 7;
const FIRST_TRUNK_WORD: usize = 8;
const FREE_PAGE_COUNT_WORD: usize = 9;
const SCHEMA_VERSION_WORD: usize = 10;
const SCHEMA_FORMAT_WORD: usize = 11;
const TEXT_ENCODING_WORD: usize = 14;
/// Indexes of 32-bit words in a trunk.
const NEXT_TRUNK_WORD: usize = 0;
const LEAF_COUNT_WORD: usize = 1;
const FIRST_LEAF_WORD: usize = 2;
const WORD_COUNT: usize = PAGE_CONTENT_SIZE / size_of::<u32>();
/// The format asks writers to leave the last six words of a trunk unused.
const MAX_WRITTEN_LEAF_COUNT: usize = WORD_COUNT - FIRST_LEAF_WORD - 6;

/// Returns the only page of a database without trees.
pub fn create_first_page() -> Page {
    const FORMAT_VERSIONS: [u8; 2] = [1, 1];
    const PAYLOAD_FRACTIONS: [u8; 3] = [64, 32, 32];
    let fields: [&[u8]; _] = [
        b"SQLite format 3\0",
        &(PAGE_SIZE as u16).to_be_bytes(),
        &FORMAT_VERSIONS,
        &[PAGE_TRAILER_SIZE as u8],
        &PAYLOAD_FRACTIONS,
    ];
    let (mut page, fields) = ([0; PAGE_SIZE], fields.concat());
    page[..fields.len()].copy_from_slice(&fields);
    write_word(&mut page, PAGE_COUNT_WORD, 1);
    NodeEditor::new(&mut page, FIRST_PAGE)
        .fill_page(NodeType { kind: TreeKind::Table, is_leaf: true }, &[], 0)
        .expect("a leaf without cells fits in the first page");
    page
}

/// Records in the file header that the set of trees has changed.
pub(crate) fn advance_schema_version(pages: &mut dyn PageSink) -> SqlResult<()> {
    /// The first with descending indexes, and with serial types for 0 and 1.
    const SCHEMA_FORMAT: u32 = 4;
    const UTF8_ENCODING: u32 = 1;
    let page = pages.modify_page(FIRST_PAGE)?;
    let version = read_word(page, SCHEMA_VERSION_WORD).wrapping_add(1).max(1);
    write_word(page, SCHEMA_VERSION_WORD, version);
    write_word(page, SCHEMA_FORMAT_WORD, SCHEMA_FORMAT);
    write_word(page, TEXT_ENCODING_WORD, UTF8_ENCODING);
    Ok(())
}

/// Removes the most recently freed page from the free list.
pub(crate) fn take_free_page(pages: &mut (impl PageSink + ?Sized)) -> SqlResult<Option<PageId>> {
    let Some((trunk_id, leaf_count)) = find_first_trunk(pages)? else { return Ok(None) };
    let (page_id, first_trunk_id) = match leaf_count.checked_sub(1) {
        Some(index) => {
            let trunk = pages.modify_page(trunk_id)?;
            write_word(trunk, LEAF_COUNT_WORD, index as u32);
            (read_word(trunk, FIRST_LEAF_WORD + index), trunk_id)
        }
        None => (trunk_id, read_word(&*pages.read_page(trunk_id)?, NEXT_TRUNK_WORD)),
    };
    check_free_page(pages, page_id)?;
    update_free_list(pages, first_trunk_id, -1).map(|()| Some(page_id))
}

/// Adds `page_id` to the free list. Its content stays, unless it becomes a trunk.
pub fn add_free_page(pages: &mut (impl PageSink + ?Sized), page_id: PageId) -> SqlResult<()> {
    check_free_page(pages, page_id)?;
    match find_first_trunk(pages)? {
        Some((trunk_id, leaf_count @ ..MAX_WRITTEN_LEAF_COUNT)) => {
            let trunk = pages.modify_page(trunk_id)?;
            write_word(trunk, LEAF_COUNT_WORD, leaf_count as u32 + 1);
            write_word(trunk, FIRST_LEAF_WORD + leaf_count, page_id);
            update_free_list(pages, trunk_id, 1)
        }
        full_trunk => {
            let next_trunk_id = full_trunk.map_or(0, |(trunk_id, _)| trunk_id);
            write_word(pages.reset_page(page_id)?, NEXT_TRUNK_WORD, next_trunk_id);
            update_free_list(pages, page_id, 1)
        }
    }
}

/// Returns a new page at the end of the file.
pub fn extend_file(pages: &mut (impl PageSink + ?Sized)) -> SqlResult<PageId> {
    let stored_page_count = pages.get_page_count();
    let first_page = pages.modify_page(FIRST_PAGE)?;
    let page_count = read_word(first_page, PAGE_COUNT_WORD);
    if !(1..=stored_page_count).contains(&page_count) {
        return Err(create_page_error(FIRST_PAGE));
    }
    if page_count >= MAX_PAGE_COUNT {
        return Err(sql_error!(DISK_FULL, "a database has at most {MAX_PAGE_COUNT} pages"));
    }
    let page_id = page_count + if page_count + 1 == LOCK_BYTE_PAGE { 2 } else { 1 };
    write_word(first_page, PAGE_COUNT_WORD, page_id);
    Ok(page_id)
}

/// Returns the page id and the leaf count of the first trunk.
fn find_first_trunk(pages: &(impl PageSink + ?Sized)) -> SqlResult<Option<(PageId, usize)>> {
    let trunk_id = read_word(&*pages.read_page(FIRST_PAGE)?, FIRST_TRUNK_WORD);
    if trunk_id == 0 {
        return Ok(None);
    }
    check_free_page(pages, trunk_id)?;
    let leaf_count = read_word(&*pages.read_page(trunk_id)?, LEAF_COUNT_WORD) as usize;
    if FIRST_LEAF_WORD + leaf_count > WORD_COUNT {
        return Err(create_page_error(trunk_id));
    }
    Ok(Some((trunk_id, leaf_count)))
}

fn check_free_page(pages: &(impl PageSink + ?Sized), page_id: PageId) -> SqlResult<()> {
    let is_valid = page_id > FIRST_PAGE && page_id <= pages.get_page_count();
    if is_valid { Ok(()) } else { Err(create_link_error(page_id)) }
}

fn update_free_list(
    pages: &mut (impl PageSink + ?Sized),
    first_trunk_id: PageId,
    added_count: i32,
) -> SqlResult<()> {
    let page = pages.modify_page(FIRST_PAGE)?;
    let free_page_count = read_word(page, FREE_PAGE_COUNT_WORD).checked_add_signed(added_count);
    write_word(page, FREE_PAGE_COUNT_WORD, free_page_count.or_corrupt(FIRST_PAGE)?);
    write_word(page, FIRST_TRUNK_WORD, first_trunk_id);
    Ok(())
}

fn read_word(page: &Page, index: usize) -> u32 {
    u32::from_be_bytes(page.as_chunks().0[index])
}

fn write_word(page: &mut Page, index: usize, word: u32) {
    page.as_chunks_mut().0[index] = word.to_be_bytes();
}
