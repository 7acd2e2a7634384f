//! The router.

use std::time::Duration;

use tokio_postgres::NoTls;

use crate::harness::{
    TestRegion, connect, get_sqlstate, read_value, replace_hosts, wait_until, write_value,
};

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
    let client = connect(&url).await.unwrap();
    region.region.freeze_node("cell1-gateway-a1").unwrap();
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
