//! The batching policy: how a node trades latency for CPU time. `docs/scheduling.md` explains it.
//!
//! A wake-up, a packet and an `fdatasync` each cost more than a look-up, whatever they carry. A delay
//! lets requests share them, but only slows down clients that send nothing until they are answered.
//! Their think time, from a reply to the same session's next request, tells the two cases apart.
//! `journal/batching-policy.md` has the measurements.

use std::time::Duration;

/// The longest interval of quorum rounds and of group commits.
pub const MAX_BATCH_PERIOD: Duration = Duration::from_millis(2);
pub(crate) const MIN_BATCHING_THINK_TIME: Duration = Duration::from_millis(2);
/// Ordered by descending `min_think_time`.
const BATCH_LEVELS: [BatchLevel; 2] = [
    // One poll of a compute node sends the round, and the other receives its replies.
    BatchLevel {
        min_think_time: Duration::from_millis(10),
        batch_period: MAX_BATCH_PERIOD,
        poll_period: Duration::from_millis(1),
    },
    // The pool of a single busy database. Its transactions hold their locks for several periods.
    BatchLevel {
        min_think_time: MIN_BATCHING_THINK_TIME,
        batch_period: Duration::from_millis(1),
        poll_period: Duration::from_micros(250),
    },
];
/// A poll that finds nothing wastes a wake-up.
const MIN_REQUESTS_PER_POLL: u32 = 2;
/// The think time up to which a loop spins, and for how long it does so after a request.
pub(crate) const SPIN_TIME: Duration = Duration::from_micros(750);

/// The polls of a link thread are this many times shorter than the think time.
const LINK_POLLS_PER_THINK_TIME: u32 = 8;
const MAX_LINK_POLL_PERIOD: Duration = Duration::from_micros(500);

/// The delays that clients with at least `min_think_time` can absorb.
struct BatchLevel {
    min_think_time: Duration,
    batch_period: Duration,
    poll_period: Duration,
}

/// The means of one measurement interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    pub think_time: Duration,
    /// The time between two requests or page fetches.
    pub arrival_interval: Duration,
}

/// What an event loop does when it has no work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum WaitMode {
    /// Sleeps until the next event.
    #[default]
    Block,
    /// Sleeps through events, until the next multiple of this period.
    Poll(Duration),
    /// Checks for events without sleeping.
    Spin,
}

impl Load {
    /// Returns the interval of rounds or group commits, or `None` if each should start at once.
    pub fn choose_batch_period(&self) -> Option<Duration> {
        let period = self.find_batch_level()?.batch_period;
        (period >= self.arrival_interval).then_some(period)
    }

    /// Returns the interval at which a second thread may serve the sockets, or `None` if the clients
    /// cannot absorb that delay, or send too little for the sockets to matter.
    pub fn choose_link_poll_period(&self) -> Option<Duration> {
        self.find_batch_level()?;
        let period = (self.think_time / LINK_POLLS_PER_THINK_TIME).min(MAX_LINK_POLL_PERIOD);
        (period >= self.arrival_interval).then_some(period)
    }

    pub(crate) fn choose_wait_mode(&self) -> WaitMode {
        if self.think_time <= SPIN_TIME && self.arrival_interval <= 2 * SPIN_TIME {
            return WaitMode::Spin;
        }
        self.find_batch_level()
            .map(|level| level.poll_period)
            .filter(|period| *period >= self.arrival_interval * MIN_REQUESTS_PER_POLL)
            .map_or(WaitMode::Block, WaitMode::Poll)
    }

    fn find_batch_level(&self) -> Option<BatchLevel> {
        BATCH_LEVELS.into_iter().find(|level| self.think_time >= level.min_think_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_links_only_for_frequent_requests() {
        let choose_period = |arrival_micros| {
            let [think_time, arrival_interval] =
                [30_000, arrival_micros].map(Duration::from_micros);
            Load { think_time, arrival_interval }.choose_link_poll_period()
        };
        assert_eq!(choose_period(100), Some(MAX_LINK_POLL_PERIOD));
        assert_eq!(choose_period(2000), None, "a few look-ups beside a long query");
    }

    #[test]
    fn delays_only_frequent_requests_of_clients_that_think() {
        let micros = Duration::from_micros;
        for (description, think_time, arrival_interval, expected_period, expected_mode) in [
            ("idle", 0, 100_000, None, WaitMode::Block),
            ("a few look-ups", 50_000, 5000, None, WaitMode::Block),
            ("light load", 30_000, 1000, Some(2000), WaitMode::Block),
            ("peak load", 30_000, 100, Some(2000), WaitMode::Poll(micros(1000))),
            ("one busy database", 7000, 150, Some(1000), WaitMode::Block),
            ("a nearly exhausted pool", 3000, 50, Some(1000), WaitMode::Poll(micros(250))),
            ("remote closed-loop clients", 1500, 300, None, WaitMode::Block),
            ("one local closed-loop client", 200, 600, None, WaitMode::Spin),
            ("one client of long queries", 200, 20_000, None, WaitMode::Block),
        ] {
            let load =
                Load { think_time: micros(think_time), arrival_interval: micros(arrival_interval) };
            assert_eq!(
                (load.choose_batch_period(), load.choose_wait_mode()),
                (expected_period.map(micros), expected_mode),
                "{description}"
            );
        }
    }
}
