//! Zones that lose packets or flap, and drains during the loss of another zone.

use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::{GroupId, NodeId, ZoneId};
use celldb_simulator::{
    COMMIT_TIMEOUT, Cell, CellOptions, Crash, Fault, Impairment, SECOND, Violation,
};

use crate::harness::*;

const GROUP_COUNT: u16 = 12;
/// A client writes every 500 ms, and a lost packet would add 200 ms.
const MAX_STALL: u64 = SECOND * 6 / 10;

fn start_cell_with_clients(seed: u64) -> Result<Cell, Violation> {
    start_cell(seed, Cell::start_clients)
}

fn start_cell(seed: u64, start_clients: fn(&mut Cell)) -> Result<Cell, Violation> {
    let options =
        CellOptions { has_gateways: true, group_count: GROUP_COUNT, ..Default::default() };
    let mut cell = Cell::new(seed, options);
    start_clients(&mut cell);
    cell.verify_availability(6 * SECOND, COMMIT_TIMEOUT)?;
    assert_eq!(count_groups_by_zone(&cell), [4, 4, 4]);
    Ok(cell)
}

fn count_groups_by_zone(cell: &Cell) -> [u32; 3] {
    let mut counts = [0; 3];
    for group in (1..=GROUP_COUNT).map(GroupId) {
        counts[usize::from(cell.get_map().nodes[&cell.get_epoch(group).node].zone.0)] += 1;
    }
    counts
}

fn count_clients_in_first_zone(cell: &Cell) -> usize {
    let nodes = cell.list_zone(ZoneId(0));
    cell.list_client_sessions().iter().filter(|(gateway, _)| nodes.contains(gateway)).count()
}

/// Returns the longest stall within 40 s of the clients that begin in the first zone, and of the others.
fn measure_stalls_by_zone(cell: &mut Cell) -> Result<[u64; 2], Violation> {
    let (nodes, sessions) = (cell.list_zone(ZoneId(0)), cell.list_client_sessions());
    let stalls = cell.measure_stalls(40 * SECOND, COMMIT_TIMEOUT)?;
    let mut max_stalls = [0; 2];
    for ((gateway, _), stall) in sessions.into_iter().zip(stalls) {
        let max_stall = &mut max_stalls[usize::from(!nodes.contains(&gateway))];
        *max_stall = stall.max(*max_stall);
    }
    Ok(max_stalls)
}

fn count_takeovers(cell: &Cell) -> u32 {
    (1..=GROUP_COUNT).map(|group| cell.get_epoch(GroupId(group)).counter).sum()
}

fn drop_zone_packets(cell: &mut Cell, percent: u32) -> [Fault; 2] {
    let (inside, impairment) = (cell.list_zone(ZoneId(0)), Impairment::PacketLoss { percent });
    let outside = [cell.list_zone(ZoneId(1)), cell.list_zone(ZoneId(2))].concat();
    [(inside.clone(), outside.clone()), (outside, inside)].map(|(senders, recipients)| {
        start_fault(cell, Fault::Impair { senders, recipients, impairment })
    })
}

fn drain_zone(cell: &mut Cell, zone: u8) -> TestResult {
    let map = cell.get_map();
    let is_in_zone = |node: &NodeId| map.nodes[node].zone == ZoneId(zone);
    let nodes = map.list_nodes(Role::Compute).filter(is_in_zone).collect();
    cell.submit_map_change(MapChange::SetDrained { nodes, is_drained: true });
    cell.wait_until("the zone has no groups", |cell| count_groups_by_zone(cell)[zone as usize] == 0)
}

#[test]
fn lossy_zone_loses_its_groups_and_proxied_clients_within_5_s_until_it_recovers() -> TestResult {
    for (seed, percent) in (1..=3).flat_map(|seed| [5, 12, 30].map(|percent| (seed, percent))) {
        let case = format!("seed={seed}, percent={percent}");
        let mut cell = start_cell(seed, Cell::start_proxied_clients)?;
        assert!(count_clients_in_first_zone(&cell) > 0, "{case}");
        let faults = drop_zone_packets(&mut cell, percent);
        cell.run_for(5 * SECOND)?;
        assert_eq!(count_groups_by_zone(&cell)[0], 0, "{case}");
        let takeover_count = count_takeovers(&cell);
        cell.verify_availability(0, COMMIT_TIMEOUT)?;
        let max_stall = cell.verify_availability(40 * SECOND, COMMIT_TIMEOUT)?;
        assert!(max_stall < MAX_STALL, "{case}, max_stall={max_stall}");
        assert_eq!(count_takeovers(&cell), takeover_count, "{case}");
        assert_eq!(count_clients_in_first_zone(&cell), 0, "{case}");

        faults.iter().for_each(|fault| cell.end_fault(fault));
        cell.verify_availability(20 * SECOND, COMMIT_TIMEOUT)?;
        assert_eq!(count_groups_by_zone(&cell), [4, 4, 4], "{case}");
    }
    Ok(())
}

#[test]
fn direct_clients_keep_their_sessions_while_a_lossy_zone_loses_its_groups() -> TestResult {
    for (seed, percent) in (1..=3).flat_map(|seed| [5, 12, 30].map(|percent| (seed, percent))) {
        let case = format!("seed={seed}, percent={percent}");
        let mut cell = start_cell_with_clients(seed)?;
        let sessions = cell.list_client_sessions();
        assert!(count_clients_in_first_zone(&cell) > 0, "{case}");
        let faults = drop_zone_packets(&mut cell, percent);
        cell.run_for(5 * SECOND)?;
        assert_eq!(count_groups_by_zone(&cell)[0], 0, "{case}");
        let takeover_count = count_takeovers(&cell);
        cell.verify_availability(0, COMMIT_TIMEOUT)?;
        let [_, healthy_stall] = measure_stalls_by_zone(&mut cell)?;
        assert!(healthy_stall < MAX_STALL, "{case}, healthy_stall={healthy_stall}");
        assert_eq!(count_takeovers(&cell), takeover_count, "{case}");

        faults.iter().for_each(|fault| cell.end_fault(fault));
        cell.verify_availability(20 * SECOND, COMMIT_TIMEOUT)?;
        assert_eq!(count_groups_by_zone(&cell), [4, 4, 4], "{case}");
        // At 30%, the zone's gateway misses enough heartbeats to count as cut off.
        let cut_off_nodes = if percent == 30 { cell.list_zone(ZoneId(0)) } else { Vec::new() };
        for (before, after) in sessions.into_iter().zip(cell.list_client_sessions()) {
            assert!(after == before || cut_off_nodes.contains(&before.0), "{case}: {after:?}");
        }
    }
    Ok(())
}

#[test]
fn known_issue_direct_clients_of_a_lossy_zone_stay_slow() -> TestResult {
    let mut cell = start_cell_with_clients(1)?;
    drop_zone_packets(&mut cell, 12);
    cell.run_for(10 * SECOND)?;
    let [lossy_stall, _] = measure_stalls_by_zone(&mut cell)?;
    assert!(
        lossy_stall > MAX_STALL,
        "the README's known issue is fixed: lossy_stall={lossy_stall}"
    );
    Ok(())
}

#[test]
fn lossy_zone_serves_again_once_another_zone_is_lost() -> TestResult {
    let mut cell = start_cell_with_clients(1)?;
    drop_zone_packets(&mut cell, 5);
    cell.run_for(10 * SECOND)?;
    cell.start_fault(&Fault::Stop { nodes: cell.list_zone(ZoneId(1)), crash: Crash::PowerLoss });
    cell.verify_availability(30 * SECOND, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn flapping_zone_gets_no_group_back_after_its_second_failure() -> TestResult {
    for healthy_seconds in [2, 6, 15] {
        let mut cell = start_cell_with_clients(1)?;
        let mut takeover_counts = Vec::new();
        for _ in 0..8 {
            let nodes = cell.list_zone(ZoneId(0));
            let fault = start_fault(&mut cell, Fault::Isolate { nodes });
            cell.run_for(SECOND)?;
            takeover_counts.push(count_takeovers(&cell));
            cell.end_fault(&fault);
            cell.run_for(healthy_seconds * SECOND)?;
        }
        assert_eq!(takeover_counts[1], takeover_counts[7], "{takeover_counts:?}");
        cell.run_for(25 * SECOND)?;
        assert_eq!(count_groups_by_zone(&cell), [4, 4, 4], "healthy_seconds={healthy_seconds}");
    }
    Ok(())
}

#[test]
fn drained_zone_takes_the_groups_of_a_lost_zone_until_that_returns() -> TestResult {
    let mut cell = start_cell_with_clients(1)?;
    drain_zone(&mut cell, 0)?;
    let lost_count = count_groups_by_zone(&cell)[1];
    let nodes = cell.list_zone(ZoneId(1));
    let outage = start_fault(&mut cell, Fault::Stop { nodes, crash: Crash::PowerLoss });
    cell.run_for(SECOND / 2)?;
    assert!(count_groups_by_zone(&cell)[0] >= lost_count, "{:?}", count_groups_by_zone(&cell));
    cell.verify_availability(10 * SECOND, COMMIT_TIMEOUT)?;
    assert!(count_groups_by_zone(&cell)[0] >= lost_count);

    cell.end_fault(&outage);
    cell.verify_availability(20 * SECOND, COMMIT_TIMEOUT)?;
    assert_eq!(count_groups_by_zone(&cell)[0], 0);
    Ok(())
}
