//! Clients that load a database service and verify its answers.
//!
//! The workloads use only the PostgreSQL protocol and ordinary SQL, so other systems can run the
//! same tests.

mod arguments;
mod commands;
mod counters;
pub mod cpu;
pub mod faults;
pub mod history;
mod kernel_cache;
pub mod postgres;
mod progress;
mod proxies;
mod runtime;
pub mod sale;
mod storm;
mod table;

pub use commands::bench::{BenchArgs, run_bench};
pub use commands::demo::{DemoArgs, run_demo};
pub use commands::evict::{EvictArgs, run_evict};
pub use commands::verify::{VerifyArgs, run_verify};
pub use runtime::run_local;
pub use table::Incidents;
