//! Logical time.
//!
//! A caller skips the ticks that it misses. A node that was paused therefore does not conclude,
//! when it resumes, that all of its peers have timed out.

use std::time::Duration;

use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;

/// A number of ticks, or the time since a state machine was created.
pub type Tick = u64;

pub const TICK_INTERVAL: Duration = Duration::from_millis(10);
pub(crate) const TICKS_PER_SECOND: Tick = count_ticks(Duration::from_secs(1));
pub const HEARTBEAT_TICKS: Tick = count_ticks(HEARTBEAT_INTERVAL);
/// Interval at which an unanswered request is sent again.
pub(crate) const RETRY_TICKS: Tick = TICKS_PER_SECOND / 10;

pub const fn count_ticks(duration: Duration) -> Tick {
    duration.as_millis().div_ceil(TICK_INTERVAL.as_millis()) as Tick
}
