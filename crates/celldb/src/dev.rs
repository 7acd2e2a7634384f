//! `celldb dev`: a whole region on this machine.

use std::env;
use std::io::{Write, stderr, stdout};
use std::path::PathBuf;

use anyhow::ensure;
use celldb_config::{Address, ArchiveLocation, RegionConfig};
use celldb_control::{Operation, apply_operation, create_certificates, get_status, list_databases};
use celldb_launcher::{LaunchOptions, LocalRegion};
use clap::value_parser;
use tokio::signal::unix::{SignalKind, signal};

use crate::config_option::DEFAULT_DATA_DIR;

/// The database whose URL is printed.
const DATABASE_NAME: &str = "dev";

#[derive(clap::Args)]
pub struct DevArgs {
    /// Where the region keeps its configuration, data and logs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIR)]
    data_dir: PathBuf,
    /// The number of cells of a new region [default: 1]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=100))]
    cells: Option<u16>,
    /// The first of the region's consecutive ports [default: free ports, kept for later runs]
    #[arg(long, value_name = "P", value_parser = value_parser!(u16).range(1..))]
    base_port: Option<u16>,
    /// The page cache size of each compute node [default: 1024, or that of the previous run]
    #[arg(long, value_name = "MIB")]
    cache_mib: Option<u64>,
    /// Give each node of a new region its own loopback address, 127.0.ZONE.N, for packet filters
    #[arg(long)]
    distinct_addresses: bool,
    /// Create certificates in DIR/tls, and require TLS between nodes and from clients
    #[arg(long)]
    tls: bool,
    /// Archive every cell to DIR/archive, for `celldb db restore`
    #[arg(long)]
    archive: bool,
    /// Serve the HTTP API on this address, such as 127.0.0.1:8080
    #[arg(long, value_name = "ADDRESS")]
    api_address: Option<Address>,
}

pub async fn run(arguments: DevArgs) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    // Cancelling `serve` drops the region, which stops its nodes.
    tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        result = serve(arguments) => result,
    }
}

async fn serve(arguments: DevArgs) -> anyhow::Result<()> {
    let mut child_exit = signal(SignalKind::child())?;
    let region = spawn_region(&arguments)?;
    region.wait_until_serving().await?;
    match get_status(region.get_config()).await?.require_no_decision() {
        Ok(()) => print_instructions(&region, &prepare_database(region.get_config()).await?)?,
        // The operator's command needs running nodes.
        Err(error) => writeln!(stderr(), "warning: {error}")?,
    }
    region.publish_files()?;
    loop {
        for (name, status) in region.reap_exited_nodes() {
            let log_path = region.get_log_path(&name);
            // The other nodes keep running even if nobody reads this output any more.
            drop(writeln!(
                stderr(),
                "{name} ended with {status}; its log is {}",
                log_path.display()
            ));
        }
        child_exit.recv().await;
    }
}

fn spawn_region(arguments: &DevArgs) -> anyhow::Result<LocalRegion> {
    let mut options = LaunchOptions::new(env::current_exe()?, &arguments.data_dir);
    options.layout.cell_count = arguments.cells.unwrap_or(1);
    options.layout.has_distinct_addresses = arguments.distinct_addresses;
    options.layout.has_routers = true;
    options.base_port = arguments.base_port;
    // Like a real region, the nodes depend on no other process, not even on this one.
    options.kills_orphans = false;
    LocalRegion::spawn(options, |config| {
        let (directory, cell_count) = (arguments.data_dir.display(), config.cells.len());
        ensure!(
            arguments.cells.is_none_or(|cells| usize::from(cells) == cell_count),
            "the region in {directory} was created with --cells {cell_count}; omit --cells or use another --data-dir"
        );
        for settings in config.cells.iter_mut().map(|cell| &mut cell.settings) {
            settings.compute_cache_mib = arguments.cache_mib.unwrap_or(settings.compute_cache_mib);
        }
        for cell in config.cells.iter_mut().filter(|_| arguments.archive) {
            let path = arguments.data_dir.canonicalize()?.join("archive").join(&cell.name);
            cell.archive.get_or_insert(ArchiveLocation::Directory(path));
        }
        config.control.api_address =
            arguments.api_address.clone().or(config.control.api_address.take());
        if arguments.tls {
            config.security.tls_dir = Some(arguments.data_dir.canonicalize()?.join("tls"));
            create_certificates(config)?;
        }
        Ok(())
    })
}

/// Creates the database unless it exists, and returns its URL.
async fn prepare_database(config: &RegionConfig) -> anyhow::Result<String> {
    let databases = list_databases(config).await?.databases;
    let exists = databases.iter().any(|database| database.name == DATABASE_NAME);
    let operation = if exists { Operation::GetUrl } else { Operation::Create { cell: None } };
    Ok(apply_operation(config, &operation, &[DATABASE_NAME.to_owned()]).await?.concat())
}

fn print_instructions(region: &LocalRegion, url: &str) -> std::io::Result<()> {
    let (process_count, config_path) = (region.list_nodes().len(), region.get_config_path());
    writeln!(
        stdout(),
        "The region is serving: {process_count} processes in three zones. Ctrl-C stops them.\n\n  \
         psql '{url}'\n  celldb status --config '{}'\n",
        config_path.to_string_lossy().replace('\'', r"'\''")
    )
}
