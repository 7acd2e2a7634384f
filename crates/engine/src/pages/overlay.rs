//! The private pages of a transaction, and its savepoints.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use celldb_protocol::{Page, PageNumber};
use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;

use super::PageMap;
use super::buffer::recycle_page;

#[derive(Default)]
pub(crate) struct Overlay {
    pub(super) pages: PageMap,
    pub(super) page_count: u32,
    /// One per open savepoint, outermost first.
    undo_logs: Vec<UndoLog>,
    /// The number of page versions in `undo_logs`.
    undo_page_count: usize,
    staged: StagedPages,
}

/// The pages that have moved from the overlay to the store. Savepoints share it until it changes.
#[derive(Clone, Default)]
struct StagedPages {
    pages: Option<Rc<FixedBitSet>>,
}

impl StagedPages {
    fn contains(&self, page_number: PageNumber) -> bool {
        self.pages.as_ref().is_some_and(|pages| pages.contains(page_number as usize))
    }

    fn insert(&mut self, page_number: PageNumber) {
        Rc::make_mut(self.pages.get_or_insert_default()).grow_and_insert(page_number as usize);
    }
}

struct UndoLog {
    page_count: u32,
    /// The store has the only copy of the savepoint's version of these pages.
    staged: StagedPages,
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

    pub(super) fn is_staged(&self, page_number: PageNumber) -> bool {
        self.staged.contains(page_number)
    }

    /// Returns the pages that satisfy `is_unused` and that a rollback to any savepoint does not read
    /// from the store (STAGE-2).
    pub(super) fn list_stageable_pages(
        &self,
        is_unused: impl Fn(PageNumber) -> bool,
    ) -> impl Iterator<Item = PageNumber> {
        self.pages.keys().copied().filter(move |&page_number| {
            is_unused(page_number)
                && self.undo_logs.last().is_none_or(|undo_log| {
                    undo_log.pages.contains_key(&page_number)
                        && !undo_log.staged.contains(page_number)
                })
        })
    }

    /// Moves stageable pages to an overlay of their own.
    pub(super) fn take_for_staging(&mut self, page_numbers: &[PageNumber]) -> Self {
        let mut batch = Self::default();
        for &page_number in page_numbers {
            let page = self.pages.remove(&page_number).expect("a stageable page is in the overlay");
            batch.write_page(page_number, page);
            self.staged.insert(page_number);
            // A rollback has nothing to remove any more, and the undo log must not grow.
            if let Some(undo_log) = self.undo_logs.last_mut()
                && undo_log.pages.get(&page_number).is_some_and(Option::is_none)
            {
                undo_log.pages.remove(&page_number);
            }
        }
        batch
    }

    pub fn create_savepoint(&mut self) {
        let (page_count, staged) = (self.page_count, self.staged.clone());
        self.undo_logs.push(UndoLog { page_count, staged, pages: FxHashMap::default() });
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
            (self.page_count, self.staged) = (undone.page_count, undone.staged);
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
        match self.undo_logs.last_mut().map(|undo_log| undo_log.pages.entry(page_number)) {
            Some(Entry::Vacant(entry)) => {
                self.undo_page_count += usize::from(previous.is_some());
                entry.insert(previous);
            }
            _ => previous.into_iter().for_each(recycle_page),
        }
    }
}
