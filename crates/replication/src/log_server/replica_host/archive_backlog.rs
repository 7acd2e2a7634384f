//! Bounds the part of a long log that a replica keeps for the archiver alone.
//!
//! A log is also long while a zone is down. Its size thus says nothing about the archive, which needs
//! only the newest records unless it has an outage of its own.

use std::collections::VecDeque;

use celldb_protocol::Lsn;

use crate::time::{TICKS_PER_SECOND, Tick};

const MARK_COUNT: u64 = 16;
/// The size of the records from before a restart is unknown. The archiver has this long to read them.
const RESTART_GRACE_TICKS: Tick = 60 * TICKS_PER_SECOND;
/// Bounds the log that exceeds the limit because its records are younger than the minimum retention.
const MAX_RECENT_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct ArchiveBacklog {
    /// The bytes that the node had written when the replica had each commit LSN, and the uptime then,
    /// oldest first.
    marks: VecDeque<(u64, Lsn, Tick)>,
    overflow_lsn: Lsn,
    /// The commit LSN at the first call.
    initial_lsn: Option<Lsn>,
}

impl ArchiveBacklog {
    /// Returns an LSN after whose record the node has written at least `limit_bytes`. `written_bytes`
    /// counts the log of all groups since the restart, which was `uptime` ago.
    ///
    /// On a full disk `limit_bytes` is zero, but the archiver needs until its next round even without
    /// an outage. The record is therefore also `min_retention` old, or `MAX_RECENT_BYTES` follow it.
    pub fn advance_overflow(
        &mut self,
        commit_lsn: Lsn,
        written_bytes: u64,
        limit_bytes: u64,
        min_retention: Tick,
        uptime: Tick,
    ) -> Lsn {
        let initial_lsn = *self.initial_lsn.get_or_insert(commit_lsn);
        if uptime >= RESTART_GRACE_TICKS {
            self.overflow_lsn = self.overflow_lsn.max(initial_lsn);
        }
        if self
            .marks
            .back()
            .is_none_or(|(bytes, ..)| written_bytes - bytes > limit_bytes / MARK_COUNT)
        {
            self.marks.push_back((written_bytes, commit_lsn, uptime));
        }
        while let Some((_, lsn, _)) = self.marks.pop_front_if(|&mut (bytes, _, time)| {
            let min_bytes = if uptime < time + min_retention { MAX_RECENT_BYTES } else { 0 };
            written_bytes - bytes >= limit_bytes.max(min_bytes)
        }) {
            self.overflow_lsn = lsn;
        }
        self.overflow_lsn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_newest_records_up_to_limit() {
        let mut backlog = ArchiveBacklog::default();
        // Each record has 10 bytes, so the limit is 160 records.
        for lsn in 0..1000 {
            let kept_count = lsn - backlog.advance_overflow(Lsn(lsn), 10 * lsn, 1600, 0, 0).0;
            assert!((lsn.min(160)..=171).contains(&kept_count), "{lsn}: {kept_count}");
        }
        assert_eq!(backlog.advance_overflow(Lsn(1000), 10_000, 0, 0, 0), Lsn(1000));
    }

    #[test]
    fn keeps_recent_records_without_space_up_to_age_and_size() {
        let mut backlog = ArchiveBacklog::default();
        for (commit_lsn, written_bytes, uptime, expected) in [
            (1, 10, 0, 0),
            (2, 20, 99, 0),
            (2, 20, 100, 1),
            (3, 19 + MAX_RECENT_BYTES, 101, 1),
            (4, 20 + MAX_RECENT_BYTES, 102, 2),
            (4, 20 + MAX_RECENT_BYTES, 202, 4),
        ] {
            let lsn = backlog.advance_overflow(Lsn(commit_lsn), written_bytes, 0, 100, uptime);
            assert_eq!(lsn, Lsn(expected), "uptime={uptime}");
        }
    }

    #[test]
    fn drops_records_from_before_restart_after_grace_period() {
        let mut backlog = ArchiveBacklog::default();
        assert_eq!(backlog.advance_overflow(Lsn(50), 0, 1600, 0, 0), Lsn::ZERO);
        assert_eq!(backlog.advance_overflow(Lsn(51), 10, 1600, 0, RESTART_GRACE_TICKS), Lsn(50));
    }
}
