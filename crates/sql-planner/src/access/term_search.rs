//! Scans that an inverted index restricts.

use celldb_sql_catalog::Index;
use celldb_sql_types::{SqlResult, TermKey};

use super::ScanPlanner;
use crate::estimate::cost;
use crate::optimize::Path;
use crate::plan::{
    Comparison, Estimate, KeyRanges, KeyValues, NodeKind, Scalar, ScalarKind, TableScan,
    TermCondition,
};

/// The assumed number of terms in one operand.
const SEEKS_PER_CONDITION: f64 = 3.0;

/// Returns the key, the operator and the other operand, for each way to read `condition`.
fn list_operations(condition: &Scalar) -> Vec<(&Scalar, &str, &Scalar)> {
    match &condition.kind {
        ScalarKind::Compare { operator: Comparison::Equal, left, right } => {
            vec![(left, "=", right), (right, "=", left)]
        }
        ScalarKind::Call { callee, arguments } if callee.get_user_function_id().is_none() => {
            match (callee.get_name(), &arguments[..]) {
                ("<@", [left, right]) => vec![(right, "@>", left)],
                ("&&", [left, right]) => vec![(left, "&&", right), (right, "&&", left)],
                (symbol, [left, right]) => vec![(left, symbol, right)],
                _ => Vec::new(),
            }
        }
        _ => Vec::new(),
    }
}

impl ScanPlanner<'_> {
    /// Returns a path for each inverted index that serves some of the `conditions`.
    pub(super) fn plan_term_searches(
        &self,
        conditions: &[&Scalar],
        row_count: f64,
    ) -> SqlResult<Vec<Path>> {
        let is_enabled = self.planner.request.options.enable_index_scan;
        let indexes =
            self.table.indexes.iter().filter(|index| {
                is_enabled && index.is_inverted() && self.table.is_valid_index(index)
            });
        indexes
            .filter_map(|index| self.plan_term_search(index, conditions, row_count).transpose())
            .collect()
    }

    fn plan_term_search(
        &self,
        index: &Index,
        conditions: &[&Scalar],
        row_count: f64,
    ) -> SqlResult<Option<Path>> {
        let (keys, predicate) = self.planner.translate_index(self.table, index, self.scan)?;
        let (mut served_conditions, mut term_conditions, mut operands) =
            (Vec::new(), Vec::new(), Vec::new());
        for (key_index, (key_value, definition)) in keys.iter().zip(&index.keys).enumerate() {
            let data_type = key_value.data_type;
            let key = TermKey { key_index, class: definition.get_term_class(data_type), data_type };
            for &condition in conditions {
                let is_served = |&(value, symbol, operand): &(&Scalar, &str, &Scalar)| {
                    value.is_equivalent(key_value)
                        && key.class.supports_operator(symbol)
                        && !self.scan.is_read_by(operand)
                        && !operand.is_volatile()
                        && operand.is_copyable()
                };
                if let Some((_, symbol, operand)) =
                    list_operations(condition).into_iter().find(is_served)
                {
                    served_conditions.push(condition);
                    term_conditions.push(TermCondition { key, symbol: symbol.into() });
                    operands.push(KeyValues::Equal(operand.clone()));
                }
            }
        }
        if operands.is_empty()
            || !predicate.iter().all(|term| self.planner.is_implied(term, conditions))
        {
            return Ok(None);
        }
        self.planner.has_choices.set(true);
        let selectivity = self.planner.estimate_scan_selectivity(self.scan, &served_conditions);
        let entry_count = (self.planner.estimate_table_rows(self.scan) * selectivity).max(1.0);
        let startup_cost = operands.len() as f64 * SEEKS_PER_CONDITION * cost::SEEK;
        let row_cost = cost::INDEX_ENTRY
            + cost::CLUSTERED_ROW_LOOKUP
            + self.planner.estimate_cost(conditions.iter().copied());
        let estimate = Estimate::new(entry_count, startup_cost, 0.0).add_row_cost(row_cost);
        let ranges = KeyRanges { prefix: operands, ..KeyRanges::default() };
        let scan = TableScan {
            term_conditions,
            ..self.create_scan(Some(index.id), ranges, conditions.to_vec(), entry_count)
        };
        let create_node = move || NodeKind::Scan(Box::new(scan.clone()));
        Ok(Some(Path::new(estimate.with_row_count(row_count.min(entry_count)), create_node)))
    }
}
