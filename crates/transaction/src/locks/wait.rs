//! Waits for a lock, with a timeout and deadlock detection.

use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use celldb_sql_types::{SqlResult, sql_error};

use super::deadlock::{Cycle, CycleSearch};
use super::{Acquisition, Lock, LockOwner, LockTable};

/// Most waits end sooner than this, and never pay for a search of the wait-for graph. The interval
/// doubles up to the maximum, which bounds the cost of long queues.
const FIRST_DEADLOCK_CHECK: Duration = Duration::from_millis(20);
const MAX_DEADLOCK_CHECK_INTERVAL: Duration = Duration::from_millis(640);
/// After this wait, a request moves ahead of the reservations in its queue.
const MAX_RESERVATION_DELAY: Duration = Duration::from_secs(1);

/// Suspends one session.
pub trait LockWaiter {
    /// Returns the time since any fixed instant.
    fn get_monotonic_time(&self) -> Duration;

    /// Blocks until [`LockOwner::poll_grant`] is ready or `timeout` has passed. It fails if the
    /// statement is cancelled.
    fn suspend_session(&self, owner: &LockOwner, timeout: Duration) -> SqlResult<()>;
}

impl LockOwner {
    pub fn is_waiting(&self) -> bool {
        self.get_awaited_request().is_some()
    }

    /// Is ready once the owner no longer waits for a lock.
    pub fn poll_grant(&self, context: &mut Context<'_>) -> Poll<()> {
        if !self.is_waiting() {
            return Poll::Ready(());
        }
        self.waker.set(Some(context.waker().clone()));
        Poll::Pending
    }
}

impl LockTable {
    /// Blocks until `owner` holds `lock`. On failure, the request is withdrawn.
    pub fn wait_for_lock(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        timeout: Option<Duration>,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<()> {
        let result = self.wait_for_turn(owner, lock, timeout, waiter);
        result.inspect_err(|_| self.release(owner, lock))
    }

    /// Blocks until `owner` holds `lock`, for at most `timeout`, which must be short because nothing
    /// detects a deadlock meanwhile. The request then stays queued, as after [`enqueue`](Self::enqueue).
    pub fn wait_for_dispensable_lock(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        timeout: Duration,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<()> {
        if self.begin_wait(owner, lock) != Acquisition::Blocked {
            return Ok(());
        }
        owner.get_awaited_request().inspect(|request| request.is_dispensable.set(true));
        let result = waiter.suspend_session(owner, timeout);
        owner.awaited.take();
        result
    }

    fn wait_for_turn(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        timeout: Option<Duration>,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<()> {
        let is_behind_reservation = self.is_behind_reservation(owner, lock);
        if self.begin_wait(owner, lock) != Acquisition::Blocked {
            return Ok(());
        }
        let mut wait_start = timeout.and_then(|_| self.record_wait_start(owner));
        let (start_time, timeout) = (waiter.get_monotonic_time(), timeout.unwrap_or(Duration::MAX));
        if is_behind_reservation {
            self.prioritize_key_share_upgrade(owner, lock);
            self.wait_for_grant(owner, start_time + timeout.min(MAX_RESERVATION_DELAY), waiter)?;
            if owner.is_waiting() {
                self.overtake_reservations(owner, lock, false);
            }
        }
        let mut deadline = start_time.saturating_add(timeout);
        // An increment lock can be revoked between its grant and the owner's wake-up.
        while self.begin_wait(owner, lock) == Acquisition::Blocked {
            self.wait_for_grant(owner, deadline, waiter)?;
            if !owner.is_waiting() {
                continue;
            }
            if !wait_start.take().is_some_and(|start| self.may_reservation_have_delayed(&start)) {
                return Err(sql_error!(
                    LOCK_NOT_AVAILABLE,
                    "canceling statement due to lock timeout"
                ));
            }
            self.expedite_request(owner);
            deadline = waiter.get_monotonic_time().saturating_add(timeout);
        }
        Ok(())
    }

    /// Returns at `deadline` at the latest, with the request still queued.
    fn wait_for_grant(
        &self,
        owner: &Rc<LockOwner>,
        deadline: Duration,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<()> {
        let (mut check_interval, mut checked_version) = (FIRST_DEADLOCK_CHECK, None);
        self.cancel_deadlocked_reservations(owner);
        while owner.is_waiting() {
            let remaining_time = deadline.saturating_sub(waiter.get_monotonic_time());
            if remaining_time.is_zero() {
                break;
            }
            waiter.suspend_session(owner, check_interval.min(remaining_time))?;
            let version = self.graph_version.get();
            // A wait that ends now resolves its own cycle. Revoking another owner's lock as well could
            // make several owners pass their locks to each other for ever.
            let continues_waiting = owner.is_waiting() && waiter.get_monotonic_time() < deadline;
            if continues_waiting && checked_version.replace(version) != Some(version) {
                self.resolve_deadlock(owner)?;
            }
            check_interval = (check_interval * 2).min(MAX_DEADLOCK_CHECK_INTERVAL);
        }
        Ok(())
    }

    /// Fails if `owner` is in a cycle of holders. A cycle that exists only because of the order of a
    /// queue is broken by granting one request out of order.
    pub(super) fn resolve_deadlock(&self, owner: &Rc<LockOwner>) -> SqlResult<()> {
        self.cancel_deadlocked_reservations(owner);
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
}
