//! `celldb drain` and `celldb undrain`.

use std::io::{Write, stdout};
use std::time::{Duration, Instant};

use anyhow::ensure;
use celldb_config::{NodeConfig, RegionConfig};
use celldb_control::{get_status, set_drained};
use celldb_protocol::map::Role;

use crate::config_option::ConfigOption;

const HANDOFF_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// Names of compute nodes
    #[arg(value_name = "NODE", required_unless_present = "zone", conflicts_with = "zone")]
    names: Vec<String>,
    /// Select the compute nodes of this zone, in every cell
    #[arg(long)]
    zone: Option<String>,
}

pub async fn run(arguments: DrainArgs, is_drained: bool) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    validate_selection(&config, &arguments)?;
    let is_selected = |node: &&NodeConfig| {
        arguments.names.contains(&node.name) || arguments.zone.as_ref() == Some(&node.zone)
    };
    for cell in &config.cells {
        let nodes: Vec<_> = cell.list_nodes(Role::Compute).filter(is_selected).collect();
        if nodes.is_empty() {
            continue;
        }
        set_drained(&config, cell, nodes.iter().map(|node| node.id).collect(), is_drained).await?;
        if is_drained {
            wait_for_handoff(&config, &cell.name, &nodes).await?;
        }
        for node in nodes {
            writeln!(
                stdout(),
                "{} is {}",
                node.name,
                if is_drained { "drained" } else { "undrained" }
            )?;
        }
    }
    Ok(())
}

fn validate_selection(config: &RegionConfig, arguments: &DrainArgs) -> anyhow::Result<()> {
    for name in &arguments.names {
        let role = config.get_process(name)?.role;
        ensure!(role == Role::Compute, "{name} is a {role} node; only compute nodes own databases");
    }
    if let Some(zone) = &arguments.zone {
        ensure!(config.zones.contains(zone), "the configuration has no zone named {zone:?}");
    }
    Ok(())
}

/// Waits until every group of the cell has an owner other than `nodes`.
async fn wait_for_handoff(
    config: &RegionConfig,
    cell_name: &str,
    nodes: &[&NodeConfig],
) -> anyhow::Result<()> {
    let deadline = Instant::now() + HANDOFF_TIMEOUT;
    let mut reported_count = 0;
    loop {
        let status = get_status(config).await?;
        let groups = &status.get_cell(cell_name)?.groups;
        let has_moved = |owner: &String| nodes.iter().all(|node| node.name != *owner);
        let remaining_count =
            groups.iter().filter(|group| !group.owner.as_ref().is_some_and(has_moved)).count();
        if remaining_count == 0 && !groups.is_empty() {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "{cell_name} has not moved {remaining_count} groups after {HANDOFF_TIMEOUT:?}"
        );
        if std::mem::replace(&mut reported_count, remaining_count) != remaining_count {
            eprintln!("{cell_name}: {remaining_count} groups to move");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
