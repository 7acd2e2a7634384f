//! Tunable settings of one cell.

use std::ops::RangeInclusive;
use std::time::Duration;

use celldb_protocol::map::CapacityPlan;
use serde::{Deserialize, Serialize};

pub(crate) const MIB: u64 = 1 << 20;
const MIN_TRANSACTION_LIMIT_BYTES: u64 = 1 << 30;
/// From about nine seconds to a century.
pub(crate) const RESTORE_WINDOW_DAYS: RangeInclusive<f64> = 0.0001..=36_500.0;

/// The `[cells.settings]` table. Every field is optional in the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CellSettings {
    /// Number of placement groups. It is fixed when the cell first starts.
    pub group_count: u16,
    /// Heartbeat silence after which a successor takes over a compute node's groups.
    pub failure_timeout_ms: u64,
    /// Whether compute nodes answer reads under a lease, which saves a quorum round per read. It is
    /// off because a clock that stops or jumps can then cause a stale read, and because a takeover
    /// after a crash waits for the lease. Turn it on where read latency matters more, and no
    /// hypervisor stops a machine's clock. See `journal/read-leases.md`.
    pub read_leases: bool,
    /// How long a log node may be down before it is replaced, while its groups keep a quorum.
    pub replace_delay_ms: u64,
    /// Share of the time without idling at which a compute node passes groups to less busy nodes.
    pub busy_cpu_percent: u32,
    /// Page cache size of each compute node.
    pub compute_cache_mib: u64,
    /// Memory of each log node for pages and their indexes. By default the planned indexes fit.
    pub log_cache_mib: Option<u64>,
    /// Log size on each log node at which writes are refused. By default it follows from
    /// `planned_outage_hours`.
    pub log_disk_limit_mib: Option<u64>,
    /// How long the cell must serve its planned peak without a zone. 0 skips the checks of disk sizes.
    pub planned_outage_hours: f64,
    /// Client connections that each gateway accepts.
    pub max_client_connections: u32,
    /// Client connections that each gateway accepts for one database.
    pub max_database_connections: u32,
    /// Memory that the open transactions of one database may hold together.
    pub max_database_memory_mib: u64,
    /// Size at which a database can no longer grow.
    pub max_database_size_mib: u64,
    /// Sustained rate at which one database may write to the log.
    pub max_database_log_mib_per_second: u64,
    /// Memory at which a compute node would be killed, if its machine has more than that.
    pub compute_memory_limit_mib: Option<u64>,
    /// How often new commits are copied to the archive, if the cell has one.
    pub archive_interval_ms: u64,
    /// How long log nodes keep records that the cell no longer needs but the archive lacks.
    pub archive_retention_ms: u64,
    /// How far back a restore can go. Older objects of the archive are deleted.
    pub restore_window_days: f64,
    /// How often the archive is checked for damage, and its old objects are deleted.
    pub archive_check_interval_ms: u64,
    /// How far the clock of the archive's store may be from a log node's, and still confirm it.
    pub archive_clock_tolerance_ms: u64,
    /// Lets `celldb config check` accept a cell that has no backups.
    pub allow_no_archive: bool,
    /// For the capacity check: memory of each compute node for sessions, besides its page cache.
    pub session_memory_mib: u64,
    /// For the capacity check: disk space of each log node for pages, besides its log.
    pub page_disk_mib: u64,
    /// For the capacity check: the small reads and writes per second that each log node's disk sustains.
    pub disk_iops: u64,
    /// For the capacity check: the peak request rate of an average database.
    pub planned_requests_per_second: f64,
    /// For the capacity check: the peak request rate of the busiest database.
    pub planned_busiest_requests_per_second: Option<u32>,
    /// For the capacity check: the open connections of an average database.
    pub planned_connections: f64,
    /// For the capacity check: the size of an average database.
    pub planned_size_mib: f64,
    /// For the capacity check: the tables per database, counting a schema that tenants share once.
    pub planned_tables: f64,
}

impl Default for CellSettings {
    fn default() -> Self {
        Self {
            group_count: 64,
            failure_timeout_ms: 600,
            read_leases: false,
            replace_delay_ms: 600_000,
            busy_cpu_percent: 95,
            compute_cache_mib: 1024,
            log_cache_mib: None,
            log_disk_limit_mib: None,
            planned_outage_hours: 24.0,
            max_client_connections: 20_000,
            max_database_connections: 2_000,
            max_database_memory_mib: 2048,
            max_database_size_mib: 1 << 20,
            max_database_log_mib_per_second: 256,
            compute_memory_limit_mib: None,
            archive_interval_ms: 5000,
            archive_retention_ms: 86_400_000,
            restore_window_days: 35.0,
            archive_check_interval_ms: 3_600_000,
            archive_clock_tolerance_ms: 1000,
            allow_no_archive: false,
            session_memory_mib: 1024,
            page_disk_mib: 128 * 1024,
            disk_iops: 20_000,
            planned_requests_per_second: 1.0,
            planned_busiest_requests_per_second: None,
            planned_connections: 2.0,
            planned_size_mib: 10.0,
            planned_tables: 10.0,
        }
    }
}

impl CellSettings {
    pub fn get_failure_timeout(&self) -> Duration {
        Duration::from_millis(self.failure_timeout_ms)
    }

    pub fn get_replace_delay(&self) -> Duration {
        Duration::from_millis(self.replace_delay_ms)
    }

    pub fn get_archive_interval(&self) -> Duration {
        Duration::from_millis(self.archive_interval_ms)
    }

    /// A short restore window needs more frequent checks, because each also expires objects.
    pub fn get_archive_check_interval(&self) -> Duration {
        Duration::from_millis(self.archive_check_interval_ms).min(self.get_restore_window() / 4)
    }

    pub fn get_archive_clock_tolerance(&self) -> Duration {
        Duration::from_millis(self.archive_clock_tolerance_ms)
    }

    pub fn get_archive_retention(&self) -> Duration {
        Duration::from_millis(self.archive_retention_ms)
    }

    /// # Panics
    /// Panics if `restore_window_days` is outside its range, which validation excludes.
    pub fn get_restore_window(&self) -> Duration {
        Duration::from_hours(24).mul_f64(self.restore_window_days)
    }

    pub fn get_compute_cache_bytes(&self) -> u64 {
        self.compute_cache_mib * MIB
    }

    pub fn get_max_database_memory_bytes(&self) -> u64 {
        self.max_database_memory_mib * MIB
    }

    /// Returns the limit on the existing pages that one transaction changes.
    pub fn get_max_transaction_bytes(&self) -> u64 {
        (self.get_max_database_memory_bytes() / 2).max(MIN_TRANSACTION_LIMIT_BYTES)
    }

    pub fn get_max_database_bytes(&self) -> u64 {
        self.max_database_size_mib * MIB
    }

    pub fn get_max_database_log_bytes_per_second(&self) -> u64 {
        self.max_database_log_mib_per_second * MIB
    }

    pub fn get_compute_memory_limit_bytes(&self) -> u64 {
        self.compute_memory_limit_mib.map_or(u64::MAX, |limit| limit * MIB)
    }

    pub fn get_session_memory_bytes(&self) -> u64 {
        self.session_memory_mib * MIB
    }

    pub fn build_capacity_plan(&self) -> CapacityPlan {
        let get_total = |average: f64| (average * CapacityPlan::DATABASE_COUNT).round() as u64;
        CapacityPlan {
            requests_per_second: get_total(self.planned_requests_per_second),
            connection_count: get_total(self.planned_connections),
            size_mib: get_total(self.planned_size_mib),
            max_client_connections: self.max_client_connections.into(),
            session_memory_mib: self.session_memory_mib,
            page_disk_mib: self.page_disk_mib,
            disk_iops: self.disk_iops,
            compute_cache_mib: self.compute_cache_mib,
            table_count: get_total(self.planned_tables),
            log_cache_mib: self.log_cache_mib,
        }
    }

    /// Returns each setting's name, value and permitted range, for validation.
    pub(crate) fn list_ranges(&self) -> Vec<(&'static str, u64, RangeInclusive<u64>)> {
        vec![
            ("group_count", self.group_count.into(), 2..=1024),
            ("failure_timeout_ms", self.failure_timeout_ms, 100..=60_000),
            ("replace_delay_ms", self.replace_delay_ms, 100..=7 * 86_400_000),
            ("busy_cpu_percent", self.busy_cpu_percent.into(), 1..=1000),
            ("compute_cache_mib", self.compute_cache_mib, 1..=1 << 24),
            ("log_cache_mib", self.log_cache_mib.unwrap_or(1), 1..=1 << 24),
            ("log_disk_limit_mib", self.log_disk_limit_mib.unwrap_or(16), 16..=1 << 30),
            ("max_database_connections", self.max_database_connections.into(), 1..=1_000_000),
            ("max_client_connections", self.max_client_connections.into(), 1..=1_000_000),
            ("max_database_memory_mib", self.max_database_memory_mib, 1..=1 << 24),
            ("max_database_size_mib", self.max_database_size_mib, 1..=1 << 23),
            ("max_database_log_mib_per_second", self.max_database_log_mib_per_second, 1..=1 << 20),
            (
                "compute_memory_limit_mib",
                self.compute_memory_limit_mib.unwrap_or(1 << 24),
                64..=1 << 24,
            ),
            ("archive_interval_ms", self.archive_interval_ms, 100..=3_600_000),
            ("archive_check_interval_ms", self.archive_check_interval_ms, 100..=86_400_000),
            ("archive_clock_tolerance_ms", self.archive_clock_tolerance_ms, 1000..=86_400_000),
            ("archive_retention_ms", self.archive_retention_ms, 0..=7 * 86_400_000),
            ("session_memory_mib", self.session_memory_mib, 1..=1 << 24),
            ("page_disk_mib", self.page_disk_mib, 1..=1 << 42),
            ("disk_iops", self.disk_iops, 1..=1 << 30),
        ]
    }

    /// Returns the name and value of each setting that may be any non-negative number.
    pub(crate) fn list_averages(&self) -> [(&'static str, f64); 5] {
        [
            ("planned_outage_hours", self.planned_outage_hours),
            ("planned_requests_per_second", self.planned_requests_per_second),
            ("planned_connections", self.planned_connections),
            ("planned_size_mib", self.planned_size_mib),
            ("planned_tables", self.planned_tables),
        ]
    }
}
