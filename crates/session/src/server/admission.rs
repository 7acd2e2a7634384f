//! The queue in which requests wait to begin a transaction, as a state machine without clocks.
//!
//! Databases take turns, so a tenant's backlog delays only that tenant. A session has at most one
//! request, so the gateways' connection limits bound the queue. A request stays here, without a
//! coroutine, until its database can run it or it is refused. While a database must refuse requests
//! anyway, its newest go first, so that those which are accepted have hardly waited.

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

/// The requests of one database. It exists only while some wait.
struct DatabaseQueue<Job> {
    requests: VecDeque<Waiting<Job>>,
    has_refused: bool,
    /// The tick of each admission of the last [`MAX_WAIT_TICK_COUNT`] ticks.
    admission_ticks: VecDeque<u64>,
}

impl<Job> DatabaseQueue<Job> {
    /// Removes the next request that expires or is accepted by `can_start`, if `try_charge` succeeds.
    fn pop(
        &mut self,
        current_tick: u64,
        can_start: impl Fn(&Job) -> bool,
        is_shedding: impl Fn(&Job) -> bool,
        try_charge: impl FnOnce() -> bool,
    ) -> Option<(Waiting<Job>, bool)> {
        let is_expired = |tick: u64| current_tick - tick > MAX_WAIT_TICK_COUNT;
        let first = self.requests.front()?;
        let is_refused = is_expired(first.arrival_tick);
        if !((is_refused || can_start(&first.job)) && try_charge()) {
            return None;
        }
        while self.admission_ticks.pop_front_if(|tick| is_expired(*tick)).is_some() {}
        // In arrival order, a shorter queue would end before any request expires.
        let is_overloaded = is_shedding(&first.job)
            || (self.has_refused && self.requests.len() > self.admission_ticks.len());
        self.has_refused |= is_refused;
        self.admission_ticks.extend((!is_refused).then_some(current_tick));
        let request = match is_overloaded && !is_refused {
            true => self.requests.pop_back(),
            false => self.requests.pop_front(),
        };
        request.map(|request| (request, is_refused))
    }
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
    queues: FxHashMap<DatabaseId, DatabaseQueue<Job>>,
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

    /// Does not count the held requests.
    pub fn count_requests(&self, database: DatabaseId) -> u32 {
        self.queues.get(&database).map_or(0, |queue| queue.requests.len() as u32)
    }

    /// Iterates over the first job of each database.
    pub fn list_first_jobs(&self) -> impl Iterator<Item = &Job> {
        self.queues.values().filter_map(|queue| Some(&queue.requests.front()?.job))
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
            let (requests, admission_ticks) = Default::default();
            DatabaseQueue { requests, has_refused: false, admission_ticks }
        });
        queue.requests.push_back(Waiting { job, group, arrival_tick: self.current_tick });
    }

    /// Skips the databases that have used their budget, and those whose first job is neither
    /// expired nor accepted by `can_start`. If `is_shedding` accepts that job, the newest goes first.
    pub fn pop(
        &mut self,
        can_start: impl Fn(&Job) -> bool,
        is_shedding: impl Fn(&Job) -> bool,
    ) -> Option<Admission<Job>> {
        let current_tick = self.current_tick;
        let mut skipped_count = 0;
        while skipped_count < self.turns.len() && !self.budget.is_exhausted() {
            let database = self.turns.pop_front()?;
            let Entry::Occupied(mut queue) = self.queues.entry(database) else { continue };
            let try_charge = || self.budget.try_charge(database, current_tick);
            let next = queue.get_mut().pop(current_tick, &can_start, &is_shedding, try_charge);
            if queue.get().requests.is_empty() {
                queue.remove();
            } else {
                self.turns.push_back(database);
            }
            let Some((Waiting { job, group, .. }, is_refused)) = next else {
                skipped_count += 1;
                continue;
            };
            match self.holds.iter_mut().find(|(scope, _)| scope.contains(group, database)) {
                Some((_, held_jobs)) => held_jobs.push((group, database, job)),
                None => return Some(Admission { job, is_refused }),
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
        std::iter::from_fn(|| queue.pop(|job| !job.starts_with("blocked"), |_| false))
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

    /// Returns the mean wait of the admitted requests in ticks, and the number of refusals, in the
    /// second half of a run. Ten requests start per tick, and each client sends its next at once.
    fn run_clients(client_count: usize, paused_tick_count: u64) -> (u64, usize) {
        let (mut queue, mut waits, mut refusal_count) = (AdmissionQueue::new(), Vec::new(), 0);
        (0..client_count).for_each(|_| queue.push(GroupId(1), DatabaseId(1), 0));
        for tick in 0..200 {
            let mut capacity = if tick < paused_tick_count { 0 } else { 10 };
            queue.reset_budget();
            while let Some(Admission { job, is_refused }) = queue.pop(|_| capacity > 0, |_| false) {
                capacity -= usize::from(!is_refused);
                refusal_count += usize::from(is_refused && tick >= 100);
                waits.extend((!is_refused && tick >= 100).then_some(tick - job));
                queue.push(GroupId(1), DatabaseId(1), tick);
                queue.reset_budget();
            }
            queue.handle_tick();
        }
        (waits.iter().sum::<u64>() / waits.len() as u64, refusal_count)
    }

    #[test]
    fn accepted_requests_do_not_wait_behind_those_that_will_be_refused() {
        let (mean_wait, refusal_count) = run_clients(300, 0);
        assert_eq!(mean_wait, 0);
        assert!(refusal_count > 0);
    }

    #[test]
    fn refusals_end_with_a_pause_if_all_clients_can_be_served_in_time() {
        assert_eq!(run_clients(40, 20), (4, 0));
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
