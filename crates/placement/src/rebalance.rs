//! Moves replicas towards the balanced layout, after repairs or the addition of log nodes.

use celldb_protocol::map::{GroupPlacement, Member};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, GroupId};

use crate::layout::assign_members;

/// Returns the next step for each data group whose members differ from the balanced layout.
///
/// A step enlists at most one new node, so it costs the group no more protection than one failed
/// log node does. The caller waits for that node to catch up before it takes another step.
pub fn plan_rebalance(map: &CellMap) -> Vec<MapChange> {
    let mut balanced = map.clone();
    balanced.groups.remove(&GroupId::MAP);
    assign_members(&mut balanced);
    let plan_group = |(group, goal): (GroupId, GroupPlacement)| {
        let GroupPlacement { generation, members, .. } = &map.groups[&group];
        let target =
            goal.members.as_chunks().0.iter().find_map(|goal| plan_zone_step(members, goal))?;
        Some(MapChange::BeginRepair { group, generation: *generation, target })
    };
    balanced.groups.into_iter().filter_map(plan_group).collect()
}

/// Returns `members` one step closer to the two members of one zone, or `None` if it has them.
fn plan_zone_step(members: &[Member], &[page_replica, tail]: &[Member; 2]) -> Option<Vec<Member>> {
    if members.contains(&page_replica) && members.contains(&tail) {
        return None;
    }
    let (old_members, mut target): (Vec<Member>, Vec<_>) =
        members.iter().partition(|member| member.zone == page_replica.zone);
    let is_member = |node| old_members.iter().any(|member| member.node == node);
    let tail_node = if is_member(page_replica.node) || is_member(tail.node) {
        tail.node
    } else {
        old_members.iter().min_by_key(|member| member.keeps_pages)?.node
    };
    target.extend([page_replica, Member { node: tail_node, ..tail }]);
    target.sort_by_key(|member| member.zone);
    Some(target)
}
