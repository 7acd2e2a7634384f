//! Makes an outer join an inner one if a later condition rejects the rows that it extends with nulls.

use crate::logical::{Logical, Member, Operator};
use crate::plan::{JoinKind, Scalar};

pub(super) fn reduce_outer_joins(tree: &mut Logical) {
    reduce_full_join(tree);
    let Operator::Join { members, conditions } = &mut tree.operator else { return };
    // The conditions of a reduced member can reduce earlier ones.
    for index in (0..members.len()).rev() {
        let semi_members = members[index..].iter().filter(|member| member.kind == JoinKind::Semi);
        let later_conditions =
            conditions.iter().chain(semi_members.flat_map(|member| &member.conditions));
        if members[index].kind == JoinKind::Left
            && rejects_nulls(later_conditions, &tree.inputs[index])
        {
            let member = std::mem::replace(&mut members[index], Member::INNER);
            conditions.splice(..0, member.conditions);
        }
    }
}

fn reduce_full_join(tree: &mut Logical) {
    let Operator::Filter(filter) = &mut tree.operator else { return };
    let Logical { operator: Operator::FullJoin(conditions), inputs } = &mut tree.inputs[0] else {
        return;
    };
    let [needs_left, needs_right] =
        [0, 1].map(|index| rejects_nulls(filter.iter(), &inputs[index]));
    if !needs_left && !needs_right {
        return;
    }
    if !needs_left {
        inputs.swap(0, 1);
    }
    let kind = if needs_left && needs_right { JoinKind::Inner } else { JoinKind::Left };
    let member = Member { kind, conditions: std::mem::take(conditions) };
    let mut join = Logical::from_join(inputs[0].take(), inputs[1].take(), member);
    join.add_filter(std::mem::take(filter));
    *tree = join;
}

fn rejects_nulls<'a>(mut conditions: impl Iterator<Item = &'a Scalar>, input: &Logical) -> bool {
    let slots = input.list_defined_slots();
    conditions.any(|condition| condition.rejects_null_slots(&slots))
}
