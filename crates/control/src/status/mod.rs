//! The state of a region, read from its nodes without the help of control.
//!
//! These types are also the JSON output of `celldb status`.

mod collect;
mod summarize;

use std::fmt;

use celldb_protocol::FormatVersion;
use celldb_protocol::map::{Role, Rollback};
pub use collect::get_status;
pub(crate) use collect::{get_cell_status, observe_cell, query_role};
use serde::Serialize;

use crate::DuplicateNames;

#[derive(Debug, Default, Serialize)]
pub struct RegionStatus {
    pub cells: Vec<CellStatus>,
    pub nodes: Vec<NodeStatus>,
    pub databases: Vec<DatabaseStatus>,
    pub duplicate_names: DuplicateNames,
}

#[derive(Debug, Serialize)]
pub struct CellStatus {
    pub name: String,
    pub health: Health,
    pub rollback: Option<Rollback>,
    /// Whether a recovery waits for absent log nodes or for an operator.
    pub has_unverified_disks: bool,
    /// The databases that refuse clients, because another cell had their name at an acceptance.
    pub duplicate_databases: Vec<String>,
    /// `None` if no log node served the map.
    pub map_version: Option<u64>,
    /// The active one.
    pub format_version: Option<FormatVersion>,
    pub database_count: usize,
    /// How many databases the capacity check admits.
    pub database_limit: usize,
    /// The log nodes with [`LogStatus::has_unverified_pages`].
    pub verifying_node_count: usize,
    /// The nodes with [`NodeStatus::has_old_addresses`].
    pub outdated_node_count: usize,
    pub zones: Vec<ZoneStatus>,
    /// Includes group 0, which holds the cell map.
    pub groups: Vec<GroupStatus>,
    /// One entry per compute node that answered.
    pub activities: Vec<ActivityStatus>,
    /// Highest rate first.
    pub busiest_databases: Vec<DatabaseLoad>,
    pub suspended_database_count: usize,
    pub quarantined_databases: Vec<QuarantinedDatabase>,
    pub aborted_group_moves: Vec<AbortedGroupMove>,
}

/// A database that the cell has failed to move out of a group that is still too large.
#[derive(Debug, Serialize)]
pub struct AbortedGroupMove {
    pub name: String,
    pub reason: String,
}

#[derive(Debug, Serialize)]
pub struct QuarantinedDatabase {
    pub name: String,
    /// How its last owner failed.
    pub cause: String,
}

/// The requests that a compute node has finished in the last few seconds.
#[derive(Debug, Serialize)]
pub struct ActivityStatus {
    pub node: String,
    pub requests_per_second: f64,
    pub median_latency_ms: f64,
    pub p99_latency_ms: f64,
    /// The groups that the node has acquired since it started.
    pub takeover_count: u64,
    /// The groups that the node has handed to others since it started.
    pub handoff_count: u64,
}

#[derive(Debug, Serialize)]
pub struct DatabaseLoad {
    pub name: String,
    /// Zero unless the database is among the first ten of its node by this measure.
    pub requests_per_second: f64,
    /// Of one core. Zero likewise, and below 1%.
    pub cpu_percent: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Every node is up without a problem, every group has an owner, and every replica is caught up.
    Healthy,
    /// Every group has an owner and readable pages.
    Degraded,
    /// Some group has no owner or no readable pages, or no gateway can serve every group.
    Unavailable,
}

#[derive(Debug, Serialize)]
pub struct ZoneStatus {
    pub name: String,
    pub node_count: usize,
    pub up_node_count: usize,
    /// Whether the other zones now have a gateway, a compute node, and every group's write quorum
    /// and pages.
    pub is_loss_survivable: bool,
    /// The share of one core per surviving node that would stay idle at the current load if this
    /// zone were lost, for the busiest role. It is negative if the load would not fit.
    pub cpu_headroom_percent: Option<i64>,
    /// Likewise for `max_client_connections` of the gateways.
    pub connection_headroom_percent: Option<i64>,
    /// Likewise for `session_memory_mib` of the compute nodes.
    pub memory_headroom_percent: Option<i64>,
    /// The free part of the fullest file system of a surviving log node.
    pub disk_headroom_percent: Option<i64>,
    /// The part of `disk_iops` that the busiest surviving log node would have left.
    pub io_headroom_percent: Option<i64>,
    /// The part of the surviving compute nodes' caches that the stored data's hot pages leave.
    pub cache_headroom_percent: Option<i64>,
    /// The part of the surviving gateways' CPU that would stay idle if all clients reconnected.
    pub login_headroom_percent: Option<i64>,
    /// The part of its cache that the indexes of the fullest surviving log node leave.
    pub index_headroom_percent: Option<i64>,
}

#[derive(Debug, Serialize)]
pub struct GroupStatus {
    pub id: u16,
    pub generation: u32,
    /// The counter of the highest promised epoch. Every takeover or handoff raises it.
    pub epoch_counter: u64,
    pub owner: Option<String>,
    pub replicas: Vec<String>,
    /// The replicas that vote, have no hole in their log, and have current pages if they keep any.
    pub caught_up_replicas: Vec<String>,
    pub is_repairing: bool,
}

#[derive(Debug, Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub cell: Option<String>,
    pub zone: String,
    pub is_up: bool,
    /// Why the node did not answer.
    pub error: Option<String>,
    /// Why the node cannot do its job although it is up.
    pub problems: Vec<String>,
    pub is_drained: bool,
    /// Whether the node cannot dial some configured node until it restarts with the current file.
    pub has_old_addresses: bool,
    pub release: Option<String>,
    pub newest_format_version: Option<FormatVersion>,
    pub uptime_seconds: Option<u64>,
    pub cpu_percent: Option<u32>,
    pub resident_bytes: Option<u64>,
    pub owned_group_count: usize,
    pub log: Option<LogStatus>,
}

/// The part of a node's status that only log nodes have.
#[derive(Debug, Serialize)]
pub struct LogStatus {
    pub log_bytes: u64,
    /// The size at which the log reaches its limit or fills the disk.
    pub log_capacity_bytes: u64,
    /// The time until then at the last minute's rate. `None` if the space is not shrinking.
    pub seconds_until_disk_full: Option<u64>,
    pub is_disk_full: bool,
    pub replica_count: usize,
    pub caught_up_replica_count: usize,
    pub missing_record_count: u64,
    /// Committed records that the node's pages have yet to apply.
    pub unapplied_record_count: u64,
    pub missing_page_count: u64,
    pub page_bytes: u64,
    /// True from a restart until the scrubber has read every page once.
    pub has_unverified_pages: bool,
}

#[derive(Debug, Serialize)]
pub struct DatabaseStatus {
    pub name: String,
    pub cell: String,
    pub group: u16,
    /// `None` during a takeover.
    pub owner: Option<String>,
    pub replicas: Vec<String>,
}

pub(crate) fn describe_rollback(cell: &str) -> String {
    format!(
        "{cell} was rolled back or cloned, and may lack commits; to continue from its present state, \
         run `celldb accept-state --cell {cell}`"
    )
}

impl CellStatus {
    /// Returns whether the cell has stopped for evidence that an operator can override.
    pub fn needs_acceptance(&self) -> bool {
        self.has_unverified_disks || self.rollback == Some(Rollback::FoundAtStart)
    }
}

impl RegionStatus {
    /// Fails if the region waits for an operator's decision, and names the command for it.
    pub fn require_no_decision(&self) -> anyhow::Result<()> {
        for CellStatus { name, rollback, has_unverified_disks, .. } in &self.cells {
            anyhow::ensure!(rollback.is_none(), describe_rollback(name));
            anyhow::ensure!(
                !has_unverified_disks,
                "{name} cannot verify that its disks are current; start its other nodes with their own \
                 disks, or accept a possible loss with `celldb accept-state --cell {name}`"
            );
        }
        self.duplicate_names.require_empty()?;
        for CellStatus { name, duplicate_databases, .. } in &self.cells {
            anyhow::ensure!(
                duplicate_databases.is_empty(),
                "{name} refuses the clients of {} until `celldb accept-state --cell {name}`",
                duplicate_databases.join(", ")
            );
        }
        Ok(())
    }

    /// Returns whether every cell is [`Health::Healthy`].
    pub fn is_healthy(&self) -> bool {
        self.cells.iter().all(|cell| cell.health == Health::Healthy)
    }

    pub fn find_database(&self, name: &str) -> Option<&DatabaseStatus> {
        self.databases.iter().find(|database| database.name == name)
    }
}

impl fmt::Display for Health {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Healthy => "healthy",
            Self::Degraded => "degraded",
            Self::Unavailable => "unavailable",
        })
    }
}
