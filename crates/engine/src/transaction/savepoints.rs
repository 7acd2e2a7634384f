//! Savepoints. Each is a state of the overlay, a position in the history and a number of locks.

use celldb_sql::TransactionState;
use celldb_sql_types::{SqlResult, sql_error};

use super::Transaction;
use super::history::{History, SavepointCommand, Step};
use super::pinning::PrefixState;

const MAX_SAVEPOINT_DEPTH: usize = 10_000;

/// Valid until it is released, or until an enclosing savepoint is released or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Savepoint {
    depth: usize,
}

#[derive(Clone)]
pub(super) struct SavepointMark {
    pub state: TransactionState,
    step_count: usize,
    lock_count: usize,
    /// As in PostgreSQL, `READ ONLY` ends with the savepoint in which it was set.
    is_read_only: bool,
    prefix_state: PrefixState,
}

impl Transaction {
    pub fn get_sql_state(&self) -> TransactionState {
        self.workspace
            .as_ref()
            .map(|workspace| workspace.connection.sql.get_transaction_state())
            .unwrap_or_default()
    }

    pub fn create_savepoint(&mut self) -> SqlResult<Savepoint> {
        self.check_not_failed()?;
        let depth = self.savepoints.len();
        if depth >= MAX_SAVEPOINT_DEPTH {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "a transaction can have at most {MAX_SAVEPOINT_DEPTH} open savepoints"
            ));
        }
        self.limit_history()?;
        self.run_savepoint_command(SavepointCommand::Create)?;
        let lock_count = self.context.locks.get_lock_count();
        let state = self.get_sql_state();
        self.savepoints.push(SavepointMark {
            state,
            step_count: self.history.steps.len(),
            lock_count,
            is_read_only: self.context.options.is_read_only,
            prefix_state: self.context.prefix_state.get(),
        });
        Ok(Savepoint { depth })
    }

    /// Releases `savepoint` and all later ones, and keeps their writes.
    pub fn release_savepoint(&mut self, savepoint: Savepoint) -> SqlResult<()> {
        self.check_not_failed()?;
        self.context.options.is_read_only = self.find_mark(savepoint)?.is_read_only;
        self.savepoints.truncate(savepoint.depth);
        self.run_savepoint_command(SavepointCommand::Release { depth: savepoint.depth })
    }

    /// Enters the failed state, and releases the locks that any rollback would release.
    pub fn fail(&mut self) {
        (self.is_failed, self.copy_time) = (true, None);
        let lock_count = self.savepoints.last().map_or(0, |mark| mark.lock_count);
        self.context.locks.release_later_locks(lock_count);
    }

    /// Undoes the writes since `savepoint` and releases their row locks. `savepoint` stays valid.
    pub fn rollback_to_savepoint(&mut self, savepoint: Savepoint) -> SqlResult<()> {
        let mark = self.find_mark(savepoint)?;
        self.is_failed = true;
        self.context.options.is_read_only = mark.is_read_only;
        self.context.prefix_state.set(mark.prefix_state);
        self.savepoints.truncate(savepoint.depth + 1);
        self.history.mark_rolled_back(mark.step_count);
        self.context.locks.release_later_locks(mark.lock_count);
        self.run_savepoint_command(SavepointCommand::RollBack { depth: savepoint.depth })?;
        if !self.history.is_discarded() {
            self.context.locks.release_later_pages(mark.step_count);
        }
        if let Some(workspace) = &mut self.workspace {
            workspace.connection.sql.restore_transaction_state(&mark.state);
            // A replay may have taken some of the released locks for an earlier statement.
            workspace.is_valid &= !self.has_reordered_locks || self.context.locks.is_pinned();
            if workspace.is_valid && workspace.connection.schema.is_none() {
                self.context
                    .session
                    .database
                    .engine
                    .pool
                    .load_catalog(&mut workspace.connection)?;
            }
        }
        self.is_failed = false;
        Ok(())
    }

    /// Shortens the history of a READ COMMITTED reader, which has only savepoint commands.
    pub(super) fn keep_only_open_savepoints(&mut self) {
        self.history = History::default();
        for mark in &mut self.savepoints {
            self.history.add_step(Step::Savepoint(SavepointCommand::Create));
            mark.step_count = self.history.steps.len();
        }
    }

    fn find_mark(&self, savepoint: Savepoint) -> SqlResult<SavepointMark> {
        let mark = self.savepoints.get(savepoint.depth).cloned();
        mark.ok_or_else(|| sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint does not exist"))
    }

    /// If there is no valid overlay, the next rebase applies the command.
    fn run_savepoint_command(&mut self, command: SavepointCommand) -> SqlResult<()> {
        if let Some(workspace) = self.workspace.as_mut().filter(|workspace| workspace.is_valid) {
            workspace.apply_savepoint_command(&command).inspect_err(|_| self.is_failed = true)?;
        }
        self.context.locks.tables.borrow_mut().limit_prefix(self.history.steps.len());
        self.history.add_step(Step::Savepoint(command));
        Ok(())
    }
}
