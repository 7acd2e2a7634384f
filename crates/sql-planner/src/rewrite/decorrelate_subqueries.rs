//! Turns `EXISTS`, `NOT EXISTS` and `IN` in a filter into semi joins and anti joins.

use celldb_sql_types::SqlResult;

use super::push_down_filters::push_down_filter;
use super::simplify_expressions;
use crate::logical::{Logical, Member, Operator, Subquery};
use crate::optimize::MAX_JOIN_MEMBER_COUNT;
use crate::plan::{JoinKind, Scalar, ScalarKind, SubplanKind};
use crate::planner::Planner;
use crate::scalar_analysis::{SlotSet, Substitution};

pub(super) fn decorrelate_subqueries(tree: &mut Logical, planner: &mut Planner) -> SqlResult<()> {
    if let Operator::Filter(conditions) | Operator::Join { conditions, .. } = &tree.operator
        && conditions.iter().any(Scalar::has_subplan)
    {
        if !planner.is_ordered(tree) {
            convert_conditions(tree, planner)?;
        } else if is_above_projection_or_sort(tree) {
            // A join would lose the order. Conditions that cannot move below the sort stay subplans.
            push_down_filter(tree);
        }
    }
    tree.inputs.iter_mut().try_for_each(|input| decorrelate_subqueries(input, planner))
}

/// A filter that moves through these operators is not copied.
fn is_above_projection_or_sort(mut tree: &Logical) -> bool {
    while let Operator::Filter(_) = tree.operator {
        tree = &tree.inputs[0];
    }
    matches!(tree.operator, Operator::Project(_) | Operator::Sort(_))
}

fn convert_conditions(tree: &mut Logical, planner: &mut Planner) -> SqlResult<()> {
    let local_slots = tree.list_defined_slots();
    let (Operator::Filter(conditions) | Operator::Join { conditions, .. }) = &mut tree.operator
    else {
        return Ok(());
    };
    let mut new_members = Vec::new();
    for condition in std::mem::take(conditions) {
        let has_room = tree.inputs.len() < MAX_JOIN_MEMBER_COUNT;
        match has_room.then(|| take_subquery(&condition, &local_slots, planner)).flatten() {
            Some((kind, mut input)) => {
                simplify_expressions(&mut input, planner)?;
                new_members.push(Member { kind, conditions: take_conditions(&mut input) });
                tree.inputs.push(input);
            }
            None => conditions.push(condition),
        }
    }
    match &mut tree.operator {
        Operator::Filter(conditions) if !new_members.is_empty() => {
            new_members.insert(0, Member::INNER);
            tree.operator =
                Operator::Join { members: new_members, conditions: std::mem::take(conditions) };
        }
        Operator::Join { members, .. } => members.extend(new_members),
        _ => {}
    }
    Ok(())
}

fn take_conditions(input: &mut Logical) -> Vec<Scalar> {
    let Operator::Filter(conditions) = &mut input.operator else { return Vec::new() };
    let conditions = std::mem::take(conditions);
    input.remove_operator();
    conditions
}

/// Returns the rows whose existence `condition` tests, below a filter with the join's conditions.
/// No rule has copied the call yet.
fn take_subquery(
    condition: &Scalar,
    local_slots: &SlotSet,
    planner: &mut Planner,
) -> Option<(JoinKind, Logical)> {
    let (join_kind, call) = match &condition.kind {
        ScalarKind::Not(operand) => (JoinKind::Anti, &**operand),
        _ => (JoinKind::Semi, condition),
    };
    let ScalarKind::Subplan { index, arguments, .. } = &call.kind else { return None };
    let is_convertible = |subquery: &mut Subquery| {
        let is_volatile = subquery.has_effects;
        match &subquery.kind {
            _ if subquery.is_shared => false,
            SubplanKind::Exists => !is_volatile,
            // A join starts an uncorrelated volatile input once, as in `id IN (SELECT ... FOR UPDATE)`.
            SubplanKind::Any { test } => {
                join_kind == JoinKind::Semi
                    && !test.is_volatile()
                    && !(is_volatile && subquery.is_correlated)
            }
            _ => false,
        }
    };
    if !call.reads_any(local_slots) || arguments.iter().any(Scalar::is_volatile) {
        return None;
    }
    let Subquery { parameters, mut root, kind, .. } =
        planner.subqueries[*index].take_if(is_convertible)?;
    root.add_operator(Operator::Filter(if let SubplanKind::Any { test } = kind {
        vec![test]
    } else {
        Vec::new()
    }));
    let substitution: Substitution =
        parameters.into_iter().zip(arguments.iter().cloned()).collect();
    root.visit_scalars_mut(&mut |scalar| scalar.apply_substitution(&substitution));
    Some((join_kind, root))
}
