//! The port that accepts clients of every cell.

use std::io;
use std::net::TcpListener;
use std::rc::Rc;
use std::sync::Arc;

use celldb_config::RegionConfig;
use celldb_postgres_wire::startup::StartupPacket;
use celldb_sql_types::{SqlError, sql_error};
use celldb_transport::{ClientTls, LoginSlot, LoginThread};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::cell::CellProxy;
use crate::startup::{REFUSAL_DELAY, STARTUP_TIMEOUT, receive_startup};
use crate::stream::{Stream, refuse_client};
use crate::table::RoutingTable;

pub(crate) struct SharedPort {
    /// `None` on the router of one cell.
    table: Option<Rc<RoutingTable>>,
    /// In the order of the routing table's cells.
    cells: Vec<CellProxy>,
    tls: Option<ClientTls>,
    is_tls_required: bool,
    /// Bounds the clients that have not named their database yet.
    pending_permits: Arc<Semaphore>,
    /// Bounds the clients whose refusal is being delayed.
    refusal_permits: Arc<Semaphore>,
}

impl SharedPort {
    pub fn new(
        config: &RegionConfig,
        tls: Option<ClientTls>,
        table: Option<Rc<RoutingTable>>,
        cells: Vec<CellProxy>,
        pending_limit: usize,
    ) -> Rc<Self> {
        Rc::new(Self {
            table,
            cells,
            tls,
            is_tls_required: config.security.is_client_tls_required(),
            pending_permits: Arc::new(Semaphore::new(pending_limit)),
            refusal_permits: Arc::new(Semaphore::new(pending_limit)),
        })
    }

    pub async fn serve(self: Rc<Self>, listener: TcpListener, login_thread: LoginThread) {
        login_thread
            .serve_clients(listener, Arc::clone(&self.pending_permits), |socket, slot| {
                let port = Rc::clone(&self);
                // A client that fails before it is routed concerns nobody else.
                async move { drop(timeout(STARTUP_TIMEOUT, port.route_client(socket, slot)).await) }
            })
            .await;
    }

    /// Holds one of `pending_permits`, which all cells share, and so must wait only for the client.
    async fn route_client(&self, socket: TcpStream, slot: LoginSlot) -> io::Result<()> {
        let (packet, mut client) = receive_startup(socket, self.tls.as_ref()).await?;
        drop(slot);
        let cell = match packet {
            StartupPacket::Startup(_) if self.is_tls_required && client.identity.is_none() => {
                Err(sql_error!(INVALID_AUTHORIZATION_SPECIFICATION, "the router requires TLS"))
            }
            StartupPacket::Startup(startup) => {
                self.table.as_ref().map_or(Ok(0), |table| table.find_cell(&startup.database))
            }
            StartupPacket::CancelRequest { process_id, secret } => {
                // As in PostgreSQL, a request with an unknown key gets no answer.
                let cell = self.cells.iter().find(|cell| cell.has_session((process_id, secret)));
                return match cell.and_then(|cell| Some((cell, cell.reserve_cancellation()?))) {
                    Some((cell, admission)) => cell.submit_client(client, admission),
                    None => client.stream.shutdown().await,
                };
            }
            StartupPacket::ProxyRequest(_) => Err(sql_error!(
                FEATURE_NOT_SUPPORTED,
                "a proxy must connect to the gateways of a cell, and not to a router"
            )),
            StartupPacket::TlsRequest | StartupPacket::GssEncryptionRequest => {
                Err(sql_error!(PROTOCOL_VIOLATION, "the connection is already encrypted"))
            }
        };
        let cell = cell.map(|index| &self.cells[index]);
        match cell.and_then(|cell| Ok((cell, cell.reserve_connection()?))) {
            Ok((cell, admission)) => cell.submit_client(client, admission),
            Err(error) => self.refuse_slowly(client.stream, error).await,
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
