//! The gateway: the node that holds client sessions and routes their requests through failovers.
//!
//! A task per connection authenticates the client and cuts its input into requests. The
//! [`multiplexer`] sends each request to the owner of the database, holds it while there is none,
//! and retries it safely. The gateway parses no SQL and stores nothing on disk.

mod cancellation;
mod clients;
mod connection;
mod databases;
mod forwarding;
mod gateway;
mod handshake;
mod heartbeats;
mod keepalive;
mod listener;
mod mailbox;
pub mod multiplexer;
mod process_ids;
mod proxied;
mod quotas;
mod read_ahead;
mod role_login;
mod scram;
mod stream;
mod stream_poller;
mod throttle;

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use celldb_config::{CellConfig, RegionConfig};
use celldb_protocol::BootId;
use celldb_protocol::heartbeat::{HEARTBEAT_INTERVAL, OwnerHeartbeat};
use celldb_protocol::map::Role;
use celldb_protocol::session::{HOLD_TIMEOUT, SessionMessage, count_ticks};
use celldb_transport::{
    Channel, ClientTls, LoginThread, MapSubscription, Network, Receiver, set_problem,
};
use rustix::process::{Resource, getrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tokio::task::spawn_local;
use tokio::time::MissedTickBehavior;

use crate::forwarding::{Forwarder, SenderMonitor, serve_forwarded_stream};
use crate::gateway::Gateway;
use crate::listener::ClientPort;
use crate::multiplexer::MultiplexerOptions;
use crate::proxied::{
    MAX_DISCOVERY_CONNECTION_COUNT, MAX_HEARTBEAT_CONNECTION_COUNT, ProxyService, TicketAuthority,
};

/// Sockets beyond `max_client_connections`, so that a full gateway can still say that it is full.
const SPARE_SOCKET_COUNT: usize =
    1024 + MAX_HEARTBEAT_CONNECTION_COUNT + MAX_DISCOVERY_CONNECTION_COUNT;
/// For event loops, files and the node port, besides the connections to each node of the cell.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;
const DESCRIPTORS_PER_NODE: usize = 4;
/// How long open transactions may delay the exit after SIGTERM.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);
const HEARTBEAT_QUEUE_LENGTH: usize = 256;

/// Runs the gateway named `node_name` until SIGTERM. It must be called on a `LocalSet`.
pub async fn run(config: Arc<RegionConfig>, node_name: &str) -> anyhow::Result<()> {
    let (cell, node) = config.get_node(node_name)?;
    let address = node
        .client_address
        .as_ref()
        .with_context(|| format!("node {node_name} has no client_address"))?;
    set_problem("no_map", Some("is starting".to_owned()));
    let client_port = ClientPort::bind(address)?;
    let network = Network::bind(&config, node_name)?;
    let tls = ClientTls::load(&config.security, node_name)?;

    let failure_timeout = cell.settings.get_failure_timeout();
    let options = MultiplexerOptions {
        gateway: node.id,
        boot: BootId(rand::random()),
        compute_nodes: network.list_peers(Role::Compute),
        zone: config.get_zone_id(node),
        peer_gateways: cell
            .list_nodes(Role::Gateway)
            .filter(|peer| peer.id != node.id)
            .map(|peer| (peer.id, config.get_zone_id(peer)))
            .collect(),
        silence_tick_count: count_ticks(failure_timeout),
        hold_tick_count: count_ticks(HOLD_TIMEOUT),
    };
    let (sender, receiver) = network.open_channel(Channel::Session);
    let forwarder = Forwarder::new(Arc::clone(&config), node_name, &cell.settings);
    let login_thread = LoginThread::start()?;
    let ticket_network = network.clone();
    let tickets = TicketAuthority::new(&cell.secret, move || ticket_network.get_cell_incarnation());
    let proxies = ProxyService::new(tickets, node.zone.clone(), cell);
    let gateway = Rc::new(Gateway::new(
        options,
        &cell.settings,
        sender,
        tls,
        login_thread,
        forwarder,
        proxies,
    ));

    let (owner_sender, owners) = mpsc::channel(HEARTBEAT_QUEUE_LENGTH);
    let heartbeat_network = network.clone();
    celldb_event_loop::spawn_event_loop("heartbeat", async move || {
        heartbeats::exchange_heartbeats(heartbeat_network, failure_timeout, owner_sender).await;
    })?;
    let maps = MapSubscription::start_verified(&network)?;
    let socket_limit = compute_socket_limit(cell);
    let is_tls_required = config.security.is_client_tls_required();
    let clients = client_port.serve_clients(Rc::clone(&gateway), socket_limit, is_tls_required);
    let (forward_gateway, senders) = (Rc::clone(&gateway), Rc::<SenderMonitor>::default());
    spawn_local(network.clone().serve_streams(socket_limit, move |stream| {
        serve_forwarded_stream(Rc::clone(&forward_gateway), Rc::clone(&senders), stream)
    }));

    let mut termination = signal(SignalKind::terminate())?;
    let shutdown = async {
        termination.recv().await;
        tracing::info!("shutting down");
        tokio::time::timeout(SHUTDOWN_TIMEOUT, gateway.shut_down()).await.ok();
    };
    celldb_transport::watch_event_loop();
    // Each loop is a task of its own, so that a reply wakes only the loop that handles it.
    tokio::select! {
        result = spawn_local(receive_messages(Rc::clone(&gateway), receiver)) => result?,
        result = spawn_local(follow_cell(Rc::clone(&gateway), maps, owners)) => result?,
        result = spawn_local(clients) => result?,
        () = shutdown => return Ok(()),
    }
    anyhow::bail!("the heartbeat thread of gateway {node_name} stopped")
}

/// Clients must leave the descriptors with which the gateway reaches its cell, or none could log in.
fn compute_socket_limit(cell: &CellConfig) -> usize {
    let max_count = cell.settings.max_client_connections as usize;
    let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize;
    let reserved_count = RESERVED_DESCRIPTOR_COUNT + DESCRIPTORS_PER_NODE * cell.nodes.len();
    let available_count = descriptor_limit.saturating_sub(reserved_count).max(1);
    if available_count < max_count {
        tracing::warn!(
            "the limit of {descriptor_limit} open files permits {available_count} clients, but \
             max_client_connections is {max_count}"
        );
    }
    available_count.min(max_count + SPARE_SOCKET_COUNT)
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
                gateway.update_multiplexer(|multiplexer| {
                    multiplexer.handle_claims(claims);
                    multiplexer.handle_gray_zone(heartbeat.gray_zone);
                });
            }
        }
    }
}
