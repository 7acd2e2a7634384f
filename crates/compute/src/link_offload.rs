//! Moves the sockets to a [`LinkThread`] while the event loop is short of time.
//!
//! The thread's polls delay each message, so a node with time to spare is faster without it.

use std::time::{Duration, Instant};

use celldb_event_loop::{Load, get_idle_time};
use celldb_transport::LinkThread;

/// The thread starts when the event loop's mean busy share reaches the first value, and stops below
/// the second.
const START_BUSY_SHARE: f32 = 0.9;
const STOP_BUSY_SHARE: f32 = 0.7;
/// The weight of a new sample in that mean. A single burst does not start the thread.
const SAMPLE_WEIGHT: f32 = 0.25;

#[derive(Default)]
struct OffloadPolicy {
    poll_period: Option<Duration>,
    mean_busy_share: f32,
}

impl OffloadPolicy {
    fn handle_sample(&mut self, busy_share: f32, load: Load) {
        let poll_period = load.choose_link_poll_period();
        // Long queries, and clients that cannot absorb the delay, are no reason to run the thread.
        let busy_share = poll_period.map_or(0.0, |_| busy_share);
        self.mean_busy_share += SAMPLE_WEIGHT * (busy_share - self.mean_busy_share);
        let min_share = if self.poll_period.is_some() { STOP_BUSY_SHARE } else { START_BUSY_SHARE };
        self.poll_period =
            poll_period.or(self.poll_period).filter(|_| self.mean_busy_share >= min_share);
    }
}

pub(crate) struct LinkOffload {
    /// The time of the last sample, and the idle time of the event loop until then.
    last_sample: (Instant, Duration),
    policy: OffloadPolicy,
    /// It is started at the first need.
    thread: Option<LinkThread>,
}

impl LinkOffload {
    pub fn new() -> Self {
        let last_sample = (Instant::now(), get_idle_time());
        Self { last_sample, policy: OffloadPolicy::default(), thread: None }
    }

    pub fn handle_load(&mut self, load: Load) {
        let (time, idle_time) = (Instant::now(), get_idle_time());
        let idle_share =
            (idle_time - self.last_sample.1).div_duration_f32(time - self.last_sample.0);
        self.last_sample = (time, idle_time);
        self.policy.handle_sample(1.0 - idle_share, load);
        if self.thread.is_none() && self.policy.poll_period.is_some() {
            let warn = |error: &_| tracing::warn!("cannot start the link thread: {error}");
            self.thread = LinkThread::start().inspect_err(warn).ok();
        }
        if let Some(thread) = &self.thread {
            thread.set_poll_period(self.policy.poll_period);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offloads_a_busy_event_loop_whose_clients_absorb_the_delay() {
        let mut policy = OffloadPolicy::default();
        let mut add_samples = |sample_count, busy_share, think_micros| {
            let [think_time, arrival_interval] = [think_micros, 50].map(Duration::from_micros);
            for _ in 0..sample_count {
                policy.handle_sample(busy_share, Load { think_time, arrival_interval });
            }
            policy.poll_period.map(|period| period.as_micros())
        };
        assert_eq!(add_samples(100, 1.0, 300), None, "few closed-loop clients");
        assert_eq!(add_samples(100, 0.85, 30_000), None, "the event loop has time");
        assert_eq!(add_samples(1, 1.0, 30_000), None, "a burst");
        assert_eq!(add_samples(1, 1.0, 30_000), Some(500));
        assert_eq!(add_samples(100, 0.75, 2000), Some(250), "the thread has lowered the load");
        assert_eq!(add_samples(2, 0.4, 2000), None);
        assert_eq!(add_samples(100, 1.0, 3200), Some(400));
        assert_eq!(add_samples(1, 1.0, 300), Some(400));
        assert_eq!(add_samples(1, 1.0, 300), None);
    }
}
