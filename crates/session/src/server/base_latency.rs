//! The latency of a node's requests while no database has a backlog.
//!
//! It decides how long a backlog may make the turns of the event loop. Larger batches cost less per
//! request, and every other request waits for about five turns. See `journal/admission-batches.md`.

use std::time::Duration;

/// A database may begin one transaction per turn for each such part of the base latency, so that
/// its backlog about doubles the latency of other databases.
const LATENCY_PER_ADMISSION: Duration = Duration::from_micros(400);
pub const MIN_DATABASE_ADMISSIONS: usize = 4;
/// Larger batches gain nothing more.
const MAX_DATABASE_ADMISSIONS: usize = 16;
/// A longer request counts as this, so that a few slow ones do not decide the mean.
const MAX_SAMPLE_LATENCY: Duration = Duration::from_millis(10);
/// With more concurrent requests of one database, the latency depends on the size of its batches.
const MAX_CONCURRENT_REQUEST_COUNT: u32 = 32;
/// The mean covers about this many of the latest requests.
const MAX_SAMPLE_COUNT: u32 = 1000;

#[derive(Default)]
pub struct BaseLatency {
    mean: Duration,
    tick_total: Duration,
    tick_count: u32,
    /// The previous tick ended with a backlog.
    had_backlog: bool,
}

impl BaseLatency {
    pub fn record_request(&mut self, latency: Duration) {
        self.tick_total += latency.min(MAX_SAMPLE_LATENCY);
        self.tick_count += 1;
    }

    /// `max_request_count` is the highest number of running and queued requests of any database.
    pub fn handle_tick(&mut self, max_request_count: u32) {
        let (total, count) =
            (std::mem::take(&mut self.tick_total), std::mem::take(&mut self.tick_count));
        let has_backlog = max_request_count > MAX_CONCURRENT_REQUEST_COUNT;
        if !(std::mem::replace(&mut self.had_backlog, has_backlog) || has_backlog) {
            self.mean = (self.mean * MAX_SAMPLE_COUNT + total) / (MAX_SAMPLE_COUNT + count);
        }
    }

    /// Returns how many transactions one database may begin per turn while others are active.
    pub fn get_admission_limit(&self) -> usize {
        let count = self.mean.div_duration_f32(LATENCY_PER_ADMISSION) as usize;
        count.clamp(MIN_DATABASE_ADMISSIONS, MAX_DATABASE_ADMISSIONS)
    }
}
