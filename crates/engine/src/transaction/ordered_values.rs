//! Freezes a serializable transaction at its first sequence value, time or id.
//!
//! The transaction still moves to newer snapshots, because it commits on the newest one. The commits
//! after the freeze are its *later commits*, on which it must not [depend](super::later_reads).

use std::cell::RefCell;
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::TableWrite;
use celldb_sql::catalog::Oid;
use celldb_sql_types::{TimeContext, TimeZone, Timestamp};
use smallvec::SmallVec;

use super::claims::Claims;
use super::later_reads::LaterReads;
use super::read_clock;
use crate::database::DatabaseState;
use crate::ordered_commits::{MAX_HISTORY_BYTES, OrderedCommit, WrittenRows};

/// The position of a write until the end of its statement.
const PENDING_POSITION: i64 = i64::MAX;

/// What the values of the kept runs have fixed.
#[derive(Clone, Copy, Default)]
pub(super) struct Freeze {
    /// The last commit that precedes all of these values.
    lsn: Option<Lsn>,
    /// The value of `now()`.
    time: Option<Timestamp>,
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
    pub freeze: Freeze,
    /// Any commit after this LSN may be a later one that `later_reads` lacks.
    overflow_lsn: Option<Lsn>,
    /// For each table, the end of the last statement that has written it or locked a row for a write.
    write_positions: SmallVec<[(Oid, i64); 4]>,
    pub later_reads: LaterReads,
    pub has_unlocked_scan: bool,
    /// Whether any run has obtained a value, or has read the position of a sequence.
    pub has_ordered_input: bool,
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
            freeze: Freeze::default(),
            overflow_lsn: None,
            write_positions: SmallVec::new(),
            later_reads: LaterReads::default(),
            has_unlocked_scan: false,
            has_ordered_input: false,
            claims: Claims::default(),
        }))
    }

    pub fn get_size(&self) -> usize {
        self.later_reads.get_size() + self.claims.get_size()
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
        let frozen_lsn = self.freeze.lsn.filter(|&frozen_lsn| frozen_lsn < lsn);
        if frozen_lsn.is_none() && self.claims.is_empty() {
            return;
        }
        let history = self.database.ordered_commits.borrow();
        let Some(commits) = history.list_commits(self.snapshot_lsn) else {
            self.claims.stop_skipping();
            self.overflow_lsn =
                self.overflow_lsn.or(frozen_lsn.map(|lsn| lsn.max(self.snapshot_lsn)));
            return;
        };
        for commit in commits.take_while(|commit| commit.lsn <= lsn) {
            self.claims.add_commit(commit);
            if self.overflow_lsn.is_none() && frozen_lsn.is_some_and(|lsn| lsn < commit.lsn) {
                self.later_reads.add_commit(commit);
            }
        }
        if self.later_reads.get_size() > MAX_HISTORY_BYTES {
            self.overflow_lsn.get_or_insert(lsn);
        }
    }

    /// Returns the value that `now()` has, or would get at its first call.
    pub fn get_transaction_time(&self) -> Timestamp {
        self.freeze.time.unwrap_or(if self.is_serializable {
            self.snapshot_time
        } else {
            self.begin_time
        })
    }

    /// Returns `time`, unless the snapshot has got other commits since then.
    pub fn move_to_snapshot(&self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.max(self.snapshot_time.0))
    }

    /// Follows each call that returns a time. Returns `now()`, which is the time of the snapshot.
    pub fn freeze_time(&mut self) -> Timestamp {
        self.freeze_at(self.snapshot_lsn);
        *self.freeze.time.insert(self.get_transaction_time())
    }

    /// Follows a call of `nextval`, or the first of `txid_current`.
    pub fn freeze_at_head(&mut self) {
        self.freeze_at(self.database.store.get_head().lsn);
    }

    fn freeze_at(&mut self, lsn: Lsn) {
        self.has_ordered_input = true;
        self.freeze.lsn = Some(self.freeze.lsn.map_or(lsn, |frozen_lsn| frozen_lsn.min(lsn)));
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

    pub fn add_write(&mut self, write: &TableWrite, is_original: bool) {
        if is_original {
            self.reset_write_position(write.table_id);
        }
        self.later_reads.add_write(write);
    }

    /// Returns whether later commits that are not in `later_reads` may have written the table.
    pub fn has_unknown_rows(&self, table_id: Oid) -> bool {
        self.overflow_lsn.is_some_and(|lsn| {
            lsn < self.snapshot_lsn
                && self.database.recent_commits.borrow().has_changed_table(table_id, lsn)
        })
    }

    /// Tells the transactions on older snapshots about the commit at `lsn`.
    pub fn publish_commit(&mut self, lsn: Lsn, list_rows: impl FnOnce() -> WrittenRows) {
        self.unregister();
        let history = &mut *self.database.ordered_commits.borrow_mut();
        if history.has_snapshots() {
            let commit = OrderedCommit {
                lsn,
                position: history.allocate_position(),
                writes: std::mem::take(&mut self.later_reads.writes),
                rows: list_rows(),
                write_positions: std::mem::take(&mut self.write_positions),
                read_table_ids: std::mem::take(&mut self.later_reads.read_table_ids),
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
        values.freeze_time()
    }
}
