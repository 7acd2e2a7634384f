//! Nodes that keep their connections and their heartbeats, but are slow or do no work.

use celldb_protocol::{NodeId, ZoneId};
use celldb_replication::Message;
use celldb_simulator::{Cell, CellOptions, Crash, Fault, NetworkConditions, SECOND, Violation};

use crate::harness::*;

fn delay_zone(cell: &mut Cell, zone: u8, round_trip_ms: u64) -> Fault {
    let nodes = cell.list_zone(ZoneId(zone));
    start_fault(cell, Fault::Delay { nodes, delay: round_trip_ms * SECOND / 2000 })
}

/// Returns how many takeovers of [`GROUP`] start in the next `seconds`.
fn count_takeovers(cell: &mut Cell, seconds: u64) -> Result<u32, Violation> {
    let first_counter = cell.get_epoch(GROUP).counter;
    cell.run_for(seconds * SECOND)?;
    Ok(cell.get_epoch(GROUP).counter - first_counter)
}

#[test]
fn owner_in_slow_zone_hands_off_once_and_gets_its_group_back_afterwards() -> TestResult {
    for round_trip_ms in [100, 200, 400, 800] {
        let mut cell = start_cell()?;
        cell.run_for(5 * SECOND)?;
        let delay = delay_zone(&mut cell, 0, round_trip_ms);
        assert_eq!(count_takeovers(&mut cell, 5)?, 1, "round_trip_ms={round_trip_ms}");
        assert_eq!(count_takeovers(&mut cell, 30)?, 0, "round_trip_ms={round_trip_ms}");
        assert_eq!(cell.list_owners(GROUP), [SUCCESSOR]);
        let start_time = cell.get_time();
        assert_eq!(write_page(&mut cell)?, 2);
        assert!(cell.get_time() - start_time < SECOND / 10, "round_trip_ms={round_trip_ms}");
        cell.end_fault(&delay);
        assert_eq!(count_takeovers(&mut cell, 10)?, 1, "round_trip_ms={round_trip_ms}");
        assert_eq!(cell.list_owners(GROUP), [OWNER]);
    }
    Ok(())
}

#[test]
fn zone_that_is_slow_again_and_again_gets_its_group_back_only_once() -> TestResult {
    let mut cell = start_cell()?;
    cell.run_for(5 * SECOND)?;
    let mut takeover_counts = Vec::new();
    for _ in 0..12 {
        let delay = delay_zone(&mut cell, 0, 200);
        let takeover_count = count_takeovers(&mut cell, 4)?;
        assert_eq!(cell.list_owners(GROUP), [SUCCESSOR]);
        takeover_counts.push(takeover_count);
        cell.end_fault(&delay);
        cell.run_for(9 * SECOND)?;
    }
    assert_eq!(takeover_counts, [1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    Ok(())
}

#[test]
fn group_stays_when_all_nodes_are_slow() -> TestResult {
    let mut cell = start_cell()?;
    cell.set_network_conditions(NetworkConditions { jitter: SECOND / 5, ..Default::default() });
    assert_eq!(count_takeovers(&mut cell, 60)?, 0);
    Ok(())
}

#[test]
fn group_stays_when_every_quorum_needs_the_slow_zone() -> TestResult {
    let mut cell = start_cell()?;
    let nodes = cell.list_zone(ZoneId(2));
    cell.start_fault(&Fault::Stop { nodes, crash: Crash::PowerLoss });
    delay_zone(&mut cell, 0, 200);
    assert_eq!(count_takeovers(&mut cell, 30)?, 0);
    assert_eq!(write_page(&mut cell)?, 2);
    Ok(())
}

#[test]
fn owner_that_exchanges_only_heartbeats_loses_its_group_without_a_fight() -> TestResult {
    let mut cell = start_cell()?;
    cell.hold_messages(|envelope| {
        envelope.sender == OWNER && !matches!(envelope.message, Message::Heartbeat(_))
    });
    assert_eq!(count_takeovers(&mut cell, 2)?, 1);
    assert_eq!(write_page(&mut cell)?, 2);
    // Its heartbeats say that no log node answers it, so the group is not handed back.
    assert_eq!(count_takeovers(&mut cell, 120)?, 0);
    assert_eq!(write_page(&mut cell)?, 3);
    assert_eq!(cell.list_owners(GROUP), [SUCCESSOR]);
    Ok(())
}

#[test]
fn replica_with_stalled_pages_is_replaced_after_the_replace_delay() -> TestResult {
    let options = CellOptions { replace_delay_ticks: 300, ..CellOptions::default() };
    let mut cell = start_cell_with_options(options)?;
    cell.report_stalled_pages(NodeId(3));
    cell.wait_until("node 3 keeps no pages", |cell| {
        let mut members = cell.get_placement(GROUP).members.iter();
        members.all(|member| member.node != NodeId(3) || !member.keeps_pages)
    })?;
    assert_eq!(write_page(&mut cell)?, 2);
    cell.verify_replicas()
}

#[test]
fn slow_replica_is_replaced_after_the_replace_delay_but_a_slow_zone_is_not() -> TestResult {
    let options = CellOptions { replace_delay_ticks: 1000, ..CellOptions::default() };
    let mut cell = start_cell_with_options(options)?;
    let list_members = |cell: &Cell| -> Vec<_> {
        cell.get_placement(GROUP).members.iter().map(|member| member.node.0).collect()
    };
    let zone_delay = delay_zone(&mut cell, 2, 200);
    cell.run_for(20 * SECOND)?;
    cell.end_fault(&zone_delay);
    cell.start_fault(&Fault::Delay { nodes: vec![NodeId(3)], delay: SECOND / 10 });
    cell.run_for(10 * SECOND)?;
    assert_eq!(list_members(&cell), MEMBERS);
    cell.run_for(5 * SECOND)?;
    assert_eq!(list_members(&cell), [0, 1, 5, 4, 6, 7]);
    assert_eq!(write_page(&mut cell)?, 2);
    Ok(())
}
