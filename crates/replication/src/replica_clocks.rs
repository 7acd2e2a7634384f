//! The wall clocks of the log nodes, as an owner knows them. Their median dates its records.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_protocol::NodeId;
use celldb_protocol::clock::{ClockReport, ClockTrust, MAX_CLOCK_ERROR};

use crate::quorum::{find_quorum_value, get_write_quorum};

/// A reading stays valid until the node's next one, because the owner's uptime extrapolates it.
#[derive(Debug, Default)]
pub struct ReplicaClocks(BTreeMap<NodeId, Reading>);

/// Bounds the offset of one clock from the owner's uptime.
#[derive(Clone, Copy, Debug)]
struct Reading {
    min_offset: Duration,
    max_offset: Duration,
    trust: ClockTrust,
}

impl ReplicaClocks {
    /// `node` has read its clock between the owner's uptimes `sent_at` and `received_at`.
    pub fn record_reply(
        &mut self,
        node: NodeId,
        ClockReport { unix_time, trust }: ClockReport,
        sent_at: Duration,
        received_at: Duration,
    ) {
        if received_at.checked_sub(sent_at).is_some_and(|delay| delay <= MAX_CLOCK_ERROR) {
            let [min_offset, max_offset] =
                [received_at, sent_at].map(|uptime| unix_time.saturating_sub(uptime));
            self.0.insert(node, Reading { min_offset, max_offset, trust });
        }
    }

    pub fn has_reading(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// Returns the median clock of `replicas` at `uptime`, or `None` until a write quorum has replied.
    /// It has the trust that a majority of the readings give it.
    ///
    /// Network delays leave the median an interval. The owner's `local_time` selects the point in it.
    /// If that is outside, the result is the upper bound, so that no commit predates its request.
    pub fn find_median(
        &self,
        replicas: impl ExactSizeIterator<Item = NodeId>,
        uptime: Duration,
        local_time: Duration,
    ) -> Option<ClockReport> {
        let select_offset = |min_offset, max_offset| {
            Some(local_time.saturating_sub(uptime))
                .filter(|offset| (min_offset..=max_offset).contains(offset))
                .unwrap_or(max_offset)
        };
        self.select_median(replicas, uptime, select_offset)
    }

    /// Like [`find_median`](Self::find_median), but returns the point that is nearest to `local_time`.
    pub fn find_nearest_median(
        &self,
        replicas: impl ExactSizeIterator<Item = NodeId>,
        uptime: Duration,
        local_time: Duration,
    ) -> Option<ClockReport> {
        let offset = local_time.saturating_sub(uptime);
        self.select_median(replicas, uptime, |min, max| offset.max(min).min(max))
    }

    /// `select_offset` gets the bounds of the median's offset from `uptime`.
    fn select_median(
        &self,
        replicas: impl ExactSizeIterator<Item = NodeId>,
        uptime: Duration,
        select_offset: impl FnOnce(Duration, Duration) -> Duration,
    ) -> Option<ClockReport> {
        let quorum = get_write_quorum(replicas.len());
        let readings = Vec::from_iter(replicas.filter_map(|node| self.0.get(&node)));
        if readings.len() < quorum {
            return None;
        }
        let majority = get_write_quorum(readings.len());
        let min_offset =
            find_quorum_value(readings.iter().map(|reading| reading.min_offset), majority);
        let max_offsets = readings.iter().map(|reading| reading.max_offset);
        let max_offset = find_quorum_value(max_offsets, readings.len().div_ceil(2));
        let offset = select_offset(min_offset, max_offset);
        let agreeing_readings = readings.iter().filter(|reading| {
            offset.clamp(reading.min_offset, reading.max_offset).abs_diff(offset) <= MAX_CLOCK_ERROR
        });
        let has_majority = |trust: &ClockTrust| {
            agreeing_readings.clone().filter(|reading| reading.trust >= *trust).count() >= majority
        };
        let trust = [ClockTrust::Confirmed, ClockTrust::Unconfirmed].into_iter().find(has_majority);
        Some(ClockReport {
            unix_time: uptime.saturating_add(offset),
            trust: trust.unwrap_or(ClockTrust::Doubtful),
        })
    }
}

#[cfg(test)]
mod tests {
    use ClockTrust::{Confirmed, Doubtful, Unconfirmed};

    use super::*;

    /// The nodes report their times in milliseconds between the uptimes 0 and `delay_ms`. Returns the
    /// median of six replicas at the latter.
    fn find_median(
        reports: &[(u64, ClockTrust)],
        delay_ms: u64,
        local_ms: u64,
    ) -> Option<(u128, ClockTrust)> {
        let (mut clocks, uptime) = (ReplicaClocks::default(), Duration::from_millis(delay_ms));
        for (node, &(milliseconds, trust)) in (0..).map(NodeId).zip(reports) {
            let report = ClockReport { unix_time: Duration::from_millis(milliseconds), trust };
            clocks.record_reply(node, report, Duration::ZERO, uptime);
        }
        let median =
            clocks.find_median((0..6).map(NodeId), uptime, Duration::from_millis(local_ms));
        median.map(|report| (report.unix_time.as_millis(), report.trust))
    }

    #[test]
    fn outvotes_one_zone_and_local_clock() {
        for wrong_ms in [5000, 900_000] {
            let reports = [wrong_ms, wrong_ms, 50_000, 50_000, 50_000, 50_000];
            let reports = reports.map(|time| (time, Confirmed));
            assert_eq!(find_median(&reports, 10, wrong_ms), Some((50_010, Confirmed)));
            assert_eq!(find_median(&reports, 10, 50_004), Some((50_004, Confirmed)));
        }
    }

    #[test]
    fn has_trust_of_agreeing_majority() {
        for (first_half, second_half, expected) in [
            ((50_000, Confirmed), (52_000, Confirmed), Doubtful),
            ((50_000, Confirmed), (50_000, Doubtful), Doubtful),
            ((50_000, Confirmed), (50_500, Unconfirmed), Unconfirmed),
        ] {
            let reports = [[first_half; 3], [second_half; 3]].concat();
            assert_eq!(find_median(&reports, 10, 0).unwrap().1, expected, "{reports:?}");
        }
    }

    #[test]
    fn needs_prompt_replies_of_write_quorum() {
        assert_eq!(find_median(&[(50_000, Confirmed); 3], 10, 0), None);
        assert_eq!(find_median(&[(50_000, Confirmed); 6], 1001, 0), None);
    }
}
