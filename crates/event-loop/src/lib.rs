//! Single-threaded event loops, and when they wake up.

mod block_cache;
mod clocks;
mod idle_time;
mod load_meter;
mod policy;
mod schedule;
mod threads;
mod timer;
mod waiting;

pub use block_cache::{BlockCache, enable_block_cache};
pub use clocks::{read_unix_time, read_uptime};
pub use idle_time::get_idle_time;
pub use load_meter::{ThinkTimer, adapt_to_load, record_fetch, record_request};
pub use policy::{Load, MAX_BATCH_PERIOD};
pub use schedule::{Phase, Schedule, compute_delay};
pub use threads::{build_runtime, run_on_event_loop, spawn_event_loop};
pub use timer::PreciseTimer;
pub use waiting::stop_spinning;
