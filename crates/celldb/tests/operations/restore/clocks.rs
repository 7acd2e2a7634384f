//! Wrong wall clocks on log nodes neither misdate a commit nor expire a backup.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_config::{Address, NodeConfig, PortReservation, RegionConfig};
use celldb_protocol::clock::MAX_CLOCK_ERROR;
use celldb_protocol::history::EpochHistory;
use celldb_protocol::map::Role;
use celldb_protocol::transfer::TransferMessage;
use celldb_protocol::{GroupId, Lsn, NodeId, Record, RecordKind};
use celldb_transport::{Channel, Network};
use tempfile::TempDir;
use tokio::task::LocalSet;
use tokio::time::sleep;

use super::{
    REPLY_TIMEOUT, add_entries, create_source, enable_archive, get_archive_path, list_log_nodes,
    read_metric, restore, sum_metric, wait_past_tolerance, wait_until_archived, wait_until_current,
};
use crate::harness::{TestRegion, connect, wait_until};

const LIBRARY_SOURCE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/restore/clock_offset.c");
const DAY_SECONDS: i64 = 86_400;

struct Clocks(TempDir);

impl Clocks {
    async fn start_region() -> (TestRegion, Self) {
        Self::start_region_with(|_| {}).await
    }

    async fn start_region_with(edit_config: impl FnOnce(&mut RegionConfig)) -> (TestRegion, Self) {
        let directory = tempfile::tempdir().unwrap();
        let library = directory.path().join("clock_offset.so");
        let mut command = Command::new("cc");
        command.args(["-shared", "-fPIC", LIBRARY_SOURCE, "-ldl", "-o"]).arg(&library);
        assert!(command.status().unwrap().success());
        let environment = [("LD_PRELOAD", &*library), ("CLOCK_OFFSET_DIRECTORY", directory.path())];
        let environment = environment.map(|(name, path)| (name.into(), path.display().to_string()));
        let region = TestRegion::start_with_environment(1, environment.into(), |config, path| {
            edit_config(config);
            enable_archive(config, path);
            config.cells[0].settings.archive_check_interval_ms = 500;
            for node in config.cells[0].list_nodes(Role::Log) {
                fs::write(directory.path().join(&node.name), [0; 8]).unwrap();
            }
        })
        .await;
        (region, Self(directory))
    }

    /// Runs `action` and several rounds while the clocks of `nodes` are off by `seconds`.
    async fn run_with_offset(&self, nodes: &[&NodeConfig], seconds: i64, action: impl Future) {
        self.set_offset(nodes, seconds);
        sleep(Duration::from_millis(400)).await;
        action.await;
        sleep(Duration::from_millis(600)).await;
        self.set_offset(nodes, 0);
    }

    fn set_offset(&self, nodes: &[&NodeConfig], seconds: i64) {
        for node in nodes {
            let file = OpenOptions::new().write(true).open(self.0.path().join(&node.name));
            file.unwrap().write_all(&seconds.to_ne_bytes()).unwrap();
        }
    }
}

async fn wait_until_doubtful(region: &TestRegion) {
    let group_count = f64::from(region.get_config().cells[0].settings.group_count);
    wait_until("the times of all groups are doubtful", async || {
        sum_metric(region, "doubtful_groups").await >= group_count
    })
    .await;
}

#[tokio::test]
async fn refuses_times_between_small_step_and_return_of_all_clocks() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    for (entry_count, seconds) in [(1, 5), (2, -5)] {
        let mut doubtful_option = String::new();
        let write_entry = async {
            wait_until_doubtful(&region).await;
            add_entries(&client, 1).await;
            doubtful_option = wait_past_tolerance().await;
        };
        clocks.run_with_offset(&nodes, seconds, write_entry).await;
        let later_option = wait_past_tolerance().await;
        wait_until_current(&region).await;
        let error = restore(&region, &doubtful_option).await.unwrap_err();
        assert!(error.contains(" are doubtful, "), "{error}");
        assert_eq!(restore(&region, &later_option).await, Ok(entry_count));
    }
}

#[tokio::test]
async fn ignores_wrong_clock_of_any_one_node() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, mut time_options) = (create_source(&region).await, Vec::new());
    wait_until_archived(&region, 0).await;
    for seconds in [-40 * DAY_SECONDS, 600] {
        for node in list_log_nodes(&region) {
            time_options.push(format!("--time {}", Timestamp::now()));
            clocks.run_with_offset(&[node], seconds, add_entries(&client, 1)).await;
            wait_until_current(&region).await;
        }
    }
    time_options.push(wait_past_tolerance().await);
    wait_until_current(&region).await;

    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    for (entry_count, time_option) in (0..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
}

/// The zone has most of the cell's log nodes, but only three members of the map.
#[tokio::test]
async fn ignores_wrong_clocks_of_a_zone_with_many_log_nodes() {
    const EXTRA_NODE_COUNT: u16 = 9;
    let ports = PortReservation::reserve(EXTRA_NODE_COUNT).unwrap();
    let (region, clocks) = Clocks::start_region_with(|config| {
        let template = config.cells[0].list_nodes(Role::Log).next().unwrap().clone();
        config.cells[0].nodes.extend((0..EXTRA_NODE_COUNT).map(|index| NodeConfig {
            id: NodeId(100 + u32::from(index)),
            name: format!("extra-{index}"),
            address: Address::new("127.0.0.1", ports.get_base_port() + index),
            data_dir: template.data_dir.with_file_name(format!("extra-{index}")),
            ..template.clone()
        }));
    })
    .await;
    let (client, mut time_options) = (create_source(&region).await, Vec::new());
    let nodes = Vec::from_iter(list_log_nodes(&region).filter(|node| node.zone == "a"));
    wait_until_archived(&region, 0).await;
    for _ in 0..3 {
        time_options.push(format!("--time {}", Timestamp::now()));
        clocks.run_with_offset(&nodes, 600, add_entries(&client, 1)).await;
        wait_until_current(&region).await;
    }
    time_options.push(wait_past_tolerance().await);
    wait_until_current(&region).await;
    for (entry_count, time_option) in (0..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
}

#[tokio::test]
async fn restores_all_times_around_a_jump_ahead_of_all_clocks() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    wait_until("every log node archives", async || {
        read_metric(&region, "usable").await == [1.0; 9]
    })
    .await;
    let mut time_options = vec![format!("--time {}", Timestamp::now())];
    let write_during_jump = async {
        add_entries(&client, 1).await;
        wait_until_doubtful(&region).await;
    };
    clocks.run_with_offset(&nodes, 400 * DAY_SECONDS, write_during_jump).await;
    for _ in 0..2 {
        wait_until_current(&region).await;
        time_options.push(wait_past_tolerance().await);
        add_entries(&client, 1).await;
    }
    wait_until_archived(&region, 3).await;
    for (entry_count, time_option) in (0..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
}

#[tokio::test]
async fn restores_times_around_slow_clocks_and_start_with_fast_clocks() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    let first_option = format!("--time {}", Timestamp::now());
    clocks.run_with_offset(&nodes, -40 * DAY_SECONDS, add_entries(&client, 1)).await;
    wait_until_archived(&region, 1).await;
    assert_eq!(restore(&region, &first_option).await, Ok(0));

    // Nodes that start with a wrong clock see no step.
    let restart_nodes = async {
        nodes.iter().for_each(|node| region.restart_node(&node.name));
        region.region.wait_until_serving().await.unwrap();
        wait_until_doubtful(&region).await;
    };
    clocks.run_with_offset(&nodes, 600, restart_nodes).await;
    add_entries(&client, 1).await;
    let second_option = wait_past_tolerance().await;
    add_entries(&client, 1).await;
    wait_until_archived(&region, 3).await;
    assert_eq!(restore(&region, &second_option).await, Ok(2));
}

#[tokio::test]
async fn does_not_date_commits_by_a_flush_with_slow_clocks() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    let mut time_option = String::new();
    let write_and_stop = async {
        time_option = wait_past_tolerance().await;
        wait_past_tolerance().await;
        add_entries(&client, 1).await;
        nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    };
    clocks.run_with_offset(&nodes, -600, write_and_stop).await;
    nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    wait_until_archived(&region, 1).await;
    let result = restore(&region, &time_option).await;
    let is_refused = result.as_ref().is_err_and(|error| error.contains(" are doubtful, "));
    assert!(is_refused || result == Ok(0), "{result:?}");
}

#[tokio::test]
async fn does_not_date_commits_of_slow_zones_by_earlier_stop_of_third_zone() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    let (correct_nodes, slow_nodes): (Vec<_>, Vec<_>) =
        nodes.iter().copied().partition(|node| node.zone == nodes[0].zone);
    let mut time_option = String::new();
    let write_and_stop = async {
        wait_past_tolerance().await;
        add_entries(&client, 1).await;
        correct_nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
        time_option = wait_past_tolerance().await;
        wait_past_tolerance().await;
        add_entries(&client, 1).await;
        slow_nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    };
    clocks.run_with_offset(&slow_nodes, -600, write_and_stop).await;
    nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    wait_until_archived(&region, 2).await;
    let result = restore(&region, &time_option).await;
    let is_refused = result.as_ref().is_err_and(|error| error.contains(" are doubtful, "));
    assert!(is_refused || result == Ok(1), "{result:?}");
}

/// Returns the records of the group of `shop` that one replica has kept for the archiver.
async fn read_unarchived_records(region: &TestRegion) -> Vec<Record> {
    let (network, group) = (Network::connect(region.get_config(), "cell1").unwrap(), GroupId(1));
    let node = region.read_map("cell1").await.groups[&group].members[0].node;
    let (mut all_records, mut first_lsn) = (Vec::new(), Lsn(1));
    loop {
        let (last_lsn, history) = (Lsn(u64::MAX), EpochHistory::default());
        let request = TransferMessage::ReadRecords { group, first_lsn, last_lsn, history };
        let reply = network.send_request(node, Channel::Pages, &request, REPLY_TIMEOUT);
        let reply = LocalSet::new().run_until(reply).await;
        let Ok(TransferMessage::Records { records, .. }) = reply else { panic!("{reply:?}") };
        if records.is_empty() && !all_records.is_empty() {
            return all_records;
        }
        first_lsn.0 += records.len().max(1) as u64;
        all_records.extend(records);
    }
}

#[tokio::test]
async fn keeps_record_times_ordered_across_cold_start_with_earlier_clocks() {
    let (region, clocks) = Clocks::start_region().await;
    create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let (url, nodes) =
        (region.run("db url shop").await.unwrap(), &region.get_config().cells[0].nodes);
    let path = get_archive_path(&region);
    for seconds in [600, 0] {
        nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
        if seconds > 0 {
            // Without the store, nothing contradicts the wrong clocks.
            fs::rename(&path, path.with_extension("hidden")).unwrap();
            fs::write(&path, "").unwrap();
        }
        clocks.set_offset(&Vec::from_iter(list_log_nodes(&region)), seconds);
        nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
        region.wait_until_healthy().await;
        add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    }
    let mut records = Vec::new();
    wait_until("a replica has a commit whose clocks are behind the log", async || {
        records = read_unarchived_records(&region).await;
        let mut commits = records.iter().filter(|record| record.kind == RecordKind::Final);
        commits.any(|record| record.time.unwrap().clock_lag_micros > 0)
    })
    .await;
    assert!(records.is_sorted_by_key(Record::get_unix_micros));

    fs::remove_file(&path).unwrap();
    fs::rename(path.with_extension("hidden"), &path).unwrap();
    wait_until_current(&region).await;
    wait_until("no time is doubtful", async || sum_metric(&region, "doubtful_groups").await == 0.0)
        .await;
    let time_option = wait_past_tolerance().await;
    add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    wait_until_current(&region).await;
    assert_eq!(restore(&region, &time_option).await, Ok(2));
}

#[tokio::test]
async fn refuses_time_shortly_after_commit_with_doubtful_time() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    let mut time_option = String::new();
    let write_entry = async {
        wait_until_doubtful(&region).await;
        add_entries(&client, 1).await;
        sleep(MAX_CLOCK_ERROR).await;
        time_option = format!("--time {}", Timestamp::now());
    };
    clocks.run_with_offset(&nodes, 30, write_entry).await;
    wait_until_current(&region).await;
    let error = restore(&region, &time_option).await.unwrap_err();
    assert!(error.contains("has no state between") || error.contains(" are doubtful, "), "{error}");
}
