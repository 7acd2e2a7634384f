//! The locks of one transaction, and its locking mode.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_protocol::Lsn;
use celldb_sql::LockMode;
use celldb_sql_types::SqlResult;
use rustc_hash::FxHashSet;

use crate::advisory_locks::LockScope;
use crate::locks::{Acquisition, Lock, LockTarget};
use crate::session::SessionState;

const SHARED_DATABASE: Lock = Lock { target: LockTarget::Database, mode: LockMode::Share };
const EXCLUSIVE_DATABASE: Lock = Lock { target: LockTarget::Database, mode: LockMode::Update };

/// How a transaction is protected from the others. Only the transaction itself changes its mode, so
/// a grant that happens while it is suspended changes nothing about the work in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LockingMode {
    /// It has written nothing. It holds only advisory locks and, after `nextval`, a share of the
    /// database lock.
    Reading,
    /// It shares the database lock, locks rows and keys, and records its history.
    Optimistic,
    /// It has requested the exclusive database lock, and works like an `Optimistic` one whether or
    /// not that has been granted: its snapshot may be behind the head.
    Queued,
    /// It holds the exclusive database lock and its snapshot is the head, which therefore cannot
    /// move. It needs no row locks and no history. This mode lasts until the transaction ends.
    Pinned,
}

pub(super) struct LockSet {
    session: Rc<SessionState>,
    mode: Cell<LockingMode>,
    has_shared_database_lock: Cell<bool>,
    /// All but the database locks, in order of acquisition.
    locks: RefCell<Vec<Lock>>,
    /// The blind update locks that have not been upgraded. Another transaction may revoke them.
    blind_locks: RefCell<Vec<Lock>>,
    /// The locks of the discarded runs of the current statement. Each stays held, and returns to
    /// `locks` when it is requested again, so that `locks` has the order of the final run.
    retained_locks: RefCell<FxHashSet<Lock>>,
}

impl LockSet {
    pub fn new(session: Rc<SessionState>) -> Self {
        Self {
            session,
            mode: Cell::new(LockingMode::Reading),
            has_shared_database_lock: Cell::new(false),
            locks: RefCell::default(),
            blind_locks: RefCell::default(),
            retained_locks: RefCell::default(),
        }
    }

    pub fn get_mode(&self) -> LockingMode {
        self.mode.get()
    }

    pub fn is_pinned(&self) -> bool {
        self.mode.get() == LockingMode::Pinned
    }

    /// Must precede any write or row lock. Like the other requests, it returns whether the lock is
    /// held, which it always is if `should_wait`.
    pub fn lock_database_shared(&self, should_wait: bool) -> SqlResult<bool> {
        if self.mode.get() == LockingMode::Reading && self.lock_schema(should_wait)? {
            self.mode.set(LockingMode::Optimistic);
        }
        Ok(self.mode.get() != LockingMode::Reading)
    }

    /// Takes the shared database lock without a change of mode, so a reader keeps its snapshot.
    pub fn lock_schema(&self, should_wait: bool) -> SqlResult<bool> {
        if !self.has_shared_database_lock.get() {
            let acquisition = self.session.acquire_lock(SHARED_DATABASE, should_wait)?;
            self.has_shared_database_lock.set(acquisition != Acquisition::Blocked);
        }
        Ok(self.has_shared_database_lock.get())
    }

    pub fn lock_database_exclusively(&self, should_wait: bool) -> SqlResult<bool> {
        // A failed wait withdraws an earlier request too.
        let withdraw = |_: &_| self.mode.update(|mode| mode.min(LockingMode::Optimistic));
        let acquisition = self.session.acquire_lock(EXCLUSIVE_DATABASE, should_wait);
        let is_held = acquisition.inspect_err(withdraw)? != Acquisition::Blocked;
        if is_held {
            self.mode.update(|mode| mode.max(LockingMode::Queued));
        }
        Ok(is_held)
    }

    /// Makes a writer queue for the exclusive lock without waiting. New writers wait behind it, so
    /// the head moves at most once more for each open one. Waiting here could deadlock two large
    /// transactions that PostgreSQL would run side by side.
    pub fn queue_for_database_lock(&self) {
        if self.mode.get() == LockingMode::Optimistic {
            self.session.database.locks.enqueue(&self.session.lock_owner, EXCLUSIVE_DATABASE);
            self.mode.set(LockingMode::Queued);
            metrics::counter!("celldb_compute_escalations_total").increment(1);
        }
    }

    /// Returns whether the exclusive lock has been granted, so that a rebase leads to `Pinned`.
    pub fn has_database_lock(&self) -> bool {
        self.mode.get() >= LockingMode::Queued && self.is_held(EXCLUSIVE_DATABASE)
    }

    /// The only transition to `Pinned`. Returns whether the transaction is in that mode.
    pub fn try_pin(&self, snapshot_lsn: Lsn) -> bool {
        let head_lsn = self.session.database.store.get_head().lsn;
        if self.is_pinned() {
            assert_eq!(
                snapshot_lsn, head_lsn,
                "TXN-6 violated: the head has left a pinned snapshot"
            );
        } else if snapshot_lsn == head_lsn && self.has_database_lock() {
            self.mode.set(LockingMode::Pinned);
            metrics::counter!("celldb_compute_pinned_transactions_total").increment(1);
        }
        self.is_pinned()
    }

    /// Locks a row or a key.
    pub fn acquire_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        match self.mode.get() {
            LockingMode::Reading => panic!("TXN-4 violated: a reader requests {lock:?}"),
            LockingMode::Optimistic | LockingMode::Queued => {}
            LockingMode::Pinned => return Ok(true),
        }
        let was_retained = self.remove_retained_lock(lock);
        match self.session.acquire_lock(lock, should_wait)? {
            Acquisition::Blocked => return Ok(false),
            _ if lock.mode == LockMode::KeyProbe => self.release_lock(lock),
            Acquisition::AlreadyHeld if !was_retained => {}
            Acquisition::AlreadyHeld | Acquisition::Granted => self.add_lock(lock),
        }
        Ok(true)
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
        if lock.mode == LockMode::BlindUpdate {
            self.blind_locks.borrow_mut().push(lock);
        }
    }

    fn release_lock(&self, lock: Lock) {
        match lock.target {
            LockTarget::Advisory(_) => {
                self.session.release_advisory_lock(lock, LockScope::Transaction)
            }
            _ => self.session.database.locks.release(&self.session.lock_owner, lock),
        }
    }

    pub fn get_lock_count(&self) -> usize {
        self.locks.borrow().len()
    }

    /// Releases all but the first `lock_count` locks. The database lock stays.
    pub fn release_later_locks(&self, lock_count: usize) {
        self.remove_later_locks(lock_count, |lock| self.release_lock(lock));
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
            let remaining = locks.iter().filter(|lock| lock.mode == LockMode::BlindUpdate);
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

    /// Turns the blind update locks into ordinary ones, before a query can show the client their
    /// rows. Returns whether any of the rows has changed after `snapshot_lsn`.
    pub fn upgrade_blind_locks(&self, snapshot_lsn: Lsn) -> SqlResult<bool> {
        let mut is_stale = false;
        let blind_locks = self.blind_locks.borrow().clone();
        for blind_lock in blind_locks {
            let lock = Lock { mode: LockMode::NoKeyUpdate, ..blind_lock };
            self.acquire_lock(lock, true)?;
            is_stale |= self.is_stale(lock, snapshot_lsn);
        }
        self.blind_locks.borrow_mut().clear();
        Ok(is_stale)
    }

    pub fn has_blind_locks(&self) -> bool {
        !self.blind_locks.borrow().is_empty()
    }

    /// Returns a blind update lock that another transaction has revoked.
    pub fn find_revoked_lock(&self) -> Option<Lock> {
        let blind_locks = self.blind_locks.borrow();
        blind_locks.iter().copied().find(|&lock| !self.is_pinned() && !self.is_held(lock))
    }

    /// Asserts TXN-4, just before a commit. A revoked blind update lock has been upgraded or renewed.
    pub fn assert_locks_held(&self) {
        assert_ne!(self.mode.get(), LockingMode::Reading, "TXN-4 violated: a reader commits");
        let is_lost = |lock: &Lock| lock.mode != LockMode::BlindUpdate && !self.is_held(*lock);
        debug_assert_eq!(self.locks.borrow().iter().copied().find(is_lost), None, "TXN-4 violated");
    }

    /// Tells transactions on older snapshots which rows the commit at `lsn` may have changed.
    pub fn publish_commit(&self, lsn: Lsn) {
        let database = &self.session.database;
        let mut recent_commits = database.recent_commits.borrow_mut();
        match database.store.get_oldest_snapshot_lsn().filter(|_| !self.is_pinned()) {
            Some(oldest_snapshot_lsn) => {
                recent_commits.add_commit(lsn, &self.locks.borrow(), oldest_snapshot_lsn)
            }
            None => recent_commits.forget_commits(lsn),
        }
    }

    fn is_held(&self, lock: Lock) -> bool {
        self.session.database.locks.is_held(&self.session.lock_owner, lock)
    }
}

impl Drop for LockSet {
    fn drop(&mut self) {
        self.release_retained_locks();
        self.release_later_locks(0);
        if self.mode.get() >= LockingMode::Queued {
            self.release_lock(EXCLUSIVE_DATABASE);
        }
        if self.has_shared_database_lock.get() {
            self.release_lock(SHARED_DATABASE);
        }
    }
}
