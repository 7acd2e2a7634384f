//! Top-level statements, their restarts and their commands.

use std::cell::Cell;
use std::rc::Rc;

use celldb_sql_types::{Context, SqlError, SqlResult};

use super::Transaction;
use crate::command::CommandState;
use crate::locks::{Lock, LockTarget, Mode};
use crate::{
    Command, CommandKind, RowStore, SharedAccess, TableId, TableLock, TableLockMode, Version,
    create_restart_error,
};

/// After this many restarts, a `READ COMMITTED` statement checks each changed row again instead.
const MAX_READ_COMMITTED_RESTART_COUNT: u32 = 8;
/// Each restart keeps its locks, so only a statement that locks many busy rows gets this far.
const MAX_SERIALIZABLE_RESTART_COUNT: u32 = 256;

#[derive(Default)]
pub(super) struct StatementState {
    is_restartable: Cell<bool>,
    /// Whether a statement that is not `is_restartable` still restarts where it would otherwise fail.
    may_restart_at_failure: Cell<bool>,
    /// Whether the next attempt would have a newer snapshot.
    is_refreshable: Cell<bool>,
    needs_restart: Cell<bool>,
    /// See [`Transaction::declare_constraint_validation`].
    validates_constraint: Cell<bool>,
    /// The commit whose catalog the statement uses, while it runs.
    catalog_version: Cell<Option<Version>>,
    /// Whether a command of an earlier statement is open, as that of a cursor is.
    pub has_earlier_command: Cell<bool>,
    /// Whether the running or the last statement has called [`Transaction::allow_snapshot_advance`].
    pub has_taken_lock: Cell<bool>,
}

impl Transaction {
    /// Calls `attempt`, which compiles and executes a top-level statement, until it needs no restart.
    /// An error undoes the statement's writes, and releases its locks.
    pub fn run_statement<T>(
        &self,
        context: &dyn Context,
        mut attempt: impl FnMut() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let _access = SharedAccess::begin();
        let mut output = None;
        let result = self.run_attempts(context, &mut || {
            let _suspension = SharedAccess::suspend();
            attempt().map(|value| output = Some(value))
        });
        self.forbid_restart();
        self.statement.validates_constraint.set(false);
        self.statement.catalog_version.set(None);
        self.finish_definition();
        self.close_unneeded_snapshots();
        result.map(|()| output.expect("the last attempt has succeeded"))
    }

    fn run_attempts(
        &self,
        context: &dyn Context,
        attempt: &mut dyn FnMut() -> SqlResult<()>,
    ) -> SqlResult<()> {
        let StatementState { is_restartable, is_refreshable, needs_restart, .. } = &self.statement;
        let (savepoint, was_frozen) = (self.create_savepoint()?, self.is_snapshot_frozen());
        let first_read_number = self.reads.borrow().get_next_number();
        let definition_use_mark = self.definition_use.create_mark();
        self.statement.has_taken_lock.set(false);
        let max_restart_count = match self.is_serializable() {
            true => MAX_SERIALIZABLE_RESTART_COUNT,
            false => MAX_READ_COMMITTED_RESTART_COUNT,
        };
        let mut restart_count = 0;
        let result = loop {
            let head_version = self.storage.get_head_version();
            let result = self.begin_attempt(context).and_then(|snapshot_version| {
                let has_advanced = restart_count == 0 || snapshot_version >= head_version;
                is_restartable.set(true);
                self.statement.may_restart_at_failure.set(true);
                is_refreshable
                    .set(!was_frozen && has_advanced && restart_count < max_restart_count);
                attempt().and_then(|()| self.check_other_states(context))
            });
            if !needs_restart.take() {
                let result = result.and_then(|()| self.validate_locked_rows(context));
                let result = result.and_then(|()| self.validate_later_reads(context));
                break result.and_then(|()| self.report_memory_usage());
            }
            if !self.statement.may_restart_at_failure.get() {
                break Err(self.create_conflict_error());
            }
            restart_count += 1;
            if let Err(error) = self.undo_writes(&savepoint) {
                break Err(error);
            }
            self.locks.retain_later_locks(savepoint.lock_count);
            self.reads.borrow_mut().discard_reads(first_read_number);
            self.definition_use.restore_mark(&definition_use_mark, self.has_open_command());
            self.snapshot.is_frozen.set(was_frozen);
            self.snapshot.has_conflict.set(false);
        };
        if restart_count > 0 {
            self.locks.release_optional_locks();
        }
        if result.is_err() {
            self.roll_back_to(&savepoint)?;
        }
        result
    }

    /// Fails a statement whose result depends on the difference between two states.
    fn check_other_states(&self, context: &dyn Context) -> SqlResult<()> {
        match self.validate_other_states(context)? {
            true => Ok(()),
            false => Err(self.create_restart_or_conflict_error()),
        }
    }

    /// Returns the version of the snapshot.
    fn begin_attempt(&self, context: &dyn Context) -> SqlResult<Version> {
        self.check_draft()?;
        self.statement.catalog_version.set(None);
        self.statement.has_earlier_command.set(self.has_open_command());
        self.advance_snapshot(context)?;
        self.advance_catalog()?;
        let committed = self.get_committed_state()?;
        self.statement.catalog_version.set(Some(committed.get_catalog_snapshot().get_version()));
        Ok(committed.snapshot.get_version())
    }

    /// Must precede the first effect of the running statement that cannot be undone, such as a row
    /// that leaves the server.
    pub fn forbid_restart(&self) {
        self.avoid_restart();
        self.statement.may_restart_at_failure.set(false);
    }

    /// Must precede an effect that can be undone only until another session has seen it. The statement
    /// then restarts only for a catalog that it cannot continue without.
    pub fn avoid_restart(&self) {
        self.statement.is_restartable.set(false);
    }

    /// Declares that the queries of the running statement check a constraint which writers already obey.
    /// They see the newest commit, are not validated, and stop no writer.
    pub fn declare_constraint_validation(&self) {
        self.statement.validates_constraint.set(true);
    }

    /// Restarts the statement, if possible, to give it the catalog of a later commit.
    pub fn refresh_catalog(&self) -> SqlResult<()> {
        if self.has_outdated_catalog() { self.restart_on_newer_snapshot() } else { Ok(()) }
    }

    /// Like [`refresh_catalog`](Self::refresh_catalog), but also for a writer whose snapshot is frozen.
    pub(super) fn restart_on_newer_catalog(&self) -> SqlResult<()> {
        if self.snapshot.follows_catalog.get() && self.statement.is_restartable.get() {
            self.check_catalog(self.manager.history.borrow().definition_version)?;
        }
        self.refresh_catalog()
    }

    /// Returns whether DDL has committed after the catalog of the running statement.
    pub(super) fn has_outdated_catalog(&self) -> bool {
        let definition_version = self.manager.history.borrow().definition_version;
        self.statement.catalog_version.get().is_some_and(|version| version < definition_version)
    }

    pub(super) fn is_statement_running(&self) -> bool {
        self.statement.catalog_version.get().is_some()
    }

    /// Fails with a restart if the statement's next attempt can see a newer snapshot.
    pub(super) fn restart_on_newer_snapshot(&self) -> SqlResult<()> {
        match self.can_restart_on_newer_snapshot() {
            true => Err(self.request_restart()),
            false => Ok(()),
        }
    }

    pub(super) fn can_restart_on_newer_snapshot(&self) -> bool {
        self.statement.is_restartable.get() && self.statement.is_refreshable.get()
    }

    /// Ends an attempt that depends on a commit after its snapshot, and cannot continue with that.
    pub(super) fn create_restart_or_conflict_error(&self) -> SqlError {
        self.restart_on_newer_snapshot().err().unwrap_or_else(|| self.create_conflict_error())
    }

    /// Precedes the use of a row or a key that a commit after the snapshot has changed. Only a
    /// `READ COMMITTED` statement that cannot restart continues, and must test that version again.
    pub(super) fn admit_newer_version(&self) -> SqlResult<()> {
        match self.is_serializable() {
            true => Err(self.create_restart_or_conflict_error()),
            false => self.restart_on_newer_snapshot(),
        }
    }

    fn request_restart(&self) -> SqlError {
        self.statement.needs_restart.set(true);
        create_restart_error()
    }

    /// Restarts the statement if its catalog precedes the commit `definition_version`.
    pub(super) fn check_catalog(&self, definition_version: Version) -> SqlResult<()> {
        match self.statement.catalog_version.get() {
            Some(version) if version < definition_version => Err(self.request_restart()),
            _ => Ok(()),
        }
    }

    /// Restarts the statement if it would use a newer definition of `table_id` than its catalog has.
    pub(super) fn check_definition(
        &self,
        table_id: TableId,
        snapshot_version: Version,
    ) -> SqlResult<()> {
        let history = self.manager.history.borrow();
        let catalog_version = self.statement.catalog_version.get().unwrap_or(Version::MAX);
        if history.definition_version <= catalog_version
            || (!self.snapshot.follows_catalog.get() && snapshot_version <= catalog_version)
        {
            return Ok(());
        }
        let table_version = history.get_versions(table_id).definition;
        self.check_catalog(table_version.max(history.global_definition_version))
    }

    /// Must precede any write or row lock.
    pub(super) fn begin_writing(&self) -> SqlResult<()> {
        if !self.is_writer.get() {
            self.locks
                .hold_lasting_lock(Lock { target: LockTarget::Database, mode: Mode::SHARED })?;
            self.is_writer.set(true);
            if self.records_reads() || !self.is_serializable() {
                self.snapshot.follows_catalog.set(true);
            }
            self.first_write_version.set(self.storage.get_head_version());
            self.allow_snapshot_advance();
        }
        Ok(())
    }

    pub(super) fn start_command(
        &self,
        kind: CommandKind,
        tables: &[TableLock],
        context: &dyn Context,
    ) -> SqlResult<Command> {
        let is_validation = self.statement.validates_constraint.get() && !self.has_open_command();
        let kind = if is_validation { CommandKind::Definition } else { kind };
        self.publish_draft(None)?;
        self.record_command_start(kind, tables);
        if !kind.keeps_increments_shared() {
            self.apply_shared_increments(context)?;
        }
        if tables.iter().any(|table| table.mode != TableLockMode::AccessShare) {
            self.begin_writing()?;
        }
        let sees_head = matches!(kind, CommandKind::Constraint | CommandKind::Definition);
        self.lock_used_tables(tables)?;
        if !sees_head {
            self.protect_read_tables(tables)?;
        }
        self.advance_snapshot(context)?;
        let mut committed = self.get_committed_state()?;
        let snapshot_version = committed.snapshot.get_version();
        if sees_head {
            (committed.snapshot, committed.redefined) = (self.open_head()?, None);
        }
        for table in tables {
            self.check_definition(table.table_id, snapshot_version)?;
        }
        let counter_index = match kind {
            CommandKind::Plain => 0,
            CommandKind::Append => 1,
            CommandKind::SharedIncrement => 2,
            _ => 3,
        };
        Ok(Command(Rc::new(CommandState {
            id: self.next_command_id.replace(self.next_command_id.get() + 1),
            kind,
            committed,
            snapshot_version,
            writes: self.writes.borrow().clone(),
            end_number: self.next_write_number.get(),
            _counter: self.command_counters[counter_index].clone(),
        })))
    }

    pub(super) fn add_command_tables(
        &self,
        command: &Command,
        tables: &[TableLock],
    ) -> SqlResult<()> {
        self.lock_used_tables(tables)?;
        self.protect_read_tables(tables)?;
        let snapshot_version = command.0.snapshot_version;
        tables.iter().try_for_each(|table| self.check_definition(table.table_id, snapshot_version))
    }

    fn lock_used_tables(&self, tables: &[TableLock]) -> SqlResult<()> {
        tables.iter().try_for_each(|&table| match self.is_writer.get() {
            true => self.locks.open_table(table).map(|()| self.follow_written_table(table)),
            false => self.locks.wait_until_readable(table.table_id),
        })
    }

    /// A write needs the newest definition of its table, even in a transaction without a read set.
    fn follow_written_table(&self, TableLock { table_id, mode }: TableLock) {
        let follows_catalog = &self.snapshot.follows_catalog;
        if !follows_catalog.get() && mode != TableLockMode::AccessShare {
            let definition_version = self.get_table_versions(table_id).definition;
            let catalog_version = self.statement.catalog_version.get();
            follows_catalog
                .set(catalog_version.is_some_and(|version| version < definition_version));
        }
    }

    pub(super) fn has_open_command(&self) -> bool {
        self.command_counters.iter().any(|counter| Rc::strong_count(counter) > 1)
    }

    pub(super) fn has_open_locking_command(&self) -> bool {
        self.command_counters[2..].iter().any(|counter| Rc::strong_count(counter) > 1)
    }

    pub(super) fn has_open_increment_command(&self) -> bool {
        Rc::strong_count(&self.command_counters[2]) > 1
    }

    pub(super) fn has_open_append_command(&self) -> bool {
        Rc::strong_count(&self.command_counters[1]) > 1
    }
}
