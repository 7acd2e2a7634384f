//! Scans of partitioned tables.
//!
//! The partitioned table is planned once, with the statistics of all its rows, and each leaf gets a
//! copy of that plan. Only a leaf that has an index of its own is planned separately.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::partition::{PartitionMap, get_key};
use celldb_sql_catalog::{Oid, Table};
use celldb_sql_types::{SqlResult, count_steps};

use super::expression_keys::substitute_keys;
use super::index_shape::{IndexShape, KeyShape};
use super::key_ranges::match_index;
use crate::estimate::cost;
use crate::logical::Scan;
use crate::optimize::{Goal, Path, PathSet};
use crate::plan::{
    Estimate, KeyBound, KeyOperands, KeyRanges, KeyRestriction, KeyValues, NodeKind, NullEntries,
    PartitionScan, PlanNode, Pruning, Scalar, ScalarKind,
};
use crate::planner::Planner;

/// Each execution repeats the probes of a plan, so further leaves would use default estimates.
const MAX_OBSERVED_LEAF_COUNT: usize = 8;

struct Leaf {
    table_id: Oid,
    number: usize,
    /// Each index of the partitioned table, and the one that the leaf has inherited from it.
    index_ids: Vec<(Oid, Oid)>,
    own_paths: Option<PathSet>,
}

impl Planner<'_> {
    pub(super) fn plan_partitioned_scan(
        &self,
        table: &Table,
        scan: &Scan,
        all_conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        // A leaf has only a part of the row id. The policy filter ignores the value of that argument.
        let (late_conditions, conditions): (Vec<_>, Vec<_>) =
            all_conditions.iter().cloned().partition(|condition| {
                !condition.is_policy_filter() && condition.reads_slot(|slot| slot == scan.row_id)
            });
        let mut leaf_goal = goal.translate_ranking(|key| {
            scan.row.find_column_index(key.as_slot().filter(|_| !goal.is_grouping)?)?;
            Some(key.clone())
        });
        leaf_goal.is_grouping = false;
        leaf_goal.kept_count.take_if(|_| !late_conditions.is_empty());
        let pruning = Arc::new(self.create_pruning(table, scan, &conditions)?);
        let leaves: Rc<[Leaf]> = self.plan_leaves(&pruning, scan, &conditions, &leaf_goal)?.into();
        if leaves.is_empty() {
            return self.plan_table_scan(scan, all_conditions, goal);
        }
        let shared_paths = self.plan_table_scan(scan, &conditions, &leaf_goal)?;
        let sort_keys = leaf_goal.list_sort_keys().unwrap_or_default();
        let mut paths = PathSet::default();
        for (is_sorted, row_count) in [(false, f64::INFINITY), (false, 1.0), (true, 1.0)] {
            let inputs = Vec::from_iter(leaves.iter().map(|leaf| {
                select_path(leaf.own_paths.as_ref().unwrap_or(&shared_paths), is_sorted, row_count)
            }));
            let key_count = inputs.iter().map(|path| path.sorted_key_count).min();
            let key_count = key_count.filter(|_| is_sorted).unwrap_or(0).min(sort_keys.len());
            let estimate = estimate_scan(&pruning, &leaves, &inputs, key_count > 0);
            let (pruning, leaves, row_id) = (Arc::clone(&pruning), Rc::clone(&leaves), scan.row_id);
            let merge_keys = sort_keys[..key_count].to_vec();
            let is_single_row = shared_paths.get_cheapest().is_single_row;
            let path = Path::new(estimate, move || {
                let build_input = |(leaf, path): (&Leaf, &Path)| {
                    let mut node = path.build_node();
                    leaf.redirect_scans(&mut node);
                    node
                };
                NodeKind::PartitionScan(Box::new(PartitionScan {
                    pruning: Arc::clone(&pruning),
                    inputs: leaves.iter().zip(&inputs).map(build_input).collect(),
                    leaves: leaves.iter().map(|leaf| (leaf.table_id, leaf.number)).collect(),
                    row_id,
                    merge_keys: merge_keys.clone(),
                }))
            });
            let path = path.with_order(key_count).with_single_row(is_single_row);
            paths.add(self.add_filter(path, &late_conditions, 1.0), goal);
        }
        Ok(paths)
    }

    /// Returns the leaves that the constants in `conditions` do not exclude.
    fn plan_leaves(
        &self,
        pruning: &Pruning,
        scan: &Scan,
        conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<Vec<Leaf>> {
        let (catalog, ranks) = (self.request.catalog, pruning.rank_leaves());
        let evaluate = |operand: &Scalar| {
            let is_constant = !operand.reads_slot(|_| true) && !operand.has_parameter();
            is_constant.then(|| self.evaluate_constant(operand).ok())?
        };
        let values = Vec::from_iter(pruning.operands.iter().map(evaluate));
        let mut selected_ids =
            pruning.select_leaves(&|index| values[index].as_ref(), self.request.context)?;
        selected_ids.sort_unstable();
        let table = catalog.get_table(scan.table_id)?;
        let mut tables = Vec::from_iter(catalog.list_leaves(table.id).into_iter().enumerate());
        tables.retain(|(_, leaf)| selected_ids.binary_search(&leaf.id).is_ok());
        tables.sort_by_key(|(_, leaf)| ranks.get(&leaf.id));
        let indexes =
            Vec::from_iter(table.indexes.iter().filter(|index| table.is_valid_index(index)));
        let has_own_index = |leaf: &Table| leaf.indexes.len() != indexes.len();
        let own_count = tables.iter().filter(|(_, leaf)| has_own_index(leaf)).count();
        let plan_leaf = |(number, leaf): (usize, &Table)| {
            count_steps(16)?;
            let pair_index = |id| Some((id, catalog.find_inherited_index(leaf, id)?));
            self.ignores_statistics.set(own_count > MAX_OBSERVED_LEAF_COUNT);
            let own_paths = has_own_index(leaf).then(|| {
                self.plan_table_scan(&Scan { table_id: leaf.id, ..*scan }, conditions, goal)
            });
            self.ignores_statistics.set(false);
            Ok(Leaf {
                table_id: leaf.id,
                number,
                index_ids: indexes.iter().filter_map(|index| pair_index(index.id)).collect(),
                own_paths: own_paths.transpose()?,
            })
        };
        tables.into_iter().map(plan_leaf).collect()
    }

    fn create_pruning(
        &self,
        root: &Table,
        scan: &Scan,
        conditions: &[Scalar],
    ) -> SqlResult<Pruning> {
        let catalog = self.request.catalog;
        let (mut pruning, mut keys) = (Pruning { table_id: root.id, ..Pruning::default() }, vec![]);
        let tables = [root].into_iter().chain(catalog.list_descendants(root.id));
        for table in tables.filter(|table| table.is_partitioned()) {
            let (key, _) = self.translate_index(table, &get_key(table)?.to_index(), scan)?;
            let index = keys.iter().position(|other| *other == key).unwrap_or_else(|| {
                let alternatives = self.match_partition_key(&key, scan, conditions).into_iter();
                let alternatives =
                    alternatives.map(|ranges| convert_ranges(ranges, &mut pruning.operands));
                pruning.restrictions.push(alternatives.collect());
                keys.push(key);
                keys.len() - 1
            });
            pruning.levels.insert(table.id, (PartitionMap::new(table, catalog)?, index));
        }
        Ok(pruning)
    }

    /// Treats `key` as an index. Each row that passes `conditions` is in one of the returned ranges.
    fn match_partition_key(
        &self,
        key: &[Scalar],
        scan: &Scan,
        conditions: &[Scalar],
    ) -> Vec<KeyRanges> {
        let create_key = |value| KeyShape { value, is_descending: false, is_nullable: true };
        let shape = IndexShape::from_keys(*scan, key.iter().cloned().map(create_key).collect());
        let conditions = substitute_keys(conditions, std::slice::from_ref(&shape), self);
        let match_terms = |terms: &[Scalar]| {
            let matched = match_index(&shape, &Vec::from_iter(terms), &[], self);
            (matched.has_bounds() || !matched.ranges.prefix.is_empty()).then_some(matched.ranges)
        };
        let match_alternatives = |condition: &Scalar| {
            let ScalarKind::Or(alternatives) = &condition.kind else { return None };
            alternatives
                .iter()
                .map(|alternative| match_terms(alternative.get_conjuncts()))
                .collect()
        };
        (match_terms(&conditions).map(|ranges| vec![ranges]))
            .or_else(|| conditions.iter().find_map(match_alternatives))
            .unwrap_or_else(|| vec![KeyRanges::default()])
    }
}

/// With `is_sorted`, only the paths with the most sorted keys qualify.
fn select_path(paths: &PathSet, is_sorted: bool, row_count: f64) -> Path {
    let sorted_paths = paths.iter().filter(|_| is_sorted);
    let get_cost = |path: &Path| path.estimate.get_partial_cost(row_count);
    let best = sorted_paths.min_by(|left, right| {
        let order = right.sorted_key_count.cmp(&left.sorted_key_count);
        order.then(get_cost(left).total_cmp(&get_cost(right)))
    });
    best.unwrap_or_else(|| paths.select_path(row_count)).clone()
}

/// The estimate of a shared path stands for all leaves together.
fn estimate_scan(pruning: &Pruning, leaves: &[Leaf], inputs: &[Path], is_merged: bool) -> Estimate {
    let sum = |get: fn(Estimate) -> f64| -> f64 {
        let get_share =
            |leaf: &Leaf| if leaf.own_paths.is_some() { 1.0 } else { leaves.len() as f64 };
        leaves.iter().zip(inputs).map(|(leaf, path)| get(path.estimate) / get_share(leaf)).sum()
    };
    let seek_cost =
        if pruning.operands.is_empty() { (leaves.len() - 1) as f64 * cost::SEEK } else { 0.0 };
    let (row_count, startup_cost) = (sum(|input| input.row_count), sum(|input| input.startup_cost));
    let run_cost = sum(Estimate::get_run_cost);
    match is_merged {
        true => Estimate::new(row_count, startup_cost + seek_cost, run_cost)
            .add_row_cost(cost::STORE_ROW),
        false => Estimate::new(row_count, startup_cost, run_cost + seek_cost),
    }
}

fn convert_ranges(ranges: KeyRanges, operands: &mut Vec<Scalar>) -> KeyRestriction {
    let prefix = Vec::from_iter(ranges.prefix.iter().map(|values| {
        let start = operands.len();
        operands.extend_from_slice(values.get_scalars());
        KeyOperands {
            indexes: start..operands.len(),
            is_array: matches!(values, KeyValues::Array(_)),
            matches_null: matches!(values, KeyValues::NotDistinct(_)),
        }
    }));
    let [lower, upper] = [ranges.lower, ranges.upper].map(|bound| {
        let KeyBound { mut values, is_inclusive, .. } = bound?;
        let is_inclusive = is_inclusive || values.len() > 1;
        operands.push(values.swap_remove(0));
        Some((operands.len() - 1, is_inclusive))
    });
    KeyRestriction { prefix, lower, upper, includes_null: ranges.nulls != NullEntries::Excluded }
}

impl Leaf {
    /// Makes the scans of the partitioned table in `node` read this leaf.
    fn redirect_scans(&self, node: &mut PlanNode) {
        if let NodeKind::Scan(scan) = &mut node.kind {
            let pair = self.index_ids.iter().find(|(id, _)| Some(*id) == scan.index_id);
            scan.index_id = pair.map(|&(_, id)| id).or(scan.index_id);
            scan.table_id = self.table_id;
        }
        node.list_inputs_mut().into_iter().for_each(|input| self.redirect_scans(input));
    }
}
