//! Repairs while page copies last.

use celldb_protocol::NodeId;
use celldb_simulator::{COMMIT_TIMEOUT, Cell, Crash, Fault, Impairment, SECOND, Violation};

use crate::harness::*;

/// Returns a cell whose log is truncated, and in which no page copy ends.
fn start_cell_with_stalled_copies() -> Result<Cell, Violation> {
    let mut cell = start_cell()?;
    cell.run_for(2 * SECOND)?;
    assert!(get_truncate_lsn(&cell, 4).0 > 1);
    cell.start_fault(&Fault::Impair {
        senders: list_nodes(&LOG_NODES),
        recipients: list_nodes(&LOG_NODES),
        impairment: Impairment::StalledPageCopies,
    });
    Ok(cell)
}

fn list_page_replicas(cell: &Cell) -> Vec<u32> {
    let members = cell.get_placement(GROUP).get_next_members().iter();
    members.filter(|member| member.keeps_pages).map(|member| member.node.0).collect()
}

fn stop_for_three_seconds(cell: &mut Cell, nodes: &[u32]) -> TestResult {
    let stop = stop_nodes(cell, nodes, Crash::Kill);
    cell.run_for(3 * SECOND)?;
    cell.end_fault(&stop);
    Ok(())
}

fn assert_pages_are_served(cell: &mut Cell) -> TestResult {
    cell.restart_nodes(&list_nodes(&[9, 10, 11]), Crash::Kill);
    let start_time = cell.get_time();
    assert_eq!(read_write_count(cell)?, 1);
    assert!(cell.get_time() - start_time < COMMIT_TIMEOUT);
    Ok(())
}

#[test]
fn repair_enlists_former_page_replica_when_the_last_one_fails() -> TestResult {
    let mut cell = start_cell_with_stalled_copies()?;
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::EmptyDisk);
    stop_for_three_seconds(&mut cell, &[3])?;
    cell.run_for(5 * SECOND)?;
    assert_eq!(list_page_replicas(&cell), [0, 5, 6]);
    stop_nodes(&mut cell, &[6], Crash::Kill);
    assert_pages_are_served(&mut cell)?;
    assert_eq!(list_page_replicas(&cell), [0, 3, 8]);
    Ok(())
}

#[test]
fn repair_does_not_replace_all_page_replicas() -> TestResult {
    let mut cell = start_cell_with_stalled_copies()?;
    stop_for_three_seconds(&mut cell, &[0, 3, 6])?;
    assert_eq!(list_page_replicas(&cell), [0, 3, 6]);
    assert_pages_are_served(&mut cell)
}

#[test]
fn demand_of_owner_that_reaches_no_page_replica_replaces_none() -> TestResult {
    let mut cell = start_cell_with_stalled_copies()?;
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    wait_for_owner(&mut cell, SUCCESSOR)?;
    cut_links(&mut cell, &[SUCCESSOR.0], &[3, 6]);
    cut_links(&mut cell, &[3, 6], &[SUCCESSOR.0]);
    wait_for_owner(&mut cell, NodeId(11))?;
    cell.run_for(5 * SECOND)?;
    assert_eq!(list_page_replicas(&cell), [0, 3, 6]);
    assert_pages_are_served(&mut cell)
}

/// The group has a quorum throughout, so no owner demands a repair.
#[test]
fn former_page_replica_returns_when_the_others_are_still_copying() -> TestResult {
    let mut cell = start_cell_with_stalled_copies()?;
    change_members(&mut cell, [0, 1, 5, 4, 8, 7])?;
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    assert_pages_are_served(&mut cell)
}
