//! Savepoints. Each is a state of the rows, of their locks and of the executor.

use celldb_sql_executor::TransactionState;
use celldb_sql_types::{SqlResult, sql_error};
use celldb_transaction::RowStore;

use super::{Transaction, TransactionOptions};
use crate::memory::MemoryCharge;
use crate::preemption::run_uncancellable;

const MAX_SAVEPOINT_DEPTH: usize = 10_000;
/// The memory of a savepoint, here and in its session.
const SAVEPOINT_BYTES: usize = 1024;
/// Drivers ignore the errors of the savepoints that they create, so the first ones are never refused.
const MIN_CHARGED_DEPTH: usize = 64;

/// Valid until it is released, or until an enclosing savepoint is released or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Savepoint {
    depth: usize,
}

pub(super) struct SavepointMark {
    rows: celldb_transaction::Savepoint,
    state: TransactionState,
    /// As in PostgreSQL, `READ ONLY` ends with the savepoint in which it was set.
    is_read_only: bool,
    _memory: MemoryCharge,
}

impl Transaction {
    pub fn get_sql_state(&self) -> TransactionState {
        self.context.session.executor_state.get_transaction_state()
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
        let memory = MemoryCharge::new(&self.context.session.database.memory);
        memory.resize(if depth < MIN_CHARGED_DEPTH { 0 } else { SAVEPOINT_BYTES })?;
        self.savepoints.push(SavepointMark {
            rows: self.context.rows.create_savepoint()?,
            state: self.get_sql_state(),
            is_read_only: self.get_options().is_read_only,
            _memory: memory,
        });
        Ok(Savepoint { depth })
    }

    /// Releases `savepoint` and all later ones, and keeps their writes.
    pub fn release_savepoint(&mut self, savepoint: Savepoint) -> SqlResult<()> {
        self.check_not_failed()?;
        self.restore_options(savepoint)?;
        self.savepoints.truncate(savepoint.depth);
        Ok(())
    }

    /// Enters the failed state, and releases the locks that any rollback would release.
    pub fn fail(&mut self) {
        (self.is_failed, self.is_in_copy) = (true, false);
        match self.savepoints.last() {
            // The rollback that ends the failed state reports an error again.
            Some(mark) => drop(self.undo_rows(mark)),
            None => {
                self.release_many_locks();
                self.reset_context();
            }
        }
    }

    /// Undoes the writes since `savepoint` and releases their row locks. `savepoint` stays valid.
    pub fn rollback_to_savepoint(&mut self, savepoint: Savepoint) -> SqlResult<()> {
        self.restore_options(savepoint)?;
        self.savepoints.truncate(savepoint.depth + 1);
        let mark = &self.savepoints[savepoint.depth];
        self.context.session.executor_state.restore_transaction_state(&mark.state);
        let result = self.undo_rows(mark);
        self.is_failed = result.is_err();
        result
    }

    fn undo_rows(&self, mark: &SavepointMark) -> SqlResult<()> {
        let context = &self.context;
        run_uncancellable(&context.session.interrupt, || context.rows.roll_back_to(&mark.rows))
    }

    /// Like dropping the transaction, but it yields if it has many locks.
    pub fn roll_back(self) {
        self.release_many_locks();
    }

    /// Directly precedes the end of the transaction.
    pub(super) fn release_many_locks(&self) {
        let context = &self.context;
        if context.rows.has_many_locks() {
            context.set_id(None);
            run_uncancellable(&context.session.interrupt, || context.rows.release_many_locks());
        }
    }

    fn restore_options(&self, savepoint: Savepoint) -> SqlResult<()> {
        let &SavepointMark { is_read_only, .. } = (self.savepoints.get(savepoint.depth))
            .ok_or_else(|| {
                sql_error!(INVALID_SAVEPOINT_SPECIFICATION, "savepoint does not exist")
            })?;
        self.context.options.update(|options| TransactionOptions { is_read_only, ..options });
        Ok(())
    }
}
