//! Chooses the chunks to rewrite at the end of the log.
//!
//! Copying frees a segment that a lagging group would otherwise pin. It also merges a group's
//! consecutive chunks, which keeps the index small when a zone outage makes the logs long.

use std::collections::BTreeMap;

use celldb_protocol::GroupId;

use super::LogStore;
use super::format::{Location, Revision, SegmentNumber};
use super::range_map::LsnRange;

/// Consecutive chunks of one group and revision.
pub struct ChunkRun {
    pub group: GroupId,
    pub revision: Revision,
    pub chunks: Vec<(LsnRange, Location)>,
}

/// The part of one segment that remains to be copied.
pub struct CopyCursor {
    segment: SegmentNumber,
    has_small_chunks_only: bool,
    remaining_ranges: BTreeMap<GroupId, LsnRange>,
}

impl ChunkRun {
    pub fn get_byte_count(&self) -> usize {
        self.chunks.iter().map(|(_, location)| location.length as usize).sum()
    }
}

impl LogStore {
    /// Returns the next few runs to copy.
    pub(super) fn select_runs_to_copy(&mut self) -> Vec<ChunkRun> {
        let mut runs = Vec::new();
        let cursor = self.maintenance.copy_cursor.take();
        let Some(mut cursor) = cursor.or_else(|| self.select_segment_to_copy()) else {
            return runs;
        };
        let mut byte_count = 0;
        while let Some(run) = self.advance_copy_cursor(&mut cursor) {
            byte_count += run.get_byte_count();
            runs.push(run);
            if byte_count >= self.options.max_chunk_bytes {
                self.maintenance.copy_cursor = Some(cursor);
                break;
            }
        }
        runs
    }

    fn select_segment_to_copy(&self) -> Option<CopyCursor> {
        let table = &self.index.usage;
        let is_index_large = table.small_chunk_count > self.options.max_small_chunk_count;
        let mean_small_chunk_count = table.small_chunk_count / table.segments.len().max(1);
        let is_log_large = self.get_used_bytes() >= self.options.target_bytes;
        table.segments.iter().find_map(|(&number, usage)| {
            let segment = self.sealed_segments.get(&number)?;
            let is_old =
                segment.sealed_at + self.options.copy_forward_delay <= self.maintenance.now;
            let is_sparse = usage.live_bytes < segment.length / 3 && (is_old || is_log_large);
            let is_fragmented =
                is_index_large && usage.small_chunk_count > mean_small_chunk_count / 2;
            (is_sparse || is_fragmented).then(|| CopyCursor {
                segment: number,
                has_small_chunks_only: !is_sparse,
                remaining_ranges: usage.lsn_bounds.clone(),
            })
        })
    }

    fn advance_copy_cursor(&self, cursor: &mut CopyCursor) -> Option<ChunkRun> {
        loop {
            let (group, range) = cursor.remaining_ranges.pop_first()?;
            if let Some(run) = self.find_run_to_copy(cursor, group, range)
                && let Some((last_range, _)) = run.chunks.last()
            {
                let remaining_range = LsnRange { first: last_range.last.next(), ..range };
                cursor.remaining_ranges.insert(group, remaining_range);
                return Some(run);
            }
        }
    }

    /// Returns the first chunk in `range` that `cursor` must copy, with the small chunks after it.
    fn find_run_to_copy(
        &self,
        cursor: &CopyCursor,
        group: GroupId,
        range: LsnRange,
    ) -> Option<ChunkRun> {
        let log = self.index.groups.get(&group)?;
        let is_small = |location| self.index.usage.is_small(location);
        let (first_range, first_location) = log.chunks.iter(range).find(|(_, location)| {
            location.segment == cursor.segment
                && (!cursor.has_small_chunks_only || is_small(*location))
        })?;
        let later_lsns = LsnRange { first: first_range.first, ..LsnRange::ALL };
        let (revision_range, revision) = log.revisions.iter(later_lsns).next()?;
        let mut byte_count = 0;
        let chunks = log.chunks.iter(revision_range).take_while(|(_, location)| {
            byte_count += location.length as usize;
            *location == first_location
                || (is_small(*location)
                    && byte_count <= self.options.max_chunk_bytes
                    && self.sealed_segments.contains_key(&location.segment))
        });
        Some(ChunkRun { group, revision, chunks: chunks.collect() })
    }
}
