//! Updates that change a row without reading it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, Value};
use smallvec::SmallVec;

use super::Transaction;
use super::capture::ReservedChange;
use super::row_locks::create_row_lock;
use crate::command::CommandId;
use crate::locks::{Acquisition, Lock};
use crate::read_set::{NewerRow, Read, ReadSet, ReadVersions};
use crate::{
    ColumnSet, Command, CommandKind, Increment, LockMode, Row, RowChange, RowFilter, RowId,
    RowStore, TableId, TableSchema, Version,
};

/// Bounds the work that each attempt to commit repeats.
const MAX_PENDING_COUNT: usize = 256;

#[derive(Default)]
pub(super) struct SharedIncrements {
    /// In the order of their commands.
    list: RefCell<Vec<SharedIncrement>>,
    /// The number of leading ones that have become ordinary writes.
    applied_count: Cell<usize>,
    /// For each table, the columns on which the success of the applied increments has depended.
    used_columns: RefCell<SmallVec<[(TableId, ColumnSet); 2]>>,
}

/// Matches the versions of a row on which a sequence of increments fails.
struct FailureFilter(Vec<Rc<dyn Increment>>);

impl RowFilter for FailureFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        let mut row = row.to_vec();
        Ok(self.0.iter().any(|increment| increment.apply_to_row(&mut row, context).is_err()))
    }
}

struct SharedIncrement {
    command_id: CommandId,
    table: Arc<TableSchema>,
    row_id: RowId,
    /// The version in which the command has found the key.
    found_row: Row,
    found_version: Version,
    increment: Rc<dyn Increment>,
    change: Option<ReservedChange>,
}

impl SharedIncrement {
    fn create_lock(&self, mode: LockMode) -> Lock {
        create_row_lock(self.table.id, self.row_id, mode)
    }
}

impl SharedIncrements {
    /// Returns the numbers of all increments and of the applied ones.
    pub fn get_counts(&self) -> (usize, usize) {
        (self.list.borrow().len(), self.applied_count.get())
    }

    pub fn restore_counts(&self, (total_count, applied_count): (usize, usize)) {
        self.list.borrow_mut().truncate(total_count);
        self.applied_count.set(applied_count);
    }

    /// Returns the first command after `command_id` whose increment of a row is pending.
    pub fn find_later_command(
        &self,
        command_id: CommandId,
        table_id: TableId,
        row_id: RowId,
    ) -> Option<CommandId> {
        let list = self.list.borrow();
        let pending = list[self.applied_count.get()..].iter();
        pending
            .filter(|shared| (shared.table.id, shared.row_id) == (table_id, row_id))
            .map(|shared| shared.command_id)
            .find(|&id| id > command_id)
    }

    /// Returns whether a pending increment belongs to a published table.
    pub fn has_reserved_change(&self) -> bool {
        self.list.borrow()[self.applied_count.get()..].iter().any(|shared| shared.change.is_some())
    }

    pub fn has_pending(&self) -> bool {
        self.applied_count.get() < self.list.borrow().len()
    }

    fn add_used_columns(&self, table_id: TableId, increment: &dyn Increment) {
        let tables = &mut *self.used_columns.borrow_mut();
        match tables.iter_mut().find(|(id, _)| *id == table_id) {
            Some((_, columns)) => columns.insert_all(&increment.get_used_columns()),
            None => tables.push((table_id, increment.get_used_columns())),
        }
    }

    /// Returns the columns of `table_id` that the applied increments have used without a read.
    pub fn get_used_columns(&self, table_id: TableId) -> ColumnSet {
        let tables = self.used_columns.borrow();
        tables
            .iter()
            .find(|(id, _)| *id == table_id)
            .map_or(ColumnSet::EMPTY, |entry| entry.1.clone())
    }

    /// Precedes a rollback of the pending increments from `first_index` on, and records that each has
    /// succeeded. A later change of its row conflicts only if the increment would then fail.
    pub fn convert_to_reads(
        &self,
        first_index: usize,
        versions: ReadVersions,
        reads: &mut ReadSet,
    ) {
        let list = self.list.borrow();
        for index in first_index.max(self.applied_count.get())..list.len() {
            let SharedIncrement { table, row_id, increment, .. } = &list[index];
            let has_same_row =
                |other: &&SharedIncrement| (other.table.id, other.row_id) == (table.id, *row_id);
            let row_increments = list[self.applied_count.get()..=index].iter().filter(has_same_row);
            let filter =
                FailureFilter(row_increments.map(|other| other.increment.clone()).collect());
            let read = Read::from_row(*row_id, increment.get_used_columns(), versions);
            reads.probed_table_ids.insert(table.id);
            reads.add_read(table, Read { filter: Some(Rc::new(filter)), ..read });
        }
    }
}

fn compute_row(increment: &dyn Increment, row: &Row, context: &dyn Context) -> SqlResult<Row> {
    let mut new_row = row.clone();
    increment.apply_to_row(Arc::make_mut(&mut new_row), context)?;
    Ok(new_row)
}

impl Transaction {
    pub(super) fn add_increment(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        increment: Rc<dyn Increment>,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let (total_count, applied_count) = self.increments.get_counts();
        let may_share = command.0.kind == CommandKind::SharedIncrement;
        let is_written = self.visit_last_write(table.id, row_id, |_| ()).is_some();
        let is_shared = may_share
            && !is_written
            && !table.is_temporary
            && !self.is_pinned(table.id)
            && total_count - applied_count < MAX_PENDING_COUNT;
        // A written row has no pending increment, and needs no further lock.
        if !(is_shared || (may_share && is_written)) {
            self.apply_shared_increments(context)?;
        }
        let mode = if is_shared { LockMode::Increment } else { LockMode::NoKeyUpdate };
        let lock = create_row_lock(table.id, row_id, mode);
        self.record_row_use(lock, true);
        self.hold_row_lock(table.id, lock, true)?;
        let visible_columns = if is_shared { increment.get_key_columns() } else { ColumnSet::ALL };
        let newest = self.read_newest_row(command, table, row_id, &visible_columns, context)?;
        let has_lost_key = newest.has_changed(&increment.get_key_columns());
        let Some(row) = newest.values.filter(|_| !has_lost_key) else {
            return self.admit_newer_version().map(|()| false);
        };
        let new_row = compute_row(&*increment, &row, context).or_else(|error| {
            if newest.change.is_some() && self.is_serializable() {
                self.restart_on_newer_snapshot()?;
            }
            self.dependencies.record_row(table, row_id, &ColumnSet::ALL, newest.version);
            self.record_row_read(command, table, row_id, ColumnSet::ALL, newest.version);
            Err(error)
        })?;
        let command_id = command.0.id;
        if is_shared {
            // Even the tag of a shared increment reveals that its arithmetic has not failed.
            if !self.succeeds_without_pending_commits(table, row_id, &*increment, context) {
                self.dependencies.record_row(
                    table,
                    row_id,
                    &increment.get_used_columns(),
                    newest.version,
                );
            }
            let (table, change) = (table.clone(), self.capture.reserve_change(table));
            let shared = SharedIncrement {
                command_id,
                table,
                row_id,
                found_row: row,
                found_version: newest.version,
                increment,
                change,
            };
            self.increments.list.borrow_mut().push(shared);
            return Ok(true);
        }
        if newest.change.is_some() && self.records_reads() {
            self.record_outdated_lock(table.id);
        }
        self.increments.add_used_columns(table.id, &*increment);
        self.adopt_schema(table, context)?;
        self.capture_row(None, table, [Some(&row), Some(&new_row)]);
        let change = RowChange { row_id, old_row: Some(row), new_row: Some(new_row) };
        self.add_write(command_id, table, change, context)?;
        self.limit_table_size(table, context).map(|()| true)
    }

    /// Returns whether `increment` succeeds on each earlier version of its row that a takeover could
    /// leave as the newest.
    fn succeeds_without_pending_commits(
        &self,
        table: &TableSchema,
        row_id: RowId,
        increment: &dyn Increment,
        context: &dyn Context,
    ) -> bool {
        let succeeds = |row: &Row| {
            row.len() == table.columns.len() && compute_row(increment, row, context).is_ok()
        };
        let rows = self.dependencies.list_replaced_rows(table.id, row_id);
        rows.is_some_and(|rows| rows.iter().all(succeeds))
    }

    /// Locks the rows of the pending increments exclusively, and makes the increments ordinary writes.
    #[inline]
    pub(super) fn apply_shared_increments(&self, context: &dyn Context) -> SqlResult<()> {
        if !self.increments.has_pending() {
            return Ok(());
        }
        self.lock_incremented_rows(LockMode::NoKeyUpdate)?;
        let first_index = self.increments.applied_count.get();
        self.write_pending_increments(context)?;
        if self.records_reads() {
            let list = self.increments.list.borrow();
            for shared in &list[first_index..] {
                self.increments.add_used_columns(shared.table.id, &*shared.increment);
                self.record_later_change(shared)?;
            }
        }
        Ok(())
    }

    /// Records how other transactions have changed a row while its increment was pending.
    fn record_later_change(&self, shared: &SharedIncrement) -> SqlResult<()> {
        let SharedIncrement { table, row_id, found_row, .. } = shared;
        let stored_row = self.visit_last_write(table.id, *row_id, |write| write.stored_row.clone());
        if let Some(stored_row) = stored_row.flatten() {
            let mut columns = ColumnSet::from_difference(found_row, &stored_row);
            // The snapshot may have advanced past `found_row`, to a version that differs from both.
            let version = self.get_committed_state()?.snapshot.get_version();
            if self.get_table_versions(table.id).any_row > version {
                let history = self.manager.history.borrow();
                let known_columns = history.find_changed_columns(table.id, *row_id, version);
                columns.insert_all(&known_columns.unwrap_or_default());
            }
            if !columns.is_empty() {
                let change = NewerRow { version: self.storage.get_head_version(), columns };
                self.reads.borrow_mut().add_newer_row(table.id, *row_id, &change);
            }
            if self.reads.borrow().find_newer_row(table.id, *row_id).is_some() {
                self.record_outdated_lock(table.id);
            }
        }
        Ok(())
    }

    /// Requests `mode` for each pending increment, in order. Before a wait it releases the shared locks
    /// of the later ones, so that it does not wait against the order of its statements.
    pub(super) fn lock_incremented_rows(&self, mode: LockMode) -> SqlResult<()> {
        let list = self.increments.list.borrow();
        let pending = &list[self.increments.applied_count.get()..];
        let request_lock = |lock, should_wait| match mode {
            // The transaction has listed this lock since its first grant.
            LockMode::Increment => {
                Ok(self.locks.request_lock(lock, should_wait)? != Acquisition::Blocked)
            }
            _ => self.locks.hold_lock(lock, should_wait),
        };
        for (index, shared) in pending.iter().enumerate() {
            if request_lock(shared.create_lock(mode), false)? {
                continue;
            }
            let mut locks = pending.iter().map(|shared| shared.create_lock(LockMode::Increment));
            let earlier_locks = Vec::from_iter(locks.by_ref().take(index + 1));
            let later_locks = locks.filter(|lock| !earlier_locks.contains(lock));
            later_locks.for_each(|lock| self.locks.release_lock(lock));
            request_lock(shared.create_lock(mode), true)?;
        }
        Ok(())
    }

    /// Returns `false` if another transaction has revoked the lock of one of the last `count` increments.
    pub(super) fn holds_increment_locks(&self, count: usize) -> bool {
        let list = self.increments.list.borrow();
        let is_held =
            |shared: &SharedIncrement| self.locks.is_held(shared.create_lock(LockMode::Increment));
        list.iter().rev().take(count).all(is_held)
    }

    /// Applies the pending increments to the newest versions of their rows.
    pub(super) fn write_pending_increments(&self, context: &dyn Context) -> SqlResult<()> {
        let list = self.increments.list.borrow();
        for shared in &list[self.increments.applied_count.get()..] {
            let SharedIncrement { command_id, ref table, row_id, .. } = *shared;
            let row = match self.visit_last_write(table.id, row_id, |write| write.new_row.clone()) {
                Some(row) => row,
                None => {
                    let state = self.open_newest_state(table.id)?;
                    self.dependencies.record_row(
                        table,
                        row_id,
                        &ColumnSet::ALL,
                        state.get_version(),
                    );
                    state.read_row(table, row_id, context)?
                }
            };
            // A transaction that has revoked the lock may have deleted the row or changed its key.
            let key_columns = shared.increment.get_key_columns();
            let has_key = |row: &Row| {
                !ColumnSet::from_difference(&shared.found_row, row).intersects(&key_columns)
            };
            let is_replaced = (self.manager.history.borrow().row_moves).has_removed_row(
                table.id,
                row_id,
                shared.found_version,
            );
            let row = row
                .filter(|row| has_key(row) && !is_replaced)
                .ok_or_else(|| self.create_conflict_error())?;
            let new_row = compute_row(&*shared.increment, &row, context).or_else(|error| {
                if self.records_reads() {
                    let validated = self.get_committed_state()?.snapshot.get_version();
                    let observed = self.storage.get_head_version();
                    let read = Read::from_row(
                        row_id,
                        ColumnSet::ALL,
                        ReadVersions::new(validated, observed),
                    );
                    self.reads.borrow_mut().add_read(table, read);
                }
                Err(error)
            })?;
            shared.change.iter().for_each(|change| change.set_rows(&row, &new_row));
            let change = RowChange { row_id, old_row: Some(row), new_row: Some(new_row) };
            self.add_write(command_id, table, change, context)?;
            self.increments.applied_count.update(|count| count + 1);
        }
        Ok(())
    }
}
