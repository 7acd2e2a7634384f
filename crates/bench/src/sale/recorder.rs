//! Collection of one thread's results.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use super::schedule::{Operation, Request};
use super::statistics::Statistics;
use super::tenant::Tenant;
use crate::postgres::QueryError;

pub struct Recorder {
    start: Cell<Instant>,
    warm_up: Duration,
    pending_count: Cell<u64>,
    /// The requests that completed in the current timeline interval.
    pub interval: RefCell<Statistics>,
    /// The latencies of the requests scheduled after the warm-up, and all errors.
    pub total: RefCell<Statistics>,
}

impl Recorder {
    pub fn new(warm_up: Duration) -> Self {
        Self {
            start: Cell::new(Instant::now()),
            warm_up,
            pending_count: Cell::new(0),
            interval: RefCell::default(),
            total: RefCell::default(),
        }
    }

    /// Returns the time to which request offsets are relative.
    pub fn get_start(&self) -> Instant {
        self.start.get()
    }

    pub fn set_start(&self, start: Instant) {
        self.start.set(start);
    }

    /// Returns the number of requests that are queued or in flight.
    pub fn get_pending_count(&self) -> u64 {
        self.pending_count.get()
    }

    pub fn start_request(&self) {
        self.pending_count.update(|count| count + 1);
    }

    /// Counts the error of one attempt.
    pub fn count_error(&self, error: &QueryError) {
        if error.is_transient() {
            for statistics in [&self.interval, &self.total] {
                *statistics.borrow_mut().retries.entry(error.get_label().into()).or_default() += 1;
            }
        }
    }

    pub fn record_accepted_attempt(&self, operation: Operation, latency: Duration) {
        self.interval.borrow_mut().accepted_latencies.record(operation, latency);
    }

    pub fn finish_request(
        &self,
        tenant: &Tenant,
        uses_dark_gateway: bool,
        request: Request,
        result: Result<(), QueryError>,
    ) {
        self.pending_count.update(|count| count - 1);
        let latency = (self.get_start() + request.offset).elapsed();
        let is_measured = request.offset >= self.warm_up;
        for (statistics, includes_latency) in [(&self.interval, true), (&self.total, is_measured)] {
            let statistics = &mut *statistics.borrow_mut();
            if includes_latency {
                let latencies = match uses_dark_gateway {
                    true => &mut statistics.dark_gateway_latencies,
                    false => &mut statistics.latencies,
                };
                latencies.record(request.operation, latency);
            }
            if let Err(error) = &result {
                let incidents = match error {
                    QueryError::WrongAnswer(_) => &mut statistics.wrong_answers,
                    _ => &mut statistics.failures,
                };
                let Request { operation, offset, .. } = request;
                incidents
                    .record(format!("{}: {operation:?} at {offset:.3?}: {error}", tenant.name));
            }
        }
    }
}
