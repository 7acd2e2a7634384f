//! PostgreSQL sessions on a compute node.
//!
//! [`SessionServer`] receives requests from gateways and admits them fairly. Each request runs on a
//! coroutine, in blocking style, against the engine. Its output leaves only through the output gate
//! (I2), and each commit stores a receipt from which another owner can finish the request (I4).

mod activity;
mod allocation;
mod attachment;
mod binary_rows;
mod context;
mod copy;
mod detached;
mod enum_values;
#[cfg(debug_assertions)]
pub mod fault_injection;
mod gate;
mod link;
mod notifications;
mod output;
mod parameters;
mod quotas;
mod reader;
mod receipt;
mod replication_command;
mod rows;
mod running;
mod server;
mod session;
mod settings;
mod setval;
mod signal_guard;
mod spool;
mod wait_clock;

pub use allocation::{CountingAllocator, take_largest_allocation};
pub use link::MessageSender;
pub use reader::Reader;
pub use running::{RunningRequest, find_running_request};
pub use server::{
    DatabaseDirectory, EventSource, HoldScope, Migration, RequestHold, SessionServer,
    is_panic_confined,
};
