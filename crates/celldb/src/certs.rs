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
    /// Extend every certificate in security.tls_dir; running nodes load the new files by themselves
    Renew,
}

pub fn run(arguments: &CertsArgs) -> anyhow::Result<()> {
    let config = arguments.config.load()?;
    let paths = match arguments.command {
        CertsCommand::Create => celldb_control::create_certificates(&config)?,
        CertsCommand::Renew => celldb_control::renew_certificates(&config)?,
    };
    for path in paths {
        writeln!(stdout(), "{}", path.display())?;
    }
    Ok(())
}
