//! The in-memory state of the log: what each group holds, where, and what each segment is needed for.

use std::collections::BTreeMap;

use bytes::Bytes;
use celldb_protocol::{GroupId, Lsn};
use serde::{Deserialize, Serialize};

use super::format::{Entry, GroupSummary, Location, Revision, SegmentNumber};
use super::range_map::{LsnRange, RangeMap};

/// Where consecutive records of one group are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    Chunk(Location),
    /// Chunks of `byte_count` in total, which `table` in their segment's index file lists.
    Span {
        table: Location,
        byte_count: u32,
    },
}

/// An extent that a segment has, whether or not the group still holds its records.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StoredRecords {
    pub group: GroupId,
    pub revision: Revision,
    pub range: LsnRange,
    pub extent: Extent,
}

#[derive(Default)]
pub struct GroupLog {
    pub metadata: Option<Bytes>,
    pub commit_lsn: Lsn,
    /// The revision for new records; `None` if the next append must draw a new one.
    pub revision: Option<Revision>,
    /// The records that the group holds. It has few entries, whatever the length of the log.
    pub revisions: RangeMap<Revision>,
    /// The same LSNs as `revisions`.
    pub extents: RangeMap<Extent>,
}

/// The live extents of one segment.
#[derive(Default)]
pub struct SegmentUsage {
    /// An extent counts in full while any of its records is live.
    pub live_bytes: u64,
    /// For each group, a range that includes all of its extents in this segment.
    pub lsn_bounds: BTreeMap<GroupId, LsnRange>,
}

/// Segments without a live extent have no entry.
#[derive(Default)]
pub struct UsageTable {
    pub segments: BTreeMap<SegmentNumber, SegmentUsage>,
    pub extent_count: usize,
}

#[derive(Default)]
pub struct LogIndex {
    pub groups: BTreeMap<GroupId, GroupLog>,
    pub usage: UsageTable,
}

impl Extent {
    pub fn get_segment(self) -> SegmentNumber {
        let (Extent::Chunk(location) | Extent::Span { table: location, .. }) = self;
        location.segment
    }

    pub fn get_byte_count(self) -> usize {
        match self {
            Extent::Chunk(location) => location.length as usize,
            Extent::Span { byte_count, .. } => byte_count as usize,
        }
    }
}

impl StoredRecords {
    pub fn from_entry(entry: &Entry<'_>, location: Location) -> Option<StoredRecords> {
        let Entry::Records { group, revision, ref records } = *entry else { return None };
        let range = LsnRange::from_records(records)?;
        Some(StoredRecords { group, revision, range, extent: Extent::Chunk(location) })
    }
}

impl UsageTable {
    fn add_extent(&mut self, extent: Extent) -> &mut SegmentUsage {
        self.extent_count += 1;
        let usage = self.segments.entry(extent.get_segment()).or_default();
        usage.live_bytes += extent.get_byte_count() as u64;
        usage
    }

    /// Accounts for the index entry of `extent` being replaced by `remaining_count` parts of it.
    fn split_extent(&mut self, extent: Extent, remaining_count: usize) {
        for _ in 0..remaining_count {
            self.add_extent(extent);
        }
        self.extent_count -= 1;
        let segment = extent.get_segment();
        let usage = self.segments.get_mut(&segment).expect("an indexed extent has a usage");
        usage.live_bytes -= extent.get_byte_count() as u64;
        if usage.live_bytes == 0 {
            self.segments.remove(&segment);
        }
    }
}

impl LogIndex {
    /// Applies `entry`, both when it is first written and when it is replayed.
    pub fn apply(&mut self, entry: &Entry<'_>, location: Location) {
        match *entry {
            Entry::Records { group, revision, ref records } => {
                if let Some(range) = LsnRange::from_records(records) {
                    self.get_or_add_group(group).revisions.assign(range, revision);
                    self.insert_extent(group, range, Extent::Chunk(location));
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

    pub fn has_record(&self, group: GroupId, lsn: Lsn, revision: Revision) -> bool {
        self.groups.get(&group).is_some_and(|log| log.revisions.get(lsn) == Some(revision))
    }

    /// Points those of `stored` that the group holds with the same revision to their extent, unless
    /// a later segment has a copy of them.
    pub fn insert_live_records(&mut self, stored: StoredRecords) {
        let StoredRecords { group, revision, range, extent } = stored;
        let Some(log) = self.groups.get(&group) else { return };
        let mut live_ranges = RangeMap::default();
        for (live_range, live_revision) in log.revisions.iter(range) {
            if live_revision == revision {
                live_ranges.insert(live_range, ());
            }
        }
        for (copied_range, copy) in log.extents.iter(range) {
            if copy.get_segment() > extent.get_segment() {
                live_ranges.remove(copied_range, |_, _| {});
            }
        }
        for (live_range, ()) in live_ranges.iter(range) {
            self.insert_extent(group, live_range, extent);
        }
    }

    fn insert_extent(&mut self, group: GroupId, range: LsnRange, extent: Extent) {
        let extents = &mut self.groups.entry(group).or_default().extents;
        extents.remove(range, |extent, count| self.usage.split_extent(extent, count));
        extents.insert(range, extent);
        let bounds = self.usage.add_extent(extent).lsn_bounds.entry(group).or_insert(range);
        *bounds =
            LsnRange { first: bounds.first.min(range.first), last: bounds.last.max(range.last) };
    }

    pub fn remove_records(&mut self, group: GroupId, range: LsnRange) {
        if let Some(log) = self.groups.get_mut(&group) {
            log.revision = None;
            log.revisions.remove(range, |_, _| {});
            log.extents.remove(range, |extent, count| self.usage.split_extent(extent, count));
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

    /// Restores everything but the extents.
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
