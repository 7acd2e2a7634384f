//! Moves databases to other cells. The owner of the source carries out every step, so a move needs
//! control only to begin. After a takeover the next owner finishes the move or starts it again.

mod copy;
mod tracker;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use celldb_config::RegionConfig;
use celldb_engine::DatabaseLog;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::{
    DatabaseAddress, IncomingMove, MoveAttempt, MoveChange, MoveProgress, MoveState, MovedTo,
};
use celldb_protocol::{DatabaseId, Round};
use celldb_session::SessionServer;
use celldb_transport::{MapClient, MapClientError, MapSubscription, Network, PageImporter};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tracing::{Instrument, info, info_span, warn};

use self::copy::DatabaseCopy;
pub(crate) use self::tracker::ChangeTracker;
use crate::directory::Directory;
use crate::group_log::DatabaseLogHandle;
use crate::log_client::LogClient;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Long enough for a cell map to fail over to another log node.
const MAP_TIMEOUT: Duration = Duration::from_secs(15);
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
        })
    }

    pub fn find_progress(&self, database: DatabaseId) -> Option<MoveProgress> {
        let attempts = self.attempts.borrow();
        let matches = attempts.iter().filter(|(attempt, _)| attempt.database == database);
        matches.max_by_key(|(attempt, _)| attempt.epoch).map(|(_, progress)| *progress)
    }

    /// Starts an attempt for each move of a served group.
    pub async fn run(self: Rc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            let map = self.client.get_map();
            for (&database, outgoing) in map.moves.outgoing.iter().filter(|(_, it)| it.is_active())
            {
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
                spawn_local(task.run(outgoing.destination.clone()).instrument(span));
            }
        }
    }

    fn connect_to_cell(&self, cell: &str) -> anyhow::Result<Destination> {
        let network = Network::connect_as(&self.config, cell, &self.node_name)?;
        Ok(Destination { map_client: MapClient::new(&network), network })
    }
}

impl Move {
    async fn run(mut self, destination: String) {
        if let Err(error) = self.run_steps(&destination).await {
            warn!("this attempt at the move has stopped: {error:#}");
        }
        // The map of this node then shows how the move has ended.
        sleep(POLL_INTERVAL * 10).await;
        self.mover.attempts.borrow_mut().remove(&self.attempt);
    }

    async fn run_steps(&mut self, cell: &str) -> anyhow::Result<()> {
        commit_step(&mut self.source_map, &self.log, MoveChange::Claim(self.attempt)).await?;
        let first_page = self.log.fetch_pages(vec![0], self.log.get_last_lsn()).await?.pages.pop();
        if let Some(record) = first_page.flatten().and_then(|page| MovedTo::from_page(&page)) {
            return self.finish_move(self.mover.connect_to_cell(cell)?, record).await;
        }
        // No earlier attempt can decide the move any more, and an error means that this one has not.
        match self.append_moved_to(cell).await {
            Ok((destination, record)) => {
                self.log.wait_for_quorum(self.log.get_last_lsn(), Round(0)).await?;
                info!("committed MovedTo");
                self.finish_move(destination, record).await
            }
            // The next owner starts again.
            Err(error) if !self.log.is_owned() => Err(error),
            Err(error) => {
                let reason = format!("{error:#}");
                let abort = MoveChange::Abort { attempt: self.attempt, reason };
                commit_step(&mut self.source_map, &self.log, abort).await?;
                Err(error)
            }
        }
    }

    /// Copies the database, and appends the record that decides the move. It does not wait for it.
    async fn append_moved_to(&self, cell: &str) -> anyhow::Result<(Destination, MovedTo)> {
        let _permit = self.mover.copy_permits.acquire().await?;
        self.check_not_cancelled()?;
        let mut destination = self.mover.connect_to_cell(cell)?;
        let (database, importer) = self
            .prepare_destination(&mut destination)
            .await
            .with_context(|| format!("{cell} has not accepted the database"))?;
        info!("prepared the destination");

        let suspension = DatabaseCopy::start(self, importer).copy_until_suspended().await?;
        let lsn = self.log.get_next_lsn();
        let record = MovedTo {
            target: DatabaseAddress { cell: cell.to_owned(), database },
            lsn_offset: self.mover.client.get_map().moves.get_lsn_offset(self.log.database) + lsn.0,
        };
        self.log.append(record.encode_commit(self.log.database, lsn))?;
        drop(suspension);
        Ok((destination, record))
    }

    /// Creates this attempt's own copy, so that no delayed page of another attempt can reach it.
    async fn prepare_destination(
        &self,
        destination: &mut Destination,
    ) -> anyhow::Result<(DatabaseId, PageImporter)> {
        let Mover { config, node_name, client, .. } = &*self.mover;
        let source_cell = config.get_node(node_name)?.0.name.clone();
        let entry = client.get_map().databases.get(&self.log.database).cloned();
        let (attempt, entry) = (self.attempt, entry.context("the database has left the cell")?);
        let incoming = IncomingMove { source_cell: source_cell.clone(), attempt, entry };
        let change = MapChange::Move(MoveChange::Prepare(incoming));
        let version = destination.map_client.change_map(change, MAP_TIMEOUT).await?;

        let maps = MapSubscription::start(&destination.network)?;
        timeout(MAP_TIMEOUT, maps.wait_for_version(version)).await?;
        let map = maps.get_map().context("cannot read the cell map")?;
        let mut copies = map.moves.incoming.iter();
        let (&database, incoming) = copies
            .find(|(_, it)| it.source_cell == source_cell && it.attempt == attempt)
            .context("a later attempt has replaced the copy")?;
        let network = destination.network.clone();
        Ok((database, PageImporter::new(network, incoming.entry.group, database)))
    }

    async fn finish_move(
        &mut self,
        mut destination: Destination,
        MovedTo { target, lsn_offset }: MovedTo,
    ) -> anyhow::Result<()> {
        let activation = MoveChange::Activate { database: target.database, lsn_offset };
        let version = commit_step(&mut destination.map_client, &self.log, activation).await?;
        info!("activated the destination");
        spawn_local(async move { destination.network.deliver_map(version).await });

        let finish = MoveChange::Finish { database: self.log.database, target };
        let version = commit_step(&mut self.source_map, &self.log, finish).await?;
        info!("finished the move");
        self.mover.network.deliver_map(version).await;
        Ok(())
    }

    fn check_not_cancelled(&self) -> anyhow::Result<()> {
        let map = self.mover.client.get_map();
        let outgoing = map.moves.find_active_move(self.log.database);
        ensure!(outgoing.is_some_and(|it| it.state == MoveState::Running), "it was cancelled");
        Ok(())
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
