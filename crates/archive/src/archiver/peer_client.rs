//! Asks the archivers of the cell map's members for what no single node is trusted with.

use std::collections::BTreeSet;
use std::time::Duration;

use celldb_protocol::archive::{ArchiveMessage, ArchiverStatus};
use celldb_protocol::{CellMap, GroupId, NodeId};
use celldb_transport::{Channel, Event, Network, Receiver, Sender};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct PeerClient {
    channel: Mutex<(Sender<ArchiveMessage>, Receiver<ArchiveMessage>)>,
}

pub(super) struct PeerReply {
    pub status: ArchiverStatus,
    /// The node has read `status` between these two instants.
    pub send_time: Instant,
    pub receive_time: Instant,
}

/// Returns the log nodes that count toward a majority. No zone has a majority of them, whereas one
/// zone of a large cell has more log nodes than that.
pub(super) fn list_voters(map: &CellMap) -> BTreeSet<NodeId> {
    map.groups[&GroupId::MAP].members.iter().map(|member| member.node).collect()
}

pub(super) fn compute_majority(map: &CellMap) -> usize {
    list_voters(map).len() / 2 + 1
}

impl PeerClient {
    pub fn new(network: &Network) -> Self {
        Self { channel: network.open_client_channel(Channel::Control).into() }
    }

    /// Returns the replies as soon as they satisfy `is_sufficient`, or `None` if they never do.
    pub async fn collect_replies(
        &self,
        map: &CellMap,
        is_sufficient: impl Fn(&[PeerReply]) -> bool,
    ) -> Option<Vec<PeerReply>> {
        let (sender, receiver) = &mut *self.channel.lock().await;
        while receiver.try_recv().is_some() {}
        let mut nodes = list_voters(map);
        let (request_id, send_time, mut replies) = (rand::random(), Instant::now(), Vec::new());
        nodes.iter().for_each(|&node| sender.send(node, &ArchiveMessage::GetStatus(request_id)));
        while !is_sufficient(&replies) {
            if nodes.is_empty() {
                return None;
            }
            match timeout_at(send_time + REPLY_TIMEOUT, receiver.recv()).await.ok()? {
                Event::Message(node, ArchiveMessage::Status(id, status))
                    if id == request_id && nodes.remove(&node) =>
                {
                    replies.push(PeerReply { status, send_time, receive_time: Instant::now() });
                }
                Event::Message(..) => {}
                Event::Disconnected(node) => drop(nodes.remove(&node)),
            }
        }
        Some(replies)
    }
}
