//! Locks a row, and compares its newest version with the one that the command has seen.

use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, sql_error};

use super::Transaction;
use crate::command::CommandId;
use crate::locks::{Lock, LockTarget, Mode};
use crate::read_set::{NewerRow, Read, ReadVersions};
use crate::write_set::{SharedTableWrites, Write, WriteNumber};
use crate::{
    ColumnSet, Command, LockMode, LockOutcome, LockedRow, Row, RowId, RowLockRequest, RowStore,
    TableId, TableSchema, Version, WaitPolicy,
};

pub(super) struct NewestRow {
    /// `None` if the row has been deleted.
    pub values: Option<Row>,
    /// How other transactions have changed the row since the command's snapshot.
    pub change: Option<NewerRow>,
    /// The newest commit that `values` can reflect.
    pub version: Version,
}

pub(super) fn create_row_lock(table_id: TableId, row_id: RowId, mode: LockMode) -> Lock {
    Lock { target: LockTarget::Row(table_id, row_id), mode: Mode::Row(mode) }
}

impl Transaction {
    /// Passes the last write to a row that is still in the write set to `visit`.
    pub(super) fn visit_last_write<T>(
        &self,
        table_id: TableId,
        row_id: RowId,
        visit: impl FnOnce(&Write) -> T,
    ) -> Option<T> {
        let writes = self.writes.borrow().find_table(table_id)?;
        writes.borrow().find_write(row_id, WriteNumber::MAX).map(visit)
    }

    /// Returns the first command that has written a row since `command` began.
    pub(super) fn find_later_writer(
        &self,
        command: &Command,
        table_id: TableId,
        row_id: RowId,
    ) -> Option<CommandId> {
        let find_flushed_writer = || {
            let flushed_writers = self.pinning.flushed_writers.borrow();
            let writer_id = *flushed_writers.as_ref()?.get(&table_id)?.get(&row_id)?;
            (writer_id >= command.0.id).then_some(writer_id)
        };
        let find_buffered_writer = || {
            let writes = self.writes.borrow().find_table(table_id)?;
            let writes = writes.borrow();
            let later_writes = writes
                .list_row_writes(row_id)
                .take_while(|write| write.number >= command.0.end_number);
            later_writes.last().map(|write| write.command_id)
        };
        (find_flushed_writer().or_else(find_buffered_writer))
            .or_else(|| self.increments.find_later_command(command.0.id, table_id, row_id))
    }

    /// Returns the present id of a row that `command` has found. If that differs, the statement
    /// restarts instead if it can.
    fn follow_row(&self, command: &Command, table_id: TableId, row_id: RowId) -> SqlResult<RowId> {
        if self.is_serializable() {
            return Ok(row_id);
        }
        let version = command.0.select_snapshot(table_id).get_version();
        let new_id = self.manager.history.borrow().row_moves.follow_row(table_id, row_id, version);
        let is_own_row = |writes: SharedTableWrites| {
            writes.borrow().find_write(row_id, command.0.end_number).is_some()
        };
        if new_id == Some(row_id) || command.0.writes.find_table(table_id).is_some_and(is_own_row) {
            return Ok(row_id);
        }
        self.restart_on_newer_snapshot()?;
        self.storage.record_dependency(self.storage.get_head_version());
        new_id.ok_or_else(|| self.create_conflict_error())
    }

    pub(super) fn lock_existing_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        found_id: RowId,
        request: RowLockRequest,
        context: &dyn Context,
    ) -> SqlResult<LockOutcome> {
        self.apply_shared_increments(context)?;
        let mut row_id = self.follow_row(command, table.id, found_id)?;
        loop {
            let outcome = self.lock_row_id(command, table, row_id, request.clone(), context)?;
            let locked_id = row_id;
            row_id = self.follow_row(command, table.id, found_id)?;
            match outcome {
                _ if row_id != locked_id => {}
                LockOutcome::Locked(row) if row_id != found_id => {
                    return Ok(LockOutcome::Changed(row));
                }
                outcome => return Ok(outcome),
            }
        }
    }

    fn lock_row_id(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        request: RowLockRequest,
        context: &dyn Context,
    ) -> SqlResult<LockOutcome> {
        if let Some(writer_id) = self.find_later_writer(command, table.id, row_id) {
            return Ok(LockOutcome::AlreadyModified { is_same_command: writer_id == command.0.id });
        }
        let lock = create_row_lock(table.id, row_id, request.mode);
        let should_wait = request.wait_policy == WaitPolicy::Wait;
        if !self.is_pinned(table.id) {
            self.prepare_row_lock(lock, should_wait);
        }
        let result = self.hold_row_lock(table.id, lock, should_wait);
        if !result.inspect_err(|error| self.record_failed_wait(table.id, row_id, error))? {
            if request.wait_policy == WaitPolicy::NoWait {
                return Err(sql_error!(LOCK_NOT_AVAILABLE, "could not obtain lock on row"));
            }
            if let Some(claim) = self.reads.borrow().find_claim(command.0.id, table.id) {
                claim.skipped_rows.borrow_mut().insert(row_id);
            }
            return Ok(LockOutcome::Skipped);
        }
        let mut used_columns = request.used_columns;
        let visible_columns = match request.mode {
            LockMode::KeyShare => table.get_unique_columns().union(&used_columns),
            _ => ColumnSet::ALL,
        };
        let newest = self.read_newest_row(command, table, row_id, &visible_columns, context)?;
        if request.mode == LockMode::KeyShare && newest.has_changed(&used_columns) {
            if self.is_serializable() {
                self.restart_on_newer_snapshot()?;
            }
            // As in PostgreSQL, the statement returns the version that it has seen, if the keys remain.
            used_columns = table.get_unique_columns();
        }
        let has_conflict = newest.has_changed(&used_columns);
        // `FOR KEY SHARE` does not keep the other columns from changing again.
        if newest.change.is_some() && request.mode != LockMode::KeyShare {
            self.restart_on_newer_snapshot()?;
            if self.records_reads() {
                self.record_outdated_lock(table.id);
            }
        }
        // An earlier statement may have read the changed columns.
        if has_conflict || (newest.change.is_some() && self.snapshot.has_conflict.get()) {
            if should_wait && self.is_serializable() {
                self.host.record_changed_row(lock);
                self.record_conflicting_row(table.id, row_id);
            }
            self.admit_newer_version()?;
        }
        self.record_row_read(command, table, row_id, used_columns, newest.version);
        self.limit_table_size(table, context)?;
        Ok(match newest.values.map(|values| LockedRow { row_id, values }) {
            Some(row) if has_conflict => LockOutcome::Changed(row),
            Some(row) => LockOutcome::Locked(row),
            None => LockOutcome::Skipped,
        })
    }

    /// Reads the newest version of a locked row, of which only `visible_columns` may reach the client.
    pub(super) fn read_newest_row(
        &self,
        command: &Command,
        table: &TableSchema,
        row_id: RowId,
        visible_columns: &ColumnSet,
        context: &dyn Context,
    ) -> SqlResult<NewestRow> {
        let snapshot = command.0.select_snapshot(table.id);
        let known_change = self.reads.borrow().find_newer_row(table.id, row_id);
        let known_change =
            known_change.filter(|change| change.version > command.0.snapshot_version);
        let own_row = self.visit_last_write(table.id, row_id, |write| write.new_row.clone());
        if let Some(values) = own_row {
            let version = known_change
                .as_ref()
                .map_or(0, |change| change.version)
                .max(snapshot.get_version());
            return Ok(NewestRow { values, change: known_change, version });
        }
        let newest_state = self.open_newest_state(table.id)?;
        let (values, version) =
            (newest_state.read_row(table, row_id, context)?, newest_state.get_version());
        self.dependencies.record_row(table, row_id, visible_columns, version);
        // A row that the command has seen in the write set is now in the draft.
        let is_flushed = |writes: SharedTableWrites| {
            writes.borrow().find_write(row_id, command.0.end_number).is_some()
        };
        if self.get_table_versions(table.id).any_row <= snapshot.get_version()
            || command.0.writes.find_table(table.id).is_some_and(is_flushed)
        {
            return Ok(NewestRow { values, change: known_change, version });
        }
        // Validation also counts changes that cancel out, which a comparison would miss.
        let known_columns = self.manager.history.borrow().find_changed_columns(
            table.id,
            row_id,
            snapshot.get_version(),
        );
        let columns = match known_columns {
            Some(columns) => columns,
            None => match (snapshot.read_row(table, row_id, context)?, &values) {
                (Some(old_row), Some(new_row)) => ColumnSet::from_difference(&old_row, new_row),
                _ => ColumnSet::ALL,
            },
        };
        let change = (!columns.is_empty()).then_some(NewerRow { version, columns });
        if let Some(change) = change.as_ref().filter(|_| self.records_reads()) {
            self.reads.borrow_mut().add_newer_row(table.id, row_id, change);
        }
        Ok(NewestRow { values, change, version })
    }

    pub(super) fn record_row_read(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        row_id: RowId,
        columns: ColumnSet,
        observed: Version,
    ) {
        if self.records_reads() {
            let versions = ReadVersions::new(command.0.snapshot_version, observed);
            self.reads.borrow_mut().add_read(table, Read::from_row(row_id, columns, versions));
        }
    }
}

impl NewestRow {
    /// Returns whether another transaction has deleted the row, or changed one of `columns`.
    pub fn has_changed(&self, columns: &ColumnSet) -> bool {
        self.change.as_ref().is_some_and(|change| {
            change.columns == ColumnSet::ALL || change.columns.intersects(columns)
        })
    }
}
