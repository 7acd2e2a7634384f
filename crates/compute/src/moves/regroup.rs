//! Moves a database out of a group that has become too large to place, into another of the cell.

use std::rc::Rc;
use std::time::{Duration, Instant};

use celldb_engine::DatabaseLog;
use celldb_placement::{is_group_oversized, select_database_to_regroup};
use celldb_protocol::map::GroupUsage;
use celldb_protocol::map_service::MapChange;
use celldb_protocol::moves::MoveChange;
use celldb_protocol::{CellMap, DatabaseId, GroupId};
use celldb_transport::MapClient;
use rustc_hash::FxHashMap;
use tokio::time::sleep;
use tracing::{info, warn};

use super::{MAP_TIMEOUT, Mover};
use crate::database_log::DatabaseLogHandle;
use crate::group_log::GroupLog;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A group whose usage stays the same is examined this often. An aborted move is repeated no sooner.
const EXAMINATION_INTERVAL: Duration = Duration::from_hours(1);
/// Each attempt copies the whole database, and may delay its transactions for a minute.
const MAX_ATTEMPT_COUNT: usize = 5;

/// When this node has begun to move each database.
#[derive(Default)]
struct AttemptHistory(FxHashMap<DatabaseId, Vec<Instant>>);

impl AttemptHistory {
    /// The map has the reason of an aborted attempt, for `celldb status`.
    fn allows_attempt(&self, database: DatabaseId, now: Instant) -> bool {
        let times = self.0.get(&database).map_or(&[][..], Vec::as_slice);
        times.last().is_none_or(|&last_time| {
            times.len() < MAX_ATTEMPT_COUNT && now >= last_time + EXAMINATION_INTERVAL
        })
    }

    fn record_attempt(&mut self, database: DatabaseId, now: Instant) {
        self.0.entry(database).or_default().push(now);
    }
}

impl Mover {
    pub(super) async fn run_regrouping(self: Rc<Self>) {
        let mut examinations = FxHashMap::<GroupId, (GroupUsage, Instant)>::default();
        let mut history = AttemptHistory::default();
        loop {
            sleep(POLL_INTERVAL).await;
            let map = self.client.get_map();
            history.0.retain(|database, _| map.databases.contains_key(database));
            examinations.retain(|group, (usage, time)| {
                usage.page_bytes == map.get_usage(*group).page_bytes
                    && time.elapsed() < EXAMINATION_INTERVAL
            });
            let mut logs = (map.group_usage.keys())
                .filter(|group| {
                    !examinations.contains_key(group) && is_group_oversized(&map, **group)
                })
                .filter_map(|group| self.directory.find_log(*group));
            let Some(log) = logs.next().filter(|_| self.can_regroup(&map)) else { continue };
            let group = log.get_group();
            examinations.insert(group, (map.get_usage(group), Instant::now()));
            if let Err(error) = self.examine_group(log, &map, &mut history).await {
                warn!(%group, "cannot move a database out of the group: {error:#}");
            }
        }
    }

    /// A move goes through the log, which is truncated only while all page replicas are current.
    fn can_regroup(&self, map: &CellMap) -> bool {
        map.moves.list_active_moves().next().is_none()
            && self.client.borrow_owner().are_all_pages_current()
    }

    async fn examine_group(
        &self,
        group_log: Rc<GroupLog>,
        map: &CellMap,
        history: &mut AttemptHistory,
    ) -> anyhow::Result<()> {
        let (group, mut page_counts) = (group_log.get_group(), Vec::new());
        for (database, _) in
            map.list_published_databases().filter(|(_, entry)| entry.group == group)
        {
            let log = DatabaseLogHandle::new(group_log.clone(), database);
            page_counts
                .push((database, log.fetch_pages(vec![0], log.get_last_lsn()).await?.page_count));
        }
        if let Some(database) = select_database_to_regroup(map, group, page_counts)
            && history.allows_attempt(database, Instant::now())
        {
            info!(%group, database = map.databases[&database].name, "moving a database to another group");
            let change = MoveChange::Begin { database, destination: self.get_cell_name()? };
            MapClient::new(&self.network).change_map(MapChange::Move(change), MAP_TIMEOUT).await?;
            history.record_attempt(database, Instant::now());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the minutes of one day at which a move begins, if every attempt is aborted.
    fn list_attempt_minutes() -> Vec<u64> {
        let (mut history, start_time) = (AttemptHistory::default(), Instant::now());
        let begins_attempt = |minute: &u64| {
            let now = start_time + Duration::from_mins(*minute);
            let is_allowed = history.allows_attempt(DatabaseId(1), now);
            if is_allowed {
                history.record_attempt(DatabaseId(1), now);
            }
            is_allowed
        };
        (0..24 * 60).filter(begins_attempt).collect()
    }

    #[test]
    fn bounds_attempts_after_aborted_move() {
        assert_eq!(list_attempt_minutes(), [0, 60, 120, 180, 240]);
    }
}
