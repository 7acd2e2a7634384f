//! Loads the databases that have freed pages to reclaim, even if no client uses them in this epoch.

use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{DatabaseLog, FIRST_PAGE_NUMBER, has_unreclaimed_pages};
use celldb_protocol::{DatabaseId, Lsn};
use celldb_session::DatabaseDirectory;
use rustc_hash::FxHashMap;
use tokio::time::{sleep, timeout};

use crate::database_log::DatabaseLogHandle;
use crate::directory::Directory;
use crate::group_log::GroupLog;
use crate::log_client::LogClient;

/// A check begins one or two intervals after the takeover, whose fetches it must not delay.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// A check fetches one page.
const CHECK_INTERVAL: Duration = Duration::from_millis(10);
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// Checks each database of a served group once per epoch.
pub(crate) async fn resume_reclamations(client: Rc<LogClient>, directory: Rc<Directory>) {
    let mut checked_epochs = FxHashMap::default();
    loop {
        let map = client.get_map();
        checked_epochs.retain(|database, _| map.databases.contains_key(database));
        let unchecked: Vec<_> = (map.list_published_databases())
            .filter_map(|(database, entry)| Some((database, directory.find_log(entry.group)?)))
            .filter(|(database, log)| checked_epochs.get(database) != Some(&log.get_epoch()))
            .collect();
        drop(map);
        sleep(POLL_INTERVAL).await;
        let mut stalled_groups = Vec::new();
        for (database, log) in unchecked {
            if stalled_groups.contains(&log.get_group()) {
                continue;
            }
            match timeout(CHECK_TIMEOUT, check_database(&directory, &log, database)).await {
                Ok(Some(())) => drop(checked_epochs.insert(database, log.get_epoch())),
                Ok(None) => {}
                Err(_) => stalled_groups.push(log.get_group()),
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Returns `None` if the check must be repeated.
async fn check_database(
    directory: &Directory,
    log: &Rc<GroupLog>,
    database: DatabaseId,
) -> Option<()> {
    let handle = DatabaseLogHandle::new(log.clone(), database);
    let reply = handle.fetch_pages(vec![FIRST_PAGE_NUMBER], Lsn::ZERO).await.ok()?;
    let mut pages = reply.pages.iter().flatten().filter_map(|bytes| bytes.first_chunk());
    if !pages.any(has_unreclaimed_pages) {
        return Some(());
    }
    if log.client.get_map().moves.find_active_move(database).is_some() {
        return None;
    }
    directory.open_database(log.get_group(), log.get_epoch(), database)?.load().await.ok()
}
