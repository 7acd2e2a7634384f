//! Measures the [`Load`] of the current thread's event loop.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use crate::policy::{Load, MIN_BATCHING_THINK_TIME};
use crate::schedule::Phase;
use crate::waiting::{extend_spin, set_wait_mode};

/// Longer think times count as this, so that a few idle sessions do not outweigh a busy one.
const MAX_THINK_TIME: Duration = Duration::from_millis(30);
/// A backlog leaves a pool no think time, but needs CPU time more than low latency. From this many
/// requests in flight, the think time therefore counts as long enough for batching.
const MIN_BACKLOG_REQUEST_COUNT: u32 = 32;

thread_local! {
    static METER: RefCell<LoadMeter> = RefCell::new(LoadMeter::new(Instant::now()));
}

/// Counts a request whose client paused for `think_time` before it.
pub fn record_request(think_time: Duration) {
    METER.with_borrow_mut(|meter| meter.record_request(think_time));
    extend_spin();
}

/// Counts a page fetch of a running request, which wakes the event loop as a request does.
pub fn record_fetch() {
    METER.with_borrow_mut(LoadMeter::record_fetch);
    extend_spin();
}

/// Ends a measurement interval and returns its load, which decides how the event loop waits until
/// the next call.
pub fn adapt_to_load(phase: Phase) -> Load {
    let load = METER.with_borrow_mut(|meter| meter.take_load(Instant::now()));
    set_wait_mode(load.choose_wait_mode(), phase);
    load
}

/// Records the requests of one session with their think times.
#[derive(Debug, Default)]
pub struct ThinkTimer {
    requested_at: Cell<Option<Instant>>,
    replied_at: Cell<Option<Instant>>,
}

impl ThinkTimer {
    pub fn record_reply(&self) {
        let now = Instant::now();
        self.replied_at.set(Some(now));
        if let Some(requested_at) = self.requested_at.take() {
            METER.with_borrow_mut(|meter| meter.record_reply(now - requested_at));
        }
    }

    pub fn record_request(&self) {
        let now = Instant::now();
        self.requested_at.set(Some(now));
        record_request(self.replied_at.get().map_or(MAX_THINK_TIME, |time| now - time));
    }
}

struct LoadMeter {
    started_at: Instant,
    request_count: u32,
    fetch_count: u32,
    total_think_time: Duration,
    total_response_time: Duration,
}

impl LoadMeter {
    fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            request_count: 0,
            fetch_count: 0,
            total_think_time: Duration::ZERO,
            total_response_time: Duration::ZERO,
        }
    }

    fn record_request(&mut self, think_time: Duration) {
        self.request_count = self.request_count.saturating_add(1);
        self.total_think_time += think_time.min(MAX_THINK_TIME);
    }

    fn record_fetch(&mut self) {
        self.fetch_count = self.fetch_count.saturating_add(1);
    }

    fn record_reply(&mut self, response_time: Duration) {
        self.total_response_time += response_time;
    }

    fn take_load(&mut self, now: Instant) -> Load {
        let meter = std::mem::replace(self, Self::new(now));
        let elapsed = now - meter.started_at;
        // Without a new request, all work is for clients that wait.
        let mut think_time = meter.total_think_time / meter.request_count.max(1);
        if meter.total_response_time >= elapsed * MIN_BACKLOG_REQUEST_COUNT {
            think_time = think_time.max(MIN_BATCHING_THINK_TIME);
        }
        let arrival_count = meter.request_count.saturating_add(meter.fetch_count);
        Load { think_time, arrival_interval: elapsed / arrival_count.max(1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn averages_bounded_think_times_per_interval() {
        let (start_time, millis) = (Instant::now(), Duration::from_millis);
        let mut meter = LoadMeter::new(start_time);
        [0, 2, 8, 60_000].into_iter().for_each(|time| meter.record_request(millis(time)));
        assert_eq!(
            meter.take_load(start_time + millis(100)),
            Load { think_time: millis(10), arrival_interval: millis(25) }
        );
        meter.record_request(millis(8));
        meter.record_fetch();
        assert_eq!(
            meter.take_load(start_time + millis(200)),
            Load { think_time: millis(8), arrival_interval: millis(50) }
        );
        assert_eq!(
            meter.take_load(start_time + millis(300)),
            Load { think_time: Duration::ZERO, arrival_interval: millis(100) }
        );
    }

    #[test]
    fn batches_a_backlog_but_not_a_few_closed_loop_clients() {
        let (start_time, millis) = (Instant::now(), Duration::from_millis);
        let choose_period = |client_count| {
            let mut meter = LoadMeter::new(start_time);
            for _ in 0..client_count * 20 {
                meter.record_request(Duration::ZERO);
                meter.record_reply(millis(5));
            }
            meter.take_load(start_time + millis(100)).choose_batch_period()
        };
        assert_eq!([16, 64].map(choose_period), [None, Some(millis(1))]);
    }
}
