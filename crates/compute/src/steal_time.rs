//! Measures the time for which a hypervisor withholds this machine's cores.

use std::fs::File;
use std::os::unix::fs::FileExt;

/// The counters advance in steps of 10 ms, so a share is computed from at least this many.
const MIN_STEP_COUNT: u64 = 50;

/// The time of all cores since boot, in the kernel's steps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct CoreTimes {
    running: u64,
    stolen: u64,
}

pub(crate) struct StealMeter {
    /// Without procfs, no steal time is detected.
    stat_file: Option<File>,
    start_times: Option<CoreTimes>,
    stolen_share: f32,
}

impl StealMeter {
    pub fn open() -> Self {
        Self { stat_file: File::open("/proc/stat").ok(), start_times: None, stolen_share: 0.0 }
    }

    /// Returns the part of the time in which the cores had work, but did not run.
    pub fn measure_stolen_share(&mut self) -> f32 {
        if let Some(times) = self.read_times() {
            self.record_times(times);
        }
        self.stolen_share
    }

    fn read_times(&self) -> Option<CoreTimes> {
        let mut prefix = [0; 256];
        let length = self.stat_file.as_ref()?.read_at(&mut prefix, 0).ok()?;
        parse_times(str::from_utf8(&prefix[..length]).ok()?)
    }

    fn record_times(&mut self, times: CoreTimes) {
        let start = self.start_times.get_or_insert(times);
        let stolen = times.stolen.saturating_sub(start.stolen);
        let total = stolen + times.running.saturating_sub(start.running);
        if total >= MIN_STEP_COUNT {
            (*start, self.stolen_share) = (times, stolen as f32 / total as f32);
        }
    }
}

fn parse_times(stat: &str) -> Option<CoreTimes> {
    let fields = stat.lines().next()?.strip_prefix("cpu ")?.split_whitespace();
    let counts: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
    let [user, nice, system, _idle, _io_wait, irq, soft_irq, stolen] = *counts.first_chunk()?;
    Some(CoreTimes { running: user + nice + system + irq + soft_irq, stolen })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn divides_steal_time_by_the_time_with_work() {
        let mut meter = StealMeter::open();
        assert!(meter.read_times().is_some());
        for (stat, expected_share) in [
            ("cpu  100 0 100 900 50 0 0 70 0 0\ncpu0 1", 0.0),
            ("cpu  101 0 100 950 50 0 0 79 0 0\ncpu0 1", 0.0),
            ("cpu  130 5 115 999 90 4 6 110 0 0\ncpu0 1", 0.4),
        ] {
            meter.record_times(parse_times(stat).unwrap());
            assert_eq!(meter.stolen_share, expected_share);
        }
        assert_eq!(parse_times("cpu  1 2 3"), None);
    }
}
