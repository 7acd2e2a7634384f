//! Sessions of databases that have moved to another cell.
//!
//! The gateway that has the client's connection hands the session, with any request in flight, to a
//! gateway of the new cell, and from then on relays bytes. To the owner there it is a takeover: it
//! restores the session, and looks for the request's receipt, which has moved with the pages.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_config::{CellSettings, RegionConfig};
use celldb_postgres_wire::backend::encode_fatal_error;
use celldb_protocol::moves::Forward;
use celldb_protocol::session::{CancelKey, HOLD_TIMEOUT};
use celldb_protocol::{DatabaseId, NodeId};
use celldb_sql_types::{SqlResult, sql_error};
use celldb_transport::{
    GatewayMonitor, MonitoredGateway, Network, Stream, read_message, write_message,
};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::connection::Connection;
use crate::gateway::{Gateway, Registration};
use crate::mailbox::Mailbox;
use crate::multiplexer::{Delivery, ExportedSession};
use crate::stream::{ClientStream, ConnectionEnd};
use crate::throttle::RequestThrottle;

/// Longer than the other gateway's wait for its map.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
const OFFER_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A database's throttle counts each chunk as a request, so it also bounds the bytes per turn.
const CHUNK_BYTES: usize = 8 << 10;

/// New sessions of moved databases may take this part of `max_client_connections`.
const FORWARDED_SHARE_DIVISOR: u32 = 4;

/// The first message on a stream between gateways of two cells.
#[derive(Serialize, Deserialize)]
enum ForwardRequest {
    /// Answered with an [`OfferReply`]. The receiver runs nothing until a further, empty message
    /// confirms the offer, so the sender can offer the session elsewhere until it has sent that.
    Offer(Box<Offer>),
    Cancel(CancelKey),
}

#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    database: DatabaseId,
    /// Identifies the password with which a new session has authenticated.
    salt: [u8; 16],
    session: ExportedSession,
}

/// The key of the session on the receiving gateway, or an encoded FATAL ErrorResponse.
type OfferReply = Result<CancelKey, Bytes>;

pub struct Forwarder {
    config: Arc<RegionConfig>,
    node_name: String,
    /// The cells to which this gateway has forwarded a session, by name.
    cells: RefCell<HashMap<String, Rc<RemoteCell>>>,
    /// Each forwarded session holds a clone.
    session_counter: Rc<()>,
    max_session_count: usize,
}

struct RemoteCell {
    network: Network,
    gateways: Rc<GatewayMonitor>,
}

/// A session that a gateway of another cell has accepted.
struct RemoteSession<'a> {
    gateway: &'a MonitoredGateway,
    stream: Stream,
    cancel_key: CancelKey,
}

impl Forwarder {
    pub fn new(config: Arc<RegionConfig>, node_name: &str, settings: &CellSettings) -> Self {
        Self {
            config,
            node_name: node_name.to_owned(),
            cells: RefCell::default(),
            session_counter: Rc::default(),
            max_session_count: settings.max_client_connections.div_ceil(FORWARDED_SHARE_DIVISOR)
                as usize,
        }
    }

    /// Hands `session` to the cell of `forward`, and relays `client` until either side closes.
    /// Returns the encoded error for the client if no gateway accepts the session.
    pub async fn forward_session(
        &self,
        forward: Forward,
        session: ExportedSession,
        client: &mut ClientStream,
        Registration { mailbox, throttle, .. }: &Registration,
    ) -> Result<Bytes, ConnectionEnd> {
        if session.is_new() && Rc::strong_count(&self.session_counter) > self.max_session_count {
            let error = sql_error!(
                TOO_MANY_CONNECTIONS,
                "this gateway forwards {} connections to other cells, which is its limit",
                self.max_session_count
            );
            return Err(error
                .with_hint("Connect with the URL that `celldb db url` prints.")
                .into());
        }
        let _count = Rc::clone(&self.session_counter);
        let cell = self.connect_to_cell(&forward.target.cell).map_err(|error| {
            tracing::error!(cell = forward.target.cell, "cannot forward a session: {error:#}");
            session.create_timeout_error()
        })?;
        let (database, salt) = (forward.target.database, forward.entry.verifier.salt);
        let RemoteSession { gateway, mut stream, cancel_key } =
            match cell.offer_session(Offer { database, salt, session }).await {
                Ok(remote_session) => remote_session,
                Err(error) => return Ok(error),
            };
        metrics::counter!("celldb_gateway_forwarded_sessions_total").increment(1);
        write_message(&mut stream, &()).await?;

        let input = client.take_input(client.get_input().len());
        client.release_taken_input();
        let (client_reader, client_writer) = tokio::io::split(client.get_socket());
        let (server_reader, server_writer) = tokio::io::split(stream);
        let client_reader = AsyncReadExt::chain(io::Cursor::new(input), client_reader);
        // As after the loss of any gateway, the client learns of a failure from its closed connection.
        tokio::select! {
            _ = relay_bytes(client_reader, server_writer, throttle) => {}
            _ = relay_bytes(server_reader, client_writer, throttle) => {}
            () = cell.relay_cancellations(mailbox, gateway.config.id, cancel_key) => {}
            () = gateway.wait_for_eviction() => {}
        }
        Ok(Bytes::new())
    }

    fn connect_to_cell(&self, name: &str) -> anyhow::Result<Rc<RemoteCell>> {
        let mut cells = self.cells.borrow_mut();
        if !cells.contains_key(name) {
            let network = Network::connect_as(&self.config, name, &self.node_name)?;
            let zone = &self.config.get_node(&self.node_name)?.1.zone;
            let gateways = GatewayMonitor::start(self.config.get_cell(name)?, zone);
            cells.insert(name.to_owned(), Rc::new(RemoteCell { network, gateways }));
        }
        Ok(Rc::clone(&cells[name]))
    }
}

impl RemoteCell {
    /// An established session waits as for an owner. A new one gets one round of attempts, so that
    /// a reconnect storm is not multiplied, and does not hold this gateway's connections.
    async fn offer_session(&self, offer: Offer) -> Result<RemoteSession<'_>, Bytes> {
        let (is_new, timeout_error) =
            (offer.session.is_new(), offer.session.create_timeout_error());
        let (request, deadline) =
            (ForwardRequest::Offer(offer.into()), Instant::now() + HOLD_TIMEOUT);
        loop {
            for gateway in self.gateways.list_candidates() {
                match timeout(OFFER_TIMEOUT, self.send_offer(gateway.config.id, &request)).await {
                    Ok(Ok((stream, Ok(cancel_key)))) => {
                        return Ok(RemoteSession { gateway, stream, cancel_key });
                    }
                    Ok(Ok((_, Err(refusal)))) if is_new => return Err(refusal),
                    _ => {}
                }
            }
            if is_new || Instant::now() >= deadline {
                return Err(encode_fatal_error(&timeout_error).into());
            }
            sleep(OFFER_RETRY_INTERVAL).await;
        }
    }

    async fn send_offer(
        &self,
        gateway: NodeId,
        request: &ForwardRequest,
    ) -> io::Result<(Stream, OfferReply)> {
        let mut stream = self.network.open_stream(gateway).await?;
        write_message(&mut stream, request).await?;
        let reply = read_message(&mut stream).await?;
        Ok((stream, reply))
    }

    /// Returns when this gateway ends the session.
    async fn relay_cancellations(&self, mailbox: &Mailbox, gateway: NodeId, key: CancelKey) {
        while let Delivery::Cancel = mailbox.receive().await {
            if let Ok(mut stream) = Box::pin(self.network.open_stream(gateway)).await {
                write_message(&mut stream, &ForwardRequest::Cancel(key)).await.ok();
            }
        }
    }
}

async fn relay_bytes(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    throttle: &RequestThrottle,
) -> io::Result<()> {
    let mut chunk = Vec::with_capacity(CHUNK_BYTES);
    while reader.read_buf(&mut chunk).await? > 0 {
        throttle.wait_for_turn().await;
        writer.write_all(&chunk).await?;
        writer.flush().await?;
        chunk.clear();
    }
    Ok(())
}

/// Serves a stream that a gateway of another cell has opened.
pub async fn serve_forwarded_stream(gateway: Rc<Gateway>, stream: Stream) {
    let acceptance = Box::pin(timeout(HOLD_TIMEOUT, accept_offer(&gateway, stream))).await;
    if let Ok(Ok(Some((stream, connection, is_busy)))) = acceptance {
        connection.serve_imported_session(ClientStream::new(stream), is_busy).await;
    }
}

/// Returns a confirmed session, and whether it has a request in flight.
async fn accept_offer(
    gateway: &Gateway,
    mut stream: Stream,
) -> io::Result<Option<(Stream, Connection<'_>, bool)>> {
    let offer = match read_message(&mut stream).await? {
        ForwardRequest::Offer(offer) => *offer,
        ForwardRequest::Cancel(key) => {
            gateway.cancel_or_forward(key);
            return Ok(None);
        }
    };
    let is_busy = offer.session.has_request();
    let connection = register_offer(gateway, offer).await;
    let reply: OfferReply = match &connection {
        Ok(connection) => Ok(connection.registration.cancel_key),
        Err(error) => Err(encode_fatal_error(error).into()),
    };
    write_message(&mut stream, &reply).await?;
    let Ok(connection) = connection else { return Ok(None) };
    read_message::<()>(&mut stream).await?;
    Ok(Some((stream, connection, is_busy)))
}

async fn register_offer(gateway: &Gateway, offer: Offer) -> SqlResult<Connection<'_>> {
    let Offer { database, salt, session } = offer;
    let entry =
        gateway.databases.find_arrived_database(database, &session.state.database_name).await?;
    if session.is_new() && salt != entry.verifier.salt {
        let user = &session.state.user;
        return Err(sql_error!(
            INVALID_PASSWORD,
            "password authentication failed for user \"{user}\""
        ));
    }
    let registration = gateway.register_imported_session(database, session)?;
    Ok(Connection { gateway, registration })
}
