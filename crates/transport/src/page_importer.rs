//! The client that loads pages into a database that no session has used, through its owner.

use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::import::{ImportMessage, ImportOutcome, ImportPages};
use celldb_protocol::map::Role;
use celldb_protocol::map_service::MapMessage;
use celldb_protocol::{DatabaseId, Epoch, GroupId, PageNumber};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{Channel, Event, Network, Receiver, Sender};

/// How long one commit may take, including a takeover.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const OWNER_POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error("the cell's log is full")]
    DiskFull,
    #[error("database {0} was used, moved or deleted while its pages were being loaded")]
    NotNew(DatabaseId),
    #[error("page {page_number} has {length} bytes")]
    InvalidPageSize { page_number: PageNumber, length: usize },
    #[error("group {0} has not committed the pages within {COMMIT_TIMEOUT:?}")]
    Timeout(GroupId),
}

pub struct PageImporter {
    network: Network,
    channel: (Sender<ImportMessage>, Receiver<ImportMessage>),
    group: GroupId,
    database: DatabaseId,
    source_epoch: Option<Epoch>,
    sequence: u64,
    /// The last known epoch of the group's owner.
    epoch: Epoch,
    page_count: u32,
}

impl PageImporter {
    /// 1 MiB per commit, which delays the other databases of the group only briefly.
    pub const PAGES_PER_COMMIT: usize = 256;

    pub fn new(network: Network, group: GroupId, database: DatabaseId) -> Self {
        Self {
            channel: network.open_client_channel(Channel::Control),
            network,
            group,
            database,
            source_epoch: None,
            sequence: 0,
            epoch: Epoch::default(),
            page_count: 0,
        }
    }

    /// Makes it the importer of a move by the owner of `source_epoch`, whose copy has `page_count` pages.
    pub fn with_source(self, source_epoch: Epoch, page_count: u32) -> Self {
        Self { source_epoch: Some(source_epoch), page_count, ..self }
    }

    /// Commits `pages`, which must leave no hole in the database. After an error or a cancellation
    /// they may still commit later, so the database must be discarded.
    pub async fn commit_pages(
        &mut self,
        pages: Vec<(PageNumber, Bytes)>,
    ) -> Result<(), ImportError> {
        self.page_count =
            pages.iter().map(|(number, _)| number + 1).fold(self.page_count, u32::max);
        self.sequence += 1;
        let Self { group, database, source_epoch, sequence, page_count, .. } = *self;
        let deadline = Instant::now() + COMMIT_TIMEOUT;
        while Instant::now() < deadline {
            let epoch = self.epoch;
            if epoch != Epoch::default() {
                let request = ImportPages {
                    group,
                    epoch,
                    database,
                    source_epoch,
                    sequence,
                    page_count,
                    pages: pages.clone(),
                };
                match timeout(REPLY_TIMEOUT, self.send_pages(request)).await {
                    Ok(ImportOutcome::Committed) => return Ok(()),
                    Ok(ImportOutcome::DiskFull) => return Err(ImportError::DiskFull),
                    Ok(ImportOutcome::NotNew) => return Err(ImportError::NotNew(database)),
                    Ok(ImportOutcome::InvalidPageSize { page_number, length }) => {
                        return Err(ImportError::InvalidPageSize { page_number, length });
                    }
                    Ok(ImportOutcome::Unavailable) | Err(_) => {}
                }
            }
            self.epoch = self.find_owner_epoch().await;
            if self.epoch == epoch {
                sleep(OWNER_POLL_INTERVAL).await;
            }
        }
        Err(ImportError::Timeout(group))
    }

    async fn send_pages(&mut self, request: ImportPages) -> ImportOutcome {
        let ((sender, receiver), owner) = (&mut self.channel, request.epoch.node);
        while receiver.try_recv().is_some() {}
        sender.send(owner, &ImportMessage::Write(request));
        loop {
            match receiver.recv().await {
                Event::Message(_, ImportMessage::Reply { epoch, sequence, outcome })
                    if (epoch, sequence) == (self.epoch, self.sequence) =>
                {
                    return outcome;
                }
                Event::Disconnected(peer) if peer == owner => return ImportOutcome::Unavailable,
                _ => {}
            }
        }
    }

    async fn find_owner_epoch(&self) -> Epoch {
        let requests = self.network.list_peers(Role::Log).into_iter().map(|node| {
            self.network.send_request(node, Channel::Map, &MapMessage::GetStatus, STATUS_TIMEOUT)
        });
        let replicas = join_all(requests).await.into_iter().flat_map(|reply| match reply {
            Ok(MapMessage::Status(status)) => status.replicas,
            _ => Vec::new(),
        });
        let owned = replicas.filter(|replica| replica.group == self.group && replica.is_owner_live);
        owned.map(|replica| replica.promised).fold(self.epoch, Epoch::max)
    }
}
