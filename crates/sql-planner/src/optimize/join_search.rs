//! Join ordering: dynamic programming over sets of members, which adds one member at a time.
//!
//! Only the cheapest sets of each size are extended, so the search is exhaustive for small joins,
//! and takes polynomial time for large ones.

use std::collections::BTreeMap;

use celldb_sql_types::{SqlResult, count_steps};
use rustc_hash::FxHashMap;

use super::join_graph::{JoinGraph, MemberSet};
use super::join_methods::JoinStep;
use super::join_size::JoinSize;
use super::{Goal, Path, PathSet};
use crate::estimate::cost;
use crate::logical::{Logical, Member, Operator};
use crate::plan::{Conditions, JoinKind, Scalar, ScalarKind, SortKey};
use crate::planner::Planner;
use crate::rewrite::push_down_all_filters;

/// Bounds the steps of one search, at about this many times the number of members.
const SEARCH_WIDTH: usize = 640;
/// A smaller input is hashed in memory, which a merge join does not beat.
const MIN_MERGED_ROW_COUNT: f64 = 10_000.0;

struct JoinSearch<'a> {
    planner: &'a Planner<'a>,
    graph: &'a JoinGraph<'a>,
    goal: &'a Goal,
    /// By member and predicates: the paths that use those predicates as keys, if that helps.
    lookup_paths: FxHashMap<(usize, Vec<usize>), Option<PathSet>>,
    /// Paths for all members that omit rows which the consumer does not keep.
    limited_paths: PathSet,
}

impl Planner<'_> {
    pub(super) fn plan_join(
        &self,
        trees: &[Logical],
        members: &[Member],
        conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let graph = JoinGraph::new(trees, members, conditions, goal, self)?;
        let paths = JoinSearch {
            planner: self,
            graph: &graph,
            goal,
            lookup_paths: FxHashMap::default(),
            limited_paths: PathSet::default(),
        }
        .run()?;
        let (row_conditions, one_time_conditions): (Conditions, Conditions) =
            graph.constant_conditions.into_iter().partition(Scalar::is_volatile);
        Ok(paths.map(goal, |path| {
            self.add_one_time_filter(
                self.add_filter(path, &row_conditions, 0.5),
                &one_time_conditions,
            )
        }))
    }
}

impl JoinSearch<'_> {
    fn run(&mut self) -> SqlResult<PathSet> {
        let member_count = self.graph.inputs.len();
        let mut level = vec![(0, PathSet::default())];
        for size in 1..=member_count {
            let mut next_level = BTreeMap::<MemberSet, PathSet>::new();
            for (joined, outer_paths) in &level {
                for index in self.list_next_members(*joined) {
                    count_steps(64 + self.graph.predicates.len())?;
                    let paths = next_level.entry(joined | 1 << index).or_default();
                    match joined {
                        0 => *paths = self.plan_first_member(index),
                        _ => self.add_member(*joined, outer_paths, index, paths)?,
                    }
                }
            }
            level = next_level.into_iter().collect();
            let max_set_count = (SEARCH_WIDTH / member_count).max(1);
            if size > 1 && level.len() > max_set_count {
                // Each row will cost about one look-up in the next step.
                let get_rank = |paths: &PathSet| {
                    paths.get_cheapest().estimate.add_row_cost(cost::SEEK).total_cost
                };
                level.sort_by(|(_, left), (_, right)| get_rank(left).total_cmp(&get_rank(right)));
                level.truncate(max_set_count);
            }
        }
        let mut paths = level.swap_remove(0).1;
        self.limited_paths.iter().for_each(|path| paths.add(path.clone(), self.goal));
        Ok(paths)
    }

    /// The result is not empty, because the first member that is not joined depends only on earlier ones.
    fn list_next_members(&self, joined: MemberSet) -> Vec<usize> {
        let inputs = &self.graph.inputs;
        let is_ready = |&index: &usize| {
            let input = &inputs[index];
            let can_join = input.required_members & !joined == 0
                && (joined != 0 || input.kind == JoinKind::Inner);
            joined & 1 << index == 0 && (can_join || input.distinct_keys.is_some())
        };
        let mut ready: Vec<_> = (0..inputs.len()).filter(is_ready).collect();
        if !self.planner.request.options.enable_join_reordering {
            ready.truncate(1);
        }
        let missing_members = self
            .graph
            .predicates
            .iter()
            .filter(|predicate| predicate.members & joined != 0)
            .map(|predicate| predicate.members & !joined);
        let neighbors = missing_members
            .filter(|missing| missing.is_power_of_two())
            .fold(0, |all, missing| all | missing);
        let is_connected =
            |&index: &usize| neighbors & 1 << index != 0 || inputs[index].lateral_members != 0;
        if ready.iter().any(is_connected) {
            ready.retain(|index| {
                is_connected(index) || inputs[*index].paths.get_cheapest().estimate.row_count <= 1.0
            });
        }
        ready
    }

    fn plan_first_member(&self, index: usize) -> PathSet {
        let input = &self.graph.inputs[index];
        if let Some(keys) = &input.distinct_keys {
            return PathSet::from_path(self.plan_distinct_input(index, keys));
        }
        let conditions = self.copy_conditions(&self.graph.list_predicates(0, 1 << index));
        let mut paths = input
            .paths
            .clone()
            .map(self.goal, |path| self.planner.add_filter(path, &conditions, 0.5));
        // Sorting before the joins lets a limit end them early.
        if self.goal.kept_count.is_some()
            && self.goal.order.iter().all(|key| self.graph.find_members(&key.value) == 1 << index)
            && let Some(keys) = self.goal.list_sort_keys()
        {
            paths.add(
                self.planner.sort_path(paths.get_cheapest().clone(), &keys, &Goal::default()),
                self.goal,
            );
        }
        paths
    }

    fn plan_distinct_input(&self, index: usize, keys: &[Scalar]) -> Path {
        let path = self.graph.inputs[index].paths.get_cheapest().clone();
        let (path, keys) = self.planner.project_keys(path, &Vec::from_iter(keys));
        self.planner.add_distinct(path, &keys, false).with_order(0)
    }

    fn copy_conditions(&self, indexes: &[usize]) -> Conditions {
        indexes
            .iter()
            .map(|&index| Scalar::clone(&self.graph.predicates[index].condition))
            .collect()
    }

    /// Adds to `paths` the ways to join the member `index` to the members `joined`.
    fn add_member(
        &mut self,
        joined: MemberSet,
        outer_paths: &PathSet,
        index: usize,
        paths: &mut PathSet,
    ) -> SqlResult<()> {
        let (planner, graph, goal) = (self.planner, self.graph, self.goal);
        let (input, bit) = (&graph.inputs[index], 1 << index);
        let distinct_keys =
            input.distinct_keys.as_ref().filter(|_| input.required_members & !joined != 0);
        let (kind, inner) = match distinct_keys {
            Some(keys) => (JoinKind::Inner, self.plan_distinct_input(index, keys)),
            None => (input.kind, input.paths.get_cheapest().clone()),
        };
        let (match_indexes, filter_indexes): (Vec<_>, Vec<_>) = (graph
            .list_predicates(joined, bit)
            .into_iter())
        .partition(|&index| kind == JoinKind::Inner || graph.predicates[index].owner == bit);
        let predicates = match_indexes.iter().map(|&index| &graph.predicates[index]);
        let conditions = predicates
            .map(|predicate| (&predicate.condition, predicate.split_equality(bit)))
            .collect();
        let outer = outer_paths.get_cheapest();
        let mut step = JoinStep { planner, goal, kind, conditions, row_count: 0.0 };
        let JoinSize { row_count, unmatched_count, skew } =
            step.estimate_size(graph, bit, outer, &inner);
        let filter = self.copy_conditions(&filter_indexes);
        let mut selectivity = 1.0;
        for condition in &filter {
            let estimate = planner
                .combine_selectivities(&[condition], &|value| graph.find_members(value) != 0);
            let is_null_test = matches!(condition.kind, ScalarKind::IsNull(_));
            selectivity *=
                if is_null_test { estimate.max(unmatched_count / row_count) } else { estimate };
        }
        let selectivity = selectivity.max(1.0 / row_count);
        // All orders of the same members must have the same estimate.
        step.row_count =
            paths.iter().next().map_or(row_count, |path| path.estimate.row_count / selectivity);

        let mut joins = if filter.is_empty() { std::mem::take(paths) } else { PathSet::default() };
        if input.lateral_members != 0 {
            step.add_nested_loops(outer_paths, &input.paths, false, &mut joins);
        } else {
            step.add_hash_joins(outer, &inner, &mut joins);
            step.add_materialized_loops(outer_paths, &inner, input.is_volatile, &mut joins);
        }
        if distinct_keys.is_none() {
            self.add_merge_join(&step, joined, outer, index, &mut joins)?;
            let is_last = (joined | bit).count_ones() as usize == graph.inputs.len();
            if let Some(lookup_paths) = self.plan_lookup(index, match_indexes)? {
                let lookup_paths =
                    lookup_paths.clone().map(&input.goal, |path| path.scale_rows(skew));
                step.add_nested_loops(outer_paths, &lookup_paths, true, &mut joins);
                if is_last && filter.is_empty() {
                    self.add_limited_lookups(step, outer_paths, index, lookup_paths);
                }
            }
        }
        joins.iter().for_each(|join| {
            paths.add(planner.add_filter(join.clone(), &filter, selectivity), goal)
        });
        Ok(())
    }

    /// If the consumer keeps the first rows in an order of the last member, no look-up needs more.
    fn add_limited_lookups(
        &mut self,
        step: JoinStep,
        outer_paths: &PathSet,
        index: usize,
        lookup_paths: PathSet,
    ) {
        let input = &self.graph.inputs[index];
        if self.goal.kept_count.is_none()
            || step.kind != JoinKind::Inner
            || input.is_volatile
            || input.goal.order.len() < self.goal.order.len()
            || self.graph.constant_conditions.iter().any(Scalar::is_volatile)
            || step.conditions.iter().any(|(condition, _)| condition.is_volatile())
        {
            return;
        }
        let goal = Goal { kept_count: self.goal.kept_count.clone(), ..input.goal.clone() };
        for path in lookup_paths.iter().filter(|path| path.sorted_key_count == goal.order.len()) {
            let path = self.planner.limit_sorted_path(path.clone(), &goal);
            let row_count = step
                .row_count
                .min(outer_paths.get_cheapest().estimate.row_count * path.estimate.row_count);
            JoinStep { row_count, conditions: Vec::new(), ..step }.add_nested_loops(
                outer_paths,
                &PathSet::from_path(path),
                true,
                &mut self.limited_paths,
            );
        }
    }

    /// Plans the member `index` with the predicates as its own filter, for a nested loop.
    fn plan_lookup(
        &mut self,
        index: usize,
        predicate_indexes: Vec<usize>,
    ) -> SqlResult<Option<&PathSet>> {
        let key = (index, predicate_indexes);
        if !self.lookup_paths.contains_key(&key) {
            let paths = self.create_lookup_paths(index, self.copy_conditions(&key.1))?;
            self.lookup_paths.insert(key.clone(), paths);
        }
        Ok(self.lookup_paths[&key].as_ref())
    }

    fn create_lookup_paths(
        &self,
        index: usize,
        conditions: Conditions,
    ) -> SqlResult<Option<PathSet>> {
        let input = &self.graph.inputs[index];
        let is_scan = matches!(input.tree.split_filter().0.operator, Operator::Scan(_));
        let reads_input = |condition| self.graph.find_members(condition) & 1 << index != 0;
        let has_effects = input.is_volatile || conditions.iter().any(Scalar::is_volatile);
        if conditions.is_empty()
            || (has_effects && !(is_scan && conditions.iter().all(reads_input)))
            || !self.planner.reserve_work(conditions.iter().map(Scalar::count_nodes).sum())
            || !self.planner.reserve_replanning(input.tree)
        {
            return Ok(None);
        }
        // Repeating a whole scan is quadratic if the outer rows are underestimated. Without an
        // equality, so is every other method, and any saving counts.
        let has_equality = conditions.iter().any(|condition| condition.as_equality().is_some());
        let whole = input.paths.get_cheapest().estimate;
        let max_cost = if has_equality {
            0.75 * whole.total_cost
        } else {
            0.99 * whole.add_row_cost(self.planner.estimate_cost(&conditions)).total_cost
        };
        let mut tree = input.tree.clone();
        tree.add_filter(conditions);
        push_down_all_filters(&mut tree)?;

        let paths = self.planner.plan_tree(&tree, &input.goal)?;
        Ok(paths.retain_cheaper(max_cost))
    }

    fn add_merge_join(
        &self,
        step: &JoinStep,
        joined: MemberSet,
        outer: &Path,
        index: usize,
        joins: &mut PathSet,
    ) -> SqlResult<()> {
        let (planner, input) = (self.planner, &self.graph.inputs[index]);
        let inner = input.paths.get_cheapest();
        let is_large =
            outer.estimate.row_count.min(inner.estimate.row_count) >= MIN_MERGED_ROW_COUNT;
        let is_useful =
            (is_large && joined.is_power_of_two()) || !planner.request.options.enable_hash_join;
        if !is_useful || !planner.request.options.enable_merge_join || input.lateral_members != 0 {
            return Ok(());
        }
        let (outer_keys, inner_keys) = step.list_keys();
        if outer_keys.is_empty() {
            return Ok(());
        }
        let is_plain_input = |&index: &usize| {
            joined == 1 << index
                && self.graph.inputs[index].kind == JoinKind::Inner
                && self.graph.list_predicates(0, joined).is_empty()
        };
        let outer_tree = Some(joined.trailing_zeros() as usize)
            .filter(is_plain_input)
            .map(|index| self.graph.inputs[index].tree);
        let outer = self.sort_input(outer_tree, outer, &outer_keys)?;
        let inner = self.sort_input(Some(input.tree), inner, &inner_keys)?;
        step.add_merge_join(outer, inner, joins);
        Ok(())
    }

    /// Returns the rows of `path` in the order of `keys`. An index of `tree` may provide it.
    fn sort_input(
        &self,
        tree: Option<&Logical>,
        path: &Path,
        keys: &[&Scalar],
    ) -> SqlResult<(Path, Vec<SortKey>)> {
        let goal = self.goal.for_whole_input();
        let (path, slots) = self.planner.project_keys(path.clone().with_order(0), keys);
        let sort_keys: Vec<_> = slots.into_iter().map(SortKey::from_slot).collect();
        let path = match tree {
            Some(tree)
                if keys.iter().all(|key| key.as_slot().is_some())
                    && self.planner.reserve_replanning(tree) =>
            {
                self.planner.plan_sort(tree, &sort_keys, &goal)?.get_cheapest().clone()
            }
            _ => self.planner.sort_path(path, &sort_keys, &goal),
        };
        Ok((path, sort_keys))
    }
}
