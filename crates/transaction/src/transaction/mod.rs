//! One transaction. Each submodule implements one part of it.

mod appends;
mod capture;
mod commit;
mod contention;
mod definition;
mod exclusion;
mod increments;
mod index_build;
mod manager;
mod pinning;
mod row_locks;
mod savepoint;
mod snapshot;
mod statement;
mod statistics;
mod store;
mod unique_keys;
mod used_definitions;
mod writes;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::{SqlError, SqlResult, check_interrupt, sql_error};

use crate::command::CommandId;
use crate::dependencies::DependencyTracker;
use crate::lock_set::LockSet;
use crate::locks::{Lock, LockOwner, LockTarget, LockWaiter};
use crate::read_set::ReadSet;
use crate::row_moves::RowMoves;
use crate::write_set::{WriteNumber, WriteSet};
use crate::{Definitions, Draft, Storage, UsedDefinitions, Version};
use appends::AppendState;
use capture::CaptureState;
use contention::ContentionState;
pub use contention::RowUse;
use definition::DefinitionState;
use increments::SharedIncrements;
pub(crate) use index_build::ChangedRows;
pub use manager::{Limits, TransactionManager};
use pinning::PinningState;
pub use savepoint::{Savepoint, WriteMark};
use snapshot::SnapshotState;
use statement::StatementState;
use used_definitions::DefinitionUse;

/// Releasing these takes about 0.3 ms.
const LOCKS_PER_BATCH: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    /// Also `REPEATABLE READ`.
    #[default]
    Serializable,
    ReadCommitted,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct TransactionOptions {
    pub isolation: Isolation,
    /// A promise that the transaction writes only temporary tables, so that it needs no read set.
    pub is_read_only: bool,
}

/// The session of a transaction.
pub trait TransactionHost: LockWaiter {
    fn get_lock_owner(&self) -> Rc<LockOwner>;

    /// Precedes each wait for a lock on `target`, and returns its timeout.
    fn begin_lock_wait(&self, target: LockTarget) -> Option<Duration>;

    /// Reports that the row of `lock` has changed since the snapshot. A retry of the transaction
    /// avoids that conflict if it takes `lock` before its snapshot.
    fn record_changed_row(&self, _lock: Lock) {}

    /// Ends the transaction's hold of a lock from [`Transaction::add_advisory_lock`]. Returns `false`
    /// if the session still holds it.
    fn end_advisory_lock(&self, _lock: Lock) -> bool {
        true
    }

    /// Returns whether all that is `used` means the same in an older and a newer catalog.
    fn has_equal_definitions(&self, _catalogs: [&Definitions; 2], _used: &UsedDefinitions) -> bool {
        false
    }

    /// Returns whether statements are likely to wait for pages, during which a pinned table would stop
    /// its other writers.
    fn is_cache_warming_up(&self) -> bool {
        false
    }

    /// Reports the total memory of the write set, the read set and the locks.
    fn set_memory_usage(&self, _byte_count: usize) -> SqlResult<()> {
        Ok(())
    }
}

/// Dropping it is a rollback.
pub struct Transaction {
    manager: Rc<TransactionManager>,
    storage: Rc<dyn Storage>,
    host: Rc<dyn TransactionHost>,
    dependencies: DependencyTracker,
    options: TransactionOptions,
    snapshot: SnapshotState,
    statement: StatementState,
    next_command_id: Cell<CommandId>,
    /// Each open command has a clone of one: for `Plain`, `Append`, `SharedIncrement` or other kinds.
    command_counters: [Rc<()>; 4],
    reads: Rc<RefCell<ReadSet>>,
    writes: RefCell<Rc<WriteSet>>,
    next_write_number: Cell<WriteNumber>,
    row_moves: RefCell<RowMoves>,
    increments: SharedIncrements,
    appends: AppendState,
    capture: CaptureState,
    contention: ContentionState,
    pinning: PinningState,
    definition: DefinitionState,
    definition_use: DefinitionUse,
    draft: RefCell<Option<Box<dyn Draft>>>,
    /// Whether it holds the database lock, as every transaction that writes or locks rows does.
    is_writer: Cell<bool>,
    /// The newest commit at the time when it took that lock.
    first_write_version: Cell<Version>,
    /// The last field, so that the draft is dropped under its locks.
    locks: LockSet,
}

impl Transaction {
    /// Begins a transaction without blocking. Its first statement takes the snapshot.
    pub fn new(
        manager: Rc<TransactionManager>,
        storage: Rc<dyn Storage>,
        host: Rc<dyn TransactionHost>,
        options: TransactionOptions,
    ) -> Self {
        manager.add_transaction();
        Self {
            locks: LockSet::new(manager.clone(), host.clone()),
            reads: Rc::new(RefCell::new(ReadSet::new(manager.limits.read_count))),
            dependencies: DependencyTracker { manager: manager.clone(), storage: storage.clone() },
            manager,
            storage,
            host,
            options,
            snapshot: SnapshotState::default(),
            statement: StatementState::default(),
            next_command_id: Cell::new(0),
            command_counters: Default::default(),
            writes: RefCell::default(),
            next_write_number: Cell::new(0),
            row_moves: RefCell::default(),
            increments: SharedIncrements::default(),
            appends: AppendState::default(),
            capture: CaptureState::default(),
            contention: ContentionState::default(),
            pinning: PinningState::default(),
            definition: DefinitionState::default(),
            definition_use: DefinitionUse::default(),
            draft: RefCell::default(),
            is_writer: Cell::new(false),
            first_write_version: Cell::new(0),
        }
    }

    pub fn get_options(&self) -> TransactionOptions {
        self.options
    }

    /// Makes a rollback or the end of the transaction release `lock`, which the session has acquired.
    pub fn add_advisory_lock(&self, lock: Lock) {
        self.locks.add_lock(lock);
        self.allow_snapshot_advance();
    }

    /// Returns whether [`release_many_locks`](Self::release_many_locks) would release any.
    pub fn has_many_locks(&self) -> bool {
        self.locks.get_lock_count() > 2 * LOCKS_PER_BATCH
    }

    /// Releases most locks of a transaction that has committed or will be rolled back, and may yield.
    /// The caller must then drop it.
    pub fn release_many_locks(&self) {
        // A draft must be dropped under its locks.
        if self.draft.borrow().is_none() {
            self.release_locks_in_batches(LOCKS_PER_BATCH);
        }
    }

    /// Releases the newest locks, until at most one batch remains beyond the first `lock_count`.
    fn release_locks_in_batches(&self, lock_count: usize) {
        while self.locks.get_lock_count() > lock_count + LOCKS_PER_BATCH {
            self.locks.release_later_locks(self.locks.get_lock_count() - LOCKS_PER_BATCH);
            // A cancelled statement still has to release its locks.
            check_interrupt().ok();
        }
    }

    fn is_serializable(&self) -> bool {
        self.options.isolation == Isolation::Serializable
    }

    #[cold]
    pub fn create_conflict_error(&self) -> SqlError {
        self.contention.has_failed.set(true);
        // A handler may catch it.
        self.storage.record_dependency(self.storage.get_head_version());
        let error = sql_error!(
            SERIALIZATION_FAILURE,
            "could not serialize access due to concurrent update"
        );
        if !self.is_snapshot_frozen() {
            return error.with_hint("The transaction might succeed if retried.");
        }
        error.with_hint(
            "Retry the transaction. To avoid this error, lock the rows before the first sequence \
             value, time or transaction id, send the transaction in one round trip, or use READ \
             COMMITTED.",
        )
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.stop_retaining_history();
        self.invalidate_row_id_counters();
        self.manager.remove_transaction();
    }
}
