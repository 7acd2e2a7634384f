//! Tracks the sequence values, times and id of a serializable transaction against its serial order.
//!
//! The transaction takes effect at its commit, but has obtained these values before. A *later commit*
//! is one that precedes it, although it may have stored a later value from one of the same sources.
//! [`later_reads`](super::later_reads) decides about a transaction that has read rows of one.
//!
//! A value that is first obtained on some snapshot follows those of all commits in that snapshot. For
//! this, `now()` moves with the snapshot as long as the client cannot tell.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use celldb_sql::{RowId, TableWrite, TestedRow, ValueSource};
use celldb_sql_types::{SqlResult, TimeContext, TimeZone, Timestamp};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::claims::Claims;
use super::later_reads::{CommitState, LaterReads};
use super::tested_rows::IssuedValues;
use super::{create_serialization_error, read_clock};
use crate::database::DatabaseState;
use crate::ordered_commits::{
    CallPositions, MAX_HISTORY_BYTES, NextCall, OrderedCommit, WrittenRows,
};

pub(super) const ALL_ROWIDS: RangeInclusive<i64> = i64::MIN..=i64::MAX;
/// The position of a write until the end of its statement.
const PENDING_POSITION: i64 = i64::MAX;

struct FirstCall {
    source: ValueSource,
    /// For the clock, it is the value of `now()`.
    position: i64,
    /// The sequence value or the id.
    value: Option<i64>,
    /// The number of such values from the source that `ON CONFLICT` has not discarded.
    used_value_count: u64,
    next_call: NextCall,
}

impl FirstCall {
    /// A commit that has not called the source may have got any value that was issued before it.
    fn precedes(&self, commit: &OrderedCommit) -> bool {
        match commit.last_calls.iter().find(|(source, _)| *source == self.source) {
            Some(&(_, position)) => position >= self.position,
            None if self.source == ValueSource::Clock => commit.time.0 > self.position,
            None => self.next_call.get() < commit.position,
        }
    }
}

/// The rows of the commits that are later in one source. Each flag says whether one may be new.
#[derive(Default)]
pub(super) struct LaterRows {
    rows: FxHashMap<RowId, bool>,
    tables: FxHashMap<Oid, bool>,
    /// The tables in which any row may be one.
    unknown_table_ids: FxHashSet<Oid>,
}

impl LaterRows {
    /// Returns `None` if the row `rowid`, or without it each row of the table, is not among them, and
    /// otherwise whether it may be new.
    pub fn find_row(&self, table_id: Oid, rowid: Option<i64>) -> Option<bool> {
        match rowid {
            _ if self.unknown_table_ids.contains(&table_id) => Some(true),
            Some(rowid) => self.rows.get(&RowId { table_id, rowid }).copied(),
            None => self.tables.get(&table_id).copied(),
        }
    }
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
    /// The value of `now()` at READ COMMITTED. It is at most `snapshot_time`.
    pub begin_time: Timestamp,
    /// In the order of the calls, without those of discarded runs.
    first_calls: SmallVec<[FirstCall; 2]>,
    last_calls: CallPositions,
    /// Whether the value of `now()` can no longer move.
    is_time_fixed: bool,
    later_commits: Vec<Rc<OrderedCommit>>,
    later_commit_bytes: usize,
    /// The tables that `later_commits` have written.
    later_table_ids: FxHashSet<Oid>,
    /// Any commit after this LSN may be a later one that `later_commits` lacks.
    overflow_lsn: Option<Lsn>,
    /// For each table, the end of the last statement that has written it or locked a row for a write.
    write_positions: SmallVec<[(Oid, i64); 4]>,
    pub later_reads: LaterReads,
    /// The tests of all runs that an early value may have decided.
    tested_rows: FxHashSet<TestedRow>,
    pub has_unlocked_scan: bool,
    /// Whether any run has obtained a value, or has read the position of a sequence.
    pub has_ordered_input: bool,
    /// Whether any run has called `currval` or `lastval`, or has read the position of a sequence.
    pub has_sequence_read: bool,
    pub claims: Claims,
}

impl OrderedValues {
    pub fn new(database: &Rc<DatabaseState>, is_serializable: bool) -> Rc<RefCell<Self>> {
        let begin_time = read_clock();
        Rc::new(RefCell::new(Self {
            database: database.clone(),
            is_serializable,
            snapshot_lsn: database.store.get_head().lsn,
            is_registered: false,
            snapshot_time: begin_time,
            begin_time,
            first_calls: SmallVec::new(),
            last_calls: CallPositions::new(),
            is_time_fixed: false,
            later_commits: Vec::new(),
            later_commit_bytes: 0,
            overflow_lsn: None,
            later_table_ids: FxHashSet::default(),
            write_positions: SmallVec::new(),
            later_reads: LaterReads::default(),
            tested_rows: FxHashSet::default(),
            has_unlocked_scan: false,
            has_ordered_input: false,
            has_sequence_read: false,
            claims: Claims::default(),
        }))
    }

    pub fn get_size(&self) -> usize {
        self.later_commit_bytes
            + self.later_reads.get_size()
            + self.claims.get_size()
            + self.tested_rows.len() * size_of::<TestedRow>()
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
                && self.first_calls.iter().any(|call| call.precedes(commit))
            {
                match &commit.rows {
                    WrittenRows::Rows { rows, .. } => {
                        self.later_table_ids.extend(rows.iter().map(|row| row.table_id))
                    }
                    WrittenRows::Tables(ids) => self.later_table_ids.extend(ids),
                }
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
        let call = self.first_calls.iter().find(|call| call.source == ValueSource::Clock);
        call.map_or(self.get_initial_time(), |call| Timestamp(call.position))
    }

    fn get_initial_time(&self) -> Timestamp {
        if self.is_serializable { self.snapshot_time } else { self.begin_time }
    }

    /// Returns `time`, unless the snapshot has got other commits since then.
    pub fn move_to_snapshot(&self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.max(self.snapshot_time.0))
    }

    /// Follows a call that has returned `time`, which a replay cannot change.
    pub fn add_time(&mut self, time: Timestamp) {
        self.fix_time();
        self.add_movable_time(time);
    }

    /// Follows a call of `now()` in a statement that each replay runs again.
    pub fn add_movable_time(&mut self, time: Timestamp) {
        self.has_ordered_input = true;
        self.add_call(ValueSource::Clock, self.get_initial_time().0, time.0);
    }

    pub fn fix_time(&mut self) {
        self.is_time_fixed = true;
    }

    /// Precedes a replay, which must prove that the client cannot tell the difference. Moves `now()` to
    /// the snapshot if that has later rows, and then returns its previous value.
    pub fn move_time(&mut self) -> Option<Timestamp> {
        if self.is_time_fixed || (self.later_commits.is_empty() && self.overflow_lsn.is_none()) {
            return None;
        }
        let call = self.first_calls.iter_mut().find(|call| call.source == ValueSource::Clock)?;
        let time = Timestamp(call.position);
        call.position = self.snapshot_time.0.max(time.0);
        Some(time)
    }

    /// Undoes [`move_time`](Self::move_time), which has returned `time`.
    pub fn restore_time(&mut self, time: Timestamp) {
        let calls = self.first_calls.iter_mut().filter(|call| call.source == ValueSource::Clock);
        calls.for_each(|call| call.position = time.0);
    }

    /// Dates the writes of the statement that has just ended.
    pub fn finish_statement(&mut self) {
        let position = self.database.ordered_commits.borrow_mut().allocate_position();
        self.write_positions.iter_mut().for_each(|(_, earlier)| *earlier = position.min(*earlier));
    }

    /// Follows a write of the table `table_id`, or a new lock that permits one.
    pub fn reset_write_position(&mut self, table_id: Oid) {
        match self.write_positions.iter_mut().find(|(other, _)| *other == table_id) {
            Some((_, position)) => *position = PENDING_POSITION,
            None => self.write_positions.push((table_id, PENDING_POSITION)),
        }
    }

    /// Follows a call of `nextval` or the first of `txid_current`, which has returned `value`.
    pub fn add_value(&mut self, source: ValueSource, value: i64) {
        let position = self.database.ordered_commits.borrow_mut().allocate_position();
        let index = self.add_call(source, position, position);
        let call = &mut self.first_calls[index];
        call.value.get_or_insert(value);
        call.used_value_count += 1;
        let history = &mut *self.database.ordered_commits.borrow_mut();
        history.add_call(source, position, &call.next_call);
        history.last_values.insert(source, value);
    }

    /// Implements [`TableHost::discard_sequence_value`](celldb_sql::TableHost::discard_sequence_value).
    pub fn discard_value(&mut self, sequence_id: Oid) {
        let source = ValueSource::Sequence(sequence_id);
        for call in self.first_calls.iter_mut().filter(|call| call.source == source) {
            call.used_value_count = call.used_value_count.saturating_sub(1);
        }
    }

    /// Returns the first calls of the sources whose values a row or the client may have got.
    fn list_used_calls(&self) -> impl Iterator<Item = &FirstCall> {
        self.first_calls.iter().filter(|call| {
            call.source == ValueSource::Clock || call.used_value_count > 0 || self.has_sequence_read
        })
    }

    /// Returns the index of `source` in `first_calls`.
    fn add_call(&mut self, source: ValueSource, first_position: i64, position: i64) -> usize {
        match self.last_calls.iter_mut().find(|(other, _)| *other == source) {
            Some((_, last_position)) => *last_position = position.max(*last_position),
            None => self.last_calls.push((source, position)),
        }
        self.first_calls.iter().position(|call| call.source == source).unwrap_or_else(|| {
            let next_call = Rc::new(Cell::new(i64::MAX));
            self.first_calls.push(FirstCall {
                source,
                position: first_position,
                value: None,
                used_value_count: 0,
                next_call,
            });
            self.first_calls.len() - 1
        })
    }

    pub fn clear_reads(&mut self) {
        self.later_reads = LaterReads::default();
        self.tested_rows.clear();
    }

    pub fn count_sources(&self) -> usize {
        self.first_calls.len()
    }

    /// Forgets all but the first `source_count` sources, which only a discarded run has called.
    pub fn truncate_sources(&mut self, source_count: usize) {
        self.first_calls.truncate(source_count);
    }

    pub fn add_write(&mut self, write: &TableWrite, is_original: bool) {
        if is_original {
            self.reset_write_position(write.table_id);
        }
        self.later_reads.add_write(write);
    }

    /// Returns whether later commits that are not in `later_commits` may have written the table.
    fn has_unknown_rows(&self, table_id: Oid) -> bool {
        self.overflow_lsn.is_some_and(|lsn| {
            lsn < self.snapshot_lsn
                && self.database.recent_commits.borrow().has_changed_table(table_id, lsn)
        })
    }

    pub fn has_later_rows(&self, table_id: Oid) -> bool {
        self.later_table_ids.contains(&table_id) || self.has_unknown_rows(table_id)
    }

    fn list_later_writes(
        &self,
        call: &FirstCall,
        start_lsn: Lsn,
    ) -> impl Iterator<Item = &WrittenRows> {
        let commits = self.later_commits.iter().filter(move |commit| commit.lsn > start_lsn);
        commits.filter(|commit| call.precedes(commit)).map(|commit| &commit.rows)
    }

    /// Returns the rows of the table `table_id` that are later in each source, without equal lists.
    /// It may omit the commits up to `start_lsn`.
    pub fn list_later_rowids(
        &self,
        table_id: Oid,
        start_lsn: Lsn,
    ) -> Vec<Vec<RangeInclusive<i64>>> {
        let list_ranges = |call| {
            let mut rowids = Vec::new();
            for writes in self.list_later_writes(call, start_lsn) {
                match writes {
                    WrittenRows::Rows { rows, .. } => rowids.extend(
                        rows.iter().filter(|row| row.table_id == table_id).map(|row| row.rowid),
                    ),
                    WrittenRows::Tables(ids) if ids.contains(&table_id) => return vec![ALL_ROWIDS],
                    WrittenRows::Tables(_) => {}
                }
            }
            rowids.sort_unstable();
            let runs = rowids.chunk_by(|rowid, next| rowid.abs_diff(*next) <= 1);
            runs.map(|run| run[0]..=run[run.len() - 1]).collect()
        };
        if self.has_unknown_rows(table_id) {
            return vec![vec![ALL_ROWIDS]];
        }
        let mut lists = Vec::from_iter(self.first_calls.iter().map(list_ranges));
        lists.dedup();
        lists
    }

    fn find_later_rows(&self, call: &FirstCall) -> LaterRows {
        let mut later_rows = LaterRows::default();
        let read_table_ids = self.later_reads.list_read_tables();
        later_rows.unknown_table_ids.extend(read_table_ids.filter(|&id| self.has_unknown_rows(id)));
        for writes in self.list_later_writes(call, Lsn::default()) {
            match writes {
                WrittenRows::Rows { rows, inserted_count } => {
                    for (index, row) in rows.iter().rev().enumerate() {
                        let is_new = index < *inserted_count;
                        *later_rows.rows.entry(*row).or_default() |= is_new;
                        *later_rows.tables.entry(row.table_id).or_default() |= is_new;
                    }
                }
                WrittenRows::Tables(ids) => later_rows.unknown_table_ids.extend(ids),
            }
        }
        later_rows
    }

    fn get_issued_values(&self, call: &FirstCall) -> IssuedValues {
        let first = call.value.unwrap_or(call.position);
        let last = match call.source {
            ValueSource::Clock => Some(self.snapshot_time.0.max(first)),
            source => self.database.ordered_commits.borrow().last_values.get(&source).copied(),
        };
        IssuedValues { source: call.source, first, last: last.unwrap_or(first) }
    }

    /// Returns whether the value of `call` may have decided `test`, if the row is a later one.
    fn may_decide_test(&self, call: &FirstCall, test: &TestedRow) -> bool {
        let updated = self.later_reads.get_updated_columns(test.row.table_id, call.source);
        let issued_values = self.get_issued_values(call);
        (test.may_exceed_new_value
            && updated.intersects(test.column)
            && test.known_bound.is_none_or(|bound| issued_values.may_derive_bound(bound)))
            || issued_values.may_contain_operands(test)
    }

    pub fn add_tested_row(&mut self, test: &TestedRow) {
        if self.first_calls.iter().any(|call| self.may_decide_test(call, test)) {
            self.tested_rows.insert(*test);
        }
    }

    /// Precedes the commit, also without writes, because the test may have prevented them.
    pub fn check_tested_rows(&self) -> SqlResult<()> {
        let has_conflict = |call| {
            let later_rows = self.find_later_rows(call);
            self.tested_rows.iter().any(|test| {
                later_rows.find_row(test.row.table_id, Some(test.row.rowid)).is_some()
                    && self.may_decide_test(call, test)
            })
        };
        if !self.tested_rows.is_empty() && self.list_used_calls().any(has_conflict) {
            return Err(create_serialization_error().with_detail(
                "This transaction may have compared its sequence value, time or id with the later \
                 one of a transaction that has committed first.",
            ));
        }
        Ok(())
    }

    /// Precedes the commit, after the last run on the version that the commit will follow.
    pub fn check_row_order(&self, state: &CommitState) -> SqlResult<()> {
        self.list_used_calls().try_for_each(|call| {
            self.later_reads.check_source(call.source, &self.find_later_rows(call), state)
        })
    }

    /// Tells the transactions on older snapshots about the commit at `lsn`.
    pub fn publish_commit(&mut self, lsn: Lsn, list_rows: impl FnOnce() -> WrittenRows) {
        self.unregister();
        let history = &mut *self.database.ordered_commits.borrow_mut();
        if history.has_snapshots() {
            // It may have copied the values of a later commit, which its own calls do not bound.
            if self.later_reads.has_search_reads() {
                self.last_calls.clear();
            }
            let commit = OrderedCommit {
                lsn,
                position: history.allocate_position(),
                time: read_clock(),
                last_calls: std::mem::take(&mut self.last_calls),
                rows: list_rows(),
                write_positions: std::mem::take(&mut self.write_positions),
                read_table_ids: self.later_reads.list_read_tables().collect(),
            };
            history.add_commit(commit);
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
