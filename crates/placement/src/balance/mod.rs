//! One compute node's decisions on ownership by load, as a state machine without I/O or clocks.
//!
//! A tick is one heartbeat interval. A load is a demand as a fraction of the capacity of one node,
//! so it depends on that node's speed. See `journal/placement-by-demand.md`.

mod estimator;
mod shedding;
mod successors;

use std::collections::BTreeMap;

use celldb_protocol::load::{GroupLoad, LoadReport, NodeCondition};
use celldb_protocol::{CellMap, Epoch, GroupId, NodeId};

use self::estimator::MIN_SPEED;
pub use self::estimator::{GroupSample, LoadEstimator, NodeSample, estimate_load};
use self::successors::plan_successors;

/// The weight of the latest tick in a group's load.
const SMOOTHING_FACTOR: f32 = 0.25;
/// A peak of a load halves in 3.5 s.
const PEAK_DECAY_FACTOR: f32 = 0.98;
/// A node sheds groups once it has been busy for this long without a break.
const MIN_BUSY_TICKS: u64 = 10;
/// A cell is overloaded while most of its nodes have a queue. Their backlogs end at different times,
/// so loads mean little afterwards: for twice as long as the overload has lasted, up to this.
const MAX_COOLDOWN_TICKS: u64 = 100;
/// For this long after the loss of a node, a backlog on all survivors is not taken for overload.
const FAILOVER_TICKS: u64 = 100;
/// A group that a busy node has shed does not return for this long.
const MIN_RESIDENCE_TICKS: u64 = 300;
/// The same for a heavy group, unless its demand falls below [`ENDED_DEMAND_FRACTION`] of what it was.
const HEAVY_RESIDENCE_TICKS: u64 = 6000;
const ENDED_DEMAND_FRACTION: f32 = 0.1;
/// A group that has just arrived is not shed for this long, times its backoff factor.
const SETTLING_TICKS: f32 = 10.0;
/// One of a group's moves is forgotten in this time.
const MOVE_MEMORY_TICKS: f32 = 200.0;
/// The moves that do not lengthen a group's backoff, such as a takeover and its correction.
const FREE_MOVE_COUNT: f32 = 2.0;
const MAX_MOVE_COUNT: f32 = 8.0;
/// Successors change rarely, so that an owner is unlikely to fail while it announces new ones.
const PLAN_INTERVAL_TICKS: u64 = 10;

/// A node with this load has no room.
const SATURATED_LOAD: f32 = 0.95;
/// A group with this load has a busy tenant, whose cache is worth more than its neighbors' caches.
const HEAVY_LOAD: f32 = 0.5;
/// Speeds within this ratio count as equal.
const SPEED_TOLERANCE: f32 = 1.1;

// The following are fractions of the load at which a node is busy.
/// A busy node sheds groups until its load is below this.
const LOW_WATERMARK_FRACTION: f32 = 0.875;
/// A group returns to its first node if that stays below this.
const RETURN_FRACTION: f32 = 0.75;

/// The demand on a node during one tick.
#[derive(Clone, Debug)]
pub struct NodeUsage {
    pub groups: Vec<GroupUsage>,
    /// The part of a core that the event loop gets while it has work.
    pub speed: f32,
    pub has_queue: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct GroupUsage {
    pub group: GroupId,
    pub epoch: Epoch,
    pub load: f32,
    /// Whether several of its sessions are active.
    pub is_concurrent: bool,
}

#[derive(Clone, Copy, Debug)]
struct GroupState {
    /// The node of `epoch`, or the one to which this node has just handed the group.
    owner: NodeId,
    epoch: Epoch,
    /// Relative to the capacity of `owner`.
    load: f32,
    /// The highest recent `load` on `owner`. The hold before a handoff lowers the load itself.
    peak_load: f32,
    successor: Option<NodeId>,
    arrived_at: u64,
    /// The recent changes of `owner`. It decays.
    move_count: f32,
    /// The load with which a busy node has shed the group to this one.
    shed_load: Option<ShedLoad>,
    /// The failed handoffs since this node became busy.
    failure_count: u32,
}

#[derive(Clone, Copy, Debug)]
struct ShedLoad {
    on_previous_owner: f32,
    on_this_node: f32,
}

impl GroupState {
    fn new(epoch: Epoch, owner: NodeId, load: f32) -> Self {
        Self {
            owner,
            epoch,
            load,
            peak_load: 0.0,
            successor: None,
            arrived_at: 0,
            move_count: 0.0,
            shed_load: None,
            failure_count: 0,
        }
    }

    fn set_owner(&mut self, owner: NodeId, now: u64) {
        if self.owner != owner {
            *self = Self {
                successor: self.successor,
                arrived_at: now,
                move_count: (self.move_count + 1.0).min(MAX_MOVE_COUNT),
                ..Self::new(self.epoch, owner, self.load)
            };
        }
    }

    /// Doubles with each recent move, which bounds the handoffs that wrong estimates can cause.
    fn get_backoff_factor(&self) -> f32 {
        (self.move_count - FREE_MOVE_COUNT).max(0.0).exp2()
    }
}

#[derive(Debug)]
pub struct Balancer {
    node: NodeId,
    busy_load: f32,
    /// The last known state of every group of the cell.
    groups: BTreeMap<GroupId, GroupState>,
    /// The last known condition of every compute node that reports one, including this node.
    conditions: BTreeMap<NodeId, NodeCondition>,
    /// The other compute nodes that may receive groups.
    peers: Vec<NodeId>,
    busy_tick_count: u64,
    /// The service time that a heavy group has lost by staying on this node.
    lost_ticks: f32,
    /// The ticks for which the cell still counts as overloaded.
    overload_tick_count: u64,
    failover_until: u64,
    /// The tick of this node's last handoff.
    handed_off_at: u64,
    now: u64,
}

impl Balancer {
    pub fn new(node: NodeId, busy_load: f32) -> Self {
        Self {
            node,
            busy_load,
            groups: BTreeMap::new(),
            conditions: BTreeMap::new(),
            peers: Vec::new(),
            busy_tick_count: 0,
            lost_ticks: 0.0,
            overload_tick_count: 0,
            failover_until: 0,
            handed_off_at: 0,
            now: 0,
        }
    }

    pub fn handle_report(&mut self, sender: NodeId, report: &LoadReport) {
        match report.condition {
            Some(condition) => self.conditions.insert(sender, condition),
            None => self.conditions.remove(&sender),
        };
        for &GroupLoad { group, epoch, load, successor } in &report.groups {
            let state =
                self.groups.entry(group).or_insert(GroupState::new(epoch, epoch.node, load));
            if state.epoch <= epoch {
                state.set_owner(epoch.node, self.now);
                (state.epoch, state.load, state.successor) = (epoch, load, successor);
            }
        }
    }

    /// Advances time, and returns the report for the other nodes. `peers` are the healthy compute
    /// nodes that are not drained.
    pub fn handle_tick(
        &mut self,
        usage: &NodeUsage,
        peers: Vec<NodeId>,
        map: &CellMap,
    ) -> LoadReport {
        self.now += 1;
        if self.peers.iter().any(|peer| !peers.contains(peer)) {
            (self.failover_until, self.overload_tick_count) = (self.now + FAILOVER_TICKS, 0);
        }
        self.peers = peers;
        let condition = NodeCondition { speed: usage.speed, has_queue: usage.has_queue };
        self.conditions.insert(self.node, condition);
        usage.groups.iter().for_each(|usage| self.record_usage(usage));
        self.update_busy_state();
        self.update_overload_state();
        self.update_lost_ticks(usage);
        for state in self.groups.values_mut() {
            state.peak_load = state.load.max(PEAK_DECAY_FACTOR * state.peak_load);
            state.move_count = (state.move_count - 1.0 / MOVE_MEMORY_TICKS).max(0.0);
        }
        if self.now.is_multiple_of(PLAN_INTERVAL_TICKS) {
            for (group, successor) in plan_successors(self, map) {
                self.groups.entry(group).and_modify(|state| state.successor = Some(successor));
            }
        }
        let describe = |&GroupUsage { group, epoch, .. }| {
            let GroupState { load, successor, .. } = self.groups[&group];
            GroupLoad { group, epoch, load, successor }
        };
        LoadReport {
            groups: usage.groups.iter().map(describe).collect(),
            condition: Some(condition),
        }
    }

    /// Iterates over the groups, each with the nodes that go first if it becomes vacant.
    pub fn list_preferred_owners(&self) -> impl Iterator<Item = (GroupId, [NodeId; 2])> {
        self.groups
            .iter()
            .map(|(group, state)| (*group, [state.owner, state.successor.unwrap_or(state.owner)]))
    }

    /// Returns whether this node has been busy for long enough to give groups away.
    pub fn is_shedding(&self) -> bool {
        self.busy_tick_count >= MIN_BUSY_TICKS
    }

    pub fn has_recent_failover(&self) -> bool {
        self.now < self.failover_until
    }

    /// Returns whether `target` has room for `group`, or at least more room than this node. A heavy
    /// group neither returns nor gets a neighbor back.
    pub fn can_return_group(&self, group: GroupId, target: NodeId) -> bool {
        self.groups.get(&group).is_some_and(|state| {
            // A load above 1 has a backlog, which counts even if `busy_load` disables shedding.
            let heavy_load = (self.busy_load / 2.0).clamp(HEAVY_LOAD, 1.0);
            let is_heavy = |state: &GroupState| state.load > heavy_load;
            let remaining_load = self.get_load(self.node) - state.load;
            let limit = remaining_load.min(SATURATED_LOAD).max(RETURN_FRACTION * self.busy_load);
            // Without batching, the load on a slower node would grow with the square of the ratio.
            let slowdown = self.get_slowdown(self.node, target);
            let added_load = state.load * slowdown * slowdown.max(1.0);
            self.now >= state.arrived_at + get_residence_ticks(state)
                && !is_heavy(state)
                && !self.groups.values().any(|other| other.owner == target && is_heavy(other))
                && self.get_load(target) + added_load <= limit
        })
    }

    /// Counts the load of `group` for `target` from now on, before `target` reports it.
    pub fn record_handoff(&mut self, group: GroupId, target: NodeId) {
        if let Some(&state) = self.groups.get(&group) {
            if state.peak_load >= HEAVY_LOAD {
                self.lost_ticks = 0.0;
            }
            self.handed_off_at = self.now;
            self.groups.insert(group, self.move_group(state, target));
        }
    }

    /// Takes note that open transactions or session state have kept `group` on this node.
    pub fn record_failed_handoff(&mut self, group: GroupId) {
        self.groups.entry(group).and_modify(|state| state.failure_count += 1);
    }

    /// A group that has just arrived starts from the load that its previous owner reported.
    fn record_usage(&mut self, &GroupUsage { group, epoch, load, .. }: &GroupUsage) {
        let known = *self.groups.entry(group).or_insert(GroupState::new(epoch, self.node, load));
        let mut state = self.move_group(known, self.node);
        if known.owner != self.node {
            let neighbors = self.groups.values().filter(|other| other.owner == known.owner);
            let peak_load: f32 = neighbors.map(|other| other.peak_load.max(other.load)).sum();
            let was_shed =
                self.peers.contains(&known.owner) && peak_load >= RETURN_FRACTION * self.busy_load;
            let shed_load = ShedLoad {
                on_previous_owner: known.peak_load,
                on_this_node: known.peak_load * self.get_slowdown(known.owner, self.node),
            };
            (state.shed_load, state.successor) = (was_shed.then_some(shed_load), None);
        }
        state.epoch = epoch;
        state.load += SMOOTHING_FACTOR * (load - state.load);
        self.groups.insert(group, state);
    }

    /// Returns `state` as it is once `owner` has the group.
    fn move_group(&self, mut state: GroupState, owner: NodeId) -> GroupState {
        state.load = self.predict_load(&state, owner);
        state.set_owner(owner, self.now);
        state
    }

    fn update_busy_state(&mut self) {
        let fraction = if self.is_shedding() { LOW_WATERMARK_FRACTION } else { 1.0 };
        if self.get_load(self.node) >= fraction * self.busy_load {
            self.busy_tick_count += 1;
        } else {
            self.busy_tick_count = 0;
            self.groups.values_mut().for_each(|state| state.failure_count = 0);
        }
    }

    fn update_overload_state(&mut self) {
        let nodes = self.peers.iter().chain([&self.node]);
        let queueing_count = nodes.filter(|node| self.has_queue(**node)).count();
        let is_overloaded = 2 * queueing_count > self.peers.len() + 1
            && !self.peers.is_empty()
            && !self.has_recent_failover();
        self.overload_tick_count = match is_overloaded {
            true => (self.overload_tick_count + 2).min(MAX_COOLDOWN_TICKS),
            false => self.overload_tick_count.saturating_sub(1),
        };
    }

    fn has_settled(&self, state: &GroupState) -> bool {
        (self.now - state.arrived_at) as f32 >= SETTLING_TICKS * state.get_backoff_factor()
    }

    fn is_saturated(&self, node: NodeId) -> bool {
        self.has_queue(node) || self.get_load(node) >= SATURATED_LOAD
    }

    /// For a node of a release that reports no condition, only its load shows that.
    fn has_queue(&self, node: NodeId) -> bool {
        let condition = self.conditions.get(&node);
        condition.map_or_else(|| self.get_load(node) >= SATURATED_LOAD, |it| it.has_queue)
    }

    fn get_load(&self, node: NodeId) -> f32 {
        self.groups.values().filter(|state| state.owner == node).map(|state| state.load).sum()
    }

    /// A node of a release that reports no speed counts as being as fast as this one.
    fn get_speed(&self, node: NodeId) -> f32 {
        let condition = self.conditions.get(&node).or_else(|| self.conditions.get(&self.node));
        condition.map_or(1.0, |condition| condition.speed.max(MIN_SPEED))
    }

    /// Returns the factor by which a load grows when it moves from `source` to `target`.
    fn get_slowdown(&self, source: NodeId, target: NodeId) -> f32 {
        let ratio = self.get_speed(source) / self.get_speed(target);
        if ratio.max(1.0 / ratio) <= SPEED_TOLERANCE { 1.0 } else { ratio }
    }

    /// Returns the load that a group would put on `target`.
    fn predict_load(&self, state: &GroupState, target: NodeId) -> f32 {
        state.load * self.get_slowdown(state.owner, target)
    }

    fn list_heaviest_groups(
        &self,
        is_selected: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = (GroupId, GroupState)> {
        let groups = self.groups.iter().map(|(group, state)| (*group, *state));
        let mut groups: Vec<_> = groups.filter(|(_, state)| is_selected(state.owner)).collect();
        let get_demand = |state: &GroupState| state.load * self.get_speed(state.owner);
        groups.sort_by(|left, right| get_demand(&right.1).total_cmp(&get_demand(&left.1)));
        groups.into_iter()
    }
}

/// Returns how long after its arrival a group may return to the first node of its succession order.
fn get_residence_ticks(state: &GroupState) -> u64 {
    match state.shed_load {
        None => 0,
        Some(ShedLoad { on_previous_owner, on_this_node })
            if on_previous_owner >= HEAVY_LOAD
                && state.load >= ENDED_DEMAND_FRACTION * on_this_node =>
        {
            HEAVY_RESIDENCE_TICKS
        }
        Some(_) => MIN_RESIDENCE_TICKS,
    }
}
