//! `celldb remove`: takes nodes out of their cells for good.

use std::io::{Write, stdout};

use anyhow::Context;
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
    let nodes = arguments.names.iter().map(|name| config.get_node(name));
    for (cell, node) in nodes.collect::<Result<Vec<_>, _>>()? {
        let name = &node.name;
        let report = |count| eprintln!("{name}: {count} groups to move");
        let result = Membership::connect(&config, cell)?.remove_node(node, report).await;
        result.with_context(|| format!("cannot remove {name}"))?;
        writeln!(stdout(), "{name} is removed; stop it and delete it from the configuration")?;
    }
    Ok(())
}
