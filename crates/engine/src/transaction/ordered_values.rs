//! Keeps the sequence values, times and id of a serializable transaction in its serial order.
//!
//! The transaction takes effect at its commit, but has obtained these values before. A *later commit*
//! is one that precedes it, although it has obtained a later value from one of the same sources.
//!
//! - A value that is first obtained on some snapshot follows those of all commits in that snapshot.
//!   For this, `now()` moves with the snapshot until the transaction first obtains a time.
//! - A transaction fails if it writes to a table that it scans, and a scan has read a row of a later
//!   commit. The next such scan would find the two rows in the opposite of their commit order.
//!
//! A statement that saw the later commit from its first run has normally queued behind it. Its scan
//! counts only if the late source can fill one of its ordering columns.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use celldb_sql::{ColumnMask, RowId, RowProbe, TableScan, TableWrite, ValueSource};
use celldb_sql_types::{SqlResult, TimeContext, TimeZone, Timestamp};
use smallvec::SmallVec;

use super::claims::Claims;
use super::run::Run;
use super::{create_serialization_error, read_clock};
use crate::database::DatabaseState;
use crate::ordered_commits::{CallPositions, MAX_HISTORY_BYTES, OrderedCommit, WrittenRows};

const ALL_ROWIDS: RangeInclusive<i64> = i64::MIN..=i64::MAX;
/// The position of a write until the end of its statement.
const PENDING_POSITION: i64 = i64::MAX;

/// What all runs of a transaction, kept or not, have done with one table.
#[derive(Default)]
struct TableUse {
    table_id: Oid,
    /// `None` if there was no scan.
    ordering_columns: Option<ColumnMask>,
    updated_columns: ColumnMask,
    has_inserts: bool,
    has_lookup: bool,
    /// See [`TableScan::is_lookup`].
    has_looked_up_later_row: bool,
    /// The end of the last statement that has written the table or locked a row of it for a write.
    write_position: Option<i64>,
}

pub(super) struct OrderedValues {
    database: Rc<DatabaseState>,
    /// At READ COMMITTED, the values only matter to other transactions.
    pub is_serializable: bool,
    /// The newest snapshot so far, or the head at `BEGIN`.
    snapshot_lsn: Lsn,
    /// Whether `database` keeps the commits after `snapshot_lsn` for this transaction.
    is_registered: bool,
    /// When `snapshot_lsn` last changed.
    snapshot_time: Timestamp,
    /// In the order of the calls, without those of discarded runs. The clock has the value of `now()`.
    first_calls: CallPositions,
    last_calls: CallPositions,
    /// Whether a statement other than a blind update can have seen the value of `now()`.
    is_time_observed: bool,
    later_commits: Vec<Rc<OrderedCommit>>,
    later_commit_bytes: usize,
    /// Any commit after this LSN may be a later one that `later_commits` lacks.
    overflow_lsn: Option<Lsn>,
    tables: SmallVec<[TableUse; 4]>,
    has_read_later_row: bool,
    pub has_unlocked_scan: bool,
    /// Whether any run has obtained a value, or has read the position of a sequence.
    pub has_ordered_input: bool,
    pub claims: Claims,
}

impl OrderedValues {
    pub fn new(database: &Rc<DatabaseState>, is_serializable: bool) -> Rc<RefCell<Self>> {
        Rc::new(RefCell::new(Self {
            database: database.clone(),
            is_serializable,
            snapshot_lsn: database.store.get_head().lsn,
            is_registered: false,
            snapshot_time: read_clock(),
            first_calls: CallPositions::new(),
            last_calls: CallPositions::new(),
            is_time_observed: false,
            later_commits: Vec::new(),
            later_commit_bytes: 0,
            overflow_lsn: None,
            tables: SmallVec::new(),
            has_read_later_row: false,
            has_unlocked_scan: false,
            has_ordered_input: false,
            claims: Claims::default(),
        }))
    }

    pub fn get_size(&self) -> usize {
        self.later_commit_bytes + self.claims.get_size()
    }

    pub fn get_snapshot_lsn(&self) -> Lsn {
        self.snapshot_lsn
    }

    /// Follows each move of the workspace to the version `lsn`.
    pub fn advance_snapshot(&mut self, lsn: Lsn) {
        if self.is_serializable && lsn > self.snapshot_lsn {
            self.snapshot_time = read_clock();
            self.collect_later_commits(lsn);
        }
        self.database.ordered_commits.borrow_mut().add_snapshot(lsn);
        self.unregister();
        (self.snapshot_lsn, self.is_registered) = (lsn, true);
    }

    fn unregister(&mut self) {
        if std::mem::take(&mut self.is_registered) {
            self.database.ordered_commits.borrow_mut().remove_snapshot(self.snapshot_lsn);
        }
    }

    fn collect_later_commits(&mut self, lsn: Lsn) {
        if self.first_calls.is_empty() && self.claims.is_empty() {
            return;
        }
        let history = self.database.ordered_commits.borrow();
        let commits = history.list_commits(self.snapshot_lsn);
        let is_complete = commits.is_some();
        for commit in commits.into_iter().flatten().take_while(|commit| commit.lsn <= lsn) {
            self.claims.add_commit(commit);
            if self.overflow_lsn.is_none()
                && list_late_sources(&self.first_calls, commit).next().is_some()
            {
                self.later_commit_bytes += commit.get_size();
                self.later_commits.push(commit.clone());
            }
        }
        if !is_complete {
            self.claims.stop_skipping();
        }
        if !is_complete && !self.first_calls.is_empty() {
            self.overflow_lsn.get_or_insert(self.snapshot_lsn);
        } else if self.later_commit_bytes > MAX_HISTORY_BYTES {
            self.overflow_lsn.get_or_insert(lsn);
        }
    }

    /// Returns the value that `now()` has, or would get at its first call.
    pub fn get_transaction_time(&self) -> Timestamp {
        find_position(&self.first_calls, ValueSource::Clock).map_or(self.snapshot_time, Timestamp)
    }

    /// Returns `time`, unless the snapshot has got other commits since then.
    pub fn move_to_snapshot(&self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.max(self.snapshot_time.0))
    }

    /// Follows a call that has returned `time`.
    pub fn add_time(&mut self, time: Timestamp) {
        self.is_time_observed = true;
        self.add_unobserved_time(time);
    }

    /// Follows a call of `now()` by a blind update.
    pub fn add_unobserved_time(&mut self, time: Timestamp) {
        self.has_ordered_input = true;
        self.add_call(ValueSource::Clock, self.snapshot_time.0, time.0);
    }

    /// Precedes a rebase, in which `now()` then moves with the snapshot if only blind updates have used it.
    pub fn release_unobserved_time(&mut self) {
        if !self.is_time_observed {
            self.first_calls.retain(|(source, _)| *source != ValueSource::Clock);
        }
    }

    /// Dates the writes of the statement that has just ended.
    pub fn finish_statement(&mut self, is_blind_update: bool) {
        self.is_time_observed |=
            !is_blind_update && find_position(&self.first_calls, ValueSource::Clock).is_some();
        let position = self.database.ordered_commits.borrow_mut().allocate_position();
        for table in &mut self.tables {
            table.write_position = table.write_position.map(|earlier| earlier.min(position));
        }
    }

    /// Follows a write of the table `table_id`, or a new lock that permits one.
    pub fn reset_write_position(&mut self, table_id: Oid) {
        self.get_table(table_id).write_position = Some(PENDING_POSITION);
    }

    /// Follows a call of `nextval` or the first of `txid_current`.
    pub fn add_value(&mut self, source: ValueSource) {
        let position = self.database.ordered_commits.borrow_mut().allocate_position();
        self.add_call(source, position, position);
    }

    fn add_call(&mut self, source: ValueSource, first_position: i64, position: i64) {
        if find_position(&self.first_calls, source).is_none() {
            self.first_calls.push((source, first_position));
        }
        match self.last_calls.iter_mut().find(|(other, _)| *other == source) {
            Some((_, last_position)) => *last_position = position.max(*last_position),
            None => self.last_calls.push((source, position)),
        }
    }

    pub fn count_sources(&self) -> usize {
        self.first_calls.len()
    }

    /// Forgets all but the first `source_count` sources, which only a discarded run has called.
    pub fn truncate_sources(&mut self, source_count: usize) {
        self.first_calls.truncate(source_count);
    }

    fn get_table(&mut self, table_id: Oid) -> &mut TableUse {
        let index = self.tables.binary_search_by_key(&table_id, |table| table.table_id);
        let index = index.unwrap_or_else(|index| {
            self.tables.insert(index, TableUse { table_id, ..TableUse::default() });
            index
        });
        &mut self.tables[index]
    }

    pub fn add_lookup(&mut self, table_id: Oid) {
        self.get_table(table_id).has_lookup = true;
    }

    pub fn add_write(&mut self, write: TableWrite, is_original: bool) {
        if is_original {
            self.reset_write_position(write.table_id);
        }
        let table = self.get_table(write.table_id);
        match write.updated_columns {
            Some(columns) => table.updated_columns = table.updated_columns | columns,
            None => table.has_inserts = true,
        }
    }

    /// Returns the rows of later commits that `scan` must not read, in ascending order. The original
    /// run of its statement has seen the commits up to `seen_lsn`.
    fn list_later_rows(&self, scan: &TableScan, seen_lsn: Lsn) -> Vec<RangeInclusive<i64>> {
        // A column may have been filled from any source if its writer has not called its own.
        let is_ordered_by = |commit: &OrderedCommit, source| {
            let is_called = |&own: &ValueSource| {
                own == ValueSource::Clock || find_position(&commit.last_calls, own).is_some()
            };
            (scan.ordering_sources.as_ref())
                .is_none_or(|sources| sources.contains(&source) || !sources.iter().all(is_called))
        };
        let is_relevant = |commit: &&Rc<OrderedCommit>| {
            let mut late_sources = list_late_sources(&self.first_calls, commit);
            match scan.required_source {
                Some(required_source) => late_sources.any(|source| source == required_source),
                None => {
                    commit.lsn > seen_lsn
                        || late_sources.any(|source| is_ordered_by(commit, source))
                }
            }
        };
        if (scan.required_source)
            .is_some_and(|source| find_position(&self.first_calls, source).is_none())
        {
            return Vec::new();
        }
        let has_changed = |lsn| {
            lsn < self.snapshot_lsn
                && self.database.recent_commits.borrow().has_changed_table(scan.table_id, lsn)
        };
        if self.overflow_lsn.is_some_and(has_changed) {
            return vec![ALL_ROWIDS];
        }
        let mut rowids = Vec::new();
        for commit in self.later_commits.iter().filter(is_relevant) {
            match &commit.rows {
                WrittenRows::Rows(rows) => rowids.extend(
                    rows.iter().filter(|row| row.table_id == scan.table_id).map(|row| row.rowid),
                ),
                WrittenRows::Tables(ids) if ids.contains(&scan.table_id) => {
                    return vec![ALL_ROWIDS];
                }
                WrittenRows::Tables(_) => {}
            }
        }
        rowids.sort_unstable();
        let runs = rowids.chunk_by(|rowid, next| rowid.abs_diff(*next) <= 1);
        runs.map(|run| run[0]..=run[run.len() - 1]).collect()
    }

    /// Precedes the commit, after the last run on the version that the commit will follow.
    pub fn check_row_order(&self) -> SqlResult<()> {
        let may_store_order = |table: &TableUse| {
            (table.ordering_columns).is_some_and(|columns| {
                table.has_inserts || columns.intersects(table.updated_columns)
            })
        };
        if (self.has_read_later_row && self.tables.iter().any(may_store_order))
            || self.tables.iter().any(|table| table.has_looked_up_later_row && table.has_inserts)
        {
            return Err(create_serialization_error().with_detail(
                "This transaction writes to a table that it has searched, and has read a row of a \
                 transaction with a later sequence value, time or id.",
            ));
        }
        Ok(())
    }

    /// Tells the transactions on older snapshots about the commit at `lsn`.
    pub fn publish_commit(&mut self, lsn: Lsn, list_rows: impl FnOnce() -> WrittenRows) {
        self.unregister();
        let history = &mut *self.database.ordered_commits.borrow_mut();
        if history.has_snapshots() {
            let is_read = |table: &&TableUse| table.ordering_columns.is_some() || table.has_lookup;
            let read_table_ids =
                self.tables.iter().filter(is_read).map(|table| table.table_id).collect();
            let last_calls = std::mem::take(&mut self.last_calls);
            history.add_commit(OrderedCommit {
                lsn,
                last_calls,
                rows: list_rows(),
                write_positions: self
                    .tables
                    .iter()
                    .filter_map(|table| Some((table.table_id, table.write_position?)))
                    .collect(),
                read_table_ids,
            });
        }
    }
}

impl Drop for OrderedValues {
    fn drop(&mut self) {
        self.unregister();
    }
}

/// See [`Transaction::create_time_context`](super::Transaction::create_time_context).
pub(super) struct InputContext {
    pub time_zone: TimeZone,
    pub values: Rc<RefCell<OrderedValues>>,
}

impl TimeContext for InputContext {
    fn get_time_zone(&self) -> TimeZone {
        self.time_zone.clone()
    }

    fn get_transaction_time(&self) -> Timestamp {
        let values = &mut *self.values.borrow_mut();
        if !values.is_registered {
            values.advance_snapshot(values.database.store.get_head().lsn);
        }
        let time = values.get_transaction_time();
        values.add_time(time);
        time
    }
}

fn find_position(calls: &CallPositions, source: ValueSource) -> Option<i64> {
    calls.iter().find(|(other, _)| *other == source).map(|&(_, position)| position)
}

/// Returns the sources that `commit` has called after `first_calls`.
fn list_late_sources(
    first_calls: &CallPositions,
    commit: &OrderedCommit,
) -> impl Iterator<Item = ValueSource> {
    first_calls.iter().filter_map(|&(source, position)| {
        (find_position(&commit.last_calls, source)? >= position).then_some(source)
    })
}

/// The rows of later commits that the locking scans of a run may reach.
#[derive(Default)]
pub(super) struct WatchedRows(Vec<(Oid, Vec<RangeInclusive<i64>>)>);

impl Run<'_> {
    /// Implements [`TableHost::record_scan`](celldb_sql::TableHost::record_scan).
    pub(super) fn check_scan(&self, scan: &TableScan, probe: &mut RowProbe) -> SqlResult<()> {
        let later_rows = {
            let values = &mut *self.transaction.ordered_values.borrow_mut();
            let table = values.get_table(scan.table_id);
            let has_later_row = if scan.is_lookup {
                table.has_looked_up_later_row
            } else {
                let columns = table.ordering_columns.get_or_insert_default();
                *columns = *columns | scan.ordering_columns;
                values.has_unlocked_scan |= !scan.is_locking;
                values.has_read_later_row
            };
            if has_later_row {
                return Ok(());
            }
            let seen_lsn =
                if self.is_original() { values.snapshot_lsn } else { self.inputs.snapshot_lsn };
            values.list_later_rows(scan, seen_lsn)
        };
        // The locks show where the scan has stopped at its `LIMIT`.
        if !scan.needs_probe && !self.is_pinned() {
            let (WatchedRows(watched), rows) =
                (&mut *self.watched_rows.borrow_mut(), (scan.table_id, later_rows));
            if !rows.1.is_empty() && !watched.contains(&rows) {
                watched.push(rows);
            }
            return Ok(());
        }
        for rowids in later_rows {
            if probe(rowids)? {
                let values = &mut *self.transaction.ordered_values.borrow_mut();
                match scan.is_lookup {
                    true => values.get_table(scan.table_id).has_looked_up_later_row = true,
                    false => values.has_read_later_row = true,
                }
                break;
            }
        }
        Ok(())
    }

    /// Follows each lock on a row of another transaction.
    pub(super) fn check_locked_row(&self, row: RowId) {
        let is_watched = |(table_id, ranges): &(Oid, Vec<RangeInclusive<i64>>)| {
            let index = ranges.partition_point(|range| *range.end() < row.rowid);
            *table_id == row.table_id
                && ranges.get(index).is_some_and(|range| range.contains(&row.rowid))
        };
        if self.watched_rows.borrow().0.iter().any(is_watched) {
            self.transaction.ordered_values.borrow_mut().has_read_later_row = true;
        }
    }
}
