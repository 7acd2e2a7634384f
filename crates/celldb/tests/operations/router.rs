//! The router.

use std::fs;
use std::time::Duration;

use tokio::process::Command;
use tokio_postgres::NoTls;

use crate::harness::{
    EXECUTABLE, TestRegion, connect, get_sqlstate, read_value, replace_hosts, wait_until,
    write_value,
};
use crate::maintenance::fetch_page;

#[tokio::test]
async fn routes_by_name_and_serves_one_cell_while_other_is_frozen() {
    let region = TestRegion::start(2).await;
    let router = &region.get_config().routers[0];
    let first_url =
        replace_hosts(&region.create_database("--cell cell1 first").await, &router.client_address);
    let second_url =
        replace_hosts(&region.create_database("--cell cell2 second").await, &router.client_address);
    write_value(&first_url, 1).await;
    write_value(&second_url, 2).await;
    let cell_port = &router.cell_addresses["cell2"];
    assert_eq!(read_value(&replace_hosts(&second_url, cell_port)).await, Ok(2));
    assert_eq!(read_value(&replace_hosts(&first_url, cell_port)).await, Err("3D000".to_owned()));

    for node in &region.get_config().cells[0].nodes {
        region.region.freeze_node(&node.name).unwrap();
    }
    wait_until("the router refuses clients of the frozen cell", async || {
        assert_eq!(read_value(&second_url).await, Ok(2));
        let attempt = tokio::time::timeout(Duration::from_millis(500), read_value(&first_url));
        attempt.await == Ok(Err("57P03".to_owned()))
    })
    .await;
}

#[tokio::test]
async fn closes_connections_to_dark_gateway() {
    let region = TestRegion::start(1).await;
    let url = replace_hosts(
        &region.create_database("shop").await,
        &region.get_config().routers[0].client_address,
    );
    write_value(&url, 1).await;
    // The router uses another zone until it has probed its own gateway after that has started.
    let nodes = &region.get_config().cells[0].nodes;
    let gateway = nodes.iter().find(|node| node.name == "cell1-gateway-a1").unwrap();
    let mut clients = Vec::new();
    wait_until("the router selects the gateway of its zone", async || {
        clients.push(connect(&url).await.unwrap());
        let metrics = fetch_page(&gateway.address, "/metrics").await;
        let gauge = metrics.lines().find(|line| line.starts_with("celldb_gateway_connections"));
        gauge.is_some_and(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() > 1.0)
    })
    .await;
    let client = connect(&url).await.unwrap();
    region.region.freeze_node(&gateway.name).unwrap();
    wait_until("the router closes the connection", async || client.is_closed()).await;
    assert_eq!(read_value(&url).await, Ok(1));
}

#[tokio::test]
async fn forwards_cancel_request() {
    let region = TestRegion::start(1).await;
    let url = replace_hosts(
        &region.create_database("shop").await,
        &region.get_config().routers[0].client_address,
    );
    write_value(&url, 1).await;
    let (holder, waiter) = (connect(&url).await.unwrap(), connect(&url).await.unwrap());
    holder.batch_execute("BEGIN; SELECT value FROM item FOR UPDATE").await.unwrap();
    let token = waiter.cancel_token();
    let query = tokio::spawn(async move {
        waiter.batch_execute("BEGIN; SELECT value FROM item FOR UPDATE").await
    });
    wait_until("the query ends", async || {
        token.cancel_query(NoTls).await.unwrap();
        query.is_finished()
    })
    .await;
    assert_eq!(query.await.unwrap().map_err(get_sqlstate), Err("57014".to_owned()));
}

#[tokio::test]
async fn serves_one_cell_while_other_has_used_its_descriptors() {
    let region = TestRegion::start(2).await;
    let router = &region.get_config().routers[0];
    let full_url =
        replace_hosts(&region.create_database("--cell cell1 first").await, &router.client_address);
    let other_url =
        replace_hosts(&region.create_database("--cell cell2 second").await, &router.client_address);
    write_value(&other_url, 2).await;
    region.region.kill_node("control").unwrap();
    region.region.kill_node(&router.name).unwrap();
    let _process = Command::new("sh")
        .args(["-c", r#"ulimit -n 256 && exec "$@" 2>/dev/null"#, "sh", EXECUTABLE])
        .args(["node", "--name", &router.name, "--config"])
        .arg(region.region.get_config_path())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until("the router serves", async || read_value(&other_url).await == Ok(2)).await;

    // Each cell has 32 connections.
    let mut clients = Vec::new();
    for _ in 0..32 {
        clients.push(connect(&full_url).await.unwrap());
    }
    assert_eq!(connect(&full_url).await.err().unwrap(), "53300");
    for _ in 0..24 {
        clients.push(connect(&other_url).await.unwrap());
    }
    assert_eq!(read_value(&other_url).await, Ok(2));
    assert_eq!(read_value(&other_url.replace("/second?", "/third?")).await, Err("3D000".into()));
}

#[tokio::test]
async fn gives_cell_its_own_cpu() {
    let allowed = rustix::thread::sched_getaffinity(None).unwrap();
    if allowed.count() < 2 {
        return;
    }
    let cpu = (0..).find(|&cpu| allowed.is_set(cpu)).unwrap();
    let region = TestRegion::start_with(1, |config, _| {
        config.routers[0].cell_cpus.insert("cell1".to_owned(), vec![cpu]);
    })
    .await;
    let mut nodes = region.region.list_nodes().into_iter();
    let pid = nodes.find(|node| node.name == region.get_config().routers[0].name).unwrap().pid;
    let get_cpus = |thread_name: &str| {
        let mut tasks = fs::read_dir(format!("/proc/{}/task", pid.unwrap())).unwrap().flatten();
        let has_name = |task: &fs::DirEntry| {
            fs::read_to_string(task.path().join("comm"))
                .is_ok_and(|name| name.trim() == thread_name)
        };
        let id = tasks.find(has_name).unwrap().file_name().to_str().unwrap().parse().unwrap();
        rustix::thread::sched_getaffinity(rustix::process::Pid::from_raw(id)).unwrap()
    };
    let (relay_cpus, shared_cpus) = (get_cpus("cell1"), get_cpus("celldb"));
    assert_eq!((relay_cpus.count(), relay_cpus.is_set(cpu)), (1, true));
    assert_eq!((shared_cpus.count(), shared_cpus.is_set(cpu)), (allowed.count() - 1, false));
}
