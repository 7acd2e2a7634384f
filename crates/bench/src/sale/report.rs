//! The results of a sale, as a table or as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::statistics::{LatencySummary, PerKind, Statistics};
use super::worker::Plan;
use super::{SaleOptions, TimelineInterval};
use crate::counters::write_counters;
use crate::storm::StormReport;
use crate::table::{Incidents, write_counts, write_field};

/// Longer than the default response timeout, after which the dark gateway's clients arrive with
/// their backlog and may break the objective again.
const RECOVERY_HOLD_TIME: Duration = Duration::from_secs(4);

#[derive(Debug, Serialize)]
pub struct LoadReport {
    pub options: SaleOptions,
    pub database_count: usize,
    /// The rate of all shards together.
    pub offered_rate: f64,
    /// Requests that succeeded per second of the measured period.
    pub achieved_rate: f64,
    /// From the scheduled time through all retries, without the clients of dark gateways.
    pub latency: PerKind<LatencySummary>,
    pub dark_gateway_latency: PerKind<LatencySummary>,
    pub meets_latency_objective: bool,
    /// Server CPU time per request, by process label.
    pub server_cpu_us: BTreeMap<String, f64>,
    pub client_cpu_us: f64,
    pub counts_per_request: BTreeMap<&'static str, f64>,
    pub retries: BTreeMap<String, u64>,
    pub failures: Incidents,
    pub wrong_answers: Incidents,
    pub timeline: Vec<TimelineInterval>,
    #[serde(skip)]
    last_payment_offsets: Vec<Option<Duration>>,
}

impl LoadReport {
    pub(super) fn new(
        plan: &Plan,
        total: Statistics,
        timeline: Vec<TimelineInterval>,
        last_payment_offsets: Vec<Option<Duration>>,
    ) -> Self {
        let options = plan.options.clone();
        let period = options.warm_up.as_secs_f64()..options.get_load_duration().as_secs_f64();
        let measured = timeline.iter().filter(|interval| period.contains(&interval.start_seconds));
        let (mut request_count, mut seconds, mut client_cpu_seconds) = (0, 0.0, 0.0);
        let mut server_cpu_us = BTreeMap::<String, f64>::new();
        let mut counts_per_request = BTreeMap::<_, f64>::new();
        for interval in measured {
            for (name, count) in &interval.counts {
                *counts_per_request.entry(*name).or_default() += *count as f64;
            }
            request_count += interval.get_payment_count() + interval.get_lookup_count();
            request_count -= interval.failure_count + interval.wrong_answer_count;
            seconds += interval.end_seconds.min(period.end) - interval.start_seconds;
            client_cpu_seconds += interval.client_cpu_seconds;
            for (label, cpu_seconds) in &interval.server_cpu_seconds {
                *server_cpu_us.entry(label.clone()).or_default() += cpu_seconds;
            }
        }
        let us_per_request = 1e6 / request_count.max(1) as f64;
        server_cpu_us.values_mut().for_each(|value| *value *= us_per_request);
        counts_per_request.values_mut().for_each(|count| *count /= request_count.max(1) as f64);
        let latency = total.latencies.summarize();
        Self {
            database_count: plan.urls.len(),
            offered_rate: options.get_rate(plan.shard.total_databases),
            achieved_rate: if seconds > 0.0 { request_count as f64 / seconds } else { 0.0 },
            meets_latency_objective: is_within_objective(&latency, &options)
                && total.failures.count == 0,
            latency,
            dark_gateway_latency: total.dark_gateway_latencies.summarize(),
            server_cpu_us,
            client_cpu_us: client_cpu_seconds * us_per_request,
            counts_per_request,
            retries: total.retries,
            failures: total.failures,
            wrong_answers: total.wrong_answers,
            options,
            timeline,
            last_payment_offsets,
        }
    }

    /// Returns the number of databases that completed a payment scheduled at or after `offset`.
    pub fn count_writable_databases(&self, offset: Duration) -> usize {
        self.last_payment_offsets.iter().filter(|last| **last >= Some(offset)).count()
    }

    /// Returns the seconds from a fault at `offset` until the latency objective holds in every
    /// interval for [`RECOVERY_HOLD_TIME`], counting only intervals after the stall.
    pub fn find_recovery_seconds(&self, offset: Duration) -> Option<f64> {
        let seconds = offset.as_secs_f64();
        let stall_end = seconds + self.latency.get_max_payment_ms() / 1e3;
        let is_recovered = |interval: &TimelineInterval| {
            interval.end_seconds > stall_end
                && interval.latency.get_payment_count() > 0
                && is_within_objective(&interval.latency, &self.options)
        };
        let window_size =
            RECOVERY_HOLD_TIME.div_duration_f64(self.options.interval).ceil() as usize;
        let window =
            self.timeline.windows(window_size).find(|window| window.iter().all(is_recovered))?;
        Some((window[0].start_seconds - seconds).max(0.0))
    }
}

fn is_within_objective(latency: &PerKind<LatencySummary>, options: &SaleOptions) -> bool {
    latency.pipelined.p99_ms.max(latency.lookup.p99_ms) <= options.get_latency_objective_ms()
}

#[derive(Debug, Default, Serialize)]
pub struct AuditReport {
    pub row_count: u64,
    /// Databases whose rows differ from what the clients were told.
    pub violations: Incidents,
    /// Databases that could not be read.
    pub failures: Incidents,
}

#[derive(Debug, Serialize)]
pub struct SaleReport {
    /// Whether every request succeeded, every answer was right, and the audit found no difference.
    pub passed: bool,
    #[serde(flatten)]
    pub load: LoadReport,
    pub audit: AuditReport,
    pub storm: Option<StormReport>,
}

impl SaleReport {
    pub fn new(load: LoadReport, audit: AuditReport) -> Self {
        let mut report = Self { passed: false, load, audit, storm: None };
        report.passed = report.list_incidents().iter().all(|(_, incidents)| incidents.count == 0);
        report
    }

    pub(crate) fn add_storm(&mut self, storm: StormReport) {
        self.passed &= storm.has_passed();
        self.storm = Some(storm);
    }

    fn list_incidents(&self) -> [(&str, &Incidents); 4] {
        [
            ("failed requests", &self.load.failures),
            ("wrong answers", &self.load.wrong_answers),
            ("audit violations", &self.audit.violations),
            ("unreadable databases", &self.audit.failures),
        ]
    }
}

impl fmt::Display for SaleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let load = &self.load;
        write_latencies(formatter, "latency, ms", &load.latency)?;
        write_latencies(formatter, "dark gateway's clients", &load.dark_gateway_latency)?;
        write_field(formatter, "databases", load.database_count)?;
        let rates = format!("{:.0} of {:.0} offered", load.achieved_rate, load.offered_rate);
        write_field(formatter, "requests per second", rates)?;

        if !load.server_cpu_us.is_empty() {
            let parts: Vec<_> = load
                .server_cpu_us
                .iter()
                .map(|(label, time)| format!("{label}: {time:.1}"))
                .collect();
            let total: f64 = load.server_cpu_us.values().sum();
            write_field(
                formatter,
                "server CPU per request",
                format!("{total:.1} µs ({})", parts.join(", ")),
            )?;
        }
        write_field(formatter, "client CPU per request", format!("{:.1} µs", load.client_cpu_us))?;
        write_counters(formatter, &load.counts_per_request)?;
        write_counts(formatter, "retries", &load.retries)?;
        self.storm.iter().try_for_each(|storm| write_field(formatter, "reconnect storm", storm))?;
        write_field(formatter, "audited rows", self.audit.row_count)?;
        self.list_incidents()
            .iter()
            .try_for_each(|(label, incidents)| write_field(formatter, label, incidents))
    }
}

fn write_latencies(
    formatter: &mut fmt::Formatter<'_>,
    title: &str,
    latency: &PerKind<LatencySummary>,
) -> fmt::Result {
    if latency.get_values().iter().all(|summary| summary.count == 0) {
        return Ok(());
    }
    writeln!(formatter, "{title:<24}  requests       p50       p99     p99.9       max")?;
    let labels = ["pipelined payment", "interactive payment", "look-up"];
    for (label, summary) in labels.into_iter().zip(latency.get_values()) {
        let LatencySummary { count, p50_ms, p99_ms, p999_ms, max_ms } = summary;
        writeln!(
            formatter,
            "  {label:<22}{count:10}{p50_ms:10.2}{p99_ms:10.2}{p999_ms:10.2}{max_ms:10.2}"
        )?;
    }
    writeln!(formatter)
}
