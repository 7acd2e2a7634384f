//! Limits the rate at which one cell uses what all cells of a router share.
//!
//! A client makes its next attempt when the last one has ended. Delaying it on the cell's own
//! thread therefore also limits its use of the shared port, and of the machine's network stack.
//! See `journal/control-and-router.md` and `journal/cell-isolation.md`.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

pub(crate) struct Pacer {
    interval: Duration,
    /// After an idle period, this much of the rate is available at once.
    burst_duration: Duration,
    /// When the operations so far would have ended at the steady rate.
    busy_until: Cell<Option<Instant>>,
}

impl Pacer {
    /// 2,000 connections per second, after a burst that suffices for the loss of a zone.
    pub fn for_connections() -> Self {
        Self::new(Duration::from_micros(500), Duration::from_secs(2))
    }

    pub fn for_transfers(transfers_per_second: NonZeroU32) -> Self {
        Self::new(Duration::from_secs(1) / transfers_per_second.get(), Duration::from_millis(250))
    }

    fn new(interval: Duration, burst_duration: Duration) -> Self {
        Self { interval, burst_duration, busy_until: Cell::new(None) }
    }

    pub async fn wait_for_turn(&self, operation_count: u32) {
        if let Some(deadline) = self.reserve_turn(Instant::now(), operation_count) {
            sleep_until(deadline).await;
        }
    }

    /// Returns the time at which the operations are due, unless that is `now`.
    pub fn reserve_turn(&self, now: Instant, operation_count: u32) -> Option<Instant> {
        let start_time = self.busy_until.get().map_or(now, |time| time.max(now));
        self.busy_until.set(Some(start_time + self.interval * operation_count));
        (start_time > now + self.burst_duration).then(|| start_time - self.burst_duration)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delays_only_connections_beyond_burst() {
        let (pacer, now) = (Pacer::for_connections(), Instant::now());
        assert!((0..=4000).all(|_| pacer.reserve_turn(now, 1).is_none()));
        assert_eq!(pacer.reserve_turn(now, 3), Some(now + pacer.interval));
        assert_eq!(pacer.reserve_turn(now, 1), Some(now + 4 * pacer.interval));
        assert_eq!(pacer.reserve_turn(now + Duration::from_secs(1), 1), None);
    }
}
