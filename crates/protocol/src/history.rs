//! Which epoch wrote which part of a log.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Lsn};

/// A history keeps this many epochs before that of its truncation point. They expose the fork of a replica
/// that returns after a rollback, whose pages would otherwise be taken for an earlier state of the group.
const RETAINED_EPOCH_COUNT: usize = 64;

/// The epochs of a log with the LSN of each one's marker record, both ascending.
///
/// A writer assigns each LSN once, so two logs that have the same epoch at an LSN hold the same
/// records up to that LSN.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochHistory(Vec<(Epoch, Lsn)>);

/// The records of one epoch, from its marker up to a committed one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochSpan {
    pub epoch: Epoch,
    pub marker_lsn: Lsn,
    pub last_lsn: Lsn,
}

impl EpochSpan {
    /// Returns whether no log can have both spans.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        match self.epoch.cmp(&other.epoch) {
            Ordering::Less => self.last_lsn >= other.marker_lsn,
            Ordering::Equal => self.marker_lsn != other.marker_lsn,
            Ordering::Greater => other.last_lsn >= self.marker_lsn,
        }
    }
}

impl EpochHistory {
    /// Returns the epoch of the record at `lsn`, or `None` if the history starts after it.
    pub fn get_epoch_at(&self, lsn: Lsn) -> Option<Epoch> {
        self.find_span(lsn).map(|span| span.epoch)
    }

    /// Returns the span that ends at `last_lsn`, or `None` if the history starts after it.
    pub fn find_span(&self, last_lsn: Lsn) -> Option<EpochSpan> {
        let &(epoch, marker_lsn) = self.0.iter().rfind(|(_, lsn)| *lsn <= last_lsn)?;
        Some(EpochSpan { epoch, marker_lsn, last_lsn })
    }

    /// Returns whether both histories include `lsn`, and have different epochs there.
    pub fn differs_at(&self, other: &Self, lsn: Lsn) -> bool {
        self.get_epoch_at(lsn).zip(other.get_epoch_at(lsn)).is_some_and(|(own, other)| own != other)
    }

    pub fn get_last_epoch(&self) -> Option<Epoch> {
        self.0.last().map(|(epoch, _)| *epoch)
    }

    /// Starts `epoch` at `marker_lsn` and removes the epochs that start at or after that LSN.
    pub fn start_epoch(&mut self, epoch: Epoch, marker_lsn: Lsn) {
        self.0.retain(|(_, lsn)| *lsn < marker_lsn);
        self.0.push((epoch, marker_lsn));
    }

    /// Removes the epochs that end before `lsn`, except for the last `RETAINED_EPOCH_COUNT`.
    pub fn remove_prefix(&mut self, lsn: Lsn) {
        let started_count = self.0.partition_point(|(_, marker_lsn)| *marker_lsn <= lsn);
        self.0.drain(..started_count.saturating_sub(1 + RETAINED_EPOCH_COUNT));
    }

    /// Returns the highest LSN in `commit_lsn..=last_lsn` up to which both logs are identical.
    pub fn find_common_lsn(&self, other: &Self, commit_lsn: Lsn, last_lsn: Lsn) -> Lsn {
        let is_common = |lsn: &Lsn| {
            self.get_epoch_at(*lsn).is_some_and(|epoch| other.get_epoch_at(*lsn) == Some(epoch))
        };
        (commit_lsn.next().0..=last_lsn.0).rev().map(Lsn).find(is_common).unwrap_or(commit_lsn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_history(entries: &[(u32, u64)]) -> EpochHistory {
        EpochHistory(
            entries
                .iter()
                .map(|&(counter, lsn)| (Epoch { counter, ..Epoch::default() }, Lsn(lsn)))
                .collect(),
        )
    }

    #[test]
    fn finds_point_of_divergence() {
        let replica = build_history(&[(1, 1), (2, 9)]);
        assert_eq!(
            replica.find_common_lsn(&build_history(&[(1, 1), (3, 13)]), Lsn(4), Lsn(10)),
            Lsn(8)
        );
        assert_eq!(
            replica.find_common_lsn(&build_history(&[(2, 9), (3, 13)]), Lsn(4), Lsn(10)),
            Lsn(10)
        );
        assert_eq!(replica.find_common_lsn(&build_history(&[(3, 13)]), Lsn(4), Lsn(10)), Lsn(4));
    }

    #[test]
    fn finds_conflict_only_between_spans_of_forked_logs() {
        let original = build_history(&[(1, 1), (3, 9), (5, 13)]);
        let get_span = |history: &EpochHistory, lsn| history.find_span(Lsn(lsn)).unwrap();
        for first in (1..20).map(|lsn| get_span(&original, lsn)) {
            assert!((1..20).all(|lsn| !first.conflicts_with(&get_span(&original, lsn))));
            let fork = get_span(&build_history(&[(1, 1), (2, 5)]), 15);
            assert_eq!(first.conflicts_with(&fork), first.last_lsn >= Lsn(5));
            assert_eq!(fork.conflicts_with(&first), first.last_lsn >= Lsn(5));
        }
    }

    #[test]
    fn keeps_epoch_of_truncation_point_and_bounded_number_of_earlier_ones() {
        let entries = Vec::from_iter((0..100).map(|counter| (counter, 10 * u64::from(counter))));
        let mut history = build_history(&entries);
        history.remove_prefix(Lsn(985));
        assert_eq!(history, build_history(&entries[98 - RETAINED_EPOCH_COUNT..]));
    }
}
