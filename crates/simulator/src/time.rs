//! Simulated time.

use celldb_replication::{TICK_INTERVAL, Tick};

/// A time or a duration. A message takes at least one step.
pub type Step = u64;

pub const STEPS_PER_TICK: Step = 2;
pub const SECOND: Step = STEPS_PER_TICK * (1000 / TICK_INTERVAL.as_millis() as Tick);
