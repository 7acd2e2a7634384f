//! Runs closed-loop clients against the controller and the admission queue, in steps of 1 ms.

use std::collections::VecDeque;

use celldb_protocol::GroupId;
use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;

use super::*;
use crate::server::admission::{Admission, AdmissionQueue};

const TICK_MILLIS: u64 = HEARTBEAT_INTERVAL.as_millis() as u64;

#[derive(Clone, Copy)]
struct Workload {
    /// Of each database.
    client_count: u32,
    database_count: u64,
    /// Requests per second of the bottleneck.
    capacity: u64,
    /// The latency of a request that waits for no other.
    min_latency_millis: u64,
    is_lock_bound: bool,
    /// Further requests, which never finish.
    blocked_count: u32,
    duration_millis: u64,
}

const WORKLOAD: Workload = Workload {
    client_count: 240,
    database_count: 1,
    capacity: 270,
    min_latency_millis: 1,
    is_lock_bound: false,
    blocked_count: 0,
    duration_millis: 20_000,
};

/// One further database has this many clients, and must get no refusal.
const SMALL_CLIENT_COUNT: u32 = 2;

/// Describes the second half of a run.
#[derive(Debug, Default)]
struct Outcome {
    refusal_count: u64,
    finished_count: u64,
    total_latency_millis: u64,
}

fn run_workload(workload: Workload) -> Outcome {
    let (load, mut queue) = (NodeLoad::default(), AdmissionQueue::new());
    let (mut running, mut outcome) = (VecDeque::new(), Outcome::default());
    let databases =
        Vec::from_iter((0..=workload.database_count).map(|id| load.open_database(DatabaseId(id))));
    (0..workload.blocked_count).for_each(|_| load.begin_request(&databases[1]));
    let count_clients = |index| if index == 0 { SMALL_CLIENT_COUNT } else { workload.client_count };
    let mut idle_clients = Vec::from_iter(
        (0..databases.len()).flat_map(|index| vec![index; count_clients(index) as usize]),
    );
    for now in 0..workload.duration_millis {
        if now == workload.duration_millis / 2 {
            outcome = Outcome::default();
        }
        for index in idle_clients.drain(..) {
            queue.push(GroupId(1), DatabaseId(index as u64), (index, now));
        }
        queue.reset_budget();
        while let Some(Admission { job: (index, arrival_time), is_refused }) = queue.pop(
            |(index, _)| !load.is_at_limit(&databases[*index]),
            |(index, _)| load.is_shedding(&databases[*index]),
        ) {
            queue.reset_budget();
            if is_refused {
                assert_ne!(index, 0, "the small database was refused");
                outcome.refusal_count += 1;
                idle_clients.push(index);
            } else {
                load.begin_request(&databases[index]);
                running.push_back((index, arrival_time, now));
            }
        }
        for _ in now * workload.capacity / 1000..(now + 1) * workload.capacity / 1000 {
            let is_ready =
                |(_, _, start): &mut (_, _, u64)| now - *start >= workload.min_latency_millis;
            let Some((index, arrival_time, start_time)) = running.pop_front_if(is_ready) else {
                break;
            };
            let lock = Duration::from_millis(now - start_time) * u32::from(workload.is_lock_bound);
            let (latency, deliberate) = (Duration::from_millis(now - arrival_time), Duration::ZERO);
            load.end_request(&databases[index]);
            load.record_request(&databases[index], latency, WaitTimes { lock, deliberate }, true);
            outcome.finished_count += 1;
            outcome.total_latency_millis += now - arrival_time;
            idle_clients.push(index);
        }
        if now % TICK_MILLIS == TICK_MILLIS - 1 {
            queue.handle_tick();
            load.handle_tick(|database| queue.count_requests(database));
        }
    }
    outcome
}

#[test]
fn standing_queue_is_shed_without_loss_of_throughput() {
    for (capacity, is_lock_bound) in [(270, false), (810, false), (1500, false), (270, true)] {
        let outcome = run_workload(Workload { capacity, is_lock_bound, ..WORKLOAD });
        assert!(outcome.refusal_count > 300, "{capacity}: {outcome:?}");
        assert_eq!(outcome.finished_count, 10 * capacity);
        assert!(outcome.total_latency_millis < 150 * outcome.finished_count, "{outcome:?}");
    }
}

#[test]
fn standing_queue_of_many_small_pools_is_shed() {
    let outcome =
        run_workload(Workload { database_count: 50, client_count: 40, capacity: 2000, ..WORKLOAD });
    assert!(outcome.refusal_count > 300, "{outcome:?}");
    assert_eq!(outcome.finished_count, 20_000);
    assert!(outcome.total_latency_millis < 150 * outcome.finished_count, "{outcome:?}");
}

#[test]
fn pools_fast_clients_and_short_backlogs_are_not_refused() {
    let workloads = [
        Workload { client_count: 128, capacity: 50, ..WORKLOAD },
        Workload { client_count: 1000, capacity: 20_000, ..WORKLOAD },
        Workload { capacity: 1000, is_lock_bound: true, ..WORKLOAD },
        Workload { database_count: 4, client_count: 100, ..WORKLOAD },
        Workload { database_count: 20, client_count: 100, is_lock_bound: true, ..WORKLOAD },
        Workload { duration_millis: 3000, ..WORKLOAD },
        Workload { client_count: 20, capacity: 50, blocked_count: 500, ..WORKLOAD },
    ];
    for (index, workload) in workloads.into_iter().enumerate() {
        assert_eq!(run_workload(workload).refusal_count, 0, "workload {index}");
    }
}

#[test]
fn latency_without_a_queue_keeps_its_throughput() {
    let workload = Workload { capacity: 100_000, min_latency_millis: 200, ..WORKLOAD };
    let outcome = run_workload(workload);
    assert_eq!(outcome.refusal_count, 0);
    assert!(outcome.finished_count > 240 * 50 * 85 / 100, "{outcome:?}");
}

#[test]
fn accepted_requests_of_a_large_pool_are_fast_and_few_are_refused() {
    let outcome = run_workload(Workload { client_count: 1600, capacity: 2000, ..WORKLOAD });
    assert_eq!(outcome.finished_count, 20_000);
    assert!(outcome.refusal_count <= 10_000, "{outcome:?}");
    assert!(outcome.total_latency_millis < 150 * outcome.finished_count, "{outcome:?}");
}

#[test]
fn batches_of_a_backlog_grow_with_the_latency_without_one() {
    let (load, mut queue) = (NodeLoad::default(), AdmissionQueue::new());
    let database = load.open_database(DatabaseId(1));
    let mut count_admissions = |latency_millis, queued_count| {
        for _ in 0..50 {
            let latency = Duration::from_millis(latency_millis);
            (0..200)
                .for_each(|_| load.record_request(&database, latency, WaitTimes::default(), true));
            load.handle_tick(|_| queued_count);
        }
        queue.set_database_limit(load.get_admission_limit());
        queue.push(GroupId(1), DatabaseId(2), ());
        (0..40).for_each(|_| queue.push(GroupId(1), DatabaseId(1), ()));
        queue.reset_budget();
        std::iter::from_fn(|| queue.pop(|()| true, |()| false)).count() - 1
    };
    assert_eq!(count_admissions(1, 0), 4);
    assert_eq!(
        count_admissions(20, 100),
        4,
        "the latency of a backlog must not enlarge its batches"
    );
    assert_eq!(count_admissions(5, 0), 12);
    assert_eq!(count_admissions(20, 0), 16);
}
