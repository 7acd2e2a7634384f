//! The holders and the waiters of one lock target.

use std::cell::Cell;
use std::rc::Rc;

use smallvec::SmallVec;

use super::{Lock, LockOwner, LockTarget, Mode, ModeSet, are_conflicting};

/// A request that has not been granted.
pub(super) struct Request {
    pub owner: Rc<LockOwner>,
    pub lock: Lock,
    /// The modes in which `owner` already holds the target.
    pub held_modes: Cell<ModeSet>,
}

impl Request {
    /// Returns whether another owner's lock in `mode` delays the request. If the requester is itself
    /// an incrementer, the others do not: granting the request revokes their locks.
    fn is_blocked_by(&self, mode: Mode) -> bool {
        are_conflicting(mode, self.lock.mode)
            && !(mode == Mode::INCREMENT && self.held_modes.get().contains(mode))
    }
}

struct Holder {
    owner: Rc<LockOwner>,
    mode: Mode,
}

/// Each method takes time linear in the number of holders and waiters.
#[derive(Default)]
pub(super) struct LockQueue {
    holders: SmallVec<[Holder; 2]>,
    /// Includes the mode of each holder. A table has hundreds of holders, which rarely conflict.
    granted_modes: ModeSet,
    /// Oldest first. These are the only lasting strong references to the requests.
    waiters: Vec<Rc<Request>>,
    /// The number of waiters that have become holders.
    pub grant_count: u64,
}

impl LockQueue {
    pub fn has_holders(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn count_waiters(&self) -> usize {
        self.waiters.len()
    }

    pub fn list_holders(&self) -> impl Iterator<Item = (&Rc<LockOwner>, Mode)> {
        self.holders.iter().map(|holder| (&holder.owner, holder.mode))
    }

    pub fn list_awaited_requests(&self) -> impl Iterator<Item = &Rc<Request>> {
        self.waiters.iter().filter(|request| {
            request.owner.get_awaited_request().is_some_and(|awaited| Rc::ptr_eq(&awaited, request))
        })
    }

    pub fn get_held_modes(&self, owner: &Rc<LockOwner>) -> ModeSet {
        let own_locks = self.holders.iter().filter(|holder| Rc::ptr_eq(&holder.owner, owner));
        own_locks.fold(ModeSet::default(), |modes, holder| modes.with(holder.mode))
    }

    /// Returns whether a reservation of `target`, which is that of this queue, is held or awaited.
    pub fn has_reservation(&self, target: LockTarget) -> bool {
        self.list_holders().any(|(owner, mode)| owner.is_reservation(Lock { target, mode }))
            || self.waiters.iter().any(|waiter| waiter.owner.is_reservation(waiter.lock))
    }

    pub fn count_queued_reservations(&self) -> usize {
        self.waiters.iter().filter(|waiter| waiter.owner.is_reservation(waiter.lock)).count()
    }

    /// Moves the reservations before the request of `owner` behind it, except the first `kept_count`.
    pub fn overtake_reservations(&mut self, owner: &Rc<LockOwner>, mode: Mode, kept_count: usize) {
        let Some(index) = self.find_waiter(owner, mode) else { return };
        let mut reservation_count = 0;
        let is_overtaken = |waiter: &mut Rc<Request>| {
            let is_reservation = waiter.owner.is_reservation(waiter.lock);
            reservation_count += usize::from(is_reservation);
            is_reservation && reservation_count > kept_count
        };
        let overtaken = Vec::from_iter(self.waiters.extract_if(..index, is_overtaken));
        let end_index = index + 1 - overtaken.len();
        self.waiters.splice(end_index..end_index, overtaken);
        self.grant_waiters();
    }

    pub fn find_blocking_holders<'a>(
        &'a self,
        request: &Request,
    ) -> impl Iterator<Item = &'a Rc<LockOwner>> {
        let conflicting = self.holders.iter().filter(|holder| request.is_blocked_by(holder.mode));
        conflicting.map(|holder| &holder.owner).filter(|owner| !Rc::ptr_eq(owner, &request.owner))
    }

    /// Returns the earlier waiters that conflict with `request`. As in PostgreSQL, a request moves
    /// ahead of the first waiter that its owner already blocks.
    pub fn find_blocking_waiters(&self, request: &Request) -> impl Iterator<Item = &Rc<LockOwner>> {
        let earlier = self.waiters.iter().take_while(|waiter| {
            !Rc::ptr_eq(&waiter.owner, &request.owner)
                && !request.held_modes.get().conflicts_with(waiter.lock.mode)
        });
        earlier
            .filter(|waiter| are_conflicting(waiter.lock.mode, request.lock.mode))
            .map(|waiter| &waiter.owner)
    }

    /// A probe is not held, so it delays no waiter that it passes.
    fn is_behind_waiter(&self, request: &Request) -> bool {
        request.lock.mode != Mode::KEY_PROBE && self.find_blocking_waiters(request).next().is_some()
    }

    pub fn is_grantable(&self, request: &Request) -> bool {
        let is_blocked = self.granted_modes.conflicts_with(request.lock.mode)
            && self.find_blocking_holders(request).next().is_some();
        !is_blocked && !self.is_behind_waiter(request)
    }

    /// Makes the owner of `request` a holder. Returns whether that has revoked increment locks.
    pub fn grant_request(&mut self, request: &Request) -> bool {
        let Request { owner, lock: Lock { mode, .. }, held_modes } = request;
        let revokes_locks =
            held_modes.get().contains(Mode::INCREMENT) && are_conflicting(*mode, Mode::INCREMENT);
        if revokes_locks {
            self.holders.retain(|holder| {
                holder.mode != Mode::INCREMENT || Rc::ptr_eq(&holder.owner, owner)
            });
            for waiter in &self.waiters {
                waiter.held_modes.update(|modes| modes.without(Mode::INCREMENT));
            }
        }
        self.granted_modes = self.granted_modes.with(*mode);
        self.holders.push(Holder { owner: owner.clone(), mode: *mode });
        self.update_held_modes(owner, *mode);
        revokes_locks
    }

    /// Follows a change of `mode`. Only on a table can `owner` have queued another request as well.
    fn update_held_modes(&self, owner: &Rc<LockOwner>, mode: Mode) {
        if matches!(mode, Mode::Table(_)) {
            let requests = self.waiters.iter().filter(|waiter| Rc::ptr_eq(&waiter.owner, owner));
            requests.for_each(|request| request.held_modes.set(self.get_held_modes(owner)));
        }
    }

    /// Appends `request`, unless its owner has queued it before. Returns the entry of the queue.
    pub fn add_waiter(&mut self, request: Request) -> &Rc<Request> {
        let index = self.find_waiter(&request.owner, request.lock.mode).unwrap_or_else(|| {
            self.waiters.push(Rc::new(request));
            self.waiters.len() - 1
        });
        &self.waiters[index]
    }

    fn find_waiter(&self, owner: &Rc<LockOwner>, mode: Mode) -> Option<usize> {
        let is_match =
            |waiter: &Rc<Request>| waiter.lock.mode == mode && Rc::ptr_eq(&waiter.owner, owner);
        self.waiters.iter().position(is_match)
    }

    /// Grants the queued `request`, which no holder blocks, ahead of earlier waiters.
    pub fn grant_out_of_order(&mut self, request: &Request) {
        if let Some(index) = self.find_waiter(&request.owner, request.lock.mode) {
            self.grant_waiter(index);
            self.grant_waiters();
        }
    }

    /// Releases the lock of `owner` in `mode`, or withdraws the request for it.
    pub fn remove_entry(&mut self, owner: &Rc<LockOwner>, mode: Mode) {
        self.holders.retain(|holder| holder.mode != mode || !Rc::ptr_eq(&holder.owner, owner));
        if let Some(index) = self.find_waiter(owner, mode) {
            self.waiters.remove(index);
        }
        if self.has_waiters() {
            self.update_held_modes(owner, mode);
            self.grant_waiters();
            assert!(self.has_holders(), "LOCK-2 violated: a target has waiters and no holder");
        }
    }

    /// Returns whether the grant has revoked increment locks.
    fn grant_waiter(&mut self, index: usize) -> bool {
        let waiter = self.waiters.remove(index);
        self.grant_count += 1;
        if let Some(waker) = waiter.owner.waker.take() {
            waker.wake();
        }
        self.grant_request(&waiter)
    }

    /// Grants each waiter that [`is_grantable`](Self::is_grantable), in one pass.
    fn grant_waiters(&mut self) {
        let mut holder_counts = [0; Mode::COUNT];
        self.holders.iter().for_each(|holder| holder_counts[holder.mode.get_index()] += 1);
        let (mut index, mut earlier_modes) = (0, ModeSet::default());
        while let Some(waiter) = self.waiters.get(index) {
            let mode = waiter.lock.mode;
            let has_blocking_holder = mode.list_family().into_iter().any(|held_mode| {
                let own_count = usize::from(waiter.held_modes.get().contains(held_mode));
                holder_counts[held_mode.get_index()] > own_count && waiter.is_blocked_by(held_mode)
            });
            if has_blocking_holder
                || (earlier_modes.conflicts_with(mode) && self.is_behind_waiter(waiter))
            {
                (index, earlier_modes) = (index + 1, earlier_modes.with(mode));
                continue;
            }
            debug_assert!(self.is_grantable(waiter), "LOCK-1 violated: lock={:?}", waiter.lock);
            if self.grant_waiter(index) {
                return self.grant_waiters();
            }
            holder_counts[mode.get_index()] += 1;
        }
    }
}
