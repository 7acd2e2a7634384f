//! Keeps the time that reservations have cost a request from counting towards its timeout (LOCK-4).
//!
//! A reservation delays the requests for its row, and those that wait for an owner which it delays. If
//! that may have happened, a request becomes urgent at its timeout, which then begins again once.

use std::rc::Rc;

use rustc_hash::FxHashSet;

use super::{Lock, LockOwner, LockTable, LockTarget, Mode, are_conflicting};

/// The state of the lock table when a request with a timeout has begun to wait.
pub(super) struct WaitStart {
    target: LockTarget,
    ended_reservation_count: u64,
    /// The oldest holder that blocks the request with an ordinary lock, and does not wait itself.
    blocker: Option<Blocker>,
}

struct Blocker {
    owner: Rc<LockOwner>,
    mode: Mode,
    wait_count: u64,
}

impl LockTable {
    /// Returns `None` unless `owner` waits.
    pub(super) fn record_wait_start(&self, owner: &Rc<LockOwner>) -> Option<WaitStart> {
        let (queues, lock) = (self.queues.borrow(), owner.get_awaited_request()?.lock);
        let blocker = queues[&lock.target].list_holders().find(|&(holder, mode)| {
            are_conflicting(mode, lock.mode)
                && !Rc::ptr_eq(holder, owner)
                && !holder.is_waiting()
                && !holder.is_reservation(Lock { mode, ..lock })
        });
        Some(WaitStart {
            target: lock.target,
            ended_reservation_count: self.ended_reservation_count.get(),
            blocker: blocker.map(|(holder, mode)| Blocker {
                owner: holder.clone(),
                mode,
                wait_count: holder.wait_count.get(),
            }),
        })
    }

    /// Returns false if no reservation has existed since `start`, or if one holder that has not waited
    /// has blocked the request all the time.
    pub(super) fn may_reservation_have_delayed(&self, start: &WaitStart) -> bool {
        let has_seen_reservation = self.reservation_count.get() > 0
            || self.ended_reservation_count.get() != start.ended_reservation_count;
        let is_unchanged = |Blocker { owner, mode, wait_count }: &Blocker| {
            owner.wait_count.get() == *wait_count
                && self.is_held(owner, Lock { target: start.target, mode: *mode })
        };
        has_seen_reservation && !start.blocker.as_ref().is_some_and(is_unchanged)
    }

    /// Makes the request of `start` urgent, and those of all owners for which it waits. They move ahead
    /// of the reservations in their queues, and the owners' own waits for a reservation end.
    pub(super) fn expedite_request(&self, start: &Rc<LockOwner>) {
        let (mut pending, mut visited_requests) = (vec![start.clone()], FxHashSet::default());
        while let Some(owner) = pending.pop() {
            let Some(request) = owner.get_awaited_request() else { continue };
            let lock = request.lock;
            if request.is_reservation() {
                drop(request);
                self.cancel_reservation(&owner, lock.target);
                continue;
            }
            request.is_urgent.set(true);
            // Equal requests have the same blockers, and each pass over a queue takes linear time.
            let is_first = visited_requests.insert((lock, request.held_modes.get()));
            drop(request);
            if !is_first {
                continue;
            }
            self.overtake_reservations(&owner, lock, true);
            if let Some(request) = owner.get_awaited_request() {
                let queue = &self.queues.borrow()[&lock.target];
                pending.extend(queue.find_blocking_holders(&request).cloned());
                pending.extend(queue.find_blocking_waiters(&request).next().cloned());
            }
        }
    }
}
