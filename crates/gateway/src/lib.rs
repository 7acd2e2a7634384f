//! The gateway: the node that holds client sessions and routes their requests through failovers.
//!
//! A task per connection authenticates the client and cuts its input into requests. The
//! [`multiplexer`] sends each request to the owner of the database, holds it while there is none,
//! and retries it safely. The gateway parses no SQL and stores nothing on disk.

mod clients;
mod connection;
mod databases;
mod gateway;
mod handshake;
mod heartbeats;
pub mod multiplexer;
mod scram;
mod stream;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_protocol::BootId;
use celldb_protocol::heartbeat::{HEARTBEAT_INTERVAL, OwnerHeartbeat};
use celldb_protocol::map::Role;
use celldb_protocol::session::{HOLD_TIMEOUT, SessionMessage, count_ticks};
use celldb_transport::{Channel, MapSubscription, Network, Receiver};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::MissedTickBehavior;
use tokio_rustls::TlsAcceptor;

use crate::gateway::Gateway;
use crate::multiplexer::MultiplexerOptions;
use crate::stream::ClientStream;

/// Sockets beyond `max_client_connections`, so that a full gateway can still say that it is full.
const SPARE_SOCKET_COUNT: usize = 1024;
const HEARTBEAT_QUEUE_LENGTH: usize = 256;

/// Runs the gateway named `node_name`. It must be called on a `LocalSet`.
pub async fn run(config: Arc<RegionConfig>, node_name: &str) -> anyhow::Result<()> {
    let (cell, node) = config.get_node(node_name)?;
    let address = node
        .client_address
        .as_ref()
        .with_context(|| format!("node {node_name} has no client_address"))?;
    let listener = TcpListener::from_std(celldb_transport::bind_listener(address)?)?;
    let network = Network::bind(&config, node_name)?;
    let tls_config = celldb_transport::load_client_facing_tls(&config.security, node_name)?;
    let tls_acceptor = tls_config.map(TlsAcceptor::from);

    let failure_timeout = cell.settings.get_failure_timeout();
    let options = MultiplexerOptions {
        gateway: node.id,
        boot: BootId(rand::random()),
        compute_nodes: network.list_peers(Role::Compute),
        peer_gateways: network
            .list_peers(Role::Gateway)
            .into_iter()
            .filter(|&id| id != node.id)
            .collect(),
        silence_tick_count: count_ticks(failure_timeout),
        hold_tick_count: count_ticks(HOLD_TIMEOUT),
    };
    let (sender, receiver) = network.open_channel(Channel::Session);
    let gateway = Rc::new(Gateway::new(options, &cell.settings, sender, tls_acceptor));

    let (owner_sender, owners) = mpsc::channel(HEARTBEAT_QUEUE_LENGTH);
    let heartbeat_network = network.clone();
    celldb_transport::spawn_event_loop("heartbeat", async move || {
        heartbeats::exchange_heartbeats(heartbeat_network, failure_timeout, owner_sender).await;
    })?;
    let maps = MapSubscription::start(&network)?;
    let socket_limit = cell.settings.max_client_connections as usize + SPARE_SOCKET_COUNT;
    let is_tls_required = config.security.is_client_tls_required();
    tracing::info!(%address, "accepting clients");

    // Each loop is a task of its own, so that a reply wakes only the loop that handles it.
    tokio::select! {
        result = spawn_local(receive_messages(Rc::clone(&gateway), receiver)) => result?,
        result = spawn_local(follow_cell(Rc::clone(&gateway), maps, owners)) => result?,
        result = spawn_local(accept_clients(gateway, listener, socket_limit, is_tls_required)) => result?,
    }
    anyhow::bail!("the heartbeat thread of gateway {node_name} stopped")
}

async fn receive_messages(gateway: Rc<Gateway>, mut receiver: Receiver<SessionMessage>) {
    loop {
        gateway.handle_event(receiver.recv().await);
    }
}

/// Feeds the gateway with ticks, maps and ownership claims.
async fn follow_cell(
    gateway: Rc<Gateway>,
    mut maps: MapSubscription,
    mut owners: mpsc::Receiver<OwnerHeartbeat>,
) {
    let mut interval = tokio::time::interval(HEARTBEAT_INTERVAL);
    // A pause of this process counts as one tick, and so is not mistaken for a peer's silence.
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            _ = interval.tick() => gateway.handle_tick(),
            map = maps.wait_for_new_map() => gateway.handle_map(map),
            heartbeat = owners.recv() => {
                let Some(heartbeat) = heartbeat else { return };
                let claims = heartbeat.claims.iter().filter(|claim| claim.is_serving);
                let claims = claims.map(|claim| (claim.group, claim.epoch));
                gateway.update_multiplexer(|multiplexer| multiplexer.handle_claims(claims));
            }
        }
    }
}

async fn accept_clients(
    gateway: Rc<Gateway>,
    listener: TcpListener,
    socket_limit: usize,
    is_tls_required: bool,
) {
    let permits = Arc::new(Semaphore::new(socket_limit));
    while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
        match listener.accept().await {
            Ok((socket, _)) => {
                configure_socket(&socket);
                let gateway = Rc::clone(&gateway);
                spawn_local(async move {
                    connection::serve_connection(
                        gateway,
                        ClientStream::new(socket),
                        is_tls_required,
                    )
                    .await;
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client connection");
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        }
    }
}

/// Keepalive frees the locks of a client whose machine has failed silently. The options fail only
/// on a socket that is already broken, which the first read reports.
fn configure_socket(socket: &TcpStream) {
    let keepalive = TcpKeepalive::new()
        .with_time(Duration::from_secs(15))
        .with_interval(Duration::from_secs(2));
    let _ = socket.set_nodelay(true);
    let _ = SockRef::from(socket).set_tcp_keepalive(&keepalive);
}
