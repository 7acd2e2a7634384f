//! A compute node: it owns placement groups and runs the SQL of their databases.
//!
//! The node needs nothing that it keeps on disk (I8). This crate connects the replication state
//! machines to sockets and timers, and presents each served group to the engine as a log.

mod append_rights;
mod clock_file;
mod database_log;
mod deletion;
mod directory;
mod driver;
mod fetch_backlog;
mod group_log;
mod handoff;
mod heartbeat;
mod import;
mod link_offload;
mod load;
mod log_client;
mod member_change;
mod metering;
mod moves;
mod pacing;
mod reader_thread;
mod reclamation;
mod record_clock;
mod scratch_disk;
mod steal_time;
mod watchdog;
mod write_admission;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_engine::{Engine, EngineOptions};
use celldb_placement::balance::{Balancer, estimate_load};
use celldb_protocol::BootId;
use celldb_replication::{Owner, count_ticks};
use celldb_session::SessionServer;
use celldb_transport::{MapSubscription, Network};

use crate::clock_file::open_clock_file;
use crate::directory::Directory;
use crate::driver::Driver;
use crate::heartbeat::HeartbeatThread;
use crate::log_client::LogClient;
use crate::moves::Mover;
use crate::reader_thread::ReaderThread;
pub use crate::watchdog::start_crash_report;

/// Runs the compute node named `node_name` on the current `LocalSet`. It returns only an error.
pub async fn run(config: Arc<RegionConfig>, node_name: &str) -> anyhow::Result<()> {
    let (cell, node) = config.get_node(node_name)?;
    let settings = &cell.settings;
    celldb_transport::set_problem("no_log_nodes", Some("has no cell map".to_owned()));
    let network = Network::bind(&config, node_name)?;
    std::fs::create_dir_all(&node.data_dir)
        .with_context(|| format!("cannot create data_dir {}", node.data_dir.display()))?;
    let engine_options = EngineOptions {
        page_cache_bytes: settings.get_compute_cache_bytes() as usize,
        working_memory_bytes: watchdog::get_working_capacity(settings) as usize,
        max_database_memory_bytes: settings.get_max_database_memory_bytes() as usize,
        max_transaction_bytes: settings.get_max_transaction_bytes() as usize,
        max_database_bytes: settings.get_max_database_bytes(),
        temporary_directory: node.data_dir.clone(),
        ..EngineOptions::default()
    };
    let engine = Engine::new(engine_options.clone());
    #[cfg(debug_assertions)]
    celldb_session::fault_injection::load_fault(&node.data_dir);
    let boot = BootId(rand::random());

    let heartbeats = HeartbeatThread::start(&network, open_clock_file(&node.data_dir, &network)?)?;
    let mut maps = MapSubscription::start(&network)?;
    let map = maps.wait_for_new_map().await;
    tracing::info!(map_version = map.version, "joined the cell");

    let owner = Owner::new(node.id, boot, count_ticks(settings.get_failure_timeout()), map);
    let client = Rc::new(LogClient::new(owner, cell));
    let max_log_rate = settings.get_max_database_log_bytes_per_second();
    let directory = Rc::new(Directory::new(engine.clone(), client.clone(), max_log_rate));
    let sessions = SessionServer::new(directory.clone(), settings);
    watchdog::start_watchdog(network.clone(), boot, engine, sessions.clone(), settings)?;
    let driver = Driver::new(
        &network,
        client.clone(),
        directory.clone(),
        sessions.clone(),
        heartbeats,
        maps,
    );
    let busy_load = estimate_load(settings.busy_cpu_percent as f32 / 100.0);
    let balancer = Rc::new(RefCell::new(Balancer::new(node.id, busy_load)));
    tokio::task::spawn_local(metering::report_usage(client.clone(), directory.clone()));
    tokio::task::spawn_local(load::exchange_loads(
        node.id,
        network.clone(),
        balancer.clone(),
        client.clone(),
        directory.clone(),
        sessions.clone(),
        ReaderThread::new(sessions.clone(), engine_options),
    ));
    tokio::task::spawn_local(handoff::run_handoffs(
        node.id,
        balancer,
        client.clone(),
        directory.clone(),
        sessions.clone(),
    ));
    tokio::task::spawn_local(scratch_disk::drain_after_failure(
        node.id,
        network.clone(),
        client.clone(),
        scratch_disk::start_probes(node.data_dir.clone())?,
    ));
    let mover = Mover::new(
        config.clone(),
        node_name,
        network.clone(),
        client.clone(),
        directory.clone(),
        sessions.clone(),
    );
    tokio::task::spawn_local(mover.clone().serve_progress());
    tokio::task::spawn_local(mover.run_moves());
    tokio::task::spawn_local(import::run_imports(network.clone(), directory.clone()));
    tokio::task::spawn_local(reclamation::resume_reclamations(client.clone(), directory.clone()));
    tokio::task::spawn_local(deletion::run_deletions(network.clone(), client, directory));
    tokio::task::spawn_local(async move { sessions.run(&network).await });
    driver.run().await
}
