//! A page replica that returns with records that a rollback has removed from all other members.

use celldb_protocol::encoding::encode;
use celldb_protocol::log::{LogBody, ReplicaState};
use celldb_protocol::map_service::MapChange;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{Lsn, NodeId};
use celldb_replication::Message;
use celldb_simulator::{Cell, Crash, Envelope, Fault, SECOND, Violation};

use crate::harness::*;

const FORKED_NODE: u32 = 6;
const OTHER_LOG_NODES: [u32; 8] = [0, 1, 2, 3, 4, 5, 7, 8];

/// Returns a cell that serves without [`FORKED_NODE`], and the stop of that node. Only it has the marker
/// of one epoch, so no client has lost a write.
fn start_forked_cell() -> Result<(Cell, Fault), Violation> {
    let mut cell = start_cell()?;
    cell.run_for(3 * SECOND)?;
    let witness_stop = stop_nodes(&mut cell, &[10, 11], Crash::PowerLoss);
    for node in list_nodes(&OTHER_LOG_NODES) {
        cell.start_fault(&Fault::TakeBackup { node });
    }
    cell.restart_nodes(&[OWNER], Crash::Kill);
    cell.run_for(3 * SECOND)?;
    read_write_count(&mut cell)?;
    cell.run_for(SECOND)?;

    let fork_stop = stop_nodes(&mut cell, &[FORKED_NODE], Crash::PowerLoss);
    let stops = [
        stop_nodes(&mut cell, &OTHER_LOG_NODES, Crash::PowerLoss),
        stop_nodes(&mut cell, &OTHER_LOG_NODES, Crash::Rollback),
        stop_nodes(&mut cell, &[OWNER.0], Crash::EmptyDisk),
        witness_stop,
    ];
    cell.run_for(SECOND / 10)?;
    cell.permit_fork();
    stops.iter().for_each(|stop| cell.end_fault(stop));
    assert_eq!(write_page(&mut cell)?, 2);
    Ok((cell, fork_stop))
}

/// Asks `node` for its list of databases, with which a copy of the pages begins.
fn count_listing_replies(cell: &mut Cell, node: u32) -> Result<usize, Violation> {
    let (sender, recipient) = (NodeId(1), NodeId(node));
    let (variant_index, min_lsn) = (0u8, Lsn::ZERO);
    let request = TransferMessage::PageService(encode(&(GROUP, variant_index, min_lsn)).into());
    let is_reply = move |envelope: &Envelope| {
        (envelope.sender, envelope.recipient) == (recipient, sender)
            && matches!(envelope.message, Message::Transfer(TransferMessage::PageService(_)))
    };
    let is_recovering = get_state(cell, node) == Some(ReplicaState::Recovering);
    cell.hold_messages(move |envelope| {
        is_reply(envelope) || (is_recovering && is_recovery_reply(envelope))
    });
    cell.deliver_messages([Envelope { sender, recipient, message: Message::Transfer(request) }]);
    cell.run_for(SECOND)?;
    Ok(cell.take_held_messages().iter().filter(|envelope| is_reply(envelope)).count())
}

fn is_recovery_reply(envelope: &Envelope) -> bool {
    envelope.recipient == NodeId(FORKED_NODE)
        && matches!(get_body(envelope), Some(LogBody::RecoverReply(_)))
}

#[test]
fn forked_replica_sends_no_pages_before_or_after_it_finds_its_fork() -> TestResult {
    let (mut cell, fork_stop) = start_forked_cell()?;
    cell.hold_messages(is_recovery_reply);
    cell.end_fault(&fork_stop);
    cell.run_for(2 * SECOND)?;
    let mut reply_counts = vec![count_listing_replies(&mut cell, FORKED_NODE)?];
    cell.run_for(2 * SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Incomplete));
    reply_counts.push(count_listing_replies(&mut cell, FORKED_NODE)?);
    reply_counts.push(count_listing_replies(&mut cell, 0)?);
    assert_eq!(reply_counts, [0, 0, 1]);
    Ok(())
}

/// An absent page replica keeps its group from truncating, so it is replaced, and enlisted again.
#[test]
fn replica_finds_fork_that_precedes_truncation_point_by_several_epochs() -> TestResult {
    let (mut cell, fork_stop) = start_forked_cell()?;
    let target = cell.get_placement(GROUP).members.clone();
    change_members(&mut cell, [0, 1, 3, 4, 8, 7])?;
    for node in list_nodes(&[10, 11, 9]) {
        cell.start_fault(&Fault::ForceTakeover { node, group: GROUP });
        cell.run_for(SECOND)?;
        write_page(&mut cell)?;
    }
    let lsn = cell.get_replica_status(NodeId(0), GROUP).expect("node 0 runs").commit_lsn;
    cell.wait_until("the log is truncated", |cell| get_truncate_lsn(cell, 0) >= lsn)?;
    let generation = cell.get_placement(GROUP).generation;
    cell.submit_map_change(MapChange::BeginRepair { group: GROUP, generation, target });
    cell.run_for(SECOND / 10)?;
    cell.end_fault(&fork_stop);
    cell.run_for(2 * SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Incomplete));
    Ok(())
}

#[test]
fn former_member_with_a_fork_sends_no_pages_while_the_members_have_them() -> TestResult {
    let (mut cell, fork_stop) = start_forked_cell()?;
    // Without a further checkpoint in zone 2, the former member keeps its pages.
    cell.slow_down_pages(NodeId(8), 1000 * SECOND);
    change_members(&mut cell, [0, 1, 3, 4, 8, 7])?;
    cell.end_fault(&fork_stop);
    cell.run_for(3 * SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Retired));
    assert_eq!(count_listing_replies(&mut cell, FORKED_NODE)?, 0);
    Ok(())
}

/// Replaces [`FORKED_NODE`] by a node that writes no checkpoint, and stops all page replicas but one.
fn leave_one_current_copy(cell: &mut Cell) -> TestResult {
    cell.slow_down_pages(NodeId(8), 1000 * SECOND);
    change_members(cell, [0, 1, 3, 4, 8, 7])?;
    stop_nodes(cell, &[3, 8], Crash::PowerLoss);
    cell.run_for(3 * SECOND)
}

#[test]
fn former_member_with_a_fork_sends_no_pages_while_the_members_lack_copies() -> TestResult {
    for finds_fork_as_member in [false, true] {
        let (mut cell, fork_stop) = start_forked_cell()?;
        if finds_fork_as_member {
            cell.end_fault(&fork_stop);
            cell.run_for(3 * SECOND)?;
            assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Incomplete));
        }
        leave_one_current_copy(&mut cell)?;
        if !finds_fork_as_member {
            cell.hold_messages(is_recovery_reply);
            cell.end_fault(&fork_stop);
            cell.run_for(3 * SECOND)?;
        }
        assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Retired));
        // The first request precedes the members' replies.
        for _ in 0..2 {
            assert_eq!(count_listing_replies(&mut cell, FORKED_NODE)?, 0, "{finds_fork_as_member}");
        }
        assert!(cell.get_map().rollback.is_some());
    }
    Ok(())
}

#[test]
fn former_member_without_a_fork_sends_pages_while_the_members_lack_copies() -> TestResult {
    let mut cell = start_cell()?;
    let stop = stop_nodes(&mut cell, &[FORKED_NODE], Crash::PowerLoss);
    leave_one_current_copy(&mut cell)?;
    cell.end_fault(&stop);
    cell.run_for(3 * SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Retired));
    assert_eq!(count_listing_replies(&mut cell, FORKED_NODE)?, 1);
    assert_eq!(cell.get_map().rollback, None);
    Ok(())
}

#[test]
fn former_member_keeps_its_fork_until_an_operator_accepts_the_rollback() -> TestResult {
    let (mut cell, fork_stop) = start_forked_cell()?;
    change_members(&mut cell, [0, 1, 3, 4, 8, 7])?;
    write_page(&mut cell)?;
    let lsn = cell.get_replica_status(NodeId(0), GROUP).expect("node 0 runs").commit_lsn;
    cell.wait_until("the log is truncated", |cell| get_truncate_lsn(cell, 0) >= lsn)?;
    cell.end_fault(&fork_stop);
    cell.run_for(3 * SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Retired));
    assert!(cell.get_map().rollback.is_some());

    // The cell has stopped, so `accept-state` begins a new incarnation first.
    assert!(cell.get_map().refuses_clients());
    cell.accept_disks();
    cell.run_for(SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), Some(ReplicaState::Retired));
    cell.submit_map_change(MapChange::AcceptState { duplicate_names: Default::default() });
    cell.wait_until("the fork is removed", |cell| get_state(cell, FORKED_NODE).is_none())?;
    assert_eq!(cell.get_map().rollback, None);
    Ok(())
}

#[test]
fn known_issue_former_member_misses_its_fork_after_64_changes_of_owner() -> TestResult {
    let (mut cell, fork_stop) = start_forked_cell()?;
    for _ in 0..65 {
        cell.restart_nodes(&cell.list_owners(GROUP), Crash::Kill);
        read_write_count(&mut cell)?;
    }
    // The members keep the earlier epochs until they truncate their logs.
    change_members(&mut cell, [0, 1, 3, 4, 8, 7])?;
    write_page(&mut cell)?;
    let lsn = cell.get_replica_status(NodeId(0), GROUP).expect("node 0 runs").commit_lsn;
    cell.wait_until("the log is truncated", |cell| get_truncate_lsn(cell, 0) >= lsn)?;
    cell.end_fault(&fork_stop);
    cell.run_for(3 * SECOND)?;
    assert_eq!(get_state(&cell, FORKED_NODE), None, "the README's known issue is fixed");
    assert_eq!(cell.get_map().rollback, None);
    Ok(())
}
