//! Changes of replica sets, driven by the log node that owns the cell map.
//!
//! The map records every step, so the next owner of the map finishes an abandoned repair.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::plan_repair;
use celldb_protocol::log::LogBody;
use celldb_protocol::map::{GroupPlacement, Member, Role};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{BootId, CellMap, Epoch, GroupId, NodeId};

use super::map_editor::MapEditor;
use crate::owner::HealthView;
use crate::quorum::get_write_quorum;
use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};
use crate::{Outbox, Writer};

/// A group without a write quorum is repaired once its members have been unhealthy for this long,
/// in addition to the failure timeout.
const URGENT_REPAIR_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND / 2;
/// Repairs that can wait interrupt their group's owner, so they start one at a time.
const VOLUNTARY_CHANGE_INTERVAL_TICKS: Tick = TICKS_PER_SECOND;

#[derive(Debug)]
pub(super) struct RepairCoordinator {
    node: NodeId,
    boot: BootId,
    replace_delay: Tick,
    unhealthy_since: BTreeMap<NodeId, Tick>,
    /// The writers that copy a closed group's tail to its target members.
    writers: BTreeMap<GroupId, Writer>,
    /// The highest counter that this process has used or been fenced by. It outlives the writers,
    /// so that no epoch is used twice.
    last_counter: u32,
    voluntary_change_at: Tick,
}

impl RepairCoordinator {
    pub fn new(node: NodeId, boot: BootId, replace_delay: Tick) -> Self {
        Self {
            node,
            boot,
            replace_delay,
            unhealthy_since: BTreeMap::new(),
            writers: BTreeMap::new(),
            last_counter: 0,
            voluntary_change_at: 0,
        }
    }

    pub fn handle_reply(
        &mut self,
        replica: NodeId,
        group: GroupId,
        reply: LogBody,
        outbox: &mut Outbox,
    ) {
        if let Some(writer) = self.writers.get_mut(&group) {
            writer.handle_reply(replica, reply, outbox);
        }
    }

    /// Advances all repairs. `map` is committed; `editor` is present if this node owns the map.
    pub fn tick(
        &mut self,
        map: &CellMap,
        editor: Option<&mut MapEditor>,
        health: &HealthView,
        now: Tick,
        outbox: &mut Outbox,
    ) {
        for node in map.list_nodes(Role::Log) {
            if health.get_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_healthy) {
                self.unhealthy_since.remove(&node);
            } else {
                self.unhealthy_since.entry(node).or_insert(now);
            }
        }
        let Some(editor) = editor else { return self.writers.clear() };
        for (group, placement) in map.groups.iter().filter(|(group, _)| **group != GroupId::MAP) {
            let mut change = self.drive_writer(*group, placement, outbox);
            let planned_map = editor.get_uncommitted_map();
            if planned_map.groups.get(group) != Some(placement) {
                continue;
            }
            if change.is_none() && now.is_multiple_of(HEARTBEAT_TICKS) {
                change = self.plan_change(*group, planned_map, health, now);
            }
            if let Some(change) = change {
                let outcome = editor.apply_change(&change);
                tracing::info!(?change, ?outcome, "changing a replica set");
            }
        }
    }

    /// Seals the old members of a closed group and stores a marker on its target members.
    /// Returns the change that completes the repair once that is done.
    fn drive_writer(
        &mut self,
        group: GroupId,
        placement: &GroupPlacement,
        outbox: &mut Outbox,
    ) -> Option<MapChange> {
        let generation = placement.generation;
        if let Some(writer) = self.writers.get_mut(&group) {
            writer.observe_epoch(Epoch::from_generation(generation));
            let Some(fencing_epoch) = writer.get_fencing_epoch() else {
                writer.tick(outbox);
                return writer
                    .has_copied_log()
                    .then_some(MapChange::FinishRepair { group, generation });
            };
            self.last_counter = self.last_counter.max(fencing_epoch.counter);
            self.writers.remove(&group);
        } else if placement.target.is_some() {
            self.last_counter += 1;
            let epoch =
                Epoch { generation, counter: self.last_counter, node: self.node, boot: self.boot };
            self.writers.insert(group, Writer::start(group, epoch, placement, outbox));
        }
        None
    }

    fn plan_change(
        &mut self,
        group: GroupId,
        map: &CellMap,
        health: &HealthView,
        now: Tick,
    ) -> Option<MapChange> {
        let placement = &map.groups[&group];
        let members = placement.target.as_ref().unwrap_or(&placement.members);
        let failed_nodes = self.list_failed_nodes(URGENT_REPAIR_DELAY_TICKS, now);
        if !has_write_quorum(members, &failed_nodes) {
            return plan_replacement(group, map, &failed_nodes);
        }
        if placement.target.is_some() {
            return None;
        }
        // A promotion does not interrupt the owner, and the log grows until it is done.
        if let Some(nodes) = plan_promotion(members, health, &failed_nodes) {
            return Some(MapChange::SetFullReplicas {
                group,
                generation: placement.generation,
                nodes,
            });
        }
        if now - self.voluntary_change_at < VOLUNTARY_CHANGE_INTERVAL_TICKS {
            return None;
        }
        let slow_nodes: BTreeSet<_> = (map.list_nodes(Role::Log))
            .filter(|node| {
                health.get_slow_since(*node).is_some_and(|since| now - since >= self.replace_delay)
            })
            .collect();
        let expired_nodes = &self.list_failed_nodes(self.replace_delay, now) | &slow_nodes;
        let has_expired_member = members.iter().any(|member| expired_nodes.contains(&member.node));
        let replacement = has_expired_member
            .then(|| plan_replacement(group, map, &(&failed_nodes | &slow_nodes)))
            .flatten();
        let change = replacement.or_else(|| plan_demotion(group, placement, health))?;
        self.voluntary_change_at = now;
        Some(change)
    }

    fn list_failed_nodes(&self, delay: Tick, now: Tick) -> BTreeSet<NodeId> {
        self.unhealthy_since
            .iter()
            .filter(|(_, since)| now - **since >= delay)
            .map(|(node, _)| *node)
            .collect()
    }
}

fn has_write_quorum(members: &[Member], failed_nodes: &BTreeSet<NodeId>) -> bool {
    members.iter().filter(|member| !failed_nodes.contains(&member.node)).count()
        >= get_write_quorum(members.len())
}

/// Replaces the failed members, or the failed target members of a repair that cannot finish.
fn plan_replacement(
    group: GroupId,
    map: &CellMap,
    failed_nodes: &BTreeSet<NodeId>,
) -> Option<MapChange> {
    let mut repaired_map =
        CellMap { nodes: map.nodes.clone(), groups: map.groups.clone(), ..CellMap::default() };
    for placement in repaired_map.groups.values_mut() {
        if let Some(target) = placement.target.take() {
            placement.members = target;
        }
    }
    let target = plan_repair(&repaired_map, group, failed_nodes)
        .filter(|target| has_write_quorum(target, failed_nodes))?;
    Some(MapChange::BeginRepair { group, generation: map.groups[&group].generation, target })
}

/// While a zone has no full replica, the log can be truncated only if four others keep pages.
/// Returns the new full replicas, which include every live member, once the log is long.
fn plan_promotion(
    members: &[Member],
    health: &HealthView,
    failed_nodes: &BTreeSet<NodeId>,
) -> Option<Vec<NodeId>> {
    let is_live = |member: &Member| !failed_nodes.contains(&member.node);
    let has_full_replica = |zone| {
        members.iter().any(|member| member.zone == zone && member.is_full && is_live(member))
    };
    let mut heartbeats = members.iter().filter_map(|member| health.get_heartbeat(member.node));
    let is_due = members.iter().any(|member| !has_full_replica(member.zone))
        && members.iter().any(|member| !member.is_full && is_live(member))
        && heartbeats.any(|heartbeat| heartbeat.is_log_long);
    let full_replicas = members.iter().filter(|member| member.is_full || is_live(member));
    is_due.then(|| full_replicas.map(|member| member.node).collect())
}

/// Returns to one full replica per zone once every zone has current pages again.
fn plan_demotion(
    group: GroupId,
    placement: &GroupPlacement,
    health: &HealthView,
) -> Option<MapChange> {
    let full_replicas = placement.members.iter().filter(|member| member.is_full);
    let mut current_replicas = BTreeMap::new();
    for member in full_replicas.clone() {
        if health.get_report(member.node, group).is_some_and(|report| report.has_current_pages) {
            current_replicas.entry(member.zone).or_insert(member.node);
        }
    }
    let is_due = placement.members.iter().all(|member| current_replicas.contains_key(&member.zone))
        && full_replicas.count() > current_replicas.len();
    let nodes = current_replicas.into_values().collect();
    is_due.then_some(MapChange::SetFullReplicas { group, generation: placement.generation, nodes })
}
