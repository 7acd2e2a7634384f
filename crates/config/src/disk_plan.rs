//! Applies the retention policy to a cell's configuration.

use celldb_placement::capacity::{Pool, compute_log_node_load, estimate_log_cache_mib};

use crate::settings::MIB;
use crate::{CellConfig, CellSettings, RegionConfig};

/// Leaves room for bulk loads in a cell with a low planned request rate.
pub(crate) const MIN_DEFAULT_LOG_LIMIT_MIB: u64 = 16 * 1024;
const MIN_DEFAULT_LOG_CACHE_MIB: u64 = 32;

/// The disk space of each log node of a cell, and the memory that indexes it.
#[derive(Clone, Copy, Debug)]
pub struct DiskPlan {
    /// The size of the log at which writes are refused.
    pub log_limit_bytes: u64,
    /// The `log_limit_bytes` that `planned_outage_hours` needs; 0 if no outage is planned.
    pub required_log_bytes: u64,
    /// The space for the pages and the log; 0 if no outage is planned.
    pub required_disk_bytes: u64,
    pub log_cache_bytes: u64,
}

impl DiskPlan {
    pub fn new(settings: &CellSettings, pool: &Pool) -> Self {
        let plan = &settings.build_capacity_plan();
        let load = compute_log_node_load(pool, &plan.into(), &plan.into());
        let default_cache_mib =
            estimate_log_cache_mib(load.page_bytes).max(MIN_DEFAULT_LOG_CACHE_MIB);
        let log_cache_bytes = settings.log_cache_mib.unwrap_or(default_cache_mib) * MIB;
        let planned_bytes = load.compute_log_limit_bytes(settings.planned_outage_hours);
        let log_limit_bytes = match settings.log_disk_limit_mib {
            Some(limit_mib) => limit_mib * MIB,
            None => planned_bytes.max(MIN_DEFAULT_LOG_LIMIT_MIB * MIB),
        };
        let disk_bytes = log_limit_bytes.saturating_add(settings.page_disk_mib * MIB);
        let (required_log_bytes, required_disk_bytes) =
            if settings.planned_outage_hours > 0.0 { (planned_bytes, disk_bytes) } else { (0, 0) };
        Self { log_limit_bytes, required_log_bytes, required_disk_bytes, log_cache_bytes }
    }
}

impl RegionConfig {
    pub fn build_disk_plan(&self, cell: &CellConfig) -> DiskPlan {
        DiskPlan::new(&cell.settings, &Pool::from(&self.build_node_entries(cell)))
    }

    /// Describes each cell whose `log_disk_limit_mib` does not last for `planned_outage_hours`.
    /// A cell on loopback has no zone to lose.
    pub fn list_retention_warnings(&self) -> Vec<String> {
        let describe_shortfall = |cell: &CellConfig| {
            let plan = self.build_disk_plan(cell);
            let is_local = cell.nodes.iter().all(|node| node.address.is_loopback());
            (plan.log_limit_bytes < plan.required_log_bytes && !is_local).then(|| {
                format!(
                    "{} has log_disk_limit_mib = {}, but planned_outage_hours = {} needs {}",
                    cell.name,
                    plan.log_limit_bytes / MIB,
                    cell.settings.planned_outage_hours,
                    plan.required_log_bytes.div_ceil(MIB)
                )
            })
        };
        self.cells.iter().filter_map(describe_shortfall).collect()
    }
}
