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
use celldb_postgres_wire::{Reader, list_frames, split_frame};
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

/// Fits all messages of a login.
const LOGIN_BUFFER_BYTES: usize = 2 << 10;

/// The part of a cell's descriptors that a client of the shared port holds.
pub(crate) enum Admission {
    Login(OwnedSemaphorePermit),
    Cancellation(OwnedSemaphorePermit),
    /// A CancelRequest that needs one of [`Relay::cancellation_permits`] before it is relayed.
    WaitingCancellation(OwnedSemaphorePermit),
}

/// A client of the shared port.
struct RoutedClient {
    client: StartedClient,
    admission: Admission,
    arrival_time: Instant,
}

/// The main thread's handle on a cell's thread. No method waits, so a cell cannot delay that thread.
pub(crate) struct CellProxy {
    /// Bounded by the permits below.
    clients: mpsc::UnboundedSender<RoutedClient>,
    /// One per connection, on either port.
    permits: Arc<Semaphore>,
    /// One per CancelRequest of the shared port for which `permits` has no room.
    waiting_cancellation_permits: Arc<Semaphore>,
    sessions: Arc<Sessions>,
}

/// The keys of the sessions that came through the shared port.
#[derive(Default)]
struct Sessions(Mutex<HashSet<CancelKey>>);

struct Relay {
    gateways: Gateways,
    client_tls: Option<ClientTls>,
    sessions: Arc<Sessions>,
    cancellation_permits: Semaphore,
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
            waiting_cancellation_permits: Semaphore::new(limits.waiting_cancellation_count).into(),
            sessions: Arc::default(),
        };
        let (permits, sessions) = (Arc::clone(&proxy.permits), Arc::clone(&proxy.sessions));
        let spare_permits = Arc::new(Semaphore::new(limits.cancellation_count));
        let cancellation_permits = Semaphore::new(limits.cancellation_count);
        let connection_gauge =
            metrics::gauge!("celldb_router_connections", "cell" => cell.name.clone());
        spawn_event_loop(&cell.name, async move || {
            celldb_transport::watch_event_loop();
            let gateways = Gateways { monitor: GatewayMonitor::start(&cell_config, &zone), tls };
            let relay = Rc::new(Relay {
                gateways,
                client_tls,
                sessions,
                cancellation_permits,
                connection_gauge,
            });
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

    pub fn reserve_connection(&self) -> SqlResult<Admission> {
        let permit = Arc::clone(&self.permits).try_acquire_owned();
        permit.map(Admission::Login).map_err(|_| create_limit_error())
    }

    pub fn reserve_cancellation(&self) -> Option<Admission> {
        let acquire_permit =
            |permits: &Arc<Semaphore>| Arc::clone(permits).try_acquire_owned().ok();
        acquire_permit(&self.permits).map(Admission::Cancellation).or_else(|| {
            acquire_permit(&self.waiting_cancellation_permits).map(Admission::WaitingCancellation)
        })
    }

    /// Hands `client` to the cell's thread.
    pub fn submit_client(&self, client: StartedClient, admission: Admission) -> io::Result<()> {
        let client = RoutedClient { client, admission, arrival_time: Instant::now() };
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
            let has_turn = !matches!(client.admission, Admission::Login(_))
                || pacer.wait_for_turn(client.arrival_time).await;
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
        let RoutedClient { client, admission, .. } = client;
        match admission {
            Admission::Login(_permit) | Admission::Cancellation(_permit) => {
                self.relay_started(client).await;
            }
            Admission::WaitingCancellation(waiting_permit) => {
                let permit = timeout(STARTUP_TIMEOUT, self.cancellation_permits.acquire()).await;
                if permit.is_ok() {
                    drop(waiting_permit);
                    self.relay_started(client).await;
                }
            }
        }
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
    let RoutedClient { client: StartedClient { mut stream, .. }, admission: _admission, .. } =
        client;
    let error = sql_error!(TOO_MANY_CONNECTIONS, "too many clients are connecting to this cell");
    timeout(LINGER_TIMEOUT, refuse_client(stream.as_mut(), &error)).await.ok();
}

/// Relays the authentication exchange until the gateway sends the session's key. Registers the key
/// in `sessions` and `cancel_key` before the client can use it.
///
/// Each write to `client` has whole messages, because PgBouncer rejects a partial one in a login.
async fn relay_authentication(
    client: &mut Stream,
    server: &mut Stream,
    sessions: &Sessions,
    cancel_key: &mut Option<CancelKey>,
) -> io::Result<()> {
    let (mut request, mut responses) = (Vec::new(), Vec::with_capacity(LOGIN_BUFFER_BYTES));
    while cancel_key.is_none() || !responses.is_empty() {
        let length = tokio::select! {
            result = client.read_buf(&mut request) => result?,
            result = server.read_buf(&mut responses) => result?,
        };
        if length == 0 {
            // This is how a CancelRequest ends, for which libpq expects TLS to close properly.
            client.shutdown().await?;
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        split_frame(&responses).map_err(io::Error::other)?;
        *cancel_key = cancel_key.or_else(|| find_cancel_key(&responses));
        sessions.lock().extend(*cancel_key);
        write_bytes(server, &request).await?;
        let whole_length = list_frames(&responses).map(|frame| frame.get_encoded_length()).sum();
        write_bytes(client, &responses[..whole_length]).await?;
        responses.drain(..whole_length);
        request.clear();
    }
    Ok(())
}

fn find_cancel_key(responses: &[u8]) -> Option<CancelKey> {
    let mut reader = Reader::new(list_frames(responses).find(|frame| frame.tag == b'K')?.body);
    Some((reader.read_i32().ok()?, reader.read_i32().ok()?))
}

#[cfg(test)]
mod tests {
    use std::pin::Pin;
    use std::task::{Context, Poll};

    use celldb_postgres_wire::backend::{write_backend_key, write_parameter_status};
    use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

    use super::*;
    use crate::stream::ByteStream;

    /// Returns one of `chunks` per read, and sends each write to `writes`.
    struct ScriptedStream {
        chunks: std::vec::IntoIter<Vec<u8>>,
        writes: std::sync::mpsc::Sender<Vec<u8>>,
    }

    impl AsyncRead for ScriptedStream {
        fn poll_read(
            mut self: Pin<&mut Self>,
            _: &mut Context,
            buffer: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            let Some(chunk) = self.chunks.next() else { return Poll::Pending };
            buffer.put_slice(&chunk);
            Poll::Ready(Ok(()))
        }
    }

    impl AsyncWrite for ScriptedStream {
        fn poll_write(
            self: Pin<&mut Self>,
            _: &mut Context,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.writes.send(bytes.to_vec()).unwrap();
            Poll::Ready(Ok(bytes.len()))
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    impl ByteStream for ScriptedStream {
        fn get_socket(&mut self) -> &mut TcpStream {
            unreachable!("a login needs no socket")
        }
    }

    #[tokio::test]
    async fn relays_only_whole_messages_of_login() {
        let mut messages = [Vec::new(), Vec::new(), Vec::new()];
        write_parameter_status(&mut messages[0], "first", "value");
        write_backend_key(&mut messages[1], 1, 2);
        write_parameter_status(&mut messages[2], "last", "value");
        let (sender, writes) = std::sync::mpsc::channel();
        let create_stream = |bytes: Vec<u8>| -> Stream {
            let chunks = Vec::from_iter(bytes.chunks(7).map(<[u8]>::to_vec)).into_iter();
            Box::new(ScriptedStream { chunks, writes: sender.clone() })
        };
        let (mut client, mut server) =
            (create_stream(Vec::new()), create_stream(messages.concat()));
        let (sessions, mut cancel_key) = (Sessions::default(), None);
        relay_authentication(&mut client, &mut server, &sessions, &mut cancel_key).await.unwrap();
        assert_eq!(Vec::from_iter(writes.try_iter()), messages);
        assert_eq!(cancel_key, Some((1, 2)));
    }
}
