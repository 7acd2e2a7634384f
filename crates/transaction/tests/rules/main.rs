//! Checks the isolation rules by running the real transactions in all interleavings.

mod appends;
mod client;
mod compound_workloads;
mod explorer;
mod visibility;
mod workloads;
