//! Reading records: the newest from memory, and the others in a job.

use std::sync::Arc;

use celldb_protocol::{GroupId, Lsn, Record};

use super::LogStore;
use super::format::{Location, Revision, decode_chunk};
use super::index::Extent;
use super::range_map::LsnRange;
use super::segment::{SegmentFile, ignore_missing_file};
use super::segment_index::ChunkTable;
use crate::{DamagedRecords, Disk, StorageError};

/// Chunks that are at most this far apart are read with one operation.
const MAX_READ_GAP_BYTES: u64 = 32 << 10;

type Chunk = (LsnRange, Location);

pub enum RecordRead {
    /// Empty if the group does not hold the first record.
    Done(Vec<Record>),
    Pending(ReadJob),
}

/// Reads consecutive records of one revision. Any number of these may run beside other jobs. Pass
/// the result to [`LogStore::finish_read`].
pub struct ReadJob {
    disk: Arc<dyn Disk>,
    group: GroupId,
    revision: Revision,
    extents: Vec<(LsnRange, Extent)>,
    max_bytes: usize,
}

#[must_use]
pub struct ReadResult(pub(super) Result<ReadRecords, StorageError>);

pub(super) struct ReadRecords {
    pub group: GroupId,
    pub revision: Revision,
    pub records: Vec<Record>,
    /// The records after `records`, if they failed verification.
    pub damage: Option<(LsnRange, Extent)>,
}

impl ReadJob {
    pub fn run(self) -> ReadResult {
        ReadResult(self.read_extents())
    }

    /// Returns about how much the job will read.
    pub fn get_byte_count(&self) -> usize {
        let byte_counts = self.extents.iter().map(|(_, extent)| extent.get_byte_count());
        byte_counts.sum::<usize>().min(self.max_bytes)
    }

    pub(super) fn get_last_lsn(&self) -> Lsn {
        self.extents.last().map_or(Lsn::ZERO, |(range, _)| range.last)
    }

    fn read_extents(&self) -> Result<ReadRecords, StorageError> {
        let (chunks, mut damaged_range) = self.list_chunks()?;
        let (mut records, mut open_segment) = (Vec::new(), None);
        'batches: for batch in chunks.chunk_by(|left, right| is_near(left.1, right.1)) {
            let bytes = self.read_batch(batch, &mut open_segment)?;
            for &(range, location) in batch {
                let chunk = &bytes[(location.offset - batch[0].1.offset) as usize..];
                let Some(chunk) = decode_chunk(chunk, self.group, range) else {
                    damaged_range = Some(range);
                    break 'batches;
                };
                records.extend(chunk);
            }
        }
        let damage = damaged_range.and_then(|damaged| {
            let (_, extent) =
                self.extents.iter().find(|(range, _)| range.contains(damaged.first))?;
            Some((damaged, *extent))
        });
        Ok(ReadRecords { group: self.group, revision: self.revision, records, damage })
    }

    /// Returns the chunks to read, and the records after them if a span has lost their chunk.
    fn list_chunks(&self) -> Result<(Vec<Chunk>, Option<LsnRange>), StorageError> {
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        for &(mut remaining, extent) in &self.extents {
            let table = match extent {
                Extent::Chunk(location) => vec![(remaining, location)],
                Extent::Span { table, .. } => {
                    ChunkTable::read(&*self.disk, table, self.group, self.revision)?.0
                }
            };
            for (range, location) in table {
                let range = range.intersect(remaining);
                if range.is_empty() {
                    continue;
                } else if range.first > remaining.first {
                    remaining.last = range.first.previous();
                    break;
                }
                chunks.push((range, location));
                remaining.first = range.last.next();
                byte_count += location.length as usize;
                if byte_count >= self.max_bytes {
                    return Ok((chunks, None));
                }
            }
            if !remaining.is_empty() {
                return Ok((chunks, Some(remaining)));
            }
        }
        Ok((chunks, None))
    }

    /// Returns the bytes from the first chunk of `batch` to the end of the last. Those that the file
    /// has lost, or that are in bad blocks, are zeros.
    fn read_batch(
        &self,
        batch: &[Chunk],
        open_segment: &mut Option<SegmentFile>,
    ) -> Result<Vec<u8>, StorageError> {
        let (first, last) = (batch[0].1, batch[batch.len() - 1].1);
        let mut bytes = vec![0; (last.offset - first.offset) as usize + last.length as usize];
        if open_segment.as_ref().is_none_or(|segment| segment.number != first.segment) {
            *open_segment = SegmentFile::open(&*self.disk, first.segment)?;
        }
        if let Some(segment) = open_segment {
            ignore_missing_file(segment.read_at(&*self.disk, first.offset, &mut bytes))?;
        }
        Ok(bytes)
    }
}

fn is_near(left: Location, right: Location) -> bool {
    let end_offset = left.offset + u64::from(left.length);
    left.segment == right.segment
        && (end_offset..=end_offset + MAX_READ_GAP_BYTES).contains(&right.offset)
}

impl LogStore {
    /// Reads consecutive records from `first`: at least one, and at most up to `last`, a hole, or
    /// about `max_bytes`. It never waits for the disk.
    pub fn start_read(
        &self,
        group: GroupId,
        first: Lsn,
        last: Lsn,
        max_bytes: usize,
    ) -> RecordRead {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        let (range, log) = (LsnRange { first, last }, self.index.groups.get(&group));
        for (range, extent) in log.iter().flat_map(|log| log.extents.iter(range)) {
            if range.first.0 != first.0 + records.len() as u64 {
                return RecordRead::Done(records);
            }
            let Some(chunk) = self.decode_recent_chunk(group, range, extent) else { break };
            records.extend(chunk);
            byte_count += extent.get_byte_count();
            if byte_count >= max_bytes {
                break;
            }
        }
        if !records.is_empty() || self.read_error.is_some() {
            return RecordRead::Done(records);
        }
        let job = self
            .plan_read(group, range, max_bytes, |extent| self.get_recent_chunk(extent).is_none());
        job.map_or(RecordRead::Done(records), RecordRead::Pending)
    }

    /// Returns the records of a job that the group still holds, which may be none. Damaged records
    /// become a hole. After an I/O error it returns none, and the next maintenance job reports it.
    pub fn finish_read(&mut self, result: ReadResult) -> Result<Vec<Record>, DamagedRecords> {
        let read = match result.0 {
            Ok(read) => read,
            Err(error) => {
                self.read_error = Some(Arc::new(error));
                return Ok(Vec::new());
            }
        };
        if let Some(damage) = self.remove_damaged_records(&read) {
            return Err(damage);
        }
        let is_held =
            |record: &Record| self.index.has_record(read.group, record.lsn, read.revision);
        Ok(read.records.into_iter().take_while(is_held).collect())
    }

    /// Returns consecutive records from `first` up to `last`, a hole, or the record with which the
    /// payloads reach `max_bytes`. It waits for the disk, so a running node uses [`Self::start_read`].
    pub fn read_records(
        &mut self,
        group: GroupId,
        first: Lsn,
        last: Lsn,
        max_bytes: usize,
    ) -> Result<Vec<Record>, DamagedRecords> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        loop {
            let next_lsn = Lsn(first.0 + records.len() as u64);
            let batch = match self.start_read(group, next_lsn, last, max_bytes - byte_count) {
                RecordRead::Done(batch) => batch,
                RecordRead::Pending(job) => self.finish_read(job.run())?,
            };
            if batch.is_empty() {
                return Ok(records);
            }
            for record in batch {
                byte_count += record.payload.len();
                records.push(record);
                if byte_count >= max_bytes {
                    return Ok(records);
                }
            }
        }
    }

    /// Returns a job for the first extent in `range` that `is_selected`, and for the selected ones
    /// that directly follow it. They must be durable.
    pub(super) fn plan_read(
        &self,
        group: GroupId,
        range: LsnRange,
        max_bytes: usize,
        is_selected: impl Fn(Extent) -> bool,
    ) -> Option<ReadJob> {
        let log = self.index.groups.get(&group)?;
        let (first_range, _) = log.extents.iter(range).find(|(_, extent)| is_selected(*extent))?;
        let (range, revision) =
            log.revisions.iter(LsnRange { first: first_range.first, ..range }).next()?;
        let (mut extents, mut byte_count) = (Vec::new(), 0);
        for (range, extent) in log.extents.iter(range).take_while(|entry| is_selected(entry.1)) {
            extents.push((range, extent));
            byte_count += extent.get_byte_count();
            if byte_count >= max_bytes {
                break;
            }
        }
        Some(ReadJob { disk: self.disk.clone(), group, revision, extents, max_bytes })
    }

    /// Turns the damage that `read` has found into a hole, unless the records have left that extent.
    pub(super) fn remove_damaged_records(&mut self, read: &ReadRecords) -> Option<DamagedRecords> {
        let (group, (range, extent)) = (read.group, read.damage?);
        let extents = &self.index.groups.get(&group)?.extents;
        let (range, _) = extents.iter(range).find(|entry| entry.1 == extent)?;
        // Damage in the active segment would cost every later frame in the next recovery.
        self.writer.is_rotation_requested = true;
        self.remove_records(group, range);
        Some(DamagedRecords { group, first_lsn: range.first, last_lsn: range.last })
    }

    /// Returns the bytes of `extent` if they are in memory. If not, they are durable.
    pub(super) fn get_recent_chunk(&self, extent: Extent) -> Option<&[u8]> {
        let Extent::Chunk(location) = extent else { return None };
        self.writer.get_recent_entry(location)
    }

    fn decode_recent_chunk(
        &self,
        group: GroupId,
        range: LsnRange,
        extent: Extent,
    ) -> Option<Vec<Record>> {
        let records = decode_chunk(self.get_recent_chunk(extent)?, group, range);
        Some(records.expect("records are verified before they are appended"))
    }
}
