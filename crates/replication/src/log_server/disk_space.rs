//! How a log node's disk is shared between its log and its page copies.

use celldb_placement::retention::{self, SpaceForecast};
use celldb_protocol::LogSpace;

use crate::time::{TICKS_PER_SECOND, Tick};

/// The state of the file systems of the log and of the pages, whatever has filled them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreeSpace {
    /// The free space beyond the reserve on the file system of the pages.
    pub usable_bytes: u64,
    /// This node's share of the same on the file system of the log.
    pub usable_log_bytes: u64,
    /// The log nodes that share `usable_bytes`, including this one.
    pub node_count: u64,
    /// The node keeps fewer records for the archiver.
    pub is_scarce: bool,
    /// The size of the largest commit that still fits.
    pub max_commit_mib: u32,
    /// The same for a commit that frees pages, which may use most of the reserve of the log.
    pub max_freeing_commit_mib: u32,
}

impl FreeSpace {
    pub const UNLIMITED: Self = Self {
        usable_bytes: u64::MAX,
        usable_log_bytes: u64::MAX,
        node_count: 1,
        is_scarce: false,
        max_commit_mib: u32::MAX,
        max_freeing_commit_mib: u32::MAX,
    };
}

pub struct DiskSpace {
    /// The size of the log at the last tick.
    log_bytes: u64,
    log_limit_bytes: u64,
    pub free_space: FreeSpace,
    /// The space that the running page copies have yet to take.
    reserved_copy_bytes: u64,
    forecast: SpaceForecast,
}

impl DiskSpace {
    pub fn new(log_bytes: u64, log_limit_bytes: u64) -> Self {
        Self {
            log_bytes,
            log_limit_bytes,
            free_space: FreeSpace::UNLIMITED,
            reserved_copy_bytes: 0,
            forecast: SpaceForecast::default(),
        }
    }

    /// Call it once per tick.
    pub fn record_usage(&mut self, log_bytes: u64, reserved_copy_bytes: u64, now: Tick) {
        (self.log_bytes, self.reserved_copy_bytes) = (log_bytes, reserved_copy_bytes);
        if now.is_multiple_of(TICKS_PER_SECOND) {
            self.forecast.record_sample(self.get_log_space());
        }
    }

    pub fn get_log_space(&self) -> LogSpace {
        LogSpace {
            log_bytes: self.log_bytes,
            limit_bytes: self
                .log_limit_bytes
                .min(self.log_bytes.saturating_add(self.free_space.usable_log_bytes)),
            free_bytes: self.get_unreserved_bytes() / self.free_space.node_count,
        }
    }

    pub fn estimate_remaining_seconds(&self) -> Option<u64> {
        self.forecast.estimate_remaining_seconds()
    }

    /// Keeps `copy_bytes` from the log and from other copies. Returns `false` if they are not free.
    pub fn try_reserve_copy_space(&mut self, copy_bytes: u64) -> bool {
        let has_space = copy_bytes <= self.get_unreserved_bytes();
        if has_space {
            self.reserved_copy_bytes += copy_bytes;
        }
        has_space
    }

    pub fn is_disk_full(&self) -> bool {
        retention::is_out_of_space(self.get_log_space())
    }

    pub fn get_archive_limit_bytes(&self) -> u64 {
        retention::compute_archive_limit_bytes(self.get_log_space(), self.free_space.is_scarce)
    }

    fn get_unreserved_bytes(&self) -> u64 {
        self.free_space.usable_bytes.saturating_sub(self.reserved_copy_bytes)
    }
}
