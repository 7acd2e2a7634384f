//! Ends a scan once `row_number()` or a rank exceeds the bound that a filter gives it.

use celldb_sql_types::Value;

use super::push_down_filters::push_down_filter;
use crate::logical::{Logical, Operator, list_fixed_slots};
use crate::plan::{Comparison, Scalar, Slot, Ties};
use crate::planner::Planner;

pub(super) fn limit_window_rows(tree: &mut Logical, planner: &Planner) {
    let Operator::Filter(conditions) = &tree.operator else { return };
    let window = &mut tree.inputs[0];
    let Operator::Window { partition_keys, calls, .. } = &window.operator else { return };
    if !partition_keys.is_empty() {
        push_down_filter(&mut window.inputs[0]);
        let input = &window.inputs[0];
        let fixed_slots = list_fixed_slots(input.split_filter().1, &input.list_defined_slots());
        if !partition_keys.iter().all(|key| fixed_slots.contains(key)) {
            return;
        }
    }
    let find_ties =
        |slot: Slot| match calls.iter().find(|call| call.output == slot)?.callee.get_name() {
            "row_number" => Some(Ties::default()),
            name @ ("rank" | "dense_rank") => {
                Some(Ties { keys: vec![slot], counts_groups: name == "dense_rank" })
            }
            _ => None,
        };
    let is_valid_limit = |bound: &Scalar| {
        let test = Scalar::from_comparison(
            Comparison::GreaterOrEqual,
            bound.clone(),
            Scalar::from_integer(0),
        );
        planner.evaluate_with_guard(&test) == Some(Value::Bool(true))
    };
    let mut comparisons = conditions.iter().flat_map(Scalar::list_comparison_forms);
    let limit = comparisons.find_map(|(number, operator, bound)| {
        let ties = find_ties(number.as_slot()?)?;
        let is_upper_bound =
            matches!(operator, Comparison::Less | Comparison::LessOrEqual | Comparison::Equal);
        (is_upper_bound && is_valid_limit(bound)).then(|| Operator::Limit {
            limit: Some(bound.clone()),
            offset: None,
            ties,
        })
    });
    if let Some(limit) = limit {
        window.add_operator(limit);
    }
}
