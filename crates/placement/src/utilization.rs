//! How much of each log node the groups use, and the cost by which placements are compared.

use std::collections::BTreeMap;

use celldb_protocol::map::{GroupUsage, Member, Role};
use celldb_protocol::{CellMap, GroupId, NodeId};

use crate::capacity::compute_log_node_load;

/// A cell that is planned for less is not rebalanced for less.
const MIN_LOG_BYTES_PER_SECOND: f64 = 1e6;
/// The share of a node that all groups together use when they are empty and idle. It spreads
/// such groups by their number.
const IDLE_SHARE: f64 = 0.1;
/// Above this share of the page space, space outweighs the other resources.
const SCARCE_SPACE_SHARE: f64 = 0.85;
const SCARCE_SPACE_WEIGHT: f64 = 100.0;
/// A group that takes more than this share of a node's page space is hard to place.
pub(crate) const LARGE_GROUP_SHARE: f64 = 0.25;
/// Keeps large groups apart, because a full cell has no node to which one of them could move.
const LARGE_GROUP_WEIGHT: f64 = 2.0;
/// A group's usage is recorded again once it has changed by this share of a node. Every change of
/// the map is sent to every node.
const MIN_RECORDED_SHARE: f64 = 0.01;

/// Shares of one log node's resources.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Utilization {
    pub page_space: f64,
    pub page_operations: f64,
    /// Of the rate for which the space of the log is planned.
    pub log_rate: f64,
    /// The part of `page_space` that large groups take.
    large_group_space: f64,
}

impl Utilization {
    pub fn get_peak(self) -> f64 {
        self.page_space.abs().max(self.page_operations.abs()).max(self.log_rate.abs())
    }

    /// The cost is convex, so the sum over nodes is lowest when they are equal, and the most used
    /// resource counts most.
    pub(crate) fn get_cost(self) -> f64 {
        let scarcity = (self.page_space - SCARCE_SPACE_SHARE).max(0.0);
        let shares = [
            self.page_space,
            self.page_operations,
            self.log_rate,
            self.large_group_space * LARGE_GROUP_WEIGHT,
        ];
        shares.iter().map(|share| share * share * share * share).sum::<f64>()
            + SCARCE_SPACE_WEIGHT * scarcity * scarcity
    }

    pub(crate) fn add_scaled(self, other: Self, factor: f64) -> Self {
        Self {
            page_space: self.page_space + other.page_space * factor,
            page_operations: self.page_operations + other.page_operations * factor,
            log_rate: self.log_rate + other.log_rate * factor,
            large_group_space: self.large_group_space + other.large_group_space * factor,
        }
    }
}

/// What one log node offers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeCapacity {
    pub page_bytes: f64,
    disk_iops: f64,
    log_bytes_per_second: f64,
}

impl NodeCapacity {
    pub fn from_map(map: &CellMap) -> Self {
        let Some(plan) = &map.capacity_plan else {
            return Self {
                page_bytes: f64::INFINITY,
                disk_iops: f64::INFINITY,
                log_bytes_per_second: f64::INFINITY,
            };
        };
        let load = compute_log_node_load(&(&map.nodes).into(), &plan.into(), &plan.into());
        Self {
            page_bytes: plan.page_disk_mib as f64 * f64::from(1 << 20),
            disk_iops: plan.disk_iops as f64,
            log_bytes_per_second: load.log_bytes_per_second.max(MIN_LOG_BYTES_PER_SECOND),
        }
    }

    fn get_shares(self, usage: GroupUsage) -> Utilization {
        let page_space = usage.page_bytes as f64 / self.page_bytes;
        Utilization {
            page_space,
            large_group_space: if page_space > LARGE_GROUP_SHARE { page_space } else { 0.0 },
            page_operations: f64::from(usage.page_operations_per_second) / self.disk_iops,
            log_rate: f64::from(usage.log_bytes_per_second) / self.log_bytes_per_second,
        }
    }
}

/// The utilization of every log node once the repairs and moves in progress have finished.
#[derive(Clone, Debug)]
pub struct CellUtilization<'a> {
    map: &'a CellMap,
    capacity: NodeCapacity,
    pub nodes: BTreeMap<NodeId, Utilization>,
}

impl<'a> CellUtilization<'a> {
    pub fn new(map: &'a CellMap) -> Self {
        let nodes = map.list_nodes(Role::Log).map(|node| (node, Utilization::default())).collect();
        let mut cell = Self { map, capacity: NodeCapacity::from_map(map), nodes };
        for (&group, placement) in map.groups.range(GroupId(1)..) {
            let members = placement.get_next_members();
            for member in members {
                let share = cell.get_replica_share(group, is_primary_page_replica(member, members));
                let node = cell.nodes.entry(member.node).or_default();
                *node = node.add_scaled(share, 1.0);
            }
        }
        cell
    }

    pub(crate) fn get_stored_share(&self, group: GroupId) -> f64 {
        self.capacity.get_shares(self.map.get_usage(group)).page_space
    }

    /// Returns whether the pages of `group` would leave `node` at most at the mean page space.
    pub(crate) fn is_short_of_pages(&self, node: NodeId, group: GroupId) -> bool {
        let mean =
            self.nodes.values().map(|node| node.page_space).sum::<f64>() / self.nodes.len() as f64;
        self.nodes[&node].page_space + self.get_stored_share(group) <= mean
    }

    /// Such a group stays on its `node`, because moving its neighbours copies less.
    pub(crate) fn is_only_large_group(&self, group: GroupId, node: NodeId) -> bool {
        let share = self.get_stored_share(group);
        share > LARGE_GROUP_SHARE && self.nodes[&node].large_group_space - share < LARGE_GROUP_SHARE
    }

    pub(crate) fn get_replica_share(&self, group: GroupId, keeps_pages: bool) -> Utilization {
        let idle_share = IDLE_SHARE / self.map.groups.len() as f64;
        // A zone has two replicas of the log for each one of the pages.
        let idle = Utilization {
            page_space: 1.0,
            page_operations: 1.0,
            log_rate: 0.5,
            large_group_space: 0.0,
        };
        let shares =
            self.capacity.get_shares(self.map.get_usage(group)).add_scaled(idle, idle_share);
        match keeps_pages {
            true => shares,
            false => Utilization { log_rate: shares.log_rate, ..Utilization::default() },
        }
    }
}

/// Returns whether `member` is the first page replica of its zone. A second one is temporary: it
/// exists for a zone outage, or until the first has copied the pages.
pub fn is_primary_page_replica(member: &Member, members: &[Member]) -> bool {
    members.iter().find(|other| other.zone == member.zone && other.keeps_pages) == Some(member)
}

/// Returns whether `usage` differs enough from that in `map` to replace it.
pub fn has_usage_changed(map: &CellMap, usage: &BTreeMap<GroupId, GroupUsage>) -> bool {
    let capacity = NodeCapacity::from_map(map);
    usage.iter().any(|(group, usage)| {
        let recorded = capacity.get_shares(map.get_usage(*group));
        capacity.get_shares(*usage).add_scaled(recorded, -1.0).get_peak() >= MIN_RECORDED_SHARE
    })
}
