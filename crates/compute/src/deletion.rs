//! Removing the pages of deleted databases, and telling those from new ones, which have no pages either.

use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, DatabaseId, Round};
use celldb_transport::{MapClient, Network};
use tokio::sync::{Notify, watch};

use crate::directory::Directory;
use crate::log_client::LogClient;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Reads of the map's version by quorum. One serves all the tasks that wait when it begins.
#[derive(Default)]
pub(crate) struct MapReads {
    request: Notify,
    /// The node's map has every change that was committed before this time.
    current_time: watch::Sender<Option<Instant>>,
}

impl MapReads {
    pub fn is_map_current(&self, time: Instant) -> bool {
        *self.current_time.borrow() >= Some(time)
    }

    /// Returns when the next read has ended, which may have failed or may have begun earlier.
    pub async fn wait_for_read(&self) {
        let mut receiver = self.current_time.subscribe();
        self.request.notify_one();
        receiver.changed().await.ok();
    }
}

async fn run_map_reads(network: Network, client: Rc<LogClient>) {
    let (mut map_client, reads) = (MapClient::new(&network), &client.map_reads);
    loop {
        reads.request.notified().await;
        let start_time = Instant::now();
        let result = map_client.change_map(MapChange::ReadVersion, MAP_CHANGE_TIMEOUT).await;
        let is_behind = || result.as_ref().is_ok_and(|&version| client.get_map().version < version);
        while is_behind() && start_time.elapsed() < MAP_CHANGE_TIMEOUT {
            tokio::time::sleep(MAP_POLL_INTERVAL).await;
        }
        let current_time = (result.is_ok() && !is_behind()).then_some(start_time);
        reads.current_time.send_modify(|time| *time = current_time.max(*time));
    }
}

/// Logs the deletion of each tombstone in a served group, then removes the tombstone from the
/// map. Both steps are idempotent, so after a failure any owner simply repeats them.
pub(crate) async fn run_deletions(
    network: Network,
    client: Rc<LogClient>,
    directory: Rc<Directory>,
) {
    tokio::task::spawn_local(run_map_reads(network.clone(), Rc::clone(&client)));
    let mut map_client = MapClient::new(&network);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let databases = log_deletions(&client.get_map(), &directory).await;
        if !databases.is_empty()
            && let Err(error) = map_client
                .change_map(MapChange::PurgeDatabases(databases), MAP_CHANGE_TIMEOUT)
                .await
        {
            tracing::warn!(%error, "cannot remove tombstones from the cell map");
        }
    }
}

/// Returns the databases whose deletion has committed.
async fn log_deletions(map: &CellMap, directory: &Directory) -> Vec<DatabaseId> {
    let appends = map.deleted_databases.iter().filter_map(|(database, group)| {
        let log = directory.find_log(*group)?;
        let lsn = log.append_deletion(*database).ok()?;
        Some((*database, log, lsn))
    });
    let mut databases = Vec::new();
    for (database, log, lsn) in appends.collect::<Vec<_>>() {
        databases.extend(log.wait_for_quorum(lsn, Round(0)).await.is_ok().then_some(database));
    }
    databases
}
