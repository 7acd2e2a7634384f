//! Detects a stalled event loop, and the request that computes without yielding.

use std::time::Duration;

use celldb_protocol::DatabaseId;
use celldb_session::RunningRequest;

use super::SAMPLE_INTERVAL;
use super::thread_clock::ThreadClock;

/// An event loop that makes no progress for this long is stalled, and its node falls silent.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// A thread that is stopped, or waits for a disk or a core, has used less. Such a stall is not
/// attributed to its request.
const MIN_CPU_TIME: Duration = Duration::from_millis(250);

/// Durations are counted in samples, so that time in which the whole process is paused does not count.
pub(super) struct StallMonitor {
    clock: ThreadClock,
    stall_duration: Duration,
    request: Option<RunningRequest>,
    request_duration: Duration,
    /// The thread's CPU time at the first sample of `request`, until that has been reported.
    start_cpu_time: Option<Duration>,
}

impl StallMonitor {
    pub fn new(clock: ThreadClock) -> Self {
        Self {
            clock,
            stall_duration: Duration::ZERO,
            request: None,
            request_duration: Duration::ZERO,
            start_cpu_time: None,
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_duration >= STALL_TIMEOUT
    }

    /// Returns the database of `request`, once, when that request has caused most of a stall.
    pub fn take_sample(
        &mut self,
        has_progressed: bool,
        request: Option<RunningRequest>,
    ) -> Option<DatabaseId> {
        self.stall_duration =
            if has_progressed { Duration::ZERO } else { self.stall_duration + SAMPLE_INTERVAL };
        let database = request?.database;
        if request != self.request {
            (self.request, self.request_duration) = (request, Duration::ZERO);
            self.start_cpu_time = self.clock.read_time();
        }
        self.request_duration += SAMPLE_INTERVAL;
        let is_cause = self.is_stalled()
            && self.request_duration > STALL_TIMEOUT * 2 / 3
            && self.clock.read_time()?.saturating_sub(self.start_cpu_time?) >= MIN_CPU_TIME;
        self.start_cpu_time.take_if(|_| is_cause).map(|_| database)
    }

    /// Keeps a stall from replacing the more specific cause that was reported for the last request.
    pub fn ignore_request(&mut self) {
        self.start_cpu_time = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST: Option<RunningRequest> =
        Some(RunningRequest { database: DatabaseId(7), poll_index: 1 });

    fn create_monitor() -> StallMonitor {
        StallMonitor::new(ThreadClock::open_for_current_thread().unwrap())
    }

    fn use_cpu(monitor: &StallMonitor) {
        while monitor.clock.read_time().unwrap() - monitor.start_cpu_time.unwrap() < MIN_CPU_TIME {}
    }

    #[test]
    fn reports_only_a_request_that_uses_the_cpu() {
        let mut monitor = create_monitor();
        assert!((0..1000).all(|_| monitor.take_sample(false, REQUEST).is_none()));
        assert!(monitor.is_stalled());
        use_cpu(&monitor);
        assert_eq!(monitor.take_sample(false, REQUEST), Some(DatabaseId(7)));
        assert_eq!(monitor.take_sample(false, REQUEST), None);
        assert_eq!(monitor.take_sample(true, None), None);
        assert!(!monitor.is_stalled());
    }

    #[test]
    fn reports_request_in_the_sample_that_detects_the_stall() {
        let mut monitor = create_monitor();
        for request in [None, None, None, REQUEST] {
            assert_eq!(monitor.take_sample(false, request), None);
        }
        use_cpu(&monitor);
        while !monitor.is_stalled() {
            assert_eq!(monitor.take_sample(false, REQUEST).is_some(), monitor.is_stalled());
        }
    }
}
