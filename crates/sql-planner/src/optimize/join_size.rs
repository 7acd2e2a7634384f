//! The number of rows that one step of a join returns.

use std::rc::Rc;

use super::Path;
use super::join_graph::{JoinGraph, MemberSet};
use super::join_methods::JoinStep;
use crate::logical::Operator;
use crate::plan::{JoinKind, Scalar, Slot};

/// Estimates cannot show that nearly every row has a match.
const MIN_UNMATCHED_FRACTION: f64 = 0.05;

pub(super) struct JoinSize {
    pub row_count: f64,
    /// The outer rows without a match.
    pub unmatched_count: f64,
    /// An outer row has this many times the matches of an average key.
    pub skew: f64,
}

impl JoinStep<'_> {
    pub fn estimate_size(
        &self,
        graph: &JoinGraph,
        member: MemberSet,
        outer: &Path,
        inner: &Path,
    ) -> JoinSize {
        let (outer_count, inner_count) = (outer.estimate.row_count, inner.estimate.row_count);
        let (outer_keys, inner_keys) = self.list_keys();
        let inner_value_count = self.planner.estimate_distinct_count(&inner_keys, inner_count);
        let value_count =
            self.planner.estimate_distinct_count(&outer_keys, outer_count).max(inner_value_count);
        let is_inner = |value: &Scalar| graph.find_members(value) & member != 0;
        let conditions = Vec::from_iter(self.list_other_conditions().into_iter().map(Rc::as_ref));
        let selectivity = self.planner.combine_selectivities(&conditions, &is_inner);
        let [inner_skew, outer_skew] = [(&inner_keys, &outer_keys), (&outer_keys, &inner_keys)]
            .map(|(keys, other_keys)| {
                self.estimate_frequent_selectivity(graph, keys, other_keys)
                    .map_or(1.0, |selectivity| (selectivity * value_count).max(1.0))
            });
        let matches_per_row = inner_count / value_count * selectivity * inner_skew.max(outer_skew);
        let matched_fraction =
            (inner_count / value_count * selectivity).min(inner_value_count / value_count);
        let matched_fraction = (matched_fraction * outer_skew).min(1.0);
        let unmatched_count = outer_count * (1.0 - matched_fraction).max(MIN_UNMATCHED_FRACTION);
        let row_count = match self.kind {
            JoinKind::Inner => outer_count * matches_per_row,
            JoinKind::Semi => outer_count * matched_fraction,
            JoinKind::Anti => unmatched_count,
            _ => outer_count * (matches_per_row + 1.0 - matched_fraction),
        };
        JoinSize { row_count: row_count.max(1.0), unmatched_count, skew: inner_skew }
    }

    /// Returns the fraction of all pairs of rows that match by a frequent value of `keys`.
    fn estimate_frequent_selectivity(
        &self,
        graph: &JoinGraph,
        keys: &[&Scalar],
        other_keys: &[&Scalar],
    ) -> Option<f64> {
        let find_input = |keys: &[&Scalar]| {
            let members = keys.iter().fold(0, |all, key| all | graph.find_members(key));
            let input = &graph.inputs
                [members.is_power_of_two().then(|| members.trailing_zeros())? as usize];
            let (tree, filter) = input.tree.split_filter();
            let Operator::Scan(scan) = &tree.operator else { return None };
            Some((scan, filter, input.paths.get_cheapest().estimate.row_count))
        };
        let ((scan, ..), (other, filter, other_count)) =
            (find_input(keys)?, find_input(other_keys)?);
        let pairs =
            keys.iter().zip(other_keys).map(|(key, other)| key.as_slot().zip(other.as_slot()));
        let pairs: Vec<(Slot, Slot)> = pairs.collect::<Option<_>>()?;
        if !self.planner.uses_statistics || !self.planner.reserve_work(20) {
            return None;
        }
        Some(
            (self.planner.count_frequent_matches(scan, other, filter, &pairs)? / other_count)
                .min(1.0),
        )
    }
}
