//! Tests on a simulated cell: the real multiplexer, session server and engine, on virtual time,
//! with a simulated network and log.

mod cell;
mod client;
mod copy;
mod failover;
mod faults;
mod log;
mod network;
mod protocol;
mod settings;
mod transactions;
