//! Applies the capacity check to a cell's configuration.

use celldb_config::{CellConfig, CellSettings, RegionConfig};
use celldb_placement::capacity::{self, DatabaseLimit, NodeResources};

/// Returns how many databases of the planned size `cell` can serve with a zone gone.
pub fn compute_database_limit(config: &RegionConfig, cell: &CellConfig) -> DatabaseLimit {
    let plan = cell.settings.build_capacity_plan();
    capacity::compute_database_limit(&config.build_node_entries(cell), &plan)
}

pub fn get_node_resources(settings: &CellSettings) -> NodeResources {
    (&settings.build_capacity_plan()).into()
}
