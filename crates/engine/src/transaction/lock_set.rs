//! The locks of one transaction.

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
/// With this many row locks, a transaction queues for the exclusive database lock and goes on.
const ESCALATION_LOCK_COUNT: usize = 20_000;
/// With this many, about 200 MiB, it waits for that lock.
const MAX_LOCK_COUNT: usize = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum DatabaseAccess {
    None,
    Shared,
    ExclusiveRequested,
    /// No other transaction writes or locks rows, so the head cannot move.
    Exclusive,
}

pub(super) struct LockSet {
    session: Rc<SessionState>,
    database_access: Cell<DatabaseAccess>,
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
        let database_access = Cell::new(DatabaseAccess::None);
        Self {
            session,
            database_access,
            locks: RefCell::default(),
            blind_locks: RefCell::default(),
            retained_locks: RefCell::default(),
        }
    }

    pub fn is_writer(&self) -> bool {
        self.database_access.get() != DatabaseAccess::None
    }

    pub fn is_exclusive(&self) -> bool {
        if self.database_access.get() == DatabaseAccess::ExclusiveRequested
            && self.is_held(EXCLUSIVE_DATABASE)
        {
            self.database_access.set(DatabaseAccess::Exclusive);
        }
        self.database_access.get() == DatabaseAccess::Exclusive
    }

    /// Must precede any write or row lock.
    pub fn lock_database_shared(&self) -> SqlResult<()> {
        if !self.is_writer() {
            self.session.acquire_lock(SHARED_DATABASE, true)?;
            self.database_access.set(DatabaseAccess::Shared);
        }
        Ok(())
    }

    /// Returns whether the lock is held, which it always is if `should_wait`.
    pub fn lock_database_exclusively(&self, should_wait: bool) -> SqlResult<bool> {
        if !self.is_exclusive()
            && self.session.acquire_lock(EXCLUSIVE_DATABASE, should_wait)? != Acquisition::Blocked
        {
            self.database_access.set(DatabaseAccess::Exclusive);
        }
        Ok(self.is_exclusive())
    }

    /// Makes a writer queue for the exclusive lock without waiting. New writers wait behind it, so
    /// the head moves at most once more for each open one. Waiting here could deadlock two large
    /// transactions that PostgreSQL would run side by side.
    pub fn request_exclusive_access(&self) {
        if self.database_access.get() == DatabaseAccess::Shared {
            self.session.database.locks.enqueue(&self.session.lock_owner, EXCLUSIVE_DATABASE);
            self.database_access.set(DatabaseAccess::ExclusiveRequested);
        }
    }

    /// Locks a row or a key. Returns whether the lock is held, which it always is if `should_wait`.
    pub fn acquire_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        match self.get_lock_count() {
            MAX_LOCK_COUNT.. => _ = self.lock_database_exclusively(true)?,
            ESCALATION_LOCK_COUNT.. => self.request_exclusive_access(),
            _ => {}
        }
        if self.is_exclusive() {
            return Ok(true);
        }
        let acquisition = self.session.acquire_lock(lock, should_wait)?;
        if lock.mode == LockMode::KeyProbe {
            self.session.database.locks.release(&self.session.lock_owner, lock);
        } else if self.remove_retained_lock(lock) || acquisition == Acquisition::Granted {
            self.add_lock(lock);
        }
        Ok(acquisition != Acquisition::Blocked)
    }

    fn add_lock(&self, lock: Lock) {
        self.locks.borrow_mut().push(lock);
        if lock.mode == LockMode::BlindUpdate {
            self.blind_locks.borrow_mut().push(lock);
        }
    }

    fn remove_retained_lock(&self, lock: Lock) -> bool {
        let mut retained_locks = self.retained_locks.borrow_mut();
        !retained_locks.is_empty() && retained_locks.remove(&lock)
    }

    /// Moves all but the first `lock_count` locks to `retained_locks`.
    pub fn retain_later_locks(&self, lock_count: usize) {
        self.retained_locks.borrow_mut().extend(self.locks.borrow_mut().drain(lock_count..));
    }

    /// Ends a statement. It keeps the locks that only its discarded runs have requested.
    pub fn restore_retained_locks(&self) {
        if !self.retained_locks.borrow().is_empty() {
            self.retained_locks.take().into_iter().for_each(|lock| self.add_lock(lock));
        }
    }

    pub fn acquire_advisory_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        if self.session.has_advisory_lock(lock, LockScope::Transaction) {
            if self.remove_retained_lock(lock) {
                self.add_lock(lock);
            }
            return Ok(true);
        }
        let is_acquired =
            self.session.acquire_advisory_lock(lock, LockScope::Transaction, should_wait)?;
        if is_acquired {
            self.locks.borrow_mut().push(lock);
        }
        Ok(is_acquired)
    }

    /// Returns whether a commit after `snapshot_lsn` may have changed what `lock` protects.
    pub fn is_stale(&self, lock: Lock, snapshot_lsn: Lsn) -> bool {
        let database = &self.session.database;
        snapshot_lsn != database.store.get_head().lsn
            && (self.is_exclusive()
                || database.recent_commits.borrow().has_conflict(lock, snapshot_lsn))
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
        blind_locks.iter().copied().find(|&lock| !self.is_exclusive() && !self.is_held(lock))
    }

    pub fn get_lock_count(&self) -> usize {
        self.locks.borrow().len()
    }

    /// Releases all but the first `lock_count` locks. The database lock stays.
    pub fn release_later_locks(&self, lock_count: usize) {
        let mut locks = self.locks.borrow_mut();
        for lock in locks.drain(lock_count..) {
            match lock.target {
                LockTarget::Advisory(_) => {
                    self.session.release_advisory_lock(lock, LockScope::Transaction);
                }
                _ => self.session.database.locks.release(&self.session.lock_owner, lock),
            }
        }
        // A released lock may have been the upgrade or the renewal of a blind lock that remains.
        let remaining = locks.iter().filter(|lock| lock.mode == LockMode::BlindUpdate);
        self.blind_locks.replace(remaining.copied().collect());
    }

    /// Tells transactions on older snapshots which rows the commit at `lsn` may have changed.
    pub fn publish_commit(&self, lsn: Lsn) {
        let database = &self.session.database;
        let mut recent_commits = database.recent_commits.borrow_mut();
        match database.store.get_oldest_snapshot_lsn().filter(|_| !self.is_exclusive()) {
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
        self.restore_retained_locks();
        self.release_later_locks(0);
        let SessionState { database, lock_owner, .. } = &*self.session;
        if self.database_access.get() > DatabaseAccess::Shared {
            database.locks.release(lock_owner, EXCLUSIVE_DATABASE);
        }
        if self.is_writer() {
            database.locks.release(lock_owner, SHARED_DATABASE);
        }
    }
}
