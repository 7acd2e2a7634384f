//! Which members keep pages, as far as their disks allow.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::retention::{can_afford_second_copies, is_log_long};
use celldb_placement::utilization::is_primary_page_replica;
use celldb_protocol::map::{GroupPlacement, Member};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, GroupId, NodeId};

use crate::owner::HealthView;

/// While a zone has no page replica, the log can be truncated only if four others keep pages.
/// Returns the new page replicas, which include every live member, once the log is long and each of
/// them can afford the pages of all its groups. Otherwise the log is kept.
pub(super) fn plan_promotion(
    group: GroupId,
    map: &CellMap,
    health: &HealthView,
    failed_nodes: &BTreeSet<NodeId>,
) -> Option<Vec<NodeId>> {
    let members = &map.groups[&group].members;
    let is_live = |member: &Member| !failed_nodes.contains(&member.node);
    let has_page_replica = |zone| {
        members.iter().any(|member| member.zone == zone && member.keeps_pages && is_live(member))
    };
    let can_afford_pages = |member: &Member| {
        let copy_bytes = count_missing_bytes(member.node, map, health, |_| true);
        (health.get_log_space(member.node))
            .is_some_and(|space| can_afford_second_copies(space, copy_bytes))
    };
    let mut candidates = members.iter().filter(|member| !member.keeps_pages && is_live(member));
    let is_due = members.iter().any(|member| !has_page_replica(member.zone))
        && candidates.clone().next().is_some()
        && members.iter().filter_map(|member| health.get_log_space(member.node)).any(is_log_long)
        && candidates.all(can_afford_pages);
    let page_replicas = members.iter().filter(|member| member.keeps_pages || is_live(member));
    is_due.then(|| page_replicas.map(|member| member.node).collect())
}

/// Returns to one page replica per zone once every zone has current pages again. A second one
/// stays for as long as the primary one of its zone is not current.
pub(super) fn plan_demotion(
    group: GroupId,
    placement: &GroupPlacement,
    health: &HealthView,
    failed_nodes: &BTreeSet<NodeId>,
) -> Option<MapChange> {
    let page_replicas = placement.members.iter().filter(|member| member.keeps_pages);
    let mut current_replicas = BTreeMap::new();
    for member in page_replicas.clone() {
        if health.has_current_pages(member.node, group) && !failed_nodes.contains(&member.node) {
            current_replicas.entry(member.zone).or_insert(member.node);
        }
    }
    let is_kept = |member: &&Member| {
        is_primary_page_replica(member, &placement.members)
            || current_replicas.get(&member.zone) == Some(&member.node)
    };
    let nodes: Vec<_> = page_replicas.clone().filter(is_kept).map(|member| member.node).collect();
    let is_due = placement.members.iter().all(|member| current_replicas.contains_key(&member.zone))
        && page_replicas.count() > nodes.len();
    is_due.then_some(MapChange::SetPageReplicas { group, generation: placement.generation, nodes })
}

/// Returns whether the nodes to which `target` newly assigns the pages of `group` have space for them.
pub(super) fn has_space_for_pages(
    group: GroupId,
    target: &[Member],
    map: &CellMap,
    health: &HealthView,
) -> bool {
    let members = &map.groups[&group].members;
    target.iter().filter(|member| member.keeps_pages && !members.contains(member)).all(|member| {
        let copy_bytes = health.count_missing_page_bytes(member.node, group)
            + count_missing_bytes(member.node, map, health, |member| member.keeps_pages);
        health.get_log_space(member.node).is_some_and(|space| copy_bytes <= space.free_bytes)
    })
}

/// Returns the size of the pages that `node` lacks in the groups where its entry `is_selected`.
fn count_missing_bytes(
    node: NodeId,
    map: &CellMap,
    health: &HealthView,
    is_selected: fn(&Member) -> bool,
) -> u64 {
    let groups = map.groups.iter().filter(|(_, placement)| {
        placement.get_next_members().iter().any(|member| member.node == node && is_selected(member))
    });
    groups.map(|(group, _)| health.count_missing_page_bytes(node, *group)).sum()
}
