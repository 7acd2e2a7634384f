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
    /// Whether `owner` has queued another mode of the target as well, which only happens on a table.
    has_sibling: Cell<bool>,
    /// Whether no reservation may delay the request any longer. See [`timeout`](super::timeout).
    pub is_urgent: Cell<bool>,
    /// Whether the owner soon continues even without the lock, so that its wait is part of no deadlock.
    pub is_dispensable: Cell<bool>,
}

/// Lets tests count the holders and waiters that an operation visits.
fn count_step() {
    #[cfg(test)]
    super::complexity_tests::STEP_COUNT.with(|count| count.update(|count| count + 1));
}

impl Request {
    pub fn new(owner: &Rc<LockOwner>, lock: Lock, held_modes: ModeSet) -> Self {
        Self {
            owner: owner.clone(),
            lock,
            held_modes: Cell::new(held_modes),
            has_sibling: Cell::new(false),
            is_urgent: Cell::new(false),
            is_dispensable: Cell::new(false),
        }
    }

    pub fn is_reservation(&self) -> bool {
        self.owner.is_reservation(self.lock)
    }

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
    /// Oldest first. Only the queue has lasting strong references to the requests.
    waiters: Vec<Rc<Request>>,
    /// While the target may not be reserved, the reservations that wait for that. They delay nobody.
    #[expect(clippy::box_collection, reason = "each lock has a queue, and few are suspended")]
    suspended_reservations: Option<Box<Vec<Rc<Request>>>>,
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

    pub fn is_suspended(&self) -> bool {
        self.suspended_reservations.is_some()
    }

    pub fn count_waiters(&self) -> usize {
        self.waiters.len() + self.suspended_reservations.as_ref().map_or(0, |list| list.len())
    }

    pub fn list_holders(&self) -> impl Iterator<Item = (&Rc<LockOwner>, Mode)> {
        self.holders.iter().inspect(|_| count_step()).map(|holder| (&holder.owner, holder.mode))
    }

    fn list_waiters(&self) -> impl Iterator<Item = &Rc<Request>> {
        self.waiters.iter().inspect(|_| count_step())
    }

    pub fn list_awaited_requests(&self) -> impl Iterator<Item = &Rc<Request>> {
        let suspended = self.suspended_reservations.iter().flat_map(|list| list.iter());
        self.list_waiters().chain(suspended).filter(|request| {
            request.owner.get_awaited_request().is_some_and(|awaited| Rc::ptr_eq(&awaited, request))
        })
    }

    pub fn get_held_modes(&self, owner: &Rc<LockOwner>) -> ModeSet {
        let own_locks = self.list_holders().filter(|(holder, _)| Rc::ptr_eq(holder, owner));
        own_locks.fold(ModeSet::default(), |modes, (_, mode)| modes.with(mode))
    }

    /// Returns whether a reservation of `target`, which is that of this queue, is held or queued.
    pub fn has_reservation(&self, target: LockTarget) -> bool {
        self.list_holders().any(|(owner, mode)| owner.is_reservation(Lock { target, mode }))
            || self.list_waiters().any(|waiter| waiter.is_reservation())
    }

    /// Returns the requests, other than reservations, that conflict with a lock of `owner`.
    pub fn list_blocked_requests<'a>(
        &'a self,
        owner: &'a Rc<LockOwner>,
    ) -> impl Iterator<Item = &'a Rc<Request>> {
        let held_modes = self.get_held_modes(owner);
        let is_holder = held_modes != ModeSet::default();
        self.list_waiters().take_while(move |_| is_holder).filter(move |waiter| {
            held_modes.conflicts_with(waiter.lock.mode)
                && !Rc::ptr_eq(&waiter.owner, owner)
                && !waiter.is_reservation()
        })
    }

    /// Moves the reservations before the request of `owner` behind it, except the first `kept_count`.
    pub fn overtake_reservations(&mut self, owner: &Rc<LockOwner>, mode: Mode, kept_count: usize) {
        if let Some(list) = &mut self.suspended_reservations
            && let Some(index) = list.iter().position(|other| Rc::ptr_eq(&other.owner, owner))
        {
            return list[kept_count.min(index)..=index].rotate_right(1);
        }
        let Some(index) = self.find_waiter(owner, mode) else { return };
        let mut reservation_count = 0;
        let is_overtaken = |waiter: &mut Rc<Request>| {
            let is_reservation = waiter.is_reservation();
            reservation_count += usize::from(is_reservation);
            is_reservation && reservation_count > kept_count
        };
        let overtaken = Vec::from_iter(self.waiters.extract_if(..index, is_overtaken));
        let end_index = index + 1 - overtaken.len();
        self.waiters.splice(end_index..end_index, overtaken);
        self.grant_waiters();
    }

    /// Lets all other requests pass the awaited reservations.
    pub fn suspend_reservations(&mut self) {
        let reservations = self.waiters.extract_if(.., |waiter| waiter.is_reservation());
        self.suspended_reservations.get_or_insert_default().extend(reservations);
        self.grant_waiters();
    }

    pub fn add_suspended_reservation(&mut self, request: Request) -> &Rc<Request> {
        let list = self.suspended_reservations.as_mut().expect("the queue is not suspended");
        list.push(Rc::new(request));
        &list[list.len() - 1]
    }

    /// Appends the suspended reservations to the waiters, in their order.
    pub fn resume_reservations(&mut self) {
        self.waiters.extend(*self.suspended_reservations.take().unwrap_or_default());
        self.grant_waiters();
    }

    pub fn find_blocking_holders<'a>(
        &'a self,
        request: &Request,
    ) -> impl Iterator<Item = &'a Rc<LockOwner>> {
        let conflicting = self.list_holders().filter(|&(_, mode)| request.is_blocked_by(mode));
        conflicting.map(|(owner, _)| owner).filter(|owner| !Rc::ptr_eq(owner, &request.owner))
    }

    /// Returns the earlier waiters that conflict with `request`. As in PostgreSQL, a request moves
    /// ahead of the first waiter that its owner already blocks.
    pub fn find_blocking_waiters(&self, request: &Request) -> impl Iterator<Item = &Rc<LockOwner>> {
        let earlier = self.list_waiters().take_while(|waiter| {
            !Rc::ptr_eq(&waiter.owner, &request.owner)
                && !request.held_modes.get().conflicts_with(waiter.lock.mode)
        });
        earlier
            .filter(|waiter| are_conflicting(waiter.lock.mode, request.lock.mode))
            .map(|waiter| &waiter.owner)
    }

    /// Returns whether a session waits for a mode that conflicts with `request`, before or behind it.
    pub fn has_conflicting_waiter(&self, request: &Request) -> bool {
        self.list_waiters().any(|waiter| {
            are_conflicting(waiter.lock.mode, request.lock.mode) && waiter.owner.is_waiting()
        })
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

    /// Makes the owner of `request`, which has not been queued, a holder.
    pub fn grant_request(&mut self, request: &Request) {
        self.add_holder(request);
        self.update_held_modes(&request.owner, request.lock.mode);
    }

    /// Returns whether that has revoked increment locks.
    fn add_holder(&mut self, request: &Request) -> bool {
        let Request { owner, lock: Lock { mode, .. }, held_modes, .. } = request;
        let revokes_locks =
            held_modes.get().contains(Mode::INCREMENT) && are_conflicting(*mode, Mode::INCREMENT);
        if revokes_locks {
            self.holders.retain(|holder| {
                holder.mode != Mode::INCREMENT || Rc::ptr_eq(&holder.owner, owner)
            });
            for waiter in self.list_waiters() {
                waiter.held_modes.update(|modes| modes.without(Mode::INCREMENT));
            }
        }
        self.granted_modes = self.granted_modes.with(*mode);
        self.holders.push(Holder { owner: owner.clone(), mode: *mode });
        revokes_locks
    }

    /// Follows a change of `mode`. Only on a table can `owner` have queued another request as well.
    fn update_held_modes(&self, owner: &Rc<LockOwner>, mode: Mode) {
        if matches!(mode, Mode::Table(_)) {
            let requests = self.list_waiters().filter(|waiter| Rc::ptr_eq(&waiter.owner, owner));
            requests.for_each(|request| request.held_modes.set(self.get_held_modes(owner)));
        }
    }

    /// Appends `request`, unless its owner has queued it before. Returns the entry of the queue.
    pub fn add_waiter(&mut self, request: Request) -> &Rc<Request> {
        let index = self.find_waiter(&request.owner, request.lock.mode).unwrap_or_else(|| {
            for sibling in self.list_waiters().filter(|it| Rc::ptr_eq(&it.owner, &request.owner)) {
                sibling.has_sibling.set(true);
                request.has_sibling.set(true);
            }
            self.waiters.push(Rc::new(request));
            self.waiters.len() - 1
        });
        &self.waiters[index]
    }

    fn find_waiter(&self, owner: &Rc<LockOwner>, mode: Mode) -> Option<usize> {
        let is_match =
            |waiter: &Rc<Request>| waiter.lock.mode == mode && Rc::ptr_eq(&waiter.owner, owner);
        self.list_waiters().position(is_match)
    }

    /// Grants the queued `request`, which no holder blocks, ahead of earlier waiters.
    pub fn grant_out_of_order(&mut self, request: &Request) {
        if let Some(index) = self.find_waiter(&request.owner, request.lock.mode) {
            let waiter = self.waiters.remove(index);
            self.grant_waiter(&waiter);
            self.grant_waiters();
        }
    }

    /// Releases the lock of `owner` in `mode`, or withdraws the request for it.
    pub fn remove_entry(&mut self, owner: &Rc<LockOwner>, mode: Mode) {
        self.holders.retain(|holder| holder.mode != mode || !Rc::ptr_eq(&holder.owner, owner));
        if let Some(index) = self.find_waiter(owner, mode) {
            self.waiters.remove(index);
        }
        if let Some(list) = &mut self.suspended_reservations {
            list.retain(|request| request.lock.mode != mode || !Rc::ptr_eq(&request.owner, owner));
        }
        if self.has_waiters() {
            self.update_held_modes(owner, mode);
            self.grant_waiters();
            assert!(self.has_holders(), "LOCK-2 violated: a target has waiters and no holder");
        }
    }

    /// Returns whether the grant has revoked increment locks.
    fn grant_waiter(&mut self, waiter: &Request) -> bool {
        self.grant_count += 1;
        if let Some(waker) = waiter.owner.waker.take() {
            waker.wake();
        }
        let has_revoked = self.add_holder(waiter);
        if waiter.has_sibling.get() {
            self.update_held_modes(&waiter.owner, waiter.lock.mode);
        }
        has_revoked
    }

    /// Grants each waiter that [`is_grantable`](Self::is_grantable), in one pass.
    fn grant_waiters(&mut self) {
        let mut summary = QueueSummary::default();
        self.list_holders().for_each(|(_, mode)| summary.add_holder(mode));
        // The waiters in `kept_count..index` have been granted.
        let mut kept_count = 0;
        for index in 0..self.waiters.len() {
            count_step();
            let waiter = &self.waiters[index];
            if summary.is_blocked(waiter, &self.waiters[..kept_count]) {
                summary.add_waiter(waiter.lock.mode);
                self.waiters.swap(kept_count, index);
                kept_count += 1;
                continue;
            }
            let waiter = waiter.clone();
            if self.grant_waiter(&waiter) {
                self.waiters.drain(kept_count..=index);
                return self.grant_waiters();
            }
            summary.add_holder(waiter.lock.mode);
        }
        self.waiters.truncate(kept_count);
    }
}

/// The modes of the holders, and of the waiters that a pass over the queue has left in it.
#[derive(Default)]
struct QueueSummary {
    held_modes: ModeSet,
    /// The modes that have at least two holders.
    shared_modes: ModeSet,
    /// In the order of their first requests.
    awaited_modes: SmallVec<[Mode; Mode::COUNT]>,
}

impl QueueSummary {
    fn add_holder(&mut self, mode: Mode) {
        if self.held_modes.contains(mode) {
            self.shared_modes = self.shared_modes.with(mode);
        }
        self.held_modes = self.held_modes.with(mode);
    }

    fn add_waiter(&mut self, mode: Mode) {
        if !self.awaited_modes.contains(&mode) {
            self.awaited_modes.push(mode);
        }
    }

    /// The inverse of [`LockQueue::is_grantable`]. It takes constant time unless `request` has a sibling
    /// among `earlier_waiters`, at which the search for a conflict ends.
    fn is_blocked(&self, request: &Request, earlier_waiters: &[Rc<Request>]) -> bool {
        let (mode, own_modes) = (request.lock.mode, request.held_modes.get());
        let is_blocked_by_holder = |held_mode| {
            let modes =
                if own_modes.contains(held_mode) { self.shared_modes } else { self.held_modes };
            modes.contains(held_mode) && request.is_blocked_by(held_mode)
        };
        if self.held_modes.conflicts_with(mode)
            && (own_modes == ModeSet::default()
                || mode.list_family().into_iter().any(is_blocked_by_holder))
        {
            return true;
        }
        let has_conflict = |earlier_modes: &mut dyn Iterator<Item = Mode>| {
            earlier_modes
                .take_while(|&earlier| !own_modes.conflicts_with(earlier))
                .any(|earlier| are_conflicting(earlier, mode))
        };
        if request.has_sibling.get() {
            let waiters = earlier_waiters.iter().inspect(|_| count_step());
            let others = waiters.take_while(|waiter| !Rc::ptr_eq(&waiter.owner, &request.owner));
            return has_conflict(&mut others.map(|waiter| waiter.lock.mode));
        }
        mode != Mode::KEY_PROBE && has_conflict(&mut self.awaited_modes.iter().copied())
    }
}

#[cfg(test)]
impl LockQueue {
    pub fn has_grantable_waiter(&self) -> bool {
        self.waiters.iter().any(|waiter| self.is_grantable(waiter))
    }
}
