//! Measures the [`Load`] of the current thread's event loop.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use crate::policy::Load;
use crate::schedule::Phase;
use crate::waiting::{extend_spin, set_wait_mode};

/// Longer think times count as this, so that a few idle sessions do not outweigh a busy one.
const MAX_THINK_TIME: Duration = Duration::from_millis(30);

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
    replied_at: Cell<Option<Instant>>,
}

impl ThinkTimer {
    pub fn record_reply(&self) {
        self.replied_at.set(Some(Instant::now()));
    }

    pub fn record_request(&self) {
        record_request(self.replied_at.get().map_or(MAX_THINK_TIME, |time| time.elapsed()));
    }
}

struct LoadMeter {
    started_at: Instant,
    request_count: u32,
    fetch_count: u32,
    total_think_time: Duration,
}

impl LoadMeter {
    fn new(started_at: Instant) -> Self {
        Self { started_at, request_count: 0, fetch_count: 0, total_think_time: Duration::ZERO }
    }

    fn record_request(&mut self, think_time: Duration) {
        self.request_count = self.request_count.saturating_add(1);
        self.total_think_time += think_time.min(MAX_THINK_TIME);
    }

    fn record_fetch(&mut self) {
        self.fetch_count = self.fetch_count.saturating_add(1);
    }

    fn take_load(&mut self, now: Instant) -> Load {
        let Self { started_at, request_count, fetch_count, total_think_time } =
            std::mem::replace(self, Self::new(now));
        Load {
            // Without a new request, all work is for clients that wait.
            think_time: total_think_time / request_count.max(1),
            arrival_interval: (now - started_at) / request_count.saturating_add(fetch_count).max(1),
        }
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
}
