//! Derives owners, health and headroom from what the nodes answered.

use std::collections::{BTreeMap, BTreeSet};

use celldb_config::{CellConfig, NodeConfig, RegionConfig};
use celldb_placement::capacity::{
    estimate_hot_mib, estimate_log_cache_mib, estimate_reconnect_cores, find_database_limit,
};
use celldb_placement::is_group_oversized;
use celldb_protocol::admin::{
    Activity, IMPEDES_OWNERS, MAX_BUSIEST_DATABASE_COUNT, ProcessStatus, UNVERIFIED_DISKS,
};
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map::{GroupPlacement, MAP_MEMBERS_PER_ZONE, Member, Role};
use celldb_protocol::map_service::{LogNodeStatus, ReplicaStatus};
use celldb_protocol::moves::MoveState;
use celldb_protocol::quarantine::CrashCause;
use celldb_protocol::{CellMap, GroupId, Lsn, NodeId, ZONE_COUNT, ZoneId};
use celldb_transport::can_dial_cell;

use super::collect::{CellReport, ProcessReport};
use super::{
    AbortedGroupMove, ActivityStatus, CellStatus, DatabaseLoad, DatabaseStatus, GroupStatus,
    Health, LogStatus, NodeStatus, QuarantinedDatabase, RegionStatus, ZoneStatus,
};
use crate::compute_database_limit;

/// Appends the cell, its nodes and its databases to `status`.
pub(super) fn add_cell(
    status: &mut RegionStatus,
    config: &RegionConfig,
    cell: &CellConfig,
    report: &CellReport,
) {
    let summarizer = Summarizer { config, cell, report };
    let groups: BTreeMap<_, _> = summarizer
        .list_placements()
        .map(|(group, placement)| (group, summarizer.summarize_group(group, placement)))
        .collect();
    let databases = || report.map.iter().flat_map(|map| map.list_published_databases());
    status.databases.extend(databases().filter_map(|(_, entry)| {
        let group = groups.get(&entry.group)?;
        Some(DatabaseStatus {
            name: entry.name.clone(),
            cell: cell.name.clone(),
            group: group.id,
            owner: group.owner.clone(),
            replicas: group.replicas.clone(),
        })
    }));
    let groups: Vec<_> = groups.into_values().collect();
    status.nodes.extend(cell.nodes.iter().map(|node| summarizer.summarize_node(node, &groups)));
    let zones = (0..).map(ZoneId).zip(&config.zones);
    let stored_limit = report.map.as_deref().and_then(find_database_limit);
    status.cells.push(CellStatus {
        name: cell.name.clone(),
        health: summarizer.assess_health(&groups),
        rollback: report.map.as_ref().and_then(|map| map.rollback),
        has_unverified_disks: (groups.is_empty()
            || groups.iter().any(|group| group.owner.is_none()))
            && (report.processes.values().flatten())
                .any(|process| process.problems.contains_key(UNVERIFIED_DISKS)),
        duplicate_databases: (report.map.iter())
            .flat_map(|map| map.duplicate_databases.iter().map(|id| map.databases[id].name.clone()))
            .collect(),
        map_version: report.map.as_ref().map(|map| map.version),
        format_version: report.map.as_ref().map(|map| map.format_version),
        database_count: databases().count(),
        database_limit: stored_limit
            .unwrap_or_else(|| compute_database_limit(config, cell))
            .database_count,
        verifying_node_count: report
            .log_nodes
            .values()
            .filter(|log| has_unverified_pages(log))
            .count(),
        outdated_node_count: cell
            .nodes
            .iter()
            .filter(|node| summarizer.list_unknown_peers(node).next().is_some())
            .count(),
        zones: zones.map(|(zone, name)| summarizer.summarize_zone(zone, name)).collect(),
        groups,
        activities: summarizer.list_activities().map(summarize_activity).collect(),
        busiest_databases: summarizer.list_busiest_databases(),
        suspended_database_count: (report.map.iter())
            .flat_map(|map| map.crashes.values())
            .filter(|record| record.last_crash.cause == CrashCause::Suspension)
            .count(),
        quarantined_databases: report
            .map
            .iter()
            .flat_map(|map| list_quarantined_databases(map))
            .collect(),
        aborted_group_moves: (report.map.iter())
            .flat_map(|map| list_aborted_group_moves(map, &cell.name))
            .collect(),
    });
}

/// Returns the part of a status that every process has.
pub(super) fn summarize_process(
    name: &str,
    role: Role,
    zone: &str,
    report: &ProcessReport,
) -> NodeStatus {
    let process = report.as_ref().ok();
    NodeStatus {
        name: name.to_owned(),
        role,
        cell: None,
        zone: zone.to_owned(),
        is_up: report.is_ok(),
        error: report.clone().err(),
        problems: process.iter().flat_map(|process| process.problems.values().cloned()).collect(),
        is_drained: false,
        has_old_addresses: false,
        release: process.map(|process| process.release.clone()),
        newest_format_version: process.map(|process| process.newest_format_version),
        uptime_seconds: process.map(|process| process.uptime.as_secs()),
        cpu_percent: process.map(|process| process.cpu_percent),
        resident_bytes: process.map(|process| process.resident_bytes),
        owned_group_count: 0,
        log: None,
    }
}

struct Summarizer<'a> {
    config: &'a RegionConfig,
    cell: &'a CellConfig,
    report: &'a CellReport,
}

impl Summarizer<'_> {
    fn assess_health(&self, groups: &[GroupStatus]) -> Health {
        let is_complete =
            |group: &GroupStatus| !group.is_repairing && group.caught_up_replicas == group.replicas;
        let map = self.report.map.as_deref();
        if groups.is_empty()
            || map.is_some_and(CellMap::refuses_clients)
            || groups.iter().any(|group| group.owner.is_none())
            || !self.list_placements().all(|(group, placement)| self.has_pages(group, placement))
            || !self.cell.list_nodes(Role::Gateway).any(|node| self.is_healthy(node))
        {
            Health::Unavailable
        } else if groups.iter().all(is_complete)
            && map.is_some_and(|map| map.rollback.is_none())
            && groups[0].replicas.len() == ZONE_COUNT * MAP_MEMBERS_PER_ZONE
            && self
                .cell
                .nodes
                .iter()
                .all(|node| self.is_healthy(node) && self.list_unusable_forwards(node).is_empty())
            && !self.report.log_nodes.values().any(|status| status.is_disk_full)
        {
            Health::Healthy
        } else {
            Health::Degraded
        }
    }

    fn summarize_group(&self, group: GroupId, placement: &GroupPlacement) -> GroupStatus {
        let list_names = |is_included: &dyn Fn(&&Member) -> bool| {
            placement
                .members
                .iter()
                .filter(is_included)
                .map(|member| self.get_name(member.node))
                .collect()
        };
        let replicas =
            placement.members.iter().filter_map(|member| self.find_replica(group, member));
        let newest_promise =
            replicas.max_by_key(|replica| (replica.promised, replica.is_owner_live));
        let owner = newest_promise
            .filter(|replica| replica.is_owner_live)
            .map(|replica| replica.promised.node);
        GroupStatus {
            id: group.0,
            generation: placement.generation,
            epoch_counter: newest_promise.map_or(0, |replica| replica.promised.counter.into()),
            owner: owner.map(|node| self.get_name(node)),
            replicas: list_names(&|_| true),
            caught_up_replicas: list_names(&|member| self.is_caught_up(group, member)),
            is_repairing: placement.target.is_some(),
        }
    }

    fn summarize_node(&self, node: &NodeConfig, groups: &[GroupStatus]) -> NodeStatus {
        let entry = self.report.map.as_ref().and_then(|map| map.nodes.get(&node.id));
        NodeStatus {
            cell: Some(self.cell.name.clone()),
            problems: self.list_problems(node).chain(self.list_unusable_forwards(node)).collect(),
            is_drained: entry.is_some_and(|entry| entry.is_drained),
            has_old_addresses: self.list_unknown_peers(node).next().is_some(),
            owned_group_count: groups
                .iter()
                .filter(|group| group.owner.as_ref() == Some(&node.name))
                .count(),
            log: self
                .report
                .log_nodes
                .get(&node.id)
                .map(|log| summarize_log(&node.name, log, groups)),
            ..summarize_process(&node.name, node.role, &node.zone, &self.report.processes[&node.id])
        }
    }

    fn summarize_zone(&self, zone: ZoneId, name: &str) -> ZoneStatus {
        let nodes = || self.cell.nodes.iter().filter(|node| node.zone == name);
        let headrooms = [Role::Gateway, Role::Compute, Role::Log].map(|role| {
            self.estimate_headroom(role, name, role != Role::Log, |process| process.cpu_percent)
        });
        let estimate_usage_headroom = |role| {
            self.estimate_headroom(role, name, role != Role::Log, |process| process.usage_percent)
        };
        // `None` is the minimum, and stands for a role without survivors.
        let cpu_headroom_percent = headrooms.into_iter().min().flatten();
        let survives = |(group, placement): (GroupId, &GroupPlacement)| {
            let members = placement.members.iter().filter(|member| !self.has_full_disk(member));
            let survivors: Vec<_> =
                members.filter(|m| m.zone != zone && self.is_caught_up(group, m)).collect();
            survivors.len() > placement.members.len() / 2
                && survivors.iter().any(|member| member.keeps_pages)
        };
        ZoneStatus {
            name: name.to_owned(),
            node_count: nodes().count(),
            up_node_count: nodes().filter(|node| self.is_up(node)).count(),
            is_loss_survivable: cpu_headroom_percent.is_some()
                && self.can_dial_all_members()
                && self.list_placements().all(survives),
            cpu_headroom_percent,
            connection_headroom_percent: estimate_usage_headroom(Role::Gateway),
            memory_headroom_percent: estimate_usage_headroom(Role::Compute),
            disk_headroom_percent: estimate_usage_headroom(Role::Log),
            io_headroom_percent: self.estimate_headroom(Role::Log, name, true, |process| {
                (process.device_operation_count * 100 / self.cell.settings.disk_iops) as u32
            }),
            cache_headroom_percent: self.estimate_cache_headroom(name),
            login_headroom_percent: self.estimate_headroom(Role::Gateway, name, true, |process| {
                let connection_count = f64::from(process.usage_percent) / 100.0
                    * f64::from(self.cell.settings.max_client_connections);
                let request_cores = f64::from(process.cpu_percent) / 100.0;
                (100.0 * estimate_reconnect_cores(connection_count, request_cores)) as u32
            }),
            index_headroom_percent: self.estimate_index_headroom(name),
        }
    }

    fn estimate_index_headroom(&self, lost_zone: &str) -> Option<i64> {
        let sum_page_bytes = |node: &NodeConfig| -> Option<u64> {
            Some(
                self.report
                    .log_nodes
                    .get(&node.id)?
                    .replicas
                    .iter()
                    .map(|replica| replica.page_bytes)
                    .sum(),
            )
        };
        let page_bytes =
            self.list_survivors(Role::Log, lost_zone).filter_map(sum_page_bytes).max()?;
        let cache_mib = self.config.build_disk_plan(self.cell).log_cache_bytes >> 20;
        Some(100 - (100 * estimate_log_cache_mib(page_bytes as f64) / cache_mib) as i64)
    }

    fn estimate_cache_headroom(&self, lost_zone: &str) -> Option<i64> {
        let map = self.report.map.as_ref()?;
        let stored_mib =
            (map.group_usage.values().map(|usage| usage.page_bytes).sum::<u64>() >> 20) as f64;
        let database_count = map.databases.len().max(1) as f64;
        let hot_mib = database_count * estimate_hot_mib(stored_mib / database_count);
        let survivors = self.list_survivors(Role::Compute, lost_zone);
        let cache_mib = survivors.count() as u64 * self.cell.settings.compute_cache_mib;
        Some(100 - ((hot_mib * 100.0) as u64).checked_div(cache_mib)? as i64)
    }

    /// With `is_moved`, the survivors share the load of `lost_zone`. That holds for a log node's reads,
    /// but each replica receives every record anyway.
    fn estimate_headroom(
        &self,
        role: Role,
        lost_zone: &str,
        is_moved: bool,
        get_percent: impl Fn(&ProcessStatus) -> u32,
    ) -> Option<i64> {
        let get_load = |node: &NodeConfig| {
            Some(i64::from(get_percent(self.report.processes[&node.id].as_ref().ok()?)))
        };
        let survivors = self.list_survivors(role, lost_zone);
        let survivor_loads: Vec<_> = survivors.filter_map(get_load).collect();
        let lost_nodes = self.cell.list_nodes(role).filter(|node| node.zone == lost_zone);
        let moved_load: i64 = if is_moved { lost_nodes.filter_map(get_load).sum() } else { 0 };
        Some(100 - survivor_loads.iter().max()? - moved_load / survivor_loads.len() as i64)
    }

    /// Iterates over the configured nodes whose address `node` lacks, if `node` is up.
    fn list_unknown_peers(&self, node: &NodeConfig) -> impl Iterator<Item = NodeId> {
        let process = self.report.processes[&node.id].as_ref().ok();
        let is_unknown = move |peer: &&NodeConfig| {
            process.is_some_and(|process| {
                process.peer_addresses.get(&peer.id) != Some(&peer.address.to_string())
            })
        };
        self.cell.nodes.iter().filter(is_unknown).map(|peer| peer.id)
    }

    /// A replica at a new address catches up by dialing its peers, but takes part in no commit of
    /// an owner that has the old address.
    fn can_dial_all_members(&self) -> bool {
        let mut peers = self.cell.nodes.iter().flat_map(|node| self.list_unknown_peers(node));
        self.report.map.as_ref().is_some_and(|map| peers.all(|peer| !map.nodes.contains_key(&peer)))
    }

    fn list_activities(&self) -> impl Iterator<Item = (&NodeConfig, &Activity)> {
        self.cell.nodes.iter().filter_map(|node| {
            Some((node, self.report.processes[&node.id].as_ref().ok()?.activity.as_ref()?))
        })
    }

    /// A database that has just changed its owner is in the lists of two nodes.
    fn list_busiest_databases(&self) -> Vec<DatabaseLoad> {
        let mut totals = BTreeMap::<_, (f64, f64)>::new();
        for (_, activity) in self.list_activities() {
            for (database, rate) in &activity.busiest_databases {
                totals.entry(database).or_default().0 += rate;
            }
            for (database, share) in &activity.cpu_shares {
                totals.entry(database).or_default().1 += 100.0 * share;
            }
        }
        let add_name = |(database, (requests_per_second, cpu_percent))| {
            let name = self.report.map.as_ref()?.databases.get(database)?.name.clone();
            Some(DatabaseLoad { name, requests_per_second, cpu_percent })
        };
        let mut loads: Vec<_> = totals.into_iter().filter_map(add_name).collect();
        loads.sort_by(|left, right| {
            (right.cpu_percent.total_cmp(&left.cpu_percent))
                .then(right.requests_per_second.total_cmp(&left.requests_per_second))
        });
        loads.truncate(MAX_BUSIEST_DATABASE_COUNT);
        loads
    }

    fn list_placements(&self) -> impl Iterator<Item = (GroupId, &GroupPlacement)> {
        self.report
            .map
            .iter()
            .flat_map(|map| &map.groups)
            .map(|(&group, placement)| (group, placement))
    }

    fn find_replica(&self, group: GroupId, member: &Member) -> Option<&ReplicaStatus> {
        self.report
            .log_nodes
            .get(&member.node)?
            .replicas
            .iter()
            .find(|replica| replica.group == group)
    }

    /// A new member counts no missing records until it has learned a commit LSN, and neither does
    /// one that is cut off from the owner.
    fn is_caught_up(&self, group: GroupId, member: &Member) -> bool {
        self.find_replica(group, member).is_some_and(|replica| {
            replica.state == ReplicaState::Voting
                && replica.is_owner_live
                && replica.commit_lsn > Lsn(0)
                && replica.missing_record_count == 0
                && replica.damaged_page_count == 0
                && (!member.keeps_pages || replica.has_current_pages)
        })
    }

    /// A group can have a quorum and an owner while each of its page replicas is down or copying.
    fn has_pages(&self, group: GroupId, placement: &GroupPlacement) -> bool {
        let members = placement.members.iter().filter(|member| member.keeps_pages);
        let mut replicas = members.filter_map(|member| self.find_replica(group, member));
        replicas.any(|replica| replica.applied_lsn.is_some())
    }

    fn has_full_disk(&self, member: &Member) -> bool {
        self.report.log_nodes.get(&member.node).is_some_and(|log| log.is_disk_full)
    }

    fn is_member(&self, node: &NodeConfig) -> bool {
        self.report.map.as_ref().is_none_or(|map| map.nodes.contains_key(&node.id))
    }

    /// A gateway serves before `config apply` has added it, and after its removal.
    fn list_survivors(&self, role: Role, lost_zone: &str) -> impl Iterator<Item = &NodeConfig> {
        self.cell.list_nodes(role).filter(move |node| {
            node.zone != lost_zone
                && (role == Role::Gateway || self.is_member(node))
                && (role == Role::Log || self.is_healthy(node))
        })
    }

    fn is_up(&self, node: &NodeConfig) -> bool {
        self.report.processes[&node.id].is_ok()
    }

    /// A node that `config apply` has yet to add has no job, and so no problem that counts.
    fn is_healthy(&self, node: &NodeConfig) -> bool {
        self.is_up(node) && (!self.is_member(node) || self.list_problems(node).next().is_none())
    }

    /// A log node at a new address impedes the compute nodes that have yet to restart with it. Those
    /// show that themselves, and the restart goes on only while the cell is healthy.
    fn list_problems(&self, node: &NodeConfig) -> impl Iterator<Item = String> {
        let is_outdated = |owner: &NodeId| {
            let owner = self.cell.find_node(*owner);
            owner.is_some_and(|owner| self.list_unknown_peers(owner).any(|peer| peer == node.id))
        };
        let is_explained = move || {
            let reports = self.report.log_nodes.values().flat_map(|log| &log.impaired_log_nodes);
            let mut impeded = reports.filter(|(_, nodes)| nodes.contains(&node.id));
            self.cell.list_nodes(Role::Compute).any(|owner| is_outdated(&owner.id))
                && impeded.all(|(owner, _)| is_outdated(owner))
        };
        (self.report.processes[&node.id].iter().flat_map(|process| &process.problems))
            .filter(move |(kind, _)| *kind != IMPEDES_OWNERS || !is_explained())
            .map(|(_, description)| description.clone())
    }

    /// Describes each cell to which the gateway `node` must forward old URLs, and cannot. The gateway
    /// serves its own cell, so its `/health`, on which routers act, does not fail.
    fn list_unusable_forwards(&self, node: &NodeConfig) -> Vec<String> {
        let (Role::Gateway, Ok(process)) = (node.role, &self.report.processes[&node.id]) else {
            return Vec::new();
        };
        let forwards = self.report.map.iter().flat_map(|map| map.moves.forwards.values());
        let can_dial = |name: &&String| match self.config.get_cell(name) {
            Ok(cell) => cell.name == self.cell.name || can_dial_cell(process, Role::Gateway, cell),
            Err(_) => process.cell_digests.contains_key(*name),
        };
        (BTreeSet::from_iter(forwards.map(|forward| &forward.target.cell)).into_iter())
            .filter(|name| !can_dial(name))
            .map(|name| format!("lacks the addresses or the secret of {name}, which old URLs need"))
            .collect()
    }

    fn get_name(&self, node: NodeId) -> String {
        self.cell.find_node(node).map_or_else(|| format!("node-{node}"), |node| node.name.clone())
    }
}

fn list_aborted_group_moves(map: &CellMap, cell: &str) -> impl Iterator<Item = AbortedGroupMove> {
    map.moves.outgoing.iter().filter_map(move |(database, outgoing)| {
        let MoveState::Aborted { reason } = &outgoing.state else { return None };
        let entry = map.databases.get(database)?;
        (outgoing.destination == cell && is_group_oversized(map, entry.group))
            .then(|| AbortedGroupMove { name: entry.name.clone(), reason: reason.clone() })
    })
}

fn list_quarantined_databases(map: &CellMap) -> impl Iterator<Item = QuarantinedDatabase> {
    map.crashes.keys().filter_map(|database| {
        let cause = map
            .find_quarantine(*database)
            .filter(|&cause| cause != CrashCause::Suspension)?
            .to_string();
        Some(QuarantinedDatabase { name: map.databases.get(database)?.name.clone(), cause })
    })
}

fn summarize_activity((node, activity): (&NodeConfig, &Activity)) -> ActivityStatus {
    ActivityStatus {
        node: node.name.clone(),
        requests_per_second: activity.requests_per_second,
        median_latency_ms: activity.median_latency.as_secs_f64() * 1000.0,
        p99_latency_ms: activity.p99_latency.as_secs_f64() * 1000.0,
        takeover_count: activity.takeover_count,
        handoff_count: activity.handoff_count,
    }
}

fn has_unverified_pages(log: &LogNodeStatus) -> bool {
    log.replicas.iter().any(|replica| replica.has_unverified_pages)
}

fn summarize_log(name: &String, log: &LogNodeStatus, groups: &[GroupStatus]) -> LogStatus {
    let copies = log.replicas.iter().filter_map(|replica| replica.copy_progress);
    LogStatus {
        log_bytes: log.log_bytes,
        log_capacity_bytes: log.log_capacity_bytes,
        seconds_until_disk_full: log.seconds_until_disk_full,
        is_disk_full: log.is_disk_full,
        has_unverified_pages: has_unverified_pages(log),
        replica_count: groups.iter().filter(|group| group.replicas.contains(name)).count(),
        caught_up_replica_count: groups
            .iter()
            .filter(|group| group.caught_up_replicas.contains(name))
            .count(),
        missing_record_count: log.replicas.iter().map(|replica| replica.missing_record_count).sum(),
        unapplied_record_count: (log.replicas.iter())
            .filter_map(|replica| Some(replica.commit_lsn.0.saturating_sub(replica.applied_lsn?.0)))
            .sum(),
        page_bytes: log.replicas.iter().map(|replica| replica.page_bytes).sum(),
        missing_page_count: copies
            .map(|(copied_count, total_count)| total_count.saturating_sub(copied_count))
            .sum(),
    }
}

#[cfg(test)]
mod tests;
