//! A log node's record of which owners it hears from.

use std::collections::BTreeMap;

use celldb_protocol::heartbeat::OwnerHeartbeat;
use celldb_protocol::{Epoch, GroupId, NodeId};

use crate::time::Tick;

#[derive(Debug)]
pub(super) struct OwnerWitness {
    failure_timeout: Tick,
    /// When each owner last reported itself healthy.
    healthy_owners: BTreeMap<NodeId, Tick>,
    /// The highest epoch of each group that was promised or claimed, and when that last happened.
    claims: BTreeMap<GroupId, (Epoch, Tick)>,
}

impl OwnerWitness {
    pub fn new(failure_timeout: Tick) -> Self {
        Self { failure_timeout, healthy_owners: BTreeMap::new(), claims: BTreeMap::new() }
    }

    pub fn record_heartbeat(&mut self, owner: NodeId, heartbeat: &OwnerHeartbeat, now: Tick) {
        if heartbeat.is_healthy {
            self.healthy_owners.insert(owner, now);
        }
        for claim in &heartbeat.claims {
            self.record_claim(claim.group, claim.epoch, now);
        }
    }

    pub fn record_claim(&mut self, group: GroupId, epoch: Epoch, now: Tick) {
        if self.claims.get(&group).is_none_or(|(claimed_epoch, _)| *claimed_epoch <= epoch) {
            self.claims.insert(group, (epoch, now));
        }
    }

    /// Forgets `owner` without waiting for the timeout, because its connection was closed.
    /// Returns whether it was healthy.
    pub fn remove_owner(&mut self, owner: NodeId) -> bool {
        self.claims.retain(|_, (epoch, _)| epoch.node != owner);
        self.healthy_owners.remove(&owner).is_some()
    }

    /// Removes the entries that have timed out, and returns whether there were any.
    pub fn expire_entries(&mut self, now: Tick) -> bool {
        let entry_count = self.healthy_owners.len() + self.claims.len();
        self.healthy_owners.retain(|_, seen_at| now - *seen_at <= self.failure_timeout);
        self.claims.retain(|_, (_, seen_at)| now - *seen_at <= self.failure_timeout);
        self.healthy_owners.len() + self.claims.len() < entry_count
    }

    pub fn list_healthy_owners(&self) -> Vec<NodeId> {
        self.healthy_owners.keys().copied().collect()
    }

    pub fn is_owner_live(&self, group: GroupId, promised: Epoch) -> bool {
        self.claims.get(&group).is_some_and(|(epoch, _)| *epoch >= promised)
    }
}
