//! Predicts how long a session's transactions take, so that a handoff can be planned around them.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::Instant;

/// Work is what a handoff would abort: a running request, or a transaction that has statements.
#[derive(Default)]
pub struct WorkTimer {
    start_time: Cell<Option<Instant>>,
    end_time: Cell<Option<Instant>>,
    /// The longest recent duration. It decays by half of the time that passes, so a pooled
    /// connection that once ran a report soon counts as fast again.
    expected_duration: Cell<Duration>,
}

impl WorkTimer {
    pub fn is_open(&self) -> bool {
        self.start_time.get().is_some()
    }

    pub fn get_expected_duration(&self) -> Duration {
        self.expected_duration.get()
    }

    /// Returns when the open work should end, which is in the past if it is overdue.
    pub fn predict_end_time(&self) -> Option<Instant> {
        Some(self.start_time.get()? + self.get_expected_duration())
    }

    pub fn begin_work(&self) {
        self.start_time.update(|time| time.or_else(|| Some(Instant::now())));
    }

    pub fn end_work(&self) {
        let (Some(start_time), now) = (self.start_time.take(), Instant::now()) else { return };
        let decay = (now - self.end_time.replace(Some(now)).unwrap_or(now)) / 2;
        self.expected_duration
            .update(|duration| duration.saturating_sub(decay).max(now - start_time));
    }
}
