//! Deterministic simulation and model checking of replication and storage.
//!
//! - [`Cell`] runs the real log servers, page services and owners on a simulated network, disks and
//!   clocks, and checks every safety property after every step.
//! - [`run_seed`] derives a cell, a workload and faults from one number, and also checks liveness.
//! - [`run_seed_with_partial_failures`] checks that clients keep committing while faults last.
//! - [`run_seed_with_outages`] draws cold starts with late nodes, and failures during page copies.
//! - [`model`] explores every interleaving of a few writers and replicas.
//!
//! `docs/simulation.md` lists the faults and the properties.

mod availability;
mod cell;
mod checker;
mod client;
mod compute_node;
mod database;
mod external;
mod fault;
mod gateway;
mod liveness;
mod log_node;
mod map_client;
pub mod model;
mod network;
mod outages;
mod partial_failure;
mod recovery_check;
mod run;
mod schedule;
mod session_server;
mod time;
mod violation;

pub use availability::COMMIT_TIMEOUT;
pub use cell::{Cell, CellOptions};
pub use checker::{Statistics, Ticket};
pub use database::{Access, Outcome};
pub use fault::{Crash, Fault};
pub use network::{Envelope, Impairment, NetworkConditions};
pub use outages::{run_seed_with_outages, run_seed_with_rollbacks};
pub use partial_failure::run_seed_with_partial_failures;
pub use run::{RandomRun, run_seed, run_seed_with_leases};
pub use time::{SECOND, Step};
pub use violation::Violation;
