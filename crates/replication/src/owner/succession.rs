//! When a node takes a group over, and when it hands one back.
//!
//! These rules affect availability only. Any node may start a writer at any time without harm.

use std::collections::BTreeMap;

use celldb_protocol::heartbeat::{Progress, ReplicaReport};
use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{CellMap, GroupId, NodeId};

use super::HealthView;
use super::stability::MIN_HEALTHY_TICKS;
use crate::backoff::Backoff;
use crate::quorum::has_write_quorum;
use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};

/// How long a candidate waits for each healthy node that precedes it.
const PREDECESSOR_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND / 10;
/// A node that has lost a group waits this long for the heartbeats that name the new owner.
const REPORT_DELAY_TICKS: Tick = 3 * HEARTBEAT_TICKS;
/// Takeovers that were interrupted lengthen that wait up to this bound.
const MAX_REPORT_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND / 2;
/// A node that is slow or poorly connected sees a vacancy late, so it waits this much longer.
const SLOW_NODE_DELAY_TICKS: Tick = 2 * TICKS_PER_SECOND;
/// An owner that admits to being slow keeps its group for this long, in which a candidate's own
/// probes show whether it would do any better.
const PREEMPTION_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND / 2;
/// If at most half of the healthy nodes can serve a group, they would get the groups of all the
/// others. They wait this long for the repair that the others demand.
const REPAIR_WAIT_TICKS: Tick = 4 * TICKS_PER_SECOND;
/// For this long after its start a node assumes that its predecessors are starting too.
const STARTUP_TICKS: Tick = TICKS_PER_SECOND;
const MIN_HYSTERESIS_TICKS: Tick = MIN_HEALTHY_TICKS;
const MAX_HYSTERESIS_TICKS: Tick = 600 * TICKS_PER_SECOND;
/// The requests that have waited for a takeover get this long before their group moves again.
const MIN_OWNERSHIP_TICKS: Tick = TICKS_PER_SECOND;
/// A handoff counts as failed if the group returns within this time.
const HANDOFF_PROBATION_TICKS: Tick = 60 * TICKS_PER_SECOND;

/// Returns whether `node` has been healthy for long enough to receive groups by handoff.
pub(super) fn is_eligible(node: NodeId, health: &HealthView, now: Tick) -> bool {
    health.get_healthy_since(node).is_some_and(|since| now - since >= MIN_HEALTHY_TICKS)
}

fn is_unowned(
    report: &ReplicaReport,
    may_preempt: bool,
    map: &CellMap,
    health: &HealthView,
) -> bool {
    report.owner_progress.is_none() || (may_preempt && health.is_gray(report.promised.node, map))
}

fn is_replaceable(
    report: &ReplicaReport,
    may_preempt: bool,
    map: &CellMap,
    health: &HealthView,
) -> bool {
    is_unowned(report, may_preempt, map, health)
        || (may_preempt && report.owner_progress <= Some(Progress::Slow))
}

/// A group that this node could take over.
#[derive(Debug)]
struct Vacancy {
    since: Tick,
    /// When the node began to wait for its predecessors only.
    ranked_at: Option<Tick>,
}

#[derive(Debug)]
pub(super) struct Succession {
    node: NodeId,
    /// Per group, its last known owner and the successor that this owner chose by load.
    pub preferred_owners: BTreeMap<GroupId, [NodeId; 2]>,
    /// Whether this node gets too little CPU to do better than a slow owner.
    pub is_starved: bool,
    vacancies: BTreeMap<GroupId, Vacancy>,
    /// Grows with each takeover that another node interrupts.
    backoffs: BTreeMap<GroupId, Backoff>,
    released_at: BTreeMap<GroupId, Tick>,
    handed_off_at: BTreeMap<GroupId, Tick>,
    last_takeover_at: Tick,
    hysteresis: Tick,
    /// No handoff starts before this time.
    handoff_allowed_at: Tick,
}

impl Succession {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            preferred_owners: BTreeMap::new(),
            is_starved: false,
            vacancies: BTreeMap::new(),
            backoffs: BTreeMap::new(),
            released_at: BTreeMap::new(),
            handed_off_at: BTreeMap::new(),
            last_takeover_at: 0,
            hysteresis: MIN_HYSTERESIS_TICKS,
            handoff_allowed_at: 0,
        }
    }

    /// Returns those of `groups` for which [`Self::should_take_over`] can hold until `map` or the
    /// owners in `health` change, and forgets the vacancies of the others.
    pub fn select_candidates(
        &mut self,
        groups: &[GroupId],
        map: &CellMap,
        health: &HealthView,
    ) -> Vec<GroupId> {
        let is_replaceable = |report: &ReplicaReport| is_replaceable(report, true, map, health);
        let is_candidate =
            |group: &GroupId| self.is_vacant(*group, &map.groups[group], is_replaceable, health);
        let candidates: Vec<_> = groups.iter().copied().filter(is_candidate).collect();
        self.vacancies.retain(|group, _| candidates.contains(group));
        candidates
    }

    /// Returns whether this node, which has no writer for `group`, should start one.
    pub fn should_take_over(
        &mut self,
        group: GroupId,
        is_well_connected: bool,
        map: &CellMap,
        health: &HealthView,
        now: Tick,
    ) -> bool {
        let placement = &map.groups[&group];
        let may_preempt = is_well_connected && !self.is_starved;
        let is_unowned = |report: &ReplicaReport| is_unowned(report, may_preempt, map, health);
        let is_replaceable =
            |report: &ReplicaReport| is_replaceable(report, may_preempt, map, health);
        if !self.is_vacant(group, placement, is_replaceable, health)
            || self.awaits_reports(group, now)
        {
            self.vacancies.remove(&group);
            return false;
        }
        let has_owner = !self.is_vacant(group, placement, is_unowned, health);
        let extra_delay =
            self.get_extra_delay(group, placement, is_well_connected, has_owner, health);
        let vacancy =
            self.vacancies.entry(group).or_insert(Vacancy { since: now, ranked_at: None });
        if vacancy.ranked_at.is_none() && now - vacancy.since < extra_delay {
            return false;
        }
        let mut ranked_at = *vacancy.ranked_at.get_or_insert(now);
        if now >= STARTUP_TICKS {
            // Absent predecessors stop counting now. Candidates that have waited for them would
            // otherwise all be due at once.
            ranked_at = ranked_at.max(STARTUP_TICKS);
        }
        let mut order = placement.succession.clone();
        let preferred_owners = self.preferred_owners.get(&group).map_or(&[][..], |nodes| nodes);
        order.sort_by_key(|node| {
            let index = preferred_owners.iter().position(|preferred| preferred == node);
            (index != Some(0), !health.is_in_reserve_zone(*node, map), index.unwrap_or(usize::MAX))
        });
        let predecessor_count = self
            .list_predecessors(&order, map, health)
            .filter(|candidate| {
                now < STARTUP_TICKS
                    || (health.get_healthy_since(*candidate).is_some()
                        && (!is_well_connected || health.can_serve(*candidate, placement)))
            })
            .count();
        now - ranked_at >= predecessor_count as Tick * PREDECESSOR_DELAY_TICKS
    }

    /// Returns the node that should own the group instead of this one, if a handoff is due.
    pub fn find_successor(
        &self,
        placement: &GroupPlacement,
        map: &CellMap,
        health: &HealthView,
        now: Tick,
    ) -> Option<NodeId> {
        let must_release = self.is_slow(health) || health.is_drained(self.node, map);
        self.list_predecessors(&placement.succession, map, health).find(|candidate| {
            self.is_handoff_allowed(now)
                && now - self.last_takeover_at >= MIN_OWNERSHIP_TICKS
                && is_eligible(*candidate, health, now)
                && (must_release || health.is_stable(*candidate, now))
                && health.can_serve(*candidate, placement)
        })
    }

    pub fn is_handoff_allowed(&self, now: Tick) -> bool {
        now >= self.handoff_allowed_at
    }

    pub fn record_release(&mut self, group: GroupId, now: Tick) {
        self.released_at.insert(group, now);
    }

    /// Takes note that another node has fenced a takeover of this one. The next attempt starts later,
    /// and is claimed for longer.
    pub fn record_interruption(&mut self, group: GroupId, now: Tick) {
        self.backoffs.entry(group).or_default().record_attempt(now);
    }

    pub fn get_backoff_factor(&self, group: GroupId, now: Tick) -> Tick {
        self.backoffs.get(&group).map_or(1, |backoff| backoff.get_factor(now))
    }

    pub fn is_slow(&self, health: &HealthView) -> bool {
        health.get_slow_since(self.node).is_some()
    }

    pub fn record_handoff(&mut self, group: GroupId, now: Tick) {
        self.record_release(group, now);
        self.handed_off_at.insert(group, now);
    }

    /// A handoff has not failed if a healthy node hands the group back, or if a repair ends the
    /// successor's epoch, so no pause must follow.
    pub fn forget_handoff(&mut self, group: GroupId) {
        self.handed_off_at.remove(&group);
    }

    /// Doubles the pause before further handoffs if `group` came back soon after one.
    pub fn record_takeover(&mut self, group: GroupId, now: Tick) {
        self.vacancies.remove(&group);
        self.last_takeover_at = now;
        let Some(handed_off_at) = self.handed_off_at.remove(&group) else { return };
        if now - handed_off_at >= HANDOFF_PROBATION_TICKS {
            self.hysteresis = MIN_HYSTERESIS_TICKS;
        } else if self.is_handoff_allowed(now) {
            self.hysteresis = (self.hysteresis * 2).min(MAX_HYSTERESIS_TICKS);
            self.handoff_allowed_at = now + self.hysteresis;
            let pause_seconds = self.hysteresis / TICKS_PER_SECOND;
            tracing::info!(%group, pause_seconds, "a handoff did not last; pausing handoffs");
        }
    }

    /// Iterates over the nodes that rank before this one. A drained node ranks after all that are
    /// not drained, and so does this node while it is slow.
    fn list_predecessors(
        &self,
        order: &[NodeId],
        map: &CellMap,
        health: &HealthView,
    ) -> impl Iterator<Item = NodeId> {
        let slow_node = self.is_slow(health).then_some(self.node);
        let is_drained = |node: &NodeId| health.is_drained(*node, map);
        let nodes = order.iter().copied();
        let preferred_nodes =
            nodes.clone().filter(move |node| !is_drained(node) && Some(*node) != slow_node);
        let candidates = preferred_nodes.chain(slow_node).chain(nodes.filter(is_drained));
        candidates.take_while(|candidate| *candidate != self.node)
    }

    fn awaits_reports(&self, group: GroupId, now: Tick) -> bool {
        let delay =
            (REPORT_DELAY_TICKS * self.get_backoff_factor(group, now)).min(MAX_REPORT_DELAY_TICKS);
        self.released_at.get(&group).is_some_and(|released_at| now - released_at < delay)
    }

    /// Returns how long this node waits for a better outcome than its own takeover.
    fn get_extra_delay(
        &self,
        group: GroupId,
        placement: &GroupPlacement,
        is_well_connected: bool,
        has_owner: bool,
        health: &HealthView,
    ) -> Tick {
        let healthy_nodes =
            placement.succession.iter().filter(|node| health.get_healthy_since(**node).is_some());
        let impeded_count =
            healthy_nodes.clone().filter(|node| !health.can_serve(**node, placement)).count();
        let is_just_repaired = health
            .list_reports(group, placement)
            .all(|report| report.promised.generation < placement.generation);
        // No owner demands a repair of the map group.
        let is_repair_expected = group != GroupId::MAP
            && !is_just_repaired
            && impeded_count > 0
            && 2 * impeded_count >= healthy_nodes.count();
        if !is_well_connected || self.is_slow(health) {
            SLOW_NODE_DELAY_TICKS
        } else if is_repair_expected {
            REPAIR_WAIT_TICKS
        } else if has_owner {
            PREEMPTION_DELAY_TICKS
        } else {
            0
        }
    }

    /// The pre-vote: a write quorum that this node can reach sees no owner other than it, or one
    /// that `is_replaceable`.
    fn is_vacant(
        &self,
        group: GroupId,
        placement: &GroupPlacement,
        is_replaceable: impl Fn(&ReplicaReport) -> bool,
        health: &HealthView,
    ) -> bool {
        let is_vacancy = |report: &ReplicaReport| {
            is_replaceable(report)
                || report.promised.node == self.node
                || report.promised.generation < placement.generation
        };
        has_write_quorum(&placement.members, |node| {
            health.get_report(node, group).is_some_and(is_vacancy)
        }) && placement.target.is_none()
            && health
                .list_reports(group, placement)
                .all(|report| report.promised.generation <= placement.generation)
    }
}
