//! Fails a writer that has used a column which a [later commit](super::ordered_values) has written.
//!
//! No serial execution gives a transaction an earlier sequence value or time than a commit that it
//! sees, and the server cannot tell what the client computes from the two.

use std::cell::RefCell;
use std::ops::RangeInclusive;

use celldb_sql::catalog::Oid;
use celldb_sql::{ColumnMask, RowId, RowProbe, ScanKind, TableScan, TableWrite};
use celldb_sql_types::SqlResult;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::create_serialization_error;
use super::run::Run;
use crate::ordered_commits::{OrderedCommit, WrittenRows};

const ALL_ROWIDS: RangeInclusive<i64> = i64::MIN..=i64::MAX;
/// A look-up with more rows is probed like a search.
const MAX_LOOKUP_ROW_COUNT: usize = 256;

/// The columns that later commits may have changed in one table. An insert changes all.
#[derive(Default)]
struct LaterRows {
    by_rowid: FxHashMap<i64, ColumnMask>,
    inserted_rowids: FxHashSet<i64>,
    in_any_row: ColumnMask,
    /// Whether a pinned commit, which does not record its rows, has written the table.
    has_unknown_rows: bool,
}

/// What all runs of a transaction, kept or not, have read and written.
#[derive(Default)]
pub(super) struct LaterReads {
    later_rows: FxHashMap<Oid, LaterRows>,
    has_used_later_row: bool,
    /// The columns in which a bound of a search has excluded a later row.
    bounded_columns: FxHashMap<Oid, ColumnMask>,
    pub read_table_ids: SmallVec<[Oid; 4]>,
    /// One entry for each table.
    pub writes: SmallVec<[TableWrite; 4]>,
}

impl LaterReads {
    pub fn get_size(&self) -> usize {
        let row_count: usize = self.later_rows.values().map(|rows| rows.by_rowid.capacity()).sum();
        row_count * size_of::<(i64, ColumnMask)>()
    }

    pub fn add_commit(&mut self, commit: &OrderedCommit) {
        match &commit.rows {
            WrittenRows::Rows { rows, inserted_count } => {
                for (index, row) in rows.iter().rev().enumerate() {
                    let write = commit.writes.iter().find(|write| write.table_id == row.table_id);
                    let columns = match write {
                        _ if index < *inserted_count => ColumnMask::ALL,
                        Some(write) => write.changed_columns,
                        None => continue,
                    };
                    let later_rows = self.later_rows.entry(row.table_id).or_default();
                    *later_rows.by_rowid.entry(row.rowid).or_default() |= columns;
                    later_rows.in_any_row |= columns;
                    later_rows
                        .inserted_rowids
                        .extend((index < *inserted_count).then_some(row.rowid));
                }
            }
            WrittenRows::Tables(table_ids) => {
                for &table_id in table_ids {
                    self.later_rows.entry(table_id).or_default().has_unknown_rows = true;
                }
            }
        }
    }

    pub fn add_write(&mut self, write: &TableWrite) {
        match self.writes.iter_mut().find(|other| other.table_id == write.table_id) {
            Some(other) => {
                other.inserts_rows |= write.inserts_rows;
                other.changed_columns |= write.changed_columns;
            }
            None => self.writes.push(*write),
        }
    }

    /// Precedes the commit, after the last run on the version that the commit will follow.
    pub fn check_reads(&self) -> SqlResult<()> {
        // The bound may be the transaction's own early value, below which it then stores a row.
        let writes_below_bound = |write: &TableWrite| {
            let columns = self.bounded_columns.get(&write.table_id);
            columns.is_some_and(|columns| {
                write.inserts_rows || columns.intersects(write.changed_columns)
            })
        };
        if self.has_used_later_row || self.writes.iter().any(writes_below_bound) {
            return Err(create_serialization_error()
                .with_detail(
                    "This transaction has used a row that was changed after its first sequence \
                     value, time or transaction id.",
                )
                .with_hint(
                    "Retry the transaction. To avoid this error, lock the rows before the first \
                     sequence value, time or transaction id, send the transaction in one round \
                     trip, or use READ COMMITTED.",
                ));
        }
        Ok(())
    }

    /// Returns the rows in which a later commit has changed a column of `scan`, as ranges.
    fn list_later_rowids(
        &self,
        scan: &TableScan,
        includes_inserts: bool,
    ) -> Vec<RangeInclusive<i64>> {
        let rows = self.later_rows.get(&scan.table_id).into_iter().flat_map(|rows| {
            rows.by_rowid
                .iter()
                .filter(move |(rowid, _)| includes_inserts || !rows.inserted_rowids.contains(rowid))
        });
        let rows = rows.filter(|(_, columns)| columns.intersects(scan.columns));
        let mut rowids = Vec::from_iter(rows.map(|(&rowid, _)| rowid));
        rowids.sort_unstable();
        let runs = rowids.chunk_by(|rowid, next| rowid.abs_diff(*next) <= 1);
        runs.map(|run| run[0]..=run[run.len() - 1]).collect()
    }
}

/// The scans of a run whose locks show the rows that they read, also under a `LIMIT`.
#[derive(Default)]
pub(super) struct LockingScans(RefCell<Vec<TableScan>>);

impl Run<'_> {
    /// Implements [`TableHost::record_scan`](celldb_sql::TableHost::record_scan).
    pub(super) fn check_scan(&self, scan: &TableScan, probe: &mut RowProbe) -> SqlResult<()> {
        let (is_lookup, is_unknown) = (scan.kind == ScanKind::Lookup, self.has_unknown_rows(scan));
        {
            let values = &mut *self.transaction.ordered_values.borrow_mut();
            values.has_unlocked_scan |= !is_lookup && !scan.is_locking;
            let LaterReads { read_table_ids, later_rows, .. } = &mut values.later_reads;
            if !read_table_ids.contains(&scan.table_id) {
                read_table_ids.push(scan.table_id);
            }
            let later_rows = later_rows.get(&scan.table_id);
            if !is_unknown
                && !later_rows.is_some_and(|rows| rows.in_any_row.intersects(scan.columns))
            {
                return Ok(());
            }
        }
        // A replay must have the results of the original run, whose rows have stayed locked.
        let has_same_rows = match is_unknown {
            true => is_lookup || !scan.needs_probe,
            false => is_lookup && scan.is_locking && scan.needs_probe,
        };
        if has_same_rows && !self.is_original() {
            return Ok(());
        }
        if !scan.needs_probe && !self.is_pinned() {
            let scans = &mut *self.locking_scans.0.borrow_mut();
            if !scans.contains(scan) {
                scans.push(*scan);
            }
            return Ok(());
        }
        if is_lookup
            && let Some(rowids) = probe(ALL_ROWIDS, MAX_LOOKUP_ROW_COUNT + 1)?
            && rowids.len() <= MAX_LOOKUP_ROW_COUNT
        {
            rowids.into_iter().for_each(|rowid| self.check_row(scan, rowid));
            return Ok(());
        }
        let mut finds_later_row = |includes_inserts| {
            let ranges = match is_unknown {
                true => vec![ALL_ROWIDS],
                false => self
                    .transaction
                    .ordered_values
                    .borrow()
                    .later_reads
                    .list_later_rowids(scan, includes_inserts),
            };
            for range in ranges {
                if probe(range, 1)?.is_none_or(|rowids| !rowids.is_empty()) {
                    return Ok(true);
                }
            }
            SqlResult::Ok(false)
        };
        if finds_later_row(true)? {
            self.add_later_read(scan);
            // A later update may have taken a row out of those that the search would have locked.
            if scan.kind == ScanKind::Candidates
                && scan.is_locking
                && self.is_original()
                && finds_later_row(false)?
            {
                self.add_later_read(&TableScan { kind: ScanKind::Search, ..*scan });
            }
        }
        Ok(())
    }

    /// Follows each lock on a row of another transaction.
    pub(super) fn check_locked_row(&self, row: RowId) {
        let scans = self.locking_scans.0.borrow();
        for scan in scans.iter().filter(|scan| scan.table_id == row.table_id) {
            self.check_row(scan, row.rowid);
        }
    }

    /// Returns whether any row of the table of `scan` may be a later one.
    fn has_unknown_rows(&self, scan: &TableScan) -> bool {
        let values = self.transaction.ordered_values.borrow();
        let later_rows = values.later_reads.later_rows.get(&scan.table_id);
        values.has_unknown_rows(scan.table_id)
            || later_rows.is_some_and(|rows| rows.has_unknown_rows)
    }

    fn check_row(&self, scan: &TableScan, rowid: i64) {
        let values = self.transaction.ordered_values.borrow();
        let later_rows = values.later_reads.later_rows.get(&scan.table_id);
        let columns = later_rows.and_then(|rows| rows.by_rowid.get(&rowid).copied());
        drop(values);
        if (columns.is_some_and(|columns| columns.intersects(scan.columns))
            || self.has_unknown_rows(scan))
            && !self.is_own_row(RowId { table_id: scan.table_id, rowid })
        {
            self.add_later_read(scan);
        }
    }

    fn add_later_read(&self, scan: &TableScan) {
        let reads = &mut self.transaction.ordered_values.borrow_mut().later_reads;
        match scan.kind {
            ScanKind::Candidates => {
                *reads.bounded_columns.entry(scan.table_id).or_default() |= scan.columns
            }
            ScanKind::Search | ScanKind::Lookup => reads.has_used_later_row = true,
        }
    }
}
