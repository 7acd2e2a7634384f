//! Chooses physical operators by cost. Each logical operator is planned once for the [`Goal`] of its
//! consumer, and returns the paths that could be best.

mod combination;
mod filter;
mod grouping;
mod join_graph;
mod join_methods;
mod join_search;
mod join_size;
mod limit;
mod outputs;
mod path;
mod sort;

use std::rc::Rc;

use celldb_sql_binder::routine::Routine;
use celldb_sql_types::{SqlResult, Volatility, count_steps};

pub(crate) use combination::combine_paths;
pub(crate) use join_graph::MAX_JOIN_MEMBER_COUNT;
pub(crate) use join_methods::repeat_for_rows;
pub(crate) use path::{Goal, Path, PathSet};

use crate::estimate::cost;
use crate::logical::{Logical, Operator};
use crate::plan::{
    Estimate, Modification, NodeKind, PlanNode, Projection, Scalar, ScalarKind, SetCall, Slot,
    SortKey,
};
use crate::planner::Planner;

impl Planner<'_> {
    /// Returns the best plan for a consumer that reads `columns` of all rows, or only of the first.
    pub fn optimize_tree(
        &self,
        tree: &Logical,
        columns: &[Slot],
        goal: &Goal,
    ) -> SqlResult<PlanNode> {
        let row_count = if goal.is_partial { 1.0 } else { f64::INFINITY };
        let mut root = self.plan_tree(tree, goal)?.select_path(row_count).build_node();
        outputs::assign_outputs(&mut root, columns);
        outputs::limit_entry_counts(&mut root, row_count);
        Ok(root)
    }

    pub(crate) fn plan_tree(&self, tree: &Logical, goal: &Goal) -> SqlResult<PathSet> {
        count_steps(16)?;
        let inputs = &tree.inputs[..];
        if matches!(tree.operator, Operator::Join { .. } | Operator::FullJoin(_)) {
            self.has_choices.set(true);
        }
        match &tree.operator {
            Operator::Scan(_) => self.plan_filter(tree, &[], goal),
            Operator::Filter(conditions) => self.plan_filter(&inputs[0], conditions, goal),
            Operator::Project(projection) => self.plan_projection(&inputs[0], projection, goal),
            Operator::Join { members, conditions } => {
                self.plan_join(inputs, members, conditions, goal)
            }
            Operator::FullJoin(conditions) => self.plan_full_join(inputs, conditions, goal),
            Operator::Sort(keys) => self.plan_sort(&inputs[0], keys, goal),
            Operator::Limit { limit, offset, ties } => {
                self.plan_limit(&inputs[0], limit, offset, ties, goal)
            }
            Operator::Aggregate(grouping) => self.plan_aggregate(&inputs[0], grouping, goal),
            Operator::Distinct { keys, is_sorted } => {
                self.plan_distinct(&inputs[0], keys, *is_sorted, goal)
            }
            Operator::Window { partition_keys, order_keys, calls } => {
                self.plan_window(&inputs[0], partition_keys, order_keys, calls, goal)
            }
            Operator::Combine { kind, sources, columns } => {
                self.plan_combination(inputs, *kind, sources, columns, goal)
            }
            Operator::FunctionScan { ordinality: Some(slot), .. } => {
                let sorted_key_count =
                    goal.count_sorted_keys(&self.create_order(&[SortKey::from_slot(*slot)]));
                Ok(PathSet::from_path(self.plan_leaf(&tree.operator).with_order(sorted_key_count)))
            }
            Operator::Values { .. }
            | Operator::FunctionScan { .. }
            | Operator::CommonTableScan { .. }
            | Operator::WorkTableScan { .. } => {
                Ok(PathSet::from_path(self.plan_leaf(&tree.operator)))
            }
            Operator::ProjectSet(_)
            | Operator::ResetCommonTables { .. }
            | Operator::LockRows { .. }
            | Operator::Modify(_) => self.plan_row_operator(tree, goal),
        }
    }

    pub(crate) fn plan_leaf(&self, operator: &Operator) -> Path {
        let (row_count, kind) = match operator.clone() {
            Operator::Values { columns, rows } => {
                (rows.len() as f64, NodeKind::Values { columns, rows })
            }
            Operator::FunctionScan { calls, ordinality } => {
                (self.estimate_set_rows(&calls), NodeKind::FunctionScan { calls, ordinality })
            }
            Operator::CommonTableScan { index, columns, .. } => {
                let table = self.definitions.common_tables[index].as_ref();
                (
                    table.map_or(1.0, |table| table.source.node.estimate.row_count),
                    NodeKind::CommonTableScan { index, columns },
                )
            }
            Operator::WorkTableScan { work_table_id, columns } => {
                (combination::RECURSION_SIZE, NodeKind::WorkTableScan { work_table_id, columns })
            }
            operator => unreachable!("{operator:?} is not a leaf"),
        };
        // A system relation computes all its rows at the start.
        let is_system_relation = matches!(operator, Operator::FunctionScan { calls, .. } if matches!(calls[0].callee.routine, Routine::SystemRelation(_)));
        let startup_cost = if is_system_relation { row_count * cost::SYSTEM_ROW } else { 0.0 };
        Path::new(Estimate::new(row_count, startup_cost, row_count * cost::STORE_ROW), move || {
            kind.clone()
        })
    }

    fn estimate_set_rows(&self, calls: &[SetCall]) -> f64 {
        calls.iter().map(|call| self.estimate_call_rows(call)).fold(1.0, f64::max)
    }

    /// Plans an operator that has one implementation, which handles each input row in turn.
    fn plan_row_operator(&self, tree: &Logical, goal: &Goal) -> SqlResult<PathSet> {
        let mut own_slots = Vec::new();
        tree.operator.visit_defined_slots(&mut |slot| own_slots.push(slot));
        let input_goal = goal.translate_order(|key| {
            (!key.reads_slot(|slot| own_slots.contains(&slot))).then(|| key.clone())
        });
        Ok(self
            .plan_tree(&tree.inputs[0], &input_goal)?
            .map(goal, |path| self.add_row_operator(path, &tree.operator)))
    }

    fn add_row_operator(&self, path: Path, operator: &Operator) -> Path {
        let estimate = path.estimate;
        match operator.clone() {
            Operator::ProjectSet(calls) => {
                let estimate =
                    estimate.with_row_count(estimate.row_count * self.estimate_set_rows(&calls));
                path.add_operator(estimate.add_row_cost(cost::STORE_ROW), move |input| {
                    NodeKind::ProjectSet { input, calls: calls.clone() }
                })
            }
            Operator::LockRows { locks, recheck } => {
                path.add_operator(estimate.add_row_cost(cost::SEEK), move |input| {
                    NodeKind::LockRows { input, locks: locks.clone(), recheck: recheck.clone() }
                })
            }
            Operator::Modify(target) => {
                path.add_operator(estimate.add_row_cost(cost::SEEK), move |input| {
                    NodeKind::Modify(Box::new(Modification {
                        input: *input,
                        target: (*target).clone(),
                    }))
                })
            }
            Operator::ResetCommonTables { mut indexes, bindings } => {
                indexes.retain(|&index| self.definitions.common_tables[index].is_some());
                let reset = path.add_operator(estimate, move |input| NodeKind::ResetCommonTables {
                    input,
                    indexes: indexes.clone(),
                });
                let (columns, row) = bindings.into_iter().unzip();
                let sorted_key_count = reset.sorted_key_count;
                repeat_for_rows(
                    self.plan_leaf(&Operator::Values { columns, rows: vec![row] }),
                    reset,
                )
                .with_order(sorted_key_count)
            }
            operator => unreachable!("{operator:?} has its own planning function"),
        }
    }

    fn plan_projection(
        &self,
        input: &Logical,
        projection: &Projection,
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let find_value =
            |slot| projection.iter().find(|(output, _)| *output == slot).map(|(_, value)| value);
        let mut input_goal =
            goal.translate_ranking(|key| match key.as_slot().and_then(find_value) {
                Some(value) => (!value.is_volatile()).then(|| value.clone()),
                None => (!key.reads_slot(|slot| find_value(slot).is_some())).then(|| key.clone()),
            });
        input_goal.limit_terms.clone_from(&goal.limit_terms);
        // A trigger can change the settings that a stable function reads. PostgreSQL derives no
        // order from uniqueness, so for several keys it makes these calls before the writes.
        let is_stable_call = |node: &Scalar| {
            matches!(&node.kind, ScalarKind::Call { callee, .. }
                if callee.get_user_function_id().is_some() && callee.volatility == Volatility::Stable)
        };
        if self.modifies_rows
            && goal.order.len() > 1
            && matches!(input.split_filter().0.operator, Operator::Scan(_))
            && projection.iter().any(|(_, value)| value.contains(&is_stable_call))
        {
            input_goal = goal.for_whole_input();
        }
        let projection = Rc::new(projection.clone());
        Ok(self
            .plan_tree(input, &input_goal)?
            .map(goal, |path| self.add_projection(path, projection.clone())))
    }

    fn add_projection(&self, path: Path, projection: Rc<Projection>) -> Path {
        if projection.is_empty() {
            return path;
        }
        let estimate = path
            .estimate
            .add_row_cost(self.estimate_cost(projection.iter().map(|(_, value)| value)));
        path.add_operator(estimate, move |input| NodeKind::Project {
            input,
            projection: (*projection).clone(),
        })
    }
}
