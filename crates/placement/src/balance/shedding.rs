//! Which groups a busy node gives away, and to which nodes.
//!
//! A group that fits on another node moves at once, except the node's heaviest. A heavy group that
//! fits nowhere, or is the heaviest, is *relocated*: it moves to the node that would have most
//! capacity for it once lighter groups have left. That empties the cache of a busy tenant, so it
//! happens only after staying has cost as much as moving would.
//!
//! A node stays busy until its backlog is gone, so it tends to shed more than it must. In a cell
//! that is *near capacity*, that makes the recipients busy, which then do the same. Shedding is
//! therefore *throttled* there, except beside the cell's busiest groups.

use celldb_protocol::{GroupId, NodeId};

use super::{Balancer, GroupState, HEAVY_LOAD, NodeUsage, SATURATED_LOAD};

/// A shed group's new owner must stay below this fraction of the old one's load.
const MAX_TARGET_FRACTION: f32 = 0.875;
/// A group below this fraction of the busy load is not worth its cold cache.
const MIN_GROUP_FRACTION: f32 = 0.01;
/// Beside a heavy group, any activity costs more than its own time, because batches shrink.
const MIN_NEIGHBOR_LOAD: f32 = 1e-4;
/// A group that has failed this many handoffs counts as unable to leave.
const PINNED_FAILURE_COUNT: u32 = 3;

/// From this mean load of a node's peers on, the cell is near capacity.
const NEAR_CAPACITY_LOAD: f32 = 0.45;
/// The number of the cell's busiest groups whose owners are not throttled.
const UNTHROTTLED_GROUP_COUNT: usize = 2;
/// The time between two handoffs of a throttled node, in which its backlog can drain.
const THROTTLED_INTERVAL_TICKS: u64 = 20;
/// A throttled node keeps a group for about this long after its arrival. Each further recent move
/// at least doubles that.
const THROTTLED_SETTLING_TICKS: f32 = 50.0;
/// The most load that a throttled node leaves on a recipient.
const THROTTLED_TARGET_LOAD: f32 = 0.75;

/// A lighter group is never relocated.
const MIN_RELOCATION_LOAD: f32 = 0.4;
/// The target must offer this multiple of the capacity that the group can get on its owner.
const MIN_RELOCATION_GAIN: f32 = 1.15;
/// On the target, a group with this fraction of the relocated group's load is expected to stay.
const RIVAL_FRACTION: f32 = 0.7;
/// The part of a lighter group's load that counts against the target, since it leaves only later.
const DISPLACED_FRACTION: f32 = 0.1;
/// The service time, in ticks, that a relocation is taken to cost.
const RELOCATION_COST_TICKS: f32 = 8.0;
/// Without a queue, a tenant is slower but does not fall behind, so its loss counts this much.
const UNQUEUED_LOSS_WEIGHT: f32 = 0.125;

#[derive(Clone, Copy, Debug)]
pub(super) struct Relocation {
    group: GroupId,
    target: NodeId,
    /// The capacity for the group on `target`, divided by that on its owner.
    gain: f32,
}

impl Balancer {
    /// Returns the handoffs that would relieve this node, best first.
    pub fn plan_shedding(&self) -> Vec<(GroupId, NodeId)> {
        if !self.is_shedding() || self.overload_tick_count > 0 {
            return Vec::new();
        }
        let groups = Vec::from_iter(self.list_heaviest_groups(|owner| owner == self.node));
        let min_load = match groups.first() {
            Some((_, state)) if state.load >= HEAVY_LOAD => MIN_NEIGHBOR_LOAD,
            _ => MIN_GROUP_FRACTION * self.busy_load,
        };
        let is_throttled = groups.first().is_some_and(|(group, _)| self.is_throttled(*group));
        let max_load = if is_throttled { THROTTLED_TARGET_LOAD } else { SATURATED_LOAD };
        let neighbors = (groups.iter().skip(1))
            .filter(|(_, state)| state.load >= min_load && self.has_settled(state))
            .filter(|(_, state)| !is_throttled || self.has_throttle_expired(state))
            .filter_map(|(group, state)| {
                Some((*group, self.find_node_with_room(state, max_load)?))
            });
        let relocation = self.find_relocation().filter(|relocation| {
            let cost = RELOCATION_COST_TICKS * self.groups[&relocation.group].get_backoff_factor();
            self.lost_ticks >= cost
        });
        let relocation = relocation.map(|Relocation { group, target, .. }| (group, target));
        relocation.into_iter().chain(neighbors).collect()
    }

    /// Adds up the service time that a heavy group loses by staying. A single client is no reason
    /// to move: it saturates any node, and builds no queue.
    pub(super) fn update_lost_ticks(&mut self, usage: &NodeUsage) {
        let is_due = self.busy_tick_count > 0 && self.overload_tick_count == 0;
        let weight = if usage.has_queue { 1.0 } else { UNQUEUED_LOSS_WEIGHT };
        let is_concurrent =
            |group| usage.groups.iter().any(|usage| usage.group == group && usage.is_concurrent);
        self.lost_ticks = match is_due.then(|| self.find_relocation()).flatten() {
            Some(Relocation { group, .. }) if !is_concurrent(group) => self.lost_ticks,
            Some(Relocation { gain, .. }) => self.lost_ticks + weight * (1.0 - 1.0 / gain),
            None => (self.lost_ticks - 1.0).max(0.0),
        };
    }

    /// Dividing by the node's load keeps a backlog from making `heaviest_group` heavy.
    fn is_throttled(&self, heaviest_group: GroupId) -> bool {
        let peer_load: f32 = self.peers.iter().map(|peer| self.get_load(*peer)).sum();
        let share = self.groups[&heaviest_group].load / self.get_load(self.node).max(1.0);
        let mut busiest_groups = self.list_heaviest_groups(|_| true).take(UNTHROTTLED_GROUP_COUNT);
        peer_load >= NEAR_CAPACITY_LOAD * self.peers.len() as f32
            && !(share >= HEAVY_LOAD && busiest_groups.any(|(group, _)| group == heaviest_group))
    }

    fn has_throttle_expired(&self, state: &GroupState) -> bool {
        let settling_ticks = THROTTLED_SETTLING_TICKS * (state.move_count.exp2() - 1.0);
        self.now >= self.handed_off_at + THROTTLED_INTERVAL_TICKS
            && (self.now - state.arrived_at) as f32 >= settling_ticks
    }

    fn find_node_with_room(&self, state: &GroupState, max_load: f32) -> Option<NodeId> {
        let limit = (MAX_TARGET_FRACTION * self.get_load(self.node)).min(max_load);
        (self.peers.iter())
            .map(|&peer| (peer, self.get_load(peer) + self.predict_load(state, peer)))
            .filter(|&(peer, load)| load <= limit && !self.has_queue(peer))
            .min_by(|left, right| left.1.total_cmp(&right.1))
            .map(|(peer, _)| peer)
    }

    fn find_relocation(&self) -> Option<Relocation> {
        let total_load = self.get_load(self.node).max(1.0);
        let groups = Vec::from_iter(self.list_heaviest_groups(|owner| owner == self.node));
        let plan_relocation = |(index, &(group, state)): (usize, &(GroupId, GroupState))| {
            let remaining_load: f32 = (groups.iter().enumerate())
                .filter(|(other, (_, state))| {
                    *other < index || (*other > index && state.is_pinned())
                })
                .map(|(_, (_, state))| state.load)
                .sum();
            let own_capacity = 1.0 - remaining_load / total_load;
            let (target, capacity) = (self.peers.iter())
                .filter(|peer| !self.is_saturated(**peer))
                .map(|&peer| (peer, self.predict_capacity(&state, peer)))
                .max_by(|left, right| left.1.total_cmp(&right.1))?;
            Some(Relocation { group, target, gain: capacity / own_capacity })
        };
        (groups.iter().enumerate())
            .filter(|(_, (_, state))| state.load >= MIN_RELOCATION_LOAD)
            .filter_map(plan_relocation)
            .filter(|relocation| relocation.gain >= MIN_RELOCATION_GAIN)
            .max_by(|left, right| {
                let is_movable = |it: &Relocation| !self.groups[&it.group].is_pinned();
                is_movable(left).cmp(&is_movable(right)).then(left.gain.total_cmp(&right.gain))
            })
    }

    /// Returns the capacity that `peer` would have for a group of this node, as a multiple of this
    /// node's whole capacity.
    fn predict_capacity(&self, state: &GroupState, peer: NodeId) -> f32 {
        let rival_load = RIVAL_FRACTION * self.predict_load(state, peer).min(1.0);
        let weigh = |load: f32| if load >= rival_load { load } else { DISPLACED_FRACTION * load };
        let groups = self.groups.values().filter(|other| other.owner == peer);
        let remaining_load: f32 = groups.map(|other| weigh(other.load)).sum();
        (1.0 - remaining_load) * self.get_speed(peer) / self.get_speed(self.node)
    }
}

impl GroupState {
    fn is_pinned(&self) -> bool {
        self.failure_count >= PINNED_FAILURE_COUNT
    }
}
