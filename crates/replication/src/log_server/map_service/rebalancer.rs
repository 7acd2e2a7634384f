//! On the owner of the map: records what the groups use, and relieves highly used log nodes.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::plan_automatic_rebalance;
use celldb_placement::utilization::has_usage_changed;
use celldb_protocol::map::{GroupPlacement, GroupUsage, Role};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, GroupId, NodeId, ZONE_COUNT};

use crate::owner::HealthView;
use crate::time::{TICKS_PER_SECOND, Tick};

/// Each step interrupts the owner of its group, and each change of the map is sent to every node.
pub(super) const REBALANCE_INTERVAL_TICKS: Tick = 5 * TICKS_PER_SECOND;

/// `expired_nodes` are due to be replaced. While any other log node is down or slow, or a whole zone
/// is, nothing moves. `busy_nodes` get no replica.
pub(super) fn plan_rebalance_change(
    map: &CellMap,
    health: &HealthView,
    expired_nodes: &BTreeSet<NodeId>,
    mut busy_nodes: BTreeSet<NodeId>,
) -> Option<MapChange> {
    let groups = || map.groups.range(GroupId(1)..);
    let mut nodes = map.list_nodes(Role::Log).filter(|node| !expired_nodes.contains(node));
    let mut zones = BTreeSet::new();
    let is_stable = nodes.all(|node| {
        zones.insert(map.nodes[&node].zone);
        health.get_heartbeat(node).is_some_and(|heartbeat| heartbeat.is_healthy)
            && health.get_slow_since(node).is_none()
    });
    if !is_stable || zones.len() < ZONE_COUNT {
        return None;
    }
    let usage: BTreeMap<_, _> = groups()
        .filter_map(|(&group, placement)| Some((group, measure_usage(group, placement, health)?)))
        .collect();
    if has_usage_changed(map, &usage) {
        return Some(MapChange::RecordUsage(usage));
    }

    let mut busy_groups = BTreeSet::new();
    for (&group, placement) in groups() {
        let page_replicas = placement.get_next_members().iter().filter(|member| member.keeps_pages);
        for member in page_replicas.clone() {
            if !health.has_current_pages(member.node, group) {
                busy_nodes.insert(member.node);
                busy_groups.insert(group);
            }
        }
        if placement.target.is_some() || page_replicas.count() > ZONE_COUNT {
            busy_groups.insert(group);
        }
    }
    plan_automatic_rebalance(map, expired_nodes, &busy_nodes, busy_groups).into_iter().next()
}

/// Owners choose among the page replicas, so each is assumed to get an equal part of the fetches.
fn measure_usage(
    group: GroupId,
    placement: &GroupPlacement,
    health: &HealthView,
) -> Option<GroupUsage> {
    let reports: Vec<_> =
        health.list_reports(group, placement).filter(|report| report.has_current_pages).collect();
    let operation_rates = reports.iter().map(|report| report.usage.page_operations_per_second);
    Some(GroupUsage {
        page_bytes: reports.iter().map(|report| report.usage.page_bytes).max()?,
        page_operations_per_second: operation_rates.map(|rate| rate / reports.len() as u32).sum(),
        log_bytes_per_second: reports
            .iter()
            .map(|report| report.usage.log_bytes_per_second)
            .max()?,
    })
}
