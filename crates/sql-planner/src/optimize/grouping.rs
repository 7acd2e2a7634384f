//! Aggregation and `DISTINCT`.

use celldb_sql_types::{SqlResult, Volatility};

use super::{Goal, Path, PathSet, combine_paths};
use crate::estimate::cost;
use crate::logical::{CombineKind, Grouping, Logical, Operator};
use crate::plan::{Aggregate, Estimate, GroupKey, NodeKind, Scalar, Slot, SortKey, Ties};
use crate::planner::Planner;
use crate::rewrite::push_down_all_filters;

/// Each `min` or `max` that is read from an index needs its own scan.
const MAX_EXTREME_COUNT: usize = 16;

impl Planner<'_> {
    pub(super) fn plan_aggregate(
        &self,
        input: &Logical,
        grouping: &Grouping,
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let aggregate = |path, is_sorted| self.add_aggregate(path, grouping, is_sorted);
        if grouping.keys.is_empty() || grouping.grouping_sets.is_some() {
            let mut paths = self
                .plan_tree(input, &goal.for_whole_input())?
                .map(goal, |path| aggregate(path, false));
            if let Some(extremes) = self.plan_extremes(input, grouping, goal)? {
                paths.add(aggregate(extremes, false), goal);
            }
            return Ok(paths);
        }
        // Such a call stores its arguments, which should not happen for all groups at once.
        let stores_rows =
            grouping.calls.iter().any(|call| call.is_distinct || !call.order_by.is_empty());
        self.plan_groups(input, &grouping.keys, !stores_rows, goal, &aggregate)
    }

    pub(super) fn plan_distinct(
        &self,
        input: &Logical,
        keys: &[Slot],
        is_sorted: bool,
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        if is_sorted {
            let paths = self.plan_tree(input, &goal.translate_order(|key| Some(key.clone())))?;
            return Ok(paths.map(goal, |path| self.add_distinct(path, keys, true)));
        }
        let group_keys: Vec<_> = keys
            .iter()
            .map(|&slot| GroupKey { input: slot, output: slot, is_dependent: false })
            .collect();
        // PostgreSQL's hash table returns no row before it has all, which the order of calls can show.
        let must_block = input.contains(|operator| match operator {
            Operator::Project(_) => operator.get_volatility() != Volatility::Immutable,
            _ => operator.is_volatile(),
        });
        let grouping = Grouping { keys: group_keys, grouping_sets: None, calls: Vec::new() };
        self.plan_groups(input, &grouping.keys, true, goal, &|path, is_sorted| {
            if must_block && !is_sorted {
                self.add_aggregate(path, &grouping, false)
            } else {
                self.add_distinct(path, keys, is_sorted)
            }
        })
    }

    /// `add_operator` receives a path, and whether its groups are adjacent.
    fn plan_groups(
        &self,
        input: &Logical,
        keys: &[GroupKey],
        can_hash: bool,
        goal: &Goal,
        add_operator: &dyn Fn(Path, bool) -> Path,
    ) -> SqlResult<PathSet> {
        let mut sort_keys = Vec::from_iter(goal.order.iter().map_while(|expected| {
            let slot = keys.iter().find(|key| expected.value.as_slot() == Some(key.output))?.input;
            Some(SortKey {
                slot,
                is_descending: expected.is_descending,
                is_nulls_first: expected.is_nulls_first,
            })
        }));
        if goal.is_grouping && sort_keys.len() < goal.order.len() {
            sort_keys.clear();
        }
        let sorted_key_count = sort_keys.len();
        for key in keys {
            if !sort_keys.iter().any(|sort_key| sort_key.slot == key.input) {
                sort_keys.push(SortKey::from_slot(key.input));
            }
        }
        let input_goal = Goal {
            is_grouping: sorted_key_count == 0,
            ..goal.for_streamed_input(self.create_order(&sort_keys))
        };
        let can_hash = can_hash && self.request.options.enable_hash_aggregate;
        let mut paths = PathSet::default();
        for path in self.plan_tree(input, &input_goal)?.iter() {
            if !can_hash || path.sorted_key_count > 0 {
                let sorted = self.sort_path(path.clone(), &sort_keys, &input_goal);
                paths.add(add_operator(sorted, true).with_order(sorted_key_count), goal);
            }
            if can_hash {
                paths.add(add_operator(path.clone(), false).with_order(0), goal);
            }
        }
        Ok(paths)
    }

    fn add_aggregate(&self, path: Path, grouping: &Grouping, is_sorted: bool) -> Path {
        let count_groups = |indexes: &mut dyn Iterator<Item = usize>| {
            self.count_groups(
                indexes.map(|index| grouping.keys[index].input),
                path.estimate.row_count,
            )
        };
        let group_count = match &grouping.grouping_sets {
            Some(sets) => sets.sets.iter().map(|set| count_groups(&mut set.iter().copied())).sum(),
            None => count_groups(&mut (0..grouping.keys.len())),
        };
        let arguments = grouping.calls.iter().flat_map(|call| &call.arguments);
        let row_cost = cost::OPERATION * (grouping.keys.len() + grouping.calls.len()) as f64
            + self.estimate_cost(arguments);
        let input = path.estimate.add_row_cost(row_cost);
        let estimate = if is_sorted || grouping.keys.is_empty() {
            Estimate::new(group_count, input.startup_cost, input.get_run_cost())
        } else {
            let startup_cost =
                input.add_row_cost(cost::HASH_PROBE).total_cost + group_count * cost::HASH_INSERT;
            Estimate::new(group_count, startup_cost, group_count * cost::ROW)
        };
        let grouping = grouping.clone();
        path.add_operator(estimate, move |input| {
            let Grouping { keys, grouping_sets, calls } = grouping.clone();
            NodeKind::Aggregate(Box::new(Aggregate {
                input: *input,
                keys,
                is_sorted,
                grouping_sets,
                calls,
            }))
        })
    }

    pub(crate) fn add_distinct(&self, path: Path, keys: &[Slot], is_sorted: bool) -> Path {
        let group_count = self.count_groups(keys.iter().copied(), path.estimate.row_count);
        let (row_cost, group_cost) =
            if is_sorted { (cost::OPERATION, 0.0) } else { (cost::HASH_PROBE, cost::HASH_INSERT) };
        let estimate = Estimate { row_count: group_count, ..path.estimate.add_row_cost(row_cost) }
            .add_row_cost(group_cost);
        let keys = keys.to_vec();
        path.add_operator(estimate, move |input| NodeKind::Distinct {
            input,
            keys: keys.clone(),
            is_sorted,
        })
    }

    /// If all calls are `min` or `max` of a value that an index can order, returns only the row that decides each.
    fn plan_extremes(
        &self,
        input: &Logical,
        grouping: &Grouping,
        goal: &Goal,
    ) -> SqlResult<Option<Path>> {
        let is_opaque = |operator: &Operator| {
            !matches!(
                operator,
                Operator::Scan(_)
                    | Operator::Filter(_)
                    | Operator::Project(_)
                    | Operator::Combine { kind: CombineKind::Append, .. }
            )
        };
        if input.contains(is_opaque)
            || !(1..=MAX_EXTREME_COUNT).contains(&grouping.calls.len())
            || grouping.grouping_sets.is_some()
            || input.is_volatile()
        {
            return Ok(None);
        }
        let (local_slots, mut columns) = (input.list_defined_slots(), Vec::new());
        let mut keys = Vec::new();
        for call in &grouping.calls {
            match (call.callee.get_name(), call.arguments.first()) {
                (name @ ("min" | "max"), Some(argument))
                    if call.filter.is_none()
                        && call.order_by.is_empty()
                        && argument.reads_any(&local_slots)
                        && argument.get_volatility() == Volatility::Immutable
                        && !argument.has_subplan()
                        && argument.is_copyable() =>
                {
                    argument.visit_slots(&mut |slot| columns.push(slot));
                    keys.push((argument, name == "max"));
                }
                _ => return Ok(None),
            }
        }
        columns.retain(|slot| local_slots.contains(slot));
        columns.sort_unstable();
        columns.dedup();
        let mut inputs = Vec::new();
        for (argument, is_descending) in keys {
            if !self.reserve_replanning(input) {
                return Ok(None);
            }
            let mut tree = input.clone();
            let mut is_not_null = vec![argument.clone().into_null_test().into_negation()];
            let slot = match argument.as_slot() {
                Some(slot) => slot,
                None => {
                    let slot = self.create_slot(argument.data_type);
                    tree.add_projection(vec![(slot, argument.clone())]);
                    // An expression can fail for the rows that the input's conditions reject.
                    is_not_null.clear();
                    slot
                }
            };
            tree.add_filter(is_not_null);
            push_down_all_filters(&mut tree)?;
            let key = SortKey { slot, is_descending, is_nulls_first: false };
            tree.add_operator(Operator::Sort(vec![key]));
            tree.add_operator(Operator::Limit {
                limit: Some(Scalar::from_integer(1)),
                offset: None,
                ties: Ties::default(),
            });
            inputs.push((
                self.plan_tree(&tree, &goal.for_whole_input())?.get_cheapest().clone(),
                columns.clone(),
            ));
        }
        Ok(Some(combine_paths(CombineKind::Append, inputs, columns)))
    }
}
