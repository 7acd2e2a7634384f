//! The clocks of the machine.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Returns the time since boot. Unlike `Instant`, it includes the time for which the machine was
/// suspended, during which a read lease runs out on the replicas and wall clocks advance.
pub fn read_uptime() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("CLOCK_BOOTTIME is not negative")
}

pub fn read_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
