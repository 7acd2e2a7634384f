//! The clock of read leases.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns the time since boot. Unlike `Instant`, it includes the time for which the machine was
/// suspended, during which a read lease runs out on the replicas.
pub(crate) fn read_lease_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
}
