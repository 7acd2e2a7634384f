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
/// At most this many transactions begin per turn of the event loop, so replies from log nodes and
/// statements of open transactions go first.
const ADMISSIONS_PER_TURN: usize = 48;
/// One database's part of that while others are active. Each request of theirs needs several turns,
/// so a backlog must not make turns long. See `journal/tenant-isolation.md`.
const DATABASE_ADMISSIONS_PER_TURN: usize = 4;

#[derive(Debug, PartialEq, Eq)]
pub struct Admission<Job> {
    pub job: Job,
    pub is_refused: bool,
}

/// The requests that a hold keeps from beginning a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HoldScope {
    /// For a handoff.
    Group(GroupId),
    /// For a move to another cell.
    Database(DatabaseId),
}

impl HoldScope {
    pub fn contains(self, group: GroupId, database: DatabaseId) -> bool {
        self == Self::Group(group) || self == Self::Database(database)
    }
}

struct Waiting<Job> {
    job: Job,
    group: GroupId,
    arrival_tick: u64,
}

/// Counts the transactions that begin in one turn of the event loop.
#[derive(Default)]
struct TurnBudget {
    total_count: usize,
    database_counts: FxHashMap<DatabaseId, usize>,
    last_database: Option<DatabaseId>,
    /// Until this tick, more than one database counts as active.
    shared_until_tick: u64,
}

impl TurnBudget {
    fn is_exhausted(&self) -> bool {
        self.total_count >= ADMISSIONS_PER_TURN
    }

    /// Counts a transaction of `database`, unless that would exceed a limit.
    fn try_charge(&mut self, database: DatabaseId, current_tick: u64) -> bool {
        let is_exhausted = self.is_exhausted();
        let count = self.database_counts.entry(database).or_default();
        let is_shared = current_tick < self.shared_until_tick;
        if is_exhausted || (is_shared && *count >= DATABASE_ADMISSIONS_PER_TURN) {
            return false;
        }
        *count += 1;
        self.total_count += 1;
        if self.last_database.replace(database).is_some_and(|last| last != database) {
            self.shared_until_tick = current_tick + 2;
        }
        true
    }
}

pub struct AdmissionQueue<Job> {
    queues: FxHashMap<DatabaseId, VecDeque<Waiting<Job>>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<DatabaseId>,
    holds: BTreeMap<HoldScope, Vec<(GroupId, DatabaseId, Job)>>,
    budget: TurnBudget,
    current_tick: u64,
}

impl<Job> AdmissionQueue<Job> {
    pub fn new() -> Self {
        Self {
            queues: FxHashMap::default(),
            turns: VecDeque::new(),
            holds: BTreeMap::new(),
            budget: TurnBudget::default(),
            current_tick: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Iterates over the first job of each database.
    pub fn list_first_jobs(&self) -> impl Iterator<Item = &Job> {
        self.queues.values().filter_map(|queue| Some(&queue.front()?.job))
    }

    /// Begins a turn of the event loop.
    pub fn reset_budget(&mut self) {
        self.budget.total_count = 0;
        self.budget.database_counts.clear();
    }

    /// Returns whether a request may skip the queue, because nothing waits in it.
    pub fn try_bypass(&mut self, group: GroupId, database: DatabaseId) -> bool {
        self.is_empty()
            && !self.is_held(group, database)
            && self.budget.try_charge(database, self.current_tick)
    }

    pub fn is_held(&self, group: GroupId, database: DatabaseId) -> bool {
        self.holds.keys().any(|scope| scope.contains(group, database))
    }

    pub fn push(&mut self, group: GroupId, database: DatabaseId, job: Job) {
        let queue = self.queues.entry(database).or_insert_with(|| {
            self.turns.push_back(database);
            VecDeque::new()
        });
        queue.push_back(Waiting { job, group, arrival_tick: self.current_tick });
    }

    /// Skips the databases that have used their budget, and those whose first job is neither
    /// expired nor accepted by `can_start`.
    pub fn pop(&mut self, can_start: impl Fn(&Job) -> bool) -> Option<Admission<Job>> {
        let current_tick = self.current_tick;
        let is_expired = |arrival_tick| current_tick - arrival_tick > MAX_WAIT_TICK_COUNT;
        let mut skipped_count = 0;
        while skipped_count < self.turns.len() && !self.budget.is_exhausted() {
            let database = self.turns.pop_front()?;
            let Entry::Occupied(mut queue) = self.queues.entry(database) else { continue };
            let first = queue.get_mut().pop_front_if(|first| {
                (is_expired(first.arrival_tick) || can_start(&first.job))
                    && self.budget.try_charge(database, current_tick)
            });
            if queue.get().is_empty() {
                queue.remove();
            } else {
                self.turns.push_back(database);
            }
            let Some(Waiting { job, group, arrival_tick }) = first else {
                skipped_count += 1;
                continue;
            };
            match self.holds.iter_mut().find(|(scope, _)| scope.contains(group, database)) {
                Some((_, held_jobs)) => held_jobs.push((group, database, job)),
                None => return Some(Admission { job, is_refused: is_expired(arrival_tick) }),
            }
        }
        None
    }

    pub fn handle_tick(&mut self) {
        self.current_tick += 1;
    }

    pub fn hold_requests(&mut self, scope: HoldScope) {
        self.holds.entry(scope).or_default();
    }

    /// Removes the selected jobs from the hold of `scope`, except those that another hold covers.
    pub fn take_held_jobs(
        &mut self,
        scope: HoldScope,
        is_selected: impl Fn(&Job) -> bool,
    ) -> Vec<Job> {
        let Some(mut held_jobs) = self.holds.remove(&scope) else { return Vec::new() };
        let selected_jobs = held_jobs
            .extract_if(.., |(group, database, job)| {
                is_selected(job) && !self.is_held(*group, *database)
            })
            .map(|(.., job)| job)
            .collect();
        self.holds.insert(scope, held_jobs);
        selected_jobs
    }

    /// The time that a request was held does not count toward its refusal.
    pub fn release_requests(&mut self, scope: HoldScope) {
        for (group, database, job) in self.holds.remove(&scope).unwrap_or_default() {
            self.push(group, database, job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_queue(queue: &mut AdmissionQueue<&'static str>) -> Vec<(&'static str, bool)> {
        queue.reset_budget();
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
    fn database_gets_the_whole_budget_only_while_no_other_is_active() {
        let mut queue = AdmissionQueue::new();
        (0..200).for_each(|_| queue.push(GroupId(1), DatabaseId(1), "a"));
        assert_eq!(drain_queue(&mut queue).len(), ADMISSIONS_PER_TURN);
        queue.push(GroupId(1), DatabaseId(2), "b");
        assert_eq!(drain_queue(&mut queue).len(), DATABASE_ADMISSIONS_PER_TURN + 1);
        queue.handle_tick();
        assert_eq!(drain_queue(&mut queue).len(), DATABASE_ADMISSIONS_PER_TURN);
        queue.handle_tick();
        assert_eq!(drain_queue(&mut queue).len(), ADMISSIONS_PER_TURN);
    }

    #[test]
    fn hold_of_one_database_spares_its_group() {
        let mut queue = AdmissionQueue::new();
        queue.hold_requests(HoldScope::Database(DatabaseId(1)));
        queue.push(GroupId(1), DatabaseId(1), "held");
        queue.push(GroupId(1), DatabaseId(2), "other");
        assert_eq!(drain_queue(&mut queue), [("other", false)]);
    }

    #[test]
    fn held_requests_wait_without_aging() {
        let mut queue = AdmissionQueue::new();
        queue.push(GroupId(1), DatabaseId(1), "held");
        queue.hold_requests(HoldScope::Group(GroupId(1)));
        queue.push(GroupId(2), DatabaseId(2), "other");
        assert_eq!(drain_queue(&mut queue), [("other", false)]);
        (0..=MAX_WAIT_TICK_COUNT).for_each(|_| queue.handle_tick());
        queue.release_requests(HoldScope::Group(GroupId(1)));
        assert_eq!(drain_queue(&mut queue), [("held", false)]);
    }
}
