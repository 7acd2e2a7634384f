//! Rebalancing, and the catch-up of replicas. Times are simulated.

use celldb_protocol::map::Member;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{GroupId, NodeId};
use celldb_simulator::{Cell, Crash, SECOND};

use crate::harness::*;

fn list_page_replicas(cell: &Cell, group: GroupId) -> Vec<u32> {
    let members = cell.get_placement(group).members.iter();
    members.filter(|member| member.keeps_pages).map(|member| member.node.0).collect()
}

fn has_current_pages(cell: &Cell, node: u32, group: GroupId) -> bool {
    cell.get_replica_status(NodeId(node), group).is_some_and(|replica| replica.has_current_pages)
}

#[test]
fn old_page_replica_stays_until_new_one_is_current() -> TestResult {
    let mut cell = start_cell()?;
    let stop = stop_nodes(&mut cell, &[2], Crash::PowerLoss);
    let mut target = cell.get_placement(GROUP).members.clone();
    (target[0], target[1]) = (Member { node: NodeId(2), ..target[0] }, target[0]);
    cell.submit_map_change(MapChange::BeginRepair { group: GROUP, generation: 0, target });
    cell.run_for(10 * SECOND)?;
    assert_eq!(write_page(&mut cell)?, 2);
    assert_eq!(list_page_replicas(&cell, GROUP), [2, 0, 3, 6]);
    assert!(has_current_pages(&cell, 0, GROUP));

    cell.end_fault(&stop);
    cell.wait_until("node 0 is demoted", |cell| list_page_replicas(cell, GROUP) == [2, 3, 6])?;
    assert!(has_current_pages(&cell, 2, GROUP));
    cell.verify_replicas()
}

#[test]
fn returning_zone_catches_up_under_load_in_half_of_outage() -> TestResult {
    let mut cell = start_cell()?;
    let stop = stop_nodes(&mut cell, &[6, 7, 8], Crash::PowerLoss);
    let return_time = cell.get_time() + 20 * SECOND;
    while cell.get_time() < return_time {
        write_page(&mut cell)?;
    }
    let missed_lsn = cell.get_replica_status(NodeId(0), GROUP).unwrap().commit_lsn;
    cell.end_fault(&stop);
    while get_truncate_lsn(&cell, 0) < missed_lsn {
        assert!(cell.get_time() < return_time + 10 * SECOND, "missed_lsn={missed_lsn}");
        write_page(&mut cell)?;
    }
    cell.verify_replicas()
}
