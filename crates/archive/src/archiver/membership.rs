//! Until when each replica set of a log node is known to have been the current one.
//!
//! Three replicas intersect only the write quorums of their own replica set. The other three can
//! replace it without their knowledge, so a sample proves nothing about the commits after the last
//! poll in which a majority of the cell map's members had that replica set.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Instant;

use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::map_service::ReplicaStatus;
use celldb_protocol::{GroupId, NodeId};

/// A change of the members and its reversal take more generations than this.
const MAX_GENERATION_STEP: u32 = 2;

/// When the last poll that found one replica set began. All samples of that replica set share it.
pub(super) type ConfirmationTime = Rc<Cell<Instant>>;

pub(super) struct MembershipTracker {
    node: NodeId,
    replica_sets: BTreeMap<GroupId, ReplicaSet>,
}

struct ReplicaSet {
    nodes: BTreeSet<NodeId>,
    /// The newest generation in which a poll has found `nodes`.
    generation: u32,
    /// The generation in which a poll has found that the node has become a member, if any.
    join_generation: Option<u32>,
    confirmation_time: ConfirmationTime,
}

impl MembershipTracker {
    pub fn new(node: NodeId) -> Self {
        Self { node, replica_sets: BTreeMap::new() }
    }

    /// `placement` is the newest that a majority has had in a poll that began at `start_time`.
    pub fn confirm_placement(
        &mut self,
        group: GroupId,
        placement: &GroupPlacement,
        start_time: Instant,
    ) {
        let nodes = BTreeSet::from_iter(placement.members.iter().map(|member| member.node));
        let generation = placement.generation;
        let join_generation = match self.replica_sets.get_mut(&group) {
            Some(known) if generation < known.generation => return,
            Some(known)
                if known.nodes == nodes && generation - known.generation <= MAX_GENERATION_STEP =>
            {
                known.generation = generation;
                return known.confirmation_time.update(|time| time.max(start_time));
            }
            Some(known) if known.nodes.contains(&self.node) => known.join_generation,
            Some(_) => Some(generation),
            // After a restart, a replica recovers the log of a read quorum before it votes.
            None => None,
        };
        let confirmation_time = Rc::new(Cell::new(start_time));
        self.replica_sets
            .insert(group, ReplicaSet { nodes, generation, join_generation, confirmation_time });
    }

    /// Returns `None` unless `replica` counts towards a read quorum.
    pub fn find_confirmation_time(&self, replica: &ReplicaStatus) -> Option<ConfirmationTime> {
        let commit_generation = replica.committed_span.map(|span| span.epoch.generation);
        self.find_member_confirmation(replica.group, commit_generation)
            .filter(|_| replica.state == ReplicaState::Voting)
    }

    /// A round can have samples of two replica sets, so a new member counts only once its log has
    /// passed the commits of the earlier one.
    fn find_member_confirmation(
        &self,
        group: GroupId,
        commit_generation: Option<u32>,
    ) -> Option<ConfirmationTime> {
        let replica_set = self.replica_sets.get(&group)?;
        (replica_set.nodes.contains(&self.node) && commit_generation >= replica_set.join_generation)
            .then(|| Rc::clone(&replica_set.confirmation_time))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use celldb_protocol::ZoneId;
    use celldb_protocol::map::Member;

    use super::*;

    const GROUP: GroupId = GroupId(1);

    /// The members are the nodes 1 to 5 and `last_node`.
    fn build_placement(generation: u32, last_node: u32) -> GroupPlacement {
        let build_member = |id| Member { node: NodeId(id), zone: ZoneId(0), keeps_pages: true };
        let members = (1..=5).chain([last_node]).map(build_member).collect();
        GroupPlacement { generation, members, target: None, succession: Vec::new() }
    }

    #[test]
    fn confirms_earlier_samples_only_if_members_cannot_have_changed() {
        let first_time = Instant::now();
        let second_time = first_time + Duration::from_secs(30);
        for (generation, last_node, expected) in [
            (4, 6, second_time),
            (6, 6, second_time),
            (6, 7, first_time),
            (7, 6, first_time),
            (3, 6, first_time),
        ] {
            let mut tracker = MembershipTracker::new(NodeId(1));
            tracker.confirm_placement(GROUP, &build_placement(4, 6), first_time);
            let time = tracker.find_member_confirmation(GROUP, None).unwrap();
            tracker.confirm_placement(GROUP, &build_placement(generation, last_node), second_time);
            assert_eq!(time.get(), expected, "generation={generation}, last_node={last_node}");
        }
    }

    #[test]
    fn counts_new_member_only_after_commit_of_its_generation() {
        let mut tracker = MembershipTracker::new(NodeId(7));
        tracker.confirm_placement(GROUP, &build_placement(0, 6), Instant::now());
        assert!(tracker.find_member_confirmation(GROUP, Some(0)).is_none());
        tracker.confirm_placement(GROUP, &build_placement(2, 7), Instant::now());
        for (commit_generation, expected) in [(None, false), (Some(0), false), (Some(2), true)] {
            let time = tracker.find_member_confirmation(GROUP, commit_generation);
            assert_eq!(time.is_some(), expected, "commit_generation={commit_generation:?}");
        }
    }
}
