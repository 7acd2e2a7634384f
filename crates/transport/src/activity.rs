//! What a compute node has been doing, for the `Admin` channel.
//!
//! The event loop publishes a summary, so that the listener thread can answer without it.

use std::cmp::Reverse;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use celldb_protocol::DatabaseId;
use celldb_protocol::admin::{Activity, MAX_BUSIEST_DATABASE_COUNT};
use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;

const WINDOW: Duration = Duration::from_secs(2);
const MAX_LATENCY_MICROSECONDS: u64 = 3600 * 1_000_000;
const MIN_CPU_SHARE: f64 = 0.01;
const LATENCY_DIGIT_COUNT: u8 = 2;

static PUBLISHED: Mutex<Option<Activity>> = Mutex::new(None);

/// Counts the requests of the current window.
pub struct ActivityMeter {
    start_time: Instant,
    /// Has at most one entry per database that the node serves.
    request_counts: FxHashMap<DatabaseId, u64>,
    latencies: Histogram<u64>,
}

impl Default for ActivityMeter {
    fn default() -> Self {
        let latencies = Histogram::new_with_max(MAX_LATENCY_MICROSECONDS, LATENCY_DIGIT_COUNT);
        Self {
            start_time: Instant::now(),
            request_counts: FxHashMap::default(),
            latencies: latencies.expect("the bounds are valid"),
        }
    }
}

impl ActivityMeter {
    pub fn record_request(&mut self, database: DatabaseId, latency: Duration) {
        *self.request_counts.entry(database).or_default() += 1;
        self.latencies.saturating_record(latency.as_micros() as u64);
    }

    /// Publishes the window and starts the next one, if it is over.
    pub fn handle_tick(&mut self) {
        let elapsed = self.start_time.elapsed();
        if elapsed < WINDOW {
            return;
        }
        let activity = self.finish_window(elapsed);
        for (quantile, latency) in
            [("0.5", activity.median_latency), ("0.99", activity.p99_latency)]
        {
            metrics::gauge!("celldb_compute_latency_seconds", "quantile" => quantile).set(latency);
        }
        let mut published = lock_published();
        let Activity { takeover_count, handoff_count, cpu_shares, .. } =
            published.take().unwrap_or_default();
        *published = Some(Activity { takeover_count, handoff_count, cpu_shares, ..activity });
    }

    fn finish_window(&mut self, elapsed: Duration) -> Activity {
        let get_rate = |count: u64| count as f64 / elapsed.as_secs_f64();
        let get_latency =
            |quantile| Duration::from_micros(self.latencies.value_at_quantile(quantile));
        let mut counts: Vec<_> = self.request_counts.drain().collect();
        counts.sort_unstable_by_key(|&(database, count)| (Reverse(count), database));
        counts.truncate(MAX_BUSIEST_DATABASE_COUNT);
        let activity = Activity {
            requests_per_second: get_rate(self.latencies.len()),
            median_latency: get_latency(0.5),
            p99_latency: get_latency(0.99),
            busiest_databases: counts
                .into_iter()
                .map(|(id, count)| (id, get_rate(count)))
                .collect(),
            ..Activity::default()
        };
        self.latencies.reset();
        self.start_time = Instant::now();
        activity
    }
}

/// Publishes the highest of `shares`, each the part of one core that a database has used.
pub fn publish_cpu_shares(shares: impl Iterator<Item = (DatabaseId, f64)>) {
    let mut shares = Vec::from_iter(shares.filter(|&(_, share)| share >= MIN_CPU_SHARE));
    shares.sort_unstable_by(|left, right| right.1.total_cmp(&left.1));
    shares.truncate(MAX_BUSIEST_DATABASE_COUNT);
    lock_published().get_or_insert_default().cpu_shares = shares;
}

/// Counts a group that this process has acquired.
pub fn record_takeover() {
    metrics::counter!("celldb_takeovers_total").increment(1);
    lock_published().get_or_insert_default().takeover_count += 1;
}

/// Counts a group that this process has handed to another node.
pub fn record_handoff() {
    metrics::counter!("celldb_handoffs_total").increment(1);
    lock_published().get_or_insert_default().handoff_count += 1;
}

pub(crate) fn get_activity() -> Option<Activity> {
    lock_published().clone()
}

fn lock_published() -> MutexGuard<'static, Option<Activity>> {
    PUBLISHED.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_only_busiest_databases_of_each_window() {
        let mut meter = ActivityMeter::default();
        for id in 1..=20 {
            (0..id).for_each(|_| meter.record_request(DatabaseId(id), Duration::from_micros(id)));
        }
        let expected = Activity {
            requests_per_second: 105.0,
            median_latency: Duration::from_micros(14),
            p99_latency: Duration::from_micros(20),
            busiest_databases: (11..=20)
                .rev()
                .map(|id| (DatabaseId(id), id as f64 / 2.0))
                .collect(),
            ..Activity::default()
        };
        assert_eq!(meter.finish_window(Duration::from_secs(2)), expected);
        assert_eq!(meter.finish_window(Duration::from_secs(2)), Activity::default());
    }
}
