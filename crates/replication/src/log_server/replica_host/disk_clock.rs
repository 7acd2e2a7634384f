//! Detection of rolled-back disks.
//!
//! Each log node advances a counter on its disk while it writes, and its peers store the values
//! that it publishes. A disk whose counter is behind a peer's copy is provably old.
//!
//! A rolled-back disk would catch up with such a copy within seconds. Each process therefore skips a
//! random range of values once, and a copy that lies in a skipped range is of a lost history.

use std::collections::BTreeMap;
use std::ops::Range;

use celldb_protocol::disk_clock::{DiskClock, DiskClocks};
use celldb_protocol::encoding::{DecodeError, decode, encode};
use celldb_protocol::{BootId, GroupId, NodeId};
use celldb_storage::{LogPosition, LogStore};
use serde::{Deserialize, Serialize};

use crate::clock_witness::MIN_SKIPPED_COUNT;

/// The clocks are stored as the metadata of this group, which has no log.
pub(super) const DISK_CLOCK_KEY: GroupId = GroupId(u16::MAX);
/// The counter stands still for this many heartbeats of a recovery, within which most end. It would
/// otherwise list all groups of the node as stopped in the messages of every cold start.
const MAX_DEFERRED_ADVANCE_COUNT: u32 = 10;
/// For how many heartbeats a node reports that it was rolled back. Old disks that a cell has replaced
/// one after another must not add up.
const ROLLBACK_REPORT_COUNT: u32 = 100;
/// A process skips fewer values than this plus [`MIN_SKIPPED_COUNT`], so 2^28 restarts fit in a counter.
const SKIPPED_COUNT_RANGE: u64 = 1 << 36;
/// For how many restarts of a log node a compute node can stay down, and still expose a rollback.
const MAX_SKIPPED_RANGE_COUNT: usize = 16;

/// The variant index is the format version.
#[derive(Serialize, Deserialize)]
enum StoredClocks {
    Version0(Vec<(NodeId, u64)>),
    Version1(DiskClocks),
    Version2(DiskClocks, Vec<Range<u64>>),
}

#[derive(Debug)]
pub struct DiskClockStore {
    node: NodeId,
    clocks: DiskClocks,
    /// Values that this disk's counter has never had, oldest first.
    skipped_ranges: Vec<Range<u64>>,
    /// How many values this process has yet to skip.
    pending_skipped_count: Option<u64>,
    /// What each compute node has last reported. It is not stored.
    pub witnessed_clocks: BTreeMap<NodeId, DiskClocks>,
    /// This node's counter according to the flush proofs of its earlier processes. It is not stored.
    pub proven_clock: DiskClock,
    /// Whether this process has yet to see the cell admit clients. If the disk is an old snapshot, an
    /// operator may still put the current one back, which the next proof must not outdate.
    pub is_provisional: bool,
    remaining_report_count: u32,
    /// This node's counter as far as it is durable. Only that may be published.
    durable_clock: DiskClock,
    written_clock: DiskClock,
    written_at: LogPosition,
    has_unwritten_changes: bool,
    deferred_advance_count: u32,
    /// By how much a witness may be ahead without a rollback. A disk has every value that it has
    /// published. A peer's copy may lack the last one, whose heartbeat may have reached no log node.
    tolerance: u64,
}

impl DiskClockStore {
    pub fn load(node: NodeId, boot: BootId, store: &LogStore) -> Result<Self, DecodeError> {
        let (mut clocks, mut skipped_ranges) = (DiskClocks::default(), Vec::new());
        match store.get_metadata(DISK_CLOCK_KEY).map(|bytes| decode(&bytes)).transpose()? {
            Some(StoredClocks::Version0(values)) => (values.into_iter())
                .for_each(|(node, value)| clocks.set_clock(node, DiskClock::from_value(value))),
            Some(StoredClocks::Version1(stored_clocks)) => clocks = stored_clocks,
            Some(StoredClocks::Version2(stored_clocks, ranges)) => {
                (clocks, skipped_ranges) = (stored_clocks, ranges)
            }
            None => {}
        }
        Ok(Self {
            node,
            durable_clock: clocks.get_clock(node).clone(),
            written_clock: clocks.get_clock(node).clone(),
            clocks,
            skipped_ranges,
            pending_skipped_count: Some(MIN_SKIPPED_COUNT + boot.0 % SKIPPED_COUNT_RANGE),
            witnessed_clocks: BTreeMap::new(),
            proven_clock: DiskClock::default(),
            is_provisional: true,
            remaining_report_count: 0,
            written_at: store.get_write_position(),
            has_unwritten_changes: false,
            deferred_advance_count: 0,
            tolerance: 0,
        })
    }

    pub fn get_clocks(&self) -> &DiskClocks {
        &self.clocks
    }

    pub fn get_durable_clock(&self) -> &DiskClock {
        &self.durable_clock
    }

    /// Returns the highest counter that this process or an earlier one has published, unless the
    /// state of this process is provisional.
    pub fn compute_published_clock(&self) -> DiskClock {
        if self.is_provisional {
            return self.proven_clock.clone();
        }
        let mut clock = self.durable_clock.clone();
        clock.merge(&self.proven_clock);
        clock
    }

    /// Returns whether the node has lately voted with a counter below one that it had published.
    /// A recovery merges the peers' copies first, so the peers have forgotten that counter too.
    pub fn is_rolled_back(&self) -> bool {
        self.remaining_report_count > 0
    }

    /// Returns the clocks that a message may carry without waiting for a flush.
    pub fn copy_public_clocks(&self) -> DiskClocks {
        let mut clocks = self.clocks.clone();
        clocks.set_clock(self.node, self.durable_clock.clone());
        clocks
    }

    pub fn record_peer_clock(&mut self, peer: NodeId, clock: &DiskClock) {
        self.has_unwritten_changes |= self.clocks.merge_clock(peer, clock);
    }

    pub fn record_witnessed_clocks(&mut self, compute_node: NodeId, clocks: DiskClocks) {
        let value = clocks.get_clock(self.node).get_value();
        if self.skipped_ranges.iter().any(|range| range.contains(&value)) {
            self.remaining_report_count = ROLLBACK_REPORT_COUNT;
        }
        self.witnessed_clocks.insert(compute_node, clocks);
    }

    /// Returns whether a peer's `clocks` prove that this node's disk is old for some group.
    pub fn is_disk_old(&self, clocks: &DiskClocks) -> bool {
        self.clocks.get_clock(self.node).clone().merge(clocks.get_clock(self.node))
    }

    pub fn is_replica_old(&self, group: GroupId, clocks: &DiskClocks) -> bool {
        clocks.is_ahead_of(&self.clocks, self.node, group)
    }

    /// Merges a peer's clocks. That erases the evidence of an old disk, which the caller must record
    /// first.
    pub fn merge(&mut self, clocks: &DiskClocks) {
        if self.is_disk_old(clocks) {
            self.tolerance = 1;
        }
        self.has_unwritten_changes |= self.clocks.merge(clocks);
    }

    /// Keeps the write from `start` to `end` from advancing the counter of an idle node.
    pub fn ignore_write(&mut self, start: LogPosition, end: LogPosition) {
        if self.written_at == start {
            self.written_at = end;
        }
    }

    /// Stores the clocks if they changed. If `is_voting` and the log was written, this node's counter
    /// advances, except in `recovering_groups`: an old disk must not catch up with its peers' copies
    /// by idling, and an empty one must not outdate the disk that it stands in for. It also advances
    /// to a higher value that a compute node or the flush proof has.
    pub fn advance(
        &mut self,
        is_voting: bool,
        recovering_groups: &[GroupId],
        store: &mut LogStore,
    ) {
        if store.get_durable_position() < self.written_at {
            return;
        }
        self.durable_clock.clone_from(&self.written_clock);
        if recovering_groups.is_empty() || !is_voting {
            self.deferred_advance_count = 0;
        }
        let witnessed_values =
            self.witnessed_clocks.values().map(|clocks| clocks.get_clock(self.node).get_value());
        let witnessed_value =
            witnessed_values.max().unwrap_or(0).max(self.proven_clock.get_value());
        let is_behind =
            witnessed_value > self.clocks.get_clock(self.node).get_value() + self.tolerance;
        self.remaining_report_count = match is_voting && is_behind {
            true => ROLLBACK_REPORT_COUNT,
            false => self.remaining_report_count.saturating_sub(1),
        };
        let is_due = store.get_write_position() > self.written_at
            || witnessed_value > self.clocks.get_clock(self.node).get_value();
        if !recovering_groups.is_empty() && self.deferred_advance_count < MAX_DEFERRED_ADVANCE_COUNT
        {
            self.deferred_advance_count += 1;
        } else if is_voting && is_due {
            let mut clock = self.clocks.get_clock(self.node).clone();
            clock.advance(recovering_groups);
            if let Some(skipped_count) = self.pending_skipped_count.take() {
                self.skip_values(&mut clock, skipped_count);
            }
            clock.raise_value(witnessed_value);
            self.clocks.set_clock(self.node, clock);
            self.has_unwritten_changes = true;
        }
        if std::mem::take(&mut self.has_unwritten_changes) {
            let stored_clocks =
                StoredClocks::Version2(self.clocks.clone(), self.skipped_ranges.clone());
            store.put_metadata(DISK_CLOCK_KEY, encode(&stored_clocks).into());
            self.written_clock.clone_from(self.clocks.get_clock(self.node));
            self.written_at = store.get_write_position();
        }
    }

    /// `clock` has just advanced, to a value that has not been published.
    fn skip_values(&mut self, clock: &mut DiskClock, skipped_count: u64) {
        let range = clock.get_value() + self.tolerance..clock.get_value() + 1 + skipped_count;
        clock.raise_value(range.end);
        if self.skipped_ranges.len() == MAX_SKIPPED_RANGE_COUNT {
            self.skipped_ranges.remove(0);
        }
        self.skipped_ranges.push(range);
    }
}
