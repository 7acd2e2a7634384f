//! The archive and `celldb db restore`.

mod clocks;
mod damage;
mod exact_times;
mod export;
mod freshness;
mod identity;
mod mock_s3;
mod names;
mod random_times;
mod retention;
mod s3;
mod staging;
mod takeover;

use std::cell::Cell;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_config::{ArchiveLocation, CellConfig, NodeConfig, RegionConfig};
use celldb_control::get_status;
use celldb_protocol::history::EpochHistory;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{GroupId, Lsn};
use celldb_transport::{Channel, Network};
use futures_util::future::join_all;
use tokio::task::LocalSet;
use tokio_postgres::Client;

use self::mock_s3::{MockS3, Verdict};
use crate::harness::{
    TestRegion, build_failure, connect, get_sqlstate, list_files, read_value, wait_until,
    write_value,
};
use crate::maintenance::fetch_page;

const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
const SCHEMA: &str = "
    CREATE TABLE entries (id serial PRIMARY KEY, amount numeric(12, 2), note text);
    CREATE INDEX ON entries (amount);
    CREATE TABLE totals (entry_count integer);
    INSERT INTO totals VALUES (0)";

pub fn enable_archive(config: &mut RegionConfig, directory: &Path) {
    config.cells[0].archive = Some(ArchiveLocation::Directory(directory.join("archive")));
    config.cells[0].settings.archive_interval_ms = 100;
}

fn get_archive_path(region: &TestRegion) -> PathBuf {
    region.directory.path().join("archive")
}

/// Returns the files of the archive that are below `directory` of their history.
fn list_objects(region: &TestRegion, directory: &str) -> Vec<PathBuf> {
    let mut paths = list_files(&get_archive_path(region));
    paths.retain(|path| path.ancestors().any(|ancestor| ancestor.ends_with(directory)));
    // A file has a temporary name until it is complete.
    paths.retain(|path| !path.to_str().unwrap().contains('#'));
    paths
}

fn list_log_nodes(region: &TestRegion) -> impl Iterator<Item = &NodeConfig> {
    region.get_config().cells[0].list_nodes(Role::Log)
}

async fn read_metric(region: &TestRegion, name: &str) -> Vec<f64> {
    read_node_metric(list_log_nodes(region), name).await
}

/// Returns the values of the metric `celldb_archive_{name}` on those of `nodes` that export it.
async fn read_node_metric(nodes: impl Iterator<Item = &NodeConfig>, name: &str) -> Vec<f64> {
    let pages = nodes.map(|node| fetch_page(&node.address, "/metrics"));
    let (text, prefix) = (join_all(pages).await.concat(), format!("celldb_archive_{name}{{"));
    let lines = text.lines().filter(|line| line.starts_with(&prefix));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).collect()
}

pub async fn sum_metric(region: &TestRegion, name: &str) -> f64 {
    read_metric(region, name).await.iter().sum()
}

/// Starts every process again with an empty `data_dir`.
async fn rebuild_region(region: &TestRegion) {
    for process in region.get_config().list_processes() {
        region.region.kill_node(process.name).unwrap();
        fs::remove_dir_all(process.data_dir).unwrap();
    }
    for process in region.get_config().list_processes() {
        region.region.start_node(process.name).unwrap();
    }
    region.region.wait_until_serving().await.unwrap();
}

pub async fn wait_until_current(region: &TestRegion) {
    join_all(region.get_config().cells.iter().map(wait_until_cell_is_current)).await;
}

async fn wait_until_cell_is_current(cell: &CellConfig) {
    wait_until_nodes_are_current(&Vec::from_iter(cell.list_nodes(Role::Log))).await;
}

/// Waits until the archive of the log `nodes` has the present, and every database has a base.
async fn wait_until_nodes_are_current(nodes: &[&NodeConfig]) {
    let seconds = Timestamp::now().as_millisecond() as f64 / 1e3;
    let read_values = async |name| read_node_metric(nodes.iter().copied(), name).await;
    wait_until(&format!("the archive of {} is current", nodes[0].name), async || {
        read_values("time_seconds").await.iter().any(|&time| time > seconds)
            && read_values("due_bases").await.iter().all(|&count| count == 0.0)
    })
    .await;
}

/// Returns the option for a time after which the tolerance of a restore permits no commit to be
/// missing that has been acknowledged so far.
async fn wait_past_tolerance() -> String {
    tokio::time::sleep(Duration::from_millis(3200)).await;
    format!("--time {}", Timestamp::now())
}

/// Appends `count` numbered entries in one transaction.
async fn add_entries(client: &Client, count: i32) {
    let sql = format!(
        "INSERT INTO entries (amount, note) SELECT (entry_count + n) / 100.0, repeat('x', 1000)
             FROM totals, generate_series(1, {count}) AS n;
         UPDATE totals SET entry_count = entry_count + {count}"
    );
    client.batch_execute(&sql).await.unwrap();
}

/// Checks row by row that the database is a prefix of the history, and returns its length.
async fn count_entries(url: &str) -> i32 {
    let client = connect(url.trim_end()).await.unwrap();
    let count = client.query_one("SELECT entry_count FROM totals", &[]).await.unwrap().get(0);
    let sql = "SELECT (amount * 100)::integer, length(note) FROM entries ORDER BY amount";
    let rows = client.query(sql, &[]).await.unwrap();
    assert!(
        rows.iter().map(|row| (row.get(0), row.get(1))).eq((1..=count).map(|n: i32| (n, 1000)))
    );
    count
}

async fn create_source(region: &TestRegion) -> Client {
    let client = connect(&region.create_database("shop").await).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();
    client
}

/// Restores `shop` with `options`, and returns its number of entries.
async fn restore(region: &TestRegion, options: &str) -> Result<i32, String> {
    let url = region.run(format!("db restore shop copy {options}").trim_end()).await?;
    let count = count_entries(&url).await;
    region.run("db delete copy").await.unwrap();
    Ok(count)
}

async fn wait_until_archived(region: &TestRegion, count: i32) {
    wait_until("the entries are archived", async || {
        // The newest state may precede the schema, which `count_entries` requires.
        let Ok(url) = region.run("db restore shop probe").await else { return false };
        let row = connect(url.trim_end())
            .await
            .unwrap()
            .query_one("SELECT entry_count FROM totals", &[])
            .await;
        region.run("db delete probe").await.unwrap();
        match row.map_err(get_sqlstate) {
            Err(sqlstate) if sqlstate == "42P01" => false,
            row => row.unwrap().get::<_, i32>(0) == count,
        }
    })
    .await;
}

/// Waits until no replica of group 1, which holds `shop`, needs any record for the cell that has
/// been committed so far.
pub async fn wait_until_truncated(region: &TestRegion) {
    wait_until_truncated_on(region, &Vec::from_iter(list_log_nodes(region))).await;
}

async fn wait_until_truncated_on(region: &TestRegion, nodes: &[&NodeConfig]) {
    let network = Network::connect(region.get_config(), "cell1").unwrap();
    let list_replicas = async |node| {
        let reply =
            network.send_request(node, Channel::Map, &MapMessage::GetStatus, REPLY_TIMEOUT).await;
        let Ok(MapMessage::Status(status)) = reply else { return None };
        Some(status.replicas.into_iter().filter(|replica| replica.group == GroupId(1)))
    };
    let mut end_lsn = None;
    let condition = async || {
        let replies = join_all(nodes.iter().map(|node| list_replicas(node.id))).await;
        let Some(replies) = Option::<Vec<_>>::from_iter(replies) else { return false };
        let replicas = Vec::from_iter(replies.into_iter().flatten());
        end_lsn = end_lsn.or(replicas.iter().map(|replica| replica.last_lsn).max());
        replicas.iter().all(|replica| Some(replica.truncate_lsn) >= end_lsn)
    };
    LocalSet::new().run_until(wait_until("the log is truncated", condition)).await;
}

/// Adds one entry before an outage of the store and two during it, which the log then truncates.
/// Returns the option for a time between those two.
async fn write_through_outage(region: &TestRegion, store: &MockS3) -> String {
    let client = create_source(region).await;
    add_entries(&client, 1).await;
    wait_until_archived(region, 1).await;

    store.set_rule(|_| Verdict::Deny);
    add_entries(&client, 1).await;
    // Longer than the tolerance of a restore.
    tokio::time::sleep(Duration::from_secs(4)).await;
    let time_option = format!("--time {}", Timestamp::now());
    wait_until_truncated(region).await;
    add_entries(&client, 1).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(region, 3).await;
    time_option
}

#[tokio::test]
async fn restores_to_time_after_deletion_and_after_loss_of_cell() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let client = create_source(&region).await;
    add_entries(&client, 3000).await;
    wait_until_archived(&region, 3000).await;
    let time_option = format!("--time {}", Timestamp::now());
    add_entries(&client, 5).await;
    wait_until_archived(&region, 3005).await;
    assert_eq!(restore(&region, &time_option).await, Ok(3000));
    assert_eq!(
        region.run("db restore shop shop").await,
        build_failure(r#"database "shop" already exists"#)
    );
    assert_eq!(
        region.run("db restore other copy").await,
        build_failure(r#"no archive has a database named "other""#)
    );
    region.create_database("kept").await;
    region.run("db delete shop").await.unwrap();
    assert_eq!(restore(&region, "").await, Ok(3005));
    let list_archived = async || region.run("db list --archived").await.unwrap();
    wait_until("the deletions are archived", async || list_archived().await == "kept\n").await;
    // Within the tolerance, only the owner's record of the deletion proves that no commit is missing.
    wait_past_tolerance().await;
    // That list may precede the last copy, whose creation could then be archived without its deletion.
    wait_until_current(&region).await;

    rebuild_region(&region).await;
    let history = region.run("archive list --cell cell1").await.unwrap();
    assert!(history[16..].starts_with(" databases=1 cell=cell1 end="), "{history}");
    region.run(&format!("archive adopt --cell cell1 {}", &history[..16])).await.unwrap();
    assert_eq!(list_archived().await, "kept\n");
    assert_eq!(restore(&region, &time_option).await, Ok(3000));

    // The restored database is writable, and its sequence continues.
    let error = region.run("db restore kept kept").await.unwrap_err();
    assert!(error.contains("because the lost incarnation of cell1 has"), "{error}");
    region.run("db restore kept kept --source-cell cell1").await.unwrap();
    let url = region.run("db restore shop shop").await.unwrap();
    add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    assert_eq!(count_entries(&url).await, 3006);
}

/// A round between the creation of the database and its schema would archive an empty base.
async fn create_source_between_rounds() -> (TestRegion, Client) {
    for _ in 0..5 {
        let region = TestRegion::start_with(1, |config, directory| {
            enable_archive(config, directory);
            config.cells[0].settings.archive_interval_ms = 4000;
        })
        .await;
        let find_last_head = || list_objects(&region, "heads/1").into_iter().max();
        let old_head = find_last_head();
        wait_until("a round has ended", async || find_last_head() != old_head).await;
        let head = find_last_head();
        let client = create_source(&region).await;
        if find_last_head() == head {
            return (region, client);
        }
    }
    panic!("a round has ended during each of five attempts to create the database");
}

#[tokio::test]
async fn restores_time_between_first_base_and_next_round() {
    let (region, client) = create_source_between_rounds().await;
    // Each commit has several records, and the base follows its round by a few commits.
    let mut entry_count = 0;
    wait_until("the first base is archived", async || {
        add_entries(&client, 300).await;
        entry_count += 300;
        !list_objects(&region, "bases/1").is_empty()
    })
    .await;
    // The archive rounds its times up to milliseconds.
    let time_option = format!("--time {}", Timestamp::now() + Duration::from_millis(1));
    tokio::time::sleep(Duration::from_millis(2)).await;
    add_entries(&client, 1).await;
    wait_until_archived(&region, entry_count + 1).await;
    let restored_count = restore(&region, &time_option).await.unwrap();
    assert!(restored_count <= entry_count && restored_count % 300 == 0, "{restored_count}");
}

#[tokio::test]
async fn restores_consistent_states_from_base_taken_under_load() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    store.set_rule(|_| Verdict::Deny);
    let client = create_source(&region).await;
    add_entries(&client, 10_000).await;
    let (is_done, acknowledged_count) = (Cell::new(false), Cell::new(10_000));
    let write_entries = async {
        while !is_done.get() {
            add_entries(&client, 1).await;
            acknowledged_count.update(|count| count + 1);
        }
    };
    let check_restores = async {
        // Without its archive, the cell must take a base while the writes continue.
        store.delete_all_objects();
        store.set_rule(|_| Verdict::Serve);
        let mut min_count = acknowledged_count.get();
        for _ in 0..2 {
            wait_until("a restore has the acknowledged entries", async || {
                restore(&region, "").await.is_ok_and(|count| count >= min_count)
            })
            .await;
            let status = get_status(region.get_config()).await.unwrap();
            status
                .find_database("shop")
                .unwrap()
                .owner
                .iter()
                .for_each(|owner| region.restart_node(owner));
            min_count = acknowledged_count.get() + 1;
        }
        is_done.set(true);
    };
    tokio::join!(write_entries, check_restores);
}

#[tokio::test]
async fn refuses_damaged_and_incomplete_archive() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    add_entries(&client, 100).await;
    wait_until_archived(&region, 100).await;

    // `shop` is in group 1, and its 100 entries are the only large segment there. A fenced writer
    // may have left a copy of it, to which no head refers.
    let mut paths = list_objects(&region, "segments/1");
    paths.retain(|path| path.metadata().unwrap().len() > 100 * 1000);
    assert!(!paths.is_empty());
    for path in &paths {
        let mut content = fs::read(path).unwrap();
        *content.last_mut().unwrap() ^= 1;
        fs::write(path, content).unwrap();
    }
    let error = restore(&region, "").await.unwrap_err();
    assert!(error.ends_with("it is truncated or damaged\n"), "{error}");

    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let error = restore(&region, "").await.unwrap_err();
    let lsn = error
        .strip_prefix("error: the archive has a gap after LSN ")
        .unwrap()
        .split(' ')
        .next()
        .unwrap();
    assert_eq!(restore(&region, &format!("--lsn {lsn}")).await, Ok(0));
}

#[tokio::test]
async fn keeps_committing_through_archive_outage_and_never_restores_into_gap() {
    let (region, store) = MockS3::start_region(|settings| settings.archive_retention_ms = 0).await;
    let time_option = write_through_outage(&region, &store).await;
    assert!(sum_metric(&region, "gaps_total").await > 0.0);
    let error = restore(&region, &time_option).await.unwrap_err();
    assert!(error.starts_with("error: the archive has no state between "), "{error}");
}

#[tokio::test]
async fn time_at_start_of_gap_needs_flag() {
    let (region, store) = MockS3::start_region(|settings| settings.archive_retention_ms = 0).await;
    let client = create_source(&region).await;
    add_entries(&client, 1).await;
    wait_until_archived(&region, 1).await;
    wait_until_current(&region).await;
    store.set_rule(|_| Verdict::Deny);
    add_entries(&client, 1).await;
    let time_option = format!("--time {}", Timestamp::now());
    wait_until_truncated(&region).await;
    add_entries(&client, 1).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 3).await;
    let error = restore(&region, &time_option).await.unwrap_err();
    // On a slow machine, the gap begins more than the tolerance before that time.
    if !error.contains("the archive has no state between") {
        assert!(error.contains("--allow-stale restores that state"), "{error}");
        assert_eq!(restore(&region, &format!("{time_option} --allow-stale")).await, Ok(1));
    }
}

#[tokio::test]
async fn restores_time_inside_outage_after_log_was_truncated() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let time_option = write_through_outage(&region, &store).await;
    assert_eq!(read_metric(&region, "gaps_total").await, [0.0; 9]);
    assert_eq!(restore(&region, &time_option).await, Ok(2));

    // The archiver's confirmation releases the records long before `archive_retention_ms`.
    let network = Network::connect(region.get_config(), "cell1").unwrap();
    let (group, history) = (GroupId(1), EpochHistory::default());
    let request =
        TransferMessage::ReadRecords { group, first_lsn: Lsn(1), last_lsn: Lsn(1), history };
    for node in network.list_peers(Role::Log) {
        let condition = async || {
            let reply = network.send_request(node, Channel::Pages, &request, REPLY_TIMEOUT).await;
            matches!(reply, Ok(TransferMessage::Records { records, .. }) if records.is_empty())
        };
        LocalSet::new().run_until(wait_until("the first record is removed", condition)).await;
    }
}

#[tokio::test]
async fn commits_more_than_log_limit_during_archive_outage() {
    let (region, store) =
        MockS3::start_region(|settings| settings.log_disk_limit_mib = Some(32)).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    store.set_rule(|_| Verdict::Deny);
    // Each transaction writes about 400 KB.
    for _ in 0..100 {
        add_entries(&client, 400).await;
    }
    list_log_nodes(&region).for_each(|node| region.restart_node(&node.name));
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 40_000).await;
}

#[tokio::test]
async fn expires_old_objects_and_keeps_newest_state() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        config.cells[0].settings.restore_window_days = 0.0001;
    })
    .await;
    let client = create_source(&region).await;
    add_entries(&client, 1).await;
    wait_until_archived(&region, 1).await;
    let time_option = format!("--time {}", Timestamp::now());
    let mut old_files = list_files(&get_archive_path(&region));
    old_files.retain(|path| !path.ends_with("identity") && !path.ends_with("sites"));
    let format_files = list_objects(&region, "heads/formats");
    old_files.retain(|path| !format_files.contains(path));
    // The log of the updates is far larger than the database, so a new base becomes due.
    add_entries(&client, 299).await;
    for letter in 'a'..='z' {
        client
            .batch_execute(&format!("UPDATE entries SET note = repeat('{letter}', 1000)"))
            .await
            .unwrap();
    }

    wait_until("the old objects are deleted", async || old_files.iter().all(|path| !path.exists()))
        .await;
    assert_eq!(restore(&region, "").await, Ok(300));
    let error = restore(&region, &time_option).await.unwrap_err();
    assert!(error.starts_with(r#"error: the archive of database "shop" starts at "#), "{error}");

    // Without its tombstone, the name would resolve to a database of an earlier history.
    region.run("db delete shop").await.unwrap();
    wait_until("the objects of the deleted database are gone", async || {
        let directories = ["bases/1", "pages/1", "changes/1"];
        directories.iter().all(|directory| list_objects(&region, directory).is_empty())
    })
    .await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let error = restore(&region, "").await.unwrap_err();
    assert!(error.starts_with(r#"error: database "shop" was deleted at "#), "{error}");
    assert_eq!(read_metric(&region, "damage_total").await, [0.0; 9]);
}

#[tokio::test]
async fn restores_time_at_which_group_had_no_owner() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let owners = || region.get_config().cells[0].list_nodes(Role::Compute);
    // The replicas learn the commit LSN after the client, and the owner dies before that.
    add_entries(&client, 1).await;
    owners().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    owners().for_each(|node| region.region.kill_node(&node.name).unwrap());
    tokio::time::sleep(Duration::from_secs(1)).await;
    let time_option = wait_past_tolerance().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    owners().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    add_entries(&connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap(), 1)
        .await;
    wait_until_archived(&region, 2).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn restores_times_at_which_cell_was_stopped() {
    let (region, store) = MockS3::start_cells(1, |_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    store.set_rule(|_| Verdict::Deny);
    add_entries(&client, 1).await;
    let running_option = wait_past_tolerance().await;
    add_entries(&client, 1).await;
    region.wait_until_healthy().await;
    let nodes = &region.get_config().cells[0].nodes;
    nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    let stopped_option = wait_past_tolerance().await;
    // Four log nodes open their disks, but have no quorum.
    let early_nodes = Vec::from_iter(list_log_nodes(&region).take(4).map(|node| &node.name));
    early_nodes.iter().for_each(|name| region.region.start_node(name).unwrap());
    wait_past_tolerance().await;
    let starting_option = wait_past_tolerance().await;
    for node in nodes.iter().filter(|node| !early_nodes.contains(&&node.name)) {
        region.region.start_node(&node.name).unwrap();
    }
    region.region.wait_until_serving().await.unwrap();
    region.wait_until_healthy().await;
    add_entries(&connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap(), 1)
        .await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 3).await;
    for options in [&stopped_option, &starting_option] {
        assert_eq!(restore(&region, options).await, Ok(2), "{options}");
    }
    assert_eq!(restore(&region, &running_option).await, Ok(1));
}

#[tokio::test]
async fn restores_database_whose_first_transaction_was_rolled_back() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let client = connect(&region.create_database("shop").await).await.unwrap();
    client.batch_execute("BEGIN; CREATE TABLE item (value integer); ROLLBACK").await.unwrap();
    wait_until_current(&region).await;
    let url = region.run("db restore shop copy").await.unwrap();
    write_value(url.trim_end(), 1).await;
    assert_eq!(read_value(url.trim_end()).await, Ok(1));
}
