//! `UNION ALL`, `INTERSECT`, `EXCEPT` and recursive queries.

use celldb_sql_types::SqlResult;

use super::{Goal, Path, PathSet};
use crate::estimate::cost;
use crate::logical::{CombineKind, Logical};
use crate::plan::{Estimate, NodeKind, RowSource, Slot};
use crate::planner::Planner;

/// The assumed rows of one iteration of a recursive query, and the assumed number of iterations.
pub(super) const RECURSION_SIZE: f64 = 10.0;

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
        for (index, input) in inputs.iter().enumerate() {
            let is_ranked =
                kind == CombineKind::Append && goal.kept_count.is_some() && !input.is_volatile();
            let mut input_goal = goal.translate_ranking(|key| {
                let position =
                    columns.iter().position(|&slot| is_ranked && key.as_slot() == Some(slot))?;
                Some(self.read_slot(sources[index][position]))
            });
            input_goal.is_repeated |=
                index == 1 && matches!(kind, CombineKind::RecursiveUnion { .. });
            let paths = self.plan_tree(input, &input_goal)?;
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
        Ok(paths)
    }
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
        let build_source = |(path, columns): &(Path, Vec<Slot>)| RowSource {
            node: path.build_node(),
            columns: columns.clone(),
        };
        let build_input = |index: usize| Box::new(build_source(&inputs[index]));
        let columns = columns.clone();
        match kind {
            CombineKind::Append => {
                NodeKind::Append { inputs: inputs.iter().map(build_source).collect(), columns }
            }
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
