//! The limit on one database's write rate while its replicas are short of space.

use std::cell::Cell;

use celldb_placement::retention::MIN_WRITE_BYTES_PER_SECOND;
use tokio::time::Instant;

/// A leaky bucket whose rate can change or end while a commit waits.
pub(super) struct SpaceThrottle {
    pending_bytes: Cell<u64>,
    drained_at: Cell<Instant>,
}

impl SpaceThrottle {
    pub fn new() -> Self {
        Self { pending_bytes: Cell::new(0), drained_at: Cell::new(Instant::now()) }
    }

    /// Drains at once, so that a commit made without a limit does not count against a later one.
    pub fn record_append(&self, byte_count: usize, find_rate_limit: impl FnOnce() -> Option<u64>) {
        self.pending_bytes.update(|bytes| bytes + byte_count as u64);
        self.drain_bucket(find_rate_limit);
    }

    /// Returns whether the next commit has to wait.
    pub fn is_exceeded(&self, find_rate_limit: impl FnOnce() -> Option<u64>) -> bool {
        self.drain_bucket(find_rate_limit);
        self.has_overflowed()
    }

    /// `find_rate_limit` returns bytes per second, and is called only once the bucket has
    /// overflowed, so that few commits pay for it.
    fn drain_bucket(&self, find_rate_limit: impl FnOnce() -> Option<u64>) {
        if self.has_overflowed() {
            let now = Instant::now();
            let seconds = (now - self.drained_at.replace(now)).as_secs_f64();
            let drained_bytes =
                find_rate_limit().map_or(u64::MAX, |rate| (rate as f64 * seconds) as u64);
            self.pending_bytes.update(|bytes| bytes.saturating_sub(drained_bytes));
        }
    }

    fn has_overflowed(&self) -> bool {
        self.pending_bytes.get() > MIN_WRITE_BYTES_PER_SECOND
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn limits_only_writer_above_rate_limit() {
        for (commit_kib, expected_commit_counts) in [(9, 1000..=1000), (100, 100..=102)] {
            let (throttle, mut commit_count) = (SpaceThrottle::new(), 0);
            for _ in 0..1000 {
                if !throttle.is_exceeded(|| Some(100 << 10)) {
                    throttle.record_append(commit_kib << 10, || Some(100 << 10));
                    commit_count += 1;
                }
                advance(Duration::from_millis(100)).await;
            }
            assert!(expected_commit_counts.contains(&commit_count), "{commit_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn releases_writer_as_soon_as_rate_limit_ends() {
        let throttle = SpaceThrottle::new();
        throttle.record_append(1 << 30, || Some(1 << 20));
        assert!(throttle.is_exceeded(|| Some(1 << 20)));
        assert!(!throttle.is_exceeded(|| None));
    }

    #[tokio::test(start_paused = true)]
    async fn ignores_commit_that_precedes_rate_limit() {
        let throttle = SpaceThrottle::new();
        throttle.record_append(1 << 30, || None);
        assert!(!throttle.is_exceeded(|| Some(1 << 20)));
    }
}
