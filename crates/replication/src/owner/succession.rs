//! When a node takes a group over, and when it hands one back.
//!
//! These rules affect availability only. Any node may start a writer at any time without harm.

use std::collections::BTreeMap;

use celldb_protocol::map::GroupPlacement;
use celldb_protocol::{CellMap, GroupId, NodeId};

use super::HealthView;
use crate::quorum::get_write_quorum;
use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};

/// How long a candidate waits for each healthy node that precedes it.
const PREDECESSOR_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND / 10;
/// A node that has lost a group waits this long for the heartbeats that name the new owner.
const REPORT_DELAY_TICKS: Tick = 3 * HEARTBEAT_TICKS;
/// For this long after its start a node assumes that its predecessors are starting too.
const STARTUP_TICKS: Tick = TICKS_PER_SECOND;
/// A node must have been healthy for this long before it gets groups back.
const MIN_HYSTERESIS_TICKS: Tick = 5 * TICKS_PER_SECOND;
const MAX_HYSTERESIS_TICKS: Tick = 600 * TICKS_PER_SECOND;
/// A handoff counts as failed if the group returns within this time.
const HANDOFF_PROBATION_TICKS: Tick = 60 * TICKS_PER_SECOND;

#[derive(Debug)]
pub(super) struct Succession {
    node: NodeId,
    vacant_since: BTreeMap<GroupId, Tick>,
    released_at: BTreeMap<GroupId, Tick>,
    last_handoff_at: BTreeMap<GroupId, Tick>,
    hysteresis: Tick,
    /// No handoff starts before this time.
    handoff_allowed_at: Tick,
}

impl Succession {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            vacant_since: BTreeMap::new(),
            released_at: BTreeMap::new(),
            last_handoff_at: BTreeMap::new(),
            hysteresis: MIN_HYSTERESIS_TICKS,
            handoff_allowed_at: 0,
        }
    }

    /// Returns whether this node, which has no writer for `group`, should start one.
    pub fn should_take_over(
        &mut self,
        group: GroupId,
        map: &CellMap,
        health: &HealthView,
        now: Tick,
    ) -> bool {
        let placement = &map.groups[&group];
        let is_report_stale = self
            .released_at
            .get(&group)
            .is_some_and(|released_at| now - released_at < REPORT_DELAY_TICKS);
        if is_report_stale || !self.is_vacant(group, placement, health) {
            self.vacant_since.remove(&group);
            return false;
        }
        let vacant_since = *self.vacant_since.entry(group).or_insert(now);
        let predecessor_count = list_candidates(map, placement)
            .take_while(|candidate| *candidate != self.node)
            .filter(|candidate| {
                now < STARTUP_TICKS || health.get_healthy_since(*candidate).is_some()
            })
            .count();
        now - vacant_since >= predecessor_count as Tick * PREDECESSOR_DELAY_TICKS
    }

    /// Returns the node that should own the group instead of this one, if a handoff is due.
    pub fn find_successor(
        &self,
        placement: &GroupPlacement,
        map: &CellMap,
        health: &HealthView,
        now: Tick,
    ) -> Option<NodeId> {
        list_candidates(map, placement).take_while(|candidate| *candidate != self.node).find(
            |candidate| {
                now >= self.handoff_allowed_at
                    && health
                        .get_healthy_since(*candidate)
                        .is_some_and(|since| now - since >= MIN_HYSTERESIS_TICKS)
            },
        )
    }

    pub fn record_release(&mut self, group: GroupId, now: Tick) {
        self.released_at.insert(group, now);
    }

    pub fn record_handoff(&mut self, group: GroupId, now: Tick) {
        self.last_handoff_at.insert(group, now);
    }

    /// Doubles the pause before further handoffs if `group` came back soon after one.
    pub fn record_takeover(&mut self, group: GroupId, now: Tick) {
        self.vacant_since.remove(&group);
        let Some(handoff_at) = self.last_handoff_at.remove(&group) else { return };
        if now - handoff_at >= HANDOFF_PROBATION_TICKS {
            self.hysteresis = MIN_HYSTERESIS_TICKS;
        } else if now >= self.handoff_allowed_at {
            self.hysteresis = (self.hysteresis * 2).min(MAX_HYSTERESIS_TICKS);
            self.handoff_allowed_at = now + self.hysteresis;
        }
    }

    /// The pre-vote: a write quorum that this node can reach sees no live owner other than it.
    fn is_vacant(&self, group: GroupId, placement: &GroupPlacement, health: &HealthView) -> bool {
        let vacancy_reports = health.list_reports(group, placement).filter(|report| {
            !report.is_owner_live
                || report.promised.node == self.node
                || report.promised.generation < placement.generation
        });
        let is_placement_current = health
            .list_reports(group, placement)
            .all(|report| report.promised.generation <= placement.generation);
        placement.target.is_none()
            && is_placement_current
            && vacancy_reports.count() >= get_write_quorum(placement.members.len())
    }
}

/// Iterates over the succession order with the drained nodes moved to its end.
fn list_candidates(map: &CellMap, placement: &GroupPlacement) -> impl Iterator<Item = NodeId> {
    let is_drained = |node: &NodeId| map.nodes.get(node).is_some_and(|entry| entry.is_drained);
    let nodes = placement.succession.iter().copied();
    nodes.clone().filter(move |node| !is_drained(node)).chain(nodes.filter(is_drained))
}
