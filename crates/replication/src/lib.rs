//! The replication protocol, as state machines without I/O, threads or clocks.
//!
//! A caller feeds a state machine with messages and with one `tick` per [`TICK_INTERVAL`], and
//! sends the messages that it leaves in an [`Outbox`]. Messages may be lost, delayed, duplicated
//! or reordered. `docs/protocol.md` states the rules and why they are safe.
//!
//! - [`Writer`]: one epoch on one log, from takeover to fencing.
//! - [`Owner`]: the writers of one node, with the decision to take groups over and page fetches.
//! - [`Replica`]: one node's copy of one log, with its recovery after a restart.
//! - [`LogServer`]: the replicas of one log node, with backfill, the cell map and repair.

mod backoff;
mod clock_witness;
mod lateness;
mod log_server;
mod outbox;
mod owner;
mod quorum;
mod replica;
mod replica_clocks;
mod time;
mod writer;

pub use clock_witness::{CLOCK_REPORT_PERIOD, witness_disk_clock};
pub use log_server::{
    FlushProof, FreeSpace, LogRead, LogReadResult, LogServer, LogServerError, LogServerOptions,
    LogServerOutput,
};
pub use outbox::{Message, Outbox};
pub use owner::{Owner, OwnerEvent};
pub use replica::{Replica, ReplicaContext, ReplicaLog, ReplicaMetadata};
pub use replica_clocks::ReplicaClocks;
pub use time::{HEARTBEAT_TICKS, TICK_INTERVAL, Tick, count_ticks};
pub use writer::{Capacity, PageSource, Writer};
