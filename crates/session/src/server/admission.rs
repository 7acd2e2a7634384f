//! The queue in which requests wait to begin a transaction, as a state machine without clocks.
//!
//! Databases take turns, so a tenant's backlog delays only that tenant. A session has at most one
//! request, so the gateways' connection limits bound the queue. A request stays here, without a
//! coroutine, until its database can run it or it is refused. While a database must refuse requests
//! anyway, its newest go first, so that those which are accepted have hardly waited.
//!
//! A refused client sends again, so a pool of N connections causes N refusals per timeout, however few
//! requests the node can serve. Refusals therefore have a budget, beyond which they are delayed. See
//! `journal/overload.md`.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use celldb_protocol::{DatabaseId, GroupId};
use rustc_hash::FxHashMap;

use super::base_latency::MIN_DATABASE_ADMISSIONS;

/// A request that has waited for more than this many ticks is refused, if the budget allows.
const MAX_WAIT_TICK_COUNT: u64 = 5;
/// After more than this many ticks it is refused in any case.
const MAX_DELAYED_WAIT_TICK_COUNT: u64 = 50;
/// The budget of a thread that has its core to itself. A refusal and its retry take 15-45 µs, mostly
/// for sockets and for a session that is in no CPU cache, so this is 2-4% of the thread.
const REFUSALS_PER_TICK: usize = 100;
/// The slowest node still refuses a few hundred clients within a second.
const MIN_REFUSALS_PER_TICK: usize = 25;
/// At most this many transactions begin per turn of the event loop, so replies from log nodes and
/// statements of open transactions go first.
const ADMISSIONS_PER_TURN: usize = 48;
/// The minimum of that while databases wait for time slices.
const MIN_ADMISSIONS_PER_TURN: usize = 4;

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

impl<Job> Waiting<Job> {
    fn has_expired(&self, current_tick: u64) -> bool {
        current_tick - self.arrival_tick > MAX_WAIT_TICK_COUNT
    }
}

/// The requests of one database. It exists only while some wait.
struct DatabaseQueue<Job> {
    /// These precede `requests`, in arrival order, and leave as soon as they expire.
    priority_requests: VecDeque<Waiting<Job>>,
    requests: VecDeque<Waiting<Job>>,
    has_refused: bool,
    /// The tick of each admission of the last [`MAX_WAIT_TICK_COUNT`] ticks.
    admission_ticks: VecDeque<u64>,
}

impl<Job> DatabaseQueue<Job> {
    fn count_requests(&self) -> usize {
        self.priority_requests.len() + self.requests.len()
    }

    fn get_first_request(&self) -> Option<&Waiting<Job>> {
        self.priority_requests.front().or(self.requests.front())
    }

    /// Removes the next request that is refused or accepted by `can_start`, if `try_charge` succeeds.
    fn pop(
        &mut self,
        current_tick: u64,
        refusals: &mut RefusalBudget,
        can_start: impl Fn(&Job) -> bool,
        is_shedding: impl Fn(&Job) -> bool,
        try_charge: impl FnOnce() -> bool,
    ) -> Option<(Waiting<Job>, bool)> {
        let is_refused = self.requests.front().is_some_and(|oldest| {
            current_tick - oldest.arrival_tick > refusals.get_max_wait_tick_count()
        });
        if let Some(first) = self.priority_requests.front().filter(|_| !is_refused) {
            let has_expired = first.has_expired(current_tick);
            let is_ready = (has_expired || can_start(&first.job)) && try_charge();
            return self.priority_requests.pop_front_if(|_| is_ready).zip(Some(has_expired));
        }
        let first = self.requests.front()?;
        if !((is_refused || can_start(&first.job)) && try_charge()) {
            return None;
        }
        let is_expired = |tick: &mut u64| current_tick - *tick > MAX_WAIT_TICK_COUNT;
        while self.admission_ticks.pop_front_if(is_expired).is_some() {}
        self.has_refused |= is_refused;
        if is_refused {
            refusals.remaining_count = refusals.remaining_count.saturating_sub(1);
            return self.requests.pop_front().zip(Some(true));
        }
        // In arrival order, a shorter queue would end before any request expires.
        let is_overloaded = is_shedding(&first.job)
            || first.has_expired(current_tick)
            || (self.has_refused && self.requests.len() > self.admission_ticks.len());
        self.admission_ticks.push_back(current_tick);
        let request =
            if is_overloaded { self.requests.pop_back() } else { self.requests.pop_front() };
        request.zip(Some(false))
    }
}

/// The refusals of a node in one tick. Databases use it in turn.
struct RefusalBudget {
    count_per_tick: usize,
    remaining_count: usize,
}

impl RefusalBudget {
    fn get_max_wait_tick_count(&self) -> u64 {
        if self.remaining_count > 0 { MAX_WAIT_TICK_COUNT } else { MAX_DELAYED_WAIT_TICK_COUNT }
    }
}

/// Counts the transactions that begin in one turn of the event loop.
struct TurnBudget {
    total_limit: usize,
    /// One database's part of that while others are active. Each request of theirs needs several
    /// turns, so a backlog must not make turns long.
    database_limit: usize,
    total_count: usize,
    database_counts: FxHashMap<DatabaseId, usize>,
    last_database: Option<DatabaseId>,
    /// Until this tick, more than one database counts as active.
    shared_until_tick: u64,
}

impl TurnBudget {
    fn is_exhausted(&self) -> bool {
        self.total_count >= self.total_limit
    }

    /// Counts a transaction of `database`, unless that would exceed a limit.
    fn try_charge(&mut self, database: DatabaseId, current_tick: u64) -> bool {
        let is_exhausted = self.is_exhausted();
        let count = self.database_counts.entry(database).or_default();
        let is_shared = current_tick < self.shared_until_tick;
        if is_exhausted || (is_shared && *count >= self.database_limit) {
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
    refusals: RefusalBudget,
    current_tick: u64,
}

impl<Job> AdmissionQueue<Job> {
    pub fn new() -> Self {
        Self {
            queues: FxHashMap::default(),
            turns: VecDeque::new(),
            holds: BTreeMap::new(),
            budget: TurnBudget {
                total_limit: ADMISSIONS_PER_TURN,
                database_limit: MIN_DATABASE_ADMISSIONS,
                total_count: 0,
                database_counts: FxHashMap::default(),
                last_database: None,
                shared_until_tick: 0,
            },
            refusals: RefusalBudget {
                count_per_tick: REFUSALS_PER_TICK,
                remaining_count: REFUSALS_PER_TICK,
            },
            current_tick: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Does not count the held requests.
    pub fn count_requests(&self, database: DatabaseId) -> u32 {
        self.queues.get(&database).map_or(0, |queue| queue.count_requests() as u32)
    }

    /// Iterates over the first job of each database.
    pub fn list_first_jobs(&self) -> impl Iterator<Item = &Job> {
        self.queues.values().filter_map(|queue| Some(&queue.get_first_request()?.job))
    }

    /// `speed` is the part of a core that the thread gets while it has work.
    pub fn set_speed(&mut self, speed: f32) {
        self.refusals.count_per_tick =
            ((REFUSALS_PER_TICK as f32 * speed) as usize).max(MIN_REFUSALS_PER_TICK);
    }

    pub fn set_database_limit(&mut self, limit: usize) {
        self.budget.database_limit = limit;
    }

    /// Only one of the `database_count` databases that wait for a time slice resumes per turn. New
    /// transactions must not make that many turns long.
    pub fn set_waiting_database_count(&mut self, database_count: usize) {
        let limit = ADMISSIONS_PER_TURN / database_count.max(1);
        self.budget.total_limit = limit.max(MIN_ADMISSIONS_PER_TURN);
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
        let request = Waiting { job, group, arrival_tick: self.current_tick };
        self.open_queue(database).requests.push_back(request);
    }

    pub fn push_with_priority(&mut self, group: GroupId, database: DatabaseId, job: Job) {
        let request = Waiting { job, group, arrival_tick: self.current_tick };
        self.open_queue(database).priority_requests.push_back(request);
    }

    fn open_queue(&mut self, database: DatabaseId) -> &mut DatabaseQueue<Job> {
        self.queues.entry(database).or_insert_with(|| {
            self.turns.push_back(database);
            let (priority_requests, requests, admission_ticks) = Default::default();
            DatabaseQueue { priority_requests, requests, has_refused: false, admission_ticks }
        })
    }

    /// Exempts the expired requests that `is_selected` accepts from the budget of refusals.
    pub fn prioritize_expired_requests(&mut self, is_selected: impl Fn(&Job) -> bool) {
        for DatabaseQueue { priority_requests, requests, .. } in self.queues.values_mut() {
            let count = requests.partition_point(|request| request.has_expired(self.current_tick));
            for index in (0..count).rev() {
                if is_selected(&requests[index].job) {
                    requests
                        .remove(index)
                        .into_iter()
                        .for_each(|it| priority_requests.push_front(it));
                }
            }
        }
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
            let next = queue.get_mut().pop(
                current_tick,
                &mut self.refusals,
                &can_start,
                &is_shedding,
                try_charge,
            );
            if queue.get().count_requests() == 0 {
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
        self.refusals.remaining_count = self.refusals.count_per_tick;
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

    /// Removes the selected jobs that wait in the queue. It leaves the held ones.
    pub fn take_waiting_jobs(&mut self, is_selected: impl Fn(&Job) -> bool) -> Vec<Job> {
        let mut jobs = Vec::new();
        for queue in self.queues.values_mut() {
            for requests in [&mut queue.priority_requests, &mut queue.requests] {
                let (selected, others): (VecDeque<_>, _) =
                    requests.drain(..).partition(|request| is_selected(&request.job));
                *requests = others;
                jobs.extend(selected.into_iter().map(|request| request.job));
            }
        }
        jobs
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
        assert_eq!(drain_queue(&mut queue).len(), MIN_DATABASE_ADMISSIONS + 1);
        queue.handle_tick();
        assert_eq!(drain_queue(&mut queue).len(), MIN_DATABASE_ADMISSIONS);
        queue.handle_tick();
        assert_eq!(drain_queue(&mut queue).len(), ADMISSIONS_PER_TURN);
    }

    #[test]
    fn databases_that_wait_for_time_slices_reduce_the_budget() {
        let mut queue = AdmissionQueue::new();
        (0..200).for_each(|id| queue.push(GroupId(1), DatabaseId(id), "a"));
        for (database_count, expected_count) in [(1, 48), (4, 12), (100, 4), (0, 48)] {
            queue.set_waiting_database_count(database_count);
            assert_eq!(drain_queue(&mut queue).len(), expected_count);
        }
    }

    #[test]
    fn large_pool_gets_a_bounded_rate_of_refusals() {
        assert_eq!(run_clients(2000, 0), (0, 100 * REFUSALS_PER_TICK));
        // No request waits for more than `MAX_DELAYED_WAIT_TICK_COUNT`.
        assert!((19_000..21_000).contains(&run_clients(10_000, 0).1));
    }

    #[test]
    fn priority_and_urgent_requests_precede_a_backlog_whose_refusals_are_delayed() {
        let mut queue = AdmissionQueue::new();
        queue.set_speed(0.5);
        (0..200).for_each(|_| queue.push(GroupId(1), DatabaseId(1), "blocked"));
        queue.push(GroupId(1), DatabaseId(1), "blocked urgent");
        (0..=MAX_WAIT_TICK_COUNT).for_each(|_| queue.handle_tick());
        while !drain_queue(&mut queue).is_empty() {}
        assert_eq!(queue.count_requests(DatabaseId(1)), 151);
        queue.push_with_priority(GroupId(1), DatabaseId(1), "begin");
        queue.prioritize_expired_requests(|job| job.ends_with("urgent"));
        assert_eq!(drain_queue(&mut queue), [("blocked urgent", true), ("begin", false)]);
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
