//! Filters, and their use as keys of a look-up.

use std::sync::Arc;

use celldb_sql_binder::routine::internal;
use celldb_sql_types::SqlResult;

use super::{Goal, Path, PathSet};
use crate::estimate::cost;
use crate::logical::{Logical, Operator};
use crate::plan::{Callee, Conditions, Estimate, NodeKind, Scalar, ScalarKind, Slot, SubplanKind};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// The assumed number of starts of a correlated plan.
const REPEATED_START_COUNT: f64 = 50.0;

impl Planner<'_> {
    pub(super) fn plan_filter(
        &self,
        input: &Logical,
        conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let local_slots = input.list_defined_slots();
        // PostgreSQL tests `HAVING 1 IN (query)` after the side effects of the input.
        let is_grouped = matches!(input.operator, Operator::Aggregate(_));
        let (mut row_conditions, one_time_conditions): (Conditions, Conditions) =
            conditions.iter().cloned().partition(|condition| {
                condition.reads_any(&local_slots)
                    || condition.is_volatile()
                    || (is_grouped && self.searches_subquery(condition))
            });
        self.order_conditions(&mut row_conditions);
        let mut paths = self.plan_row_filter(input, &row_conditions, &local_slots, goal)?;
        if goal.is_repeated
            && self.request.options.enable_hash_join
            && let Some(path) = self.plan_hash_lookup(
                input,
                &row_conditions,
                &local_slots,
                paths.get_cheapest().estimate,
            )?
        {
            paths.add(path, goal);
        }
        Ok(paths.map(goal, |path| self.add_one_time_filter(path, &one_time_conditions)))
    }

    fn searches_subquery(&self, condition: &Scalar) -> bool {
        condition.contains(&|node| {
            let ScalarKind::Subplan { index, .. } = node.kind else { return false };
            let kind = self.definitions.subplans[index].as_ref().map(|subplan| &subplan.kind);
            matches!(kind, Some(SubplanKind::Any { .. } | SubplanKind::HashedIn { .. }))
        })
    }

    fn plan_row_filter(
        &self,
        input: &Logical,
        conditions: &[Scalar],
        local_slots: &SlotSet,
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        if let Operator::Scan(scan) = &input.operator {
            return self.plan_scan(scan, conditions, goal);
        }
        if let Some(path) = self.plan_system_scan(&input.operator, conditions, local_slots) {
            return Ok(PathSet::from_path(path));
        }
        let selectivity = self.combine_selectivities(&Vec::from_iter(conditions), &|value| {
            value.reads_any(local_slots)
        });
        let paths = self.plan_tree(input, &goal.translate_order(|key| Some(key.clone())))?;
        Ok(paths.map(goal, |path| self.add_filter(path, conditions, selectivity)))
    }

    pub(crate) fn add_filter(&self, path: Path, conditions: &[Scalar], selectivity: f64) -> Path {
        if conditions.is_empty() {
            return path;
        }
        let mut conditions = conditions.to_vec();
        self.order_conditions(&mut conditions);
        let estimate = path.estimate.add_row_cost(self.estimate_cost(&conditions));
        let estimate = estimate.with_row_count(estimate.row_count * selectivity);
        path.add_operator(estimate, move |input| NodeKind::Filter {
            input,
            conditions: conditions.clone(),
        })
    }

    pub(super) fn add_one_time_filter(&self, path: Path, conditions: &[Scalar]) -> Path {
        if conditions.is_empty() {
            return path;
        }
        let mut conditions = conditions.to_vec();
        self.order_conditions(&mut conditions);
        let is_false = conditions.iter().any(|condition| condition.is_bool(false));
        let estimate = if is_false { Estimate::new(0.0, 0.0, 0.0) } else { path.estimate };
        path.add_operator(estimate, move |input| NodeKind::OneTimeFilter {
            input,
            conditions: conditions.clone(),
        })
    }

    /// Serves equalities with outer slots from a hash table, unless an index gives the estimate `best`.
    fn plan_hash_lookup(
        &self,
        input: &Logical,
        conditions: &[Scalar],
        local_slots: &SlotSet,
        best: Estimate,
    ) -> SqlResult<Option<Path>> {
        let is_correlated =
            |scalar: &Scalar| scalar.reads_slot(|slot| !local_slots.contains(&slot));
        let is_invariant = |scalar: &Scalar| !is_correlated(scalar) && !scalar.has_subplan();
        let (mut keys, mut values, mut early_conditions, mut late_conditions) =
            (vec![], vec![], vec![], vec![]);
        for condition in conditions {
            // A call must not run for the rows that an earlier correlated condition rejects, where it could fail.
            // Only the first key may, as in any hash join.
            let is_unguarded = keys.is_empty() && late_conditions.is_empty();
            let is_row_call = |node: &Scalar| {
                matches!(node.kind, ScalarKind::Call { .. }) && node.reads_any(local_slots)
            };
            let is_early = |scalar: &Scalar| {
                is_invariant(scalar) && (is_unguarded || !scalar.contains(&is_row_call))
            };
            let is_lookup = |(key, value): &(Scalar, Scalar)| {
                (is_early(key) || (keys.is_empty() && is_invariant(key)))
                    && is_correlated(value)
                    && !value.reads_any(local_slots)
            };
            match list_equal_pairs(condition).into_iter().flatten().find(is_lookup) {
                Some((key, value)) => {
                    keys.push(key);
                    values.push(value);
                }
                None if is_early(condition) => early_conditions.push(condition.clone()),
                None => late_conditions.push(condition.clone()),
            }
        }
        let changes_between_starts = |operator: &Operator| {
            let mut has_subplan = false;
            operator.visit_scalars(&mut |scalar| has_subplan |= scalar.has_subplan());
            has_subplan
                || operator.is_volatile()
                || matches!(
                    operator,
                    Operator::WorkTableScan { .. }
                        | Operator::CommonTableScan { is_correlated: true, .. }
                )
        };
        if keys.is_empty()
            || conditions.iter().any(Scalar::is_volatile)
            || late_conditions.iter().any(Scalar::is_policy_filter)
            || input.contains(changes_between_starts)
            || !input.list_outer_slots().is_empty()
            || !self.reserve_replanning(input)
        {
            return Ok(None);
        }
        let source = self
            .plan_row_filter(input, &early_conditions, local_slots, &Goal::default())?
            .get_cheapest()
            .clone();
        if best.total_cost < source.estimate.total_cost {
            return Ok(None);
        }
        let (source, keys) = self.project_keys(source, &Vec::from_iter(&keys));
        let startup_cost =
            source.estimate.add_row_cost(cost::HASH_INSERT).total_cost / REPEATED_START_COUNT;
        let estimate = Estimate::new(
            best.row_count,
            startup_cost + cost::HASH_PROBE,
            best.row_count * cost::ROW,
        );
        let lookup = source.add_operator(estimate, move |input| NodeKind::HashLookup {
            input,
            keys: keys.clone(),
            values: values.clone(),
        });
        Ok(Some(self.add_filter(lookup, &late_conditions, 1.0)))
    }

    /// Returns a slot for each key, and computes those that are not slots yet.
    pub(super) fn project_keys(&self, path: Path, keys: &[&Scalar]) -> (Path, Vec<Slot>) {
        let mut projection = Vec::new();
        let slots = Vec::from_iter(keys.iter().map(|&key| {
            key.as_slot().unwrap_or_else(|| {
                let slot = self.create_slot(key.data_type);
                projection.push((slot, key.clone()));
                slot
            })
        }));
        (self.add_projection(path, projection.into()), slots)
    }
}

/// Returns, in both orders, two values that are equal exactly if `condition` holds.
fn list_equal_pairs(condition: &Scalar) -> Option<[(Scalar, Scalar); 2]> {
    // In arrays, null equals null.
    let wrap_in_array = |value: &Scalar| {
        let data_type = value
            .data_type
            .get_array_type()
            .filter(|array| array.get_element_type() == Some(value.data_type))?;
        let callee = Arc::new(Callee::from_builtin(
            &internal::ARRAY,
            vec![value.data_type],
            vec![data_type],
        ));
        Some(Scalar {
            kind: ScalarKind::Call { callee, arguments: vec![value.clone()] },
            data_type,
        })
    };
    let (left, right) = match &condition.kind {
        ScalarKind::Not(test) if let ScalarKind::IsDistinct { left, right } = &test.kind => {
            (wrap_in_array(left)?, wrap_in_array(right)?)
        }
        _ => condition.as_equality().map(|(left, right)| (left.clone(), right.clone()))?,
    };
    Some([(left.clone(), right.clone()), (right, left)])
}
