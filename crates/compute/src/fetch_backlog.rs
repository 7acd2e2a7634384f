//! Detects that transactions request pages faster than the disks deliver them. See
//! `journal/overload.md`.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// The limit of a node settles where half of its fetches take longer than this.
const TARGET_LATENCY: Duration = Duration::from_millis(50);
/// The limit changes by this much per fetch, which is a quarter per round trip.
const LIMIT_STEP: f32 = 0.25;
/// Fewer fetches would not fill the batches of nodes that are short of CPU.
const MIN_FETCH_LIMIT: f32 = 32.0;
const MAX_FETCH_LIMIT: f32 = 1024.0;
/// Log nodes serve databases in turn, so a longer wait is mostly behind the database's own fetches.
const MAX_DATABASE_LATENCY: Duration = Duration::from_millis(100);
/// This many fetches keep the database's share of three disks in use, however slow those are.
const MIN_BACKLOG_FETCH_COUNT: usize = 16;
/// For this long after a takeover, a database may have one fetch in flight whatever the limit.
const OPENING_DURATION: Duration = Duration::from_secs(5);

/// The fetches in flight of a whole node, and how many the disks serve without a long queue.
pub(crate) struct FetchWindow {
    fetch_count: Cell<usize>,
    /// The databases that have a fetch in flight.
    database_count: Cell<usize>,
    fetch_limit: Cell<f32>,
}

/// One database's part of a [`FetchWindow`].
#[derive(Default)]
pub(crate) struct FetchBacklog {
    fetch_count: Cell<usize>,
    last_latency: Cell<Duration>,
}

/// Counts as a fetch in flight until it is dropped.
pub(crate) struct RunningFetch<'a> {
    backlog: &'a FetchBacklog,
    window: &'a FetchWindow,
    start_time: Instant,
}

impl FetchWindow {
    pub fn new() -> Self {
        Self {
            fetch_count: Cell::new(0),
            database_count: Cell::new(0),
            fetch_limit: Cell::new(2.0 * MIN_FETCH_LIMIT),
        }
    }

    /// A limit that is not in use does not grow, so it stays near the recent demand.
    fn adjust_limit(&self, latency: Duration) {
        let limit = self.fetch_limit.get();
        let step = match (latency > TARGET_LATENCY, 2.0 * self.fetch_count.get() as f32 >= limit) {
            (true, _) => -LIMIT_STEP,
            (false, true) => LIMIT_STEP,
            (false, false) => 0.0,
        };
        self.fetch_limit.set((limit + step).clamp(MIN_FETCH_LIMIT, MAX_FETCH_LIMIT));
    }
}

impl FetchBacklog {
    pub fn start_fetch<'a>(&'a self, window: &'a FetchWindow) -> RunningFetch<'a> {
        window.database_count.update(|count| count + usize::from(self.fetch_count.get() == 0));
        window.fetch_count.update(|count| count + 1);
        self.fetch_count.update(|count| count + 1);
        RunningFetch { backlog: self, window, start_time: Instant::now() }
    }

    /// Returns whether the database should begin no transaction. In a full window that depends on
    /// its equal share, so the fetches of a few databases do not keep the others out.
    pub fn is_long(&self, window: &FetchWindow, get_epoch_age: impl FnOnce() -> Duration) -> bool {
        let (own_count, limit) = (self.fetch_count.get(), window.fetch_limit.get() as usize);
        if own_count >= MIN_BACKLOG_FETCH_COUNT && self.last_latency.get() > MAX_DATABASE_LATENCY {
            return true;
        }
        let database_count = window.database_count.get() + usize::from(own_count == 0);
        window.fetch_count.get() >= limit
            && own_count >= limit / database_count
            && (own_count > 0 || get_epoch_age() >= OPENING_DURATION)
    }
}

impl Drop for RunningFetch<'_> {
    fn drop(&mut self) {
        let Self { backlog, window, start_time } = self;
        backlog.last_latency.set(start_time.elapsed());
        window.adjust_limit(backlog.last_latency.get());
        backlog.fetch_count.update(|count| count - 1);
        window.fetch_count.update(|count| count - 1);
        window.database_count.update(|count| count - usize::from(backlog.fetch_count.get() == 0));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns the last latency of 1,000 databases in turn, whose disk serves one fetch per `interval`.
    async fn measure_latency(interval: Duration) -> Duration {
        let window = FetchWindow::new();
        let backlogs = Vec::from_iter((0..1000).map(|_| FetchBacklog::default()));
        let (mut turns, mut fetches) = (backlogs.iter().cycle(), VecDeque::new());
        for _ in 0..5000 {
            let admitted =
                turns.by_ref().take_while(|backlog| !backlog.is_long(&window, || Duration::MAX));
            fetches.extend(admitted.map(|backlog| backlog.start_fetch(&window)));
            tokio::time::advance(interval).await;
            assert!(fetches.pop_front().is_some(), "the disk is idle");
        }
        fetches[0].start_time.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn keeps_disks_of_any_speed_busy_at_the_target_latency() {
        for interval in [100, 1000].map(Duration::from_micros) {
            let latency = measure_latency(interval).await;
            assert!((35..75).contains(&latency.as_millis()), "{interval:?}: {latency:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn full_window_stops_only_the_database_above_its_share() {
        let (window, [busy, idle]) = (FetchWindow::new(), <[FetchBacklog; 2]>::default());
        let _fetches = Vec::from_iter((0..100).map(|_| busy.start_fetch(&window)));
        let _fetch = idle.start_fetch(&window);
        assert!(busy.is_long(&window, || Duration::MAX));
        assert!(!idle.is_long(&window, || Duration::MAX));
    }

    #[tokio::test(start_paused = true)]
    async fn takeover_opens_all_databases_at_once() {
        let window = FetchWindow::new();
        let backlogs = Vec::from_iter((0..100).map(|_| FetchBacklog::default()));
        let _fetches = Vec::from_iter(backlogs[1..].iter().map(|other| other.start_fetch(&window)));
        assert!(backlogs[0].is_long(&window, || OPENING_DURATION));
        assert!(!backlogs[0].is_long(&window, || Duration::ZERO));
    }
}
