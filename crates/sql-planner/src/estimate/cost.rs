//! Costs, in units of one row of a sequential scan.

use std::borrow::Borrow;

use crate::plan::{Estimate, Scalar, ScalarKind, SubplanKind};
use crate::planner::Planner;

/// A descent from the root of a tree.
pub(crate) const SEEK: f64 = 10.0;
pub(crate) const INDEX_ENTRY: f64 = 1.0;
/// Fetching the row of an index entry.
pub(crate) const ROW_LOOKUP: f64 = 8.0;
/// The same, if consecutive entries have neighbouring rows.
pub(crate) const CLUSTERED_ROW_LOOKUP: f64 = 2.0;
/// A comparison, or a call of a built-in function.
pub(crate) const OPERATION: f64 = 0.2;
/// PostgreSQL's ratio, so that conditions have the same order.
const USER_FUNCTION: f64 = 100.0 * OPERATION;
/// Returning a row, or reading a stored one.
pub(crate) const ROW: f64 = 0.3;
pub(crate) const STORE_ROW: f64 = 1.0;
/// Computing a row of a system relation.
pub(crate) const SYSTEM_ROW: f64 = 20.0;
pub(crate) const HASH_INSERT: f64 = 3.0;
pub(crate) const HASH_PROBE: f64 = 1.0;
const SORT_COMPARISON: f64 = 0.4;

/// Returns the extra cost that makes a disabled method the last choice.
pub(crate) fn get_penalty(is_enabled: bool) -> f64 {
    if is_enabled { 0.0 } else { 1e10 }
}

/// Returns the cost of finding the first `kept_count` of `row_count` rows.
pub(crate) fn estimate_sort_cost(row_count: f64, kept_count: f64) -> f64 {
    row_count * (STORE_ROW + SORT_COMPARISON * kept_count.min(row_count).max(2.0).log2())
}

impl Estimate {
    pub(crate) fn new(row_count: f64, startup_cost: f64, run_cost: f64) -> Self {
        // Products of many estimates must stay finite.
        const MAX_VALUE: f64 = 1e100;
        let total_cost = (startup_cost + run_cost).min(MAX_VALUE);
        Self {
            row_count: row_count.clamp(1.0, MAX_VALUE),
            startup_cost: startup_cost.min(MAX_VALUE),
            total_cost,
        }
    }

    pub(crate) fn get_run_cost(self) -> f64 {
        self.total_cost - self.startup_cost
    }

    /// Returns the cost of fetching only `row_count` rows.
    pub(crate) fn get_partial_cost(self, row_count: f64) -> f64 {
        self.startup_cost + self.get_run_cost() * (row_count / self.row_count).min(1.0)
    }

    pub(crate) fn add_row_cost(self, row_cost: f64) -> Self {
        Self::new(
            self.row_count,
            self.startup_cost,
            self.get_run_cost() + self.row_count * row_cost,
        )
    }

    /// Accounts for a condition that leaves `row_count` rows. The rejected rows may all come first, so
    /// a plan that counts on an early end pays for that risk.
    pub(crate) fn with_row_count(self, row_count: f64) -> Self {
        const LATE_MATCH_PROBABILITY: f64 = 0.05;
        let rejected_fraction = (1.0 - row_count / self.row_count).max(0.0);
        let risk = self.get_run_cost() * rejected_fraction * LATE_MATCH_PROBABILITY;
        Self::new(row_count, self.startup_cost + risk, self.get_run_cost() - risk)
    }
}

impl Planner<'_> {
    pub fn estimate_cost<'s>(&self, scalars: impl IntoIterator<Item = &'s Scalar>) -> f64 {
        let mut cost = 0.0;
        for scalar in scalars {
            scalar.visit_nodes(&mut |node| cost += self.estimate_node_cost(node));
        }
        cost
    }

    fn estimate_node_cost(&self, node: &Scalar) -> f64 {
        match &node.kind {
            ScalarKind::Call { callee, .. } if callee.get_user_function_id().is_some() => {
                // A widening cast has no node of its own.
                let is_widened = node.data_type != callee.get_result_type();
                USER_FUNCTION + if is_widened { OPERATION } else { 0.0 }
            }
            ScalarKind::Call { .. }
            | ScalarKind::Compare { .. }
            | ScalarKind::CompareRows { .. }
            | ScalarKind::IsDistinct { .. } => OPERATION,
            ScalarKind::InList { list, .. } => OPERATION * list.len() as f64 / 2.0,
            ScalarKind::Subplan { index, .. }
                if let Some(subplan) = &self.definitions.subplans[*index] =>
            {
                let estimate = subplan.root.estimate;
                match (&subplan.kind, subplan.is_correlated) {
                    (SubplanKind::Exists, true) => estimate.get_partial_cost(1.0),
                    (_, true) => estimate.total_cost,
                    (SubplanKind::Any { .. }, false) => estimate.row_count * ROW,
                    (SubplanKind::HashedIn { .. }, false) => OPERATION,
                    (_, false) => 0.0,
                }
            }
            _ => 0.0,
        }
    }

    /// Puts cheap conditions first. Those of equal cost keep their order.
    pub fn order_conditions(&self, conditions: &mut [impl Borrow<Scalar>]) {
        conditions.sort_by_cached_key(|condition| {
            (
                !condition.borrow().is_policy_filter(),
                (2.0 * self.estimate_cost([condition.borrow()]) / OPERATION).round() as u64,
            )
        });
    }
}
