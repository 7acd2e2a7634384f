//! Measures the CPU and memory use of this process.

use std::fs;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use celldb_protocol::admin::ProcessStatus;
use rustix::time::{ClockId, clock_gettime};

use crate::activity::get_activity;
use crate::endpoint::Realm;
use crate::health::list_problems;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

static USAGE_PERCENT: AtomicU32 = AtomicU32::new(0);

/// Publishes [`ProcessStatus::usage_percent`].
pub fn record_usage(used: u64, limit: u64) {
    USAGE_PERCENT.store((100.0 * used as f64 / limit as f64).ceil() as u32, Ordering::Relaxed);
}

pub(crate) struct ProcessMonitor {
    start_time: Instant,
    /// The time of the last sample, and the CPU time that had been used by then.
    last_sample: (Instant, Duration),
    cpu_percent: u32,
}

impl ProcessMonitor {
    pub fn new() -> Self {
        let start_time = Instant::now();
        Self { start_time, last_sample: (start_time, read_cpu_time()), cpu_percent: 0 }
    }

    pub fn take_sample(&mut self) {
        let (time, cpu_time) = (Instant::now(), read_cpu_time());
        let elapsed = (time - self.last_sample.0).max(SAMPLE_INTERVAL / 2);
        self.cpu_percent =
            (100.0 * (cpu_time - self.last_sample.1).div_duration_f64(elapsed)) as u32;
        self.last_sample = (time, cpu_time);
        metrics::counter!("celldb_process_cpu_milliseconds_total")
            .absolute(cpu_time.as_millis() as u64);
        metrics::gauge!("celldb_process_resident_bytes").set(read_resident_bytes() as f64);
    }

    pub fn get_status(&self, realm: &Realm) -> ProcessStatus {
        ProcessStatus {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            uptime: self.start_time.elapsed(),
            cpu_percent: self.cpu_percent,
            resident_bytes: read_resident_bytes(),
            usage_percent: USAGE_PERCENT.load(Ordering::Relaxed),
            problems: list_problems(),
            activity: get_activity(),
            peer_addresses: realm
                .peers
                .iter()
                .map(|(&id, peer)| (id, peer.address.to_string()))
                .collect(),
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

pub fn read_resident_bytes() -> u64 {
    let statm = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let page_count = statm.split(' ').nth(1).and_then(|field| field.parse::<u64>().ok());
    page_count.unwrap_or(0) * rustix::param::page_size() as u64
}
