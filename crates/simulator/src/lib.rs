//! Deterministic simulation and model checking of replication and storage.
//!
//! - [`Cell`] runs the real log servers, page services and owners on a simulated network, disks and
//!   clocks, and checks every safety property after every step.
//! - [`run_seed`] derives a cell, a workload and faults from one number, and also checks liveness.
//! - [`model`] explores every interleaving of a few writers and replicas.
//!
//! `docs/simulation.md` lists the faults and the properties.

mod cell;
mod checker;
mod compute_node;
mod database;
mod external;
mod fault;
mod liveness;
mod log_node;
mod map_client;
pub mod model;
mod network;
mod run;
mod schedule;
mod time;
mod violation;

pub use cell::{Cell, CellOptions};
pub use checker::{Statistics, Ticket};
pub use database::{Access, Outcome};
pub use fault::{Crash, Fault};
pub use network::{Envelope, NetworkConditions};
pub use run::{RandomRun, run_seed, run_seed_with_leases};
pub use time::{SECOND, Step};
pub use violation::Violation;
