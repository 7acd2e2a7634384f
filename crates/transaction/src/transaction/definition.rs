//! The locks and the draft of DDL.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use celldb_sql_types::{Context, SqlResult};
use rustc_hash::FxHashMap;

use super::Transaction;
use crate::history::History;
use crate::locks::{Lock, LockTarget, Mode};
use crate::{
    Draft, RowStore, SchemaChange, SharedAccess, TableId, TableLock, TableLockMode, Version,
};

/// How long DDL keeps its tables locked while it waits for the maintenance lock. Without any wait,
/// several statements could pass both locks to each other for ever.
const MAINTENANCE_HANDOVER_TIMEOUT: Duration = Duration::from_millis(10);

/// How long the commit of changed code stops new writers, and waits for the open ones. One of those may
/// be waiting for this very commit, as the connection is on which a migration tool records it.
const OPEN_WRITER_TIMEOUT: Duration = Duration::from_millis(500);

const SHARED_DATABASE: Lock = Lock { target: LockTarget::Database, mode: Mode::SHARED };
const EXCLUSIVE_DATABASE: Lock = Lock { target: LockTarget::Database, mode: Mode::EXCLUSIVE };

/// A rollback to a savepoint clears none of this, which can only add conflicts.
#[derive(Default)]
pub(super) struct DefinitionState {
    /// Whether the running statement has called `begin_definition`.
    is_running: Cell<bool>,
    has_changed_catalog: Cell<bool>,
    pub has_changed_permanent_object: Cell<bool>,
    has_changed_global_object: Cell<bool>,
    /// Whether no other writer may be open at the commit.
    excludes_writers: Cell<bool>,
    /// See [`Transaction::declare_table_copy`].
    pub is_table_copy: Cell<bool>,
    /// The tables whose trees have changed, and whether that has removed their rows.
    changed_tables: RefCell<FxHashMap<TableId, bool>>,
}

impl Transaction {
    /// Calls `change` for a write to the draft that is not a row of a table, such as the catalog.
    /// It must follow [`begin_definition`](RowStore::begin_definition).
    pub fn change_draft<T>(
        &self,
        change: impl FnOnce(&mut dyn Draft) -> SqlResult<T>,
    ) -> SqlResult<T> {
        let _access = SharedAccess::begin();
        self.modify_draft(change)
    }

    /// Declares that the transaction's only statement is `CREATE TABLE AS`. Nobody can read the new table
    /// before the commit, so the transaction serializes at its snapshot, unless it writes another one.
    pub fn declare_table_copy(&self) {
        self.definition.is_table_copy.set(true);
    }

    pub(super) fn should_protect_reads(&self) -> bool {
        self.records_reads() && !self.definition.is_table_copy.get()
    }

    /// Excludes all other writers, so that a retry of this transaction cannot conflict again. Returns
    /// `false` if the open ones have not ended within `timeout`.
    pub fn exclude_writers(&self, timeout: Option<Duration>) -> SqlResult<bool> {
        match timeout {
            Some(timeout) => self.locks.try_hold_lasting_lock(EXCLUSIVE_DATABASE, timeout),
            None => self.locks.hold_lasting_lock(EXCLUSIVE_DATABASE).map(|()| true),
        }
    }

    /// Undoes [`exclude_writers`](Self::exclude_writers), unless DDL needs the lock.
    pub fn admit_writers(&self) {
        if !self.definition.excludes_writers.get() {
            self.locks.release_lasting_lock(EXCLUSIVE_DATABASE);
        }
    }

    pub(super) fn start_definition(
        &self,
        table_locks: &[TableLock],
        is_temporary: bool,
    ) -> SqlResult<()> {
        self.lock_for_definition(table_locks)?;
        self.snapshot.follows_catalog.set(true);
        self.definition.is_running.set(true);
        self.definition.has_changed_catalog.set(true);
        if !is_temporary {
            self.definition.has_changed_permanent_object.set(true);
            self.pinning.protects_reads.set(self.should_protect_reads());
        }
        self.check_catalog(self.manager.history.borrow().definition_version)
    }

    pub(super) fn has_changed_catalog(&self) -> bool {
        self.definition.has_changed_catalog.get()
    }

    pub(super) fn finish_definition(&self) {
        self.definition.is_running.set(false);
    }

    /// Takes `table_locks` and the maintenance lock. The holders of the former may need the latter, so
    /// it waits for them without that lock, and after one failure with an optional one.
    fn lock_for_definition(&self, table_locks: &[TableLock]) -> SqlResult<()> {
        let lock_tables = || {
            self.begin_writing()?;
            let lock_table = |&lock| self.locks.hold_lock(Lock::on_table(lock), true).map(drop);
            table_locks.iter().try_for_each(lock_table)
        };
        if self.locks.has_lasting_lock(Lock::MAINTENANCE) {
            return lock_tables();
        }
        let (lock_count, was_writer) = (self.locks.get_lock_count(), self.is_writer.get());
        self.locks.probe_lock(Lock::MAINTENANCE)?;
        loop {
            lock_tables().inspect_err(|_| self.locks.release_lock(Lock::MAINTENANCE))?;
            if self.locks.try_hold_lasting_lock(Lock::MAINTENANCE, MAINTENANCE_HANDOVER_TIMEOUT)? {
                return Ok(());
            }
            self.locks.release_later_locks(lock_count);
            // The holder of the maintenance lock may need to exclude all writers.
            if !was_writer {
                self.locks.release_lasting_lock(SHARED_DATABASE);
                self.is_writer.set(false);
            }
            self.locks.request_lock(Lock::MAINTENANCE, true)?;
            self.locks.make_optional(Lock::MAINTENANCE);
        }
    }

    pub(super) fn lock_relation(&self, lock: TableLock, should_wait: bool) -> SqlResult<bool> {
        if !self.locks.hold_lock(Lock::on_table(lock), should_wait)? {
            return Ok(false);
        }
        if lock.mode == TableLockMode::AccessExclusive && !self.definition.is_running.get() {
            self.locks.lock_reads(lock.table_id)?;
        }
        if lock.mode != TableLockMode::AccessShare {
            self.allow_snapshot_advance();
        }
        self.check_definition(lock.table_id, 0).map(|()| true)
    }

    pub(super) fn lock_global_objects(&self) -> SqlResult<()> {
        self.locks.hold_lasting_lock(EXCLUSIVE_DATABASE)?;
        self.definition.excludes_writers.set(true);
        self.record_global_change();
        Ok(())
    }

    pub(super) fn record_global_change(&self) {
        self.definition.has_changed_global_object.set(true);
    }

    /// Precedes the commit. A writer that stays open is validated against the change, and may fail.
    pub(super) fn drain_writers_for_global_change(&self) -> SqlResult<()> {
        match self.definition.has_changed_global_object.get() {
            true => self.locks.queue_for_lock(EXCLUSIVE_DATABASE, OPEN_WRITER_TIMEOUT),
            false => Ok(()),
        }
    }

    pub(super) fn flush_tables(&self, context: &dyn Context) -> SqlResult<()> {
        self.lock_global_objects()?;
        self.apply_shared_increments(context)?;
        let tables = self.writes.borrow().list_tables();
        tables.iter().try_for_each(|writes| {
            let table_id = writes.borrow().table.id;
            self.change_table(table_id, context, |_| Ok(()))
        })
    }

    pub(super) fn change_trees(
        &self,
        change: SchemaChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let table_id = change.get_table_id();
        self.apply_shared_increments(context)?;
        if !self.definition.is_running.get() {
            self.start_definition(&[], false)?;
        }
        // Whatever else the caller holds, the draft must have the last version of the table.
        self.lock_relation(TableLock { table_id, mode: TableLockMode::Share }, true)?;
        self.redefine_table(change, context)
    }

    pub(super) fn redefine_table(
        &self,
        change: SchemaChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let table_id = change.get_table_id();
        self.adopt_newest_schema(table_id, context)?;
        let removes_rows =
            matches!(change, SchemaChange::DropTable(_) | SchemaChange::TruncateTable(_));
        *self.definition.changed_tables.borrow_mut().entry(table_id).or_default() |= removes_rows;
        self.change_table(table_id, context, |draft| draft.change_schema(change, context))
    }

    /// Follows a rollback, which may have restored the rows of a truncated table.
    pub(super) fn invalidate_row_id_counters(&self) {
        for &table_id in self.definition.changed_tables.borrow().keys() {
            self.manager.invalidate_row_id_counter(table_id);
        }
    }

    pub(super) fn has_redefined_table(&self, table_id: TableId) -> bool {
        self.definition.changed_tables.borrow().contains_key(&table_id)
    }

    /// Tells the other transactions what the commit `version` has redefined.
    pub(super) fn publish_definitions(&self, history: &mut History, version: Version) {
        if !self.definition.has_changed_catalog.get() {
            return;
        }
        history.definition_version = version;
        if self.definition.has_changed_global_object.get() {
            history.global_definition_version = version;
        }
        if self.definition.excludes_writers.get() {
            history.type_definition_version = version;
        }
        for table_id in self.locks.list_definition_locks() {
            history.add_definition(table_id, version);
        }
        for (&table_id, &has_removed_rows) in self.definition.changed_tables.borrow().iter() {
            history.add_definition(table_id, version);
            if has_removed_rows {
                history.add_unknown_changes(table_id, version);
            }
        }
    }
}
