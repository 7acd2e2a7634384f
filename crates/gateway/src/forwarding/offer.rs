//! The side of the old cell: offers a session, and then relays its bytes.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_config::{CellConfig, CellSettings, RegionConfig};
use celldb_postgres_wire::backend::encode_fatal_error;
use celldb_protocol::NodeId;
use celldb_protocol::moves::Forward;
use celldb_protocol::session::CancelKey;
use celldb_sql_types::sql_error;
use celldb_transport::{
    GatewayMonitor, MonitoredGateway, Network, Stream, get_latest_config, read_message,
    write_message,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::liveness::{HeartbeatSender, SenderId};
use super::offer_permits::{OfferPermits, Urgency};
use super::{ForwardRequest, Offer, OfferReply};
use crate::gateway::Registration;
use crate::mailbox::Mailbox;
use crate::multiplexer::{Delivery, ExportedSession};
use crate::stream::{ClientStream, ConnectionEnd};

/// Longer than the other gateway's wait for its map.
const OFFER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a new session waits for one of the [`OfferPermits`].
const LOGIN_QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
const OFFER_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A database's throttle counts each chunk as a request, so it also bounds the bytes per turn.
const CHUNK_BYTES: usize = 8 << 10;

/// New sessions of moved databases may take this part of `max_client_connections`.
const FORWARDED_SHARE_DIVISOR: u32 = 4;

pub struct Forwarder {
    config: Arc<RegionConfig>,
    node_name: String,
    sender_id: SenderId,
    /// The cells to which this gateway has forwarded a session, by name.
    cells: RefCell<HashMap<String, Vec<Rc<RemoteCell>>>>,
    /// By the name of the cell.
    cell_permits: RefCell<HashMap<String, Rc<CellPermits>>>,
    /// A session from before the move takes one if there is any, and needs none.
    session_permits: Semaphore,
    max_session_count: usize,
}

/// The part of this gateway that no other cell can take from a cell.
struct CellPermits {
    /// A session with one of these needs none of [`Forwarder::session_permits`].
    sessions: Semaphore,
    offers: OfferPermits,
}

/// A cell, as one version of the configuration file describes it.
struct RemoteCell {
    config: CellConfig,
    /// When it last accepted a session.
    success_time: Cell<Option<Instant>>,
    network: Network,
    gateways: Rc<GatewayMonitor>,
    heartbeats: HeartbeatSender,
}

/// A session that a gateway of another cell has accepted.
struct RemoteSession<'a> {
    cell: &'a RemoteCell,
    gateway: &'a MonitoredGateway,
    stream: Stream,
    cancel_key: CancelKey,
}

impl Forwarder {
    pub fn new(config: Arc<RegionConfig>, node_name: &str, settings: &CellSettings) -> Self {
        let max_session_count =
            settings.max_client_connections.div_ceil(FORWARDED_SHARE_DIVISOR) as usize;
        Self {
            config,
            node_name: node_name.to_owned(),
            sender_id: SenderId::generate_id(),
            cells: RefCell::default(),
            cell_permits: RefCell::default(),
            session_permits: Semaphore::new(max_session_count),
            max_session_count,
        }
    }

    /// Hands `session` to the cell of `forward`, and relays `client` until either side closes.
    /// Returns the encoded error for the client if no gateway accepts the session.
    pub async fn forward_session(
        &self,
        forward: Forward,
        (session, request): (ExportedSession, Bytes),
        client: &mut ClientStream,
        Registration { mailbox, throttle, unsent_ticket, .. }: &Registration,
    ) -> Result<Bytes, ConnectionEnd> {
        let permits = self.get_cell_permits(&forward.target.cell);
        let session_permits =
            [&self.session_permits, &permits.sessions].map(Semaphore::try_acquire);
        if session.is_new() && session_permits.iter().all(Result::is_err) {
            let error = sql_error!(
                TOO_MANY_CONNECTIONS,
                "this gateway forwards {} connections to other cells, which is its limit",
                self.max_session_count
            );
            return Err(error
                .with_hint("Connect with the URL that `celldb db url` prints.")
                .into());
        }
        let versions = self.connect_to_cell(&forward.target.cell).map_err(|error| {
            tracing::error!(cell = forward.target.cell, "cannot forward a session: {error:#}");
            session.create_timeout_error()
        })?;
        let credential = forward.entry.credentials.find_credential(session.state.login.access);
        let (database, salt) = (
            forward.target.database,
            credential.map(|credential| credential.current.verifier.salt),
        );
        let urgency = Urgency::from_session(&session, !client.get_input().is_empty());
        let mut idle_permit = None;
        if urgency == Urgency::Idle {
            tokio::select! {
                biased;
                permit = permits.offers.acquire_permit(urgency) => idle_permit = Some(permit),
                result = client.read_input() => result?,
            }
        }
        let offer = Offer { database, salt, session, sender: Some(self.sender_id) };
        let RemoteSession { cell, gateway, stream, cancel_key } =
            match offer_session(&versions, offer, &permits.offers, idle_permit).await {
                Ok(remote_session) => remote_session,
                Err(error) => return Ok(error),
            };
        let _heartbeats = cell.heartbeats.start_heartbeats(
            &cell.network,
            gateway.config.id,
            stream.get_version(),
        );
        metrics::counter!("celldb_gateway_forwarded_sessions_total").increment(1);

        let input = Bytes::from([request, client.take_all_input()].concat());
        client.release_taken_input();
        let output = Bytes::from([client.take_unwritten_output(), unsent_ticket.take()].concat());
        let (client_reader, client_writer) = tokio::io::split(client.get_socket());
        let (server_reader, server_writer) = tokio::io::split(stream);
        // A cancellation holds this until it has arrived, so that no later statement overtakes it.
        let input_lock = Mutex::new(());
        let admit_input = async || {
            throttle.wait_for_turn().await;
            drop(input_lock.lock().await);
            mailbox.record_request();
        };
        // As after the loss of any gateway, the client learns of a failure from its closed connection.
        tokio::select! {
            biased;
            () = cell.relay_cancellations(mailbox, gateway.config.id, cancel_key, &input_lock) => {}
            _ = relay_bytes(input, client_reader, server_writer, admit_input) => {}
            _ = relay_bytes(output, server_reader, client_writer, async || throttle.wait_for_turn().await) => {}
            () = gateway.wait_for_eviction() => {}
            () = cell.relay_departure(mailbox, gateway.config.id, cancel_key) => {}
        }
        Ok(Bytes::new())
    }

    fn get_cell_permits(&self, name: &str) -> Rc<CellPermits> {
        let create_permits = || {
            let sessions = Semaphore::new(self.max_session_count.div_ceil(self.config.cells.len()));
            Rc::new(CellPermits { sessions, offers: OfferPermits::default() })
        };
        let mut cell_permits = self.cell_permits.borrow_mut();
        Rc::clone(cell_permits.entry(name.to_owned()).or_insert_with(create_permits))
    }

    /// Returns the versions of the cell `name` in the configuration of this process's start and in
    /// the latest file. The cell may have a new secret before or after that file arrives.
    fn connect_to_cell(&self, name: &str) -> anyhow::Result<Vec<Rc<RemoteCell>>> {
        let zone = &self.config.get_node(&self.node_name)?.1.zone;
        let mut cells = self.cells.borrow_mut();
        let known_versions = cells.entry(name.to_owned()).or_default();
        let mut versions: Vec<Rc<RemoteCell>> = Vec::new();
        for region in [Some(Arc::clone(&self.config)), get_latest_config()].into_iter().flatten() {
            let Ok(config) = region.get_cell(name) else { continue };
            let is_same = |cell: &&Rc<RemoteCell>| cell.config == *config;
            if versions.iter().any(|cell| is_same(&cell)) {
                continue;
            }
            versions.push(match known_versions.iter().find(is_same) {
                Some(cell) => Rc::clone(cell),
                None => Rc::new(RemoteCell {
                    config: config.clone(),
                    success_time: Cell::default(),
                    network: Network::connect_as(&region, name, &self.node_name)?,
                    gateways: GatewayMonitor::start(config, zone),
                    heartbeats: HeartbeatSender::new(self.sender_id),
                }),
            });
        }
        anyhow::ensure!(!versions.is_empty(), "the configuration has no cell named {name:?}");
        versions.sort_by_key(|cell| Reverse(cell.success_time.get()));
        known_versions.clone_from(&versions);
        Ok(versions)
    }
}

/// An established session waits as for an owner. A new one gets one round of attempts, so that
/// a reconnect storm is not multiplied, and does not hold this gateway's connections.
///
/// Each round holds one of `permits`. The first uses `first_permit`, if there is one.
async fn offer_session<'a>(
    versions: &'a [Rc<RemoteCell>],
    offer: Offer,
    permits: &OfferPermits,
    mut first_permit: Option<SemaphorePermit<'_>>,
) -> Result<RemoteSession<'a>, Bytes> {
    let (is_new, timeout_error) = (offer.session.is_new(), offer.session.create_timeout_error());
    let deadline = Instant::now()
        + if is_new { LOGIN_QUEUE_TIMEOUT } else { offer.session.get_offer_timeout() };
    let urgency = Urgency::from_session(&offer.session, true);
    let request = ForwardRequest::Offer(offer.into());
    loop {
        let permit = match first_permit.take() {
            Some(permit) => permit,
            None => match timeout_at(deadline, permits.acquire_permit(urgency)).await {
                Ok(permit) => permit,
                Err(_) => break,
            },
        };
        let candidates = versions.iter().flat_map(|cell| {
            cell.gateways.list_candidates().into_iter().map(move |gateway| (cell, gateway))
        });
        for (cell, gateway) in candidates {
            match timeout(OFFER_TIMEOUT, cell.send_offer(gateway.config.id, &request)).await {
                Ok(Ok((stream, OfferReply::Accepted(cancel_key)))) => {
                    cell.success_time.set(Some(Instant::now()));
                    return Ok(RemoteSession { cell, gateway, stream, cancel_key });
                }
                Ok(Ok((_, OfferReply::Refused { error, is_retryable })))
                    if is_new || !is_retryable =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
        drop(permit);
        if is_new || Instant::now() >= deadline {
            break;
        }
        sleep(OFFER_RETRY_INTERVAL).await;
    }
    Err(encode_fatal_error(&timeout_error).into())
}

impl RemoteCell {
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

    /// Never returns. Only the other gateway knows where the session's transactions end.
    async fn relay_departure(&self, mailbox: &Mailbox, gateway: NodeId, key: CancelKey) {
        loop {
            mailbox.departure.notified().await;
            if let Ok(mut stream) = Box::pin(self.network.open_stream(gateway)).await
                && write_message(&mut stream, &ForwardRequest::Depart(key)).await.is_ok()
            {
                stream.read_u8().await.ok();
                return std::future::pending().await;
            }
        }
    }

    /// Returns when this gateway ends the session.
    async fn relay_cancellations(
        &self,
        mailbox: &Mailbox,
        gateway: NodeId,
        key: CancelKey,
        input_lock: &Mutex<()>,
    ) {
        while let Delivery::Cancel = mailbox.receive().await {
            let _input = input_lock.lock().await;
            if let Ok(mut stream) = Box::pin(self.network.open_stream(gateway)).await {
                write_message(&mut stream, &ForwardRequest::Cancel(key)).await.ok();
                // The other gateway closes the stream once it has applied the cancellation.
                stream.read_u8().await.ok();
            }
        }
    }
}

async fn relay_bytes(
    mut prefix: Bytes,
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    admit_chunk: impl AsyncFn(),
) -> io::Result<()> {
    while !prefix.is_empty() {
        admit_chunk().await;
        writer.write_all(&prefix.split_to(prefix.len().min(CHUNK_BYTES))).await?;
    }
    drop(prefix);
    writer.flush().await?;
    let mut chunk = Vec::with_capacity(CHUNK_BYTES);
    while reader.read_buf(&mut chunk).await? > 0 {
        admit_chunk().await;
        writer.write_all(&chunk).await?;
        writer.flush().await?;
        chunk.clear();
    }
    Ok(())
}
