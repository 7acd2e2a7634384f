//! Writes that are faster than the replicas apply them to their pages.

use celldb_protocol::NodeId;
use celldb_simulator::{Access, Cell, CellOptions, Crash, SECOND, Violation};

use crate::harness::*;

/// Each slow replica applies at most 4 MiB, which is 15 large writes, in this time.
const PAGE_PERIOD: u64 = 2 * SECOND;

fn start_cell_with_slow_pages(nodes: &[u32]) -> Result<Cell, Violation> {
    let mut cell = start_cell()?;
    list_nodes(nodes).into_iter().for_each(|node| cell.slow_down_pages(node, PAGE_PERIOD));
    Ok(cell)
}

/// Returns the time that the writes took.
fn load_database(cell: &mut Cell, write_count: usize) -> Result<u64, Violation> {
    let start_time = cell.get_time();
    for _ in 0..write_count {
        cell.execute_request(DATABASE, Access::LargeWrite(1))?;
    }
    Ok(cell.get_time() - start_time)
}

fn count_unapplied_records(cell: &Cell, node: u32) -> u64 {
    let status = cell.get_replica_status(NodeId(node), GROUP).expect("the node is running");
    status.commit_lsn.0 - status.applied_lsn.expect("the pages are readable").0
}

#[test]
fn takeover_applies_a_bounded_number_of_records_after_any_load() -> TestResult {
    let mut cell = start_cell_with_slow_pages(&[3, 6])?;
    for _ in 0..60 {
        load_database(&mut cell, 1)?;
        let record_count = count_unapplied_records(&cell, 3).min(count_unapplied_records(&cell, 6));
        assert!(record_count <= 16, "record_count={record_count}");
    }
    let write_count = write_page(&mut cell)?;
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    assert_eq!(read_write_count(&mut cell)?, write_count);
    Ok(())
}

#[test]
fn one_slow_replica_delays_only_bulk_writes() -> TestResult {
    let mut cell = start_cell_with_slow_pages(&[3])?;
    assert!(load_database(&mut cell, 20)? < PAGE_PERIOD / 2);
    assert!(cell.get_writer(OWNER, GROUP).is_some_and(|writer| writer.has_lagging_pages()));
    cell.slow_down_pages(NodeId(3), 0);
    cell.run_for(SECOND)?;
    assert!(cell.get_writer(OWNER, GROUP).is_some_and(|writer| !writer.has_lagging_pages()));
    Ok(())
}

#[test]
fn replicas_whose_page_services_hang_delay_no_write() -> TestResult {
    let mut cell = start_cell_with_slow_pages(&[3, 6])?;
    list_nodes(&[3, 6]).into_iter().for_each(|node| cell.report_stalled_pages(node));
    assert!(load_database(&mut cell, 20)? < PAGE_PERIOD / 2);
    assert!(cell.get_writer(OWNER, GROUP).is_some_and(|writer| !writer.has_lagging_pages()));
    Ok(())
}

/// Returns a cell in which `slow_nodes` apply no record, and failed nodes are replaced after 1 s.
fn start_cell_with_stuck_pages(slow_nodes: &[u32]) -> Result<Cell, Violation> {
    let options = CellOptions { replace_delay_ticks: 100, ..CellOptions::default() };
    let mut cell = start_cell_with_options(options)?;
    list_nodes(slow_nodes).into_iter().for_each(|node| cell.slow_down_pages(node, 1000 * SECOND));
    Ok(cell)
}

fn write_for_seconds(cell: &mut Cell, seconds: u64) -> TestResult {
    (0..seconds / 2).try_for_each(|_| write_page(cell).and_then(|_| cell.run_for(2 * SECOND)))
}

fn list_page_replicas(cell: &Cell) -> Vec<u32> {
    let members = cell.get_placement(GROUP).members.iter();
    members.filter(|member| member.keeps_pages).map(|member| member.node.0).collect()
}

#[test]
fn replica_that_alone_blocks_the_truncation_is_replaced() -> TestResult {
    let mut cell = start_cell_with_stuck_pages(&[6])?;
    write_for_seconds(&mut cell, 70)?;
    assert_eq!(list_page_replicas(&cell), [0, 3, 8]);
    let lsn = cell.get_replica_status(NodeId(0), GROUP).expect("node 0 runs").commit_lsn;
    cell.wait_until("the log is truncated", |cell| get_truncate_lsn(cell, 0) >= lsn)
}

#[test]
fn slow_replica_stays_if_another_zone_is_slow_or_down() -> TestResult {
    for (slow_nodes, stopped_nodes) in [(&[3, 6][..], &[][..]), (&[6], &[3, 4, 5])] {
        let mut cell = start_cell_with_stuck_pages(slow_nodes)?;
        stop_nodes(&mut cell, stopped_nodes, Crash::PowerLoss);
        write_for_seconds(&mut cell, 70)?;
        assert_eq!(cell.get_placement(GROUP).generation, 0, "slow_nodes={slow_nodes:?}");
    }
    Ok(())
}

#[test]
fn zone_whose_disks_are_all_slow_tries_each_of_them_once() -> TestResult {
    let mut cell = start_cell_with_stuck_pages(&[6, 7, 8])?;
    let mut zone_replicas = vec![6];
    for _ in 0..15 {
        write_for_seconds(&mut cell, 20)?;
        zone_replicas.push(list_page_replicas(&cell)[2]);
    }
    zone_replicas.dedup();
    assert_eq!(zone_replicas, [6, 8, 7]);
    Ok(())
}
