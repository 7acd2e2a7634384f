//! Measures the CPU, memory and disk use of this process.

use std::fs;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use celldb_protocol::admin::ProcessStatus;
use rustix::time::{ClockId, clock_gettime};

use crate::activity::get_activity;
use crate::cell_digests::add_latest_digests;
use crate::endpoint::Realm;
use crate::health::list_problems;
use crate::log_writer::count_dropped_lines;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

static USAGE_PERCENT: AtomicU32 = AtomicU32::new(0);

/// Publishes [`ProcessStatus::usage_percent`].
pub fn record_usage(used: u64, limit: u64) {
    USAGE_PERCENT.store((100.0 * used as f64 / limit as f64).ceil() as u32, Ordering::Relaxed);
}

/// The `stat` file of a block device, and the number of nodes that share it.
static DEVICE: OnceLock<(String, u64)> = OnceLock::new();

/// Names the source of [`ProcessStatus::device_operation_count`].
pub fn monitor_device(device: u64, node_count: u64) {
    let (major, minor) = (rustix::fs::major(device as _), rustix::fs::minor(device as _));
    DEVICE.get_or_init(|| (format!("/sys/dev/block/{major}:{minor}/stat"), node_count));
}

pub(crate) struct ProcessMonitor {
    start_time: Instant,
    /// The time of the last sample, and the CPU time that had been used by then.
    last_sample: (Instant, Duration),
    cpu_percent: u32,
    /// At the last sample, and per second before it.
    device_operation_counts: (u64, u64),
}

impl ProcessMonitor {
    pub fn new() -> Self {
        let start_time = Instant::now();
        Self {
            start_time,
            last_sample: (start_time, read_cpu_time()),
            cpu_percent: 0,
            device_operation_counts: (count_device_operations(), 0),
        }
    }

    pub fn take_sample(&mut self) {
        let (time, cpu_time) = (Instant::now(), read_cpu_time());
        let elapsed = (time - self.last_sample.0).max(SAMPLE_INTERVAL / 2);
        self.cpu_percent =
            (100.0 * (cpu_time - self.last_sample.1).div_duration_f64(elapsed)) as u32;
        self.last_sample = (time, cpu_time);
        let total_count = count_device_operations();
        let new_count = match self.device_operation_counts.0 {
            // The device was not monitored yet, and its counter includes all operations since the boot.
            0 => 0,
            previous_count => total_count.saturating_sub(previous_count),
        };
        self.device_operation_counts =
            (total_count, (new_count as f64 / elapsed.as_secs_f64()) as u64);
        metrics::counter!("celldb_process_cpu_milliseconds_total")
            .absolute(cpu_time.as_millis() as u64);
        metrics::gauge!("celldb_process_resident_bytes").set(read_resident_bytes() as f64);
        metrics::counter!("celldb_dropped_log_lines_total").absolute(count_dropped_lines() as u64);
    }

    pub fn get_status(&self, realm: &Realm) -> ProcessStatus {
        ProcessStatus {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            newest_format_version: crate::get_newest_format_version(),
            uptime: self.start_time.elapsed(),
            cpu_percent: self.cpu_percent,
            resident_bytes: read_resident_bytes(),
            usage_percent: USAGE_PERCENT.load(Ordering::Relaxed),
            device_operation_count: self.device_operation_counts.1,
            problems: list_problems(),
            activity: get_activity(),
            peer_addresses: realm
                .peers
                .iter()
                .map(|(&id, peer)| (id, peer.address.to_string()))
                .collect(),
            cell_digests: add_latest_digests(realm.cell_digests.clone()),
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

fn count_device_operations() -> u64 {
    let Some((path, node_count)) = DEVICE.get() else { return 0 };
    let stat = fs::read_to_string(path).unwrap_or_default();
    // Fields 1 and 5 count the completed reads and writes.
    let fields = stat.split_whitespace().step_by(4).take(2);
    fields.filter_map(|field| field.parse::<u64>().ok()).sum::<u64>() / node_count
}

pub fn read_resident_bytes() -> u64 {
    let statm = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let page_count = statm.split(' ').nth(1).and_then(|field| field.parse::<u64>().ok());
    page_count.unwrap_or(0) * rustix::param::page_size() as u64
}
