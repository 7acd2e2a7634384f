//! Wrong wall clocks on log nodes neither misdate a commit nor expire a backup.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_config::{Address, NodeConfig, PortReservation, RegionConfig};
use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use tempfile::TempDir;
use tokio::time::sleep;

use super::{
    add_entries, create_source, enable_archive, list_log_nodes, read_metric, restore,
    wait_past_tolerance, wait_until_archived, wait_until_current,
};
use crate::harness::{TestRegion, wait_until};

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
    let has_seen_jump = |node: &&NodeConfig| {
        let log = fs::read_to_string(region.region.get_log_path(&node.name)).unwrap();
        log.contains("clocks have jumped ahead")
    };
    let write_during_jump = async {
        add_entries(&client, 1).await;
        wait_until("a log node rejects the jump", async || nodes.iter().any(has_seen_jump)).await;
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
async fn waits_while_all_clocks_are_behind_and_refuses_times_that_they_repeat() {
    let (region, clocks) = Clocks::start_region().await;
    let (client, nodes) = (create_source(&region).await, Vec::from_iter(list_log_nodes(&region)));
    wait_until_archived(&region, 0).await;
    let first_option = format!("--time {}", Timestamp::now());
    clocks.run_with_offset(&nodes, -40 * DAY_SECONDS, add_entries(&client, 1)).await;
    wait_until_archived(&region, 1).await;
    assert_eq!(restore(&region, &first_option).await, Ok(0));

    let min_seconds = (Timestamp::now().as_second() + 600) as f64;
    let archive_future_time = wait_until("the archive has the wrong time", async || {
        read_metric(&region, "time_seconds").await.iter().any(|&time| time > min_seconds)
    });
    // Nodes that start with a wrong clock see no step.
    let restart_nodes = async {
        nodes.iter().for_each(|node| region.restart_node(&node.name));
        region.region.wait_until_serving().await.unwrap();
        archive_future_time.await;
    };
    clocks.run_with_offset(&nodes, 600, restart_nodes).await;
    add_entries(&client, 1).await;
    let second_option = wait_past_tolerance().await;
    add_entries(&client, 1).await;
    wait_until_archived(&region, 3).await;
    let error = restore(&region, &second_option).await.unwrap_err();
    assert!(error.ends_with(" twice\n"), "{error}");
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
    let is_refused = result.as_ref().is_err_and(|error| error.contains("has no state between"));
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
    let is_refused = result.as_ref().is_err_and(|error| error.contains("has no state between"));
    assert!(is_refused || result == Ok(1), "{result:?}");
}
