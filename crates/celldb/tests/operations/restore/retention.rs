//! No zone outage, mount or reply makes the archive lose a record.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;
use std::time::Duration;

use hyper::Method;
use tokio::time::sleep;

use super::mock_s3::{MockS3, Verdict};
use super::{
    add_entries, create_source, enable_archive, get_archive_path, list_log_nodes, read_metric,
    read_node_metric, restore, wait_past_tolerance, wait_until_archived, wait_until_current,
    wait_until_nodes_are_current, wait_until_truncated, wait_until_truncated_on,
};
use crate::harness::{TestRegion, build_command, connect, list_files, wait_until};

#[tokio::test]
async fn keeps_newest_records_when_zone_returns_to_long_log() {
    let (region, store) =
        MockS3::start_region(|settings| settings.log_disk_limit_mib = Some(128)).await;
    create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let zone_nodes = || list_log_nodes(&region).filter(|node| node.zone == "c");
    zone_nodes().for_each(|node| region.region.kill_node(&node.name).unwrap());
    let client = connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap();
    // Over an eighth of the limit, and too little for second copies of the pages.
    for _ in 0..40 {
        add_entries(&client, 400).await;
    }
    // A restore would add a whole copy to the logs, which exceeds the archive's share.
    let live_nodes = Vec::from_iter(list_log_nodes(&region).filter(|node| node.zone != "c"));
    wait_until_nodes_are_current(&live_nodes).await;

    // This stands for the time between two rounds.
    store.set_rule(|_| Verdict::Deny);
    add_entries(&client, 1).await;
    zone_nodes().for_each(|node| region.region.start_node(&node.name).unwrap());
    wait_until_truncated(&region).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    assert_eq!(read_metric(&region, "gaps_total").await, [0.0; 9]);
    assert_eq!(restore(&region, "").await, Ok(16_001));
}

#[tokio::test]
async fn keeps_newest_records_when_long_log_of_zone_outage_is_truncated() {
    let (region, store) =
        MockS3::start_region(|settings| settings.log_disk_limit_mib = Some(128)).await;
    create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let (dark_nodes, live_nodes): (Vec<_>, Vec<_>) =
        list_log_nodes(&region).partition(|node| node.zone == "c");
    dark_nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    let client = connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap();
    // Each transaction writes about 500 KB. At 32 MiB, second copies of the pages end the wait.
    for _ in 0..50 {
        add_entries(&client, 400).await;
    }
    // A restore would add a whole copy to the logs.
    wait_until_nodes_are_current(&live_nodes).await;

    // This stands for the time between two rounds.
    store.set_rule(|_| Verdict::Deny);
    for _ in 0..20 {
        add_entries(&client, 400).await;
    }
    wait_until_truncated_on(&region, &live_nodes).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_nodes_are_current(&live_nodes).await;
    assert_eq!(read_node_metric(live_nodes.into_iter(), "gaps_total").await, [0.0; 6]);
    assert_eq!(restore(&region, "").await, Ok(28_000));
}

#[tokio::test]
async fn writes_nothing_to_empty_mount_point_of_one_node() {
    let region = TestRegion::start_with(1, enable_archive).await;
    create_source(&region).await;
    wait_until_archived(&region, 0).await;
    list_log_nodes(&region).for_each(|node| region.region.kill_node(&node.name).unwrap());

    // A file in its place fails every access, as an unreachable file server does.
    let path = get_archive_path(&region);
    let [hidden_path, mount_point, config_path] =
        ["hidden", "unmounted", "toml"].map(|extension| path.with_extension(extension));
    fs::rename(&path, &hidden_path).unwrap();
    fs::write(&path, "").unwrap();
    let config = fs::read_to_string(region.region.get_config_path()).unwrap();
    assert!(config.contains("archive\""), "{config}");
    fs::copy(region.region.get_config_path(), &config_path).unwrap();
    fs::write(&config_path, config.replace("archive\"", "archive.unmounted\"")).unwrap();
    let mut nodes = list_log_nodes(&region);
    let mut command = build_command(["node", "--name", &nodes.next().unwrap().name, "--config"]);
    let _process = command.arg(config_path).stderr(Stdio::null()).spawn().unwrap();
    nodes.for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    wait_until("the node has found its directory", async || !list_files(&mount_point).is_empty())
        .await;
    add_entries(&connect(region.run("db url shop").await.unwrap().trim_end()).await.unwrap(), 1)
        .await;
    let time_option = wait_past_tolerance().await;
    let files = list_files(&mount_point);
    assert!(files.iter().all(|path| path.ends_with("identity")), "{files:?}");

    fs::remove_file(&path).unwrap();
    fs::rename(&hidden_path, &path).unwrap();
    wait_until_current(&region).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
    for name in ["gaps_total", "damage_total"] {
        assert_eq!(read_metric(&region, name).await, [0.0; 9], "{name}");
    }
}

#[tokio::test]
async fn keeps_segments_that_store_denies_for_a_while() {
    let (region, store) =
        MockS3::start_region(|settings| settings.archive_check_interval_ms = 500).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    store.set_rule(|operation| {
        match operation.is_match(Method::GET, "segments/1") && !operation.key.ends_with('/') {
            true => Verdict::Misroute,
            false => Verdict::Serve,
        }
    });
    add_entries(&client, 1).await;
    wait_until_current(&region).await;
    // Each new base follows this time, so the restore needs the segment.
    let time_option = format!("--time {}", celldb_archive::Timestamp::now());
    sleep(Duration::from_secs(4)).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until("the segments are compacted", async || !store.has_objects("segments/1")).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn keeps_hundreds_of_segments_that_store_lists_but_denies() {
    let (region, store) =
        MockS3::start_region(|settings| settings.archive_check_interval_ms = 2000).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    store.set_rule(|operation| {
        match operation.is_match(Method::GET, "segments/1") && !operation.key.ends_with('/') {
            true => Verdict::Deny,
            false => Verdict::Serve,
        }
    });
    add_entries(&client, 1).await;
    let (time_option, mut keys) =
        (format!("--time {}", celldb_archive::Timestamp::now()), BTreeSet::new());
    while keys.len() < 340 {
        add_entries(&client, 1).await;
        sleep(Duration::from_millis(50)).await;
        keys.extend(store.list_keys("segments/1"));
    }
    store.set_rule(|_| Verdict::Serve);
    wait_until("the segments are compacted", async || !store.has_objects("segments/1")).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn deletes_interrupted_uploads_of_expired_database() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        config.cells[0].settings.restore_window_days = 0.0001;
    })
    .await;
    add_entries(&create_source(&region).await, 1).await;
    wait_until_archived(&region, 1).await;
    let history = fs::read_dir(get_archive_path(&region)).unwrap().next().unwrap().unwrap().path();
    let paths = ["pages/1/7#1", "changes/1/7#1", "segments/1/7#1"].map(|key| history.join(key));
    for path in &paths {
        // The archiver removes directories that have become empty.
        wait_until("the file exists", async || {
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, "rows"))
                .is_ok()
        })
        .await;
    }
    region.run("db delete shop").await.unwrap();
    wait_until("the files are deleted", async || paths.iter().all(|path| !path.exists())).await;
}

#[tokio::test]
async fn expires_deleted_database_while_store_is_full() {
    let (region, store) =
        MockS3::start_region(|settings| settings.restore_window_days = 0.0001).await;
    add_entries(&create_source(&region).await, 1).await;
    wait_until_archived(&region, 1).await;
    region.run("db delete shop").await.unwrap();
    wait_until_current(&region).await;
    store.set_rule(|operation| match operation.method {
        Method::PUT => Verdict::Deny,
        _ => Verdict::Serve,
    });
    wait_until("the database has expired", async || !store.has_objects("bases/1")).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    assert_eq!(read_metric(&region, "damage_total").await, [0.0; 9]);
}

#[tokio::test]
async fn restores_times_of_longer_interval_after_it_was_lowered() {
    let region = TestRegion::start_with(1, |config, directory| {
        enable_archive(config, directory);
        config.cells[0].settings.archive_interval_ms = 6000;
    })
    .await;
    let client = create_source(&region).await;
    wait_until_current(&region).await;
    wait_until_current(&region).await;
    // This time is late in a round that has a commit.
    sleep(Duration::from_millis(500)).await;
    add_entries(&client, 1).await;
    let time_option = wait_past_tolerance().await;
    wait_until_current(&region).await;
    let path = region.region.get_config_path();
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains("archive_interval_ms = 6000"), "{config}");
    fs::write(path, config.replace("archive_interval_ms = 6000", "archive_interval_ms = 100"))
        .unwrap();
    restore(&region, &time_option).await.unwrap();
}
