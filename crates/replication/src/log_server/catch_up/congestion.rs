//! Whether the group commits and fetches of this node take longer than they recently did.

use crate::time::{TICKS_PER_SECOND, Tick};

pub const WINDOW_TICKS: Tick = TICKS_PER_SECOND / 2;
/// A latency is elevated above this multiple of its baseline plus the tolerance.
const MAX_LATENCY_FACTOR: f64 = 1.5;
const TOLERANCE_TICKS: f64 = 0.1;
/// The baseline falls within seconds and rises within ten minutes, so that a catch-up does not
/// make its own effect the norm at once.
const BASELINE_FALL_WEIGHT: f64 = 0.1;
const BASELINE_RISE_WEIGHT: f64 = 0.001;
/// Ticks are longer than most operations, so one window has few samples.
const SMOOTHING_WEIGHT: f64 = 0.5;

/// Estimates a mean latency from the number of operations in progress at each tick (Little's law).
#[derive(Debug, Default)]
pub struct LatencyMeter {
    started_count: u64,
    waiting_ticks: u64,
    latency_ticks: f64,
    baseline_ticks: Option<f64>,
}

impl LatencyMeter {
    pub fn record_start(&mut self) {
        self.started_count += 1;
    }

    pub fn tick(&mut self, running_count: usize, now: Tick) {
        self.waiting_ticks += running_count as u64;
        if !now.is_multiple_of(WINDOW_TICKS) {
            return;
        }
        let sample = self.waiting_ticks as f64 / self.started_count.max(1) as f64;
        self.latency_ticks += (sample - self.latency_ticks) * SMOOTHING_WEIGHT;
        if self.started_count > 0 {
            let baseline = self.baseline_ticks.get_or_insert(sample);
            let weight = if self.latency_ticks < *baseline {
                BASELINE_FALL_WEIGHT
            } else {
                BASELINE_RISE_WEIGHT
            };
            *baseline += (self.latency_ticks - *baseline) * weight;
        }
        (self.started_count, self.waiting_ticks) = (0, 0);
    }

    pub fn is_elevated(&self) -> bool {
        self.baseline_ticks.is_some_and(|baseline| {
            self.latency_ticks > baseline * MAX_LATENCY_FACTOR + TOLERANCE_TICKS
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distinguishes_slower_operations_from_more_operations() {
        let mut meter = LatencyMeter::default();
        let mut run_for_seconds = |(starts_per_tick, running_count)| {
            for now in 1..=5 * TICKS_PER_SECOND {
                (0..starts_per_tick).for_each(|_| meter.record_start());
                meter.tick(running_count, now);
            }
            meter.is_elevated()
        };
        let loads = [(10, 2), (100, 20), (10, 6), (10, 2), (0, 0)];
        assert_eq!(loads.map(&mut run_for_seconds), [false, false, true, false, false]);
    }
}
