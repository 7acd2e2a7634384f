//! The verdict on a set of histories.

use std::collections::BTreeMap;
use std::fmt;

use celldb_checker::Outcome;
use serde::Serialize;

use super::DatabaseHistory;
use crate::table::{Incidents, write_counts, write_field};

#[derive(Debug, Default, Serialize)]
pub struct HistoryReport {
    pub committed_count: u64,
    pub aborted_count: u64,
    pub unknown_count: u64,
    /// Expected errors by SQLSTATE or cause.
    pub errors: BTreeMap<String, u64>,
    pub unexpected_errors: Incidents,
    pub anomalies: Incidents,
}

impl HistoryReport {
    pub fn check_histories(histories: &[DatabaseHistory]) -> Self {
        let mut report = Self::default();
        for history in histories {
            let list_outcomes = history.lists.iter().map(|transaction| transaction.outcome);
            for outcome in
                list_outcomes.chain(history.bank.iter().map(|transaction| transaction.outcome))
            {
                match outcome {
                    Outcome::Committed => report.committed_count += 1,
                    Outcome::Aborted => report.aborted_count += 1,
                    Outcome::Unknown => report.unknown_count += 1,
                }
            }
            for (label, count) in &history.errors {
                *report.errors.entry(label.clone()).or_default() += count;
            }
            report.unexpected_errors.merge(&history.unexpected_errors);
            for (workload, anomaly) in history.find_anomalies() {
                report.anomalies.record(format!("{}, {workload}: {anomaly}", history.database));
            }
        }
        report
    }

    pub fn has_passed(&self) -> bool {
        self.anomalies.count == 0 && self.unexpected_errors.count == 0
    }
}

impl fmt::Display for HistoryReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_field(formatter, "committed", self.committed_count)?;
        write_field(formatter, "aborted", self.aborted_count)?;
        write_field(formatter, "unknown outcome", self.unknown_count)?;
        write_counts(formatter, "expected errors", &self.errors)?;
        write_field(formatter, "unexpected errors", &self.unexpected_errors)?;
        write_field(formatter, "anomalies", &self.anomalies)
    }
}
