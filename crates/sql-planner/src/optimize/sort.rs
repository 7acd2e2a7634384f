//! Sorts and windows.

use celldb_sql_types::SqlResult;

use super::{Goal, Path, PathSet};
use crate::estimate::cost::{self, get_penalty};
use crate::logical::Logical;
use crate::plan::{
    Estimate, FrameBound, FrameUnit, NodeKind, OrderedScalar, Slot, SortKey, WindowCall,
};
use crate::planner::Planner;

impl SortKey {
    pub(crate) fn from_slot(slot: Slot) -> Self {
        Self { slot, is_descending: false, is_nulls_first: false }
    }
}

impl Planner<'_> {
    pub(super) fn create_order(&self, keys: &[SortKey]) -> Vec<OrderedScalar> {
        let convert = |&SortKey { slot, is_descending, is_nulls_first }| OrderedScalar {
            value: self.read_slot(slot),
            is_descending,
            is_nulls_first,
        };
        keys.iter().map(convert).collect()
    }

    pub(super) fn plan_sort(
        &self,
        input: &Logical,
        keys: &[SortKey],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let kept_count = super::limit::sum_limit_terms(&goal.limit_terms);
        let input_goal = Goal { kept_count, ..goal.for_streamed_input(self.create_order(keys)) };
        let sorted_key_count = goal.count_sorted_keys(&input_goal.order);
        let paths = self.plan_tree(input, &input_goal)?;
        Ok(paths.map(goal, |path| self.sort_path(path, keys, goal).with_order(sorted_key_count)))
    }

    /// Completes the order of a path that was planned for `keys`.
    pub(super) fn sort_path(&self, path: Path, keys: &[SortKey], goal: &Goal) -> Path {
        let presorted_key_count = path.sorted_key_count;
        if presorted_key_count >= keys.len() {
            return path;
        }
        let input = path.estimate;
        let group_count = self
            .count_groups(keys[..presorted_key_count].iter().map(|key| key.slot), input.row_count);
        let bound: Option<f64> = goal.limit_terms.iter().map(|term| self.observe_size(term)).sum();
        let kept_count = bound.filter(|_| !goal.limit_terms.is_empty()).unwrap_or(f64::INFINITY);
        let work = input.get_run_cost()
            + group_count * cost::estimate_sort_cost(input.row_count / group_count, kept_count);
        // The first group may be larger than the average.
        let first_work = work * (2.0 / group_count).min(1.0);
        let startup_cost =
            input.startup_cost + first_work + get_penalty(self.request.options.enable_sort);
        let estimate =
            Estimate::new(input.row_count, startup_cost, work - first_work).add_row_cost(cost::ROW);
        let (keys, limit_terms) = (keys.to_vec(), goal.limit_terms.clone());
        let key_count = keys.len();
        let build = move |input| NodeKind::Sort {
            input,
            keys: keys.clone(),
            presorted_key_count,
            limit_terms: limit_terms.clone(),
        };
        path.add_operator(estimate, build).with_order(key_count)
    }

    pub(super) fn count_groups(&self, keys: impl Iterator<Item = Slot>, row_count: f64) -> f64 {
        let keys: Vec<_> = keys.map(|slot| self.read_slot(slot)).collect();
        self.estimate_group_count(&Vec::from_iter(&keys), row_count)
    }

    pub(super) fn plan_window(
        &self,
        input: &Logical,
        partition_keys: &[Slot],
        order_keys: &[SortKey],
        calls: &[WindowCall],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let keys: Vec<_> = partition_keys
            .iter()
            .copied()
            .map(SortKey::from_slot)
            .chain(order_keys.iter().copied())
            .collect();
        let reads_partition = calls.iter().any(|call| {
            let has_only_peers = order_keys.is_empty() && call.frame.unit != FrameUnit::Rows;
            call.callee.get_name() != "row_number"
                && (has_only_peers || call.frame.end == FrameBound::UnboundedFollowing)
        });
        let sort_goal = goal.translate_order(|key| Some(key.clone()));
        Ok(self.plan_sort(input, &keys, &sort_goal)?.map(goal, |path| {
            let mut estimate = path.estimate.add_row_cost(cost::STORE_ROW * calls.len() as f64);
            if reads_partition {
                estimate.startup_cost += estimate.get_run_cost()
                    / self.count_groups(partition_keys.iter().copied(), estimate.row_count);
            }
            let (partition_keys, order_keys, calls) =
                (partition_keys.to_vec(), order_keys.to_vec(), calls.to_vec());
            path.add_operator(estimate, move |input| NodeKind::Window {
                input,
                partition_keys: partition_keys.clone(),
                order_keys: order_keys.clone(),
                calls: calls.clone(),
            })
        }))
    }
}
