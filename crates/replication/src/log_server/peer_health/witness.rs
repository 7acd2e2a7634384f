//! A log node's record of which owners it hears from.

use std::collections::BTreeMap;

use celldb_protocol::heartbeat::{OwnerHeartbeat, Progress};
use celldb_protocol::{Epoch, GroupId, NodeId};

use crate::owner::FailureDetector;
use crate::time::Tick;

#[derive(Debug)]
struct Claim {
    epoch: Epoch,
    progress: Progress,
    seen_at: Tick,
}

#[derive(Debug, Default)]
pub struct OwnerWitness {
    /// The last heartbeat in which each owner reported itself healthy, and when it arrived.
    healthy_owners: BTreeMap<NodeId, (OwnerHeartbeat, Tick)>,
    /// The highest epoch of each group that was promised or claimed.
    claims: BTreeMap<GroupId, Claim>,
}

impl OwnerWitness {
    pub fn record_heartbeat(&mut self, owner: NodeId, heartbeat: OwnerHeartbeat, now: Tick) {
        for claim in &heartbeat.claims {
            self.record_claim(claim.group, claim.epoch, claim.progress, now);
        }
        if heartbeat.is_healthy {
            self.healthy_owners.insert(owner, (heartbeat, now));
        }
    }

    pub fn record_claim(&mut self, group: GroupId, epoch: Epoch, progress: Progress, now: Tick) {
        if self.claims.get(&group).is_none_or(|claim| claim.epoch <= epoch) {
            self.claims.insert(group, Claim { epoch, progress, seen_at: now });
        }
    }

    /// Forgets `owner` without waiting for the timeout, because its connection was closed.
    /// Returns whether it was healthy.
    pub fn remove_owner(&mut self, owner: NodeId) -> bool {
        self.claims.retain(|_, claim| claim.epoch.node != owner);
        self.healthy_owners.remove(&owner).is_some()
    }

    /// Removes the entries that have timed out, and returns whether there were any.
    pub fn expire_entries(&mut self, detector: &FailureDetector) -> bool {
        let entry_count = self.healthy_owners.len() + self.claims.len();
        self.healthy_owners.retain(|owner, (_, seen_at)| !detector.has_timed_out(*owner, *seen_at));
        self.claims.retain(|_, claim| !detector.has_timed_out(claim.epoch.node, claim.seen_at));
        self.healthy_owners.len() + self.claims.len() < entry_count
    }

    pub fn list_healthy_owners(&self) -> Vec<NodeId> {
        self.healthy_owners.keys().copied().collect()
    }

    /// Iterates over the healthy owners, with their last heartbeats.
    pub fn list_heartbeats(&self) -> impl Iterator<Item = (NodeId, &OwnerHeartbeat)> {
        self.healthy_owners.iter().map(|(owner, (heartbeat, _))| (*owner, heartbeat))
    }

    /// Returns the healthy owners that report `log_node` as impaired, or themselves as slow.
    pub fn list_impeded_owners(&self, log_node: NodeId) -> Vec<NodeId> {
        self.list_heartbeats()
            .filter(|(_, heartbeat)| {
                heartbeat.is_slow || heartbeat.impaired_log_nodes.contains(&log_node)
            })
            .map(|(owner, _)| owner)
            .collect()
    }

    /// Returns `None` unless the writer of `promised`, or of a higher epoch, claims `group`.
    pub fn get_progress(&self, group: GroupId, promised: Epoch) -> Option<Progress> {
        self.claims.get(&group).filter(|claim| claim.epoch >= promised).map(|claim| claim.progress)
    }
}
