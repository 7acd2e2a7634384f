//! Merges the threads' results into the timeline and the load report.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::LoadReport;
use super::statistics::{Latencies, LatencySummary, PerKind, Statistics};
use super::worker::Plan;
use crate::counters::Counters;
use crate::cpu::{CpuMeter, ServerProcess, get_own_cpu_time};

const FINISHED: usize = usize::MAX;

/// The caller's view of a running load.
pub trait Observer {
    /// Returns the processes whose CPU time is measured. They may change during the run.
    fn list_servers(&self) -> Vec<ServerProcess> {
        Vec::new()
    }

    /// Returns cumulative counts, which are reported per request.
    fn read_counters(&self) -> Counters {
        Counters::new()
    }

    fn handle_interval(&mut self, interval: &TimelineInterval) {
        eprintln!("{interval}");
    }
}

/// The requests that *completed* in one interval.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineInterval {
    pub start_seconds: f64,
    pub end_seconds: f64,
    pub latency: PerKind<LatencySummary>,
    pub dark_gateway_latency: PerKind<LatencySummary>,
    /// Of the attempts that succeeded, without the waits in the client and the earlier attempts.
    pub accepted_latency: PerKind<LatencySummary>,
    /// Requests that were queued or in flight at the end of the interval.
    pub pending_count: u64,
    pub retry_count: u64,
    pub failure_count: u64,
    pub wrong_answer_count: u64,
    pub server_cpu_seconds: BTreeMap<String, f64>,
    pub client_cpu_seconds: f64,
    /// The increase of each of the observer's counters.
    pub counts: Counters,
    #[serde(flatten)]
    histograms: Option<Histograms>,
}

/// The distributions behind an interval's percentiles. Unlike those, they can be merged.
#[derive(Clone, Debug, Serialize)]
struct Histograms {
    histogram: PerKind<Latencies>,
    dark_gateway_histogram: PerKind<Latencies>,
}

impl TimelineInterval {
    const HEADER: &str = "  time  payments/s  look-ups/s   p99 ms: pipelined  interactive   look-up   \
                          pending   retries    errors";

    pub fn get_payment_count(&self) -> u64 {
        self.latency.get_payment_count() + self.dark_gateway_latency.get_payment_count()
    }

    pub fn get_lookup_count(&self) -> u64 {
        self.latency.lookup.count + self.dark_gateway_latency.lookup.count
    }
}

impl fmt::Display for TimelineInterval {
    /// Writes one line, below a header if this is the first interval.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.start_seconds == 0.0 {
            writeln!(formatter, "{}", Self::HEADER)?;
        }
        let length = self.end_seconds - self.start_seconds;
        write!(
            formatter,
            "{:6.1} {:11.0} {:11.0} {:19.1} {:12.1} {:9.1} {:9} {:9} {:9}",
            self.end_seconds,
            self.get_payment_count() as f64 / length,
            self.get_lookup_count() as f64 / length,
            self.latency.pipelined.p99_ms,
            self.latency.interactive.p99_ms,
            self.latency.lookup.p99_ms,
            self.pending_count,
            self.retry_count,
            self.failure_count + self.wrong_answer_count,
        )
    }
}

/// An interval that some threads have not reported yet.
#[derive(Default)]
struct OpenInterval {
    statistics: Statistics,
    pending_count: u64,
}

pub struct Timeline<'a, O> {
    plan: &'a Plan,
    observer: &'a mut O,
    proxies: Vec<ServerProcess>,
    cpu_meter: CpuMeter,
    client_cpu_time: Duration,
    counters: Counters,
    intervals: Vec<TimelineInterval>,
    /// The intervals that follow `intervals`.
    open_intervals: VecDeque<OpenInterval>,
    /// The number of intervals that each thread has reported, or `FINISHED`.
    reported_counts: Vec<usize>,
    total: Statistics,
    last_payment_offsets: BTreeMap<usize, Option<Duration>>,
}

impl<'a, O: Observer> Timeline<'a, O> {
    pub fn new(plan: &'a Plan, observer: &'a mut O, proxies: Vec<ServerProcess>) -> Self {
        let mut cpu_meter = CpuMeter::default();
        cpu_meter.take_sample(&[observer.list_servers(), proxies.clone()].concat());
        Self {
            plan,
            counters: observer.read_counters(),
            observer,
            proxies,
            cpu_meter,
            client_cpu_time: get_own_cpu_time(),
            intervals: Vec::new(),
            open_intervals: VecDeque::new(),
            reported_counts: vec![0; plan.worker_count],
            total: Statistics::default(),
            last_payment_offsets: BTreeMap::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.reported_counts.iter().all(|count| *count == FINISHED)
    }

    /// Adds the next interval of the thread `worker_index`.
    pub fn add_interval(
        &mut self,
        worker_index: usize,
        statistics: &Statistics,
        pending_count: u64,
    ) {
        let position = self.reported_counts[worker_index] - self.intervals.len();
        self.reported_counts[worker_index] += 1;
        if position == self.open_intervals.len() {
            self.open_intervals.push_back(OpenInterval::default());
        }
        self.open_intervals[position].statistics.merge(statistics);
        self.open_intervals[position].pending_count += pending_count;
        self.close_intervals();
    }

    pub fn finish_worker(
        &mut self,
        worker_index: usize,
        statistics: &Statistics,
        last_payment_offsets: Vec<(usize, Option<Duration>)>,
    ) {
        self.reported_counts[worker_index] = FINISHED;
        self.total.merge(statistics);
        for (tenant_index, offset) in last_payment_offsets {
            let last_offset = self.last_payment_offsets.entry(tenant_index).or_default();
            *last_offset = offset.max(*last_offset);
        }
        self.close_intervals();
    }

    pub fn into_report(self) -> LoadReport {
        let last_payment_offsets = self.last_payment_offsets.into_values().collect();
        LoadReport::new(self.plan, self.total, self.intervals, last_payment_offsets)
    }

    /// Summarizes the intervals that every thread has reported.
    fn close_intervals(&mut self) {
        while self.reported_counts.iter().all(|count| *count > self.intervals.len())
            && let Some(OpenInterval { statistics, pending_count }) =
                self.open_intervals.pop_front()
        {
            let servers = [self.observer.list_servers(), self.proxies.clone()].concat();
            let server_times = self.cpu_meter.take_sample(&servers);
            let previous_client_time =
                std::mem::replace(&mut self.client_cpu_time, get_own_cpu_time());
            let previous_counters =
                std::mem::replace(&mut self.counters, self.observer.read_counters());
            let get_increase = |(name, count): (&&'static str, &u64)| {
                (*name, count.saturating_sub(*previous_counters.get(name).unwrap_or(count)))
            };
            let start = self.plan.options.interval * self.intervals.len() as u32;
            let interval = TimelineInterval {
                start_seconds: start.as_secs_f64(),
                end_seconds: (start + self.plan.options.interval).as_secs_f64(),
                latency: statistics.latencies.summarize(),
                dark_gateway_latency: statistics.dark_gateway_latencies.summarize(),
                accepted_latency: statistics.accepted_latencies.summarize(),
                pending_count,
                retry_count: statistics.retries.values().sum(),
                failure_count: statistics.failures.count,
                wrong_answer_count: statistics.wrong_answers.count,
                server_cpu_seconds: server_times
                    .into_iter()
                    .map(|(label, time)| (label, time.as_secs_f64()))
                    .collect(),
                client_cpu_seconds: (self.client_cpu_time - previous_client_time).as_secs_f64(),
                counts: self.counters.iter().map(get_increase).collect(),
                histograms: self.plan.options.keeps_histograms.then_some(Histograms {
                    histogram: statistics.latencies,
                    dark_gateway_histogram: statistics.dark_gateway_latencies,
                }),
            };
            self.observer.handle_interval(&interval);
            self.intervals.push(interval);
        }
    }
}
