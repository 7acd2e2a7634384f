//! Resolves the parameters that switch a condition on or off, as in `$1 IS NULL OR account_id = $1`
//! or `account_id = COALESCE($1, account_id)`. The plan then has a guard for each.

use celldb_sql_types::{SqlResult, Type, Value};

use super::fold_scalar;
use crate::logical::{Logical, Operator};
use crate::plan::{Comparison, Scalar, ScalarKind};
use crate::planner::Planner;

pub(super) fn specialize_parameters(condition: &mut Scalar, planner: &Planner) -> SqlResult<()> {
    let is_candidate = condition.has_parameter() && condition.reads_slot(|_| true);
    if is_candidate && resolve_switches(condition, false, planner) {
        fold_scalar(condition, planner)?;
    }
    Ok(())
}

/// Resolves sort keys such as `CASE WHEN $1 = 'id' THEN id END`.
pub(super) fn specialize_sort_keys(tree: &mut Logical, planner: &Planner) -> SqlResult<()> {
    let Operator::Sort(keys) = &mut tree.operator else { return Ok(()) };
    let Operator::Project(projection) = &mut tree.inputs[0].operator else { return Ok(()) };
    for (slot, value) in projection {
        if matches!(value.kind, ScalarKind::Case { .. }) && keys.iter().any(|key| key.slot == *slot)
        {
            specialize_parameters(value, planner)?;
        }
        // An incremental sort would otherwise count on the groups of such a key being small.
        if value.as_constant().is_some() {
            keys.retain(|key| key.slot != *slot);
        }
    }
    Ok(())
}

/// Returns whether `scalar` has changed. `is_switch` says that its value selects between alternatives.
fn resolve_switches(scalar: &mut Scalar, is_switch: bool, planner: &Planner) -> bool {
    if is_switch
        && scalar.data_type == Type::Bool
        && let Some(value) = planner.evaluate_with_guard(scalar)
    {
        *scalar = Scalar::from_constant(value, Type::Bool);
        return true;
    }
    let mut is_changed = false;
    let mut resolve = |operand: &mut Scalar, is_switch| {
        is_changed |= resolve_switches(operand, is_switch, planner)
    };
    match &mut scalar.kind {
        ScalarKind::And(operands) => {
            operands.iter_mut().for_each(|operand| resolve(operand, is_switch))
        }
        ScalarKind::Or(operands) => operands.iter_mut().for_each(|operand| resolve(operand, true)),
        ScalarKind::Case { operand: None, branches, .. } => {
            branches.iter_mut().for_each(|(test, _)| resolve(test, true));
        }
        ScalarKind::Case { operand: operand @ Some(_), branches, .. }
            if let Some(selector) = operand
                .as_deref()
                .filter(|selector| matches!(selector.kind, ScalarKind::Parameter(_))) =>
        {
            for (test, _) in branches {
                *test = Scalar::from_comparison(Comparison::Equal, selector.clone(), test.take());
                resolve(test, true);
            }
            *operand = None;
            return true;
        }
        ScalarKind::Compare { left, right, .. } => {
            resolve(left, false);
            resolve(right, false);
        }
        ScalarKind::Coalesce(operands)
            if operands.len() == 2 && operands[1].reads_slot(|_| true) =>
        {
            if let Some(is_null) =
                planner.evaluate_with_guard(&operands[0].clone().into_null_test())
            {
                operands.remove(usize::from(is_null != Value::Bool(true)));
                return true;
            }
        }
        _ => {}
    }
    is_changed
}
