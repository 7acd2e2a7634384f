//! `celldb remove`: takes nodes out of their cells for good.

use std::io::{Write, stdout};

use anyhow::{Context, ensure};
use celldb_control::Membership;

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct RemoveArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// Names of log nodes, compute nodes or gateways, which must still be in the configuration
    #[arg(value_name = "NODE", required = true)]
    names: Vec<String>,
}

pub async fn run(arguments: RemoveArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    let find_node = |name: &String| {
        let is_in_cell = config.get_process(name)?.cell.is_some();
        ensure!(is_in_cell, "{name} belongs to no cell, and can be stopped at any time");
        Ok(config.get_node(name)?)
    };
    for (cell, node) in arguments.names.iter().map(find_node).collect::<anyhow::Result<Vec<_>>>()? {
        let name = &node.name;
        let report = |count| eprintln!("{name}: {count} groups to move");
        let result = Membership::connect(&config, cell)?.remove_node(node, report).await;
        result.with_context(|| format!("cannot remove {name}"))?;
        writeln!(stdout(), "{name} is removed; stop it and delete it from the configuration")?;
    }
    Ok(())
}
