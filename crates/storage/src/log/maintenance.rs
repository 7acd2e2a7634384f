//! Background work: preparing, recycling, removing and indexing segments, copying forward, and
//! scrubbing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::{GroupId, Lsn};

use super::copy_forward::CopyCursor;
use super::format::{Location, SegmentHeader, SegmentNumber};
use super::index::StoredRecords;
use super::range_map::LsnRange;
use super::read::{ReadJob, ReadRecords};
use super::segment::{WritableSegment, format_segment_name, ignore_missing_file};
use super::segment_index::{format_index_name, write_index};
use super::{FlushState, LogStore};
use crate::disk::BLOCK_SIZE;
use crate::{DamagedRecords, Disk, StorageError};

/// A new segment is sized to hold this many seconds of writes at the recent peak rate.
const SEGMENT_SECONDS: u64 = 4;
/// It is also sized so that a long log has at most this many, until they have their maximum size.
const TARGET_SEGMENT_COUNT: u64 = 256;
/// The pause after an index file has found the disk full.
const INDEX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A step of scrubbing takes a disk operation for each small chunk, so it reads this part of a large one.
const SCRUB_STEP_DIVISOR: usize = 8;
/// Truncation releases segments in bursts. This many are kept to be recycled.
const MAX_RELEASED_SEGMENT_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct MaintenanceState {
    pub now: Duration,
    pub copy_cursor: CopyCursor,
    is_running: bool,
    next_index_time: Duration,
    next_scrub_time: Duration,
    scrub_cursor: (GroupId, Lsn),
    write_rate: WriteRate,
}

/// The highest recent number of bytes per second, which decays by an eighth per second.
#[derive(Default)]
struct WriteRate {
    second: u64,
    current_bytes: u64,
    peak_bytes: u64,
    last_block: u64,
}

impl MaintenanceState {
    /// Counts whole blocks, because frames are padded.
    pub fn count_written_bytes(&mut self, location: Location) {
        let rate = &mut self.write_rate;
        let first_block = location.offset / BLOCK_SIZE as u64;
        let last_block = (location.offset + u64::from(location.length)) / BLOCK_SIZE as u64;
        let block_count = last_block - first_block + u64::from(first_block != rate.last_block);
        rate.last_block = last_block;
        rate.current_bytes += block_count * BLOCK_SIZE as u64;
        rate.peak_bytes = rate.peak_bytes.max(rate.current_bytes);
    }

    fn set_time(&mut self, now: Duration) {
        self.now = now;
        let rate = &mut self.write_rate;
        if rate.second != now.as_secs() {
            (rate.second, rate.current_bytes) = (now.as_secs(), 0);
            rate.peak_bytes -= rate.peak_bytes / 8;
        }
    }
}

/// Slow disk work that may run beside a flush. Pass its result to [`LogStore::finish_maintenance`].
pub struct MaintenanceJob {
    disk: Arc<dyn Disk>,
    task: Task,
}

enum Task {
    PrepareSpare { header: SegmentHeader, released_segment: Option<SegmentNumber> },
    RemoveSegment(SegmentNumber),
    ReportError(Arc<StorageError>),
    WriteIndex(SegmentNumber),
    Copy(Vec<ReadJob>),
    Scrub(ReadJob),
}

#[must_use]
pub struct MaintenanceResult(Result<Outcome, StorageError>);

enum Outcome {
    /// `None` if the released segment could not be recycled.
    Spare(Option<WritableSegment>),
    Removed,
    /// Without spans if the disk was full.
    Indexed(SegmentNumber, Option<Vec<StoredRecords>>),
    Copied(Vec<ReadRecords>),
    Scrubbed(ReadRecords),
}

impl MaintenanceJob {
    pub fn run(self) -> MaintenanceResult {
        MaintenanceResult(self.task.run(&*self.disk))
    }
}

impl Task {
    fn run(self, disk: &dyn Disk) -> Result<Outcome, StorageError> {
        let remove_file = |name: String| ignore_missing_file(disk.remove_file(&name));
        Ok(match self {
            Task::PrepareSpare { header, released_segment: None } => {
                Outcome::Spare(Some(WritableSegment::create(disk, header)?))
            }
            Task::PrepareSpare { header, released_segment: Some(number) } => {
                remove_file(format_index_name(number))?;
                Outcome::Spare(WritableSegment::recycle(disk, number, header)?)
            }
            Task::RemoveSegment(number) => {
                remove_file(format_index_name(number))?;
                remove_file(format_segment_name(number))?;
                Outcome::Removed
            }
            Task::ReportError(error) => return Err(io::Error::other(error).into()),
            Task::WriteIndex(number) => Outcome::Indexed(number, write_index(disk, number)?),
            Task::Copy(jobs) => {
                Outcome::Copied(jobs.into_iter().map(|job| job.run().0).collect::<Result<_, _>>()?)
            }
            Task::Scrub(job) => Outcome::Scrubbed(job.run().0?),
        })
    }
}

impl LogStore {
    /// Returns the most urgent background job, unless one is running. Call it about every 10 ms
    /// with a monotonic time. It may add mutations, which need a flush like any others.
    pub fn start_maintenance(&mut self, now: Duration) -> Option<MaintenanceJob> {
        self.maintenance.set_time(now);
        if self.maintenance.is_running || matches!(self.flush, FlushState::Failed) {
            return None;
        }
        let target_length = (self.maintenance.write_rate.peak_bytes * SEGMENT_SECONDS)
            .max(self.sealed_bytes / TARGET_SEGMENT_COUNT)
            .next_power_of_two()
            .clamp(self.options.min_segment_bytes, self.options.max_segment_bytes);
        self.rotate_idle_segment(target_length);
        let task = (self.read_error.clone().map(Task::ReportError))
            .or_else(|| self.plan_spare(target_length))
            .or_else(|| self.plan_removal(target_length))
            .or_else(|| self.plan_index())
            .or_else(|| self.plan_copy())
            .or_else(|| self.plan_scrub())?;
        self.maintenance.is_running = true;
        Some(MaintenanceJob { disk: self.disk.clone(), task })
    }

    /// Completes a job and returns the damaged records that it found, which are now holes.
    pub fn finish_maintenance(
        &mut self,
        result: MaintenanceResult,
    ) -> Result<Vec<DamagedRecords>, StorageError> {
        let mut damaged_records = Vec::new();
        match result.0? {
            Outcome::Spare(spare) => self.writer.spare = spare,
            Outcome::Removed => {}
            Outcome::Indexed(_, None) => {
                self.maintenance.next_index_time = self.maintenance.now + INDEX_RETRY_DELAY;
            }
            Outcome::Indexed(number, Some(spans)) => {
                // The segment may have been released meanwhile.
                if self.unindexed_segments.remove(&number) {
                    spans.into_iter().for_each(|span| self.index.insert_live_records(span));
                }
            }
            Outcome::Copied(reads) => {
                for read in reads {
                    damaged_records.extend(self.remove_damaged_records(&read));
                    self.write_copies(read);
                }
            }
            Outcome::Scrubbed(read) => {
                damaged_records.extend(self.remove_damaged_records(&read));
                if let Some(record) = read.records.last() {
                    self.maintenance.scrub_cursor = (read.group, record.lsn.next());
                }
            }
        }
        self.maintenance.is_running = false;
        Ok(damaged_records)
    }

    /// Leaves an oversized or damaged segment even if no mutation arrives.
    fn rotate_idle_segment(&mut self, target_length: u64) {
        if self.writer.get_active_header().length > 2 * target_length {
            self.writer.is_rotation_requested = true;
        }
        if self.writer.is_rotation_requested && self.rotate_segment() {
            // The flush writes the new segment's summary.
            self.write_position.0 += 1;
        }
    }

    fn plan_spare(&mut self, target_length: u64) -> Option<Task> {
        if self.writer.spare.is_some() {
            return None;
        }
        let recyclable_lengths = target_length / 2..=target_length * 2;
        let mut released_segments = self.released_segments.iter();
        let released_segment = released_segments
            .find_map(|(number, length)| recyclable_lengths.contains(length).then_some(*number));
        let length = match released_segment {
            Some(number) => self.take_released_segment(number)?,
            None => target_length,
        };
        let number = self.writer.get_active_header().number + 1;
        let header = SegmentHeader { number, length, salt: self.options.salt };
        Some(Task::PrepareSpare { header, released_segment })
    }

    fn plan_removal(&mut self, target_length: u64) -> Option<Task> {
        let has_surplus = self.released_segments.len() > MAX_RELEASED_SEGMENT_COUNT;
        let (&number, _) = self
            .released_segments
            .iter()
            .find(|(_, length)| has_surplus || **length > 2 * target_length)?;
        self.take_released_segment(number);
        Some(Task::RemoveSegment(number))
    }

    /// Takes a segment whose content is about to be destroyed, and returns its length.
    fn take_released_segment(&mut self, number: SegmentNumber) -> Option<u64> {
        let is_needed = self.index.usage.segments.contains_key(&number)
            || number >= self.writer.get_active_header().number;
        assert!(!is_needed, "WAL-4 violated: segment {number} is released but still needed");
        self.released_segments.remove(&number)
    }

    /// Only the newest sealed segment can have a frame that is still on its way to the disk.
    fn plan_index(&self) -> Option<Task> {
        let is_due = self.unindexed_segments.len()
            > self.options.max_unindexed_segment_count.max(1)
            && self.maintenance.now >= self.maintenance.next_index_time;
        self.unindexed_segments.first().filter(|_| is_due).copied().map(Task::WriteIndex)
    }

    fn plan_copy(&mut self) -> Option<Task> {
        // Copies yield to appends, and a segment's last frame may still be on its way to the disk.
        if self.get_unflushed_bytes() >= self.options.max_chunk_bytes
            || (self.writer.is_first_frame() && matches!(self.flush, FlushState::Running { .. }))
        {
            return None;
        }
        let jobs = self.plan_copy_reads();
        (!jobs.is_empty()).then_some(Task::Copy(jobs))
    }

    fn plan_scrub(&mut self) -> Option<Task> {
        if self.maintenance.now < self.maintenance.next_scrub_time {
            return None;
        }
        self.maintenance.next_scrub_time = self.maintenance.now + self.options.scrub_interval;
        let (cursor_group, cursor_lsn) = self.maintenance.scrub_cursor;
        let job = self.index.groups.range(cursor_group..).find_map(|(&group, _)| {
            let first = if group == cursor_group { cursor_lsn } else { Lsn::ZERO };
            let range = LsnRange { first, ..LsnRange::ALL };
            self.plan_read(
                group,
                range,
                self.options.max_chunk_bytes / SCRUB_STEP_DIVISOR,
                |extent| self.get_recent_chunk(extent).is_none(),
            )
        });
        if job.is_none() {
            self.maintenance.scrub_cursor = Default::default();
        }
        job.map(Task::Scrub)
    }
}
