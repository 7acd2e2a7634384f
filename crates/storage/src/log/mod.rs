//! The write-ahead log (WAL) that all groups of a log node share.
//!
//! - **WAL-1** A crash preserves a prefix of the mutations, which includes all that
//!   [`LogStore::get_durable_position`] has covered.
//! - **WAL-2** A removed or replaced record never returns, whatever is damaged, unless the
//!   mutation that removed it is lost too.
//! - **WAL-3** Damage that loses a durable mutation is reported, unless it is confined to the last
//!   frame, where it is indistinguishable from a torn write. In a segment with an index file, it
//!   is reported when the records are read or scrubbed, not when the log is opened.
//! - **WAL-4** A segment is reused only after a durable frame has superseded all of its content.

mod copy_forward;
mod format;
mod index;
mod maintenance;
mod range_map;
mod read;
mod recovery;
mod segment;
mod segment_index;
mod writer;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::{GroupId, Lsn, Record};

use self::format::{Entry, Revision, SegmentHeader, SegmentNumber};
use self::index::LogIndex;
use self::maintenance::MaintenanceState;
pub use self::maintenance::{MaintenanceJob, MaintenanceResult};
use self::range_map::LsnRange;
pub use self::read::{ReadJob, ReadResult, RecordRead};
pub use self::recovery::{LogInspection, inspect_log};
use self::segment::WritableSegment;
use self::writer::FrameWriter;
pub use self::writer::{FlushJob, FlushResult};
use crate::{DamagedRecords, Disk, StorageError};

#[derive(Clone, Debug)]
pub struct LogOptions {
    /// A value that clients cannot guess, which seeds the checksums of new segments.
    pub salt: u64,
    /// Segments grow with the write rate and the log, from this power of two to `max_segment_bytes`.
    pub min_segment_bytes: u64,
    pub max_segment_bytes: u64,
    /// The newest frames, up to this size, are read from memory.
    pub max_recent_bytes: usize,
    /// The most record bytes under one index entry, unless a single record is larger.
    pub max_chunk_bytes: usize,
    /// All but this many of the newest sealed segments get an index file.
    pub max_unindexed_segment_count: usize,
    /// How long a mostly unused segment may wait for truncation before its records are copied.
    pub copy_forward_delay: Duration,
    /// From this size of the log on, `copy_forward_delay` does not apply.
    pub target_bytes: u64,
    /// The time between scrubbing steps, each of which verifies at least one chunk.
    pub scrub_interval: Duration,
}

impl LogOptions {
    /// Returns options under which segments without needed records take a small part of `limit_bytes`.
    pub fn from_limit(limit_bytes: u64) -> LogOptions {
        LogOptions {
            salt: rand::random(),
            min_segment_bytes: 1 << 20,
            max_segment_bytes: (limit_bytes / 64).next_power_of_two().clamp(1 << 20, 32 << 20),
            max_recent_bytes: 4 << 20,
            max_chunk_bytes: 256 << 10,
            max_unindexed_segment_count: 12,
            copy_forward_delay: Duration::from_secs(60),
            target_bytes: limit_bytes / 4,
            scrub_interval: Duration::from_millis(250),
        }
    }
}

/// What [`LogStore::open`] found. It is reported again until a flush has completed, so mutations
/// that record it are atomic with its disappearance if they precede the first flush.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OpenReport {
    /// No flush was recovered.
    pub is_empty: bool,
    /// Durable mutations were lost: the newest ones, or those in `damaged_records`.
    pub is_damaged: bool,
    pub damaged_records: Vec<DamagedRecords>,
}

/// Counts the mutations since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogPosition(pub u64);

struct SealedSegment {
    length: u64,
    sealed_at: Duration,
}

enum FlushState {
    Idle,
    Running { position: LogPosition, superseded_segments: Vec<SegmentNumber> },
    Failed,
}

/// The logs and metadata of all groups. Mutations are visible at once and durable after a flush.
pub struct LogStore {
    disk: Arc<dyn Disk>,
    options: LogOptions,
    index: LogIndex,
    writer: FrameWriter,
    /// The segments before the active one that may still be needed.
    sealed_segments: BTreeMap<SegmentNumber, SealedSegment>,
    /// The total length of `sealed_segments`.
    sealed_bytes: u64,
    /// Those of `sealed_segments` that have no index file.
    unindexed_segments: BTreeSet<SegmentNumber>,
    /// The lengths of the segments that may be recycled or removed.
    released_segments: BTreeMap<SegmentNumber, u64>,
    next_revision: Revision,
    unwritten_commit_lsns: BTreeSet<GroupId>,
    write_position: LogPosition,
    written_bytes: u64,
    durable_position: LogPosition,
    flush: FlushState,
    /// Ends all flushing, so that nothing concluded from a short read becomes durable.
    read_error: Option<Arc<StorageError>>,
    maintenance: MaintenanceState,
}

impl LogStore {
    /// Recovers the log on `disk`. Everything that it returns is durable.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: LogOptions,
    ) -> Result<(LogStore, OpenReport), StorageError> {
        let mut index = LogIndex::default();
        let log = recovery::recover_log(&*disk, &mut index)?;
        // Writing always starts in a new segment, so no frame ever follows a torn one.
        let active = match log.unused_segment {
            Some(segment) => segment,
            None => {
                let number = log.segment_lengths.keys().last().map_or(1, |number| number + 1);
                let (length, salt) = (options.min_segment_bytes, options.salt);
                WritableSegment::create(&*disk, SegmentHeader { number, length, salt })?
            }
        };
        let seal = |(number, length)| (number, SealedSegment { length, sealed_at: Duration::ZERO });
        let store = LogStore {
            index,
            next_revision: Revision::from(active.header.number) << 32,
            writer: FrameWriter::new(active, options.max_recent_bytes),
            sealed_bytes: log.segment_lengths.values().sum(),
            unindexed_segments: (log.segment_lengths.keys().copied())
                .filter(|number| !log.indexed_segments.contains(number))
                .collect(),
            sealed_segments: log.segment_lengths.into_iter().map(seal).collect(),
            released_segments: BTreeMap::new(),
            unwritten_commit_lsns: BTreeSet::new(),
            write_position: LogPosition(0),
            written_bytes: 0,
            durable_position: LogPosition(0),
            flush: FlushState::Idle,
            read_error: None,
            maintenance: MaintenanceState::default(),
            disk,
            options,
        };
        Ok((store, log.report))
    }

    pub fn list_groups(&self) -> Vec<GroupId> {
        self.index.groups.keys().copied().collect()
    }

    pub fn put_metadata(&mut self, group: GroupId, metadata: Bytes) {
        self.write_entry(&Entry::Metadata { group, metadata });
    }

    pub fn get_metadata(&self, group: GroupId) -> Option<Bytes> {
        self.index.groups.get(&group)?.metadata.clone()
    }

    /// Stores `records`, replacing any with the same LSNs, and raises the commit LSN to
    /// `commit_lsn`. The commit LSN alone needs no flush: the next flush includes it.
    ///
    /// # Panics
    /// Panics if the LSNs of `records` are not consecutive.
    pub fn append_records(&mut self, group: GroupId, records: &[Record], commit_lsn: Lsn) {
        let is_consecutive = records.is_sorted_by(|left, right| left.lsn.next() == right.lsn);
        assert!(is_consecutive, "records for group={group} have LSNs that are not consecutive");
        if commit_lsn > self.get_commit_lsn(group) {
            self.index.get_or_add_group(group).commit_lsn = commit_lsn;
            self.unwritten_commit_lsns.insert(group);
        }
        let Some(range) = LsnRange::from_records(records) else { return };
        self.remove_records(group, range);
        let revision = *self.index.get_or_add_group(group).revision.get_or_insert_with(|| {
            self.next_revision += 1;
            self.next_revision
        });
        self.write_chunks(group, revision, records);
        self.written_bytes += records.iter().map(|record| record.payload.len() as u64).sum::<u64>();
    }

    pub fn get_commit_lsn(&self, group: GroupId) -> Lsn {
        self.index.groups.get(&group).map_or(Lsn::ZERO, |log| log.commit_lsn)
    }

    /// Removes the records after `after`.
    pub fn remove_suffix(&mut self, group: GroupId, after: Lsn) {
        self.remove_records(group, LsnRange { first: after.next(), ..LsnRange::ALL });
    }

    /// Removes the records up to and including `through`.
    pub fn remove_prefix(&mut self, group: GroupId, through: Lsn) {
        self.remove_records(group, LsnRange { last: through, ..LsnRange::ALL });
    }

    /// Removes the group's records, metadata and commit LSN.
    pub fn remove_group(&mut self, group: GroupId) {
        self.unwritten_commit_lsns.remove(&group);
        self.write_entry(&Entry::RemoveGroup { group });
    }

    /// Returns the LSNs that the group holds, as ascending ranges with holes between them.
    pub fn get_ranges(&self, group: GroupId) -> Vec<RangeInclusive<Lsn>> {
        let mut ranges: Vec<RangeInclusive<Lsn>> = Vec::new();
        let log = self.index.groups.get(&group);
        for (range, _) in log.iter().flat_map(|log| log.revisions.iter(LsnRange::ALL)) {
            let previous = ranges.pop_if(|previous| previous.end().next() == range.first);
            ranges.push(previous.map_or(range.first, |previous| *previous.start())..=range.last);
        }
        ranges
    }

    /// Returns the position after the latest mutation.
    pub fn get_write_position(&self) -> LogPosition {
        self.write_position
    }

    /// Returns the size of the payloads that have been appended since the store was opened. Copying
    /// a record forward does not count.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn get_durable_position(&self) -> LogPosition {
        self.durable_position
    }

    /// Returns the size of the mutations that wait for the next flush. The caller bounds it.
    pub fn get_unflushed_bytes(&self) -> usize {
        self.writer.get_open_frame_length()
    }

    /// Returns the number of entries that the index has in memory.
    pub fn get_extent_count(&self) -> usize {
        self.index.usage.extent_count
    }

    /// Returns the size of all segment files.
    pub fn get_used_bytes(&self) -> u64 {
        self.writer.get_active_length()
            + self.writer.spare.as_ref().map_or(0, |spare| spare.header.length)
            + self.sealed_bytes
            + self.released_segments.values().sum::<u64>()
    }

    /// Returns a job that makes all mutations so far durable, unless there are none or a flush is
    /// running or has failed.
    pub fn start_flush(&mut self) -> Option<FlushJob> {
        if !matches!(self.flush, FlushState::Idle)
            || self.read_error.is_some()
            || self.write_position == self.durable_position
        {
            return None;
        }
        for group in std::mem::take(&mut self.unwritten_commit_lsns) {
            let commit_lsn = self.get_commit_lsn(group);
            self.writer.append_entry(&Entry::CommitLsn { group, commit_lsn });
        }
        if self.writer.is_first_frame() {
            self.writer.append_entry(&Entry::Summary(self.index.build_summary()));
        }
        let superseded_segments = self.list_superseded_segments();
        self.flush = FlushState::Running { position: self.write_position, superseded_segments };
        Some(self.writer.seal_frame())
    }

    /// Advances the durable position. After an error it never advances again.
    ///
    /// # Panics
    /// Panics if no flush is running.
    pub fn finish_flush(&mut self, result: FlushResult) -> Result<(), StorageError> {
        let FlushState::Running { position, superseded_segments } =
            std::mem::replace(&mut self.flush, FlushState::Failed)
        else {
            panic!("finish_flush was called without a running flush");
        };
        result.0?;
        self.flush = FlushState::Idle;
        let (durable_position, write_position) = (self.durable_position, self.write_position);
        assert!(
            durable_position < position && position <= write_position,
            "WAL-1 violated: flushed {position:?}, durable {durable_position:?}, written {write_position:?}"
        );
        self.durable_position = position;
        for number in superseded_segments {
            if let Some(SealedSegment { length, .. }) = self.sealed_segments.remove(&number) {
                self.sealed_bytes -= length;
                self.unindexed_segments.remove(&number);
                self.released_segments.insert(number, length);
            }
        }
        Ok(())
    }

    /// Returns the sealed segments that are not needed once all mutations so far are durable.
    fn list_superseded_segments(&self) -> Vec<SegmentNumber> {
        let live_segments = &self.index.usage.segments;
        let active_number = self.writer.get_active_header().number;
        let live_count =
            live_segments.len() - usize::from(live_segments.contains_key(&active_number));
        if live_count == self.sealed_segments.len() {
            return Vec::new();
        }
        let numbers = self.sealed_segments.keys().copied();
        numbers.filter(|number| !live_segments.contains_key(number)).collect()
    }

    fn write_entry(&mut self, entry: &Entry<'_>) {
        self.rotate_segment();
        let location = self.writer.append_entry(entry);
        self.maintenance.count_written_bytes(location);
        self.index.apply(entry, location);
        self.write_position.0 += 1;
    }

    fn rotate_segment(&mut self) -> bool {
        let Some((number, length)) = self.writer.rotate_segment() else { return false };
        let sealed_at = self.maintenance.now;
        self.sealed_segments.insert(number, SealedSegment { length, sealed_at });
        self.unindexed_segments.insert(number);
        self.sealed_bytes += length;
        true
    }

    fn write_chunks(&mut self, group: GroupId, revision: Revision, mut records: &[Record]) {
        while !records.is_empty() {
            let mut byte_count = 0;
            let fitting_records = records.iter().take_while(|record| {
                byte_count += record.payload.len();
                byte_count <= self.options.max_chunk_bytes
            });
            let (chunk, rest) = records.split_at(fitting_records.count().max(1));
            self.write_entry(&Entry::Records { group, revision, records: Cow::Borrowed(chunk) });
            records = rest;
        }
    }

    fn remove_records(&mut self, group: GroupId, range: LsnRange) {
        if self.index.has_records(group, range) {
            self.write_entry(&Entry::RemoveRecords { group, range });
        }
    }
}
