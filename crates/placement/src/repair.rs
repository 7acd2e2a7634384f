//! Chooses the replica set that replaces one with failed members.

use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use celldb_protocol::map::{Member, Role};
use celldb_protocol::{CellMap, GroupId, NodeId, ZoneId};

use crate::utilization::CellUtilization;

/// Returns a better replica set for `group`, or `None` if there is none.
///
/// It starts from the target of a repair in progress, and otherwise from the members. Each failed
/// member is replaced by a live log node of its own zone, if one is left, so every zone keeps two
/// members. A zone with a live member ends up with a live page replica.
pub fn plan_repair(
    map: &CellMap,
    group: GroupId,
    failed: &BTreeSet<NodeId>,
) -> Option<Vec<Member>> {
    let placement = map.groups.get(&group).filter(|_| group != GroupId::MAP)?;
    let current = placement.get_next_members();
    let mut planned = current.to_vec();
    for (index, member) in current.iter().enumerate() {
        if failed.contains(&member.node) {
            let is_available = |node: &NodeId| {
                !failed.contains(node) && planned.iter().all(|member| member.node != *node)
            };
            let replacement = find_replacement(map, group, member, is_available);
            planned[index].node = replacement.unwrap_or(member.node);
        }
    }
    for zone in current.iter().map(|member| member.zone) {
        move_page_role(&mut planned, zone, failed);
    }
    (planned != *current).then_some(planned)
}

/// Sets the target of each group that [`plan_repair`] changes, and returns those groups. The largest
/// come first, while there is most space for them.
pub(crate) fn replace_failed_members(map: &mut CellMap, failed: &BTreeSet<NodeId>) -> Vec<GroupId> {
    let mut groups: Vec<_> = map.groups.keys().copied().collect();
    groups.sort_by_key(|group| Reverse(map.get_usage(*group).page_bytes));
    groups.retain(|&group| {
        let Some(target) = plan_repair(map, group, failed) else { return false };
        map.groups.entry(group).and_modify(|placement| placement.target = Some(target));
        true
    });
    groups
}

/// Prefers a node that is not being removed, then one that still holds the group's log, and then the
/// one whose cost rises least. The groups of a lost node thus go to many others, which copy them at
/// the same time.
fn find_replacement(
    map: &CellMap,
    group: GroupId,
    failed_member: &Member,
    is_available: impl Fn(&NodeId) -> bool,
) -> Option<NodeId> {
    let cell = LazyCell::new(|| CellUtilization::new(map));
    let get_added_cost = |node| {
        let share = cell.get_replica_share(group, failed_member.keeps_pages);
        cell.nodes[&node].add_scaled(share, 1.0).get_cost() - cell.nodes[&node].get_cost()
    };
    let is_new = |node| map.groups[&group].members.iter().all(|member| member.node != node);
    let get_rank = |node| (map.nodes[&node].is_drained, is_new(node));
    map.list_nodes(Role::Log)
        .filter(|node| map.nodes[node].zone == failed_member.zone && is_available(node))
        .min_by(|&left, &right| {
            (get_rank(left).cmp(&get_rank(right)))
                .then_with(|| get_added_cost(left).total_cmp(&get_added_cost(right)))
        })
}

fn move_page_role(members: &mut [Member], zone: ZoneId, failed: &BTreeSet<NodeId>) {
    let is_live = |member: &&Member| member.zone == zone && !failed.contains(&member.node);
    let best_member =
        members.iter().filter(is_live).max_by_key(|member| member.keeps_pages).copied();
    if let Some(Member { node, keeps_pages: false, .. }) = best_member {
        for member in members.iter_mut().filter(|member| member.zone == zone) {
            member.keeps_pages = member.node == node;
        }
    }
}
