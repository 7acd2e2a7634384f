//! Detects scans, and chooses the pages to fetch before SQLite reads them.
//!
//! The leaves of a B-tree can be anywhere in the file, so a scan is recognized by their positions in
//! their parent, which also names the leaves that follow. Pages without a known parent, such as the
//! overflow pages of a large value, are expected to be in ascending order.

use std::cell::{Cell, RefCell};

use celldb_protocol::{Page, PageNumber};

use crate::pages::HEADER_PAGE_COUNT;

/// A miss continues a scan if it skips at most this many pages. Transferring those costs less than
/// another round trip.
const MAX_GAP: usize = 8;
/// A long scan has two windows in flight, so that the transfer overlaps with its work.
pub(super) const MAX_WINDOW_PAGE_COUNT: usize = 128;
const WINDOW_GROWTH_FACTOR: usize = 4;
/// A statement may alternate between several tables and indexes.
const MAX_SCAN_COUNT: usize = 8;
const MAX_INTERIOR_PAGE_COUNT: usize = 16;

/// The first byte of an interior page of an index and of a table, in SQLite's file format.
const INTERIOR_PAGE_TYPES: [u8; 2] = [2, 5];

#[derive(Default)]
pub(super) struct ReadAhead {
    /// The most recently read is first, and is the parent of the next page if SQLite is descending.
    /// A deletion reads a parent long before its children, when it merges the one before it.
    interior_pages: RefCell<[Option<PageNumber>; MAX_INTERIOR_PAGE_COUNT]>,
    /// The most recently used is last.
    scans: RefCell<Vec<Scan>>,
    /// The first page and the size of the last window outside a B-tree.
    last_run: Cell<Option<(PageNumber, usize)>>,
}

/// Progress through the children of one interior page.
struct Scan {
    /// In the direction of the scan.
    children: Vec<PageNumber>,
    is_descending: bool,
    /// The index of the first child that has not been requested.
    next_index: usize,
    window_size: usize,
    /// When SQLite reads this child, the next window is requested.
    trigger: Option<PageNumber>,
}

impl ReadAhead {
    pub fn reset(&self) {
        self.interior_pages.take();
        self.scans.borrow_mut().clear();
        self.last_run.set(None);
    }

    /// Returns the pages to fetch, `page_number` first. `find_page` returns a page if it is cached.
    pub fn record_miss<P: AsRef<Page>>(
        &self,
        page_number: PageNumber,
        max_window_size: usize,
        find_page: impl Fn(PageNumber) -> Option<P>,
    ) -> Vec<PageNumber> {
        let mut scans = self.scans.borrow_mut();
        let known_scan = scans.iter().rposition(|scan| scan.children.contains(&page_number));
        let mut scan = match known_scan {
            Some(index) => scans.remove(index),
            None => {
                let parents =
                    self.interior_pages.borrow().into_iter().flatten().filter_map(find_page);
                let mut child_lists = parents.filter_map(|parent| list_children(parent.as_ref()));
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
        if INTERIOR_PAGE_TYPES.contains(&page[0]) {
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
            self.is_descending = !self.is_descending;
            index = self.children.len() - 1 - index;
            self.next_index = self.children.len() + 1 - self.next_index;
        }
        let is_continued = (self.next_index..=self.next_index + MAX_GAP).contains(&index);
        self.window_size =
            if is_continued { grow_window(self.window_size, max_window_size) } else { 1 };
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

/// Returns the children of an interior page in key order, or `None` if `page` is something else.
fn list_children(page: &Page) -> Option<Vec<PageNumber>> {
    const CELL_COUNT_OFFSET: usize = 3;
    const LAST_CHILD_OFFSET: usize = 8;
    const CELL_POINTERS_OFFSET: usize = 12;
    let read_u16 =
        |offset: usize| Some(usize::from(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?)));
    // SQLite numbers its pages from 1.
    let read_child = |offset: usize| {
        u32::from_be_bytes(*page.get(offset..)?.first_chunk()?)
            .checked_sub(1)?
            .checked_add(HEADER_PAGE_COUNT)
    };
    let cell_offsets =
        (0..read_u16(CELL_COUNT_OFFSET)?).map(|index| read_u16(CELL_POINTERS_OFFSET + 2 * index));
    cell_offsets.chain([Some(LAST_CHILD_OFFSET)]).map(|offset| read_child(offset?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_ahead_in_ascending_pages_without_a_parent() {
        let read_ahead = ReadAhead::default();
        let count_pages = |page| read_ahead.record_miss(page, 32, |_| None::<Box<Page>>).len();
        assert_eq!([100, 101, 105, 129, 161, 7].map(count_pages), [1, 4, 16, 32, 32, 1]);
    }

    #[test]
    fn rejects_a_page_whose_cells_are_outside_it() {
        assert_eq!(list_children(&[0xff; _]), None);
    }
}
