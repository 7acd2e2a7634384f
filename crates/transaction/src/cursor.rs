//! Merges the stored rows of a command with its transaction's writes, and records the read.

use std::cell::RefCell;
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, Term, Value, count_steps};

use crate::dependencies::DependencyTracker;
use crate::key::{IndexEntry, create_row_key};
use crate::read_set::{Claim, Read, ReadNumber, ReadSet, ReadVersions, ScanEnd};
use crate::term_cursor::{TermCursor, TermFilter};
use crate::write_set::SharedTableWrites;
use crate::{
    AccessPath, ColumnSet, Command, Direction, Key, KeyOrder, KeyRange, Row, RowFilter, RowId,
    ScanSpec, SharedAccess, StoredCursor, TransactionManager,
};

/// A scan of one tree. It borrows nothing, so a portal can keep it between statements.
pub struct Cursor {
    command: Command,
    scan: Arc<ScanSpec>,
    range: KeyRange<Key>,
    direction: Direction,
    stored: Box<dyn StoredCursor>,
    stored_position: Position<RowId>,
    written: Option<Box<WrittenRows>>,
    recorder: Option<ReadRecorder>,
    /// With the used columns. `None` if all changes of those are durable.
    dependencies: Option<(DependencyTracker, ColumnSet)>,
}

/// The state of one of the two inputs of the merge.
#[derive(Clone, Copy)]
enum Position<T> {
    BeforeFirst,
    /// At an entry that has not been returned yet.
    Pending(T),
    /// At the entry that was returned last.
    Returned(RowId),
    AfterLast,
}

struct WrittenRows {
    writes: SharedTableWrites,
    /// The entries strictly between these have not been returned yet.
    remaining: [IndexEntry; 2],
    position: Position<(IndexEntry, Row)>,
}

pub(crate) struct ReadRecorder {
    manager: Rc<TransactionManager>,
    reads: Rc<RefCell<ReadSet>>,
    filter: Option<Rc<dyn RowFilter>>,
    claim: Option<Rc<Claim>>,
    columns: ColumnSet,
    versions: ReadVersions,
    /// The read of the current range, if the scan can stop before its end.
    open_read: Option<ReadNumber>,
}

impl Cursor {
    pub(crate) fn new(
        command: &Command,
        scan: &Arc<ScanSpec>,
        dependencies: &DependencyTracker,
    ) -> SqlResult<Self> {
        let written = command.0.find_visible_writes(scan.table.id).map(|writes| {
            let order = KeyOrder::new(&scan.table, scan.path);
            let remaining = IndexEntry::from_range(&order, &KeyRange::ALL);
            Box::new(WrittenRows { writes, remaining, position: Position::AfterLast })
        });
        let columns = ColumnSet::from_iter(scan.columns.iter().map(|column| column.column_index));
        let columns = columns.union(&scan.table.get_key_columns(scan.path));
        let has_pending_change = dependencies.has_pending_change(&scan.table, &columns);
        Ok(Self {
            dependencies: has_pending_change.then(|| (dependencies.clone(), columns)),
            command: command.clone(),
            scan: scan.clone(),
            range: KeyRange::ALL,
            direction: Direction::Forward,
            stored: command.0.select_snapshot(scan.table.id).clone().open_cursor(scan)?,
            stored_position: Position::AfterLast,
            written,
            recorder: None,
        })
    }

    pub(crate) fn record_reads(
        &mut self,
        manager: &Rc<TransactionManager>,
        reads: &Rc<RefCell<ReadSet>>,
        filter: Option<Rc<dyn RowFilter>>,
    ) {
        let observed = self.command.0.select_snapshot(self.scan.table.id).get_version();
        self.recorder = Some(ReadRecorder {
            manager: manager.clone(),
            reads: reads.clone(),
            filter,
            claim: None,
            columns: self.scan.columns.iter().map(|column| column.column_index).collect(),
            versions: ReadVersions::new(self.command.0.snapshot_version, observed),
            open_read: None,
        });
    }

    /// Declares, before the first seek, that the rows of this scan are locked with `SKIP LOCKED`.
    pub fn set_skips_locked_rows(&mut self) {
        let Some(ReadRecorder { manager, reads, claim, .. }) = &mut self.recorder else { return };
        let clock = &mut manager.history.borrow_mut().claim_clock;
        *clock += 1;
        *claim = Some(reads.borrow_mut().open_claim(self.command.0.id, self.scan.table.id, *clock));
    }

    /// Replaces the filter of [`open_cursor`](crate::RowStore::open_cursor) for the following seeks.
    pub fn set_filter(&mut self, filter: Option<Rc<dyn RowFilter>>) {
        if let Some(recorder) = &mut self.recorder {
            recorder.filter = filter;
        }
    }

    /// Starts a scan of `range`, whose values have the representations of the key's types.
    pub fn seek(
        &mut self,
        range: KeyRange<&[Value]>,
        direction: Direction,
        context: &dyn Context,
    ) -> SqlResult<()> {
        self.finish_read();
        let ScanSpec { table, path, .. } = &*self.scan;
        self.range = range.encode(table, *path, context)?;
        (self.direction, self.stored_position) = (direction, Position::BeforeFirst);
        if let Some(written) = &mut self.written {
            written.remaining = IndexEntry::from_range(&KeyOrder::new(table, *path), &self.range);
            written.position = Position::BeforeFirst;
        }
        Ok(())
    }

    /// Starts a scan of a whole table, which may omit the rows that lack all terms of one of the
    /// `groups` in the inverted index `index_number`. The filter must reject those rows, and
    /// [`set_filter`](Self::set_filter) must precede each such scan.
    pub fn seek_terms(
        &mut self,
        index_number: usize,
        groups: &[Vec<Term>],
        context: &dyn Context,
    ) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        self.seek(KeyRange::ALL, Direction::Forward, context)?;
        let snapshot = self.command.0.select_snapshot(self.scan.table.id);
        self.stored = TermCursor::open(snapshot, &self.scan, index_number, groups)?;
        if let Some(ReadRecorder { filter: Some(filter), .. }) = &mut self.recorder {
            *filter = Rc::new(TermFilter::new(filter.clone(), index_number, groups));
        }
        Ok(())
    }

    /// Writes the [`ScanSpec::columns`] of the next row to `output`, and returns its id.
    pub fn fetch_row(
        &mut self,
        output: &mut [Value],
        context: &dyn Context,
    ) -> SqlResult<Option<RowId>> {
        let _access = SharedAccess::begin();
        let stored_row_id = self.peek_stored_row().inspect_err(|_| self.abandon_scan())?;
        if self.written.is_some()
            && let Some(row_id) = self.fetch_written_row(stored_row_id, output, context)?
        {
            return Ok(Some(row_id));
        }
        if let Some(row_id) = stored_row_id {
            self.stored_position = Position::Returned(row_id);
            self.stored.read_columns(output, context)?;
        }
        Ok(stored_row_id)
    }

    /// Passes the next row, if it can do so without reading its columns.
    pub fn try_skip_row(&mut self) -> SqlResult<bool> {
        if self.written.is_some() {
            return Ok(false);
        }
        let row_id = self.peek_stored_row().inspect_err(|_| self.abandon_scan())?;
        Ok(row_id.map(|row_id| self.stored_position = Position::Returned(row_id)).is_some())
    }

    /// Returns whether a read may have to fetch pages, so that prefetching is useful.
    pub fn may_block(&self) -> bool {
        self.stored.may_block()
    }

    /// Starts to fetch the pages that later seeks of `ranges` need.
    pub fn prefetch_ranges<'a>(
        &mut self,
        ranges: impl IntoIterator<Item = KeyRange<&'a [Value]>>,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let _access = SharedAccess::begin();
        let ScanSpec { table, path, .. } = &*self.scan;
        let ranges = ranges.into_iter().map(|range| range.encode(table, *path, context));
        self.stored.prefetch_ranges(&ranges.collect::<SqlResult<Vec<_>>>()?)
    }

    /// Returns the next stored row that no visible write replaces.
    #[inline]
    fn peek_stored_row(&mut self) -> SqlResult<Option<RowId>> {
        let mut next = match self.stored_position {
            Position::Returned(_) => self.stored.advance(&self.range)?,
            Position::Pending(row_id) => return Ok(Some(row_id)),
            Position::AfterLast => return Ok(None),
            Position::BeforeFirst => {
                self.begin_read();
                self.stored.seek(&self.range, self.direction)?
            }
        };
        while let (Some(row_id), Some(written)) = (next, &self.written)
            && written.writes.borrow().find_write(row_id, self.command.0.end_number).is_some()
        {
            count_steps(1)?;
            next = self.stored.advance(&self.range)?;
        }
        self.stored_position = next.map_or(Position::AfterLast, Position::Pending);
        Ok(next)
    }

    /// Fetches the next written row, unless the stored row `stored_row_id` precedes it.
    fn fetch_written_row(
        &mut self,
        stored_row_id: Option<RowId>,
        output: &mut [Value],
        context: &dyn Context,
    ) -> SqlResult<Option<RowId>> {
        let Some(WrittenRows { writes, remaining, position }) = self.written.as_deref_mut() else {
            return Ok(None);
        };
        let ScanSpec { table, path, columns } = &*self.scan;
        let writes = &mut *writes.borrow_mut();
        if matches!(position, Position::BeforeFirst | Position::Returned(_)) {
            writes.update_index(table, *path, context)?;
            *position = writes
                .find_entry(table, *path, remaining, self.direction, self.command.0.end_number)
                .map(|(entry, row)| (entry.clone(), row.clone()))
                .map_or(Position::AfterLast, Position::Pending);
        }
        let Position::Pending((entry, row)) = position else { return Ok(None) };
        let is_forward = self.direction == Direction::Forward;
        if let Some(row_id) = stored_row_id {
            let key = read_stored_key(&mut *self.stored, *path, row_id)?;
            if entry.compare_with(&key, row_id).is_gt() == is_forward {
                return Ok(None);
            }
        }
        for column in columns {
            output[column.output_index].clone_from(&row[column.column_index]);
        }
        let row_id = entry.get_row_id();
        std::mem::swap(&mut remaining[usize::from(!is_forward)], entry);
        *position = Position::Returned(row_id);
        if let Some(recorder) = &self.recorder {
            recorder.record_newer_row(&self.scan, row_id);
        }
        Ok(Some(row_id))
    }

    /// Records the whole range, which a suspended scan may still traverse.
    fn begin_read(&mut self) {
        let ScanSpec { table, path, .. } = &*self.scan;
        if let Some((dependencies, columns)) = &self.dependencies {
            let version = self.command.0.select_snapshot(table.id).get_version();
            dependencies.record_range(table, *path, &self.range, columns, version);
        }
        let Some(recorder) = &mut self.recorder else { return };
        let is_open = !is_unique_lookup(&self.scan, &self.range);
        let read = Read {
            is_suspended: is_open,
            is_search: is_open && recorder.claim.is_none(),
            filter: recorder.filter.clone(),
            claim: recorder.claim.clone(),
            ..Read::new(
                *path,
                self.range.remove_row_ids(table, *path),
                recorder.columns.clone(),
                recorder.versions,
            )
        };
        let number = recorder.reads.borrow_mut().add_read(table, read);
        recorder.open_read = is_open.then_some(number);
        if self.written.is_some() && *path != AccessPath::Table {
            // A later commit may have moved such a row out of the range.
            let row_ids =
                recorder.reads.borrow().list_newer_rows(table.id, &table.get_key_columns(*path));
            row_ids.into_iter().for_each(|row_id| recorder.record_newer_row(&self.scan, row_id));
        }
    }

    /// Follows an error, after which the stored cursor has no position. The whole range stays read.
    #[cold]
    fn abandon_scan(&mut self) {
        self.stored_position = Position::AfterLast;
        if let Some(written) = &mut self.written {
            written.position = Position::AfterLast;
        }
    }

    /// Removes the part of the range that the scan has not reached from the read set.
    fn finish_read(&mut self) {
        let open_read = self.recorder.as_mut().and_then(|recorder| recorder.open_read.take());
        let Some(number) = open_read else { return };
        let end = self.find_scan_end();
        if let Some(recorder) = &self.recorder {
            recorder.reads.borrow_mut().finish_read(&self.scan.table, number, end);
        }
    }

    /// Returns `None` unless the scan has stopped at a row.
    fn find_scan_end(&mut self) -> Option<ScanEnd> {
        let (key, row_id) = match (self.stored_position, self.written.as_deref()) {
            (Position::Returned(row_id), _) => {
                (read_stored_key(&mut *self.stored, self.scan.path, row_id).ok()?, row_id)
            }
            (_, Some(WrittenRows { remaining, position: Position::Returned(row_id), .. })) => {
                (remaining[usize::from(self.direction == Direction::Backward)].key.clone(), *row_id)
            }
            _ => return None,
        };
        let row_id = self.stored.has_row_id_order().then_some(row_id);
        Some(ScanEnd { direction: self.direction, key, row_id })
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.finish_read();
    }
}

impl ReadRecorder {
    /// Records the read of a written row, if it is a [`NewerRow`](crate::read_set::NewerRow).
    fn record_newer_row(&self, scan: &ScanSpec, row_id: RowId) {
        let reads = &mut *self.reads.borrow_mut();
        if let Some(newer_row) = reads.find_newer_row(scan.table.id, row_id) {
            let columns = scan.table.get_key_columns(scan.path).union(&self.columns);
            let versions = ReadVersions { observed: newer_row.version, ..self.versions };
            reads.add_read(&scan.table, Read::from_row(row_id, columns, versions));
        }
    }
}

fn read_stored_key(
    cursor: &mut dyn StoredCursor,
    path: AccessPath,
    row_id: RowId,
) -> SqlResult<Key> {
    match path {
        AccessPath::Table => Ok(create_row_key(row_id)),
        AccessPath::Index(_) => cursor.read_key(),
    }
}

fn is_unique_lookup(scan: &ScanSpec, range: &KeyRange<Key>) -> bool {
    let Bound::Included(key) = &range.start else { return false };
    let is_unique = match scan.path {
        AccessPath::Table => !key.is_empty(),
        AccessPath::Index(number) => {
            let index = &scan.table.indexes[number];
            key.len() == index.keys.len() && index.requires_uniqueness(key)
        }
    };
    is_unique && range.start == range.end
}
