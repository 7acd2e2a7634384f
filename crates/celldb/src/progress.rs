//! Progress lines for long commands.

use std::fmt::Display;
use std::time::{Duration, Instant};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

/// Prints at most one line per second on standard error, so that a quick command prints none.
pub struct ProgressReporter {
    last_time: Instant,
}

impl ProgressReporter {
    pub fn new() -> Self {
        Self { last_time: Instant::now() }
    }

    pub fn report(&mut self, line: impl Display) {
        if self.last_time.elapsed() >= PROGRESS_INTERVAL {
            self.last_time = Instant::now();
            eprintln!("{line}");
        }
    }
}
