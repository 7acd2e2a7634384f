//! Records date themselves, so a restore separates commits that one round has archived.

use celldb_archive::Timestamp;
use celldb_protocol::map::Role;

use super::mock_s3::{MockS3, Verdict};
use super::{
    SCHEMA, add_entries, create_source, enable_archive, list_objects, restore, wait_past_tolerance,
    wait_until_archived, wait_until_current,
};
use crate::harness::{TestRegion, connect};

#[tokio::test]
async fn separates_consecutive_commits_of_outage_and_takeover() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let (client, mut time_options) = (create_source(&region).await, Vec::new());
    wait_until_archived(&region, 0).await;
    store.set_rule(|_| Verdict::Deny);
    for node in region.get_config().cells[0].list_nodes(Role::Compute) {
        for _ in 0..2 {
            time_options.push(format!("--time {}", Timestamp::now()));
            add_entries(&client, 1).await;
        }
        region.restart_node(&node.name);
        region.region.wait_until_serving().await.unwrap();
    }
    store.set_rule(|_| Verdict::Serve);
    wait_until_current(&region).await;
    for (entry_count, time_option) in (0..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
}

#[tokio::test]
async fn archives_time_of_idle_cell_without_new_objects() {
    let region = TestRegion::start_with(1, enable_archive).await;
    create_source(&region).await;
    for _ in 0..2 {
        wait_until_current(&region).await;
    }
    let list_data =
        || ["segments", "changes", "pages"].map(|name| list_objects(&region, name).len());
    let object_counts = list_data();
    let time_option = wait_past_tolerance().await;
    wait_until_current(&region).await;
    assert_eq!(list_data(), object_counts);
    assert_eq!(restore(&region, &time_option).await, Ok(0));
}

#[tokio::test]
async fn separates_commits_directly_after_moves() {
    let (region, _store) =
        MockS3::start_cells(2, |settings| settings.archive_interval_ms = 3000).await;
    let client = connect(&region.create_database("--cell cell1 shop").await).await.unwrap();
    client.batch_execute(SCHEMA).await.unwrap();
    wait_until_current(&region).await;
    let mut time_options = Vec::new();
    for cell in ["cell2", "cell1"] {
        region.run(&format!("db move shop --cell {cell}")).await.unwrap();
        for _ in 0..2 {
            add_entries(&client, 1).await;
            time_options.push(format!("--time {}", Timestamp::now()));
        }
    }
    wait_until_current(&region).await;
    for (entry_count, time_option) in (1..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
}

#[tokio::test]
async fn dates_first_commits_of_restarted_compute_nodes() {
    let region = TestRegion::start_with(1, enable_archive).await;
    let (client, mut time_options) = (create_source(&region).await, Vec::new());
    wait_until_archived(&region, 0).await;
    let list_compute_nodes = || region.get_config().cells[0].list_nodes(Role::Compute);
    for _ in 0..8 {
        list_compute_nodes().for_each(|node| region.region.kill_node(&node.name).unwrap());
        list_compute_nodes().for_each(|node| region.region.start_node(&node.name).unwrap());
        add_entries(&client, 1).await;
        time_options.push(format!("--time {}", Timestamp::now()));
        wait_until_current(&region).await;
    }
    for (entry_count, time_option) in (1..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
}
