//! A log node: it stores log replicas, page files and the cell map.
//!
//! This crate connects [`LogServer`] to sockets, timers and three threads that wait for the disk:
//! one for group commits, one for log maintenance and one for pages. It also
//! starts the archiver, which reaches the server only through sockets.

mod driver;
mod emergency_space;
mod free_space;
mod identity;
mod pacing;
mod page_thread;
mod proof_file;
mod waiting_disk;
mod worker;

use std::sync::Arc;

use anyhow::Context;
use celldb_config::{DiskPlan, RegionConfig, make_directory_private};
use celldb_protocol::BootId;
use celldb_replication::{LogServer, LogServerOptions, count_ticks};
use celldb_storage::{LogOptions, LogStore, PageOptions};

use crate::driver::Driver;
use crate::emergency_space::EmergencySpace;
use crate::free_space::{FreeSpaceMonitor, find_emergency_directory};
pub use crate::page_thread::PageThread;
use crate::proof_file::ProofFile;
use crate::waiting_disk::WaitingDisk;

const LOG_DIRECTORY: &str = "log";
const PAGE_DIRECTORY: &str = "pages";
/// The page service applies more than this in memory for waiting fetches, whatever its disk's speed.
const MAX_PAGE_LAG_BYTES: usize = 48 << 20;

/// Runs the log node named `node_name` on the current `LocalSet`. It returns only an error, which
/// includes any failed write: after one, the content of the disk is unknown until it is reopened.
/// A write that finds the disk full does not fail, but waits.
pub async fn run(config: Arc<RegionConfig>, node_name: &str) -> anyhow::Result<()> {
    let (cell, node) = config.get_node(node_name)?;
    let settings = &cell.settings;
    let mut initial_map =
        celldb_placement::create_map(config.build_node_entries(cell), settings.group_count);
    initial_map.capacity_plan = Some(settings.build_capacity_plan());
    initial_map.format_version = celldb_transport::get_newest_format_version();
    let (network, acceptance) = identity::join_cell(&config, node_name, &initial_map).await?;
    // A directory of another owner must not keep the node down.
    if let Err(error) = make_directory_private(&node.data_dir) {
        tracing::warn!("{error}");
    }
    let DiskPlan { log_limit_bytes, required_disk_bytes, log_cache_bytes, .. } =
        config.build_disk_plan(cell);
    let emergency_space = EmergencySpace::open(&find_emergency_directory(&node.data_dir));
    let emergency_space = Arc::new(emergency_space.context("cannot open the emergency space")?);
    let log_disk =
        WaitingDisk::open(&node.data_dir.join(LOG_DIRECTORY), Some(emergency_space.clone()))?;
    let page_disk = WaitingDisk::open(&node.data_dir.join(PAGE_DIRECTORY), None)?;
    let (store, report) = LogStore::open(log_disk, LogOptions::from_limit(log_limit_bytes))
        .context("cannot open the log")?;
    let page_options = PageOptions::from_limits(log_cache_bytes as usize, log_limit_bytes);
    let mut pages = PageThread::start(page_disk, page_options)?;
    tracing::info!(is_empty = report.is_empty, is_damaged = report.is_damaged, "opened the log");

    let options = LogServerOptions {
        node: node.id,
        boot: BootId(rand::random()),
        failure_timeout: count_ticks(settings.get_failure_timeout()),
        replace_delay: count_ticks(settings.get_replace_delay()),
        log_limit_bytes,
        max_page_lag_bytes: MAX_PAGE_LAG_BYTES,
        archive_retention: cell
            .archive
            .as_ref()
            .map_or(0, |_| count_ticks(settings.get_archive_retention())),
        // One round may be late, and the next one may need another writer.
        min_archive_retention: count_ticks(2 * celldb_archive::get_time_tolerance(settings)),
    };
    let mut server = LogServer::open(options, store, &report, Arc::new(initial_map))?;
    let incarnation = network.get_cell_incarnation().context("the cell has no incarnation")?;
    let (proof_file, proof) = ProofFile::open(incarnation, node.id, &node.data_dir);
    proof.inspect(|proof| server.accept_flush_proof(proof));
    acceptance.iter().for_each(|acceptance| server.begin_acceptance(acceptance.nodes.clone()));
    let clock = celldb_archive::start_archiver(cell, node.id, &network)?;
    let free_space = FreeSpaceMonitor::open(&config, node, emergency_space)?;
    free_space.check_disk_size(required_disk_bytes)?;
    free_space.report_space(&mut server, &mut pages)?;
    Driver::new(&network, server, proof_file, pages, free_space, clock)?.run(acceptance).await
}
