//! Descends several B-trees at once, so that the pages of one level arrive in one round trip.
//!
//! The descents read the newest version without a snapshot, and start again after each wait. They
//! only fill the cache, so a wrong guess costs a fetch and changes no answer.

use std::cmp::Ordering;
use std::rc::Rc;

use celldb_protocol::PageNumber;
use celldb_sql::{KeyField, KeySearch};
use celldb_sql_types::{Collation, StoredValue};

use super::record::Record;
use super::{BTreePage, MAX_BTREE_DEPTH, PageStore, RootPages, Snapshot};

/// Ends a prefetch whose pages are evicted as fast as they arrive.
const MAX_ROUND_TRIP_COUNT: usize = 8;

type Search<'a> = KeySearch<StoredValue<'a>>;

/// Collects the first missing page on the path of each search.
struct Descent<'a> {
    store: &'a Rc<PageStore>,
    missing_pages: Vec<PageNumber>,
}

impl PageStore {
    /// Waits until the pages of `searches` are cached. The statement will report a failed fetch.
    pub async fn prefetch_pages(self: &Rc<Self>, searches: &[Search<'_>], roots: &RootPages) {
        let searches = &searches[..searches.len().min(self.cache.get_max_prefetch_count())];
        for _ in 0..MAX_ROUND_TRIP_COUNT {
            let mut descent = Descent::new(self);
            for search in searches {
                descent.follow_search(search, roots);
            }
            if searches.iter().any(|search| search.is_insert) {
                roots.receipt_roots.iter().for_each(|&root| descent.add_page_if_missing(root));
            }
            let page_numbers = descent.missing_pages;
            self.start_fetch(page_numbers.iter().copied());
            for page_number in &page_numbers {
                let fetch = self.fetches.borrow().get(page_number).cloned();
                if let Some(fetch) = fetch
                    && !matches!(fetch.wait().await, Some(Ok(_)))
                {
                    return;
                }
            }
            if page_numbers.is_empty() {
                return;
            }
        }
    }
}

impl Snapshot {
    /// Returns the first missing page on the path to each of `rowids`, in the table at `root`.
    pub fn list_missing_pages(
        &self,
        root: PageNumber,
        rowids: impl Iterator<Item = i64>,
    ) -> Vec<PageNumber> {
        let mut descent = Descent::new(&self.store);
        rowids.for_each(|rowid| descent.descend_to_row(root, rowid));
        descent.missing_pages
    }
}

impl<'a> Descent<'a> {
    fn new(store: &'a Rc<PageStore>) -> Self {
        Self { store, missing_pages: Vec::new() }
    }

    fn follow_search(&mut self, search: &Search, roots: &RootPages) -> Option<()> {
        let rowid = self.descend(roots.find_root(search.btree_id)?, search)?;
        self.descend_to_row(roots.find_root(search.row_table_id?)?, rowid);
        Some(())
    }

    fn descend_to_row(&mut self, root: PageNumber, rowid: i64) {
        let value = StoredValue::Integer(rowid);
        let search = KeySearch {
            btree_id: 0,
            prefix: vec![KeyField { value, collation: Collation::Binary, is_descending: false }],
            is_after_prefix: false,
            is_insert: false,
            row_table_id: None,
        };
        self.descend(root, &search);
    }

    /// Returns the rowid of the index entry that a search without an insert has found.
    fn descend(&mut self, root: PageNumber, search: &Search) -> Option<i64> {
        let (mut page_number, mut parent) = (root, None);
        for _ in 0..MAX_BTREE_DEPTH {
            let Some(bytes) = self.store.get_cached_page(page_number) else {
                self.add_page_if_missing(page_number);
                return None;
            };
            let page = BTreePage::parse(&bytes)?;
            if page.is_leaf && (page.is_table || search.is_insert) {
                if search.is_insert && page.is_full()? {
                    let (parent_bytes, index): (Rc<_>, _) = parent?;
                    self.add_siblings(BTreePage::parse(&parent_bytes)?, index);
                }
                return None;
            }
            let index = locate_key(page, search)?;
            if !page.is_table
                && !search.is_insert
                && let Some(record) = page.get_record(index)
                && compare_prefix(record.clone(), search)?.is_eq()
            {
                return record.get_rowid();
            }
            page_number = page.get_child(index).filter(|_| !page.is_leaf)?;
            parent = Some((bytes, index));
        }
        None
    }

    /// SQLite balances a full leaf with its siblings, unless it is the last leaf of a table.
    fn add_siblings(&mut self, parent: BTreePage, index: usize) {
        if parent.is_table && index == parent.get_cell_count() {
            return;
        }
        for sibling in
            parent.get_balanced_children(index).filter_map(|index| parent.get_child(index))
        {
            self.add_page_if_missing(sibling);
        }
    }

    fn add_page_if_missing(&mut self, page_number: PageNumber) {
        if page_number < self.store.get_head().page_count
            && !self.store.pages.borrow().contains_key(&page_number)
            && !self.missing_pages.contains(&page_number)
        {
            self.missing_pages.push(page_number);
        }
    }
}

/// Returns the number of cells of `page` before the position of `search`.
fn locate_key(page: BTreePage, search: &Search) -> Option<usize> {
    match (page.is_table, search.prefix.first()) {
        (true, Some(KeyField { value: StoredValue::Integer(rowid), .. })) => {
            page.locate_rowid(*rowid)
        }
        (true, _) => Some(page.get_cell_count()),
        (false, _) => page.count_preceding_cells(|index| {
            let ordering = compare_prefix(page.get_record(index)?, search)?;
            Some(ordering.is_lt() || (ordering.is_eq() && search.is_after_prefix))
        }),
    }
}

fn compare_prefix(mut record: Record, search: &Search) -> Option<Ordering> {
    for KeyField { value, collation, is_descending } in &search.prefix {
        let ordering = record.next()?.compare(value, *collation)?;
        if ordering.is_ne() {
            return Some(if *is_descending { ordering.reverse() } else { ordering });
        }
    }
    Some(Ordering::Equal)
}
