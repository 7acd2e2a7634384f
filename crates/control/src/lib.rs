//! The control process, and the administrative clients of a region.
//!
//! Control creates, lists, moves and deletes databases. It has no state of its own: the cell maps are the
//! only record. It dials the cells, and no serving node dials it. [`get_status`] and the
//! maintenance functions talk to the cells directly, so they work while control is down.

mod acceptance;
mod api;
mod capacity;
mod cell;
mod certificates;
mod client;
mod credentials;
mod databases;
mod drain;
mod duplicates;
mod error;
mod membership;
mod monitor;
mod move_cleanup;
mod move_client;
mod quarantine;
mod recoverability;
mod server;
mod staging;
pub mod status;
mod upgrade;

pub use acceptance::{Acceptance, accept_state};
pub use api::{DatabaseListing, DatabaseLocation, MAX_NAMES_PER_REQUEST, Operation};
pub use capacity::{compute_database_limit, get_node_resources};
pub use certificates::{create_certificates, list_expiry_warnings, renew_certificates};
pub use client::{
    apply_operation, create_databases, find_url, get_url, is_suspended, list_databases,
};
pub use drain::{set_drained, wait_for_handoff};
pub use duplicates::DuplicateNames;
pub use error::{ControlError, ControlErrorKind};
pub use membership::Membership;
pub use monitor::start_cell_monitor;
pub use move_client::move_database;
pub use quarantine::{lift_quarantine, suspend_database};
pub use server::run;
pub use staging::{StagedDatabase, StagingConflict, create_database_atomically};
pub use status::get_status;
pub use upgrade::finish_upgrade;
