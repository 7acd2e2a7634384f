//! The times of a writer's records.
//!
//! They never decrease, also across a takeover: each promise has the latest time that its replica has
//! stored, and one of those replicas has stored each committed record.

use std::time::Duration;

use bytes::Bytes;
use celldb_protocol::clock::{ClockReport, ClockTrust, RecordTime};
use celldb_protocol::{NodeId, RecordKind};

use super::Writer;

impl Writer {
    pub fn list_replicas(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.followers.iter().map(|follower| follower.member.node)
    }

    /// Dates the records that are appended next. `clock` is the median of the replicas' clocks now.
    pub fn set_clock(&mut self, clock: ClockReport) {
        let previous_micros = self.record_time.map_or(0, |time| time.unix_micros);
        (self.record_time, self.clock) =
            (Some(RecordTime::new(previous_micros, clock)), Some(clock));
    }

    /// Appends a time marker if the log is idle, and `clock` has another trust than at the last record
    /// or has passed a multiple of `interval`. The markers of all groups thus share a disk flush.
    ///
    /// They may use the reserve, like commits that free pages, but not the space that reads need.
    pub fn append_due_time_marker(&mut self, clock: ClockReport, interval: Duration) {
        let get_period =
            |clock: ClockReport| (clock.unix_time.as_micros() / interval.as_micros(), clock.trust);
        let is_idle = self.get_commit_lsn() == self.tail.get_last_lsn();
        if is_idle
            && self.clock.map(get_period) != Some(get_period(clock))
            && (self.has_disk_space(0) || self.has_reserve_space(1))
        {
            self.set_clock(clock);
            self.push_record(RecordKind::TimeMarker, Bytes::new());
        }
    }

    /// The epoch's marker repeats the latest time of the log, and says nothing about the clocks.
    pub(super) fn inherit_time(&mut self, unix_micros: u64) {
        let time = RecordTime { unix_micros, clock_lag_micros: 0, trust: ClockTrust::Doubtful };
        self.record_time = (unix_micros > 0).then_some(time);
    }
}
