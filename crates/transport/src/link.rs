//! The life cycle of a channel's connections: dialing, accepting and failing.

use std::cell::{Cell, RefCell};
use std::fmt::Display;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use celldb_config::FIRST_TEMPORARY_NODE_ID;
use celldb_protocol::NodeId;
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tracing::{debug, warn};

use crate::connection::{LocalQueues, Outbox};
use crate::endpoint::Endpoint;
use crate::handshake::{self, HANDSHAKE_TIMEOUT, HandshakeError};
use crate::inbox::Inbox;
use crate::relay::serve_connection;
use crate::round_trip::RoundTrip;
use crate::socket::{CONNECT_TIMEOUT, measure_round_trip};
use crate::{Channel, Event, Message, Stream};

/// The shortest time between the starts of two dials to one peer.
const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a handshake has shown a misconfiguration, dials fail without connecting. The
/// address may belong to another cell, which they would slow down. See `journal/cell-isolation.md`.
const MISCONFIGURATION_BACKOFF: Duration = Duration::from_secs(5);
const DIAL_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CONCURRENT_HANDSHAKES: usize = 256;
/// A heartbeat of this size fills a packet, also with jumbo frames.
const PADDED_HEARTBEAT_BYTES: usize = 9000;
const PADDING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum LinkState {
    #[default]
    Idle,
    Dialing,
    Connected,
}

/// The state of one channel to one peer. It outlives individual connections.
#[derive(Default)]
pub(crate) struct Link {
    pub outbox: Outbox,
    /// Why the last connection or dial failed. A new connection clears it.
    pub last_error: RefCell<Option<String>>,
    state: Cell<LinkState>,
    /// The task that dials or serves the connection, unless `state` is `Idle`.
    task: Cell<Option<AbortHandle>>,
    /// `Disconnected` events in the inbox. Messages are dropped while there are any.
    pending_disconnect_count: Cell<u32>,
    next_dial_time: Cell<Option<Instant>>,
    /// When the last dial showed a misconfiguration. A new connection clears it.
    misconfigured_at: Cell<Option<Instant>>,
    /// Of the last connection that was accepted or measured.
    round_trip: Cell<RoundTrip>,
    is_measuring: Cell<bool>,
    /// When the current connection last got a padded heartbeat.
    padded_at: Cell<Option<Instant>>,
}

impl Link {
    fn get_handshake_timeout(&self) -> Duration {
        self.round_trip.get().extend_timeout(HANDSHAKE_TIMEOUT)
    }

    fn replace_task(&self, state: LinkState, task: Option<AbortHandle>) {
        self.state.set(state);
        if let Some(previous_task) = self.task.replace(task) {
            previous_task.abort();
        }
    }
}

/// All links of one channel.
pub(crate) struct Links<M> {
    pub inbox: Inbox<M>,
    endpoint: Arc<Endpoint>,
    channel: Channel,
    /// `None` on a client channel, which only dials.
    local_id: Option<NodeId>,
    links: RefCell<FxHashMap<NodeId, Rc<Link>>>,
    temporary_id_count: Cell<u32>,
    is_closed: Cell<bool>,
}

impl<M: Message> Links<M> {
    pub fn new(endpoint: Arc<Endpoint>, channel: Channel, local_id: Option<NodeId>) -> Rc<Self> {
        Rc::new(Self {
            inbox: Inbox::new(),
            endpoint,
            channel,
            local_id,
            links: RefCell::default(),
            temporary_id_count: Cell::new(0),
            is_closed: Cell::new(false),
        })
    }

    pub fn find_link(&self, peer: NodeId) -> Option<Rc<Link>> {
        self.links.borrow().get(&peer).cloned()
    }

    /// Returns the link on which to queue a message, and starts a dial if it is idle. Returns
    /// `None` if the message must be dropped.
    pub fn prepare_link(self: &Rc<Self>, peer: NodeId) -> Option<Rc<Link>> {
        let link = match self.find_link(peer) {
            Some(link) => link,
            None if self.can_dial(peer) => self.insert_link(peer),
            None => return None,
        };
        if link.pending_disconnect_count.get() > 0 {
            return None;
        }
        if link.state.get() == LinkState::Idle {
            let task = spawn_local(Rc::clone(self).dial(peer, Rc::clone(&link)));
            link.replace_task(LinkState::Dialing, Some(task.abort_handle()));
        }
        Some(link)
    }

    /// Returns whether the cell has activated a version that the connection of `link` lacks.
    pub fn is_outdated(&self, link: &Link) -> bool {
        link.outbox.get_version() < self.endpoint.active_version.get_oldest_accepted()
    }

    /// Returns the size to which the next message on `link` is padded.
    ///
    /// A path that drops only large packets carries no data, so it must carry no heartbeats either.
    /// The first of each connection is padded, and holds up all later ones on such a path.
    pub fn take_padded_size(&self, link: &Link) -> usize {
        if self.channel != Channel::Heartbeat
            || link.padded_at.get().is_some_and(|time| time.elapsed() < PADDING_INTERVAL)
        {
            return 0;
        }
        link.padded_at.set(Some(Instant::now()));
        PADDED_HEARTBEAT_BYTES
    }

    /// Closes the connection or abandons the dial, and reports it to the receiver.
    pub fn disconnect(&self, peer: NodeId, link: &Link, cause: &dyn Display, is_abnormal: bool) {
        let cause = cause.to_string();
        let is_new_cause = link.last_error.replace(Some(cause.clone())).as_ref() != Some(&cause);
        if is_new_cause && is_abnormal {
            warn!(%peer, channel = ?self.channel, "connection failed: {cause}");
        } else if is_new_cause {
            debug!(%peer, channel = ?self.channel, "connection ended: {cause}");
        }
        metrics::counter!("celldb_transport_disconnects_total").increment(1);
        link.replace_task(LinkState::Idle, None);
        link.outbox.clear();
        link.padded_at.take();
        link.pending_disconnect_count.update(|count| count + 1);
        self.inbox.push(Event::Disconnected(peer), 0);
    }

    /// Records that the receiver has taken a `Disconnected` event, which permits sending again.
    pub fn acknowledge_disconnect(&self, peer: NodeId) {
        let Some(link) = self.find_link(peer) else { return };
        link.pending_disconnect_count.update(|count| count - 1);
        let is_unused =
            link.pending_disconnect_count.get() == 0 && link.state.get() == LinkState::Idle;
        if is_unused && !self.can_dial(peer) {
            self.links.borrow_mut().remove(&peer);
        }
    }

    pub fn close(&self) {
        self.is_closed.set(true);
        for link in self.links.take().into_values() {
            link.replace_task(LinkState::Idle, None);
        }
    }

    /// Authenticates and adopts the connections that the listener thread hands over.
    pub async fn accept_all(self: Rc<Self>, mut sockets: mpsc::Receiver<std::net::TcpStream>) {
        let mut handshakes = JoinSet::new();
        loop {
            tokio::select! {
                Some(socket) = sockets.recv(), if handshakes.len() < MAX_CONCURRENT_HANDSHAKES => {
                    handshakes.spawn_local(Rc::clone(&self).accept(socket));
                }
                Some(result) = handshakes.join_next() => {
                    if let Ok(Err(error)) = result {
                        debug!(channel = ?self.channel, "refused a connection: {error}");
                    }
                }
                else => return,
            }
        }
    }

    fn can_dial(&self, peer: NodeId) -> bool {
        !self.is_closed.get() && self.endpoint.realm.peers.contains_key(&peer)
    }

    fn insert_link(&self, peer: NodeId) -> Rc<Link> {
        Rc::clone(self.links.borrow_mut().entry(peer).or_default())
    }

    async fn dial(self: Rc<Self>, peer: NodeId, link: Rc<Link>) {
        if let Some(next_dial_time) = link.next_dial_time.get() {
            sleep_until(next_dial_time).await;
        }
        link.next_dial_time.set(Some(Instant::now() + DIAL_INTERVAL));
        if link.misconfigured_at.get().is_some_and(|time| time.elapsed() < MISCONFIGURATION_BACKOFF)
        {
            let cause = link.last_error.borrow().clone().unwrap_or_default();
            return self.disconnect(peer, &link, &cause, true);
        }
        let target = (peer, &self.endpoint.realm.peers[&peer]);
        let handshake = handshake::dial(
            &self.endpoint,
            self.channel,
            self.local_id,
            target,
            link.round_trip.get(),
        );
        let start_time = Instant::now();
        match timeout(link.get_handshake_timeout(), handshake).await.map_err(Into::into).flatten() {
            Ok(stream) => self.serve(peer, &link, stream).await,
            Err(error) => {
                if start_time.elapsed() >= CONNECT_TIMEOUT && !link.is_measuring.replace(true) {
                    spawn_local(Rc::clone(&self).update_round_trip(peer, Rc::clone(&link)));
                }
                link.misconfigured_at.set(error.is_misconfiguration().then(Instant::now));
                self.disconnect(peer, &link, &error, error.is_misconfiguration());
            }
        }
    }

    /// Runs beside the next dials, whose short timeout finds a healed path sooner.
    async fn update_round_trip(self: Rc<Self>, peer: NodeId, link: Rc<Link>) {
        let address = &self.endpoint.realm.peers[&peer].address;
        link.round_trip.set(measure_round_trip(address, self.endpoint.source_ip).await);
        link.is_measuring.set(false);
    }

    async fn accept(self: Rc<Self>, socket: std::net::TcpStream) -> Result<(), HandshakeError> {
        let local_id = self.local_id.expect("only a node's channel accepts connections");
        let round_trip = RoundTrip::from_socket(&socket);
        let handshake = handshake::authenticate(
            &self.endpoint,
            self.channel,
            local_id,
            TcpStream::from_std(socket)?,
        );
        let (mut stream, peer) =
            timeout(round_trip.extend_timeout(HANDSHAKE_TIMEOUT), handshake).await??;
        let peer = peer.filter(|&peer| peer != local_id);
        let peer = peer.unwrap_or_else(|| self.allocate_temporary_id());

        // When two nodes dial each other at once, the dial of the lower identifier wins. The other
        // node cancels its own dial before it confirms, so at most one connection is confirmed.
        let get_state = || self.find_link(peer).map_or(LinkState::Idle, |link| link.state.get());
        while local_id < peer && get_state() == LinkState::Dialing {
            sleep(DIAL_POLL_INTERVAL).await;
        }
        let must_confirm_first = get_state() == LinkState::Connected;
        if must_confirm_first {
            handshake::confirm(&mut stream, round_trip.extend_timeout(HANDSHAKE_TIMEOUT)).await?;
        }
        let link = self.insert_link(peer);
        link.round_trip.set(round_trip);
        if link.state.get() == LinkState::Connected {
            self.disconnect(peer, &link, &"the peer opened a new connection", false);
        }
        let task = spawn_local(self.adopt(peer, Rc::clone(&link), stream, must_confirm_first));
        link.replace_task(LinkState::Connected, Some(task.abort_handle()));
        Ok(())
    }

    async fn adopt(
        self: Rc<Self>,
        peer: NodeId,
        link: Rc<Link>,
        mut stream: Stream,
        is_confirmed: bool,
    ) {
        if !is_confirmed
            && let Err(error) = handshake::confirm(&mut stream, link.get_handshake_timeout()).await
        {
            return self.disconnect(peer, &link, &error, false);
        }
        self.serve(peer, &link, stream).await;
    }

    async fn serve(&self, peer: NodeId, link: &Link, stream: Stream) {
        link.state.set(LinkState::Connected);
        link.last_error.take();
        link.misconfigured_at.take();
        let queues = LocalQueues { peer, outbox: &link.outbox, inbox: &self.inbox };
        let Err(error) = serve_connection(stream, self.channel, &queues).await;
        self.disconnect(peer, link, &error, error.kind() == io::ErrorKind::InvalidData);
    }

    fn allocate_temporary_id(&self) -> NodeId {
        loop {
            self.temporary_id_count.update(|count| count.wrapping_add(1));
            let id = NodeId(FIRST_TEMPORARY_NODE_ID.0 | self.temporary_id_count.get());
            if self.find_link(id).is_none() {
                return id;
            }
        }
    }
}
