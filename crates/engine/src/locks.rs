//! The lock table of one database: FIFO queues, upgrades and deadlock detection.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use celldb_sql::{AdvisoryKey, KeyId, LockMode, RowId};
use celldb_sql_types::{SqlResult, sql_error};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::interrupt::Interrupt;

/// Most waits end sooner than this, and never pay for a search of the wait-for graph. The interval
/// doubles up to the maximum, which bounds the cost of long queues.
const FIRST_DEADLOCK_CHECK: Duration = Duration::from_millis(20);
const MAX_DEADLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(640);
/// The capacity that the table keeps when it becomes empty.
const IDLE_CAPACITY: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LockTarget {
    /// Ordinary writers hold it in `Share` mode, and an exclusive transaction in `Update` mode.
    Database,
    Row(RowId),
    Key(KeyId),
    Advisory(AdvisoryKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Lock {
    pub target: LockTarget,
    pub mode: LockMode,
}

/// Returns whether two owners cannot hold the modes together. This is PostgreSQL's table for row
/// locks, with `BlindUpdate` as a `NoKeyUpdate` that is compatible with itself, and
/// `Delete` as an `Update` that also conflicts with `KeyProbe`.
pub(crate) fn are_conflicting(left: LockMode, right: LockMode) -> bool {
    use LockMode::{BlindUpdate, Delete, KeyProbe, KeyShare, Share, Update};
    match (left, right) {
        (Delete, _) | (_, Delete) => true,
        (KeyProbe, _) | (_, KeyProbe) => false,
        (Update, _) | (_, Update) => true,
        (KeyShare, _) | (_, KeyShare) | (Share, Share) | (BlindUpdate, BlindUpdate) => false,
        _ => true,
    }
}

/// A session, as the lock table sees it.
#[derive(Default)]
pub(crate) struct LockOwner {
    /// The request on which the session is blocked.
    awaited: Cell<Option<Lock>>,
    granted: Notify,
}

#[derive(Clone)]
struct Request {
    owner: Rc<LockOwner>,
    mode: LockMode,
}

impl Request {
    fn is_from(&self, owner: &Rc<LockOwner>, mode: LockMode) -> bool {
        self.mode == mode && Rc::ptr_eq(&self.owner, owner)
    }
}

#[derive(Default)]
struct LockQueue {
    holders: SmallVec<[Request; 2]>,
    waiters: Vec<Request>,
}

impl LockQueue {
    fn is_held(&self, owner: &Rc<LockOwner>, mode: LockMode) -> bool {
        self.holders.iter().any(|holder| holder.is_from(owner, mode))
    }

    /// Returns the holders that conflict with `request`. If the requester is itself a blind updater,
    /// the others do not count: granting the request revokes their locks.
    fn find_blocking_holders(&self, request: &Request) -> impl Iterator<Item = &Request> {
        self.holders.iter().filter(move |holder| {
            !Rc::ptr_eq(&holder.owner, &request.owner)
                && are_conflicting(holder.mode, request.mode)
                && !(holder.mode == LockMode::BlindUpdate
                    && self.is_held(&request.owner, LockMode::BlindUpdate))
        })
    }

    /// Returns the earlier waiters that conflict with `request`. As in PostgreSQL, a request moves
    /// ahead of the first waiter that its owner already blocks.
    fn find_blocking_waiters(&self, request: &Request) -> impl Iterator<Item = &Request> {
        let is_blocked_by_requester = |waiter: &Request| {
            self.holders.iter().any(|holder| {
                Rc::ptr_eq(&holder.owner, &request.owner)
                    && are_conflicting(holder.mode, waiter.mode)
            })
        };
        let earlier = self.waiters.iter().take_while(move |waiter| {
            !Rc::ptr_eq(&waiter.owner, &request.owner) && !is_blocked_by_requester(waiter)
        });
        earlier.filter(|waiter| are_conflicting(waiter.mode, request.mode))
    }

    fn is_grantable(&self, request: &Request) -> bool {
        self.find_blocking_holders(request)
            .chain(self.find_blocking_waiters(request))
            .next()
            .is_none()
    }

    fn grant(&mut self, request: Request) {
        if are_conflicting(request.mode, LockMode::BlindUpdate) {
            self.holders.retain(|holder| {
                holder.mode != LockMode::BlindUpdate || Rc::ptr_eq(&holder.owner, &request.owner)
            });
        }
        self.holders.push(request);
    }

    fn grant_waiters(&mut self) {
        let mut index = 0;
        while let Some(waiter) = self.waiters.get(index) {
            if self.is_grantable(waiter) {
                let waiter = self.waiters.remove(index);
                waiter.owner.granted.notify_waiters();
                self.grant(waiter);
            } else {
                index += 1;
            }
        }
    }
}

/// An owner holds each (target, mode) at most once; callers count repeated acquisitions.
#[derive(Default)]
pub(crate) struct LockTable {
    queues: RefCell<FxHashMap<LockTarget, LockQueue>>,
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
        self.queues.borrow().get(&lock.target).is_some_and(|queue| queue.is_held(owner, lock.mode))
    }

    pub fn try_acquire(&self, owner: &Rc<LockOwner>, lock: Lock) -> Acquisition {
        let mut queues = self.queues.borrow_mut();
        let queue = queues.entry(lock.target).or_default();
        let request = Request { owner: owner.clone(), mode: lock.mode };
        if queue.is_held(owner, lock.mode) {
            Acquisition::AlreadyHeld
        } else if queue.is_grantable(&request) {
            queue.grant(request);
            Acquisition::Granted
        } else {
            Acquisition::Blocked
        }
    }

    /// Queues a request without waiting for it. Later conflicting requests wait behind it.
    pub fn enqueue(&self, owner: &Rc<LockOwner>, lock: Lock) {
        let mut queues = self.queues.borrow_mut();
        let queue = queues.entry(lock.target).or_default();
        if !queue.holders.iter().chain(&queue.waiters).any(|entry| entry.is_from(owner, lock.mode))
        {
            queue.waiters.push(Request { owner: owner.clone(), mode: lock.mode });
            queue.grant_waiters();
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
        owner.awaited.set(Some(lock));
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        let result = interrupt.wait(self.wait_for_grant(owner, lock, deadline)).flatten();
        owner.awaited.set(None);
        result.inspect_err(|_| self.release(owner, lock))
    }

    async fn wait_for_grant(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        deadline: Option<Instant>,
    ) -> SqlResult<()> {
        let mut check_interval = FIRST_DEADLOCK_CHECK;
        loop {
            // A blind update lock can be revoked between its grant and the owner's wake-up.
            self.enqueue(owner, lock);
            if self.is_held(owner, lock) {
                return Ok(());
            }
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err(sql_error!(
                    LOCK_NOT_AVAILABLE,
                    "canceling statement due to lock timeout"
                ));
            }
            let next_check = Instant::now() + check_interval;
            let wake_time = deadline.map_or(next_check, |deadline| deadline.min(next_check));
            if tokio::time::timeout_at(wake_time, owner.granted.notified()).await.is_err() {
                self.resolve_deadlock(owner, lock)?;
                check_interval = (check_interval * 2).min(MAX_DEADLOCK_CHECK_INTERVAL);
            }
        }
    }

    /// Fails if `owner` is in a cycle of holders. A cycle that exists only because of the order of a
    /// queue is broken by granting the request out of order.
    fn resolve_deadlock(&self, owner: &Rc<LockOwner>, lock: Lock) -> SqlResult<()> {
        if !self.has_cycle(owner, true) {
            return Ok(());
        }
        if self.has_cycle(owner, false) {
            return Err(sql_error!(DEADLOCK_DETECTED, "deadlock detected"));
        }
        let request = Request { owner: owner.clone(), mode: lock.mode };
        if let Some(queue) = self.queues.borrow_mut().get_mut(&lock.target)
            && queue.find_blocking_holders(&request).next().is_none()
        {
            queue.waiters.retain(|waiter| !waiter.is_from(owner, lock.mode));
            queue.grant(request);
        }
        Ok(())
    }

    fn has_cycle(&self, start: &Rc<LockOwner>, follows_waiters: bool) -> bool {
        let queues = self.queues.borrow();
        let mut visited = FxHashSet::default();
        let mut pending = vec![start.clone()];
        while let Some(owner) = pending.pop() {
            let Some(lock) = owner.awaited.get() else { continue };
            let Some(queue) = queues.get(&lock.target) else { continue };
            if queue.is_held(&owner, lock.mode) {
                continue;
            }
            let request = Request { owner, mode: lock.mode };
            let waiters = queue.find_blocking_waiters(&request).take_while(|_| follows_waiters);
            for blocker in queue.find_blocking_holders(&request).chain(waiters) {
                if Rc::ptr_eq(&blocker.owner, start) {
                    return true;
                }
                if visited.insert(Rc::as_ptr(&blocker.owner)) {
                    pending.push(blocker.owner.clone());
                }
            }
        }
        false
    }

    /// Releases `lock`, or withdraws the request for it. Neither has to exist.
    pub fn release(&self, owner: &Rc<LockOwner>, lock: Lock) {
        let mut queues = self.queues.borrow_mut();
        let Some(queue) = queues.get_mut(&lock.target) else { return };
        queue.holders.retain(|holder| !holder.is_from(owner, lock.mode));
        queue.waiters.retain(|waiter| !waiter.is_from(owner, lock.mode));
        queue.grant_waiters();
        if queue.holders.is_empty() {
            queues.remove(&lock.target);
            if queues.is_empty() {
                queues.shrink_to(IDLE_CAPACITY);
            }
        }
    }
}
