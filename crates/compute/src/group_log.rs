//! One epoch of one group, and the tasks that wait for its quorum.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use celldb_engine::LogError;
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::{DatabaseId, Epoch, GroupId, Lsn, Round};
use celldb_replication::{TICK_INTERVAL, Writer};
use tokio::sync::oneshot;

use crate::append_rights::{AppendRight, AppendRights};
use crate::log_client::LogClient;
use crate::moves::ChangeTracker;
use crate::write_admission::ReserveBudget;

/// A task at the output gate. Dropping `sender` tells it that the epoch has ended.
struct Waiter {
    lsn: Lsn,
    round: Round,
    sender: oneshot::Sender<()>,
}

pub(crate) struct GroupLog {
    pub client: Rc<LogClient>,
    group: GroupId,
    epoch: Epoch,
    pub start_time: Instant,
    /// The last known commit LSN, which stays valid after the epoch has ended.
    committed_lsn: Cell<Lsn>,
    /// Covers the records of imports and of closed handles, of which an open database knows nothing.
    min_fetch_lsns: RefCell<BTreeMap<DatabaseId, Lsn>>,
    /// The databases that are being copied to another cell.
    pub trackers: RefCell<BTreeMap<DatabaseId, Rc<ChangeTracker>>>,
    pub reserve_budget: ReserveBudget,
    pub append_rights: AppendRights,
    waiters: RefCell<Vec<Waiter>>,
}

impl GroupLog {
    pub fn new(client: Rc<LogClient>, group: GroupId, epoch: Epoch) -> Self {
        Self {
            client,
            group,
            epoch,
            start_time: Instant::now(),
            committed_lsn: Cell::default(),
            min_fetch_lsns: RefCell::default(),
            trackers: RefCell::default(),
            reserve_budget: ReserveBudget::default(),
            append_rights: AppendRights::default(),
            waiters: RefCell::default(),
        }
    }

    pub fn get_group(&self) -> GroupId {
        self.group
    }

    pub fn get_min_fetch_lsn(&self, database: DatabaseId) -> Lsn {
        self.min_fetch_lsns.borrow().get(&database).copied().unwrap_or_default()
    }

    pub fn set_min_fetch_lsn(&self, database: DatabaseId, lsn: Lsn) {
        self.min_fetch_lsns.borrow_mut().insert(database, lsn);
    }

    pub fn find_tracker(&self, database: DatabaseId) -> Option<Rc<ChangeTracker>> {
        self.trackers.borrow().get(&database).cloned()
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

    /// Appends `payload` if `right` is valid and `admit` succeeds.
    pub fn append_commit(
        &self,
        right: AppendRight,
        payload: Bytes,
        admit: impl FnOnce(&[u8]) -> Result<(), LogError>,
    ) -> Result<Lsn, LogError> {
        self.append_rights.check_right(right)?;
        admit(&payload)?;
        self.append_payload(payload)
    }

    /// Appends the record that removes all pages of `database`. Only another deletion can follow it.
    pub fn append_deletion(&self, database: DatabaseId) -> Result<Lsn, LogError> {
        self.append_rights.seal_database(database);
        self.append_payload(CommitEncoder::new(database, 0).finish())
    }

    fn append_payload(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.client.request_round();
        self.use_writer(|writer| self.client.record_clock.append_commit(writer, payload))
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

    /// Waits until the node's map has every change from before `time`. With `start_time`, those are all
    /// that an earlier owner of the group can have seen.
    pub async fn wait_for_map(&self, time: Instant) -> Result<(), LogError> {
        while !self.client.map_reads.is_map_current(time) {
            self.use_writer(|_| ())?;
            self.client.map_reads.wait_for_read().await;
        }
        Ok(())
    }

    /// Slows a bulk load to the rate at which the replicas apply it to their pages. A takeover waits
    /// for those pages, and must not take longer the more has been loaded.
    pub async fn wait_for_replica_pages(&self) -> Result<(), LogError> {
        while self.use_writer(|writer| writer.has_lagging_pages())? {
            tokio::time::sleep(TICK_INTERVAL).await;
        }
        Ok(())
    }

    /// Runs `action` on the writer of this epoch, never on a later one of the same group.
    pub fn use_writer<T>(&self, action: impl FnOnce(&mut Writer) -> T) -> Result<T, LogError> {
        let mut owner = self.client.borrow_owner();
        owner
            .get_writer(self.group)
            .filter(|writer| writer.get_epoch() == self.epoch)
            .map(action)
            .ok_or(LogError::Fenced)
    }
}
