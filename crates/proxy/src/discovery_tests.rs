//! Starts a proxy against mock gateways, of which its URL has only the first.

use std::collections::BTreeSet;
use std::io;

use celldb_config::Address;
use celldb_postgres_wire::backend::encode_fatal_error;
use celldb_postgres_wire::startup::ProxyPurpose;
use celldb_protocol::CellIncarnation;
use celldb_protocol::proxy::{GatewayList, ToProxy};
use celldb_sql_types::sql_error;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;

use crate::Proxy;
use crate::discovery::Discovery;
use crate::gateways::Gateway;
use crate::relay_tests::run_with_stopped_clock;

#[derive(Clone, Copy, PartialEq)]
enum MockKind {
    Member,
    OtherCell,
    EarlierRelease,
    /// It closes each connection.
    Failing,
}

async fn serve_connection(
    mut socket: TcpStream,
    kind: MockKind,
    addresses: Vec<String>,
) -> io::Result<()> {
    let mut request = [0; 12];
    socket.read_exact(&mut request).await?;
    let has_discovery = request[11] != ProxyPurpose::Heartbeats as u8;
    if kind == MockKind::Failing {
        return Ok(());
    } else if has_discovery && kind == MockKind::EarlierRelease {
        let error = sql_error!(PROTOCOL_VIOLATION, "invalid proxy request");
        return socket.write_all(&encode_fatal_error(&error)).await;
    } else if has_discovery {
        let incarnation = CellIncarnation((kind == MockKind::OtherCell).into());
        let list = ToProxy::Gateways(GatewayList { incarnation, addresses });
        socket.write_all(&list.encode_frame()).await?;
    }
    let heartbeat = ToProxy::Heartbeat { zone: "a".into(), is_healthy: true };
    socket.write_all(&heartbeat.encode_frame()).await?;
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}

/// Returns the indexes in `kinds` of the gateways that a login could try.
fn list_usable_gateways(kinds: &[MockKind]) -> BTreeSet<usize> {
    let mut usable_indexes = BTreeSet::new();
    run_with_stopped_clock(async {
        let (mut listeners, mut addresses) = (Vec::new(), Vec::new());
        for _ in kinds {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap().to_string());
            listeners.push(listener);
        }
        for (listener, &kind) in listeners.into_iter().zip(kinds) {
            let addresses = addresses.clone();
            spawn_local(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    spawn_local(serve_connection(socket, kind, addresses.clone()));
                }
            });
        }
        let url = format!("postgresql://{}/shop", addresses[0]).parse().unwrap();
        let proxy = Proxy::start(&url, None, false).await.unwrap();
        let mut failed_indexes = Vec::new();
        while let Some(assignment) = proxy.gateways.assign_gateway(&failed_indexes) {
            failed_indexes.push(assignment.index);
            let address = assignment.gateway.address.to_string();
            usable_indexes.extend(addresses.iter().position(|it| *it == address));
        }
    });
    usable_indexes
}

#[test]
fn only_verified_gateways_of_the_cell_get_sessions() {
    use MockKind::{EarlierRelease, Failing, Member, OtherCell};
    let kinds = [Member, OtherCell, Member, EarlierRelease, Failing, Member];
    assert_eq!(list_usable_gateways(&kinds), [0, 2, 5].into());
    assert_eq!(list_usable_gateways(&[EarlierRelease, Member]), [0].into());
}

#[test]
fn list_is_adopted_only_without_address_translation_and_within_the_plaintext_rule() {
    let addresses = vec!["127.0.0.1:1".to_owned(), "10.0.0.1:2".to_owned()];
    let list = GatewayList { incarnation: CellIncarnation(1), addresses };
    for (source_port, allows_remote_addresses, expected_count) in
        [(1, true, 2), (1, false, 1), (9, true, 0)]
    {
        let source = Gateway::new(Address::new("127.0.0.1", source_port), false);
        let adopted = Discovery::new(allows_remote_addresses).adopt_list(&source, &list);
        assert_eq!(adopted.len(), expected_count, "port {source_port}, {allows_remote_addresses}");
    }
}
