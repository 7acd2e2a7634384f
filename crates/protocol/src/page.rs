//! Database pages and the trailer that authenticates each version of one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{DatabaseId, Lsn};

pub const PAGE_SIZE: usize = 4096;
/// The end of every page holds its LSN and its checksum, each a little-endian `u64`.
pub const PAGE_TRAILER_SIZE: usize = 16;
pub const PAGE_CONTENT_SIZE: usize = PAGE_SIZE - PAGE_TRAILER_SIZE;
/// A log node refuses a larger fetch. This bounds the memory for one reply, at 16 MiB.
pub const MAX_FETCH_PAGE_COUNT: usize = 4096;
const CHECKSUM_OFFSET: usize = PAGE_SIZE - 8;

pub type Page = [u8; PAGE_SIZE];
/// Index of a page in its database. Every page in `0..page_count` has been written.
pub type PageNumber = u32;

/// Pages of one database, read at one position of its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchedPages {
    /// Size of the database in pages; 0 if it has never been written.
    pub page_count: u32,
    /// One entry per requested page, in request order; `None` for a page at or past `page_count`.
    pub pages: Vec<Option<Bytes>>,
}

/// Writes the trailer of `page` for the commit that starts at `lsn`.
pub fn stamp_page(page: &mut Page, database: DatabaseId, page_number: PageNumber, lsn: Lsn) {
    page[PAGE_CONTENT_SIZE..CHECKSUM_OFFSET].copy_from_slice(&lsn.0.to_le_bytes());
    let checksum = compute_checksum(page, database, page_number);
    page[CHECKSUM_OFFSET..].copy_from_slice(&checksum);
}

/// Returns whether `page` is an intact version of page `page_number` of `database`.
pub fn verify_page(page: &[u8], database: DatabaseId, page_number: PageNumber) -> bool {
    <&Page>::try_from(page)
        .is_ok_and(|page| page[CHECKSUM_OFFSET..] == compute_checksum(page, database, page_number))
}

/// Returns the LSN in the trailer. It is meaningful only if [`verify_page`] accepts the page.
pub fn get_page_lsn(page: &Page) -> Lsn {
    Lsn(u64::from_le_bytes(std::array::from_fn(|index| page[PAGE_CONTENT_SIZE + index])))
}

fn compute_checksum(page: &Page, database: DatabaseId, page_number: PageNumber) -> [u8; 8] {
    let seed = database.0.rotate_left(32) ^ u64::from(page_number);
    xxh3_64_with_seed(&page[..CHECKSUM_OFFSET], seed).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_damaged_or_misplaced_page() {
        let mut page = [7; PAGE_SIZE];
        stamp_page(&mut page, DatabaseId(3), 9, Lsn(41));
        assert!(verify_page(&page, DatabaseId(3), 9));
        assert_eq!(get_page_lsn(&page), Lsn(41));
        assert!(!verify_page(&page, DatabaseId(4), 9));
        assert!(!verify_page(&page, DatabaseId(3), 8));
        assert!(!verify_page(&page[1..], DatabaseId(3), 9));
        page[100] ^= 1;
        assert!(!verify_page(&page, DatabaseId(3), 9));
    }
}
