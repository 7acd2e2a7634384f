//! Applies the capacity check to a cell's configuration.

use std::array;

use celldb_config::{CellConfig, CellSettings, RegionConfig};
use celldb_placement::capacity::{
    DatabaseDemand, DatabaseLimit, NodeResources, Pool, list_database_limits,
};
use celldb_protocol::map::Role;

/// Returns how many databases of the planned size `cell` can serve with a zone gone.
pub fn compute_database_limit(config: &RegionConfig, cell: &CellConfig) -> DatabaseLimit {
    let count_nodes = |role| {
        array::from_fn(|index| {
            cell.list_nodes(role).filter(|node| node.zone == config.zones[index]).count()
        })
    };
    let pool = Pool {
        gateways: count_nodes(Role::Gateway),
        compute_nodes: count_nodes(Role::Compute),
        log_nodes: count_nodes(Role::Log),
    };
    let demand = DatabaseDemand {
        requests_per_second: cell.settings.planned_requests_per_second,
        connection_count: cell.settings.planned_connections,
        size_mib: cell.settings.planned_size_mib,
    };
    list_database_limits(&pool, &demand, &get_node_resources(&cell.settings))[0]
}

pub fn get_node_resources(settings: &CellSettings) -> NodeResources {
    NodeResources {
        gateway_connection_count: settings.max_client_connections.into(),
        session_memory_mib: settings.session_memory_mib as f64,
        page_disk_mib: settings.page_disk_mib as f64,
    }
}
