//! When to send the next quorum round.
//!
//! A round costs the cell a dozen packets and six `fdatasync` calls, whatever it carries. While
//! many databases are active, rounds are spaced out so that each carries more. Clients of a few
//! databases get a round at once, since they send nothing more until it is confirmed.
//! See `journal/batching.md`.

use std::cell::Cell;

use celldb_event_loop::{ConcurrencyMeter, set_coalescing};
use celldb_protocol::DatabaseId;

/// Rounds are spaced out from this many databases per measurement interval.
const MIN_ACTIVE_DATABASE_COUNT: usize = 24;
/// A round leaves early once a request is waiting for every this many active databases.
const ACTIVE_DATABASES_PER_WAITER: usize = 2;

#[derive(Default)]
pub(crate) struct RoundPacer {
    meter: ConcurrencyMeter,
    active_database_count: Cell<usize>,
    /// Requests that have arrived at the output gate since the last round.
    waiter_count: Cell<usize>,
}

impl RoundPacer {
    pub fn record_request(&self, database: DatabaseId) {
        self.meter.record_activity(database.0);
    }

    /// Counts a waiter. Returns whether the time of the next round has changed.
    pub fn record_waiter(&self) -> bool {
        self.waiter_count.update(|count| count + 1);
        self.waiter_count.get() == 1 || !self.is_batching()
    }

    /// Ends a measurement interval.
    pub fn update_concurrency(&self) {
        self.active_database_count.set(self.meter.take_count());
        set_coalescing(self.active_database_count.get() >= MIN_ACTIVE_DATABASE_COUNT);
    }

    pub fn clear_waiters(&self) {
        self.waiter_count.set(0);
    }

    /// Returns whether the next round should wait for its period.
    pub fn is_batching(&self) -> bool {
        let active_database_count = self.active_database_count.get();
        active_database_count >= MIN_ACTIVE_DATABASE_COUNT
            && self.waiter_count.get() * ACTIVE_DATABASES_PER_WAITER < active_database_count
    }
}
