//! Clients that load a database service and verify its answers.
//!
//! The workloads use only the PostgreSQL protocol and ordinary SQL, so other systems can run the
//! same tests.

mod commands;
pub mod cpu;
pub mod postgres;
mod progress;
pub mod sale;
mod timer;

pub use commands::bench::{BenchArgs, run_bench};
pub use commands::run_local;
