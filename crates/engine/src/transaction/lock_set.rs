//! The locks of one transaction, and its locking mode.

use std::cell::{Cell, RefCell};
use std::ops::RangeBounds;
use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::Lsn;
use celldb_sql::catalog::Oid;
use celldb_sql::{LockMode, RowId, TableLock, TableLockMode};
use celldb_sql_types::{SqlResult, SqlState, sql_error};
use rustc_hash::FxHashSet;

use super::stall_limit::start_stall_limit;
use super::table_set::TableSet;
use super::{Isolation, create_serialization_error};
use crate::advisory_locks::LockScope;
use crate::locks::{Acquisition, Lock, LockTarget, Mode};
use crate::session::SessionState;

const SHARED_DATABASE: Lock = Lock { target: LockTarget::Database, mode: Mode::SHARED };
const EXCLUSIVE_DATABASE: Lock = Lock { target: LockTarget::Database, mode: Mode::EXCLUSIVE };

/// A retry that would need more row locks in advance takes the database lock instead.
const MAX_RETRY_ROW_LOCK_COUNT: usize = 256;

/// How a transaction is protected from the others. Only the transaction itself changes its mode, so
/// a grant that happens while it is suspended changes nothing about the work in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LockingMode {
    /// It has written nothing. It holds only advisory locks, and those of `nextval` and `LOCK TABLE`.
    Reading,
    /// It shares its tables with other writers, locks rows and keys, and records its history.
    Optimistic,
    /// It has requested the maintenance lock and the pages of its tables, and works like an
    /// `Optimistic` one whether or not they have been granted.
    Queued,
    /// It holds the maintenance lock, and no other transaction can change the tables in its overlay.
    /// It needs no row locks and no history. This mode lasts until the transaction ends.
    Pinned,
}

pub(crate) struct LockSet {
    pub(super) session: Rc<SessionState>,
    mode: Cell<LockingMode>,
    /// See [`TransactionOptions::is_exclusive`](super::TransactionOptions::is_exclusive).
    is_exclusive: Cell<bool>,
    has_exclusive_database_lock: Cell<bool>,
    /// Whether DDL needs that lock until the transaction ends.
    has_locked_definitions: Cell<bool>,
    /// The page locks last until the transaction ends, like the database and maintenance locks.
    pub(super) tables: RefCell<TableSet>,
    /// The locks that a savepoint releases, in order of acquisition.
    locks: RefCell<Vec<Lock>>,
    /// The blind update locks that have not been upgraded. Another transaction may revoke them.
    blind_locks: RefCell<Vec<Lock>>,
    /// The locks of the discarded runs of the current statement. Each stays held, and returns to
    /// `locks` when it is requested again, so that `locks` has the order of the final run.
    retained_locks: RefCell<FxHashSet<Lock>>,
    /// Whether attempts are being discarded without progress. The row, key and advisory locks that a run
    /// gives up then stay held as optional ones, so that a later run has all of them at once.
    pub(super) is_starving: Cell<bool>,
    /// Whether it has begun with the row locks of its previous attempt.
    has_retry_row_locks: Cell<bool>,
    /// Whether it has used `SKIP LOCKED`, `NOWAIT` or a `pg_try_advisory` function, or has changed a
    /// timeout. A retry that took its row locks in advance would ignore these.
    pub(super) has_limited_waits: Cell<bool>,
    /// See [`stall_limit`](super::stall_limit).
    pub(super) has_lost_pages: Cell<bool>,
}

impl LockSet {
    pub fn new(session: &Rc<SessionState>, is_exclusive: bool) -> Rc<Self> {
        let locks = Rc::new(Self {
            session: session.clone(),
            mode: Cell::new(LockingMode::Reading),
            is_exclusive: Cell::new(is_exclusive),
            has_exclusive_database_lock: Cell::new(false),
            has_locked_definitions: Cell::new(false),
            tables: RefCell::new(TableSet::new()),
            locks: RefCell::default(),
            blind_locks: RefCell::default(),
            retained_locks: RefCell::default(),
            is_starving: Cell::new(false),
            has_retry_row_locks: Cell::new(false),
            has_limited_waits: Cell::new(false),
            has_lost_pages: Cell::new(false),
        });
        session.transaction_locks.replace(Rc::downgrade(&locks));
        locks
    }

    pub(super) fn get_mode(&self) -> LockingMode {
        self.mode.get()
    }

    pub fn is_pinned(&self) -> bool {
        self.mode.get() == LockingMode::Pinned
    }

    pub fn is_exclusive(&self) -> bool {
        self.is_exclusive.get()
    }

    /// Fails if other transactions may have changed the tables of a pinned transaction.
    pub fn check_pages_held(&self) -> SqlResult<()> {
        if self.has_lost_pages.get() {
            return Err(sql_error!(
                SERIALIZATION_FAILURE,
                "the transaction has delayed other writers for too long after a takeover"
            )
            .with_hint("The transaction might succeed if retried."));
        }
        Ok(())
    }

    /// Like the other requests, it returns [`Acquisition::Blocked`] only if `should_wait` is false.
    fn request_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<Acquisition> {
        let mut acquisition = self.session.acquire_lock(lock, false)?;
        if acquisition == Acquisition::Blocked && should_wait {
            self.prepare_to_wait()?;
            self.release_later_blind_locks(lock.target);
            // The holder of `LOCK TABLE` may be about to write.
            if matches!(lock.target, LockTarget::Table(_)) && self.has_exclusive_database_lock.get()
            {
                self.session.give_up_exclusion();
            }
            acquisition = self.session.acquire_lock(lock, true)?;
        }
        let has_pages = self.session.regain_revoked_locks(should_wait);
        if acquisition == Acquisition::Granted && has_pages != Ok(true) {
            self.session.release_lock(lock);
        }
        Ok(if has_pages? { acquisition } else { Acquisition::Blocked })
    }

    /// Releases the locks that PostgreSQL would not hold, so that they take no part in a deadlock.
    pub fn prepare_to_wait(&self) -> SqlResult<()> {
        // The replay of a prefix needs a lock that its first run did not, and cannot start again.
        if self.is_pinned() && self.session.has_commit_lock() {
            return Err(create_serialization_error());
        }
        self.retained_locks.take().into_iter().for_each(|lock| self.give_up_lock(lock));
        if self.mode.get() == LockingMode::Queued {
            self.withdraw_pinning_locks();
        }
        Ok(())
    }

    /// Releases a lock that the run has needed, and that the next run is likely to need again.
    fn give_up_lock(&self, lock: Lock) {
        if !self.is_starving.get() || !is_kept_while_starving(lock) {
            return self.release_lock(lock);
        }
        let advisory_locks = &mut *self.session.advisory_locks.borrow_mut();
        advisory_locks.remove_lock(lock, LockScope::Transaction);
        if !advisory_locks.has_lock(lock) {
            self.session.database.locks.make_optional(&self.session.lock_owner, lock);
        }
    }

    /// Follows the last of the attempts that have set `is_starving`.
    pub(super) fn stop_starving(&self) {
        self.is_starving.set(false);
        self.release_optional_locks(is_kept_while_starving);
    }

    pub(super) fn release_optional_locks(&self, is_selected: impl Fn(Lock) -> bool) {
        self.session.database.locks.release_optional_locks(&self.session.lock_owner, is_selected);
    }

    /// Must precede any write or row lock.
    pub fn begin_writing(&self, should_wait: bool) -> SqlResult<Acquisition> {
        if self.mode.get() != LockingMode::Reading {
            return Ok(Acquisition::AlreadyHeld);
        }
        let acquisition = self.request_lock(SHARED_DATABASE, should_wait)?;
        if acquisition != Acquisition::Blocked {
            self.mode.set(LockingMode::Optimistic);
        }
        Ok(acquisition)
    }

    /// Excludes all other writers but a pinned one.
    pub fn lock_database_exclusively(&self, should_wait: bool) -> SqlResult<Acquisition> {
        if self.is_exclusive()
            && self.mode.get() == LockingMode::Reading
            && !self.is_held(EXCLUSIVE_DATABASE)
        {
            self.session.acquire_retry_locks()?;
        }
        let acquisition = self.request_lock(EXCLUSIVE_DATABASE, should_wait)?;
        if acquisition != Acquisition::Blocked {
            self.has_exclusive_database_lock.set(true);
            self.mode.update(|mode| mode.max(LockingMode::Optimistic));
        }
        Ok(acquisition)
    }

    pub fn lock_database_for_definition(&self, should_wait: bool) -> SqlResult<Acquisition> {
        self.has_locked_definitions.set(true);
        self.lock_database_exclusively(should_wait)
    }

    /// Turns an exclusive transaction into an ordinary one, whose row locks and history it has too.
    /// Returns whether it was exclusive.
    pub fn stop_excluding_writers(&self) -> bool {
        if !self.is_starving.get() {
            self.release_optional_locks(|lock| matches!(lock.target, LockTarget::Advisory(_)));
        }
        let was_exclusive = self.is_exclusive.take();
        if !was_exclusive || !self.has_exclusive_database_lock.get() {
            return was_exclusive;
        }
        if !self.is_pinned() {
            // Each of these is weaker than a lock that the transaction holds, so none is blocked.
            let SessionState { database, lock_owner, .. } = &*self.session;
            database.locks.try_acquire(lock_owner, SHARED_DATABASE);
            // A use whose table lock is awaited gets no pages, which that lock's holder may need.
            let find_held_use = |table: TableLock| {
                [table.mode, TableLockMode::RowShare]
                    .into_iter()
                    .map(|mode| TableLock { mode, ..table })
                    .find(|&table| self.is_held(Lock::on_table(table)))
            };
            let uses = Vec::from_iter(self.tables.borrow().list_uses().filter_map(find_held_use));
            for table in uses.into_iter().filter(|table| table.mode != TableLockMode::AccessShare) {
                if database.locks.try_acquire(lock_owner, Lock::on_pages(table))
                    != Acquisition::Blocked
                {
                    self.tables.borrow_mut().add_page_lock(table);
                }
            }
            self.release_page_locks(TableLockMode::Share..);
        }
        if !self.has_locked_definitions.get() {
            self.has_exclusive_database_lock.set(false);
            self.session.release_lock(EXCLUSIVE_DATABASE);
        }
        true
    }

    /// Like [`lock_database_exclusively`](Self::lock_database_exclusively), but returns `false` after
    /// `timeout`, or beside a pinned transaction, for whose tables the holder might have to wait, or
    /// if the row locks of the previous attempt take its place.
    pub fn try_lock_database_exclusively(&self, timeout: Duration) -> SqlResult<bool> {
        let SessionState { database, lock_owner, interrupt, .. } = &*self.session;
        let locks = &database.locks;
        self.session.acquire_retry_locks()?;
        if self.session.has_stalled_writers.take()
            || self.acquire_retry_row_locks()?
            || locks.is_locked(LockTarget::Maintenance)
        {
            return Ok(false);
        }
        match locks.wait_for_lock(lock_owner, EXCLUSIVE_DATABASE, Some(timeout), interrupt) {
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => return Ok(false),
            result => result?,
        }
        if locks.is_locked(LockTarget::Maintenance) {
            self.session.release_lock(EXCLUSIVE_DATABASE);
            return Ok(false);
        }
        self.is_exclusive.set(true);
        self.lock_database_exclusively(true).map(|_| true)
    }

    /// Follows a failure for an early value. The next attempt takes these row locks before it obtains
    /// its values, and so needs no database lock, unless this attempt has done that in vain.
    pub fn save_row_locks_for_retry(&self) {
        if self.has_limited_waits.get() {
            return;
        }
        let is_row_lock = |lock: &Lock| {
            matches!(lock.target, LockTarget::Row(_)) && lock.mode != Mode::BLIND_UPDATE
        };
        let row_locks = Vec::from_iter(self.locks.borrow().iter().copied().filter(is_row_lock));
        if !self.has_retry_row_locks.get() && row_locks.len() <= MAX_RETRY_ROW_LOCK_COUNT {
            self.session.late_row_locks.replace(row_locks);
        }
    }

    /// Takes the saved row locks as optional ones. Returns whether there are any.
    fn acquire_retry_row_locks(&self) -> SqlResult<bool> {
        let SessionState { database, lock_owner, retry_row_locks, .. } = &*self.session;
        let row_locks = retry_row_locks.borrow().clone();
        self.has_retry_row_locks.set(!row_locks.is_empty());
        for lock in row_locks {
            self.begin_writing(true)?;
            if self.request_lock(lock, true)? == Acquisition::Granted {
                database.locks.make_optional(lock_owner, lock);
            }
        }
        Ok(self.has_retry_row_locks.get())
    }

    /// Takes the locks that a transaction which is not pinned needs for the use `table`.
    pub fn open_table(&self, table: TableLock, should_wait: bool) -> SqlResult<Acquisition> {
        self.tables.borrow_mut().record_use(table);
        if self.mode.get() == LockingMode::Reading {
            let lock = Lock { target: LockTarget::TableReads(table.table_id), mode: Mode::SHARED };
            return self.session.probe_lock(lock, should_wait);
        }
        if self.is_exclusive() {
            // A wait for it ends the exclusion.
            let acquisition = self.probe_table_lock(table, should_wait)?;
            if acquisition == Acquisition::Blocked {
                return Ok(acquisition);
            }
        }
        let page_mode = match (table.mode, self.is_exclusive()) {
            (TableLockMode::AccessShare, false) => {
                return self.hold_lock(Lock::on_table(table), should_wait);
            }
            (mode, false) => mode,
            // The database lock does not exclude a pinned transaction.
            (TableLockMode::AccessShare, true) => TableLockMode::Share,
            (_, true) => TableLockMode::ShareRowExclusive,
        };
        let pages = TableLock { mode: page_mode, ..table };
        // The holder of the pages may go on to DDL, for which it would wait for the table lock.
        if !self.tables.borrow_mut().has_page_lock(pages)
            && self.probe_lock(Lock::on_pages(pages), should_wait)? == Acquisition::Blocked
        {
            return Ok(Acquisition::Blocked);
        }
        let acquisition = self.hold_lock(Lock::on_table(table), should_wait)?;
        if acquisition == Acquisition::Blocked {
            return Ok(acquisition);
        }
        match self.lock_pages(pages, should_wait)? {
            Acquisition::AlreadyHeld => Ok(acquisition),
            page_acquisition => Ok(page_acquisition),
        }
    }

    fn probe_table_lock(&self, table: TableLock, should_wait: bool) -> SqlResult<Acquisition> {
        let acquisition = self.request_lock(Lock::on_table(table), should_wait)?;
        if acquisition == Acquisition::Granted {
            self.release_lock(Lock::on_table(table));
        }
        Ok(acquisition)
    }

    /// Requests `lock` without keeping it.
    pub fn probe_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<Acquisition> {
        match self.session.probe_lock(lock, false)? {
            Acquisition::Blocked if should_wait => {
                self.prepare_to_wait()?;
                self.session.probe_lock(lock, true)
            }
            acquisition => Ok(acquisition),
        }
    }

    /// Follows a rollback of the steps from `step_index` on. Releases the pages of the tables that no
    /// earlier step has written.
    pub fn release_later_pages(&self, step_index: usize) {
        if self.mode.get() == LockingMode::Optimistic && !self.is_exclusive() {
            let release = |lock| self.session.release_lock(Lock::on_pages(lock));
            self.tables.borrow_mut().remove_later_page_locks(step_index, release);
        }
    }

    /// Makes the readers of a table wait.
    pub fn lock_reads(&self, table_id: Oid, should_wait: bool) -> SqlResult<Acquisition> {
        self.hold_lock(
            Lock { target: LockTarget::AnyTableReads, mode: Mode::SHARED },
            should_wait,
        )?;
        let lock = Lock { target: LockTarget::TableReads(table_id), mode: Mode::EXCLUSIVE };
        self.hold_lock(lock, should_wait)
    }

    pub fn lock_pages(&self, lock: TableLock, should_wait: bool) -> SqlResult<Acquisition> {
        if self.tables.borrow_mut().has_page_lock(lock) {
            return Ok(Acquisition::AlreadyHeld);
        }
        let acquisition = self.request_lock(Lock::on_pages(lock), should_wait)?;
        if acquisition != Acquisition::Blocked {
            self.tables.borrow_mut().add_page_lock(lock);
        }
        Ok(acquisition)
    }

    /// Makes a writer request the locks of a pinned one without waiting for them. Waiting could
    /// deadlock two large transactions that PostgreSQL would run side by side.
    pub fn queue_for_pinning(&self) {
        if self.mode.get() == LockingMode::Optimistic {
            self.enter_queue();
            metrics::counter!("celldb_compute_escalations_total").increment(1);
        }
    }

    fn enter_queue(&self) {
        let tables = &mut *self.tables.borrow_mut();
        tables.limit_prefix(tables.step_index);
        self.mode.set(LockingMode::Queued);
    }

    /// Renews the requests of a `Queued` transaction, behind which new writers of its tables wait.
    /// Returns whether all have been granted, so that a rebase leads to `Pinned`.
    pub fn can_pin(&self, isolation: Isolation) -> bool {
        let SessionState { database, lock_owner, .. } = &*self.session;
        let enqueue = |lock| database.locks.enqueue(lock_owner, lock) != Acquisition::Blocked;
        if self.mode.get() != LockingMode::Queued || !enqueue(Lock::MAINTENANCE) {
            return false;
        }
        let (tables, mut has_all_locks) = (&mut *self.tables.borrow_mut(), true);
        let [_, locks] = tables.list_pinning_locks(isolation);
        for lock in locks {
            tables.add_page_lock(lock);
            has_all_locks &= enqueue(Lock::on_pages(lock));
        }
        has_all_locks
    }

    /// Blocks until [`can_pin`](Self::can_pin).
    pub fn wait_for_pinning_locks(&self, isolation: Isolation) -> SqlResult<()> {
        self.begin_writing(true)?;
        self.enter_queue();
        let wait = || {
            self.session.acquire_lock(Lock::MAINTENANCE, true)?;
            // This queues for all tables at once.
            self.can_pin(isolation);
            let [_, locks] = self.tables.borrow().list_pinning_locks(isolation);
            (locks.into_iter()).try_for_each(|lock| {
                self.session.acquire_lock(Lock::on_pages(lock), true).map(drop)
            })
        };
        wait().inspect_err(|_| {
            self.withdraw_pinning_locks();
            self.mode.set(LockingMode::Optimistic);
        })
    }

    fn withdraw_pinning_locks(&self) {
        self.session.release_lock(Lock::MAINTENANCE);
        // Without other writers, no request is queued, and the transaction needs some of the locks.
        if !self.has_exclusive_database_lock.get() {
            self.release_page_locks(TableLockMode::Share..);
        }
    }

    pub fn release_page_locks(&self, modes: impl RangeBounds<TableLockMode>) {
        let release = |lock| self.session.release_lock(Lock::on_pages(lock));
        self.tables.borrow_mut().remove_page_locks(modes, release);
    }

    /// The only transition to `Pinned`, which the caller must follow with a rebase. Returns whether
    /// the transaction is in that mode.
    pub fn try_pin(&self, isolation: Isolation) -> bool {
        if self.can_pin(isolation) {
            self.mode.set(LockingMode::Pinned);
            self.session.release_commit_lock();
            self.session.release_lock(SHARED_DATABASE);
            start_stall_limit(&self.session);
            metrics::counter!("celldb_compute_pinned_transactions_total").increment(1);
        }
        self.is_pinned()
    }

    /// Locks a row or a key.
    pub fn acquire_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<Acquisition> {
        let is_probe = match self.mode.get() {
            LockingMode::Reading => panic!("TXN-4 violated: a reader requests {lock:?}"),
            LockingMode::Optimistic | LockingMode::Queued => lock.mode == Mode::KEY_PROBE,
            LockingMode::Pinned => {
                debug_assert!(self.has_pages_of(lock), "{lock:?} is neither held nor covered");
                true
            }
        };
        if !is_probe {
            return self.hold_lock(lock, should_wait);
        }
        let acquisition = self.request_lock(lock, should_wait)?;
        if acquisition == Acquisition::Granted {
            self.give_up_lock(lock);
        }
        Ok(acquisition)
    }

    /// Returns `false` if `lock` is for a row of a table that other transactions can write.
    fn has_pages_of(&self, lock: Lock) -> bool {
        let LockTarget::Row(RowId { table_id, .. }) = lock.target else { return true };
        let lock = TableLock { table_id, mode: TableLockMode::Exclusive };
        self.tables.borrow_mut().has_page_lock(lock)
    }

    /// Takes a lock that is held until the transaction or the savepoint ends.
    pub fn hold_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<Acquisition> {
        let acquisition = self.request_lock(lock, should_wait)?;
        if acquisition != Acquisition::Blocked
            && (self.remove_retained_lock(lock) || acquisition == Acquisition::Granted)
        {
            self.add_lock(lock);
        }
        Ok(acquisition)
    }

    /// Takes a transaction-level advisory lock.
    pub fn acquire_advisory_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        if !self.remove_retained_lock(lock) {
            if self.has_advisory_lock(lock) {
                return Ok(true);
            }
            if !self.session.acquire_advisory_lock(lock, LockScope::Transaction, should_wait)? {
                return Ok(false);
            }
        }
        self.add_lock(lock);
        Ok(true)
    }

    fn has_advisory_lock(&self, lock: Lock) -> bool {
        self.session.advisory_locks.borrow().get_count(lock, LockScope::Transaction) > 0
    }

    fn add_lock(&self, lock: Lock) {
        self.locks.borrow_mut().push(lock);
        if lock.mode == Mode::BLIND_UPDATE {
            self.blind_locks.borrow_mut().push(lock);
        }
    }

    fn release_lock(&self, lock: Lock) {
        match lock.target {
            LockTarget::Advisory(_) => {
                self.session.release_advisory_lock(lock, LockScope::Transaction)
            }
            _ => self.session.release_lock(lock),
        }
    }

    /// Returns the rows whose locks permit a change.
    pub fn list_written_rows(&self) -> Vec<RowId> {
        self.locks.borrow().iter().copied().filter_map(Lock::get_written_row).collect()
    }

    pub fn get_lock_count(&self) -> usize {
        self.locks.borrow().len()
    }

    /// Releases all but the first `lock_count` locks. The database lock stays.
    pub fn release_later_locks(&self, lock_count: usize) {
        self.remove_later_locks(lock_count, |lock| self.release_lock(lock));
    }

    /// Like [`release_later_locks`](Self::release_later_locks), for an exception handler.
    pub fn give_up_later_locks(&self, lock_count: usize) {
        self.remove_later_locks(lock_count, |lock| self.give_up_lock(lock));
    }

    /// Moves all but the first `lock_count` locks to `retained_locks`.
    pub fn retain_later_locks(&self, lock_count: usize) {
        self.remove_later_locks(lock_count, |lock| {
            _ = self.retained_locks.borrow_mut().insert(lock)
        });
    }

    fn remove_later_locks(&self, lock_count: usize, handle_lock: impl FnMut(Lock)) {
        let mut locks = self.locks.borrow_mut();
        if lock_count < locks.len() {
            locks.drain(lock_count..).for_each(handle_lock);
            // A removed lock may have been the upgrade or the renewal of a blind lock that remains.
            let remaining = locks.iter().filter(|lock| lock.mode == Mode::BLIND_UPDATE);
            self.blind_locks.replace(remaining.copied().collect());
        }
    }

    /// Keeps a session-level advisory lock held for the next run, after the session has released it.
    pub fn retain_advisory_lock(&self, lock: Lock) {
        let advisory_locks = &self.session.advisory_locks;
        if advisory_locks.borrow().has_lock(lock) && !self.has_advisory_lock(lock) {
            advisory_locks.borrow_mut().add_lock(lock, LockScope::Transaction);
            self.retained_locks.borrow_mut().insert(lock);
        }
    }

    /// Takes `lock` for the next run, unless that needs a wait.
    pub fn try_retain_lock(&self, lock: Lock) {
        let SessionState { database, lock_owner, .. } = &*self.session;
        if database.locks.try_acquire(lock_owner, lock) == Acquisition::Granted {
            self.retained_locks.borrow_mut().insert(lock);
        }
    }

    fn remove_retained_lock(&self, lock: Lock) -> bool {
        let mut retained_locks = self.retained_locks.borrow_mut();
        !retained_locks.is_empty() && retained_locks.remove(&lock)
    }

    /// Releases `lock` if it is a retained one.
    pub fn release_retained_lock(&self, lock: Lock) {
        if self.remove_retained_lock(lock) {
            self.release_lock(lock);
        }
    }

    /// Releases the locks that only discarded runs have requested.
    pub fn release_retained_locks(&self) {
        if !self.retained_locks.borrow().is_empty() {
            self.retained_locks.take().into_iter().for_each(|lock| self.release_lock(lock));
        }
    }

    /// Returns whether a commit after `snapshot_lsn` may have changed what `lock` protects.
    pub fn is_stale(&self, lock: Lock, snapshot_lsn: Lsn) -> bool {
        let database = &self.session.database;
        snapshot_lsn != database.store.get_head().lsn
            && database.recent_commits.borrow().has_conflict(lock, snapshot_lsn)
    }

    /// Returns whether a commit after `snapshot_lsn` may have changed the table `table_id`.
    pub fn is_table_stale(&self, table_id: Oid, snapshot_lsn: Lsn) -> bool {
        let database = &self.session.database;
        snapshot_lsn != database.store.get_head().lsn
            && database.recent_commits.borrow().has_changed_table(table_id, snapshot_lsn)
    }

    /// Passes the ordinary lock for each blind update lock to `acquire`.
    pub fn upgrade_blind_locks(
        &self,
        mut acquire: impl FnMut(Lock) -> SqlResult<()>,
    ) -> SqlResult<()> {
        if self.is_pinned() {
            return Ok(());
        }
        let blind_locks = self.blind_locks.borrow().clone();
        for blind_lock in blind_locks {
            acquire(Lock { mode: Mode::Row(LockMode::NoKeyUpdate), ..blind_lock })?;
        }
        self.blind_locks.borrow_mut().clear();
        Ok(())
    }

    /// Precedes a wait for `target`. If that renews or upgrades a blind update lock, the later ones
    /// count as revoked, so that the transaction does not wait against the order of its statements.
    fn release_later_blind_locks(&self, target: LockTarget) {
        let blind_locks = self.blind_locks.borrow();
        let Some(index) = blind_locks.iter().position(|lock| lock.target == target) else { return };
        let (earlier_locks, later_locks) = blind_locks.split_at(index + 1);
        let earlier_locks = FxHashSet::from_iter(earlier_locks);
        for lock in later_locks.iter().filter(|lock| !earlier_locks.contains(lock)) {
            self.session.release_lock(*lock);
        }
    }

    /// Returns a blind update lock that another transaction has revoked.
    pub fn find_revoked_lock(&self) -> Option<Lock> {
        let blind_locks = self.blind_locks.borrow();
        blind_locks.iter().copied().find(|&lock| !self.is_pinned() && !self.is_held(lock))
    }

    /// Asserts TXN-4, just before a commit. A revoked blind update lock has been upgraded or renewed.
    pub fn assert_locks_held(&self) {
        assert_ne!(self.mode.get(), LockingMode::Reading, "TXN-4 violated: a reader commits");
        let is_lost = |lock: &Lock| lock.mode != Mode::BLIND_UPDATE && !self.is_held(*lock);
        debug_assert_eq!(self.locks.borrow().iter().copied().find(is_lost), None, "TXN-4 violated");
    }

    /// Tells transactions on older snapshots which rows the commit at `lsn` may have changed.
    pub fn publish_commit(&self, lsn: Lsn) {
        let database = &self.session.database;
        let mut recent_commits = database.recent_commits.borrow_mut();
        match database.store.get_oldest_snapshot_lsn().filter(|_| !self.is_pinned()) {
            Some(oldest_snapshot_lsn) => {
                recent_commits.add_commit(lsn, &self.locks.borrow(), oldest_snapshot_lsn);
                recent_commits.add_written_tables(lsn, self.tables.borrow().list_written_tables());
            }
            None => recent_commits.forget_commits(lsn),
        }
    }

    fn is_held(&self, lock: Lock) -> bool {
        self.session.database.locks.is_held(&self.session.lock_owner, lock)
    }
}

fn is_kept_while_starving(lock: Lock) -> bool {
    matches!(lock.target, LockTarget::Row(_) | LockTarget::Key(_) | LockTarget::Advisory(_))
}

impl Drop for LockSet {
    fn drop(&mut self) {
        self.release_optional_locks(|_| true);
        self.release_retained_locks();
        self.release_later_locks(0);
        if self.mode.get() >= LockingMode::Queued {
            self.release_lock(Lock::MAINTENANCE);
        }
        if self.has_exclusive_database_lock.get() {
            self.release_lock(EXCLUSIVE_DATABASE);
        }
        if self.mode.get() != LockingMode::Reading {
            self.release_page_locks(..);
            self.release_lock(Lock { target: LockTarget::EarlierWriters, mode: Mode::SHARED });
            self.release_lock(SHARED_DATABASE);
        }
    }
}
