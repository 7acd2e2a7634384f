//! Skips the stored rows of a table that lack some terms of an inverted index.
//!
//! Its entries are pairs of a term and a row id, so the rows of each term are in the order of the
//! table. To the rest of a transaction, the scan is one of the whole table with a filter.

use std::collections::VecDeque;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, StoredValue, Term, Value, count_steps};

use crate::key::create_row_key;
use crate::{
    AccessPath, ColumnEquality, Direction, Key, KeyRange, RowFilter, RowId, ScanSpec, Snapshot,
    StoredCursor,
};

/// Further conditions are left to the filter.
const MAX_GROUP_COUNT: usize = 12;
const MAX_GROUP_SIZE: usize = 1024;
/// The rows of a batch are fetched together. Batches grow, so that a `LIMIT` reads few entries.
const MAX_BATCH_SIZE: usize = 256;

/// The entries of one term.
struct PostingList {
    cursor: Box<dyn StoredCursor>,
    term: Term,
    range: KeyRange<Key>,
    /// `None` before the first seek, and `Some(None)` after the last entry.
    position: Option<Option<RowId>>,
}

pub(crate) struct TermCursor {
    rows: Box<dyn StoredCursor>,
    /// A row needs a term of each group.
    groups: Vec<Vec<PostingList>>,
    /// The lowest row id that has not been examined.
    next_row_id: Option<RowId>,
    batch: VecDeque<RowId>,
    batch_size: usize,
}

/// The filter of a scan, with the terms by which it has searched.
pub(crate) struct TermFilter {
    filter: Rc<dyn RowFilter>,
    index_number: usize,
    groups: Vec<Vec<Term>>,
}

impl TermFilter {
    pub fn new(filter: Rc<dyn RowFilter>, index_number: usize, groups: &[Vec<Term>]) -> Self {
        /// A read keeps these, so they take about as much memory as its record.
        const MAX_KEPT_COUNT: usize = 4;
        let groups = groups.iter().filter(|terms| terms.len() <= MAX_KEPT_COUNT);
        Self { filter, index_number, groups: groups.take(MAX_KEPT_COUNT).cloned().collect() }
    }
}

impl RowFilter for TermFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.filter.matches_row(row, context)
    }

    fn matches_late_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.filter.matches_late_row(row, context)
    }

    fn list_equalities(&self) -> Vec<ColumnEquality<'_>> {
        self.filter.list_equalities()
    }

    fn find_required_terms(&self) -> Option<(usize, &[Vec<Term>])> {
        Some((self.index_number, &self.groups))
    }

    fn begin_series(&self) -> Option<Rc<dyn RowFilter + '_>> {
        self.filter.begin_series()
    }
}

impl PostingList {
    /// Returns the first row from `min_row_id` on. That id never decreases.
    fn find_row(&mut self, min_row_id: RowId) -> SqlResult<Option<RowId>> {
        let is_behind =
            |position: Option<RowId>| position.is_some_and(|row_id| row_id < min_row_id);
        if self.position.is_some_and(is_behind) {
            self.position = Some(self.cursor.advance(&self.range)?);
        }
        if self.position.is_none_or(is_behind) {
            self.range.start = Bound::Included(
                [self.term, min_row_id].into_iter().map(StoredValue::Integer).collect(),
            );
            self.position = Some(self.cursor.seek(&self.range, Direction::Forward)?);
        }
        Ok(self.position.flatten())
    }
}

impl TermCursor {
    /// Returns a cursor of the table of `scan`. It supports only one forward scan of all keys.
    pub fn open(
        snapshot: &Rc<dyn Snapshot>,
        scan: &Arc<ScanSpec>,
        index_number: usize,
        groups: &[Vec<Term>],
    ) -> SqlResult<Box<dyn StoredCursor>> {
        let (table, path) = (scan.table.clone(), AccessPath::Index(index_number));
        let index_scan = Arc::new(ScanSpec { table, path, columns: Vec::new() });
        let open_list = |&term: &Term| {
            let range = KeyRange::from_prefix(Key::from_iter([StoredValue::Integer(term)]));
            Ok(PostingList {
                cursor: snapshot.clone().open_cursor(&index_scan)?,
                term,
                range,
                position: None,
            })
        };
        let groups =
            groups.iter().filter(|terms| terms.len() <= MAX_GROUP_SIZE).take(MAX_GROUP_COUNT);
        let mut groups: Vec<Vec<_>> =
            groups.map(|terms| terms.iter().map(open_list).collect()).collect::<SqlResult<_>>()?;
        let rows = snapshot.clone().open_cursor(scan)?;
        if groups.is_empty() {
            return Ok(rows);
        }
        if rows.may_block() {
            let ranges = Vec::from_iter(groups.iter().flatten().map(|list| list.range.clone()));
            groups
                .iter_mut()
                .flatten()
                .take(1)
                .try_for_each(|list| list.cursor.prefetch_ranges(&ranges))?;
        }
        Ok(Box::new(Self {
            rows,
            groups,
            next_row_id: Some(RowId::MIN),
            batch: VecDeque::new(),
            batch_size: 1,
        }))
    }

    /// Moves each group in turn to the candidate, until all of them have it.
    fn find_candidate(&mut self) -> SqlResult<Option<RowId>> {
        let Some(mut candidate) = self.next_row_id.take() else { return Ok(None) };
        let (group_count, mut matched_count) = (self.groups.len(), 0);
        for group_index in (0..group_count).cycle() {
            let mut first_row_id = None;
            for list in &mut self.groups[group_index] {
                count_steps(1)?;
                first_row_id = list.find_row(candidate)?.into_iter().chain(first_row_id).min();
            }
            let Some(row_id) = first_row_id else { return Ok(None) };
            matched_count = if row_id == candidate { matched_count + 1 } else { 1 };
            candidate = row_id;
            if matched_count == group_count {
                break;
            }
        }
        self.next_row_id = candidate.checked_add(1);
        Ok(Some(candidate))
    }

    fn fill_batch(&mut self) -> SqlResult<()> {
        while self.batch.len() < self.batch_size
            && let Some(row_id) = self.find_candidate()?
        {
            self.batch.push_back(row_id);
        }
        self.batch_size = MAX_BATCH_SIZE.min(4 * self.batch_size);
        if self.batch.len() > 1 && self.rows.may_block() {
            self.rows.prefetch_ranges(&Vec::from_iter(
                self.batch.iter().copied().map(create_row_range),
            ))?;
        }
        Ok(())
    }
}

fn create_row_range(row_id: RowId) -> KeyRange<Key> {
    KeyRange::from_prefix(create_row_key(row_id))
}

impl StoredCursor for TermCursor {
    fn seek(&mut self, range: &KeyRange<Key>, _: Direction) -> SqlResult<Option<RowId>> {
        self.advance(range)
    }

    fn advance(&mut self, _: &KeyRange<Key>) -> SqlResult<Option<RowId>> {
        if self.batch.is_empty() {
            self.fill_batch()?;
        }
        let Some(row_id) = self.batch.pop_front() else { return Ok(None) };
        match self.rows.seek(&create_row_range(row_id), Direction::Forward)? {
            None => Err(celldb_sql_types::sql_error!(
                DATA_CORRUPTED,
                "a table lacks the indexed row {row_id}"
            )),
            found => Ok(found),
        }
    }

    fn read_key(&mut self) -> SqlResult<Key> {
        self.rows.read_key()
    }

    fn read_columns(&mut self, output: &mut [Value], context: &dyn Context) -> SqlResult<()> {
        self.rows.read_columns(output, context)
    }

    fn has_row_id_order(&self) -> bool {
        true
    }
}
