//! The in-memory state of the log: what each group holds, where, and what each segment is needed for.

use std::collections::BTreeMap;

use bytes::Bytes;
use celldb_protocol::{GroupId, Lsn};

use super::format::{Entry, GroupSummary, Location, Revision, SegmentNumber};
use super::range_map::{LsnRange, RangeMap};

#[derive(Default)]
pub struct GroupLog {
    pub metadata: Option<Bytes>,
    pub commit_lsn: Lsn,
    /// The revision for new records; `None` if the next append must draw a new one.
    pub revision: Option<Revision>,
    /// The records that the group holds. It has few entries, whatever the length of the log.
    pub revisions: RangeMap<Revision>,
    /// The same LSNs as `revisions`, with one entry per chunk.
    pub chunks: RangeMap<Location>,
}

/// The live chunks of one segment.
#[derive(Default)]
pub struct SegmentUsage {
    pub live_bytes: u64,
    pub small_chunk_count: usize,
    /// For each group, a range that includes all of its chunks in this segment.
    pub lsn_bounds: BTreeMap<GroupId, LsnRange>,
}

/// Segments without a live chunk have no entry.
pub struct UsageTable {
    pub segments: BTreeMap<SegmentNumber, SegmentUsage>,
    pub small_chunk_count: usize,
    small_chunk_bytes: usize,
}

pub struct LogIndex {
    pub groups: BTreeMap<GroupId, GroupLog>,
    pub usage: UsageTable,
}

impl UsageTable {
    pub fn is_small(&self, chunk: Location) -> bool {
        (chunk.length as usize) < self.small_chunk_bytes
    }

    fn add_chunk(&mut self, chunk: Location) -> &mut SegmentUsage {
        let small_chunk_count = usize::from(self.is_small(chunk));
        self.small_chunk_count += small_chunk_count;
        let usage = self.segments.entry(chunk.segment).or_default();
        usage.live_bytes += u64::from(chunk.length);
        usage.small_chunk_count += small_chunk_count;
        usage
    }

    /// Accounts for the index entry of `chunk` being replaced by `remaining_count` parts of it.
    fn split_chunk(&mut self, chunk: Location, remaining_count: usize) {
        for _ in 0..remaining_count {
            self.add_chunk(chunk);
        }
        let small_chunk_count = usize::from(self.is_small(chunk));
        self.small_chunk_count -= small_chunk_count;
        let usage = self.segments.get_mut(&chunk.segment).expect("an indexed chunk has a usage");
        usage.live_bytes -= u64::from(chunk.length);
        usage.small_chunk_count -= small_chunk_count;
        if usage.live_bytes == 0 {
            self.segments.remove(&chunk.segment);
        }
    }
}

impl LogIndex {
    pub fn new(max_chunk_bytes: usize) -> LogIndex {
        let small_chunk_bytes = max_chunk_bytes / 4;
        let usage =
            UsageTable { segments: BTreeMap::new(), small_chunk_count: 0, small_chunk_bytes };
        LogIndex { groups: BTreeMap::new(), usage }
    }

    /// Applies `entry`, both when it is first written and when it is replayed.
    pub fn apply(&mut self, entry: &Entry<'_>, location: Location) {
        match *entry {
            Entry::Records { group, revision, ref records } => {
                if let Some(range) = LsnRange::from_records(records) {
                    self.get_or_add_group(group).revisions.assign(range, revision);
                    self.insert_chunk(group, range, location);
                }
            }
            Entry::Metadata { group, ref metadata } => {
                self.get_or_add_group(group).metadata = Some(metadata.clone());
            }
            Entry::CommitLsn { group, commit_lsn } => {
                self.get_or_add_group(group).commit_lsn = commit_lsn;
            }
            Entry::RemoveRecords { group, range } => self.remove_records(group, range),
            Entry::RemoveGroup { group } => {
                self.remove_records(group, LsnRange::ALL);
                self.groups.remove(&group);
            }
            Entry::Summary(_) => {}
        }
    }

    pub fn get_or_add_group(&mut self, group: GroupId) -> &mut GroupLog {
        self.groups.entry(group).or_default()
    }

    pub fn has_records(&self, group: GroupId, range: LsnRange) -> bool {
        self.groups.get(&group).is_some_and(|log| log.revisions.iter(range).next().is_some())
    }

    /// Points `range` to the chunk at `location`.
    pub fn insert_chunk(&mut self, group: GroupId, range: LsnRange, location: Location) {
        let chunks = &mut self.groups.entry(group).or_default().chunks;
        chunks.remove(range, |chunk, count| self.usage.split_chunk(chunk, count));
        chunks.insert(range, location);
        let bounds = self.usage.add_chunk(location).lsn_bounds.entry(group).or_insert(range);
        *bounds =
            LsnRange { first: bounds.first.min(range.first), last: bounds.last.max(range.last) };
    }

    pub fn remove_records(&mut self, group: GroupId, range: LsnRange) {
        if let Some(log) = self.groups.get_mut(&group) {
            log.revision = None;
            log.revisions.remove(range, |_, _| {});
            log.chunks.remove(range, |chunk, count| self.usage.split_chunk(chunk, count));
        }
    }

    pub fn build_summary(&self) -> Vec<GroupSummary> {
        let summarize = |(&group, log): (&GroupId, &GroupLog)| GroupSummary {
            group,
            metadata: log.metadata.clone(),
            commit_lsn: log.commit_lsn,
            revisions: log.revisions.iter(LsnRange::ALL).collect(),
        };
        self.groups.iter().map(summarize).collect()
    }

    /// Restores everything but the chunks.
    pub fn load_summary(&mut self, summary: &[GroupSummary]) {
        for group_summary in summary {
            let log = self.get_or_add_group(group_summary.group);
            log.metadata = group_summary.metadata.clone();
            log.commit_lsn = group_summary.commit_lsn;
            for &(range, revision) in &group_summary.revisions {
                log.revisions.insert(range, revision);
            }
        }
    }
}
