//! Row locks that a transaction takes before its snapshot, because it is likely to request them later.
//!
//! A reservation waits in the row's queue, and excludes the row's other writers. It only changes the
//! order in which transactions run, so it can be cancelled at any time.
//!
//! - LOCK-4: no request fails because of a reservation, with a deadlock, a timeout or `NOWAIT`.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::SqlResult;
use rustc_hash::FxHashSet;

use super::queue::LockQueue;
use super::{
    Acquisition, Lock, LockMode, LockOwner, LockTable, LockTarget, LockWaiter, Mode,
    are_conflicting,
};

/// When the wait for a reservation ends without it.
#[derive(Clone, Copy, Debug)]
pub struct ReservationTimeouts {
    /// For all rows together.
    pub total: Duration,
    /// For an interval in which the row's queue does not move.
    pub stall: Duration,
}

/// A deadlock can cancel the reservation of one row during the wait for another.
const MAX_PASS_COUNT: usize = 4;

/// The reservations of a cycle, in ascending order of suitability for cancellation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Candidate {
    Awaited,
    /// Its owner may have frozen its snapshot.
    HeldByRunningOwner,
    /// Its owner waits for another reservation, and then requests this one again.
    HeldByReservingOwner,
}

fn create_reservation(target: LockTarget) -> Lock {
    Lock { target, mode: Mode::RESERVATION }
}

impl LockOwner {
    /// Returns whether the owner's lock or request `lock` is only a reservation.
    pub(super) fn is_reservation(&self, lock: Lock) -> bool {
        lock.mode == Mode::RESERVATION && self.reserved_targets.borrow().contains(&lock.target)
    }

    fn is_reserving(&self) -> bool {
        self.get_awaited_request().is_some_and(|request| self.is_reservation(request.lock))
    }

    pub fn has_reservation(&self) -> bool {
        !self.reserved_targets.borrow().is_empty()
    }
}

impl LockTable {
    /// Reserves the rows `targets`. Returns whether it has waited. It fails only if the statement is
    /// cancelled, and omits the remaining rows after a timeout.
    ///
    /// Each reserved row is idle during the wait for the next. The longest queue therefore comes first,
    /// and the other requests overtake the reservations in theirs.
    pub fn reserve_rows(
        &self,
        owner: &Rc<LockOwner>,
        targets: &mut [LockTarget],
        timeouts: ReservationTimeouts,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<bool> {
        let deadline = waiter.get_monotonic_time().saturating_add(timeouts.total);
        let mut has_waited = false;
        targets.sort_by_key(|&target| Reverse(self.count_waiters(target)));
        for &target in targets.iter().cycle().take(MAX_PASS_COUNT * targets.len()) {
            if self.excludes_writers(owner, target) {
                continue;
            }
            let acquisition = self.begin_wait(owner, create_reservation(target));
            owner.reserved_targets.borrow_mut().push(target);
            self.reservation_count.update(|count| count + 1);
            if acquisition == Acquisition::Blocked {
                has_waited = true;
                if owner.reserved_targets.borrow().len() > 1 {
                    self.overtake_queued_reservations(owner, create_reservation(target), 1);
                }
                let result = self.wait_for_reservation(owner, deadline, timeouts.stall, waiter);
                if result.is_err() || owner.is_waiting() {
                    self.cancel_reservation(owner, target);
                    return result.map(|()| true);
                }
            }
        }
        Ok(has_waited)
    }

    fn count_waiters(&self, target: LockTarget) -> usize {
        self.queues.borrow().get(&target).map_or(0, LockQueue::count_waiters)
    }

    /// Returns whether `owner` has a lock on `target` other than `FOR KEY SHARE`.
    pub fn excludes_writers(&self, owner: &Rc<LockOwner>, target: LockTarget) -> bool {
        let queues = self.queues.borrow();
        let held_modes = queues.get(&target).map(|queue| queue.get_held_modes(owner));
        held_modes.is_some_and(|modes| modes.conflicts_with(Mode::RESERVATION))
    }

    /// Returns whether only its reservation lets `owner` block `target`, and more ordinary requests than
    /// reservations wait for that. It then delays more transactions than it protects from a failure.
    pub fn is_reservation_costly(&self, owner: &Rc<LockOwner>, target: LockTarget) -> bool {
        let queues = self.queues.borrow();
        let Some(queue) = queues.get(&target) else { return false };
        let held_modes = queue.get_held_modes(owner);
        owner.is_reservation(create_reservation(target))
            && held_modes.contains(Mode::RESERVATION)
            && !held_modes.without(Mode::RESERVATION).conflicts_with(Mode::Row(LockMode::Increment))
            && queue.count_waiters() > 2 * queue.count_queued_reservations()
    }

    fn wait_for_reservation(
        &self,
        owner: &Rc<LockOwner>,
        deadline: Duration,
        stall_timeout: Duration,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<()> {
        self.cancel_deadlocked_reservations(owner);
        let mut last_grant_count = None;
        while let Some(target) = owner.get_awaited_request().map(|request| request.lock.target) {
            let grant_count = Some(self.queues.borrow()[&target].grant_count);
            let remaining_time = deadline.saturating_sub(waiter.get_monotonic_time());
            if remaining_time.is_zero() || last_grant_count == grant_count {
                break;
            }
            last_grant_count = grant_count;
            waiter.suspend_session(owner, stall_timeout.min(remaining_time))?;
        }
        Ok(())
    }

    pub fn cancel_reservations(&self, owner: &Rc<LockOwner>) {
        let targets = owner.reserved_targets.borrow().clone();
        targets.into_iter().for_each(|target| self.cancel_reservation(owner, target));
    }

    /// Releases a reservation, or ends the wait for it.
    fn cancel_reservation(&self, owner: &Rc<LockOwner>, target: LockTarget) {
        let (lock, was_waiting) = (create_reservation(target), owner.is_waiting());
        if self.unmark_reservation(owner, lock) {
            // A request of the owner for this row has been ahead of the others only through `lock`.
            let awaited_lock = owner.get_awaited_request().map(|request| request.lock);
            if let Some(upgrade) =
                awaited_lock.filter(|awaited| awaited.target == target && *awaited != lock)
            {
                self.overtake_queued_reservations(owner, upgrade, 0);
            }
            self.release(owner, lock);
        }
        if was_waiting
            && !owner.is_waiting()
            && let Some(waker) = owner.waker.take()
        {
            waker.wake();
        }
    }

    /// Makes `lock` an ordinary one. Returns whether it was a reservation.
    pub(super) fn unmark_reservation(&self, owner: &LockOwner, lock: Lock) -> bool {
        let is_reservation = owner.is_reservation(lock);
        if is_reservation {
            owner.reserved_targets.borrow_mut().retain(|target| *target != lock.target);
            self.reservation_count.update(|count| count - 1);
        }
        is_reservation
    }

    /// Returns whether a request for `lock` would wait, and a reservation is held or queued before it.
    pub fn is_behind_reservation(&self, owner: &Rc<LockOwner>, lock: Lock) -> bool {
        self.reservation_count.get() > 0
            && matches!(lock.target, LockTarget::Row(..))
            && (self.queues.borrow().get(&lock.target))
                .is_some_and(|queue| queue.has_reservation(lock.target))
            && self.is_blocked(owner, lock)
    }

    /// Queues a blocked request ahead of the reservations. Returns whether it has been granted.
    /// Otherwise it stays queued if it `should_wait`. If not, it ignores held reservations too.
    pub(crate) fn request_before_reservations(
        &self,
        owner: &Rc<LockOwner>,
        lock: Lock,
        should_wait: bool,
    ) -> bool {
        self.enqueue(owner, lock);
        match should_wait {
            true => self.overtake_queued_reservations(owner, lock, 1),
            false => self.overtake_reservations(owner, lock, true),
        }
        let is_granted = self.is_held(owner, lock);
        if !is_granted && !should_wait {
            self.release(owner, lock);
        }
        is_granted
    }

    /// Moves the queued request `lock` ahead of all reservations, if it upgrades `FOR KEY SHARE` to a mode
    /// that conflicts with that. Each of their transactions could do the same, and deadlock with it.
    pub(super) fn prioritize_key_share_upgrade(&self, owner: &Rc<LockOwner>, lock: Lock) {
        let key_share = Mode::Row(LockMode::KeyShare);
        if are_conflicting(lock.mode, key_share)
            && self.is_held(owner, Lock { mode: key_share, ..lock })
        {
            self.overtake_queued_reservations(owner, lock, 0);
        }
    }

    fn overtake_queued_reservations(&self, owner: &Rc<LockOwner>, lock: Lock, kept_count: usize) {
        if let Some(queue) = self.queues.borrow_mut().get_mut(&lock.target) {
            queue.overtake_reservations(owner, lock.mode, kept_count);
        }
        self.graph_version.update(|version| version + 1);
    }

    /// Moves the queued request `lock` ahead of the queued reservations, and cancels a held one whose
    /// owner waits for another. If it `is_urgent`, it cancels any held one. Otherwise the first queued
    /// one stays ahead, so that a stream of requests cannot starve the reservations.
    pub(super) fn overtake_reservations(&self, owner: &Rc<LockOwner>, lock: Lock, is_urgent: bool) {
        self.overtake_queued_reservations(owner, lock, usize::from(!is_urgent));
        if self.is_held(owner, lock) {
            return;
        }
        for (holder, mode) in self.list_holders(lock.target) {
            if holder.is_reservation(Lock { mode, ..lock }) && (is_urgent || holder.is_reserving())
            {
                self.cancel_reservation(&holder, lock.target);
            }
        }
    }

    /// Cancels reservations until no cycle of holders through `owner` includes one.
    pub(super) fn cancel_deadlocked_reservations(&self, owner: &Rc<LockOwner>) {
        while self.reservation_count.get() > 0
            && let Some((reserver, target)) = self.find_deadlocked_reservation(owner)
        {
            self.cancel_reservation(&reserver, target);
        }
    }

    fn find_deadlocked_reservation(
        &self,
        start: &Rc<LockOwner>,
    ) -> Option<(Rc<LockOwner>, LockTarget)> {
        let (queues, mut visited) = (self.queues.borrow(), FxHashSet::default());
        // Each entry has the best candidate on the path from `start` to its owner.
        let mut pending = vec![(start, None::<(Candidate, &Rc<LockOwner>, LockTarget)>)];
        while let Some((owner, path_candidate)) = pending.pop() {
            let Some(request) = owner.get_awaited_request() else { continue };
            let target = request.lock.target;
            let queue = &queues[&target];
            let is_awaited = owner.is_reservation(request.lock);
            for holder in queue.find_blocking_holders(&request) {
                let held_kind = match holder.is_reserving() {
                    true => Candidate::HeldByReservingOwner,
                    false => Candidate::HeldByRunningOwner,
                };
                let other_modes = queue.get_held_modes(holder).without(Mode::RESERVATION);
                let is_held = holder.is_reservation(create_reservation(target))
                    && !other_modes.conflicts_with(request.lock.mode);
                let candidates = [
                    path_candidate,
                    is_awaited.then_some((Candidate::Awaited, owner, target)),
                    is_held.then_some((held_kind, holder, target)),
                ];
                // The owner of a cancelled reservation returns to the end of its queue.
                let candidate = (candidates.into_iter().flatten())
                    .max_by_key(|&(kind, _, target)| (kind, Reverse(self.count_waiters(target))));
                if !Rc::ptr_eq(holder, start) {
                    if visited.insert((Rc::as_ptr(holder), candidate.is_some())) {
                        pending.push((holder, candidate));
                    }
                } else if let Some((_, reserver, target)) = candidate {
                    return Some((reserver.clone(), target));
                }
            }
        }
        None
    }
}
