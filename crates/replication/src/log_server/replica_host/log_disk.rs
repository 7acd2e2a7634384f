//! The log store that all replicas of a node share, with the timing of its group commits.

use std::collections::BTreeSet;

use celldb_protocol::encoding::DecodeError;
use celldb_protocol::{GroupId, Lsn, NodeId, Record};
use celldb_storage::{
    DamagedRecords, FlushJob, FlushResult, LogStore, MaintenanceResult, ReadResult, RecordRead,
    StorageError,
};

use super::disk_clock::DiskClockStore;
use super::flush_proof::FlushCounter;
use super::flush_timer::FlushTimer;
use crate::log_server::catch_up::LatencyMeter;
use crate::log_server::environment::LogServerOptions;
use crate::log_server::log_reads::{LogRead, ReadRequest};
use crate::time::{TICK_INTERVAL, TICKS_PER_SECOND, Tick};

/// A disk that takes longer than this for one flush is treated as failed until the flush ends.
const DISK_STALL_TICKS: Tick = 2 * TICKS_PER_SECOND;
const MAX_UNFLUSHED_BYTES: usize = 128 << 20;
/// Further requests of peers are dropped, and sent again.
const MAX_RUNNING_READ_COUNT: usize = 256;

type ReadKey = (GroupId, Lsn, Option<NodeId>);

pub struct LogDisk {
    pub store: LogStore,
    pub clock: DiskClockStore,
    pub(super) flush_counter: FlushCounter,
    damaged_records: Vec<DamagedRecords>,
    /// A repeated request starts no second read.
    running_reads: BTreeSet<ReadKey>,
    pub new_reads: Vec<LogRead>,
    /// The groups whose replicas have replies that wait for a flush.
    pub(super) waiting_groups: BTreeSet<GroupId>,
    pub flush_latency: LatencyMeter,
    flush_timer: FlushTimer,
    /// Writes that no reply waits for are flushed once per heartbeat interval.
    is_flush_due: bool,
}

impl LogDisk {
    pub fn new(options: &LogServerOptions, store: LogStore) -> Result<Self, DecodeError> {
        Ok(Self {
            clock: DiskClockStore::load(options.node, options.boot, &store)?,
            flush_counter: FlushCounter::load(options.boot, &store)?,
            store,
            damaged_records: Vec::new(),
            running_reads: BTreeSet::new(),
            new_reads: Vec::new(),
            waiting_groups: BTreeSet::new(),
            flush_latency: LatencyMeter::default(),
            flush_timer: FlushTimer::default(),
            is_flush_due: true,
        })
    }

    /// Reads all records from `first_lsn` on. It waits for the disk, so only a start may call it.
    pub fn read_tail(&mut self, group: GroupId, first_lsn: Lsn) -> Vec<Record> {
        let result = self.store.read_records(group, first_lsn, Lsn(u64::MAX), usize::MAX);
        self.record_damage(result)
    }

    /// Returns the records if that needs no disk operation, and otherwise starts a read.
    pub(in crate::log_server) fn start_read(
        &mut self,
        request: ReadRequest,
        max_bytes: usize,
    ) -> Option<Vec<Record>> {
        if self.running_reads.contains(&get_read_key(&request)) {
            return None;
        }
        match self.store.start_read(request.group, request.first_lsn, request.last_lsn, max_bytes) {
            RecordRead::Done(records) => Some(records),
            RecordRead::Pending(_)
                if request.peer.is_some() && self.running_reads.len() >= MAX_RUNNING_READ_COUNT =>
            {
                None
            }
            RecordRead::Pending(job) => {
                self.running_reads.insert(get_read_key(&request));
                self.new_reads.push(LogRead { request, job });
                None
            }
        }
    }

    pub(in crate::log_server) fn finish_read(
        &mut self,
        request: &ReadRequest,
        result: ReadResult,
    ) -> Vec<Record> {
        self.running_reads.remove(&get_read_key(request));
        let result = self.store.finish_read(result);
        self.record_damage(result)
    }

    /// A damaged record has become a hole, which backfill repairs.
    fn record_damage(&mut self, result: Result<Vec<Record>, DamagedRecords>) -> Vec<Record> {
        result.map_err(|damage| self.damaged_records.push(damage)).unwrap_or_default()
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

    pub fn tick(&mut self, now: Tick) {
        self.flush_latency.tick(self.flush_timer.is_running().into(), now);
    }

    pub fn request_flush(&mut self) {
        self.is_flush_due = true;
    }

    /// Returns whether a group commit is needed and none is running.
    pub fn needs_flush(&self) -> bool {
        !self.flush_timer.is_running() && (self.is_flush_due || !self.waiting_groups.is_empty())
    }

    pub fn start_flush(&mut self, now: Tick) -> Option<FlushJob> {
        self.is_flush_due = false;
        let position = self.store.get_write_position();
        if position > self.store.get_durable_position() {
            self.flush_counter.store_next_id(&mut self.store);
            self.clock.ignore_write(position, self.store.get_write_position());
        }
        self.store.start_flush().inspect(|_| {
            self.flush_timer.start(now);
            self.flush_latency.record_start();
        })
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

fn get_read_key(request: &ReadRequest) -> ReadKey {
    (request.group, request.first_lsn, request.peer.as_ref().map(|(peer, _)| *peer))
}
