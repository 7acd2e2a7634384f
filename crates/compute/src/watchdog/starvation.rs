//! Detects an event loop that makes progress, but waits for a core nearly all the time.
//!
//! The event loop cannot detect this, because its timeouts count only the ticks that it has run.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use super::SAMPLE_INTERVAL;
use super::thread_clock::ThreadClock;
use super::thread_state::parse_state_letter;

/// Another node preempts the owner 1.5 s later. That is within the promised 10 s, and no earlier
/// than the stall monitor's `ATTRIBUTION_TIMEOUT`.
const STARVATION_TIMEOUT: Duration = Duration::from_millis(6500);
/// A starved thread gets less than a core divided by this. It is the share that a request needs to
/// be reported within `ATTRIBUTION_TIMEOUT`.
const CPU_SHARE_DIVISOR: u32 = 32;
/// The scheduler's time slices may put a thread this far ahead of its share.
const MAX_CPU_BURST: Duration = Duration::from_millis(20);
/// A thread is no longer starved once no sample has found it waiting for this long.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);

/// Durations are counted in samples, so that time in which the whole process is paused does not count.
pub(super) struct StarvationMonitor {
    clock: ThreadClock,
    /// The thread's `stat` file. Without procfs, no starvation is detected.
    stat_file: Option<File>,
    period: Option<WaitPeriod>,
    duration_since_wait: Duration,
    is_starved: bool,
}

/// A period in which at least two thirds of the samples have found the thread waiting for a core.
struct WaitPeriod {
    start_cpu_time: Duration,
    duration: Duration,
    wait_duration: Duration,
}

impl StarvationMonitor {
    pub fn open_for_current_thread() -> std::io::Result<Self> {
        Ok(Self {
            clock: ThreadClock::open_for_current_thread()?,
            stat_file: File::open("/proc/thread-self/stat").ok(),
            period: None,
            duration_since_wait: Duration::ZERO,
            is_starved: false,
        })
    }

    /// Returns whether the event loop is starved.
    pub fn take_sample(&mut self, has_progressed: bool) -> bool {
        let is_waiting = !has_progressed && self.is_thread_runnable();
        self.record_sample(is_waiting, self.clock.read_time().unwrap_or_default())
    }

    fn record_sample(&mut self, is_waiting: bool, cpu_time: Duration) -> bool {
        self.duration_since_wait += SAMPLE_INTERVAL;
        if is_waiting {
            let period = self.period.get_or_insert(WaitPeriod {
                start_cpu_time: cpu_time,
                duration: Duration::ZERO,
                wait_duration: Duration::ZERO,
            });
            period.wait_duration += SAMPLE_INTERVAL;
            self.duration_since_wait = Duration::ZERO;
        }
        let mut has_recovered = self.duration_since_wait >= RECOVERY_DURATION;
        if let Some(period) = &mut self.period {
            period.duration += SAMPLE_INTERVAL;
            has_recovered |= cpu_time.saturating_sub(period.start_cpu_time)
                > MAX_CPU_BURST + period.duration / CPU_SHARE_DIVISOR;
            // A few consecutive ticks must not end a starvation, or the preemption delay restarts.
            let tolerance = if self.is_starved { RECOVERY_DURATION } else { Duration::ZERO };
            has_recovered |= period.wait_duration + tolerance < period.duration * 2 / 3;
            if period.duration >= STARVATION_TIMEOUT {
                (self.period, self.is_starved) = (None, true);
            }
        }
        if has_recovered {
            (self.period, self.is_starved) = (None, false);
        }
        self.is_starved
    }

    /// Returns false if the thread is stopped or blocked, for example on a disk.
    fn is_thread_runnable(&self) -> bool {
        let mut prefix = [0; 64];
        self.stat_file.as_ref().is_some_and(|file| file.read_at(&mut prefix, 0).is_ok())
            && parse_state_letter(&prefix) == Some(b'R')
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An event loop in virtual time.
    struct Simulation {
        monitor: StarvationMonitor,
        cpu_time: Duration,
    }

    impl Simulation {
        fn new() -> Self {
            let monitor = StarvationMonitor::open_for_current_thread().unwrap();
            Self { monitor, cpu_time: Duration::ZERO }
        }

        /// Returns the result of each sample. Once in `cycle_length` samples, the thread uses
        /// `cpu_milliseconds` and makes progress. It waits in the others.
        fn take_samples(
            &mut self,
            count: u32,
            cycle_length: u32,
            cpu_milliseconds: u64,
        ) -> Vec<bool> {
            Vec::from_iter((1..=count).map(|index| {
                let has_progressed = index.is_multiple_of(cycle_length);
                self.cpu_time += Duration::from_millis(cpu_milliseconds) * has_progressed.into();
                self.monitor.record_sample(!has_progressed, self.cpu_time)
            }))
        }
    }

    #[test]
    fn detects_starvation_despite_progress_and_keeps_the_result() {
        for cycle_length in [3, 5, 16, 59, 150] {
            let mut simulation = Simulation::new();
            simulation.take_samples(40, 4, 200);
            let results = simulation.take_samples(1000, cycle_length, 4);
            assert_eq!(results.iter().position(|&is_starved| is_starved), Some(129));
            assert!(results.is_sorted(), "cycle_length {cycle_length}");
        }
    }

    #[test]
    fn ignores_idle_thread_busy_thread_and_busy_host() {
        for (cycle_length, cpu_milliseconds) in [(1, 0), (2, 1), (40, 2000), (4, 10), (20, 50)] {
            let results = Simulation::new().take_samples(1000, cycle_length, cpu_milliseconds);
            assert!(!results.contains(&true), "cycle_length {cycle_length}");
        }
    }

    #[test]
    fn does_not_add_up_separate_periods() {
        let mut simulation = Simulation::new();
        for _ in 0..10 {
            assert!(!simulation.take_samples(100, 16, 4).contains(&true));
            assert!(!simulation.take_samples(10, 1, 0).contains(&true));
        }
    }

    #[test]
    fn recovers_after_timely_progress_or_cpu_use() {
        for (cycle_length, cpu_milliseconds, count) in [(1, 0, 10), (5, 250, 10), (2, 1, 300)] {
            let mut simulation = Simulation::new();
            assert_eq!(simulation.take_samples(1000, 16, 4).pop(), Some(true));
            let mut results = simulation.take_samples(count, cycle_length, cpu_milliseconds);
            assert_eq!(results.pop(), Some(false));
        }
    }

    #[test]
    fn distinguishes_runnable_thread_from_blocked_thread() {
        let monitor = StarvationMonitor::open_for_current_thread().unwrap();
        assert!(monitor.is_thread_runnable());
        let observer = std::thread::spawn(move || {
            (0..1200).any(|_| {
                std::thread::sleep(SAMPLE_INTERVAL);
                !monitor.is_thread_runnable()
            })
        });
        assert!(observer.join().unwrap());
    }
}
