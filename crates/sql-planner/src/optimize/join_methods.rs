//! The methods for joining two inputs, and their costs.

use std::rc::Rc;

use celldb_sql_types::SqlResult;

use super::{Goal, Path, PathSet};
use crate::estimate::cost::{self, get_penalty};
use crate::logical::Logical;
use crate::plan::{
    Comparison, Estimate, Join, JoinKey, JoinKind, JoinMethod, NodeKind, Scalar, Slot, SortKey,
};
use crate::planner::Planner;

/// A condition, with its outer and its inner operand if it is an equality between the inputs.
pub(super) type JoinCondition<'a> = (&'a Rc<Scalar>, Option<(&'a Scalar, &'a Scalar)>);

pub(super) struct JoinStep<'a> {
    pub planner: &'a Planner<'a>,
    pub goal: &'a Goal,
    pub kind: JoinKind,
    pub conditions: Vec<JoinCondition<'a>>,
    pub row_count: f64,
}

impl<'a> JoinStep<'a> {
    /// Returns the outer and the inner operands of the equalities.
    pub fn list_keys(&self) -> (Vec<&'a Scalar>, Vec<&'a Scalar>) {
        self.conditions.iter().filter_map(|(_, operands)| *operands).unzip()
    }

    pub fn list_other_conditions(&self) -> Vec<&'a Rc<Scalar>> {
        self.conditions
            .iter()
            .filter(|(_, operands)| operands.is_none())
            .map(|(condition, _)| *condition)
            .collect()
    }

    fn list_all_conditions(&self) -> Vec<&'a Rc<Scalar>> {
        self.conditions.iter().map(|(condition, _)| *condition).collect()
    }

    fn copy_conditions(&self, conditions: &[&Rc<Scalar>]) -> Vec<Rc<Scalar>> {
        let mut conditions: Vec<_> = conditions.iter().copied().cloned().collect();
        self.planner.order_conditions(&mut conditions);
        conditions
    }

    fn estimate_cost(&self, conditions: &[&Rc<Scalar>]) -> f64 {
        self.planner.estimate_cost(conditions.iter().copied().map(Rc::as_ref))
    }

    /// Returns the estimate for a method that costs `row_cost` for each outer row.
    fn create_estimate(&self, outer: Estimate, startup_cost: f64, row_cost: f64) -> Estimate {
        let estimate =
            outer.add_row_cost(row_cost).with_row_count(self.row_count).add_row_cost(cost::ROW);
        Estimate::new(self.row_count, estimate.startup_cost + startup_cost, estimate.get_run_cost())
    }

    /// With `is_lookup`, the inner paths already apply the conditions.
    pub fn add_nested_loops(
        &self,
        outer_paths: &PathSet,
        inner_paths: &PathSet,
        is_lookup: bool,
        joins: &mut PathSet,
    ) {
        let conditions = if is_lookup { Vec::new() } else { self.list_all_conditions() };
        let needs_one_row =
            conditions.is_empty() && matches!(self.kind, JoinKind::Semi | JoinKind::Anti);
        let fetched_count = if needs_one_row { 1.0 } else { f64::INFINITY };
        let pair_cost = self.estimate_cost(&conditions);
        let penalty = get_penalty(self.planner.request.options.enable_nested_loop);
        let best_inner = inner_paths.select_path(fetched_count);
        for outer in outer_paths.iter() {
            // After a single outer row, the inner input decides the order and the startup cost.
            let follows_inner = outer.is_single_row && self.kind == JoinKind::Inner;
            for inner in if follows_inner {
                inner_paths.iter()
            } else {
                std::slice::from_ref(best_inner).iter()
            } {
                let inner_estimate = inner.estimate.add_row_cost(pair_cost);
                let estimate = if follows_inner {
                    self.create_estimate(inner_estimate, outer.estimate.total_cost + penalty, 0.0)
                } else {
                    self.create_estimate(
                        outer.estimate,
                        penalty,
                        inner_estimate.get_partial_cost(fetched_count),
                    )
                };
                self.add_loop(JoinMethod::NestedLoop, [outer, inner], &conditions, estimate, joins);
            }
        }
    }

    pub fn add_materialized_loops(
        &self,
        outer_paths: &PathSet,
        inner: &Path,
        must_store: bool,
        joins: &mut PathSet,
    ) {
        /// Comparing all pairs is quadratic, so each input is assumed to have this many more rows.
        const ROW_COUNT_MARGIN: f64 = 4.0;
        let conditions = self.list_all_conditions();
        let pair_cost = cost::ROW + self.estimate_cost(&conditions);
        let margin = if conditions.is_empty() { 0.0 } else { ROW_COUNT_MARGIN };
        let row_cost = (inner.estimate.row_count + margin) * pair_cost;
        let startup_cost = inner.estimate.add_row_cost(cost::STORE_ROW).total_cost
            + margin * row_cost
            + get_penalty(self.planner.request.options.enable_nested_loop);
        for outer in outer_paths.iter() {
            let is_trivial = outer.estimate.row_count <= 1.0
                && inner.estimate.total_cost <= 3.0 * cost::SEEK
                && !must_store;
            let method = if is_trivial { JoinMethod::NestedLoop } else { JoinMethod::Materialized };
            self.add_loop(
                method,
                [outer, inner],
                &conditions,
                self.create_estimate(outer.estimate, startup_cost, row_cost),
                joins,
            );
        }
    }

    fn add_loop(
        &self,
        method: JoinMethod,
        inputs: [&Path; 2],
        conditions: &[&Rc<Scalar>],
        estimate: Estimate,
        joins: &mut PathSet,
    ) {
        let [outer, inner] = inputs;
        let follows_inner = outer.is_single_row && self.kind == JoinKind::Inner;
        let sorted_key_count =
            outer.sorted_key_count.max(if follows_inner { inner.sorted_key_count } else { 0 });
        let is_single_row =
            outer.is_single_row && inner.is_single_row && self.kind != JoinKind::Full;
        if joins.accepts(estimate, sorted_key_count, self.goal) {
            let path = create_join(
                self.kind,
                method,
                inputs.map(Path::clone),
                self.copy_conditions(conditions),
                estimate,
            );
            joins.add(path.with_order(sorted_key_count).with_single_row(is_single_row), self.goal);
        }
    }

    pub fn add_hash_joins(&self, outer: &Path, inner: &Path, joins: &mut PathSet) {
        let (outer_keys, inner_keys) = self.list_keys();
        if outer_keys.is_empty() {
            return;
        }
        self.add_hash_join(self.kind, (outer, &outer_keys), (inner, &inner_keys), joins);
        let swapped_kind = match self.kind {
            JoinKind::Inner | JoinKind::Full => self.kind,
            JoinKind::Left => JoinKind::Right,
            // Only the keys matter, so the table needs each once.
            _ if self.list_other_conditions().is_empty() => {
                let (inner, slots) = self.planner.project_keys(inner.clone(), &inner_keys);
                let keys = Vec::from_iter(
                    slots
                        .iter()
                        .zip(&inner_keys)
                        .map(|(&slot, key)| Scalar::from_slot(slot, key.data_type)),
                );
                let inner = self.planner.add_distinct(inner, &slots, false);
                return self.add_hash_join(
                    self.kind,
                    (outer, &outer_keys),
                    (&inner, &Vec::from_iter(&keys)),
                    joins,
                );
            }
            _ => return,
        };
        self.add_hash_join(swapped_kind, (inner, &inner_keys), (outer, &outer_keys), joins);
    }

    fn add_hash_join(
        &self,
        kind: JoinKind,
        outer: (&Path, &[&Scalar]),
        inner: (&Path, &[&Scalar]),
        joins: &mut PathSet,
    ) {
        let startup_cost = inner.0.estimate.add_row_cost(cost::HASH_INSERT).total_cost
            + cost::SEEK
            + get_penalty(self.planner.request.options.enable_hash_join);
        let conditions = self.list_other_conditions();
        let row_cost = cost::HASH_PROBE + self.estimate_recheck_cost(inner, &conditions);
        let estimate = self.create_estimate(outer.0.estimate, startup_cost, row_cost);
        if joins.accepts(estimate, 0, self.goal) {
            let [(outer, outer_slots), (inner, inner_slots)] =
                [outer, inner].map(|(path, keys)| self.planner.project_keys(path.clone(), keys));
            let method = JoinMethod::Hash { keys: pair_keys(outer_slots, inner_slots) };
            joins.add(
                create_join(
                    kind,
                    method,
                    [outer, inner],
                    self.copy_conditions(&conditions),
                    estimate,
                ),
                self.goal,
            );
        }
    }

    /// Returns the cost of testing `conditions` on the inner rows that have one key.
    fn estimate_recheck_cost(
        &self,
        (inner, keys): (&Path, &[&Scalar]),
        conditions: &[&Rc<Scalar>],
    ) -> f64 {
        if conditions.is_empty() {
            return 0.0;
        }
        let row_count = inner.estimate.row_count;
        let pair_cost = cost::ROW + self.estimate_cost(conditions);
        pair_cost * row_count / self.planner.estimate_group_count(keys, row_count)
    }

    pub fn add_merge_join(
        &self,
        outer: (Path, Vec<SortKey>),
        inner: (Path, Vec<SortKey>),
        joins: &mut PathSet,
    ) {
        let ((outer, outer_keys), (inner, inner_keys)) = (outer, inner);
        let conditions = self.list_other_conditions();
        let inner_cost = inner.estimate.add_row_cost(cost::STORE_ROW).get_run_cost();
        let recheck_cost = self.estimate_recheck_cost((&inner, &self.list_keys().1), &conditions);
        let row_cost = cost::HASH_PROBE + inner_cost / outer.estimate.row_count + recheck_cost;
        let mut estimate =
            self.create_estimate(outer.estimate, inner.estimate.startup_cost, row_cost);
        // The first outer key may be anywhere in the inner input.
        estimate.startup_cost = (estimate.startup_cost + inner_cost / 2.0).min(estimate.total_cost);
        let sorted_key_count = self.goal.count_sorted_keys(&self.planner.create_order(&outer_keys));
        let [outer_slots, inner_slots] =
            [outer_keys, inner_keys].map(|keys| keys.iter().map(|key| key.slot).collect());
        let method = JoinMethod::Merge { keys: pair_keys(outer_slots, inner_slots) };
        let path = create_join(
            self.kind,
            method,
            [outer, inner],
            self.copy_conditions(&conditions),
            estimate,
        );
        joins.add(path.with_order(sorted_key_count), self.goal);
    }
}

fn pair_keys(outer_slots: Vec<Slot>, inner_slots: Vec<Slot>) -> Vec<JoinKey> {
    outer_slots
        .into_iter()
        .zip(inner_slots)
        .map(|(outer, inner)| JoinKey { outer, inner })
        .collect()
}

fn create_join(
    kind: JoinKind,
    method: JoinMethod,
    inputs: [Path; 2],
    conditions: Vec<Rc<Scalar>>,
    estimate: Estimate,
) -> Path {
    Path::new(estimate, move || {
        let (outer, inner) = (inputs[0].build_node(), inputs[1].build_node());
        NodeKind::Join(Box::new(Join {
            kind,
            method: method.clone(),
            outer,
            inner,
            conditions: conditions.iter().map(Rc::as_ref).cloned().collect(),
        }))
    })
}

/// Starts `path` for each row of `rows`. The result has no order.
pub(crate) fn repeat_for_rows(rows: Path, path: Path) -> Path {
    let (start_count, inner) = (rows.estimate.row_count, path.estimate);
    let estimate = Estimate::new(
        start_count * inner.row_count,
        inner.startup_cost,
        start_count * inner.total_cost - inner.startup_cost,
    );
    create_join(JoinKind::Inner, JoinMethod::NestedLoop, [rows, path], Vec::new(), estimate)
}

impl Planner<'_> {
    pub(super) fn plan_full_join(
        &self,
        inputs: &[Logical],
        conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let [outer_slots, inner_slots] = [0, 1].map(|index| inputs[index].list_defined_slots());
        let find_sides =
            |value: &Scalar| (value.reads_any(&outer_slots), value.reads_any(&inner_slots));
        let conditions: Vec<_> = conditions.iter().cloned().map(Rc::new).collect();
        let conditions = Vec::from_iter(conditions.iter().map(|condition| {
            let equality = condition.list_comparison_forms().find(|(outer, operator, inner)| {
                (find_sides(outer), *operator, find_sides(inner))
                    == ((true, false), Comparison::Equal, (false, true))
            });
            (
                condition,
                equality
                    .filter(|_| !condition.is_volatile())
                    .map(|(outer, _, inner)| (outer, inner)),
            )
        }));
        let outer_paths = self.plan_tree(&inputs[0], &goal.for_whole_input())?;
        let inner_paths = self.plan_tree(&inputs[1], &goal.for_whole_input())?;
        let (outer, inner) = (outer_paths.get_cheapest(), inner_paths.get_cheapest());
        let row_count = outer.estimate.row_count + inner.estimate.row_count;
        let step = JoinStep { planner: self, goal, kind: JoinKind::Full, conditions, row_count };
        let mut joins = PathSet::default();
        step.add_hash_joins(outer, inner, &mut joins);
        step.add_materialized_loops(&outer_paths, inner, true, &mut joins);
        Ok(joins)
    }
}
