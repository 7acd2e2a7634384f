//! `UNION ALL`, `INTERSECT`, `EXCEPT` and recursive queries.

use celldb_sql_types::SqlResult;

use super::{Goal, Path, PathSet};
use crate::estimate::cost;
use crate::logical::{CombineKind, Logical};
use crate::plan::{Estimate, NodeKind, RowSource, Slot, SortKey};
use crate::planner::Planner;

/// The assumed rows of one iteration of a recursive query, and the assumed number of iterations.
pub(super) const RECURSION_SIZE: f64 = 10.0;

/// A merge compares the next rows of all inputs for each row.
const MAX_MERGED_INPUT_COUNT: usize = 32;

impl Planner<'_> {
    pub(super) fn plan_combination(
        &self,
        inputs: &[Logical],
        kind: CombineKind,
        sources: &[Vec<Slot>],
        columns: &[Slot],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let mut input_paths = Vec::with_capacity(inputs.len());
        let can_merge = kind == CombineKind::Append
            && goal.is_partial
            && !goal.is_grouping
            && inputs.len() <= MAX_MERGED_INPUT_COUNT
            && !inputs.iter().any(Logical::is_volatile);
        let (mut sorted_inputs, mut merged_key_count) = (Vec::new(), 0);
        for (index, input) in inputs.iter().enumerate() {
            let is_ranked = kind == CombineKind::Append
                && (can_merge || goal.kept_count.is_some())
                && !input.is_volatile();
            let mut input_goal = goal.translate_ranking(|key| {
                let position =
                    columns.iter().position(|&slot| is_ranked && key.as_slot() == Some(slot))?;
                Some(self.read_slot(sources[index][position]))
            });
            input_goal.is_repeated |=
                index == 1 && matches!(kind, CombineKind::RecursiveUnion { .. });
            let paths = self.plan_tree(input, &input_goal)?;
            if let Some(keys) =
                input_goal.list_sort_keys().filter(|keys| can_merge && !keys.is_empty())
            {
                let sorted =
                    paths.clone().map(&input_goal, |path| self.sort_path(path, &keys, &input_goal));
                sorted_inputs.push((sorted.select_path(1.0).clone(), sources[index].clone()));
                merged_key_count = keys.len();
            }
            let keys = input_goal.list_sort_keys().filter(|_| input_goal.kept_count.is_some());
            input_paths.push(paths.map(goal, |path| match &keys {
                Some(keys) if path.sorted_key_count > 0 => {
                    self.limit_sorted_path(self.sort_path(path, keys, &input_goal), &input_goal)
                }
                _ => path,
            }));
        }
        let mut paths = PathSet::default();
        for row_count in [f64::INFINITY].into_iter().chain(goal.is_partial.then_some(1.0)) {
            let inputs = input_paths.iter().map(|paths| paths.select_path(row_count).clone());
            paths.add(
                combine_paths(
                    kind,
                    inputs.zip(sources.iter().cloned()).collect(),
                    columns.to_vec(),
                ),
                goal,
            );
        }
        let merged_goal =
            Goal { order: goal.order[..merged_key_count].to_vec(), ..Goal::default() };
        if let Some(keys) =
            merged_goal.list_sort_keys().filter(|_| sorted_inputs.len() == inputs.len())
        {
            paths.add(merge_paths(sorted_inputs, columns.to_vec(), keys), goal);
        }
        Ok(paths)
    }
}

fn merge_paths(
    inputs: Vec<(Path, Vec<Slot>)>,
    columns: Vec<Slot>,
    merge_keys: Vec<SortKey>,
) -> Path {
    let sum =
        |get: fn(Estimate) -> f64| inputs.iter().map(|(path, _)| get(path.estimate)).sum::<f64>();
    let estimate = Estimate::new(
        sum(|input| input.row_count),
        sum(|input| input.startup_cost),
        sum(Estimate::get_run_cost),
    );
    let (estimate, key_count) =
        (estimate.add_row_cost(cost::OPERATION * inputs.len() as f64), merge_keys.len());
    let build_kind = move || NodeKind::Append {
        inputs: inputs.iter().map(build_source).collect(),
        columns: columns.clone(),
        merge_keys: merge_keys.clone(),
    };
    Path::new(estimate, build_kind).with_order(key_count)
}

fn build_source((path, columns): &(Path, Vec<Slot>)) -> RowSource {
    RowSource { node: path.build_node(), columns: columns.clone() }
}

/// `inputs` has the path and the columns of each input.
pub(crate) fn combine_paths(
    kind: CombineKind,
    inputs: Vec<(Path, Vec<Slot>)>,
    columns: Vec<Slot>,
) -> Path {
    let first = inputs[0].0.estimate;
    let sum_others = |get: fn(Estimate) -> f64| {
        inputs[1..].iter().map(|(path, _)| get(path.estimate)).sum::<f64>()
    };
    let (other_count, other_cost) =
        (sum_others(|other| other.row_count), sum_others(|other| other.total_cost));
    let append_others = |start_count: f64| {
        let run_cost = first.get_run_cost() + start_count * other_cost;
        Estimate::new(first.row_count + start_count * other_count, first.startup_cost, run_cost)
    };
    let estimate = match kind {
        CombineKind::Append => append_others(1.0),
        CombineKind::RecursiveUnion { .. } => {
            append_others(RECURSION_SIZE).add_row_cost(cost::STORE_ROW)
        }
        CombineKind::SetOperation { .. } => Estimate::new(
            first.row_count,
            append_others(1.0).add_row_cost(cost::HASH_INSERT).total_cost,
            0.0,
        ),
    };
    Path::new(estimate, move || {
        let build_input = |index: usize| Box::new(build_source(&inputs[index]));
        let columns = columns.clone();
        match kind {
            CombineKind::Append => NodeKind::Append {
                inputs: inputs.iter().map(build_source).collect(),
                columns,
                merge_keys: Vec::new(),
            },
            CombineKind::SetOperation { is_intersection, is_all } => NodeKind::SetOperation {
                is_intersection,
                is_all,
                left: build_input(0),
                right: build_input(1),
                columns,
            },
            CombineKind::RecursiveUnion { work_table_id, is_all } => NodeKind::RecursiveUnion {
                work_table_id,
                is_all,
                initial: build_input(0),
                recursive: build_input(1),
                columns,
            },
        }
    })
}
