//! Changes of the cell map's own replica set.

use celldb_protocol::log::ReplicaState;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{GroupId, NodeId};
use celldb_simulator::model::{DiskContent, Group};
use celldb_simulator::{Cell, CellOptions, Crash, Fault, SECOND, Violation};

use crate::harness::*;

const SURVIVORS: [u32; 5] = [4, 5, 6, 7, 8];

fn list_map_members(cell: &Cell) -> Vec<u32> {
    let members = &cell.get_placement(GroupId::MAP).members;
    let mut nodes: Vec<_> = members.iter().map(|member| member.node.0).collect();
    nodes.sort_unstable();
    nodes
}

/// Returns a cell that has had two writes, the second without zone 0 and node 3.
fn lose_zone_and_node() -> Result<(Cell, Fault), Violation> {
    let mut cell = start_cell()?;
    SURVIVORS
        .map(NodeId)
        .into_iter()
        .for_each(|node| cell.start_fault(&Fault::TakeBackup { node }));
    let loss = stop_nodes(&mut cell, &[0, 1, 2, 3, OWNER.0], Crash::PowerLoss);
    assert_eq!(write_page(&mut cell)?, 2);
    cell.run_for(3 * SECOND)?;
    assert_eq!(list_map_members(&cell), [0, 1, 4, 5, 6, 7, 8]);
    Ok((cell, loss))
}

#[test]
fn five_survivors_restart_in_any_combination() -> TestResult {
    let (mut cell, _) = lose_zone_and_node()?;
    for combination in 1..1 << SURVIVORS.len() {
        let indexes = (0..SURVIVORS.len()).filter(|index| combination >> index & 1 == 1);
        cell.restart_nodes(
            &Vec::from_iter(indexes.map(|index| NodeId(SURVIVORS[index]))),
            Crash::PowerLoss,
        );
        let start_time = cell.get_time();
        assert_eq!(read_write_count(&mut cell)?, 1 + combination);
        assert_eq!(write_page(&mut cell)?, 2 + combination);
        cell.wait_for_recovery(&list_nodes(&SURVIVORS))?;
        assert!(cell.get_time() - start_time < 10 * SECOND, "combination={combination:05b}");
    }
    Ok(())
}

#[test]
fn survivor_that_loses_its_disk_learns_the_new_members_and_recovers() -> TestResult {
    for crash in [Crash::EmptyDisk, Crash::Rollback] {
        let (mut cell, _) = lose_zone_and_node()?;
        cell.restart_nodes(&list_nodes(&SURVIVORS), Crash::PowerLoss);
        cell.restart_nodes(&[NodeId(4)], crash);
        assert_eq!(read_write_count(&mut cell)?, 2);
        cell.verify_map()?;
    }
    Ok(())
}

#[test]
fn repaired_cell_survives_the_loss_of_another_log_node_and_a_restart() -> TestResult {
    let (mut cell, _) = lose_zone_and_node()?;
    stop_nodes(&mut cell, &[7], Crash::EmptyDisk);
    cell.run_for(5 * SECOND)?;
    assert_eq!(list_map_members(&cell), [0, 4, 5, 6, 8]);
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

#[test]
fn map_returns_to_nine_members_and_then_survives_the_loss_of_another_zone() -> TestResult {
    let (mut cell, loss) = lose_zone_and_node()?;
    cell.restart_nodes(&[NodeId(3)], Crash::EmptyDisk);
    cell.end_fault(&loss);
    cell.run_for(3 * SECOND)?;
    assert_eq!(list_map_members(&cell), LOG_NODES);
    cell.verify_replicas()?;
    stop_nodes(&mut cell, &[5, 6, 7, 8], Crash::EmptyDisk);
    assert_eq!(read_write_count(&mut cell)?, 2);
    cell.verify_map()
}

#[test]
fn map_regains_its_members_as_quickly_after_many_outages() -> TestResult {
    let mut cell = start_cell()?;
    for outage_index in 0..12 {
        let loss = stop_nodes(&mut cell, &[0, 1, 2, 3, OWNER.0], Crash::PowerLoss);
        cell.run_for(4 * SECOND)?;
        assert_eq!(list_map_members(&cell).len(), 7);
        cell.end_fault(&loss);
        cell.run_for(3 * SECOND)?;
        assert_eq!(list_map_members(&cell), LOG_NODES, "outage_index={outage_index}");
    }
    Ok(())
}

/// The removed member has no part in the map's last commits, so it cannot expose an old disk.
#[test]
fn four_members_start_with_a_fifth_and_not_with_a_removed_member() -> TestResult {
    let (mut cell, loss) = lose_zone_and_node()?;
    stop_nodes(&mut cell, &[0, 1, 2], Crash::PowerLoss);
    let member_stop = stop_nodes(&mut cell, &[8], Crash::PowerLoss);
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    cell.run_for(20 * SECOND)?;
    assert_eq!(cell.list_owners(GROUP), []);
    cell.end_fault(&loss);
    cell.run_for(20 * SECOND)?;
    assert_eq!(cell.list_owners(GROUP), []);
    cell.end_fault(&member_stop);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

/// Together they are a majority of the first nine members.
#[test]
fn removed_members_and_a_rolled_back_survivor_do_not_revive_the_old_map() -> TestResult {
    let (mut cell, loss) = lose_zone_and_node()?;
    cell.start_fault(&Fault::Isolate { nodes: list_nodes(&[0, 1, 2, 3, 4, OWNER.0]) });
    cell.run_for(SECOND / 10)?;
    cell.restart_nodes(&[NodeId(4)], Crash::Rollback);
    cell.end_fault(&loss);
    cell.run_for(20 * SECOND)?;
    for node in (0..5).map(NodeId) {
        let state = cell.get_replica_status(node, GroupId::MAP).map(|replica| replica.state);
        assert_eq!(state, Some(ReplicaState::Recovering), "node={node}");
    }
    Ok(())
}

#[test]
fn spare_replaces_a_dead_member_after_the_replace_delay() -> TestResult {
    let options =
        CellOptions { log_nodes_per_zone: 4, replace_delay_ticks: 1000, ..CellOptions::default() };
    let mut cell = Cell::new(1, options);
    write_page(&mut cell)?;
    stop_nodes(&mut cell, &[1], Crash::EmptyDisk);
    cell.run_for(9 * SECOND)?;
    assert_eq!(list_map_members(&cell), [0, 1, 2, 4, 5, 6, 8, 9, 10]);
    cell.run_for(4 * SECOND)?;
    assert_eq!(list_map_members(&cell), [0, 2, 3, 4, 5, 6, 8, 9, 10]);
    cell.verify_replicas()
}

#[test]
fn owner_of_the_map_changes_one_member_per_generation() -> TestResult {
    let mut cell = start_cell()?;
    // Both requests reach the owner before the first has committed.
    let stalls =
        LOG_NODES.map(|node| start_fault(&mut cell, Fault::StallDisk { node: NodeId(node) }));
    let mut members = cell.get_placement(GroupId::MAP).members.clone();
    for generation in 0..2 {
        members.pop();
        cell.submit_map_change(MapChange::SetMapMembers { generation, members: members.clone() });
        cell.run_for(SECOND / 10)?;
    }
    // The owner of the next generation would rightly accept a repetition of the second.
    cell.abandon_map_changes();
    stalls.iter().for_each(|stall| cell.end_fault(stall));
    let mut min_member_count = usize::MAX;
    for _ in 0..SECOND {
        cell.run_step()?;
        min_member_count = min_member_count.min(list_map_members(&cell).len());
    }
    assert_eq!(min_member_count, 8);
    Ok(())
}

/// Node 2 is one of the five that have the record. Four peers would be half of the members.
#[test]
fn replica_of_the_map_recovers_from_a_majority_of_an_even_number_of_members() {
    let mut group = Group::with_id(GroupId::MAP, 9, 9);
    let lsn = append_to(&mut group, 0, &[2, 5, 6, 7, 8]);
    group.toggle_member(8);
    (0..8).for_each(|node| group.learn_placement(node));
    group.restart_node(2, DiskContent::Empty);
    group.learn_placement(2);
    assert!(!recover_from(&mut group, 2, &[0, 1, 3, 4]));
    assert!(recover_from(&mut group, 2, &[0, 1, 3, 4, 5]));
    let writer = take_over(&mut group, &[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]);
    assert_serves_through(&group, writer, lsn);
}

#[test]
fn replica_of_the_map_neither_recovers_nor_votes_with_a_stale_placement() {
    let mut group = Group::with_id(GroupId::MAP, 9, 9);
    group.toggle_member(8);
    (0..4).for_each(|node| group.learn_placement(node));
    let writer = take_over(&mut group, &LOG_NODES, &LOG_NODES);
    assert!(!group.writers[writer].is_serving());
    group.restart_node(7, DiskContent::Empty);
    assert!(!recover_from(&mut group, 7, &LOG_NODES));
}

/// A node that has lost its disk may believe that it was never a member.
#[test]
fn new_member_of_the_map_recovers_before_it_votes() {
    let mut group = Group::with_id(GroupId::MAP, 8, 9);
    group.toggle_member(8);
    LOG_NODES.into_iter().for_each(|node| group.learn_placement(node));
    assert!(!recover_from(&mut group, 8, &[0, 1, 2, 3]));
    assert!(recover_from(&mut group, 8, &[0, 1, 2, 3, 4]));
}

/// Node 3 is gone for the log nodes. The compute nodes either still reach it, or are down.
#[test]
fn survivor_restarts_although_no_compute_node_has_demanded_a_repair() -> TestResult {
    for are_compute_nodes_down in [false, true] {
        let mut cell = start_cell()?;
        cut_links(&mut cell, &[3], &LOG_NODES);
        cut_links(&mut cell, &LOG_NODES, &[3]);
        stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
        let compute_nodes: &[u32] = if are_compute_nodes_down { &[10, 11] } else { &[] };
        let stop = stop_nodes(&mut cell, compute_nodes, Crash::PowerLoss);
        cell.run_for(5 * SECOND)?;
        cell.restart_nodes(&[NodeId(6)], Crash::PowerLoss);
        cell.end_fault(&stop);
        assert_eq!(write_page(&mut cell)?, 2);
    }
    Ok(())
}

#[test]
fn survivors_resume_if_their_processes_restart_before_the_repair() -> TestResult {
    for restarted_nodes in [&[6][..], &[4], &[4, 7], &SURVIVORS] {
        let mut cell = start_cell()?;
        stop_nodes(&mut cell, &[0, 1, 2, 3, OWNER.0], Crash::PowerLoss);
        for _ in 0..2 {
            cell.run_for(SECOND / 4)?;
            cell.restart_nodes(&list_nodes(restarted_nodes), Crash::Kill);
        }
        assert_eq!(write_page(&mut cell)?, 2);
        cell.verify_map()?;
    }
    Ok(())
}

/// Some of the kills fall between the first flush of a process and its first proof.
#[test]
fn survivor_resumes_after_kills_during_its_start() -> TestResult {
    let mut cell =
        start_cell_with_options(CellOptions { job_probability: 0.5, ..CellOptions::default() })?;
    stop_nodes(&mut cell, &[0, 1, 2, 3, OWNER.0], Crash::PowerLoss);
    for step_count in (1..=5).cycle().take(30) {
        cell.restart_nodes(&[NodeId(6)], Crash::Kill);
        cell.run_for(step_count)?;
    }
    assert_eq!(write_page(&mut cell)?, 2);
    cell.verify_map()
}

/// Node 6 is the only survivor that has the last change of the map, until its disk is replaced.
#[test]
fn survivor_does_not_resume_from_a_copy_of_its_disk() -> TestResult {
    let mut cell = start_cell()?;
    cell.start_fault(&Fault::TakeBackup { node: NodeId(6) });
    let isolation = start_fault(&mut cell, Fault::Isolate { nodes: list_nodes(&[4, 5, 7, 8]) });
    cell.submit_map_change(MapChange::NameHistory(1));
    cell.wait_until("the change has committed", |cell| cell.get_map().history_id.is_some())?;
    stop_nodes(&mut cell, &[0, 1, 2, 3, 9, 10, 11], Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(6)], Crash::Rollback);
    cell.end_fault(&isolation);
    for _ in 0..2 {
        cell.run_for(10 * SECOND)?;
        let state = cell.get_replica_status(NodeId(6), GroupId::MAP).map(|replica| replica.state);
        assert_eq!(state, Some(ReplicaState::Recovering));
        cell.restart_nodes(&[NodeId(6)], Crash::Kill);
    }
    Ok(())
}

/// Node 6 lags behind, which a replica that resumes may do.
#[test]
fn survivor_resumes_from_a_copy_that_has_its_last_flush() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &[9, 10, 11], Crash::PowerLoss);
    cell.start_fault(&Fault::TakeBackup { node: NodeId(6) });
    let stop = stop_nodes(&mut cell, &[6], Crash::Rollback);
    cell.submit_map_change(MapChange::NameHistory(1));
    cell.wait_until("the change has committed", |cell| cell.get_map().history_id.is_some())?;
    cell.run_for(SECOND / 2)?;
    stop_nodes(&mut cell, &[0, 1, 2, 3], Crash::PowerLoss);
    cell.end_fault(&stop);
    cell.verify_map()
}

/// A known limit: after a reboot, nothing proves that the disk is current.
#[test]
#[should_panic(expected = "Timeout")]
fn rebooted_survivor_recovers_before_the_repair() {
    let mut cell = start_cell().unwrap();
    stop_nodes(&mut cell, &[0, 1, 2, 3, OWNER.0], Crash::PowerLoss);
    cell.run_for(SECOND / 4).unwrap();
    cell.restart_nodes(&[NodeId(6)], Crash::PowerLoss);
    write_page(&mut cell).unwrap();
}

/// A known limit: the absent zone and any one of the four may have committed together.
#[test]
#[should_panic(expected = "Timeout")]
fn four_of_seven_members_start_without_another_zone() {
    let (mut cell, first_loss) = lose_zone_and_node().expect("the first loss is survived");
    assert_eq!(list_map_members(&cell).len(), 7);
    stop_nodes(&mut cell, &[6, 7, 8], Crash::PowerLoss);
    cell.restart_nodes(&list_nodes(&[4, 5]), Crash::PowerLoss);
    cell.end_fault(&first_loss);
    write_page(&mut cell).unwrap();
}

/// Returns a cell whose lost nodes have returned, and whose map still has seven members, which all vote.
fn end_loss_of_zone_and_node() -> Result<Cell, Violation> {
    let (mut cell, loss) = lose_zone_and_node()?;
    cell.end_fault(&loss);
    cell.wait_until("the members that have returned vote", |cell| {
        [0, 1].into_iter().all(|node| get_map_state(cell, node) == Some(ReplicaState::Voting))
    })?;
    assert_eq!(list_map_members(&cell), [0, 1, 4, 5, 6, 7, 8]);
    Ok(cell)
}

fn get_map_state(cell: &Cell, node: u32) -> Option<ReplicaState> {
    cell.get_replica_status(NodeId(node), GroupId::MAP).map(|replica| replica.state)
}

#[test]
fn known_issue_reboot_waits_for_lost_zone_until_map_has_regained_its_members() -> TestResult {
    let mut cell = end_loss_of_zone_and_node()?;
    let loss = stop_nodes(&mut cell, &[6, 7, 8], Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(4)], Crash::PowerLoss);
    cell.run_for(20 * SECOND)?;
    let state = get_map_state(&cell, 4);
    assert_eq!(state, Some(ReplicaState::Recovering), "the README's known issue is fixed");
    cell.end_fault(&loss);
    assert_eq!(write_page(&mut cell)?, 3);
    Ok(())
}

/// The running nodes see the same as in that known issue, but only the lost zone has the last change.
#[test]
fn rebooted_member_does_not_complete_a_bare_majority_with_an_old_disk() -> TestResult {
    let mut cell = end_loss_of_zone_and_node()?;
    let nodes = list_nodes(&[0, 1, 2, 3, 5, 9, 10, 11]);
    let isolation = start_fault(&mut cell, Fault::Isolate { nodes });
    cell.run_for(SECOND / 20)?;
    cell.start_fault(&Fault::TakeBackup { node: NodeId(4) });
    cell.submit_map_change(MapChange::NameHistory(1));
    cell.wait_until("the change has committed", |cell| cell.get_map().history_id.is_some())?;
    let loss = stop_nodes(&mut cell, &[6, 7, 8], Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(4)], Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(4)], Crash::Rollback);
    cell.end_fault(&isolation);
    cell.run_for(20 * SECOND)?;
    assert_eq!(get_map_state(&cell, 4), Some(ReplicaState::Recovering));
    cell.end_fault(&loss);
    cell.verify_map()?;
    assert_eq!(cell.get_map().history_id, Some(1));
    Ok(())
}

#[test]
fn drained_substitute_returns_its_membership_to_the_founder() -> TestResult {
    let options =
        CellOptions { log_nodes_per_zone: 4, replace_delay_ticks: 100, ..CellOptions::default() };
    let mut cell = Cell::new(1, options);
    write_page(&mut cell)?;
    let founders = list_map_members(&cell);
    let stop = stop_nodes(&mut cell, &[4], Crash::PowerLoss);
    cell.wait_until("node 7 is a member", |cell| list_map_members(cell).contains(&7))?;
    cell.end_fault(&stop);
    cell.submit_map_change(MapChange::SetDrained { nodes: list_nodes(&[7]), is_drained: true });
    cell.wait_until("the founders are the members", |cell| list_map_members(cell) == founders)?;
    cell.verify_map()
}
