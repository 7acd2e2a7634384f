//! Moves replicas from the most used log nodes of a zone to the least used.
//!
//! A step enlists at most one node. One that moves pages leaves the old page replica in the group,
//! where it serves until the new one is current, and then keeps only the log.

use std::collections::BTreeSet;

use celldb_protocol::map::{Member, Role};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, GroupId, NodeId};

use crate::repair::replace_failed_members;
use crate::utilization::{CellUtilization, is_primary_page_replica};

/// Which steps are worth their copy, and the interruption of the group's owner.
#[derive(Clone, Copy)]
struct Threshold {
    /// The share of some resource above which a node gives up replicas.
    min_utilization: f64,
    /// The share of their cost that a step must save the nodes which it affects.
    min_gain: f64,
    /// The same for each share of a node that it copies to a node which is not short of pages.
    /// Otherwise the space that a new node frees would cause further copies between the old ones.
    min_gain_per_copy: f64,
}

const ON_REQUEST: Threshold =
    Threshold { min_utilization: 0.0, min_gain: 0.003, min_gain_per_copy: 0.3 };
const AUTOMATIC: Threshold =
    Threshold { min_utilization: 0.75, min_gain: 0.03, min_gain_per_copy: 0.0 };

/// Gives a zone's replica of `group` to `destination`.
#[derive(Clone, Copy)]
struct Step {
    group: GroupId,
    page_replica: Member,
    tail: NodeId,
    destination: NodeId,
    moves_pages: bool,
}

/// Returns the next steps towards an even cell, which can run at the same time. The caller waits
/// for their nodes to catch up before it asks again.
pub fn plan_rebalance(map: &CellMap) -> Vec<MapChange> {
    build_changes(map, &plan_round(map, ON_REQUEST, BTreeSet::new(), BTreeSet::new()))
}

/// Returns the number of groups that repeated calls of [`plan_rebalance`] will change.
pub fn count_unbalanced_groups(map: &CellMap) -> usize {
    let (mut map, mut groups) = (map.clone(), BTreeSet::new());
    loop {
        let steps = plan_round(&map, ON_REQUEST, BTreeSet::new(), BTreeSet::new());
        if steps.is_empty() {
            return groups.len();
        }
        for step in steps {
            groups.insert(step.group);
            let target = step.build_target(&map);
            map.groups.entry(step.group).and_modify(|placement| placement.target = Some(target));
        }
    }
}

/// Returns the next steps that relieve highly used nodes, including those that have yet to replace
/// `failed_nodes`. No step changes one of `busy_groups`, or adds to one of `busy_nodes`.
pub fn plan_automatic_rebalance(
    map: &CellMap,
    failed_nodes: &BTreeSet<NodeId>,
    busy_nodes: &BTreeSet<NodeId>,
    mut busy_groups: BTreeSet<GroupId>,
) -> Vec<MapChange> {
    let mut repaired_map = map.clone();
    busy_groups.extend(replace_failed_members(&mut repaired_map, failed_nodes));
    build_changes(
        map,
        &plan_round(&repaired_map, AUTOMATIC, failed_nodes | busy_nodes, busy_groups),
    )
}

fn build_changes(map: &CellMap, steps: &[Step]) -> Vec<MapChange> {
    let build_change = |step: &Step| MapChange::BeginRepair {
        group: step.group,
        generation: map.groups[&step.group].generation,
        target: step.build_target(map),
    };
    steps.iter().map(build_change).collect()
}

/// Returns the best steps that share no group and no node.
fn plan_round(
    map: &CellMap,
    threshold: Threshold,
    busy_nodes: BTreeSet<NodeId>,
    mut busy_groups: BTreeSet<GroupId>,
) -> Vec<Step> {
    let cell = CellUtilization::new(map);
    let mut candidates: Vec<_> = list_possible_steps(map)
        .into_iter()
        .filter(|step| !busy_nodes.contains(&step.destination))
        .filter_map(|step| Some((step.compute_gain(&cell, threshold)?, step)))
        .collect();
    candidates.sort_by(|(left, _), (right, _)| right.total_cmp(left));
    let (mut steps, mut changed_nodes) = (Vec::new(), BTreeSet::new());
    for (_, step) in candidates {
        if step.list_nodes().all(|node| !changed_nodes.contains(&node))
            && busy_groups.insert(step.group)
        {
            changed_nodes.extend(step.list_nodes());
            steps.push(step);
        }
    }
    steps
}

fn list_possible_steps(map: &CellMap) -> Vec<Step> {
    let mut steps = Vec::new();
    for (&group, placement) in map.groups.range(GroupId(1)..) {
        let members = placement.get_next_members();
        for &page_replica in
            members.iter().filter(|member| is_primary_page_replica(member, members))
        {
            let is_peer = |node: &NodeId| {
                map.nodes[node].zone == page_replica.zone && *node != page_replica.node
            };
            let Some(tail) = members.iter().map(|member| member.node).find(is_peer) else {
                continue;
            };
            for destination in map.list_nodes(Role::Log).filter(is_peer) {
                if map.nodes[&destination].is_drained {
                    continue;
                }
                let step = Step { group, page_replica, tail, destination, moves_pages: true };
                steps.push(step);
                steps.extend((destination != tail).then_some(Step { moves_pages: false, ..step }));
            }
        }
    }
    steps
}

impl Step {
    /// Iterates over the nodes whose utilization changes.
    fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        let tail = (self.tail != self.destination).then_some(self.tail);
        let page_replica = self.moves_pages.then_some(self.page_replica.node);
        [self.destination].into_iter().chain(tail).chain(page_replica)
    }

    /// Returns the zone's page replica and its tail replica once the step has finished.
    fn get_final_nodes(&self) -> [NodeId; 2] {
        match self.moves_pages {
            true => [self.destination, self.page_replica.node],
            false => [self.page_replica.node, self.destination],
        }
    }

    /// Returns by how much the step lowers the cost for the size of its group, if it meets
    /// `threshold` and the pages fit.
    fn compute_gain(&self, cell: &CellUtilization, threshold: Threshold) -> Option<f64> {
        let source = if self.moves_pages { self.page_replica.node } else { self.tail };
        if cell.nodes[&source].get_peak() < threshold.min_utilization
            || (self.moves_pages && cell.is_only_large_group(self.group, source))
        {
            return None;
        }
        let shares =
            [true, false].map(|keeps_pages| cell.get_replica_share(self.group, keeps_pages));
        let get_share = |node, nodes: [NodeId; 2]| {
            nodes
                .iter()
                .position(|other| *other == node)
                .map(|index| shares[index])
                .unwrap_or_default()
        };
        let (mut old_cost, mut new_cost) = (0.0, 0.0);
        for node in self.list_nodes() {
            let old = cell.nodes[&node];
            let new = old
                .add_scaled(get_share(node, [self.page_replica.node, self.tail]), -1.0)
                .add_scaled(get_share(node, self.get_final_nodes()), 1.0);
            if self.moves_pages && node == self.destination && new.page_space > 1.0 {
                return None;
            }
            old_cost += old.get_cost();
            new_cost += new.get_cost();
        }
        let gain = old_cost - new_cost;
        let copied_share =
            if self.moves_pages && !cell.is_short_of_pages(self.destination, self.group) {
                cell.get_stored_share(self.group)
            } else {
                0.0
            };
        (gain > old_cost * threshold.min_gain.max(copied_share * threshold.min_gain_per_copy))
            .then(|| gain / shares[0].page_space)
    }

    fn build_target(&self, map: &CellMap) -> Vec<Member> {
        let (zone, [first_node, second_node]) = (self.page_replica.zone, self.get_final_nodes());
        let mut target = map.groups[&self.group].get_next_members().to_vec();
        target.retain(|member| member.zone != zone);
        target.push(Member { node: first_node, zone, keeps_pages: true });
        target.push(Member { node: second_node, zone, keeps_pages: self.moves_pages });
        target.sort_by_key(|member| member.zone);
        target
    }
}
