//! `celldb finish-upgrade`.

use std::io::{Write, stdout};

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct FinishUpgradeArgs {
    #[command(flatten)]
    config: ConfigOption,
    /// The cell, all of whose nodes run this release
    #[arg(long)]
    cell: String,
}

pub async fn run(arguments: FinishUpgradeArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    let version =
        celldb_control::finish_upgrade(&config, config.get_cell(&arguments.cell)?).await?;
    Ok(writeln!(stdout(), "{} has activated format version {version}", arguments.cell)?)
}
