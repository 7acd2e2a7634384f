//! `celldb certs`: the certificates for TLS.

use std::io::{Write, stdout};

use crate::config_option::ConfigOption;

#[derive(clap::Args)]
pub struct CertsArgs {
    #[command(flatten)]
    config: ConfigOption,
    #[command(subcommand)]
    command: CertsCommand,
}

#[derive(clap::Subcommand)]
enum CertsCommand {
    /// Create the missing files in security.tls_dir: a CA, and a certificate for each process
    Create,
}

pub fn run(arguments: &CertsArgs) -> anyhow::Result<()> {
    let CertsCommand::Create = arguments.command;
    for path in celldb_control::create_certificates(&arguments.config.load()?)? {
        writeln!(stdout(), "{}", path.display())?;
    }
    Ok(())
}
