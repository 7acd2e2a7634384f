//! The limit on the rate at which one database writes to the log.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A database that has been idle may write this long's worth of bytes without a wait.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// Bytes are charged in units of at least this size, so that few commits read the clock.
const MIN_CHARGE_BYTES: usize = 256 << 10;

/// A token bucket whose balance may be negative: a commit is never split, but later ones wait for it.
pub(crate) struct LogQuota {
    bytes_per_second: u64,
    uncharged_bytes: Cell<usize>,
    /// When the charged bytes would all have been written at exactly the limit.
    refilled_at: Cell<Instant>,
    is_exhausted: Cell<bool>,
}

impl LogQuota {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second,
            uncharged_bytes: Cell::new(0),
            refilled_at: Cell::new(Instant::now()),
            is_exhausted: Cell::new(false),
        }
    }

    pub fn record_append(&self, byte_count: usize) {
        self.uncharged_bytes.update(|bytes| bytes + byte_count);
        if self.uncharged_bytes.get() >= MIN_CHARGE_BYTES {
            let seconds = self.uncharged_bytes.take() as f64 / self.bytes_per_second as f64;
            self.refilled_at
                .update(|time| time.max(Instant::now()) + Duration::from_secs_f64(seconds));
            self.is_exhausted.set(true);
        }
    }

    pub async fn wait_for_tokens(&self) {
        while self.is_exhausted.get() {
            let now = Instant::now();
            let delay = self.refilled_at.get().saturating_duration_since(now + BURST_DURATION);
            match delay.is_zero() {
                true => self.is_exhausted.set(false),
                false => sleep_until(now + delay).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn delays_commits_after_the_burst() {
        let (quota, start_time) = (LogQuota::new(1 << 20), Instant::now());
        let mut commit_seconds = Vec::new();
        for mib in [1, 3, 1, 1] {
            quota.wait_for_tokens().await;
            commit_seconds.push(start_time.elapsed().as_secs());
            quota.record_append(mib << 20);
        }
        assert_eq!(commit_seconds, [0, 0, 3, 4]);
    }
}
