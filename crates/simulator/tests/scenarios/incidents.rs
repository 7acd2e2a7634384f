//! Failures that users have reported against other databases.

use celldb_protocol::{Lsn, NodeId};
use celldb_simulator::{Access, CellOptions, Crash, Fault, NetworkConditions, Outcome, SECOND};
use celldb_storage::{Disk, DiskFailure};

use crate::harness::*;

#[test]
fn confirmations_queued_during_pause_do_not_confirm_later_read() -> TestResult {
    let mut cell = start_cell()?;
    while !cell.is_page_cached(OWNER, DATABASE, 0) {
        cell.execute_request(DATABASE, Access::Read(0))?;
    }
    cell.hold_messages(|envelope| envelope.recipient == OWNER);
    // The write pins page 0 in the cache, so that the later read needs no fetch.
    let earlier_write = cell.submit_request(OWNER, DATABASE, Access::Write(0));
    cell.run_for(SECOND / 4)?;
    let queued_replies = cell.take_held_messages();
    start_fault(&mut cell, Fault::Isolate { nodes: vec![OWNER] });
    let pause = start_fault(&mut cell, Fault::Pause { nodes: vec![OWNER] });
    cell.run_for(20 * SECOND)?;
    assert_eq!(write_page(&mut cell)?, 3);

    cell.deliver_messages(queued_replies);
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    cell.end_fault(&pause);
    cell.run_for(SECOND)?;
    assert_eq!(cell.get_outcome(earlier_write), Some(Outcome::Completed { write_count: 2 }));
    assert_eq!(cell.get_outcome(read), None);
    Ok(())
}

#[test]
fn idle_owner_that_was_replaced_answers_no_read() -> TestResult {
    let mut cell = start_cell()?;
    let isolation = start_fault(&mut cell, Fault::Isolate { nodes: vec![OWNER] });
    wait_for_owner(&mut cell, SUCCESSOR)?;
    write_page(&mut cell)?;
    let read = cell.submit_request(OWNER, DATABASE, Access::Read(0));
    cell.run_for(2 * SECOND)?;
    assert_eq!(cell.get_outcome(read), None);
    cell.end_fault(&isolation);
    cell.run_for(SECOND)?;
    assert_eq!(cell.get_outcome(read), Some(Outcome::Fenced));
    Ok(())
}

#[test]
fn commit_is_invisible_until_it_is_durable() -> TestResult {
    let mut cell = start_cell()?;
    let stalls =
        [0, 3, 6].map(|node| start_fault(&mut cell, Fault::StallDisk { node: NodeId(node) }));
    let tickets = [Access::Write(0), Access::Read(0)]
        .map(|access| cell.submit_request(OWNER, DATABASE, access));
    cell.run_for(SECOND)?;
    assert_eq!(tickets.map(|ticket| cell.get_outcome(ticket)), [None; 2]);
    stalls.iter().for_each(|stall| cell.end_fault(stall));
    cell.run_for(SECOND / 4)?;
    assert_eq!(
        tickets.map(|ticket| cell.get_outcome(ticket)),
        [Some(Outcome::Completed { write_count: 2 }); 2]
    );
    Ok(())
}

#[test]
fn takeover_needs_nothing_from_stalled_disk() -> TestResult {
    let mut cell = start_cell()?;
    start_fault(&mut cell, Fault::StallDisk { node: NodeId(0) });
    stop_nodes(&mut cell, &[OWNER.0], Crash::PowerLoss);
    assert_eq!(write_page(&mut cell)?, 2);
    Ok(())
}

#[test]
fn stalled_disk_is_replaced_while_zone_is_down() -> TestResult {
    let mut cell = start_cell()?;
    start_fault(&mut cell, Fault::StallDisk { node: NodeId(3) });
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    assert_eq!(read_write_count(&mut cell)?, 1);
    assert_eq!(write_page(&mut cell)?, 2);
    Ok(())
}

#[test]
fn owner_that_sends_but_never_receives_is_replaced() -> TestResult {
    let mut cell = start_cell()?;
    cut_links(&mut cell, &LOG_NODES, &[OWNER.0]);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    assert_eq!(write_page(&mut cell)?, 2);
    Ok(())
}

#[test]
fn partial_partitions_cause_no_ownership_fight() -> TestResult {
    for (senders, recipients, max_takeover_count) in [
        (&[9][..], &[0][..], 0),
        (&[10], &LOG_NODES[..], 0),
        (&LOG_NODES[..], &[10], 0),
        (&[9], &[0, 1, 2], 0),
        (&[9], &[0, 1, 3], 4),
        (&[0, 1, 3], &[9], 4),
    ] {
        let mut cell = start_cell()?;
        cut_links(&mut cell, senders, recipients);
        cell.run_for(40 * SECOND)?;
        write_page(&mut cell)?;
        let takeover_count = cell.get_statistics()["takeovers"] - 1;
        assert!(
            takeover_count <= max_takeover_count,
            "{senders:?} to {recipients:?}: {takeover_count}"
        );
    }
    Ok(())
}

#[test]
fn lossy_network_causes_no_takeover() -> TestResult {
    let mut cell = start_cell()?;
    cell.set_network_conditions(NetworkConditions { loss_probability: 0.05, ..Default::default() });
    for _ in 0..20 {
        write_page(&mut cell)?;
        cell.run_for(SECOND)?;
    }
    assert_eq!(cell.get_statistics()["takeovers"], 1);
    Ok(())
}

#[test]
fn group_has_owner_after_candidates_restart_in_quick_turns() -> TestResult {
    let mut cell = start_cell()?;
    for step_count in 1..40 {
        cell.restart_nodes(&[NodeId(9 + step_count as u32 % 3)], Crash::Kill);
        cell.run_for(step_count * 3)?;
    }
    cell.verify_databases()
}

#[test]
fn log_is_truncated_only_behind_checkpoints_of_all_zones() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(SECOND)?;
    let truncate_lsn = get_truncate_lsn(&cell, 0);
    assert!(truncate_lsn > Lsn::ZERO);
    let stop = stop_nodes(&mut cell, &[6], Crash::PowerLoss);
    write_page(&mut cell)?;
    cell.run_for(3 * SECOND)?;
    assert_eq!(get_truncate_lsn(&cell, 0), truncate_lsn);
    cell.end_fault(&stop);
    cell.wait_until("truncation resumes", |cell| get_truncate_lsn(cell, 0) > truncate_lsn)
}

#[test]
fn replicas_have_equal_pages_after_crashes_during_apply() -> TestResult {
    let options = CellOptions { checkpoint_interval_ticks: 5, ..CellOptions::default() };
    let mut cell = start_cell_with_options(options)?;
    for operation_count in 0..40 {
        let (node, failure) = (NodeId(operation_count as u32 % 3 * 3), DiskFailure::Persistent);
        cell.start_fault(&Fault::FailDisk { node, operation_count, failure });
        (0..6)
            .try_for_each(|page| cell.execute_request(DATABASE, Access::Write(page)).map(drop))?;
    }
    cell.verify_replicas()
}

#[test]
fn acknowledged_write_survives_power_loss_everywhere_and_one_truncated_replica() -> TestResult {
    let mut cell = start_cell()?;
    for write_count in 2..6 {
        assert_eq!(write_page(&mut cell)?, write_count);
        cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
        let disk = cell.get_log_disk(NodeId(0));
        for name in disk.list_files().unwrap() {
            disk.open_file(&name).unwrap().set_length(8192).unwrap();
        }
        assert_eq!(read_write_count(&mut cell)?, write_count);
    }
    cell.verify_replicas()
}

/// Latency is in simulated time, so it is exact.
#[test]
fn one_failed_log_node_does_not_delay_commits() -> TestResult {
    let measure_latency = |faults: &[Fault]| {
        let mut cell = start_cell()?;
        faults.iter().for_each(|fault| cell.start_fault(fault));
        let start_time = cell.get_time();
        (0..100).try_for_each(|_| write_page(&mut cell).map(drop))?;
        Ok(cell.get_time() - start_time)
    };
    let expected_latency = measure_latency(&[])?;
    let node = NodeId(4);
    for fault in [Fault::StallDisk { node }, Fault::Pause { nodes: vec![node] }] {
        assert!(measure_latency(&[fault])? <= expected_latency * 11 / 10);
    }
    Ok(())
}

#[test]
fn commits_become_visible_in_log_order() -> TestResult {
    let mut cell = start_cell()?;
    cell.set_network_conditions(NetworkConditions { jitter: 10, ..Default::default() });
    let mut tickets = Vec::new();
    for page in 0..6 {
        tickets.push(cell.submit_request(OWNER, DATABASE, Access::Write(page)));
        cell.run_for(1)?;
    }
    for _ in 0..2 * SECOND {
        cell.run_for(1)?;
        assert!(tickets.is_sorted_by_key(|ticket| cell.get_outcome(*ticket).is_none()));
    }
    assert_eq!(read_write_count(&mut cell)?, 7);
    Ok(())
}

#[test]
fn owner_resumes_at_once_after_each_change_of_members() -> TestResult {
    let mut cell = start_cell()?;
    for members in [[0, 2, 3, 4, 6, 7], [0, 2, 3, 5, 6, 7], [0, 2, 3, 5, 6, 8]] {
        change_members(&mut cell, members)?;
        cell.run_for(SECOND / 5)?;
        assert_eq!(cell.list_owners(GROUP), [OWNER]);
        assert_eq!(cell.get_epoch(GROUP).generation, cell.get_placement(GROUP).generation);
        cell.run_for(2 * SECOND)?;
    }
    Ok(())
}
