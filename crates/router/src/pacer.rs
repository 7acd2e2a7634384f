//! Limits how fast one cell's clients can come back to the shared port.
//!
//! A client that reconnects without a pause makes its next attempt when the last one has ended.
//! Delaying its attempts on the cell's own thread therefore also limits its use of the shared one.
//! See `journal/control-and-router.md`.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// 2,000 connections per second.
const CONNECTION_INTERVAL: Duration = Duration::from_micros(500);
/// After an idle period, this much of that rate is available at once, as after the loss of a zone.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// Below the `connect_timeout` of the printed URL. In a longer queue, every turn would go to a client
/// that has already given up.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct ConnectionPacer {
    /// When the connections so far would have ended at the steady rate.
    busy_until: Cell<Option<Instant>>,
}

impl ConnectionPacer {
    /// Returns `false`, and uses no turn, if the client has waited for too long.
    pub async fn wait_for_turn(&self, arrival_time: Instant) -> bool {
        let now = Instant::now();
        if now - arrival_time > MAX_QUEUE_DELAY {
            return false;
        }
        let delay = self.reserve_turn(now);
        if !delay.is_zero() {
            sleep_until(now + delay).await;
        }
        true
    }

    fn reserve_turn(&self, now: Instant) -> Duration {
        let start_time = self.busy_until.get().map_or(now, |time| time.max(now));
        self.busy_until.set(Some(start_time + CONNECTION_INTERVAL));
        (start_time - now).saturating_sub(BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn gives_no_turn_to_clients_that_have_waited_too_long() {
        let (pacer, start_time) = (ConnectionPacer::default(), Instant::now());
        let mut turn_count = 0;
        for _ in 0..15_000 {
            turn_count += u32::from(pacer.wait_for_turn(start_time).await);
        }
        assert!((5900..6100).contains(&turn_count), "turn_count={turn_count}");
        assert!(pacer.wait_for_turn(Instant::now()).await);
        assert!(start_time.elapsed() < 2 * MAX_QUEUE_DELAY);
    }

    #[test]
    fn delays_only_connections_beyond_burst() {
        let (pacer, now) = (ConnectionPacer::default(), Instant::now());
        assert!((0..=4000).all(|_| pacer.reserve_turn(now).is_zero()));
        assert_eq!(pacer.reserve_turn(now), CONNECTION_INTERVAL);
        assert_eq!(pacer.reserve_turn(now), 2 * CONNECTION_INTERVAL);
        assert_eq!(pacer.reserve_turn(now + Duration::from_secs(1)), Duration::ZERO);
    }
}
