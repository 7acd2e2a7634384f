//! What an owner can tell gateways and operators about its reach into the log.

use celldb_protocol::GroupId;
use celldb_protocol::map::{GroupPlacement, Role};

use super::Owner;
use crate::quorum::{has_read_quorum, has_write_quorum};

impl Owner {
    /// Returns the groups that this node claims, and those that it knows nobody to serve. For these,
    /// a gateway that reaches this node is as good as any other.
    pub fn list_covered_groups(&self) -> Vec<GroupId> {
        let claimed_groups = self.build_heartbeat().claims.into_iter().map(|claim| claim.group);
        let is_unserved = |group: &GroupId| self.is_unserved(*group, &self.map.groups[group]);
        claimed_groups.chain(self.eligible_groups.iter().copied().filter(is_unserved)).collect()
    }

    /// Returns whether this node is in the map, but hears log nodes of fewer than two zones.
    pub fn is_isolated(&self) -> bool {
        let log_nodes = self.map.list_nodes(Role::Log);
        let mut zones = log_nodes
            .filter(|node| self.health.get_heartbeat(*node).is_some())
            .map(|node| self.map.nodes[&node].zone);
        self.map.nodes.contains_key(&self.node)
            && zones.next().is_none_or(|first_zone| zones.all(|zone| zone == first_zone))
    }

    /// Returns whether so many members report no live owner that the others are no write quorum. A
    /// majority of the map's members that this node does not hear could have replaced them, though.
    fn is_unserved(&self, group: GroupId, placement: &GroupPlacement) -> bool {
        let is_heard = |node| self.health.get_heartbeat(node).is_some();
        let may_follow_owner = |node| {
            !is_heard(node)
                || self
                    .health
                    .get_report(node, group)
                    .is_some_and(|report| report.owner_progress.is_some())
        };
        !has_write_quorum(&placement.members, may_follow_owner)
            && has_read_quorum(&self.map.groups[&GroupId::MAP].members, is_heard)
    }
}
