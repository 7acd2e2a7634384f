//! One epoch of one group, as the engine sees it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use async_trait::async_trait;
use bytes::Bytes;
use celldb_engine::{DatabaseLog, LogError};
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{DatabaseId, Epoch, GroupId, Lsn, PageNumber, Round};
use celldb_replication::{Capacity, TICK_INTERVAL, Writer};
use tokio::sync::oneshot;

use crate::clocks::read_lease_clock;
use crate::log_client::LogClient;
use crate::log_quota::LogQuota;
use crate::moves::ChangeTracker;

/// A payment is about 2 KB.
const MIN_BULK_COMMIT_BYTES: usize = 32 << 10;
/// Per commit, so that a load continues while two replicas copy their pages.
const MAX_PAGE_WAIT_TICKS: usize = 50;

/// A task at the output gate. Dropping `sender` tells it that the epoch has ended.
struct Waiter {
    lsn: Lsn,
    round: Round,
    sender: oneshot::Sender<()>,
}

pub(crate) struct GroupLog {
    client: Rc<LogClient>,
    group: GroupId,
    epoch: Epoch,
    /// The last known commit LSN, which stays valid after the epoch has ended.
    committed_lsn: Cell<Lsn>,
    /// Covers the records of imports and of closed handles, of which an open database knows nothing.
    min_fetch_lsn: Cell<Lsn>,
    /// The databases that are being copied to another cell.
    trackers: RefCell<Vec<(DatabaseId, Rc<ChangeTracker>)>>,
    waiters: RefCell<Vec<Waiter>>,
}

impl GroupLog {
    pub fn new(client: Rc<LogClient>, group: GroupId, epoch: Epoch) -> Self {
        Self {
            client,
            group,
            epoch,
            committed_lsn: Cell::default(),
            min_fetch_lsn: Cell::default(),
            trackers: RefCell::default(),
            waiters: RefCell::default(),
        }
    }

    pub fn get_group(&self) -> GroupId {
        self.group
    }

    pub fn raise_min_fetch_lsn(&self, lsn: Lsn) {
        self.min_fetch_lsn.update(|current| current.max(lsn));
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn get_committed_lsn(&self) -> Lsn {
        self.committed_lsn.get()
    }

    /// Wakes the tasks whose conditions `writer` now meets.
    pub fn release_waiters(&self, writer: &Writer) {
        self.committed_lsn.set(writer.get_commit_lsn());
        for waiter in self
            .waiters
            .borrow_mut()
            .extract_if(.., |waiter| writer.has_confirmed(waiter.lsn, waiter.round))
        {
            waiter.sender.send(()).ok();
        }
    }

    pub fn fail_waiters(&self) {
        self.waiters.take();
    }

    pub fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.client.request_round();
        self.use_writer(|writer| writer.append(payload))
    }

    pub async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        let (is_confirmed, needs_flush) = self.use_writer(|writer| {
            writer.request_round(round);
            (writer.has_confirmed(lsn, round), writer.needs_flush())
        })?;
        if is_confirmed {
            return Ok(());
        }
        if needs_flush {
            self.client.request_round();
        }
        let (sender, receiver) = oneshot::channel();
        self.waiters.borrow_mut().push(Waiter { lsn, round, sender });
        receiver.await.map_err(|_| LogError::Fenced)
    }

    /// Runs `action` on the writer of this epoch, never on a later one of the same group.
    fn use_writer<T>(&self, action: impl FnOnce(&mut Writer) -> T) -> Result<T, LogError> {
        let mut owner = self.client.borrow_owner();
        owner
            .get_writer(self.group)
            .filter(|writer| writer.get_epoch() == self.epoch)
            .map(action)
            .ok_or(LogError::Fenced)
    }
}

/// One database's share of a [`GroupLog`].
#[derive(Clone)]
pub(crate) struct DatabaseLogHandle {
    pub group_log: Rc<GroupLog>,
    pub database: DatabaseId,
    /// Applies to the commits of clients, not to restores and moves.
    pub quota: Option<Rc<LogQuota>>,
    /// Whether the last commit had at least [`MIN_BULK_COMMIT_BYTES`].
    pub is_loading: Cell<bool>,
}

impl DatabaseLogHandle {
    pub fn new(group_log: Rc<GroupLog>, database: DatabaseId) -> Self {
        Self { group_log, database, quota: None, is_loading: Cell::new(false) }
    }

    /// Slows a bulk load to the rate at which the replicas apply it to their pages. A takeover waits
    /// for those pages, and must not take longer the more has been loaded.
    async fn wait_for_replica_pages(&self) -> Result<(), LogError> {
        for _ in 0..MAX_PAGE_WAIT_TICKS {
            if !self.group_log.use_writer(|writer| writer.has_lagging_pages())? {
                break;
            }
            tokio::time::sleep(TICK_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns whether the epoch lasts.
    pub fn is_owned(&self) -> bool {
        self.group_log.use_writer(|_| ()).is_ok()
    }

    /// Returns the last appended record of the group.
    pub fn get_last_lsn(&self) -> Lsn {
        self.get_next_lsn().previous()
    }

    /// Returns a tracker that receives every later commit of the database.
    pub fn start_tracking(&self) -> Rc<ChangeTracker> {
        let tracker = Rc::<ChangeTracker>::default();
        self.group_log.trackers.borrow_mut().push((self.database, Rc::clone(&tracker)));
        tracker
    }

    pub fn stop_tracking(&self) {
        self.group_log.trackers.borrow_mut().retain(|(database, _)| *database != self.database);
    }

    fn find_tracker(&self) -> Option<Rc<ChangeTracker>> {
        let trackers = self.group_log.trackers.borrow();
        trackers
            .iter()
            .find(|(database, _)| *database == self.database)
            .map(|(_, tracker)| Rc::clone(tracker))
    }
}

#[async_trait(?Send)]
impl DatabaseLog for DatabaseLogHandle {
    /// After the epoch has ended the value does not matter, because no append succeeds.
    fn get_next_lsn(&self) -> Lsn {
        self.group_log.use_writer(|writer| writer.get_next_lsn()).unwrap_or_default()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        if let Some(tracker) = self.find_tracker() {
            tracker.record_commit(&payload);
        }
        if let Some(quota) = &self.quota {
            quota.record_append(payload.len());
        }
        self.is_loading.set(payload.len() >= MIN_BULK_COMMIT_BYTES);
        self.group_log.append(payload)
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.group_log.get_committed_lsn()
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        if let Some(quota) = &self.quota {
            quota.wait_for_tokens().await;
        }
        if let Some(tracker) = self.find_tracker() {
            Box::pin(tracker.wait_for_tokens()).await;
        }
        if self.is_loading.get() {
            self.wait_for_replica_pages().await?;
        }
        loop {
            let (capacity, commit_lsn) = self
                .group_log
                .use_writer(|writer| (writer.get_capacity(), writer.get_commit_lsn()))?;
            match capacity {
                Capacity::Available => return Ok(()),
                Capacity::DiskFull => return Err(LogError::DiskFull),
                Capacity::Exhausted => {
                    self.group_log.wait_for_quorum(commit_lsn.next(), Round(0)).await?
                }
            }
        }
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        let GroupLog { client, group, .. } = &*self.group_log;
        let min_lsn = min_lsn.max(self.group_log.min_fetch_lsn.get());
        self.group_log.wait_for_quorum(min_lsn, Round(0)).await?;
        self.group_log.use_writer(|_| ())?;
        client.fetch_pages(*group, self.database, pages, min_lsn).await
    }

    /// After the epoch has ended the value does not matter, because no wait succeeds.
    fn get_round(&self) -> Round {
        self.group_log.client.pacer.record_request(self.database);
        let get_round = |writer: &mut Writer| match self.group_log.client.uses_leases {
            true => writer.get_leased_round(read_lease_clock()),
            false => writer.get_next_round(),
        };
        self.group_log.use_writer(get_round).unwrap_or_default()
    }

    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        self.group_log.wait_for_quorum(lsn, round).await
    }
}
