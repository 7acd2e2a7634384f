//! What an owner's heartbeat says about its groups.

use celldb_protocol::GroupId;
use celldb_protocol::heartbeat::{GroupClaim, OwnerHeartbeat, Progress};

use super::Owner;
use crate::Writer;
use crate::quorum::has_write_quorum;
use crate::time::Tick;

/// A takeover waits for two disk writes, so each phase may take this many failure timeouts.
const TAKEOVER_TIMEOUT_FACTOR: Tick = 3;

impl Owner {
    /// Returns the heartbeat that the caller sends at a constant rate.
    pub fn build_heartbeat(&self) -> OwnerHeartbeat {
        let claims =
            self.writers.iter().filter(|_| self.is_available).filter_map(|(&group, writer)| {
                let (epoch, is_serving) = (writer.get_epoch(), writer.is_serving());
                Some(GroupClaim {
                    group,
                    epoch,
                    is_serving,
                    progress: self.assess_progress(group, writer)?,
                })
            });
        OwnerHeartbeat {
            boot: self.boot,
            is_healthy: self.is_available,
            is_slow: self.is_slow(),
            gray_zone: self.health.get_gray_zone(),
            claims: claims.collect(),
            impaired_log_nodes: self.links.get_impaired_nodes().clone(),
            unreachable_log_nodes: self.links.list_unreachable_nodes(),
            non_voting_members: self.non_voting_members.clone(),
        }
    }

    /// Returns whether clients reach this node well, and a write quorum of `group` answers it in time.
    pub(super) fn is_well_connected(&self, group: GroupId) -> bool {
        let impaired_nodes = self.links.get_impaired_nodes();
        !self.misses_clients
            && !self.health.is_gray(self.node, &self.map)
            && !self.gateways.is_poorly_connected()
            && has_write_quorum(&self.map.groups[&group].members, |node| {
                !impaired_nodes.contains(&node) && self.health.get_report(node, group).is_some()
            })
    }

    /// Returns `None` if the group is not claimed. A claim lasts, under any delay, for as long as a
    /// quorum of voting members keeps answering probes, since the writer's replies take the same path.
    fn assess_progress(&self, group: GroupId, writer: &Writer) -> Option<Progress> {
        let has_quorum_within = |max_latency| {
            has_write_quorum(&self.map.groups[&group].members, |node| {
                self.health.get_report(node, group).is_some()
                    && self
                        .links
                        .get_latency(node, self.now)
                        .is_some_and(|latency| latency <= max_latency)
            })
        };
        let timeout_factor = if writer.is_serving() {
            1
        } else {
            TAKEOVER_TIMEOUT_FACTOR * self.succession.get_backoff_factor(group, self.now)
        };
        let is_confirmed =
            writer.count_unconfirmed_ticks() <= self.failure_timeout * timeout_factor;
        if is_confirmed && self.is_well_connected(group) {
            Some(Progress::Timely)
        } else if is_confirmed && writer.is_serving() && has_quorum_within(self.failure_timeout) {
            Some(Progress::Slow)
        } else {
            (is_confirmed || has_quorum_within(Tick::MAX)).then_some(Progress::Stalled)
        }
    }
}
