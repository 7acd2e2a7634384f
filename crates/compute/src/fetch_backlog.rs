//! Detects that a database requests pages faster than the disks deliver them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

/// Log nodes serve databases in turn, so a longer wait is mostly behind the database's own fetches.
const MAX_LATENCY: Duration = Duration::from_millis(100);
/// This many fetches keep the database's share of three disks in use, however slow those are.
const MIN_BACKLOG_FETCH_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct FetchBacklog {
    /// Each fetch in flight holds a clone.
    fetch_token: Rc<()>,
    last_latency: Cell<Duration>,
}

impl FetchBacklog {
    pub async fn measure_fetch<T>(&self, fetch: impl Future<Output = T>) -> T {
        let (_token, start_time) = (Rc::clone(&self.fetch_token), Instant::now());
        let result = fetch.await;
        self.last_latency.set(start_time.elapsed());
        result
    }

    pub fn is_long(&self) -> bool {
        Rc::strong_count(&self.fetch_token) > MIN_BACKLOG_FETCH_COUNT
            && self.last_latency.get() > MAX_LATENCY
    }
}
