//! Writes that are faster than the replicas apply them to their pages.

use celldb_protocol::NodeId;
use celldb_simulator::{Access, Cell, Crash, SECOND, Violation};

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
