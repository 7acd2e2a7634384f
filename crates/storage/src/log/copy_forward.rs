//! Rewrites the records of a mostly unused segment at the end of the log. That frees a segment which
//! a lagging group would otherwise pin.

use std::collections::BTreeMap;

use celldb_protocol::GroupId;

use super::LogStore;
use super::format::SegmentNumber;
use super::range_map::LsnRange;
use super::read::{ReadJob, ReadRecords};

/// Bounds the work of one search, because a long log has thousands of segments.
const SEGMENTS_PER_SEARCH: usize = 64;

#[derive(Default)]
pub struct CopyCursor {
    /// The segment that is being copied, or after which the next search starts.
    segment: SegmentNumber,
    remaining_ranges: BTreeMap<GroupId, LsnRange>,
}

impl LogStore {
    /// Returns the reads for the next few records to copy.
    pub(super) fn plan_copy_reads(&mut self) -> Vec<ReadJob> {
        let mut cursor = std::mem::take(&mut self.maintenance.copy_cursor);
        if cursor.remaining_ranges.is_empty() {
            cursor = self.find_sparse_segment(cursor.segment);
        }
        let (mut jobs, mut byte_count, max_bytes) = (Vec::new(), 0, self.options.max_chunk_bytes);
        while byte_count < max_bytes
            && let Some((group, mut range)) = cursor.remaining_ranges.pop_first()
        {
            let Some(job) = self.plan_copy_read(cursor.segment, group, range) else { continue };
            // A read that reaches `max_bytes` may end within its last extent.
            if job.get_byte_count() < max_bytes {
                range.first = job.get_last_lsn().next();
            }
            cursor.remaining_ranges.insert(group, range);
            byte_count += job.get_byte_count();
            jobs.push(job);
        }
        self.maintenance.copy_cursor = cursor;
        jobs
    }

    /// Appends those records of `read` that the group still holds.
    pub(super) fn write_copies(&mut self, read: ReadRecords) {
        let ReadRecords { group, revision, mut records, .. } = read;
        records.retain(|record| self.index.has_record(group, record.lsn, revision));
        for records in records.chunk_by(|left, right| left.lsn.next() == right.lsn) {
            self.write_chunks(group, revision, records);
        }
    }

    /// Returns a read of the first extent that `segment` has in `range`. It includes the small extents
    /// after it, so that a group's records do not stay fragmented.
    fn plan_copy_read(
        &self,
        segment: SegmentNumber,
        group: GroupId,
        range: LsnRange,
    ) -> Option<ReadJob> {
        let mut extents = self.index.groups.get(&group)?.extents.iter(range);
        let (first_range, _) = extents.find(|(_, extent)| extent.get_segment() == segment)?;
        let max_bytes = self.options.max_chunk_bytes;
        self.plan_read(
            group,
            LsnRange { first: first_range.first, ..LsnRange::ALL },
            max_bytes,
            |extent| {
                extent.get_segment() == segment
                    || (extent.get_byte_count() < max_bytes / 4
                        && self.sealed_segments.contains_key(&extent.get_segment()))
            },
        )
    }

    fn find_sparse_segment(&self, previous_segment: SegmentNumber) -> CopyCursor {
        let is_log_large = self.get_used_bytes() >= self.options.target_bytes;
        let segments = self.index.usage.segments.range(previous_segment + 1..);
        for (index, (&number, usage)) in segments.enumerate() {
            let Some(segment) = self.sealed_segments.get(&number) else { break };
            let is_old =
                segment.sealed_at + self.options.copy_forward_delay <= self.maintenance.now;
            if usage.live_bytes < segment.length / 3 && (is_old || is_log_large) {
                return CopyCursor { segment: number, remaining_ranges: usage.lsn_bounds.clone() };
            } else if index == SEGMENTS_PER_SEARCH {
                return CopyCursor { segment: number, ..CopyCursor::default() };
            }
        }
        CopyCursor::default()
    }
}
