//! `celldb config`: checks a configuration, extracts that of one machine, and rolls its new nodes out.

use std::io::{Write, stdout};

use anyhow::Context;
use celldb_config::{CellConfig, RegionConfig};
use celldb_control::{Membership, compute_database_limit};
use celldb_placement::busiest_database::{check_busiest_rate, estimate_busiest_rate};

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
    /// Validate the file and print each cell's capacity
    Check {
        /// Also compare the file with the running cells, before any node is restarted with it
        #[arg(long)]
        live: bool,
    },
    /// Add new nodes and rebalance replicas, one cell at a time; stop at the first unhealthy cell
    Apply,
    /// Print the file for one machine, without the secrets that its processes do not need
    Extract {
        /// The machine's nodes, routers or control
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
}

pub async fn run(arguments: ConfigArgs) -> anyhow::Result<()> {
    if let ConfigCommand::Extract { names } = &arguments.command {
        let text = RegionConfig::extract_config(&arguments.config.get_path()?, names)?;
        return Ok(write!(stdout(), "{text}")?);
    }
    let config = arguments.config.load()?;
    let warnings = [
        config.list_warnings(),
        config.list_retention_warnings(),
        celldb_control::list_expiry_warnings(&config),
    ]
    .concat();
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    if let ConfigCommand::Check { .. } = arguments.command {
        config.validate_isolation()?;
    }
    for cell in &config.cells {
        let result = process_cell(&arguments.command, &config, cell).await;
        result.with_context(|| format!("stopped at {}", cell.name))?;
        let limit = compute_database_limit(&config, cell);
        writeln!(stdout(), "{}: {} nodes, {limit}", cell.name, cell.nodes.len())?;
    }
    Ok(())
}

/// Only warns if the rate is an estimate for the full cell, which may never be filled.
fn check_busiest_database(config: &RegionConfig, cell: &CellConfig) -> anyhow::Result<()> {
    let mean_rate = cell.settings.planned_requests_per_second;
    let planned_rate = cell.settings.planned_busiest_requests_per_second;
    check_busiest_rate(planned_rate.map_or(0.0, f64::from), mean_rate)?;
    let database_count = compute_database_limit(config, cell).database_count;
    if planned_rate.is_none()
        && let Err(error) =
            check_busiest_rate(estimate_busiest_rate(database_count, mean_rate), mean_rate)
    {
        eprintln!(
            "warning: {} has no planned_busiest_requests_per_second. By Zipf's law, with \
             {database_count} databases {error}",
            cell.name
        );
    }
    Ok(())
}

async fn process_cell(
    command: &ConfigCommand,
    config: &RegionConfig,
    cell: &CellConfig,
) -> anyhow::Result<()> {
    if let ConfigCommand::Check { .. } = command {
        config.validate_archive(cell)?;
    }
    check_busiest_database(config, cell)?;
    match command {
        ConfigCommand::Check { live: false } | ConfigCommand::Extract { .. } => Ok(()),
        ConfigCommand::Check { live: true } => {
            Membership::connect(config, cell)?.validate_config().await
        }
        ConfigCommand::Apply => {
            let report = |count| eprintln!("{}: {count} groups to rebalance", cell.name);
            Membership::connect(config, cell)?.apply_config(report).await
        }
    }
}
