//! Detects scans, and chooses the pages to fetch before SQLite reads them.
//!
//! The leaves of a B-tree can be anywhere in the file, so a scan is recognized by their positions in
//! their parent, which also names the leaves that follow. Pages without a known parent, such as the
//! overflow pages of a large value, are expected to be in ascending order.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_protocol::{Page, PageNumber};

use super::index_range::{IndexRange, TableMiss};
use crate::pages::{BTreePage, MAX_BTREE_DEPTH, Snapshot};

/// A miss continues a scan if it skips at most this many pages. Transferring those costs less than
/// another round trip.
const MAX_GAP: usize = 8;
/// Fewer misses are no scan: a short range can cross into a second leaf, and a full leaf is balanced
/// with its siblings.
const MIN_SCAN_MISS_COUNT: usize = 3;
/// A long scan has two windows in flight, so that the transfer overlaps with its work.
const MAX_WINDOW_PAGE_COUNT: usize = 128;
const WINDOW_GROWTH_FACTOR: usize = 4;
/// A statement may alternate between several tables and indexes.
const MAX_SCAN_COUNT: usize = 8;
const MAX_INTERIOR_PAGE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The most recently read is first, and is the parent of the next page if SQLite is descending.
    /// A deletion reads a parent long before its children, when it merges the one before it.
    interior_pages: RefCell<[Option<PageNumber>; MAX_INTERIOR_PAGE_COUNT]>,
    /// The most recently used is last.
    scans: RefCell<Vec<Scan>>,
    /// The first page and the size of the last window outside a B-tree.
    last_run: Cell<Option<(PageNumber, usize)>>,
    last_index_leaf: Cell<Option<PageNumber>>,
    index_range: RefCell<Option<IndexRange>>,
    row_limit: Cell<Option<usize>>,
}

/// Progress through the children of one interior page.
struct Scan {
    /// In the direction of the scan.
    children: Vec<PageNumber>,
    is_descending: bool,
    /// The index of the first child that has not been requested.
    next_index: usize,
    window_size: usize,
    /// The number of consecutive misses that have continued the scan, and the one that started it.
    miss_count: usize,
    /// When SQLite reads this child, the next window is requested.
    trigger: Option<PageNumber>,
}

impl ReadAhead {
    pub fn reset(&self) {
        self.interior_pages.take();
        self.scans.borrow_mut().clear();
        self.last_run.set(None);
        self.begin_statement(None);
    }

    pub fn begin_statement(&self, row_limit: Option<usize>) {
        self.last_index_leaf.set(None);
        self.index_range.take();
        self.row_limit.set(row_limit);
    }

    /// Starts one fetch of `page_number` and of the pages that SQLite is likely to read next.
    pub fn start_fetch(&self, page_number: PageNumber, snapshot: &Snapshot) {
        let max_window_size = snapshot.get_max_prefetch_count().min(MAX_WINDOW_PAGE_COUNT);
        let find_page = |page_number| snapshot.find_page(page_number).ok()?;
        let mut pages = self.record_miss(page_number, max_window_size, find_page);
        if self.record_table_miss(page_number, find_page).is_some()
            && let Some(range) = &*self.index_range.borrow()
            && let Some(rowids) = range.list_next_rows(self.row_limit.get())
        {
            pages.extend(
                snapshot.list_missing_pages(range.get_table_root(), rowids.take(max_window_size)),
            );
            pages.sort_unstable();
            pages.dedup();
        }
        snapshot.start_fetch(pages);
    }

    /// Returns `None` unless the page belongs to a table, and SQLite has read an index before it.
    fn record_table_miss(
        &self,
        page_number: PageNumber,
        find_page: impl Fn(PageNumber) -> Option<Rc<Page>>,
    ) -> Option<()> {
        let leaf = find_page(self.last_index_leaf.get()?)?;
        let mut range = self.index_range.borrow_mut();
        // A cursor reads its root only once.
        let last_root = range.as_ref().map(IndexRange::get_table_root);
        let ancestors = self.interior_pages.borrow().into_iter().chain([last_root]).flatten();
        let miss = locate_table_page(page_number, ancestors, find_page)?;
        match &mut *range {
            Some(range) => range.record_miss(leaf, miss),
            None => *range = Some(IndexRange::new(leaf, miss)),
        }
        Some(())
    }

    /// Returns the pages to fetch, `page_number` first. `find_page` returns a page if it is cached.
    fn record_miss(
        &self,
        page_number: PageNumber,
        max_window_size: usize,
        find_page: impl Fn(PageNumber) -> Option<Rc<Page>>,
    ) -> Vec<PageNumber> {
        let mut scans = self.scans.borrow_mut();
        let known_scan = scans.iter().rposition(|scan| scan.children.contains(&page_number));
        let mut scan = match known_scan {
            Some(index) => scans.remove(index),
            None => {
                let parents =
                    self.interior_pages.borrow().into_iter().flatten().filter_map(find_page);
                let mut child_lists = parents.filter_map(|parent| {
                    Some(BTreePage::parse(&parent)?.list_children().collect::<Vec<_>>())
                });
                match child_lists.find(|children| children.contains(&page_number)) {
                    Some(children) => start_scan(&mut scans, children, page_number),
                    None => return self.extend_run(page_number, max_window_size),
                }
            }
        };
        let window = scan.seek(page_number, max_window_size);
        if scans.len() == MAX_SCAN_COUNT {
            scans.remove(0);
        }
        scans.push(scan);
        window
    }

    /// Returns pages to fetch in the background, if a long scan has just entered a new window.
    pub fn record_read(&self, page_number: PageNumber, page: &Page) -> Option<Vec<PageNumber>> {
        let page = BTreePage::parse(page)?;
        if page.is_leaf && !page.is_table {
            self.last_index_leaf.set(Some(page_number));
        } else if !page.is_leaf {
            let mut pages = self.interior_pages.borrow_mut();
            let index = pages.iter().position(|&number| number == Some(page_number));
            pages.copy_within(..index.unwrap_or(MAX_INTERIOR_PAGE_COUNT - 1), 1);
            pages[0] = Some(page_number);
        }
        let mut scans = self.scans.borrow_mut();
        let scan = scans.iter_mut().find(|scan| scan.trigger == Some(page_number))?;
        scan.trigger = scan.children.get(scan.next_index).copied();
        Some(scan.take_window())
    }

    fn extend_run(&self, page_number: PageNumber, max_window_size: usize) -> Vec<PageNumber> {
        let window_size = match self.last_run.get() {
            Some((first, size))
                if page_number > first && (page_number - first) as usize <= size + MAX_GAP =>
            {
                grow_window(size, max_window_size)
            }
            _ => 1,
        };
        self.last_run.set(Some((page_number, window_size)));
        (page_number..=PageNumber::MAX).take(window_size).collect()
    }
}

/// Returns the scan of a new parent. If one of `scans` has just left the parent before it, the new
/// scan replaces it and keeps its direction and window.
fn start_scan(
    scans: &mut Vec<Scan>,
    mut children: Vec<PageNumber>,
    missed_page: PageNumber,
) -> Scan {
    let previous = scans.iter().rposition(|scan| {
        let first_child = if scan.is_descending { children.last() } else { children.first() };
        scan.window_size > 1
            && scan.next_index == scan.children.len()
            && first_child == Some(&missed_page)
    });
    let Some(previous) = previous.map(|index| scans.remove(index)) else {
        return Scan {
            children,
            is_descending: false,
            next_index: 0,
            window_size: 0,
            miss_count: 0,
            trigger: None,
        };
    };
    if previous.is_descending {
        children.reverse();
    }
    Scan { children, next_index: 0, ..previous }
}

impl Scan {
    /// Returns the window that starts at `missed_page`, which must be one of the children.
    fn seek(&mut self, missed_page: PageNumber, max_window_size: usize) -> Vec<PageNumber> {
        let mut index = self.children.iter().take_while(|child| **child != missed_page).count();
        if self.window_size == 1 && index + 1 < self.next_index {
            self.children.reverse();
            (self.is_descending, self.miss_count) = (!self.is_descending, 1);
            index = self.children.len() - 1 - index;
            self.next_index = self.children.len() + 1 - self.next_index;
        }
        let is_continued = (self.next_index..=self.next_index + MAX_GAP).contains(&index);
        self.miss_count = if is_continued { self.miss_count + 1 } else { 1 };
        self.window_size = match self.miss_count < MIN_SCAN_MISS_COUNT {
            true => 1,
            false => grow_window(self.window_size, max_window_size),
        };
        self.next_index = index;
        self.trigger = Some(missed_page).filter(|_| self.window_size == max_window_size.max(2));
        self.take_window()
    }

    fn take_window(&mut self) -> Vec<PageNumber> {
        let start = self.next_index;
        self.next_index = self.children.len().min(start + self.window_size);
        self.children[start..self.next_index].to_vec()
    }
}

fn grow_window(size: usize, max_size: usize) -> usize {
    (size * WINDOW_GROWTH_FACTOR).min(max_size).max(1)
}

/// Follows the parents of a page among `ancestors`. Returns `None` if it has none in a table.
fn locate_table_page(
    page_number: PageNumber,
    ancestors: impl Iterator<Item = PageNumber> + Clone,
    find_page: impl Fn(PageNumber) -> Option<Rc<Page>>,
) -> Option<TableMiss> {
    let (mut root, mut lower_bound, mut upper_bound) = (page_number, None, None);
    for _ in 0..MAX_BTREE_DEPTH {
        let find_bounds = |ancestor| {
            let bytes = find_page(ancestor)?;
            let page = BTreePage::parse(&bytes).filter(|page| page.is_table)?;
            let index = page.list_children().position(|child| child == root)?;
            let lower_bound = index.checked_sub(1).and_then(|index| page.get_max_rowid(index));
            Some((ancestor, lower_bound, page.get_max_rowid(index)))
        };
        let Some((parent, lower, upper)) = ancestors.clone().find_map(find_bounds) else { break };
        (root, lower_bound, upper_bound) = (parent, lower_bound.or(lower), upper_bound.or(upper));
    }
    let first_rowid = lower_bound.map_or(i64::MIN, |rowid: i64| rowid.saturating_add(1));
    (root != page_number)
        .then(|| TableMiss { root, rowids: first_rowid..=upper_bound.unwrap_or(i64::MAX) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_ahead_in_ascending_pages_without_a_parent() {
        let read_ahead = ReadAhead::default();
        let count_pages = |page| read_ahead.record_miss(page, 32, |_| None).len();
        assert_eq!([100, 101, 105, 129, 161, 7].map(count_pages), [1, 4, 16, 32, 32, 1]);
    }
}
