//! The read-only user, and the rotation and revocation of passwords.

use celldb_config::{Address, Secret};
use celldb_protocol::map::Role;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::harness::{
    TestRegion, connect, get_sqlstate, read_value, replace_hosts, run_with_config, wait_until,
    write_value,
};
use crate::outdated_maps::run_proxy;

/// Runs a command that prints a URL, and waits until the gateway has the new password.
async fn create_url(region: &TestRegion, arguments: &str) -> String {
    let url = region.run(arguments).await.unwrap().trim_end().to_owned();
    wait_until("the URL works", async || read_value(&url).await == Ok(1)).await;
    url
}

async fn is_refused(url: &str) -> bool {
    read_value(url).await == Err("28P01".to_owned())
}

#[tokio::test]
async fn read_only_user_cannot_write() {
    let region = TestRegion::start(1).await;
    let owner_url = region.create_database("shop").await;
    write_value(&owner_url, 1).await;
    let setup = "CREATE SEQUENCE numbers;
        CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS 'DELETE FROM item'";
    connect(&owner_url).await.unwrap().batch_execute(setup).await.unwrap();
    let url = create_url(&region, "db url --read-only shop").await;
    assert_eq!(create_url(&region, "db url --read-only shop").await, url);
    assert!(is_refused(&url.replace("shop_readonly", "shop")).await);

    for prefix in ["", "SET default_transaction_read_only = off; COMMIT;", "BEGIN READ WRITE;"] {
        for statement in [
            "UPDATE item SET value = 2",
            "SELECT FROM item FOR UPDATE",
            "SELECT clear()",
            "SELECT nextval('numbers')",
            "DO $$ BEGIN DELETE FROM item; END $$",
            "TRUNCATE item",
            "ALTER DATABASE shop SET timezone = 'Asia/Tokyo'",
        ] {
            let result =
                connect(&url).await.unwrap().batch_execute(&format!("{prefix}{statement}")).await;
            assert_eq!(
                result.map_err(get_sqlstate),
                Err("25006".to_owned()),
                "{prefix}{statement}"
            );
        }
    }
    for statement in ["BEGIN; LOCK item", "DO $$ BEGIN LOCK item IN SHARE MODE; END $$"] {
        let result = connect(&url).await.unwrap().batch_execute(statement).await;
        assert_eq!(result.map_err(get_sqlstate), Err("42501".to_owned()), "{statement}");
    }
    connect(&url)
        .await
        .unwrap()
        .batch_execute("BEGIN; LOCK item IN ACCESS SHARE MODE")
        .await
        .unwrap();
    create_url(&region, "db rotate-password --read-only shop").await;
    assert!(is_refused(&url).await);
    assert_eq!(read_value(&owner_url).await, Ok(1));
}

#[tokio::test]
async fn old_password_works_until_its_overlap_ends_or_it_is_revoked() {
    let region = TestRegion::start(2).await;
    let first_url = region.create_database("--cell cell1 shop").await;
    write_value(&first_url, 1).await;
    let first_client = connect(&first_url).await.unwrap();
    let second_url = create_url(&region, "db rotate-password --overlap-seconds 1 shop").await;
    wait_until("the overlap ends", async || is_refused(&first_url).await).await;

    let third_url = create_url(&region, "db rotate-password --overlap-seconds 3600 shop").await;
    let read_only_url = create_url(&region, "db url --read-only shop").await;
    // All passwords move with the database, and the sessions of the old cell are forwarded.
    create_url(&region, "db move --cell cell2 shop").await;
    let gateway = region.get_config().cells[1].list_nodes(Role::Gateway).next().unwrap();
    let moved_url = replace_hosts(&second_url, gateway.client_address.as_ref().unwrap());
    let old_clients =
        [first_client, connect(&second_url).await.unwrap(), connect(&moved_url).await.unwrap()];
    let current_clients =
        [connect(&third_url).await.unwrap(), connect(&read_only_url).await.unwrap()];
    for client in &old_clients {
        client.batch_execute("BEGIN; TABLE item").await.unwrap();
    }

    region.run("db revoke-old-passwords shop").await.unwrap();
    for client in &old_clients {
        wait_until("the connection ends", async || client.is_closed()).await;
    }
    assert!(is_refused(&moved_url).await);
    for client in &current_clients {
        client.batch_execute("TABLE item").await.unwrap();
    }
}

#[tokio::test]
async fn prints_only_urls_that_work() {
    let region = TestRegion::start(2).await;
    region.create_database("--cell cell1 shop other").await;
    let urls = region.run("db rotate-password shop shop").await.unwrap();
    for url in urls.lines() {
        connect(url).await.unwrap();
    }

    let compute_nodes = || region.get_config().cells[1].list_nodes(Role::Compute);
    compute_nodes().for_each(|node| region.region.freeze_node(&node.name).unwrap());
    let mut config = region.get_config().clone();
    config.control.secret = Secret::generate();
    let path = region.directory.path().join("launch.toml");
    std::fs::write(&path, config.to_toml().unwrap()).unwrap();
    region.restart_node("control");
    wait_until("control answers", async || run_with_config(&path, "db list").await.is_ok()).await;
    let rotate_during_move = async {
        let has_begun = async || !region.read_map("cell1").await.moves.outgoing.is_empty();
        wait_until("the move has begun", has_begun).await;
        let databases = region.read_map("cell1").await.databases;
        run_with_config(&path, "db rotate-password other shop").await.unwrap_err();
        assert_eq!(region.read_map("cell1").await.databases, databases);
        compute_nodes().for_each(|node| region.region.resume_node(&node.name).unwrap());
    };
    connect(urls.lines().next().unwrap())
        .await
        .unwrap()
        .batch_execute("CREATE TABLE item ()")
        .await
        .unwrap();
    let (result, ()) =
        tokio::join!(run_with_config(&path, "db move --cell cell2 shop"), rotate_during_move);
    let error = result.unwrap_err();
    assert!(error.contains("has moved to cell2, but its URL is unknown"), "{error}");
}

#[tokio::test]
async fn gateway_without_log_nodes_serves_no_replaced_or_revoked_password() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    write_value(&url, 1).await;
    let (mut config, mut proxies) = (region.get_config().clone(), JoinSet::new());
    let ports = celldb_config::PortReservation::reserve(9).unwrap();
    let log_nodes = config.cells[0].nodes.iter_mut().filter(|node| node.role == Role::Log);
    for (node, port) in log_nodes.zip(ports.get_base_port()..) {
        let listener = TcpListener::bind(("127.0.0.1", port)).await.unwrap();
        let address = Address::from(listener.local_addr().unwrap());
        proxies.spawn(run_proxy(listener, std::mem::replace(&mut node.address, address)));
    }
    std::fs::write(region.directory.path().join("launch.toml"), config.to_toml().unwrap()).unwrap();
    let gateway = config.cells[0].list_nodes(Role::Gateway).next().unwrap();
    region.restart_node(&gateway.name);
    let url = replace_hosts(&url, gateway.client_address.as_ref().unwrap());
    wait_until("the gateway serves", async || read_value(&url).await == Ok(1)).await;
    let client = connect(&url).await.unwrap();
    proxies.shutdown().await;

    region.run("db rotate-password shop").await.unwrap();
    wait_until("the old password is refused", async || is_refused(&url).await).await;
    client.batch_execute("TABLE item").await.unwrap();
    region.run("db revoke-old-passwords shop").await.unwrap();
    wait_until("the session ends", async || client.batch_execute("TABLE item").await.is_err())
        .await;
}
