//! Counts the round trips of reads from an empty cache.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::sync::Arc;

use celldb_btree::*;
use celldb_sql_types::SqlResult;

use crate::database::*;

struct ColdPages {
    pages: MemoryPages,
    fetched_pages: RefCell<HashSet<PageId>>,
    fetch_count: Cell<usize>,
}

impl PageSource for ColdPages {
    fn get_page_count(&self) -> u32 {
        self.pages.get_page_count()
    }

    fn read_page(&self, page_id: PageId) -> SqlResult<Arc<Page>> {
        self.announce_pages(&[page_id]);
        self.pages.read_page(page_id)
    }

    fn find_page(&self, page_id: PageId) -> Option<Arc<Page>> {
        self.pages.find_page(page_id).filter(|_| self.fetched_pages.borrow().contains(&page_id))
    }

    fn get_prefetch_limit(&self) -> usize {
        128
    }

    fn announce_pages(&self, page_ids: &[PageId]) {
        assert!(page_ids.len() <= self.get_prefetch_limit());
        let mut fetched_pages = self.fetched_pages.borrow_mut();
        let previous_count = fetched_pages.len();
        fetched_pages.extend(page_ids);
        self.fetch_count.update(|count| count + usize::from(fetched_pages.len() > previous_count));
    }
}

/// Returns the number of fetches and of fetched pages.
fn count_fetches(pages: &MemoryPages, read: impl FnOnce(&ColdPages)) -> (usize, usize) {
    let pages = ColdPages {
        pages: pages.clone(),
        fetched_pages: RefCell::default(),
        fetch_count: 0.into(),
    };
    read(&pages);
    (pages.fetch_count.get(), pages.fetched_pages.into_inner().len())
}

#[test]
fn long_scans_fetch_batches_and_short_ones_only_their_pages() {
    let pages = build_sorted_database(100_000, 30);
    for root in [TABLE_ROOT, INDEX_ROOT] {
        for start in [(Position::Start, Direction::Forward), (Position::End, Direction::Backward)] {
            let scan = |limit| {
                count_fetches(&pages, |pages| {
                    assert_eq!(scan_entries(pages, root, start, limit).unwrap().len(), limit);
                })
            };
            let (fetch_count, page_count) = scan(100_000);
            assert_eq!(Ok(page_count), count_tree_pages(&pages, root));
            assert!(fetch_count * 25 < page_count, "{fetch_count} fetches of {page_count} pages");
            assert!(scan(50).1 <= 4, "a short scan fetched {} pages", scan(50).1);
        }
    }
}

#[test]
fn many_lookups_share_one_fetch_per_level() {
    let rowids = (0..100_000).step_by(1000);
    let positions = rowids.clone().map(|rowid| (TABLE_ROOT, Position::Before(Key::Rowid(rowid))));
    let (fetch_count, _) = count_fetches(&build_sorted_database(100_000, 30), |pages| {
        prefetch_positions(pages, &Vec::from_iter(positions)).unwrap();
        rowids
            .for_each(|rowid| assert_eq!(Cursor::new(TABLE_ROOT).find_row(pages, rowid), Ok(true)));
    });
    assert_eq!(fetch_count, 3);
}

#[test]
fn a_large_value_is_fetched_in_batches_and_only_on_demand() {
    let pages = build_sorted_database(1, 1 << 20);
    let mut cursor = Cursor::new(TABLE_ROOT);
    let counts = count_fetches(&pages, |pages| assert_eq!(cursor.find_row(pages, 0), Ok(true)));
    assert_eq!(counts, (1, 1));
    let (fetch_count, page_count) =
        count_fetches(&pages, |pages| assert!(cursor.read_payload(pages).unwrap().len() > 1 << 20));
    assert_eq!((fetch_count, page_count), (5, 257));
}
