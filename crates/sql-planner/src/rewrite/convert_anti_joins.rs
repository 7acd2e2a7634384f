//! Turns `a LEFT JOIN b ... WHERE b.id IS NULL` into an anti join, which stops at the first match.

use crate::logical::{Logical, Member, Operator};
use crate::plan::{Conditions, JoinKind, Scalar, ScalarKind, Slot};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// `used_slots` has what the ancestors of the join read.
pub(super) fn convert_anti_joins(
    members: &mut [Member],
    conditions: &mut Conditions,
    inputs: &[Logical],
    used_slots: &SlotSet,
    planner: &Planner,
) {
    let find_tested_slot = |condition: &Scalar| match &condition.kind {
        ScalarKind::IsNull(operand) => operand.as_slot(),
        _ => None,
    };
    if !planner.request.options.enable_rewrites
        || !conditions.iter().any(|condition| find_tested_slot(condition).is_some())
    {
        return;
    }
    for (index, input) in inputs.iter().enumerate().filter(|(_, input)| !input.is_volatile()) {
        let slots = input.list_defined_slots();
        let tests_match = |condition: &Scalar| {
            find_tested_slot(condition).is_some_and(|slot| {
                slots.contains(&slot) && has_value(slot, &members[index], input, planner)
            })
        };
        let later_conditions = members[index + 1..].iter().flat_map(|member| &member.conditions);
        if members[index].kind == JoinKind::Left
            && slots.is_disjoint(used_slots)
            && conditions.iter().any(tests_match)
            && !conditions
                .iter()
                .any(|condition| condition.reads_any(&slots) && !tests_match(condition))
            && !later_conditions.into_iter().any(|condition| condition.reads_any(&slots))
            && !members[index].conditions.iter().any(Scalar::is_volatile)
            && inputs[index + 1..].iter().all(|later| later.list_outer_slots().is_disjoint(&slots))
        {
            conditions.retain(|condition| !tests_match(condition));
            members[index].kind = JoinKind::Anti;
        }
    }
}

/// Returns true only if `slot` is not null in any row of `input` that matches.
fn has_value(slot: Slot, member: &Member, input: &Logical, planner: &Planner) -> bool {
    let is_slot = |node: &Scalar| node.as_slot() == Some(slot);
    member.conditions.iter().any(|condition| condition.rejects_null(&is_slot))
        || match &input.split_filter().0.operator {
            Operator::Scan(scan)
                if let Ok(table) = planner.request.catalog.get_table(scan.table_id) =>
            {
                scan.row
                    .find_column_index(slot)
                    .is_some_and(|index| table.columns[index].is_not_null)
            }
            _ => false,
        }
}
