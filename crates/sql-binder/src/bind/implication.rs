//! Proves that the condition of `ON CONFLICT` implies the predicate of a partial index.
//!
//! A plan serves all values of its parameters and all time zones, so a proof is a condition on
//! those values, which the statement tests when it runs.

use celldb_sql_types::{SqlResult, Type, Value};

use super::Binder;
use crate::tree::{Comparison, Expr, ExprKind};

/// A condition in which negations and lists have been resolved.
enum Formula {
    All(Vec<Formula>),
    Any(Vec<Formula>),
    /// An operand, and a value that is the same for all rows.
    Bound(Expr, Comparison, Expr),
    /// Two operands that depend on the row, and the type in which they are compared.
    Pair(Expr, Comparison, Expr, Type),
    NotNull(Expr),
    Other(Expr),
}

fn negate(operator: Comparison) -> Comparison {
    use Comparison::*;
    match operator {
        Equal => NotEqual,
        NotEqual => Equal,
        Less => GreaterOrEqual,
        LessOrEqual => Greater,
        Greater => LessOrEqual,
        GreaterOrEqual => Less,
    }
}

fn swap_operands(operator: Comparison) -> Comparison {
    use Comparison::*;
    match operator {
        Less => Greater,
        LessOrEqual => GreaterOrEqual,
        Greater => Less,
        GreaterOrEqual => LessOrEqual,
        Equal | NotEqual => operator,
    }
}

/// Returns how `a` must compare to `b` for `x given a` to imply `x required b`.
fn find_bound_test(given: Comparison, required: Comparison) -> Option<Comparison> {
    use Comparison::*;
    match (given, required) {
        (Equal, _) => Some(required),
        (NotEqual, NotEqual) => Some(Equal),
        (Less, Less | LessOrEqual | NotEqual) | (LessOrEqual, LessOrEqual) => Some(LessOrEqual),
        (LessOrEqual, Less | NotEqual) => Some(Less),
        (Greater, Greater | GreaterOrEqual | NotEqual) | (GreaterOrEqual, GreaterOrEqual) => {
            Some(GreaterOrEqual)
        }
        (GreaterOrEqual, Greater | NotEqual) => Some(Greater),
        _ => None,
    }
}

/// Returns whether `a given b` implies `a required b`.
fn implies_comparison(given: Comparison, required: Comparison) -> bool {
    use Comparison::*;
    matches!(find_bound_test(given, required), Some(Equal | LessOrEqual | GreaterOrEqual))
}

fn create_boolean(value: bool) -> Expr {
    Expr::from_constant(Value::Bool(value), Type::Bool)
}

/// Returns `OR` of `proofs` if `decisive_value` is true, and otherwise `AND`.
fn connect_proofs(decisive_value: bool, mut proofs: Vec<Expr>) -> Expr {
    proofs.retain(|proof| *proof != create_boolean(!decisive_value));
    match decisive_value {
        _ if proofs.is_empty() => create_boolean(!decisive_value),
        _ if proofs.contains(&create_boolean(decisive_value)) => create_boolean(decisive_value),
        true => Expr::from_condition(ExprKind::Or(proofs)),
        false => Expr::from_condition(ExprKind::And(proofs)),
    }
}

impl Formula {
    fn new(condition: &Expr, is_negated: bool) -> Self {
        let connect = |is_conjunction: bool, parts| {
            if is_conjunction != is_negated { Self::All(parts) } else { Self::Any(parts) }
        };
        let convert_all = |operands: &[Expr]| {
            operands.iter().map(|operand| Self::new(operand, is_negated)).collect()
        };
        let create_bound = |operand: &Expr, operator, value: &Expr| {
            Self::Bound(
                operand.skip_relabeling().clone(),
                if is_negated { negate(operator) } else { operator },
                value.clone(),
            )
        };
        let compare = |left: &Expr, operator, right: &Expr| match (
            left.is_row_dependent(),
            right.is_row_dependent(),
        ) {
            (_, false) => create_bound(left, operator, right),
            (false, true) => create_bound(right, swap_operands(operator), left),
            (true, true) => Self::Pair(
                left.skip_relabeling().clone(),
                if is_negated { negate(operator) } else { operator },
                right.skip_relabeling().clone(),
                if left.data_type.is_integer() { Type::Int8 } else { left.data_type },
            ),
        };
        match &condition.kind {
            ExprKind::Not(operand) => Self::new(operand, !is_negated),
            ExprKind::And(operands) => connect(true, convert_all(operands)),
            ExprKind::Or(operands) => connect(false, convert_all(operands)),
            ExprKind::InList { operand, list } => connect(
                false,
                list.iter().map(|value| compare(operand, Comparison::Equal, value)).collect(),
            ),
            ExprKind::Compare { operator, left, right } => compare(left, *operator, right),
            ExprKind::IsNull(operand) if is_negated => {
                Self::NotNull(operand.skip_relabeling().clone())
            }
            ExprKind::Column(_) => {
                Self::Bound(condition.clone(), Comparison::Equal, create_boolean(!is_negated))
            }
            _ => Self::Other(condition.clone().negate_if(is_negated)),
        }
    }
}

impl Binder<'_> {
    /// Returns a condition without columns under which `given` implies `required`, or `None` if
    /// there is no proof.
    pub fn prove_implication(&mut self, given: &Expr, required: &Expr) -> SqlResult<Option<Expr>> {
        let conjuncts = given.get_conjuncts();
        let unmatched =
            required.get_conjuncts().into_iter().filter(|conjunct| !conjuncts.contains(conjunct));
        let required =
            Formula::All(unmatched.map(|conjunct| Formula::new(conjunct, false)).collect());
        let proof = self.prove(&Formula::new(given, false), &required)?;
        Ok((proof != create_boolean(false)).then_some(proof))
    }

    fn prove(&mut self, given: &Formula, required: &Formula) -> SqlResult<Expr> {
        self.count_nodes(1)?;
        let mut prove_pairs = |decisive_value, pairs: Vec<(&Formula, &Formula)>| {
            let proofs = pairs.into_iter().map(|(given, required)| self.prove(given, required));
            Ok(connect_proofs(decisive_value, proofs.collect::<SqlResult<_>>()?))
        };
        match (given, required) {
            (_, Formula::All(parts)) => {
                prove_pairs(false, parts.iter().map(|part| (given, part)).collect())
            }
            (Formula::Any(parts), _) => {
                prove_pairs(false, parts.iter().map(|part| (part, required)).collect())
            }
            (Formula::All(givens), Formula::Any(parts)) => {
                let pairs = parts
                    .iter()
                    .map(|part| (given, part))
                    .chain(givens.iter().map(|part| (part, required)));
                prove_pairs(true, pairs.collect())
            }
            (_, Formula::Any(parts)) => {
                prove_pairs(true, parts.iter().map(|part| (given, part)).collect())
            }
            (Formula::All(parts), _) => {
                prove_pairs(true, parts.iter().map(|part| (part, required)).collect())
            }
            (Formula::Bound(operand, given, a), Formula::Bound(other, required, b))
                if operand == other =>
            {
                let is_comparable = a.data_type == b.data_type
                    || (a.data_type.is_integer() && b.data_type.is_integer());
                Ok(match find_bound_test(*given, *required).filter(|_| is_comparable) {
                    Some(test) => {
                        Expr::from_comparison(test, self.copy_expr(a)?, self.copy_expr(b)?)
                    }
                    None => create_boolean(false),
                })
            }
            (Formula::Bound(operand, ..) | Formula::NotNull(operand), Formula::NotNull(other))
            | (Formula::Other(operand), Formula::Other(other)) => {
                Ok(create_boolean(operand == other))
            }
            (
                Formula::Pair(left, given, right, data_type),
                Formula::Pair(a, required, b, other_type),
            ) => {
                let is_implied = ((left, right) == (a, b) && implies_comparison(*given, *required))
                    || ((left, right) == (b, a)
                        && implies_comparison(swap_operands(*given), *required));
                Ok(create_boolean(is_implied && data_type == other_type))
            }
            (Formula::Pair(left, _, right, _), Formula::NotNull(operand)) => {
                Ok(create_boolean(left == operand || right == operand))
            }
            _ => Ok(create_boolean(false)),
        }
    }
}
