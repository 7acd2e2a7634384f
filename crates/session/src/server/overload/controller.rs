//! Detects a standing queue, at whichever resource, and limits the running requests until that queue
//! is in admission. It has no clock.

use std::time::Duration;

use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;

/// A tick is congested if the mean delay of its transactions exceeds this.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A queue is standing once congested ticks outnumber the others by this count.
const STANDING_TICK_COUNT: u32 = 30;
/// After this many ticks without congestion, a new queue again gets the time to drain.
const MEMORY_TICK_COUNT: u32 = 10;
const MIN_RUNNING_LIMIT: f32 = 16.0;
/// The factors by which the limit changes in a tick.
const SHRINK_FACTOR: f32 = 0.85;
const GROWTH_FACTOR: f32 = 1.1;
/// The limit grows while the throughput is below this fraction of that without a limit.
const MIN_THROUGHPUT_FRACTION: f32 = 0.9;
/// The weight of the latest tick in the smoothed throughput.
const THROUGHPUT_WEIGHT: f32 = 0.125;

pub struct FinishedRequest {
    /// How long the request counted as concurrent.
    pub latency: Duration,
    /// The part of that which counts toward the target.
    pub delay: Duration,
    pub has_ended_transaction: bool,
}

/// The requests that have finished in one tick. Those that wait for a long transaction's lock do not
/// finish, and so are not mistaken for a queue.
#[derive(Default)]
struct TickTotals {
    transaction_count: u32,
    latency: Duration,
    delay: Duration,
}

impl TickTotals {
    /// By Little's law, the total latency per tick is the number of requests that make progress.
    fn is_congested(&self, unlimited_count: u32) -> bool {
        self.latency > HEARTBEAT_INTERVAL * unlimited_count
            && self.delay > TARGET_DELAY * self.transaction_count
    }
}

struct RunningLimit {
    request_count: f32,
    unlimited_throughput: f32,
}

#[derive(Default)]
pub struct OverloadController {
    running_count: u32,
    /// The maximum of `running_count` in this tick.
    peak_running_count: u32,
    totals: TickTotals,
    /// Transactions per tick.
    throughput: f32,
    congestion_score: u32,
    limit: Option<RunningLimit>,
    is_shedding: bool,
}

impl OverloadController {
    pub fn get_running_count(&self) -> u32 {
        self.running_count
    }

    pub fn begin_request(&mut self) {
        self.running_count += 1;
        self.peak_running_count = self.peak_running_count.max(self.running_count);
    }

    pub fn end_request(&mut self) {
        self.running_count -= 1;
    }

    pub fn record_request(&mut self, request: &FinishedRequest) {
        self.totals.transaction_count += u32::from(request.has_ended_transaction);
        self.totals.latency += request.latency;
        self.totals.delay += request.delay;
    }

    /// Returns the limit on running requests, if they have reached it.
    pub fn find_reached_limit(&self) -> Option<u32> {
        let limit = self.limit.as_ref().map(|limit| limit.request_count as u32);
        limit.filter(|limit| self.running_count >= *limit)
    }

    /// Returns whether a quarter of the standing queue is in admission, where the newest should go first.
    pub fn is_shedding(&self) -> bool {
        self.is_shedding
    }

    /// `queued_count` requests wait for admission. Up to `unlimited_count` concurrent ones have no limit.
    pub fn handle_tick(&mut self, queued_count: u32, unlimited_count: u32) {
        let totals = std::mem::take(&mut self.totals);
        let peak_count = std::mem::replace(&mut self.peak_running_count, self.running_count);
        self.throughput += THROUGHPUT_WEIGHT * (totals.transaction_count as f32 - self.throughput);
        let limit = self.limit.take().filter(|limit| peak_count >= limit.request_count as u32);
        let is_congested = self.running_count + queued_count > unlimited_count
            && totals.transaction_count > 0
            && (totals.is_congested(unlimited_count) || (limit.is_some() && queued_count > 0));
        self.congestion_score = match is_congested {
            true => (self.congestion_score + 1).min(STANDING_TICK_COUNT + MEMORY_TICK_COUNT),
            false => self.congestion_score.saturating_sub(1),
        };
        if is_congested && self.congestion_score >= STANDING_TICK_COUNT {
            self.limit = Some(self.adjust_limit(limit.unwrap_or(RunningLimit {
                request_count: peak_count as f32,
                unlimited_throughput: self.throughput,
            })));
        }
        self.is_shedding = self.limit.is_some() && 3 * queued_count > self.running_count;
    }

    /// Approaches one tick's throughput, unless the latency has another cause than a queue.
    fn adjust_limit(&self, limit: RunningLimit) -> RunningLimit {
        let request_count =
            if self.throughput < limit.unlimited_throughput * MIN_THROUGHPUT_FRACTION {
                limit.request_count * GROWTH_FACTOR
            } else {
                (limit.request_count * SHRINK_FACTOR).max(self.throughput)
            };
        RunningLimit { request_count: request_count.max(MIN_RUNNING_LIMIT), ..limit }
    }
}
