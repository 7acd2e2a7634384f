//! Records the rows that a transaction locks and the one on which it fails, from which the engine
//! predicts the [reservations](crate::locks::LockTable::reserve_rows) of later transactions.

use std::cell::{Cell, RefCell};

use celldb_sql_types::{SqlError, SqlState};

use super::Transaction;
use crate::locks::{Lock, LockTarget, Mode};
use crate::{LockMode, RowId, TableId};

const MAX_RECORDED_ROW_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowUse {
    pub table_id: TableId,
    pub row_id: RowId,
    /// Whether the lock is for an increment, with which no change of the row conflicts.
    pub is_increment: bool,
}

#[derive(Default)]
pub(super) struct ContentionState {
    /// `None` unless the recording has begun.
    row_uses: RefCell<Option<Vec<RowUse>>>,
    pub has_failed: Cell<bool>,
}

impl Transaction {
    /// Records the first requests for row locks from now on. Returns how many have been recorded.
    pub fn record_row_uses(&self) -> usize {
        self.contention.row_uses.borrow_mut().get_or_insert_default().len()
    }

    pub fn take_row_uses(&self) -> Vec<RowUse> {
        self.contention.row_uses.take().unwrap_or_default()
    }

    /// Returns whether the transaction has had a serialization failure, or a deadlock on a row.
    pub fn has_lost_conflict(&self) -> bool {
        self.contention.has_failed.get()
    }

    /// Returns the last row whose update has conflicted with a look-up or a lock.
    pub fn find_conflicting_row(&self) -> Option<(TableId, RowId)> {
        self.reads.borrow().conflicting_row
    }

    pub(super) fn record_conflicting_row(&self, table_id: TableId, row_id: RowId) {
        self.reads.borrow_mut().conflicting_row = Some((table_id, row_id));
    }

    /// A deadlock also makes the client retry. `FOR UPDATE` after an insert that refers to the row
    /// deadlocks with each transaction that does the same.
    pub(super) fn record_failed_wait(&self, table_id: TableId, row_id: RowId, error: &SqlError) {
        if error.state == SqlState::DEADLOCK_DETECTED {
            self.contention.has_failed.set(true);
            self.record_conflicting_row(table_id, row_id);
        }
    }

    /// Omits `FOR SHARE` and `FOR KEY SHARE`, whose holders a reservation would serialize.
    pub(super) fn record_row_use(&self, lock: Lock, is_increment: bool) {
        if let Some(row_uses) = &mut *self.contention.row_uses.borrow_mut()
            && let LockTarget::Row(table_id, row_id) = lock.target
            && !matches!(lock.mode, Mode::Row(LockMode::KeyShare | LockMode::Share))
            && row_uses.len() < MAX_RECORDED_ROW_COUNT
        {
            row_uses.push(RowUse { table_id, row_id, is_increment });
        }
    }

    /// Precedes the request for the row lock `lock` by a statement that reads the row.
    pub(super) fn prepare_row_lock(&self, lock: Lock, should_wait: bool) {
        if should_wait {
            self.record_row_use(lock, false);
        }
        if !self.manager.locks.is_behind_reservation(&self.locks.owner, lock) {
            return;
        }
        // A statement that cannot restart would fail after the whole queue, and keep its other locks
        // until then.
        if !should_wait || (self.is_serializable() && !self.can_restart_on_newer_snapshot()) {
            self.locks.overtake_reservations(lock, should_wait);
        }
    }
}
