//! Drains, restarts, new machines and monitoring.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::process::Stdio;

use celldb_config::{Address, NodeConfig, PortReservation};
use celldb_control::get_status;
use celldb_protocol::NodeId;
use celldb_protocol::map::Role;
use futures_util::future::join_all;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::harness::{
    TestRegion, build_command, build_failure, connect, read_value, replace_hosts, run_with_config,
    wait_until, write_value,
};

/// Increments the value of `url` until `is_done`, and checks that each increment counted once.
pub async fn run_increments(url: String, is_done: &Cell<bool>) {
    write_value(&url, 0).await;
    let client = connect(&url).await.unwrap();
    let mut expected = 0;
    while !is_done.get() {
        expected += 1;
        let row = client.query_one("UPDATE item SET value = value + 1 RETURNING value", &[]).await;
        assert_eq!(row.unwrap().get::<_, i32>(0), expected);
    }
}

async fn count_owned_groups(config: &celldb_config::RegionConfig, name: &str) -> usize {
    let nodes = get_status(config).await.unwrap().nodes;
    nodes.iter().find(|node| node.name == name).unwrap().owned_group_count
}

pub async fn fetch_page(address: &Address, path: &str) -> String {
    let mut socket = TcpStream::connect(address.as_tuple()).await.unwrap();
    socket
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn restarts_zone_by_zone_without_failed_write() {
    let region = TestRegion::start(1).await;
    let (config, urls) = (region.get_config(), region.create_database("a b c").await);
    let is_done = Cell::new(false);
    let restart_zones = async {
        for zone in &config.zones {
            let compute_name = format!("cell1-compute-{zone}1");
            assert_eq!(
                region.run(&format!("drain --zone {zone}")).await,
                Ok(format!("{compute_name} is drained\n"))
            );
            assert_eq!(count_owned_groups(config, &compute_name).await, 0);
            for node in config.cells[0]
                .nodes
                .iter()
                .filter(|node| node.zone == *zone && node.role != Role::Gateway)
            {
                region.restart_node(&node.name);
            }
            region.wait_until_healthy().await;
            region.run(&format!("undrain {compute_name}")).await.unwrap();
        }
        is_done.set(true);
    };
    tokio::join!(
        join_all(urls.lines().map(|url| run_increments(url.to_owned(), &is_done))),
        restart_zones
    );
}

#[tokio::test]
async fn drains_dark_zone_without_control() {
    let region = TestRegion::start(1).await;
    let config = region.get_config();
    for process in config.list_processes().filter(|process| process.zone == "a") {
        region.region.freeze_node(process.name).unwrap();
    }
    assert_eq!(region.run("drain --zone a").await.unwrap(), "cell1-compute-a1 is drained\n");
    assert_eq!(
        region.run("drain cell1-compute-b1 cell1-compute-c1").await,
        build_failure("cell1: at least one compute node must stay undrained")
    );
    let zones = &get_status(config).await.unwrap().cells[0].zones;
    let survivable: Vec<_> =
        zones.iter().map(|zone| (zone.up_node_count, zone.is_loss_survivable)).collect();
    assert_eq!(survivable, [(0, true), (5, false), (5, false)]);
    assert_eq!(
        region.run("config apply").await,
        build_failure("stopped at cell1: the cell is degraded; see `celldb status`")
    );
}

#[tokio::test]
async fn adds_machines_to_running_cell() {
    let region = TestRegion::start(1).await;
    let urls = region.create_database("a b c d e f").await;
    join_all(urls.lines().map(|url| write_value(url, 1))).await;

    let (mut config, ports) = (region.get_config().clone(), PortReservation::reserve(4).unwrap());
    let get_address = |offset: u16| Address::new("127.0.0.1", ports.get_base_port() + offset);
    let new_nodes =
        [(0, Role::Compute), (1, Role::Log), (2, Role::Gateway)].map(|(index, role)| NodeConfig {
            id: NodeId(100 + u32::from(index)),
            name: format!("new-{role}"),
            role,
            zone: "a".to_owned(),
            address: get_address(index),
            client_address: (role == Role::Gateway).then(|| get_address(3)),
            data_dir: format!("new-{role}").into(),
        });
    config.cells[0].nodes.extend(new_nodes.clone());
    let path = region.directory.path().join("launch.toml");
    fs::write(&path, config.to_toml().unwrap()).unwrap();
    for zone in &config.zones {
        let nodes = region.get_config().list_processes().filter(|process| process.zone == zone);
        nodes.for_each(|process| region.restart_node(process.name));
        region.wait_until_healthy().await;
    }
    for command in ["drain", "undrain"] {
        let output =
            build_command([command, "--zone", "a", "--config"]).arg(&path).output().await.unwrap();
        assert!(output.status.success(), "{command} before `config apply`: {output:?}");
    }
    let _children = new_nodes.map(|node| {
        build_command(["node", "--name", &node.name, "--config"])
            .arg(&path)
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    });
    wait_until("the new nodes are up", async || get_status(&config).await.unwrap().is_healthy())
        .await;

    let (busy_urls, is_done) = (region.create_database("g h i j k l").await, Cell::new(false));
    let apply_config = async {
        let output = run_with_config(&path, "config apply").await;
        is_done.set(true);
        output.unwrap()
    };
    let increments =
        join_all(busy_urls.lines().map(|url| run_increments(url.to_owned(), &is_done)));
    let (output, _) = tokio::join!(apply_config, increments);
    let status = get_status(&config).await.unwrap();
    let groups = &status.cells[0].groups;
    assert!(!groups.iter().any(|group| group.is_repairing), "`config apply` returned early");
    let new_log_node = status.nodes.iter().find(|node| node.name == "new-log").unwrap();
    let log_status = new_log_node.log.as_ref().unwrap();
    assert_eq!((log_status.replica_count, log_status.missing_page_count), (3, 0));
    assert_eq!(
        groups.iter().filter(|group| group.replicas.contains(&"new-log".to_owned())).count(),
        3,
        "four log nodes share the zone's twelve replicas"
    );
    // A handoff to the new compute node can leave a replica with a hole for a moment.
    wait_until("all replicas have caught up", async || {
        get_status(&config).await.unwrap().is_healthy()
    })
    .await;
    assert!(output.starts_with("cell1: 18 nodes, room for "), "{output}");
    wait_until("the new node owns a group", async || {
        count_owned_groups(&config, "new-compute").await > 0
    })
    .await;
    for url in urls.lines() {
        assert_eq!(read_value(&replace_hosts(url, &get_address(3))).await, Ok(1));
    }
}

#[tokio::test]
async fn shows_busiest_database_in_status_and_on_page_without_control() {
    let region = TestRegion::start(1).await;
    let client =
        connect(region.create_database("busy idle").await.lines().next().unwrap()).await.unwrap();
    region.region.kill_node("control").unwrap();
    let port = PortReservation::reserve(1).unwrap();
    let address = Address::new("127.0.0.1", port.get_base_port());
    let mut server = build_command(["status", "--listen", &address.to_string(), "--config"])
        .arg(region.region.get_config_path())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(server.stderr.as_mut().unwrap()).lines();
    let line = lines.next_line().await.unwrap().unwrap();
    let path = format!("/cell1?{}", line.split_once('?').unwrap().1);
    wait_until("the text and the page list only the busy database", async || {
        client.batch_execute("SELECT 1").await.unwrap();
        let (text, page) = (region.run("status").await.unwrap(), fetch_page(&address, &path).await);
        for public_path in ["/cell1", "/cell1?token=wrong"] {
            let page = fetch_page(&address, public_path).await;
            assert!(
                page.contains("<h1>cell1 is") && !page.contains("busy") && !page.contains("token="),
                "{page}"
            );
        }
        assert!(!text.contains("idle") && !page.contains("idle"), "{text}{page}");
        text.contains("REQUESTS/S\nbusy ") && page.contains("<tr><td>busy</td>")
    })
    .await;
    assert!(fetch_page(&address, "/cell2").await.starts_with("HTTP/1.1 404 "));
}

#[tokio::test]
async fn exports_health_and_every_metric_that_alerts_use() {
    let region = TestRegion::start_with(1, |config, directory| {
        crate::restore::enable_archive(config, directory);
        crate::security::enable_tls(config, directory);
        config.security.allow_plaintext = true;
    })
    .await;
    let url = region.create_database("shop").await;
    let (prefix, _) = url.split_once("sslmode=").unwrap();
    write_value(&format!("{prefix}sslmode=disable"), 1).await;
    for process in region.get_config().list_processes() {
        let response = fetch_page(process.address, "/health").await;
        assert!(
            response.starts_with("HTTP/1.1 200 OK\r\n") && response.ends_with("\r\n\r\nok\n"),
            "{response}"
        );
    }
    let rules =
        fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/alerts.yml"))
            .unwrap();
    let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("celldb_")).collect();
    wait_until(&format!("all of {names:?} are exported"), async || {
        let pages = region
            .get_config()
            .list_processes()
            .map(|process| fetch_page(process.address, "/metrics"));
        let metrics = join_all(pages).await.concat();
        names.iter().all(|name| metrics.contains(&format!("\n{name}{{")))
    })
    .await;
}
