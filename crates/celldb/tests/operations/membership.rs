//! `celldb remove`, and the rollout of a configuration.

use std::cell::Cell;
use std::fs;
use std::process::Stdio;

use celldb_config::{Address, NodeConfig, PortReservation, RegionConfig};
use celldb_control::get_status;
use celldb_control::status::Health::{Degraded, Healthy};
use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use futures_util::future::join_all;

use crate::harness::{
    CommandResult, TestRegion, build_command, build_failure, read_value, run_with_config,
    wait_until, write_value,
};
use crate::maintenance::run_increments;

type ConfigEdit = fn(&mut RegionConfig);

/// Adds a node named like `extra-log-a` to the first cell for each role and zone.
fn add_nodes(config: &mut RegionConfig, ports: &PortReservation, nodes: &[(Role, &str)]) {
    for (&(role, zone), index) in nodes.iter().zip(0..) {
        let get_address = |offset| Address::new("127.0.0.1", ports.get_base_port() + offset);
        let name = format!("extra-{role}-{zone}");
        config.cells[0].nodes.push(NodeConfig {
            id: NodeId(100 + u32::from(index)),
            role,
            zone: zone.to_owned(),
            address: get_address(2 * index),
            client_address: (role == Role::Gateway).then(|| get_address(2 * index + 1)),
            data_dir: config.control.data_dir.with_file_name(&name),
            name,
        });
    }
}

/// Runs `celldb` with an edited copy of the region's configuration.
async fn run_with_edit(
    region: &TestRegion,
    arguments: &str,
    edit_config: impl FnOnce(&mut RegionConfig),
) -> CommandResult {
    let (mut config, path) =
        (region.get_config().clone(), region.directory.path().join("new.toml"));
    edit_config(&mut config);
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    run_with_config(&path, arguments).await
}

#[tokio::test]
async fn removes_live_and_dead_nodes_without_failed_write() {
    let ports = PortReservation::reserve(8).unwrap();
    let nodes = [(Role::Log, "a"), (Role::Log, "b"), (Role::Compute, "a"), (Role::Gateway, "c")];
    let region = TestRegion::start_with(1, |config, _| add_nodes(config, &ports, &nodes)).await;
    let is_remaining = |node: &NodeConfig| !node.name.starts_with("extra-");
    let urls = region.create_database("a b c d e f").await;
    join_all(urls.lines().map(|url| write_value(url, 1))).await;
    assert_eq!(
        region.run("remove cell1-log-a1").await,
        build_failure(
            "cannot remove cell1-log-a1: cell1-log-a1 holds the cell map, so it can be replaced but not removed"
        )
    );
    assert_eq!(
        region.run("remove cell1-compute-b1").await,
        build_failure(
            r#"cannot remove cell1-compute-b1: too few nodes would remain: cell1 has 0 compute nodes in zone "b", but needs at least 1"#
        )
    );

    region.region.kill_node("extra-log-b").unwrap();
    let (busy_urls, is_done) = (region.create_database("g h i j k l").await, Cell::new(false));
    let remove_nodes = async {
        for name in ["extra-log-b", "extra-log-a", "extra-compute-a extra-gateway-c", "extra-log-b"]
        {
            region.run(&format!("remove {name}")).await.unwrap();
        }
        region.region.kill_node("extra-log-a").unwrap();
        region.region.kill_node("extra-compute-a").unwrap();
        is_done.set(true);
    };
    let increments = busy_urls.lines().map(|url| run_increments(url.to_owned(), &is_done));
    tokio::join!(remove_nodes, join_all(increments));

    region.region.kill_node("extra-gateway-c").unwrap();
    for arguments in ["status --wait 50", "config check --live"] {
        let delete_nodes = |config: &mut RegionConfig| config.cells[0].nodes.retain(is_remaining);
        run_with_edit(&region, arguments, delete_nodes).await.unwrap();
    }
    // The remaining nodes have all the data, even with a zone gone.
    for node in region.get_config().cells[0].nodes.iter().filter(|node| is_remaining(node)) {
        if node.zone == "c" {
            region.region.kill_node(&node.name).unwrap();
        }
    }
    for url in urls.lines() {
        assert_eq!(read_value(url).await, Ok(1));
    }
}

#[tokio::test]
async fn refuses_configuration_that_contradicts_running_cell() {
    let ports = PortReservation::reserve(2).unwrap();
    let region =
        TestRegion::start_with(1, |config, _| add_nodes(config, &ports, &[(Role::Log, "a")])).await;
    region.create_database("shop").await;
    let edits: [(ConfigEdit, &str); 5] = [
        (
            |config| config.cells[0].nodes.retain(|node| node.id != NodeId(100)),
            "the cell has extra-log-a with id 100, but the configuration does not; \
             run `celldb remove extra-log-a` before deleting it from the file",
        ),
        (
            |config| config.zones.reverse(),
            "id 1 belongs to cell1-gateway-a1, whose role and zone are permanent, as is the order of zones",
        ),
        (
            |config| config.cells[0].settings.group_count = 7,
            "group_count was 6 when the cell first started, and is permanent",
        ),
        (
            |config| {
                let node = config.cells[0].nodes.last().unwrap().clone();
                let address = Address::new("127.0.0.1", node.address.port + 1);
                let (id, name, data_dir) = (NodeId(0), "low".into(), "low".into());
                config.cells[0].nodes.push(NodeConfig { id, name, data_dir, address, ..node });
            },
            "a new log node must have a higher id than the log nodes that hold the cell map",
        ),
        (
            |config| config.cells[0].settings.planned_size_mib = 1e9,
            "the cell has 1 databases, but would have room for 0 databases with a zone gone, limited by log disk",
        ),
    ];
    for (edit_config, expected_error) in edits {
        assert_eq!(
            run_with_edit(&region, "config check --live", edit_config).await,
            build_failure(format!("stopped at cell1: {expected_error}"))
        );
    }
}

#[tokio::test]
async fn rolls_out_cell_by_cell_and_stops_at_first_unhealthy_cell() {
    let region = TestRegion::start(3).await;
    let (config, ports) = (region.get_config(), PortReservation::reserve(3).unwrap());
    let list_map_versions = async || {
        let cells = get_status(config).await.unwrap().cells;
        Vec::from_iter(cells.iter().map(|cell| cell.map_version.unwrap()))
    };
    let mut new_config = config.clone();
    for (cell, offset) in new_config.cells.iter_mut().zip(0..) {
        let name = format!("{}-compute-a2", cell.name);
        let node = cell.list_nodes(Role::Compute).next().unwrap().clone();
        let address = Address::new("127.0.0.1", ports.get_base_port() + offset);
        let data_dir = node.data_dir.with_file_name(&name);
        cell.nodes.push(NodeConfig { id: NodeId(100), name, address, data_dir, ..node });
    }
    let path = region.directory.path().join("launch.toml");
    fs::write(&path, new_config.to_toml().unwrap()).unwrap();
    let start_node = |name| {
        let mut command = build_command(["node", "--name", name, "--config"]);
        command.arg(&path).stderr(Stdio::null()).spawn().unwrap()
    };

    // The new node of cell2 is missing, so only cell1 may change.
    let _children = ["cell1-compute-a2", "cell3-compute-a2"].map(start_node);
    let wait_for_cells = || {
        wait_until("only cell2 is not healthy", async || {
            let cells = get_status(&new_config).await.unwrap().cells;
            cells.iter().map(|cell| cell.health).eq([Healthy, Degraded, Healthy])
        })
    };
    wait_for_cells().await;
    assert_eq!(
        run_with_config(&path, "config apply").await,
        build_failure(
            "stopped at cell1: 15 nodes have old addresses; restart them with this configuration first"
        )
    );
    config.list_nodes().for_each(|(_, node)| region.restart_node(&node.name));
    wait_for_cells().await;
    let old_versions = list_map_versions().await;
    let output = run_with_config(&path, "config apply").await.unwrap_err();
    let is_progress =
        |line: &&str| line.starts_with("cell1: ") && line.ends_with(" groups to rebalance");
    assert_eq!(
        Vec::from_iter(output.lines().filter(|line| !is_progress(line))),
        ["error: stopped at cell2: the cell is degraded; see `celldb status`"]
    );
    let new_versions = list_map_versions().await;
    assert!(new_versions[0] > old_versions[0]);
    assert_eq!(new_versions[1..], old_versions[1..]);
}

#[tokio::test]
async fn replaces_log_node_at_new_address() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    write_value(&url, 1).await;
    let (mut config, port) = (region.get_config().clone(), PortReservation::reserve(1).unwrap());
    let node = config.cells[0].nodes.iter_mut().find(|node| node.name == "cell1-log-b1").unwrap();
    node.address.port = port.get_base_port();
    node.data_dir.set_file_name("replacement");
    fs::write(region.directory.path().join("launch.toml"), config.to_toml().unwrap()).unwrap();
    let wait_for_cell = async |outdated_node_count, is_loss_survivable| {
        let condition = async || {
            let cell = get_status(&config).await.unwrap().cells.remove(0);
            cell.health == Healthy
                && cell.outdated_node_count == outdated_node_count
                && cell.groups.iter().all(|group| group.caught_up_replicas == group.replicas)
                && cell.zones.iter().all(|zone| zone.up_node_count == zone.node_count)
                && cell.zones.iter().all(|zone| zone.is_loss_survivable == is_loss_survivable)
        };
        wait_until(&format!("{outdated_node_count} nodes are outdated"), condition).await;
    };
    region.restart_node("cell1-log-b1");
    wait_for_cell(14, false).await;
    for (zone, outdated_node_count) in [("b", 10), ("a", 5), ("c", 0)] {
        let nodes = config.cells[0].nodes.iter().filter(|node| node.zone == zone);
        nodes.for_each(|node| region.restart_node(&node.name));
        wait_for_cell(outdated_node_count, outdated_node_count == 0).await;
    }

    // Without zone a, the new node is in every quorum of its groups.
    for node in config.cells[0].nodes.iter().filter(|node| node.zone == "a") {
        region.region.kill_node(&node.name).unwrap();
    }
    assert_eq!(read_value(&url).await, Ok(1));
}
