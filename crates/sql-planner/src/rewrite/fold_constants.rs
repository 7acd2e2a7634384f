//! Evaluates the immutable parts of an expression. As in PostgreSQL, that can fail the statement,
//! unless a constant makes the failing part unreachable.

use celldb_sql_types::{SqlResult, Value, Volatility};

use crate::evaluate::EvaluationError;
use crate::plan::{Comparison, Scalar, ScalarKind};
use crate::planner::Planner;
use crate::scalar_analysis::negate_comparison;

/// A result that exceeds its operands by more is computed at each execution, so that a short statement has a small plan.
const MAX_CONSTANT_BYTES: usize = 512;

pub(crate) fn fold_scalar(scalar: &mut Scalar, planner: &Planner) -> SqlResult<()> {
    let data_type = scalar.data_type;
    let replacement = match &mut scalar.kind {
        ScalarKind::Constant(_) | ScalarKind::Parameter(_) | ScalarKind::Slot(_) => None,
        ScalarKind::And(operands) => {
            Some(fold_connective(std::mem::take(operands), false, planner)?)
        }
        ScalarKind::Or(operands) => Some(fold_connective(std::mem::take(operands), true, planner)?),
        ScalarKind::Case { operand, branches, otherwise } => {
            fold_case(operand.as_deref_mut(), branches, otherwise, planner)?;
            branches.is_empty().then(|| otherwise.take())
        }
        ScalarKind::Coalesce(operands) => {
            fold_coalesce(operands, planner)?;
            let create_null = || Scalar::from_constant(Value::Null, data_type);
            (operands.len() <= 1).then(|| operands.pop().unwrap_or_else(create_null))
        }
        _ => fold_operation(scalar, planner)?,
    };
    if let Some(replacement) = replacement {
        *scalar = replacement.with_type(data_type);
    }
    Ok(())
}

/// Folds an expression that evaluates all its operands.
fn fold_operation(scalar: &mut Scalar, planner: &Planner) -> SqlResult<Option<Scalar>> {
    let (mut result, mut operand_bytes, mut has_null) = (Ok(()), Some(0), false);
    scalar.visit_operands_mut(&mut |operand| {
        if result.is_ok() {
            result = fold_scalar(operand, planner);
        }
        operand_bytes =
            operand_bytes.zip(operand.as_constant()).map(|(sum, value)| sum + value.get_size());
        has_null |= operand.is_null();
    });
    result?;
    let is_strict = match &scalar.kind {
        ScalarKind::Call { callee, .. } => match callee.get_user_function_id() {
            Some(id) => {
                planner.request.catalog.get_function(id).is_ok_and(|function| function.is_strict)
            }
            None => callee.is_strict(),
        },
        ScalarKind::InList { operand, .. } => operand.is_null(),
        kind => matches!(kind, ScalarKind::Compare { .. }),
    };
    if has_null && is_strict {
        return Ok(Some(Scalar::from_constant(Value::Null, scalar.data_type)));
    }
    if let Some(operand_bytes) = operand_bytes
        && scalar.get_volatility() == Volatility::Immutable
    {
        return match planner.evaluate_constant(scalar) {
            Ok(value) if value.get_size() <= MAX_CONSTANT_BYTES + operand_bytes => {
                Ok(Some(Scalar::from_constant(value, scalar.data_type)))
            }
            Ok(_) | Err(EvaluationError::Unknown) => Ok(None),
            Err(EvaluationError::Failed(error)) => Err(error),
        };
    }
    Ok(match &mut scalar.kind {
        ScalarKind::Not(operand) => Some(negate_condition(operand.take())),
        ScalarKind::Compare {
            operator: operator @ (Comparison::Equal | Comparison::NotEqual),
            left,
            right,
        } => {
            let (operand, truth) = match (left.as_constant(), right.as_constant()) {
                (_, Some(&Value::Bool(truth))) => (left.take(), truth),
                (Some(&Value::Bool(truth)), _) => (right.take(), truth),
                _ => return Ok(None),
            };
            Some(if truth == (*operator == Comparison::Equal) {
                operand
            } else {
                negate_condition(operand)
            })
        }
        ScalarKind::InList { operand, list } if list.len() == 1 => {
            Some(Scalar::from_comparison(Comparison::Equal, operand.take(), list[0].take()))
        }
        _ => None,
    })
}

/// Moves `NOT` to the leaves, which exposes conditions to the other rules.
fn negate_condition(condition: Scalar) -> Scalar {
    let negate_all = |operands: Vec<Scalar>| operands.into_iter().map(negate_condition).collect();
    match condition.kind {
        ScalarKind::Constant(Value::Null) => condition,
        ScalarKind::Not(operand) => *operand,
        ScalarKind::And(operands) => Scalar::from_disjuncts(negate_all(operands)),
        ScalarKind::Or(operands) => Scalar::from_conjuncts(negate_all(operands)),
        ScalarKind::Compare { operator, left, right } => {
            Scalar::from_comparison(negate_comparison(operator), *left, *right)
        }
        _ => condition.into_negation(),
    }
}

fn fold_connective(operands: Vec<Scalar>, is_or: bool, planner: &Planner) -> SqlResult<Scalar> {
    let mut remaining = Vec::with_capacity(operands.len());
    for mut operand in operands {
        fold_scalar(&mut operand, planner)?;
        match operand.kind {
            ScalarKind::Constant(Value::Bool(truth)) if truth == is_or => return Ok(operand),
            ScalarKind::Constant(Value::Bool(_)) => {}
            ScalarKind::Or(nested) if is_or => remaining.extend(nested),
            ScalarKind::And(nested) if !is_or => remaining.extend(nested),
            _ => remaining.push(operand),
        }
    }
    if remaining.iter().all(Scalar::is_null) {
        remaining.truncate(1);
    }
    Ok(if is_or { Scalar::from_disjuncts(remaining) } else { Scalar::from_conjuncts(remaining) })
}

fn fold_case(
    mut operand: Option<&mut Scalar>,
    branches: &mut Vec<(Scalar, Scalar)>,
    otherwise: &mut Scalar,
    planner: &Planner,
) -> SqlResult<()> {
    if let Some(operand) = &mut operand {
        fold_scalar(operand, planner)?;
    }
    for (mut test, mut result) in std::mem::take(branches) {
        fold_scalar(&mut test, planner)?;
        let is_selected = match (&operand, test.as_constant()) {
            (None, Some(value)) => Some(*value == Value::Bool(true)),
            (Some(operand), _) if operand.is_null() || test.is_null() => Some(false),
            (Some(operand), Some(_)) if operand.as_constant().is_some() => {
                let equality =
                    Scalar::from_comparison(Comparison::Equal, (**operand).clone(), test.clone());
                planner.evaluate_constant(&equality).ok().map(|truth| truth == Value::Bool(true))
            }
            _ => None,
        };
        match is_selected {
            Some(true) => {
                *otherwise = result;
                break;
            }
            Some(false) => {}
            None => {
                fold_scalar(&mut result, planner)?;
                branches.push((test, result));
            }
        }
    }
    fold_scalar(otherwise, planner)
}

fn fold_coalesce(operands: &mut Vec<Scalar>, planner: &Planner) -> SqlResult<()> {
    for mut operand in std::mem::take(operands) {
        fold_scalar(&mut operand, planner)?;
        if operand.is_null() {
            continue;
        }
        let is_last = operand.as_constant().is_some();
        operands.push(operand);
        if is_last {
            break;
        }
    }
    Ok(())
}
