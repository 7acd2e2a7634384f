//! Single-threaded event loops, and when they wake up.

mod coalescing;
mod idle_time;
mod schedule;
mod threads;
mod timer;

pub use coalescing::{ConcurrencyMeter, set_coalescing};
pub use idle_time::get_idle_time;
pub use schedule::{BATCH_PERIOD, Schedule, compute_delay};
pub use threads::{build_runtime, run_on_event_loop, spawn_event_loop};
pub use timer::PreciseTimer;
