//! When to send the next quorum round.
//!
//! A round costs the cell a dozen packets and six `fdatasync` calls, whatever it carries, so rounds
//! are spaced by the batch period that the load allows. See `docs/scheduling.md`.

use std::cell::Cell;
use std::time::Duration;

use celldb_event_loop::{Load, MAX_BATCH_PERIOD, Schedule};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RoundKind {
    Regular,
    Expedited,
}

#[derive(Default)]
pub(crate) struct RoundPacer {
    period: Cell<Option<Duration>>,
    is_round_deferred: Cell<bool>,
    is_round_expedited: Cell<bool>,
}

impl RoundPacer {
    pub fn set_load(&self, load: Load) {
        self.period.set(load.choose_batch_period());
    }

    /// Returns whether rounds wait for their period.
    pub fn is_batching(&self) -> bool {
        self.period.get().is_some()
    }

    /// Returns whether the schedule will wake the driver for a round.
    pub fn is_round_deferred(&self) -> bool {
        self.is_round_deferred.get()
    }

    /// Makes the next round leave at once, in addition to that of its period.
    pub fn expedite_round(&self) {
        self.is_round_expedited.set(true);
    }

    /// Returns `None` unless a round `is_needed` and may leave now.
    pub fn try_start_round(
        &self,
        is_needed: bool,
        is_saturated: impl FnOnce() -> bool,
        schedule: &mut Schedule,
    ) -> Option<RoundKind> {
        let kind = match (is_needed, self.is_round_expedited.take()) {
            (false, _) => None,
            (true, true) => Some(RoundKind::Expedited),
            (true, false) => {
                // An early round would take time from a saturated node's backlog, and shorten nothing.
                let period =
                    self.period.get().or_else(|| is_saturated().then_some(MAX_BATCH_PERIOD));
                schedule.try_start_batch(period).then_some(RoundKind::Regular)
            }
        };
        self.is_round_deferred.set(is_needed && kind.is_none());
        kind
    }
}
