//! The thread that relays all connections of one cell.

use std::collections::HashSet;
use std::io;
use std::net::TcpListener;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use celldb_config::{CellConfig, RegionConfig, RouterConfig};
use celldb_event_loop::spawn_event_loop;
use celldb_postgres_wire::startup::StartupPacket;
use celldb_postgres_wire::{Reader, split_frame};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transport::{
    ClientTls, GatewayMonitor, TlsContext, bind_listener, configure_client_socket,
    run_while_client_answers, serve_connections,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::gateways::Gateways;
use crate::pacer::ConnectionPacer;
use crate::resources::ConnectionLimits;
use crate::startup::{REFUSAL_DELAY, STARTUP_TIMEOUT, StartedClient, receive_startup};
use crate::stream::{
    LINGER_TIMEOUT, Stream, adopt_stream, refuse_client, relay_bytes, write_bytes,
};

/// The process id and the secret with which a client cancels its session's query.
type CancelKey = (i32, i32);

/// A client of the shared port.
pub(crate) struct RoutedClient {
    pub client: StartedClient,
    pub is_cancellation: bool,
    pub permit: OwnedSemaphorePermit,
    pub arrival_time: Instant,
}

/// The main thread's handle on a cell's thread.
pub(crate) struct CellProxy {
    /// Bounded by `permits`.
    clients: mpsc::UnboundedSender<RoutedClient>,
    /// One per connection, on either port.
    permits: Arc<Semaphore>,
    /// One per CancelRequest of the shared port.
    cancellation_permits: Arc<Semaphore>,
    sessions: Arc<Sessions>,
}

/// The keys of the sessions that came through the shared port.
#[derive(Default)]
struct Sessions(Mutex<HashSet<CancelKey>>);

struct Relay {
    gateways: Gateways,
    client_tls: Option<ClientTls>,
    sessions: Arc<Sessions>,
    connection_gauge: metrics::Gauge,
}

impl CellProxy {
    pub fn start(
        config: &RegionConfig,
        router: &RouterConfig,
        cell: &CellConfig,
        limits: &ConnectionLimits,
        client_tls: Option<ClientTls>,
    ) -> anyhow::Result<Self> {
        let listener = router.cell_addresses.get(&cell.name).map(bind_listener).transpose()?;
        let tls_files = config.security.get_tls_files(&router.name);
        let tls = tls_files.as_ref().map(TlsContext::load).transpose()?;
        let (cell_config, zone) = (cell.clone(), router.zone.clone());
        let (clients, receiver) = mpsc::unbounded_channel();
        let proxy = Self {
            clients,
            permits: Arc::new(Semaphore::new(limits.relayed_count)),
            cancellation_permits: Arc::new(Semaphore::new(limits.cancellation_count)),
            sessions: Arc::default(),
        };
        let (permits, sessions) = (Arc::clone(&proxy.permits), Arc::clone(&proxy.sessions));
        let spare_permits = Arc::new(Semaphore::new(limits.cancellation_count));
        let connection_gauge =
            metrics::gauge!("celldb_router_connections", "cell" => cell.name.clone());
        spawn_event_loop(&cell.name, async move || {
            celldb_transport::watch_event_loop();
            let gateways = Gateways { monitor: GatewayMonitor::start(&cell_config, &zone), tls };
            let relay = Rc::new(Relay { gateways, client_tls, sessions, connection_gauge });
            if let Some(listener) = listener {
                spawn_local(Rc::clone(&relay).serve_cell_port(listener, permits, spare_permits));
            }
            relay.serve_routed_clients(receiver).await;
        })?;
        Ok(proxy)
    }

    pub fn has_session(&self, key: CancelKey) -> bool {
        self.sessions.lock().contains(&key)
    }

    pub fn reserve_connection(&self) -> SqlResult<OwnedSemaphorePermit> {
        Arc::clone(&self.permits).try_acquire_owned().map_err(|_| create_limit_error())
    }

    pub async fn reserve_cancellation(&self) -> OwnedSemaphorePermit {
        let permit = Arc::clone(&self.cancellation_permits).acquire_owned().await;
        permit.expect("the semaphore is never closed")
    }

    /// Hands `client` to the cell's thread.
    pub fn submit_client(&self, client: RoutedClient) -> io::Result<()> {
        self.clients.send(client).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

impl Sessions {
    fn lock(&self) -> MutexGuard<'_, HashSet<CancelKey>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Relay {
    /// A connection for which `permits` has no room keeps one of `spare_permits`.
    async fn serve_cell_port(
        self: Rc<Self>,
        listener: TcpListener,
        permits: Arc<Semaphore>,
        spare_permits: Arc<Semaphore>,
    ) {
        serve_connections(listener, spare_permits, |socket| {
            let (relay, permit) = (Rc::clone(&self), Arc::clone(&permits).try_acquire_owned());
            async move {
                match permit {
                    Ok(permit) => drop(spawn_local(relay.relay_unparsed(socket, permit))),
                    Err(_) => {
                        drop(timeout(STARTUP_TIMEOUT, relay.serve_excess_client(socket)).await)
                    }
                }
            }
        })
        .await;
    }

    /// Relays a CancelRequest, and refuses anything else.
    async fn serve_excess_client(&self, socket: TcpStream) -> io::Result<()> {
        let (packet, mut client) = receive_startup(socket, self.client_tls.as_ref()).await?;
        if let StartupPacket::CancelRequest { .. } = packet {
            self.relay_started(client).await;
            return Ok(());
        }
        sleep(REFUSAL_DELAY).await;
        refuse_client(client.stream.as_mut(), &create_limit_error()).await
    }

    async fn serve_routed_clients(
        self: Rc<Self>,
        mut clients: mpsc::UnboundedReceiver<RoutedClient>,
    ) {
        let pacer = ConnectionPacer::default();
        while let Some(mut client) = clients.recv().await {
            let has_turn = client.is_cancellation || pacer.wait_for_turn(client.arrival_time).await;
            match adopt_stream(&mut client.client.stream) {
                Ok(()) if has_turn => drop(spawn_local(Rc::clone(&self).relay_routed(client))),
                Ok(()) => drop(spawn_local(refuse_late_client(client))),
                Err(_) => {}
            }
        }
    }

    /// Relays a connection of the cell's own port from its first byte, so TLS ends at the gateway.
    async fn relay_unparsed(self: Rc<Self>, client: TcpStream, _permit: OwnedSemaphorePermit) {
        configure_client_socket(&client);
        let mut client: Stream = Box::new(client);
        self.run_session(&mut client, async |client, server, _| relay_bytes(client, server).await)
            .await;
    }

    async fn relay_routed(self: Rc<Self>, client: RoutedClient) {
        let RoutedClient { client, permit: _permit, .. } = client;
        self.relay_started(client).await;
    }

    async fn relay_started(
        &self,
        StartedClient { mut stream, packet_bytes, identity }: StartedClient,
    ) {
        let mut cancel_key = None;
        self.run_session(&mut stream, async |client, server, gateway_name| {
            let mut server =
                self.gateways.start_encryption(server, gateway_name, identity.as_deref()).await?;
            write_bytes(&mut server, &packet_bytes).await?;
            relay_authentication(client, &mut server, &self.sessions, &mut cancel_key).await?;
            relay_bytes(client, server).await
        })
        .await;
        if let Some(key) = cancel_key {
            self.sessions.lock().remove(&key);
        }
    }

    /// Connects to a gateway, and runs `relay` until it ends or the gateway goes dark. The client
    /// learns of any failure from its closed connection.
    async fn run_session(
        &self,
        client: &mut Stream,
        relay: impl AsyncFnOnce(&mut Stream, TcpStream, &str) -> io::Result<()>,
    ) {
        let Some((gateway, server)) = self.gateways.connect().await else {
            let error =
                sql_error!(CANNOT_CONNECT_NOW, "the router can reach no gateway of this cell");
            return drop(refuse_client(client.as_mut(), &error).await);
        };
        self.connection_gauge.increment(1);
        let descriptor = client.get_socket().as_raw_fd();
        tokio::select! {
            () = run_while_client_answers(descriptor, relay(client, server, &gateway.config.name)) => {}
            () = gateway.wait_for_eviction() => {}
        }
        self.connection_gauge.decrement(1);
    }
}

fn create_limit_error() -> SqlError {
    sql_error!(TOO_MANY_CONNECTIONS, "the router has too many connections to this cell")
}

async fn refuse_late_client(client: RoutedClient) {
    let RoutedClient { client: StartedClient { mut stream, .. }, permit: _permit, .. } = client;
    let error = sql_error!(TOO_MANY_CONNECTIONS, "too many clients are connecting to this cell");
    timeout(LINGER_TIMEOUT, refuse_client(stream.as_mut(), &error)).await.ok();
}

/// Relays the authentication exchange until the gateway sends the session's key. Registers the key
/// in `sessions` and `cancel_key` before the client can use it.
async fn relay_authentication(
    client: &mut Stream,
    server: &mut Stream,
    sessions: &Sessions,
    cancel_key: &mut Option<CancelKey>,
) -> io::Result<()> {
    let (mut request, mut responses) = (Vec::new(), Vec::new());
    while cancel_key.is_none() {
        let relayed_length = responses.len();
        let length = tokio::select! {
            result = client.read_buf(&mut request) => result?,
            result = server.read_buf(&mut responses) => result?,
        };
        if length == 0 {
            // This is how a CancelRequest ends, for which libpq expects TLS to close properly.
            client.shutdown().await?;
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        *cancel_key = find_cancel_key(&responses);
        sessions.lock().extend(*cancel_key);
        write_bytes(server, &request).await?;
        write_bytes(client, &responses[relayed_length..]).await?;
        request.clear();
    }
    Ok(())
}

fn find_cancel_key(mut responses: &[u8]) -> Option<CancelKey> {
    loop {
        let frame = split_frame(responses).ok()??;
        if frame.tag == b'K' {
            let mut reader = Reader::new(frame.body);
            return Some((reader.read_i32().ok()?, reader.read_i32().ok()?));
        }
        responses = &responses[frame.get_encoded_length()..];
    }
}
