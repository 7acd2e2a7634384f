//! One database's share of a group's log, as the engine sees it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use celldb_engine::{CommitKind, DatabaseLog, LogError, LogTraffic};
use celldb_event_loop::read_uptime;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::{DatabaseId, Lsn, PageNumber, Round};
use celldb_replication::Writer;

use crate::append_rights::AppendRight;
use crate::fetch_backlog::FetchBacklog;
use crate::group_log::GroupLog;
use crate::moves::ChangeTracker;
use crate::write_admission::{LogQuota, WriteAdmission};

pub(crate) struct DatabaseLogHandle {
    pub group_log: Rc<GroupLog>,
    pub database: DatabaseId,
    /// Without one, the handle only reads.
    append_right: Cell<Option<AppendRight>>,
    admission: WriteAdmission,
    fetch_backlog: FetchBacklog,
    traffic: Cell<LogTraffic>,
    /// The round that the newest request will wait for at the output gate.
    arrival_round: Cell<Round>,
}

impl DatabaseLogHandle {
    pub fn new(group_log: Rc<GroupLog>, database: DatabaseId) -> Self {
        let admission = WriteAdmission::new(database, None);
        Self {
            group_log,
            database,
            append_right: Cell::new(None),
            admission,
            fetch_backlog: FetchBacklog::default(),
            traffic: Cell::default(),
            arrival_round: Cell::default(),
        }
    }

    pub fn with_quota(self, quota: LogQuota) -> Self {
        Self { admission: WriteAdmission::new(self.database, Some(quota)), ..self }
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
        self.group_log.trackers.borrow_mut().insert(self.database, Rc::clone(&tracker));
        tracker
    }

    /// Makes this the only handle that can append for the database, unless that has moved or is deleted.
    pub fn acquire_append_right(&self) {
        self.append_right.set(Some(self.group_log.append_rights.grant_right(self.database)));
    }

    /// Appends the encoded `MovedTo`, after which no handle can append for the database.
    pub fn append_moved_to(&self, payload: Bytes) -> Result<Lsn, LogError> {
        let lsn = self.append(payload)?;
        self.group_log.append_rights.seal_database(self.database);
        Ok(lsn)
    }

    fn append_admitted(
        &self,
        payload: Bytes,
        admit: fn(&WriteAdmission, &GroupLog, &[u8]) -> Result<(), LogError>,
    ) -> Result<Lsn, LogError> {
        let right = self.append_right.get().ok_or(LogError::Fenced)?;
        let appended_bytes = self.traffic.get().appended_bytes + payload.len() as u64;
        let admit = |payload: &[u8]| admit(&self.admission, &self.group_log, payload);
        let lsn = self.group_log.append_commit(right, payload, admit)?;
        self.traffic.update(|traffic| LogTraffic { appended_bytes, ..traffic });
        Ok(lsn)
    }

    pub fn stop_tracking(&self) {
        self.group_log.trackers.borrow_mut().remove(&self.database);
    }
}

#[async_trait(?Send)]
impl DatabaseLog for DatabaseLogHandle {
    /// After the epoch has ended the value does not matter, because no append succeeds.
    fn get_next_lsn(&self) -> Lsn {
        self.group_log.use_writer(|writer| writer.get_next_lsn()).unwrap_or_default()
    }

    fn append(&self, payload: Bytes) -> Result<Lsn, LogError> {
        self.append_admitted(payload, WriteAdmission::admit_commit)
    }

    fn append_with_kind(&self, payload: Bytes, kind: CommitKind) -> Result<Lsn, LogError> {
        let admit = match kind {
            CommitKind::Ordinary => WriteAdmission::admit_commit,
            CommitKind::Freeing => WriteAdmission::admit_freeing_commit,
            CommitKind::Cleanup => WriteAdmission::admit_cleanup_commit,
            CommitKind::MigrationMarker => WriteAdmission::admit_migration_marker,
            CommitKind::MarkerRemoval => WriteAdmission::admit_marker_removal,
        };
        self.append_admitted(payload, admit)
    }

    fn get_committed_lsn(&self) -> Lsn {
        self.group_log.get_committed_lsn()
    }

    async fn wait_for_capacity(&self) -> Result<(), LogError> {
        self.admission.wait_for_capacity(&self.group_log).await
    }

    async fn wait_for_page_replicas(&self) {
        self.admission.wait_for_page_replicas(&self.group_log).await
    }

    async fn fetch_pages(
        &self,
        pages: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        let (client, group) = (&self.group_log.client, self.group_log.get_group());
        let min_lsn = min_lsn.max(self.group_log.get_min_fetch_lsn(self.database));
        self.group_log.wait_for_quorum(min_lsn, Round(0)).await?;
        // The request's read barrier overlaps with the fetch, unless it shares a round with others.
        let round = if client.pacer.is_batching() { Round(0) } else { self.arrival_round.get() };
        self.group_log.use_writer(|writer| writer.request_round(round))?;
        let _running_fetch = self.fetch_backlog.start_fetch(&client.fetch_window);
        let fetched_page_count = self.traffic.get().fetched_page_count + pages.len() as u64;
        self.traffic.update(|traffic| LogTraffic { fetched_page_count, ..traffic });
        let fetched_pages = client.fetch_pages(group, self.database, pages, min_lsn).await?;
        // An earlier owner may have removed the pages, and only the map tells that from a new database.
        if fetched_pages.page_count == 0 {
            self.group_log.wait_for_map(self.group_log.start_time).await?;
            if client.get_map().is_removed(self.database) {
                return Err(LogError::Fenced);
            }
        }
        Ok(fetched_pages)
    }

    fn get_traffic(&self) -> LogTraffic {
        self.traffic.get()
    }

    fn get_epoch_age(&self) -> Duration {
        self.group_log.start_time.elapsed()
    }

    fn has_fetch_backlog(&self) -> bool {
        self.fetch_backlog.is_long(&self.group_log.client.fetch_window, || self.get_epoch_age())
    }

    /// After the epoch has ended the value does not matter, because no wait succeeds.
    fn get_round(&self) -> Round {
        let get_round = |writer: &mut Writer| match self.group_log.client.uses_leases {
            true => writer.get_leased_round(read_uptime()),
            false => writer.get_next_round(),
        };
        self.arrival_round.set(self.group_log.use_writer(get_round).unwrap_or_default());
        self.arrival_round.get()
    }

    fn expedite_round(&self) {
        self.group_log.client.pacer.expedite_round();
        self.group_log.client.wake_driver();
    }

    async fn wait_for_quorum(&self, lsn: Lsn, round: Round) -> Result<(), LogError> {
        self.group_log.wait_for_quorum(lsn, round).await
    }
}
