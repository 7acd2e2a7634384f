//! `celldb status`: the state of a region as text or JSON.

use std::io::{IsTerminal, Write, stdout};
use std::time::Duration;

use celldb_control::get_status;
use celldb_control::status::{CellStatus, NodeStatus, RegionStatus, ZoneStatus};

use crate::config_option::ConfigOption;
use crate::table::format_table;

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// Print one line of JSON that also lists every group and database
    #[arg(long)]
    json: bool,
    /// Print the status again every second
    #[arg(long)]
    watch: bool,
}

pub async fn run(arguments: StatusArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    let prefix = if arguments.watch && !arguments.json && stdout().is_terminal() {
        CLEAR_SCREEN
    } else {
        ""
    };
    loop {
        let status = get_status(&config).await?;
        let text =
            if arguments.json { serde_json::to_string(&status)? } else { format_status(&status) };
        writeln!(stdout(), "{prefix}{text}")?;
        if !arguments.watch {
            return Ok(());
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

fn format_status(status: &RegionStatus) -> String {
    let header = ["NODE", "ROLE", "ZONE", "STATE", "CPU", "MEMORY", "DETAILS"];
    let nodes = format_table(header, status.nodes.iter().map(format_node));
    let cells: Vec<_> = status.cells.iter().map(format_cell).collect();
    format!("{nodes}\n{}", cells.join("\n")).trim_end().to_owned()
}

fn format_cell(cell: &CellStatus) -> String {
    let owned_count = cell.groups.iter().filter(|group| group.owner.is_some()).count();
    let repairing_count = cell.groups.iter().filter(|group| group.is_repairing).count();
    let summary = match cell.map_version {
        Some(_) => format!(
            "databases: {}/{}, groups with an owner: {owned_count}/{}, in repair: {repairing_count}",
            cell.database_count,
            cell.database_limit,
            cell.groups.len()
        ),
        None => "no log node serves the cell map".to_owned(),
    };
    let header = ["ZONE", "NODES UP", "SURVIVES ITS LOSS", "CPU HEADROOM WITHOUT IT"];
    let zones = format_table(header, cell.zones.iter().map(format_zone));
    format!("{} is {}; {summary}\n{zones}", cell.name, cell.health)
}

fn format_zone(zone: &ZoneStatus) -> [String; 4] {
    [
        zone.name.clone(),
        format!("{}/{}", zone.up_node_count, zone.node_count),
        if zone.is_loss_survivable { "yes" } else { "NO" }.to_owned(),
        zone.cpu_headroom_percent.map(|percent| format!("{percent}%")).unwrap_or_default(),
    ]
}

fn format_node(node: &NodeStatus) -> [String; 7] {
    [
        node.name.clone(),
        node.role.to_string(),
        node.zone.clone(),
        if node.is_up { "up" } else { "DOWN" }.to_owned(),
        node.cpu_percent.map(|percent| format!("{percent}%")).unwrap_or_default(),
        node.resident_bytes.map(format_bytes).unwrap_or_default(),
        list_details(node).join(", "),
    ]
}

fn list_details(node: &NodeStatus) -> Vec<String> {
    let mut details = vec![node.error.clone(), node.is_drained.then(|| "drained".to_owned())];
    match &node.log {
        Some(log) => details.extend([
            Some(format!(
                "{}/{} replicas caught up",
                log.caught_up_replica_count, log.replica_count
            )),
            Some(format!("log {}", format_bytes(log.log_bytes))),
            (log.missing_record_count > 0)
                .then(|| format!("{} records to copy", log.missing_record_count)),
            (log.missing_page_count > 0)
                .then(|| format!("{} pages to copy", log.missing_page_count)),
            log.is_disk_full.then(|| "DISK FULL".to_owned()),
            (node.owned_group_count > 0).then(|| "owns the cell map".to_owned()),
        ]),
        None => details.push(
            (node.owned_group_count > 0).then(|| format!("owns {} groups", node.owned_group_count)),
        ),
    }
    details.into_iter().flatten().collect()
}

fn format_bytes(byte_count: u64) -> String {
    format!("{} MiB", byte_count >> 20)
}
