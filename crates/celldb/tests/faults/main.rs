//! Fault tests with real processes. Control is stopped in all of them.
//!
//! The only time limit that they assert is the promised 30 s for recovery.

mod capacity;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod durability;
mod fencing;
mod harness;
mod histories;
