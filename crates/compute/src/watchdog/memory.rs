//! Detects a database that is about to exhaust the memory, since the kernel kills without notice.
//!
//! Growth between two samples counts for the database whose requests have allocated most of it.
//! Without one, it counts for the database that is running at the sample, on the event loop or on a
//! worker. It covers the memory that no account is charged for.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use celldb_config::CellSettings;
use celldb_engine::find_newest_job_database;
use celldb_protocol::DatabaseId;
use celldb_session::take_largest_allocation;
use celldb_transport::{read_resident_bytes, record_usage};
use rustc_hash::FxHashMap;

/// A shortage is not attributed to a database that has added less.
const MIN_GROWTH_BYTES: u64 = 128 << 20;
/// From this part of the memory limit on, the statements of the main cause are cancelled.
const CANCELLATION_PERCENT: u64 = 90;
/// From this part on it is a crash, if cancellation has not stopped the growth.
const EXHAUSTION_PERCENT: u64 = 97;
/// A statement may add this part of the memory limit before a cancellation reaches it. It is less than
/// the distance between the two thresholds, so it does not delay the report of a steady growth.
const STEP_PERCENT: u64 = 5;
/// The bounds of that part. The upper one is two values of the largest size.
const MIN_STEP_BYTES: u64 = 32 << 20;
const MAX_STEP_BYTES: u64 = 128 << 20;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum MemoryAction {
    CancelStatements(DatabaseId),
    ReportCrash(DatabaseId),
}

pub(super) struct MemoryMonitor {
    limit_bytes: u64,
    session_memory_bytes: u64,
    /// The size of the page cache, which has its own bound and counts for no database.
    cache_bytes: Arc<AtomicU64>,
    fault_counts: FaultCounts,
    tracker: GrowthTracker,
}

impl MemoryMonitor {
    pub fn new(settings: &CellSettings, cache_bytes: Arc<AtomicU64>) -> Self {
        Self {
            limit_bytes: settings.get_compute_memory_limit_bytes(),
            session_memory_bytes: settings.get_session_memory_bytes(),
            cache_bytes,
            fault_counts: FaultCounts::default(),
            tracker: GrowthTracker::new(read_node_bytes(settings)),
        }
    }

    pub fn take_sample(&mut self, running_database: Option<DatabaseId>) -> Option<MemoryAction> {
        let running_database = self.find_allocating_job().or(running_database);
        let resident_bytes = read_resident_bytes();
        let working_bytes = resident_bytes.saturating_sub(self.cache_bytes.load(Ordering::Relaxed));
        record_usage(working_bytes, self.session_memory_bytes);
        let allocator = self.tracker.find_allocator(working_bytes, take_largest_allocation());
        self.tracker.handle_sample(working_bytes, allocator.or(running_database), || {
            let max_bytes = read_available_bytes().map_or(u64::MAX, |free| resident_bytes + free);
            100 * resident_bytes / self.limit_bytes.min(max_bytes).max(1)
        })
    }

    /// Returns the database of a job, if other threads have touched more new pages than the event loop.
    fn find_allocating_job(&mut self) -> Option<DatabaseId> {
        let database = find_newest_job_database()?;
        let previous = std::mem::replace(&mut self.fault_counts, FaultCounts::read()?);
        let FaultCounts { process, event_loop } = self.fault_counts;
        (process - previous.process > 2 * (event_loop - previous.event_loop)).then_some(database)
    }
}

/// The numbers of minor page faults.
#[derive(Clone, Copy, Default)]
struct FaultCounts {
    process: u64,
    event_loop: u64,
}

impl FaultCounts {
    fn read() -> Option<Self> {
        const FIELD_INDEX_AFTER_NAME: usize = 7;
        let read_count = |path: &str| {
            let text = fs::read_to_string(path).ok()?;
            text.rsplit_once(')')?.1.split_whitespace().nth(FIELD_INDEX_AFTER_NAME)?.parse().ok()
        };
        let main_thread_path = format!("/proc/self/task/{}/stat", std::process::id());
        Some(Self {
            process: read_count("/proc/self/stat")?,
            event_loop: read_count(&main_thread_path)?,
        })
    }
}

struct GrowthTracker {
    /// See [`STEP_PERCENT`].
    max_step_bytes: u64,
    working_bytes: u64,
    /// At most one entry per database that has run on this node.
    growths: FxHashMap<DatabaseId, u64>,
    /// The database that was cancelled in the current shortage, and its growth at the first time.
    cancellation: Option<(DatabaseId, u64)>,
}

impl GrowthTracker {
    fn new(limit_bytes: u64) -> Self {
        let max_step_bytes =
            (limit_bytes / 100 * STEP_PERCENT).clamp(MIN_STEP_BYTES, MAX_STEP_BYTES);
        Self { max_step_bytes, working_bytes: 0, growths: FxHashMap::default(), cancellation: None }
    }

    /// Returns the database of `allocation`, if that is at least half of the growth to `working_bytes`.
    fn find_allocator(
        &self,
        working_bytes: u64,
        allocation: Option<(DatabaseId, u64)>,
    ) -> Option<DatabaseId> {
        let (database, byte_count) = allocation?;
        (2 * byte_count >= working_bytes.saturating_sub(self.working_bytes)).then_some(database)
    }

    /// `get_used_percent` returns the resident size as a part of the memory limit.
    fn handle_sample(
        &mut self,
        working_bytes: u64,
        running_database: Option<DatabaseId>,
        get_used_percent: impl FnOnce() -> u64,
    ) -> Option<MemoryAction> {
        let has_grown = working_bytes > self.working_bytes;
        self.attribute_change(working_bytes, running_database);
        let previous_cancellation = self.cancellation.take();
        let (database, growth) = self.find_main_cause()?;
        let used_percent = Some(get_used_percent()).filter(|used| *used >= CANCELLATION_PERCENT)?;
        self.cancellation = previous_cancellation.filter(|(cancelled, _)| *cancelled == database);
        if !has_grown || running_database != Some(database) {
            return None;
        }
        let (_, cancelled_growth) = *self.cancellation.get_or_insert((database, growth));
        if used_percent < EXHAUSTION_PERCENT || growth <= cancelled_growth + self.max_step_bytes {
            return Some(MemoryAction::CancelStatements(database));
        }
        self.growths.remove(&database);
        Some(MemoryAction::ReportCrash(database))
    }

    /// A decrease counts in full for every database, so that noise accumulates for none.
    fn attribute_change(&mut self, working_bytes: u64, running_database: Option<DatabaseId>) {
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

    fn find_main_cause(&self) -> Option<(DatabaseId, u64)> {
        let min_bytes = MIN_GROWTH_BYTES.max(self.working_bytes / 2);
        let mut growths = self.growths.iter().map(|(database, growth)| (*database, *growth));
        growths.find(|(_, growth)| *growth > min_bytes)
    }
}

/// Returns the memory that the node has for transactions and running statements.
pub(crate) fn get_working_capacity(settings: &CellSettings) -> u64 {
    let node_bytes = read_node_bytes(settings);
    node_bytes - settings.get_compute_cache_bytes().min(node_bytes / 2)
}

fn read_node_bytes(settings: &CellSettings) -> u64 {
    let machine_bytes = read_memory_counter("MemTotal:").unwrap_or(u64::MAX);
    settings.get_compute_memory_limit_bytes().min(machine_bytes)
}

fn read_available_bytes() -> Option<u64> {
    read_memory_counter("MemAvailable:")
}

fn read_memory_counter(label: &str) -> Option<u64> {
    let text = fs::read_to_string("/proc/meminfo").ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(label))?;
    Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CANCEL: Option<MemoryAction> = Some(MemoryAction::CancelStatements(DatabaseId(1)));
    const REPORT: Option<MemoryAction> = Some(MemoryAction::ReportCrash(DatabaseId(1)));

    /// Returns a function of the size in MiB and the running database, for a limit of 1,000 MiB.
    fn create_sampler() -> impl FnMut(u64, Option<u64>) -> Option<MemoryAction> {
        let mut tracker = GrowthTracker::new(1000 << 20);
        move |mib, database| tracker.handle_sample(mib << 20, database.map(DatabaseId), || mib / 10)
    }

    #[test]
    fn attributes_no_shortage_to_a_database_that_has_added_little() {
        let mut sample = create_sampler();
        assert_eq!(sample(600, None), None);
        for _ in 0..100 {
            assert_eq!((sample(1000, Some(1)), sample(600, None)), (None, None));
        }
    }

    #[test]
    fn reports_a_crash_only_if_growth_continues_after_a_cancellation() {
        let mut sample = create_sampler();
        assert_eq!(sample(800, Some(1)), None);
        for _ in 0..3 {
            assert_eq!(sample(990, Some(1)), CANCEL);
            assert_eq!(sample(990, Some(1)), None);
            assert_eq!(sample(100, None), None);
        }
        assert_eq!(sample(900, Some(1)), CANCEL);
        assert_eq!(sample(960, Some(1)), CANCEL);
        assert_eq!(sample(970, Some(1)), REPORT);
        assert_eq!(sample(980, Some(1)), None);
    }

    #[test]
    fn allows_one_value_of_the_largest_size_after_a_cancellation() {
        let mut tracker = GrowthTracker::new(2000 << 20);
        let mut sample =
            |mib: u64| tracker.handle_sample(mib << 20, Some(DatabaseId(1)), || mib / 20);
        assert_eq!([1880, 1880 + 64, 1990].map(&mut sample), [CANCEL, CANCEL, REPORT]);
    }

    #[test]
    fn blames_the_database_that_allocates_and_not_the_one_that_runs() {
        let mut tracker = GrowthTracker::new(1000 << 20);
        let mut sample = |mib: u64, allocated_mib: u64| {
            let allocation = Some((DatabaseId(1), allocated_mib << 20));
            let database = tracker.find_allocator(mib << 20, allocation).or(Some(DatabaseId(2)));
            tracker.handle_sample(mib << 20, database, || mib / 10)
        };
        assert_eq!((sample(100, 1), sample(800, 600), sample(900, 100)), (None, None, CANCEL));
        assert_eq!(sample(950, 1), None);
    }

    #[test]
    fn reads_available_memory() {
        assert!(read_available_bytes().is_some_and(|bytes| bytes > 1 << 20));
    }
}
