//! Faults that leave a node running and partly reachable. Clients must commit while they last.

use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::log::LogBody;
use celldb_protocol::{DatabaseId, GroupId, NodeId, ZoneId};
use celldb_simulator::{
    Access, COMMIT_TIMEOUT, Cell, CellOptions, Crash, Fault, Impairment, SECOND, Violation,
};

use crate::harness::*;

const GROUP_COUNT: u16 = 12;
/// The compute nodes and gateways of zones 1 and 2.
const COMPUTE_NODES: [u32; 4] = [11, 12, 13, 14];
const GATEWAYS: [u32; 2] = [16, 17];

fn start_cell_with_clients() -> Result<Cell, Violation> {
    let options = CellOptions {
        compute_nodes_per_zone: 2,
        has_gateways: true,
        group_count: GROUP_COUNT,
        ..CellOptions::default()
    };
    let mut cell = Cell::new(1, options);
    cell.start_clients();
    cell.verify_availability(SECOND, COMMIT_TIMEOUT)?;
    Ok(cell)
}

/// Node 3 then owns the map.
fn start_cell_without_zone_0() -> Result<Cell, Violation> {
    let mut cell = start_cell_with_clients()?;
    cell.start_fault(&Fault::Stop { nodes: cell.list_zone(ZoneId(0)), crash: Crash::PowerLoss });
    cell.verify_availability(0, COMMIT_TIMEOUT)?;
    assert_eq!(cell.get_epoch(GroupId::MAP).node, NodeId(3));
    Ok(cell)
}

fn list_groups() -> impl Iterator<Item = GroupId> {
    (1..=GROUP_COUNT).map(GroupId)
}

fn count_replicas(cell: &Cell, node: u32) -> usize {
    let members = list_groups().flat_map(|group| &cell.get_placement(group).members);
    members.filter(|member| member.node == NodeId(node)).count()
}

fn count_owned_groups(cell: &Cell, node: u32) -> usize {
    list_groups().filter(|group| cell.get_epoch(*group).node == NodeId(node)).count()
}

#[test]
fn log_node_that_owners_cannot_use_is_replaced() -> TestResult {
    for log_node in [3, 7] {
        let (owners, node) = (list_nodes(&COMPUTE_NODES), NodeId(log_node));
        let impair = |impairment| Fault::Impair {
            senders: owners.clone(),
            recipients: vec![node],
            impairment,
        };
        for fault in [
            Fault::Cut { senders: owners.clone(), recipients: vec![node] },
            Fault::Cut { senders: vec![node], recipients: owners.clone() },
            impair(Impairment::Delay(SECOND / 5)),
            impair(Impairment::Delay(2 * SECOND)),
            impair(Impairment::PacketLoss { percent: 40 }),
            Fault::SlowDisk { node, job_duration: SECOND / 5 },
        ] {
            let mut cell = start_cell_without_zone_0()?;
            cell.start_fault(&fault);
            cell.verify_availability(9 * SECOND, COMMIT_TIMEOUT)?;
            assert_eq!(count_replicas(&cell, log_node), 0, "{fault:?}");
        }
    }
    Ok(())
}

#[test]
fn log_node_that_owners_reach_but_that_cannot_recover_is_replaced() -> TestResult {
    let mut cell = start_cell_without_zone_0()?;
    cut_links(&mut cell, &[7], &LOG_NODES);
    cell.restart_nodes(&[NodeId(7)], Crash::Kill);
    cell.verify_availability(SECOND, COMMIT_TIMEOUT).map(drop)
}

#[test]
fn only_owner_that_reaches_a_log_node_does_not_collect_its_groups() -> TestResult {
    for log_node in [3, 7] {
        let mut cell = start_cell_without_zone_0()?;
        let owned_count = count_owned_groups(&cell, 11);
        cut_links(&mut cell, &COMPUTE_NODES[1..], &[log_node]);
        cut_links(&mut cell, &[log_node], &COMPUTE_NODES[1..]);
        cell.verify_availability(SECOND, COMMIT_TIMEOUT)?;
        assert_eq!(count_owned_groups(&cell, 11), owned_count, "log_node={log_node}");
    }
    Ok(())
}

#[test]
fn map_leaves_an_owner_that_hears_no_compute_node_and_does_not_return() -> TestResult {
    let mut cell = start_cell()?;
    cut_links(&mut cell, &[9, 10, 11], &[0]);
    cell.run_for(3 * SECOND)?;
    assert_eq!(cell.get_epoch(GroupId::MAP).node, NodeId(3));
    stop_nodes(&mut cell, &[3], Crash::PowerLoss);
    cell.run_for(3 * SECOND / 2)?;
    assert_eq!(cell.get_epoch(GroupId::MAP).node, NodeId(6));
    Ok(())
}

/// Node 3 owns the map, and node 8 wins each tie for it. Neither gets a promise for its repair.
#[test]
fn losers_of_a_preemption_do_not_back_off_with_its_winner() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
    write_page(&mut cell)?;
    cell.hold_messages(|envelope| {
        [3, 8].contains(&envelope.sender.0)
            && matches!(get_body(envelope), Some(LogBody::Prepare { .. }))
    });
    stop_nodes(&mut cell, &[4], Crash::PowerLoss);
    let start_time = cell.get_time();
    write_page(&mut cell)?;
    let stall = cell.get_time() - start_time;
    assert!((4 * SECOND..5 * SECOND).contains(&stall), "stall={stall}");
    Ok(())
}

#[test]
fn nothing_moves_when_all_disks_are_slow() -> TestResult {
    let mut cell = start_cell_without_zone_0()?;
    let list_epochs =
        |cell: &Cell| Vec::from_iter(list_groups().map(|group| cell.get_epoch(group)));
    let epochs = list_epochs(&cell);
    for node in LOG_NODES.map(NodeId) {
        cell.start_fault(&Fault::SlowDisk { node, job_duration: SECOND / 5 });
    }
    cell.verify_availability(20 * SECOND, 2 * SECOND)?;
    assert_eq!(list_epochs(&cell), epochs);
    Ok(())
}

#[test]
fn clients_leave_a_zone_that_is_cut_off_or_slow() -> TestResult {
    let zone_nodes = start_cell_with_clients()?.list_zone(ZoneId(0));
    for faults in [
        vec![Fault::Isolate { nodes: zone_nodes.clone() }],
        vec![Fault::Isolate { nodes: [&zone_nodes[..], &[NodeId(3)]].concat() }],
        vec![
            Fault::Delay { nodes: zone_nodes.clone(), delay: SECOND },
            Fault::Cut { senders: zone_nodes.clone(), recipients: list_nodes(&COMPUTE_NODES) },
        ],
    ] {
        let mut cell = start_cell_with_clients()?;
        faults.iter().for_each(|fault| cell.start_fault(fault));
        cell.verify_availability(COMMIT_TIMEOUT, COMMIT_TIMEOUT)?;
    }
    Ok(())
}

#[test]
fn owner_that_most_gateways_cannot_reach_loses_its_groups() -> TestResult {
    let mut cell = start_cell_with_clients()?;
    cut_links(&mut cell, &GATEWAYS, &[9]);
    cell.verify_availability(3 * SECOND, COMMIT_TIMEOUT)?;
    assert_eq!(count_owned_groups(&cell, 9), 0);
    Ok(())
}

#[test]
fn takeovers_converge_under_any_delay() -> TestResult {
    for delay in [SECOND * 7 / 10, 2 * SECOND, 8 * SECOND] {
        let mut cell = start_cell()?;
        stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::Kill);
        cell.start_fault(&Fault::Delay { nodes: list_nodes(&[6, 7, 8]), delay });
        // Claims last once probes return. The takeover needs two more round trips.
        cell.run_for(4 * SECOND + 6 * delay)?;
        assert_eq!(cell.list_owners(GROUP).len(), 1, "delay={delay}");
        let epoch = cell.get_epoch(GROUP);
        cell.run_for(10 * delay)?;
        assert_eq!(cell.get_epoch(GROUP), epoch, "delay={delay}");
    }
    Ok(())
}

#[test]
fn repeated_prepare_gets_the_tail_again_only_after_its_loss() -> TestResult {
    let mut cell = start_cell()?;
    stop_nodes(&mut cell, &[0, 1, 2], Crash::Kill);
    cut_links(&mut cell, &MEMBERS, &[OWNER.0]);
    cell.get_writer(OWNER, GROUP)
        .expect("the owner serves")
        .append(CommitEncoder::new(DatabaseId(100), 0).finish());
    cell.run_for(SECOND / 10)?;
    stop_nodes(&mut cell, &[OWNER.0, 11], Crash::Kill);
    cell.hold_messages(|envelope| envelope.sender == NodeId(7) && get_body(envelope).is_some());
    cell.run_for(3 * SECOND)?;
    let lost_messages = cell.take_held_messages();
    let is_tail =
        |body: &&LogBody| matches!(body, LogBody::Promise { log, .. } if !log.tail.is_empty());
    assert_eq!(lost_messages.iter().filter_map(get_body).filter(is_tail).count(), 1);
    wait_for_owner(&mut cell, SUCCESSOR)
}

/// Node 3 is the page replica of its zone, and the other log nodes find it healthy.
fn cut_owner_from_page_replica(options: CellOptions) -> Result<Cell, Violation> {
    let mut cell = start_cell_with_options(options)?;
    cut_links(&mut cell, &[OWNER.0], &[3]);
    cut_links(&mut cell, &[3], &[OWNER.0]);
    Ok(cell)
}

#[test]
fn page_replica_that_the_owner_cannot_reach_is_replaced_after_the_replace_delay() -> TestResult {
    let options = CellOptions { replace_delay_ticks: 500, ..CellOptions::default() };
    let mut cell = cut_owner_from_page_replica(options)?;
    cell.run_for(4 * SECOND)?;
    assert_eq!(cell.get_placement(GROUP).generation, 0);
    cell.run_for(20 * SECOND)?;
    assert_eq!(cell.get_placement(GROUP).generation, 2);
    assert!(cell.get_placement(GROUP).members.iter().all(|member| member.node != NodeId(3)));
    Ok(())
}

#[test]
fn log_stays_bounded_while_the_owner_cannot_reach_a_page_replica() -> TestResult {
    let log_limit_bytes = 8 << 20;
    let mut cell =
        cut_owner_from_page_replica(CellOptions { log_limit_bytes, ..CellOptions::default() })?;
    // Together these are three times the limit.
    for _ in 0..100 {
        cell.execute_request(DATABASE, Access::LargeWrite(1))?;
        cell.run_for(SECOND / 4)?;
        assert!(
            cell.get_status(NodeId(4)).is_some_and(|status| status.log_bytes < log_limit_bytes)
        );
    }
    // Only the second copies of the other zones have been removed again, once.
    assert_eq!(cell.get_placement(GROUP).generation, 1);
    Ok(())
}

#[test]
fn restarted_nodes_that_cannot_reach_the_owner_of_the_map_vote() -> TestResult {
    let mut cell = start_cell()?;
    assert_eq!(cell.get_epoch(GroupId::MAP).node, NodeId(0));
    cut_links(&mut cell, &[0], &[6, 7, 8]);
    cut_links(&mut cell, &[6, 7, 8], &[0]);
    cell.restart_nodes(&list_nodes(&[6, 7, 8]), Crash::Kill);
    cell.wait_for_recovery(&list_nodes(&[6, 7, 8]))?;
    stop_nodes(&mut cell, &[3, 4, 5], Crash::PowerLoss);
    assert_eq!(write_page(&mut cell)?, 2);
    Ok(())
}

/// A restarted replica reports that it votes, but sends no promise in its first 420 ms.
#[test]
fn log_node_in_a_crash_loop_does_not_block_takeovers() -> TestResult {
    for uptime in [SECOND / 4, SECOND / 3, 2 * SECOND / 5, SECOND / 2, SECOND] {
        let mut cell = start_cell()?;
        let run_cycle = |cell: &mut Cell| {
            let stop = stop_nodes(cell, &[4], Crash::Kill);
            cell.run_for(SECOND / 20)?;
            cell.end_fault(&stop);
            cell.run_for(uptime)
        };
        run_cycle(&mut cell)?;
        stop_nodes(&mut cell, &[0, 1, 2, OWNER.0], Crash::PowerLoss);
        let deadline = cell.get_time() + COMMIT_TIMEOUT;
        while cell.list_owners(GROUP).is_empty() {
            assert!(cell.get_time() < deadline, "uptime={uptime}");
            run_cycle(&mut cell)?;
        }
    }
    Ok(())
}
