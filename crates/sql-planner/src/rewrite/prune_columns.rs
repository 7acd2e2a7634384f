//! Removes the values that nothing reads, unless they have side effects, and the left joins that
//! contribute neither values nor rows.

use super::convert_anti_joins::convert_anti_joins;
use crate::logical::{CombineKind, Logical, Member, Operator, list_fixed_slots};
use crate::plan::{JoinKind, RecheckStep, Scalar, ScalarKind};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// `used_slots` has what the ancestors of `tree` read, and receives what `tree` reads.
pub(super) fn prune_columns(tree: &mut Logical, used_slots: &mut SlotSet, planner: &Planner) {
    while prune_operator(&mut tree.operator, used_slots, planner) {
        tree.remove_operator();
    }
    let Operator::Join { members, conditions } = &mut tree.operator else {
        tree.operator.visit_read_slots(&mut |slot| used_slots.extend([slot]));
        tree.inputs.iter_mut().for_each(|input| prune_columns(input, used_slots, planner));
        if let Operator::LockRows { locks, .. } = &mut tree.operator {
            locks
                .iter_mut()
                .for_each(|lock| lock.columns.retain(|(_, slot)| used_slots.contains(slot)));
        }
        return;
    };
    convert_anti_joins(members, conditions, &tree.inputs, used_slots, planner);
    conditions.iter().for_each(|condition| condition.collect_slots(used_slots));
    // A member reads only earlier ones.
    for index in (0..members.len()).rev() {
        if is_removable(&members[index], &tree.inputs[index], used_slots, planner) {
            members.remove(index);
            tree.inputs.remove(index);
            continue;
        }
        members[index].conditions.iter().for_each(|condition| condition.collect_slots(used_slots));
        prune_columns(&mut tree.inputs[index], used_slots, planner);
    }
    if members.len() == 1 {
        let conditions = std::mem::take(conditions);
        tree.remove_operator();
        tree.add_filter(conditions);
    }
}

/// Returns whether the operator has no effect left.
fn prune_operator(operator: &mut Operator, used_slots: &SlotSet, planner: &Planner) -> bool {
    let runs_effects = |node: &Scalar| match node.kind {
        ScalarKind::Subplan { index, .. } => {
            planner.subqueries[index].as_ref().is_some_and(|subquery| subquery.has_effects)
        }
        _ => false,
    };
    let has_effects = |arguments: &[Scalar], filter: &Option<Scalar>| {
        arguments.iter().chain(filter).any(Scalar::is_volatile)
    };
    match operator {
        Operator::Project(projection) => {
            projection.retain(|(slot, value)| {
                used_slots.contains(slot) || value.is_volatile() || value.contains(&runs_effects)
            });
            return projection.is_empty();
        }
        Operator::Window { calls, .. } => {
            calls.retain(|call| {
                used_slots.contains(&call.output) || has_effects(&call.arguments, &call.filter)
            });
            return calls.is_empty();
        }
        Operator::FunctionScan { ordinality, .. } => {
            *ordinality = ordinality.filter(|slot| used_slots.contains(slot))
        }
        Operator::LockRows { recheck, .. } => prune_recheck(recheck, used_slots.clone()),
        Operator::Filter(conditions) => return conditions.is_empty(),
        Operator::Aggregate(grouping) => {
            grouping.calls.retain(|call| {
                used_slots.contains(&call.output) || has_effects(&call.arguments, &call.filter)
            });
        }
        Operator::Combine { kind: CombineKind::Append, sources, columns } => {
            for source in sources {
                let mut columns = columns.iter();
                source.retain(|_| columns.next().is_some_and(|column| used_slots.contains(column)));
            }
            columns.retain(|column| used_slots.contains(column));
        }
        _ => {}
    }
    false
}

fn prune_recheck(steps: &mut Vec<RecheckStep>, mut used_slots: SlotSet) {
    steps.reverse();
    steps.retain_mut(|step| {
        let is_used = match step {
            RecheckStep::Test(_) => true,
            RecheckStep::Assign(slot, _) => used_slots.contains(slot),
            RecheckStep::Match(slots, _) => {
                slots.retain(|slot| used_slots.contains(slot));
                !slots.is_empty()
            }
        };
        if is_used {
            step.get_scalar().collect_slots(&mut used_slots);
        }
        is_used
    });
    steps.reverse();
}

/// As in PostgreSQL, the side effects of a removed member do not happen.
fn is_removable(member: &Member, input: &Logical, used_slots: &SlotSet, planner: &Planner) -> bool {
    if member.kind != JoinKind::Left {
        return false;
    }
    let slots = input.list_defined_slots();
    slots.is_disjoint(used_slots)
        && input
            .has_unique_key(list_fixed_slots(&member.conditions, &slots), planner.request.catalog)
}
