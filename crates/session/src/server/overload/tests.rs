//! Runs closed-loop clients against the controller and the admission queue, in steps of 1 ms.

use std::collections::VecDeque;

use celldb_protocol::{DatabaseId, GroupId};

use super::*;
use crate::server::admission::{Admission, AdmissionQueue};

const TICK_MILLIS: u64 = HEARTBEAT_INTERVAL.as_millis() as u64;

#[derive(Clone, Copy)]
struct Workload {
    client_count: u32,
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
    capacity: 270,
    min_latency_millis: 1,
    is_lock_bound: false,
    blocked_count: 0,
    duration_millis: 20_000,
};

/// Describes the second half of a run.
#[derive(Debug, Default)]
struct Outcome {
    refusal_count: u64,
    finished_count: u64,
    total_latency_millis: u64,
}

fn run_workload(workload: Workload) -> Outcome {
    let (mut controller, mut queue) = (OverloadController::default(), AdmissionQueue::new());
    let (mut running, mut outcome) = (VecDeque::new(), Outcome::default());
    let (group, database) = (GroupId(1), DatabaseId(1));
    (0..workload.blocked_count).for_each(|_| controller.begin_request());
    let mut idle_count = workload.client_count;
    for now in 0..workload.duration_millis {
        if now == workload.duration_millis / 2 {
            outcome = Outcome::default();
        }
        (0..std::mem::take(&mut idle_count)).for_each(|_| queue.push(group, database, now));
        queue.reset_budget();
        while let Some(Admission { job, is_refused }) =
            queue.pop(|_| !controller.is_at_limit(), |_| controller.is_shedding())
        {
            if is_refused {
                (outcome.refusal_count, idle_count) = (outcome.refusal_count + 1, idle_count + 1);
            } else {
                controller.begin_request();
                running.push_back((job, now));
            }
        }
        for _ in now * workload.capacity / 1000..(now + 1) * workload.capacity / 1000 {
            let is_ready = |(_, start): &mut (_, u64)| now - *start >= workload.min_latency_millis;
            let Some((arrival_time, start_time)) = running.pop_front_if(is_ready) else { break };
            let lock = Duration::from_millis(now - start_time) * u32::from(workload.is_lock_bound);
            controller.end_request();
            controller.record_request(&FinishedRequest {
                latency: Duration::from_millis(now - arrival_time),
                wait_times: WaitTimes { lock, deliberate: Duration::ZERO },
                has_ended_transaction: true,
            });
            outcome.finished_count += 1;
            outcome.total_latency_millis += now - arrival_time;
            idle_count += 1;
        }
        if now % TICK_MILLIS == TICK_MILLIS - 1 {
            queue.handle_tick();
            controller.handle_tick(queue.count_requests(database));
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
fn pools_fast_clients_and_short_backlogs_are_not_refused() {
    let workloads = [
        Workload { client_count: 128, capacity: 50, ..WORKLOAD },
        Workload { client_count: 1000, capacity: 20_000, ..WORKLOAD },
        Workload { capacity: 1000, is_lock_bound: true, ..WORKLOAD },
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
