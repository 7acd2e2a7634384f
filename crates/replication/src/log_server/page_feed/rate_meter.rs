//! The long-term rates by which groups are placed.

use crate::time::{TICKS_PER_SECOND, Tick};

/// About as long as the copy of a large group takes. A shorter peak would be over before a move helps.
const WINDOW_TICKS: Tick = 3600 * TICKS_PER_SECOND;

/// An exponential moving average that starts at zero.
#[derive(Debug, Default)]
pub struct RateMeter {
    decayed_total: f64,
}

impl RateMeter {
    pub fn record_amount(&mut self, amount: usize) {
        self.decayed_total += amount as f64;
    }

    pub fn tick(&mut self) {
        self.decayed_total *= 1.0 - 1.0 / WINDOW_TICKS as f64;
    }

    pub fn get_rate_per_second(&self) -> u32 {
        (self.decayed_total * TICKS_PER_SECOND as f64 / WINDOW_TICKS as f64) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discounts_short_peak_and_follows_lasting_rate() {
        let mut meter = RateMeter::default();
        let mut run_for_minutes = |minute_count: u64| {
            for _ in 0..minute_count * 60 * TICKS_PER_SECOND {
                meter.record_amount(10);
                meter.tick();
            }
            meter.get_rate_per_second()
        };
        assert_eq!([5, 235].map(&mut run_for_minutes), [79, 981]);
    }
}
