//! Detects a request that computes without yielding until its node loses its groups.

use std::time::Duration;

use celldb_protocol::DatabaseId;
use celldb_session::RunningRequest;

use super::SAMPLE_INTERVAL;
use super::thread_clock::ThreadClock;
use crate::heartbeat::STALL_TIMEOUT;

/// A thread that is stopped, or waits for a disk or a core, has used less. Such a stall is not
/// attributed to its request.
const MIN_CPU_TIME: Duration = Duration::from_millis(250);

pub(super) struct StallMonitor {
    clock: ThreadClock,
    request: Option<RunningRequest>,
    /// Counted in samples, so that time in which the whole process is paused does not count.
    duration: Duration,
    /// The thread's CPU time at the first sample of `request`, until that has been reported.
    start_cpu_time: Option<Duration>,
}

impl StallMonitor {
    pub fn new(clock: ThreadClock) -> Self {
        Self { clock, request: None, duration: Duration::ZERO, start_cpu_time: None }
    }

    /// Returns the database of `request`, once, when that request has stalled the thread.
    pub fn take_sample(&mut self, request: Option<RunningRequest>) -> Option<DatabaseId> {
        let database = request?.database;
        if request != self.request {
            let start_cpu_time = self.clock.read_time();
            *self = Self { request, start_cpu_time, ..Self::new(self.clock) };
        }
        self.duration += SAMPLE_INTERVAL;
        let is_stalled = self.duration >= STALL_TIMEOUT
            && self.clock.read_time()?.saturating_sub(self.start_cpu_time?) >= MIN_CPU_TIME;
        self.start_cpu_time.take_if(|_| is_stalled).map(|_| database)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_only_a_request_that_uses_the_cpu() {
        let clock = ThreadClock::open_for_current_thread().unwrap();
        let mut monitor = StallMonitor::new(clock);
        let request = Some(RunningRequest { database: DatabaseId(7), poll_index: 1 });
        assert!((0..1000).all(|_| monitor.take_sample(request).is_none()));
        while clock.read_time().unwrap() - monitor.start_cpu_time.unwrap() < MIN_CPU_TIME {}
        assert_eq!(monitor.take_sample(request), Some(DatabaseId(7)));
        assert_eq!(monitor.take_sample(request), None);
    }
}
