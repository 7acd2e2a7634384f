//! Progress of a long phase, on standard error.

use std::time::{Duration, Instant};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    label: &'static str,
    completed_count: usize,
    total_count: usize,
    start: Instant,
    last_report: Instant,
}

impl Progress {
    pub fn new(label: &'static str, total_count: usize) -> Self {
        let start = Instant::now();
        Self { label, completed_count: 0, total_count, start, last_report: start }
    }

    pub fn is_complete(&self) -> bool {
        self.completed_count == self.total_count
    }

    /// Counts one completed database.
    pub fn advance(&mut self) {
        self.completed_count += 1;
        if self.is_complete() || self.last_report.elapsed() >= REPORT_INTERVAL {
            self.last_report = Instant::now();
            let Self { label, completed_count, total_count, start, .. } = self;
            let seconds = start.elapsed().as_secs_f64();
            eprintln!("{label}: {completed_count} of {total_count} databases, {seconds:.1} s");
        }
    }
}
