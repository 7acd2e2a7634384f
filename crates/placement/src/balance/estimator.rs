//! Derives a node's speed and its groups' demand from what its event loop measures.

use celldb_protocol::{Epoch, GroupId};

use super::{GroupUsage, NodeUsage};

/// The weight of a saturated tick in the speed. A node that is mostly idle runs in bursts that are
/// too short to be interrupted, so the weight falls with the load.
const SPEED_WEIGHT: f32 = 0.1;
/// An idle node forgets its speed in about a minute, so that it is tried again.
const MIN_SPEED_WEIGHT: f32 = 1.0 / 600.0;
/// Bounds the ratio of two speeds.
pub(super) const MIN_SPEED: f32 = 0.01;
/// A node that is this slow is also stopped in most of what it measures as idle time. A small pool
/// then falls behind without saturating it, so it counts as saturated while sessions are active.
const MAX_STALLED_SPEED: f32 = 0.2;

/// Fewer active sessions are no queue, even if the event loop is never idle.
const MIN_QUEUE_LENGTH: f32 = 4.0;
/// Sessions also wait for pages, quorums and clients. Each 1% of idle time therefore takes 25 more
/// of them to show a queue.
const QUEUE_LENGTH_PER_IDLE_SHARE: f32 = 2500.0;
/// A pool can run out of connections while its owner still has idle time. From this busy share on,
/// this many active sessions are therefore a queue.
const LATENCY_BOUND_BUSY_SHARE: f32 = 0.5;
const LATENCY_BOUND_QUEUE_LENGTH: f32 = 192.0;
/// Clients keep most of a backlog, so its size is unknown. A standing queue adds this fraction to
/// the load.
const MAX_BACKLOG_FRACTION: f32 = 0.5;
/// The ticks with a queue, less those without, from which it is standing.
const STANDING_QUEUE_TICKS: u32 = 10;

/// The measurements of one tick.
#[derive(Clone, Debug)]
pub struct NodeSample {
    /// The part of the tick in which the event loop had work.
    pub busy_share: f32,
    /// The part in which its thread ran. It excludes waits for a core, steal time and throttling.
    pub cpu_share: f32,
    /// The part of the machine's work that a hypervisor delays. That also delays packets and
    /// wake-ups, which the event loop counts as idle time.
    pub stolen_share: f32,
    pub groups: Vec<GroupSample>,
}

impl NodeSample {
    pub fn count_active_sessions(&self) -> usize {
        self.groups.iter().map(|group| group.active_session_count).sum()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct GroupSample {
    pub group: GroupId,
    pub epoch: Epoch,
    /// How long its statements have run, in any unit that all groups share.
    pub running_time: f32,
    /// Its sessions that have a request or an open transaction.
    pub active_session_count: usize,
}

#[derive(Debug)]
pub struct LoadEstimator {
    /// From the CPU time of the event loop, and from the steal time of its machine.
    thread_speed: f32,
    machine_speed: f32,
    queue_tick_count: u32,
}

/// Returns the part of its capacity that an event loop uses. Batches grow with the request rate, so
/// the busy time grows only like its square root.
pub fn estimate_load(busy_share: f32) -> f32 {
    busy_share.powi(2)
}

impl Default for LoadEstimator {
    fn default() -> Self {
        Self { thread_speed: 1.0, machine_speed: 1.0, queue_tick_count: 0 }
    }
}

impl LoadEstimator {
    /// Divides the load, which includes sockets and replication, by the groups' running times. A
    /// backlog goes mostly to the heaviest groups, because the scheduler serves light ones first.
    pub fn estimate_usage(&mut self, sample: &NodeSample) -> NodeUsage {
        self.record_speed(sample);
        let speed = self.thread_speed.min(self.machine_speed);
        let session_count = sample.count_active_sessions() as f32;
        let is_stalled = speed <= MAX_STALLED_SPEED && session_count >= MIN_QUEUE_LENGTH;
        let busy_share = if is_stalled { 1.0 } else { sample.busy_share.min(1.0) };
        self.record_queue(busy_share, session_count);
        let running_share = sample.cpu_share.min(busy_share);
        let load = estimate_load(busy_share.max(running_share / self.machine_speed).min(1.0));
        let queue_age = self.queue_tick_count as f32 / STANDING_QUEUE_TICKS as f32;
        let backlog = load * MAX_BACKLOG_FRACTION * queue_age;

        let times = sample.groups.iter().map(|group| group.running_time);
        let total_time = times.clone().sum::<f32>().max(f32::MIN_POSITIVE);
        let square_sum: f32 = times.map(|time| (time / total_time).powi(2)).sum();
        let apportion = |&GroupSample { group, epoch, running_time, active_session_count }| {
            let share = running_time / total_time;
            let backlog_share = share.powi(2) / square_sum.max(f32::MIN_POSITIVE);
            let load = load * share + backlog * backlog_share;
            GroupUsage { group, epoch, load, is_concurrent: active_session_count > 1 }
        };
        NodeUsage {
            groups: sample.groups.iter().map(apportion).collect(),
            speed,
            has_queue: 2 * self.queue_tick_count >= STANDING_QUEUE_TICKS,
        }
    }

    fn record_speed(&mut self, sample: &NodeSample) {
        if sample.busy_share > 0.0 {
            let speed = (sample.cpu_share / sample.busy_share).clamp(MIN_SPEED, 1.0);
            let weight = SPEED_WEIGHT * estimate_load(sample.busy_share.min(1.0));
            self.thread_speed += weight.max(MIN_SPEED_WEIGHT) * (speed - self.thread_speed);
        }
        let speed = (1.0 - sample.stolen_share).max(MIN_SPEED);
        self.machine_speed += SPEED_WEIGHT * (speed - self.machine_speed);
    }

    fn record_queue(&mut self, busy_share: f32, length: f32) {
        let mut min_length = QUEUE_LENGTH_PER_IDLE_SHARE * (1.0 - busy_share);
        if busy_share >= LATENCY_BOUND_BUSY_SHARE {
            min_length = min_length.min(LATENCY_BOUND_QUEUE_LENGTH);
        }
        self.queue_tick_count = match length >= min_length.max(MIN_QUEUE_LENGTH) {
            true => (self.queue_tick_count + 1).min(STANDING_QUEUE_TICKS),
            false => self.queue_tick_count.saturating_sub(1),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_queue_and_speed_of_measured_nodes() {
        for (description, busy_share, cpu_share, stolen_share, active_session_count, expected) in [
            ("keeps up by batching", 0.9, 0.76, 0.0, 120, (0.81, 0.84, false)),
            ("saturated", 1.0, 0.9, 0.0, 30, (1.5, 0.9, true)),
            ("one long query", 1.0, 1.0, 0.0, 1, (1.0, 1.0, false)),
            ("exhausted pool on a stolen machine", 0.8, 0.6, 0.48, 240, (1.5, 0.52, true)),
            ("pool waits for slow log nodes", 0.72, 0.62, 0.0, 260, (0.78, 0.86, true)),
            ("small pool on a throttled node", 0.6, 0.06, 0.0, 8, (1.5, 0.1, true)),
            ("idle transactions", 0.1, 0.1, 0.0, 500, (0.01, 1.0, false)),
        ] {
            let (group, epoch) = (GroupId(1), Epoch::default());
            let groups =
                vec![GroupSample { group, epoch, running_time: 1.0, active_session_count }];
            let sample = NodeSample { busy_share, cpu_share, stolen_share, groups };
            let mut estimator = LoadEstimator::default();
            let usages = Vec::from_iter((0..300).map(|_| estimator.estimate_usage(&sample)));
            let NodeUsage { groups, speed, has_queue } = &usages[299];
            let round = |value: f32| (value * 100.0).round() / 100.0;
            assert_eq!(
                (round(groups[0].load), round(*speed), *has_queue),
                expected,
                "{description}"
            );
        }
    }
}
