//! Fault tests with real processes. Control is stopped in all of them.
//!
//! The only time limits that they assert are promised ones, such as 30 s for recovery.

mod capacity;
mod commands;
#[path = "../common/mod.rs"]
mod common;
mod dark_zone;
mod durability;
mod fencing;
mod harness;
mod histories;
mod partial_failures;
mod unreachable_peers;
mod upgrades;
