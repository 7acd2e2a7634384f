//! Detects an event loop that waits for a lock which no thread will release.
//!
//! A fault of the machine can delay the holder of a lock for any time, but the holder then is
//! stopped, or waits for a core, a page, a disk or a pipe. A deadlock has no such thread.

use std::path::PathBuf;
use std::time::Duration;
use std::{fs, io};

use super::SAMPLE_INTERVAL;
use super::thread_clock::ThreadClock;
use super::thread_state::{ThreadState, are_other_threads_waiting, read_thread_state};

/// It is below the stall monitor's `MIN_BLOCKED_DURATION`, so that a report stays pending throughout.
const MIN_WAIT_DURATION: Duration = Duration::from_secs(1);
/// A sample reads the threads one after another, so a single one could miss a running holder.
const MIN_IDLE_SAMPLE_COUNT: u32 = 5;
/// It exceeds the stall monitor's `STALL_TIMEOUT`, so that the report precedes the exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

/// Durations are counted in samples, so that time in which the whole process is paused does not count.
pub(super) struct DeadlockMonitor {
    clock: ThreadClock,
    /// The thread's directory in procfs. Without procfs, no deadlock is detected.
    directory: Option<PathBuf>,
    cpu_time: Option<Duration>,
    /// The time for which the thread has not run, and has been in a wait without a timeout.
    wait_duration: Duration,
    /// The samples of that wait in which all other threads were waiting too.
    idle_sample_count: u32,
}

impl DeadlockMonitor {
    pub fn open_for_current_thread() -> io::Result<Self> {
        Ok(Self {
            clock: ThreadClock::open_for_current_thread()?,
            directory: fs::canonicalize("/proc/thread-self").ok(),
            cpu_time: None,
            wait_duration: Duration::ZERO,
            idle_sample_count: 0,
        })
    }

    pub fn is_deadlocked(&self) -> bool {
        self.wait_duration >= MIN_WAIT_DURATION && self.idle_sample_count >= MIN_IDLE_SAMPLE_COUNT
    }

    pub fn should_exit(&self) -> bool {
        self.is_deadlocked() && self.wait_duration >= EXIT_TIMEOUT
    }

    pub fn take_sample(&mut self, has_progressed: bool) {
        let is_in_untimed_wait = !has_progressed
            && self.directory.as_deref().map(read_thread_state) == Some(ThreadState::UntimedWait);
        let is_process_idle = is_in_untimed_wait && are_other_threads_waiting();
        // The clock is read last, so that a wakeup during the other reads discards this sample.
        let cpu_time = if is_in_untimed_wait { self.clock.read_time() } else { None };
        self.record_sample(cpu_time, is_process_idle);
    }

    /// `cpu_time` is `None` unless the thread is in a wait without a timeout.
    fn record_sample(&mut self, cpu_time: Option<Duration>, is_process_idle: bool) {
        if cpu_time.is_some() && cpu_time == self.cpu_time {
            self.wait_duration += SAMPLE_INTERVAL;
            self.idle_sample_count += u32::from(is_process_idle);
        } else {
            (self.cpu_time, self.wait_duration) = (cpu_time, Duration::ZERO);
            self.idle_sample_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexes of the first samples with a deadlock and with an exit. `get_sample`
    /// returns the CPU time in nanoseconds, and whether the process is idle.
    fn find_deadlock_indexes(get_sample: fn(u64) -> (Option<u64>, bool)) -> [Option<u64>; 2] {
        [DeadlockMonitor::is_deadlocked, DeadlockMonitor::should_exit].map(|condition| {
            let mut monitor = DeadlockMonitor::open_for_current_thread().unwrap();
            (0..10_000).find(|&index| {
                let (cpu_nanoseconds, is_process_idle) = get_sample(index);
                monitor.record_sample(cpu_nanoseconds.map(Duration::from_nanos), is_process_idle);
                condition(&monitor)
            })
        })
    }

    #[test]
    fn detects_uninterrupted_wait_in_a_process_that_is_sometimes_idle() {
        assert_eq!(find_deadlock_indexes(|index| (Some(1), index % 3 == 0)), [Some(20), Some(100)]);
        assert_eq!(find_deadlock_indexes(|index| (Some(1), index >= 500)), [Some(504); 2]);
    }

    #[test]
    fn ignores_delayed_lock_holder_other_waits_and_repeated_waits() {
        assert_eq!(find_deadlock_indexes(|_| (Some(1), false)), [None; 2]);
        assert_eq!(find_deadlock_indexes(|_| (None, true)), [None; 2]);
        assert_eq!(find_deadlock_indexes(|index| (Some(index / 20), true)), [None; 2]);
        assert_eq!(find_deadlock_indexes(|index| (Some(index / 500), index % 500 < 5)), [None; 2]);
    }
}
