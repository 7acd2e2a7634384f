//! The lock table of one database: FIFO queues, upgrades and deadlock detection.
//!
//! - LOCK-1: two owners never hold one target in conflicting modes.
//! - LOCK-2: a request is queued only while a holder or an earlier waiter blocks it.

mod deadlock;
mod mode;
mod optional;
mod queue;
mod revocation;
mod status;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_sql::catalog::Oid;
use celldb_sql::{AdvisoryKey, KeyId, LockMode, RowId, TableLock};
use celldb_sql_types::{SqlResult, sql_error};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::interrupt::Interrupt;
use deadlock::{Cycle, CycleSearch};
pub(crate) use mode::{Mode, ModeSet, are_conflicting};
use queue::{LockQueue, Request};

/// Most waits end sooner than this, and never pay for a search of the wait-for graph. The interval
/// doubles up to the maximum, which bounds the cost of long queues.
const FIRST_DEADLOCK_CHECK: Duration = Duration::from_millis(20);
const MAX_DEADLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(640);
/// The capacity that the table keeps when it becomes empty.
const IDLE_CAPACITY: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockTarget {
    /// Shared by the writers that are not pinned.
    Database,
    /// The right to change the schema and to reserve pages, which one transaction has at a time.
    Maintenance,
    /// PostgreSQL's lock on a relation.
    Table(Oid),
    /// The pages of a table and of its indexes. Writers that lock rows hold it in `RowShare` or
    /// `RowExclusive` mode, and a pinned transaction in `Share` or `Exclusive` mode.
    TablePages(Oid),
    /// Held by `LOCK TABLE` in `ACCESS EXCLUSIVE` mode, the only lock for which a reader waits.
    TableReads(Oid),
    /// Shared by the holders of any `TableReads`.
    AnyTableReads,
    /// Shared by the writers for whose end a concurrent index build waits.
    EarlierWriters,
    /// Held by a statement that runs again because `nextval` has overtaken its `setval`.
    SequencePosition(Oid),
    Row(RowId),
    Key(KeyId),
    Advisory(AdvisoryKey),
}

impl LockTarget {
    /// Returns whether the target covers at least a whole table.
    pub fn is_coarse(self) -> bool {
        !matches!(self, Self::Row(_) | Self::Key(_) | Self::Advisory(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Lock {
    pub target: LockTarget,
    pub mode: Mode,
}

impl Lock {
    pub const MAINTENANCE: Self = Self { target: LockTarget::Maintenance, mode: Mode::EXCLUSIVE };

    pub fn on_table(TableLock { table_id, mode }: TableLock) -> Self {
        Self { target: LockTarget::Table(table_id), mode: Mode::Table(mode) }
    }

    pub fn on_pages(TableLock { table_id, mode }: TableLock) -> Self {
        Self { target: LockTarget::TablePages(table_id), mode: Mode::Table(mode) }
    }

    /// Returns the row that the holder may change.
    pub fn get_written_row(self) -> Option<RowId> {
        match (self.target, self.mode) {
            (LockTarget::Row(row), Mode::Row(mode)) if mode > LockMode::Share => Some(row),
            _ => None,
        }
    }
}

/// A session, as the lock table sees it.
#[derive(Default)]
pub(crate) struct LockOwner {
    process_id: i32,
    /// The request on which the session is blocked. It is freed when it leaves its queue.
    awaited: RefCell<Weak<Request>>,
    granted: Notify,
    /// See [`revocation`].
    revoked_locks: RefCell<Vec<Lock>>,
    /// See [`optional`].
    optional_locks: RefCell<FxHashSet<Lock>>,
}

impl LockOwner {
    pub fn new(process_id: i32) -> Self {
        Self { process_id, ..Self::default() }
    }

    fn get_awaited_request(&self) -> Option<Rc<Request>> {
        self.awaited.borrow().upgrade()
    }
}

/// An owner holds each (target, mode) at most once; callers count repeated acquisitions.
#[derive(Default)]
pub(crate) struct LockTable {
    queues: RefCell<FxHashMap<LockTarget, LockQueue>>,
    /// Increases with each change that can close a cycle of the wait-for graph.
    graph_version: Cell<u64>,
    /// The targets for which a session waits.
    contended_targets: RefCell<FxHashSet<LockTarget>>,
    /// The total length of the owners' `revoked_locks`.
    revoked_count: Cell<usize>,
}

/// The result of a request that does not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Acquisition {
    Granted,
    AlreadyHeld,
    Blocked,
}

impl LockTable {
    pub fn is_held(&self, owner: &Rc<LockOwner>, lock: Lock) -> bool {
        let queues = self.queues.borrow();
        queues
            .get(&lock.target)
            .is_some_and(|queue| queue.get_held_modes(owner).contains(lock.mode))
    }

    pub fn is_locked(&self, target: LockTarget) -> bool {
        self.queues.borrow().contains_key(&target)
    }

    /// Returns whether a query outside a transaction block may have to wait.
    pub fn may_block_queries(&self) -> bool {
        self.is_locked(LockTarget::AnyTableReads)
    }

    pub fn list_holders(&self, target: LockTarget) -> Vec<(Rc<LockOwner>, Mode)> {
        let queues = self.queues.borrow();
        let holders = queues.get(&target).into_iter().flat_map(LockQueue::list_holders);
        holders.map(|(owner, mode)| (owner.clone(), mode)).collect()
    }

    /// Returns whether `owner` holds a target for which a session waits.
    pub fn holds_contended_lock(&self, owner: &Rc<LockOwner>) -> bool {
        !self.list_contended_locks(owner).is_empty()
    }

    /// Returns the locks of `owner` on the targets for which a session waits.
    pub fn list_contended_locks(&self, owner: &Rc<LockOwner>) -> Vec<Lock> {
        let (queues, mut locks) = (self.queues.borrow(), Vec::new());
        for &target in self.contended_targets.borrow().iter() {
            let holders = queues.get(&target).into_iter().flat_map(LockQueue::list_holders);
            let own_locks = holders.filter(|(holder, _)| Rc::ptr_eq(holder, owner));
            locks.extend(own_locks.map(|(_, mode)| Lock { target, mode }));
        }
        locks
    }

    pub fn try_acquire(&self, owner: &Rc<LockOwner>, lock: Lock) -> Acquisition {
        self.request_lock(owner, lock, |_, _| {})
    }

    /// Queues a request without waiting for it. Later conflicting requests wait behind it.
    pub fn enqueue(&self, owner: &Rc<LockOwner>, lock: Lock) -> Acquisition {
        self.request_lock(owner, lock, |queue, request| _ = queue.add_waiter(request))
    }

    /// Queues a request that is blocked, and adds its edges to the wait-for graph.
    fn begin_wait(&self, owner: &Rc<LockOwner>, lock: Lock) -> Acquisition {
        self.request_lock(owner, lock, |queue, request| {
            owner.awaited.replace(Rc::downgrade(queue.add_waiter(request)));
            self.contended_targets.borrow_mut().insert(lock.target);
            self.graph_version.update(|version| version + 1);
        })
    }

    fn request_lock(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        handle_blocked: impl FnOnce(&mut LockQueue, Request),
    ) -> Acquisition {
        let mut queues = self.queues.borrow_mut();
        let queue = queues.entry(lock.target).or_default();
        let held_modes = queue.get_held_modes(owner);
        let request = Request { owner: owner.clone(), lock, held_modes: Cell::new(held_modes) };
        let optional_locks = &mut *owner.optional_locks.borrow_mut();
        let was_optional = !optional_locks.is_empty() && optional_locks.remove(&lock);
        if held_modes.contains(lock.mode) {
            if was_optional { Acquisition::Granted } else { Acquisition::AlreadyHeld }
        } else if queue.is_grantable(&request) {
            queue.grant_request(&request);
            Acquisition::Granted
        } else {
            handle_blocked(queue, request);
            Acquisition::Blocked
        }
    }

    /// Blocks until `owner` holds `lock`. On failure, the request is withdrawn.
    pub fn wait_for_lock(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        timeout: Option<Duration>,
        interrupt: &Interrupt,
    ) -> SqlResult<()> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        // A blind update lock can be revoked between its grant and the owner's wake-up.
        while self.begin_wait(owner, lock) == Acquisition::Blocked {
            let result = interrupt.wait(self.wait_for_grant(owner, deadline)).flatten();
            result.inspect_err(|_| self.remove_entry(owner, lock))?;
        }
        Ok(())
    }

    async fn wait_for_grant(
        &self,
        owner: &Rc<LockOwner>,
        deadline: Option<Instant>,
    ) -> SqlResult<()> {
        let (mut check_interval, mut checked_version) = (FIRST_DEADLOCK_CHECK, None);
        while owner.get_awaited_request().is_some() {
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(sql_error!(
                    LOCK_NOT_AVAILABLE,
                    "canceling statement due to lock timeout"
                ));
            }
            let next_check = Instant::now() + check_interval;
            let wake_time = deadline.map_or(next_check, |deadline| deadline.min(next_check));
            if tokio::time::timeout_at(wake_time, owner.granted.notified()).await.is_err() {
                let version = self.graph_version.get();
                if checked_version.replace(version) != Some(version) {
                    self.resolve_deadlock(owner)?;
                }
                check_interval = (check_interval * 2).min(MAX_DEADLOCK_CHECK_INTERVAL);
            }
        }
        Ok(())
    }

    /// Fails if `owner` is in a cycle of holders. A cycle that exists only because of the order of a
    /// queue is broken by granting one request out of order.
    fn resolve_deadlock(&self, owner: &Rc<LockOwner>) -> SqlResult<()> {
        let cycle = CycleSearch::new(&self.queues.borrow()).find_cycle(owner);
        match cycle {
            None => {}
            Some(Cycle::Deadlock)
                if self.revoke_optional_locks() || self.revoke_from_blocked_writers() =>
            {
                // Those locks may not have been in this cycle.
                self.graph_version.update(|version| version + 1);
            }
            Some(Cycle::Deadlock) => {
                return Err(sql_error!(DEADLOCK_DETECTED, "deadlock detected"));
            }
            Some(Cycle::QueueOrder(request)) => {
                let mut queues = self.queues.borrow_mut();
                let entry = queues.entry(request.lock.target);
                entry.and_modify(|queue| queue.grant_out_of_order(&request));
                self.graph_version.update(|version| version + 1);
            }
        }
        Ok(())
    }

    /// Releases `lock`, or withdraws the request for it. Neither has to exist.
    pub fn release(&self, owner: &Rc<LockOwner>, lock: Lock) {
        self.forget_revocation(owner, lock);
        self.remove_entry(owner, lock);
    }

    fn remove_entry(&self, owner: &Rc<LockOwner>, lock: Lock) {
        let mut queues = self.queues.borrow_mut();
        let Some(queue) = queues.get_mut(&lock.target) else { return };
        queue.remove_entry(owner, lock.mode);
        if queue.has_waiters() {
            self.graph_version.update(|version| version + 1);
            return;
        }
        self.contended_targets.borrow_mut().remove(&lock.target);
        if !queue.has_holders() {
            queues.remove(&lock.target);
            if queues.is_empty() {
                queues.shrink_to(IDLE_CAPACITY);
            }
        }
    }
}
