//! `celldb config`: checks a configuration, and rolls its new nodes out.

use std::io::{Write, stdout};

use anyhow::{Context, ensure};
use celldb_config::{CellConfig, RegionConfig};
use celldb_control::status::Health;
use celldb_control::{add_configured_nodes, compute_database_limit, get_status};

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct ConfigArgs {
    #[command(flatten)]
    config: ConfigOption,
    #[command(subcommand)]
    command: ConfigCommand,
}

#[derive(clap::Subcommand)]
enum ConfigCommand {
    /// Validate the file and print each cell's capacity, without contacting any node
    Check,
    /// Add new, running nodes to the cells, one cell at a time; stop at the first unhealthy cell
    Apply,
}

pub async fn run(arguments: ConfigArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    for cell in &config.cells {
        if let ConfigCommand::Apply = arguments.command {
            apply_to_cell(&config, cell)
                .await
                .with_context(|| format!("stopped at {}", cell.name))?;
        }
        let limit = compute_database_limit(&config, cell);
        writeln!(stdout(), "{}: {} nodes, {limit}", cell.name, cell.nodes.len())?;
    }
    Ok(())
}

async fn apply_to_cell(config: &RegionConfig, cell: &CellConfig) -> anyhow::Result<()> {
    let status = get_status(config).await?;
    let status = status.get_cell(&cell.name)?;
    ensure!(status.health == Health::Healthy, "the cell is {}; see `celldb status`", status.health);
    let (database_count, limit) = (status.database_count, compute_database_limit(config, cell));
    ensure!(
        database_count <= limit.database_count,
        "the cell has {database_count} databases, but this configuration has {limit}"
    );
    add_configured_nodes(config, cell).await
}
