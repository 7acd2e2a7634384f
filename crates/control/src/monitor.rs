//! Exports the status of each cell as metrics of the control process.

use std::sync::Arc;
use std::time::Duration;

use celldb_config::RegionConfig;
use metrics::gauge;

use crate::get_status;
use crate::status::{CellStatus, Health};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn export_cell_metrics(config: Arc<RegionConfig>) {
    loop {
        match get_status(&config).await {
            Ok(status) => {
                for (cell_config, cell) in config.cells.iter().zip(&status.cells) {
                    let nodes =
                        status.nodes.iter().filter(|node| node.cell.as_ref() == Some(&cell.name));
                    let max_log_bytes =
                        nodes.filter_map(|node| Some(node.log.as_ref()?.log_bytes)).max();
                    let log_usage = max_log_bytes.unwrap_or(0) as f64
                        / cell_config.settings.get_log_disk_limit_bytes() as f64;
                    export_cell(cell, log_usage);
                }
            }
            Err(error) => tracing::warn!("cannot read the status of the region: {error:#}"),
        }
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

fn export_cell(cell: &CellStatus, log_usage: f64) {
    for (name, value) in [
        ("celldb_cell_available", f64::from(cell.health != Health::Unavailable)),
        ("celldb_cell_healthy", f64::from(cell.health == Health::Healthy)),
        ("celldb_cell_databases", cell.database_count as f64),
        ("celldb_cell_database_limit", cell.database_limit as f64),
        ("celldb_cell_quarantined_databases", cell.quarantined_databases.len() as f64),
        ("celldb_cell_log_usage_ratio", log_usage),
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
