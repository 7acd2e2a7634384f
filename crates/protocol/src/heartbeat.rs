//! Heartbeats (the `Heartbeat` channel). Each carries its sender's full state at a constant rate.
//!
//! Heartbeats decide who tries to take a group over and where gateways send requests. No safety
//! property depends on them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::disk_clock::{DiskClock, DiskClocks};
use crate::map::{GroupPlacement, GroupUsage};
use crate::{BootId, Epoch, GroupId, LogSpace, Lsn, NodeId, Since, ZoneId};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the silence after which a whole zone counts as failed. Each of its nodes has then missed
/// a heartbeat by at least half an interval.
pub fn get_zone_timeout(failure_timeout: Duration) -> Duration {
    (failure_timeout / 4).max(HEARTBEAT_INTERVAL * 3 / 2)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the largest variant is the most frequent")]
pub enum Heartbeat {
    Owner(OwnerHeartbeat),
    Log(LogHeartbeat),
    Gateway(GatewayHeartbeat),
    /// Sent by a log node, with its own time, to every compute node and log node.
    Probe(u64),
    /// Returns the value of a probe at once. A compute node sends it from its heartbeat thread.
    ProbeReply(u64),
    /// Sent by a compute node to every log node: their clocks as it last saw them in a working cell.
    DiskClocks(DiskClocks),
}

/// Sent by a compute node to every log node and gateway, also at once when its claims change.
/// Log nodes send it to each other for the map group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OwnerHeartbeat {
    pub boot: BootId,
    /// Whether the node is fit to take groups over.
    pub is_healthy: bool,
    /// Whether the node hands its groups off, because most log nodes that it hears call it slow.
    pub is_slow: bool,
    /// The zone whose paths to both others are lossy or slow. Its gateways redirect their clients.
    #[serde(with = "Since::<6>")]
    pub gray_zone: Option<ZoneId>,
    /// The groups whose writers on this node make progress.
    pub claims: Vec<GroupClaim>,
    /// The log nodes that would block or slow this node's commits. Where they leave a group no
    /// write quorum, this is a demand to replace them.
    pub impaired_log_nodes: BTreeSet<NodeId>,
    /// Those of `impaired_log_nodes` that are not merely slow.
    pub unreachable_log_nodes: BTreeSet<NodeId>,
    /// The members that this node hears, but that do not vote in the group.
    pub non_voting_members: BTreeMap<GroupId, BTreeSet<NodeId>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupClaim {
    pub group: GroupId,
    pub epoch: Epoch,
    /// False while the takeover is still in progress.
    pub is_serving: bool,
    pub progress: Progress,
}

/// How well a writer gets on with its quorum, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Progress {
    /// It is not well connected, and is still taking over or needs longer than the failure timeout
    /// for a commit.
    Stalled,
    /// It serves, but every quorum includes an impaired log node, or most gateways reach it poorly.
    Slow,
    Timely,
}

/// Sent by a log node to every compute node and log node. It doubles as a standing pre-vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogHeartbeat {
    pub map_version: u64,
    /// The newest committed placement of the map group that the sender knows.
    pub map_placement: GroupPlacement,
    /// The durable value of the sender's disk clock.
    pub disk_clock: DiskClock,
    /// Whether the sender has read the cell map, and none of its replicas is in a recovery.
    pub has_recovered: bool,
    /// Whether the sender has lately recovered a state that is older than one it had published.
    pub is_rolled_back: bool,
    /// Whether the sender has seen the cell serve for so long that it is not in a cold start.
    pub is_established: bool,
    /// Whether the sender has read the cell map by quorum, its disk completes writes, and it is not
    /// in a crash loop.
    pub is_healthy: bool,
    /// Whether the sender's group commits or fetches take longer than usual.
    pub is_congested: bool,
    /// Whether the sender cannot write or copy its pages, because their disk is full, stalled or
    /// too slow.
    pub cannot_write_pages: bool,
    /// Whether the reason is a stalled or slow disk.
    #[serde(with = "Since::<8>")]
    pub has_slow_pages: bool,
    pub log_space: LogSpace,
    /// The nodes whose healthy [`OwnerHeartbeat`] the sender currently receives.
    pub healthy_owners: Vec<NodeId>,
    /// Those of `healthy_owners` that report the sender as impaired, or themselves as slow.
    pub impeded_owners: Vec<NodeId>,
    /// The nodes that keep answering the sender's probes much later than others of their role.
    pub slow_nodes: Vec<NodeId>,
    /// The last 16 probe intervals of each node that was late in any: a bit is set for a late reply.
    #[serde(with = "Since::<6>")]
    pub late_intervals: Vec<(NodeId, u16)>,
    /// The zone whose nodes fell silent together, while the sender went on hearing both others.
    pub silent_zone: Option<ZoneId>,
    /// The log nodes for which the sender's cold start would not wait.
    pub absent_nodes: BTreeSet<NodeId>,
    /// One entry per voting replica, in ascending group order.
    pub replicas: Vec<ReplicaReport>,
    /// The groups whose pages the sender can serve without a page copy, with the LSN that they have
    /// reached. It includes groups of which the sender is a former member.
    pub page_lsns: BTreeMap<GroupId, Lsn>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub group: GroupId,
    pub promised: Epoch,
    /// Whether the replica would count as intact after a power loss.
    pub is_durable: bool,
    /// `None` unless the writer of `promised` still claims the group.
    pub owner_progress: Option<Progress>,
    /// Generation of the epoch at the replica's truncation point. Members that were removed
    /// before this generation hold nothing that is still needed.
    pub truncated_generation: u32,
    /// Whether the replica's pages are complete and close to the end of its log.
    pub has_current_pages: bool,
    /// Whether the checkpoints of its pages have kept up with its log for the last minute.
    #[serde(with = "Since::<8>")]
    pub has_timely_checkpoints: bool,
    /// Zero for a tail replica. The size includes the pages that are being copied.
    pub usage: GroupUsage,
    /// What the pages take on the disk, after compression and with garbage.
    pub stored_page_bytes: u64,
}

/// Sent by a gateway to every compute node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GatewayHeartbeat {
    /// The compute nodes whose heartbeats the gateway currently receives.
    pub reachable_nodes: Vec<NodeId>,
}
