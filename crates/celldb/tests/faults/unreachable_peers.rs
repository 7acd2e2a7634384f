//! A zone that clients reach but its cell does not, and clients that the cell cannot reach.

use std::net::SocketAddr;
use std::time::Duration;

use celldb_bench::faults::{LocalCell, list_hosts};
use celldb_control::status::Health;
use celldb_protocol::map::Role;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_postgres::{Client, NoTls};

use crate::harness::*;

const APPLICATION_HOST: &str = "127.99.0.1";
const LOCK_RELEASE_TIMEOUT: Duration = Duration::from_secs(10);

async fn read_health(cell: &LocalCell, node_name: &str) -> anyhow::Result<String> {
    let address = &cell.region.get_config().get_node(node_name)?.1.address;
    let (mut socket, mut response) = (TcpStream::connect(address.as_tuple()).await?, String::new());
    socket.write_all(b"GET /health HTTP/1.0\r\n\r\n").await?;
    socket.read_to_string(&mut response).await?;
    Ok(response)
}

async fn connect_from(cell: &LocalCell, host: &str) -> anyhow::Result<Client> {
    let (url, socket) = (&cell.urls[0], TcpSocket::new_v4()?);
    socket.bind(SocketAddr::new(host.parse()?, 0))?;
    let stream = socket.connect(url.addresses[0].parse()?).await?;
    let mut config = tokio_postgres::Config::new();
    config.user(&url.user).password(&url.password).dbname(&url.database);
    let (client, connection) = config.connect_raw(stream, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

#[test]
fn isolated_zone_turns_its_clients_away_and_says_so() -> TestResult {
    run_with_private_network(create_layout(), 12, async |cell| {
        cell.wait_until_healthy().await?;
        let [isolated, others] =
            [true, false].map(|is_inside| cell.find_nodes(|node| (node.zone == "b") == is_inside));
        let isolate_zone = async {
            cell.get_packet_filter()?.drop_both_ways(
                &list_hosts(&isolated),
                &list_hosts(&others),
                100,
            )
        };
        // Like libpq, these clients wait for as long as the gateway's kernel answers.
        let mut options = create_sale_options(3 * SALE_PHASE);
        (options.connect_timeout, options.response_timeout) =
            (options.request_timeout, Some(options.request_timeout));
        let (sale, load) = run_sale(cell, options, isolate_zone).await?;
        check_sale(sale, load).await?;

        let status = cell.get_status().await?;
        assert_eq!(status.cells[0].health, Health::Degraded);
        let survivable_zones = status.cells[0].zones.iter().filter(|zone| zone.is_loss_survivable);
        assert_eq!(Vec::from_iter(survivable_zones.map(|zone| zone.name.as_str())), ["b"]);
        for node in isolated.iter().filter(|node| node.role != Role::Log) {
            assert!(read_health(cell, &node.name).await?.contains(" 503 "), "{}", node.name);
        }
        let gateway = isolated.iter().find(|node| node.role == Role::Gateway).unwrap();
        let error = TcpStream::connect(gateway.address.as_tuple()).await.unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionRefused);

        cell.heal()?;
        cell.wait_until_healthy().await?;
        create_counter(&mut create_client(cell, "b")).await
    })
}

#[test]
fn unreachable_client_loses_its_locks() -> TestResult {
    run_with_private_network(create_layout(), 1, async |cell| {
        cell.wait_until_healthy().await?;
        let survivor = connect_from(cell, "127.0.0.1").await?;
        survivor
            .batch_execute(
                "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1)",
            )
            .await?;
        let idle_holder = connect_from(cell, APPLICATION_HOST).await?;
        idle_holder.batch_execute("BEGIN; SELECT * FROM accounts FOR UPDATE").await?;
        // The reply to its last statement is never acknowledged, so keepalive does not apply.
        let busy_holder = connect_from(cell, APPLICATION_HOST).await?;
        busy_holder.batch_execute("SELECT pg_advisory_lock(1)").await?;
        let gateways = cell.find_nodes(|node| node.role == Role::Gateway);
        cell.get_packet_filter()?.drop_packets(&list_hosts(&gateways), &[APPLICATION_HOST], 100)?;
        tokio::spawn(async move { busy_holder.batch_execute("SELECT 1").await });
        let sql = "SELECT pg_advisory_lock(1); DELETE FROM accounts";
        Ok(timeout(LOCK_RELEASE_TIMEOUT, survivor.batch_execute(sql)).await??)
    })
}

#[test]
fn client_that_stops_reading_a_result_keeps_its_connection() -> TestResult {
    run_with_cell(create_layout(), 1, async |cell| {
        cell.wait_until_healthy().await?;
        let mut client = create_client(cell, "a");
        let mut row_count = 0;
        let count_row = |_| {
            if row_count == 0 {
                std::thread::sleep(LOCK_RELEASE_TIMEOUT);
            }
            row_count += 1;
            Ok(())
        };
        let sql = "SELECT repeat('x', 10000) FROM generate_series(1, 5000)";
        client.connect().await?.stream_rows(sql, count_row).await?;
        assert_eq!(row_count, 5000);
        Ok(())
    })
}
