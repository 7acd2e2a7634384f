//! Where a zone's groups go if the zone is lost.

use std::collections::BTreeMap;

use celldb_protocol::{CellMap, GroupId, NodeId};

use super::Balancer;

/// A group keeps its successor unless another node would have this much less load. An idle cell
/// thus follows the succession orders of its map, and noise changes no plan.
const TOLERANCE: f32 = 0.05;
/// Added to each group's load, so that idle groups do not all go to the same node.
const IDLE_GROUP_LOAD: f32 = 0.002;

/// Returns a successor in another zone for each group that the balancer's node owns.
///
/// The groups of the whole zone go, heaviest first, to the survivor that is least loaded with them.
/// For a group of another node that node's announced choice counts, so the zone's nodes converge on one plan.
pub(super) fn plan_successors(balancer: &Balancer, map: &CellMap) -> Vec<(GroupId, NodeId)> {
    let get_zone = |node| map.nodes.get(&node).map(|entry| entry.zone);
    let is_lost = |node| get_zone(node) == get_zone(balancer.node);
    let survivors = balancer.peers.iter().copied().filter(|peer| !is_lost(*peer));
    let mut loads: BTreeMap<_, _> = survivors.map(|peer| (peer, balancer.get_load(peer))).collect();
    let mut plan = Vec::new();
    for (group, state) in balancer.list_heaviest_groups(is_lost) {
        let order = map.groups.get(&group).into_iter().flat_map(|placement| &placement.succession);
        let mut candidates = state.successor.iter().chain(order).copied();
        let Some(mut successor) = candidates.find(|node| loads.contains_key(node)) else {
            continue;
        };
        if state.owner == balancer.node {
            let predict_total = |node| loads[&node] + balancer.predict_load(&state, node);
            let totals = loads.keys().map(|node| (*node, predict_total(*node)));
            let least_loaded = totals.min_by(|left, right| left.1.total_cmp(&right.1));
            let better =
                least_loaded.filter(|(_, load)| load + TOLERANCE < predict_total(successor));
            successor = better.map_or(successor, |(node, _)| node);
            plan.push((group, successor));
        }
        let added_load = balancer.predict_load(&state, successor) + IDLE_GROUP_LOAD;
        loads.entry(successor).and_modify(|load| *load += added_load);
    }
    plan
}
