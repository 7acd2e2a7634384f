//! Tests on a simulated cell: the real multiplexer, session server and engine, on virtual time,
//! with a simulated network. The log is a model, except in the tests that use `replicated_log`.

mod bare_syncs;
mod cell;
mod client;
mod concurrency;
mod copy;
mod counters;
mod database_settings;
mod deallocations;
mod effects;
mod explain;
mod failover;
mod faults;
mod handoffs;
mod interleavings;
mod load_limits;
mod local_time_guards;
mod lock_releases;
mod log;
mod migrations;
mod network;
mod outcomes;
mod pool_resets;
mod portals;
mod prefetch;
mod protocol;
mod proxy;
mod reader;
mod refusals;
mod replays;
mod replicated_log;
mod resumptions;
mod retries;
mod session_state;
mod settings;
mod transactions;
