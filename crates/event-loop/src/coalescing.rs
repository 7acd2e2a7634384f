//! Fewer wake-ups for event loops that serve many independent clients.
//!
//! Waking a thread costs more CPU time than a look-up does. A loop that polls its sockets once per
//! period handles everything that arrived meanwhile with one wake-up and one write per peer. The
//! delay would only slow down a few clients that each wait for their last answer, so a node turns
//! it on only while its [`ConcurrencyMeter`] shows many. See `journal/batching.md`.

use std::cell::Cell;
use std::time::{Duration, Instant};

const POLLING_PERIOD: Duration = Duration::from_micros(250);

thread_local! {
    static IS_COALESCING: Cell<bool> = const { Cell::new(false) };
    static RESUMED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes the current thread's event loop go idle at most once per polling period. A loop that
/// has work never sleeps.
pub fn set_coalescing(is_enabled: bool) {
    IS_COALESCING.set(is_enabled);
}

/// Runs before the runtime waits for events. Unlike that wait, this sleep is not interrupted by them.
pub(crate) fn sleep_until_next_period(now: Instant) {
    if let Some(resumed_at) = RESUMED_AT.take() {
        std::thread::sleep(POLLING_PERIOD.saturating_sub(now - resumed_at));
    }
}

pub(crate) fn start_period(now: Instant) {
    if RESUMED_AT.get().is_none() && IS_COALESCING.get() {
        RESUMED_AT.set(Some(now));
    }
}

/// Estimates how many distinct keys were active in an interval, up to about a thousand.
#[derive(Debug, Default)]
pub struct ConcurrencyMeter {
    bitmap: [Cell<u64>; 16],
}

impl ConcurrencyMeter {
    /// `key` should be a sequentially assigned identifier.
    pub fn record_activity(&self, key: u64) {
        // Fibonacci hashing, because the identifiers that one node sees are often a stride apart.
        let bit_index = key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 54;
        self.bitmap[bit_index as usize / 64].update(|word| word | 1 << (bit_index % 64));
    }

    /// Returns the estimate and starts the next interval.
    pub fn take_count(&self) -> usize {
        self.bitmap.iter().map(|word| word.take().count_ones() as usize).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_distinct_keys_per_interval() {
        let meter = ConcurrencyMeter::default();
        (0..1000).for_each(|index| meter.record_activity(index % 10 * 64));
        assert_eq!(meter.take_count(), 10);
        assert_eq!(meter.take_count(), 0);
    }
}
