//! The writer of one group, from its election until it is fenced or fails.
//!
//! Its jobs run concurrently on one thread, so a slow one delays no other. Each changes `state` only
//! after it has stored the objects that the change refers to. The exception is the round, which is
//! also the only job that turns `state` into a head.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;

use anyhow::{Context, ensure};
use celldb_protocol::clock::MAX_CLOCK_ERROR;
use celldb_protocol::{DatabaseId, GroupId};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use jiff::Timestamp;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::cell_view::CellView;
use super::compaction::FailedSegments;
use super::{Archiver, base, get_time_tolerance, report_damage, upload};
use crate::format::History;
use crate::format::head::HeadError;
use crate::format::state::{DatabaseState, GroupState};
use crate::identity::count_superseded_removals;
use crate::store::{StoreError, StoreResult};

pub(super) struct GroupWriter {
    pub archiver: Rc<Archiver>,
    pub history: History,
    /// The store that the cell map named when the writer started.
    store_id: u64,
    pub group: GroupId,
    /// The content of the next head.
    pub state: RefCell<GroupState>,
    /// The last head that this writer has stored. Deletions and the content of objects derive only
    /// from a stored head, which makes them harmless even if the writer has been fenced since.
    heads: watch::Sender<Option<Rc<StoredHead>>>,
    /// Asks for a head before the next round.
    pub head_request: Notify,
    /// Asks for a check before the next scheduled one.
    pub check_request: Notify,
    /// When the last complete check began, or else when the writer started.
    pub check_time: Cell<Timestamp>,
    pub failed_segments: RefCell<FailedSegments>,
}

pub(super) struct StoredHead {
    pub state: GroupState,
    /// When it was written, by the store's clock and by the cell's.
    pub store_time: Timestamp,
    pub cell_time: Timestamp,
    local_time: Instant,
}

impl GroupWriter {
    pub fn new(
        archiver: Rc<Archiver>,
        (history, store_id): (History, u64),
        group: GroupId,
        start_time: Timestamp,
    ) -> Self {
        Self {
            archiver,
            history,
            store_id,
            group,
            state: RefCell::default(),
            heads: watch::Sender::default(),
            head_request: Notify::new(),
            check_request: Notify::new(),
            check_time: start_time.into(),
            failed_segments: RefCell::default(),
        }
    }

    pub async fn archive_group(&self) -> anyhow::Result<Infallible> {
        self.state.replace(self.load_state().await?);
        // Every member retries every group, and a round reads up to 32 MiB before its first write.
        if self.archiver.has_store_failed.get() {
            let node = self.archiver.election.borrow().node;
            self.history.probe_writes(node, self.group).await?;
            self.archiver.has_store_failed.set(false);
        }
        tokio::select! {
            result = self.run_rounds() => result,
            never = self.run_database_jobs(upload::is_due, Self::upload_batches) => Ok(never),
            never = self.run_database_jobs(base::is_due, Self::take_base) => Ok(never),
            never = self.run_compaction() => Ok(never),
            never = self.run_checks() => Ok(never),
        }
    }

    async fn load_state(&self) -> anyhow::Result<GroupState> {
        let was_archived = self.archiver.was_archived(self.group);
        let head = self.history.load_head(self.group).await?;
        self.verify_store().await?;
        if head.sequence == 0 && was_archived {
            report_damage(format_args!("group {}: {}", self.group, HeadError::Emptied));
        }
        head.damage.into_iter().for_each(report_damage);
        let state = match head.state {
            Some(state) => state,
            None => match self.history.read_legacy_groups().await {
                Err(error) if error.is_damage() => {
                    report_damage(error);
                    GroupState::default()
                }
                states => states?.remove(&self.group).unwrap_or_default(),
            },
        };
        let mut state = GroupState { sequence: head.sequence, ..state };
        if state.time == Timestamp::default() {
            let view = self.archiver.observer.subscribe().wait_for_view().await;
            let removals = view.map.archive.removals.get(&self.group);
            let count = removals.map_or(0, |removals| removals.count);
            state.removal_count =
                count_superseded_removals(&self.history, self.group, count).await?;
        }
        Ok(state)
    }

    /// Fails if the location leads to another store, as it does without its mount.
    pub async fn verify_store(&self) -> StoreResult {
        match self.history.find_store_id().await? == Some(self.store_id) {
            true => Ok(()),
            false => Err(StoreError::Unavailable("the archive has been replaced".to_owned())),
        }
    }

    /// Stores `state` as the next head, and then lets the log nodes drop the records that it covers.
    pub async fn store_head(&self) -> anyhow::Result<()> {
        self.state.borrow_mut().sequence += 1;
        let group_count = self.archiver.archived_group_count.get();
        let state = GroupState { group_count, ..self.state.borrow().clone() };
        let store_time = self.history.store_head(self.group, &state).await?;
        // Only a first head can be stored in a directory that is empty.
        if state.sequence == 1 {
            self.verify_store().await?;
        }
        let view = self.get_view()?;
        let nodes = view.get_replicas(self.group).iter().map(|&(node, _)| node);
        self.archiver.reader.confirm_archived(self.group, nodes, state.get_archived_lsn());
        let head =
            StoredHead { state, store_time, cell_time: view.time, local_time: Instant::now() };
        self.heads.send_replace(Some(Rc::new(head)));
        Ok(())
    }

    /// Returns the last stored head, once it satisfies `condition`.
    pub async fn wait_for_head(&self, condition: impl Fn(&GroupState) -> bool) -> Rc<StoredHead> {
        let mut heads = self.heads.subscribe();
        loop {
            let head = heads.borrow_and_update().clone();
            match head.filter(|head| condition(&head.state)) {
                Some(head) => return head,
                None => drop(heads.changed().await),
            }
        }
    }

    /// Returns once a stored head has every change that has been made to `state` so far.
    pub async fn wait_until_stored(&self) -> Rc<StoredHead> {
        let sequence = self.state.borrow().sequence;
        self.head_request.notify_one();
        self.wait_for_head(|state| state.sequence > sequence).await
    }

    /// Returns the time up to which the group is archived, unless the writer has stalled.
    pub fn get_recent_progress(&self) -> Option<Timestamp> {
        let (head, settings) = (self.heads.borrow().clone()?, &self.archiver.cell.settings);
        let is_recent = head.local_time.elapsed() <= get_time_tolerance(settings);
        is_recent.then(|| head.state.get_complete_time())
    }

    pub fn count_missing_bases(&self) -> usize {
        self.state.borrow().databases.values().filter(|database| database.lacks_base()).count()
    }

    pub fn get_view(&self) -> anyhow::Result<Rc<CellView>> {
        self.archiver.observer.get_view().context("no log node has answered yet")
    }

    /// Returns the cell's time. Fails if that is behind the archive's, and no round has noticed yet.
    pub async fn read_time(&self) -> anyhow::Result<Timestamp> {
        let clock = self.archiver.observer.clock.read_time(&self.get_view()?.map).await?;
        let (now, state) = (clock.get_current_time(), self.state.borrow());
        ensure!(
            now + MAX_CLOCK_ERROR >= state.time || state.find_doubt_start().is_some(),
            "most log nodes' clocks have gone back"
        );
        Ok(now.max(state.get_min_event_time()))
    }

    /// Returns `None` if the database's tombstone has been dropped.
    pub fn update_database<T>(
        &self,
        database: DatabaseId,
        update: impl FnOnce(&mut DatabaseState) -> T,
    ) -> Option<T> {
        self.state.borrow_mut().databases.get_mut(&database).map(update)
    }

    /// Runs `job` for each database for which `is_due` holds. No database waits for another's job.
    async fn run_database_jobs(
        &self,
        is_due: fn(&DatabaseState) -> bool,
        job: impl AsyncFn(&Self, DatabaseId) -> anyhow::Result<()>,
    ) -> Infallible {
        let run_job = async |database| {
            if let Err(error) = job(self, database).await {
                warn!(group = %self.group, %database, "cannot archive the database: {error:#}");
                sleep(self.archiver.cell.settings.get_archive_interval()).await;
            }
            // The job must not start again because of a head that predates its result.
            self.wait_until_stored().await;
            database
        };
        let (mut jobs, mut active_databases) = (FuturesUnordered::new(), BTreeSet::new());
        let mut heads = self.heads.subscribe();
        loop {
            let head = heads.borrow_and_update().clone();
            for (&id, database) in head.iter().flat_map(|head| &head.state.databases) {
                if is_due(database) && active_databases.insert(id) {
                    jobs.push(run_job(id));
                }
            }
            tokio::select! {
                _ = heads.changed() => {}
                Some(database) = jobs.next() => drop(active_databases.remove(&database)),
            }
        }
    }
}
