//! Detects that fetches queue at the disk, so that merges yield to them. See
//! `journal/cold-peak.md`.

use std::time::Duration;

const WINDOW_TICKS: u64 = 10;
/// A window is contended if it has this many fetches, with a higher mean latency than this.
const MIN_FETCH_COUNT: u32 = 32;
const MAX_MEAN_LATENCY: Duration = Duration::from_micros(2500);
/// Pausing merges ends the contention, so it counts as recent for this long.
const MEMORY_TICKS: u64 = 500;

#[derive(Default)]
pub struct DiskContention {
    fetch_count: u32,
    total_latency: Duration,
    /// The ticks since the end of the last contended window, up to `MEMORY_TICKS`.
    age_ticks: Option<u64>,
}

impl DiskContention {
    pub fn record_fetch(&mut self, latency: Duration) {
        self.fetch_count += 1;
        self.total_latency += latency;
    }

    pub fn start_tick(&mut self, tick: u64) {
        self.age_ticks = self.age_ticks.map(|age| age + 1).filter(|age| *age < MEMORY_TICKS);
        if tick.is_multiple_of(WINDOW_TICKS) {
            let is_contended = self.fetch_count >= MIN_FETCH_COUNT
                && self.total_latency > MAX_MEAN_LATENCY * self.fetch_count;
            let age_ticks = if is_contended { Some(0) } else { self.age_ticks };
            *self = DiskContention { age_ticks, ..DiskContention::default() };
        }
    }

    /// Returns whether the last window was contended.
    pub fn is_current(&self) -> bool {
        self.age_ticks.is_some_and(|age| age < WINDOW_TICKS)
    }

    pub fn is_recent(&self) -> bool {
        self.age_ticks.is_some()
    }
}
