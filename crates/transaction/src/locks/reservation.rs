//! Row locks that a transaction takes before its snapshot, because it is likely to request them later.
//!
//! A reservation waits in the row's queue, and excludes the row's other writers. It only changes the
//! order in which transactions run, so it can be cancelled at any time.
//!
//! - LOCK-4: no request fails because of a reservation, with a deadlock, a timeout or `NOWAIT`.
//! - LOCK-5: an owner that blocks an ordinary request waits for reservations ahead of the other
//!   reservations, and for at most [`MAX_BLOCKING_WAIT`].

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql_types::SqlResult;
use rustc_hash::FxHashSet;

use super::queue::{LockQueue, Request};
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
const MAX_BLOCKING_WAIT: Duration = Duration::from_millis(500);
/// How often an owner that waits for a reservation checks whether it blocks a request.
const BLOCKING_CHECK_INTERVAL: Duration = Duration::from_millis(100);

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

    pub(super) fn is_reserving(&self) -> bool {
        self.get_awaited_request().is_some_and(|request| self.is_reservation(request.lock))
    }

    pub fn has_reservation(&self) -> bool {
        !self.reserved_targets.borrow().is_empty()
    }
}

impl LockTable {
    /// Reserves the rows `targets`. Returns whether it has waited. It fails only if the statement is
    /// cancelled, and omits the remaining rows after a timeout. Each new reservation is passed to
    /// `record_grant`.
    ///
    /// Each reserved row is idle during the wait for the next. The longest queue therefore comes first,
    /// and the other requests overtake the reservations in theirs.
    pub fn reserve_rows(
        &self,
        owner: &Rc<LockOwner>,
        targets: &mut [LockTarget],
        timeouts: ReservationTimeouts,
        waiter: &dyn LockWaiter,
        mut record_grant: impl FnMut(LockTarget),
    ) -> SqlResult<bool> {
        let mut deadline = waiter.get_monotonic_time().saturating_add(timeouts.total);
        let mut has_waited = false;
        targets.sort_by_key(|&target| Reverse(self.count_waiters(target)));
        for &target in targets.iter().cycle().take(MAX_PASS_COUNT * targets.len()) {
            if self.excludes_writers(owner, target) {
                continue;
            }
            let acquisition = self.begin_reservation(owner, target);
            if acquisition == Acquisition::Blocked {
                has_waited = true;
                if owner.reserved_targets.borrow().len() > 1 {
                    self.overtake_queued_reservations(owner, create_reservation(target), 1);
                }
                let result =
                    self.wait_for_reservation(owner, &mut deadline, timeouts.stall, waiter);
                if result.is_err() || owner.is_waiting() {
                    self.cancel_reservation(owner, target);
                    return result.map(|()| true);
                }
            }
            if owner.is_reservation(create_reservation(target)) {
                record_grant(target);
            }
        }
        Ok(has_waited)
    }

    pub(super) fn begin_reservation(
        &self,
        owner: &Rc<LockOwner>,
        target: LockTarget,
    ) -> Acquisition {
        let lock = create_reservation(target);
        let mut queues = self.queues.borrow_mut();
        let acquisition = match queues.get_mut(&target).filter(|queue| queue.is_suspended()) {
            Some(queue) => {
                let request = Request::new(owner, lock, queue.get_held_modes(owner));
                owner.set_awaited_request(queue.add_suspended_reservation(request));
                Acquisition::Blocked
            }
            None => {
                drop(queues);
                self.begin_wait(owner, lock)
            }
        };
        owner.reserved_targets.borrow_mut().push(target);
        self.reservation_count.update(|count| count + 1);
        acquisition
    }

    /// Grants no reservation of `target` until [`resume_reservations`](Self::resume_reservations).
    /// Returns false if that is already so, or if nobody locks `target`.
    pub fn suspend_reservations(&self, target: LockTarget) -> bool {
        let mut queues = self.queues.borrow_mut();
        let Some(queue) = queues.get_mut(&target).filter(|queue| !queue.is_suspended()) else {
            return false;
        };
        queue.suspend_reservations();
        self.record_queue_change(target, queue);
        true
    }

    pub fn resume_reservations(&self, target: LockTarget) {
        let mut queues = self.queues.borrow_mut();
        let Some(queue) = queues.get_mut(&target) else { return };
        queue.resume_reservations();
        self.record_queue_change(target, queue);
        if !queue.has_holders() {
            queues.remove(&target);
        }
    }

    fn record_queue_change(&self, target: LockTarget, queue: &LockQueue) {
        let contended_targets = &mut *self.contended_targets.borrow_mut();
        match queue.has_waiters() {
            true => contended_targets.insert(target),
            false => contended_targets.remove(&target),
        };
        self.graph_version.update(|version| version + 1);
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

    /// Returns whether only its reservation lets `owner` block `target`, and an ordinary request waits for it.
    pub fn is_reservation_costly(&self, owner: &Rc<LockOwner>, target: LockTarget) -> bool {
        let queues = self.queues.borrow();
        let Some(queue) = queues.get(&target) else { return false };
        let held_modes = queue.get_held_modes(owner);
        let other_modes = held_modes.without(Mode::RESERVATION);
        owner.is_reservation(create_reservation(target))
            && held_modes.contains(Mode::RESERVATION)
            && (queue.list_blocked_requests(owner))
                .any(|request| !other_modes.conflicts_with(request.lock.mode))
    }

    /// Returns how long `owner` may wait for reservations, if it blocks an ordinary request (LOCK-5).
    fn find_blocking_timeout(&self, owner: &Rc<LockOwner>) -> Option<Duration> {
        let (queues, targets) = (self.queues.borrow(), self.contended_targets.borrow());
        let contended_queues = targets.iter().filter_map(|target| queues.get(target));
        let requests = contended_queues.flat_map(|queue| queue.list_blocked_requests(owner));
        let is_urgent = requests.map(|request| request.is_urgent.get()).max()?;
        Some(if is_urgent { Duration::ZERO } else { MAX_BLOCKING_WAIT })
    }

    /// Returns at `deadline` at the latest, with the request still queued. LOCK-5 can advance `deadline`.
    fn wait_for_reservation(
        &self,
        owner: &Rc<LockOwner>,
        deadline: &mut Duration,
        stall_timeout: Duration,
        waiter: &dyn LockWaiter,
    ) -> SqlResult<()> {
        self.cancel_deadlocked_reservations(owner);
        let (mut last_grant_count, mut stall_deadline) = (None, Duration::ZERO);
        let mut is_blocking = false;
        while let Some(lock) = owner.get_awaited_request().map(|request| request.lock) {
            let now = waiter.get_monotonic_time();
            if !is_blocking && let Some(timeout) = self.find_blocking_timeout(owner) {
                (*deadline, is_blocking) = ((*deadline).min(now + timeout), true);
                self.overtake_queued_reservations(owner, lock, 1);
                continue;
            }
            let (grant_count, is_suspended) = {
                let queue = &self.queues.borrow()[&lock.target];
                (Some(queue.grant_count), queue.is_suspended())
            };
            if is_suspended || now >= stall_deadline {
                if !is_suspended && last_grant_count == grant_count {
                    break;
                }
                (last_grant_count, stall_deadline) = (grant_count, now + stall_timeout);
            }
            if now >= *deadline {
                break;
            }
            let remaining_time = stall_deadline.min(*deadline) - now;
            waiter.suspend_session(owner, remaining_time.min(BLOCKING_CHECK_INTERVAL))?;
        }
        Ok(())
    }

    pub fn cancel_reservations(&self, owner: &Rc<LockOwner>) {
        let targets = owner.reserved_targets.borrow().clone();
        targets.into_iter().for_each(|target| self.cancel_reservation(owner, target));
    }

    /// Releases a reservation, or ends the wait for it.
    pub(super) fn cancel_reservation(&self, owner: &Rc<LockOwner>, target: LockTarget) {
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
            self.ended_reservation_count.update(|count| count + 1);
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
        let mut visited_requests = FxHashSet::default();
        // Each entry has the best candidate on the path from `start` to its owner.
        let mut pending = vec![(start, None::<(Candidate, &Rc<LockOwner>, LockTarget)>)];
        while let Some((owner, path_candidate)) = pending.pop() {
            let Some(request) = owner.get_awaited_request() else { continue };
            let target = request.lock.target;
            let queue = &queues[&target];
            let is_awaited = owner.is_reservation(request.lock);
            // Equal requests have the same blocking holders, apart from their own visited owners.
            let has_candidate = is_awaited || path_candidate.is_some();
            let request_key = (request.lock, request.held_modes.get(), has_candidate);
            if !Rc::ptr_eq(owner, start) && !visited_requests.insert(request_key) {
                continue;
            }
            for holder in queue.find_blocking_holders(&request) {
                let held_kind = match holder.is_reserving() {
                    true => Candidate::HeldByReservingOwner,
                    false => Candidate::HeldByRunningOwner,
                };
                let is_held = holder.is_reservation(create_reservation(target))
                    && !(queue.get_held_modes(holder).without(Mode::RESERVATION))
                        .conflicts_with(request.lock.mode);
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
