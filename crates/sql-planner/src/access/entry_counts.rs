//! The number of entries that each candidate reads, and of rows that the scan returns.

use super::key_ranges::IndexMatch;
use super::{Candidate, IndexShape, ScanPlanner};
use crate::SAMPLE_ROW_COUNT;
use crate::estimate::Measure;
use crate::plan::{KeyValues, Scalar};

/// Below this fraction of a table, the size of an index range is more exact than a sample.
const MAX_RANGE_SELECTIVITY: f64 = 0.05;

impl<'a> ScanPlanner<'a> {
    /// If a range is shorter than a sample, only such ranges remain, and the table is not sampled.
    pub(super) fn estimate_entries(
        &self,
        mut candidates: Vec<Candidate<'a>>,
    ) -> Vec<Candidate<'a>> {
        let counts: Vec<_> =
            candidates.iter().map(|candidate| self.measure_entries(candidate)).collect();
        let is_short = |candidate: &Candidate, count: Option<f64>| {
            count.is_some_and(|count| {
                count.max(self.count_ranges(candidate.shape, &candidate.matched))
                    <= SAMPLE_ROW_COUNT as f64
            })
        };
        let has_short_range = self.is_whole_scan
            && candidates.iter().zip(&counts).any(|(candidate, &count)| is_short(candidate, count));
        if has_short_range {
            self.planner.short_scans.borrow_mut().insert(self.scan.row_id);
        }
        let mut counts = counts.into_iter();
        candidates.retain_mut(|candidate| {
            let count = counts.next().flatten();
            candidate.entry_count =
                count.unwrap_or_else(|| self.derive_entry_count(candidate)).max(1.0);
            !has_short_range || is_short(candidate, count) || candidate.matched.is_correlated()
        });
        candidates
    }

    /// Returns `None` unless the ranges are known during planning.
    fn measure_entries(&self, Candidate { shape, matched, .. }: &Candidate) -> Option<f64> {
        let ranges = &matched.ranges;
        if !self.planner.uses_statistics
            || (!matched.is_restricted() && shape.predicate.is_empty())
            || matched.is_correlated()
            || ranges.prefix.iter().any(|values| matches!(values, KeyValues::Each { .. }))
        {
            return None;
        }
        if matched.has_unique_ranges {
            return Some(self.count_ranges(shape, matched));
        }
        let create_measure = || Measure::EntryCount {
            index_id: shape.index_id,
            ranges: ranges.clone(),
            is_descending: shape.keys.get(ranges.prefix.len()).is_some_and(|key| key.is_descending),
        };
        let is_affordable =
            self.planner.reserve_work(ranges.list_scalars().map(Scalar::count_nodes).sum());
        is_affordable.then(|| self.planner.observe(self.scan, create_measure))?
    }

    fn derive_entry_count(&self, Candidate { shape, matched, .. }: &Candidate) -> f64 {
        let table_row_count = self.planner.estimate_table_rows(self.scan);
        if matched.has_unique_ranges {
            return self.count_ranges(shape, matched).min(table_row_count);
        }
        let conditions: Vec<_> =
            matched.key_conditions.iter().copied().chain(&shape.predicate).collect();
        table_row_count * self.planner.estimate_scan_selectivity(self.scan, &conditions)
    }

    pub(super) fn count_ranges(&self, shape: &IndexShape, matched: &IndexMatch) -> f64 {
        let (mut count, mut skipped_keys) = (1.0, Vec::new());
        for (values, key) in matched.ranges.prefix.iter().zip(&shape.keys) {
            match values {
                KeyValues::Equal(_) | KeyValues::NotDistinct(_) => {}
                KeyValues::List(list) => count *= list.len() as f64,
                KeyValues::Array(array) => count *= self.planner.estimate_array_length(array),
                KeyValues::Each { .. } => skipped_keys.push(&key.value),
            }
        }
        if !skipped_keys.is_empty() {
            // A sample misses rare values, and each value takes a second seek.
            count *= 4.0 * self.planner.estimate_distinct_count(&skipped_keys, 1.0);
        }
        count
    }

    pub(super) fn estimate_rows(&self, candidates: &[Candidate], conditions: &[&Scalar]) -> f64 {
        let narrowest =
            candidates.iter().min_by(|left, right| left.entry_count.total_cmp(&right.entry_count));
        let Some(narrowest) = narrowest.filter(|candidate| !candidate.matched.is_unique) else {
            return 1.0;
        };
        let table_row_count = self.planner.estimate_table_rows(self.scan);
        if narrowest.entry_count < table_row_count * MAX_RANGE_SELECTIVITY
            || narrowest.matched.filter.is_empty()
        {
            let IndexMatch { filter, key_conditions, .. } = &narrowest.matched;
            let is_independent = |condition: &&Scalar| {
                !key_conditions.iter().any(|other| std::ptr::eq(*other, *condition))
            };
            let others: Vec<_> = filter.iter().copied().filter(is_independent).collect();
            return narrowest.entry_count
                * self.planner.estimate_scan_selectivity(self.scan, &others);
        }
        (table_row_count * self.planner.estimate_scan_selectivity(self.scan, conditions))
            .min(narrowest.entry_count)
    }
}
