//! Cumulative counts of device operations and cache look-ups.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, ensure};
use celldb_launcher::LocalNode;
use futures_util::future::join_all;
use rustix::fs::{major, minor};

use crate::table::write_field;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const CACHE_COUNTERS: [[&str; 2]; 2] = [
    ["celldb_compute_page_hits_total", "celldb_compute_page_misses_total"],
    ["celldb_log_page_hits_total", "celldb_log_page_misses_total"],
];
/// A name, its field in a block device's `stat` file, and the field's unit.
const DEVICE_COUNTERS: [(&str, usize, u64); 4] = [
    ("device_reads", 0, 1),
    ("device_read_bytes", 2, 512),
    ("device_writes", 4, 1),
    ("device_written_bytes", 6, 512),
];

pub type Counters = BTreeMap<&'static str, u64>;

/// Its counts include the operations of every process of the machine.
#[derive(Clone, Debug)]
pub struct BlockDevice {
    statistics_path: PathBuf,
}

impl BlockDevice {
    pub fn find_by_file(path: &Path) -> anyhow::Result<Self> {
        let device =
            fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?.dev();
        let statistics_path =
            PathBuf::from(format!("/sys/dev/block/{}:{}/stat", major(device), minor(device)));
        ensure!(statistics_path.exists(), "{} is not on a block device", path.display());
        Ok(Self { statistics_path })
    }

    pub fn read_counters(&self) -> Counters {
        let text = fs::read_to_string(&self.statistics_path).unwrap_or_default();
        let fields: Vec<u64> = text.split_whitespace().flat_map(str::parse).collect();
        DEVICE_COUNTERS
            .iter()
            .filter_map(|&(name, index, unit)| Some((name, fields.get(index)? * unit)))
            .collect()
    }
}

/// The latest cache counters of each node. A dark node keeps those that it last reported.
#[derive(Default)]
pub struct CacheCounters(RefCell<BTreeMap<(&'static str, String), u64>>);

impl CacheCounters {
    pub async fn keep_sampling(&self, nodes: &[LocalNode]) -> Infallible {
        loop {
            tokio::join!(self.sample_nodes(nodes), tokio::time::sleep(SAMPLE_INTERVAL));
        }
    }

    pub async fn sample_nodes(&self, nodes: &[LocalNode]) {
        let sample_node = async |node: &LocalNode| {
            let request =
                celldb_transport::read_counters(&node.address, CACHE_COUNTERS.as_flattened());
            if let Ok(Ok(counts)) = tokio::time::timeout(SAMPLE_INTERVAL, request).await {
                let entries =
                    counts.into_iter().map(|(name, count)| ((name, node.name.clone()), count));
                self.0.borrow_mut().extend(entries);
            }
        };
        join_all(nodes.iter().map(sample_node)).await;
    }

    pub fn add_to(&self, counters: &mut Counters) {
        for ((name, _), count) in self.0.borrow().iter() {
            *counters.entry(name).or_default() += count;
        }
    }
}

/// Writes the lines of a report for those counters that `counts_per_request` has.
pub fn write_counters(
    formatter: &mut fmt::Formatter<'_>,
    counts_per_request: &BTreeMap<&str, f64>,
) -> fmt::Result {
    if let [Some(reads), Some(read_bytes), Some(writes), Some(written_bytes)] =
        DEVICE_COUNTERS.map(|(name, ..)| counts_per_request.get(name))
    {
        let (total, read_kib, written_kib) =
            (reads + writes, read_bytes / 1024.0, written_bytes / 1024.0);
        let parts = format!(
            "{reads:.2} reads, {read_kib:.1} KiB; {writes:.2} writes, {written_kib:.1} KiB"
        );
        write_field(formatter, "device operations", format!("{total:.2} per request ({parts})"))?;
    }
    for (label, names) in ["compute cache", "log node cache"].into_iter().zip(CACHE_COUNTERS) {
        if let [Some(hits), Some(misses)] = names.map(|name| counts_per_request.get(name)) {
            let percent = 100.0 * hits / (hits + misses);
            write_field(
                formatter,
                label,
                format!("{percent:.1}% hits, {misses:.2} misses per request"),
            )?;
        }
    }
    Ok(())
}
