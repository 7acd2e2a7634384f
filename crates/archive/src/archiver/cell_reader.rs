//! Requests to a cell's log nodes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use celldb_protocol::history::EpochHistory;
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map_service::{MapChange, MapMessage, ReplicaStatus};
use celldb_protocol::page::{FetchedPages, verify_page};
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{
    BootId, CellMap, DatabaseId, Epoch, GroupId, Lsn, NodeId, PageNumber, Record,
};
use celldb_transport::{Channel, Event, MapClient, MapSubscription, Network, Receiver, Sender};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::cell_view::{MIN_REPLICA_COUNT, Replicas};
use crate::HistoryId;

/// A round waits this long for a replica that has just gone dark. If the next one is slow too, the
/// cause is load, which a short timeout would only add to.
const FIRST_RECORD_TIMEOUT: Duration = Duration::from_secs(2);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after a failed request a node is asked only if the other replicas fail.
const AVOIDANCE_PERIOD: Duration = Duration::from_mins(1);
const MAP_TIMEOUT: Duration = Duration::from_secs(15);

type Connections = (Sender<TransferMessage>, Receiver<TransferMessage>);

pub(crate) struct CellReader {
    network: Network,
    map_client: Mutex<MapClient>,
    /// Channels without a request in flight, so that any message on one answers its next request.
    /// Each has one peer, so that the failure of one node closes no connection to another.
    idle_channels: RefCell<BTreeMap<NodeId, Vec<Connections>>>,
    /// Channels whose request has timed out. They become idle with its reply, because under load a
    /// new handshake would take as long.
    late_channels: RefCell<Vec<(NodeId, Connections)>>,
    /// When the last request to each node timed out or lost its connection, unless one has succeeded since.
    timeout_times: RefCell<BTreeMap<NodeId, Instant>>,
    confirmation_channel: RefCell<(Sender<MapMessage>, Receiver<MapMessage>)>,
}

impl CellReader {
    pub fn new(network: Network) -> Self {
        Self {
            map_client: MapClient::new(&network).into(),
            idle_channels: RefCell::default(),
            late_channels: RefCell::default(),
            timeout_times: RefCell::default(),
            confirmation_channel: network.open_client_channel(Channel::Map).into(),
            network,
        }
    }

    /// Returns the name of the cell's history, and chooses one if the cell has none yet.
    pub async fn read_history_id(&self) -> anyhow::Result<HistoryId> {
        let version = self.change_map(MapChange::NameHistory(rand::random())).await?;
        let history_id = self.fetch_map(version).await?.history_id;
        history_id.map(HistoryId).context("the cell map names no history")
    }

    /// Returns an LSN that no commit of `group` exceeds if it was acknowledged before the call. Every
    /// read quorum of the current members has each of those, if only in a tail.
    pub async fn read_log_end(&self, history_id: HistoryId, group: GroupId) -> anyhow::Result<Lsn> {
        let map = self.fetch_map(self.read_map_version().await?).await?;
        ensure!(map.history_id == Some(history_id.0), "the cell has left history {history_id}");
        let placement =
            map.groups.get(&group).with_context(|| format!("group {group} is unknown"))?;
        let mut replies = FuturesUnordered::from_iter(placement.members.iter().map(|member| {
            let request = &MapMessage::GetStatus;
            self.network.send_request(member.node, Channel::Map, request, TRANSFER_TIMEOUT)
        }));
        let mut last_lsns = Vec::new();
        while last_lsns.len() < MIN_REPLICA_COUNT {
            let reply = replies.next().await;
            let reply =
                reply.with_context(|| format!("too few replicas of group {group} answer"))?;
            let Ok(MapMessage::Status(status)) = reply else { continue };
            let replica = (status.replicas.iter())
                .find(|replica| replica.group == group && replica.state == ReplicaState::Voting);
            last_lsns.extend(replica.map(|replica| replica.last_lsn));
        }
        Ok(last_lsns.into_iter().fold(Lsn::ZERO, Lsn::max))
    }

    async fn fetch_map(&self, min_version: u64) -> anyhow::Result<Arc<CellMap>> {
        let maps = MapSubscription::start(&self.network)?;
        let result = timeout(MAP_TIMEOUT, maps.wait_for_version(min_version)).await;
        result.ok().and(maps.get_map()).context("cannot read the cell map")
    }

    /// Returns a version of the map that contains every earlier change.
    pub(super) async fn read_map_version(&self) -> anyhow::Result<u64> {
        self.change_map(MapChange::ReadVersion).await
    }

    pub(super) async fn change_map(&self, change: MapChange) -> anyhow::Result<u64> {
        Ok(self.map_client.lock().await.change_map(change, MAP_TIMEOUT).await?)
    }

    /// Lets `nodes` remove the group's records up to `lsn`. A node that misses the message gets the
    /// next one.
    pub(super) fn confirm_archived(
        &self,
        group: GroupId,
        nodes: impl Iterator<Item = NodeId>,
        lsn: Lsn,
    ) {
        let (sender, receiver) = &mut *self.confirmation_channel.borrow_mut();
        while receiver.try_recv().is_some() {}
        let message = MapMessage::Archived(vec![(group, lsn)]);
        nodes.for_each(|node| sender.send(node, &message));
    }

    /// Returns verified records from `first_lsn` on. The result is empty only if every one of
    /// `replicas` has answered that it lacks that record, and the log has been truncated past it.
    pub(super) async fn read_records(
        &self,
        group: GroupId,
        replicas: &Replicas,
        first_lsn: Lsn,
        last_lsn: Lsn,
    ) -> anyhow::Result<Vec<Record>> {
        // With an empty history, a replica returns only records that it knows to be committed.
        let history = EpochHistory::default();
        let request = TransferMessage::ReadRecords { group, first_lsn, last_lsn, history };
        let is_valid =
            |(record, lsn): (&Record, u64)| record.lsn.0 == lsn && record.has_valid_checksum(group);
        let mut failed_node = None;
        for node in self.order_nodes(replicas.iter()) {
            let time_limit = failed_node.map_or(FIRST_RECORD_TIMEOUT, |_| TRANSFER_TIMEOUT);
            match self.send_request(node, &request, time_limit).await {
                Some(TransferMessage::Records { records, .. }) if records.is_empty() => {}
                Some(TransferMessage::Records { records, .. })
                    if records.iter().zip(first_lsn.0..).all(is_valid) =>
                {
                    return Ok(records);
                }
                _ => failed_node = Some(node),
            }
        }
        if let Some(node) = failed_node {
            bail!("node {node} does not return the records of group {group}");
        }
        ensure!(replicas.len() >= MIN_REPLICA_COUNT, "too few replicas of group {group} answer");
        let is_truncated = replicas.iter().any(|(_, replica)| replica.truncate_lsn >= first_lsn);
        ensure!(is_truncated, "no replica of group {group} returns record {first_lsn}");
        Ok(Vec::new())
    }

    /// Returns verified pages that are at least as new as `min_lsn`.
    pub(super) async fn fetch_pages(
        &self,
        group: GroupId,
        replicas: &Replicas,
        database: DatabaseId,
        range: Range<PageNumber>,
        min_lsn: Lsn,
    ) -> anyhow::Result<FetchedPages> {
        let request = TransferMessage::Fetch(Fetch {
            id: FetchId { boot: BootId(rand::random()), sequence: 0 },
            group,
            // Fencing protects owners from newer pages. A backup takes any committed version.
            epoch: Epoch::from_generation(u32::MAX),
            database,
            page_numbers: range.clone().collect(),
            min_lsn,
        });
        let page_replicas = replicas.iter().filter(|(_, replica)| replica.applied_lsn.is_some());
        for node in self.order_nodes(page_replicas) {
            if let Some(TransferMessage::FetchReply { pages: Some(reply), .. }) =
                self.send_request(node, &request, TRANSFER_TIMEOUT).await
                && reply.pages.len() == range.len()
                && reply.pages.iter().zip(range.clone()).all(|(page, number)| {
                    page.as_ref().map_or(number >= reply.page_count, |page| {
                        verify_page(page, database, number)
                    })
                })
            {
                return Ok(reply);
            }
        }
        bail!("no replica of group {group} returns the pages of database {database}")
    }

    /// Keeps the order of `replicas`, except that nodes that have just failed come last.
    fn order_nodes<'a>(
        &self,
        replicas: impl Iterator<Item = &'a (NodeId, ReplicaStatus)>,
    ) -> Vec<NodeId> {
        let (mut nodes, times) =
            (Vec::from_iter(replicas.map(|&(node, _)| node)), self.timeout_times.borrow());
        nodes.sort_by_key(|node| {
            times.get(node).is_some_and(|time| time.elapsed() < AVOIDANCE_PERIOD)
        });
        nodes
    }

    async fn send_request(
        &self,
        node: NodeId,
        request: &TransferMessage,
        time_limit: Duration,
    ) -> Option<TransferMessage> {
        self.collect_late_replies();
        let idle_channel = self.idle_channels.borrow_mut().get_mut(&node).and_then(Vec::pop);
        let (sender, mut receiver) =
            idle_channel.unwrap_or_else(|| self.network.open_client_channel(Channel::Pages));
        while receiver.try_recv().is_some() {}
        sender.send(node, request);
        let reply = loop {
            let Ok(event) = timeout(time_limit, receiver.recv()).await else {
                self.timeout_times.borrow_mut().insert(node, Instant::now());
                self.late_channels.borrow_mut().push((node, (sender, receiver)));
                return None;
            };
            match event {
                Event::Message(_, reply) => break reply,
                Event::Disconnected(peer) if peer == node => {
                    self.timeout_times.borrow_mut().insert(node, Instant::now());
                    return None;
                }
                Event::Disconnected(_) => {}
            }
        };
        self.timeout_times.borrow_mut().remove(&node);
        self.release_channel(node, (sender, receiver));
        Some(reply)
    }

    /// Discards the late replies, and the channels that have lost their connection instead.
    fn collect_late_replies(&self) {
        for (node, (sender, mut receiver)) in self.late_channels.take() {
            match receiver.try_recv() {
                Some(Event::Message(..)) => self.release_channel(node, (sender, receiver)),
                Some(Event::Disconnected(_)) => {}
                None => self.late_channels.borrow_mut().push((node, (sender, receiver))),
            }
        }
    }

    fn release_channel(&self, node: NodeId, channel: Connections) {
        self.idle_channels.borrow_mut().entry(node).or_default().push(channel);
    }
}
