//! When a reply counts as late, and when late replies make a peer slow.

use crate::time::{TICKS_PER_SECOND, Tick};

/// A latency is late if it exceeds twice the median by this much.
const LATENCY_MARGIN_TICKS: Tick = TICKS_PER_SECOND / 20;
/// A peer becomes slow when its score rises to this value, and stays so until it falls to zero.
const MAX_SCORE: u8 = 10;

/// Returns the lowest latency that is late among `latencies`. An overload raises all of them, so it
/// makes none late.
pub(crate) fn find_late_threshold(latencies: impl Iterator<Item = Tick>) -> Tick {
    let mut latencies: Vec<_> = latencies.collect();
    latencies.sort_unstable();
    2 * latencies.get(latencies.len() / 2).unwrap_or(&0) + LATENCY_MARGIN_TICKS
}

/// Rises with each late reply, and falls with each timely one.
#[derive(Debug, Default)]
pub(crate) struct LatenessScore {
    score: u8,
    is_slow: bool,
}

impl LatenessScore {
    pub const MAX: Self = Self { score: MAX_SCORE, is_slow: true };

    pub fn record_sample(&mut self, is_late: bool) {
        self.score = self.score.saturating_add_signed(if is_late { 1 } else { -1 }).min(MAX_SCORE);
        self.is_slow = self.score == MAX_SCORE || (self.is_slow && self.score > 0);
    }

    pub fn is_slow(&self) -> bool {
        self.is_slow
    }
}
