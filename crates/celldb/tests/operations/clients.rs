//! What a gateway does for clients on real sockets.

use std::process::Stdio;
use std::time::Duration;

use celldb_protocol::map::Role;
use futures_util::SinkExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio_postgres::NoTls;

use crate::harness::{EXECUTABLE, TestRegion, connect, get_sqlstate, replace_hosts, wait_until};
use crate::metrics::read_metric;

fn list_gateway_urls(region: &TestRegion, url: &str) -> Vec<String> {
    let gateways = region.get_config().cells[0].list_nodes(Role::Gateway);
    gateways.map(|node| replace_hosts(url, node.client_address.as_ref().unwrap())).collect()
}

#[tokio::test]
async fn enforces_connection_and_message_limits() {
    let region = TestRegion::start_with(1, |config, _| {
        config.cells[0].settings.max_client_connections = 3;
        config.cells[0].settings.max_database_connections = 2;
    })
    .await;
    let first_url = &list_gateway_urls(&region, &region.create_database("first").await)[0];
    let second_url = &list_gateway_urls(&region, &region.create_database("second").await)[0];
    let clients = [connect(first_url).await.unwrap(), connect(first_url).await.unwrap()];
    assert_eq!(connect(first_url).await.err().as_deref(), Some("53300"));
    let _third_client = connect(second_url).await.unwrap();
    assert_eq!(connect(second_url).await.err().as_deref(), Some("53300"));

    let row = clients[0].query_one("SELECT current_setting('max_connections', true)", &[]).await;
    assert_eq!(row.unwrap().get::<_, Option<&str>>(0), Some("2"));

    let value = "x".repeat(20 << 20);
    let row = clients[0].query_one("SELECT $1::text", &[&value]).await.unwrap();
    assert!(row.get::<_, &str>(0) == value);
    let result = clients[0].query_one("SELECT $1::text, $1, $1, $1", &[&value]).await;
    assert_eq!(result.map_err(get_sqlstate).err().as_deref(), Some("54000"));
    let result = clients[0].batch_execute(&" ".repeat(64 << 20)).await;
    assert_eq!(result.map_err(get_sqlstate).err().as_deref(), Some("54000"));
    wait_until("the closed connection is not counted", async || connect(first_url).await.is_ok())
        .await;
}

#[tokio::test]
async fn cancels_through_any_gateway() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let client = connect(&list_gateway_urls(&region, &url)[0]).await.unwrap();
    for gateway in region.get_config().cells[0].list_nodes(Role::Gateway) {
        let address = gateway.client_address.as_ref().unwrap().as_tuple();
        // A CancelRequest has no effect until the statement has reached the gateway.
        let send_cancellations = async {
            loop {
                tokio::time::sleep(Duration::from_millis(200)).await;
                let socket = TcpStream::connect(address).await.unwrap();
                client.cancel_token().cancel_query_raw(socket, NoTls).await.unwrap();
            }
        };
        let result = tokio::select! {
            result = client.batch_execute("SELECT pg_sleep(60)") => result,
            () = send_cancellations => unreachable!(),
        };
        assert_eq!(result.map_err(get_sqlstate).err().as_deref(), Some("57014"));
    }
}

#[tokio::test]
async fn cancellation_never_hits_a_later_statement() {
    let region = TestRegion::start(2).await;
    let url = region.create_database("--cell cell1 shop").await;
    let client = connect(&list_gateway_urls(&region, &url)[0]).await.unwrap();
    let (writer, mut reader) = tokio::io::duplex(64);
    let mut packet = [0; 16];
    let token = client.cancel_token();
    tokio::spawn(async move { token.cancel_query_raw(writer, NoTls).await });
    reader.read_exact(&mut packet).await.unwrap();
    let gateways: Vec<_> = region.get_config().cells[0].list_nodes(Role::Gateway).collect();
    let cancel_between_statements = async || {
        for gateway in gateways.iter().cycle().take(300) {
            let address = gateway.client_address.as_ref().unwrap().as_tuple();
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(&packet).await.unwrap();
            assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
            let result = client.batch_execute("SELECT pg_sleep(0.005)").await;
            assert_eq!(result.map_err(get_sqlstate), Ok(()), "through {}", gateway.name);
        }
    };
    cancel_between_statements().await;
    region.run("db move --cell cell2 shop").await.unwrap();
    cancel_between_statements().await;
}

#[tokio::test]
async fn listener_finishes_pipelines_while_notifications_arrive() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let [listener, notifier] = [connect(&url).await.unwrap(), connect(&url).await.unwrap()];
    listener.batch_execute("CREATE TABLE item AS SELECT 0 AS value; LISTEN events").await.unwrap();
    let query = "SELECT repeat('x', 100) FROM generate_series(1, 2000)";
    let query = listener.prepare(query).await.unwrap();
    let update =
        listener.prepare("UPDATE item SET value = value + 1 RETURNING value").await.unwrap();
    let run_pipelines = async {
        for expected_value in 1..=200 {
            let (rows, row) =
                tokio::join!(listener.query(&query, &[]), listener.query_one(&update, &[]));
            assert_eq!((rows.unwrap().len(), row.unwrap().get(0)), (2000, expected_value));
        }
    };
    let send_notifications = async {
        loop {
            notifier.batch_execute("NOTIFY events").await.unwrap();
        }
    };
    tokio::select! {
        result = tokio::time::timeout(Duration::from_secs(120), run_pipelines) => result.unwrap(),
        () = send_notifications => unreachable!(),
    }
}

#[tokio::test]
async fn router_frees_connection_that_its_gateway_has_ended() {
    let region = TestRegion::start(1).await;
    let address = region.get_config().routers[0].cell_addresses["cell1"].as_tuple();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&[0; 8]).await.unwrap();
    socket.read_to_end(&mut Vec::new()).await.unwrap();
    let router_name = &region.get_config().routers[0].name;
    wait_until("the router has no connection", async || {
        read_metric(&region, router_name, "celldb_router_connections", "cell1").await == Some(0.0)
    })
    .await;
}

#[tokio::test]
async fn cancels_through_router_whose_connections_are_used_up() {
    let region = TestRegion::start(1).await;
    let (router, url) = (&region.get_config().routers[0], region.create_database("shop").await);
    region.region.kill_node(&router.name).unwrap();
    let mut command = Command::new("prlimit");
    command.args(["--nofile=256", EXECUTABLE, "node", "--name", &router.name, "--config"]);
    command.arg(region.region.get_config_path()).stderr(Stdio::null()).kill_on_drop(true);
    let _router = command.spawn().unwrap();
    for address in [&router.client_address, &router.cell_addresses["cell1"]] {
        let (url, mut clients) = (replace_hosts(&url, address), Vec::new());
        wait_until("the sessions use the cell's share", async || {
            while let Ok(client) = connect(&url).await {
                clients.push(client);
            }
            clients.len() == 64
        })
        .await;
        assert_eq!(connect(&url).await.err().as_deref(), Some("53300"));
        let send_cancellations = wait_until("the statement is cancelled", async || {
            clients[0].cancel_token().cancel_query(NoTls).await.unwrap();
            false
        });
        let result = tokio::select! {
            result = clients[0].batch_execute("SELECT pg_sleep(600)") => result,
            () = send_cancellations => unreachable!(),
        };
        assert_eq!(result.map_err(get_sqlstate).err().as_deref(), Some("57014"));
    }
}

#[tokio::test]
async fn gateway_keeps_descriptors_for_its_cell_however_many_clients_connect() {
    let region = TestRegion::start(1).await;
    let cell = &region.get_config().cells[0];
    let (gateway, url) =
        (cell.list_nodes(Role::Gateway).next().unwrap(), region.create_database("shop").await);
    let address = gateway.client_address.as_ref().unwrap();
    region.region.kill_node(&gateway.name).unwrap();
    let mut command = Command::new("prlimit");
    command.args(["--nofile=400", EXECUTABLE, "node", "--name", &gateway.name, "--config"]);
    command.arg(region.region.get_config_path()).stderr(Stdio::null()).kill_on_drop(true);
    let _gateway = command.spawn().unwrap();
    let (url, mut clients) = (replace_hosts(&url, address), Vec::new());
    wait_until("the gateway serves", async || connect(&url).await.is_ok()).await;
    // A client beyond the limit waits in the kernel's backlog.
    while let Ok(client) = tokio::time::timeout(Duration::from_secs(5), connect(&url)).await
        && let Ok(client) = client
    {
        clients.push(client);
    }
    assert!((100..400).contains(&clients.len()), "client_count={}", clients.len());
    region.run("status --wait 30").await.unwrap();
}

/// Returns the tags of the messages that follow a CopyInResponse, up to its ReadyForQuery.
async fn list_tags_after_copy_start(region: &TestRegion, url: &str) -> String {
    let gateway = region.get_config().cells[0].list_nodes(Role::Gateway).next().unwrap();
    let address = gateway.client_address.as_ref().unwrap().as_tuple();
    let (mut reader, mut writer) = TcpStream::connect(address).await.unwrap().into_split();
    let (socket, relay) = tokio::io::duplex(1 << 16);
    let (mut relay_reader, mut relay_writer) = tokio::io::split(relay);
    tokio::spawn(async move { tokio::io::copy(&mut relay_reader, &mut writer).await });
    let config: tokio_postgres::Config = url.parse().unwrap();
    tokio::spawn(async move {
        let (client, connection) = config.connect_raw(socket, NoTls).await.unwrap();
        tokio::spawn(connection);
        let mut sink = Box::pin(client.copy_in("COPY item FROM STDIN").await.unwrap());
        sink.send(&b"1\n"[..]).await.unwrap();
        sink.as_mut().finish().await
    });
    let mut tags = String::new();
    while !(tags.contains('G') && tags.ends_with('Z')) {
        let (tag, length) = (reader.read_u8().await.unwrap(), reader.read_u32().await.unwrap());
        let mut body = vec![0; length as usize - 4];
        reader.read_exact(&mut body).await.unwrap();
        relay_writer.write_all(&[&[tag][..], &length.to_be_bytes(), &body].concat()).await.unwrap();
        tags.push(tag.into());
    }
    tags.split_once('G').unwrap().1.to_owned()
}

#[tokio::test]
async fn sends_no_parameter_status_during_copy() {
    let region = TestRegion::start(1).await;
    let url = region.create_database("shop").await;
    let definitions = "CREATE TABLE item (value int);
        CREATE FUNCTION sleep() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(3); RETURN new; END';
        CREATE TRIGGER sleep BEFORE INSERT ON item FOR EACH ROW EXECUTE FUNCTION sleep()";
    connect(&url).await.unwrap().batch_execute(definitions).await.unwrap();
    assert_eq!(list_tags_after_copy_start(&region, &url).await, "CZ");
    let url = format!("{url}&options=-ccelldb.keepalive_ms%3D200");
    let tags = list_tags_after_copy_start(&region, &url).await;
    assert!(tags.starts_with('N') && tags.replace('N', "") == "CZ", "{tags}");
}
