//! What the archiver and a restore ask of the store, and what a slow object delays.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use celldb_archive::Timestamp;
use hyper::Method;
use tokio::time::sleep;

use super::mock_s3::{MockS3, Operation, Verdict};
use super::{
    SCHEMA, add_entries, create_source, list_log_nodes, read_metric, restore, sum_metric,
    wait_until_archived,
};
use crate::harness::{connect, wait_until};

const MIB: usize = 1 << 20;

fn hold_if(condition: bool) -> Verdict {
    if condition { Verdict::Hold } else { Verdict::Serve }
}

fn count_uploaded_bytes(operations: &[Operation], directory: &str) -> usize {
    let uploads = operations.iter().filter(|operation| operation.is_match(Method::PUT, directory));
    uploads.map(|operation| operation.byte_count).sum()
}

#[tokio::test]
async fn archives_neighbor_while_large_commit_and_base_are_stalled() {
    let (region, store) = MockS3::start_region(|settings| settings.group_count = 2).await;
    store.set_rule(|operation| {
        let is_base = operation.is_match(Method::PUT, "bases/1");
        hold_if(is_base || operation.byte_count > MIB)
    });
    let large_client = connect(&region.create_database("large").await).await.unwrap();
    large_client.batch_execute(SCHEMA).await.unwrap();
    add_entries(&large_client, 20_000).await;

    region.create_database("in_second_group").await;
    let client = create_source(&region).await;
    let status = celldb_control::get_status(region.get_config()).await.unwrap();
    let get_group = |name| status.find_database(name).unwrap().group;
    assert_eq!(get_group("shop"), get_group("large"));
    for count in 1..=2 {
        add_entries(&client, 1).await;
        wait_until_archived(&region, count).await;
    }

    store.set_rule(|_| Verdict::Serve);
    wait_until("the large commit is archived", async || {
        let Ok(url) = region.run("db restore large copy").await else { return false };
        let client = connect(url.trim_end()).await.unwrap();
        let row = client.query_one("SELECT count(*) FROM entries", &[]).await;
        region.run("db delete copy").await.unwrap();
        row.is_ok_and(|row| row.get::<_, i64>(0) == 20_000)
    })
    .await;
    let operations = store.take_operations();
    assert!(operations.iter().all(|operation| operation.byte_count < 6 * MIB));

    // The neighbor's restore reads none of the 20 MB.
    assert_eq!(restore(&region, "").await, Ok(2));
    let reads = store.take_operations().into_iter().filter(|read| read.method == Method::GET);
    let reads = reads.filter(|read| !read.key.contains("/heads/"));
    let read_bytes: usize = reads.map(|read| read.byte_count).sum();
    assert!(read_bytes < MIB, "{read_bytes}");
}

#[tokio::test]
async fn continues_past_one_request_that_never_ends() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let held_key = OnceLock::new();
    store.set_rule(move |operation| {
        hold_if(
            operation.is_match(Method::PUT, "segments/1")
                && *held_key.get_or_init(|| operation.key.clone()) == operation.key,
        )
    });
    add_entries(&client, 1).await;
    wait_until_archived(&region, 1).await;
}

/// Each upload of a segment follows a read of the log from the last head on.
#[tokio::test]
async fn reads_log_once_per_node_while_store_refuses_writes() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let requests = Arc::new(Mutex::new(Vec::<Operation>::new()));
    let recorded_requests = Arc::clone(&requests);
    store.set_rule(move |operation| {
        recorded_requests.lock().unwrap().push(operation.clone());
        if operation.method == Method::PUT { Verdict::Deny } else { Verdict::Serve }
    });
    add_entries(&client, 1).await;
    let count_requests = |method: Method, directory| {
        let requests = requests.lock().unwrap();
        requests.iter().filter(|request| request.is_match(method.clone(), directory)).count()
    };
    // Each of the six members lists and reads the head for an attempt.
    wait_until("the members have tried again", async || {
        count_requests(Method::GET, "heads/1") > 160
    })
    .await;
    // The mock applies its rule twice to a request. A slow upload gets a second attempt.
    let upload_count = count_requests(Method::PUT, "segments/1") / 2;
    assert!(upload_count <= 2 * 6, "{upload_count} uploads");
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 1).await;
}

#[tokio::test]
async fn resumes_after_outage_while_deletion_of_probe_hangs() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let probe_keys = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_keys = Arc::clone(&probe_keys);
    store.set_rule(move |operation| {
        if operation.key.contains("/retry-") {
            recorded_keys.lock().unwrap().insert(operation.key.clone());
        }
        if operation.method == Method::PUT { Verdict::Deny } else { Verdict::Serve }
    });
    add_entries(&client, 1).await;
    wait_until("every member of group 1 has failed", async || {
        probe_keys.lock().unwrap().iter().filter(|key| key.ends_with("-1")).count() >= 6
    })
    .await;

    store.take_operations();
    store.set_rule(
        |operation| if operation.method == Method::POST { Verdict::Hold } else { Verdict::Serve },
    );
    wait_until("the group has a new head", async || {
        store.take_operations().iter().any(|operation| operation.is_match(Method::PUT, "heads/1"))
    })
    .await;
    // A deletion that has timed out leaves its object.
    store.set_rule(|_| Verdict::Serve);
    wait_until("the probes are deleted", async || {
        !store.list_keys("heads").iter().any(|key| key.contains("/retry-"))
    })
    .await;
}

#[tokio::test]
async fn uploads_only_changes_after_first_base() {
    // Several restore windows pass during the test.
    let (region, store) =
        MockS3::start_region(|settings| settings.restore_window_days = 0.0001).await;
    let client = create_source(&region).await;
    add_entries(&client, 10_000).await;
    wait_until_archived(&region, 10_000).await;
    store.take_operations();
    for _ in 0..20 {
        add_entries(&client, 1).await;
        sleep(Duration::from_secs(1)).await;
    }
    let operations = store.take_operations();
    let byte_counts = ["pages/1", "changes/1", "segments/1"]
        .map(|directory| count_uploaded_bytes(&operations, directory));
    assert!(matches!(byte_counts, [0, 1..MIB, 1..MIB]), "{byte_counts:?}");
    wait_until_archived(&region, 10_020).await;
}

#[tokio::test]
async fn resumes_base_on_another_process() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    store.set_rule(|_| Verdict::Deny);
    let client = create_source(&region).await;
    add_entries(&client, 12_000).await;
    // A writer that is fenced during the election loses the progress of its uploads.
    store.set_rule(|operation| hold_if(operation.is_match(Method::PUT, "pages/1")));
    let group_count = f64::from(region.get_config().cells[0].settings.group_count);
    wait_until("every group has exactly one writer", async || {
        read_metric(&region, "time_seconds").await.iter().all(|&time| time > 0.0)
            && sum_metric(&region, "groups").await == group_count
    })
    .await;
    // The first two chunks are stored, and the third never is.
    store.set_rule(|operation| hold_if(operation.key.ends_with("/0000002048")));
    let mut operations = Vec::new();
    wait_until("two heads follow the second chunk", async || {
        operations.extend(store.take_operations());
        let is_chunk = |operation: &&Operation| operation.is_match(Method::PUT, "pages/1");
        let later_operations = operations.iter().rev().take_while(|operation| !is_chunk(operation));
        let heads = later_operations.filter(|operation| operation.is_match(Method::PUT, "heads/1"));
        count_uploaded_bytes(&operations, "pages/1") >= 8 * MIB && heads.count() >= 2
    })
    .await;

    list_log_nodes(&region).for_each(|node| region.region.kill_node(&node.name).unwrap());
    store.set_rule(|_| Verdict::Serve);
    list_log_nodes(&region).for_each(|node| region.region.start_node(&node.name).unwrap());
    region.region.wait_until_serving().await.unwrap();
    add_entries(&client, 1).await;
    wait_until_archived(&region, 12_001).await;
    let operations = store.take_operations();
    let mut chunks = operations.iter().filter(|upload| upload.is_match(Method::PUT, "pages/1"));
    assert!(chunks.all(|chunk| chunk.key.rsplit('/').next() >= Some("0000002048")));
}

#[tokio::test]
async fn status_reports_store_that_lacks_an_operation() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let has_problem = async |text: &str| {
        let status = celldb_control::get_status(region.get_config()).await.unwrap();
        status.nodes.iter().any(|node| node.problems.concat().contains(text))
    };
    store.set_rule(|operation| match operation.method {
        Method::POST => Verdict::Deny,
        _ => Verdict::Serve,
    });
    // A node that has passed the test repeats it only after minutes.
    let name = &list_log_nodes(&region).next().unwrap().name;
    region.region.kill_node(name).unwrap();
    region.region.start_node(name).unwrap();
    wait_until("deletions are missed", async || has_problem("does not delete").await).await;
    store.set_rule(|_| Verdict::IgnoreCondition);
    wait_until("the condition is missed", async || has_problem("If-None-Match").await).await;
    store.set_rule(|_| Verdict::Serve);
    wait_until("the problem ends", async || !has_problem("archive").await).await;
}

#[tokio::test]
async fn rebases_emptied_bucket() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    store.delete_all_objects();
    wait_until("the loss is reported", async || sum_metric(&region, "damage_total").await > 0.0)
        .await;
    wait_until_archived(&region, 5).await;
}

#[tokio::test]
async fn refuses_time_at_which_name_was_reused_during_outage() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    add_entries(&create_source(&region).await, 5).await;
    wait_until_archived(&region, 5).await;
    store.set_rule(|_| Verdict::Deny);
    region.run("db delete shop").await.unwrap();
    add_entries(&create_source(&region).await, 2).await;
    // Longer than the tolerance of a restore.
    sleep(Duration::from_secs(6)).await;
    let time_option = format!("--time {}", Timestamp::now());
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 2).await;
    let mut error = String::new();
    wait_until("both groups have caught up", async || {
        error = restore(&region, &time_option).await.unwrap_err();
        !error.contains("the archive ends at")
    })
    .await;
    assert!(error.contains("deleted and created again"), "{error}");
}

#[tokio::test]
async fn expires_other_databases_beside_unreadable_manifest() {
    let (region, store) = MockS3::start_region(|settings| {
        (settings.group_count, settings.restore_window_days) = (2, 0.0001);
    })
    .await;
    store.set_rule(|operation| match operation.is_match(Method::GET, "bases/1") {
        true => Verdict::Deny,
        false => Verdict::Serve,
    });
    region.create_database("unreadable in_other_group in_same_group").await;
    let have_bases = || ["bases/1", "bases/2", "bases/3"].map(|name| store.has_objects(name));
    wait_until("all have a base", async || have_bases() == [true; 3]).await;
    region.run("db delete in_other_group in_same_group").await.unwrap();
    wait_until("the deleted ones expire", async || have_bases() == [true, false, false]).await;
}

#[tokio::test]
async fn finishes_uploads_that_take_over_30_seconds() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    store.set_rule(|operation| match operation.byte_count > MIB {
        true => Verdict::Delay(Duration::from_secs(32)),
        false => Verdict::Serve,
    });
    add_entries(&create_source(&region).await, 2500).await;
    wait_until_archived(&region, 2500).await;
}
