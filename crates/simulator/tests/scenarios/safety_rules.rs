//! One scenario for each safety rule that only a rare order of events depends on.

use celldb_protocol::log::{LogBody, ReplicaState};
use celldb_protocol::map::Member;
use celldb_protocol::map_service::{MapChange, MapMessage};
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{BootId, GroupId, Lsn, NodeId};
use celldb_replication::Message;
use celldb_simulator::model::{DiskContent, Group, Packet, get_writer_node};
use celldb_simulator::{Access, Cell, Crash, Envelope, Fault, SECOND};
use celldb_storage::Disk;

use crate::harness::*;

/// Delivers the sender's requests to `node`, and returns the reply instead of delivering it.
fn delay_reply(group: &mut Group, sender: NodeId, node: u32) -> Packet {
    for packet in group.list_packets(sender, &[node]) {
        group.deliver_packet(&packet, true);
    }
    (*group.list_packets(NodeId(node), &[sender.0])[0]).clone()
}

#[test]
fn acknowledgement_of_lost_disk_does_not_complete_quorum() {
    for is_reply_late in [false, true] {
        let mut group = start_group();
        let lsn = group.append_record(0);
        let reply = delay_reply(&mut group, get_writer_node(0), 0);
        if !is_reply_late {
            group.deliver_packet(&reply, false);
        }
        replace_disk(&mut group, 0, DiskContent::Empty, &[3, 4, 5]);
        group.exchange_with_writer(0, &[1, 2, 3]);
        group.deliver_packet(&reply, false);
        assert_eq!(group.writers[0].get_commit_lsn(), lsn.previous());
    }
}

#[test]
fn promise_of_lost_disk_does_not_complete_election() {
    let mut group = start_group();
    let writer = take_over(&mut group, &[0], &[]);
    replace_disk(&mut group, 0, DiskContent::Empty, &[3, 4, 5]);
    group.exchange_with_writer(writer, &[1, 2, 3]);
    assert_eq!(group.writers[writer].get_marker_lsn(), Lsn::ZERO);
}

#[test]
fn reply_of_lost_disk_does_not_complete_recovery() {
    let mut group = start_group();
    group.restart_node(0, DiskContent::Empty);
    group.exchange_packets(NodeId(0), &[1, 2, 3]);
    group.exchange_packets(NodeId(0), &[1]);
    // Node 1 forgets the new incarnation of node 0, which is then known to too few.
    replace_disk(&mut group, 1, DiskContent::Empty, &[3, 4, 5]);
    assert!(!recover_from(&mut group, 0, &[2, 3]));
}

#[test]
fn adopted_records_commit_only_with_marker() {
    let mut group = start_group();
    let lsn = group.append_record(0);
    (0..4).for_each(|node| _ = delay_reply(&mut group, get_writer_node(0), node));
    let writer = take_over(&mut group, &[0, 1, 2, 3], &[]);
    (0..6).for_each(|_| group.retry_requests(writer));
    // The replicas have timed out, so they get a probe without the marker.
    group.packets.clear();
    group.retry_requests(writer);
    group.exchange_with_writer(writer, &[0, 1, 2, 3]);
    assert_eq!(group.writers[writer].get_commit_lsn(), lsn.previous());
}

#[test]
fn replica_skips_only_committed_records() {
    let mut group = start_group();
    let lsn = append_to(&mut group, 0, &[0]);
    group.packets.clear();
    append_to(&mut group, 0, &[0, 1, 2, 3]);
    assert_eq!(group.writers[0].get_commit_lsn(), lsn.previous());
}

#[test]
fn second_repair_attempt_may_replace_tail_of_first() {
    let mut group = start_group();
    append_to(&mut group, 0, &[0]);
    begin_repair(&mut group, &[0, 1, 2, 3, 4, 6]);
    let first_attempt = take_over(&mut group, &[0, 1, 2], &[0, 1, 2, 6]);
    group.retry_requests(first_attempt);
    group.exchange_with_writer(first_attempt, &[0]);
    take_over(&mut group, &[3, 4, 5], &[1, 2, 3, 4]);
    group.finish_repair();
    let writer = take_over(&mut group, &[0, 1, 2, 3], &[0, 1, 2, 3]);
    assert_serves_through(&group, writer, Lsn(1));
}

#[test]
fn new_member_recovers_only_from_peers_that_have_closed_old_generation() {
    let mut group = start_group();
    let lsn = append_to(&mut group, 0, &[0, 1, 2]);
    begin_repair(&mut group, &[0, 1, 3, 4, 6, 7]);
    take_over(&mut group, &[0, 1, 2], &[0, 1, 6, 7]);
    group.restart_node(6, DiskContent::Empty);
    assert!(!recover_from(&mut group, 6, &[3, 4, 5]));
    group.exchange_with_writer(0, &[5]);
    assert_eq!(group.writers[0].get_commit_lsn(), lsn);
    (3..6).for_each(|node| group.learn_placement(node));
    assert!(recover_from(&mut group, 6, &[3, 4, 5]));
    assert_eq!(group.nodes[6].replica.get_last_lsn(), lsn);
}

#[test]
fn replica_that_lost_its_disk_refuses_closed_generation() {
    let mut group = start_group();
    begin_repair(&mut group, &[0, 1, 2, 3, 6, 7]);
    take_over(&mut group, &[0, 1, 2], &[]);
    group.learn_placement(3);
    let lsn = append_to(&mut group, 0, &[3]);
    assert_eq!(group.nodes[3].replica.get_last_lsn(), lsn.previous());
}

#[test]
fn restarted_node_does_not_vote_by_map_that_was_not_read_by_quorum() -> TestResult {
    let mut cell = start_cell()?;
    let is_quorum_read = |envelope: &Envelope| {
        matches!(envelope.message, Message::Map(MapMessage::RelayedVersion { .. }))
    };
    cell.hold_messages(is_quorum_read);
    cell.restart_nodes(&[NodeId(4)], Crash::PowerLoss);
    cell.run_for(2 * SECOND)?;
    assert_eq!(get_state(&cell, 4), Some(ReplicaState::Recovering));
    cell.take_held_messages();
    cell.wait_for_recovery(&[NodeId(4)])
}

/// Commits a record on nodes 0 to 3, and restarts every node.
fn start_cold(contents: [DiskContent; 6]) -> (Group, Lsn) {
    let mut group = start_group();
    let lsn = append_to(&mut group, 0, &[0, 1, 2, 3]);
    (0..).zip(contents).for_each(|(node, content)| group.restart_node(node, content));
    (group, lsn)
}

#[test]
fn cold_start_waits_for_all_members_and_tolerates_three_rollbacks() {
    use DiskContent::{Intact, RolledBack};
    let (mut group, lsn) = start_cold([RolledBack, RolledBack, RolledBack, Intact, Intact, Intact]);
    assert!(!recover_from(&mut group, 5, &[0, 1, 2, 4]));
    assert!(recover_from(&mut group, 5, &[0, 1, 2, 3, 4]));
    assert_eq!(group.nodes[5].replica.get_last_lsn(), lsn);
}

#[test]
fn cold_start_needs_four_members_after_grace_period() {
    use DiskContent::{Intact, RolledBack};
    let (mut group, lsn) = start_cold([RolledBack, Intact, Intact, Intact, Intact, Intact]);
    group.end_grace_period(5);
    assert!(!recover_from(&mut group, 5, &[0, 4]));
    assert!(recover_from(&mut group, 5, &[0, 1, 4]));
    assert_eq!(group.nodes[5].replica.get_last_lsn(), lsn);
}

#[test]
fn cold_start_does_not_count_empty_disks() {
    use DiskContent::{Empty, Intact};
    let (mut group, _) = start_cold([Empty, Empty, Intact, Intact, Intact, Intact]);
    group.end_grace_period(5);
    assert!(!recover_from(&mut group, 5, &[0, 1, 4]));
}

/// Commits a write that nodes 6 and 7 lack. Then lets `damage_disk` change nodes 3 and 4, and
/// starts the cell cold without the replicas 0 and 1. It must wait for those.
fn check_cold_start_waits(damage_disk: impl Fn(&mut Cell, NodeId)) -> TestResult {
    let mut cell = start_cell()?;
    [3, 4].into_iter().for_each(|node| cell.start_fault(&Fault::TakeBackup { node: NodeId(node) }));
    let cut = cut_links(&mut cell, &[OWNER.0], &[6, 7]);
    for _ in 0..5 {
        write_page(&mut cell)?;
        cell.run_for(SECOND / 10)?;
    }
    let stop = stop_nodes(&mut cell, &[0, 1], Crash::PowerLoss);
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    [3, 4].into_iter().for_each(|node| damage_disk(&mut cell, NodeId(node)));
    cell.end_fault(&cut);
    cell.run_for(20 * SECOND)?;
    assert_eq!(get_state(&cell, 6), Some(ReplicaState::Recovering));
    cell.end_fault(&stop);
    assert_eq!(read_write_count(&mut cell)?, 6);
    Ok(())
}

#[test]
fn cold_start_does_not_count_provably_old_disks() -> TestResult {
    check_cold_start_waits(|cell, node| cell.restart_nodes(&[node], Crash::Rollback))
}

#[test]
fn cold_start_does_not_take_empty_disk_for_one_that_never_had_group() -> TestResult {
    check_cold_start_waits(|cell, node| cell.restart_nodes(&[node], Crash::EmptyDisk))
}

/// Truncating the spare segment loses nothing, so only the report shows the damage.
#[test]
fn cold_start_does_not_count_damaged_disks() -> TestResult {
    check_cold_start_waits(|cell, node| {
        let disk = cell.get_log_disk(node);
        let name = disk.list_files().unwrap().into_iter().rfind(|name| name.ends_with(".segment"));
        disk.open_file(&name.unwrap()).unwrap().set_length(8192).unwrap();
    })
}

#[test]
fn cold_start_counts_member_that_was_enlisted_while_down() -> TestResult {
    let mut cell = start_cell()?;
    let stop = stop_nodes(&mut cell, &[8], Crash::PowerLoss);
    change_members(&mut cell, [0, 1, 3, 4, 6, 8])?;
    write_page(&mut cell)?;
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    cell.restart_nodes(&list_nodes(&[0, 1, 3]), Crash::EmptyDisk);
    cell.end_fault(&stop);
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

#[test]
fn former_member_supplies_record_that_it_does_not_know_to_be_committed() -> TestResult {
    let mut cell = start_cell()?;
    // The record reaches 0, 1, 3 and 7. The others only learn that it has committed.
    cell.hold_messages(|envelope| match (get_body(envelope), envelope.recipient.0) {
        (Some(LogBody::Append(append)), 4 | 6) => {
            !append.records.is_empty() && envelope.sender == OWNER
        }
        (Some(LogBody::Append(append)), 7) => {
            append.records.is_empty() || append.epoch.generation > 0
        }
        _ => matches!(envelope.message, Message::Transfer(TransferMessage::Records { .. })),
    });
    write_page(&mut cell)?;
    cell.run_for(SECOND / 4)?;
    change_members(&mut cell, [0, 1, 3, 4, 6, 8])?;
    stop_nodes(&mut cell, &[0, 1, 2, 3, OWNER.0], Crash::PowerLoss);
    cell.take_held_messages();
    assert_eq!(read_write_count(&mut cell)?, 2);
    Ok(())
}

#[test]
fn replica_does_not_supply_divergent_tail() -> TestResult {
    let mut cell = start_cell()?;
    cut_links(&mut cell, &[OWNER.0], &LOG_NODES[1..]);
    (0..3).for_each(|_| _ = cell.submit_request(OWNER, DATABASE, Access::Write(0)));
    cut_links(&mut cell, &[SUCCESSOR.0], &[0]);
    let cut = cut_links(&mut cell, &[SUCCESSOR.0], &[3]);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    assert_eq!(write_page(&mut cell)?, 2);
    cell.end_fault(&cut);
    cell.run_for(2 * SECOND)?;
    assert_eq!(
        cell.get_replica_status(NodeId(3), GROUP).map(|status| status.missing_record_count),
        Some(0)
    );
    Ok(())
}

#[test]
fn new_map_owner_publishes_change_that_its_predecessor_committed() -> TestResult {
    let mut cell = start_cell()?;
    let (map_owner, version) = (cell.get_epoch(GroupId::MAP).node, cell.get_map().version);
    cell.hold_messages(move |envelope| {
        envelope.recipient == map_owner && matches!(envelope.message, Message::Log(_))
    });
    let mut target = cell.get_placement(GROUP).members.clone();
    target[5] = Member { node: NodeId(8), ..target[5] };
    cell.submit_map_change(MapChange::BeginRepair { group: GROUP, generation: 0, target });
    cell.run_for(SECOND / 20)?;
    assert_eq!(cell.get_map().version, version);
    stop_nodes(&mut cell, &[map_owner.0], Crash::PowerLoss);
    cell.take_held_messages();
    // A repeated request would publish the map too.
    cell.hold_messages(|envelope| {
        matches!(envelope.message, Message::Map(MapMessage::Change { .. }))
    });
    cell.wait_until("the repair has finished", |cell| cell.get_placement(GROUP).generation == 2)
}

#[test]
fn replica_refuses_fetch_of_fenced_epoch() -> TestResult {
    let mut cell = start_cell()?;
    let epoch = cell.get_epoch(GROUP);
    let commit_lsn = cell.get_replica_status(NodeId(0), GROUP).unwrap().commit_lsn;
    let send_fetch = |cell: &mut Cell, sequence, min_lsn| {
        let id = FetchId { boot: BootId(0), sequence };
        let fetch =
            Fetch { id, group: GROUP, epoch, database: DATABASE, page_numbers: vec![0], min_lsn };
        let message = Message::Transfer(TransferMessage::Fetch(fetch));
        cell.deliver_messages([Envelope { sender: OWNER, recipient: NodeId(0), message }]);
    };
    cell.hold_messages(|envelope| {
        envelope.recipient == OWNER && matches!(envelope.message, Message::Transfer(_))
    });
    // The first fetch waits through the takeover, and the second arrives after it.
    send_fetch(&mut cell, 1, commit_lsn.next());
    cell.start_fault(&Fault::ForceTakeover { node: SUCCESSOR, group: GROUP });
    wait_for_owner(&mut cell, SUCCESSOR)?;
    send_fetch(&mut cell, 2, commit_lsn);
    cell.run_for(SECOND / 2)?;
    let replies = cell.take_held_messages();
    let is_refusal = |envelope: &Envelope| {
        matches!(
            envelope.message,
            Message::Transfer(TransferMessage::FetchReply { pages: None, .. })
        )
    };
    assert!(replies.len() == 2 && replies.iter().all(is_refusal));
    Ok(())
}

#[test]
fn owner_discards_damaged_page_and_page_of_later_owner() -> TestResult {
    for is_damaged in [true, false] {
        let mut cell = start_cell()?;
        let is_reply = |envelope: &Envelope| {
            matches!(envelope.message, Message::Transfer(TransferMessage::FetchReply { .. }))
        };
        cell.hold_messages(is_reply);
        cell.submit_request(OWNER, DATABASE, Access::Scan);
        cell.run_for(SECOND / 20)?;
        let mut reply = cell.take_held_messages().remove(0);
        let Message::Transfer(TransferMessage::FetchReply { pages: Some(fetched), .. }) =
            &mut reply.message
        else {
            panic!("expected pages in {reply:?}");
        };
        let mut page = *fetched.pages[0].as_ref().unwrap().first_chunk().unwrap();
        if is_damaged {
            page[100] ^= 1;
        } else {
            celldb_protocol::page::stamp_page(&mut page, DATABASE, 0, Lsn(1000));
        }
        fetched.pages[0] = Some(page.to_vec().into());
        cell.deliver_messages([reply]);
        assert_eq!(read_write_count(&mut cell)?, 1);
    }
    Ok(())
}

#[test]
fn barrier_of_replaced_owner_is_not_confirmed() {
    let mut group = start_group();
    take_over(&mut group, &[2, 3, 4, 5], &[2, 3, 4, 5]);
    let round = group.start_read(0);
    group.exchange_with_writer(0, &[0, 1, 2, 3, 4, 5]);
    assert!(!group.writers[0].has_confirmed(Lsn::ZERO, round));
}

#[test]
fn former_member_keeps_its_pages_current() -> TestResult {
    let mut cell = start_cell()?;
    cell.hold_messages(|envelope| {
        envelope.recipient.0 >= 6
            && envelope.recipient < OWNER
            && matches!(envelope.message, Message::Transfer(_))
    });
    let cut = cut_links(&mut cell, &[OWNER.0], &[6]);
    write_page(&mut cell)?;
    cell.end_fault(&cut);
    cell.run_for(SECOND / 2)?;
    change_members(&mut cell, [0, 1, 3, 4, 8, 7])?;
    cell.run_for(SECOND / 2)?;
    let get_status = |cell: &Cell| cell.get_replica_status(NodeId(6), GROUP).unwrap();
    assert_eq!(get_status(&cell).state, ReplicaState::Retired);
    assert_eq!(get_status(&cell).missing_record_count, 1);
    // The new member still gets no pages, so the former one must keep its own.
    cell.take_held_messages();
    cell.hold_messages(|envelope| {
        envelope.recipient == NodeId(8) && matches!(envelope.message, Message::Transfer(_))
    });
    write_page(&mut cell)?;
    cell.run_for(SECOND / 2)?;
    let commit_lsn = cell.get_replica_status(NodeId(0), GROUP).unwrap().commit_lsn;
    cell.wait_until("the former member has applied the log", |cell| {
        get_status(cell).applied_lsn == Some(commit_lsn)
    })
}

#[test]
fn rolled_back_replicas_do_not_skip_to_the_commits_of_a_running_writer() {
    let (mut group, members) = (start_group(), [0, 1, 2, 3, 4, 5]);
    let lsn = append_to(&mut group, 0, &members);
    group.packets.clear();
    members.into_iter().for_each(|node| group.restart_node(node, DiskContent::RolledBack));
    for node in members.repeat(2) {
        recover_from(&mut group, node, &members);
    }
    for _ in 0..3 {
        group.retry_requests(0);
        group.exchange_with_writer(0, &members);
        members.into_iter().for_each(|node| group.exchange_packets(NodeId(node), &members));
    }
    for node in &group.nodes[..members.len()] {
        assert_eq!(node.replica.get_state(), ReplicaState::Voting);
        assert_eq!(node.replica.get_last_lsn(), lsn.previous());
    }
}

#[test]
fn recovered_replica_skips_records_that_a_peer_has() {
    let mut group = start_group();
    replace_disk(&mut group, 0, DiskContent::Empty, &[3, 4, 5]);
    let lsn = append_to(&mut group, 0, &[2, 3, 4, 5]);
    group.packets.clear();
    group.retry_requests(0);
    group.exchange_with_writer(0, &[0]);
    group.exchange_packets(NodeId(0), &[1, 2]);
    group.exchange_with_writer(0, &[0]);
    assert_eq!(group.nodes[0].replica.get_last_lsn(), lsn);
}

#[test]
fn recovered_replica_promises_no_generation_that_its_map_lacks() {
    let mut group = start_group();
    replace_disk(&mut group, 0, DiskContent::Intact, &[3, 4, 5]);
    begin_repair(&mut group, &[0, 1, 2, 3, 4, 6]);
    let writer = take_over(&mut group, &[0], &[]);
    assert_eq!(group.nodes[0].replica.get_min_epoch(), group.writers[0].get_epoch());
    group.learn_placement(0);
    group.exchange_with_writer(writer, &[0]);
    assert_eq!(group.nodes[0].replica.get_min_epoch(), group.writers[writer].get_epoch());
}
