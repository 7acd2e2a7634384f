//! The node's [`Owner`], shared between the driver and the tasks that run SQL.

use std::cell::{Cell, RefCell, RefMut};
use std::sync::Arc;
use std::time::Instant;

use celldb_config::CellConfig;
use celldb_engine::LogError;
use celldb_protocol::page::FetchedPages;
use celldb_protocol::transfer::FetchId;
use celldb_protocol::{CellMap, DatabaseId, GroupId, Lsn, PageNumber};
use celldb_replication::{Outbox, Owner};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};

use crate::deletion::MapReads;
use crate::fetch_backlog::FetchWindow;
use crate::member_change::AnnouncedChanges;
use crate::pacing::RoundPacer;
use crate::record_clock::RecordClock;

pub(crate) struct LogClient {
    /// When a commit was last refused for lack of disk space.
    pub space_refusal_time: Cell<Option<Instant>>,
    pub announced_changes: AnnouncedChanges,
    pub pacer: RoundPacer,
    pub fetch_window: FetchWindow,
    pub record_clock: RecordClock,
    pub uses_leases: bool,
    /// The outage for which the logs are provisioned, and whose space heavy writers must leave.
    pub planned_outage_hours: f64,
    pub map_reads: MapReads,
    owner: RefCell<Owner>,
    outbox: RefCell<Outbox>,
    fetches: RefCell<FxHashMap<FetchId, (GroupId, oneshot::Sender<FetchedPages>)>>,
    /// Wakes the driver when a task has left it something to send.
    output_ready: Notify,
}

impl LogClient {
    pub fn new(owner: Owner, cell: &CellConfig) -> Self {
        let settings = &cell.settings;
        Self {
            record_clock: RecordClock::new(cell),
            uses_leases: settings.read_leases,
            planned_outage_hours: settings.planned_outage_hours,
            space_refusal_time: Cell::default(),
            announced_changes: AnnouncedChanges::default(),
            pacer: RoundPacer::default(),
            fetch_window: FetchWindow::new(),
            map_reads: MapReads::default(),
            owner: owner.into(),
            outbox: RefCell::default(),
            fetches: RefCell::default(),
            output_ready: Notify::new(),
        }
    }

    pub fn borrow_owner(&self) -> RefMut<'_, Owner> {
        self.owner.borrow_mut()
    }

    pub fn borrow_outbox(&self) -> RefMut<'_, Outbox> {
        self.outbox.borrow_mut()
    }

    pub fn get_map(&self) -> Arc<CellMap> {
        self.owner.borrow().get_map().clone()
    }

    pub fn request_round(&self) {
        if !self.pacer.is_round_deferred() {
            self.wake_driver();
        }
    }

    pub fn wake_driver(&self) {
        self.output_ready.notify_one();
    }

    pub async fn wait_for_output(&self) {
        self.output_ready.notified().await;
    }

    pub async fn fetch_pages(
        &self,
        group: GroupId,
        database: DatabaseId,
        page_numbers: Vec<PageNumber>,
        min_lsn: Lsn,
    ) -> Result<FetchedPages, LogError> {
        let id = self.borrow_owner().fetch_pages(
            group,
            database,
            page_numbers,
            min_lsn,
            &mut self.borrow_outbox(),
        );
        let fetch = FetchGuard { client: self, id: id.ok_or(LogError::Fenced)? };
        let (sender, receiver) = oneshot::channel();
        self.fetches.borrow_mut().insert(fetch.id, (group, sender));
        self.wake_driver();
        receiver.await.map_err(|_| LogError::Fenced)
    }

    pub fn complete_fetch(&self, id: FetchId, pages: FetchedPages) {
        if let Some((_, sender)) = self.fetches.borrow_mut().remove(&id) {
            sender.send(pages).ok();
        }
    }

    pub fn cancel_fetches(&self, group: GroupId) {
        self.fetches.borrow_mut().retain(|_, (fetch_group, _)| *fetch_group != group);
    }
}

/// Ends a fetch whose caller no longer waits for it.
struct FetchGuard<'a> {
    client: &'a LogClient,
    id: FetchId,
}

impl Drop for FetchGuard<'_> {
    fn drop(&mut self) {
        if self.client.fetches.borrow_mut().remove(&self.id).is_some() {
            self.client.borrow_owner().cancel_fetch(self.id);
        }
    }
}
