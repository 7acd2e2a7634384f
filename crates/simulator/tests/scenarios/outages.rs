//! Outages at the edge of the fault budget, and past it. Times are simulated.

use celldb_protocol::log::ReplicaState;
use celldb_protocol::{NodeId, ZoneId};
use celldb_simulator::{Access, CellOptions, Crash, Fault, SECOND};

use crate::harness::*;

#[test]
fn writes_resume_within_10_seconds_of_losing_any_zone_and_any_other_log_node() -> TestResult {
    for zone in 0..3 {
        for node in LOG_NODES.into_iter().filter(|node| node / 3 != zone) {
            let mut cell = start_cell()?;
            let nodes = [cell.list_zone(ZoneId(zone as u8)), vec![NodeId(node)]].concat();
            cell.start_fault(&Fault::Stop { nodes, crash: Crash::PowerLoss });
            let start_time = cell.get_time();
            assert_eq!(read_write_count(&mut cell)?, 1);
            assert_eq!(write_page(&mut cell)?, 2);
            assert!(cell.get_time() - start_time < 10 * SECOND, "zone={zone} node={node}");
            cell.verify_replicas()?;
        }
    }
    Ok(())
}

#[test]
fn cell_starts_cold_with_one_zone_absent_and_one_disk_lost() -> TestResult {
    for crash in [Crash::EmptyDisk, Crash::Rollback] {
        let mut cell = start_cell()?;
        cell.start_fault(&Fault::TakeBackup { node: NodeId(3) });
        let cut = cut_links(&mut cell, &[OWNER.0], &[6, 7]);
        write_page(&mut cell)?;
        cell.end_fault(&cut);
        stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
        cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
        cell.restart_nodes(&[NodeId(3)], crash);
        assert_eq!(read_write_count(&mut cell)?, 2);
    }
    Ok(())
}

#[test]
fn cold_start_waits_one_grace_period_for_absent_zone() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    // The zone's last heartbeats must not reach the restarted nodes.
    cell.run_for(SECOND)?;
    cell.restart_nodes(&cell.list_nodes(), Crash::PowerLoss);
    let start_time = cell.get_time();
    assert_eq!(read_write_count(&mut cell)?, 1);
    let elapsed = cell.get_time() - start_time;
    assert!((5 * SECOND..9 * SECOND).contains(&elapsed), "elapsed={elapsed}");
    Ok(())
}

#[test]
fn every_disk_can_be_replaced_in_turn() -> TestResult {
    let mut cell = start_cell()?;
    for (node, write_count) in LOG_NODES.into_iter().zip(2..) {
        cell.restart_nodes(&[NodeId(node)], Crash::EmptyDisk);
        assert_eq!(write_page(&mut cell)?, write_count);
        cell.verify_replicas()?;
        cell.run_for(2 * SECOND)?;
    }
    cell.verify_map()
}

#[test]
fn long_zone_outage_keeps_logs_bounded_and_zone_returns_without_second_outage() -> TestResult {
    let log_limit_bytes = 8 << 20;
    let mut cell =
        start_cell_with_options(CellOptions { log_limit_bytes, ..CellOptions::default() })?;
    let stop = stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    // Together these are three times the limit.
    for _ in 0..100 {
        cell.execute_request(DATABASE, Access::LargeWrite(1))?;
        cell.run_for(SECOND / 4)?;
        assert!(
            cell.get_status(NodeId(4)).is_some_and(|status| status.log_bytes < log_limit_bytes)
        );
    }
    cell.end_fault(&stop);
    for _ in 0..200 {
        let start_time = cell.get_time();
        write_page(&mut cell)?;
        assert!(cell.get_time() - start_time < 3 * SECOND / 2);
        cell.run_for(SECOND / 20)?;
    }
    assert_eq!(cell.list_owners(GROUP), [OWNER]);
    assert_eq!(
        cell.get_placement(GROUP).members.iter().filter(|member| member.keeps_pages).count(),
        3
    );
    cell.verify_replicas()
}

#[test]
fn group_stops_instead_of_serving_shorter_history_past_fault_budget() -> TestResult {
    let mut cell = start_cell()?;
    let cut = cut_links(&mut cell, &[OWNER.0], &[6, 7]);
    write_page(&mut cell)?;
    cell.restart_nodes(&list_nodes(&[0, 1, 3, 4, OWNER.0]), Crash::EmptyDisk);
    cell.end_fault(&cut);
    cell.run_for(20 * SECOND)?;
    assert_eq!(cell.list_owners(GROUP), []);
    assert_eq!(get_state(&cell, 0), Some(ReplicaState::Incomplete));
    Ok(())
}

#[test]
fn spare_replaces_full_member_only_if_that_blocks_the_quorum() -> TestResult {
    for full_node in [3, 4].map(NodeId) {
        let mut cell = start_cell()?;
        cell.fill_log_disk(full_node);
        cell.run_for(5 * SECOND)?;
        assert_eq!(cell.get_placement(GROUP).generation, 0);
        cell.start_fault(&Fault::Stop {
            nodes: cell.list_zone(ZoneId(0)),
            crash: Crash::PowerLoss,
        });
        cell.run_for(10 * SECOND)?;
        assert!(cell.get_placement(GROUP).members.iter().all(|member| member.node != full_node));
        assert_eq!(write_page(&mut cell)?, 2);
    }
    Ok(())
}
