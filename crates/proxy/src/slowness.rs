//! Finds the gateways that are far slower than others, as a state machine without I/O or clocks.
//! See `journal/bug-proxy-keeps-slow-gateway.md`.

use std::time::Duration;

/// The latencies of the gateways are compared at this interval.
pub const COMPARISON_INTERVAL: Duration = Duration::from_millis(250);
/// A latency is high if it exceeds this multiple of the reference by [`LATENCY_TOLERANCE`].
const LATENCY_FACTOR: u32 = 2;
/// More than a round trip to another zone and a poll period.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(5);
/// A gateway is slow if its latency was high in three of the last four comparisons. One pause or
/// retransmission affects at most two.
const HISTORY_MASK: u8 = 0b1111;
const MIN_HIGH_LATENCY_COUNT: u32 = 3;
/// It then stays slow for this many comparisons.
const RECOVERY_COMPARISON_COUNT: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Speed {
    Normal,
    /// It gets no further sessions, and keeps those that it has.
    Recovering,
    /// Its sessions leave.
    Slow,
}

/// The echoes of one gateway since the last comparison.
#[derive(Default)]
pub struct LatencySamples {
    total_latency: Duration,
    count: u32,
}

impl LatencySamples {
    pub fn record_latency(&mut self, latency: Duration) {
        self.total_latency += latency;
        self.count += 1;
    }

    pub fn take_mean(&mut self) -> Option<Duration> {
        let Self { total_latency, count } = std::mem::take(self);
        total_latency.checked_div(count)
    }
}

#[derive(Clone, Default)]
struct GatewayHistory {
    /// Bit 0 is set if the latest latency was high, bit 1 for the one before, and so on.
    high_latency_bits: u8,
    remaining_recovery_count: u32,
}

pub struct SlownessDetector {
    histories: Vec<GatewayHistory>,
}

impl SlownessDetector {
    pub fn new(gateway_count: usize) -> Self {
        Self { histories: vec![GatewayHistory::default(); gateway_count] }
    }

    /// `latencies` has the mean of each gateway that could take sessions and has answered.
    ///
    /// The reference is the slowest of the fastest third. So a delay that all share moves nothing, a
    /// third of the gateways is always a destination, and sessions stop leaving once their
    /// destinations are half as slow.
    pub fn compare_latencies(&mut self, latencies: &[Option<Duration>]) -> Vec<Speed> {
        self.histories.resize(latencies.len(), GatewayHistory::default());
        let mut sorted_latencies = Vec::from_iter(latencies.iter().flatten());
        sorted_latencies.sort();
        let reference = sorted_latencies.get(sorted_latencies.len().saturating_sub(1) / 3);
        let limit = reference.map(|latency| **latency * LATENCY_FACTOR + LATENCY_TOLERANCE);
        (self.histories.iter_mut().zip(latencies))
            .map(|(history, latency)| history.record_comparison(*latency > limit))
            .collect()
    }
}

impl GatewayHistory {
    fn record_comparison(&mut self, is_high: bool) -> Speed {
        self.high_latency_bits = (self.high_latency_bits << 1 | u8::from(is_high)) & HISTORY_MASK;
        if is_high && self.high_latency_bits.count_ones() >= MIN_HIGH_LATENCY_COUNT {
            self.remaining_recovery_count = RECOVERY_COMPARISON_COUNT;
            return Speed::Slow;
        }
        self.remaining_recovery_count = self.remaining_recovery_count.saturating_sub(1);
        if self.remaining_recovery_count > 0 { Speed::Recovering } else { Speed::Normal }
    }
}

#[cfg(test)]
mod tests {
    use super::Speed::{Normal, Recovering, Slow};
    use super::*;

    /// Returns the result of the last of `count` comparisons. A latency of 0 stands for no answer.
    fn run_comparisons(detector: &mut SlownessDetector, count: u32, millis: &[u64]) -> Vec<Speed> {
        let to_latency = |&millis: &u64| (millis > 0).then(|| Duration::from_millis(millis));
        let latencies = Vec::from_iter(millis.iter().map(to_latency));
        (1..count).for_each(|_| drop(detector.compare_latencies(&latencies)));
        detector.compare_latencies(&latencies)
    }

    #[test]
    fn gateway_is_slow_after_three_comparisons_and_recovers_after_twenty() {
        let detector = &mut SlownessDetector::new(3);
        assert_eq!(run_comparisons(detector, 2, &[200, 1, 3]), [Normal; 3]);
        assert_eq!(run_comparisons(detector, 2, &[1, 1, 3]), [Normal; 3]);
        assert_eq!(run_comparisons(detector, 2, &[30, 1, 3]), [Normal; 3]);
        assert_eq!(run_comparisons(detector, 1, &[30, 1, 3]), [Slow, Normal, Normal]);
        assert_eq!(run_comparisons(detector, 19, &[1, 1, 3]), [Recovering, Normal, Normal]);
        assert_eq!(run_comparisons(detector, 1, &[1, 1, 3]), [Normal; 3]);
    }

    #[test]
    fn shared_delays_and_missing_answers_make_no_gateway_slow() {
        let many_latencies = [1, 20, 20, 25, 25, 30, 30, 35, 40];
        for millis in [&[50, 80, 100][..], &[0, 0, 90], &[0, 0, 0], &[500], &many_latencies] {
            let speeds = run_comparisons(&mut SlownessDetector::new(millis.len()), 100, millis);
            assert_eq!(speeds, vec![Normal; millis.len()], "{millis:?}");
        }
    }

    #[test]
    fn sessions_stop_leaving_once_their_destination_is_busy() {
        let detector = &mut SlownessDetector::new(3);
        assert_eq!(run_comparisons(detector, 3, &[30, 30, 1]), [Slow, Slow, Normal]);
        assert_eq!(run_comparisons(detector, 1, &[25, 25, 10]), [Recovering, Recovering, Normal]);
    }
}
