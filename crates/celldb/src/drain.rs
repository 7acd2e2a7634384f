//! `celldb drain` and `celldb undrain`.

use std::io::{Write, stdout};

use anyhow::ensure;
use celldb_config::{NodeConfig, RegionConfig};
use celldb_control::{set_drained, wait_for_handoff};
use celldb_protocol::map::Role;

use crate::config_option::ConfigOption;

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
    /// Limit --zone to this cell
    #[arg(long, requires = "zone", conflicts_with = "names")]
    cell: Option<String>,
}

pub async fn run(arguments: DrainArgs, is_drained: bool) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    validate_selection(&config, &arguments)?;
    let is_selected = |node: &&NodeConfig| {
        arguments.names.contains(&node.name) || arguments.zone.as_ref() == Some(&node.zone)
    };
    for cell in &config.cells {
        let nodes: Vec<_> = cell.list_nodes(Role::Compute).filter(is_selected).collect();
        if nodes.is_empty() || arguments.cell.as_ref().is_some_and(|name| *name != cell.name) {
            continue;
        }
        set_drained(&config, cell, nodes.iter().map(|node| node.id).collect(), is_drained).await?;
        if is_drained {
            let report = |count| eprintln!("{}: {count} groups to hand off", cell.name);
            wait_for_handoff(&config, cell, &nodes, report).await?;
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
    arguments.cell.as_deref().map(|name| config.get_cell(name)).transpose()?;
    if let Some(zone) = &arguments.zone {
        ensure!(config.zones.contains(zone), "the configuration has no zone named {zone:?}");
    }
    Ok(())
}
