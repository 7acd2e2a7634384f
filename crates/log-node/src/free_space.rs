//! The free space of the file system that holds a log node's data. See `journal/full-disk.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use celldb_config::{NodeConfig, RegionConfig};
use celldb_protocol::ZONE_COUNT;
use celldb_protocol::map::Role;
use celldb_replication::{FreeSpace, LogServer};

use crate::emergency_space::EmergencySpace;

/// Writes are refused with less free space than this, or than an eighth of a smaller file system.
/// The reserve holds the commits in flight, takeovers, and the pages that are yet to be written.
const RESERVE_BYTES: u64 = 256 << 20;
/// Each further log node on the file system may still write a cache of pages and a log segment.
const RESERVE_BYTES_PER_NEIGHBOR: u64 = 64 << 20;
/// With less space than this many [`RESERVE_BYTES`] above the reserve, records are not kept for the
/// archiver, so that an archive outage never leads to refused writes.
const SCARCE_RESERVE_COUNT: u64 = 3;

pub(crate) struct FreeSpaceMonitor {
    directory: File,
    /// The log nodes that use this file system, including this one.
    node_count: u64,
    emergency_space: Arc<EmergencySpace>,
}

impl FreeSpaceMonitor {
    pub fn open(
        config: &RegionConfig,
        node: &NodeConfig,
        emergency_space: Arc<EmergencySpace>,
    ) -> io::Result<Self> {
        let device = find_device(&node.data_dir);
        let nodes = config.list_nodes().filter(|(_, other)| {
            other.role == Role::Log
                && other.address.host == node.address.host
                && find_device(&other.data_dir) == device
        });
        let node_count = nodes.count() as u64;
        if let Some(device) = device {
            celldb_transport::monitor_device(device, node_count);
        }
        Ok(Self { directory: File::open(&node.data_dir)?, node_count, emergency_space })
    }

    /// Reports a file system that is smaller than planned. The node runs on it all the same, because
    /// the retention policy follows the real space.
    pub fn check_disk_size(&self, required_bytes: u64) -> io::Result<()> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        let privileged_block_count = usage.f_bfree.saturating_sub(usage.f_bavail);
        let block_count = usage.f_blocks.saturating_sub(privileged_block_count);
        let disk_bytes = block_count * usage.f_frsize / self.node_count;
        let missing_bytes = required_bytes.saturating_sub(disk_bytes);
        metrics::gauge!("celldb_log_node_missing_disk_bytes").set(missing_bytes as f64);
        if missing_bytes > 0 {
            tracing::warn!(
                disk_bytes,
                required_bytes,
                "the disk is too small for page_disk_mib and the log of planned_outage_hours"
            );
        }
        Ok(())
    }

    pub fn update_server(&self, server: &mut LogServer) -> io::Result<()> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        let (free_bytes, total_bytes) =
            (usage.f_bavail * usage.f_frsize, usage.f_blocks * usage.f_frsize);
        celldb_transport::record_usage(total_bytes.saturating_sub(free_bytes), total_bytes);
        let capacity_bytes = total_bytes - compute_reserve_bytes(total_bytes, self.node_count);
        metrics::gauge!("celldb_log_node_disk_usage_ratio")
            .set(total_bytes.saturating_sub(free_bytes) as f64 / capacity_bytes as f64);
        server.set_free_space(classify_space(free_bytes, total_bytes, self.node_count));
        self.emergency_space.refill_space(free_bytes)
    }
}

/// Returns the device of `path`, or of its nearest ancestor if its node has not created it yet.
fn find_device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|path| path.metadata().ok()).map(|metadata| metadata.dev())
}

fn compute_reserve_bytes(total_bytes: u64, node_count: u64) -> u64 {
    let limit_bytes = |bytes: u64| bytes.min(total_bytes / 8);
    limit_bytes(RESERVE_BYTES) + limit_bytes((node_count - 1) * RESERVE_BYTES_PER_NEIGHBOR)
}

fn classify_space(free_bytes: u64, total_bytes: u64, node_count: u64) -> FreeSpace {
    let usable_bytes = free_bytes.saturating_sub(compute_reserve_bytes(total_bytes, node_count));
    // A commit goes to two logs and one page file per zone. The pages count twice, because those of
    // the previous commit may not have been written yet.
    let (log_count, page_file_count) =
        (node_count.min(2 * ZONE_COUNT as u64), node_count.min(ZONE_COUNT as u64));
    let max_commit_bytes = usable_bytes / (log_count + 2 * page_file_count);
    FreeSpace {
        usable_bytes,
        node_count,
        is_scarce: usable_bytes < SCARCE_RESERVE_COUNT * compute_reserve_bytes(total_bytes, 1),
        max_commit_mib: u32::try_from(max_commit_bytes >> 20).unwrap_or(u32::MAX),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scales_reserve_and_commit_size_with_nodes_on_file_system() {
        let classify = |free_mib: u64, total_mib: u64, node_count| {
            let space = classify_space(free_mib << 20, total_mib << 20, node_count);
            (space.usable_bytes == 0, space.is_scarce, space.max_commit_mib)
        };
        assert_eq!(classify(256, 8192, 1), (true, true, 0));
        assert_eq!(classify(1024, 8192, 1), (false, false, 256));
        assert_eq!(classify(768, 8192, 9), (true, true, 0));
        assert_eq!(classify(1368, 8192, 9), (false, true, 50));
        assert_eq!(classify(140, 512, 9), (false, true, 1));
    }
}
