//! The selectivity of conditions, and the number of distinct values.

use std::collections::BTreeMap;

use celldb_sql_types::{Type, Value};

use super::Measure;
use crate::SAMPLE_ROW_COUNT;
use crate::logical::Scan;
use crate::plan::{Comparison, Scalar, ScalarKind, SetCall, Slot};
use crate::planner::Planner;

// The defaults are close to PostgreSQL's for a table that it has not analyzed.
const DEFAULT_ROW_COUNT: f64 = 2000.0;
const DEFAULT_DISTINCT_COUNT: f64 = 200.0;
const DEFAULT_ARRAY_LENGTH: f64 = 10.0;
const DEFAULT_SET_ROW_COUNT: f64 = 100.0;
const INEQUALITY_SELECTIVITY: f64 = 1.0 / 3.0;
const RARE_SELECTIVITY: f64 = 1.0 / DEFAULT_DISTINCT_COUNT;
/// A smaller fraction of a sample is mostly noise.
const MIN_SAMPLED_SELECTIVITY: f64 = 2.5 / SAMPLE_ROW_COUNT as f64;

impl Planner<'_> {
    pub fn estimate_table_rows(&self, scan: &Scan) -> f64 {
        self.observe(scan, || Measure::RowCount).unwrap_or(DEFAULT_ROW_COUNT).max(1.0)
    }

    /// Tests the conditions together on the sample where possible, which captures their correlation.
    pub fn estimate_scan_selectivity(&self, scan: &Scan, conditions: &[&Scalar]) -> f64 {
        let is_testable = |condition: &&Scalar| scan.can_test(condition);
        let (testable, others): (Vec<&Scalar>, Vec<_>) =
            conditions.iter().copied().partition(is_testable);
        let create_measure = || {
            let mut condition = Scalar::from_conjuncts(testable.iter().copied().cloned().collect());
            condition.rename_slots(&|slot| Some(Slot(slot.0 - scan.row.first.0)));
            Measure::Selectivity(condition)
        };
        let is_local = |scalar: &Scalar| scan.is_read_by(scalar);
        let sampled =
            if testable.is_empty() { Some(1.0) } else { self.observe(scan, create_measure) };
        let selectivity = match sampled {
            Some(sampled) if sampled >= MIN_SAMPLED_SELECTIVITY => sampled,
            Some(sampled) => {
                let upper_bound = sampled + 0.5 / SAMPLE_ROW_COUNT as f64;
                self.combine_selectivities(&testable, &is_local).clamp(sampled / 4.0, upper_bound)
            }
            // Some condition needs the session, as `current_setting` does.
            None if testable.len() > 1 && self.uses_statistics => testable
                .iter()
                .map(|condition| self.estimate_scan_selectivity(scan, &[condition]))
                .product(),
            None => self.combine_selectivities(&testable, &is_local),
        };
        selectivity * self.combine_selectivities(&others, &is_local)
    }

    /// `is_local` tells whether a value differs between the rows.
    pub fn combine_selectivities(
        &self,
        conditions: &[&Scalar],
        is_local: &dyn Fn(&Scalar) -> bool,
    ) -> f64 {
        let (mut fixed_keys, mut bounded_slots, mut selectivity) = (Vec::new(), Vec::new(), 1.0);
        for condition in conditions {
            match condition
                .list_comparison_forms()
                .find(|(key, _, value)| is_local(key) && !is_local(value))
            {
                Some((key, Comparison::Equal, _)) => fixed_keys.push(key),
                Some((key, operator, _))
                    if operator != Comparison::NotEqual && key.as_slot().is_some() =>
                {
                    let is_upper = matches!(operator, Comparison::Less | Comparison::LessOrEqual);
                    let closes_range = bounded_slots.contains(&(key.as_slot(), !is_upper));
                    if !bounded_slots.contains(&(key.as_slot(), is_upper)) {
                        bounded_slots.push((key.as_slot(), is_upper));
                        selectivity *= if closes_range {
                            RARE_SELECTIVITY / INEQUALITY_SELECTIVITY
                        } else {
                            INEQUALITY_SELECTIVITY
                        };
                    }
                }
                _ => selectivity *= self.estimate_selectivity(condition, is_local),
            }
        }
        selectivity / self.estimate_distinct_count(&fixed_keys, DEFAULT_DISTINCT_COUNT)
    }

    fn estimate_selectivity(&self, condition: &Scalar, is_local: &dyn Fn(&Scalar) -> bool) -> f64 {
        let estimate = |operand: &Scalar| {
            self.combine_selectivities(&Vec::from_iter(operand.get_conjuncts()), is_local)
        };
        let estimate_equality = |operands: &[&Scalar]| {
            let keys = operands.iter().filter(|operand| is_local(operand));
            1.0 / keys
                .map(|key| self.estimate_distinct_count(&[key], DEFAULT_DISTINCT_COUNT))
                .fold(1.0, f64::max)
        };
        match &condition.kind {
            ScalarKind::Constant(value) => f64::from(*value == Value::Bool(true)),
            _ if !is_local(condition) => 0.5,
            ScalarKind::Compare { operator: Comparison::Equal, left, right } => {
                estimate_equality(&[left, right])
            }
            ScalarKind::Compare { operator: Comparison::NotEqual, left, right }
            | ScalarKind::IsDistinct { left, right } => {
                (1.0 - estimate_equality(&[left, right])).max(RARE_SELECTIVITY)
            }
            ScalarKind::Or(operands) => {
                1.0 - operands.iter().map(|operand| 1.0 - estimate(operand)).product::<f64>()
            }
            ScalarKind::Not(operand) => (1.0 - estimate(operand)).max(RARE_SELECTIVITY),
            ScalarKind::IsNull(_) => RARE_SELECTIVITY,
            ScalarKind::InList { operand, list } => {
                (list.len() as f64 * estimate_equality(&[operand])).min(1.0)
            }
            ScalarKind::InArray { operand, array } => {
                (self.estimate_array_length(array) * estimate_equality(&[operand])).min(1.0)
            }
            ScalarKind::Call { callee, .. }
                if matches!(
                    callee.get_unquantified_name(),
                    "~~" | "~~*" | "@>" | "<@" | "&&" | "?" | "?|" | "?&"
                ) =>
            {
                RARE_SELECTIVITY
            }
            ScalarKind::Compare { .. }
            | ScalarKind::CompareRows { .. }
            | ScalarKind::Call { .. } => INEQUALITY_SELECTIVITY,
            _ => 0.5,
        }
    }

    /// Estimates the combinations of `keys` in their unfiltered tables. The values that come from no
    /// table together count as `default_count`.
    pub fn estimate_distinct_count(&self, keys: &[&Scalar], default_count: f64) -> f64 {
        let mut scan_slots = BTreeMap::<Slot, (&Scan, Vec<Slot>)>::new();
        let (mut count, mut has_unknown_slot) = (1.0, false);
        for key in keys {
            if key.data_type == Type::Bool {
                count *= 2.0;
                continue;
            }
            key.visit_slots(&mut |slot| match self.find_origin(slot) {
                Some((scan, slot)) => {
                    scan_slots.entry(scan.row_id).or_insert((scan, Vec::new())).1.push(slot)
                }
                None => has_unknown_slot = true,
            });
        }
        for (scan, mut slots) in scan_slots.into_values() {
            slots.sort_unstable();
            slots.dedup();
            count *= self.count_distinct_columns(scan, &slots);
        }
        (count * if has_unknown_slot { default_count } else { 1.0 }).clamp(1.0, f64::MAX)
    }

    pub fn estimate_group_count(&self, keys: &[&Scalar], row_count: f64) -> f64 {
        self.estimate_distinct_count(keys, DEFAULT_DISTINCT_COUNT.max(row_count / 10.0))
            .min(row_count)
    }

    fn count_distinct_columns(&self, scan: &Scan, slots: &[Slot]) -> f64 {
        let row_count = self.estimate_table_rows(scan);
        if scan.has_unique_key(&slots.iter().copied().collect(), self.request.catalog) {
            return row_count;
        }
        let create_measure = || Measure::DistinctCount {
            column_indexes: slots
                .iter()
                .filter_map(|&slot| scan.row.find_column_index(slot))
                .collect(),
        };
        let default_count = DEFAULT_DISTINCT_COUNT * slots.len() as f64;
        self.observe(scan, create_measure).unwrap_or(default_count).min(row_count)
    }

    pub fn estimate_array_length(&self, array: &Scalar) -> f64 {
        self.observe_size(array).unwrap_or(DEFAULT_ARRAY_LENGTH).max(1.0)
    }

    pub fn estimate_call_rows(&self, call: &SetCall) -> f64 {
        let evaluate = |argument| self.observe_size(argument).filter(|size| size.is_finite());
        match (call.callee.get_name(), &call.arguments[..]) {
            _ if !call.callee.returns_set() => 1.0,
            _ if !call.callee.list_key_columns().is_empty() => DEFAULT_ROW_COUNT,
            (_, [array, ..]) if matches!(array.data_type, Type::Array(_)) => {
                self.estimate_array_length(array)
            }
            ("generate_series", [first, last])
                if let Some((first, last)) = evaluate(first).zip(evaluate(last)) =>
            {
                (last - first + 1.0).max(1.0)
            }
            _ => DEFAULT_SET_ROW_COUNT,
        }
    }
}
