//! Look-ups by key in the system catalogs, whose rows are computed on demand.

use std::sync::Arc;

use crate::estimate::cost;
use crate::logical::Operator;
use crate::optimize::Path;
use crate::plan::{Comparison, Estimate, NodeKind, Scalar, SetCall};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// The assumed number of rows that have one key.
const KEYED_ROW_COUNT: f64 = 2.0;

impl Planner<'_> {
    /// Returns a path if `operator` reads a system relation, and `conditions` give one of its keys.
    pub(crate) fn plan_system_scan(
        &self,
        operator: &Operator,
        conditions: &[Scalar],
        local_slots: &SlotSet,
    ) -> Option<Path> {
        let Operator::FunctionScan { calls, ordinality: None } = operator else { return None };
        let ([call], true) = (&calls[..], self.request.options.enable_index_scan) else {
            return None;
        };
        let (column, value) = call.callee.list_key_columns().into_iter().find_map(|column| {
            let (.., value) = conditions.iter().flat_map(Scalar::list_comparison_forms).find(
                |(key, operator, value)| {
                    key.as_slot() == Some(call.columns[column])
                        && *operator == Comparison::Equal
                        && !value.reads_any(local_slots)
                        && !value.is_volatile()
                },
            )?;
            Some((column, value.clone()))
        })?;
        let call = SetCall {
            callee: Arc::new(call.callee.with_key_column(column)),
            arguments: vec![value],
            columns: call.columns.clone(),
        };
        let estimate =
            Estimate::new(KEYED_ROW_COUNT, cost::SEEK, 0.0).add_row_cost(cost::SYSTEM_ROW);
        let path = Path::new(estimate, move || NodeKind::FunctionScan {
            calls: vec![call.clone()],
            ordinality: None,
        });
        Some(self.add_filter(path, conditions, 0.5))
    }
}
