//! Copies a database that is being written, in passes that get shorter.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use celldb_engine::DatabaseLog;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::{MoveChange, MoveCheckpoint, MoveProgress};
use celldb_protocol::page::get_page_lsn;
use celldb_protocol::{Lsn, PageNumber};
use celldb_session::{HoldScope, RequestHold};
use celldb_transport::{MapClient, PageImporter};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::{ChangeTracker, MAP_TIMEOUT, Move};
use crate::directory::Suspension;

/// The cutover begins when at most 4 MiB remain to be copied.
const MAX_CUTOVER_PAGE_COUNT: usize = 1024;
/// A last pass that takes longer lets the database resume, so a slow or dead destination cannot
/// pause it for long.
const CUTOVER_TIMEOUT: Duration = Duration::from_millis(400);
/// Lets the clients work off their backlog between two pauses.
const CUTOVER_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_CUTOVER_COUNT: u32 = 8;
/// After this many, a forced cutover ends transactions, as a takeover does.
const MAX_POSTPONEMENT_COUNT: u32 = 5;
/// How long one request of `db move --force` applies. The command repeats it within 2 s.
const FORCE_TIMEOUT: Duration = Duration::from_secs(3);
/// Any other move is aborted once its cutover has waited for them this long.
const POSTPONEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Throttled passes halve, so a copy that converges needs far fewer.
const MAX_PASS_COUNT: u32 = 200;
/// Each checkpoint changes the map, so the first pass has at most this many, at least 16 MiB apart.
const MAX_CHECKPOINT_COUNT: u32 = 64;
const MIN_CHECKPOINT_PAGE_COUNT: u32 = 4096;
/// The fetches in flight while a resumed copy looks for changed pages.
const SCAN_CONCURRENCY: usize = 8;

pub(super) struct DatabaseCopy<'a> {
    task: &'a Move,
    importer: PageImporter,
    tracker: Rc<ChangeTracker>,
    pass_count: u32,
    has_copied_page: bool,
    /// The last one that the source's map has.
    checkpoint: MoveCheckpoint,
}

impl<'a> DatabaseCopy<'a> {
    pub fn start(task: &'a Move, importer: PageImporter, checkpoint: MoveCheckpoint) -> Self {
        Self {
            task,
            importer,
            tracker: task.log.start_tracking(),
            pass_count: 0,
            has_copied_page: false,
            checkpoint,
        }
    }

    /// Returns once the destination has committed the current version of every page. The database
    /// cannot change for as long as the result lives.
    pub async fn copy_until_suspended(mut self) -> anyhow::Result<Suspension> {
        let log = &self.task.log;
        let page_count = log.fetch_pages(vec![0], log.get_last_lsn()).await?.page_count;
        if self.checkpoint.page_count > 0 {
            self.track_changes_since_checkpoint().await?;
        }
        let step = (page_count / MAX_CHECKPOINT_COUNT).max(MIN_CHECKPOINT_PAGE_COUNT);
        self.copy_pages(self.checkpoint.page_count..page_count, Some(step)).await?;
        info!(page_count, "copied every page once");
        for cutover_index in 0..MAX_CUTOVER_COUNT {
            let max_page_count = MAX_CUTOVER_PAGE_COUNT >> cutover_index.min(4);
            let suspension = self.suspend_database(max_page_count).await?;
            if let Some(suspension) = self.try_last_pass(suspension).await? {
                return Ok(suspension);
            }

            sleep(CUTOVER_RETRY_DELAY).await;
        }
        bail!("the last pass took over {CUTOVER_TIMEOUT:?} in each of {MAX_CUTOVER_COUNT} attempts")
    }

    /// Leaves the copied pages that have changed under earlier owners to the second pass.
    async fn track_changes_since_checkpoint(&self) -> anyhow::Result<()> {
        let (task, min_lsn) = (self.task, self.task.log.get_last_lsn());
        let MoveCheckpoint { page_count, lsn, .. } = self.checkpoint;
        // The destination's owner fences off earlier attempts once this one has sent a page.
        self.tracker.record_pages([0].into_iter());
        let mut batches = stream::iter((0..page_count).step_by(PageImporter::PAGES_PER_COMMIT))
            .map(|first_page| async move {
                fetch_batch(task, &mut (first_page..page_count), min_lsn).await
            })
            .buffer_unordered(SCAN_CONCURRENCY);
        while let Some(pages) = batches.try_next().await? {
            task.check_move_state()?;
            let is_changed =
                |page: &Bytes| page.first_chunk().is_none_or(|page| get_page_lsn(page) > lsn);
            let changed_pages = pages.into_iter().filter(|(_, page)| is_changed(page));
            self.tracker.record_pages(changed_pages.map(|(page_number, _)| page_number));
        }
        Ok(())
    }

    /// Records that the first `page_count` pages are copied, in a pass that reads as of `min_lsn`.
    async fn save_checkpoint(&mut self, page_count: u32, min_lsn: Lsn) {
        let lsn = if self.checkpoint.page_count == 0 { min_lsn } else { self.checkpoint.lsn };
        self.checkpoint = MoveCheckpoint { page_count, lsn, ..self.checkpoint };
        let step =
            MoveChange::Checkpoint { attempt: self.task.attempt, checkpoint: self.checkpoint };
        let mut map_client = MapClient::new(&self.task.mover.network);
        match map_client.change_map(MapChange::Move(step), MAP_TIMEOUT).await {
            Ok(_) => info!(page_count, "saved a checkpoint"),
            Err(error) => warn!(page_count, "cannot save a checkpoint: {error}"),
        }
    }

    /// Slows the writers down if they change pages more than half as fast as those are copied.
    async fn copy_changes(&mut self, max_page_count: usize) -> anyhow::Result<()> {
        let max_pass_count = self.pass_count + MAX_PASS_COUNT;
        while self.tracker.count_pages() > max_page_count {
            if self.pass_count >= max_pass_count {
                bail!(
                    "the database changes faster than it is copied, after {MAX_PASS_COUNT} passes"
                );
            }
            let pages = self.tracker.take_pages();
            let page_count = pages.len();
            self.copy_pages(pages.into_iter(), None).await?;
            if self.tracker.count_pages() > page_count / 2 {
                self.tracker.start_throttling();
            }
        }
        Ok(())
    }

    /// Closes the database when few pages remain to be copied. Unless the move is forced, no
    /// transaction is open then, and every session migrates.
    async fn suspend_database(&mut self, max_page_count: usize) -> anyhow::Result<Suspension> {
        let Move { mover, log, attempt, .. } = self.task;
        let (mut forced_postponement_count, mut deadline) = (0, None);
        loop {
            self.copy_changes(max_page_count).await?;
            self.tracker.stop_throttling();
            self.task.check_move_state()?;
            let is_forced = mover
                .force_times
                .borrow()
                .get(attempt)
                .is_some_and(|time| time.elapsed() < FORCE_TIMEOUT);
            let hold = self.hold_idle_database(deadline.is_some() && !is_forced).await;
            if hold.is_some() || (is_forced && forced_postponement_count >= MAX_POSTPONEMENT_COUNT)
            {
                let migration = mover.sessions.migrate_sessions(HoldScope::Database(log.database));
                let suspension = mover.directory.suspend_database(log);
                migration.wait_for_confirmation().await;
                // A handoff that overlaps the cutover may still have a closed handle.
                log.acquire_append_right();
                return Ok(suspension);
            }
            let deadline = *deadline.get_or_insert(Instant::now() + POSTPONEMENT_TIMEOUT);
            ensure!(
                is_forced || Instant::now() < deadline,
                "transactions have postponed the cutover for \
                 {POSTPONEMENT_TIMEOUT:?}; `db move --force` ends them"
            );
            info!("postponed the cutover, because a transaction is open");
            mover.attempts.borrow_mut().entry(*attempt).or_default().is_postponed = true;
            forced_postponement_count += u32::from(is_forced);
            sleep(CUTOVER_RETRY_DELAY).await;
        }
    }

    /// Returns a hold under which the cutover ends no transaction and no lock, if one can be reached.
    async fn hold_idle_database(&self, should_drain: bool) -> Option<RequestHold<'a>> {
        let (sessions, database) = (&self.task.mover.sessions, self.task.log.database);
        let scope = HoldScope::Database(database);
        let hold = if should_drain {
            sessions.drain_and_hold_requests(scope).await
        } else {
            sessions.hold_requests(scope)
        };
        hold.wait_until_migratable().await.then_some(hold)
    }

    /// Returns `None` if it has let the database resume.
    async fn try_last_pass(
        &mut self,
        suspension: Suspension,
    ) -> anyhow::Result<Option<Suspension>> {
        let mut pages = self.tracker.take_pages();
        // `MovedTo` erases the source, so an idle database also needs an answer from the destination.
        pages.extend(self.has_copied_page.then_some(0));
        info!(page_count = pages.len(), "suspended the database");
        let mut last_pass = pin!(self.copy_pages(pages.into_iter(), None));
        match timeout(CUTOVER_TIMEOUT, &mut last_pass).await {
            Ok(result) => result.map(|()| Some(suspension)),
            Err(_) => {
                drop(suspension);
                warn!("resumed the database, because its last pass takes over {CUTOVER_TIMEOUT:?}");
                last_pass.await.map(|()| None)
            }
        }
    }

    /// Copies versions of `page_numbers`, which ascend, that are at least as new as the present ones.
    /// The first pass saves a checkpoint every `checkpoint_step` pages.
    async fn copy_pages(
        &mut self,
        mut page_numbers: impl ExactSizeIterator<Item = PageNumber>,
        checkpoint_step: Option<u32>,
    ) -> anyhow::Result<()> {
        let (task, min_lsn) = (self.task, self.task.log.get_last_lsn());
        let mut progress = MoveProgress {
            pass_index: self.pass_count,
            is_postponed: false,
            copied_page_count: 0,
            total_page_count: page_numbers.len(),
        };
        self.pass_count += 1;
        let mut pages = fetch_batch(task, &mut page_numbers, min_lsn).await?;
        while !pages.is_empty() {
            task.wait_until_copy_allowed().await?;
            let (page_count, end_page) = (pages.len(), pages[pages.len() - 1].0 + 1);
            let (commit, next_pages) = tokio::join!(
                self.importer.commit_pages(pages),
                fetch_batch(task, &mut page_numbers, min_lsn)
            );
            commit?;
            self.has_copied_page = true;
            pages = next_pages?;
            self.tracker.record_copied_pages(page_count);
            progress.copied_page_count += page_count;
            task.mover.attempts.borrow_mut().insert(task.attempt, progress);
            if checkpoint_step.is_some_and(|step| end_page - self.checkpoint.page_count >= step) {
                self.save_checkpoint(end_page, min_lsn).await;
            }
        }
        Ok(())
    }
}

impl Drop for DatabaseCopy<'_> {
    fn drop(&mut self) {
        self.task.log.stop_tracking();
    }
}

/// Reads from the log nodes, so that the copy does not displace the pages in the cache.
async fn fetch_batch(
    task: &Move,
    page_numbers: &mut impl Iterator<Item = PageNumber>,
    min_lsn: Lsn,
) -> anyhow::Result<Vec<(PageNumber, Bytes)>> {
    let batch: Vec<_> = page_numbers.take(PageImporter::PAGES_PER_COMMIT).collect();
    if batch.is_empty() {
        return Ok(Vec::new());
    }
    let pages = task.log.fetch_pages(batch.clone(), min_lsn).await?.pages;
    let label = |(number, page): (_, Option<_>)| {
        Ok((number, page.with_context(|| format!("page {number} does not exist"))?))
    };
    batch.into_iter().zip(pages).map(label).collect()
}
