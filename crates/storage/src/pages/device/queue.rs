//! Limits the transfers or requests in flight, and shares them fairly between databases.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use celldb_protocol::DatabaseId;
use futures_channel::oneshot;

struct Waiter {
    slot_count: usize,
    deadline_tick: u64,
    grant_sender: oneshot::Sender<()>,
}

/// A semaphore that serves the databases with waiting transfers in turn.
pub struct FairQueue(RefCell<QueueState>);

struct QueueState {
    slot_count: usize,
    /// The last transfer that was admitted may take this above `slot_count`.
    used_slot_count: usize,
    waiters: BTreeMap<DatabaseId, VecDeque<Waiter>>,
    last_database: DatabaseId,
}

pub struct Permit<'a> {
    queue: &'a FairQueue,
    slot_count: usize,
}

impl FairQueue {
    pub fn new(slot_count: usize) -> FairQueue {
        let (waiters, last_database) = Default::default();
        FairQueue(QueueState { slot_count, used_slot_count: 0, waiters, last_database }.into())
    }

    /// Returns `None` if the transfer still waits at `deadline_tick`. It must not be cancelled.
    pub async fn acquire_permit(
        &self,
        database: DatabaseId,
        slot_count: usize,
        deadline_tick: u64,
    ) -> Option<Permit<'_>> {
        let grant = self.0.borrow_mut().enqueue(database, slot_count, deadline_tick);
        if let Some(grant) = grant {
            grant.await.ok()?;
        }
        Some(Permit { queue: self, slot_count })
    }

    /// Refuses the transfers whose deadline is `tick` or earlier. Returns how many still wait.
    pub fn remove_expired_waiters(&self, tick: u64) -> usize {
        let waiters = &mut self.0.borrow_mut().waiters;
        waiters.retain(|_, queue| {
            queue.retain(|waiter| waiter.deadline_tick > tick);
            !queue.is_empty()
        });
        waiters.values().map(VecDeque::len).sum()
    }
}

impl QueueState {
    /// Returns `None` if the transfer may start at once.
    fn enqueue(
        &mut self,
        database: DatabaseId,
        slot_count: usize,
        deadline_tick: u64,
    ) -> Option<oneshot::Receiver<()>> {
        if self.used_slot_count < self.slot_count {
            self.used_slot_count += slot_count;
            return None;
        }
        let (grant_sender, grant) = oneshot::channel();
        let waiter = Waiter { slot_count, deadline_tick, grant_sender };
        self.waiters.entry(database).or_default().push_back(waiter);
        Some(grant)
    }

    fn pop_waiter(&mut self) -> Option<Waiter> {
        let later = self.waiters.range((Bound::Excluded(self.last_database), Bound::Unbounded));
        self.last_database = *later.chain(&self.waiters).next()?.0;
        let queue = self.waiters.get_mut(&self.last_database)?;
        let waiter = queue.pop_front();
        if queue.is_empty() {
            self.waiters.remove(&self.last_database);
        }
        waiter
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.borrow_mut();
        state.used_slot_count -= self.slot_count;
        while state.used_slot_count < state.slot_count
            && let Some(waiter) = state.pop_waiter()
        {
            if waiter.grant_sender.send(()).is_ok() {
                state.used_slot_count += waiter.slot_count;
            }
        }
    }
}
