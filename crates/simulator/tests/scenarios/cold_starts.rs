//! Cold starts in which nodes are late, or lack their data.

use celldb_protocol::log::{LogBody, LogMessage, ReplicaState};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{GroupId, NodeId};
use celldb_replication::Message;
use celldb_simulator::{Cell, CellOptions, Crash, Fault, SECOND, Violation};

use crate::harness::*;

/// They expose old disks, unless their own are empty.
const COMPUTE_NODES: [u32; 3] = [9, 10, 11];

/// With five log nodes per zone, these are the ones that are no members of the map.
const LARGE_CELL_MEMBERS: [u32; 6] = [3, 4, 8, 9, 13, 14];

/// Returns a cell that has had one write, and in which [`GROUP`] has [`LARGE_CELL_MEMBERS`].
fn start_large_cell() -> Result<Cell, Violation> {
    let mut cell = Cell::new(1, CellOptions { log_nodes_per_zone: 5, ..CellOptions::default() });
    write_page(&mut cell)?;
    change_members(&mut cell, LARGE_CELL_MEMBERS)?;
    cell.verify_replicas()?;
    cell.run_for(2 * SECOND)?;
    Ok(cell)
}

fn take_backups(cell: &mut Cell, nodes: &[u32]) {
    nodes.iter().for_each(|&node| cell.start_fault(&Fault::TakeBackup { node: NodeId(node) }));
}

/// Stops all nodes until no message is in flight. They start again in the next step.
fn cut_power(cell: &mut Cell) -> TestResult {
    let stop = start_fault(cell, Fault::Stop { nodes: cell.list_nodes(), crash: Crash::PowerLoss });
    cell.run_for(SECOND / 10)?;
    cell.end_fault(&stop);
    Ok(())
}

fn get_map_state(cell: &Cell, node: u32) -> Option<ReplicaState> {
    cell.get_replica_status(NodeId(node), GroupId::MAP).map(|replica| replica.state)
}

/// Node 2 runs, but the map has removed it. Node 7 is the only responder that took part in the map's
/// last changes.
#[test]
fn four_of_seven_map_members_wait_for_a_fifth_beside_a_removed_member() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &[3], Crash::PowerLoss);
    let first_stop = stop_nodes(&mut cell, &[0, 1, 2], Crash::PowerLoss);
    cell.run_for(5 * SECOND)?;
    let second_stop = stop_nodes(&mut cell, &[6], Crash::PowerLoss);
    cell.start_fault(&Fault::TakeBackup { node: NodeId(7) });
    let write_count = write_page(&mut cell)?;

    let late_start = stop_nodes(&mut cell, &[4, 5, 8], Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(7)], Crash::Rollback);
    cell.restart_nodes(&list_nodes(&COMPUTE_NODES), Crash::EmptyDisk);
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    [first_stop, second_stop].iter().for_each(|stop| cell.end_fault(stop));
    cell.run_for(20 * SECOND)?;
    assert_eq!(get_map_state(&cell, 7), Some(ReplicaState::Recovering));
    cell.end_fault(&late_start);
    assert_eq!(read_write_count(&mut cell)?, write_count);
    Ok(())
}

/// Three of the four that have the write are empty or late, one in each zone.
#[test]
fn empty_disks_do_not_vouch_for_a_read_quorum_past_the_fault_budget() -> TestResult {
    let mut cell = start_cell()?;
    cell.start_fault(&Fault::TakeBackup { node: NodeId(1) });
    let lag = stop_nodes(&mut cell, &[4, 7], Crash::PowerLoss);
    assert_eq!(write_page(&mut cell)?, 2);
    let late_start = stop_nodes(&mut cell, &[2, 6], Crash::PowerLoss);
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    cell.restart_nodes(&list_nodes(&[0, 3]), Crash::EmptyDisk);
    cell.restart_nodes(&[NodeId(1)], Crash::Rollback);
    cell.restart_nodes(&list_nodes(&COMPUTE_NODES), Crash::EmptyDisk);
    cell.end_fault(&lag);
    cell.run_for(20 * SECOND)?;
    assert_eq!(cell.list_owners(GROUP), []);
    cell.end_fault(&late_start);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

#[test]
fn group_with_six_empty_disks_stops_until_its_disks_return() -> TestResult {
    let mut cell = Cell::new(1, CellOptions { log_nodes_per_zone: 4, ..CellOptions::default() });
    write_page(&mut cell)?;
    // Six members of the map keep their disks.
    let members = [2, 3, 6, 7, 10, 11];
    change_members(&mut cell, members)?;
    assert_eq!(write_page(&mut cell)?, 2);
    cell.verify_replicas()?;
    cell.run_for(2 * SECOND)?;

    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    members.iter().for_each(|&node| cell.start_fault(&Fault::TakeBackup { node: NodeId(node) }));
    cell.restart_nodes(&list_nodes(&members), Crash::EmptyDisk);
    cell.run_for(20 * SECOND)?;
    assert_eq!(get_map_state(&cell, 2), Some(ReplicaState::Voting));
    assert_eq!(members.map(|node| get_state(&cell, node)), [Some(ReplicaState::Incomplete); 6]);

    cell.restart_nodes(&list_nodes(&members), Crash::Rollback);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

#[test]
fn map_does_not_start_empty_once_a_member_has_heard_of_its_predecessor() -> TestResult {
    let mut cell = start_cell()?;
    cell.restart_nodes(&list_nodes(&LOG_NODES[1..]), Crash::EmptyDisk);
    cell.run_for(SECOND)?;
    cell.restart_nodes(&[NodeId(0)], Crash::EmptyDisk);
    cell.run_for(20 * SECOND)?;
    assert_eq!(
        LOG_NODES.map(|node| get_map_state(&cell, node)),
        [Some(ReplicaState::Incomplete); 9]
    );
    Ok(())
}

#[test]
fn group_starts_after_a_power_loss_at_any_time_of_its_first_start() -> TestResult {
    for step_count in (0..2 * SECOND).step_by(3) {
        let mut cell = Cell::new(step_count, CellOptions::default());
        cell.run_for(step_count)?;
        cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
        assert_eq!(write_page(&mut cell)?, 1, "step_count={step_count}");
    }
    Ok(())
}

/// Its members could otherwise lose acknowledged writes, and then start as a new group.
#[test]
fn group_has_no_owner_until_the_map_calls_it_started() -> TestResult {
    let mut cell = Cell::new(1, CellOptions::default());
    cell.wait_until("every log node has the map", |cell| {
        LOG_NODES
            .iter()
            .all(|node| cell.get_status(NodeId(*node)).is_some_and(|status| status.map_version > 0))
    })?;
    cell.hold_messages(|envelope| {
        matches!(
            envelope.message,
            Message::Log(LogMessage { group: GroupId::MAP, body: LogBody::Append(_) })
        )
    });
    cell.run_for(5 * SECOND)?;
    assert_eq!(MEMBERS.map(|node| get_state(&cell, node)), [Some(ReplicaState::Voting); 6]);
    assert!(cell.get_map().unstarted_groups.contains(&GROUP));
    assert_eq!(cell.list_owners(GROUP), []);
    cell.take_held_messages();
    assert_eq!(write_page(&mut cell)?, 1);
    Ok(())
}

/// The members vote, but their disks have yet to store that.
#[test]
fn group_does_not_start_before_its_replicas_are_durable() -> TestResult {
    let mut cell = Cell::new(
        1,
        CellOptions { log_nodes_per_zone: 4, group_count: 4, ..CellOptions::default() },
    );
    // Six members of the map are no members of this group.
    let (group, members) = (cell.get_map().groups.iter())
        .map(|(group, placement)| {
            (*group, Vec::from_iter(placement.members.iter().map(|member| member.node)))
        })
        .find(|(_, members)| *members == list_nodes(&[2, 3, 6, 7, 10, 11]))
        .unwrap();
    let mut stalls = Vec::new();
    while stalls.len() < members.len() && cell.get_time() < 2 * SECOND {
        cell.run_step()?;
        for &node in &members {
            let state = cell.get_replica_status(node, group).map(|replica| replica.state);
            if state == Some(ReplicaState::Voting) && !stalls.contains(&Fault::StallDisk { node }) {
                stalls.push(start_fault(&mut cell, Fault::StallDisk { node }));
            }
        }
    }
    assert!(stalls.len() >= 4, "stall_count={}", stalls.len());
    cell.run_for(SECOND)?;
    cell.restart_nodes(&members, Crash::PowerLoss);
    stalls.iter().for_each(|stall| cell.end_fault(stall));
    cell.verify_databases()
}

/// The log nodes that start cannot tell this from a power loss at the time of the snapshots.
#[test]
fn compute_node_exposes_two_old_disks_while_the_current_ones_are_late() -> TestResult {
    let mut cell = start_cell()?;
    let outage = stop_nodes(&mut cell, &[5, 6, 7, 8], Crash::PowerLoss);
    [3, 4].into_iter().for_each(|node| cell.start_fault(&Fault::TakeBackup { node: NodeId(node) }));
    assert_eq!(write_page(&mut cell)?, 2);
    cell.run_for(3 * SECOND)?;

    let late_start = stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    cell.restart_nodes(&list_nodes(&[3, 4]), Crash::Rollback);
    cell.end_fault(&outage);
    cell.run_for(20 * SECOND)?;
    assert_eq!(cell.list_owners(GROUP), []);
    cell.end_fault(&late_start);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

/// Nodes 8 and 9 read the map without a recovery, and no log node that starts knows that they are old.
#[test]
fn compute_node_exposes_old_disks_of_nodes_that_are_no_map_members() -> TestResult {
    let mut cell = start_large_cell()?;
    let outage = stop_nodes(&mut cell, &[13, 14], Crash::PowerLoss);
    let cut = cut_links(&mut cell, &[8, 9], &[0, 1, 2, 5, 6, 7, 10, 11, 12]);
    take_backups(&mut cell, &[8, 9]);
    assert_eq!(write_page(&mut cell)?, 2);
    // Compute nodes store the counters once a second.
    cell.run_for(2 * SECOND)?;

    let late_start = stop_nodes(&mut cell, &[3, 4], Crash::PowerLoss);
    cut_power(&mut cell)?;
    cell.restart_nodes(&list_nodes(&[8, 9]), Crash::Rollback);
    [outage, cut].iter().for_each(|fault| cell.end_fault(fault));
    cell.run_for(20 * SECOND)?;
    assert_eq!([8, 9].map(|node| get_state(&cell, node)), [Some(ReplicaState::Recovering); 2]);
    cell.end_fault(&late_start);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

/// The members agree with each other, and are all present.
#[test]
fn map_members_expose_old_disks_of_a_group_that_they_are_not_in() -> TestResult {
    let mut cell = start_large_cell()?;
    take_backups(&mut cell, &LARGE_CELL_MEMBERS);
    assert_eq!(write_page(&mut cell)?, 2);
    cell.run_for(SECOND)?;
    cut_power(&mut cell)?;
    cell.restart_nodes(&list_nodes(&LARGE_CELL_MEMBERS), Crash::Rollback);
    cell.run_for(20 * SECOND)?;
    assert_eq!(
        LARGE_CELL_MEMBERS.map(|node| get_state(&cell, node)),
        [Some(ReplicaState::Incomplete); 6]
    );
    Ok(())
}

#[test]
fn compute_nodes_expose_the_rollback_of_a_single_commit() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(5 * SECOND)?;
    take_backups(&mut cell, &LOG_NODES);
    write_page(&mut cell)?;
    cell.run_for(5 * SECOND)?;
    cut_power(&mut cell)?;
    cell.restart_nodes(&list_nodes(&LOG_NODES), Crash::Rollback);
    cell.permit_fork();
    cell.wait_until("the map has the rollback", |cell| cell.get_map().rollback.is_some())
}

/// The request comes from a command that has read the map before the cell stopped.
#[test]
fn stopped_cell_rejects_acceptance_without_a_new_incarnation() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(5 * SECOND)?;
    take_backups(&mut cell, &LOG_NODES);
    write_page(&mut cell)?;
    cell.run_for(5 * SECOND)?;
    cut_power(&mut cell)?;
    cell.restart_nodes(&list_nodes(&LOG_NODES), Crash::Rollback);
    cell.permit_fork();
    cell.wait_until("the cell refuses clients", |cell| cell.get_map().refuses_clients())?;
    let version = cell.get_map().version;
    cell.submit_map_change(MapChange::AcceptState { duplicate_names: Default::default() });
    for _ in 0..300 {
        cell.run_for(SECOND / 100)?;
        assert!(cell.get_map().refuses_clients(), "the rollback of version {version} is cleared");
    }
    Ok(())
}

/// No record commits after the snapshots, but the restarts advance the counters.
#[test]
fn cell_that_was_restored_from_snapshots_later_starts_without_a_zone() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(5 * SECOND)?;
    take_backups(&mut cell, &LOG_NODES);
    for _ in 0..30 {
        cell.restart_nodes(&[NodeId(7)], Crash::Kill);
        cell.run_for(3 * SECOND)?;
    }
    cut_power(&mut cell)?;
    cell.restart_nodes(&list_nodes(&LOG_NODES), Crash::Rollback);
    assert_eq!(read_write_count(&mut cell)?, 1);
    cell.run_for(2 * SECOND)?;

    stop_nodes(&mut cell, &[0, 1, 2], Crash::PowerLoss);
    cut_power(&mut cell)?;
    assert_eq!(read_write_count(&mut cell)?, 1);
    Ok(())
}

#[test]
fn old_disk_is_detected_although_one_of_its_groups_could_not_recover() -> TestResult {
    let options = CellOptions { group_count: 3, ..CellOptions::default() };
    let mut cell = Cell::new(1, options);
    cell.verify_databases()?;
    cell.run_for(SECOND)?;
    // Node 0 votes in the map and in another group, but never recovers `GROUP`.
    cell.hold_messages(|envelope| {
        envelope.recipient == NodeId(0)
            && matches!(get_body(envelope), Some(LogBody::RecoverReply(_)))
    });
    cell.restart_nodes(&[NodeId(0)], Crash::PowerLoss);
    cell.run_for(3 * SECOND)?;
    cell.start_fault(&Fault::TakeBackup { node: NodeId(0) });
    for _ in 0..3 {
        cell.verify_databases()?;
        cell.run_for(SECOND / 2)?;
    }
    let mut groups = cell.get_map().groups.range(GroupId(2)..);
    let (&group, _) = groups
        .find(|(_, placement)| placement.members.iter().any(|member| member.node == NodeId(0)))
        .unwrap();
    cell.hold_messages(move |envelope| {
        envelope.recipient == NodeId(0)
            && matches!(&envelope.message, Message::Log(message) if message.group == group)
    });
    cell.restart_nodes(&[NodeId(0)], Crash::Rollback);
    cell.run_for(SECOND)?;
    let state = cell.get_replica_status(NodeId(0), group).map(|replica| replica.state);
    assert_eq!(state, Some(ReplicaState::Incomplete));
    assert_eq!(get_state(&cell, 0), Some(ReplicaState::Recovering));
    Ok(())
}

/// Nodes 3 and 4 return to snapshots without the second write, and all compute nodes are empty.
/// Returns the stop of zone a, which alone has that write.
fn start_with_two_old_disks(cell: &mut Cell, reboots: bool) -> Result<Fault, Violation> {
    let outage = stop_nodes(cell, &[5, 6, 7, 8], Crash::Kill);
    take_backups(cell, &[3, 4]);
    assert_eq!(write_page(cell)?, 2);
    let late_start = stop_nodes(cell, &[0, 1, 2, OWNER.0], Crash::Kill);
    let stop =
        stop_nodes(cell, &[3, 4, 10, 11], if reboots { Crash::PowerLoss } else { Crash::Kill });
    cell.restart_nodes(&list_nodes(&[3, 4]), Crash::Rollback);
    cell.restart_nodes(&list_nodes(&COMPUTE_NODES), Crash::EmptyDisk);
    cell.run_for(SECOND / 10)?;
    [outage, stop].iter().for_each(|fault| cell.end_fault(fault));
    cell.run_for(20 * SECOND)?;
    Ok(late_start)
}

#[test]
fn old_disks_wait_for_the_absent_zone_without_the_evidence_of_compute_nodes() -> TestResult {
    for reboots in [false, true] {
        let mut cell = start_cell()?;
        let late_start = start_with_two_old_disks(&mut cell, reboots)?;
        assert_eq!(cell.list_owners(GROUP), [], "reboots={reboots}");
        cell.end_fault(&late_start);
        assert_eq!(read_write_count(&mut cell)?, 2);
    }
    Ok(())
}

#[test]
fn cold_start_without_a_zone_needs_an_operator_only_if_all_evidence_is_missing() -> TestResult {
    for (has_flush_proofs, has_counters) in [(true, false), (false, true), (false, false)] {
        let mut cell = start_cell()?;
        cell.run_for(2 * SECOND)?;
        let crash = if has_flush_proofs { Crash::Kill } else { Crash::PowerLoss };
        stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], crash);
        let stop = stop_nodes(&mut cell, &[3, 4, 5, 6, 7, 8, 10, 11], crash);
        if !has_counters {
            cell.restart_nodes(&list_nodes(&COMPUTE_NODES), Crash::EmptyDisk);
        }
        cell.run_for(SECOND / 10)?;
        cell.end_fault(&stop);
        if !has_flush_proofs && !has_counters {
            cell.run_for(20 * SECOND)?;
            assert_eq!(get_map_state(&cell, 3), Some(ReplicaState::Recovering));
            // The groups begin their recoveries after the map has finished its own.
            for _ in 0..5 {
                cell.accept_disks();
                cell.run_for(2 * SECOND)?;
            }
        }
        let write_count = read_write_count(&mut cell).ok();
        assert_eq!(
            write_count,
            Some(1),
            "has_flush_proofs={has_flush_proofs}, has_counters={has_counters}"
        );
    }
    Ok(())
}

/// The compute nodes' counters vouch for the three members that are left.
#[test]
fn group_starts_after_the_loss_of_a_zone_and_a_disk_during_a_cold_start() -> TestResult {
    let mut cell = start_cell()?;
    cut_power(&mut cell)?;
    stop_nodes(&mut cell, &[0, 1, 2], Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(3)], Crash::EmptyDisk);
    assert_eq!(read_write_count(&mut cell)?, 1);
    Ok(())
}

/// Only node 6 has the second write, and it answers last.
#[test]
fn accepted_recovery_waits_for_the_longest_log() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(SECOND)?;
    take_backups(&mut cell, &LOG_NODES);
    assert_eq!(write_page(&mut cell)?, 2);
    cell.run_for(SECOND)?;
    let stops = [
        stop_nodes(&mut cell, &[0, 1, 2, 3, 4, 5, 7, 8], Crash::Rollback),
        stop_nodes(&mut cell, &[6, 9, 10, 11], Crash::PowerLoss),
    ];
    cell.run_for(SECOND / 10)?;
    cell.start_fault(&Fault::Delay { nodes: vec![NodeId(6)], delay: SECOND / 50 });
    stops.iter().for_each(|stop| cell.end_fault(stop));
    cell.run_for(7 * SECOND)?;
    assert_eq!(cell.list_owners(GROUP), []);
    for _ in 0..8 {
        cell.accept_disks();
        cell.run_for(2 * SECOND)?;
    }
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}
