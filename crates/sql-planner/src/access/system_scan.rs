//! Look-ups by key in the system catalogs, whose rows are computed on demand.

use std::sync::Arc;

use crate::estimate::cost;
use crate::logical::Operator;
use crate::optimize::{Path, repeat_for_rows};
use crate::plan::{Comparison, Estimate, NodeKind, Scalar, ScalarKind, SetCall, Slot};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// The assumed number of rows that have one key.
const KEYED_ROW_COUNT: f64 = 2.0;
/// For a longer list, the whole relation is read.
const MAX_LOOKUP_COUNT: usize = 200;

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
        let is_fixed = |value: &Scalar| !value.reads_any(local_slots) && !value.is_volatile();
        let options = call.callee.list_key_columns().into_iter().flat_map(|column| {
            conditions.iter().filter_map(move |condition| {
                Some((column, list_values(condition, call.columns[column])?))
            })
        });
        let (column, values) = options
            .filter(|(_, values)| values.iter().all(is_fixed))
            .min_by_key(|(_, values)| values.len())?;
        let path = if let [value] = values {
            create_lookup(call, column, value.clone())
        } else {
            let slot = self.create_slot(values[0].data_type);
            let rows = values.iter().map(|value| vec![value.clone()]).collect();
            let keys = self.add_distinct(
                self.plan_leaf(&Operator::Values { columns: vec![slot], rows }),
                &[slot],
                false,
            );
            // A look-up may also return the rows of other keys.
            let equality = Scalar::from_comparison(
                Comparison::Equal,
                self.read_slot(call.columns[column]),
                self.read_slot(slot),
            );
            repeat_for_rows(
                keys,
                self.add_filter(
                    create_lookup(call, column, self.read_slot(slot)),
                    &[equality],
                    1.0,
                ),
            )
        };
        Some(self.add_filter(path, conditions, 0.5))
    }
}

/// Returns the values that `condition` allows for `key`.
fn list_values(condition: &Scalar, key: Slot) -> Option<&[Scalar]> {
    if let ScalarKind::InList { operand, list } = &condition.kind {
        return (operand.as_slot() == Some(key) && list.len() <= MAX_LOOKUP_COUNT).then_some(list);
    }
    let mut forms = condition.list_comparison_forms();
    let (.., value) = forms.find(|(operand, operator, _)| {
        operand.as_slot() == Some(key) && *operator == Comparison::Equal
    })?;
    Some(std::slice::from_ref(value))
}

fn create_lookup(call: &SetCall, column: usize, value: Scalar) -> Path {
    let call = SetCall {
        callee: Arc::new(call.callee.with_key_column(column)),
        arguments: vec![value],
        columns: call.columns.clone(),
    };
    let estimate = Estimate::new(KEYED_ROW_COUNT, cost::SEEK, 0.0).add_row_cost(cost::SYSTEM_ROW);
    Path::new(estimate, move || NodeKind::FunctionScan {
        calls: vec![call.clone()],
        ordinality: None,
    })
}
