//! Chooses the replica set that replaces one with failed members.

use std::collections::BTreeSet;

use celldb_protocol::map::{GroupPlacement, Member, Role};
use celldb_protocol::{CellMap, GroupId, NodeId, ZoneId};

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
            let replacement = find_replacement(map, placement, member.zone, is_available);
            planned[index].node = replacement.unwrap_or(member.node);
        }
    }
    for zone in current.iter().map(|member| member.zone) {
        move_page_role(&mut planned, zone, failed);
    }
    (planned != *current).then_some(planned)
}

/// Prefers a node that still holds the group's log, and then the node with the fewest replicas.
fn find_replacement(
    map: &CellMap,
    placement: &GroupPlacement,
    zone: ZoneId,
    is_available: impl Fn(&NodeId) -> bool,
) -> Option<NodeId> {
    let count_replicas = |node| {
        let data_groups = map.groups.range(GroupId(1)..).map(|(_, placement)| placement);
        data_groups
            .filter(|other| other.get_next_members().iter().any(|member| member.node == node))
            .count()
    };
    let is_new = |node| placement.members.iter().all(|member| member.node != node);
    map.list_nodes(Role::Log)
        .filter(|node| map.nodes[node].zone == zone && is_available(node))
        .min_by_key(|&node| (is_new(node), count_replicas(node)))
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
