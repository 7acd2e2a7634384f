//! Moves beside outdated maps and configurations, and their remains in a lost cell.

use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

use celldb_config::{Address, PortReservation, RegionConfig, Secret};
use celldb_protocol::map::Role;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::task::JoinSet;

use crate::harness::{
    TestRegion, build_command, build_failure, read_value, replace_hosts, run_with_config,
    wait_until, write_value,
};

/// A second control process, which reaches one cell through proxies.
struct SecondControl {
    config_path: PathBuf,
    /// Their shutdown cuts the process off from that cell.
    proxies: JoinSet<()>,
    _process: Child,
    _ports: PortReservation,
}

impl SecondControl {
    /// Returns once the process holds the term.
    async fn start(region: &TestRegion, cell_index: usize) -> Self {
        let (mut config, mut proxies) = (region.get_config().clone(), JoinSet::new());
        let nodes = &mut config.cells[cell_index].nodes;
        let ports = PortReservation::reserve(nodes.len() as u16 + 1).unwrap();
        for (node, port) in nodes.iter_mut().zip(ports.get_base_port() + 1..) {
            let target = std::mem::replace(&mut node.address, Address::new("127.0.0.1", port));
            let listener = TcpListener::bind(node.address.as_tuple()).await.unwrap();
            proxies.spawn(run_proxy(listener, target));
        }
        config.control.address.port = ports.get_base_port();
        config.control.data_dir.set_file_name("second-control");
        let config_path = region.directory.path().join("second.toml");
        fs::write(&config_path, config.to_toml().unwrap()).unwrap();
        let mut command = build_command(["node", "--name", "control", "--config"]);
        let process = command.arg(&config_path).stderr(Stdio::null()).spawn().unwrap();
        let is_ready = async || run_with_config(&config_path, "db create probe").await.is_ok();
        wait_until("the second control process creates a database", is_ready).await;
        Self { config_path, proxies, _process: process, _ports: ports }
    }
}

pub async fn run_proxy(listener: TcpListener, target: Address) {
    let mut relays = JoinSet::new();
    while let Ok((mut client, _)) = listener.accept().await {
        if let Ok(mut server) = TcpStream::connect(target.as_tuple()).await {
            relays.spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    }
}

#[tokio::test]
async fn neither_omits_nor_reuses_name_that_has_moved_to_unreachable_cell() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 shop").await;
    let mut second = SecondControl::start(&region, 1).await;
    second.proxies.shutdown().await;
    let run = async |arguments| run_with_config(&second.config_path, arguments).await;
    region.run("db move --cell cell2 shop").await.unwrap();
    let expected = build_failure(r#"database "shop" was not found, and cell2 does not answer"#);
    assert_eq!(run("db delete shop").await, expected);
    assert_eq!(run("db url shop").await, expected);
    let expected = build_failure("the list lacks the databases of unreachable cells: cell2");
    assert_eq!(run("db list").await, expected);

    region.run("db move --drop-forwards shop").await.unwrap();
    run("db create --cell cell1 shop").await.unwrap_err();
    assert!(region.read_map("cell1").await.databases.values().all(|entry| entry.name != "shop"));
}

#[tokio::test]
async fn frees_name_of_database_that_was_moved_into_lost_cell() {
    let region = TestRegion::start(2).await;
    let old_url = region.create_database("--cell cell1 shop").await;
    write_value(&old_url, 1).await;
    region.run("db move --cell cell2 shop").await.unwrap();
    let cell = &region.get_config().cells[1];
    cell.nodes.iter().for_each(|node| region.region.kill_node(&node.name).unwrap());
    cell.list_nodes(Role::Log).for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    cell.nodes.iter().for_each(|node| region.region.start_node(&node.name).unwrap());
    region.wait_until_healthy().await;
    region.restart_node("control");
    wait_until("control answers", async || region.run("db list").await.is_ok()).await;

    write_value(&region.create_database("--cell cell2 shop").await, 2).await;
    assert_eq!(read_value(&old_url).await, Err("3D000".to_owned()));
}

#[tokio::test]
async fn forwards_only_to_cells_that_the_gateways_can_dial() {
    let region = TestRegion::start(3).await;
    let old_url = region.create_database("--cell cell1 shop").await;
    write_value(&old_url, 1).await;
    region.create_database("--cell cell1 other").await;
    region.run("db move --cell cell2 shop").await.unwrap();
    let restart_gateways = async |edit_config: fn(&mut RegionConfig)| {
        let mut config = region.get_config().clone();
        edit_config(&mut config);
        fs::write(region.directory.path().join("launch.toml"), config.to_toml().unwrap()).unwrap();
        config.cells[0].list_nodes(Role::Gateway).for_each(|node| region.restart_node(&node.name));
        let is_serving = async || !region.run("status").await.unwrap().contains("DOWN");
        wait_until("the gateways answer", is_serving).await;
    };
    let get_target =
        async || region.read_map("cell1").await.moves.forwards.pop_first().unwrap().1.target.cell;

    restart_gateways(|config| config.cells[2].secret = Secret::generate()).await;
    region.wait_until_healthy().await;
    let error = region.run("db move --cell cell3 other").await.unwrap_err();
    assert!(error.contains("lacks the addresses or the secret of cell3"), "{error}");
    region.run("db move --cell cell3 shop").await.unwrap();
    // This returns after a cleanup, and needs the new password to reach cell1.
    let url = region.run("db rotate-password shop").await.unwrap();
    let gateway = region.get_config().cells[0].list_nodes(Role::Gateway).next().unwrap();
    let url = replace_hosts(url.trim_end(), gateway.client_address.as_ref().unwrap());
    assert_eq!((get_target().await.as_str(), read_value(&url).await), ("cell2", Ok(1)));

    restart_gateways(|_| {}).await;
    wait_until("the forward is shortened", async || get_target().await == "cell3").await;
    restart_gateways(|config| config.cells[2].secret = Secret::generate()).await;
    let status = celldb_control::get_status(region.get_config()).await.unwrap();
    assert!(!status.is_healthy());
    assert!(region.run("status").await.unwrap().contains("secret of cell3, which old URLs need"));
}

#[tokio::test]
async fn old_url_works_after_destination_has_changed_its_secret() {
    let region = TestRegion::start(2).await;
    let old_url = region.create_database("--cell cell1 shop").await;
    write_value(&old_url, 1).await;
    region.run("db move --cell cell2 shop").await.unwrap();
    assert_eq!(read_value(&old_url).await, Ok(1));
    let mut config = region.get_config().clone();
    config.cells[1].secret = Secret::generate();
    fs::write(region.directory.path().join("launch.toml"), config.to_toml().unwrap()).unwrap();
    config.cells[1].nodes.iter().for_each(|node| region.restart_node(&node.name));
    wait_until("the old URL works", async || read_value(&old_url).await == Ok(1)).await;
    let is_healthy = async || celldb_control::get_status(&config).await.unwrap().is_healthy();
    wait_until("the cells are healthy", is_healthy).await;
}
