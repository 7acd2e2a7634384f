//! What the page threads consume.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use metrics_exporter_prometheus::PrometheusHandle;
use rustix::fs::{major, minor};
use rustix::time::{ClockId, clock_gettime};

const SECTOR_BYTES: u64 = 512;

/// Returns counters of the device of `directory`, the CPU time of all other threads, and the
/// metrics of the page store.
pub fn read_counters(
    directory: &Path,
    metrics: &PrometheusHandle,
) -> anyhow::Result<BTreeMap<String, f64>> {
    let device = fs::metadata(directory)?.dev();
    let text =
        fs::read_to_string(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)))?;
    let fields = text.split_whitespace().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    let read_microseconds = |clock| {
        let time = clock_gettime(clock);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let totals = [
        ("reads", fields[0]),
        ("writes", fields[4]),
        ("bytes read", fields[2] * SECTOR_BYTES as f64),
        ("bytes written", fields[6] * SECTOR_BYTES as f64),
        (
            "µs of CPU",
            read_microseconds(ClockId::ProcessCPUTime) - read_microseconds(ClockId::ThreadCPUTime),
        ),
    ];
    let text = metrics.render();
    let samples = text.lines().filter_map(|line| {
        let (name, value) = line.strip_prefix("celldb_log_page_")?.split_once(' ')?;
        Some((name, value.parse().ok()?))
    });
    Ok(samples.chain(totals).map(|(name, value)| (name.to_owned(), value)).collect())
}

pub fn count_allocated_bytes(path: &Path) -> std::io::Result<u64> {
    if path.is_dir() {
        fs::read_dir(path)?.map(|entry| count_allocated_bytes(&entry?.path())).sum()
    } else {
        Ok(fs::metadata(path)?.blocks() * SECTOR_BYTES)
    }
}
