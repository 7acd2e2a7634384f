//! Takes a node out of a cell.

use std::collections::BTreeSet;

use celldb_protocol::map::{GroupPlacement, NodeEntry, Role};
use celldb_protocol::map_service::{MapChange, MapChangeError};
use celldb_protocol::{CellMap, NodeId};

use crate::change::require;
use crate::layout::{assign_successions, place_map_group};
use crate::repair::replace_failed_members;
use crate::utilization::{CellUtilization, Utilization};

/// Returns the next repairs of groups that have a replica on `node`, which can run at the same time.
///
/// Each enlists a different log node of the same zone. The caller waits for those to catch up before
/// it asks again.
pub fn plan_evacuation(map: &CellMap, node: NodeId) -> Vec<MapChange> {
    let (mut evacuated_map, mut destinations) = (map.clone(), BTreeSet::new());
    let groups = replace_failed_members(&mut evacuated_map, &[node].into());
    let steps = groups.into_iter().filter_map(|group| {
        let placement = Some(&map.groups[&group]).filter(|placement| placement.target.is_none())?;
        let target = evacuated_map.groups[&group].get_next_members().to_vec();
        let destination = target.iter().find(|member| !placement.members.contains(member))?.node;
        let step = MapChange::BeginRepair { group, generation: placement.generation, target };
        destinations.insert(destination).then_some(step)
    });
    steps.collect()
}

/// Checks that `node` could be removed once it has no replica.
pub fn validate_removal(map: &CellMap, node: NodeId) -> Result<(), MapChangeError> {
    let Some(entry) = map.nodes.get(&node) else { return Ok(()) };
    let is_candidate = |other: NodeId| other != node && !map.nodes[&other].is_drained;
    let reason = if place_map_group(map).members.iter().any(|member| member.node == node) {
        "holds the cell map, so it can be replaced but not removed"
    } else if !map.list_nodes(Role::Compute).any(is_candidate) {
        "is the only compute node that is not drained"
    } else {
        return Ok(());
    };
    Err(MapChangeError::Invalid { reason: format!("{} {reason}", entry.name) })
}

/// Checks that the measured pages of the drained log nodes of the zone of `node` fit on its others.
pub(crate) fn validate_evacuation(map: &CellMap, node: NodeId) -> Result<(), MapChangeError> {
    validate_removal(map, node)?;
    let NodeEntry { name, zone, .. } = &map.nodes[&node];
    let is_leaving = |other: &NodeId| map.nodes[other].zone == *zone && map.nodes[other].is_drained;
    let mut evacuated_map = map.clone();
    replace_failed_members(
        &mut evacuated_map,
        &map.list_nodes(Role::Log).filter(is_leaving).collect(),
    );
    let (before, after) = (CellUtilization::new(map), CellUtilization::new(&evacuated_map));
    for (other, Utilization { page_space, .. }) in &after.nodes {
        require(*page_space <= before.nodes[other].page_space.max(1.0), || {
            format!(
                "without {name}, {} would use {:.0}% of page_disk_mib",
                map.nodes[other].name,
                page_space * 100.0
            )
        })?;
    }
    Ok(())
}

pub(crate) fn remove_node(map: &mut CellMap, node: NodeId) -> Result<(), MapChangeError> {
    validate_removal(map, node)?;
    if map
        .groups
        .values()
        .flat_map(GroupPlacement::list_participants)
        .any(|member| member.node == node)
    {
        return Err(MapChangeError::Invalid { reason: format!("node {node} still has replicas") });
    }
    if let Some(NodeEntry { name, role, zone, .. }) = map.nodes.remove(&node) {
        require(map.nodes.values().any(|other| (other.role, other.zone) == (role, zone)), || {
            format!("{name} is the last {role} node of its zone")
        })?;
    }
    assign_successions(map);
    Ok(())
}
