//! Limits the memory that holds pages to a sixteenth of the data, as in a real cell.

use std::fmt;

use celldb_launcher::LocalLayout;
use celldb_protocol::map::Role;
use serde::Serialize;

use crate::faults::LocalCell;
use crate::kernel_cache::CacheEvictor;

/// 18 million payments count as 8 GB.
const NOMINAL_PAYMENT_BYTES: u64 = 444;
const MEMORY_DIVISOR: u64 = 16;
const ZONE_COUNT: u64 = celldb_protocol::ZONE_COUNT as u64;

/// Compute nodes get 75% of the limit and log nodes 23%. With direct I/O, the kernel needs little.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ColdCaches {
    limit_mib: u64,
    /// The caches of all nodes together.
    node_total_mib: u64,
    compute_cache_mib: u64,
    pub kernel_peak_mib: Option<u64>,
}

impl ColdCaches {
    /// Sets the log nodes' cache size in `layout`. The compute nodes keep theirs for loading.
    pub fn plan(
        payment_count: u64,
        layout: &mut LocalLayout,
        compute_cache_mib: Option<u64>,
    ) -> Self {
        let limit_mib = (payment_count * NOMINAL_PAYMENT_BYTES / MEMORY_DIVISOR) >> 20;
        let [compute_count, log_count] = [layout.compute_nodes_per_zone, layout.log_nodes_per_zone]
            .map(|count| ZONE_COUNT * u64::from(count));
        let compute_cache_mib =
            compute_cache_mib.unwrap_or((limit_mib * 3 / 4 / compute_count).max(1));
        let log_cache_mib = (limit_mib * 23 / 100 / log_count).max(1);
        layout.settings.log_cache_mib = Some(log_cache_mib);
        let node_total_mib = compute_count * compute_cache_mib + log_count * log_cache_mib;
        Self { limit_mib, node_total_mib, compute_cache_mib, kernel_peak_mib: None }
    }

    /// Restarts the compute nodes of the loaded `cell` with their small caches.
    pub fn apply(&self, cell: &LocalCell) -> anyhow::Result<CacheEvictor> {
        cell.region
            .override_settings(|settings| settings.compute_cache_mib = self.compute_cache_mib)?;
        let compute_nodes = cell.find_nodes(|node| node.role == Role::Compute);
        cell.kill_nodes(&compute_nodes)?;
        cell.start_nodes(&compute_nodes)?;
        let log_nodes = cell.find_nodes(|node| node.role == Role::Log);
        Ok(CacheEvictor::start(log_nodes.into_iter().map(|node| node.data_dir).collect()))
    }
}

impl fmt::Display for ColdCaches {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} MiB in nodes", self.node_total_mib)?;
        if let Some(kernel_peak_mib) = self.kernel_peak_mib {
            write!(formatter, ", at most {kernel_peak_mib} MiB in the kernel")?;
        }
        write!(formatter, " (limit for cold data: {} MiB)", self.limit_mib)
    }
}
