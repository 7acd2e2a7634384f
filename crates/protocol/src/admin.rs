//! Requests that every node answers about its own process (the `Admin` channel).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::identity::{DirectoryOrigin, IncarnationChange};
use crate::{DatabaseId, FormatVersion, NodeId};

pub const MAX_BUSIEST_DATABASE_COUNT: usize = 10;
/// The kind of problem of a log node that is slow or unreachable for a compute node.
pub const IMPEDES_OWNERS: &str = "impedes_owners";
/// The kind of problem of a log node whose recovery waits for absent nodes or for an operator.
pub const UNVERIFIED_DISKS: &str = "unverified_disks";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminMessage {
    GetStatus,
    Status(ProcessStatus),
    /// Asks a gateway or compute node to fetch the cell map with `version` now. It answers with
    /// `MapSynced` once it has that version or a newer one.
    SyncMap {
        version: u64,
    },
    MapSynced {
        version: u64,
    },
    GetDirectoryOrigin,
    /// `None` unless the node is a log node that has read the identity of its data directory.
    DirectoryOrigin(Option<DirectoryOrigin>),
    /// Follows `DirectoryOrigin`. It is empty unless the node is a log node that has been admitted.
    MapMembers(BTreeSet<NodeId>),
    /// Asks a log node to store the change. It answers with `DirectoryOrigin` at once, so the caller
    /// repeats the request until that shows the next incarnation.
    ChangeIncarnation(IncarnationChange),
    /// Restarts a log node whose directory has another incarnation than its process. No reply follows.
    Restart,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProcessStatus {
    pub release: String,
    pub newest_format_version: FormatVersion,
    pub uptime: Duration,
    /// CPU time of all threads during the last second, in percent of one core.
    pub cpu_percent: u32,
    pub resident_bytes: u64,
    /// Use of the resource besides CPU that limits the role: a gateway's client connections, a compute
    /// node's memory outside its page cache, or a log node's file system.
    pub usage_percent: u32,
    /// A log node's share of the reads and writes of its block device during the last second.
    pub device_operation_count: u64,
    /// Why the process cannot do its job, by kind. It is empty if the process is healthy.
    pub problems: BTreeMap<String, String>,
    /// Only compute nodes have one.
    pub activity: Option<Activity>,
    /// The `host:port` at which the process dials each node, from the file that it started with.
    pub peer_addresses: BTreeMap<NodeId, String>,
    /// For each cell in that file, digests of its secret and of its nodes with the process's role.
    /// Only gateways and compute nodes have any.
    pub cell_digests: BTreeMap<String, Vec<u64>>,
}

/// The requests that a compute node has finished in the last few seconds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Activity {
    pub requests_per_second: f64,
    /// From a request's arrival on the node until its reply, which includes the wait for a quorum.
    pub median_latency: Duration,
    pub p99_latency: Duration,
    /// Requests per second of at most [`MAX_BUSIEST_DATABASE_COUNT`] databases, highest first.
    pub busiest_databases: Vec<(DatabaseId, f64)>,
    /// Likewise, the part of one core that their statements have used.
    pub cpu_shares: Vec<(DatabaseId, f64)>,
    /// The groups that the process has acquired since it started, by takeover or by handoff.
    pub takeover_count: u64,
    /// The groups that the process has handed to other nodes since it started.
    pub handoff_count: u64,
}
