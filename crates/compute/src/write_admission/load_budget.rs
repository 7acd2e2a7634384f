//! The limit on one database's bulk loads while an outage needs the space of the log.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

const HOUR: Duration = Duration::from_hours(1);

/// A token bucket that holds an hour's bytes. Its balance may be negative, so that an occasional
/// commit of any size succeeds.
pub(super) struct LoadBudget {
    /// When the charged bytes would all have been written at exactly the limit.
    refilled_at: Cell<Instant>,
}

impl LoadBudget {
    pub fn new() -> Self {
        Self { refilled_at: Cell::new(Instant::now()) }
    }

    /// Returns whether a commit of `byte_count` bytes is admitted.
    pub fn try_charge(&self, byte_count: usize, bytes_per_hour: Option<u64>) -> bool {
        let now = Instant::now();
        let Some(bytes_per_hour) = bytes_per_hour else {
            self.refilled_at.set(now);
            return true;
        };
        let has_tokens = self.refilled_at.get() < now + HOUR;
        if has_tokens {
            let duration = HOUR.mul_f64(byte_count as f64 / bytes_per_hour.max(1) as f64);
            self.refilled_at.update(|time| time.max(now) + duration);
        }
        has_tokens
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn admits_hourly_bytes_and_ends_with_the_limit() {
        let budget = LoadBudget::new();
        let count_commits =
            || (0..100).filter(|_| budget.try_charge(1 << 20, Some(8 << 20))).count();
        assert_eq!(count_commits(), 8);
        tokio::time::advance(HOUR / 2).await;
        assert_eq!(count_commits(), 4);
        assert!(budget.try_charge(1 << 30, None));
        assert_eq!(count_commits(), 8);
    }
}
