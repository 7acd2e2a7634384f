//! Serves `OR` with one scan for each alternative.

use std::borrow::Cow;

use celldb_sql_types::SqlResult;

use super::ScanPlanner;
use crate::logical::CombineKind;
use crate::optimize::{Goal, Path, combine_paths};
use crate::plan::{Comparison, Estimate, Scalar, ScalarKind};

/// Bounds the conditions of all the scans together.
const MAX_CONDITION_COUNT: usize = 5000;
/// Under a limit, each value of a list of this length can have a scan that ends early.
const MAX_SPLIT_LIST_LENGTH: usize = 32;

impl<'a> ScanPlanner<'a> {
    /// Returns the union for `conditions[index]`, unless it costs more than `best`.
    pub(super) fn plan_alternatives(
        &self,
        conditions: &[&'a Scalar],
        index: usize,
        best: Estimate,
        goal: &Goal,
    ) -> SqlResult<Option<Path>> {
        let alternatives = match &conditions[index].kind {
            ScalarKind::Or(alternatives) => Cow::from(alternatives),
            ScalarKind::InList { operand, list }
                if goal.kept_count.is_some()
                    && operand.is_copyable()
                    && list.len() <= MAX_SPLIT_LIST_LENGTH =>
            {
                list.iter()
                    .map(|value| {
                        Scalar::from_comparison(
                            Comparison::Equal,
                            (**operand).clone(),
                            value.clone(),
                        )
                    })
                    .collect()
            }
            _ => return Ok(None),
        };
        let condition_count = alternatives.len() * conditions.len();
        if condition_count > MAX_CONDITION_COUNT
            || conditions[index].is_volatile()
            || !self.planner.reserve_work(4 * condition_count)
        {
            return Ok(None);
        }
        self.planner.has_choices.set(true);
        let others = conditions[..index].iter().chain(&conditions[index + 1..]).copied();
        let (late_conditions, shared_conditions): (Vec<_>, Vec<_>) =
            others.partition(|condition| {
                !condition.is_policy_filter()
                    && (condition.is_volatile() || !condition.is_copyable())
            });
        let goal = if goal.kept_count.is_some() && late_conditions.is_empty() {
            goal
        } else {
            &Goal::default()
        };
        let used_slots =
            self.list_used_columns().into_iter().map(|index| self.scan.row.get_slot(index));
        let columns: Vec<_> = used_slots.chain([self.scan.row_id]).collect();
        let (mut inputs, mut total_cost) = (Vec::new(), 0.0);
        for alternative in alternatives.iter() {
            let conditions: Vec<_> = alternative
                .get_conjuncts()
                .iter()
                .chain(shared_conditions.iter().copied())
                .collect();
            let paths =
                Self { is_whole_scan: false, ..*self }.plan_single_scans(&conditions, goal)?;
            let path = paths
                .map(goal, |path| self.planner.limit_sorted_path(path, goal))
                .get_cheapest()
                .clone();
            total_cost += path.estimate.total_cost;
            if total_cost >= best.total_cost {
                return Ok(None);
            }
            inputs.push((path, columns.clone()));
        }
        let union = self.planner.add_distinct(
            combine_paths(CombineKind::Append, inputs, columns),
            &[self.scan.row_id],
            false,
        );
        let mut path = self.planner.add_filter(
            union,
            &Vec::from_iter(late_conditions.into_iter().cloned()),
            1.0,
        );
        path.estimate.row_count = path.estimate.row_count.min(best.row_count);
        Ok(Some(path))
    }
}
