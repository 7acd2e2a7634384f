//! Reconstructs the rounds that the archiver missed, from the log nodes' commit samples.

use std::collections::BTreeMap;
use std::time::Duration;

use celldb_protocol::archive::MIN_SAMPLE_INTERVAL;
use celldb_protocol::{Lsn, NodeId};
use jiff::Timestamp;

/// Fewer replicas may be cut off from the owner, and then say nothing about the present.
pub(super) const MIN_REPLICA_COUNT: usize = 3;
/// Samples of different nodes that are this close belong to one round.
const MAX_SAMPLE_SPREAD: Duration = MIN_SAMPLE_INTERVAL.checked_div(2).unwrap();

/// A group's log was committed up to `commit_lsn` at `time`, and no further shortly before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Observation {
    pub time: Timestamp,
    pub commit_lsn: Lsn,
}

/// What each replica of one group has observed.
pub(super) type Samples = Vec<(NodeId, Observation)>;

/// Returns one observation, oldest first, for each moment at which enough replicas took a sample.
pub(super) fn merge_samples(mut samples: Samples) -> Vec<Observation> {
    samples.sort_unstable_by_key(|(_, sample)| sample.time);
    let (mut observations, mut remaining) = (Vec::new(), samples.as_slice());
    while let [(_, first), ..] = remaining {
        let end_time = first.time + MAX_SAMPLE_SPREAD;
        let (round, rest) =
            remaining.split_at(remaining.partition_point(|(_, sample)| sample.time <= end_time));
        let node_count = BTreeMap::from_iter(round.iter().copied()).len();
        if let Some(commit_lsn) = round.iter().map(|(_, sample)| sample.commit_lsn).max()
            && node_count >= MIN_REPLICA_COUNT
        {
            observations.push(Observation { time: round[round.len() - 1].1.time, commit_lsn });
        }
        remaining = rest;
    }
    observations
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_observation(millisecond: i64, lsn: u64) -> Observation {
        let time = Timestamp::from_millisecond(millisecond).unwrap();
        Observation { time, commit_lsn: Lsn(lsn) }
    }

    #[test]
    fn needs_three_replicas_and_takes_highest_lsn_at_latest_time() {
        let samples = [
            [(1, 5000, 7), (2, 5020, 9), (3, 5010, 8)],
            [(1, 10_000, 20), (2, 10_000, 20), (3, 10_700, 21)],
            [(1, 15_000, 30), (1, 15_001, 30), (2, 15_000, 30)],
            [(3, 20_400, 40), (2, 20_000, 41), (1, 20_000, 12)],
        ];
        let samples = samples.as_flattened().iter();
        let samples =
            samples.map(|&(node, time, lsn)| (NodeId(node), build_observation(time, lsn)));
        assert_eq!(
            merge_samples(samples.collect()),
            [build_observation(5020, 9), build_observation(20_400, 41)]
        );
    }
}
