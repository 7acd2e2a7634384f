//! Takes a node out of a cell.

use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::map_service::{MapChange, MapChangeError};
use celldb_protocol::{CellMap, GroupId, NodeId};

use crate::layout::{assign_successions, place_map_group};
use crate::plan_repair;

/// Returns a repair for each group that has a replica on `node` and is not in repair already.
///
/// Each enlists one other log node of the same zone. The caller waits for that node to catch up
/// before it takes another step.
pub fn plan_evacuation(map: &CellMap, node: NodeId) -> Vec<MapChange> {
    let groups = map.groups.iter().filter(|(_, placement)| placement.target.is_none());
    let steps = groups.filter_map(|(&group, placement)| {
        let target = plan_repair(map, group, &[node].into())?;
        Some(MapChange::BeginRepair { group, generation: placement.generation, target })
    });
    steps.collect()
}

/// Checks that `node` could be removed once it has no replica of a data group.
pub fn validate_removal(map: &CellMap, node: NodeId) -> Result<(), MapChangeError> {
    let Some(entry) = map.nodes.get(&node) else { return Ok(()) };
    let is_candidate = |other: NodeId| other != node && !map.nodes[&other].is_drained;
    let map_members =
        [place_map_group(map).members, map.groups[&GroupId::MAP].members.clone()].concat();
    let reason = if map_members.iter().any(|member| member.node == node) {
        "holds the cell map, so it can be replaced but not removed"
    } else if !map.list_nodes(Role::Compute).any(is_candidate) {
        "is the only compute node that is not drained"
    } else {
        return Ok(());
    };
    Err(MapChangeError::Invalid { reason: format!("{} {reason}", entry.name) })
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
    map.nodes.remove(&node);
    assign_successions(map);
    Ok(())
}
