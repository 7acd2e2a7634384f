//! Evaluation of expressions during planning: for constants, estimates and the guards of cached plans.

use std::cmp::Ordering;

use celldb_sql_catalog::Catalog;
use celldb_sql_types::{Context, SqlError, Type, Value, compare_values};

use crate::plan::{Comparison, Scalar, ScalarKind};

pub(crate) enum EvaluationError {
    /// The value exists only during execution.
    Unknown,
    Failed(SqlError),
}

type Evaluation<T> = Result<T, EvaluationError>;

#[derive(Clone, Copy)]
pub(crate) struct Evaluator<'a> {
    pub catalog: &'a Catalog,
    pub context: &'a dyn Context,
    pub parameters: &'a [Value],
    /// The values of the slots from 0 on.
    pub row: &'a [Value],
}

impl Evaluator<'_> {
    pub fn evaluate(&self, scalar: &Scalar) -> Evaluation<Value> {
        let truth = match &scalar.kind {
            ScalarKind::Constant(value) => return Ok(value.clone()),
            ScalarKind::Parameter(index) => {
                return self.parameters.get(*index).cloned().ok_or(EvaluationError::Unknown);
            }
            ScalarKind::Slot(slot) => {
                return self.row.get(slot.get_index()).cloned().ok_or(EvaluationError::Unknown);
            }
            ScalarKind::Subplan { .. } => return Err(EvaluationError::Unknown),
            ScalarKind::Call { callee, .. } if callee.is_volatile() => {
                return Err(EvaluationError::Unknown);
            }
            ScalarKind::Call { callee, arguments } => {
                let arguments = arguments.iter().map(|argument| self.evaluate(argument));
                let arguments = arguments.collect::<Evaluation<Vec<_>>>()?;
                let result = callee.call_without_host(&arguments, self.catalog, self.context);
                return result.ok_or(EvaluationError::Unknown)?.map_err(EvaluationError::Failed);
            }
            ScalarKind::Case { operand, branches, otherwise } => {
                let branch = self.select_branch(operand.as_deref(), branches)?;
                return self.evaluate(branch.unwrap_or(otherwise));
            }
            ScalarKind::Coalesce(operands) => {
                let mut values = operands.iter().map(|operand| self.evaluate(operand));
                return values
                    .find(|value| !matches!(value, Ok(Value::Null)))
                    .unwrap_or(Ok(Value::Null));
            }
            ScalarKind::Compare { operator, left, right } => {
                let ordering = self.compare_with(&self.evaluate(left)?, right, left.data_type)?;
                ordering.map(|ordering| operator.is_satisfied_by(ordering))
            }
            ScalarKind::CompareRows { operator, left, right } => {
                self.compare_rows(*operator, left, right)?
            }
            ScalarKind::IsDistinct { left, right } => {
                let (left_value, right_value) = (self.evaluate(left)?, self.evaluate(right)?);
                let ordering = self.compare_values(&left_value, &right_value, left.data_type)?;
                Some(
                    ordering.map_or(left_value.is_null() != right_value.is_null(), Ordering::is_ne),
                )
            }
            ScalarKind::And(operands) => {
                combine_truths(operands.iter().map(|operand| self.evaluate_truth(operand)), false)?
            }
            ScalarKind::Or(operands) => {
                combine_truths(operands.iter().map(|operand| self.evaluate_truth(operand)), true)?
            }
            ScalarKind::Not(operand) => self.evaluate_truth(operand)?.map(|truth| !truth),
            ScalarKind::IsNull(operand) => Some(self.evaluate(operand)?.is_null()),
            ScalarKind::IsBoolean { operand, value } => {
                Some(self.evaluate_truth(operand)? == Some(*value))
            }
            ScalarKind::InArray { operand, array } => {
                let value = self.evaluate(operand)?;
                let Value::Array(elements) = self.evaluate(array)? else { return Ok(Value::Null) };
                let test = |element| {
                    Ok(self
                        .compare_values(&value, element, operand.data_type)?
                        .map(Ordering::is_eq))
                };
                combine_truths(elements.iter().map(test), true)?
            }
            ScalarKind::InList { operand, list } => {
                let value = self.evaluate(operand)?;
                let test = |item| {
                    Ok(self.compare_with(&value, item, operand.data_type)?.map(Ordering::is_eq))
                };
                combine_truths(list.iter().map(test), true)?
            }
        };
        Ok(truth.map_or(Value::Null, Value::Bool))
    }

    /// Returns `None` for null.
    pub fn evaluate_truth(&self, condition: &Scalar) -> Evaluation<Option<bool>> {
        Ok(if let Value::Bool(truth) = self.evaluate(condition)? { Some(truth) } else { None })
    }

    fn select_branch<'s>(
        &self,
        operand: Option<&Scalar>,
        branches: &'s [(Scalar, Scalar)],
    ) -> Evaluation<Option<&'s Scalar>> {
        let (value, data_type) = match operand {
            Some(operand) => (self.evaluate(operand)?, operand.data_type),
            None => (Value::Bool(true), Type::Bool),
        };
        for (test, result) in branches {
            if self.compare_with(&value, test, data_type)? == Some(Ordering::Equal) {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }

    fn compare_rows(
        &self,
        operator: Comparison,
        left: &[Scalar],
        right: &[Scalar],
    ) -> Evaluation<Option<bool>> {
        for (left, right) in left.iter().zip(right) {
            match self.compare_with(&self.evaluate(left)?, right, left.data_type)? {
                Some(Ordering::Equal) => {}
                ordering => return Ok(ordering.map(|ordering| operator.is_satisfied_by(ordering))),
            }
        }
        Ok(Some(operator.is_satisfied_by(Ordering::Equal)))
    }

    fn compare_with(
        &self,
        left: &Value,
        right: &Scalar,
        data_type: Type,
    ) -> Evaluation<Option<Ordering>> {
        self.compare_values(left, &self.evaluate(right)?, data_type)
    }

    fn compare_values(
        &self,
        left: &Value,
        right: &Value,
        data_type: Type,
    ) -> Evaluation<Option<Ordering>> {
        celldb_sql_types::count_steps(1).map_err(EvaluationError::Failed)?;
        if left.is_null() || right.is_null() {
            return Ok(None);
        }
        compare_values(left, right, data_type, self.context)
            .map(Some)
            .map_err(EvaluationError::Failed)
    }
}

/// Computes `OR` if `decisive_truth` is true, and otherwise `AND`.
fn combine_truths(
    truths: impl Iterator<Item = Evaluation<Option<bool>>>,
    decisive_truth: bool,
) -> Evaluation<Option<bool>> {
    let mut result = Some(!decisive_truth);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive_truth => return Ok(Some(truth)),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result)
}
