//! The private pages of a transaction, and its savepoints.

use std::collections::hash_map::Entry;
use std::rc::Rc;

use celldb_protocol::{Page, PageNumber};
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
    /// The pages that have moved from the overlay to the store.
    staged: PageSet,
}

/// A sparse set of pages: 64 bits for each block that has one.
#[derive(Default)]
struct PageSet(FxHashMap<PageNumber, u64>);

impl PageSet {
    fn contains(&self, page_number: PageNumber) -> bool {
        self.0.get(&(page_number / 64)).is_some_and(|bits| bits >> (page_number % 64) & 1 == 1)
    }

    /// Returns whether the page is new to the set.
    fn insert(&mut self, page_number: PageNumber) -> bool {
        let is_new = !self.contains(page_number);
        *self.0.entry(page_number / 64).or_default() |= 1 << (page_number % 64);
        is_new
    }

    fn add_pages(&mut self, other: Self) {
        other.0.into_iter().for_each(|(block, bits)| *self.0.entry(block).or_default() |= bits);
    }

    fn remove_pages(&mut self, other: Self) {
        other.0.into_iter().for_each(|(block, bits)| *self.0.entry(block).or_default() &= !bits);
    }
}

/// A page of the overlay that can move to the store.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StageablePage {
    pub number: PageNumber,
    /// The last savepoint before the page's last write.
    savepoint_index: Option<usize>,
}

struct UndoLog {
    page_count: u32,
    /// The pages whose first staged version was written after the savepoint and before the next one.
    staged: PageSet,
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
    ) -> impl Iterator<Item = StageablePage> {
        let mut savepoint_indexes = FxHashMap::default();
        for (index, undo_log) in self.undo_logs.iter().enumerate() {
            savepoint_indexes.extend(undo_log.pages.keys().map(|&number| (number, index)));
        }
        self.pages.keys().copied().filter_map(move |number| {
            let savepoint_index = savepoint_indexes.get(&number).copied();
            let is_needed = |index: usize| {
                self.is_staged(number) && !self.undo_logs[index].staged.contains(number)
            };
            (is_unused(number) && !savepoint_index.is_some_and(is_needed))
                .then_some(StageablePage { number, savepoint_index })
        })
    }

    /// Copies `pages` to an overlay of their own.
    pub(super) fn copy_for_staging(&self, pages: &[StageablePage]) -> Self {
        let mut batch = Self::default();
        pages
            .iter()
            .for_each(|page| batch.write_page(page.number, self.pages[&page.number].clone()));
        batch
    }

    /// Drops `pages`, which the store now has.
    pub(super) fn mark_staged(&mut self, pages: &[StageablePage]) {
        for &StageablePage { number, savepoint_index } in pages {
            self.pages.remove(&number).into_iter().for_each(recycle_page);
            let is_new = self.staged.insert(number);
            let Some(undo_log) = savepoint_index.map(|index| &mut self.undo_logs[index]) else {
                continue;
            };
            if is_new {
                undo_log.staged.insert(number);
            }
            // A rollback has nothing to remove any more, and the undo log must not grow.
            if undo_log.pages.get(&number).is_some_and(Option::is_none) {
                undo_log.pages.remove(&number);
            }
        }
    }

    pub fn create_savepoint(&mut self) {
        let (page_count, staged) = (self.page_count, PageSet::default());
        self.undo_logs.push(UndoLog { page_count, staged, pages: FxHashMap::default() });
    }

    /// Keeps the first `savepoint_count` savepoints and all writes.
    pub fn release_savepoints(&mut self, savepoint_count: usize) {
        for released in self.undo_logs.split_off(savepoint_count) {
            if let Some(undo_log) = self.undo_logs.last_mut() {
                undo_log.staged.add_pages(released.staged);
            }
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
            self.staged.remove_pages(undone.staged);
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
