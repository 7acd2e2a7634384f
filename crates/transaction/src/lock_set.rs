//! The locks of one transaction, by their lifetimes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::{SqlResult, SqlState};
use smallvec::SmallVec;

use crate::TableLockMode::{AccessShare, Exclusive, RowExclusive, RowShare};
use crate::locks::{Acquisition, Lock, LockOwner, LockTarget, Mode};
use crate::{TableId, TableLock, TransactionHost, TransactionManager};

pub(crate) struct LockSet {
    manager: Rc<TransactionManager>,
    host: Rc<dyn TransactionHost>,
    pub owner: Rc<LockOwner>,
    /// The locks that a rollback to a savepoint releases, in order of acquisition.
    scoped_locks: RefCell<Vec<Lock>>,
    /// The locks that last until the transaction ends.
    lasting_locks: RefCell<SmallVec<[Lock; 2]>>,
    /// The requests of [`try_hold_together`](Self::try_hold_together) and of
    /// [`queue_for_lock`](Self::queue_for_lock), granted or not.
    queued_locks: RefCell<Vec<Lock>>,
    /// The uses whose locks are held, each with the length of `scoped_locks` that includes them.
    open_tables: RefCell<SmallVec<[(TableLock, usize); 8]>>,
}

impl LockSet {
    pub fn new(manager: Rc<TransactionManager>, host: Rc<dyn TransactionHost>) -> Self {
        Self {
            manager,
            owner: host.get_lock_owner(),
            host,
            scoped_locks: RefCell::default(),
            lasting_locks: RefCell::default(),
            queued_locks: RefCell::default(),
            open_tables: RefCell::default(),
        }
    }

    /// Requests a lock that is already listed, or that the caller lists or releases.
    pub fn request_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<Acquisition> {
        let acquisition = self.manager.locks.try_acquire(&self.owner, lock);
        if acquisition != Acquisition::Blocked || !should_wait {
            return Ok(acquisition);
        }
        // PostgreSQL would not hold these, so they must take no part in a deadlock.
        self.withdraw_queued_locks();
        let timeout = self.host.begin_lock_wait(lock.target);
        self.manager.locks.wait_for_lock(&self.owner, lock, timeout, &*self.host)?;
        Ok(Acquisition::Granted)
    }

    /// Takes a lock that a rollback releases. Returns whether it is held.
    pub fn hold_lock(&self, lock: Lock, should_wait: bool) -> SqlResult<bool> {
        let acquisition = self.request_lock(lock, should_wait)?;
        if acquisition == Acquisition::Granted {
            self.add_lock(lock);
        }
        Ok(acquisition != Acquisition::Blocked)
    }

    /// Must directly precede [`hold_lock`](Self::hold_lock) with the same arguments, for a row lock that
    /// is behind a reservation.
    pub fn overtake_reservations(&self, lock: Lock, should_wait: bool) {
        if self.manager.locks.request_before_reservations(&self.owner, lock, should_wait) {
            self.add_lock(lock);
        }
    }

    pub fn add_lock(&self, lock: Lock) {
        self.scoped_locks.borrow_mut().push(lock);
    }

    /// Waits for a lock that lasts until the transaction ends.
    pub fn hold_lasting_lock(&self, lock: Lock) -> SqlResult<()> {
        self.withdraw_queued_locks();
        if self.request_lock(lock, true)? == Acquisition::Granted {
            self.lasting_locks.borrow_mut().push(lock);
        }
        Ok(())
    }

    /// Like [`hold_lasting_lock`](Self::hold_lasting_lock), but returns `false` after `timeout`.
    pub fn try_hold_lasting_lock(&self, lock: Lock, timeout: Duration) -> SqlResult<bool> {
        self.withdraw_queued_locks();
        match self.manager.locks.wait_for_lock(&self.owner, lock, Some(timeout), &*self.host) {
            Err(error) if error.state == SqlState::LOCK_NOT_AVAILABLE => return Ok(false),
            result => result?,
        }
        self.lasting_locks.borrow_mut().push(lock);
        Ok(true)
    }

    pub fn has_lasting_lock(&self, lock: Lock) -> bool {
        self.lasting_locks.borrow().contains(&lock)
    }

    pub fn has_lost_pinned_table(&self) -> bool {
        let is_lost = |&lock: &Lock| lock.mode == Mode::Table(Exclusive) && !self.is_held(lock);
        self.lasting_locks.borrow().iter().any(is_lost)
    }

    pub fn release_lasting_lock(&self, lock: Lock) {
        self.lasting_locks.borrow_mut().retain(|held| *held != lock);
        self.release_lock(lock);
    }

    /// Queues for the maintenance lock and then for `locks`, without waiting. New conflicting requests
    /// wait behind these. Returns whether all have been granted, which makes them lasting.
    pub fn try_hold_together(&self, locks: &[Lock]) -> bool {
        let queued_locks = &mut *self.queued_locks.borrow_mut();
        let mut enqueue = |lock| {
            let acquisition = self.manager.locks.enqueue(&self.owner, lock);
            if !queued_locks.contains(&lock) && !self.has_lasting_lock(lock) {
                queued_locks.push(lock);
            }
            acquisition != Acquisition::Blocked
        };
        if !enqueue(Lock::MAINTENANCE) || locks.iter().filter(|&&lock| !enqueue(lock)).count() > 0 {
            return false;
        }
        // The requests for another table may still be waiting.
        let is_granted = |lock: &mut Lock| *lock == Lock::MAINTENANCE || locks.contains(lock);
        self.lasting_locks.borrow_mut().extend(queued_locks.extract_if(.., is_granted));
        true
    }

    /// Waits up to `max_timeout` for `lock`, and then continues even without it. Later conflicting
    /// requests wait until the transaction ends, or until it waits for another lock.
    pub fn queue_for_lock(&self, lock: Lock, max_timeout: Duration) -> SqlResult<()> {
        if self.has_lasting_lock(lock) {
            return Ok(());
        }
        self.withdraw_queued_locks();
        let timeout =
            self.host.begin_lock_wait(lock.target).unwrap_or(max_timeout).min(max_timeout);
        self.queued_locks.borrow_mut().push(lock);
        self.manager.locks.wait_for_dispensable_lock(&self.owner, lock, timeout, &*self.host)
    }

    fn withdraw_queued_locks(&self) {
        self.queued_locks.take().into_iter().for_each(|lock| self.release_lock(lock));
    }

    /// Waits until `lock` could be granted, without keeping it. Returns whether it has waited.
    pub fn probe_lock(&self, lock: Lock) -> SqlResult<bool> {
        if !self.manager.locks.is_blocked(&self.owner, lock) {
            return Ok(false);
        }
        self.request_lock(lock, true)?;
        self.release_lock(lock);
        Ok(true)
    }

    pub fn is_held(&self, lock: Lock) -> bool {
        self.manager.locks.is_held(&self.owner, lock)
    }

    /// Takes the locks that a writer needs for the use `table`.
    pub fn open_table(&self, table: TableLock) -> SqlResult<()> {
        let covers_use = |(open, _): &(TableLock, usize)| {
            open.table_id == table.table_id && open.mode >= table.mode
        };
        if self.open_tables.borrow().iter().any(covers_use) {
            return Ok(());
        }
        if table.mode != AccessShare {
            // The holder of the pages may go on to DDL, for which it would wait for the table lock.
            self.probe_lock(Lock::on_pages(table))?;
        }
        self.hold_lock(Lock::on_table(table), true)?;
        for mode in [RowShare, RowExclusive].into_iter().filter(|&mode| mode <= table.mode) {
            self.hold_lock(Lock::on_pages(TableLock { mode, ..table }), true)?;
        }
        self.open_tables.borrow_mut().push((table, self.get_lock_count()));
        Ok(())
    }

    /// Returns whether the transaction may lock or write rows of `table_id`.
    pub fn locks_rows_of(&self, table_id: TableId) -> bool {
        let open_tables = self.open_tables.borrow();
        open_tables.iter().any(|(open, _)| open.table_id == table_id && open.mode != AccessShare)
    }

    /// Returns a lock that a commit needs, and that another transaction has revoked (LOCK-3).
    pub fn find_revoked_commit_lock(&self) -> Option<Lock> {
        let open_tables = self.open_tables.borrow();
        let written_tables = open_tables.iter().filter(|(table, _)| table.mode == RowExclusive);
        written_tables.map(|&(table, _)| Lock::on_pages(table)).find(|&lock| !self.is_held(lock))
    }

    /// Waits for a `LOCK TABLE` in `ACCESS EXCLUSIVE` mode, as a transaction that only reads does.
    pub fn wait_until_readable(&self, table_id: TableId) -> SqlResult<()> {
        self.probe_lock(Lock { target: LockTarget::TableReads(table_id), mode: Mode::SHARED })?;
        Ok(())
    }

    /// Makes the readers of a table wait.
    pub fn lock_reads(&self, table_id: TableId) -> SqlResult<()> {
        self.hold_lock(Lock { target: LockTarget::AnyTableReads, mode: Mode::SHARED }, true)?;
        let lock = Lock { target: LockTarget::TableReads(table_id), mode: Mode::EXCLUSIVE };
        self.hold_lock(lock, true).map(drop)
    }

    /// Returns the relations whose locks permit a change of their definition.
    pub fn list_definition_locks(&self) -> Vec<TableId> {
        let get_table_id = |lock: &Lock| match (lock.target, lock.mode) {
            (LockTarget::Table(id), Mode::Table(mode)) if mode > RowExclusive => Some(id),
            _ => None,
        };
        self.scoped_locks.borrow().iter().filter_map(get_table_id).collect()
    }

    pub fn get_lock_count(&self) -> usize {
        self.scoped_locks.borrow().len()
    }

    /// Releases all but the first `lock_count` scoped locks.
    pub fn release_later_locks(&self, lock_count: usize) {
        self.remove_later_locks(lock_count, |lock| self.release_lock(lock));
    }

    /// Makes all but the first `lock_count` scoped locks optional, for a statement's next attempt.
    pub fn retain_later_locks(&self, lock_count: usize) {
        self.remove_later_locks(lock_count, |lock| self.make_optional(lock));
    }

    pub fn make_optional(&self, lock: Lock) {
        self.manager.locks.make_optional(&self.owner, lock);
    }

    fn remove_later_locks(&self, lock_count: usize, handle_lock: impl Fn(Lock)) {
        let scoped_locks = &mut *self.scoped_locks.borrow_mut();
        let is_unused = |lock: &Lock| {
            !matches!(lock.target, LockTarget::Advisory(_)) || self.host.end_advisory_lock(*lock)
        };
        let removed = scoped_locks.drain(lock_count.min(scoped_locks.len())..);
        removed.filter(is_unused).for_each(handle_lock);
        self.open_tables.borrow_mut().retain(|(_, end_index)| *end_index <= lock_count);
    }

    /// Releases the locks that only earlier attempts have requested.
    pub fn release_optional_locks(&self) {
        self.manager.locks.release_optional_locks(&self.owner, |_| true);
    }

    pub fn release_lock(&self, lock: Lock) {
        self.manager.locks.release(&self.owner, lock);
    }
}

impl Drop for LockSet {
    fn drop(&mut self) {
        // A concurrent index build may have taken this lock for the transaction.
        self.release_lock(Lock { target: LockTarget::EarlierWriters, mode: Mode::SHARED });
        self.release_optional_locks();
        self.withdraw_queued_locks();
        self.release_later_locks(0);
        self.lasting_locks.take().into_iter().for_each(|lock| self.release_lock(lock));
    }
}
