//! Exports the status of a cell as metrics. Control does that for every cell, and the first gateway
//! of each zone for its own, so that the cell's alerts outlive control and any zone.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::{CellConfig, RegionConfig};
use celldb_event_loop::spawn_event_loop;
use celldb_protocol::map::Role;
use futures_util::future::join_all;
use metrics::gauge;

use crate::status::{CellStatus, Health, LogStatus, NodeStatus, observe_cell};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// Starts a thread that exports the status of the cells that `process_name` observes, if any.
pub fn start_cell_monitor(config: &Arc<RegionConfig>, process_name: &str) -> io::Result<()> {
    let cells: Vec<_> = config
        .cells
        .iter()
        .filter(|cell| is_observer(config, cell, process_name))
        .cloned()
        .collect();
    if !cells.is_empty() {
        let (config, name) = (Arc::clone(config), process_name.to_owned());
        spawn_event_loop("cell-monitor", async move || {
            join_all(cells.iter().map(|cell| monitor_cell(&config, cell, &name))).await;
        })?;
    }
    Ok(())
}

fn is_observer(config: &RegionConfig, cell: &CellConfig, process_name: &str) -> bool {
    let find_gateway =
        |zone: &String| cell.list_nodes(Role::Gateway).find(|node| node.zone == *zone);
    process_name == config.control.name
        || config.zones.iter().filter_map(find_gateway).any(|node| node.name == process_name)
}

async fn monitor_cell(config: &RegionConfig, cell: &CellConfig, observer_name: &str) {
    loop {
        match observe_cell(config, cell, observer_name).await {
            Ok(status) => {
                export_cell(&status.cells[0]);
                export_log_nodes(&cell.name, &status.nodes);
            }
            Err(error) => tracing::warn!("cannot read the status of {}: {error:#}", cell.name),
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

fn export_log_nodes(cell_name: &str, nodes: &[NodeStatus]) {
    let labels = [("cell", cell_name.to_owned())];
    let logs = || nodes.iter().filter_map(|node| node.log.as_ref());
    let ratios = logs().map(|log| log.log_bytes as f64 / log.log_capacity_bytes as f64);
    gauge!("celldb_cell_log_usage_ratio", &labels).set(ratios.fold(0.0, f64::max));
    let get_total = |get_count: fn(&LogStatus) -> u64| logs().map(get_count).sum::<u64>() as f64;
    gauge!("celldb_cell_missing_records", &labels).set(get_total(|log| log.missing_record_count));
    gauge!("celldb_cell_unapplied_records", &labels)
        .set(get_total(|log| log.unapplied_record_count));
    gauge!("celldb_cell_missing_pages", &labels).set(get_total(|log| log.missing_page_count));
    let seconds = logs().filter_map(|log| log.seconds_until_disk_full).min();
    gauge!("celldb_cell_seconds_until_disk_full", &labels)
        .set(seconds.map_or(f64::INFINITY, |seconds| seconds as f64));
}

fn export_cell(cell: &CellStatus) {
    for (name, value) in [
        ("celldb_cell_available", f64::from(cell.health != Health::Unavailable)),
        ("celldb_cell_healthy", f64::from(cell.health == Health::Healthy)),
        ("celldb_cell_rolled_back", f64::from(cell.rollback.is_some())),
        ("celldb_cell_unverified_disks", f64::from(cell.has_unverified_disks)),
        ("celldb_cell_duplicate_databases", cell.duplicate_databases.len() as f64),
        ("celldb_cell_databases", cell.database_count as f64),
        ("celldb_cell_database_limit", cell.database_limit as f64),
        ("celldb_cell_quarantined_databases", cell.quarantined_databases.len() as f64),
    ] {
        gauge!(name, "cell" => cell.name.clone()).set(value);
    }
    for zone in &cell.zones {
        let labels = [("cell", cell.name.clone()), ("lost_zone", zone.name.clone())];
        gauge!("celldb_cell_survives_zone_loss", &labels).set(f64::from(zone.is_loss_survivable));
        gauge!("celldb_cell_cpu_headroom_ratio", &labels)
            .set(zone.cpu_headroom_percent.unwrap_or(0) as f64 / 100.0);
    }
}
