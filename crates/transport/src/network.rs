//! A process's handle on its realm, and the thread that serves its listening port.

use std::net::TcpListener;
use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};
use std::{array, io};

use celldb_config::{ConfigError, RegionConfig};
use celldb_event_loop::spawn_event_loop;
use celldb_protocol::map::Role;
use celldb_protocol::{FormatVersion, NodeId};
use futures_util::future::join_all;
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::spawn_local;
use tokio::time::timeout;
use tracing::debug;

use crate::admin::{self, MapVersions};
use crate::cell_digests::compute_cell_digests;
use crate::endpoint::{Endpoint, Realm};
use crate::handshake::{HANDSHAKE_TIMEOUT, HandshakeError, Preamble};
use crate::incarnation::request_restart_after_rebuild;
use crate::link::Links;
use crate::resolver::{HostCacheFile, resolve_address};
use crate::{ListenError, Message, Receiver, SOLE_NODE_ID, Sender, TlsError, monitoring, socket};

const CHANNEL_COUNT: usize = Channel::Load as usize + 1;
/// Bounds the connections that await their preamble, and those that await each channel's thread.
const MAX_PENDING_CONNECTIONS: usize = 1024;

/// A class of traffic with its own connections, so that it never queues behind another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    Log,
    Pages,
    Heartbeat,
    Session,
    Map,
    /// One stream per session that a gateway of another cell hands over.
    Forward,
    /// Questions to a compute node about the databases that it moves to other cells.
    Move,
    /// Served by the transport itself on every node.
    Admin,
    /// The API of the control process, and the routing tables that it pushes to routers.
    Control,
    /// Between compute nodes.
    Load,
}

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error("cannot start the listener thread: {0}")]
    Thread(#[from] io::Error),
}

type SocketReceiver = mpsc::Receiver<std::net::TcpStream>;
type SocketSenders = [mpsc::Sender<std::net::TcpStream>; CHANNEL_COUNT];

/// Opens channels to the nodes of one cell, or to control. The port closes with the last clone.
#[derive(Clone)]
pub struct Network {
    pub(crate) endpoint: Arc<Endpoint>,
    listener: Option<Arc<Listener>>,
    pub(crate) map_versions: Arc<MapVersions>,
}

struct Listener {
    local_id: NodeId,
    /// Per channel, the accepted sockets. `open_channel` takes the entry.
    sockets: Mutex<[Option<SocketReceiver>; CHANNEL_COUNT]>,
    /// Stops the listener thread when dropped.
    _stop_signal: oneshot::Sender<()>,
}

impl Network {
    /// Listens on the address of the process named `node_name`.
    pub fn bind(config: &RegionConfig, node_name: &str) -> Result<Self, NetworkError> {
        let process = config.get_process(node_name)?;
        let host_cache = HostCacheFile::new(config, &process);
        let (realm, local_id) = match config.get_node(node_name) {
            Ok((cell, node)) => (Realm::from_cell(cell), node.id),
            Err(_) => (Realm::from_process(config, &process), SOLE_NODE_ID),
        };
        let mut endpoint = Endpoint::load(config, realm, node_name)?;
        endpoint.realm.cell_digests = compute_cell_digests(config, process.role);
        let port = socket::bind_listener(&endpoint.realm.peers[&local_id].address)?;
        endpoint.source_ip = Some(port.local_addr()?.ip()).filter(|ip| !ip.is_unspecified());
        let mut network = Self::from_endpoint(endpoint);
        network.listener = Some(Arc::new(network.start_listener(port, local_id, host_cache)?));
        Ok(network)
    }

    /// Returns an administrator's network for the cell named `cell_name`. It has no port.
    pub fn connect(config: &RegionConfig, cell_name: &str) -> Result<Self, NetworkError> {
        Self::connect_as(config, cell_name, &config.control.name)
    }

    /// Like [`connect`](Self::connect), with the certificate of the process named `own_name`.
    pub fn connect_as(
        config: &RegionConfig,
        cell_name: &str,
        own_name: &str,
    ) -> Result<Self, NetworkError> {
        let realm = Realm::from_cell(config.get_cell(cell_name)?);
        Ok(Self::from_endpoint(Endpoint::load(config, realm, own_name)?))
    }

    /// Returns an administrator's network whose only peer, [`SOLE_NODE_ID`], is the router or the
    /// control process named `name`.
    pub fn connect_to_process(config: &RegionConfig, name: &str) -> Result<Self, NetworkError> {
        let realm = Realm::from_process(config, &config.get_process(name)?);
        Ok(Self::from_endpoint(Endpoint::load(config, realm, &config.control.name)?))
    }

    /// Opens `channel` on the current `LocalSet`, which then serves all its connections.
    ///
    /// # Panics
    /// Panics if the network has no port, or if `channel` was opened before.
    pub fn open_channel<M: Message>(&self, channel: Channel) -> (Sender<M>, Receiver<M>) {
        open_channel(&self.endpoint, channel, Some(self.take_sockets(channel)))
    }

    /// Returns the identifier of this node, and the queue of the sockets that arrive for `channel`.
    pub(crate) fn take_sockets(&self, channel: Channel) -> (NodeId, SocketReceiver) {
        let listener = self.listener.as_ref().expect("a channel needs Network::bind");
        let sockets = listener.sockets.lock().unwrap_or_else(PoisonError::into_inner)
            [channel as usize]
            .take()
            .unwrap_or_else(|| panic!("channel {channel:?} is already open"));
        (listener.local_id, sockets)
    }

    /// Opens `channel` as a client, with connections of its own. Peers see it under a temporary
    /// identifier, to which they can send for as long as the connection lasts.
    pub fn open_client_channel<M: Message>(&self, channel: Channel) -> (Sender<M>, Receiver<M>) {
        open_channel(&self.endpoint, channel, None)
    }

    /// Refuses the peers that lack `version` from now on, since they could not read what the cell stores.
    /// [`Channel::Forward`] is exempt.
    pub fn require_format_version(&self, version: FormatVersion) {
        self.endpoint.active_version.raise(version);
    }

    /// Returns the configured nodes that have `role`, in ascending order.
    pub fn list_peers(&self, role: Role) -> Vec<NodeId> {
        let peers = self.endpoint.realm.peers.iter();
        peers.filter(|(_, peer)| peer.role == role).map(|(&id, _)| id).collect()
    }

    /// Waits for the first lookup of each peer's host name, which short timeouts must not include.
    pub async fn resolve_peers(&self) {
        join_all(self.endpoint.realm.peers.values().map(|peer| resolve_address(&peer.address)))
            .await;
    }

    fn from_endpoint(endpoint: Endpoint) -> Self {
        Self { endpoint: Arc::new(endpoint), listener: None, map_versions: Arc::default() }
    }

    fn start_listener(
        &self,
        port: TcpListener,
        local_id: NodeId,
        host_cache: HostCacheFile,
    ) -> io::Result<Listener> {
        let mut receivers = array::from_fn(|_| None);
        let senders = array::from_fn(|index| {
            let (sender, receiver) = mpsc::channel(MAX_PENDING_CONNECTIONS);
            receivers[index] = Some(receiver);
            sender
        });
        let admin_sockets = receivers[Channel::Admin as usize].take();
        let (stop_signal, stopped) = oneshot::channel();
        let (endpoint, map_versions) = (Arc::clone(&self.endpoint), Arc::clone(&self.map_versions));
        spawn_event_loop("listener", async move || {
            let listener = admin_sockets.map(|sockets| (local_id, sockets));
            let admin_channel = open_channel(&endpoint, Channel::Admin, listener);
            let refresh_hosts = async {
                // A log node writes nothing to a directory that may not be its own.
                if endpoint.realm.peers[&local_id].role == Role::Log {
                    endpoint.incarnation.wait_for_incarnation().await;
                }
                host_cache.refresh_forever().await;
            };
            tokio::select! {
                () = refresh_hosts => {}
                () = accept_all(port, Arc::clone(&endpoint), senders) => {}
                () = admin::serve(admin_channel, &map_versions, &endpoint) => {}
                () = request_restart_after_rebuild(&endpoint) => {}
                _ = stopped => {}
            }
        })?;
        Ok(Listener { local_id, sockets: Mutex::new(receivers), _stop_signal: stop_signal })
    }
}

fn open_channel<M: Message>(
    endpoint: &Arc<Endpoint>,
    channel: Channel,
    listener: Option<(NodeId, SocketReceiver)>,
) -> (Sender<M>, Receiver<M>) {
    let (local_id, sockets) = listener.unzip();
    let links = Links::new(Arc::clone(endpoint), channel, local_id);
    let accept_task =
        sockets.map(|sockets| spawn_local(Rc::clone(&links).accept_all(sockets)).abort_handle());
    (Sender { links: Rc::clone(&links) }, Receiver { links, accept_task })
}

async fn accept_all(port: TcpListener, endpoint: Arc<Endpoint>, senders: SocketSenders) {
    let senders = Rc::new(senders);
    let permits = Arc::new(Semaphore::new(MAX_PENDING_CONNECTIONS));
    socket::serve_connections(port, permits, |socket| {
        let dispatch = dispatch(socket, Arc::clone(&endpoint), Rc::clone(&senders));
        async { dispatch.await.unwrap_or_else(|error| debug!("refused a connection: {error}")) }
    })
    .await;
}

/// Reads the preamble of `socket` and hands the socket to the thread of its channel. It
/// answers an HTTP request itself.
async fn dispatch(
    mut socket: TcpStream,
    endpoint: Arc<Endpoint>,
    senders: Rc<SocketSenders>,
) -> Result<(), HandshakeError> {
    if timeout(HANDSHAKE_TIMEOUT, monitoring::is_http_request(&socket)).await?? {
        return Ok(timeout(HANDSHAKE_TIMEOUT, monitoring::answer_request(socket)).await??);
    }
    socket::configure_stream(&socket)?;
    let channel_index =
        timeout(HANDSHAKE_TIMEOUT, Preamble::answer_dialer(&endpoint, &mut socket)).await??;
    if let Some(sender) = senders.get(usize::from(channel_index)) {
        // A full queue or a closed channel drops the socket, and the dialer retries.
        drop(sender.try_send(socket.into_std()?));
    }
    Ok(())
}
