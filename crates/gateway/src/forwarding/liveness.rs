//! Shows a gateway that those which forward sessions to it still run.
//!
//! The kernel of a frozen gateway keeps its streams open, and a stream carries only the client's
//! bytes. So each sender has one more stream per receiver, on which its event loop writes heartbeats.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use celldb_protocol::heartbeat::HEARTBEAT_INTERVAL;
use celldb_protocol::session::count_ticks;
use celldb_protocol::{FormatVersion, NodeId};
use celldb_transport::{Network, Stream, write_message};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::ForwardRequest;

/// The first version with [`ForwardRequest::Heartbeats`].
const HEARTBEAT_VERSION: FormatVersion = FormatVersion(8);
const SEND_INTERVAL: Duration = Duration::from_millis(250);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The first heartbeat needs a handshake, which competes with those of the sessions.
const FIRST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(10);

/// Identifies a gateway process that forwards sessions.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct SenderId(u64);

impl SenderId {
    pub fn generate_id() -> Self {
        Self(rand::random())
    }
}

/// The heartbeats to the gateways of one cell.
pub(super) struct HeartbeatSender {
    id: SenderId,
    tasks: RefCell<HashMap<NodeId, Weak<JoinSet<()>>>>,
}

impl HeartbeatSender {
    pub fn new(id: SenderId) -> Self {
        Self { id, tasks: RefCell::default() }
    }

    /// Sends heartbeats to `gateway`, which has accepted a session in `version`, for as long as the
    /// result of any call lives.
    pub fn start_heartbeats(
        &self,
        network: &Network,
        gateway: NodeId,
        version: FormatVersion,
    ) -> Option<Rc<JoinSet<()>>> {
        let mut tasks = self.tasks.borrow_mut();
        (version >= HEARTBEAT_VERSION).then(|| {
            tasks.get(&gateway).and_then(Weak::upgrade).unwrap_or_else(|| {
                let (network, id, mut task) = (network.clone(), self.id, JoinSet::new());
                task.spawn_local(async move {
                    loop {
                        let Err(error) = send_heartbeats(&network, gateway, id).await;
                        tracing::debug!(%gateway, "cannot send heartbeats: {error}");
                        sleep(SEND_INTERVAL).await;
                    }
                });
                let task = Rc::new(task);
                tasks.insert(gateway, Rc::downgrade(&task));
                task
            })
        })
    }
}

async fn send_heartbeats(
    network: &Network,
    gateway: NodeId,
    id: SenderId,
) -> io::Result<Infallible> {
    let mut stream = network.open_stream(gateway).await?;
    write_message(&mut stream, &ForwardRequest::Heartbeats(id)).await?;
    let (mut reader, mut writer) = tokio::io::split(stream);
    let write_heartbeats = async {
        loop {
            write_heartbeat(&mut writer).await?;
            sleep(SEND_INTERVAL).await;
        }
    };
    // After a partition, a new stream works long before the old one's next retransmission.
    let read_echoes = async {
        loop {
            timeout(SILENCE_TIMEOUT, reader.read_u8()).await??;
        }
    };
    tokio::select! {
        result = write_heartbeats => result,
        result = read_echoes => result,
    }
}

async fn write_heartbeat(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    stream.write_u8(0).await?;
    stream.flush().await
}

/// The gateways that forward sessions to this one.
#[derive(Default)]
pub struct SenderMonitor(RefCell<HashMap<SenderId, Weak<MonitoredSender>>>);

#[derive(Default)]
pub(super) struct MonitoredSender {
    /// Counts ticks, so that a pause of this process is not mistaken for the sender's silence.
    silent_tick_count: Cell<u32>,
    has_heartbeat: Cell<bool>,
    silence: Notify,
}

impl SenderMonitor {
    /// Monitors the sender `id` for as long as the result of any call lives.
    pub(super) fn watch_sender(&self, id: SenderId) -> Rc<MonitoredSender> {
        let mut senders = self.0.borrow_mut();
        senders.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let sender = Rc::new(MonitoredSender::default());
            senders.retain(|_, sender| sender.strong_count() > 0);
            senders.insert(id, Rc::downgrade(&sender));
            spawn_local(count_silent_ticks(Rc::downgrade(&sender)));
            sender
        })
    }
}

async fn count_silent_ticks(sender: Weak<MonitoredSender>) {
    loop {
        sleep(HEARTBEAT_INTERVAL).await;
        let Some(sender) = sender.upgrade() else { return };
        let time_limit =
            if sender.has_heartbeat.get() { SILENCE_TIMEOUT } else { FIRST_HEARTBEAT_TIMEOUT };
        sender.silent_tick_count.update(|count| count + 1);
        if sender.silent_tick_count.get() >= count_ticks(time_limit) {
            sender.silent_tick_count.set(0);
            sender.silence.notify_waiters();
        }
    }
}

impl MonitoredSender {
    pub async fn receive_heartbeats(&self, stream: &mut Stream) {
        while stream.read_u8().await.is_ok() && write_heartbeat(stream).await.is_ok() {
            self.silent_tick_count.set(0);
            self.has_heartbeat.set(true);
        }
    }

    /// Returns at the end of the next timeout without a heartbeat.
    pub async fn wait_for_silence(&self) {
        self.silence.notified().await;
    }
}
