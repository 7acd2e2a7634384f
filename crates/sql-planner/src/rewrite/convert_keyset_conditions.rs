//! Turns `a > x OR (a = x AND b > y)`, with which ORMs fetch the next page, into `(a, b) > (x, y)`,
//! which an index serves with one seek.

use celldb_sql_types::Value;

use crate::plan::{Comparison, Scalar, ScalarKind};
use crate::planner::Planner;

/// The most keys that an index can have.
const MAX_KEY_COUNT: usize = 32;

/// The operator, and each key with its value.
type RowComparison<'a> = (Comparison, Vec<(&'a Scalar, &'a Scalar)>);

pub(super) fn convert_keyset_condition(condition: &mut Scalar, planner: &Planner) {
    if matches!(condition.kind, ScalarKind::Or(_))
        && let Some((operator, pairs)) = parse_comparison(condition, planner)
        && !condition.is_volatile()
    {
        let (left, right) =
            pairs.into_iter().map(|(key, value)| (key.clone(), value.clone())).unzip();
        condition.kind = ScalarKind::CompareRows { operator, left, right };
    }
}

/// Each alternative must equate the keys of all earlier ones, and then compare further keys.
fn parse_comparison<'a>(condition: &'a Scalar, planner: &Planner) -> Option<RowComparison<'a>> {
    use Comparison::*;
    let alternatives = match &condition.kind {
        ScalarKind::Compare { operator, left, right } => {
            return left.as_slot().map(|_| (*operator, vec![(&**left, &**right)]));
        }
        ScalarKind::Or(alternatives) if alternatives.len() <= MAX_KEY_COUNT => alternatives,
        _ => return None,
    };
    let are_equal = |left: &Scalar, right: &Scalar| {
        left == right
            || planner.evaluate_with_guard(&Scalar::from_comparison(
                Equal,
                left.clone(),
                right.clone(),
            )) == Some(Value::Bool(true))
    };
    let (mut operator, mut pairs) = parse_comparison(alternatives.first()?, planner)?;
    for alternative in &alternatives[1..] {
        let (last, equalities) = alternative
            .get_conjuncts()
            .split_last()
            .filter(|(_, equalities)| equalities.len() == pairs.len())?;
        let (next_operator, next_pairs) = parse_comparison(last, planner)?;
        let is_continuation = matches!(
            (operator, next_operator),
            (Greater, Greater | GreaterOrEqual) | (Less, Less | LessOrEqual)
        ) && equalities.iter().zip(&pairs).all(|(equality, (key, value))| {
            equality
                .as_equality()
                .is_some_and(|(left, right)| left == *key && are_equal(right, value))
        });
        if !is_continuation {
            return None;
        }
        operator = next_operator;
        pairs.extend(next_pairs);
    }
    Some((operator, pairs))
}
