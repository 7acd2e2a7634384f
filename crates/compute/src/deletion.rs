//! Removing the pages of deleted databases.

use std::rc::Rc;
use std::time::Duration;

use celldb_protocol::map_service::MapChange;
use celldb_protocol::{CellMap, DatabaseId, Round};
use celldb_transport::{MapClient, Network};

use crate::directory::Directory;
use crate::log_client::LogClient;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAP_CHANGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Logs the deletion of each tombstone in a served group, then removes the tombstone from the
/// map. Both steps are idempotent, so after a failure any owner simply repeats them.
pub(crate) async fn run_deletions(
    network: Network,
    client: Rc<LogClient>,
    directory: Rc<Directory>,
) {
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
