//! One run of a statement on one snapshot, and the decision whether it counts.
//!
//! ```text
//!              its snapshot is too old
//! Tentative ---------------------------> Stale ---> discarded, and the statement runs again
//!     |
//!     | it ends, or an effect leaves it
//!     v
//!   Final ---> kept
//! ```

use std::cell::{Cell, RefCell};
use std::time::Duration;

use celldb_sql::catalog::{Oid, Sequence};
use celldb_sql::{Plan, RowId, TableLock, TableLockMode};
use celldb_sql_types::{SqlError, SqlResult};
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::claims::OpenClaim;
use super::effects::Effects;
use super::inputs::{AmbientSettings, Inputs};
use super::later_reads::LockingScans;
use super::lock_set::LockingMode;
use super::output::RowBuffer;
use super::table_host::Grant;
use super::workspace::Workspace;
use super::{Isolation, TransactionContext, create_serialization_error, is_transient};
use crate::locks::{Lock, Mode};
use crate::memory::MemoryCharge;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RunKind {
    /// The client has seen nothing of the statement yet.
    Original,
    /// An original run of a query that locks no row. Its first effect makes it final.
    Streamed,
    /// An original run in a pinned transaction that a savepoint of the overlay can undo.
    Guarded,
    Replay,
    /// Replays a statement whose writes were rolled back, and whose locks were released.
    ReplayWithoutLocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RunState {
    Tentative,
    /// The run goes on, to collect the free locks that the next run is likely to need. What it
    /// computes is outdated, so it stops instead of waiting for anything.
    Stale(Progress),
    Final,
}

/// The number of locks that the transaction held when a run became stale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Progress(usize);

/// What a run has learned about its statement, for the history.
#[derive(Default)]
pub(super) struct RunFindings {
    /// Whether its writes may depend on rows that it has not locked and that its result does not show.
    pub has_hidden_reads: bool,
    /// At READ COMMITTED, the [`hash_row`](super::row_changes::hash_row) of each committed row before
    /// the run's first write to it.
    pub row_hashes: FxHashMap<RowId, u64>,
    /// The tables that it has opened.
    pub table_ids: SmallVec<[Oid; 4]>,
    /// The tables that it has opened for writing, or locked for DDL.
    pub written_table_ids: SmallVec<[Oid; 4]>,
    /// Whether it has done something that a replay must do again.
    pub has_effects: bool,
}

impl RunFindings {
    pub fn add_tables(&mut self, tables: &[TableLock], is_self_contained: bool) {
        self.has_hidden_reads |= !is_self_contained;
        for table in tables {
            self.has_effects |= table.mode != TableLockMode::AccessShare;
            if let Err(index) = self.table_ids.binary_search(&table.table_id) {
                self.table_ids.insert(index, table.table_id);
            }
            self.add_written_table(*table);
        }
    }

    /// Ignores `table` if its mode permits no write.
    pub fn add_written_table(&mut self, table: TableLock) {
        if table.mode > TableLockMode::RowShare && !self.written_table_ids.contains(&table.table_id)
        {
            self.written_table_ids.push(table.table_id);
        }
    }
}

/// The [`Host`](celldb_sql::Host) of a running statement.
pub(super) struct Run<'a> {
    pub transaction: &'a TransactionContext,
    pub workspace: &'a Workspace,
    pub kind: RunKind,
    /// `None` in a run of deferred checks or of row changes.
    pub plan: Option<&'a Plan>,
    pub inputs: &'a Inputs,
    pub effects: RefCell<Effects>,
    /// `inputs.settings`, with the changes that `set_config` has made during the run.
    pub settings: RefCell<AmbientSettings>,
    pub findings: RefCell<RunFindings>,
    pub locking_scans: LockingScans,
    /// The innermost comes last.
    pub open_claims: RefCell<Vec<OpenClaim>>,
    /// For the calls that the run records in `inputs`. The history is charged for them afterwards.
    pub recording_charge: MemoryCharge,
    pub random_generator: RefCell<Option<Box<StdRng>>>,
    /// See [`LockMark::omitted_lock_count`](celldb_sql::LockMark::omitted_lock_count).
    pub omitted_lock_count: Cell<usize>,
    /// The tables that a pinned run reads on one version, without a lock on their pages.
    pub unlocked_reads: RefCell<Vec<Oid>>,
    /// Whether the run has had to lock those tables, and must also lock the further ones.
    pub has_locked_reads: Cell<bool>,
    state: Cell<RunState>,
    /// Whether the previous holder of one of the run's locks may have seen a newer version.
    pub may_follow_newer_holder: Cell<bool>,
    /// Whether a `pg_sleep` has ended with a newer version than the snapshot.
    pub has_slept_past_commit: Cell<bool>,
    /// Whether a function has gone on after such a sleep, and may open only unchanged tables.
    pub needs_current_tables: Cell<bool>,
    has_failed_wait: Cell<bool>,
}

/// A run that has ended. Nothing may yield before it is kept or discarded, unless
/// [`is_stale`](Self::is_stale) is called again.
#[must_use]
pub(super) struct FinishedRun<T> {
    pub result: SqlResult<T>,
    state: RunState,
    /// Whether `result` is the error of a lock timeout, a deadlock or a cancelled wait.
    has_wait_error: bool,
    pub effects: Effects,
}

impl<'a> Run<'a> {
    pub fn new(
        transaction: &'a TransactionContext,
        workspace: &'a Workspace,
        kind: RunKind,
        plan: Option<&'a Plan>,
        inputs: &'a Inputs,
    ) -> Self {
        inputs.rewind();
        let run = Self {
            transaction,
            workspace,
            kind,
            plan,
            inputs,
            effects: RefCell::new(Effects::new(transaction, &workspace.connection.sql)),
            settings: RefCell::new(inputs.settings.clone()),
            findings: RefCell::default(),
            locking_scans: LockingScans::default(),
            open_claims: RefCell::default(),
            recording_charge: MemoryCharge::new(&transaction.session.database.memory),
            random_generator: RefCell::default(),
            omitted_lock_count: Cell::new(0),
            unlocked_reads: RefCell::default(),
            has_locked_reads: Cell::new(transaction.has_repeated_validation.take()),
            state: Cell::new(RunState::Tentative),
            may_follow_newer_holder: Cell::new(false),
            has_slept_past_commit: Cell::new(false),
            needs_current_tables: Cell::new(false),
            has_failed_wait: Cell::new(false),
        };
        if run.is_large() {
            transaction.locks.queue_for_pinning();
        }
        run
    }

    pub fn finish<T>(self, result: SqlResult<T>) -> FinishedRun<T> {
        let has_wait_error = self.has_failed_wait.get() && result.as_ref().is_err_and(is_transient);
        // PostgreSQL checks constraints on the newest version, where the statement may succeed.
        let violates_constraint = |error: &SqlError| error.state.as_str().starts_with("23");
        // Procedural code would also see the objects that the holder has created or dropped.
        let has_outdated_catalog = || {
            self.is_original()
                && self.plan.is_some_and(Plan::may_run_functions)
                && !self.workspace.has_newest_schema(&self.transaction.session)
                && self.may_leave_snapshot()
        };
        if (self.may_follow_newer_holder.get()
            && (result.as_ref().is_err_and(violates_constraint) || has_outdated_catalog())
            && self.may_run_again())
            || (self.workspace.is_outdated && result.is_err())
        {
            self.mark_stale();
        }
        if self.omitted_lock_count.get() > 0 {
            self.inputs.has_undone_locks.set(false);
            self.mark_stale();
        }
        if !self.is_original() {
            self.effects.borrow_mut().clear_notices();
        }
        FinishedRun {
            result,
            state: self.state.get(),
            has_wait_error,
            effects: self.effects.into_inner(),
        }
    }

    pub fn is_original(&self) -> bool {
        matches!(self.kind, RunKind::Original | RunKind::Streamed | RunKind::Guarded)
    }

    pub fn is_pinned(&self) -> bool {
        self.transaction.locks.is_pinned()
    }

    pub fn is_stale(&self) -> bool {
        matches!(self.state.get(), RunState::Stale(_))
    }

    /// Returns whether the run may see an outdated version of something that it has locked.
    pub fn is_behind_head(&self) -> bool {
        !self.is_pinned() && !self.workspace.is_on_head(&self.transaction.session)
    }

    /// Returns `false` if the run is already final.
    pub fn mark_stale(&self) -> bool {
        let is_discardable = !self.is_pinned() || self.kind == RunKind::Guarded;
        assert!(is_discardable, "TXN-6 violated: a pinned run is stale");
        if self.state.get() == RunState::Tentative {
            self.state.set(RunState::Stale(Progress(self.transaction.locks.get_lock_count())));
        }
        self.is_stale()
    }

    pub fn stop_if_stale(&self) -> SqlResult<()> {
        match self.is_stale() {
            true => Err(SqlError::internal("the statement must run again on the newest version")),
            false => Ok(()),
        }
    }

    /// Fails, so that the statement runs again, unless the run is already final.
    pub fn stop_as_stale(&self) -> SqlResult<()> {
        self.mark_stale();
        self.stop_if_stale()
    }

    /// Fails, so that the statement runs again in a pinned transaction.
    pub fn stop_until_pinned(&self) -> SqlResult<()> {
        if !self.is_original() || !self.mark_stale() {
            return Err(create_serialization_error());
        }
        self.transaction.needs_pinning.set(true);
        self.stop_if_stale()
    }

    /// Makes the run final if it is not expected to become stale. Returns whether it is final.
    pub fn try_finalize(&self) -> bool {
        if self.state.get() == RunState::Tentative
            && (self.kind == RunKind::Streamed || self.is_pinned())
            && self.kind != RunKind::Guarded
            && !self.effects.borrow().has_sequence_conflict(&self.transaction.session)
        {
            self.state.set(RunState::Final);
            // From here on, the run may wait for its client.
            if self.kind == RunKind::Streamed {
                self.transaction.session.release_commit_lock();
            }
        }
        self.state.get() == RunState::Final
    }

    /// Follows each effect that other sessions can see.
    pub fn publish_if_final(&self) -> SqlResult<()> {
        match self.try_finalize() {
            true => self.effects.borrow_mut().publish_shared_effects(&self.transaction.session),
            false => Ok(()),
        }
    }

    /// Calls `acquire`, whose argument says whether it may wait. Returns whether the lock is held.
    pub fn request_lock(
        &self,
        should_wait: bool,
        acquire: impl Fn(bool) -> SqlResult<bool>,
    ) -> SqlResult<bool> {
        let is_acquired = acquire(false)?;
        if is_acquired || !should_wait {
            return Ok(is_acquired);
        }
        self.stop_if_stale()?;
        self.transaction.locks.prepare_to_wait()?;
        acquire(true).inspect_err(|_| self.has_failed_wait.set(true))?;
        self.may_follow_newer_holder.set(self.is_behind_head());
        Ok(true)
    }

    /// Takes the shared database lock, for a write that the plan has not announced.
    pub fn begin_writing(&self) -> SqlResult<()> {
        let TransactionContext { session, locks, .. } = self.transaction;
        if locks.get_mode() == LockingMode::Reading {
            self.request_grant(true, |should_wait| locks.begin_writing(should_wait))?;
            if !self.workspace.has_newest_schema(session) {
                self.stop_as_stale()?;
            }
        }
        Ok(())
    }

    /// Excludes DDL on `sequence`. A reader stays a reader, whose results are never compared with a
    /// newer version, unless the definition has changed since its snapshot.
    pub fn lock_sequence(&self, sequence: &Sequence) -> SqlResult<()> {
        let TransactionContext { session, locks, .. } = self.transaction;
        let lock =
            Lock::on_table(TableLock { table_id: sequence.id, mode: TableLockMode::RowExclusive });
        let grant = self.request_grant(true, |should_wait| locks.hold_lock(lock, should_wait))?;
        let is_current = grant == Some(Grant::Earlier)
            || self.is_pinned()
            || self.workspace.has_newest_schema(session)
            || session.database.header.borrow().has_sequence_definition(sequence);
        if !is_current {
            self.begin_writing()?;
            self.stop_as_stale()?;
        }
        Ok(())
    }

    /// Locks a row or a key. Returns whether the lock is held, which it always is if `should_wait`.
    pub fn acquire_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        // A replay is serialized before any open writer of a row that has its key.
        if self.kind == RunKind::ReplayWithoutLocks
            || (lock.mode == Mode::KEY_PROBE && !self.is_original())
        {
            return Ok(true);
        }
        if lock.mode != Mode::BLIND_UPDATE {
            self.upgrade_blind_locks()?;
        }
        // If no handler undoes this work again, the next replay waits for the lock.
        if should_wait
            && !self.is_original()
            && !self.is_pinned()
            && self.inputs.has_undone_locks.get()
        {
            if !self.acquire_current_lock(lock, false)? {
                self.omitted_lock_count.update(|count| count + 1);
            }
            return Ok(true);
        }
        self.acquire_current_lock(lock, should_wait)
    }

    /// Precedes an ordinary lock, and a value that must be in the order of the row locks. Only the
    /// last locks of a transaction are therefore blind, and regaining them keeps the client's order.
    pub fn upgrade_blind_locks(&self) -> SqlResult<()> {
        if !self.is_original() {
            return Ok(());
        }
        self.transaction
            .locks
            .upgrade_blind_locks(|lock| self.acquire_current_lock(lock, true).map(drop))
    }

    /// Takes `lock`, and marks the run as stale if what it protects has changed since the snapshot.
    fn acquire_current_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        let locks = &self.transaction.locks;
        self.begin_writing()?;
        self.escalate_if_large()?;
        let grant =
            self.request_grant(should_wait, |should_wait| locks.acquire_lock(lock, should_wait))?;
        if grant.is_some_and(|grant| grant != Grant::Earlier)
            && let Some(row) = lock.get_written_row()
        {
            self.transaction.ordered_values.borrow_mut().reset_write_position(row.table_id);
        }
        // An earlier grant was checked then, or has preceded the snapshot.
        if grant.is_some_and(|grant| grant != Grant::Earlier)
            && self.is_behind_head()
            && locks.is_stale(lock, self.workspace.get_snapshot_lsn())
            && !self.mark_stale()
        {
            return Err(create_serialization_error());
        }
        Ok(grant.is_some())
    }

    /// Returns whether the transaction has inserted `row`. No other transaction sees such a row, and
    /// its rowid may be in use for one of theirs, so it must not be locked.
    pub fn is_own_row(&self, row: RowId) -> bool {
        self.workspace.inserted_rows.contains(row)
            || self.workspace.connection.vfs.has_inserted(row)
    }

    /// Returns `false` for a reader that has used up its attempts.
    fn may_run_again(&self) -> bool {
        self.transaction.may_reader_continue.get()
            || self.transaction.locks.get_mode() != LockingMode::Reading
    }

    /// Implements [`Host::refresh_snapshot`](celldb_sql::Host::refresh_snapshot).
    pub fn require_new_snapshot(&self) -> SqlResult<()> {
        let TransactionContext { session, options, locks, .. } = self.transaction;
        let follows_holder = self.may_follow_newer_holder.get();
        if options.isolation == Isolation::ReadCommitted && self.effects.borrow().should_refresh {
            self.lock_unlocked_reads()?;
        }
        if !self.is_original()
            || !(follows_holder || self.has_slept_past_commit.get())
            || (follows_holder && self.may_run_again() && self.mark_stale())
            || options.isolation != Isolation::ReadCommitted
        {
            return Ok(());
        }
        if self.plan.is_some_and(Plan::is_block) {
            if locks.get_mode() == LockingMode::Reading
                && self.workspace.has_newest_schema(session)
                && !self.workspace.is_scanning()
            {
                self.may_follow_newer_holder.set(false);
                self.has_slept_past_commit.set(false);
                return self.workspace.advance_reader(session);
            }
            if self.transaction.may_write() {
                return self.stop_until_pinned();
            }
        }
        self.needs_current_tables.set(true);
        self.check_current_tables()
    }

    /// Fails if a table that the run has opened may have changed since its snapshot.
    pub fn check_current_tables(&self) -> SqlResult<()> {
        let TransactionContext { session, locks, .. } = self.transaction;
        let is_stale =
            |&table_id: &Oid| locks.is_table_stale(table_id, self.workspace.get_snapshot_lsn());
        if self.workspace.has_newest_schema(session)
            && !self.findings.borrow().table_ids.iter().any(is_stale)
        {
            return Ok(());
        }
        Err(SqlError::unsupported(
            "reading a table in a function at READ COMMITTED, after another transaction has committed during this wait,",
        ))
    }

    /// Implements `pg_sleep` in an original run.
    pub fn wait_for_timer(&self, duration: Duration) -> SqlResult<()> {
        let TransactionContext { session, options, locks, .. } = self.transaction;
        if self.workspace.is_outdated {
            self.mark_stale();
        }
        self.stop_if_stale()?;
        if !self.is_pinned() {
            session.release_commit_lock();
        } else if options.isolation == Isolation::ReadCommitted
            && self.plan.is_some_and(Plan::is_block)
            && !self.workspace.is_scanning()
        {
            // The block may be polling a table, which its next read locks again.
            locks.release_page_locks(TableLockMode::Share..=TableLockMode::Share);
        }
        session.interrupt.wait(tokio::time::sleep(duration))?;
        self.has_slept_past_commit.set(self.is_behind_head());
        Ok(())
    }

    fn is_large(&self) -> bool {
        let options = &self.transaction.session.database.engine.options;
        self.transaction.locks.get_lock_count() >= options.escalation.lock_count
            || self.has_large_overlay()
    }

    fn has_large_overlay(&self) -> bool {
        let options = &self.transaction.session.database.engine.options;
        self.workspace.connection.get_view().get_overlay_bytes()
            > options.escalation.overlay_bytes.min(options.max_transaction_bytes / 16)
    }

    fn is_at_size_limit(&self) -> bool {
        let options = &self.transaction.session.database.engine.options;
        self.transaction.locks.get_lock_count() >= options.escalation.max_lock_count
            || self.workspace.connection.get_view().get_overlay_bytes()
                > options.max_transaction_bytes / 4 * 3
    }

    /// Returns whether a large run should first fetch the pages of the tables that it only searches. A
    /// pinned one would stop their writers during these fetches.
    fn is_warming_cache(&self) -> bool {
        let TransactionContext { session, locks, .. } = self.transaction;
        let is_searched = |table: TableLock| table.mode < TableLockMode::RowExclusive;
        self.is_original()
            && locks.get_mode() == LockingMode::Optimistic
            && session.database.store.is_cold()
            && !self.has_large_overlay()
            && !self.is_at_size_limit()
            && locks.tables.borrow().list_uses().any(is_searched)
    }

    /// Keeps the memory of a large writer bounded. Once it has the locks for it, the run stops as a
    /// stale one, and the next run is pinned.
    pub fn escalate_if_large(&self) -> SqlResult<()> {
        let TransactionContext { options, locks, .. } = self.transaction;
        if !matches!(locks.get_mode(), LockingMode::Optimistic | LockingMode::Queued)
            || self.kind == RunKind::Streamed
            || !self.is_large()
        {
            return Ok(());
        }
        if self.is_warming_cache() {
            return Ok(());
        }
        locks.queue_for_pinning();
        let can_pin =
            self.request_lock(self.is_at_size_limit(), |should_wait| match should_wait {
                true => locks.wait_for_pinning_locks(options.isolation).map(|()| true),
                false => Ok(locks.can_pin(options.isolation)),
            })?;
        if can_pin { self.stop_as_stale() } else { Ok(()) }
    }
}

impl<T> FinishedRun<T> {
    /// Returns whether the run must be discarded.
    pub fn is_stale(&self, transaction: &TransactionContext) -> bool {
        matches!(self.state, RunState::Stale(_))
            || self.effects.has_sequence_conflict(&transaction.session)
    }

    /// Makes the effects permanent. Returns the result of the run, and the rows to send.
    pub fn keep(self, transaction: &TransactionContext) -> SqlResult<(SqlResult<T>, RowBuffer)> {
        assert!(!self.is_stale(transaction), "TXN-3 violated: a stale run is kept");
        Ok((self.result, self.effects.keep(transaction)?))
    }

    /// Undoes the effects, and invalidates the overlay. Fails if the statement must not run again.
    pub fn discard(
        self,
        transaction: &TransactionContext,
        workspace: &mut Workspace,
    ) -> SqlResult<Progress> {
        assert_ne!(self.state, RunState::Final, "TXN-5 violated: a final run is discarded");
        (workspace.is_valid, workspace.is_outdated) = (false, false);
        self.effects.discard(transaction, &workspace.connection.sql)?;
        transaction.session.interrupt.check_cancellation()?;
        match (self.result, self.state) {
            (Err(error), _) if self.has_wait_error => Err(error),
            (_, RunState::Stale(progress)) => Ok(progress),
            _ => Ok(Progress::default()),
        }
    }
}
