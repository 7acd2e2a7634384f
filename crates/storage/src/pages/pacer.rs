//! Paces copies and scrubbing by the latency of the work for which clients wait.
//!
//! The rate rises steadily, and halves whenever that latency is well above its baseline. The
//! baseline is measured only in windows with next to no background work, so it cannot drift upwards
//! with the very load that it should limit.

use std::time::Duration;

const WINDOW_TICKS: u64 = 10;
/// One window in this many runs at the lowest rate.
const BASELINE_PERIOD: u64 = 16;
/// The rate is a multiple of this fraction of the maximum, and never 0.
const MAX_LEVEL: u32 = 32;
/// Latency may exceed its baseline by half, plus this much.
const LATENCY_MARGIN: Duration = Duration::from_micros(500);

/// Work for which a client waits.
#[derive(Clone, Copy, Debug)]
pub enum ForegroundWork {
    Fetch,
    LogFlush,
}

#[derive(Default)]
struct LatencySignal {
    total: Duration,
    sample_count: u32,
    baseline: Option<Duration>,
}

impl LatencySignal {
    /// Returns whether the window's mean latency was too high.
    fn finish_window(&mut self, is_baseline: bool) -> bool {
        let total = std::mem::take(&mut self.total);
        let Some(mean) = total.checked_div(std::mem::take(&mut self.sample_count)) else {
            return false;
        };
        if is_baseline {
            self.baseline = Some(self.baseline.map_or(mean, |previous| (previous * 3 + mean) / 4));
        }
        self.baseline.is_some_and(|baseline| mean > baseline * 3 / 2 + LATENCY_MARGIN)
    }
}

/// A token bucket whose tokens are pages.
pub struct Pacer {
    max_pages_per_tick: u32,
    level: u32,
    /// Negative after a request that was larger than the balance.
    page_balance: i64,
    window_page_count: i64,
    signals: [LatencySignal; 2],
}

impl Pacer {
    pub fn new(max_pages_per_tick: u32) -> Pacer {
        let signals = Default::default();
        Pacer {
            max_pages_per_tick,
            level: MAX_LEVEL / 4,
            page_balance: 0,
            window_page_count: 0,
            signals,
        }
    }

    pub fn record_latency(&mut self, work: ForegroundWork, latency: Duration) {
        self.signals[work as usize].total += latency;
        self.signals[work as usize].sample_count += 1;
    }

    pub fn start_tick(&mut self, tick: u64) {
        if tick.is_multiple_of(WINDOW_TICKS) {
            self.finish_window();
        }
        let is_baseline = (tick / WINDOW_TICKS + 1).is_multiple_of(BASELINE_PERIOD);
        let rate = self.get_pages_per_tick(if is_baseline { 1 } else { self.level });
        self.page_balance = self.page_balance.min(0) + rate;
    }

    pub fn has_budget(&self) -> bool {
        self.page_balance > 0
    }

    /// A negative `page_count` returns pages that turned out not to be needed.
    pub fn charge_pages(&mut self, page_count: i64) {
        self.page_balance -= page_count;
        self.window_page_count += page_count;
    }

    fn get_pages_per_tick(&self, level: u32) -> i64 {
        (self.max_pages_per_tick * level).div_ceil(MAX_LEVEL).into()
    }

    fn finish_window(&mut self) {
        let pages_per_tick = std::mem::take(&mut self.window_page_count) / WINDOW_TICKS as i64;
        let is_baseline = pages_per_tick < 2 * self.get_pages_per_tick(1);
        if self.signals.each_mut().map(|signal| signal.finish_window(is_baseline)).contains(&true) {
            self.level = self.level.div_ceil(2);
        } else if 2 * pages_per_tick >= self.get_pages_per_tick(self.level) {
            self.level = MAX_LEVEL.min(self.level + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean pages per tick of a greedy copy, if fetches take `get_latency(pages)` µs.
    fn measure_rate(get_latency: impl Fn(u64) -> u64) -> u64 {
        let (mut pacer, mut total_page_count) = (Pacer::new(1024), 0);
        for tick in 1..=10_000 {
            pacer.start_tick(tick);
            let mut page_count = 0;
            while pacer.has_budget() {
                pacer.charge_pages(16);
                page_count += 16;
            }
            let latency = Duration::from_micros(get_latency(page_count));
            pacer.record_latency(ForegroundWork::Fetch, latency);
            total_page_count += page_count;
        }
        total_page_count / 10_000
    }

    #[test]
    fn approaches_maximum_if_latency_does_not_depend_on_rate() {
        assert!(measure_rate(|_| 200) > 900);
        assert!(measure_rate(|_| 20_000) > 900);
    }

    #[test]
    fn stays_below_rate_that_doubles_latency() {
        let rate = measure_rate(|page_count| 2000 + page_count * 5);
        assert!((150..400).contains(&rate), "rate={rate}");
    }

    #[test]
    fn keeps_minimum_rate_under_any_latency() {
        assert!(measure_rate(|page_count| page_count.pow(3)) >= 32);
    }
}
