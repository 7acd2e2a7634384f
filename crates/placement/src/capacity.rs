//! The static capacity check: how many databases fit in a cell that has lost a zone.

use std::collections::BTreeMap;
use std::{array, fmt};

use celldb_protocol::map::{CapacityPlan, NodeEntry, Role};
use celldb_protocol::{CellMap, NodeId, ZONE_COUNT};

use crate::change::{ChangeResult, require};
use crate::retention::LogNodeLoad;

/// CPU time per request of the payment workload, with data in the cache. The log figure is per
/// replica. docs/capacity.md gives the measurement.
const GATEWAY_CPU_MICROSECONDS: f64 = 75.0;
const COMPUTE_CPU_MICROSECONDS: f64 = 150.0;
const LOG_CPU_MICROSECONDS: f64 = 17.0;
/// A node is one event loop. The rest of its core absorbs bursts and the backlog of a takeover.
const USABLE_CPU_MICROSECONDS_PER_SECOND: f64 = 700_000.0;
/// What a compute node keeps outside its page cache, for an idle database and for a connection.
const SESSION_MEMORY_MIB: f64 = 32.0 / 1024.0;
/// What a request of the payment workload adds to the log of each replica, on average.
const LOG_BYTES_PER_REQUEST: f64 = 520.0;
/// Page files are larger than the databases in them.
const DISK_OVERHEAD_FACTOR: f64 = 1.15;

const MIN_POOL: Pool =
    Pool { gateways: [1; ZONE_COUNT], compute_nodes: [1; ZONE_COUNT], log_nodes: [3; ZONE_COUNT] };
/// A role cannot use more nodes per zone than a cell has placement groups by default.
const MAX_NODES_PER_ZONE: usize = 64;

/// What one database uses at peak, on average.
#[derive(Clone, Copy, Debug)]
pub struct DatabaseDemand {
    pub requests_per_second: f64,
    pub connection_count: f64,
    pub size_mib: f64,
}

/// What one node offers, besides one core.
#[derive(Clone, Copy, Debug)]
pub struct NodeResources {
    pub gateway_connection_count: f64,
    pub session_memory_mib: f64,
    pub page_disk_mib: f64,
}

/// The number of a cell's nodes in each zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pool {
    pub gateways: [usize; ZONE_COUNT],
    pub compute_nodes: [usize; ZONE_COUNT],
    pub log_nodes: [usize; ZONE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resource {
    GatewayCpu,
    GatewayConnections,
    ComputeCpu,
    ComputeMemory,
    LogCpu,
    LogDisk,
}

/// How many databases one resource can hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DatabaseLimit {
    pub database_count: usize,
    pub resource: Resource,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "one cell would need more than {MAX_NODES_PER_ZONE} nodes per zone for {0}; use more cells"
)]
pub struct PoolTooLarge(pub Resource);

/// Returns the limit of every resource, lowest first, after the worst loss of a zone plus one more
/// log node.
pub fn list_database_limits(
    pool: &Pool,
    demand: &DatabaseDemand,
    node: &NodeResources,
) -> [DatabaseLimit; 6] {
    let count_survivors = |counts: [usize; ZONE_COUNT]| {
        (counts.iter().sum::<usize>() - counts.iter().max().unwrap_or(&0)) as f64
    };
    let (gateways, compute_nodes) =
        (count_survivors(pool.gateways), count_survivors(pool.compute_nodes));
    let log_nodes = pool.count_surviving_log_nodes();
    let (cpu, rate) = (USABLE_CPU_MICROSECONDS_PER_SECOND, demand.requests_per_second);
    let session_count = demand.connection_count + 1.0;
    let mut limits = [
        (Resource::GatewayCpu, gateways * cpu, rate * GATEWAY_CPU_MICROSECONDS),
        (
            Resource::GatewayConnections,
            gateways * node.gateway_connection_count,
            demand.connection_count,
        ),
        (Resource::ComputeCpu, compute_nodes * cpu, rate * COMPUTE_CPU_MICROSECONDS),
        (
            Resource::ComputeMemory,
            compute_nodes * node.session_memory_mib,
            session_count * SESSION_MEMORY_MIB,
        ),
        (Resource::LogCpu, log_nodes * cpu, 2.0 * rate * LOG_CPU_MICROSECONDS),
        (Resource::LogDisk, log_nodes * node.page_disk_mib, demand.size_mib * DISK_OVERHEAD_FACTOR),
    ]
    .map(|(resource, supply, usage)| DatabaseLimit {
        database_count: (supply / usage) as usize,
        resource,
    });
    limits.sort_unstable();
    limits
}

/// Returns the lowest limit of a cell with `nodes`.
pub fn compute_database_limit(
    nodes: &BTreeMap<NodeId, NodeEntry>,
    plan: &CapacityPlan,
) -> DatabaseLimit {
    list_database_limits(&nodes.into(), &plan.into(), &plan.into())[0]
}

/// Returns the load of each log node of `pool` at its database limit, after the same loss.
pub fn compute_log_node_load(
    pool: &Pool,
    demand: &DatabaseDemand,
    node: &NodeResources,
) -> LogNodeLoad {
    let [limit, ..] = list_database_limits(pool, demand, node);
    let database_count = limit.database_count as f64 / pool.count_surviving_log_nodes().max(1.0);
    let requests_per_second = 2.0 * database_count * demand.requests_per_second;
    LogNodeLoad {
        log_bytes_per_second: requests_per_second * LOG_BYTES_PER_REQUEST,
        page_bytes: database_count * demand.size_mib * f64::from(1 << 20),
    }
}

/// Returns the limit that the cell itself enforces. A map of format 1 has none.
pub fn find_database_limit(map: &CellMap) -> Option<DatabaseLimit> {
    map.capacity_plan.as_ref().map(|plan| compute_database_limit(&map.nodes, plan))
}

/// Refuses the change from `map` to `next` if it leaves more databases past the limit. A cell that
/// is past its limit can thus still delete databases, add nodes and repair itself.
pub(crate) fn check_capacity(map: &CellMap, next: &CellMap) -> ChangeResult {
    let Some(limit) = find_database_limit(next) else { return Ok(()) };
    let count_databases = |map: &CellMap| {
        map.databases.len()
            + map.moves.incoming.values().filter(|copy| !map.is_local_move(copy)).count()
    };
    let previous_excess = find_database_limit(map)
        .map_or(0, |limit| count_databases(map).saturating_sub(limit.database_count));
    let database_count = count_databases(next);
    require(database_count.saturating_sub(limit.database_count) <= previous_excess, || {
        format!(
            "the cell refuses the change: it would have {database_count} databases, but {limit}"
        )
    })
}

/// Returns the smallest pool with equal zones that holds `database_count` databases.
pub fn plan_pool(
    database_count: usize,
    demand: &DatabaseDemand,
    node: &NodeResources,
) -> Result<Pool, PoolTooLarge> {
    let mut pool = MIN_POOL;
    loop {
        let [limit, ..] = list_database_limits(&pool, demand, node);
        if limit.database_count >= database_count {
            return Ok(pool);
        }
        let counts = match limit.resource.get_role() {
            Role::Gateway => &mut pool.gateways,
            Role::Compute => &mut pool.compute_nodes,
            _ => &mut pool.log_nodes,
        };
        if counts[0] == MAX_NODES_PER_ZONE {
            return Err(PoolTooLarge(limit.resource));
        }
        *counts = counts.map(|count| count + 1);
    }
}

impl Pool {
    /// Returns the log nodes of the smallest zone, less one. Each zone holds two replicas of the log
    /// and one of the pages, whatever the other zones do.
    fn count_surviving_log_nodes(&self) -> f64 {
        self.log_nodes.iter().min().map_or(0, |count| count.saturating_sub(1)) as f64
    }
}

impl From<&BTreeMap<NodeId, NodeEntry>> for Pool {
    fn from(nodes: &BTreeMap<NodeId, NodeEntry>) -> Self {
        let count_nodes = |role| {
            array::from_fn(|index| {
                nodes
                    .values()
                    .filter(|node| node.role == role && usize::from(node.zone.0) == index)
                    .count()
            })
        };
        Self {
            gateways: count_nodes(Role::Gateway),
            compute_nodes: count_nodes(Role::Compute),
            log_nodes: count_nodes(Role::Log),
        }
    }
}

impl From<&CapacityPlan> for DatabaseDemand {
    fn from(plan: &CapacityPlan) -> Self {
        let get_average = |total: u64| total as f64 / CapacityPlan::DATABASE_COUNT;
        Self {
            requests_per_second: get_average(plan.requests_per_second),
            connection_count: get_average(plan.connection_count),
            size_mib: get_average(plan.size_mib),
        }
    }
}

impl From<&CapacityPlan> for NodeResources {
    fn from(plan: &CapacityPlan) -> Self {
        Self {
            gateway_connection_count: plan.max_client_connections as f64,
            session_memory_mib: plan.session_memory_mib as f64,
            page_disk_mib: plan.page_disk_mib as f64,
        }
    }
}

impl Resource {
    pub fn get_role(self) -> Role {
        match self {
            Self::GatewayCpu | Self::GatewayConnections => Role::Gateway,
            Self::ComputeCpu | Self::ComputeMemory => Role::Compute,
            Self::LogCpu | Self::LogDisk => Role::Log,
        }
    }
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self {
            Self::GatewayCpu | Self::ComputeCpu | Self::LogCpu => "CPU",
            Self::GatewayConnections => "connections",
            Self::ComputeMemory => "memory",
            Self::LogDisk => "disk",
        };
        write!(formatter, "{} {name}", self.get_role())
    }
}

impl fmt::Display for DatabaseLimit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { database_count, resource } = self;
        write!(
            formatter,
            "room for {database_count} databases with a zone gone, limited by {resource}"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeResources = NodeResources {
        gateway_connection_count: 1000.0,
        session_memory_mib: 1024.0,
        page_disk_mib: 1e6,
    };

    #[test]
    fn assumes_loss_of_largest_zone() {
        let demand =
            DatabaseDemand { requests_per_second: 0.0, connection_count: 10.0, size_mib: 0.0 };
        let [limit, ..] =
            list_database_limits(&Pool { gateways: [1, 9, 2], ..MIN_POOL }, &demand, &NODE);
        assert_eq!(
            limit,
            DatabaseLimit { database_count: 300, resource: Resource::GatewayConnections }
        );
    }

    #[test]
    fn plans_pool_from_which_no_node_can_be_removed() {
        let demand =
            DatabaseDemand { requests_per_second: 100.0, connection_count: 3.0, size_mib: 5000.0 };
        let pool = plan_pool(4000, &demand, &NODE).unwrap();
        let get_limit = |pool| list_database_limits(&pool, &demand, &NODE)[0].database_count;
        let shrink = |counts: [usize; ZONE_COUNT]| counts.map(|count| count - 1);
        assert!(get_limit(pool) >= 4000);
        assert!(get_limit(Pool { gateways: shrink(pool.gateways), ..pool }) < 4000);
        assert!(get_limit(Pool { compute_nodes: shrink(pool.compute_nodes), ..pool }) < 4000);
        assert!(get_limit(Pool { log_nodes: shrink(pool.log_nodes), ..pool }) < 4000);
        let demand = DatabaseDemand { size_mib: 1e6, ..demand };
        assert_eq!(plan_pool(4000, &demand, &NODE), Err(PoolTooLarge(Resource::LogDisk)));
    }
}
