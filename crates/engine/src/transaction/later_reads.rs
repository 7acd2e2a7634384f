//! Decides whether a writer may commit although it has read rows of [later commits](super::ordered_values).
//!
//! Such a transaction has an *early value*, which no serial execution could have given it. The server
//! repeats it if it can. Otherwise it commits only if it cannot have ordered rows by a column in which
//! it stores that value, because a transaction like it would then find the rows in the wrong order.
//! Each column that it reads may order, and each that it writes may get the value, except as follows:
//!
//! - Equality and sums are the same in any order of the values, and a single row has no order.
//! - [`StoredColumns`] knows the columns that get a value of another source, or none.
//! - Existing rows that it finds by key and locks may be updated, unless the statement sorts them. That
//!   is a transfer between accounts, which must never fail. It does not apply to a sequence value or
//!   an id that no inserted row can hold, because the updated rows are then its only destination.
//! - An insert that continues the newest row with a new value of its sequence follows all rows of its
//!   snapshot, although an earlier statement has obtained an early value for another ledger.

use std::cell::RefCell;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use celldb_sql::{
    ColumnMask, Plan, RowId, RowProbe, ScanKind, StoredColumns, TableScan, TableWrite, ValueSource,
};
use celldb_sql_types::SqlResult;
use rustc_hash::{FxHashMap, FxHashSet};

use super::create_serialization_error;
use super::ordered_values::{ALL_ROWIDS, LaterRows};
use super::run::Run;

/// A look-up with more rows counts as having read each row of its table.
const MAX_LOOKUP_ROW_COUNT: usize = 256;
/// A scan of a table with more own rows counts as having read one of them.
const MAX_PROBED_OWN_ROW_COUNT: usize = 16;

/// What all runs of a transaction, kept or not, have done with one table.
#[derive(Default)]
struct TableUse {
    is_read: bool,
    /// The columns that a search has sorted or tested, or returned from several rows.
    ordering_columns: ColumnMask,
    /// The columns that a search has compared with a bound, which any row may have supplied.
    bounded_columns: ColumnMask,
    /// The columns that a search has returned from one row.
    selected_columns: ColumnMask,
    looked_up_columns: ColumnMask,
    inserted: StoredColumns,
    updated: StoredColumns,
}

/// A row that a later commit may have written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct RowRead {
    scan: TableScan,
    /// `None` for any row of the table.
    rowid: Option<i64>,
    /// Whether the row precedes the statement's value of `scan.position_source`, and the scan has read
    /// no row that the transaction has inserted.
    precedes_statement: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct ReturnedRow {
    table_id: Oid,
    /// See [`TableScan::is_only_inserted`]. Two such rows cannot be compared with each other.
    is_only_inserted: bool,
}

/// What the transaction holds when it commits.
pub(super) struct CommitState<'a> {
    /// Whether the server runs it again after 40001, unseen by the client.
    pub is_repeatable: bool,
    pub locked_rows: FxHashSet<RowId>,
    pub has_inserts: &'a dyn Fn(Oid) -> bool,
}

#[derive(Default)]
pub(super) struct LaterReads {
    tables: FxHashMap<Oid, TableUse>,
    reads: FxHashSet<RowRead>,
    /// The rows whose values a kept run has obtained, with up to two equal entries.
    returned_rows: Vec<ReturnedRow>,
}

impl LaterReads {
    pub fn get_size(&self) -> usize {
        self.reads.len() * size_of::<RowRead>()
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn has_search_reads(&self) -> bool {
        self.reads.iter().any(|read| read.scan.kind == ScanKind::Search)
    }

    pub fn list_read_tables(&self) -> impl Iterator<Item = Oid> {
        self.tables.iter().filter(|(_, table)| table.is_read).map(|(&table_id, _)| table_id)
    }

    /// Returns the columns in which an update may store a value of `source`.
    pub fn get_updated_columns(&self, table_id: Oid, source: ValueSource) -> ColumnMask {
        self.tables
            .get(&table_id)
            .map(|table| table.updated.get_columns(source))
            .unwrap_or_default()
    }

    pub fn count_returned_rows(&self) -> usize {
        self.returned_rows.len()
    }

    /// Forgets all but the first `row_count` rows, which only a discarded run has obtained.
    pub fn truncate_returned_rows(&mut self, row_count: usize) {
        self.returned_rows.truncate(row_count);
    }

    pub fn add_write(&mut self, write: &TableWrite) {
        let table = self.tables.entry(write.table_id).or_default();
        table.inserted.merge(&write.inserted);
        table.updated.merge(&write.updated);
    }

    fn add_scan(&mut self, scan: &TableScan) {
        let TableScan { sorted_columns, tested_columns, returned_columns, .. } = *scan;
        let table = self.tables.entry(scan.table_id).or_default();
        table.is_read = true;
        match scan.kind {
            ScanKind::Search if scan.returns_single_row => {
                table.ordering_columns |= sorted_columns | tested_columns;
                table.selected_columns |= returned_columns;
            }
            ScanKind::Search => table.ordering_columns |= get_used_columns(scan),
            ScanKind::Lookup => table.looked_up_columns |= get_used_columns(scan),
            ScanKind::Candidates => table.bounded_columns |= tested_columns,
        }
    }

    fn add_returned_rows(&mut self, scan: &TableScan) {
        let columns = match scan.kind {
            ScanKind::Search => scan.sorted_columns | scan.returned_columns,
            ScanKind::Lookup => get_used_columns(scan),
            ScanKind::Candidates => return,
        };
        let row = ReturnedRow { table_id: scan.table_id, is_only_inserted: scan.is_only_inserted };
        let free_count = 2 - self.returned_rows.iter().filter(|&&other| other == row).count();
        let row_count = if scan.returns_single_row { 1 } else { 2 };
        if !columns.is_empty() {
            self.returned_rows.extend(std::iter::repeat_n(row, free_count.min(row_count)));
        }
    }

    /// Fails unless the early value of `source` is harmless. `later_rows` are later in that source.
    pub fn check_source(
        &self,
        source: ValueSource,
        later_rows: &LaterRows,
        state: &CommitState,
    ) -> SqlResult<()> {
        let get_inserted = |table_id| match (state.has_inserts)(table_id) {
            true => self.tables[&table_id].inserted.get_columns(source),
            false => ColumnMask::default(),
        };
        let get_updated = |table_id| self.tables[&table_id].updated.get_columns(source);
        let get_stored = |table_id| get_inserted(table_id) | get_updated(table_id);
        // A transfer stores its id in a new row. Its time may be only in the accounts' `updated_at`.
        let may_be_transfer = source == ValueSource::Clock
            || self.tables.keys().any(|&table_id| !get_inserted(table_id).is_empty());
        let updates_position = |table_id| {
            !may_be_transfer
                && self.tables[&table_id].looked_up_columns.intersects(get_updated(table_id))
        };
        let updates_any_position = self.tables.keys().any(|&table_id| updates_position(table_id));

        let mut has_conflict = false;
        let mut has_later_row = false;
        // The tables with a later row that the transaction may have ordered among those of any table.
        let mut ordered_table_ids = FxHashSet::default();
        for &RowRead { scan, rowid, precedes_statement } in &self.reads {
            let table_id = scan.table_id;
            let Some(is_new_row) = later_rows.find_row(table_id, rowid) else { continue };
            has_later_row |= scan.kind != ScanKind::Candidates;
            // An update or a read could still pass what the scan has found to a row with the early value.
            let is_in_order = precedes_statement
                && scan.position_source == Some(source)
                && get_updated(table_id).is_empty()
                && !self.returned_rows.contains(&ReturnedRow { table_id, is_only_inserted: false });
            match scan.kind {
                ScanKind::Search if is_in_order => {}
                ScanKind::Search => _ = ordered_table_ids.insert(table_id),
                ScanKind::Candidates => {
                    has_conflict |= scan.tested_columns.intersects(get_stored(table_id))
                }
                ScanKind::Lookup => {
                    let is_locked = (scan.is_locking && !scan.needs_probe)
                        || rowid.is_some_and(|rowid| {
                            state.locked_rows.contains(&RowId { table_id, rowid })
                        });
                    let columns =
                        if is_locked { scan.sorted_columns } else { get_used_columns(&scan) };
                    has_conflict |= columns.intersects(get_updated(table_id));
                    if updates_any_position
                        || (is_new_row && (!is_locked || (state.has_inserts)(table_id)))
                    {
                        ordered_table_ids.insert(table_id);
                    }
                }
            }
        }
        let is_ordered = |&&ReturnedRow { table_id: id, .. }: &&ReturnedRow| {
            ordered_table_ids.contains(&id) || (state.has_inserts)(id) || updates_position(id)
        };
        let ordered_rows = || self.returned_rows.iter().filter(is_ordered);
        let has_several_rows =
            ordered_rows().count() > 1 && !ordered_rows().all(|row| row.is_only_inserted);
        let stores_order = |(&table_id, table): (&Oid, &TableUse)| {
            table.ordering_columns.intersects(get_stored(table_id))
                || (has_several_rows
                    && (table.selected_columns.intersects(get_stored(table_id))
                        || table.looked_up_columns.intersects(get_inserted(table_id))
                        || updates_position(table_id)))
        };
        let stores_bounded = |(&table_id, table): (&Oid, &TableUse)| {
            table.bounded_columns.intersects(get_stored(table_id))
        };
        if has_conflict
            || (has_later_row && (state.is_repeatable || self.tables.iter().any(stores_bounded)))
            || (!ordered_table_ids.is_empty() && self.tables.iter().any(stores_order))
        {
            return Err(create_serialization_error().with_detail(
                "This transaction has read a row of a transaction with a later sequence value, time \
                 or id, and may store its own value in a column that orders such rows.",
            ));
        }
        Ok(())
    }
}

fn get_used_columns(scan: &TableScan) -> ColumnMask {
    scan.sorted_columns | scan.tested_columns | scan.returned_columns
}

/// The scans of a run whose locks show the rows that they read, also under a `LIMIT`.
#[derive(Default)]
pub(super) struct LockingScans(RefCell<Vec<TableScan>>);

impl Run<'_> {
    /// Implements [`TableHost::record_scan`](celldb_sql::TableHost::record_scan).
    pub(super) fn check_scan(&self, scan: &TableScan, probe: &mut RowProbe) -> SqlResult<()> {
        let is_lookup = scan.kind == ScanKind::Lookup;
        let values = &self.transaction.ordered_values;
        {
            let values = &mut *values.borrow_mut();
            values.has_unlocked_scan |= !is_lookup && !scan.is_locking;
            values.later_reads.add_scan(scan);
            // Such a statement passes nothing on that another commit could have written.
            if is_lookup && self.plan.is_some_and(Plan::observes_only_keys) {
                return Ok(());
            }
            if self.is_original() {
                values.later_reads.add_returned_rows(scan);
            }
            if !values.has_later_rows(scan.table_id) {
                return Ok(());
            }
        }
        if !scan.needs_probe && !self.is_pinned() {
            let scans = &mut *self.locking_scans.0.borrow_mut();
            if !scans.contains(scan) {
                scans.push(*scan);
            }
            return Ok(());
        }
        if is_lookup {
            match probe(ALL_ROWIDS, MAX_LOOKUP_ROW_COUNT + 1)? {
                Some(rowids) if rowids.len() <= MAX_LOOKUP_ROW_COUNT => {
                    let is_own = |rowid| self.is_own_row(RowId { table_id: scan.table_id, rowid });
                    let rowids = rowids.into_iter().filter(|&rowid| !is_own(rowid));
                    rowids.for_each(|rowid| self.add_read(scan, Some(rowid)))
                }
                _ => self.add_read(scan, None),
            }
            return Ok(());
        }
        if scan.position_source.is_none() || self.may_read_own_row(scan.table_id, probe)? {
            return self.probe_later_rows(scan, probe, Lsn::default(), false);
        }
        self.probe_later_rows(scan, probe, Lsn::default(), true)?;
        self.probe_later_rows(scan, probe, self.inputs.snapshot_lsn, false)
    }

    fn may_read_own_row(&self, table_id: Oid, probe: &mut RowProbe) -> SqlResult<bool> {
        // `inserted_rows` has only the rows of earlier top-level statements.
        if self.is_pinned() || self.plan.is_none_or(Plan::may_run_functions) {
            return Ok(true);
        }
        let rows = self.workspace.inserted_rows.list_rows().filter(|row| row.table_id == table_id);
        for (index, RowId { rowid, .. }) in rows.enumerate() {
            if index == MAX_PROBED_OWN_ROW_COUNT
                || probe(rowid..=rowid, 1)?.is_none_or(|rowids| !rowids.is_empty())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds the reads of a search among the rows of the later commits after `start_lsn`.
    fn probe_later_rows(
        &self,
        scan: &TableScan,
        probe: &mut RowProbe,
        start_lsn: Lsn,
        precedes_statement: bool,
    ) -> SqlResult<()> {
        let values = &self.transaction.ordered_values;
        // One row for each source decides as much as all of them.
        let rowid_lists = values.borrow().list_later_rowids(scan.table_id, start_lsn);
        for ranges in rowid_lists {
            for range in ranges {
                let is_unknown = range == ALL_ROWIDS;
                let rowids = probe(range, 1)?;
                if rowids.as_ref().is_none_or(|rowids| !rowids.is_empty()) {
                    let rowid = rowids.filter(|_| !is_unknown).map(|rowids| rowids[0]);
                    let read = RowRead { scan: *scan, rowid, precedes_statement };
                    values.borrow_mut().later_reads.reads.insert(read);
                    break;
                }
            }
        }
        Ok(())
    }

    fn add_read(&self, scan: &TableScan, rowid: Option<i64>) {
        let reads = &mut self.transaction.ordered_values.borrow_mut().later_reads.reads;
        reads.insert(RowRead { scan: *scan, rowid, precedes_statement: false });
    }

    /// Follows each lock on a row of another transaction.
    pub(super) fn check_locked_row(&self, row: RowId) {
        let scans = self.locking_scans.0.borrow();
        for scan in scans.iter().filter(|scan| scan.table_id == row.table_id) {
            self.add_read(scan, Some(row.rowid));
        }
    }
}
