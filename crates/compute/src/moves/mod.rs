//! Moves databases to other cells and groups. The owner of the source carries out every step, so a
//! move needs control at most to begin. After a takeover the next owner continues it.

mod copy;
mod regroup;
mod tracker;

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use celldb_config::RegionConfig;
use celldb_engine::DatabaseLog;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::{
    DatabaseAddress, IncomingMove, MoveAttempt, MoveChange, MoveCheckpoint, MoveMessage,
    MoveProgress, MoveState, MovedTo,
};
use celldb_protocol::{CellMap, DatabaseId, Lsn, Round};
use celldb_session::SessionServer;
use celldb_transport::{
    Channel, Event, MapClient, MapClientError, MapSubscription, Network, PageImporter, set_problem,
};
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tracing::{Instrument, info, info_span, warn};

use self::copy::DatabaseCopy;
pub(crate) use self::tracker::ChangeTracker;
use crate::database_log::DatabaseLogHandle;
use crate::directory::Directory;
use crate::log_client::LogClient;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ATTEMPT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Long enough for a cell map to fail over to another log node.
const MAP_TIMEOUT: Duration = Duration::from_secs(15);
/// A database that stays closed for longer after the decision of its move is a problem of its owner.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Each copy has one batch of pages in flight, so this bounds the load that moves put on a node.
const MAX_CONCURRENT_COPY_COUNT: usize = 2;

pub(crate) struct Mover {
    config: Arc<RegionConfig>,
    node_name: String,
    network: Network,
    client: Rc<LogClient>,
    directory: Rc<Directory>,
    sessions: Rc<SessionServer>,
    copy_permits: Semaphore,
    attempts: RefCell<FxHashMap<MoveAttempt, MoveProgress>>,
    /// When `db move --force` has last repeated its request, which also reaches the next owner.
    force_times: RefCell<FxHashMap<MoveAttempt, Instant>>,
    /// Since when each database has been closed by its `MovedTo`, until its move has finished.
    decision_times: RefCell<FxHashMap<DatabaseId, Instant>>,
}

/// The work on one [`MoveAttempt`].
struct Move {
    mover: Rc<Mover>,
    attempt: MoveAttempt,
    log: DatabaseLogHandle,
    source_map: MapClient,
}

/// A connection to the destination cell.
struct Destination {
    network: Network,
    map_client: MapClient,
}

impl Mover {
    pub fn new(
        config: Arc<RegionConfig>,
        node_name: &str,
        network: Network,
        client: Rc<LogClient>,
        directory: Rc<Directory>,
        sessions: Rc<SessionServer>,
    ) -> Rc<Self> {
        Rc::new(Self {
            config,
            node_name: node_name.to_owned(),
            network,
            client,
            directory,
            sessions,
            copy_permits: Semaphore::new(MAX_CONCURRENT_COPY_COUNT),
            attempts: RefCell::default(),
            force_times: RefCell::default(),
            decision_times: RefCell::default(),
        })
    }

    pub async fn serve_progress(self: Rc<Self>) {
        let (sender, mut receiver) = self.network.open_channel(Channel::Move);
        loop {
            if let Event::Message(peer, message) = receiver.recv().await
                && let MoveMessage::GetProgress(database) | MoveMessage::ForceCutover(database) =
                    message
            {
                let attempts = self.attempts.borrow();
                let matches = attempts.iter().filter(|(attempt, _)| attempt.database == database);
                let latest = matches.max_by_key(|(attempt, _)| attempt.epoch);
                if let MoveMessage::ForceCutover(_) = message {
                    let entry = latest.map(|(attempt, _)| (*attempt, Instant::now()));
                    self.force_times.borrow_mut().extend(entry);
                }
                sender.send(peer, &MoveMessage::Progress(latest.map(|(_, progress)| *progress)));
            }
        }
    }

    /// Starts an attempt for each move of a served group.
    pub async fn run_moves(self: Rc<Self>) {
        spawn_local(Rc::clone(&self).run_regrouping());
        loop {
            sleep(POLL_INTERVAL).await;
            let map = self.client.get_map();
            set_problem("move_stalled", self.describe_stalled_move(&map));
            for (database, outgoing) in map.moves.list_active_moves() {
                let Some(entry) = map.databases.get(&database) else { continue };
                let Some(group_log) = self.directory.find_log(entry.group) else { continue };
                let attempt = MoveAttempt { epoch: group_log.get_epoch(), ..outgoing.attempt };
                if self.attempts.borrow().contains_key(&attempt) {
                    continue;
                }
                self.attempts.borrow_mut().insert(attempt, MoveProgress::default());
                let task = Move {
                    mover: Rc::clone(&self),
                    attempt,
                    log: DatabaseLogHandle::new(group_log, database),
                    source_map: MapClient::new(&self.network),
                };
                let span = info_span!("move", database = entry.name, to = outgoing.destination);
                spawn_local(task.run_attempt(outgoing.destination.clone()).instrument(span));
            }
        }
    }

    fn describe_stalled_move(&self, map: &CellMap) -> Option<String> {
        let mut times = self.decision_times.borrow_mut();
        times.retain(|database, _| {
            let entry = map.databases.get(database);
            entry.is_some_and(|entry| self.directory.find_log(entry.group).is_some())
        });
        let (database, _) = times.iter().find(|(_, time)| time.elapsed() > STALL_TIMEOUT)?;
        let destination = &map.moves.find_active_move(*database)?.destination;
        let name = &map.databases[database].name;
        Some(format!("cannot finish the move of {name} to {destination}, which keeps it closed"))
    }

    fn get_cell_name(&self) -> anyhow::Result<String> {
        Ok(self.config.get_node(&self.node_name)?.0.name.clone())
    }

    fn connect_to_cell(&self, cell: &str) -> anyhow::Result<Destination> {
        let network = Network::connect_as(&self.config, cell, &self.node_name)?;
        Ok(Destination { map_client: MapClient::new(&network), network })
    }
}

impl Move {
    async fn run_attempt(mut self, destination: String) {
        match self.run_steps(&destination).await {
            // An older map would start the attempt again.
            Ok(version) => self.wait_for_map(version).await,
            Err(error) => {
                warn!("this attempt at the move has stopped: {error:#}");
                sleep(ATTEMPT_RETRY_DELAY).await;
            }
        }
        self.mover.attempts.borrow_mut().remove(&self.attempt);
        self.mover.force_times.borrow_mut().remove(&self.attempt);
    }

    /// Returns the version of the source's map that has finished or aborted the move.
    async fn run_steps(&mut self, cell: &str) -> anyhow::Result<u64> {
        let version =
            commit_step(&mut self.source_map, &self.log, MoveChange::Claim(self.attempt)).await?;
        let first_page = self.log.fetch_pages(vec![0], self.log.get_last_lsn()).await?.pages.pop();
        if let Some(record) = first_page.flatten().and_then(|page| MovedTo::from_page(&page)) {
            self.record_decision();
            return self.finish_move(self.mover.connect_to_cell(cell)?, record?).await;
        }
        // That map has the last checkpoint of the earlier attempts.
        self.wait_for_map(version).await;
        // No earlier attempt can decide the move any more, and an error means that this one has not.
        match self.append_moved_to(cell).await {
            Ok((destination, record)) => {
                self.log.wait_for_quorum(self.log.get_last_lsn(), Round(0)).await?;
                info!("committed MovedTo");
                self.record_decision();
                self.finish_move(destination, record).await
            }
            // The next owner continues.
            Err(error) if !self.log.is_owned() => Err(error),
            Err(error) => {
                let reason = format!("{error:#}");
                warn!("aborting the move: {reason}");
                let abort = MoveChange::Abort { attempt: self.attempt, reason };
                Ok(commit_step(&mut self.source_map, &self.log, abort).await?)
            }
        }
    }

    /// Copies the database, and appends the record that decides the move. It does not wait for it.
    async fn append_moved_to(&self, cell: &str) -> anyhow::Result<(Destination, MovedTo)> {
        let _permit = self.acquire_copy_permit().await?;
        let mut destination = self.mover.connect_to_cell(cell)?;
        let (checkpoint, importer, destination_maps) = self
            .prepare_destination(&mut destination)
            .await
            .with_context(|| format!("{cell} has not accepted the database"))?;
        info!(copied_page_count = checkpoint.page_count, "prepared the destination");

        let suspension =
            DatabaseCopy::start(self, importer, checkpoint).copy_until_suspended().await?;
        self.check_move_state()?;
        // This cell may have activated a later version since the move began, and stored its formats.
        let version = self.mover.client.get_map().format_version;
        ensure!(
            destination_maps.get_map().is_some_and(|map| map.format_version >= version),
            "{cell} has not activated format version {version}; run `celldb finish-upgrade`"
        );
        let lsn = self.log.get_next_lsn();
        let record = MovedTo {
            target: DatabaseAddress { cell: cell.to_owned(), database: checkpoint.copy },
            lsn_offset: self.mover.client.get_map().moves.get_lsn_offset(self.log.database) + lsn.0,
        };
        let payload = record.encode_commit(self.log.database, lsn);
        let payload = payload.with_context(|| format!("the name of cell {cell} is too long"))?;
        self.log.append_moved_to(payload)?;
        drop(suspension);
        Ok((destination, record))
    }

    /// Takes over the copy of the last checkpoint, or else creates an empty one.
    async fn prepare_destination(
        &self,
        destination: &mut Destination,
    ) -> anyhow::Result<(MoveCheckpoint, PageImporter, MapSubscription)> {
        let (attempt, source_cell) = (self.attempt, self.mover.get_cell_name()?);
        let map = self.mover.client.get_map();
        let entry = map.databases.get(&attempt.database).cloned();
        let entry =
            entry.with_context(|| format!("database {} has left the cell", attempt.database))?;
        let (step, page_count, lsn) = match map
            .moves
            .find_active_move(attempt.database)
            .map(|outgoing| &outgoing.state)
        {
            Some(&MoveState::Resumable(MoveCheckpoint { copy: database, page_count, lsn })) => (
                MoveChange::Resume { database, source_cell: source_cell.clone(), attempt },
                page_count,
                lsn,
            ),
            _ => {
                let incoming = IncomingMove { source_cell: source_cell.clone(), attempt, entry };
                (MoveChange::Prepare(incoming), 0, Lsn::ZERO)
            }
        };
        let version = destination.map_client.change_map(MapChange::Move(step), MAP_TIMEOUT).await?;

        let maps = MapSubscription::start(&destination.network)?;
        timeout(MAP_TIMEOUT, maps.wait_for_version(version)).await?;
        let map = maps.get_map().context("cannot read the cell map")?;
        let mut copies = map.moves.incoming.iter();
        let (&database, incoming) = copies
            .find(|(_, copy)| copy.source_cell == source_cell && copy.attempt == attempt)
            .with_context(|| format!("an epoch above {} has replaced the copy", attempt.epoch))?;
        let importer =
            PageImporter::new(destination.network.clone(), incoming.entry.group, database);
        Ok((
            MoveCheckpoint { copy: database, page_count, lsn },
            importer.with_source(attempt.epoch, page_count),
            maps,
        ))
    }

    async fn finish_move(
        &mut self,
        mut destination: Destination,
        MovedTo { target, lsn_offset }: MovedTo,
    ) -> anyhow::Result<u64> {
        let activation = MoveChange::Activate {
            database: target.database,
            source_cell: self.mover.get_cell_name()?,
            attempt: self.attempt,
            lsn_offset,
        };
        let result = tokio::select! {
            result = commit_step(&mut destination.map_client, &self.log, activation) => result,
            // The next attempt has a network that can reach the new incarnation.
            () = destination.network.wait_for_rebuild() => bail!("{} was rebuilt", target.cell),
        };
        match result {
            Ok(version) => {
                info!("activated the destination");
                spawn_local(async move { destination.network.deliver_map(version).await });
            }
            // The destination was started on empty disks. Its own may return, so only the operator
            // gives the copy up. Control then removes the forward, which frees the name.
            Err(MapClientError::Rejected(error)) if self.is_cancelled() => {
                warn!("giving up the database, whose copy is lost: {error}");
            }
            Err(error) => return Err(error.into()),
        }

        let finish = MoveChange::Finish { database: self.log.database, target };
        let version = commit_step(&mut self.source_map, &self.log, finish).await?;
        info!("finished the move");
        self.mover.network.deliver_map(version).await;
        Ok(version)
    }

    async fn wait_for_map(&self, version: u64) {
        while self.mover.client.get_map().version < version {
            sleep(POLL_INTERVAL).await;
        }
    }

    fn is_cancelled(&self) -> bool {
        let map = self.mover.client.get_map();
        (map.moves.find_active_move(self.log.database))
            .is_some_and(|outgoing| outgoing.state == MoveState::Cancelling)
    }

    fn record_decision(&self) {
        let mut times = self.mover.decision_times.borrow_mut();
        times.entry(self.log.database).or_insert_with(Instant::now);
    }

    /// Fails if the move must not be decided.
    fn check_move_state(&self) -> anyhow::Result<()> {
        let (map, database) = (self.mover.client.get_map(), self.log.database);
        let state = map.moves.find_active_move(database).map(|outgoing| &outgoing.state);
        ensure!(self.log.is_owned(), "epoch {} has ended", self.attempt.epoch);
        ensure!(
            matches!(state, Some(MoveState::Running | MoveState::Resumable(_))),
            "the move of database {database} was cancelled"
        );
        // The destination would not know of the quarantine.
        ensure!(map.find_quarantine(database).is_none(), "database {database} is quarantined");
        Ok(())
    }

    /// Fails like [`Self::check_move_state`]. A move within the cell pauses while the logs cannot be
    /// truncated, because nobody has planned for its records.
    async fn wait_until_copy_allowed(&self) -> anyhow::Result<()> {
        loop {
            self.check_move_state()?;
            let map = self.mover.client.get_map();
            let is_local =
                map.moves.outgoing[&self.log.database].destination == self.mover.get_cell_name()?;
            if !is_local || self.mover.client.borrow_owner().are_all_pages_current() {
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn acquire_copy_permit(&self) -> anyhow::Result<SemaphorePermit<'_>> {
        let mut acquisition = pin!(self.mover.copy_permits.acquire());
        loop {
            self.check_move_state()?;
            if let Ok(permit) = timeout(POLL_INTERVAL, &mut acquisition).await {
                return Ok(permit?);
            }
        }
    }
}

/// Tries for as long as this node owns the group of `log`. Returns the version of the map.
async fn commit_step(
    map_client: &mut MapClient,
    log: &DatabaseLogHandle,
    step: MoveChange,
) -> Result<u64, MapClientError> {
    loop {
        match map_client.change_map(MapChange::Move(step.clone()), MAP_TIMEOUT).await {
            Err(error @ MapClientError::Timeout(_)) if log.is_owned() => {
                warn!("cannot commit a step of the move yet: {error}");
            }
            result => return result,
        }
    }
}
