//! The free space of the file systems that hold a log node's data. See `journal/full-disk.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use celldb_config::{NodeConfig, RegionConfig};
use celldb_protocol::ZONE_COUNT;
use celldb_protocol::map::Role;
use celldb_replication::{FreeSpace, LogServer};
use celldb_storage::{PageCommand, PageSpace};

use crate::emergency_space::EmergencySpace;
use crate::{LOG_DIRECTORY, PAGE_DIRECTORY, PageThread};

/// Writes are refused with less free space than this, or than an eighth of a smaller file system.
/// The reserve holds the commits in flight, takeovers, and the pages that are yet to be written.
const RESERVE_BYTES: u64 = 256 << 20;
/// Each further log node on the file system may still write a cache of pages and a log segment.
const RESERVE_BYTES_PER_NEIGHBOR: u64 = 64 << 20;
/// With less space than this many [`RESERVE_BYTES`] above the reserve, records are not kept for the
/// archiver, so that an archive outage never leads to refused writes.
const SCARCE_RESERVE_COUNT: u64 = 3;

pub(crate) struct FreeSpaceMonitor {
    log_file_system: FileSystem,
    page_file_system: FileSystem,
    emergency_space: Arc<EmergencySpace>,
}

struct FileSystem {
    directory: File,
    device: Option<u64>,
    /// The log nodes that use it, including this one.
    node_count: u64,
}

/// The state of a [`FileSystem`] at one moment.
struct Usage {
    free_bytes: u64,
    total_bytes: u64,
    reserve_bytes: u64,
    space: FreeSpace,
}

impl FileSystem {
    fn open(config: &RegionConfig, node: &NodeConfig, subdirectory: &str) -> io::Result<Self> {
        let path = node.data_dir.join(subdirectory);
        let device = find_device(&path);
        let nodes = config.list_nodes().filter(|(_, other)| {
            other.role == Role::Log
                && other.address.host == node.address.host
                && [LOG_DIRECTORY, PAGE_DIRECTORY]
                    .iter()
                    .any(|name| find_device(&other.data_dir.join(name)) == device)
        });
        Ok(Self { directory: File::open(path)?, device, node_count: nodes.count() as u64 })
    }

    /// Returns this node's share of the size.
    fn get_share_bytes(&self) -> io::Result<u64> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        let privileged_block_count = usage.f_bfree.saturating_sub(usage.f_bavail);
        let block_count = usage.f_blocks.saturating_sub(privileged_block_count);
        Ok(block_count * usage.f_frsize / self.node_count)
    }

    fn measure_usage(&self) -> io::Result<Usage> {
        let usage = rustix::fs::fstatvfs(&self.directory)?;
        let (free_bytes, total_bytes) =
            (usage.f_bavail * usage.f_frsize, usage.f_blocks * usage.f_frsize);
        let reserve_bytes = compute_reserve_bytes(total_bytes, self.node_count);
        let space = classify_space(free_bytes, total_bytes, self.node_count);
        Ok(Usage { free_bytes, total_bytes, reserve_bytes, space })
    }
}

impl Usage {
    fn get_used_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.free_bytes)
    }

    /// Returns 1 at the reserve.
    fn get_ratio(&self) -> f64 {
        self.get_used_bytes() as f64 / (self.total_bytes - self.reserve_bytes) as f64
    }
}

impl FreeSpaceMonitor {
    pub fn open(
        config: &RegionConfig,
        node: &NodeConfig,
        emergency_space: Arc<EmergencySpace>,
    ) -> io::Result<Self> {
        let log_file_system = FileSystem::open(config, node, LOG_DIRECTORY)?;
        let page_file_system = FileSystem::open(config, node, PAGE_DIRECTORY)?;
        if let Some(device) = page_file_system.device {
            celldb_transport::monitor_device(device, page_file_system.node_count);
        }
        Ok(Self { log_file_system, page_file_system, emergency_space })
    }

    /// Reports a disk that is smaller than planned. The node runs on it all the same, because the
    /// retention policy follows the real space.
    pub fn check_disk_size(&self, required_bytes: u64) -> io::Result<()> {
        let mut disk_bytes = self.page_file_system.get_share_bytes()?;
        if self.log_file_system.device != self.page_file_system.device {
            disk_bytes += self.log_file_system.get_share_bytes()?;
        }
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

    pub fn report_space(
        &self,
        server: &mut LogServer,
        page_thread: &mut PageThread,
    ) -> io::Result<()> {
        let (log, pages) =
            (self.log_file_system.measure_usage()?, self.page_file_system.measure_usage()?);
        let fullest = if log.get_ratio() > pages.get_ratio() { &log } else { &pages };
        celldb_transport::record_usage(fullest.get_used_bytes(), fullest.total_bytes);
        metrics::gauge!("celldb_log_node_disk_usage_ratio").set(fullest.get_ratio());
        server.set_free_space(FreeSpace {
            usable_log_bytes: log.space.usable_log_bytes,
            is_scarce: log.space.is_scarce || pages.space.is_scarce,
            max_commit_mib: log.space.max_commit_mib.min(pages.space.max_commit_mib),
            max_freeing_commit_mib: log.space.max_freeing_commit_mib,
            ..pages.space
        });
        let space = PageSpace { free_bytes: pages.free_bytes, reserve_bytes: pages.reserve_bytes };
        let mut commands = vec![PageCommand::ReportSpace(space)];
        if let Some(map) = server.get_map().filter(|_| space.is_below_reserve()) {
            commands.push(PageCommand::DiscardDeletedDatabases(map.clone()));
        }
        page_thread.submit_commands(commands, false);
        self.emergency_space.refill_space(log.free_bytes)
    }
}

/// Returns `data_dir`, or its `log/` if that is another file system.
pub(crate) fn find_emergency_directory(data_dir: &Path) -> PathBuf {
    let log_directory = data_dir.join(LOG_DIRECTORY);
    if find_device(&log_directory) == find_device(data_dir) {
        data_dir.into()
    } else {
        log_directory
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
    let reserve_bytes = compute_reserve_bytes(total_bytes, node_count);
    let usable_bytes = free_bytes.saturating_sub(reserve_bytes);
    // A commit goes to two logs and one page file per zone. The pages count twice, because those of
    // the previous commit may not have been written yet.
    let (log_count, page_file_count) =
        (node_count.min(2 * ZONE_COUNT as u64), node_count.min(ZONE_COUNT as u64));
    // A load stops this far from the reserve, so that the small commits of other databases continue.
    let headroom_bytes = compute_reserve_bytes(total_bytes, 1) / 2;
    let compute_commit_mib = |available_bytes: u64| {
        let commit_bytes = available_bytes / (log_count + 2 * page_file_count);
        u32::try_from(commit_bytes >> 20).unwrap_or(u32::MAX)
    };
    FreeSpace {
        usable_bytes,
        usable_log_bytes: usable_bytes / node_count,
        node_count,
        is_scarce: usable_bytes < SCARCE_RESERVE_COUNT * compute_reserve_bytes(total_bytes, 1),
        max_commit_mib: compute_commit_mib(usable_bytes.saturating_sub(headroom_bytes)),
        // Below a quarter no pages are written, so nothing would be freed. Takeovers need the rest.
        max_freeing_commit_mib: compute_commit_mib(free_bytes.saturating_sub(reserve_bytes / 4)),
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
        assert_eq!(classify(1024, 8192, 1), (false, false, 213));
        assert_eq!(classify(768, 8192, 9), (true, true, 0));
        assert_eq!(classify(1368, 8192, 9), (false, true, 39));
        assert_eq!(classify(140, 512, 9), (false, true, 0));
        assert_eq!(classify(172, 512, 9), (false, true, 1));
    }
}
