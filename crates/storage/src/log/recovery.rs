//! Rebuilds the index from the segments, and tells damage from a torn tail.
//!
//! The newest summary says what each group holds. Older segments, or their index files, only
//! say where that is, so damage there costs single records. The frames after the summary are
//! replayed in order. Only the last frame can be torn, because a flush starts after the previous one
//! is durable: an unreadable frame that has a successor is damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use celldb_protocol::{GroupId, Lsn};

use super::OpenReport;
use super::format::{Entry, FIRST_FRAME_OFFSET, Frame, SegmentNumber};
use super::index::{LogIndex, StoredRecords};
use super::range_map::LsnRange;
use super::segment::{SegmentContent, WritableSegment, parse_segment_name};
use super::segment_index::{parse_index_name, read_spans};
use crate::disk::AlignedBuffer;
use crate::{DamagedRecords, Disk, StorageError};

pub struct RecoveredLog {
    pub report: OpenReport,
    /// The length of every segment but `unused_segment`.
    pub segment_lengths: BTreeMap<SegmentNumber, u64>,
    pub indexed_segments: BTreeSet<SegmentNumber>,
    /// The newest segment, if it has no frame.
    pub unused_segment: Option<WritableSegment>,
    salts: BTreeSet<u64>,
    /// The newest segment that has a frame, and the offsets of its last one.
    last_frame: Option<(SegmentContent, Range<u64>)>,
}

/// What [`inspect_log`] found.
pub struct LogInspection {
    pub metadata: BTreeMap<GroupId, Bytes>,
    /// The first and the last LSN of each group that has records.
    pub lsn_bounds: BTreeMap<GroupId, (Lsn, Lsn)>,
    /// The [`LogOptions::salt`](super::LogOptions::salt) of each segment.
    pub salts: BTreeSet<u64>,
}

/// Reads the log on `disk` without writing to it.
pub fn inspect_log(disk: &dyn Disk) -> Result<LogInspection, StorageError> {
    let mut index = LogIndex::default();
    let salts = read_log(disk, &mut index)?.salts;
    let lsn_bounds = index.groups.iter().filter_map(|(&group, log)| {
        let mut ranges = log.revisions.iter(LsnRange::ALL).map(|(range, _)| range).peekable();
        Some((group, (ranges.peek()?.first, ranges.last()?.last)))
    });
    let lsn_bounds = lsn_bounds.collect();
    let metadata = index.groups.into_iter().filter_map(|(group, log)| Some((group, log.metadata?)));
    Ok(LogInspection { metadata: metadata.collect(), lsn_bounds, salts })
}

/// Reads the log on `disk`, and makes what it has read durable.
pub fn recover_log(disk: &dyn Disk, index: &mut LogIndex) -> Result<RecoveredLog, StorageError> {
    // The previous process may have stopped between a rename and its sync.
    disk.sync_directory()?;
    let mut log = read_log(disk, index)?;
    // The last frame may exist only in the page cache. If its sync failed, the kernel also
    // considers it clean, so it must be written again before a sync makes it durable.
    if let Some((SegmentContent { source, bytes, .. }, Range { start, end })) =
        log.last_frame.take()
    {
        let (file, frame) = (source.file, &bytes[start as usize..bytes.len().min(end as usize)]);
        file.write_at(start, &AlignedBuffer::from_slice(frame))?;
        file.sync_data()?;
    }
    remove_stale_indexes(disk, &log)?;
    Ok(log)
}

/// Removes the index files that have outlived their segments, whose numbers may be used again.
fn remove_stale_indexes(disk: &dyn Disk, log: &RecoveredLog) -> Result<(), StorageError> {
    for name in disk.list_files()? {
        if parse_index_name(&name).is_some_and(|number| !log.segment_lengths.contains_key(&number))
        {
            disk.remove_file(&name)?;
            disk.sync_directory()?;
        }
    }
    Ok(())
}

fn read_log(disk: &dyn Disk, index: &mut LogIndex) -> Result<RecoveredLog, StorageError> {
    let numbers: Vec<_> =
        disk.list_files()?.iter().filter_map(|name| parse_segment_name(name)).collect();
    let mut log = RecoveredLog {
        report: OpenReport::default(),
        segment_lengths: BTreeMap::new(),
        indexed_segments: BTreeSet::new(),
        unused_segment: None,
        salts: BTreeSet::new(),
        last_frame: None,
    };

    let mut newest = None;
    for &number in numbers.iter().rev() {
        let Some(segment) = SegmentContent::read(disk, number)? else { continue };
        log.segment_lengths.insert(number, segment.source.length);
        log.salts.extend(segment.header.map(|header| header.salt));
        if let Some(frame) = segment.decode_frame(FIRST_FRAME_OFFSET) {
            newest = Some((number, segment, frame));
            break;
        }
        let is_unused = segment.is_complete_until(FIRST_FRAME_OFFSET);
        log.report.is_damaged |= !is_unused;
        if is_unused && numbers.last() == Some(&number) {
            log.segment_lengths.remove(&number);
            let file = segment.source.file;
            log.unused_segment = segment.header.map(|header| WritableSegment { header, file });
        }
    }
    let newest_number = newest.as_ref().map_or(0, |(number, ..)| *number);
    let (older_numbers, newer_numbers) =
        numbers.split_at(numbers.partition_point(|number| *number <= newest_number));
    let has_missing_segment =
        newer_numbers.iter().zip(newest_number + 1..).any(|(actual, expected)| *actual != expected);
    log.report.is_damaged |= has_missing_segment;

    let Some((_, newest_segment, first_frame)) = newest else {
        log.report.is_empty = true;
        return Ok(log);
    };
    if let Some((Entry::Summary(summary), _)) = first_frame.entries.last() {
        index.load_summary(summary);
    }
    for &number in older_numbers.iter().filter(|number| **number != newest_number) {
        let Some(segment) = SegmentContent::read_header(disk, number)? else { continue };
        log.segment_lengths.insert(number, segment.source.length);
        log.salts.extend(segment.header.map(|header| header.salt));
        if segment.index_sealed_records(disk, index)? {
            log.indexed_segments.insert(number);
        }
    }
    index_chunks(&first_frame, index);
    let last_frame = newest_segment.replay_frames(first_frame.end_offset, index);
    log.report.is_damaged |= !newest_segment.is_complete_until(last_frame.end);
    log.last_frame = Some((newest_segment, last_frame));
    log.report.damaged_records = remove_missing_records(index);
    log.report.is_damaged |= !log.report.damaged_records.is_empty();
    Ok(log)
}

impl SegmentContent {
    /// Returns whether nothing shows that the segment once had an intact frame at `end_offset`, and no
    /// bad block can hide one.
    fn is_complete_until(&self, end_offset: u64) -> bool {
        self.header.is_some_and(|header| header.length <= self.bytes.len() as u64)
            && self.last_bad_offset.is_none_or(|offset| offset < end_offset)
            && self.find_later_frame(end_offset).is_none()
    }

    /// Indexes the spans of the segment's index file, or else the chunks of every intact frame.
    /// Returns whether it had an index file.
    fn index_sealed_records(
        mut self,
        disk: &dyn Disk,
        index: &mut LogIndex,
    ) -> Result<bool, StorageError> {
        if let Some(header) = self.header.filter(|header| header.length <= self.source.length)
            && let Some(spans) = read_spans(disk, header)?
        {
            spans.into_iter().for_each(|span| index.insert_live_records(span));
            return Ok(true);
        }
        self.read_frames(disk)?;
        self.list_frames().for_each(|frame| index_chunks(&frame, index));
        Ok(false)
    }

    /// Applies the frames from `offset` up to the first unreadable one. Returns the last one's offsets.
    fn replay_frames(&self, mut offset: u64, index: &mut LogIndex) -> Range<u64> {
        let mut last_offset = FIRST_FRAME_OFFSET;
        while let Some(frame) = self.decode_frame(offset) {
            frame.entries.iter().for_each(|(entry, location)| index.apply(entry, *location));
            (last_offset, offset) = (offset, frame.end_offset);
        }
        last_offset..offset
    }
}

/// Indexes those records of `frame` that the summary lists with the same revision.
fn index_chunks(frame: &Frame, index: &mut LogIndex) {
    for (entry, location) in &frame.entries {
        if let Some(chunk) = StoredRecords::from_entry(entry, *location) {
            index.insert_live_records(chunk);
        }
    }
}

/// Turns the records that no intact frame supplied into holes.
fn remove_missing_records(index: &mut LogIndex) -> Vec<DamagedRecords> {
    let mut damaged_records = Vec::new();
    for (&group, log) in &mut index.groups {
        let ranges = log.revisions.iter(LsnRange::ALL);
        let gaps: Vec<_> = ranges.flat_map(|(range, _)| log.extents.find_gaps(range)).collect();
        for gap in gaps {
            log.revisions.remove(gap, |_, _| {});
            damaged_records.push(DamagedRecords {
                group,
                first_lsn: gap.first,
                last_lsn: gap.last,
            });
        }
    }
    damaged_records
}
