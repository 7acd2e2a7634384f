//! Predicts the rows that a range of an index will look up in its table.
//!
//! SQLite reads one row after another. When two misses in a table match entries of the index leaf
//! that it has read last, the entries that follow name the next rows.

use std::ops::RangeInclusive;
use std::rc::Rc;

use celldb_protocol::{Page, PageNumber};

use crate::pages::{BTreePage, Record};

/// The rows to fetch at first, in a query without a limit.
const INITIAL_WINDOW_SIZE: usize = 8;
/// The window is this multiple of the entries that SQLite has passed.
const WINDOW_GROWTH_FACTOR: usize = 3;

/// A missed page of a table.
pub(super) struct TableMiss {
    pub root: PageNumber,
    /// The rows below the page.
    pub rowids: RangeInclusive<i64>,
}

pub(super) struct IndexRange {
    leaf: Rc<Page>,
    last_miss: TableMiss,
    /// `None` until the second miss.
    position: Option<Position>,
}

#[derive(Clone, Copy)]
struct Position {
    /// The entry of the last miss in its leaf.
    index: usize,
    is_descending: bool,
    /// The number of leading fields that the entries of the range share.
    prefix_length: usize,
    /// The number of entries from the first miss up to the last.
    passed_count: usize,
}

impl IndexRange {
    pub fn new(leaf: Rc<Page>, first_miss: TableMiss) -> Self {
        Self { leaf, last_miss: first_miss, position: None }
    }

    pub fn get_table_root(&self) -> PageNumber {
        self.last_miss.root
    }

    /// Starts a new range unless `miss` continues this one. SQLite has last read `leaf`.
    pub fn record_miss(&mut self, leaf: Rc<Page>, miss: TableMiss) {
        let position = match self.position {
            _ if miss.root != self.last_miss.root => None,
            Some(position) => self.advance_position(position, &leaf, &miss),
            None if leaf == self.leaf => self.find_first_position(&miss),
            None => None,
        };
        *self = Self { leaf, last_miss: miss, position };
    }

    /// Returns the row of the last miss and those that follow it.
    pub fn list_next_rows(&self, row_limit: Option<usize>) -> Option<impl Iterator<Item = i64>> {
        let Position { index, is_descending, prefix_length, passed_count } = self.position?;
        let window_size = match row_limit {
            Some(limit) if limit > passed_count => limit - passed_count,
            _ => INITIAL_WINDOW_SIZE.max(passed_count * WINDOW_GROWTH_FACTOR),
        };
        let page = BTreePage::parse(&self.leaf)?;
        let first_entry = page.get_record(index)?;
        let entries = list_entries(page, index, is_descending).take(window_size);
        Some(entries.map_while(move |(_, entry)| {
            let is_in_range = count_equal_fields(&entry, &first_entry) >= prefix_length;
            entry.get_rowid().filter(|_| is_in_range)
        }))
    }

    /// Looks for adjacent entries whose rows are below the last miss and below `miss`.
    fn find_first_position(&self, miss: &TableMiss) -> Option<Position> {
        // Both pages are on the path to one row.
        if self.last_miss.rowids.contains(miss.rowids.end()) {
            return None;
        }
        let page = BTreePage::parse(&self.leaf)?;
        let mut pairs = list_entries(page, 0, false).zip(list_entries(page, 1, false));
        pairs.find_map(|((left_index, left), (right_index, right))| {
            let is_descending = self.last_miss.has_row(&right) && miss.has_row(&left);
            let is_ascending = self.last_miss.has_row(&left) && miss.has_row(&right);
            (is_descending || is_ascending).then(|| Position {
                index: if is_descending { left_index } else { right_index },
                is_descending,
                prefix_length: count_equal_fields(&left, &right),
                passed_count: 1,
            })
        })
    }

    fn advance_position(
        &self,
        position: Position,
        leaf: &Page,
        miss: &TableMiss,
    ) -> Option<Position> {
        let Position { index: last_index, is_descending, .. } = position;
        let (last_page, page) = (BTreePage::parse(&self.leaf)?, BTreePage::parse(leaf)?);
        // The entry between two leaves is in their parent.
        let (start_index, skipped_count) = match (*leaf == *self.leaf, is_descending) {
            (true, _) => (last_index, 0),
            (false, false) => (0, last_page.get_cell_count() - last_index + 1),
            (false, true) => (page.get_cell_count().checked_sub(1)?, last_index + 2),
        };
        let (index, entry) = list_entries(page, start_index, is_descending)
            .find(|(_, entry)| miss.has_row(entry))?;
        let passed_count = position.passed_count + skipped_count + index.abs_diff(start_index);
        (count_equal_fields(&last_page.get_record(last_index)?, &entry) >= position.prefix_length)
            .then_some(Position { index, passed_count, ..position })
    }
}

impl TableMiss {
    fn has_row(&self, entry: &Record) -> bool {
        entry.clone().get_rowid().is_some_and(|rowid| self.rowids.contains(&rowid))
    }
}

/// Returns the entries of `leaf` from `start_index`, with their indexes.
fn list_entries(
    leaf: BTreePage<'_>,
    start_index: usize,
    is_descending: bool,
) -> impl Iterator<Item = (usize, Record<'_>)> {
    let step = if is_descending { -1 } else { 1 };
    std::iter::successors(Some(start_index), move |index| index.checked_add_signed(step))
        .map_while(move |index| Some((index, leaf.get_record(index)?)))
}

fn count_equal_fields(left: &Record, right: &Record) -> usize {
    left.clone().zip(right.clone()).take_while(|(left, right)| left == right).count()
}
