//! Proves that conditions imply the predicate of a partial index. A proof that depends on parameters
//! adds a guard to the plan.

use celldb_sql_types::Value;

use crate::plan::{Comparison, Scalar, ScalarKind};
use crate::planner::Planner;

/// A longer list is not tested value by value.
const MAX_LIST_LENGTH: usize = 100;

impl Planner<'_> {
    pub(super) fn is_implied(&self, predicate: &Scalar, conditions: &[&Scalar]) -> bool {
        conditions.contains(&predicate)
            || conditions.iter().any(|condition| self.is_implied_by(predicate, condition))
            || match &predicate.kind {
                ScalarKind::And(terms) => {
                    terms.iter().all(|term| self.is_implied(term, conditions))
                }
                ScalarKind::Or(alternatives) => {
                    alternatives.iter().any(|alternative| self.is_implied(alternative, conditions))
                }
                _ => list_inequalities(predicate).is_some_and(|terms| {
                    terms.iter().all(|term| self.is_implied(term, conditions))
                }),
            }
    }

    fn is_implied_by(&self, predicate: &Scalar, condition: &Scalar) -> bool {
        if !self.reserve_work(1) {
            return false;
        }
        if let ScalarKind::Not(test) = &predicate.kind
            && let ScalarKind::IsNull(value) = &test.kind
        {
            return condition.rejects_null(&|node| node.is_equivalent(value));
        }
        if let Some(terms) = list_inequalities(condition) {
            return terms.iter().any(|term| self.is_implied_by(predicate, term));
        }
        let proof = match &condition.kind {
            ScalarKind::Or(alternatives) => {
                return alternatives.iter().all(|alternative| {
                    self.is_implied(predicate, &Vec::from_iter(alternative.get_conjuncts()))
                });
            }
            ScalarKind::IsBoolean { operand, value } => {
                substitute_value(predicate, operand, &Scalar::from_bool(*value))
            }
            ScalarKind::Slot(_) => substitute_value(predicate, condition, &Scalar::from_bool(true)),
            ScalarKind::Not(operand) => {
                substitute_value(predicate, operand, &Scalar::from_bool(false))
            }
            ScalarKind::InList { operand, list } => substitute_list(predicate, operand, list),
            ScalarKind::InArray { operand, array }
                if let Some(Value::Array(elements)) = array.as_constant() =>
            {
                let list = elements
                    .iter()
                    .take(MAX_LIST_LENGTH + 1)
                    .map(|element| Scalar::from_constant(element.clone(), operand.data_type));
                substitute_list(predicate, operand, &Vec::from_iter(list))
            }
            _ => condition.list_comparison_forms().find_map(
                |(key, operator, value)| match operator {
                    Comparison::Equal => substitute_value(predicate, key, value),
                    _ => compare_bounds(predicate, key, operator, value),
                },
            ),
        };
        proof.is_some_and(|proof| self.evaluate_with_guard(&proof) == Some(Value::Bool(true)))
    }
}

/// Returns the terms of `NOT IN`.
fn list_inequalities(condition: &Scalar) -> Option<Vec<Scalar>> {
    let ScalarKind::Not(test) = &condition.kind else { return None };
    let ScalarKind::InList { operand, list } = &test.kind else { return None };
    let create_term = |value: &Scalar| {
        Scalar::from_comparison(Comparison::NotEqual, (**operand).clone(), value.clone())
    };
    (list.len() <= MAX_LIST_LENGTH && operand.is_copyable())
        .then(|| list.iter().map(create_term).collect())
}

fn substitute_list(predicate: &Scalar, key: &Scalar, list: &[Scalar]) -> Option<Scalar> {
    let proofs = list.iter().map(|value| substitute_value(predicate, key, value));
    (list.len() <= MAX_LIST_LENGTH)
        .then(|| proofs.collect::<Option<_>>())?
        .map(Scalar::from_conjuncts)
}

/// Returns `predicate` for a row in which `key` equals `value`. Equal values may differ, as 1.0 and
/// 1.00 do, so `predicate` must only compare the key.
fn substitute_value(predicate: &Scalar, key: &Scalar, value: &Scalar) -> Option<Scalar> {
    if !key.reads_slot(|_| true) {
        return None;
    }
    match &predicate.kind {
        _ if predicate.is_equivalent(key) => Some(value.clone()),
        ScalarKind::Not(operand) => {
            substitute_value(operand, key, value).map(Scalar::into_negation)
        }
        ScalarKind::Compare { .. }
        | ScalarKind::IsDistinct { .. }
        | ScalarKind::IsBoolean { .. }
        | ScalarKind::InList { .. }
        | ScalarKind::InArray { .. } => {
            let mut proof = predicate.clone();
            proof.visit_operands_mut(&mut |operand| {
                if operand.is_equivalent(key) {
                    *operand = Scalar { data_type: operand.data_type, ..value.clone() };
                }
            });
            (proof != *predicate).then_some(proof)
        }
        _ => None,
    }
}

/// Returns the relation of two bounds under which `key operator value` implies `predicate`.
fn compare_bounds(
    predicate: &Scalar,
    key: &Scalar,
    operator: Comparison,
    value: &Scalar,
) -> Option<Scalar> {
    use Comparison::*;
    let (_, required, bound) = predicate
        .list_comparison_forms()
        .find(|(other, ..)| other.is_equivalent(key) && key.reads_slot(|_| true))?;
    let relation = match (operator, required) {
        (Greater, Greater | GreaterOrEqual | NotEqual) | (GreaterOrEqual, GreaterOrEqual) => {
            GreaterOrEqual
        }
        (GreaterOrEqual, Greater | NotEqual) => Greater,
        (Less, Less | LessOrEqual | NotEqual) | (LessOrEqual, LessOrEqual) => LessOrEqual,
        (LessOrEqual, Less | NotEqual) => Less,
        (NotEqual, NotEqual) => Equal,
        _ => return None,
    };
    Some(Scalar::from_comparison(relation, value.clone(), bound.clone()))
}
