//! The initial replica sets and the succession orders.

use std::collections::BTreeMap;

use celldb_protocol::map::{GroupPlacement, MAP_MEMBERS_PER_ZONE, Member, NodeEntry, Role};
use celldb_protocol::{CellMap, GroupId, NodeId, ZoneId};

use crate::MEMBERS_PER_ZONE;

/// Returns the first map of a cell, with the map group and the data groups `1..=group_count`.
///
/// `nodes` must have at least three log nodes and one compute node in each of three zones.
pub fn create_map(nodes: BTreeMap<NodeId, NodeEntry>, group_count: u16) -> CellMap {
    let mut map = CellMap { nodes, version: 1, ..CellMap::default() };
    map.groups = (1..=group_count).map(|id| (GroupId(id), GroupPlacement::default())).collect();
    map.unstarted_groups = map.groups.keys().copied().collect();
    assign_successions(&mut map);
    assign_members(&mut map);
    map.groups.insert(GroupId::MAP, place_map_group(&map));
    map
}

/// Gives consecutive data groups to different compute nodes, in different zones.
///
/// The successors of a group are the nodes of the other zones, rotated by one for each group of
/// the owner's zone, so the loss of a zone spreads its groups evenly over all survivors.
pub(crate) fn assign_successions(map: &mut CellMap) {
    let compute_nodes = interleave_zones(&list_nodes_by_zone(map, Role::Compute));
    let mut zone_group_counts = BTreeMap::<ZoneId, usize>::new();
    let data_groups = map.groups.range_mut(GroupId(1)..).map(|(_, placement)| placement);
    for (placement, &(owner, owner_zone)) in data_groups.zip(compute_nodes.iter().cycle()) {
        let (same_zone, mut other_zones): (Vec<_>, Vec<_>) = compute_nodes
            .iter()
            .filter(|&&(node, _)| node != owner)
            .partition(|&&(_, zone)| zone == owner_zone);
        let zone_group_count = zone_group_counts.entry(owner_zone).or_default();
        let rotation = zone_group_count.checked_rem(other_zones.len()).unwrap_or(0);
        other_zones.rotate_left(rotation);
        *zone_group_count += 1;
        let successors = other_zones.into_iter().chain(same_zone).map(|(node, _)| node);
        placement.succession = [owner].into_iter().chain(successors).collect();
    }
}

/// Sorts the groups by owner and cuts that sequence into one run per log node of a zone. An owner's
/// groups therefore share one or two replica sets, which keeps its batches large. Each zone's
/// page replica precedes its tail replica.
pub(crate) fn assign_members(map: &mut CellMap) {
    let log_nodes = list_nodes_by_zone(map, Role::Log);
    let mut placements: Vec<_> = map.groups.values_mut().collect();
    placements.sort_by_key(|placement| placement.succession.first().copied());
    let group_count = placements.len();
    for (rank, placement) in placements.into_iter().enumerate() {
        placement.members.clear();
        for (&zone, nodes) in &log_nodes {
            let first_index = rank * nodes.len() / group_count;
            placement.members.extend((0..MEMBERS_PER_ZONE).map(|offset| Member {
                node: nodes[(first_index + offset) % nodes.len()],
                zone,
                keeps_pages: offset == 0,
            }));
        }
    }
}

/// Returns the first placement of the map group, from which a log node with an empty disk starts.
pub fn place_map_group(map: &CellMap) -> GroupPlacement {
    let mut log_nodes = list_nodes_by_zone(map, Role::Log);
    log_nodes.values_mut().for_each(|nodes| nodes.truncate(MAP_MEMBERS_PER_ZONE));
    let slots = interleave_zones(&log_nodes);
    GroupPlacement {
        members: slots
            .iter()
            .map(|&(node, zone)| Member { node, zone, keeps_pages: true })
            .collect(),
        succession: slots.iter().map(|&(node, _)| node).collect(),
        ..GroupPlacement::default()
    }
}

fn list_nodes_by_zone(map: &CellMap, role: Role) -> BTreeMap<ZoneId, Vec<NodeId>> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for node in map.list_nodes(role) {
        zones.entry(map.nodes[&node].zone).or_default().push(node);
    }
    zones
}

/// Returns the first node of each zone, then the second of each, and so on.
fn interleave_zones(zones: &BTreeMap<ZoneId, Vec<NodeId>>) -> Vec<(NodeId, ZoneId)> {
    let max_length = zones.values().map(Vec::len).max().unwrap_or(0);
    let list_row = |index| {
        zones.iter().filter_map(move |(&zone, nodes)| Some((*nodes.as_slice().get(index)?, zone)))
    };
    (0..max_length).flat_map(|index: usize| list_row(index)).collect()
}
