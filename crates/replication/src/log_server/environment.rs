//! What the groups of one log node share.

use celldb_placement::retention::{self, SpaceForecast};
use celldb_protocol::encoding::DecodeError;
use celldb_protocol::{BootId, GroupId, LogSpace, Lsn, NodeId, Record};
use celldb_storage::{DamagedRecords, LogStore, PageCommand};

use super::disk_clock::DiskClock;
use super::flush_timer::FlushTimer;
use crate::Outbox;
use crate::time::{TICKS_PER_SECOND, Tick};

/// A disk that takes longer than this for one flush is treated as failed until the flush ends.
const DISK_STALL_TICKS: Tick = 2 * TICKS_PER_SECOND;
const MAX_UNFLUSHED_BYTES: usize = 128 << 20;

#[derive(Clone, Debug)]
pub struct LogServerOptions {
    pub node: NodeId,
    pub boot: BootId,
    pub failure_timeout: Tick,
    /// How long a log node may be down before it is replaced in groups that still have a quorum.
    pub replace_delay: Tick,
    /// Size of the log at which owners refuse writes.
    pub log_limit_bytes: u64,
    /// How long records that the cell no longer needs stay readable until they are archived.
    pub archive_retention: Tick,
}

/// The state of the file system, whatever has filled it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreeSpace {
    /// The free space beyond the reserve.
    pub usable_bytes: u64,
    /// The log nodes that share `usable_bytes`, including this one.
    pub node_count: u64,
    /// The node keeps no records for the archiver.
    pub is_scarce: bool,
    /// The size of the largest commit that still fits.
    pub max_commit_mib: u32,
}

impl FreeSpace {
    pub const UNLIMITED: Self =
        Self { usable_bytes: u64::MAX, node_count: 1, is_scarce: false, max_commit_mib: u32::MAX };
}

pub(super) struct Environment {
    pub options: LogServerOptions,
    pub store: LogStore,
    pub disk_clock: DiskClock,
    pub outbox: Outbox,
    pub page_commands: Vec<PageCommand>,
    pub damaged_records: Vec<DamagedRecords>,
    /// The size of the log at the last tick.
    pub log_bytes: u64,
    pub free_space: FreeSpace,
    /// The space that the running page copies have yet to take.
    reserved_copy_bytes: u64,
    pub space_forecast: SpaceForecast,
    pub flush_timer: FlushTimer,
    pub now: Tick,
}

impl Environment {
    pub fn new(options: LogServerOptions, store: LogStore) -> Result<Self, DecodeError> {
        Ok(Self {
            disk_clock: DiskClock::load(options.node, &store)?,
            log_bytes: store.get_used_bytes(),
            options,
            store,
            outbox: Outbox::default(),
            page_commands: Vec::new(),
            damaged_records: Vec::new(),
            free_space: FreeSpace::UNLIMITED,
            reserved_copy_bytes: 0,
            space_forecast: SpaceForecast::default(),
            flush_timer: FlushTimer::default(),
            now: 0,
        })
    }

    /// Reads committed records. A damaged one becomes a hole, which backfill repairs.
    pub fn read_records(
        &mut self,
        group: GroupId,
        first_lsn: Lsn,
        last_lsn: Lsn,
        max_bytes: usize,
    ) -> Vec<Record> {
        self.store.read_records(group, first_lsn, last_lsn, max_bytes).unwrap_or_else(|damage| {
            self.damaged_records.push(damage);
            Vec::new()
        })
    }

    /// Call it once per tick.
    pub fn measure_space(&mut self, reserved_copy_bytes: u64) {
        self.log_bytes = self.store.get_used_bytes();
        self.reserved_copy_bytes = reserved_copy_bytes;
        if self.now.is_multiple_of(TICKS_PER_SECOND) {
            self.space_forecast.record_sample(self.get_log_space());
        }
    }

    pub fn get_log_space(&self) -> LogSpace {
        LogSpace {
            log_bytes: self.log_bytes,
            limit_bytes: self.options.log_limit_bytes,
            free_bytes: self.get_unreserved_bytes() / self.free_space.node_count,
        }
    }

    /// Keeps `copy_bytes` from the log and from other copies. Returns `false` if they are not free.
    pub fn try_reserve_copy_space(&mut self, copy_bytes: u64) -> bool {
        let has_space = copy_bytes <= self.get_unreserved_bytes();
        if has_space {
            self.reserved_copy_bytes += copy_bytes;
        }
        has_space
    }

    fn get_unreserved_bytes(&self) -> u64 {
        self.free_space.usable_bytes.saturating_sub(self.reserved_copy_bytes)
    }

    pub fn is_disk_full(&self) -> bool {
        retention::is_out_of_space(self.get_log_space())
    }

    pub fn get_archive_retention(&self) -> Tick {
        if retention::can_retain_for_archive(self.get_log_space()) && !self.free_space.is_scarce {
            self.options.archive_retention
        } else {
            0
        }
    }

    pub fn is_disk_stalled(&self) -> bool {
        self.flush_timer.get_elapsed(self.now) > DISK_STALL_TICKS
            || self.store.get_unflushed_bytes() > MAX_UNFLUSHED_BYTES
    }
}
