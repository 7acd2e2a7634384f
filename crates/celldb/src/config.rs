//! `celldb config`: checks a configuration, and rolls its new nodes out.

use std::io::{Write, stdout};

use anyhow::Context;
use celldb_control::{apply_config, compute_database_limit};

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
    /// Add new nodes and rebalance replicas, one cell at a time; stop at the first unhealthy cell
    Apply,
}

pub async fn run(arguments: ConfigArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    for cell in &config.cells {
        if let ConfigCommand::Apply = arguments.command {
            let report = |count| eprintln!("{}: {count} groups to rebalance", cell.name);
            apply_config(&config, cell, report)
                .await
                .with_context(|| format!("stopped at {}", cell.name))?;
        }
        let limit = compute_database_limit(&config, cell);
        writeln!(stdout(), "{}: {} nodes, {limit}", cell.name, cell.nodes.len())?;
    }
    Ok(())
}
