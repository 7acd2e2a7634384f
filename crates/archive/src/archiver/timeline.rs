//! When the records of a log were written, according to the reports of its replicas.
//!
//! An acknowledged commit is on four of six replicas, so any three have it, if only in their tails.
//! No report needs an owner, or that the replicas know the commit LSN.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_protocol::archive::{LogEnd, MIN_SAMPLE_INTERVAL};
use celldb_protocol::history::EpochSpan;
use celldb_protocol::log::ReplicaState;
use celldb_protocol::map_service::ReplicaStatus;
use celldb_protocol::{CellMap, Lsn, NodeId, Record, RecordKind};
use jiff::Timestamp;

use crate::format::state::GroupState;

/// A read quorum.
pub(super) const MIN_REPLICA_COUNT: usize = 3;
/// Samples of different nodes that are this close belong to one round.
const MAX_SAMPLE_SPREAD: Duration = MIN_SAMPLE_INTERVAL.checked_div(2).unwrap();
/// A round that lacks a read quorum is completed by the samples within this time of its first.
const MAX_LATE_SAMPLE_DELAY: Duration = Duration::from_secs(2);

/// The records up to `log_end` were written before `end_time`, and include every commit that was
/// acknowledged before `start_time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Observation {
    pub start_time: Timestamp,
    pub end_time: Timestamp,
    pub log_end: LogEnd,
}

/// What each replica of one group has observed.
pub(super) type Samples = Vec<(NodeId, Observation)>;

/// Returns the end of the log of `replica` on `node`, if that counts towards a read quorum.
pub(super) fn find_log_end(map: &CellMap, node: NodeId, replica: &ReplicaStatus) -> Option<LogEnd> {
    let members = &map.groups.get(&replica.group)?.members;
    let is_member = members.iter().any(|member| member.node == node);
    (is_member && replica.state == ReplicaState::Voting).then(|| get_log_end(replica))
}

pub(super) fn get_log_end(replica: &ReplicaStatus) -> LogEnd {
    LogEnd {
        marker_lsn: replica.committed_span.map_or(Lsn::ZERO, |span| span.marker_lsn),
        commit_lsn: replica.commit_lsn,
        tail_lsn: replica.last_lsn,
    }
}

/// Returns the end of the group's log, if `ends` are those of a read quorum. The tail of a replica
/// that knows no commit of the newest epoch has no acknowledged commit beyond that epoch's marker.
pub(super) fn merge_log_ends(ends: &[LogEnd]) -> Option<LogEnd> {
    let newest = *ends.iter().max().filter(|_| ends.len() >= MIN_REPLICA_COUNT)?;
    let current_ends = ends.iter().filter(|end| end.marker_lsn == newest.marker_lsn);
    Some(LogEnd { tail_lsn: current_ends.map(|end| end.tail_lsn).max()?, ..newest })
}

/// Returns one observation, oldest first, for each moment at which enough replicas took a sample.
pub(super) fn merge_samples(mut samples: Samples) -> Vec<Observation> {
    samples.sort_unstable_by_key(|(_, sample)| sample.end_time);
    let (mut observations, mut remaining) = (Vec::new(), samples.as_slice());
    while let [(_, first), ..] = remaining {
        let count_samples = |spread: Duration| {
            remaining.partition_point(|(_, sample)| sample.end_time <= first.end_time + spread)
        };
        let mut counts = count_samples(MAX_SAMPLE_SPREAD)..=count_samples(MAX_LATE_SAMPLE_DELAY);
        let rest = &remaining[*counts.start()..];
        observations.extend(counts.find_map(|count| merge_round(&remaining[..count])));
        remaining = rest;
    }
    observations
}

/// Returns the observation of `samples`, which are sorted, if they are from a read quorum. It starts
/// with the latest read quorum among them, so that a slow replica does not widen it.
fn merge_round(samples: &[(NodeId, Observation)]) -> Option<Observation> {
    let last_samples = BTreeMap::from_iter(samples.iter().copied()).into_values();
    let (mut start_times, ends): (Vec<_>, Vec<_>) =
        last_samples.map(|sample| (sample.start_time, sample.log_end)).unzip();
    start_times.sort_unstable();
    Some(Observation {
        start_time: *start_times.iter().nth_back(MIN_REPLICA_COUNT - 1)?,
        end_time: samples.last()?.1.end_time,
        log_end: merge_log_ends(&ends)?,
    })
}

/// Returns whether `observations`, which are sorted, date a record after `state` less precisely than
/// `tolerance`. The records before a group's first round need no time.
pub(super) fn has_undated_records(
    state: &GroupState,
    observations: &[Observation],
    tolerance: Duration,
) -> bool {
    let (mut time, mut position) = (state.time, (state.marker_lsn, state.cursor.last_lsn));
    state.time != Timestamp::default()
        && observations.iter().any(|&Observation { start_time, end_time, log_end }| {
            let next_position = (log_end.marker_lsn, log_end.tail_lsn);
            let is_undated = next_position != position && end_time > time + tolerance;
            (time, position) = (time.max(start_time), next_position);
            is_undated
        })
}

impl Observation {
    /// Returns whether a log that is committed up to `span` has committed or discarded the tail.
    pub fn is_decided(&self, span: EpochSpan) -> bool {
        self.log_end.tail_lsn <= span.last_lsn || self.log_end.marker_lsn < span.marker_lsn
    }

    /// Returns whether `record` begins an epoch that has replaced the rest of the tail.
    pub fn is_ended_by(&self, record: &Record) -> bool {
        record.kind == RecordKind::Marker && record.lsn > self.log_end.commit_lsn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_log_end([marker_lsn, commit_lsn, tail_lsn]: [u64; 3]) -> LogEnd {
        LogEnd { marker_lsn: Lsn(marker_lsn), commit_lsn: Lsn(commit_lsn), tail_lsn: Lsn(tail_lsn) }
    }

    fn build_observation(milliseconds: [i64; 2], lsn: u64) -> Observation {
        let [start_time, end_time] =
            milliseconds.map(|time| Timestamp::from_millisecond(time).unwrap());
        Observation { start_time, end_time, log_end: build_log_end([1, lsn, lsn]) }
    }

    #[test]
    fn needs_three_replicas_and_takes_highest_lsn_at_latest_time() {
        let samples = [
            [(1, 5000, 7), (2, 5020, 9), (3, 5010, 8)],
            [(1, 10_000, 20), (2, 10_000, 20), (3, 12_001, 21)],
            [(1, 15_000, 30), (1, 15_001, 30), (2, 15_000, 30)],
            [(3, 20_400, 40), (2, 20_000, 41), (1, 20_000, 12)],
        ];
        let samples = samples.as_flattened().iter();
        let samples =
            samples.map(|&(node, time, lsn)| (NodeId(node), build_observation([time; 2], lsn)));
        assert_eq!(
            merge_samples(samples.collect()),
            [build_observation([5000, 5020], 9), build_observation([20_000, 20_400], 41)]
        );
    }

    #[test]
    fn completes_round_with_late_samples_and_keeps_next_round() {
        let samples = [(1, 1000, 7), (2, 1700, 8), (3, 2000, 9), (1, 2100, 9), (4, 2150, 10)];
        let samples =
            samples.map(|(node, time, lsn)| (NodeId(node), build_observation([time; 2], lsn)));
        assert_eq!(
            merge_samples(samples.into()),
            [build_observation([1000, 2000], 9), build_observation([2000, 2150], 10)]
        );
    }

    #[test]
    fn starts_round_at_earliest_possible_time_of_its_samples() {
        let samples = [(1, [4990, 5000], 7), (2, [1000, 5010], 7), (3, [5010, 5020], 7)];
        let samples =
            samples.map(|(node, times, lsn)| (NodeId(node), build_observation(times, lsn)));
        assert_eq!(merge_samples(samples.into()), [build_observation([1000, 5020], 7)]);
    }

    #[test]
    fn starts_round_with_latest_read_quorum() {
        let samples = [
            (1, [4990, 5000]),
            (2, [1000, 5010]),
            (3, [5010, 5020]),
            (4, [5020, 5030]),
            (4, [5030, 5040]),
        ];
        let samples = samples.map(|(node, times)| (NodeId(node), build_observation(times, 7)));
        assert_eq!(merge_samples(samples.into()), [build_observation([4990, 5040], 7)]);
    }

    #[test]
    fn finds_undated_records_only_where_log_has_changed() {
        let time = Timestamp::from_second(1).unwrap();
        let mut state = GroupState { time, marker_lsn: Lsn(1), ..GroupState::default() };
        state.cursor.last_lsn = Lsn(7);
        for (observations, expected) in [
            ([([9000, 9100], 7), ([12_000, 12_000], 8)], false),
            ([([9000, 9100], 7), ([12_000, 12_001], 8)], true),
            ([([3900, 4000], 8), ([20_000, 20_000], 8)], false),
            ([([3900, 4001], 8), ([5000, 5000], 8)], true),
        ] {
            let observations = observations.map(|(times, lsn)| build_observation(times, lsn));
            let is_undated = has_undated_records(&state, &observations, Duration::from_secs(3));
            assert_eq!(is_undated, expected, "{observations:?}");
        }
    }

    #[test]
    fn includes_tail_of_newest_epoch_only() {
        let merge = |ends: [_; 3]| merge_log_ends(&ends.map(build_log_end)).unwrap();
        assert_eq!(merge([[1, 4, 4], [1, 3, 6], [0, 0, 0]]), build_log_end([1, 4, 6]));
        assert_eq!(merge([[1, 4, 9], [5, 5, 6], [5, 5, 5]]), build_log_end([5, 5, 6]));
    }
}
