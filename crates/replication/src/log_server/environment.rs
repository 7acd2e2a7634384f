//! What the groups of one log node share.

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::{BootId, GroupId, Lsn, NodeId, Record};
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
    /// The node reports a full disk, as it does at the limit of its log.
    pub is_low: bool,
    /// The node keeps no records for the archiver.
    pub is_scarce: bool,
    /// The size of the largest commit that still fits.
    pub max_commit_mib: u32,
}

impl FreeSpace {
    pub const UNLIMITED: Self = Self { is_low: false, is_scarce: false, max_commit_mib: u32::MAX };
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

    pub fn is_disk_full(&self) -> bool {
        self.free_space.is_low || self.log_bytes >= self.options.log_limit_bytes
    }

    /// A quarter of the limit leaves room for the log to grow while pages are copied.
    pub fn is_log_long(&self) -> bool {
        self.log_bytes >= self.options.log_limit_bytes / 4
    }

    /// Retention ends well before the log counts as long, so an archive outage has no other effect.
    pub fn get_archive_retention(&self) -> Tick {
        if self.log_bytes < self.options.log_limit_bytes / 8 && !self.free_space.is_scarce {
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
