//! Page replicas whose disks differ in size, and a `log/` that is a mount of its own. Mounting needs
//! root; otherwise the tests skip.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::Duration;

use celldb_config::NodeConfig;
use celldb_control::get_status;
use celldb_control::status::NodeStatus;
use celldb_protocol::map::Role;
use tokio_postgres::Client;

use crate::full_disk::{
    DISK_FULL, SmallDisk, enter_mount_namespace, generate_incompressible_bytes,
};
use crate::harness::{TestRegion, connect, get_sqlstate, read_value, wait_until, write_value};
use crate::restore::{enable_archive, sum_metric, wait_until_current};

/// The page replica in zone a of the first, the third and every other database.
const NODE: &str = "cell1-log-a1";
const DISK_MIB: u64 = 96;
const RESERVE_MIB: u64 = DISK_MIB / 8;
const ROWS_PER_MIB: u64 = 256;

/// Starts a cell with two data groups, in which `subdirectory` of [`NODE`] and of its counterpart in
/// zone b are on `disks`, as far as there are any.
async fn start_region(disks: &[&SmallDisk], subdirectory: &str) -> TestRegion {
    TestRegion::start_with(1, |config, directory| {
        let cell = &mut config.cells[0];
        (cell.settings.group_count, cell.settings.log_disk_limit_mib) = (2, Some(4096));
        for (name, disk) in [NODE, "cell1-log-b1"].into_iter().zip(disks) {
            let node = cell.nodes.iter_mut().find(|node| node.name == name).unwrap();
            mount_directory(node, directory, subdirectory, disk);
        }
    })
    .await
}

/// Starts a cell in which `pages/` of each log node is on one of `disks`.
async fn start_region_on_own_disks(disks: &[SmallDisk]) -> TestRegion {
    TestRegion::start_with(1, |config, directory| {
        let cell = &mut config.cells[0];
        (cell.settings.group_count, cell.settings.log_disk_limit_mib) = (2, Some(4096));
        let nodes = cell.nodes.iter_mut().filter(|node| node.role == Role::Log);
        nodes.zip(disks).for_each(|(node, disk)| mount_directory(node, directory, "pages", disk));
    })
    .await
}

fn mount_directory(node: &mut NodeConfig, parent: &Path, subdirectory: &str, disk: &SmallDisk) {
    node.data_dir = parent.join(format!("small-{}", node.name));
    fs::create_dir_all(&node.data_dir).unwrap();
    fs::create_dir(disk.get_path("mount")).unwrap();
    symlink(disk.get_path("mount"), node.data_dir.join(subdirectory)).unwrap();
}

async fn create_documents(test: &TestRegion, name: &str) -> Client {
    let client = connect(&test.create_database(name).await).await.unwrap();
    client.batch_execute("CREATE TABLE documents (body bytea)").await.unwrap();
    client
}

async fn insert_documents(client: &Client, row_count: u64) -> Result<u64, String> {
    let sql = format!(
        "INSERT INTO documents SELECT substr($1::bytea, 1, 3840) FROM generate_series(1, {row_count})"
    );
    client.execute(&sql, &[&generate_incompressible_bytes()]).await.map_err(get_sqlstate)
}

async fn get_node_status(test: &TestRegion) -> NodeStatus {
    let nodes = get_status(test.get_config()).await.unwrap().nodes;
    nodes.into_iter().find(|node| node.name == NODE).unwrap()
}

fn check_that_no_write_has_waited(test: &TestRegion) {
    let log = fs::read_to_string(test.region.get_log_path(NODE)).unwrap();
    assert!(!log.contains("waits for free disk space"), "{log}");
}

/// Loads more pages than fit on the disk of [`NODE`] while that is down, and then starts it.
async fn overload_page_replica(test: &TestRegion, client: &Client) {
    test.region.kill_node(NODE).unwrap();
    for _ in 0..DISK_MIB * 3 / 2 {
        wait_until("the owner has noticed that the node is down", async || {
            insert_documents(client, ROWS_PER_MIB).await.is_ok()
        })
        .await;
    }
    test.region.start_node(NODE).unwrap();
}

async fn wait_for_problem(test: &TestRegion, prefix: &str) {
    wait_until(prefix, async || {
        let problems = get_node_status(test).await.problems;
        problems.iter().any(|problem| problem.starts_with(prefix))
    })
    .await;
}

#[tokio::test]
async fn returning_page_replica_recovers_after_table_is_dropped() {
    let Some(()) = enter_mount_namespace() else { return };
    let disk = SmallDisk::mount_with_size(DISK_MIB);
    let test = start_region(&[&disk], "pages").await;
    let client = create_documents(&test, "runaway").await;
    overload_page_replica(&test, &client).await;
    wait_for_problem(&test, "has no space to").await;
    client.batch_execute("DROP TABLE documents").await.unwrap();
    test.wait_until_healthy().await;
}

#[tokio::test]
async fn successor_returns_space_of_table_that_was_dropped_in_idle_database() {
    let Some(()) = enter_mount_namespace() else { return };
    let disk = SmallDisk::mount_with_size(2 * DISK_MIB);
    let test = start_region(&[&disk], "pages").await;
    let client = create_documents(&test, "runaway").await;
    for _ in 0..64 {
        insert_documents(&client, ROWS_PER_MIB).await.unwrap();
    }
    let count_used_mib = || 2 * DISK_MIB - disk.get_free_mib();
    wait_until("the replica has written most pages", async || count_used_mib() > 48).await;
    client.batch_execute("DROP TABLE documents").await.unwrap();
    drop(client);
    for node in test.get_config().cells[0].list_nodes(Role::Compute) {
        test.restart_node(&node.name);
    }
    wait_until("the space returns", async || count_used_mib() < 32).await;
}

#[tokio::test]
async fn returning_page_replica_keeps_its_reserve_and_recovers_after_deletion() {
    let Some(()) = enter_mount_namespace() else { return };
    let disk = SmallDisk::mount_with_size(DISK_MIB);
    let test = start_region(&[&disk], "pages").await;
    let url = test.create_database("shop").await;
    write_value(&url, 7).await;
    test.create_database("unused").await;
    overload_page_replica(&test, &create_documents(&test, "runaway").await).await;
    wait_for_problem(&test, "has no space to").await;
    check_that_no_write_has_waited(&test);

    test.run("db delete runaway").await.unwrap();
    test.wait_until_healthy().await;
    wait_until("the space returns", async || disk.get_free_mib() > DISK_MIB * 3 / 4).await;
    let nodes = test.get_config().cells[0].list_nodes(Role::Log);
    for node in nodes.filter(|node| node.zone == "c") {
        test.region.kill_node(&node.name).unwrap();
    }
    assert_eq!(read_value(&url).await, Ok(7));
    check_that_no_write_has_waited(&test);
}

#[tokio::test]
async fn load_stops_before_second_page_replica_is_full() {
    let Some(()) = enter_mount_namespace() else { return };
    let disks = [(); 2].map(|()| SmallDisk::mount_with_size(4 * DISK_MIB));
    let test = start_region(&disks.each_ref(), "pages").await;
    let other_client = create_documents(&test, "shop").await;
    test.create_database("unused").await;
    let client = create_documents(&test, "runaway").await;
    disks[0].set_free_space(4 * RESERVE_MIB * 3 / 2);
    for _ in 0..4 {
        assert_eq!(insert_documents(&client, ROWS_PER_MIB).await, Ok(ROWS_PER_MIB));
    }
    disks[1].set_free_space(4 * RESERVE_MIB * 3 / 2);
    wait_until("the load is refused", async || {
        insert_documents(&client, ROWS_PER_MIB).await == Err(DISK_FULL.to_owned())
    })
    .await;
    assert!(!get_node_status(&test).await.log.unwrap().is_disk_full);
    assert_eq!(insert_documents(&other_client, 1).await, Ok(1));
}

#[tokio::test]
async fn reports_refused_loads_and_accepts_dropped_table() {
    let Some(()) = enter_mount_namespace() else { return };
    let disks = [(); 2].map(|()| SmallDisk::mount_with_size(16 * DISK_MIB));
    let test = start_region(&disks.each_ref(), "pages").await;
    let client = create_documents(&test, "runaway").await;
    // The free list of these pages has more than 256 KiB.
    for _ in 0..36 {
        insert_documents(&client, 8 * ROWS_PER_MIB).await.unwrap();
    }
    wait_until("the replicas have written most pages", async || {
        disks.iter().all(|disk| disk.get_free_mib() < 16 * DISK_MIB - 220)
    })
    .await;
    // Loads stop at one and a half reserves, and these disks have 16 times the usual one.
    disks.iter().for_each(|disk| disk.set_free_space(24 * RESERVE_MIB));
    wait_until("the load is refused", async || {
        insert_documents(&client, ROWS_PER_MIB).await == Err(DISK_FULL.to_owned())
    })
    .await;
    wait_until("the status shows the refusals", async || {
        let nodes = get_status(test.get_config()).await.unwrap().nodes;
        let mut problems = nodes.iter().flat_map(|node| &node.problems);
        problems.any(|problem| problem.starts_with("refuses commits"))
    })
    .await;
    client.batch_execute("DROP TABLE documents").await.unwrap();
    test.wait_until_healthy().await;
}

#[tokio::test]
async fn dropped_table_frees_disks_below_their_reserve() {
    let Some(()) = enter_mount_namespace() else { return };
    let disks = [(); 9].map(|()| SmallDisk::mount_with_size(4 * DISK_MIB));
    let test = start_region_on_own_disks(&disks).await;
    let client = create_documents(&test, "runaway").await;
    client.batch_execute("CREATE TABLE payments (amount int)").await.unwrap();
    for _ in 0..64 {
        insert_documents(&client, ROWS_PER_MIB).await.unwrap();
    }
    let list_page_disks = || disks.iter().filter(|disk| disk.get_free_mib() < 4 * DISK_MIB - 56);
    wait_until("the replicas have written the pages", async || list_page_disks().count() == 3)
        .await;
    list_page_disks().for_each(|disk| disk.set_free_space(4 * RESERVE_MIB - 8));
    let insert_payment = async || {
        client.batch_execute("INSERT INTO payments VALUES (1)").await.map_err(get_sqlstate)
    };
    wait_until("writes are refused", async || insert_payment().await == Err(DISK_FULL.to_owned()))
        .await;
    let result = client.batch_execute("CREATE TABLE other ()").await;
    assert_eq!(result.map_err(get_sqlstate), Err(DISK_FULL.to_owned()));

    client.batch_execute("DROP TABLE documents").await.unwrap();
    wait_until("writes are accepted", async || insert_payment().await.is_ok()).await;
}

#[tokio::test]
async fn dropped_tables_below_reserve_leave_no_archive_gap() {
    let Some(()) = enter_mount_namespace() else { return };
    let disks = [(); 9].map(|()| SmallDisk::mount_with_size(1024));
    let test = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        let cell = &mut config.cells[0];
        (cell.settings.group_count, cell.settings.log_disk_limit_mib) = (2, Some(1024));
        cell.settings.archive_interval_ms = 5000;
        let nodes = cell.nodes.iter_mut().filter(|node| node.role == Role::Log);
        nodes.zip(&disks).for_each(|(node, disk)| node.data_dir = disk.get_path(&node.name));
    })
    .await;
    let client = connect(&test.create_database("shop").await).await.unwrap();
    for index in 0..6 {
        let sql = format!(
            "CREATE TABLE t{index} AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 6000) n"
        );
        client.batch_execute(&sql).await.unwrap();
    }
    wait_until_current(&test).await;
    disks.iter().for_each(|disk| disk.set_free_space(80));
    for index in 0..6 {
        tokio::time::sleep(Duration::from_secs(3)).await;
        client.batch_execute(&format!("DROP TABLE t{index}")).await.unwrap();
    }
    wait_until_current(&test).await;
    assert_eq!(sum_metric(&test, "gaps_total").await, 0.0);
}

#[tokio::test]
async fn dropped_table_takes_no_emergency_space() {
    let Some(()) = enter_mount_namespace() else { return };
    // The segments that truncation may yet free are smaller than a quarter of the reserve.
    let disks = [(); 9].map(|()| SmallDisk::mount_with_size(4 * DISK_MIB));
    let test = TestRegion::start_with(1, |config, directory| {
        let cell = &mut config.cells[0];
        (cell.settings.group_count, cell.settings.log_disk_limit_mib) = (2, Some(64));
        let nodes = cell.nodes.iter_mut().filter(|node| node.role == Role::Log);
        nodes.zip(&disks).for_each(|(node, disk)| mount_directory(node, directory, "log", disk));
    })
    .await;
    let client = create_documents(&test, "runaway").await;
    for _ in 0..8 {
        insert_documents(&client, ROWS_PER_MIB).await.unwrap();
    }
    disks.iter().for_each(SmallDisk::fill_space);
    wait_until("every log node reports a full disk", async || {
        let nodes = get_status(test.get_config()).await.unwrap().nodes.into_iter();
        nodes.filter_map(|node| node.log).filter(|log| log.is_disk_full).count() == disks.len()
    })
    .await;
    wait_until("writes are refused", async || {
        let result = client.batch_execute("INSERT INTO documents VALUES ('')").await;
        result.map_err(get_sqlstate) == Err(DISK_FULL.to_owned())
    })
    .await;
    // The replies to a read's quorum round carry the space of a write quorum.
    client.batch_execute("SELECT count(*) FROM documents").await.unwrap();
    let drop_table =
        async || client.batch_execute("DROP TABLE documents").await.map_err(get_sqlstate);
    assert_eq!(drop_table().await, Err(DISK_FULL.to_owned()));

    for disk in &disks {
        fs::remove_file(disk.get_path("filler")).unwrap();
    }
    wait_until("the table is dropped", async || drop_table().await.is_ok()).await;
}

#[tokio::test]
async fn reserve_follows_file_system_of_log() {
    let Some(()) = enter_mount_namespace() else { return };
    let disk = SmallDisk::mount_with_size(DISK_MIB);
    let test = start_region(&[&disk], "log").await;
    assert!(disk.get_path("mount/emergency-space").exists());
    disk.set_free_space(0);
    wait_until("the node reports a full disk", async || {
        get_node_status(&test).await.log.is_some_and(|log| log.is_disk_full)
    })
    .await;
    fs::remove_file(disk.get_path("filler")).unwrap();
    test.wait_until_healthy().await;
}
