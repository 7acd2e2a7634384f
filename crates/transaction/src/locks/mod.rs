//! The lock table of one database: FIFO queues, upgrades and deadlock detection.
//!
//! - LOCK-1: two owners never hold one target in conflicting modes.
//! - LOCK-2: a request is queued only while a holder or an earlier waiter blocks it, or while it is a
//!   reservation of a row whose reservations are suspended.

#[cfg(test)]
mod complexity_tests;
mod deadlock;
mod mode;
mod optional;
mod queue;
mod reservation;
mod revocation;
mod status;
#[cfg(test)]
mod tests;
mod timeout;
mod wait;

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::task::Waker;

use celldb_sql_types::SharedCell;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{RowId, TableId, TableLock};
pub use mode::{LockMode, Mode};
use mode::{ModeSet, are_conflicting};
use queue::{LockQueue, Request};
pub use reservation::ReservationTimeouts;
pub use status::{LockStatus, LockedObject};
pub use wait::LockWaiter;

/// A table that has grown further is freed when it becomes empty.
const MAX_SPARE_CAPACITY: usize = 64;
/// A larger table shrinks when it is nearly empty, because only its locks are charged to the database.
const MIN_SHRUNK_CAPACITY: usize = 8192;

thread_local! {
    /// The table that has last become empty. It is still in the CPU cache, and an idle database has none.
    static SPARE_QUEUES: Cell<FxHashMap<LockTarget, LockQueue>> = Cell::default();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LockTarget {
    /// Shared by all writers.
    Database,
    /// The right to change the schema and to reserve pages, which one transaction has at a time.
    Maintenance,
    /// PostgreSQL's lock on a relation.
    Table(TableId),
    /// The pages of a table and of its indexes. `RowShare` permits row locks, and `RowExclusive` a
    /// commit. `Share` keeps the table unchanged, and `Exclusive` pins it.
    TablePages(TableId),
    /// Held by `LOCK TABLE` in `ACCESS EXCLUSIVE` mode, the only lock for which a reader waits.
    TableReads(TableId),
    /// Shared by the holders of any `TableReads`.
    AnyTableReads,
    /// Shared by the writers for whose end a concurrent index build waits.
    EarlierWriters,
    Row(TableId, RowId),
    /// The id of a unique index or a table, and the hash of a key, which need not exist.
    Key(u32, u64),
    Advisory(AdvisoryKey),
}

/// The two key spaces of advisory locks, which do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AdvisoryKey {
    Single(i64),
    Pair(i32, i32),
}

impl LockTarget {
    /// Returns whether the target covers at least a whole table.
    pub fn is_coarse(self) -> bool {
        !matches!(self, Self::Row(..) | Self::Key(..) | Self::Advisory(_))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lock {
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
}

/// A session, as the lock table sees it.
#[derive(Default)]
pub struct LockOwner {
    process_id: i32,
    /// The request on which the session is blocked. It is freed when it leaves its queue.
    awaited: RefCell<Weak<Request>>,
    waker: Cell<Option<Waker>>,
    /// The number of waits that the session has begun.
    wait_count: Cell<u64>,
    /// See [`optional`].
    optional_locks: RefCell<FxHashSet<Lock>>,
    /// The rows whose [`reservation`] the session holds or awaits.
    reserved_targets: RefCell<Vec<LockTarget>>,
}

impl LockOwner {
    pub fn new(process_id: i32) -> Self {
        Self { process_id, ..Self::default() }
    }

    fn set_awaited_request(&self, request: &Rc<Request>) {
        self.awaited.replace(Rc::downgrade(request));
        self.wait_count.update(|count| count + 1);
    }

    fn get_awaited_request(&self) -> Option<Rc<Request>> {
        self.awaited.borrow().upgrade()
    }
}

/// An owner holds each (target, mode) at most once; callers count repeated acquisitions.
#[derive(Default)]
pub struct LockTable {
    queues: SharedCell<FxHashMap<LockTarget, LockQueue>>,
    /// Increases with each change that can close a cycle of the wait-for graph.
    graph_version: Cell<u64>,
    /// The targets for which a session waits.
    contended_targets: SharedCell<FxHashSet<LockTarget>>,
    /// The total length of the owners' `reserved_targets`.
    reservation_count: Cell<usize>,
    /// The number of reservations that have ended.
    ended_reservation_count: Cell<u64>,
}

/// The result of a request that does not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acquisition {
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

    /// Returns whether a request for `lock` would have to wait.
    pub fn is_blocked(&self, owner: &Rc<LockOwner>, lock: Lock) -> bool {
        self.queues.borrow().get(&lock.target).is_some_and(|queue| {
            let held_modes = queue.get_held_modes(owner);
            let request = Request::new(owner, lock, held_modes);
            !held_modes.contains(lock.mode) && !queue.is_grantable(&request)
        })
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
            owner.set_awaited_request(queue.add_waiter(request));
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
        if queues.capacity() == 0 {
            *queues = SPARE_QUEUES.take();
        }
        let queue = queues.entry(lock.target).or_default();
        let held_modes = queue.get_held_modes(owner);
        let request = Request::new(owner, lock, held_modes);
        let optional_locks = &mut *owner.optional_locks.borrow_mut();
        let was_optional = (!optional_locks.is_empty() && optional_locks.remove(&lock))
            || self.unmark_reservation(owner, lock);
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

    /// Releases `lock`, or withdraws the request for it. Neither has to exist.
    pub fn release(&self, owner: &Rc<LockOwner>, lock: Lock) {
        let mut queues = self.queues.borrow_mut();
        let Some(queue) = queues.get_mut(&lock.target) else { return };
        queue.remove_entry(owner, lock.mode);
        if queue.has_waiters() {
            self.graph_version.update(|version| version + 1);
            return;
        }
        self.contended_targets.borrow_mut().remove(&lock.target);
        if !queue.has_holders() && !queue.is_suspended() {
            queues.remove(&lock.target);
            if queues.is_empty()
                && let spare_queues = std::mem::take(&mut *queues)
                && spare_queues.capacity() <= MAX_SPARE_CAPACITY
            {
                _ = SPARE_QUEUES.try_with(|spare| spare.set(spare_queues));
            } else if queues.capacity() > MIN_SHRUNK_CAPACITY.max(8 * queues.len()) {
                queues.shrink_to_fit();
            }
        }
    }
}
