//! The repairs that owners demand, by naming the log nodes that block or slow their commits.
//!
//! Every log node evaluates the demands, so that one can step in for an owner of the map that does
//! not hear them or cannot meet them. See `journal/partial-failures.md`.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::plan_repair;
use celldb_placement::retention::{find_write_rate_limit, is_out_of_space};
use celldb_protocol::heartbeat::{OwnerHeartbeat, Progress};
use celldb_protocol::map::{Member, Role};
use celldb_protocol::{CellMap, GroupId, NodeId};

use super::page_copies::has_space_for_pages;
use super::page_sources::PageSources;
use crate::Owner;
use crate::log_server::peer_health::OwnerWitness;
use crate::owner::HealthView;
use crate::quorum::{has_read_quorum, has_write_quorum};

/// Which links count toward a quorum.
#[derive(Clone, Copy, Debug)]
pub(super) enum LinkQuality {
    Timely,
    /// Slow links count too.
    Working,
}

/// What this node knows about the links of the cell.
pub(super) struct Connectivity<'a> {
    pub health: &'a HealthView,
    own_heartbeat: OwnerHeartbeat,
    /// Of each healthy compute node that this node hears. No repair would help one in a gray zone.
    compute_heartbeats: Vec<(NodeId, &'a OwnerHeartbeat)>,
    /// These have not read the map since their restart, so they could not be enlisted.
    unhealthy_nodes: BTreeSet<NodeId>,
}

/// The log nodes that this node, and each compute node, cannot use for one group.
pub(super) struct GroupViews {
    own_view: BTreeSet<NodeId>,
    owner_views: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

impl<'a> Connectivity<'a> {
    pub fn collect(map: &CellMap, owner: &'a Owner, witness: &'a OwnerWitness) -> Self {
        let health = owner.get_health();
        let non_voting_members = health.list_non_voting_members(map);
        Self {
            health,
            own_heartbeat: OwnerHeartbeat { non_voting_members, ..owner.build_heartbeat() },
            compute_heartbeats: (witness.list_heartbeats())
                .filter(|(node, _)| {
                    map.nodes.get(node).is_some_and(|entry| entry.role == Role::Compute)
                        && !health.is_gray(*node, map)
                })
                .collect(),
            unhealthy_nodes: (map.list_nodes(Role::Log))
                .filter(|node| {
                    health.get_heartbeat(*node).is_some_and(|heartbeat| !heartbeat.is_healthy)
                })
                .collect(),
        }
    }

    /// Returns whether most log nodes hear compute nodes of several zones, and this one does not. As
    /// the owner of the map it would miss their demands.
    pub fn misses_compute_nodes(&self, map: &CellMap) -> bool {
        let spans_zones = |is_heard: &dyn Fn(&NodeId) -> bool| {
            let nodes = map.list_nodes(Role::Compute).filter(is_heard);
            BTreeSet::from_iter(nodes.map(|node| map.nodes[&node].zone)).len() > 1
        };
        spans_zones(&|node| self.health.get_healthy_since(*node).is_some())
            && !spans_zones(&|node| {
                self.compute_heartbeats.iter().any(|(sender, _)| sender == node)
            })
    }

    /// Returns whether the log nodes that anyone hears suffice for a repair of `group`, and a compute
    /// node could demand it. Over slow links that demand comes much later.
    pub fn can_restore_quorum(&self, group: GroupId, map: &CellMap) -> bool {
        self.plan_heard_target(group, map).is_some() && !self.compute_heartbeats.is_empty()
    }

    /// Returns the replica set that `group` should have instead of its current one.
    pub fn find_needed_target(&self, group: GroupId, map: &CellMap) -> Option<Vec<Member>> {
        (self.find_demanded_target(group, map))
            .or_else(|| self.find_target_with_pages(group, map))
            .or_else(|| self.find_recoverable_target(group, map))
            .or_else(|| self.find_target_with_space(group, map))
    }

    /// Returns a replica set that accepts commits, if full disks keep `group` from having a write quorum.
    /// A spare whose own log is past the plan would soon be full too, so it is not enlisted.
    fn find_target_with_space(&self, group: GroupId, map: &CellMap) -> Option<Vec<Member>> {
        let placement = &map.groups[&group];
        let members = &placement.members;
        let is_full = |node| self.health.get_log_space(node).is_some_and(is_out_of_space);
        if placement.target.is_some() || !members.iter().any(|member| is_full(member.node)) {
            return None;
        }
        let views = self.build_views(group, LinkQuality::Working);
        let is_usable = |node| !is_full(node) && !views.own_view.contains(&node);
        if has_write_quorum(members, is_usable) {
            return None;
        }
        let is_scarce_spare = |node| {
            members.iter().all(|member| member.node != node)
                && self.health.get_log_space(node).and_then(find_write_rate_limit).is_some()
        };
        let nodes = map.list_nodes(Role::Log);
        let avoided_nodes =
            nodes.filter(|&node| !is_usable(node) || is_scarce_spare(node)).collect();
        let is_source = |member: &Member| {
            member.keeps_pages && self.health.has_current_pages(member.node, group)
        };
        self.plan_target(group, map, &avoided_nodes).filter(|target| {
            has_write_quorum(target, is_usable)
                && target.iter().any(is_source)
                && views.can_repair(members, target)
                && views.count_capable_owners(target) >= views.count_capable_owners(members)
                && has_space_for_pages(group, target, map, self.health)
        })
    }

    /// Returns a replica set of which log nodes hear a write quorum, if they hear none of `group`. No
    /// compute node need miss that quorum, but a member that restarts would find too few peers.
    fn find_recoverable_target(&self, group: GroupId, map: &CellMap) -> Option<Vec<Member>> {
        let placement = &map.groups[&group];
        let members = placement.get_next_members();
        if has_write_quorum(members, |node| self.health.is_heard_by_any(node)) {
            return None;
        }
        let views = self.build_views(group, LinkQuality::Working);
        self.plan_heard_target(group, map).filter(|target| {
            views.can_repair(&placement.members, target)
                && views.count_capable_owners(target) >= views.count_capable_owners(members)
        })
    }

    fn plan_heard_target(&self, group: GroupId, map: &CellMap) -> Option<Vec<Member>> {
        let is_heard = |node| self.health.is_heard_by_any(node);
        let silent_nodes = map.list_nodes(Role::Log).filter(|node| !is_heard(*node)).collect();
        self.plan_target(group, map, &silent_nodes).filter(|target| {
            has_read_quorum(&map.groups[&group].members, is_heard)
                && has_write_quorum(target, is_heard)
        })
    }

    /// Returns the log nodes that the owner of `group` cannot reach, or `None` if it has no owner.
    pub fn find_unreachable_nodes(
        &self,
        group: GroupId,
        map: &CellMap,
    ) -> Option<&BTreeSet<NodeId>> {
        let (_, epoch) = self.health.find_claim(group, &map.groups[&group])?;
        let (_, heartbeat) =
            self.compute_heartbeats.iter().find(|(node, _)| *node == epoch.node)?;
        Some(&heartbeat.unreachable_log_nodes)
    }

    /// Returns a replica set for `group` that has a page source, and as few `avoided_nodes` as possible.
    pub fn plan_target(
        &self,
        group: GroupId,
        map: &CellMap,
        avoided_nodes: &BTreeSet<NodeId>,
    ) -> Option<Vec<Member>> {
        let target = plan_repair(map, group, avoided_nodes)?;
        PageSources::collect(group, map, self.health).ensure_source(target, avoided_nodes)
    }

    /// Returns a replica set with a former page replica, if `group` would otherwise wait for a page
    /// copy or a long replay.
    pub fn find_target_with_pages(&self, group: GroupId, map: &CellMap) -> Option<Vec<Member>> {
        let placement = &map.groups[&group];
        let members = &placement.members;
        let is_current = |member: &Member| {
            member.keeps_pages && self.health.has_current_pages(member.node, group)
        };
        if placement.target.is_some() || members.iter().any(is_current) {
            return None;
        }
        let views = self.build_views(group, LinkQuality::Working);
        let sources = PageSources::collect(group, map, self.health);
        sources.enlist_better_source(members, &views.own_view).filter(|target| {
            views.can_repair(members, target)
                && views.count_capable_owners(target) >= views.count_capable_owners(members)
        })
    }

    pub fn build_views(&self, group: GroupId, quality: LinkQuality) -> GroupViews {
        let build_view = |heartbeat: &OwnerHeartbeat| {
            let disconnected_nodes = match quality {
                LinkQuality::Timely => &heartbeat.impaired_log_nodes,
                LinkQuality::Working => &heartbeat.unreachable_log_nodes,
            };
            let non_voting_members = heartbeat.non_voting_members.get(&group).into_iter().flatten();
            non_voting_members
                .chain(disconnected_nodes)
                .chain(&self.unhealthy_nodes)
                .copied()
                .collect()
        };
        GroupViews {
            own_view: build_view(&self.own_heartbeat),
            owner_views: self
                .compute_heartbeats
                .iter()
                .map(|(node, heartbeat)| (*node, build_view(heartbeat)))
                .collect(),
        }
    }

    /// Returns a replica set for `group` that gives a timely quorum to a node that lacks one.
    ///
    /// An owner that has a timely quorum keeps it, and the nodes after it in the succession order
    /// demand nothing. A group that nobody claims also accepts a slow quorum.
    fn find_demanded_target(&self, group: GroupId, map: &CellMap) -> Option<Vec<Member>> {
        let placement = &map.groups[&group];
        let views = self.build_views(group, LinkQuality::Timely);
        let mut targets = views.list_better_targets(group, map, self);
        let has_page_source = |node: &NodeId, target: &[Member]| {
            let sources = target.iter().filter(|member| {
                member.keeps_pages && !views.owner_views[node].contains(&member.node)
            });
            sources
                .filter_map(|member| self.health.get_report(member.node, group))
                .any(|report| report.has_current_pages)
        };
        let get_rank = |node| placement.succession.iter().position(|other| *other == node);
        let demand = match self.health.find_claim(group, placement) {
            Some((Progress::Timely, epoch)) => targets.find(|(node, target)| {
                get_rank(*node) <= get_rank(epoch.node)
                    && views.can_serve(epoch.node, target)
                    && has_page_source(node, target)
            }),
            Some((Progress::Slow, _)) => {
                targets.find(|(node, target)| has_page_source(node, target))
            }
            None if views.count_capable_owners(placement.get_next_members()) == 0 => {
                targets.next().or_else(|| {
                    self.build_views(group, LinkQuality::Working)
                        .list_better_targets(group, map, self)
                        .next()
                })
            }
            Some((Progress::Stalled, _)) | None => targets.next(),
        };
        demand.map(|(_, target)| target)
    }
}

impl GroupViews {
    /// Returns whether this node reaches the quorums for a repair from `members` to `target`.
    pub fn can_repair(&self, members: &[Member], target: &[Member]) -> bool {
        let is_usable = |node| !self.own_view.contains(&node);
        has_read_quorum(members, is_usable) && has_write_quorum(target, is_usable)
    }

    /// Returns the number of compute nodes to which `members` offer a write quorum.
    pub fn count_capable_owners(&self, members: &[Member]) -> usize {
        self.owner_views.keys().filter(|owner| self.can_serve(**owner, members)).count()
    }

    /// Iterates over the nodes that lack a quorum, in succession order, each with a replica set that
    /// gives it one. A set must suit more nodes than the current one does, so that two views cannot
    /// move replicas back and forth.
    fn list_better_targets(
        &self,
        group: GroupId,
        map: &CellMap,
        connectivity: &Connectivity,
    ) -> impl Iterator<Item = (NodeId, Vec<Member>)> {
        let placement = &map.groups[&group];
        let members = placement.get_next_members();
        (placement.succession.iter())
            .filter(|node| !self.can_serve(**node, members))
            .filter_map(|node| self.owner_views.get_key_value(node))
            .flat_map(|(&node, view)| [(node, view | &self.own_view), (node, view.clone())])
            .filter_map(move |(node, avoided_nodes)| {
                Some((node, connectivity.plan_target(group, map, &avoided_nodes)?))
            })
            .filter(|(node, target)| {
                self.can_repair(&placement.members, target)
                    && self.can_serve(*node, target)
                    && self.count_capable_owners(target) > self.count_capable_owners(members)
            })
    }

    fn can_serve(&self, owner: NodeId, members: &[Member]) -> bool {
        let view = self.owner_views.get(&owner);
        view.is_some_and(|view| has_write_quorum(members, |node| !view.contains(&node)))
    }
}
