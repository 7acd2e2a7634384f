//! The cell map: everything that a cell needs to serve without the control plane.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::archive::ArchiveEntry;
use crate::credentials::Credentials;
use crate::moves::{IncomingMove, Moves};
use crate::quarantine::{CrashCause, CrashRecord};
use crate::{DatabaseId, FormatVersion, GroupId, NodeId, Since, ZoneId};

/// The replicas of the cell map in each zone. It has fewer only while log nodes are absent.
pub const MAP_MEMBERS_PER_ZONE: usize = 3;

/// The map is stored as pages and replicated as byte-range deltas. The large, append-only field
/// comes first, so that a change to a later field moves few bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CellMap {
    pub databases: BTreeMap<DatabaseId, DatabaseEntry>,
    /// Deleted databases whose pages the group's owner has yet to remove.
    pub deleted_databases: BTreeMap<DatabaseId, GroupId>,
    /// The highest identifier that any database has had.
    pub last_database_id: DatabaseId,
    pub nodes: BTreeMap<NodeId, NodeEntry>,
    /// Includes [`GroupId::MAP`], whose members are page replicas and are also its succession order.
    pub groups: BTreeMap<GroupId, GroupPlacement>,
    /// Increases with every change. The initial map has version 1.
    pub version: u64,
    /// A random number that tells this cell's archive from that of an earlier cell of the same name.
    pub history_id: Option<u64>,
    pub moves: Moves,
    /// Control raises it to fence off its changes that may still be in flight.
    pub control_term: u64,
    /// The databases that have made a compute node fail.
    pub crashes: BTreeMap<DatabaseId, CrashRecord>,
    /// The map refuses any change after which its databases would not fit this plan.
    pub capacity_plan: Option<CapacityPlan>,
    /// Those of `databases` that a restore or an import is still loading.
    pub staged_databases: BTreeSet<DatabaseId>,
    /// What the data groups used when that last changed noticeably.
    pub group_usage: BTreeMap<GroupId, GroupUsage>,
    /// The data groups whose members may rightly all be empty. No node takes one of them over, so
    /// they have no data.
    pub unstarted_groups: BTreeSet<GroupId>,
    pub archive: ArchiveEntry,
    /// Set from the discovery that the cell has lost commits until an operator accepts its state.
    pub rollback: Option<Rollback>,
    /// The databases whose name another cell had at the last acceptance. They refuse clients.
    pub duplicate_databases: BTreeSet<DatabaseId>,
    /// The active version. Nodes store nothing in a newer format, and refuse peers that lack this one.
    pub format_version: FormatVersion,
}

/// When a cell has discovered that it was rolled back or cloned, in ascending severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rollback {
    /// The cell keeps serving, so that a clone which shares its archive cannot stop it.
    FoundWhileServing,
    /// The cell refuses clients.
    FoundAtStart,
}

/// What a group takes of each of its page replicas. The rates are averages of about the last hour.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupUsage {
    pub page_bytes: u64,
    /// The pages that are fetched or changed.
    pub page_operations_per_second: u32,
    /// Tail replicas receive these too.
    pub log_bytes_per_second: u32,
}

/// The inputs of the capacity check, besides the nodes. The map holds no floating-point numbers, so
/// the demand is that of [`CapacityPlan::DATABASE_COUNT`] average databases together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CapacityPlan {
    pub requests_per_second: u64,
    pub connection_count: u64,
    pub size_mib: u64,
    /// Per gateway.
    pub max_client_connections: u64,
    /// Per compute node.
    pub session_memory_mib: u64,
    /// Per log node.
    pub page_disk_mib: u64,
    /// Per log node.
    pub disk_iops: u64,
    /// Per compute node.
    pub compute_cache_mib: u64,
    #[serde(with = "Since::<6>")]
    pub table_count: u64,
    /// Per log node, unless it is sized to fit the plan.
    #[serde(with = "Since::<6>")]
    pub log_cache_mib: Option<u64>,
}

impl CapacityPlan {
    pub const DATABASE_COUNT: f64 = 1e6;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatabaseEntry {
    pub name: String,
    pub group: GroupId,
    pub user: String,
    pub credentials: Credentials,
}

/// What a server stores to check a SCRAM-SHA-256 proof (RFC 5802).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScramVerifier {
    pub iteration_count: u32,
    pub salt: [u8; 16],
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Compute,
    Gateway,
    Router,
    Control,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub role: Role,
    pub zone: ZoneId,
    /// A drained compute node owns a group only while no other node can. A drained log node is being
    /// removed, and gets a replica only if no other node can take it.
    pub is_drained: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupPlacement {
    /// Increases when a repair begins, is redirected, or finishes. Replicas refuse epochs of
    /// earlier generations.
    pub generation: u32,
    pub members: Vec<Member>,
    /// While a repair is in progress: the next replica set. The group has no owner meanwhile.
    pub target: Option<Vec<Member>>,
    /// Every node that may own the group. The first healthy one should.
    pub succession: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub node: NodeId,
    pub zone: ZoneId,
    /// A page replica keeps pages as well as the log.
    pub keeps_pages: bool,
}

impl CellMap {
    /// Returns whether `database` has been deleted or has left the cell. That is false for a
    /// database that is newer than this map, and for a copy that is still being loaded.
    pub fn is_removed(&self, database: DatabaseId) -> bool {
        database <= self.last_database_id
            && !self.databases.contains_key(&database)
            && !self.moves.incoming.contains_key(&database)
    }

    /// Returns the databases that are not staged.
    pub fn list_published_databases(&self) -> impl Iterator<Item = (DatabaseId, &DatabaseEntry)> {
        let databases = self.databases.iter().map(|(&id, entry)| (id, entry));
        databases.filter(|(id, _)| !self.staged_databases.contains(id))
    }

    pub fn refuses_clients(&self) -> bool {
        self.rollback == Some(Rollback::FoundAtStart)
    }

    /// Returns the last crash that `database` has caused, if it is quarantined.
    pub fn find_quarantine(&self, database: DatabaseId) -> Option<CrashCause> {
        let record = self.crashes.get(&database).filter(|record| record.is_quarantined)?;
        Some(record.last_crash.cause)
    }

    /// Returns whether `incoming` comes from another group of this cell. Names are unique in a region.
    pub fn is_local_move(&self, incoming: &IncomingMove) -> bool {
        let database = incoming.attempt.database;
        self.databases.get(&database).is_some_and(|entry| entry.name == incoming.entry.name)
            && (self.moves.outgoing.get(&database)).is_some_and(|outgoing| {
                outgoing.destination == incoming.source_cell
                    && outgoing.attempt.is_same_move(&incoming.attempt)
            })
    }

    pub fn get_usage(&self, group: GroupId) -> GroupUsage {
        self.group_usage.get(&group).copied().unwrap_or_default()
    }

    pub fn list_nodes(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(move |(_, entry)| entry.role == role).map(|(node, _)| *node)
    }
}

impl GroupPlacement {
    /// Returns the target of the repair in progress, and otherwise the members.
    pub fn get_next_members(&self) -> &[Member] {
        self.target.as_ref().unwrap_or(&self.members)
    }

    /// Iterates over the members and then the target members. A node can occur in both.
    pub fn list_participants(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().chain(self.target.iter().flatten())
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Log => "log",
            Self::Compute => "compute",
            Self::Gateway => "gateway",
            Self::Router => "router",
            Self::Control => "control",
        })
    }
}
