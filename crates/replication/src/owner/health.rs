//! What the log nodes' heartbeats say about groups and their potential owners.

use std::collections::{BTreeMap, BTreeSet};

use celldb_placement::retention::{find_scarce_capacity, find_write_rate_limit};
use celldb_protocol::heartbeat::{LogHeartbeat, Progress, ReplicaReport};
use celldb_protocol::map::{GroupPlacement, Role};
use celldb_protocol::{CellMap, Epoch, GroupId, LogSpace, NodeId, ZONE_COUNT, ZoneId};

use super::FailureDetector;
use super::gray_zone::find_gray_zone;
use super::stability::FlapHistory;
use crate::quorum::{find_quorum_value, get_write_quorum, has_write_quorum};
use crate::time::{HEARTBEAT_TICKS, Tick};

#[derive(Debug)]
pub(crate) struct HealthView {
    pub detector: FailureDetector,
    /// The latest heartbeat of each log node that has not timed out, and when it arrived.
    heartbeats: BTreeMap<NodeId, (LogHeartbeat, Tick)>,
    /// The owners that most log nodes hear from and that are not slow, and since when.
    healthy_owners: BTreeMap<NodeId, Tick>,
    /// The nodes of the gray zone and those that most log nodes report as slow, and since when.
    slow_nodes: BTreeMap<NodeId, Tick>,
    gray_zone: Option<ZoneId>,
    /// The zone without a healthy compute node, if both others have one.
    lost_zone: Option<ZoneId>,
    flaps: FlapHistory,
    /// Whether the gray zone, or any report of an owner, differs from the last [`Self::take_change_flag`].
    have_owners_changed: bool,
}

impl HealthView {
    pub fn new(failure_timeout: Tick) -> Self {
        Self {
            detector: FailureDetector::new(failure_timeout),
            heartbeats: BTreeMap::new(),
            healthy_owners: BTreeMap::new(),
            slow_nodes: BTreeMap::new(),
            gray_zone: None,
            lost_zone: None,
            flaps: FlapHistory::default(),
            have_owners_changed: false,
        }
    }

    pub fn record_heartbeat(&mut self, log_node: NodeId, heartbeat: LogHeartbeat, now: Tick) {
        let get_owner =
            |report: &ReplicaReport| (report.group, report.promised, report.owner_progress);
        self.have_owners_changed |= self.get_heartbeat(log_node).is_none_or(|previous| {
            previous.replicas.iter().map(get_owner).ne(heartbeat.replicas.iter().map(get_owner))
        });
        self.heartbeats.insert(log_node, (heartbeat, now));
    }

    /// Returns whether any input of a group's vacancy has changed since the last call.
    pub fn take_change_flag(&mut self) -> bool {
        std::mem::take(&mut self.have_owners_changed)
    }

    /// Expires heartbeats and recounts the votes on each node's health.
    pub fn update(&mut self, map: &CellMap, now: Tick) {
        let zone_reports = (self.heartbeats.iter())
            .filter_map(|(node, (heartbeat, _))| Some((*node, heartbeat.silent_zone?)));
        self.detector.update(zone_reports, map, now);
        let heartbeat_count = self.heartbeats.len();
        self.heartbeats
            .retain(|node, (_, received_at)| !self.detector.has_timed_out(*node, *received_at));
        self.have_owners_changed |= self.heartbeats.len() < heartbeat_count;
        if self.gray_zone.is_some() || now.is_multiple_of(HEARTBEAT_TICKS) {
            self.update_gray_zone(map);
        }
        let gray_nodes = map.nodes.keys().copied().filter(|node| self.is_gray(*node, map));
        self.slow_nodes = self
            .list_majority_votes(|heartbeat| &heartbeat.slow_nodes)
            .chain(gray_nodes)
            .map(|node| (node, self.get_slow_since(node).unwrap_or(now)))
            .collect();
        let healthy_owners = self
            .list_majority_votes(|heartbeat| &heartbeat.healthy_owners)
            .filter(|owner| !self.slow_nodes.contains_key(owner))
            .map(|owner| (owner, self.get_healthy_since(owner).unwrap_or(now)))
            .collect();
        for (owner, since) in std::mem::replace(&mut self.healthy_owners, healthy_owners) {
            if !self.healthy_owners.contains_key(&owner) {
                self.flaps.record_failure(owner, now - since);
            }
        }
        self.lost_zone = self.find_lost_zone(map);
    }

    fn update_gray_zone(&mut self, map: &CellMap) {
        let reports = (self.heartbeats.iter())
            .map(|(node, (heartbeat, _))| (*node, heartbeat.late_intervals.as_slice()));
        let zone = find_gray_zone(reports, self.gray_zone, map);
        if std::mem::replace(&mut self.gray_zone, zone) != zone {
            self.have_owners_changed = true;
            tracing::info!(gray_zone = ?zone.map(|zone| zone.0), "the gray zone has changed");
        }
    }

    fn find_lost_zone(&self, map: &CellMap) -> Option<ZoneId> {
        let mut has_owner = [false; ZONE_COUNT];
        let entries = self.healthy_owners.keys().filter_map(|node| map.nodes.get(node));
        for entry in entries.filter(|entry| entry.role == Role::Compute) {
            has_owner[usize::from(entry.zone.0)] = true;
        }
        let mut zones = (0..).map(ZoneId).zip(has_owner).filter(|(_, has_owner)| !has_owner);
        zones.next().filter(|_| zones.next().is_none()).map(|(zone, _)| zone)
    }

    pub fn get_gray_zone(&self) -> Option<ZoneId> {
        self.gray_zone
    }

    pub fn is_gray(&self, node: NodeId, map: &CellMap) -> bool {
        self.gray_zone.is_some_and(|zone| map.nodes.get(&node).is_some_and(|own| own.zone == zone))
    }

    /// A drain is suspended while another zone is lost, because the cell has spare capacity for only
    /// one. A zone that is drained too does not count as lost.
    pub fn is_drained(&self, node: NodeId, map: &CellMap) -> bool {
        map.nodes.get(&node).is_some_and(|entry| {
            entry.is_drained
                && self
                    .lost_zone
                    .is_none_or(|zone| zone == entry.zone || is_zone_drained(zone, map))
        })
    }

    /// Returns whether `node` belongs to a drained zone whose drain is suspended, and so has room.
    pub fn is_in_reserve_zone(&self, node: NodeId, map: &CellMap) -> bool {
        map.nodes.get(&node).is_some_and(|entry| {
            entry.is_drained && !self.is_drained(node, map) && is_zone_drained(entry.zone, map)
        })
    }

    /// Returns whether `node` has been healthy for long enough to get its groups back.
    pub fn is_stable(&self, node: NodeId, now: Tick) -> bool {
        self.get_healthy_since(node)
            .is_some_and(|since| now - since >= self.flaps.get_required_ticks(node))
    }

    /// Iterates over the nodes that are in `get_votes` of more than half of the heartbeats.
    fn list_majority_votes(
        &self,
        get_votes: fn(&LogHeartbeat) -> &[NodeId],
    ) -> impl Iterator<Item = NodeId> {
        let mut vote_counts = BTreeMap::<NodeId, usize>::new();
        for node in self.heartbeats.values().flat_map(|(heartbeat, _)| get_votes(heartbeat)) {
            *vote_counts.entry(*node).or_default() += 1;
        }
        vote_counts.retain(|_, vote_count| *vote_count * 2 > self.heartbeats.len());
        vote_counts.into_keys()
    }

    pub fn get_slow_since(&self, node: NodeId) -> Option<Tick> {
        self.slow_nodes.get(&node).copied()
    }

    pub fn get_healthy_since(&self, owner: NodeId) -> Option<Tick> {
        self.healthy_owners.get(&owner).copied()
    }

    pub fn get_heartbeat(&self, log_node: NodeId) -> Option<&LogHeartbeat> {
        self.heartbeats.get(&log_node).map(|(heartbeat, _)| heartbeat)
    }

    /// Returns whether this node hears `log_node`, or hears another log node that does.
    pub fn is_heard_by_any(&self, log_node: NodeId) -> bool {
        self.heartbeats.contains_key(&log_node)
            || self
                .heartbeats
                .values()
                .any(|(heartbeat, _)| heartbeat.healthy_owners.contains(&log_node))
    }

    pub fn get_report(&self, log_node: NodeId, group: GroupId) -> Option<&ReplicaReport> {
        let replicas = &self.get_heartbeat(log_node)?.replicas;
        replicas
            .binary_search_by_key(&group, |report| report.group)
            .ok()
            .map(|index| &replicas[index])
    }

    pub fn has_current_pages(&self, log_node: NodeId, group: GroupId) -> bool {
        self.get_report(log_node, group).is_some_and(|report| report.has_current_pages)
    }

    pub fn count_current_copies(&self, group: GroupId) -> usize {
        self.heartbeats.keys().filter(|node| self.has_current_pages(**node, group)).count()
    }

    pub fn get_log_space(&self, log_node: NodeId) -> Option<LogSpace> {
        self.get_heartbeat(log_node).map(|heartbeat| heartbeat.log_space)
    }

    /// Returns the size of the most recent pages of `group` that any log node reports.
    pub fn get_page_bytes(&self, group: GroupId) -> u64 {
        let reports = self.heartbeats.keys().filter_map(|node| self.get_report(*node, group));
        let sizes = reports.map(|report| (report.has_current_pages, report.usage.page_bytes));
        sizes.max().map_or(0, |(_, page_bytes)| page_bytes)
    }

    /// Returns the most disk space that any log node reports for current pages of `group`.
    pub fn find_stored_page_bytes(&self, group: GroupId) -> Option<u64> {
        let reports = self.heartbeats.keys().filter_map(|node| self.get_report(*node, group));
        reports
            .filter(|report| report.has_current_pages)
            .map(|report| report.stored_page_bytes)
            .max()
    }

    pub fn count_missing_page_bytes(&self, log_node: NodeId, group: GroupId) -> u64 {
        let stored_bytes =
            self.get_report(log_node, group).map_or(0, |report| report.usage.page_bytes);
        self.get_page_bytes(group).saturating_sub(stored_bytes)
    }

    /// Returns the highest write rate per database that a write quorum allows, unless that is
    /// unlimited or no write quorum is heard.
    pub fn find_write_rate_limit(&self, placement: &GroupPlacement) -> Option<u64> {
        self.find_quorum_limit(placement, find_write_rate_limit)
    }

    /// Returns the capacity of the logs, if an outage needs their remaining space. It does not
    /// if enough page replicas are heard, and fast enough, to truncate the log, at least after their copies.
    pub fn find_scarce_capacity(&self, placement: &GroupPlacement) -> Option<u64> {
        let page_replicas =
            (placement.members.iter()).filter(|member| member.keeps_pages).filter(|member| {
                self.get_heartbeat(member.node).is_some_and(|heartbeat| !heartbeat.has_slow_pages)
            });
        let zones = BTreeSet::from_iter(page_replicas.clone().map(|member| member.zone));
        let can_truncate = zones.len() == ZONE_COUNT
            || page_replicas.count() >= get_write_quorum(placement.members.len());
        self.find_quorum_limit(placement, find_scarce_capacity).filter(|_| !can_truncate)
    }

    fn find_quorum_limit(
        &self,
        placement: &GroupPlacement,
        find_limit: fn(LogSpace) -> Option<u64>,
    ) -> Option<u64> {
        let spaces = placement.members.iter().filter_map(|member| self.get_log_space(member.node));
        let limits = spaces.map(|space| Some(find_limit(space).unwrap_or(u64::MAX)));
        find_quorum_value(limits, get_write_quorum(placement.members.len()))
            .filter(|limit| *limit < u64::MAX)
    }

    /// Returns whether a write quorum of the members hears `owner` and answers it in time.
    pub fn can_serve(&self, owner: NodeId, placement: &GroupPlacement) -> bool {
        has_write_quorum(&placement.members, |node| {
            self.get_heartbeat(node).is_some_and(|heartbeat| {
                heartbeat.healthy_owners.contains(&owner)
                    && !heartbeat.impeded_owners.contains(&owner)
            })
        })
    }

    /// Returns the members of each group whose heartbeats have no report on it.
    pub fn list_non_voting_members(&self, map: &CellMap) -> BTreeMap<GroupId, BTreeSet<NodeId>> {
        let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
        for (&group, placement) in &map.groups {
            for member in &placement.members {
                if self.heartbeats.contains_key(&member.node)
                    && self.get_report(member.node, group).is_none()
                {
                    groups.entry(group).or_default().insert(member.node);
                }
            }
        }
        groups
    }

    /// Returns the best claim on `group` in its current generation that some member reports.
    pub fn find_claim(
        &self,
        group: GroupId,
        placement: &GroupPlacement,
    ) -> Option<(Progress, Epoch)> {
        self.list_reports(group, placement)
            .filter(|report| {
                report.promised.generation >= placement.generation && placement.target.is_none()
            })
            .filter_map(|report| Some((report.owner_progress?, report.promised)))
            .max()
    }

    /// Iterates over the reports of the members of `group` that are reachable and voting.
    pub fn list_reports(
        &self,
        group: GroupId,
        placement: &GroupPlacement,
    ) -> impl Iterator<Item = &ReplicaReport> {
        placement.members.iter().filter_map(move |member| self.get_report(member.node, group))
    }
}

fn is_zone_drained(zone: ZoneId, map: &CellMap) -> bool {
    let entries = map.nodes.values();
    entries
        .filter(|entry| entry.zone == zone && entry.role == Role::Compute)
        .all(|entry| entry.is_drained)
}
