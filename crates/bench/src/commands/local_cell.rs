//! The temporary cell of `demo` and `verify`.

use std::path::PathBuf;

use anyhow::bail;
use celldb_launcher::LocalLayout;
use tokio::signal::unix::{SignalKind, signal};

use crate::faults::{CellFeatures, CellOptions, LocalCell, NodeVersions, PacketFilter};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Local cell")]
pub struct LocalCellArgs {
    /// Create the cell's temporary directory here, on the disk to test [default: $TMPDIR or /tmp]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Keep the cell's logs and data even if the run passes
    #[arg(long)]
    keep_data: bool,
    /// Page cache size of each compute node
    #[arg(long, value_name = "MIB")]
    pub cache_mib: Option<u64>,
    /// Compute nodes in each zone [default: depends on the number of cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=16))]
    compute_nodes: Option<u16>,
    /// Gateways in each zone [default: depends on the number of cores]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=16))]
    gateways: Option<u16>,
    /// The cell's `group_count`: the number of logs, each of which is taken over as a unit
    #[arg(long, value_name = "COUNT")]
    group_count: Option<u16>,
    /// The cell's `failure_timeout_ms`: heartbeat silence after which a successor takes over
    #[arg(long, value_name = "MS")]
    failure_timeout_ms: Option<u64>,
    /// The cell's `read_leases`: answer reads without a quorum round, trusting the clocks
    #[arg(long)]
    read_leases: bool,
    /// Use TLS for clients and between nodes
    #[arg(long)]
    tls: bool,
    /// Archive every commit to a directory beside the cell's data
    #[arg(long)]
    archive: bool,
    /// Limit every second node to the oldest format version, as in the middle of an upgrade
    #[arg(long)]
    mixed_versions: bool,
}

impl LocalCellArgs {
    /// Starts a cell, runs `action` on it, and stops the cell, also on SIGINT or SIGTERM.
    /// The cell's directory is kept if `action` fails or `has_passed` rejects its result.
    pub async fn run_with_cell<T>(
        &self,
        options: CellOptions,
        action: impl AsyncFnOnce(&LocalCell) -> anyhow::Result<T>,
        has_passed: impl Fn(&T) -> bool,
    ) -> anyhow::Result<T> {
        let run = async {
            let mut cell = LocalCell::start(options).await?;
            let (node_count, database_count) = (cell.find_nodes(|_| true).len(), cell.urls.len());
            eprintln!(
                "started {node_count} nodes in 3 zones, created {database_count} databases, stopped control"
            );
            let result = action(&cell).await;
            if self.keep_data || !result.as_ref().is_ok_and(has_passed) {
                eprintln!("the cell's logs and data are in {}", cell.keep_directory().display());
            }
            result
        };
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            result = run => result,
        }
    }

    pub fn build_options(
        &self,
        database_count: usize,
        packet_filter: Option<PacketFilter>,
    ) -> anyhow::Result<CellOptions> {
        let mut layout = LocalLayout::default();
        layout.gateways_per_zone = self.gateways.unwrap_or(layout.gateways_per_zone);
        layout.compute_nodes_per_zone = self.compute_nodes.unwrap_or(layout.compute_nodes_per_zone);
        let settings = &mut layout.settings;
        settings.compute_cache_mib = self.cache_mib.unwrap_or(settings.compute_cache_mib);
        settings.group_count = self.group_count.unwrap_or(settings.group_count);
        settings.failure_timeout_ms =
            self.failure_timeout_ms.unwrap_or(settings.failure_timeout_ms);
        settings.read_leases = self.read_leases;
        Ok(CellOptions {
            executable: std::env::current_exe()?,
            parent_directory: self.data_dir.clone().unwrap_or_else(std::env::temp_dir),
            layout,
            database_count,
            packet_filter,
            is_reused: false,
            features: CellFeatures {
                has_tls: self.tls,
                has_archive: self.archive,
                versions: if self.mixed_versions {
                    NodeVersions::Mixed
                } else {
                    NodeVersions::Newest
                },
            },
        })
    }
}
