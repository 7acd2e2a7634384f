//! Fault injection into a cell of real processes on this machine.

mod cell;
mod delay;
mod disk;
mod kind;
mod network;
mod scenario;
mod thread;
mod upgrade;

pub use cell::{CellFeatures, CellOptions, LocalCell, NodeVersions};
pub use kind::FaultKind;
pub use kind::list_hosts;
pub use network::PacketFilter;
pub use scenario::{FaultResult, count_new_epochs, run_fault};
pub use thread::StoppedThread;

/// Every database must accept writes within this time of a fault.
pub const PROMISED_RECOVERY_TIME: std::time::Duration = std::time::Duration::from_secs(30);
