//! When the replica set of the cell map changes.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::{MapGroupHealth, plan_map_members};
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, GroupId, NodeId};

use crate::backoff::Backoff;
use crate::owner::HealthView;
use crate::quorum::has_write_quorum;
use crate::time::{TICKS_PER_SECOND, Tick};

/// A change interrupts the owner of the map, so it comes after the urgent repairs of other groups.
const ABSENCE_TICKS: Tick = TICKS_PER_SECOND;
/// The pause between two additions of one node, which doubles.
const ADDITION_INTERVAL_TICKS: Tick = 2 * TICKS_PER_SECOND;

#[derive(Debug)]
pub(super) struct MapMembership {
    replace_delay: Tick,
    absent_since: BTreeMap<NodeId, Tick>,
    /// A node with bad links can look healthy, and yet fail to recover each time that it is added.
    /// Its entry lasts until it votes.
    additions: BTreeMap<NodeId, Backoff>,
}

impl MapMembership {
    pub fn new(replace_delay: Tick) -> Self {
        Self { replace_delay, absent_since: BTreeMap::new(), additions: BTreeMap::new() }
    }

    /// A member is absent only if no node of a majority hears it. Otherwise an owner of the map with
    /// bad links could remove the members that are best connected.
    pub fn observe_cell(&mut self, map: &CellMap, health: &HealthView, now: Tick) {
        let members = &map.groups[&GroupId::MAP].members;
        let hears_majority = has_write_quorum(members, |node| health.get_heartbeat(node).is_some());
        let is_heard = |node| {
            let mut heartbeats =
                members.iter().filter_map(|member| health.get_heartbeat(member.node));
            health.get_report(node, GroupId::MAP).is_some()
                || heartbeats.any(|heartbeat| heartbeat.healthy_owners.contains(&node))
        };
        for member in members {
            if health.get_report(member.node, GroupId::MAP).is_some() {
                self.additions.remove(&member.node);
            }
        }
        self.absent_since = (members.iter())
            .filter(|member| hears_majority && !is_heard(member.node))
            .map(|member| {
                (member.node, self.absent_since.get(&member.node).copied().unwrap_or(now))
            })
            .collect();
    }

    pub fn plan_change(
        &mut self,
        map: &CellMap,
        health: &HealthView,
        now: Tick,
    ) -> Option<MapChange> {
        let placement = &map.groups[&GroupId::MAP];
        let (mut voters, mut candidates): (BTreeSet<_>, BTreeSet<_>) = map
            .list_nodes(Role::Log)
            .partition(|node| placement.members.iter().any(|member| member.node == *node));
        voters.retain(|node| health.get_report(*node, GroupId::MAP).is_some());
        candidates.retain(|node| {
            health.get_heartbeat(*node).is_some_and(|heartbeat| heartbeat.is_healthy)
        });
        candidates.retain(|node| {
            self.additions
                .get(node)
                .is_none_or(|backoff| backoff.has_elapsed(ADDITION_INTERVAL_TICKS, now))
        });
        let list_absent_members = |delay| {
            let absences = self.absent_since.iter().filter(|(_, since)| now - **since >= delay);
            absences.map(|(node, _)| *node).collect()
        };
        let group_health = MapGroupHealth {
            voters,
            absent_members: list_absent_members(ABSENCE_TICKS),
            expired_members: list_absent_members(self.replace_delay.max(ABSENCE_TICKS)),
            candidates,
        };
        let members = plan_map_members(map, &group_health)?;
        for member in members.iter().filter(|member| group_health.candidates.contains(&member.node))
        {
            self.additions.entry(member.node).or_default().record_attempt(now);
        }
        Some(MapChange::SetMapMembers { generation: placement.generation, members })
    }
}
