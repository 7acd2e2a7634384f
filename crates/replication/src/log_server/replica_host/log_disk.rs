//! The log store that all replicas of a node share, with the timing of its group commits.

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::{GroupId, Lsn, NodeId, Record};
use celldb_storage::{
    DamagedRecords, FlushJob, FlushResult, LogStore, MaintenanceResult, StorageError,
};

use super::disk_clock::DiskClock;
use super::flush_timer::FlushTimer;
use crate::time::{TICK_INTERVAL, TICKS_PER_SECOND, Tick};

/// A disk that takes longer than this for one flush is treated as failed until the flush ends.
const DISK_STALL_TICKS: Tick = 2 * TICKS_PER_SECOND;
const MAX_UNFLUSHED_BYTES: usize = 128 << 20;

pub struct LogDisk {
    pub store: LogStore,
    pub clock: DiskClock,
    damaged_records: Vec<DamagedRecords>,
    flush_timer: FlushTimer,
    /// Writes that no reply waits for are flushed once per heartbeat interval.
    is_flush_due: bool,
}

impl LogDisk {
    pub fn new(node: NodeId, store: LogStore) -> Result<Self, DecodeError> {
        Ok(Self {
            clock: DiskClock::load(node, &store)?,
            store,
            damaged_records: Vec::new(),
            flush_timer: FlushTimer::default(),
            is_flush_due: true,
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

    pub fn take_damaged_records(&mut self) -> Vec<DamagedRecords> {
        std::mem::take(&mut self.damaged_records)
    }

    pub fn is_stalled(&self, now: Tick) -> bool {
        self.flush_timer.get_elapsed(now) > DISK_STALL_TICKS
            || self.store.get_unflushed_bytes() > MAX_UNFLUSHED_BYTES
    }

    pub fn estimate_flush_ms(&self, now: Tick) -> u32 {
        (TICK_INTERVAL * self.flush_timer.estimate_duration(now) as u32).as_millis() as u32
    }

    pub fn request_flush(&mut self) {
        self.is_flush_due = true;
    }

    /// Returns whether a group commit is needed and none is running.
    pub fn needs_flush(&self, has_pending_replies: impl FnOnce() -> bool) -> bool {
        !self.flush_timer.is_running() && (self.is_flush_due || has_pending_replies())
    }

    pub fn start_flush(&mut self, now: Tick) -> Option<FlushJob> {
        self.is_flush_due = false;
        self.store.start_flush().inspect(|_| self.flush_timer.start(now))
    }

    pub fn finish_flush(&mut self, result: FlushResult, now: Tick) -> Result<(), StorageError> {
        self.flush_timer.stop(now);
        self.store.finish_flush(result)
    }

    pub fn finish_maintenance(&mut self, result: MaintenanceResult) -> Result<(), StorageError> {
        self.damaged_records.extend(self.store.finish_maintenance(result)?);
        Ok(())
    }
}
