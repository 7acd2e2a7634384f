//! Latency histograms and counters that threads collect and merge.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Serialize, Serializer};

use super::schedule::Operation;
use crate::table::Incidents;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// A value for each kind of request.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PerKind<T> {
    pub pipelined: T,
    pub interactive: T,
    pub lookup: T,
}

impl<T> PerKind<T> {
    pub fn get_values(&self) -> [&T; 3] {
        [&self.pipelined, &self.interactive, &self.lookup]
    }
}

impl PerKind<LatencySummary> {
    pub fn get_payment_count(&self) -> u64 {
        self.pipelined.count + self.interactive.count
    }

    pub fn get_max_payment_ms(&self) -> f64 {
        self.pipelined.max_ms.max(self.interactive.max_ms)
    }
}

/// Latencies in microseconds, with a relative error below 1%.
#[derive(Clone, Debug)]
pub struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl Serialize for Latencies {
    /// Writes `[microseconds, count]` for each bucket that is not empty, in ascending order.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets = self.0.iter_recorded();
        serializer.collect_seq(
            buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())),
        )
    }
}

impl Latencies {
    fn summarize(&self) -> LatencySummary {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1e3);
        LatencySummary { count: self.0.len(), p50_ms, p99_ms, p999_ms, max_ms }
    }
}

impl PerKind<Latencies> {
    pub fn record(&mut self, operation: Operation, latency: Duration) {
        let latencies = match operation {
            Operation::PipelinedPayment => &mut self.pipelined,
            Operation::InteractivePayment => &mut self.interactive,
            _ => &mut self.lookup,
        };
        latencies.0 += latency.as_micros() as u64;
    }

    fn merge(&mut self, other: &Self) {
        self.pipelined.0 += &other.pipelined.0;
        self.interactive.0 += &other.interactive.0;
        self.lookup.0 += &other.lookup.0;
    }

    pub fn summarize(&self) -> PerKind<LatencySummary> {
        let [pipelined, interactive, lookup] = self.get_values().map(Latencies::summarize);
        PerKind { pipelined, interactive, lookup }
    }
}

/// The requests of one period. Failed requests are in the histograms too.
#[derive(Clone, Default)]
pub struct Statistics {
    /// All clients except those of `dark_gateway_latencies`.
    pub latencies: PerKind<Latencies>,
    /// Clients that started on a gateway of the zone that goes dark.
    pub dark_gateway_latencies: PerKind<Latencies>,
    /// The attempts that succeeded, each from its own start.
    pub accepted_latencies: PerKind<Latencies>,
    /// Attempts that ended with a transient error, by SQLSTATE or cause.
    pub retries: BTreeMap<String, u64>,
    /// Requests that were given up.
    pub failures: Incidents,
    pub wrong_answers: Incidents,
}

impl Statistics {
    pub fn merge(&mut self, other: &Self) {
        self.latencies.merge(&other.latencies);
        self.dark_gateway_latencies.merge(&other.dark_gateway_latencies);
        self.accepted_latencies.merge(&other.accepted_latencies);
        for (label, count) in &other.retries {
            *self.retries.entry(label.clone()).or_default() += count;
        }
        self.failures.merge(&other.failures);
        self.wrong_answers.merge(&other.wrong_answers);
    }
}
