//! Read leases: each way in which an epoch can end while its owner still holds one.

use celldb_protocol::log::{LogBody, ReplicaState};
use celldb_protocol::{GroupId, NodeId};
use celldb_simulator::{
    Access, Cell, CellOptions, Crash, Envelope, Fault, Outcome, SECOND, Step, Ticket, Violation,
};

use crate::harness::*;

/// Shorter than what is left of a lease at any time between two renewals.
const SHORT_TIME: Step = SECOND / 10;

/// Returns a cell whose owner has a lease. It is the only node with `read_leases`.
fn start_cell_with_lease() -> Result<Cell, Violation> {
    start_cell_with_options(CellOptions { lease_nodes: vec![OWNER], ..CellOptions::default() })
}

/// Cuts the owner off, with page 0 in its cache.
fn isolate_owner(cell: &mut Cell) -> TestResult {
    while !cell.is_page_cached(OWNER, DATABASE, 0) {
        cell.execute_request(DATABASE, Access::Read(0))?;
    }
    start_fault(cell, Fault::Isolate { nodes: vec![OWNER] });
    Ok(())
}

fn force_takeover(cell: &mut Cell) {
    cell.start_fault(&Fault::ForceTakeover { node: SUCCESSOR, group: GROUP });
}

/// Waits until `SUCCESSOR` has acknowledged a write, and then sends a read to the former owner.
fn read_after_successor_write(cell: &mut Cell) -> Result<Ticket, Violation> {
    wait_for_owner(cell, SUCCESSOR)?;
    let write = cell.submit_request(SUCCESSOR, DATABASE, Access::Write(0));
    cell.wait_until("the write has completed", |cell| cell.get_outcome(write).is_some())?;
    assert_eq!(cell.get_outcome(write), Some(Outcome::Completed { write_count: 2 }));
    Ok(cell.submit_request(OWNER, DATABASE, Access::Read(0)))
}

fn assert_no_answer(cell: &mut Cell, read: Ticket) -> TestResult {
    cell.run_for(SECOND)?;
    assert_eq!(cell.get_outcome(read), None);
    Ok(())
}

#[test]
fn read_needs_no_round_until_lease_expires() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    isolate_owner(&mut cell)?;
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    cell.run_step()?;
    assert_eq!(cell.get_outcome(read), Some(Outcome::Completed { write_count: 1 }));

    let mut cell = start_cell_with_lease()?;
    isolate_owner(&mut cell)?;
    cell.run_for(SECOND / 3)?;
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    assert_no_answer(&mut cell, read)
}

#[test]
fn lease_does_not_expose_uncommitted_write() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    isolate_owner(&mut cell)?;
    cell.submit_request(OWNER, DATABASE, Access::Write(0));
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    assert_no_answer(&mut cell, read)
}

#[test]
fn successor_without_setting_waits_for_lease() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    isolate_owner(&mut cell)?;
    force_takeover(&mut cell);
    let read = read_after_successor_write(&mut cell)?;
    assert_no_answer(&mut cell, read)
}

#[test]
fn lease_needs_write_quorum_of_grants() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    // A repair needs promises from the other three members only.
    let cut = cut_links(&mut cell, &[OWNER.0], &[1, 4, 7]);
    cell.run_for(SECOND / 3)?;
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    cell.run_for(SHORT_TIME)?;
    assert_eq!(cell.get_outcome(read), None);
    cell.end_fault(&cut);
    assert_eq!(read_write_count(&mut cell)?, 1);
    Ok(())
}

#[test]
fn repair_waits_for_lease() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    isolate_owner(&mut cell)?;
    let start_time = cell.get_time();
    change_members(&mut cell, [2, 1, 5, 4, 8, 7])?;
    assert!(cell.get_time() - start_time > SECOND / 4);
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    assert_no_answer(&mut cell, read)
}

fn verify_assumed_lease(mut cell: Cell, node: u32, crash: Crash) -> TestResult {
    isolate_owner(&mut cell)?;
    cell.restart_nodes(&[NodeId(node)], crash);
    cell.hold_messages(move |envelope| {
        envelope.sender == NodeId(node)
            && matches!(get_body(envelope), Some(LogBody::Promise { .. }))
    });
    force_takeover(&mut cell);
    cell.run_for(SECOND / 3)?;
    assert_eq!(get_state(&cell, node), Some(ReplicaState::Voting));
    assert!(cell.take_held_messages().is_empty());
    let read = read_after_successor_write(&mut cell)?;
    assert_no_answer(&mut cell, read)
}

#[test]
fn restarted_replicas_assume_lease() -> TestResult {
    let cell = start_cell_with_lease()?;
    assert_ne!(cell.get_epoch(GroupId::MAP).node, NodeId(1));
    verify_assumed_lease(cell, 1, Crash::EmptyDisk)
}

/// It has no backup, so its log is empty. It keeps its pages: copying those of the map would outlast
/// the lease.
#[test]
fn emptied_map_owner_assumes_lease() -> TestResult {
    let cell = start_cell_with_lease()?;
    assert_eq!(cell.get_epoch(GroupId::MAP).node, NodeId(0));
    verify_assumed_lease(cell, 0, Crash::LogRollback)
}

#[test]
fn grants_queued_during_pause_start_no_lease() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    cell.execute_request(DATABASE, Access::Read(0))?;
    cell.hold_messages(|envelope| matches!(get_body(envelope), Some(LogBody::LeaseGrant { .. })));
    cell.run_for(SECOND / 5)?;
    isolate_owner(&mut cell)?;
    let queued_grants = cell.take_held_messages();
    let pause = start_fault(&mut cell, Fault::Pause { nodes: vec![OWNER] });
    read_after_successor_write(&mut cell)?;
    cell.deliver_messages(queued_grants);
    cell.end_fault(&pause);
    cell.run_step()?;
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    assert_no_answer(&mut cell, read)
}

#[test]
fn fenced_owner_releases_lease() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    force_takeover(&mut cell);
    cell.run_for(2 * SHORT_TIME)?;
    assert_eq!(cell.list_owners(GROUP), [SUCCESSOR]);
    Ok(())
}

#[test]
fn handoff_releases_lease() -> TestResult {
    let options = CellOptions { lease_nodes: vec![SUCCESSOR], ..CellOptions::default() };
    let mut cell = start_cell_with_options(options)?;
    let stop = stop_nodes(&mut cell, &[OWNER.0], Crash::Kill);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    cell.end_fault(&stop);
    cell.wait_until("the handoff has begun", |cell| cell.list_owners(GROUP).is_empty())?;
    cell.run_for(SHORT_TIME / 2)?;
    assert_eq!(cell.list_owners(GROUP), [OWNER]);
    Ok(())
}

/// The assumption that makes `read_leases` an option. Without a lease, the same faults are safe.
#[test]
fn clocks_that_jump_allow_stale_read_only_with_lease() -> TestResult {
    let read_after_jump = |mut cell: Cell| {
        isolate_owner(&mut cell)?;
        for node in list_nodes(&MEMBERS) {
            cell.start_fault(&Fault::JumpClock { node, tick_count: 50 });
        }
        force_takeover(&mut cell);
        let read = read_after_successor_write(&mut cell)?;
        assert_no_answer(&mut cell, read)
    };
    let expected = Violation::StaleResult { database: DATABASE };
    assert_eq!(read_after_jump(start_cell_with_lease()?), Err(expected));
    read_after_jump(start_cell()?)
}

#[test]
fn late_release_of_earlier_epoch_keeps_lease() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    cell.hold_messages(|envelope| matches!(get_body(envelope), Some(LogBody::LeaseRelease { .. })));
    force_takeover(&mut cell);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    let releases = cell.take_held_messages();
    assert_eq!(releases.len(), MEMBERS.len());
    cell.wait_until("the group has returned", |cell| cell.list_owners(GROUP) == [OWNER])?;
    cell.run_for(SECOND / 2)?;
    isolate_owner(&mut cell)?;
    cell.run_for(SHORT_TIME / 5)?;
    cell.deliver_messages(releases);
    force_takeover(&mut cell);
    let read = read_after_successor_write(&mut cell)?;
    assert_no_answer(&mut cell, read)
}

#[test]
fn replaced_owner_gets_no_new_lease() -> TestResult {
    let mut cell = start_cell_with_lease()?;
    isolate_owner(&mut cell)?;
    read_after_successor_write(&mut cell)?;
    let is_lease_request =
        |envelope: &Envelope| matches!(get_body(envelope), Some(LogBody::LeaseRequest { .. }));
    cell.hold_messages(move |envelope| envelope.recipient == OWNER || is_lease_request(envelope));
    cell.end_fault(&Fault::Isolate { nodes: vec![OWNER] });
    cell.run_for(2 * SHORT_TIME)?;
    let (requests, mut messages): (Vec<_>, Vec<_>) =
        cell.take_held_messages().into_iter().partition(is_lease_request);
    assert!(requests.len() >= MEMBERS.len(), "request_count={}", requests.len());
    cell.hold_messages(|envelope| envelope.recipient == OWNER);
    cell.deliver_messages(requests);
    cell.run_for(SHORT_TIME)?;
    messages.extend(cell.take_held_messages());
    let mut replies = messages.iter().filter_map(get_body).peekable();
    assert!(replies.peek().is_some());
    assert!(replies.all(|reply| matches!(reply, LogBody::Refusal { .. })));
    Ok(())
}
