//! Detects a database that is about to exhaust the memory, since the kernel kills without notice.
//!
//! It works like a sampling profiler: growth counts for the database that is running at a sample.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use celldb_config::CellSettings;
use celldb_protocol::DatabaseId;
use celldb_transport::{read_resident_bytes, record_usage};
use rustc_hash::FxHashMap;

/// A database that has added less is innocent, however little memory is left.
const MIN_GROWTH_BYTES: u64 = 128 << 20;
const EXHAUSTION_PERCENT: u64 = 90;

pub(super) struct MemoryMonitor {
    limit_bytes: u64,
    session_memory_bytes: u64,
    /// The size of the page cache, which has its own bound and counts for nobody.
    cache_bytes: Arc<AtomicU64>,
    ledger: GrowthLedger,
}

impl MemoryMonitor {
    pub fn new(settings: &CellSettings, cache_bytes: Arc<AtomicU64>) -> Self {
        Self {
            limit_bytes: settings.get_compute_memory_limit_bytes(),
            session_memory_bytes: settings.get_session_memory_bytes(),
            cache_bytes,
            ledger: GrowthLedger::default(),
        }
    }

    /// Returns the database that has caused most of the memory use, if little memory is left.
    pub fn take_sample(&mut self, running_database: Option<DatabaseId>) -> Option<DatabaseId> {
        let resident_bytes = read_resident_bytes();
        let working_bytes = resident_bytes.saturating_sub(self.cache_bytes.load(Ordering::Relaxed));
        record_usage(working_bytes, self.session_memory_bytes);
        self.ledger.record_sample(working_bytes, running_database);
        let database = self.ledger.find_main_cause()?;
        let reachable_bytes = read_available_bytes().map_or(u64::MAX, |free| resident_bytes + free);
        if resident_bytes < self.limit_bytes.min(reachable_bytes) / 100 * EXHAUSTION_PERCENT {
            return None;
        }
        self.ledger.growths.remove(&database);
        Some(database)
    }
}

#[derive(Default)]
struct GrowthLedger {
    working_bytes: u64,
    /// At most one entry per database that has run on this node.
    growths: FxHashMap<DatabaseId, u64>,
}

impl GrowthLedger {
    /// A decrease counts in full for every database, so that noise accumulates for none.
    fn record_sample(&mut self, working_bytes: u64, running_database: Option<DatabaseId>) {
        let previous_bytes = std::mem::replace(&mut self.working_bytes, working_bytes);
        if working_bytes < previous_bytes {
            self.growths.retain(|_, growth| {
                *growth = growth.saturating_sub(previous_bytes - working_bytes);
                *growth > 0
            });
        } else if let Some(database) = running_database {
            *self.growths.entry(database).or_default() += working_bytes - previous_bytes;
        }
    }

    fn find_main_cause(&self) -> Option<DatabaseId> {
        let min_bytes = MIN_GROWTH_BYTES.max(self.working_bytes / 2);
        self.growths.iter().find(|(_, growth)| **growth > min_bytes).map(|(database, _)| *database)
    }
}

fn read_available_bytes() -> Option<u64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("MemAvailable:"))?;
    Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_only_a_database_that_has_added_most_of_the_memory() {
        let mut ledger = GrowthLedger::default();
        let mut record = |mib: u64, database: Option<u64>| {
            ledger.record_sample(mib << 20, database.map(DatabaseId));
            ledger.find_main_cause()
        };
        assert_eq!(record(500, None), None);
        for _ in 0..100 {
            assert_eq!((record(600, Some(1)), record(500, None)), (None, None));
        }
        assert_eq!(record(900, Some(2)), None);
        assert_eq!(record(1100, Some(2)), Some(DatabaseId(2)));
        assert_eq!(record(500, Some(1)), None);
    }

    #[test]
    fn reads_available_memory() {
        assert!(read_available_bytes().is_some_and(|bytes| bytes > 1 << 20));
    }
}
