//! Limits per database, the cell's own capacity check, and a configuration that names another cell.

use std::fs;
use std::time::{Duration, Instant};

use celldb_config::{CellSettings, RegionConfig};
use celldb_control::get_status;
use celldb_event_loop::run_on_event_loop;
use celldb_protocol::map::{Role, ScramVerifier};
use celldb_protocol::map_service::{MapChange, NewDatabase};
use celldb_transport::{MapClient, Network};
use futures_util::future::try_join_all;
use tokio_postgres::Client;

use crate::harness::{
    TestRegion, connect, get_sqlstate, read_value, replace_hosts, run_with_config, wait_until,
    write_value,
};

/// Inserts `mib` MiB of text that differs from row to row.
async fn insert_rows(client: &Client, mib: usize) -> Result<(), String> {
    let sql = format!(
        "INSERT INTO blob SELECT repeat(md5(id::text), 1024) FROM generate_series(1, {}) AS id",
        mib * 32
    );
    client.batch_execute(&sql).await.map_err(get_sqlstate)
}

/// Returns a region with the settings of `edit_settings`, and two databases with a table `blob`.
async fn start_tenants(edit_settings: fn(&mut CellSettings)) -> (TestRegion, [String; 2]) {
    let test =
        TestRegion::start_with(1, |config, _| edit_settings(&mut config.cells[0].settings)).await;
    let urls = [test.create_database("first").await, test.create_database("second").await];
    for url in &urls {
        connect(url).await.unwrap().batch_execute("CREATE TABLE blob (data text)").await.unwrap();
    }
    (test, urls)
}

#[tokio::test]
async fn limits_memory_of_all_transactions_of_a_database() {
    let (_test, [url, other_url]) =
        start_tenants(|settings| settings.max_database_memory_mib = 3).await;
    let (holder, client) = (connect(&url).await.unwrap(), connect(&url).await.unwrap());
    holder.batch_execute("BEGIN").await.unwrap();
    assert_eq!(insert_rows(&holder, 2).await, Ok(()));
    assert_eq!(insert_rows(&client, 2).await, Err("53200".to_owned()));
    assert_eq!(insert_rows(&connect(&other_url).await.unwrap(), 2).await, Ok(()));
    holder.batch_execute("COMMIT").await.unwrap();
    assert_eq!(insert_rows(&client, 2).await, Ok(()));
}

#[tokio::test]
async fn limits_size_and_log_rate_of_a_database() {
    let (_test, [url, _]) = start_tenants(|settings| {
        (settings.max_database_size_mib, settings.max_database_log_mib_per_second) = (5, 1);
    })
    .await;
    let (client, start_time) = (connect(&url).await.unwrap(), Instant::now());
    assert_eq!(insert_rows(&client, 3).await, Ok(()));
    assert_eq!(insert_rows(&client, 1).await, Ok(()));
    assert!(start_time.elapsed() >= Duration::from_secs(2));
    assert_eq!(insert_rows(&client, 2).await, Err("53100".to_owned()));
    client.batch_execute("DELETE FROM blob").await.unwrap();
    assert_eq!(insert_rows(&client, 1).await, Ok(()));
}

/// Sends `change` to the first cell, as a control process without any check of its own would.
async fn change_map(config: &RegionConfig, change: MapChange) -> Result<(), String> {
    let network = Network::connect(config, &config.cells[0].name).unwrap();
    let send =
        async move || MapClient::new(&network).change_map(change, Duration::from_secs(30)).await;
    run_on_event_loop(send).await.unwrap().map(drop).map_err(|error| error.to_string())
}

#[tokio::test]
async fn cell_refuses_what_would_not_fit_and_keeps_its_plan() {
    let test = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.planned_connections = 20_000.0;
    })
    .await;
    let config = test.get_config();
    test.create_database("first second").await;
    let verifier = ScramVerifier {
        iteration_count: 1,
        salt: [0; 16],
        stored_key: [0; 32],
        server_key: [0; 32],
    };
    let database = NewDatabase { name: "third".into(), user: "third".into(), verifier };
    let creation = MapChange::CreateDatabases(vec![database]);
    let build_refusal = |count, limit| {
        Err(format!(
            "the cell refuses the change: it would have {count} databases, but room for {limit} \
             databases with a zone gone, limited by gateway connections"
        ))
    };
    assert_eq!(change_map(config, creation.clone()).await, build_refusal(3, 2));

    let mut new_config = config.clone();
    new_config.cells[0].settings.planned_connections = 40_000.0;
    let plan = new_config.cells[0].settings.build_capacity_plan();
    assert_eq!(change_map(config, MapChange::SetCapacityPlan(plan)).await, build_refusal(2, 1));
    assert_eq!(get_status(&new_config).await.unwrap().cells[0].database_limit, 2);

    new_config.cells[0].settings.planned_connections = 10_000.0;
    let path = test.directory.path().join("new.toml");
    fs::write(&path, new_config.to_toml().unwrap()).unwrap();
    run_with_config(&path, "config apply").await.unwrap();
    assert_eq!(change_map(config, creation).await, Ok(()));
    assert_eq!(get_status(config).await.unwrap().cells[0].database_limit, 4);
}

#[tokio::test]
async fn configuration_that_names_nodes_of_another_cell_changes_nothing_there() {
    let test = TestRegion::start(2).await;
    let config = test.get_config();
    let [own_url, other_url] = [
        test.create_database("--cell cell1 own").await,
        test.create_database("--cell cell2 other").await,
    ];
    write_value(&own_url, 1).await;
    write_value(&other_url, 2).await;
    let other_client = connect(&other_url).await.unwrap();

    let read_map_version = async || get_status(config).await.unwrap().cells[1].map_version;
    let map_version = read_map_version().await;

    let mut nodes = test.region.list_nodes();
    nodes.retain(|node| node.cell.as_deref() == Some("cell1") && node.role != Role::Log);
    let restart_nodes = |config: &RegionConfig| {
        fs::write(&nodes[0].argv[3], config.to_toml().unwrap()).unwrap();
        nodes.iter().for_each(|node| test.restart_node(&node.name));
    };
    // With the other cell's name too, only the secret tells the two apart.
    for cell_name in ["cell1", "cell2"] {
        let mut bad_config = RegionConfig { routers: Vec::new(), ..config.clone() };
        let other_cell = bad_config.cells.pop().unwrap();
        bad_config.cells[0].name = cell_name.to_owned();
        for (node, other) in bad_config.cells[0].nodes.iter_mut().zip(other_cell.nodes) {
            if node.role == Role::Log {
                node.address = other.address;
            }
        }
        restart_nodes(&bad_config);
        let is_refused = async || read_value(&own_url).await == Err("57P03".to_owned());
        wait_until("the gateways run without a map", is_refused).await;
        assert!(run_with_config(nodes[0].argv[3].as_ref(), "config apply").await.is_err());
        other_client.batch_execute("UPDATE item SET value = value + 1").await.unwrap();
    }
    assert_eq!(read_value(&other_url).await, Ok(4));
    assert_eq!(read_map_version().await, map_version);

    restart_nodes(config);
    wait_until("the cell serves again", async || read_value(&own_url).await == Ok(1)).await;
}

#[tokio::test]
async fn status_shows_measured_headroom_for_the_loss_of_each_zone() {
    let (test, [url, _]) = start_tenants(|settings| settings.max_client_connections = 10).await;
    let gateway = test.get_config().cells[0].list_nodes(Role::Gateway).next().unwrap();
    let url = replace_hosts(&url, gateway.client_address.as_ref().unwrap());
    let _clients = try_join_all((0..4).map(|_| connect(&url))).await.unwrap();
    let read_zones = async || get_status(test.get_config()).await.unwrap().cells.remove(0).zones;
    wait_until("the connections count", async || {
        let headrooms = read_zones().await.into_iter().map(|zone| zone.connection_headroom_percent);
        headrooms.eq([Some(80), Some(60), Some(60)])
    })
    .await;
    for zone in read_zones().await {
        for headroom in [zone.memory_headroom_percent, zone.disk_headroom_percent] {
            assert!(headroom.is_some_and(|percent| (0..100).contains(&percent)), "{zone:?}");
        }
    }
}
