//! Reports what each database uses: to `celldb status`, and to the log for billing.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::Database;
use celldb_protocol::{CellMap, DatabaseId};
use celldb_transport::publish_cpu_shares;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, MissedTickBehavior};

use crate::directory::Directory;
use crate::log_client::LogClient;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// Each database that has run is logged once in this many samples. Their turns are spread evenly.
const SAMPLES_PER_RECORD: u64 = 30;
/// Each sample also logs this many others: those for which a crash would lose the most.
const EARLY_RECORD_COUNT: usize = 32;

/// Logs the usage of `database` since its last record, if it has any.
pub(crate) fn log_usage(database: &Database, map: &CellMap) {
    let usage = database.take_unreported_usage();
    let entry = map.databases.get(&database.get_id());
    if let Some(entry) = entry
        .filter(|_| usage.commit_count + usage.rollback_count > 0 || !usage.running_time.is_zero())
    {
        tracing::info!(
            target: "celldb_usage",
            database = entry.name,
            cpu_microseconds = usage.running_time.as_micros(),
            commits = usage.commit_count,
            fetched_pages = usage.fetched_page_count,
            log_bytes = usage.log_bytes,
            stored_bytes = usage.stored_bytes,
            "usage"
        );
    }
}

pub(crate) async fn report_usage(client: Rc<LogClient>, directory: Rc<Directory>) {
    let mut ticker = tokio::time::interval(SAMPLE_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut previous_times, mut previous_instant) =
        (FxHashMap::<_, Duration>::default(), Instant::now());
    for sample_index in 0u64.. {
        ticker.tick().await;
        let (databases, map) = (directory.list_open_databases(), client.get_map());
        let elapsed = std::mem::replace(&mut previous_instant, Instant::now()).elapsed();
        let times: FxHashMap<_, _> = databases
            .iter()
            .map(|database| (database.get_id(), database.describe_usage().running_time))
            .collect();
        publish_cpu_shares(times.iter().map(|(id, &time)| {
            let previous_time =
                previous_times.get(id).copied().filter(|&previous| previous <= time);
            (
                *id,
                (time - previous_time.unwrap_or_default())
                    .div_duration_f64(elapsed.max(SAMPLE_INTERVAL)),
            )
        }));
        previous_times = times;
        let usages = databases
            .iter()
            .map(|database| (database, database.get_id(), database.get_unreported_running_time()));
        for database in select_due_databases(usages, sample_index) {
            log_usage(database, &map);
        }
    }
}

/// `databases` has the id and the unreported running time of each.
fn select_due_databases<T>(
    databases: impl Iterator<Item = (T, DatabaseId, Duration)>,
    sample_index: u64,
) -> impl Iterator<Item = T> {
    let (due, mut others): (Vec<_>, Vec<_>) = databases
        .partition(|(_, id, _)| id.0 % SAMPLES_PER_RECORD == sample_index % SAMPLES_PER_RECORD);
    others.sort_unstable_by_key(|&(.., running_time)| Reverse(running_time));
    others.truncate(EARLY_RECORD_COUNT);
    due.into_iter().chain(others).map(|(database, ..)| database)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_the_busiest_databases_before_their_turn() {
        let databases = (0..100).map(|id| (id, DatabaseId(id), Duration::from_millis(id)));
        let mut actual = Vec::from_iter(select_due_databases(databases, 31));
        actual.sort_unstable();
        assert_eq!(actual, Vec::from_iter([1, 31, 61].into_iter().chain(67..100)));
    }
}
