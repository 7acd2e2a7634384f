//! How long this node's group commits take.

use crate::time::{TICKS_PER_SECOND, Tick};

/// A finished group commit describes the disk for this long.
const SAMPLE_LIFETIME_TICKS: Tick = TICKS_PER_SECOND / 2;

#[derive(Debug, Default)]
pub(super) struct FlushTimer {
    started_at: Option<Tick>,
    finished_at: Tick,
    last_duration: Tick,
}

impl FlushTimer {
    pub fn start(&mut self, now: Tick) {
        self.started_at = Some(now);
    }

    pub fn stop(&mut self, now: Tick) {
        *self = Self { started_at: None, finished_at: now, last_duration: self.get_elapsed(now) };
    }

    pub fn is_running(&self) -> bool {
        self.started_at.is_some()
    }

    /// Returns the age of the running group commit, or 0.
    pub fn get_elapsed(&self, now: Tick) -> Tick {
        self.started_at.map_or(0, |started_at| now - started_at)
    }

    /// Returns the time that the next group commit is expected to take.
    pub fn estimate_duration(&self, now: Tick) -> Tick {
        let is_recent = now - self.finished_at <= SAMPLE_LIFETIME_TICKS;
        self.get_elapsed(now).max(if is_recent { self.last_duration } else { 0 })
    }
}
