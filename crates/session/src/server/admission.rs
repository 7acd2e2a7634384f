//! The queue in which requests wait to begin a transaction, as a state machine without clocks.
//!
//! Databases take turns, so a tenant's backlog delays only that tenant. A session has at most one
//! request, so the gateways' connection limits bound the queue. A request stays here, without a
//! coroutine, until its database can run it or it is refused.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use celldb_protocol::{DatabaseId, GroupId};
use rustc_hash::FxHashMap;

/// A request that has waited for more than this many ticks is refused.
const MAX_WAIT_TICK_COUNT: u64 = 5;

#[derive(Debug, PartialEq, Eq)]
pub struct Admission<Job> {
    pub job: Job,
    pub is_refused: bool,
}

struct Waiting<Job> {
    job: Job,
    group: GroupId,
    arrival_tick: u64,
}

pub struct AdmissionQueue<Job> {
    queues: FxHashMap<DatabaseId, VecDeque<Waiting<Job>>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<DatabaseId>,
    held_groups: BTreeMap<GroupId, Vec<(DatabaseId, Job)>>,
    current_tick: u64,
}

impl<Job> AdmissionQueue<Job> {
    pub fn new() -> Self {
        Self {
            queues: FxHashMap::default(),
            turns: VecDeque::new(),
            held_groups: BTreeMap::new(),
            current_tick: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn is_held(&self, group: GroupId) -> bool {
        self.held_groups.contains_key(&group)
    }

    pub fn push(&mut self, group: GroupId, database: DatabaseId, job: Job) {
        let queue = self.queues.entry(database).or_insert_with(|| {
            self.turns.push_back(database);
            VecDeque::new()
        });
        queue.push_back(Waiting { job, group, arrival_tick: self.current_tick });
    }

    /// Skips the databases whose first job is neither expired nor accepted by `can_start`.
    pub fn pop(&mut self, can_start: impl Fn(&Job) -> bool) -> Option<Admission<Job>> {
        let current_tick = self.current_tick;
        let is_expired = |arrival_tick| current_tick - arrival_tick > MAX_WAIT_TICK_COUNT;
        let mut skipped_count = 0;
        while skipped_count < self.turns.len() {
            let database = self.turns.pop_front()?;
            let Entry::Occupied(mut queue) = self.queues.entry(database) else { continue };
            let first = queue
                .get_mut()
                .pop_front_if(|first| is_expired(first.arrival_tick) || can_start(&first.job));
            if queue.get().is_empty() {
                queue.remove();
            } else {
                self.turns.push_back(database);
            }
            let Some(Waiting { job, group, arrival_tick }) = first else {
                skipped_count += 1;
                continue;
            };
            match self.held_groups.get_mut(&group) {
                Some(held_jobs) => held_jobs.push((database, job)),
                None => return Some(Admission { job, is_refused: is_expired(arrival_tick) }),
            }
        }
        None
    }

    pub fn handle_tick(&mut self) {
        self.current_tick += 1;
    }

    pub fn hold_group(&mut self, group: GroupId) {
        self.held_groups.entry(group).or_default();
    }

    /// The time that a request was held does not count toward its refusal.
    pub fn release_group(&mut self, group: GroupId) {
        for (database, job) in self.held_groups.remove(&group).unwrap_or_default() {
            self.push(group, database, job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_queue(queue: &mut AdmissionQueue<&'static str>) -> Vec<(&'static str, bool)> {
        std::iter::from_fn(|| queue.pop(|job| !job.starts_with("blocked")))
            .map(|admission| (admission.job, admission.is_refused))
            .collect()
    }

    #[test]
    fn databases_take_turns_and_old_requests_are_refused() {
        let mut queue = AdmissionQueue::new();
        ["a1", "a2"].into_iter().for_each(|job| queue.push(GroupId(1), DatabaseId(1), job));
        (0..=MAX_WAIT_TICK_COUNT).for_each(|_| queue.handle_tick());
        queue.push(GroupId(1), DatabaseId(1), "a3");
        queue.push(GroupId(1), DatabaseId(2), "b1");
        assert_eq!(
            drain_queue(&mut queue),
            [("a1", true), ("b1", false), ("a2", true), ("a3", false)]
        );
    }

    #[test]
    fn request_that_cannot_start_delays_no_other_database_and_is_refused() {
        let mut queue = AdmissionQueue::new();
        queue.push(GroupId(1), DatabaseId(1), "blocked");
        ["b1", "b2"].into_iter().for_each(|job| queue.push(GroupId(1), DatabaseId(2), job));
        assert_eq!(drain_queue(&mut queue), [("b1", false), ("b2", false)]);
        (0..=MAX_WAIT_TICK_COUNT).for_each(|_| queue.handle_tick());
        assert_eq!(drain_queue(&mut queue), [("blocked", true)]);
    }

    #[test]
    fn held_requests_wait_without_aging() {
        let mut queue = AdmissionQueue::new();
        queue.push(GroupId(1), DatabaseId(1), "held");
        queue.hold_group(GroupId(1));
        queue.push(GroupId(2), DatabaseId(2), "other");
        assert_eq!(drain_queue(&mut queue), [("other", false)]);
        (0..=MAX_WAIT_TICK_COUNT).for_each(|_| queue.handle_tick());
        queue.release_group(GroupId(1));
        assert_eq!(drain_queue(&mut queue), [("held", false)]);
    }
}
