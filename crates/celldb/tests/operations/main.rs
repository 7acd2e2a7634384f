//! Tests of the command line and the regional processes, against real processes.

mod cell_routers;
mod certificates;
mod clients;
#[path = "../common/mod.rs"]
mod common;
mod connections;
mod credentials;
mod databases;
mod dev;
mod formats;
mod full_disk;
mod functions;
mod harness;
mod host_names;
mod identity;
mod isolation;
mod large_transactions;
mod load;
mod long_outage;
mod maintenance;
mod membership;
mod metrics;
mod migrations;
mod move_workload;
mod moves;
mod offline;
mod outdated_maps;
mod page_space;
mod placement;
mod processes;
mod quarantine;
mod restore;
mod router;
mod security;
mod settings;
