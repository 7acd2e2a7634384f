//! One compute node's decisions on ownership by load, as a state machine without I/O or clocks.
//!
//! A tick is one heartbeat interval. Loads are in cores. See `journal/ownership-by-load.md`.

mod successors;

use std::collections::BTreeMap;

use celldb_protocol::load::{GroupLoad, LoadReport};
use celldb_protocol::{CellMap, Epoch, GroupId, NodeId};

use self::successors::plan_successors;

/// The weight of the latest tick in a group's load.
const SMOOTHING_FACTOR: f32 = 0.25;
/// A node sheds groups once it has been busy for this long without a break.
const MIN_BUSY_TICKS: u64 = 10;
/// A cell is overloaded while most of its nodes are nearly busy. Their backlogs end at different times, so
/// loads mean little for this long afterwards.
const OVERLOAD_COOLDOWN_TICKS: u64 = 100;
/// A node with this multiple of an overloaded cell's median load is a hot spot nevertheless.
const OUTLIER_FACTOR: f32 = 1.5;
/// For this long after the loss of a node, a backlog on all survivors is not taken for overload.
const FAILOVER_TICKS: u64 = 100;
/// A group that a busy node has shed does not return for this long.
const MIN_RESIDENCE_TICKS: u64 = 300;
/// Successors change rarely, so that an owner is unlikely to fail while it announces new ones.
const PLAN_INTERVAL_TICKS: u64 = 10;

// The following are fractions of the load at which a node is busy.
/// A busy node sheds groups until its load is below this.
const LOW_WATERMARK_FRACTION: f32 = 0.875;
/// A group returns to its first node if that stays below this.
const RETURN_FRACTION: f32 = 0.75;
/// A shed group's new owner must stay less loaded than the old one by this much.
const MARGIN_FRACTION: f32 = 0.125;
/// A lighter group is not worth its cold cache.
const MIN_GROUP_FRACTION: f32 = 0.01;

/// What a served group has used during one tick.
#[derive(Clone, Copy, Debug)]
pub struct GroupUsage {
    pub group: GroupId,
    pub epoch: Epoch,
    pub load: f32,
}

#[derive(Clone, Copy, Debug)]
struct GroupState {
    /// The node of `epoch`, or the one to which this node has just handed the group.
    owner: NodeId,
    epoch: Epoch,
    load: f32,
    successor: Option<NodeId>,
    may_return_at: u64,
}

#[derive(Debug)]
pub struct Balancer {
    node: NodeId,
    busy_load: f32,
    /// The last known state of every group of the cell.
    groups: BTreeMap<GroupId, GroupState>,
    /// The other compute nodes that may receive groups.
    peers: Vec<NodeId>,
    busy_tick_count: u64,
    cooldown_until: u64,
    /// The highest median load of the nodes in the overload that set `cooldown_until`.
    overload_level: f32,
    failover_until: u64,
    now: u64,
}

impl Balancer {
    pub fn new(node: NodeId, busy_load: f32) -> Self {
        Self {
            node,
            busy_load,
            groups: BTreeMap::new(),
            peers: Vec::new(),
            busy_tick_count: 0,
            cooldown_until: 0,
            overload_level: 0.0,
            failover_until: 0,
            now: 0,
        }
    }

    pub fn handle_report(&mut self, report: LoadReport) {
        for GroupLoad { group, epoch, load, successor } in report {
            if self.groups.get(&group).is_none_or(|known| known.epoch <= epoch) {
                let owner = epoch.node;
                self.groups
                    .insert(group, GroupState { owner, epoch, load, successor, may_return_at: 0 });
            }
        }
    }

    /// Advances time, and returns the report for the other nodes. `peers` are the healthy compute
    /// nodes that are not drained.
    pub fn handle_tick(
        &mut self,
        usages: &[GroupUsage],
        peers: Vec<NodeId>,
        map: &CellMap,
    ) -> LoadReport {
        self.now += 1;
        if self.peers.iter().any(|peer| !peers.contains(peer)) {
            (self.failover_until, self.cooldown_until) = (self.now + FAILOVER_TICKS, 0);
        }
        self.peers = peers;
        usages.iter().for_each(|usage| self.record_usage(usage));
        self.update_busy_state();
        if self.now.is_multiple_of(PLAN_INTERVAL_TICKS) {
            for (group, successor) in plan_successors(self, map) {
                self.groups.entry(group).and_modify(|state| state.successor = Some(successor));
            }
        }
        let describe = |&GroupUsage { group, epoch, .. }| {
            let GroupState { load, successor, .. } = self.groups[&group];
            GroupLoad { group, epoch, load, successor }
        };
        usages.iter().map(describe).collect()
    }

    /// Iterates over the groups, each with the nodes that go first if it becomes vacant.
    pub fn list_preferred_owners(&self) -> impl Iterator<Item = (GroupId, [NodeId; 2])> {
        self.groups
            .iter()
            .map(|(group, state)| (*group, [state.owner, state.successor.unwrap_or(state.owner)]))
    }

    /// Returns the handoffs that would lower the load of this node, best first. Its heaviest group stays,
    /// because that would only make another node busy, with a cold cache.
    pub fn plan_shedding(&self) -> Vec<(GroupId, NodeId)> {
        let is_outlier = self.get_load(self.node) >= OUTLIER_FACTOR * self.overload_level;
        let is_due = self.busy_tick_count >= MIN_BUSY_TICKS
            && (self.now >= self.cooldown_until || is_outlier);
        let peer_loads = self.peers.iter().map(|peer| (*peer, self.get_load(*peer)));
        let target = peer_loads.min_by(|left, right| left.1.total_cmp(&right.1));
        let Some((target, target_load)) = target.filter(|_| is_due) else { return Vec::new() };
        let gap = self.get_load(self.node) - target_load - MARGIN_FRACTION * self.busy_load;
        let useful_loads = MIN_GROUP_FRACTION * self.busy_load..=gap / 2.0;
        self.list_heaviest_groups(|owner| owner == self.node)
            .skip(1)
            .filter(|(_, state)| useful_loads.contains(&state.load))
            .map(|(group, _)| (group, target))
            .collect()
    }

    pub fn has_recent_failover(&self) -> bool {
        self.now < self.failover_until
    }

    /// Returns whether `target` has room for `group`, or at least more room than this node.
    pub fn can_return_group(&self, group: GroupId, target: NodeId) -> bool {
        self.groups.get(&group).is_some_and(|state| {
            let remaining_load = self.get_load(self.node) - state.load;
            let limit = remaining_load.max(RETURN_FRACTION * self.busy_load);
            self.now >= state.may_return_at && self.get_load(target) + state.load <= limit
        })
    }

    /// Counts the load of `group` for `target` from now on, before `target` reports it.
    pub fn record_handoff(&mut self, group: GroupId, target: NodeId) {
        self.groups.entry(group).and_modify(|state| state.owner = target);
    }

    /// A group that has just arrived starts from the load that its previous owner reported.
    fn record_usage(&mut self, &GroupUsage { group, epoch, load }: &GroupUsage) {
        let owner = self.node;
        let initial = GroupState { owner, epoch, load, successor: None, may_return_at: 0 };
        let mut state = self.groups.get(&group).copied().unwrap_or(initial);
        if state.owner != owner {
            let was_shed = self.peers.contains(&state.owner)
                && self.get_load(state.owner) >= RETURN_FRACTION * self.busy_load;
            let may_return_at = if was_shed { self.now + MIN_RESIDENCE_TICKS } else { 0 };
            state = GroupState { load: state.load, may_return_at, ..initial };
        }
        state.epoch = epoch;
        state.load += SMOOTHING_FACTOR * (load - state.load);
        self.groups.insert(group, state);
    }

    fn update_busy_state(&mut self) {
        let load = self.get_load(self.node);
        let low_watermark = LOW_WATERMARK_FRACTION * self.busy_load;
        let is_shedding = self.busy_tick_count >= MIN_BUSY_TICKS;
        let is_busy = load >= if is_shedding { low_watermark } else { self.busy_load };
        self.busy_tick_count = if is_busy { self.busy_tick_count + 1 } else { 0 };
        let nodes = self.peers.iter().chain([&self.node]);
        let mut loads: Vec<_> = nodes.map(|node| self.get_load(*node)).collect();
        let median_load = *loads.select_nth_unstable_by(self.peers.len() / 2, f32::total_cmp).1;
        if median_load >= low_watermark && !self.peers.is_empty() && !self.has_recent_failover() {
            let is_continued = self.now < self.cooldown_until;
            self.overload_level =
                if is_continued { self.overload_level.max(median_load) } else { median_load };
            self.cooldown_until = self.now + OVERLOAD_COOLDOWN_TICKS;
        }
    }

    fn get_load(&self, node: NodeId) -> f32 {
        self.groups.values().filter(|state| state.owner == node).map(|state| state.load).sum()
    }

    fn list_heaviest_groups(
        &self,
        is_selected: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = (GroupId, GroupState)> {
        let groups = self.groups.iter().map(|(group, state)| (*group, *state));
        let mut groups: Vec<_> = groups.filter(|(_, state)| is_selected(state.owner)).collect();
        groups.sort_by(|left, right| right.1.load.total_cmp(&left.1.load));
        groups.into_iter()
    }
}
