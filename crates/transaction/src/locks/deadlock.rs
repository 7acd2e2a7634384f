//! The search for a cycle in the wait-for graph.
//!
//! A blocked owner has an edge to each holder that blocks it. Only if there is none, it has one edge,
//! to the first earlier waiter that blocks it and is blocked itself. The other edges between waiters
//! are quadratic in number, and are not needed: in a deadlock, each owner keeps an edge to another
//! blocked owner, so a cycle remains, and its members find it.

use std::rc::Rc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::queue::{LockQueue, Request};
use super::{LockOwner, LockTarget};

pub(super) enum Cycle {
    /// Each member waits for a lock that the next one holds.
    Deadlock,
    /// This member waits only because of the order of its queue.
    QueueOrder(Rc<Request>),
}

pub(super) struct CycleSearch<'a> {
    queues: &'a FxHashMap<LockTarget, LockQueue>,
    /// The number of edges that have been followed.
    pub edge_count: u64,
}

impl<'a> CycleSearch<'a> {
    pub fn new(queues: &'a FxHashMap<LockTarget, LockQueue>) -> Self {
        Self { queues, edge_count: 0 }
    }

    /// Returns a cycle that contains `start`, and a [`Cycle::Deadlock`] if there is one.
    pub fn find_cycle(&mut self, start: &'a Rc<LockOwner>) -> Option<Cycle> {
        let (mut visited_owners, mut visited_requests) =
            (FxHashSet::default(), FxHashSet::default());
        let (mut pending, mut queue_edges) = (vec![start], Vec::new());
        // The source of the last queue edge on the path to the owners in `pending`.
        let mut reorderable: Option<Rc<Request>> = None;
        loop {
            let Some(owner) = pending.pop() else {
                let (request, waiter) = queue_edges.pop()?;
                reorderable = Some(request);
                pending.push(waiter);
                continue;
            };
            self.edge_count += 1;
            if !visited_owners.insert(Rc::as_ptr(owner)) {
                if Rc::ptr_eq(owner, start) {
                    return Some(reorderable.map_or(Cycle::Deadlock, Cycle::QueueOrder));
                }
                continue;
            }
            let request = owner.get_awaited_request();
            let Some(request) = request.filter(|it| !it.is_dispensable.get()) else { continue };
            // Equal requests have the same blocking holders, apart from their own visited owners, and
            // the same first blocking waiter.
            let request_key = (request.lock, request.held_modes.get());
            if visited_requests.contains(&request_key) {
                continue;
            }
            let (queue, pending_count) = (&self.queues[&request.lock.target], pending.len());
            pending.extend(queue.find_blocking_holders(&request));
            if pending.len() == pending_count {
                let waiter = (queue.find_blocking_waiters(&request))
                    .find(|waiter| waiter.get_awaited_request().is_some());
                if waiter.is_some() || !queue.has_conflicting_waiter(&request) {
                    visited_requests.insert(request_key);
                }
                queue_edges.extend(waiter.map(|waiter| (request, waiter)));
            } else if !Rc::ptr_eq(owner, start) {
                visited_requests.insert(request_key);
            }
        }
    }
}
