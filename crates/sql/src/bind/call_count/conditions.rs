//! The conditions that the two planners order or simplify differently.

use std::mem::discriminant;

use celldb_sql_types::Value;

use super::planner::{Scan, has_constant_test};
use super::{Checker, Mismatch};
use crate::routine::Routine;
use crate::tree::{Comparison, Expr, ExprKind, Field, FromItem};

pub(super) const FOLDED_CONSTANT: &str = "beside a part that PostgreSQL replaces with a constant";
/// These return null only for a null argument.
const NULL_PRESERVING_ROUTINES: [&str; 11] =
    ["+", "-", "*", "/", "%", "||", "abs", "ceil", "floor", "round", "trunc"];

impl Checker<'_, '_> {
    /// Returns the mismatch of `condition`, one of the conjuncts of the filter of `scan`, that the
    /// other conjuncts cause.
    pub(super) fn find_order_mismatch(&self, condition: &Expr, scan: &Scan) -> Option<Mismatch> {
        if !self.binder.has_effectful_call(condition) {
            return None;
        }
        let is_null_test =
            |test: &Expr| matches!(skip_postponement(test).kind, ExprKind::IsNull(_));
        let is_unordered = |other: &&Expr| {
            (scan.is_guard(condition) && (scan.is_guard(other) || is_null_test(other)))
                || (self.binder.has_effectful_call(other)
                    && !(self.has_known_cost(condition) && self.has_known_cost(other)))
        };
        let mut others =
            scan.filter.iter().copied().filter(|&other| !std::ptr::eq(other, condition));
        Mismatch::in_some_plans("among conditions whose order depends on their cost")
            .filter(|_| others.any(|other| is_unordered(&other)))
    }

    /// Returns whether `condition` has only operators and calls, whose cost in PostgreSQL is known.
    fn has_known_cost(&self, condition: &Expr) -> bool {
        !skip_postponement(condition).contains(&|node| match &node.kind {
            ExprKind::Call { callee, .. } => {
                callee.get_user_function_id().is_none()
                    && !matches!(callee.routine, Routine::Function(_) | Routine::Operator(_))
            }
            ExprKind::CompareRows { .. } | ExprKind::InList { .. } => true,
            _ => node.get_query().is_some(),
        })
    }

    /// Returns whether PostgreSQL may find that `scan` has no rows while it plans, because of a null
    /// constant or of an outer condition on a constant column.
    pub(super) fn may_be_folded_to_empty(&self, scan: &Scan) -> bool {
        let has_null_argument = |item: &&FromItem| {
            matches!(item, FromItem::Function { call, .. } if call.callee.get_user_function_id().is_none()
                && !call.callee.is_volatile()
                && call.arguments.get_operands().into_iter().any(has_folded_null))
        };
        let mut moved_columns = scan.moved_conditions.iter().flat_map(|(columns, _)| columns);
        let has_removed_call = |node: &Expr| has_constant_branch(node) && node.is_volatile();
        scan.list_conditions().any(|test| has_folded_null(test) || test.contains(&has_removed_call))
            || scan.leaves.iter().any(has_null_argument)
            || moved_columns.any(|&column| self.find_constant_column(column).is_some())
    }

    /// Returns whether `condition` is tested once for each row of the join of the two tables of
    /// `scan`, in any join order, because it needs both rows and no other conjunct can follow it.
    pub(super) fn is_tested_after_join(&self, condition: &Expr, scan: &Scan) -> bool {
        // SQLite replaces a column that equals a constant, and then needs no row for it.
        let is_fixed = |column| {
            scan.filter.iter().any(|test| {
                matches!(test.kind, ExprKind::Compare { operator: Comparison::Equal, .. })
                    && scan.list_columns(test) == [column]
            })
        };
        // A column in a branch that PostgreSQL may remove does not delay the test.
        let (mut columns, mut pending) = (Vec::new(), vec![condition]);
        while let Some(node) = pending.pop() {
            if !node.contains(&has_constant_branch) {
                columns.extend(scan.list_columns(node));
            } else if !has_constant_branch(node) {
                pending.extend(node.get_operands());
            }
        }
        let is_needed = |item: &&FromItem| {
            matches!(item, FromItem::Table { id, .. }
                if columns.iter().any(|&column| column.source == *id && !is_fixed(column)))
        };
        scan.leaves.len() == 2
            && scan.leaves.iter().all(is_needed)
            && scan.is_cross_product()
            && scan.moved_conditions.is_empty()
            && scan.filter.iter().all(|test| {
                !test.has_subquery() && (std::ptr::eq(*test, condition) || is_cheap(test))
            })
    }
}

pub(super) fn is_cheap(condition: &Expr) -> bool {
    !condition.has_subquery()
        && !condition.has_callee(&|callee| callee.get_user_function_id().is_some())
}

/// Returns the conjunct that [`Binder::postpone_effects`](super::Binder::postpone_effects) has
/// wrapped in `condition`, or else `condition`.
fn skip_postponement(condition: &Expr) -> &Expr {
    match &condition.kind {
        ExprKind::Case { operand: None, branches, .. }
            if let [(test, result)] = &branches[..]
                && result.as_constant() == Some(&Value::Bool(true)) =>
        {
            test
        }
        _ => condition,
    }
}

/// Returns whether a strict call on a null constant may decide the value of `expr`.
pub(super) fn has_folded_null(expr: &Expr) -> bool {
    match expr.kind {
        ExprKind::Constant(_) | ExprKind::Or(_) => false,
        _ => expr.is_folded_to_null() || expr.get_operands().into_iter().any(has_folded_null),
    }
}

/// Returns whether PostgreSQL may reduce `operand`, which needs a row as written, to a constant.
pub(super) fn may_become_constant(operand: &Expr) -> bool {
    has_folded_null(operand)
        || (operand.is_row_dependent() && operand.contains(&has_constant_branch))
}

/// Returns false only if PostgreSQL cannot reduce `operand` to a null constant while it plans.
pub(super) fn may_become_null(operand: &Expr) -> bool {
    match &operand.kind {
        ExprKind::Constant(value) => *value == Value::Null,
        ExprKind::Column(column) => !matches!(column.field, Field::Table { .. }),
        ExprKind::Cast { operand, .. } => may_become_null(operand),
        ExprKind::Case { branches, otherwise, .. } => {
            may_become_null(otherwise) || branches.iter().any(|(_, result)| may_become_null(result))
        }
        ExprKind::Coalesce(operands) => operands.iter().all(may_become_null),
        ExprKind::Call { callee, arguments }
            if callee.get_user_function_id().is_none()
                && NULL_PRESERVING_ROUTINES.contains(&callee.get_name()) =>
        {
            arguments.iter().any(may_become_null)
        }
        _ => true,
    }
}

/// Returns whether PostgreSQL chooses the operand of a `CASE` or `COALESCE` while it plans.
fn has_constant_branch(node: &Expr) -> bool {
    match &node.kind {
        ExprKind::Case { .. } => has_constant_test(node),
        ExprKind::Coalesce(operands) => !operands[0].is_row_dependent() && node.is_volatile(),
        _ => false,
    }
}

/// Returns whether a constant removes a level of the `OR` `expr`, or decides a nested level.
pub(super) fn may_be_restructured(expr: &Expr) -> bool {
    let is_connective = |node: &Expr| matches!(node.kind, ExprKind::And(_) | ExprKind::Or(_));
    expr.get_operands().into_iter().any(|operand| {
        operand.contains(&|node| {
            is_connective(node) && (has_constant_test(node) || has_constant_test(expr))
        })
    })
}

/// Returns whether all `operands` of an `OR` may have an equal conjunct, which PostgreSQL factors out.
pub(super) fn may_share_conjunct(operands: &[Expr]) -> bool {
    let Some((first, others)) = operands.split_first() else { return false };
    first.get_conjuncts().into_iter().any(|conjunct| {
        !conjunct.is_volatile()
            && others.iter().all(|operand| {
                operand.get_conjuncts().into_iter().any(|other| may_be_equal(conjunct, other))
            })
    })
}

/// Any two parameters and any two subqueries may be equal.
fn may_be_equal(left: &Expr, right: &Expr) -> bool {
    let (left_operands, right_operands) = (left.get_operands(), right.get_operands());
    match (&left.kind, &right.kind) {
        (ExprKind::Constant(_) | ExprKind::Column(_), _) => left == right,
        (ExprKind::Compare { operator, .. }, ExprKind::Compare { operator: other, .. })
            if operator != other =>
        {
            false
        }
        (left_kind, right_kind) => {
            discriminant(left_kind) == discriminant(right_kind)
                && left.get_callee().map(|callee| callee.get_name())
                    == right.get_callee().map(|callee| callee.get_name())
                && left_operands.len() == right_operands.len()
                && left_operands
                    .iter()
                    .zip(right_operands)
                    .all(|(left, right)| may_be_equal(left, right))
        }
    }
}
