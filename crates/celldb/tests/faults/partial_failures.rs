//! A second fault while a zone is dark, so that every quorum depends on the faulty log node.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use celldb_bench::faults::{LocalCell, PROMISED_RECOVERY_TIME, StoppedThread, list_hosts};
use celldb_control::status::RegionStatus;
use celldb_launcher::{LocalLayout, LocalNode};
use tokio::time::sleep;

use crate::harness::*;

const DATABASE_COUNT: usize = 24;

/// Returns the nodes whose names contain any of `patterns`.
fn find_nodes(cell: &LocalCell, patterns: &[&str]) -> Vec<LocalNode> {
    cell.find_nodes(|node| patterns.iter().any(|pattern| node.name.contains(pattern)))
}

async fn kill_zone_a(cell: &LocalCell) -> TestResult {
    cell.wait_until_healthy().await?;
    cell.kill_nodes(&cell.find_nodes(|node| node.zone == "a"))
}

async fn wait_for_status(
    cell: &LocalCell,
    condition: &str,
    timeout: Duration,
    is_met: impl Fn(&RegionStatus) -> bool,
) -> TestResult {
    let deadline = Instant::now() + timeout;
    while !is_met(&cell.get_status().await?) {
        ensure!(Instant::now() < deadline, "timed out waiting until {condition}");
        sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// Waits until no placement group uses `log_node`, and `status` says what is wrong with it.
async fn wait_for_replacement(cell: &LocalCell, log_node: &LocalNode) -> TestResult {
    wait_for_status(cell, "the log node is replaced", PROMISED_RECOVERY_TIME, |status| {
        status.cells[0].groups[1..].iter().all(|group| !group.replicas.contains(&log_node.name))
            && status
                .nodes
                .iter()
                .any(|node| node.name == log_node.name && !node.problems.is_empty())
    })
    .await
}

#[test]
fn log_node_that_receives_nothing_from_owners_is_replaced() -> TestResult {
    run_with_private_network(create_layout(), DATABASE_COUNT, async |cell| {
        kill_zone_a(cell).await?;
        let (owners, log_nodes) = (find_nodes(cell, &["compute"]), find_nodes(cell, &["log-c2"]));
        let cut_links = async {
            cell.get_packet_filter()?.drop_packets(
                &list_hosts(&owners),
                &list_hosts(&log_nodes),
                100,
            )?;
            wait_for_replacement(cell, &log_nodes[0]).await
        };
        let (sale, load) = run_sale(cell, create_sale_options(4 * SALE_PHASE), cut_links).await?;
        check_sale(sale, load).await
    })
}

/// That log node also owns the cell map, and does not hear the demands of the other owners.
#[test]
fn log_node_that_one_owner_reaches_does_not_attract_all_groups_to_it() -> TestResult {
    let layout = LocalLayout { compute_nodes_per_zone: 2, ..create_layout() };
    run_with_private_network(layout, DATABASE_COUNT, async |cell| {
        kill_zone_a(cell).await?;
        let (owners, log_nodes) =
            (find_nodes(cell, &["compute-b2", "compute-c"]), find_nodes(cell, &["log-b1"]));
        let cut_links = async {
            cell.get_packet_filter()?.drop_both_ways(
                &list_hosts(&owners),
                &list_hosts(&log_nodes),
                100,
            )
        };
        let (sale, load) = run_sale(cell, create_sale_options(4 * SALE_PHASE), cut_links).await?;
        check_sale(sale, load).await?;
        wait_for_status(cell, "no node owns half of the groups", PROMISED_RECOVERY_TIME, |status| {
            status
                .nodes
                .iter()
                .all(|node| 2 * node.owned_group_count < status.cells[0].groups.len())
        })
        .await
    })
}

#[test]
fn log_node_with_slow_disk_is_replaced() -> TestResult {
    /// A write and an `fdatasync` at 10 operations per second.
    const FLUSH_DURATION: Duration = Duration::from_millis(400);
    run_with_cell(create_layout(), DATABASE_COUNT, async |cell| {
        kill_zone_a(cell).await?;
        let log_node = find_nodes(cell, &["log-c2"]).remove(0);
        let delay_flushes = async {
            loop {
                let threads = StoppedThread::stop_by_name(
                    log_node.pid.context("the log node has exited")?,
                    "flush",
                )?;
                sleep(FLUSH_DURATION).await;
                drop(threads);
                sleep(Duration::from_millis(5)).await;
            }
        };
        let slow_disk_down = async {
            tokio::select! {
                result = delay_flushes => result,
                result = wait_for_replacement(cell, &log_node) => result,
            }
        };
        let (sale, load) =
            run_sale(cell, create_sale_options(6 * SALE_PHASE), slow_disk_down).await?;
        check_sale(sale, load).await
    })
}

/// The round trip exceeds the failure timeout and the transport's timeouts, and no spare is faster.
#[test]
fn takeovers_complete_when_every_quorum_needs_two_seconds() -> TestResult {
    const ROUND_TRIP: Duration = Duration::from_secs(2);
    run_with_private_network(create_layout(), 1, async |cell| {
        let mut client = create_client(cell, "b");
        create_counter(&mut client).await?;
        kill_zone_a(cell).await?;
        let owners = find_nodes(cell, &["compute-b", "compute-c"]);
        cell.kill_nodes(&owners)?;
        cell.get_packet_filter()?
            .delay_packets(&list_hosts(&find_nodes(cell, &["log-c"])), ROUND_TRIP / 2)?;
        cell.start_nodes(&owners)?;
        let sql = "UPDATE counter SET value = 2 RETURNING value";
        let values =
            client.run_with_retries(async |connection| query_values(connection, sql).await);
        assert_eq!(values.await?, [2]);
        Ok(())
    })
}

#[test]
fn five_survivors_repair_the_cell_map_and_restart_without_a_new_machine() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        let mut client = create_client(cell, "b");
        create_counter(&mut client).await?;
        kill_zone_a(cell).await?;
        cell.destroy_nodes(&find_nodes(cell, &["log-b3"]))?;
        let has_seven_replicas =
            |status: &RegionStatus| status.cells[0].groups[0].replicas.len() == 7;
        wait_for_status(cell, "the map is repaired", PROMISED_RECOVERY_TIME, has_seven_replicas)
            .await?;

        let survivors = cell.find_nodes(|node| node.pid.is_some());
        for (nodes, expected) in [find_nodes(cell, &["log-b2"]), survivors].iter().zip(2..) {
            cell.kill_nodes(nodes)?;
            cell.start_nodes(nodes)?;
            let sql = format!("UPDATE counter SET value = {expected} WHERE value = {expected} - 1");
            client.run_with_retries(async |connection| connection.query(&sql).await).await?;
            assert_eq!(read_counter(&mut client).await?, [expected]);
        }

        cell.heal()?;
        let is_map_whole =
            |status: &RegionStatus| status.cells[0].groups[0].caught_up_replicas.len() == 9;
        wait_for_status(cell, "the map is whole", PROMISED_RECOVERY_TIME, is_map_whole).await
    })
}
