//! Reads committed records and pages from a cell's log nodes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use celldb_config::RegionConfig;
use celldb_protocol::archive::{ArchiveMessage, CommitSample};
use celldb_protocol::history::EpochHistory;
use celldb_protocol::map::Role;
use celldb_protocol::map_service::{MapChange, MapMessage, ReplicaStatus};
use celldb_protocol::page::{FetchedPages, verify_page};
use celldb_protocol::transfer::{Fetch, FetchId, TransferMessage};
use celldb_protocol::{
    BootId, CellMap, DatabaseId, Epoch, GroupId, Lsn, NodeId, PageNumber, Record,
};
use celldb_transport::{Channel, Event, MapClient, MapSubscription, Network, Receiver, Sender};
use futures_util::future::join_all;
use jiff::Timestamp;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::state::get_current_time;
use crate::timeline::{Observation, SamplesByGroup};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(5);
const MAP_TIMEOUT: Duration = Duration::from_secs(15);

/// The replicas of one group that have answered.
pub(crate) type Replicas = Vec<(NodeId, ReplicaStatus)>;

type Connections = (Sender<TransferMessage>, Receiver<TransferMessage>);

pub(crate) struct CellReader {
    pub network: Network,
    maps: MapSubscription,
    map_client: Mutex<MapClient>,
    /// Channels without a request in flight, so that any message on one answers its next request.
    idle_channels: RefCell<Vec<Connections>>,
    confirmation_channel: RefCell<(Sender<MapMessage>, Receiver<MapMessage>)>,
}

impl CellReader {
    pub fn connect(config: &RegionConfig, cell_name: &str) -> anyhow::Result<Self> {
        let network = Network::connect(config, cell_name)?;
        Ok(Self {
            maps: MapSubscription::start(&network)?,
            map_client: MapClient::new(&network).into(),
            idle_channels: RefCell::default(),
            confirmation_channel: network.open_client_channel(Channel::Map).into(),
            network,
        })
    }

    /// Commits `change`, and returns a map that contains it and every earlier change.
    pub async fn change_map(&self, change: MapChange) -> anyhow::Result<Arc<CellMap>> {
        let version = self.map_client.lock().await.change_map(change, MAP_TIMEOUT).await?;
        let result = timeout(MAP_TIMEOUT, self.maps.wait_for_version(version)).await;
        result.ok().and(self.maps.get_map()).context("cannot read the cell map")
    }

    pub async fn list_replicas(&self) -> BTreeMap<GroupId, Replicas> {
        let requests = self.network.list_peers(Role::Log).into_iter().map(async |node| {
            (
                node,
                self.network
                    .send_request(node, Channel::Map, &MapMessage::GetStatus, STATUS_TIMEOUT)
                    .await,
            )
        });
        let mut groups = BTreeMap::<_, Replicas>::new();
        for (node, reply) in join_all(requests).await {
            let Ok(MapMessage::Status(status)) = reply else { continue };
            for replica in
                status.replicas.into_iter().filter(|replica| replica.group != GroupId::MAP)
            {
                groups.entry(replica.group).or_default().push((node, replica));
            }
        }
        groups
    }

    /// Returns the samples that the log nodes have taken since `start_time`. Each has a time that is
    /// no earlier than the true one.
    pub async fn collect_samples(&self, start_time: Timestamp) -> SamplesByGroup {
        let max_age = get_current_time().duration_since(start_time).try_into().unwrap_or_default();
        let request = ArchiveMessage::GetCommitSamples { max_age };
        let requests = self.network.list_peers(Role::Log).into_iter().map(async |node| {
            let reply = self.network.send_request(node, Channel::Control, &request, STATUS_TIMEOUT);
            (node, reply.await, get_current_time())
        });
        let mut groups = SamplesByGroup::new();
        for (node, reply, reply_time) in join_all(requests).await {
            let Ok(ArchiveMessage::CommitSamples(samples)) = reply else { continue };
            for CommitSample { age, commit_lsns } in samples {
                let age = Duration::from_millis(age.min(max_age).as_millis() as u64);
                for (group, commit_lsn) in commit_lsns {
                    let observation = Observation { time: reply_time - age, commit_lsn };
                    groups.entry(group).or_default().push((node, observation));
                }
            }
        }
        groups
    }

    /// Lets the log nodes remove each group's records up to its LSN. A node that misses the message
    /// gets the next one.
    pub fn confirm_archived(&self, positions: Vec<(GroupId, Lsn)>) {
        let (sender, receiver) = &mut *self.confirmation_channel.borrow_mut();
        while receiver.try_recv().is_some() {}
        let message = MapMessage::Archived(positions);
        self.network.list_peers(Role::Log).into_iter().for_each(|node| sender.send(node, &message));
    }

    /// Returns verified records from `first_lsn` on. The result is empty only if every one of
    /// `replicas` has answered that it lacks that record.
    pub async fn read_records(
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
        for &(node, _) in replicas {
            match self.send_request(node, &request).await {
                Some(TransferMessage::Records { records, .. }) if records.is_empty() => {}
                Some(TransferMessage::Records { records, .. })
                    if records.iter().zip(first_lsn.0..).all(is_valid) =>
                {
                    return Ok(records);
                }
                _ => failed_node = Some(node),
            }
        }
        failed_node.map_or(Ok(Vec::new()), |node| {
            bail!("node {node} does not return the records of group {group}")
        })
    }

    /// Returns verified pages that are at least as new as `min_lsn`.
    pub async fn fetch_pages(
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
        for &(node, _) in replicas.iter().filter(|(_, replica)| replica.applied_lsn.is_some()) {
            if let Some(TransferMessage::FetchReply { pages: Some(reply), .. }) =
                self.send_request(node, &request).await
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

    async fn send_request(
        &self,
        node: NodeId,
        request: &TransferMessage,
    ) -> Option<TransferMessage> {
        let idle_channel = self.idle_channels.borrow_mut().pop();
        let (sender, mut receiver) =
            idle_channel.unwrap_or_else(|| self.network.open_client_channel(Channel::Pages));
        while receiver.try_recv().is_some() {}
        sender.send(node, request);
        let reply = loop {
            match timeout(TRANSFER_TIMEOUT, receiver.recv()).await.ok()? {
                Event::Message(_, reply) => break reply,
                Event::Disconnected(peer) if peer == node => return None,
                Event::Disconnected(_) => {}
            }
        };
        self.idle_channels.borrow_mut().push((sender, receiver));
        Some(reply)
    }
}
