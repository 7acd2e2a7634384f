//! The private pages of a transaction, and its savepoints.

use std::rc::Rc;

use celldb_protocol::{Page, PageNumber};
use rustc_hash::FxHashMap;

use super::PageMap;

#[derive(Default)]
pub(crate) struct Overlay {
    pub(super) pages: PageMap,
    pub(super) page_count: u32,
    /// One per open savepoint, outermost first.
    undo_logs: Vec<UndoLog>,
    /// The number of page versions in `undo_logs`.
    undo_page_count: usize,
}

struct UndoLog {
    page_count: u32,
    /// What the overlay held at the savepoint, for each page that was first written after it and
    /// before the next savepoint.
    pages: FxHashMap<PageNumber, Option<Rc<Page>>>,
}

impl Overlay {
    /// Returns an empty overlay on a database of `page_count` pages.
    pub fn new(page_count: u32) -> Self {
        Self { page_count, ..Self::default() }
    }

    /// Returns the size of the database.
    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns the number of page versions in memory.
    pub fn get_version_count(&self) -> usize {
        self.pages.len() + self.undo_page_count
    }

    pub fn get_page(&self, page_number: PageNumber) -> Option<&Rc<Page>> {
        self.pages.get(&page_number)
    }

    pub fn write_page(&mut self, page_number: PageNumber, page: Rc<Page>) {
        self.page_count = self.page_count.max(page_number + 1);
        let previous = self.pages.insert(page_number, page);
        self.record_undo(page_number, previous);
    }

    /// Leaves a page out of the commit.
    pub fn remove_page(&mut self, page_number: PageNumber) {
        self.pages.remove(&page_number);
    }

    pub fn create_savepoint(&mut self) {
        self.undo_logs.push(UndoLog { page_count: self.page_count, pages: FxHashMap::default() });
    }

    /// Keeps the first `savepoint_count` savepoints and all writes.
    pub fn release_savepoints(&mut self, savepoint_count: usize) {
        for released in self.undo_logs.split_off(savepoint_count) {
            for (page_number, previous) in released.pages {
                self.undo_page_count -= usize::from(previous.is_some());
                self.record_undo(page_number, previous);
            }
        }
    }

    /// Undoes the writes since the savepoint at `index`, which stays open.
    pub fn roll_back_to_savepoint(&mut self, index: usize) {
        for undone in self.undo_logs.split_off(index).into_iter().rev() {
            self.page_count = undone.page_count;
            for (page_number, previous) in undone.pages {
                self.undo_page_count -= usize::from(previous.is_some());
                match previous {
                    Some(page) => self.pages.insert(page_number, page),
                    None => self.pages.remove(&page_number),
                };
            }
        }
        self.create_savepoint();
    }

    fn record_undo(&mut self, page_number: PageNumber, previous: Option<Rc<Page>>) {
        if let Some(undo_log) = self.undo_logs.last_mut() {
            undo_log.pages.entry(page_number).or_insert_with(|| {
                self.undo_page_count += usize::from(previous.is_some());
                previous
            });
        }
    }
}
