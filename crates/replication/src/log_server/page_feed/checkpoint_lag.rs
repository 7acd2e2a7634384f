//! How far the checkpoints of one group's pages are behind its log, which they keep from being
//! truncated. See `journal/slow-page-replicas.md`.

use std::collections::VecDeque;

use celldb_protocol::Lsn;

use crate::time::{TICKS_PER_SECOND, Tick};

/// Three checkpoint intervals.
const OVERDUE_TICKS: Tick = 60 * TICKS_PER_SECOND;
/// This delay is enough once the group's records take a quarter of the log's limit.
const LONG_LOG_OVERDUE_TICKS: Tick = 10 * TICKS_PER_SECOND;
const LONG_LOG_DIVISOR: u64 = 4;
/// A checkpoint is late at this fraction of the limits at which it is overdue.
const LATE_DIVISOR: u64 = 2;
/// Disks that are all slow are late at different times, so a late checkpoint counts for this long.
const LATE_MEMORY_TICKS: Tick = 60 * TICKS_PER_SECOND;
/// A page copy at this rate counts as progress, however fast the log grows.
const MIN_COPY_BYTES_PER_TICK: u64 = (1 << 20) / TICKS_PER_SECOND;
const MAX_SAMPLE_COUNT: usize = 64;

/// The bytes that a group, or a whole node, has handled since its start.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PageWork {
    pub arrived_bytes: u64,
    pub applied_bytes: u64,
    pub copied_bytes: u64,
}

impl PageWork {
    pub fn add_work(&mut self, other: Self) {
        self.arrived_bytes += other.arrived_bytes;
        self.applied_bytes += other.applied_bytes;
        self.copied_bytes += other.copied_bytes;
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct LagSample {
    pub time: Tick,
    pub commit_lsn: Lsn,
    pub group_arrived_bytes: u64,
    /// The groups of a node catch up in turn, so the progress of any one counts for all.
    pub node_work: PageWork,
}

impl LagSample {
    /// Returns whether the node has worked off a part of what it lacked at the time of `earlier`.
    fn has_gained_since(&self, earlier: &Self) -> bool {
        let (current, previous) = (self.node_work, earlier.node_work);
        let arrived_bytes = current.arrived_bytes - previous.arrived_bytes;
        let min_copied_bytes =
            arrived_bytes.min(MIN_COPY_BYTES_PER_TICK * (self.time - earlier.time));
        current.applied_bytes - previous.applied_bytes > arrived_bytes + arrived_bytes / 8
            || current.copied_bytes - previous.copied_bytes > min_copied_bytes
    }
}

#[derive(Debug, Default)]
pub(super) struct CheckpointLag {
    /// The samples whose `commit_lsn` no checkpoint covers, oldest first.
    samples: VecDeque<LagSample>,
    late_until: Tick,
    is_overdue: bool,
}

impl CheckpointLag {
    /// Call it once per second.
    pub fn record_sample(&mut self, sample: LagSample, checkpoint_lsn: Lsn, log_limit_bytes: u64) {
        if self.samples.len() < MAX_SAMPLE_COUNT {
            self.samples.push_back(sample);
        } else if let Some(last) = self.samples.back_mut() {
            last.commit_lsn = sample.commit_lsn;
        }
        self.samples.retain(|sample| sample.commit_lsn > checkpoint_lsn);
        let oldest = self.samples.front().unwrap_or(&sample);
        let byte_count = sample.group_arrived_bytes - oldest.group_arrived_bytes;
        let exceeds_limits = |divisor: u64| {
            let delay = (sample.time - oldest.time) * divisor;
            delay >= OVERDUE_TICKS
                || (delay >= LONG_LOG_OVERDUE_TICKS
                    && byte_count * divisor >= log_limit_bytes / LONG_LOG_DIVISOR)
        };
        let is_late = exceeds_limits(LATE_DIVISOR);
        if is_late {
            self.late_until = sample.time + LATE_MEMORY_TICKS;
        }
        self.is_overdue =
            is_late && (self.is_overdue || (exceeds_limits(1) && !sample.has_gained_since(oldest)));
    }

    pub fn is_timely(&self, now: Tick) -> bool {
        now >= self.late_until
    }

    /// Returns whether the checkpoint has fallen far behind, and has not caught up since.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Returns the first second at which a group that receives 1 MiB per second is overdue.
    fn find_overdue_second(
        checkpoint_seconds: u64,
        (applied_rate, copied_rate): (u64, u64),
        log_limit_bytes: u64,
    ) -> Option<u64> {
        let mut lag = CheckpointLag::default();
        (1..600).find(|&second| {
            let node_work = PageWork {
                arrived_bytes: second * MIB,
                applied_bytes: second * applied_rate,
                copied_bytes: second * copied_rate,
            };
            let sample = LagSample {
                time: second * TICKS_PER_SECOND,
                commit_lsn: Lsn(second),
                group_arrived_bytes: second * MIB,
                node_work,
            };
            lag.record_sample(sample, Lsn(second - second % checkpoint_seconds), log_limit_bytes);
            lag.is_overdue()
        })
    }

    #[test]
    fn checkpoint_is_overdue_after_a_minute_or_a_quarter_of_the_log() {
        assert_eq!(find_overdue_second(40, (MIB, 0), 1 << 30), None);
        assert_eq!(find_overdue_second(1000, (MIB, 0), 1 << 30), Some(61));
        assert_eq!(find_overdue_second(1000, (MIB, 0), 64 * MIB), Some(17));
        assert_eq!(find_overdue_second(8, (MIB, 0), MIB), None);
    }

    #[test]
    fn replica_that_catches_up_is_never_overdue() {
        assert_eq!(find_overdue_second(1000, (2 * MIB, 0), 64 * MIB), None);
        assert_eq!(find_overdue_second(1000, (0, 2 * MIB), 64 * MIB), None);
        assert_eq!(find_overdue_second(1000, (0, MIB / 4), 64 * MIB), Some(17));
    }
}
