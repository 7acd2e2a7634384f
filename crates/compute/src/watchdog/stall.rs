//! Detects a request that computes without yielding until its node loses its groups.

use std::io;
use std::time::Duration;

use celldb_protocol::DatabaseId;
use celldb_session::RunningRequest;

use super::SAMPLE_INTERVAL;
use crate::heartbeat::WEDGE_TIMEOUT;

/// A thread that is stopped, or waits for a disk or a core, has used less. Its request is innocent.
const MIN_CPU_TIME: Duration = Duration::from_millis(250);

pub(super) struct StallMonitor {
    cpu_clock: libc::clockid_t,
    request: Option<RunningRequest>,
    /// Counted in samples, so that time in which the whole process is paused does not count.
    duration: Duration,
    start_cpu_time: Duration,
    is_reported: bool,
}

impl StallMonitor {
    pub fn watch_current_thread() -> io::Result<Self> {
        let mut cpu_clock = 0;
        // SAFETY: the calling thread is alive, and the pointer is valid.
        match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut cpu_clock) } {
            0 => Ok(Self::start(cpu_clock, None)),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    /// Returns the database of `request`, once, when that request has stalled the thread.
    pub fn take_sample(&mut self, request: Option<RunningRequest>) -> Option<DatabaseId> {
        let database = request?.database;
        if request != self.request {
            *self = Self::start(self.cpu_clock, request);
        }
        self.duration += SAMPLE_INTERVAL;
        let is_due = !self.is_reported
            && self.duration >= WEDGE_TIMEOUT
            && read_clock(self.cpu_clock).saturating_sub(self.start_cpu_time) >= MIN_CPU_TIME;
        self.is_reported |= is_due;
        is_due.then_some(database)
    }

    fn start(cpu_clock: libc::clockid_t, request: Option<RunningRequest>) -> Self {
        let start_cpu_time = read_clock(cpu_clock);
        Self { cpu_clock, request, duration: Duration::ZERO, start_cpu_time, is_reported: false }
    }
}

/// Returns zero if the clock's thread has ended.
fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is valid. An invalid clock is an error that leaves `time` unchanged.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_only_a_request_that_uses_the_cpu() {
        let mut monitor = StallMonitor::watch_current_thread().unwrap();
        let request = Some(RunningRequest { database: DatabaseId(7), poll_index: 1 });
        assert!((0..1000).all(|_| monitor.take_sample(request).is_none()));
        while read_clock(monitor.cpu_clock) - monitor.start_cpu_time < MIN_CPU_TIME {}
        assert_eq!(monitor.take_sample(request), Some(DatabaseId(7)));
        assert_eq!(monitor.take_sample(request), None);
    }
}
