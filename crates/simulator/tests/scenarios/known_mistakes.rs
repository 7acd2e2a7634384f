//! Mistakes that other replicated logs have made in fencing and recovery.

use celldb_protocol::log::{LogBody, ReplicaState};
use celldb_protocol::{Lsn, NodeId};
use celldb_simulator::model::{DiskContent, Group};
use celldb_simulator::{Access, Cell, CellOptions, Crash, Fault, Outcome, SECOND};
use celldb_storage::{Disk, DiskFailure};

use crate::harness::*;

/// The mistake: counting a replica's "absent" although the replica was not fenced.
#[test]
fn old_writer_cannot_complete_quorum_after_takeover_has_read_log() {
    let mut group = start_group();
    let lsn = append_to(&mut group, 0, &[0]);
    let writer = take_over(&mut group, &[1, 2, 3, 4], &[]);
    group.exchange_with_writer(0, &[0, 1, 2, 3, 4, 5]);
    assert_eq!(group.writers[0].get_commit_lsn(), lsn.previous());
    group.exchange_with_writer(writer, &[0, 1, 2, 5]);
    assert_serves_through(&group, writer, lsn.previous());
}

/// The mistake: starting a recovery from members that know no commit point.
#[test]
fn takeover_just_after_membership_change_keeps_committed_records() {
    let mut group = start_group();
    let lsn = append_to(&mut group, 0, &[0, 1, 2, 5]);
    begin_repair(&mut group, &[0, 1, 3, 4, 6, 7]);
    take_over(&mut group, &[3, 4, 5], &[3, 4, 6, 7]);
    group.finish_repair();
    let writer = take_over(&mut group, &[3, 4, 6, 7], &[3, 4, 6, 7]);
    assert_serves_through(&group, writer, lsn);
}

/// The mistake: a wiped node with its old identity denies records.
#[test]
fn wiped_replica_has_no_vote_until_it_has_recovered() {
    let mut group = start_group();
    let lsn = append_to(&mut group, 0, &[0, 1, 2, 3]);
    group.restart_node(3, DiskContent::Empty);
    let survivors = [2, 3, 4, 5];
    let writer = take_over(&mut group, &survivors, &survivors);
    assert_eq!(group.writers[writer].get_marker_lsn(), Lsn::ZERO);
    assert!(!recover_from(&mut group, 3, &[4, 5]));
    assert!(recover_from(&mut group, 3, &[2, 4, 5]));
    assert_eq!(group.nodes[3].replica.get_last_lsn(), lsn);
    (0..2).for_each(|_| group.exchange_with_writer(writer, &survivors));
    assert_serves_through(&group, writer, lsn);
}

/// The mistake: restoring one node from a backup moves consensus state back in time.
#[test]
fn restored_disks_do_not_revive_old_owner() -> TestResult {
    let mut cell = start_cell()?;
    MEMBERS
        .into_iter()
        .for_each(|node| cell.start_fault(&Fault::TakeBackup { node: NodeId(node) }));
    let pause = start_fault(&mut cell, Fault::Pause { nodes: vec![OWNER] });
    cut_links(&mut cell, &[10, 11], &[0, 1]);
    cut_links(&mut cell, &LOG_NODES[2..], &[OWNER.0]);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    assert_eq!(write_page(&mut cell)?, 2);
    cell.restart_nodes(&list_nodes(&[3, 4]), Crash::Rollback);
    cell.wait_for_recovery(&list_nodes(&[3, 4]))?;

    cell.hold_messages(|envelope| get_body(envelope).is_some() && envelope.recipient == OWNER);
    cell.end_fault(&pause);
    let ticket = cell.submit_request(OWNER, DATABASE, Access::Write(0));
    cell.run_for(SECOND / 10)?;
    let mut replies = cell.take_held_messages();
    replies.retain(|reply| !matches!(get_body(reply), Some(LogBody::Refusal { .. })));
    assert!(replies.iter().all(|reply| reply.sender.0 < 2));
    cell.deliver_messages(replies);
    cell.run_for(SECOND / 10)?;
    assert_eq!((cell.get_outcome(ticket), read_write_count(&mut cell)?), (None, 2));
    Ok(())
}

/// The mistake: restoring the log but not the promise.
#[test]
fn recovery_restores_promise_that_has_no_records_yet() {
    let mut group = start_group();
    take_over(&mut group, &[2, 3, 4, 5], &[]);
    replace_disk(&mut group, 2, DiskContent::RolledBack, &[0, 1, 4]);
    replace_disk(&mut group, 3, DiskContent::RolledBack, &[0, 1, 2]);
    let lsn = append_to(&mut group, 0, &[0, 1, 2, 3]);
    assert_eq!(group.writers[0].get_commit_lsn(), lsn.previous());
}

/// The mistake: choosing the log to copy by its promise instead of its last record.
#[test]
fn repair_ranks_logs_by_last_record() {
    let mut group = start_group();
    (0..3).for_each(|_| _ = append_to(&mut group, 0, &[5]));
    let writer = take_over(&mut group, &[0, 1, 2, 3], &[0, 1, 2, 3]);
    let lsn = append_to(&mut group, writer, &[0, 1, 2, 3]);
    // Node 5 has the longest log, and nodes 4 and 5 get the highest promise.
    take_over(&mut group, &[4, 5], &[]);
    begin_repair(&mut group, &[0, 3, 4, 5, 6, 7]);
    take_over(&mut group, &[3, 4, 5], &[4, 5, 6, 7]);
    group.finish_repair();
    let writer = take_over(&mut group, &[4, 5, 6, 7], &[4, 5, 6, 7]);
    assert_serves_through(&group, writer, lsn);
}

/// The mistake: flushing buffered records after a vote that did not include them.
#[test]
fn promise_waits_for_earlier_append_and_includes_it() -> TestResult {
    let mut cell = start_cell()?;
    let stalls =
        MEMBERS.map(|node| start_fault(&mut cell, Fault::StallDisk { node: NodeId(node) }));
    let is_promise = |envelope: &_| matches!(get_body(envelope), Some(LogBody::Promise { .. }));
    cell.hold_messages(is_promise);
    let ticket = cell.submit_request(OWNER, DATABASE, Access::LargeWrite(1));
    cell.run_for(SECOND / 20)?;
    cell.start_fault(&Fault::ForceTakeover { node: SUCCESSOR, group: GROUP });
    cell.run_for(SECOND / 20)?;
    assert_eq!(
        (cell.take_held_messages().len(), cell.get_outcome(ticket)),
        (0, Some(Outcome::Fenced))
    );

    cell.hold_messages(is_promise);
    stalls.iter().for_each(|stall| cell.end_fault(stall));
    cell.run_for(SECOND / 20)?;
    let promises = cell.take_held_messages();
    let has_commit = |envelope| matches!(get_body(envelope), Some(LogBody::Promise { log, .. }) if log.tail.len() == 2);
    assert!(promises.len() >= 6 && promises.iter().all(has_commit));
    Ok(())
}

/// The mistake: overwriting a divergent tail before cutting it, which splices two logs.
#[test]
fn three_owners_that_stop_during_takeover_leave_one_log() {
    let mut group = start_group();
    (0..3).for_each(|_| _ = append_to(&mut group, 0, &[0]));
    take_over(&mut group, &[2, 3, 4, 5], &[5]);
    take_over(&mut group, &[1, 2, 3, 4], &[0]);
    assert_eq!(group.nodes[0].replica.get_last_lsn(), Lsn(2));
    take_over(&mut group, &[2, 3, 4, 5], &[1]);
    let all_nodes = [0, 1, 2, 3, 4, 5];
    let writer = take_over(&mut group, &[0, 2, 3, 5], &all_nodes);
    let lsn = append_to(&mut group, writer, &all_nodes);
    assert_serves_through(&group, writer, Lsn(2));
    assert!(group.nodes[..6].iter().all(|node| node.replica.get_last_lsn() == lsn));
}

/// The mistake: a truncation that fails halfway, or is skipped after a restart.
#[test]
fn cut_records_never_return_after_disk_error_at_any_step() -> TestResult {
    for operation_count in 0..12 {
        let mut cell = start_cell()?;
        cut_links(&mut cell, &[OWNER.0], &LOG_NODES[1..]);
        (0..3).for_each(|_| _ = cell.submit_request(OWNER, DATABASE, Access::Write(0)));
        cell.run_for(SECOND / 10)?;
        stop_nodes(&mut cell, &[OWNER.0], Crash::PowerLoss);
        let cut = cut_links(&mut cell, &[SUCCESSOR.0], &[0]);
        wait_for_owner(&mut cell, SUCCESSOR)?;
        let failure = DiskFailure::Persistent;
        cell.start_fault(&Fault::FailDisk { node: NodeId(0), operation_count, failure });
        cell.end_fault(&cut);
        cell.run_for(SECOND / 2)?;
        assert_eq!(write_page(&mut cell)?, 2);
        cell.verify_replicas()?;
    }
    Ok(())
}

/// The mistake: trusting unsynced files after a restart of the process alone.
#[test]
fn write_seen_after_process_restart_survives_power_loss() -> TestResult {
    for step_count in 1..6 {
        let mut cell = start_cell()?;
        cell.submit_request(OWNER, DATABASE, Access::LargeWrite(1));
        cell.run_for(step_count)?;
        cell.restart_nodes(&cell.list_nodes(), Crash::Kill);
        let write_count = read_write_count(&mut cell)?;
        cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
        assert_eq!(read_write_count(&mut cell)?, write_count);
    }
    Ok(())
}

/// The mistake: creating a log implicitly, so that a late message brings a deleted one back.
#[test]
fn late_append_does_not_recreate_removed_replica() -> TestResult {
    let mut cell = start_cell()?;
    cell.hold_messages(|envelope| get_body(envelope).is_some() && envelope.recipient == NodeId(7));
    write_page(&mut cell)?;
    change_members(&mut cell, [0, 1, 3, 4, 6, 8])?;
    cell.wait_until("the replica is removed", |cell| get_state(cell, 7).is_none())?;
    let late_messages = cell.take_held_messages();
    cell.deliver_messages(late_messages);
    cell.run_for(SECOND)?;
    assert_eq!(get_state(&cell, 7), None);
    Ok(())
}

/// The mistake: using the old set's size for the new set's quorum.
#[test]
fn repair_uses_each_set_own_quorum() {
    for (member_count, voter_count, target, follower_count) in
        [(4, 2, &[2, 3, 4, 5, 6, 7][..], 4), (6, 3, &[4, 5, 6, 7], 3)]
    {
        let mut group = Group::new(member_count, 8);
        let members = Vec::from_iter(0..member_count);
        let lsn = append_to(&mut group, 0, &members[voter_count - 1..]);
        group.begin_repair(target.iter().copied());
        target.iter().for_each(|node| group.learn_placement(*node));
        let writer = take_over(&mut group, &members[..voter_count - 1], &[]);
        assert_eq!(group.writers[writer].get_marker_lsn(), Lsn::ZERO);
        take_over(&mut group, &members[..voter_count], &target[..follower_count - 1]);
        assert!(!group.can_finish_repair());
        take_over(&mut group, &members[..voter_count], &target[..follower_count]);
        group.finish_repair();
        let writer = take_over(&mut group, target, target);
        assert_serves_through(&group, writer, lsn);
    }
}

/// The mistake: trimming the log while a copy still needs it.
#[test]
fn log_is_not_truncated_while_new_page_replica_lacks_pages() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(SECOND)?;
    cell.hold_messages(|envelope| {
        envelope.recipient == NodeId(8)
            && matches!(envelope.message, celldb_replication::Message::Transfer(_))
    });
    change_members(&mut cell, [0, 1, 3, 4, 8, 7])?;
    let truncate_lsn = get_truncate_lsn(&cell, 0);
    write_page(&mut cell)?;
    cell.run_for(3 * SECOND)?;
    assert_eq!(get_truncate_lsn(&cell, 0), truncate_lsn);
    assert_eq!(get_state(&cell, 6), Some(ReplicaState::Retired));
    cell.take_held_messages();
    cell.wait_until("the former member is removed", |cell| get_state(cell, 6).is_none())?;
    assert!(get_truncate_lsn(&cell, 0) > truncate_lsn);
    cell.verify_replicas()
}

/// The mistake: a disk limit that also blocks fencing.
#[test]
fn full_disks_refuse_writes_but_not_reads_or_takeovers() -> TestResult {
    let mut cell = Cell::new(1, CellOptions { log_limit_bytes: 1, ..CellOptions::default() });
    assert_eq!(read_write_count(&mut cell)?, 0);
    let ticket = cell.submit_request(OWNER, DATABASE, Access::Write(0));
    cell.run_for(SECOND)?;
    assert_eq!(cell.get_outcome(ticket), None);
    stop_nodes(&mut cell, &[OWNER.0], Crash::PowerLoss);
    assert_eq!(read_write_count(&mut cell)?, 0);
    Ok(())
}

/// The mistake: a limit on the log alone, while pages or other files fill the disk.
#[test]
fn full_file_system_refuses_writes_until_space_is_freed() -> TestResult {
    let mut cell = start_cell()?;
    let write_count = read_write_count(&mut cell)?;
    cell.set_space_low(true);
    cell.run_for(SECOND)?;
    assert_eq!(read_write_count(&mut cell)?, write_count);
    let ticket = cell.submit_request(OWNER, DATABASE, Access::Write(0));
    cell.run_for(SECOND)?;
    assert_eq!(cell.get_outcome(ticket), None);
    cell.set_space_low(false);
    assert_eq!(read_write_count(&mut cell)?, write_count + 1);
    cell.verify_replicas()
}

/// The mistake: a restarted leader resumes its epoch, so one position names two records.
#[test]
fn owner_that_restarts_before_its_timeout_takes_new_epoch() -> TestResult {
    let mut cell = start_cell()?;
    let old_epoch = cell.get_epoch(GROUP);
    let cut = cut_links(&mut cell, &[OWNER.0], &LOG_NODES[1..]);
    cell.submit_request(OWNER, DATABASE, Access::Write(0));
    cell.run_for(SECOND / 20)?;
    cell.restart_nodes(&[OWNER], Crash::PowerLoss);
    cell.end_fault(&cut);
    write_page(&mut cell)?;
    let epoch = cell.get_epoch(GROUP);
    assert!(epoch.node == OWNER && epoch > old_epoch && epoch.boot != old_epoch.boot);
    cell.verify_replicas()
}

/// The mistake: taking damage in the middle of a log for a torn tail.
#[test]
fn replica_with_damaged_log_says_that_it_does_not_know() -> TestResult {
    let mut cell = start_cell()?;
    (0..5).try_for_each(|_| write_page(&mut cell).map(drop))?;
    let disk = cell.get_log_disk(NodeId(3));
    disk.list_files().unwrap().iter().for_each(|name| disk.flip_bit(name, 4096 + 30, 0));
    cell.restart_nodes(&[NodeId(3)], Crash::PowerLoss);
    cell.run_for(1)?;
    assert_ne!(get_state(&cell, 3), Some(ReplicaState::Recovering));
    assert_eq!(cell.get_statistics()["damaged logs"], 1);
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    assert_eq!(read_write_count(&mut cell)?, 6);
    cell.verify_replicas()
}
