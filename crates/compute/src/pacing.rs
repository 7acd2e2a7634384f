//! When to send the next quorum round.
//!
//! A round costs the cell a dozen packets and six `fdatasync` calls, whatever it carries, so rounds
//! are spaced by the batch period that the load allows. See `docs/scheduling.md`.

use std::cell::Cell;
use std::time::Duration;

use celldb_event_loop::{Load, MAX_BATCH_PERIOD, Schedule};

#[derive(Default)]
pub(crate) struct RoundPacer {
    period: Cell<Option<Duration>>,
    is_round_deferred: Cell<bool>,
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

    /// Returns whether a round that `is_needed` may leave now, and otherwise defers it.
    pub fn try_start_round(
        &self,
        is_needed: bool,
        is_saturated: impl FnOnce() -> bool,
        schedule: &mut Schedule,
    ) -> bool {
        // An early round would take time from a saturated node's backlog, and shorten nothing.
        let get_period =
            || self.period.get().or_else(|| is_saturated().then_some(MAX_BATCH_PERIOD));
        let may_start = is_needed && schedule.try_start_batch(get_period());
        self.is_round_deferred.set(is_needed && !may_start);
        may_start
    }
}
