//! Ends a scan once `row_number()` exceeds the bound that a filter gives it.

use celldb_sql_types::Value;

use crate::logical::{Logical, Operator};
use crate::plan::{Comparison, Scalar, ScalarKind, Slot};
use crate::planner::Planner;

pub(super) fn limit_window_rows(tree: &mut Logical, planner: &Planner) {
    let Operator::Filter(conditions) = &tree.operator else { return };
    let Operator::Window { partition_keys, calls, .. } = &tree.inputs[0].operator else { return };
    let is_row_number = |slot: Slot| {
        calls.iter().any(|call| call.output == slot && call.callee.get_name() == "row_number")
    };
    let is_valid_limit = |bound: &Scalar| {
        let test = Scalar::from_comparison(
            Comparison::GreaterOrEqual,
            bound.clone(),
            Scalar::from_integer(0),
        );
        planner.evaluate_with_guard(&test) == Some(Value::Bool(true))
    };
    let bound = conditions.iter().flat_map(Scalar::list_comparison_forms).find(
        |(number, operator, bound)| {
            partition_keys.is_empty()
                && matches!(number.kind, ScalarKind::Slot(slot) if is_row_number(slot))
                && matches!(
                    operator,
                    Comparison::Less | Comparison::LessOrEqual | Comparison::Equal
                )
                && is_valid_limit(bound)
        },
    );
    if let Some((.., bound)) = bound {
        let limit =
            Operator::Limit { limit: Some(bound.clone()), offset: None, tie_keys: Vec::new() };
        tree.inputs[0].add_operator(limit);
    }
}
