use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::LocalLayout;
use celldb_placement::create_map;
use celldb_protocol::Epoch;

use super::*;

fn build_config() -> RegionConfig {
    let layout = LocalLayout { compute_nodes_per_zone: 2, ..LocalLayout::default() };
    layout.build_config(Path::new("unused"), 1000)
}

fn build_replica(group: GroupId, member: &Member) -> ReplicaStatus {
    ReplicaStatus {
        group,
        state: ReplicaState::Voting,
        promised: Epoch::default(),
        is_owner_live: true,
        owner_progress: None,
        commit_lsn: Lsn(1),
        last_lsn: Lsn(1),
        committed_span: None,
        truncate_lsn: Lsn(0),
        missing_record_count: 0,
        applied_lsn: member.keeps_pages.then_some(Lsn(1)),
        has_current_pages: member.keeps_pages,
        page_bytes: 0,
        copy_progress: None,
        damaged_page_count: 0,
        has_unverified_pages: false,
        inventory: None,
    }
}

/// Returns the answers of the first cell of `config` while it is healthy.
fn build_report(config: &RegionConfig) -> CellReport {
    let cell = &config.cells[0];
    let map = create_map(config.build_node_entries(cell), 1);
    let mut log_nodes = BTreeMap::<_, LogNodeStatus>::new();
    for (&group, placement) in &map.groups {
        for member in &placement.members {
            log_nodes.entry(member.node).or_default().replicas.push(build_replica(group, member));
        }
    }
    let process = ProcessStatus {
        newest_format_version: Default::default(),
        release: String::new(),
        uptime: Duration::ZERO,
        cpu_percent: 0,
        resident_bytes: 0,
        usage_percent: 0,
        device_operation_count: 0,
        problems: BTreeMap::new(),
        cell_digests: BTreeMap::new(),
        activity: None,
        peer_addresses: cell.nodes.iter().map(|node| (node.id, node.address.to_string())).collect(),
    };
    let processes = cell.nodes.iter().map(|node| (node.id, Ok(process.clone()))).collect();
    CellReport { map: Some(Arc::new(map)), processes, log_nodes }
}

/// Returns the health of the first cell, and whether it survives the loss of each zone.
fn assess_cell(config: &RegionConfig, report: &CellReport) -> (Health, Vec<bool>) {
    let mut status = RegionStatus::default();
    add_cell(&mut status, config, &config.cells[0], report);
    let cell = &status.cells[0];
    (cell.health, cell.zones.iter().map(|zone| zone.is_loss_survivable).collect())
}

#[test]
fn is_unavailable_without_readable_page_replica() {
    let config = build_config();
    let mut report = build_report(&config);
    assert_eq!(assess_cell(&config, &report), (Health::Healthy, vec![true; 3]));
    for (applied_lsn, expected) in [(Some(Lsn(0)), Health::Degraded), (None, Health::Unavailable)] {
        let replicas = report.log_nodes.values_mut().flat_map(|log| &mut log.replicas);
        for replica in replicas.filter(|replica| replica.group != GroupId::MAP) {
            replica.applied_lsn = replica.applied_lsn.and(applied_lsn);
            replica.has_current_pages = false;
        }
        assert_eq!(assess_cell(&config, &report).0, expected);
    }
}

#[test]
fn counts_neither_other_nodes_than_members_nor_full_disks_as_survivors() {
    let config = build_config();
    let mut report = build_report(&config);
    let map = Arc::make_mut(report.map.as_mut().unwrap());
    map.nodes.retain(|_, node| node.role != Role::Compute || node.zone == ZoneId(0));
    assert_eq!(assess_cell(&config, &report).1, [false, true, true]);

    let mut report = build_report(&config);
    let member = report.map.as_ref().unwrap().groups[&GroupId(1)].members[0];
    report.log_nodes.get_mut(&member.node).unwrap().is_disk_full = true;
    assert_eq!(assess_cell(&config, &report).1, [true, false, false]);
}

#[test]
fn is_healthy_if_new_address_explains_why_log_node_impedes_owners() {
    let config = build_config();
    let (cell, mut report) = (&config.cells[0], build_report(&config));
    let log_node = cell.list_nodes(Role::Log).next().unwrap().id;
    let owners = Vec::from_iter(cell.list_nodes(Role::Compute).map(|node| node.id));
    let process = report.processes.get_mut(&log_node).unwrap().as_mut().unwrap();
    process.problems.insert(IMPEDES_OWNERS.to_owned(), String::new());
    assert_eq!(assess_cell(&config, &report).0, Health::Degraded);
    report
        .processes
        .get_mut(&owners[0])
        .unwrap()
        .as_mut()
        .unwrap()
        .peer_addresses
        .remove(&log_node);
    for (owner, expected) in [(owners[0], Health::Healthy), (owners[1], Health::Degraded)] {
        let witness = report.log_nodes.values_mut().last().unwrap();
        witness.impaired_log_nodes.insert(owner, [log_node].into());
        assert_eq!(assess_cell(&config, &report), (expected, vec![false; 3]));
    }
}
