//! The static capacity check: how many databases fit in a cell that has lost a zone.

use std::collections::{BTreeMap, HashSet};
use std::ops::Mul;
use std::{array, fmt};

use celldb_protocol::map::{CapacityPlan, NodeEntry, Role};
use celldb_protocol::{CellMap, NodeId, ZONE_COUNT};

use crate::change::{ChangeResult, require};
use crate::retention::LogNodeLoad;

/// What a request of the payment workload costs. The figures for log nodes are those of one of the
/// two surviving zones, and their CPU is that of the event loop. docs/capacity.md gives the method.
const GATEWAY_CPU_MICROSECONDS: f64 = 75.0;
const COMPUTE_CPU_MICROSECONDS: Usage = Usage { cached: 150.0, cold: 240.0 };
const LOG_CPU_MICROSECONDS: Usage = Usage { cached: 34.0, cold: 85.0 };
const DEVICE_OPERATIONS: Usage = Usage { cached: 0.25, cold: 1.7 };
/// Of a core, since a node has one event loop, and of a disk's operations. The rest absorbs bursts
/// and the backlog of a takeover.
pub(crate) const USABLE_SHARE: f64 = 0.7;
/// The cold figures assume that interior pages are cached, which are this part of a database, and
/// also the roots and last leaves of its B-trees.
const HOT_SHARE: f64 = 0.01;
const MIN_HOT_MIB: f64 = 32.0 / 1024.0;
/// What a compute node keeps outside its page cache, for an idle database and for a connection.
const SESSION_MEMORY_MIB: f64 = 32.0 / 1024.0;
/// The same for each table of a schema, with its columns and indexes.
const TABLE_MEMORY_MIB: f64 = 5.0 / 1024.0;
/// A login with TLS costs this much on a gateway, and on a compute node.
const GATEWAY_LOGIN_MICROSECONDS: f64 = 450.0;
const COMPUTE_LOGIN_MICROSECONDS: f64 = 200.0;
/// What each table adds to the opening of its database.
const TABLE_LOAD_MICROSECONDS: f64 = 50.0;
/// After a cold start without a zone, which takes 5 s, all clients are back within this time. Their
/// requests return with them, so the mean rate is half of the peak.
const RECONNECT_SECONDS: f64 = 10.0;
/// A log node's cache holds the indexes of its pages if it is this share of them, plus a constant.
const INDEX_CACHE_SHARE: f64 = 0.004;
const BASE_LOG_CACHE_MIB: f64 = 16.0;
/// What a request of the payment workload adds to the log of each replica, on average.
const LOG_BYTES_PER_REQUEST: f64 = 800.0;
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
    pub table_count: f64,
}

/// What one node offers, besides one core.
#[derive(Clone, Copy, Debug)]
pub struct NodeResources {
    pub gateway_connection_count: f64,
    pub session_memory_mib: f64,
    pub page_disk_mib: f64,
    pub disk_iops: f64,
    pub compute_cache_mib: f64,
    /// Infinite if the cache is sized to fit the pages.
    pub log_cache_mib: f64,
}

/// The use of a resource by data that is in the compute nodes' caches, and by data that is not.
#[derive(Clone, Copy)]
struct Usage {
    cached: f64,
    cold: f64,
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
    LogIo,
    ComputeCache,
    GatewayLogins,
    ComputeStartup,
    LogCache,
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
) -> [DatabaseLimit; 11] {
    let (gateways, compute_nodes) =
        (count_survivors(pool.gateways), count_survivors(pool.compute_nodes));
    let log_nodes = pool.count_surviving_log_nodes();
    let (cpu, rate) = (USABLE_SHARE * 1e6, demand.requests_per_second);
    let session_count = demand.connection_count + 1.0;
    let cache_mib = compute_nodes * node.compute_cache_mib;
    let cached_database_count = cache_mib / demand.size_mib;
    let startup_microseconds = demand.connection_count * COMPUTE_LOGIN_MICROSECONDS
        + demand.table_count * TABLE_LOAD_MICROSECONDS;
    let mut limits = [
        (Resource::GatewayCpu, gateways * cpu, (GATEWAY_CPU_MICROSECONDS * rate).into()),
        (
            Resource::GatewayConnections,
            gateways * node.gateway_connection_count,
            demand.connection_count.into(),
        ),
        (Resource::ComputeCpu, compute_nodes * cpu, COMPUTE_CPU_MICROSECONDS * rate),
        (
            Resource::ComputeMemory,
            compute_nodes * node.session_memory_mib,
            (session_count * SESSION_MEMORY_MIB + demand.table_count * TABLE_MEMORY_MIB).into(),
        ),
        (Resource::ComputeCache, cache_mib, estimate_hot_mib(demand.size_mib).into()),
        (Resource::LogCpu, log_nodes * cpu, LOG_CPU_MICROSECONDS * rate),
        (
            Resource::LogDisk,
            log_nodes * node.page_disk_mib,
            (demand.size_mib * DISK_OVERHEAD_FACTOR).into(),
        ),
        (Resource::LogIo, log_nodes * node.disk_iops * USABLE_SHARE, DEVICE_OPERATIONS * rate),
        (
            Resource::GatewayLogins,
            gateways,
            estimate_reconnect_cores(
                demand.connection_count,
                GATEWAY_CPU_MICROSECONDS * rate / 1e6,
            )
            .into(),
        ),
        (
            Resource::ComputeStartup,
            compute_nodes * 1e6,
            (startup_microseconds / RECONNECT_SECONDS + COMPUTE_CPU_MICROSECONDS.cold * rate / 2.0)
                .into(),
        ),
        (
            Resource::LogCache,
            // Databases without data need no index, even in a cache that has no room.
            log_nodes * (node.log_cache_mib - BASE_LOG_CACHE_MIB).max(f64::MIN_POSITIVE),
            (demand.size_mib * INDEX_CACHE_SHARE).into(),
        ),
    ]
    .map(|(resource, supply, usage): (_, _, Usage)| DatabaseLimit {
        database_count: usage.count_databases(supply, cached_database_count) as usize,
        resource,
    });
    limits.sort_unstable();
    limits
}

/// Returns the cores that gateways need while `connection_count` clients reconnect, whose requests
/// need `request_cores` once they are all back.
pub fn estimate_reconnect_cores(connection_count: f64, request_cores: f64) -> f64 {
    connection_count * GATEWAY_LOGIN_MICROSECONDS / 1e6 / RECONNECT_SECONDS + request_cores / 2.0
}

/// Returns the cache in which a log node can keep the indexes of `page_bytes` of pages.
pub fn estimate_log_cache_mib(page_bytes: f64) -> u64 {
    (BASE_LOG_CACHE_MIB + INDEX_CACHE_SHARE * page_bytes / f64::from(1 << 20)).ceil() as u64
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
    let previous_excess = find_database_limit(map)
        .map_or(0, |limit| count_names(map).saturating_sub(limit.database_count));
    let database_count = count_names(next);
    require(database_count.saturating_sub(limit.database_count) <= previous_excess, || {
        format!(
            "the cell refuses the change: it would have {database_count} databases, but {limit}"
        )
    })
}

/// Counts a database and its copies once. No step of a move after `Prepare` adds a name to a map, so
/// none is refused for lack of room.
fn count_names(map: &CellMap) -> usize {
    let copies = map.moves.incoming.values().map(|incoming| &incoming.entry);
    map.databases.values().chain(copies).map(|entry| &entry.name).collect::<HashSet<_>>().len()
}

/// Returns the cache that each compute node of `pool` needs for `database_count` databases.
pub fn plan_cache_mib(database_count: usize, demand: &DatabaseDemand, pool: &Pool) -> u64 {
    let hot_mib = database_count as f64 * estimate_hot_mib(demand.size_mib);
    (hot_mib / count_survivors(pool.compute_nodes)) as u64 + 1
}

/// Returns the smallest pool with equal zones that holds `database_count` databases, once its compute
/// nodes have the caches of [`plan_cache_mib`].
pub fn plan_pool(
    database_count: usize,
    demand: &DatabaseDemand,
    node: &NodeResources,
) -> Result<Pool, PoolTooLarge> {
    let mut pool = MIN_POOL;
    loop {
        let Some(limit) = list_database_limits(&pool, demand, node).into_iter().find(|limit| {
            limit.database_count < database_count && limit.resource != Resource::ComputeCache
        }) else {
            return Ok(pool);
        };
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

/// Returns the part of a database of `size_mib` that must be cached.
pub fn estimate_hot_mib(size_mib: f64) -> f64 {
    size_mib.min(MIN_HOT_MIB + size_mib * HOT_SHARE)
}

fn count_survivors(counts: [usize; ZONE_COUNT]) -> f64 {
    (counts.iter().sum::<usize>() - counts.iter().max().unwrap_or(&0)) as f64
}

impl Usage {
    /// Returns how many databases fit into `supply` if the caches hold `cached_database_count`.
    fn count_databases(self, supply: f64, cached_database_count: f64) -> f64 {
        let savings = cached_database_count * (self.cold - self.cached);
        (supply / self.cached).min((supply + savings) / self.cold)
    }
}

impl From<f64> for Usage {
    fn from(amount: f64) -> Self {
        Self { cached: amount, cold: amount }
    }
}

impl Mul<f64> for Usage {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { cached: self.cached * factor, cold: self.cold * factor }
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
            table_count: get_average(plan.table_count),
        }
    }
}

impl From<&CapacityPlan> for NodeResources {
    fn from(plan: &CapacityPlan) -> Self {
        Self {
            gateway_connection_count: plan.max_client_connections as f64,
            session_memory_mib: plan.session_memory_mib as f64,
            page_disk_mib: plan.page_disk_mib as f64,
            disk_iops: plan.disk_iops as f64,
            compute_cache_mib: plan.compute_cache_mib as f64,
            log_cache_mib: plan.log_cache_mib.map_or(f64::INFINITY, |size| size as f64),
        }
    }
}

impl Resource {
    pub fn get_role(self) -> Role {
        match self {
            Self::GatewayCpu | Self::GatewayConnections | Self::GatewayLogins => Role::Gateway,
            Self::ComputeCpu | Self::ComputeMemory | Self::ComputeCache | Self::ComputeStartup => {
                Role::Compute
            }
            Self::LogCpu | Self::LogDisk | Self::LogIo | Self::LogCache => Role::Log,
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
            Self::ComputeCache | Self::LogCache => "cache",
            Self::GatewayLogins => "logins",
            Self::ComputeStartup => "start-up",
            Self::LogIo => "I/O",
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
        disk_iops: 1e5,
        compute_cache_mib: 1e5,
        log_cache_mib: f64::INFINITY,
    };

    #[test]
    fn assumes_loss_of_largest_zone() {
        let demand = DatabaseDemand {
            requests_per_second: 0.0,
            connection_count: 10.0,
            size_mib: 0.0,
            table_count: 0.0,
        };
        let [limit, ..] =
            list_database_limits(&Pool { gateways: [1, 9, 2], ..MIN_POOL }, &demand, &NODE);
        assert_eq!(
            limit,
            DatabaseLimit { database_count: 300, resource: Resource::GatewayConnections }
        );
    }

    #[test]
    fn counts_io_and_cache_only_for_data_that_is_not_cached() {
        let node = NodeResources { disk_iops: 2000.0, compute_cache_mib: 1024.0, ..NODE };
        let get_limit = |size_mib| {
            let demand = DatabaseDemand {
                requests_per_second: 10.0,
                connection_count: 1.0,
                size_mib,
                table_count: 0.0,
            };
            list_database_limits(&MIN_POOL, &demand, &node)[0]
        };
        let limits = [1.0, 100.0, 5000.0].map(get_limit);
        let expected = [Resource::ComputeCpu, Resource::LogIo, Resource::ComputeCache];
        assert_eq!(limits.map(|limit| limit.resource), expected);
        assert!(limits.is_sorted_by(|larger, smaller| larger > smaller), "{limits:?}");
    }

    #[test]
    fn counts_logins_schemas_and_indexes() {
        let idle = DatabaseDemand {
            requests_per_second: 0.0,
            connection_count: 0.0,
            size_mib: 0.0,
            table_count: 0.0,
        };
        let large_node =
            NodeResources { gateway_connection_count: 1e6, session_memory_mib: 1e6, ..NODE };
        let (many_tables, stored_data) = (
            DatabaseDemand { table_count: 300.0, ..idle },
            DatabaseDemand { size_mib: 70.0, ..idle },
        );
        for (demand, node, resource, database_count) in [
            (
                DatabaseDemand { connection_count: 30.0, ..idle },
                large_node,
                Resource::GatewayLogins,
                1481,
            ),
            (
                many_tables,
                NodeResources { session_memory_mib: 512.0, ..NODE },
                Resource::ComputeMemory,
                684,
            ),
            (many_tables, large_node, Resource::ComputeStartup, 1333),
            (stored_data, NodeResources { log_cache_mib: 32.0, ..NODE }, Resource::LogCache, 114),
            (idle, NodeResources { log_cache_mib: 1.0, ..NODE }, Resource::ComputeMemory, 65_536),
        ] {
            let [limit, ..] = list_database_limits(&MIN_POOL, &demand, &node);
            assert_eq!(limit, DatabaseLimit { database_count, resource });
        }
    }

    #[test]
    fn plans_pool_from_which_no_node_can_be_removed() {
        let demand = DatabaseDemand {
            requests_per_second: 100.0,
            connection_count: 3.0,
            size_mib: 5000.0,
            table_count: 0.0,
        };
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
