//! Backups continue without control and without a zone.

use std::sync::Arc;
use std::time::Duration;

use celldb_archive::Timestamp;
use celldb_bench::faults::PacketFilter;
use celldb_config::NodeConfig;

use super::mock_s3::{MockS3, Verdict};
use super::{
    add_entries, create_source, enable_archive, list_log_nodes, read_metric, read_node_metric,
    restore, wait_past_tolerance, wait_until_archived,
};
use crate::harness::{TestRegion, connect, replace_hosts, wait_until};

async fn wait_for_archive_time(region: &TestRegion, dark_zone: &str, time: Timestamp) {
    let live_nodes = || list_log_nodes(region).filter(|node| node.zone != dark_zone);
    wait_until("every group is archived", async || {
        let times = read_node_metric(live_nodes(), "time_seconds").await;
        times.iter().any(|seconds| seconds * 1e3 > time.as_millisecond() as f64)
    })
    .await;
}

#[tokio::test]
async fn archives_without_control_and_zone_and_fences_resumed_writers() {
    let region = TestRegion::start_with(1, enable_archive).await;
    create_source(&region).await;
    wait_until_archived(&region, 0).await;
    let (config, url) = (region.get_config(), region.run("db url shop").await.unwrap());
    let (nodes, mut time_options) = (&config.cells[0].nodes, Vec::new());

    // The writer of `shop` is in one of the zones, wherever it was elected.
    for zone in &config.zones {
        let zone_nodes = || nodes.iter().filter(|node| node.zone == *zone);
        let mut other_nodes = nodes.iter().filter(|node| node.zone != *zone);
        let gateway = other_nodes.find_map(|node| node.client_address.as_ref()).unwrap();
        let client = connect(&replace_hosts(url.trim_end(), gateway)).await.unwrap();
        region.region.kill_node("control").unwrap();
        zone_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
        add_entries(&client, 1).await;

        // Replicas learn of a commit shortly after its client does.
        wait_for_archive_time(&region, zone, Timestamp::now() + Duration::from_secs(1)).await;
        time_options.push(format!("--time {}", Timestamp::now()));
        zone_nodes().for_each(|node| region.region.resume_node(&node.name).unwrap());
        region.region.start_node("control").unwrap();
        region.wait_until_healthy().await;
    }

    add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    wait_until_archived(&region, 4).await;
    for (entry_count, time_option) in (1..).zip(&time_options) {
        assert_eq!(restore(&region, time_option).await, Ok(entry_count));
    }
    for name in ["gaps_total", "damage_total"] {
        assert_eq!(read_metric(&region, name).await, [0.0; 9], "{name}");
    }
}

#[tokio::test]
async fn restores_time_of_outage_that_ends_while_zone_stalls() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    store.set_rule(|_| Verdict::Deny);
    add_entries(&client, 1).await;
    let time_option = wait_past_tolerance().await;
    wait_past_tolerance().await;
    add_entries(&client, 1).await;
    let list_names = |zone_index: usize| {
        let zone = &region.get_config().zones[zone_index];
        list_log_nodes(&region).filter(move |node| node.zone == *zone).map(|node| &node.name)
    };
    list_names(0).for_each(|name| region.restart_node(name));
    region.wait_until_healthy().await;
    list_names(1).for_each(|name| region.region.freeze_node(name).unwrap());
    store.set_rule(|_| Verdict::Serve);
    tokio::time::sleep(Duration::from_secs(6)).await;
    list_names(1).for_each(|name| region.region.resume_node(name).unwrap());
    wait_until_archived(&region, 2).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn restores_time_at_which_cell_was_paused() {
    let (region, store) = MockS3::start_region(|_| {}).await;
    let client = create_source(&region).await;
    wait_until_archived(&region, 0).await;
    region.wait_until_healthy().await;
    store.set_rule(|_| Verdict::Deny);
    add_entries(&client, 1).await;
    let nodes = &region.get_config().cells[0].nodes;
    nodes.iter().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    wait_past_tolerance().await;
    let paused_option = wait_past_tolerance().await;
    wait_past_tolerance().await;
    store.set_rule(|_| Verdict::Serve);
    nodes.iter().for_each(|node| region.region.resume_node(&node.name).unwrap());
    region.wait_until_healthy().await;
    let url = region.run("db url shop").await.unwrap();
    add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    wait_until_archived(&region, 2).await;
    assert_eq!(restore(&region, &paused_option).await, Ok(1));
}

/// Returns `None` if the machine cannot create a network namespace, except in CI.
async fn start_with_packet_filter() -> Option<(TestRegion, Arc<MockS3>, PacketFilter)> {
    let filter = match PacketFilter::create_namespace() {
        Err(error) if std::env::var_os("CI").is_none() => {
            eprintln!("skipped: {error:#}");
            return None;
        }
        filter => filter.unwrap(),
    };
    let (region, store) =
        MockS3::start_with_layout(1, |layout| layout.has_distinct_addresses = true, |_| {}).await;
    create_source(&region).await;
    wait_until_archived(&region, 0).await;
    region.wait_until_healthy().await;
    Some((region, store, filter))
}

/// Cuts off a zone and one more replica of `shop`, and adds an entry once its group is repaired.
/// Returns the log nodes of the majority.
async fn add_entry_in_partition<'a>(
    region: &'a TestRegion,
    filter: &PacketFilter,
) -> Vec<&'a NodeConfig> {
    let (config, url) = (region.get_config(), region.run("db url shop").await.unwrap());
    let map = region.read_map("cell1").await;
    let members = &map.groups[&map.databases.values().next().unwrap().group].members;
    let replaced_node = list_log_nodes(region).find(|node| {
        node.zone == config.zones[1] && members.iter().any(|member| member.node == node.id)
    });
    let is_cut_off =
        |node: &NodeConfig| node.zone == config.zones[2] || node.id == replaced_node.unwrap().id;
    let [minority_hosts, majority_hosts] = [true, false].map(|expected| {
        let nodes = config.cells[0].nodes.iter().filter(|node| is_cut_off(node) == expected);
        Vec::from_iter(nodes.map(|node| node.address.as_tuple().0))
    });
    filter.drop_both_ways(&minority_hosts, &majority_hosts, 100).unwrap();
    let mut nodes = config.cells[0].nodes.iter().filter(|node| !is_cut_off(node));
    let gateway = nodes.find_map(|node| node.client_address.as_ref()).unwrap();
    let url = replace_hosts(url.trim_end(), gateway);
    wait_until("the repaired group has committed the entry", async || {
        let Ok(client) = connect(&url).await else { return false };
        let sql = "INSERT INTO entries VALUES (1, 0.01, repeat('x', 1000)) ON CONFLICT DO NOTHING;
                   UPDATE totals SET entry_count = 1";
        client.batch_execute(sql).await.is_ok()
    })
    .await;
    list_log_nodes(region).filter(|node| !is_cut_off(node)).collect()
}

#[tokio::test]
async fn restores_time_after_repair_during_outage() {
    let Some((region, store, filter)) = start_with_packet_filter().await else { return };
    store.set_rule(|_| Verdict::Deny);
    add_entry_in_partition(&region, &filter).await;
    let time_option = wait_past_tolerance().await;
    wait_past_tolerance().await;
    filter.remove_rules().unwrap();
    region.wait_until_healthy().await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 1).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn ignores_replicas_that_missed_repair() {
    let Some((region, store, filter)) = start_with_packet_filter().await else { return };
    store.set_rule(|_| Verdict::Deny);
    let majority = add_entry_in_partition(&region, &filter).await;
    let time_option = wait_past_tolerance().await;
    wait_past_tolerance().await;
    filter.remove_rules().unwrap();
    region.wait_until_healthy().await;
    for node in majority {
        region.restart_node(&node.name);
        region.wait_until_healthy().await;
    }
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 1).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn ignores_stale_map_that_restarted_node_cannot_contradict() {
    let Some((region, store, filter)) = start_with_packet_filter().await else { return };
    store.set_rule(|_| Verdict::Deny);
    let majority = add_entry_in_partition(&region, &filter).await;
    let time_option = wait_past_tolerance().await;
    wait_past_tolerance().await;
    majority.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    filter.remove_rules().unwrap();
    // The first node replies to the polls of the four stale nodes before it can read the map.
    region.region.start_node(&majority[0].name).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    majority[1..].iter().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.wait_until_healthy().await;
    store.set_rule(|_| Verdict::Serve);
    wait_until_archived(&region, 1).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}

#[tokio::test]
async fn restores_time_at_which_log_nodes_of_different_zones_were_partitioned() {
    let Some((region, _store, filter)) = start_with_packet_filter().await else { return };
    let (url, map) = (region.run("db url shop").await.unwrap(), region.read_map("cell1").await);
    let add_entry = async || add_entries(&connect(url.trim_end()).await.unwrap(), 1).await;
    // The compute nodes still reach every replica, so commits continue.
    let partition_log_nodes = |connected_node| {
        let list_hosts = |zone_index: usize| {
            let zone = &region.get_config().zones[zone_index];
            let nodes = list_log_nodes(&region)
                .filter(|node| node.zone == *zone && Some(node.id) != connected_node);
            Vec::from_iter(nodes.map(|node| node.address.as_tuple().0))
        };
        for (first_zone, second_zone) in [(0, 1), (0, 2), (1, 2)] {
            filter.drop_both_ways(&list_hosts(first_zone), &list_hosts(second_zone), 100).unwrap();
        }
    };
    partition_log_nodes(None);
    wait_past_tolerance().await;
    add_entry().await;
    let time_option = wait_past_tolerance().await;
    wait_past_tolerance().await;
    add_entry().await;

    // One member reaches a majority and becomes the writer. The pause makes the change atomic.
    let member = map.groups[&map.databases.values().next().unwrap().group].members[0];
    list_log_nodes(&region).for_each(|node| region.region.freeze_node(&node.name).unwrap());
    filter.remove_rules().unwrap();
    partition_log_nodes(Some(member.node));
    list_log_nodes(&region).for_each(|node| region.region.resume_node(&node.name).unwrap());
    tokio::time::sleep(Duration::from_secs(5)).await;
    filter.remove_rules().unwrap();
    region.wait_until_healthy().await;
    wait_until_archived(&region, 2).await;
    assert_eq!(restore(&region, &time_option).await, Ok(1));
}
