//! Moves each condition to the lowest operator at which it has the same effect.

use celldb_sql_binder::routine::internal;
use celldb_sql_types::{SqlResult, Type, Volatility};

use super::reduce_outer_joins::reduce_outer_joins;
use super::{apply_top_down, can_substitute, create_substitution};
use crate::logical::{CombineKind, Logical, Operator};
use crate::plan::{Conditions, JoinKind, RecheckStep, Scalar, ScalarKind, Slot};
use crate::scalar_analysis::SlotSet;

pub(crate) fn push_down_all_filters(tree: &mut Logical) -> SqlResult<()> {
    apply_top_down(tree, &|node| {
        push_down_filter(node);
        reduce_outer_joins(node);
        distribute_join_conditions(node);
    })
}

/// Moves the conditions of a filter below the next operator.
pub(super) fn push_down_filter(tree: &mut Logical) {
    let mut conditions = Vec::new();
    while let Operator::Filter(earlier_conditions) = &mut tree.operator {
        conditions.splice(..0, std::mem::take(earlier_conditions));
        tree.remove_operator();
    }
    if !conditions.is_empty()
        && !tree.inputs.is_empty()
        && !matches!(tree.operator, Operator::Join { .. })
    {
        push_through_operator(tree, &mut conditions);
    }
    tree.add_filter(conditions);
}

/// Leaves in `conditions` those that must stay above the root of `tree`.
fn push_through_operator(tree: &mut Logical, conditions: &mut Conditions) {
    let local_slots = tree.list_defined_slots();
    // A condition without a local slot is tested once, so it should be as high as possible.
    let mut extract = |is_movable: &dyn Fn(&Scalar) -> bool| -> Conditions {
        conditions
            .extract_if(.., |condition| condition.reads_any(&local_slots) && is_movable(condition))
            .collect()
    };
    let selects_groups = |condition: &Scalar, keys: &[Slot]| {
        !condition.is_volatile()
            && !condition.reads_slot(|slot| local_slots.contains(&slot) && !keys.contains(&slot))
            && !may_split_equal_values(condition, &local_slots)
    };
    let rename = |mut conditions: Conditions, from: &[Slot], to: &[Slot]| {
        let find_slot = |slot| Some(to[from.iter().position(|&other| other == slot)?]);
        conditions.iter_mut().for_each(|condition| condition.rename_slots(&find_slot));
        conditions
    };
    let moved = match &mut tree.operator {
        Operator::Project(projection) => {
            let substitution = create_substitution(projection);
            let mut moved = extract(&|condition| can_substitute(condition, &substitution));
            moved.iter_mut().for_each(|condition| condition.apply_substitution(&substitution));
            let mut conjuncts = Vec::new();
            moved.into_iter().for_each(|condition| condition.append_conjuncts(&mut conjuncts));
            conjuncts
        }
        Operator::ProjectSet(calls) => extract(&|condition| {
            !condition.is_volatile()
                && !condition
                    .reads_slot(|slot| calls.iter().any(|call| call.columns.contains(&slot)))
        }),
        Operator::Sort(_) | Operator::ResetCommonTables { .. } => extract(&|_| true),
        Operator::LockRows { recheck, .. } => {
            let moved = extract(&|condition| !condition.is_volatile());
            recheck.extend(moved.iter().cloned().map(RecheckStep::Test));
            moved
        }
        Operator::Distinct { keys, .. } | Operator::Window { partition_keys: keys, .. } => {
            extract(&|condition| selects_groups(condition, keys))
        }
        Operator::Aggregate(grouping) => {
            let sets = grouping.grouping_sets.iter().flat_map(|grouping_sets| &grouping_sets.sets);
            let keys = grouping.keys.iter().enumerate();
            let common_keys = keys.filter(|(index, _)| sets.clone().all(|set| set.contains(index)));
            let (outputs, inputs): (Vec<_>, Vec<_>) =
                common_keys.map(|(_, key)| (key.output, key.input)).unzip();
            // A subplan would run for each row instead of each group.
            let is_cheap = |condition: &Scalar| {
                !condition.contains(&|node| {
                    matches!(node.kind, ScalarKind::Subplan { .. }) && node.reads_any(&local_slots)
                })
            };
            rename(
                extract(&|condition| selects_groups(condition, &outputs) && is_cheap(condition)),
                &outputs,
                &inputs,
            )
        }
        Operator::Combine {
            kind: CombineKind::SetOperation { is_intersection: false, .. },
            ..
        } if tree.inputs.iter().any(Logical::is_volatile) => return,
        Operator::Combine {
            kind: kind @ (CombineKind::Append | CombineKind::SetOperation { .. }),
            sources,
            columns,
        } => {
            const MAX_TOTAL_NODE_COUNT: usize = 100_000;
            // `EXCEPT` removes rows, for which a call could fail.
            let calls_routine = |node: &Scalar| {
                matches!(node.kind, ScalarKind::Call { .. } | ScalarKind::Subplan { .. })
                    && node.reads_any(&local_slots)
            };
            let keeps_result = |condition: &Scalar| match *kind {
                CombineKind::SetOperation { is_intersection, .. } => {
                    !may_split_equal_values(condition, &local_slots)
                        && (is_intersection || !condition.contains(&calls_routine))
                }
                _ => true,
            };
            let moved = extract(&|condition| {
                !condition.is_volatile()
                    && keeps_result(condition)
                    && condition.count_nodes() * local_slots.len() <= MAX_TOTAL_NODE_COUNT
            });
            for (input, source) in tree.inputs.iter_mut().zip(&*sources) {
                input.add_filter(rename(moved.clone(), columns, source));
            }
            return;
        }
        _ => return,
    };
    tree.inputs[0].add_filter(moved);
}

/// Returns false only if `scalar` has the same result for all values of `slots` that are equal, such
/// as 1.0 and 1.00. Otherwise a filter below a grouping would remove only a part of a group.
fn may_split_equal_values(scalar: &Scalar, slots: &SlotSet) -> bool {
    let compares_operands = match &scalar.kind {
        ScalarKind::Slot(slot) => {
            return slots.contains(slot) && !has_identical_equal_values(scalar.data_type);
        }
        ScalarKind::Compare { .. }
        | ScalarKind::CompareRows { .. }
        | ScalarKind::IsDistinct { .. }
        | ScalarKind::IsNull(_)
        | ScalarKind::InList { .. }
        | ScalarKind::InArray { .. } => true,
        // This cast removes the padding.
        ScalarKind::Call { callee, .. } => {
            callee.get_name() == internal::CAST.name
                && (callee.argument_types[0], scalar.data_type) == (Type::Bpchar, Type::Text)
        }
        _ => false,
    };
    let mut may_split = false;
    scalar.visit_operands(&mut |operand| {
        let is_compared_slot = compares_operands && operand.as_slot().is_some();
        may_split = may_split || (!is_compared_slot && may_split_equal_values(operand, slots));
    });
    may_split
}

fn has_identical_equal_values(data_type: Type) -> bool {
    use Type::*;
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    element_type.is_integer()
        || element_type.is_object_id()
        || matches!(
            element_type,
            Bool | Text
                | Varchar
                | Char
                | Name
                | Bytea
                | Uuid
                | Inet
                | Enum(_)
                | Tid
                | Xid8
                | PgLsn
                | Date
                | Time
                | Timestamp
                | Timestamptz
                | Int4Range
                | Int8Range
                | TsRange
                | TstzRange
                | DateRange
        )
}

/// Moves the conditions of a join that concern one input into that input.
pub(super) fn distribute_join_conditions(tree: &mut Logical) {
    let Operator::Join { members, conditions } = &mut tree.operator else { return };
    let input_slots: Vec<SlotSet> = tree.inputs.iter().map(Logical::list_defined_slots).collect();
    let list_inputs = |condition: &Scalar| -> Vec<usize> {
        (0..input_slots.len()).filter(|&index| condition.reads_any(&input_slots[index])).collect()
    };
    for (index, member) in members.iter_mut().enumerate() {
        for condition in std::mem::take(&mut member.conditions) {
            let inputs = list_inputs(&condition);
            // As in PostgreSQL, only a constant keeps the input of a left join from running.
            let is_gate = match member.kind {
                JoinKind::Left => condition.get_volatility() == Volatility::Immutable,
                _ => !condition.is_volatile(),
            };
            if inputs == [index] || (inputs.is_empty() && is_gate) {
                tree.inputs[index].add_filter(vec![condition]);
            } else if member.kind == JoinKind::Semi && !inputs.contains(&index) {
                conditions.push(condition);
            } else {
                member.conditions.push(condition);
            }
        }
    }
    for condition in std::mem::take(conditions) {
        match list_inputs(&condition)[..] {
            [index] if members[index].is_inner() => tree.inputs[index].add_filter(vec![condition]),
            _ => conditions.push(condition),
        }
    }
}
