//! The port that accepts clients of every cell.

use std::io;
use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::RegionConfig;
use celldb_postgres_wire::startup::StartupPacket;
use celldb_sql_types::{SqlError, sql_error};
use celldb_transport::{configure_client_socket, load_client_facing_tls, serve_connections};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsStream};

use crate::cell::{CellProxy, RoutedClient};
use crate::stream::{ByteStream, Stream, refuse_client};
use crate::table::RoutingTable;

/// Slows down clients that come back at once after a refusal.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const STARTUP_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct SharedPort {
    /// `None` on the router of one cell.
    table: Option<Rc<RoutingTable>>,
    /// In the order of the routing table's cells.
    cells: Vec<CellProxy>,
    tls_acceptor: Option<TlsAcceptor>,
    is_tls_required: bool,
    /// Bounds the clients that have not named their database yet.
    pending_permits: Arc<Semaphore>,
    /// Bounds the clients whose refusal is being delayed.
    refusal_permits: Arc<Semaphore>,
}

impl SharedPort {
    pub fn new(
        config: &RegionConfig,
        node_name: &str,
        table: Option<Rc<RoutingTable>>,
        cells: Vec<CellProxy>,
        pending_limit: usize,
    ) -> anyhow::Result<Rc<Self>> {
        let tls_acceptor =
            load_client_facing_tls(&config.security, node_name)?.map(TlsAcceptor::from);
        Ok(Rc::new(Self {
            table,
            cells,
            tls_acceptor,
            is_tls_required: config.security.is_client_tls_required(),
            pending_permits: Arc::new(Semaphore::new(pending_limit)),
            refusal_permits: Arc::new(Semaphore::new(pending_limit)),
        }))
    }

    pub async fn serve(self: Rc<Self>, listener: TcpListener) {
        serve_connections(listener, Arc::clone(&self.pending_permits), |socket| {
            let port = Rc::clone(&self);
            // A client that fails before it is routed concerns nobody else.
            async move { drop(timeout(STARTUP_TIMEOUT, port.negotiate_encryption(socket)).await) }
        })
        .await;
    }

    async fn negotiate_encryption(&self, mut socket: TcpStream) -> io::Result<()> {
        configure_client_socket(&socket);
        loop {
            match (read_packet(&mut socket).await?, &self.tls_acceptor) {
                ((StartupPacket::TlsRequest, _), Some(acceptor)) => {
                    socket.write_all(b"S").await?;
                    let mut stream = TlsStream::from(acceptor.accept(socket).await?);
                    let packet = read_packet(&mut stream).await?;
                    return self.route_client(Box::new(stream), packet, true).await;
                }
                ((StartupPacket::TlsRequest | StartupPacket::GssEncryptionRequest, _), _) => {
                    socket.write_all(b"N").await?;
                }
                (packet, _) => return self.route_client(Box::new(socket), packet, false).await,
            }
        }
    }

    async fn route_client(
        &self,
        mut stream: Stream,
        (packet, bytes): Packet,
        has_tls: bool,
    ) -> io::Result<()> {
        let cell = match packet {
            StartupPacket::Startup(_) if self.is_tls_required && !has_tls => {
                Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "the router requires TLS"))
            }
            StartupPacket::Startup(startup) => {
                self.table.as_ref().map_or(Ok(0), |table| table.find_cell(&startup.database))
            }
            StartupPacket::CancelRequest { process_id, secret } => {
                // As in PostgreSQL, a request with an unknown key gets no answer.
                let index =
                    self.cells.iter().position(|cell| cell.has_session((process_id, secret)));
                let Some(index) = index else { return stream.shutdown().await };
                Ok(index)
            }
            StartupPacket::TlsRequest | StartupPacket::GssEncryptionRequest => {
                Err(sql_error!(PROTOCOL_VIOLATION, "the connection is already encrypted"))
            }
        };
        match cell
            .and_then(|index| Ok((&self.cells[index], self.cells[index].reserve_connection()?)))
        {
            Ok((cell, permit)) => cell.submit_client(RoutedClient {
                stream,
                packet: bytes,
                permit,
                arrival_time: Instant::now(),
            }),
            Err(error) => self.refuse_slowly(stream, error).await,
        }
    }

    async fn refuse_slowly(&self, mut stream: Stream, error: SqlError) -> io::Result<()> {
        let Ok(permit) = Arc::clone(&self.refusal_permits).try_acquire_owned() else {
            return refuse_client(stream.as_mut(), &error).await;
        };
        spawn_local(async move {
            sleep(REFUSAL_DELAY).await;
            timeout(STARTUP_TIMEOUT, refuse_client(stream.as_mut(), &error)).await.ok();
            drop(permit);
        });
        Ok(())
    }
}

/// A decoded packet, and its bytes for the gateway.
type Packet = (StartupPacket, Vec<u8>);

/// Reads exactly one packet, so that no plaintext byte can become part of a TLS stream.
async fn read_packet(stream: &mut impl ByteStream) -> io::Result<Packet> {
    let mut bytes = vec![0; size_of::<u32>()];
    let mut read_length = 0;
    loop {
        read_length += stream.read_exact(&mut bytes[read_length..]).await?;
        match StartupPacket::decode(&bytes) {
            Ok(Some((packet, _))) => return Ok((packet, bytes)),
            // The decoder has checked the length.
            Ok(None) => bytes.resize(bytes.as_slice().read_u32().await? as usize, 0),
            Err(error) => {
                refuse_client(stream, &error).await?;
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
    }
}
