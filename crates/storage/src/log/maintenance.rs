//! Background work: preparing, recycling and removing segments, copying forward, and scrubbing.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use celldb_protocol::{GroupId, Lsn, Record};

use super::copy_forward::{ChunkRun, CopyCursor};
use super::format::{Location, SegmentHeader, SegmentNumber};
use super::range_map::LsnRange;
use super::segment::{ChunkError, ChunkReader, WritableSegment, format_segment_name};
use super::{FlushState, LogStore};
use crate::disk::BLOCK_SIZE;
use crate::{DamagedRecords, Disk, StorageError};

/// A new segment is sized to hold this many seconds of writes at the recent peak rate.
const SEGMENT_SECONDS: u64 = 4;
/// Truncation releases segments in bursts. This many are kept to be recycled.
const MAX_RELEASED_SEGMENT_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct MaintenanceState {
    pub now: Duration,
    pub copy_cursor: Option<CopyCursor>,
    is_running: bool,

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
    ReportError(Arc<io::Error>),
    ReadRuns { runs: Vec<ChunkRun>, is_copy: bool },
}

#[must_use]
pub struct MaintenanceResult(io::Result<Outcome>);

enum Outcome {
    /// `None` if the released segment could not be recycled.
    Spare(Option<WritableSegment>),
    Removed,
    Read {
        runs: Vec<ReadRun>,
        is_copy: bool,
    },
}

struct ReadRun {
    run: ChunkRun,
    records: Vec<Record>,
    damaged_chunks: Vec<(LsnRange, Location)>,
}

impl MaintenanceJob {
    pub fn run(self) -> MaintenanceResult {
        let disk = &*self.disk;
        MaintenanceResult(match self.task {
            Task::PrepareSpare { header, released_segment: None } => {
                WritableSegment::create(disk, header).map(Some).map(Outcome::Spare)
            }
            Task::PrepareSpare { header, released_segment: Some(number) } => {
                WritableSegment::recycle(disk, number, header).map(Outcome::Spare)
            }
            Task::RemoveSegment(number) => match disk.remove_file(&format_segment_name(number)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => Ok(Outcome::Removed),
            },
            Task::ReadRuns { runs, is_copy } => {
                let mut reader = ChunkReader::new(self.disk);
                let runs: io::Result<_> =
                    runs.into_iter().map(|run| read_run(&mut reader, run)).collect();
                runs.map(|runs| Outcome::Read { runs, is_copy })
            }
            Task::ReportError(error) => Err(io::Error::other(error)),
        })
    }
}

fn read_run(reader: &mut ChunkReader, run: ChunkRun) -> io::Result<ReadRun> {
    let (mut records, mut damaged_chunks) = (Vec::new(), Vec::new());
    for &(range, location) in &run.chunks {
        match reader.read_chunk(run.group, range, location) {
            Ok(chunk) => records.extend(chunk),
            Err(ChunkError::Damaged) => damaged_chunks.push((range, location)),
            Err(ChunkError::Io(error)) => return Err(error),
        }
    }
    Ok(ReadRun { run, records, damaged_chunks })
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
            .next_power_of_two()
            .clamp(self.options.min_segment_bytes, self.options.max_segment_bytes);
        self.rotate_idle_segment(target_length);
        let task = (self.read_error.clone().map(Task::ReportError))
            .or_else(|| self.plan_spare(target_length))
            .or_else(|| self.plan_removal(target_length))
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
        match result.0 {
            Ok(Outcome::Spare(spare)) => self.writer.spare = spare,
            Ok(Outcome::Removed) => {}
            Ok(Outcome::Read { runs, is_copy }) => {
                for run in runs {
                    self.finish_read(run, is_copy, &mut damaged_records);
                }
            }

            Err(error) => return Err(error.into()),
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

    fn plan_copy(&mut self) -> Option<Task> {
        // Copies yield to appends, and a segment's last frame may still be on its way to the disk.
        if self.get_unflushed_bytes() >= self.options.max_chunk_bytes
            || (self.writer.is_first_frame() && matches!(self.flush, FlushState::Running { .. }))
        {
            return None;
        }
        let runs = self.select_runs_to_copy();
        (!runs.is_empty()).then_some(Task::ReadRuns { runs, is_copy: true })
    }

    fn plan_scrub(&mut self) -> Option<Task> {
        if self.maintenance.now < self.maintenance.next_scrub_time {
            return None;
        }
        self.maintenance.next_scrub_time = self.maintenance.now + self.options.scrub_interval;
        let (cursor_group, cursor_lsn) = std::mem::take(&mut self.maintenance.scrub_cursor);
        let run = self.index.groups.range(cursor_group..).find_map(|(&group, log)| {
            let first = if group == cursor_group { cursor_lsn } else { Lsn::ZERO };
            let mut revisions = log.revisions.iter(LsnRange { first, ..LsnRange::ALL });
            revisions.find_map(|(range, revision)| {
                let mut byte_count = 0;
                let chunks: Vec<_> = (log.chunks.iter(range))
                    .filter(|(_, location)| self.writer.get_recent_entry(*location).is_none())
                    .take_while(|(_, location)| {
                        let is_within_limit = byte_count < self.options.max_chunk_bytes;
                        byte_count += location.length as usize;
                        is_within_limit
                    })
                    .collect();
                (!chunks.is_empty()).then_some(ChunkRun { group, revision, chunks })
            })
        })?;
        self.maintenance.scrub_cursor = (run.group, run.chunks.last()?.0.last.next());
        Some(Task::ReadRuns { runs: vec![run], is_copy: false })
    }

    /// Acts on those records of a run that the group still holds.
    fn finish_read(&mut self, read: ReadRun, is_copy: bool, damaged: &mut Vec<DamagedRecords>) {
        let ReadRun { run: ChunkRun { group, revision, .. }, mut records, damaged_chunks } = read;
        let Some(log) = self.index.groups.get(&group) else { return };
        records.retain(|record| is_copy && log.revisions.get(record.lsn) == Some(revision));
        let damaged_ranges: Vec<_> = (damaged_chunks.iter())
            .flat_map(|(range, location)| {
                log.chunks.iter(*range).filter(|chunk| chunk.1 == *location)
            })
            .collect();
        for (range, _) in damaged_ranges {
            damaged.push(self.remove_damaged_records(group, range));
        }
        for records in records.chunk_by(|left, right| left.lsn.next() == right.lsn) {
            self.write_chunks(group, revision, records);
        }
    }
}
