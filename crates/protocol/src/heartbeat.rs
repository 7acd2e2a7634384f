//! Heartbeats (the `Heartbeat` channel). Each carries its sender's full state at a constant rate.
//!
//! Heartbeats decide who tries to take a group over and where gateways send requests. No safety
//! property depends on them.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{BootId, Epoch, GroupId, NodeId};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Heartbeat {
    Owner(OwnerHeartbeat),
    Log(LogHeartbeat),
    Gateway(GatewayHeartbeat),
    /// Sent by a log node, with its own time, to every compute node and log node.
    Probe(u64),
    /// Returns the value of a probe at once. A compute node sends it from its heartbeat thread.
    ProbeReply(u64),
}

/// Sent by a compute node to every log node and gateway, also at once when its claims change.
/// Log nodes send it to each other for the map group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerHeartbeat {
    pub boot: BootId,
    /// Whether the node is fit to take groups over.
    pub is_healthy: bool,
    /// The groups in which the node has recently started a takeover or completed a quorum round.
    pub claims: Vec<GroupClaim>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupClaim {
    pub group: GroupId,
    pub epoch: Epoch,
    /// False while the takeover is still in progress.
    pub is_serving: bool,
}

/// Sent by a log node to every compute node and log node. It doubles as a standing pre-vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogHeartbeat {
    pub map_version: u64,
    /// The durable value of the sender's disk clock.
    pub disk_clock: u64,
    /// Whether the sender has read the cell map by quorum and its disk completes writes.
    pub is_healthy: bool,
    /// Whether the sender's log has grown so long that more full replicas would be cheaper.
    pub is_log_long: bool,
    /// The nodes whose healthy [`OwnerHeartbeat`] the sender currently receives.
    pub healthy_owners: Vec<NodeId>,
    /// The nodes that keep answering the sender's probes much later than others of their role.
    pub slow_nodes: Vec<NodeId>,
    /// One entry per voting replica, in ascending group order.
    pub replicas: Vec<ReplicaReport>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub group: GroupId,
    pub promised: Epoch,
    /// Whether the writer of `promised` still claims the group.
    pub is_owner_live: bool,
    /// Generation of the epoch at the replica's truncation point. Members that were removed
    /// before this generation hold nothing that is still needed.
    pub truncated_generation: u32,
    /// Whether the replica's pages are complete and close to the end of its log.
    pub has_current_pages: bool,
}

/// Sent by a gateway to every compute node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayHeartbeat {
    /// The compute nodes whose heartbeats the gateway currently receives.
    pub reachable_nodes: Vec<NodeId>,
}
