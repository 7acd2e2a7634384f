//! The limit on one database's write rate while its replicas are short of space, or lag.

use std::cell::Cell;

use celldb_placement::retention::MIN_WRITE_BYTES_PER_SECOND;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct RateLimit {
    pub bytes_per_second: u64,
    pub burst_bytes: u64,
}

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
    pub fn record_append(&self, byte_count: usize, find_limit: impl FnOnce() -> Option<RateLimit>) {
        self.pending_bytes.update(|bytes| bytes + byte_count as u64);
        self.is_exceeded(find_limit);
    }

    /// Like [`Self::record_append`], but the commit counts against a limit that starts before the next one.
    pub fn record_pending_append(
        &self,
        byte_count: usize,
        find_limit: impl FnOnce() -> Option<RateLimit>,
    ) {
        self.is_exceeded(find_limit);
        self.drained_at.set(Instant::now());
        self.pending_bytes.update(|bytes| bytes + byte_count as u64);
    }

    /// Drains the bucket, and returns whether the next commit has to wait. `find_limit` is not called
    /// while the bucket is nearly empty, so that few commits pay for it.
    pub fn is_exceeded(&self, find_limit: impl FnOnce() -> Option<RateLimit>) -> bool {
        if self.pending_bytes.get() <= MIN_WRITE_BYTES_PER_SECOND {
            return false;
        }
        let (now, limit) = (Instant::now(), find_limit());
        let seconds = (now - self.drained_at.replace(now)).as_secs_f64();
        let drained_bytes =
            limit.map_or(u64::MAX, |limit| (limit.bytes_per_second as f64 * seconds) as u64);
        self.pending_bytes.update(|bytes| bytes.saturating_sub(drained_bytes));
        limit.is_some_and(|limit| self.pending_bytes.get() > limit.burst_bytes)
    }
}

impl RateLimit {
    pub fn without_burst(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, burst_bytes: MIN_WRITE_BYTES_PER_SECOND }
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
                if !throttle.is_exceeded(|| Some(RateLimit::without_burst(100 << 10))) {
                    throttle.record_append(commit_kib << 10, || {
                        Some(RateLimit::without_burst(100 << 10))
                    });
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
        throttle.record_append(1 << 30, || Some(RateLimit::without_burst(1 << 20)));
        assert!(throttle.is_exceeded(|| Some(RateLimit::without_burst(1 << 20))));
        assert!(!throttle.is_exceeded(|| None));
    }

    #[tokio::test(start_paused = true)]
    async fn ignores_commit_that_precedes_rate_limit() {
        let throttle = SpaceThrottle::new();
        throttle.record_append(1 << 30, || None);
        assert!(!throttle.is_exceeded(|| Some(RateLimit::without_burst(1 << 20))));
    }

    #[tokio::test(start_paused = true)]
    async fn admits_burst_of_small_commits_and_then_the_rate() {
        let throttle = SpaceThrottle::new();
        let find_limit = || Some(RateLimit { bytes_per_second: 100_000, burst_bytes: 1_000_000 });
        let count_commits = || {
            let commits = (0..1000).take_while(|_| !throttle.is_exceeded(find_limit));
            commits.inspect(|_| throttle.record_append(10_000, find_limit)).count()
        };
        assert_eq!(count_commits(), 101);
        advance(Duration::from_secs(1)).await;
        assert_eq!(count_commits(), 10);
    }
}
