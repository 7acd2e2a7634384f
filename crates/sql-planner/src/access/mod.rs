//! Access paths: the ways to read the rows of one table that pass some conditions.

mod entry_counts;
mod expression_keys;
mod implication;
mod index_shape;
mod index_union;
mod join_skew;
mod key_ranges;
mod local_time;
mod partitions;
mod scan_order;
mod system_scan;
mod term_search;
mod text_prefix;

use celldb_sql_catalog::{Oid, Table};
use celldb_sql_types::{SqlResult, count_steps};

pub(crate) use index_shape::IndexShape;
use key_ranges::{IndexMatch, match_index};

use crate::estimate::Measure;
use crate::estimate::cost::{self, get_penalty};
use crate::logical::Scan;
use crate::optimize::{Goal, Path, PathSet};
use crate::plan::{Estimate, KeyRanges, KeyValues, NodeKind, NullEntries, Scalar, TableScan};
use crate::planner::Planner;

/// A skip scan enumerates the combinations of at most this many consecutive keys.
const MAX_SKIPPED_KEY_COUNT: usize = 3;

struct ScanPlanner<'a> {
    planner: &'a Planner<'a>,
    table: &'a Table,
    scan: &'a Scan,
    shapes: &'a [IndexShape],
    /// False for one alternative of an `OR`.
    is_whole_scan: bool,
}

/// A way to scan one tree.
struct Candidate<'a> {
    shape: &'a IndexShape,
    matched: IndexMatch<'a>,
    is_backward: bool,
    sorted_key_count: usize,
    entry_count: f64,
}

impl Planner<'_> {
    /// `conditions` are in the order of evaluation.
    pub(crate) fn plan_scan(
        &self,
        scan: &Scan,
        conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        match self.request.catalog.get_table(scan.table_id)? {
            table if table.is_partitioned() => {
                self.plan_partitioned_scan(table, scan, conditions, goal)
            }
            _ => self.plan_table_scan(scan, conditions, goal),
        }
    }

    /// Plans a scan of the trees of the table itself.
    fn plan_table_scan(
        &self,
        scan: &Scan,
        conditions: &[Scalar],
        goal: &Goal,
    ) -> SqlResult<PathSet> {
        let table = self.request.catalog.get_table(scan.table_id)?;
        let shapes = self.get_index_shapes(table, scan)?;
        let scan_planner =
            ScanPlanner { planner: self, table, scan, shapes: &shapes, is_whole_scan: true };
        let conditions = expression_keys::substitute_keys(conditions, &shapes, self);
        let conditions = Vec::from_iter(conditions.iter());
        let mut paths = scan_planner.plan_single_scans(&conditions, goal)?;
        for index in 0..conditions.len() {
            if let Some(path) = scan_planner.plan_alternatives(
                &conditions,
                index,
                paths.get_cheapest().estimate,
                goal,
            )? {
                paths.add(path, goal);
            }
        }
        Ok(paths)
    }
}

impl<'a> ScanPlanner<'a> {
    fn plan_single_scans(&self, conditions: &[&'a Scalar], goal: &Goal) -> SqlResult<PathSet> {
        let candidates = self.list_candidates(conditions, goal)?;
        let row_count = self.estimate_rows(&candidates, conditions);
        let mut paths = PathSet::default();
        if candidates.iter().all(|candidate| !candidate.matched.is_unique) {
            self.plan_term_searches(conditions, row_count)?
                .into_iter()
                .for_each(|path| paths.add(path, goal));
        }
        for candidate in candidates {
            paths.add(self.create_path(candidate, row_count), goal);
        }
        Ok(paths)
    }

    /// The result is not empty. A look-up by a unique key excludes all others, and needs no statistics.
    fn list_candidates(
        &self,
        conditions: &[&'a Scalar],
        goal: &Goal,
    ) -> SqlResult<Vec<Candidate<'a>>> {
        let can_use_keys = self.planner.request.options.enable_index_scan;
        let mut candidates = Vec::new();
        for shape in &self.shapes[..if can_use_keys { self.shapes.len() } else { 1 }] {
            count_steps(conditions.len() * shape.keys.len())?;
            if !shape.predicate.iter().all(|term| self.planner.is_implied(term, conditions)) {
                continue;
            }
            let create_candidate = |mut matched| {
                let (sorted_key_count, is_backward) =
                    scan_order::match_order(shape, conditions, &mut matched, goal);
                Candidate { shape, matched, is_backward, sorted_key_count, entry_count: 1.0 }
            };
            if !can_use_keys {
                candidates.push(Candidate {
                    shape,
                    matched: IndexMatch::from_filter(conditions),
                    is_backward: false,
                    sorted_key_count: 0,
                    entry_count: 1.0,
                });
                break;
            }
            let plain = create_candidate(match_index(shape, conditions, &[], self.planner));
            if plain.matched.is_unique {
                return Ok(vec![plain]);
            }
            let can_skip = plain.matched.ranges.prefix.iter().all(KeyValues::is_single_value)
                && !plain.matched.has_bounds();
            let first_index = plain.matched.ranges.prefix.len();
            let skippable_keys = shape.keys[..shape.keys.len() - 1].iter().skip(first_index);
            let mut skipped_columns = Vec::new();
            for column_index in skippable_keys
                .take(if can_skip { MAX_SKIPPED_KEY_COUNT } else { 0 })
                .map_while(|key| self.scan.row.find_column_index(key.value.as_slot()?))
            {
                if skipped_columns.contains(&column_index) {
                    break;
                }
                skipped_columns.push(column_index);
                let skipping = create_candidate(match_index(
                    shape,
                    conditions,
                    &skipped_columns,
                    self.planner,
                ));
                let restricts_later_key = skipping.matched.has_bounds()
                    || skipping.matched.ranges.prefix.len() > first_index + skipped_columns.len();
                if restricts_later_key || skipping.sorted_key_count > plain.sorted_key_count {
                    candidates.push(skipping);
                    break;
                }
            }
            let is_restricted = plain.matched.is_restricted() || !shape.predicate.is_empty();
            if shape.index_id.is_none()
                || is_restricted
                || plain.sorted_key_count > 0
                || (self.list_used_columns().is_empty() && !self.locks_rows())
            {
                candidates.push(plain);
            }
        }
        self.planner.has_choices.update(|has_choices| has_choices || candidates.len() > 1);
        Ok(self.estimate_entries(candidates))
    }

    /// Only a lock reads the row id, and it fetches the whole row.
    fn locks_rows(&self) -> bool {
        self.planner.used_slots.contains(&self.scan.row_id)
    }

    fn list_used_columns(&self) -> Vec<usize> {
        let is_used =
            |&index: &usize| self.planner.used_slots.contains(&self.scan.row.get_slot(index));
        (0..self.scan.row.column_count).filter(is_used).collect()
    }

    fn estimate_entry_cost(
        &self,
        Candidate { shape, matched, .. }: &Candidate,
        used_columns: &[usize],
    ) -> f64 {
        const MIN_CLUSTERING: f64 = 0.85;
        if shape.index_id.is_none() {
            return 1.0;
        }
        if used_columns.is_empty() && !self.locks_rows() {
            return cost::INDEX_ENTRY / 2.0;
        }
        let has_column = |&index: &usize| {
            let slot = Some(self.scan.row.get_slot(index));
            shape.carried_columns.contains(&index)
                || shape
                    .keys
                    .iter()
                    .chain(&self.shapes[0].keys)
                    .any(|key| key.value.as_slot() == slot)
        };
        let observe = |measure| self.planner.observe(self.scan, || measure).unwrap_or(0.0);
        if used_columns.iter().all(has_column) && !self.locks_rows() {
            return cost::INDEX_ENTRY;
        }
        let first_column =
            shape.keys[0].value.as_slot().and_then(|slot| self.scan.row.find_column_index(slot));
        let is_clustered = matched.ranges.prefix.is_empty()
            && first_column.is_some_and(|column_index| {
                observe(Measure::Clustering { column_index }) >= MIN_CLUSTERING
            });
        cost::INDEX_ENTRY + if is_clustered { cost::CLUSTERED_ROW_LOOKUP } else { cost::ROW_LOOKUP }
    }

    fn create_path(&self, candidate: Candidate, row_count: f64) -> Path {
        let used_columns = self.list_used_columns();
        let entry_cost = self.estimate_entry_cost(&candidate, &used_columns)
            + self.estimate_filter_cost(&candidate, row_count);
        let Candidate { shape, matched, is_backward, sorted_key_count, entry_count } = candidate;
        let reads_nulls_separately =
            matches!(matched.ranges.nulls, NullEntries::First | NullEntries::Last);
        let seek_count =
            self.count_ranges(shape, &matched) * if reads_nulls_separately { 2.0 } else { 1.0 };
        let is_sequential = shape.index_id.is_none() && !matched.is_restricted();
        // A skip scan first finds a value, and the first value often has no match.
        let is_skipping =
            matched.ranges.prefix.iter().any(|values| matches!(values, KeyValues::Each { .. }));
        let first_seek_count = if is_skipping { seek_count.min(4.0) } else { 1.0 };
        let startup_cost = first_seek_count * cost::SEEK
            + get_penalty(!is_sequential || self.planner.request.options.enable_sequential_scan);
        let estimate = Estimate::new(
            entry_count,
            startup_cost,
            (seek_count - first_seek_count).max(0.0) * cost::SEEK,
        )
        .add_row_cost(entry_cost);
        let scan = TableScan {
            is_backward,
            is_unique: matched.is_unique,
            ..self.create_scan(shape.index_id, matched.ranges, matched.filter, entry_count)
        };
        Path::new(estimate.with_row_count(row_count), move || {
            NodeKind::Scan(Box::new(scan.clone()))
        })
        .with_order(sorted_key_count)
        .with_single_row(matched.is_unique)
    }

    /// Every access path builds its scan here, so that the policies are the first condition.
    fn create_scan(
        &self,
        index_id: Option<Oid>,
        ranges: KeyRanges,
        mut filter: Vec<&Scalar>,
        expected_entry_count: f64,
    ) -> TableScan {
        filter.sort_by_key(|condition| !condition.is_policy_filter());
        let used_columns = self.list_used_columns().into_iter();
        TableScan {
            table_id: self.table.id,
            alias: self.planner.aliases.get(&self.scan.row_id).cloned(),
            index_id,
            columns: used_columns.map(|index| (index, self.scan.row.get_slot(index))).collect(),
            row_id: Some(self.scan.row_id),
            ranges,
            term_conditions: Vec::new(),
            is_backward: false,
            filter: filter.into_iter().cloned().collect(),
            is_unique: false,
            expected_entry_count,
        }
    }

    /// Returns the cost for one entry. The conditions are assumed to be equally selective.
    fn estimate_filter_cost(&self, candidate: &Candidate, row_count: f64) -> f64 {
        let filter = &candidate.matched.filter;
        let selectivity = (row_count.max(1.0) / candidate.entry_count)
            .min(1.0)
            .powf(1.0 / filter.len().max(1) as f64);
        filter.iter().rev().fold(0.0, |later_cost, &condition| {
            self.planner.estimate_cost([condition]) + selectivity * later_cost
        })
    }
}
