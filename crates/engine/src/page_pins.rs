//! Keeps the pages that an open transaction has read in the cache.
//!
//! Its commit reads them again. A fetch there lets other commits overtake it, until it stops them all
//! for the length of a fetch. That delays other transactions, whose pages are then evicted too.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;

use celldb_protocol::{DatabaseId, PageNumber};
use rustc_hash::FxHashMap;

/// Enough for the paths through about ten B-trees.
const MAX_PAGES_PER_TRANSACTION: usize = 64;
/// Transactions may pin half of the cache, or this many pages if that is more.
const MIN_PAGE_LIMIT: usize = 4096;
/// The share of a database is at least the pins of a few large transactions.
const MIN_SHARE: usize = 4 * MAX_PAGES_PER_TRANSACTION;

/// The pinned pages of a node.
pub(crate) struct PinTable {
    /// For each page, the number of transactions that have pinned it.
    databases: FxHashMap<DatabaseId, FxHashMap<PageNumber, u32>>,
    /// The number of further pages that may be pinned.
    free_count: usize,
    /// The value of `free_count` at which half of the cache is pinned.
    admission_free_count: usize,
}

impl PinTable {
    pub fn new(cache_page_count: usize) -> Self {
        let free_count = MIN_PAGE_LIMIT.max(cache_page_count / 2);
        let admission_free_count = free_count - cache_page_count / 2;
        Self { databases: FxHashMap::default(), free_count, admission_free_count }
    }

    /// Returns whether `database` has pinned its share: half of what the others leave of half the cache.
    pub fn has_used_share(&self, database: DatabaseId) -> bool {
        let share = self.free_count.saturating_sub(self.admission_free_count).max(MIN_SHARE);
        self.databases.get(&database).is_some_and(|pages| pages.len() > share)
    }

    pub fn is_pinned(&self, database: DatabaseId, page_number: PageNumber) -> bool {
        self.databases.get(&database).is_some_and(|pages| pages.contains_key(&page_number))
    }

    /// Fails if `database` has half of the pages that the others leave.
    fn try_add_pin(&mut self, database: DatabaseId, page_number: PageNumber) -> bool {
        let pages = self.databases.entry(database).or_default();
        let has_room = pages.len() < self.free_count;
        match pages.entry(page_number) {
            Entry::Occupied(entry) => *entry.into_mut() += 1,
            Entry::Vacant(entry) if has_room => {
                entry.insert(1);
                self.free_count -= 1;
            }
            Entry::Vacant(_) => return false,
        }
        true
    }

    fn remove_pins(&mut self, database: DatabaseId, page_numbers: &[PageNumber]) {
        let Some(pages) = self.databases.get_mut(&database) else { return };
        for page_number in page_numbers {
            let pin_count = pages.get_mut(page_number).expect("a pinned page has a count");
            *pin_count -= 1;
            if *pin_count == 0 {
                pages.remove(page_number);
                self.free_count += 1;
            }
        }
        if pages.is_empty() {
            self.databases.remove(&database);
        }
    }
}

/// The pins of one transaction. Dropping it releases them.
pub(crate) struct PagePins {
    table: Rc<RefCell<PinTable>>,
    database: DatabaseId,
    page_numbers: Vec<PageNumber>,
}

impl PagePins {
    pub fn new(table: Rc<RefCell<PinTable>>, database: DatabaseId) -> Self {
        Self { table, database, page_numbers: Vec::with_capacity(MAX_PAGES_PER_TRANSACTION) }
    }

    /// Does nothing at a limit.
    pub fn pin_page(&mut self, page_number: PageNumber) {
        if self.page_numbers.len() < MAX_PAGES_PER_TRANSACTION
            && !self.page_numbers.contains(&page_number)
            && self.table.borrow_mut().try_add_pin(self.database, page_number)
        {
            self.page_numbers.push(page_number);
        }
    }
}

impl Drop for PagePins {
    fn drop(&mut self) {
        self.table.borrow_mut().remove_pins(self.database, &self.page_numbers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn database_pins_half_of_what_others_leave() {
        let mut table = PinTable::new(0);
        let mut count_pins = |database| {
            (0..).take_while(|&page| table.try_add_pin(DatabaseId(database), page)).count()
        };
        assert_eq!([count_pins(1), count_pins(2)], [MIN_PAGE_LIMIT / 2, MIN_PAGE_LIMIT / 4]);

        assert!(table.try_add_pin(DatabaseId(1), 7));
        for expected in [true, false] {
            table.remove_pins(DatabaseId(1), &[7]);
            assert_eq!(table.is_pinned(DatabaseId(1), 7), expected);
        }
    }
}
