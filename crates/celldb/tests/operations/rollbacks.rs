//! Missing or contradictory evidence about disks and names stops a cell until an operator decides.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_config::{ArchiveLocation, NodeConfig};
use celldb_control::get_status;
use celldb_protocol::admin::AdminMessage;
use celldb_protocol::identity::IncarnationChange;
use celldb_protocol::map::Role;
use celldb_protocol::{CellIncarnation, DatabaseId, NodeId};
use celldb_transport::{Channel, Network};
use tokio::task::LocalSet;

use crate::harness::{
    TestRegion, connect, list_files, read_value, replace_hosts, wait_until, write_value,
};
use crate::maintenance::fetch_page;
use crate::restore::{wait_until_current, wait_until_truncated};
use crate::snapshots::*;

const ACCEPT_COMMAND: &str = "accept-state --cell cell1";
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

async fn set_value(url: &str, value: i32) {
    wait_until("the update commits", async || {
        let Ok(client) = connect(url).await else { return false };
        client.batch_execute(&format!("UPDATE item SET value = {value}")).await.is_ok()
    })
    .await;
}

/// Reads from the start of the cell on, and fails at the first answer.
pub async fn wait_for_refusal(url: &str) {
    wait_until("the cell refuses clients", async || {
        connect(url).await.map(drop).expect_err("the cell has admitted a client") == "55000"
    })
    .await;
}

async fn wait_for_value(url: &str, expected: i32) {
    let has_value = async || read_value(url).await.map(|value| assert_eq!(value, expected)).is_ok();
    wait_until("the database answers", has_value).await;
}

pub async fn wait_for_failed_status(region: &TestRegion, command: &str) {
    wait_until(&format!("status names `celldb {command}`"), async || {
        region
            .run("status")
            .await
            .is_err_and(|error| error.contains(&format!("`celldb {command}`")))
    })
    .await;
}

pub async fn wait_for_alert(region: &TestRegion, metric: &str) {
    wait_until(&format!("{metric} is 1"), async || {
        let page = fetch_page(&region.get_config().control.address, "/metrics").await;
        page.lines().any(|line| line.starts_with(metric) && line.ends_with(" 1"))
    })
    .await;
}

async fn restart_with_snapshots(region: &TestRegion, nodes: &[&NodeConfig]) {
    kill_nodes(region, nodes);
    take_snapshots(nodes);
    start_nodes(region, nodes);
    region.wait_until_healthy().await;
}

/// Moves `shop` to cell2, where its value becomes 2. Then it starts cell1 from snapshots with the value
/// 1, on rebooted machines and beside a new control process. Returns the old and the new URL.
async fn roll_back_source_of_move(region: &TestRegion) -> [String; 2] {
    let (old_url, nodes) =
        (region.create_database("shop --cell cell1").await, select_nodes(region, |_| true));
    write_value(&old_url, 1).await;
    restart_with_snapshots(region, &nodes).await;
    let new_url = region.run("db move --cell cell2 shop").await.unwrap().trim_end().to_owned();
    set_value(&new_url, 2).await;
    if region.get_config().cells[0].archive.is_some() {
        wait_until_current(region).await;
    }
    kill_nodes(region, &nodes);
    restore_snapshots(&nodes);
    remove_flush_proofs(&nodes);
    region.restart_node("control");
    start_nodes(region, &nodes);
    [old_url, new_url]
}

async fn assert_name_is_refused(region: &TestRegion) {
    for command in [
        "delete shop",
        "url shop",
        "url --read-only shop",
        "rotate-password shop",
        "revoke-old-passwords shop",
        "move --cell cell1 shop",
        "move --cell cell2 shop",
        "export shop",
        "connections shop",
        "disconnect shop",
        "unquarantine shop",
        "restore shop copy",
        "list",
    ] {
        let error = region.run(&format!("db {command}")).await.expect_err(command);
        assert!(
            error.contains("cell1 and cell2 each hold a database named \"shop\""),
            "{command}: {error}"
        );
    }
}

#[tokio::test]
async fn archive_stops_cell_that_was_rolled_back_to_before_a_move() {
    let region = TestRegion::start_with(2, |config, directory| {
        for cell in &mut config.cells {
            cell.archive = Some(ArchiveLocation::Directory(directory.join(&cell.name)));
        }
    })
    .await;
    let other_url = region.create_database("other --cell cell1").await;
    write_value(&other_url, 7).await;
    let [old_url, new_url] = roll_back_source_of_move(&region).await;
    wait_for_refusal(&old_url).await;
    wait_for_refusal(&other_url).await;
    wait_for_failed_status(&region, ACCEPT_COMMAND).await;
    assert_name_is_refused(&region).await;
    for command in ["db delete other", "db create new --cell cell1"] {
        assert!(
            region.run(command).await.unwrap_err().contains("`celldb accept-state"),
            "{command}"
        );
    }
    region.create_database("first second third fourth").await;

    region.region.kill_node("control").unwrap();
    region.run(ACCEPT_COMMAND).await.unwrap();
    wait_for_value(&other_url, 7).await;
    wait_for_refusal(&old_url).await;
    region.region.start_node("control").unwrap();
    wait_for_failed_status(&region, "db delete --cell CELL shop").await;
    wait_until("control answers", async || region.run("db url other").await.is_ok()).await;
    assert_name_is_refused(&region).await;
    let router = region.get_config().routers.iter().find(|router| router.cell.is_none()).unwrap();
    assert_eq!(read_value(&replace_hosts(&new_url, &router.client_address)).await, Ok(2));

    wait_until_current(&region).await;
    let duplicate_time = Timestamp::now();
    wait_until_current(&region).await;
    region.run("db delete --cell cell1 shop").await.unwrap();
    assert_eq!(region.run("db url shop").await, Ok(format!("{new_url}\n")));
    assert_eq!(read_value(&new_url).await, Ok(2));
    region.run("status --wait 50").await.unwrap();

    // Both archives have a database of that name at `duplicate_time`.
    region.run("db delete shop").await.unwrap();
    for (arguments, expected) in [("current", 2), ("outdated --source-cell cell1", 1)] {
        let url = region.run(&format!("db restore shop {arguments} --time {duplicate_time}")).await;
        assert_eq!(read_value(url.unwrap().trim_end()).await, Ok(expected));
    }
}

#[tokio::test]
async fn no_command_acts_on_name_of_two_cells_after_undetectable_rollback() {
    let region = TestRegion::start(2).await;
    let [_, new_url] = roll_back_source_of_move(&region).await;
    wait_for_failed_status(&region, "db delete --cell CELL shop").await;
    assert_name_is_refused(&region).await;
    wait_for_alert(&region, "celldb_duplicate_names").await;
    assert_eq!(read_value(&new_url).await, Ok(2));
}

/// The cell has no archive, and keeps the evidence of only one role.
async fn check_rollback_with_witness(witness: Role) {
    let region = TestRegion::start(1).await;
    let (url, nodes) = (region.create_database("shop").await, select_nodes(&region, |_| true));
    write_value(&url, 1).await;
    assert!(region.run(ACCEPT_COMMAND).await.unwrap_err().contains("waits for no decision"));
    restart_with_snapshots(&region, &nodes).await;
    set_value(&url, 2).await;
    for index in 0..20 {
        region.create_database(&format!("lost{index}")).await;
    }
    // Compute nodes store the counters once per second.
    tokio::time::sleep(Duration::from_secs(3)).await;
    kill_nodes(&region, &nodes);
    restore_snapshots(&select_nodes(&region, |node| {
        node.role == Role::Log || node.role != witness
    }));
    if witness != Role::Log {
        remove_flush_proofs(&nodes);
    }
    if witness != Role::Control {
        region.restart_node("control");
    }
    start_nodes(&region, &nodes);
    // No cold start waits for control.
    if witness == Role::Control {
        wait_for_failed_status(&region, ACCEPT_COMMAND).await;
        wait_until("the gateways have the map", async || connect(&url).await.is_err()).await;
    }
    wait_for_refusal(&url).await;
    kill_nodes(&region, &nodes);
    start_nodes(&region, &nodes);
    wait_for_refusal(&url).await;

    region.run(ACCEPT_COMMAND).await.unwrap();
    wait_for_value(&url, 1).await;
    region.run("status --wait 50").await.unwrap();
    wait_until("control has the map", async || region.run("db list").await == Ok("shop\n".into()))
        .await;
    kill_nodes(&region, &nodes);
    start_nodes(&region, &nodes);
    wait_for_value(&url, 1).await;
}

#[tokio::test]
async fn flush_proofs_stop_cell_that_was_rolled_back() {
    check_rollback_with_witness(Role::Log).await;
}

#[tokio::test]
async fn compute_nodes_stop_cell_that_was_rolled_back() {
    check_rollback_with_witness(Role::Compute).await;
}

#[tokio::test]
async fn control_stops_cell_that_was_rolled_back() {
    check_rollback_with_witness(Role::Control).await;
}

/// Only zone a has the last commit, and nothing that starts knows that.
#[tokio::test]
async fn cold_start_without_zone_and_evidence_waits_and_override_keeps_absent_disks() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    write_value(&url, 1).await;
    let [zone_a, zone_b, zone_c] =
        ["a", "b", "c"].map(|zone| select_nodes(&region, |node| node.zone == zone));
    restart_with_snapshots(&region, &zone_b).await;
    kill_nodes(&region, &zone_c);
    set_value(&url, 2).await;
    kill_nodes(&region, &[&zone_a[..], &zone_b].concat());
    restore_snapshots(&zone_b);
    remove_flush_proofs(&zone_b);
    remove_directories(&select_nodes(&region, |node| node.role == Role::Compute));
    start_nodes(&region, &[zone_b, zone_c].concat());
    wait_for_failed_status(&region, ACCEPT_COMMAND).await;
    wait_for_alert(&region, "celldb_cell_unverified_disks").await;
    read_value(&url).await.unwrap_err();

    region.region.kill_node("control").unwrap();
    region.run(ACCEPT_COMMAND).await.unwrap();
    wait_for_value(&url, 1).await;
    set_value(&url, 3).await;

    let excluded_nodes = select_nodes(&region, |node| node.zone == "a" && node.role == Role::Log);
    let read_logs = || {
        let paths = excluded_nodes.iter().flat_map(|node| list_files(&node.data_dir.join("log")));
        Vec::from_iter(paths.map(|path| fs::read(path).unwrap()))
    };
    let logs = read_logs();
    start_nodes(&region, &zone_a);
    let mut exit_count = 0;
    wait_until("the log nodes of zone a refuse their directories", async || {
        exit_count += region.region.reap_exited_nodes().len();
        exit_count == excluded_nodes.len()
    })
    .await;
    assert!(read_logs() == logs, "a log with the other history has changed");
    remove_directories(&excluded_nodes);
    start_nodes(&region, &excluded_nodes);
    region.wait_until_healthy().await;
    assert_eq!(read_value(&url).await, Ok(3));
}

/// The disks contradict each other, so that too few count even with every node present.
#[tokio::test]
async fn override_starts_cell_from_snapshots_of_different_times() {
    let region = TestRegion::start(1).await;
    let (url, nodes) = (region.create_database("shop").await, select_nodes(&region, |_| true));
    write_value(&url, 1).await;
    let old_nodes = select_nodes(&region, |node| node.zone != "a");
    restart_with_snapshots(&region, &old_nodes).await;
    set_value(&url, 2).await;
    // The log nodes of zone a store the later counters of their peers.
    tokio::time::sleep(Duration::from_secs(2)).await;
    kill_nodes(&region, &nodes);
    restore_snapshots(&old_nodes);
    start_nodes(&region, &nodes);
    wait_for_failed_status(&region, ACCEPT_COMMAND).await;
    assert!(get_status(region.get_config()).await.unwrap().cells[0].has_unverified_disks);
    region.run(ACCEPT_COMMAND).await.unwrap();
    wait_for_value(&url, 2).await;
    region.wait_until_healthy().await;
}

#[tokio::test]
async fn override_continues_after_interruption_before_restart_of_log_nodes() {
    let region = TestRegion::start(1).await;
    let (url, nodes) = (region.create_database("shop").await, select_nodes(&region, |_| true));
    write_value(&url, 1).await;
    restart_with_snapshots(&region, &nodes).await;
    set_value(&url, 2).await;
    kill_nodes(&region, &nodes);
    restore_snapshots(&nodes);
    start_nodes(&region, &nodes);
    wait_for_failed_status(&region, ACCEPT_COMMAND).await;
    LocalSet::new().run_until(store_new_incarnation(&region)).await;
    region.run(ACCEPT_COMMAND).await.unwrap();
    wait_for_value(&url, 1).await;
}

/// Takes the first step of `accept-state`.
async fn store_new_incarnation(region: &TestRegion) {
    let network = Network::connect(region.get_config(), "cell1").unwrap();
    let nodes = BTreeSet::from_iter(network.list_peers(Role::Log));
    let fetch_incarnation = async |node, request: &AdminMessage| match network
        .send_request(node, Channel::Admin, request, REPLY_TIMEOUT)
        .await
    {
        Ok(AdminMessage::DirectoryOrigin(origin)) => origin?.incarnation,
        _ => None,
    };
    let first_node = *nodes.first().unwrap();
    let previous = fetch_incarnation(first_node, &AdminMessage::GetDirectoryOrigin).await.unwrap();
    let next = CellIncarnation(!previous.0);
    let request =
        AdminMessage::ChangeIncarnation(IncarnationChange { previous, next, nodes: nodes.clone() });
    for node in nodes {
        let has_stored_change = async || fetch_incarnation(node, &request).await == Some(next);
        wait_until("the log node has stored the change", has_stored_change).await;
    }
}

/// The latest snapshot is that of a tail replica, which has truncated the records that the others lack.
#[tokio::test]
async fn override_continues_from_longest_log_that_pages_connect_to() {
    let region = TestRegion::start(1).await;
    let (url, nodes) = (region.create_database("shop").await, select_nodes(&region, |_| true));
    write_value(&url, 1).await;
    let late_id = find_last_member(&region, false).await;
    let early_nodes = select_nodes(&region, |node| node.id != late_id);
    restart_with_snapshots(&region, &early_nodes).await;
    set_value(&url, 2).await;
    wait_until_truncated(&region).await;
    kill_nodes(&region, &nodes);
    restore_snapshots(&early_nodes);
    start_nodes(&region, &nodes);
    wait_for_failed_status(&region, ACCEPT_COMMAND).await;
    region.run(ACCEPT_COMMAND).await.unwrap();
    wait_for_value(&url, 1).await;
    set_value(&url, 3).await;
    region.wait_until_healthy().await;
}

/// Returns a member in zone c of the first database's group.
async fn find_last_member(region: &TestRegion, keeps_pages: bool) -> NodeId {
    let map = region.read_map("cell1").await;
    let members = &map.groups[&map.databases[&DatabaseId(1)].group].members;
    members.iter().rfind(|member| member.keeps_pages == keeps_pages).unwrap().node
}

/// Nothing that starts has evidence of the rollback, until the page replica of zone c returns.
#[tokio::test]
async fn late_replica_discards_its_fork_and_lost_database_ids_are_not_reused() {
    let region = TestRegion::start(1).await;
    let (url, nodes) = (region.create_database("shop").await, select_nodes(&region, |_| true));
    write_value(&url, 1).await;
    // The compute nodes store their first counters, with which the cell starts without one node.
    tokio::time::sleep(Duration::from_secs(3)).await;
    restart_with_snapshots(&region, &nodes).await;
    region.create_database("lost").await;
    let lost_id = region.read_map("cell1").await.last_database_id;
    let late_id = find_last_member(&region, true).await;
    let (late_nodes, early_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().partition(|node| node.id == late_id);
    for value in 2..60 {
        set_value(&url, value).await;
    }
    kill_nodes(&region, &nodes);
    restore_snapshots(&early_nodes);
    remove_flush_proofs(&nodes);
    region.restart_node("control");
    start_nodes(&region, &early_nodes);
    wait_for_value(&url, 1).await;
    // The late replica would skip this update, and apply those of the other table.
    set_value(&url, 100).await;
    let client = connect(&url).await.unwrap();
    client.batch_execute("CREATE TABLE events (id int)").await.unwrap();
    for _ in 0..100 {
        client.batch_execute("INSERT INTO events VALUES (1)").await.unwrap();
    }

    start_nodes(&region, &late_nodes);
    wait_for_failed_status(&region, ACCEPT_COMMAND).await;
    region.run(ACCEPT_COMMAND).await.unwrap();
    region.wait_until_healthy().await;
    let zone = &late_nodes[0].zone;
    kill_nodes(&region, &select_nodes(&region, |node| node.role == Role::Compute));
    start_nodes(
        &region,
        &select_nodes(&region, |node| node.role == Role::Compute && node.zone == *zone),
    );
    wait_for_value(&url, 100).await;

    region.create_database("new").await;
    assert!(region.read_map("cell1").await.last_database_id > lost_id);
}

/// The duplicate name gives the command something to accept before the archive shows the rollback.
#[tokio::test]
async fn acceptance_does_not_succeed_before_the_comparison_with_the_archive() {
    let region = TestRegion::start_with(2, |config, directory| {
        for cell in &mut config.cells {
            cell.settings.archive_interval_ms = 500;
            cell.archive = Some(ArchiveLocation::Directory(directory.join(&cell.name)));
        }
    })
    .await;
    let url = region.create_database("other --cell cell1").await;
    write_value(&url, 7).await;
    roll_back_source_of_move(&region).await;
    let compute_nodes = select_nodes(&region, |node| node.role == Role::Compute);
    kill_nodes(&region, &compute_nodes);
    let result = region.run(ACCEPT_COMMAND).await;
    start_nodes(&region, &compute_nodes);
    if result.is_err() {
        wait_for_failed_status(&region, ACCEPT_COMMAND).await;
        wait_for_refusal(&url).await;
        region.run(ACCEPT_COMMAND).await.unwrap();
    }
    wait_for_value(&url, 7).await;
}
