//! When a replica set changes. Every log node keeps the timers, and the owner of the map acts.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use celldb_protocol::heartbeat::Progress;
use celldb_protocol::map::{Member, Role};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, Epoch, GroupId, NodeId};

use super::announcements::Announcements;
use super::demands::{Connectivity, LinkQuality};
use super::editor::MapEditor;
use super::page_copies::{has_space_for_pages, plan_demotion, plan_promotion};
use super::rebalancer::{REBALANCE_INTERVAL_TICKS, plan_rebalance_change};
use crate::Outbox;
use crate::backoff::Backoff;
use crate::owner::HealthView;
use crate::quorum::has_write_quorum;
use crate::time::{HEARTBEAT_TICKS, TICKS_PER_SECOND, Tick};

/// A group that does not commit is repaired once that has been demanded for this long.
const URGENT_REPAIR_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND / 2;
/// The same if no log node hears a write quorum of its members. No other owner could serve it, so
/// this only gives a crashed process the time to restart.
const LOST_QUORUM_DELAY_TICKS: Tick = TICKS_PER_SECOND / 2;
/// The same for a group that commits. It doubles with each repair, because a new member is busy
/// catching up and may be the next one that is slow.
const SLOW_REPAIR_DELAY_TICKS: Tick = 3 * TICKS_PER_SECOND;
/// The pause between two demanded repairs of a group. It doubles too, so that members that prove
/// useless only once they are enlisted cannot interrupt a slow takeover for ever.
const REPAIR_INTERVAL_TICKS: Tick = TICKS_PER_SECOND / 4;
/// How long the owner of the map has for a repair that another log node could do.
const OVERDUE_TICKS: Tick = 3 * TICKS_PER_SECOND / 2;
/// Nodes that take the map over together know after this long which of them has won.
const PREEMPTION_RESULT_TICKS: Tick = 3 * HEARTBEAT_TICKS;
/// Repairs that can wait interrupt their group's owner, so they start one at a time.
const VOLUNTARY_CHANGE_INTERVAL_TICKS: Tick = TICKS_PER_SECOND;
/// A slow page disk recovers once it has lost its groups. It replaces no other slow one for this long,
/// so a zone whose disks are all slow does not pass its groups around.
const SLOW_PAGES_MEMORY_TICKS: Tick = 3600 * TICKS_PER_SECOND;

#[derive(Debug, Default)]
struct GroupTimers {
    generation: u32,
    demanded_since: Option<Tick>,
    /// Since when this node would have begun or finished a repair, as the owner of the map.
    due_since: Option<Tick>,
    is_demand_due: bool,
    /// Whether a repair is needed or has begun, and can finish, however slowly.
    is_pending: bool,
    backoff: Backoff,
    /// The log nodes that the group's owner cannot reach. They learn of no commit, so they hold up
    /// the truncation like a node that is down.
    unreachable_since: BTreeMap<NodeId, Tick>,
}

#[derive(Debug)]
pub(super) struct RepairPlanner {
    node: NodeId,
    replace_delay: Tick,
    unhealthy_since: BTreeMap<NodeId, Tick>,
    /// When each log node was last due for a replacement because of a slow page disk.
    slow_page_times: BTreeMap<NodeId, Tick>,
    timers: BTreeMap<GroupId, GroupTimers>,
    /// The highest known epoch of the map group, and since when it is known.
    map_epoch: (Epoch, Tick),
    /// Grows each time that this node wins the map for an overdue repair. The nodes that lost to it
    /// then come first, in case it fails.
    preemptions: Backoff,
    preempted_at: Option<Tick>,
    voluntary_change_at: Tick,
    pub announcements: Announcements,
    /// The group for whose owner the next step of a rebalance waits.
    rebalanced_group: Option<GroupId>,
}

impl RepairPlanner {
    pub fn new(node: NodeId, replace_delay: Tick) -> Self {
        Self {
            node,
            replace_delay,
            unhealthy_since: BTreeMap::new(),
            slow_page_times: BTreeMap::new(),
            timers: BTreeMap::new(),
            map_epoch: Default::default(),
            preemptions: Backoff::default(),
            preempted_at: None,
            voluntary_change_at: 0,
            announcements: Announcements::default(),
            rebalanced_group: None,
        }
    }

    /// Advances the timers. `map` is committed.
    pub fn observe_cell(&mut self, map: &CellMap, connectivity: &Connectivity, now: Tick) {
        let health = connectivity.health;
        for node in map.list_nodes(Role::Log) {
            // Pages that cannot be written hold up the truncation like a node that is down.
            if (health.get_heartbeat(node))
                .is_some_and(|heartbeat| heartbeat.is_healthy && !heartbeat.cannot_write_pages)
            {
                self.unhealthy_since.remove(&node);
            } else {
                self.unhealthy_since.entry(node).or_insert(now);
            }
        }
        self.slow_page_times.retain(|_, time| now - *time < SLOW_PAGES_MEMORY_TICKS);
        let expired_nodes = self.list_failed_nodes(self.replace_delay, now).into_iter();
        let slow_nodes = expired_nodes.filter(|node| has_slow_pages(*node, health));
        self.slow_page_times.extend(slow_nodes.map(|node| (node, now)));
        for report in health.list_reports(GroupId::MAP, &map.groups[&GroupId::MAP]) {
            if report.promised > self.map_epoch.0 {
                self.map_epoch = (report.promised, now);
            }
        }
        if self.preempted_at.take_if(|time| now - *time >= PREEMPTION_RESULT_TICKS).is_some()
            && self.map_epoch.0.node == self.node
        {
            self.preemptions.record_attempt(now);
        }
        for group in list_data_groups(map) {
            self.timers.entry(group).or_default().update(group, map, connectivity, now);
        }
    }

    /// Returns whether this node is about to begin or finish a repair, as the owner of the map.
    pub fn has_pending_repair(&self) -> bool {
        self.timers.values().any(|timers| timers.is_pending)
    }

    /// Returns whether the owner of the map has had time for a repair that this node could do.
    pub fn is_repair_overdue(&self, now: Tick) -> bool {
        let due_since = self.timers.values().filter_map(|timers| timers.due_since).min();
        due_since.is_some_and(|since| {
            now - since.max(self.map_epoch.1) >= OVERDUE_TICKS * self.preemptions.get_factor(now)
        })
    }

    pub fn record_preemption(&mut self, now: Tick) {
        self.preempted_at = Some(now);
    }

    pub fn send_announcements(&mut self, outbox: &mut Outbox) {
        self.announcements.send_announcements(self.rebalanced_group, outbox);
    }

    pub fn apply_due_changes(
        &mut self,
        map: &CellMap,
        editor: &mut MapEditor,
        connectivity: &Connectivity,
        now: Tick,
    ) {
        // The groups with the fewest copies go first, and then the largest, while nodes have most space.
        let mut groups: Vec<_> = list_data_groups(map).collect();
        groups.sort_by_cached_key(|&group| {
            (
                connectivity.health.count_current_copies(group),
                Reverse(map.get_usage(group).page_bytes),
            )
        });
        for group in groups {
            if !editor.has_pending_change(group, map)
                && let Some(change) =
                    self.plan_change(group, editor.get_uncommitted_map(), connectivity, now)
            {
                editor.change_replica_set(&change);
            }
        }
        if now.is_multiple_of(REBALANCE_INTERVAL_TICKS)
            || self.rebalanced_group.is_some_and(|group| self.announcements.is_ready(group))
        {
            self.apply_rebalance_step(editor, connectivity.health, now);
        }
    }

    fn apply_rebalance_step(&mut self, editor: &mut MapEditor, health: &HealthView, now: Tick) {
        let expired_nodes = self.list_failed_nodes(self.replace_delay, now);
        let map = editor.get_uncommitted_map().clone();
        let change = plan_rebalance_change(
            &map,
            health,
            &expired_nodes,
            self.slow_page_times.keys().copied().collect(),
        );
        self.rebalanced_group = match change {
            Some(MapChange::BeginRepair { group, .. }) => Some(group),
            Some(_) => self.rebalanced_group,
            None => None,
        };
        let may_start = (self.rebalanced_group)
            .is_some_and(|group| self.announcements.request_change(group, &map, health));
        match change {
            Some(change @ MapChange::RecordUsage(_)) => drop(editor.apply_change(&change)),
            Some(change) if may_start => {
                self.rebalanced_group = None;
                editor.change_replica_set(&change);
            }
            _ => {}
        }
    }

    fn plan_change(
        &mut self,
        group: GroupId,
        map: &CellMap,
        connectivity: &Connectivity,
        now: Tick,
    ) -> Option<MapChange> {
        let (placement, health) = (&map.groups[&group], connectivity.health);
        let generation = placement.generation;
        let begin_repair = |target| MapChange::BeginRepair { group, generation, target };
        if self.timers[&group].is_demand_due {
            return connectivity.find_needed_target(group, map).map(begin_repair);
        }
        let failed_nodes = self.list_failed_nodes(URGENT_REPAIR_DELAY_TICKS, now);
        if let Some(target) = &placement.target {
            let can_finish = |target: &Vec<_>| {
                connectivity
                    .build_views(group, LinkQuality::Timely)
                    .can_repair(&placement.members, target)
            };
            let new_target = connectivity.plan_target(group, map, &failed_nodes).filter(can_finish);
            return new_target.filter(|_| !can_finish(target)).map(begin_repair);
        }
        // A promotion does not interrupt the owner, and the log grows until it is done.
        let lost_nodes = self.list_lost_nodes(group, URGENT_REPAIR_DELAY_TICKS, now);
        if let Some(nodes) = plan_promotion(group, map, health, &lost_nodes) {
            return Some(MapChange::SetPageReplicas { group, generation, nodes });
        }
        let is_announced = self.announcements.is_announced(group);
        if !is_announced && now - self.voluntary_change_at < VOLUNTARY_CHANGE_INTERVAL_TICKS {
            return None;
        }
        let replacement = self.plan_replacement(group, map, connectivity, now).map(begin_repair);
        let change =
            replacement.or_else(|| plan_demotion(group, placement, health, &lost_nodes))?;
        if !is_announced {
            self.voluntary_change_at = now;
        }
        self.announcements.request_change(group, map, health).then_some(change)
    }

    /// Replaces the members that have been down, slow or unreachable for `replace_delay`.
    fn plan_replacement(
        &self,
        group: GroupId,
        map: &CellMap,
        connectivity: &Connectivity,
        now: Tick,
    ) -> Option<Vec<Member>> {
        let members = &map.groups[&group].members;
        let slow_nodes: BTreeSet<_> = (map.list_nodes(Role::Log))
            .filter(|node| {
                connectivity
                    .health
                    .get_slow_since(*node)
                    .is_some_and(|since| now - since >= self.replace_delay)
            })
            .collect();
        let expired_nodes = &self.list_lost_nodes(group, self.replace_delay, now) | &slow_nodes;
        if members.iter().all(|member| !expired_nodes.contains(&member.node)) {
            return None;
        }
        let mut avoided_nodes =
            &self.list_lost_nodes(group, URGENT_REPAIR_DELAY_TICKS, now) | &slow_nodes;
        // Any disk is better than a node that is down, but a slow one is no better than another.
        let needs_fast_disk = (members.iter())
            .filter(|member| expired_nodes.contains(&member.node))
            .all(|member| has_slow_pages(member.node, connectivity.health));
        let is_unsuitable =
            |node: &NodeId| needs_fast_disk && self.slow_page_times.contains_key(node);
        let spares = (map.list_nodes(Role::Log))
            .filter(|node| members.iter().all(|member| member.node != *node));
        avoided_nodes.extend(spares.filter(is_unsuitable));
        let target = connectivity.plan_target(group, map, &avoided_nodes).filter(|target| {
            let mut new_members = target.iter().filter(|member| !members.contains(member));
            !new_members.any(|member| member.keeps_pages && is_unsuitable(&member.node))
        })?;
        let is_harmless = [LinkQuality::Timely, LinkQuality::Working].into_iter().all(|quality| {
            let views = connectivity.build_views(group, quality);
            views.can_repair(members, &target)
                && views.count_capable_owners(&target) >= views.count_capable_owners(members)
        });
        (is_harmless && has_space_for_pages(group, &target, map, connectivity.health))
            .then_some(target)
    }

    fn list_failed_nodes(&self, delay: Tick, now: Tick) -> BTreeSet<NodeId> {
        list_expired_nodes(&self.unhealthy_since, delay, now)
    }

    /// Also returns the nodes that only the owner of `group` has been unable to reach for `delay`.
    fn list_lost_nodes(&self, group: GroupId, delay: Tick, now: Tick) -> BTreeSet<NodeId> {
        &self.list_failed_nodes(delay, now)
            | &list_expired_nodes(&self.timers[&group].unreachable_since, delay, now)
    }
}

impl GroupTimers {
    fn update(&mut self, group: GroupId, map: &CellMap, connectivity: &Connectivity, now: Tick) {
        let placement = &map.groups[&group];
        if std::mem::replace(&mut self.generation, placement.generation) != placement.generation
            && self.is_demand_due
        {
            self.backoff.record_attempt(now);
        }
        if let Some(nodes) = connectivity.find_unreachable_nodes(group, map) {
            self.unreachable_since.retain(|node, _| nodes.contains(node));
            for &node in nodes {
                self.unreachable_since.entry(node).or_insert(now);
            }
        }
        let is_demanded = connectivity.find_needed_target(group, map).is_some();
        self.demanded_since = is_demanded.then(|| self.demanded_since.unwrap_or(now));
        let is_quorum_lost =
            !has_write_quorum(&placement.members, |node| connectivity.health.is_heard_by_any(node));
        let delay = match connectivity.health.find_claim(group, placement) {
            _ if is_quorum_lost => LOST_QUORUM_DELAY_TICKS,
            _ if is_demanded && connectivity.find_target_with_pages(group, map).is_some() => {
                URGENT_REPAIR_DELAY_TICKS
            }
            Some((Progress::Timely | Progress::Slow, _)) => {
                SLOW_REPAIR_DELAY_TICKS * self.backoff.get_factor(now)
            }
            Some((Progress::Stalled, _)) | None => URGENT_REPAIR_DELAY_TICKS,
        };
        self.is_demand_due = self.backoff.has_elapsed(REPAIR_INTERVAL_TICKS, now)
            && self.demanded_since.is_some_and(|since| now - since >= delay);
        let can_finish = |quality| {
            placement.target.as_ref().is_some_and(|target| {
                connectivity.build_views(group, quality).can_repair(&placement.members, target)
            })
        };
        self.is_pending = self.is_demand_due
            || can_finish(LinkQuality::Working)
            || (is_quorum_lost && connectivity.can_restore_quorum(group, map));
        self.due_since = (self.is_demand_due || can_finish(LinkQuality::Timely))
            .then(|| self.due_since.unwrap_or(now));
    }
}

fn has_slow_pages(node: NodeId, health: &HealthView) -> bool {
    health.get_heartbeat(node).is_some_and(|heartbeat| heartbeat.has_slow_pages)
}

fn list_data_groups(map: &CellMap) -> impl Iterator<Item = GroupId> {
    map.groups.keys().copied().filter(|group| *group != GroupId::MAP)
}

fn list_expired_nodes(
    start_times: &BTreeMap<NodeId, Tick>,
    delay: Tick,
    now: Tick,
) -> BTreeSet<NodeId> {
    start_times.iter().filter(|(_, since)| now - **since >= delay).map(|(node, _)| *node).collect()
}
