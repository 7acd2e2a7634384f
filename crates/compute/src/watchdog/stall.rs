//! Detects a stalled event loop, and the request that computes or deadlocks without yielding.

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
/// On a host that is short of CPU, a request needs longer than [`STALL_TIMEOUT`] to use
/// [`MIN_CPU_TIME`]. Unless its thread is blocked, the node keeps its groups for up to this long.
/// It leaves time to replace a stalled owner within the promised 10 s.
const ATTRIBUTION_TIMEOUT: Duration = Duration::from_secs(8);
/// A thread counts as blocked once its CPU time has not changed for this long.
const MIN_BLOCKED_DURATION: Duration = Duration::from_secs(2);
/// A request that has not yielded for this long may be the start of a stall.
const MIN_LONG_REQUEST_DURATION: Duration = Duration::from_millis(300);

/// Durations are counted in samples, so that time in which the whole process is paused does not count.
pub(super) struct StallMonitor {
    clock: ThreadClock,
    stall_duration: Duration,
    request: Option<RunningRequest>,
    request_duration: Duration,
    /// The thread's CPU time at the first sample of `request`, until that has been reported.
    start_cpu_time: Option<Duration>,
    /// The thread's CPU time at the last sample, if a request ran.
    cpu_time: Option<Duration>,
    /// The time since `cpu_time` last changed.
    idle_duration: Duration,
    is_deadlocked: bool,
}

impl StallMonitor {
    pub fn new(clock: ThreadClock) -> Self {
        Self {
            clock,
            stall_duration: Duration::ZERO,
            request: None,
            request_duration: Duration::ZERO,
            start_cpu_time: None,
            cpu_time: None,
            idle_duration: Duration::ZERO,
            is_deadlocked: false,
        }
    }

    /// A deadlock is attributed to the running request regardless of [`MIN_CPU_TIME`].
    pub fn set_deadlocked(&mut self, is_deadlocked: bool) {
        self.is_deadlocked = is_deadlocked;
    }

    /// Returns whether the event loop is stalled, and no report of the cause is still to be expected.
    pub fn is_stalled(&self) -> bool {
        let is_report_expected = self.is_request_suspected() && self.may_report_request();
        self.stall_duration >= STALL_TIMEOUT && !is_report_expected
    }

    /// Returns whether a request has the thread without yielding, and will be reported if it continues.
    pub fn may_report_request(&self) -> bool {
        self.start_cpu_time.is_some()
            && self.request_duration >= MIN_LONG_REQUEST_DURATION
            && (self.idle_duration < MIN_BLOCKED_DURATION || self.is_deadlocked)
            && self.stall_duration < ATTRIBUTION_TIMEOUT
    }

    /// Returns the database of `request`, once, when that request has caused most of a stall.
    pub fn take_sample(
        &mut self,
        has_progressed: bool,
        request: Option<RunningRequest>,
    ) -> Option<DatabaseId> {
        self.record_sample(has_progressed, request, request.and_then(|_| self.clock.read_time()))
    }

    fn record_sample(
        &mut self,
        has_progressed: bool,
        request: Option<RunningRequest>,
        cpu_time: Option<Duration>,
    ) -> Option<DatabaseId> {
        self.stall_duration =
            if has_progressed { Duration::ZERO } else { self.stall_duration + SAMPLE_INTERVAL };
        if cpu_time != self.cpu_time {
            (self.cpu_time, self.idle_duration) = (cpu_time, Duration::ZERO);
        }
        if request != self.request {
            (self.request, self.request_duration) = (request, Duration::ZERO);
            self.start_cpu_time = cpu_time;
        }
        self.idle_duration += SAMPLE_INTERVAL;
        self.request_duration += SAMPLE_INTERVAL;
        let is_cause = self.is_request_suspected()
            && (self.is_deadlocked
                || cpu_time?.saturating_sub(self.start_cpu_time?) >= MIN_CPU_TIME);
        self.start_cpu_time.take_if(|_| is_cause).and(request).map(|request| request.database)
    }

    /// Returns whether the event loop has timed out in a long request that has not been reported.
    fn is_request_suspected(&self) -> bool {
        self.stall_duration >= STALL_TIMEOUT
            && self.request_duration > STALL_TIMEOUT * 2 / 3
            && self.start_cpu_time.is_some()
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

    /// Returns when the node falls silent, and the database that it reports in that sample.
    /// `get_cpu_time` receives the time since the start of the request.
    fn run_until_stalled(get_cpu_time: fn(Duration) -> Duration) -> (Duration, Option<DatabaseId>) {
        let mut monitor = create_monitor();
        loop {
            let cpu_time = get_cpu_time(monitor.stall_duration);
            let database = monitor.record_sample(false, REQUEST, Some(cpu_time));
            if monitor.is_stalled() {
                return (monitor.stall_duration, database);
            }
        }
    }

    #[test]
    fn reports_request_with_small_cpu_share_before_the_node_falls_silent() {
        let expected = (MIN_CPU_TIME * 20 + SAMPLE_INTERVAL, Some(DatabaseId(7)));
        assert_eq!(run_until_stalled(|elapsed| elapsed / 20), expected);
    }

    #[test]
    fn known_issue_request_with_under_3_percent_of_a_core_is_not_reported() {
        assert_eq!(run_until_stalled(|elapsed| elapsed / 50), (ATTRIBUTION_TIMEOUT, None));
    }

    #[test]
    fn may_report_only_a_long_request_until_its_report() {
        let mut monitor = create_monitor();
        while monitor.record_sample(false, REQUEST, Some(monitor.stall_duration)).is_none() {
            let expected = monitor.stall_duration >= MIN_LONG_REQUEST_DURATION;
            assert_eq!(monitor.may_report_request(), expected);
        }
        for _ in 0..100 {
            assert!(!monitor.may_report_request());
            monitor.take_sample(false, None);
        }
    }

    #[test]
    fn does_not_wait_for_a_report_if_the_thread_is_blocked() {
        assert_eq!(
            run_until_stalled(|elapsed| elapsed.min(MIN_CPU_TIME / 2)),
            (STALL_TIMEOUT, None)
        );
    }

    #[test]
    fn reports_deadlocked_request_before_the_node_falls_silent() {
        let mut monitor = create_monitor();
        monitor.set_deadlocked(true);
        while monitor.record_sample(false, REQUEST, Some(Duration::ZERO)).is_none() {
            let expected = monitor.stall_duration >= MIN_LONG_REQUEST_DURATION;
            assert_eq!(monitor.may_report_request(), expected);
            assert!(!monitor.is_stalled());
        }
        assert_eq!(monitor.stall_duration, STALL_TIMEOUT);
        assert!(monitor.is_stalled());
    }

    #[test]
    fn waits_for_a_report_only_until_the_attribution_timeout() {
        assert_eq!(run_until_stalled(|elapsed| elapsed / 1000), (ATTRIBUTION_TIMEOUT, None));
    }
}
