//! A zone that falls silent at once is given up sooner than a single node. All times are simulated.

use celldb_protocol::log::ReplicaState;
use celldb_protocol::{GroupId, NodeId};
use celldb_simulator::{Cell, CellOptions, Crash, Fault, Impairment, SECOND, Step, Violation};

use crate::harness::*;

/// The log nodes of zone 0, and [`OWNER`].
const ZONE: [u32; 4] = [0, 1, 2, 9];
const SURVIVORS: [u32; 5] = [4, 5, 6, 7, 8];

fn measure_write(cell: &mut Cell) -> Result<Step, Violation> {
    let start_time = cell.get_time();
    write_page(cell)?;
    Ok(cell.get_time() - start_time)
}

/// Returns whether the owner changes if `fault` lasts for 400 ms, which is under the failure timeout.
fn causes_takeover(fault: Fault, cell: &mut Cell) -> Result<bool, Violation> {
    let epoch = cell.get_epoch(GROUP);
    cell.start_fault(&fault);
    cell.run_for(SECOND * 4 / 10)?;
    cell.end_fault(&fault);
    cell.run_for(SECOND)?;
    write_page(cell)?;
    Ok(cell.get_epoch(GROUP) != epoch)
}

#[test]
fn writes_resume_within_300_ms_in_every_phase_of_the_heartbeats() -> TestResult {
    for phase in 0..SECOND / 10 {
        let mut cell = start_cell()?;
        cell.run_for(SECOND + phase)?;
        stop_nodes(&mut cell, &ZONE, Crash::PowerLoss);
        let stall = measure_write(&mut cell)?;
        assert!(stall <= SECOND * 3 / 10, "phase={phase}, stall={stall}");
        assert_ne!(cell.get_epoch(GroupId::MAP).node, NodeId(0));
    }
    Ok(())
}

#[test]
fn weaker_evidence_waits_for_the_failure_timeout() -> TestResult {
    let pause = |nodes: &[u32]| Fault::Pause { nodes: list_nodes(nodes) };
    let cut_zone =
        |nodes: &[u32]| Fault::Cut { senders: list_nodes(&ZONE), recipients: list_nodes(nodes) };
    for (fault, expected) in [
        (pause(&ZONE), true),
        (cut_zone(&[3, 4, 6, 7]), true),
        (pause(&ZONE[1..]), false),
        (pause(&ZONE[..3]), false),
        (pause(&[0, 1, 2, 9, 3, 4, 5, 10]), false),
        (cut_zone(&[3, 4, 5, 6]), false),
    ] {
        let mut cell = start_cell()?;
        cell.run_for(SECOND)?;
        assert_eq!(causes_takeover(fault.clone(), &mut cell)?, expected, "{fault:?}");
    }
    Ok(())
}

#[test]
fn last_node_of_a_zone_gets_the_failure_timeout() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &ZONE[..3], Crash::PowerLoss);
    cell.run_for(SECOND)?;
    assert!(!causes_takeover(Fault::Pause { nodes: vec![OWNER] }, &mut cell)?);
    Ok(())
}

#[test]
fn packet_loss_on_every_link_causes_no_takeover() -> TestResult {
    let mut cell =
        start_cell_with_options(CellOptions { has_gateways: true, ..CellOptions::default() })?;
    let (epoch, nodes) = (cell.get_epoch(GROUP), cell.list_nodes());
    let impairment = Impairment::PacketLoss { percent: 1 };
    cell.start_fault(&Fault::Impair { senders: nodes.clone(), recipients: nodes, impairment });
    cell.run_for(600 * SECOND)?;
    assert_eq!(cell.get_epoch(GROUP), epoch);
    Ok(())
}

#[test]
fn surviving_owner_stops_fetching_from_a_dark_zone_until_it_returns() -> TestResult {
    let list_avoided_sources = |cell: &mut Cell| {
        let sources = cell.get_writer(OWNER, GROUP).expect("the owner serves").list_page_sources();
        Vec::from_iter(sources.filter(|source| !source.is_responsive).map(|source| source.node))
    };
    let mut cell = start_cell()?;
    let pause = start_fault(&mut cell, Fault::Pause { nodes: list_nodes(&[3, 4, 5, 10]) });
    cell.run_for(SECOND * 3 / 10)?;
    assert_eq!(list_avoided_sources(&mut cell), [NodeId(3)]);
    cell.end_fault(&pause);
    cell.run_for(SECOND * 3 / 10)?;
    assert_eq!(list_avoided_sources(&mut cell), []);
    Ok(())
}

#[test]
fn group_and_map_are_repaired_within_2_s_of_losing_a_zone_and_a_node() -> TestResult {
    for node in 3..9 {
        let mut cell = start_cell()?;
        cell.run_for(SECOND)?;
        stop_nodes(&mut cell, &[&ZONE[..], &[node]].concat(), Crash::PowerLoss);
        let stall = measure_write(&mut cell)?;
        assert!(stall <= SECOND * 17 / 10, "node={node}, stall={stall}");
        cell.run_for(2 * SECOND - stall)?;
        assert_eq!(cell.get_placement(GroupId::MAP).members.len(), 7, "node={node}");
    }
    Ok(())
}

#[test]
fn cold_start_does_not_wait_again_for_nodes_that_were_absent() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &[0, 1, 2, 3, 9], Crash::PowerLoss);
    cell.run_for(6 * SECOND)?;
    for nodes in [list_nodes(&SURVIVORS), cell.list_nodes()] {
        cell.restart_nodes(&nodes, Crash::PowerLoss);
        let stall = measure_write(&mut cell)?;
        assert!(stall <= 3 * SECOND, "nodes={nodes:?}, stall={stall}");
    }
    Ok(())
}

#[test]
fn cold_start_waits_for_a_zone_that_only_rolled_back_disks_call_absent() -> TestResult {
    let mut cell = start_cell()?;
    let outage = stop_nodes(&mut cell, &ZONE, Crash::PowerLoss);
    cell.run_for(6 * SECOND)?;
    cell.start_fault(&Fault::TakeBackup { node: NodeId(3) });
    cell.end_fault(&outage);
    cell.run_for(2 * SECOND)?;
    stop_nodes(&mut cell, &ZONE, Crash::PowerLoss);
    cell.restart_nodes(&list_nodes(&SURVIVORS), Crash::PowerLoss);
    cell.restart_nodes(&[NodeId(3)], Crash::Rollback);
    cell.run_for(4 * SECOND)?;
    let replica = cell.get_replica_status(NodeId(3), GroupId::MAP).expect("the node runs");
    assert_ne!(replica.state, ReplicaState::Voting);
    assert_eq!(read_write_count(&mut cell)?, 1);
    Ok(())
}
