//! Merges nested inner joins, so that all their inputs are ordered together.

use crate::logical::{Logical, Operator};
use crate::optimize::MAX_JOIN_MEMBER_COUNT;

pub(super) fn flatten_joins(tree: &mut Logical) {
    let Operator::Join { members, conditions } = &mut tree.operator else { return };
    let mut member_count = members.len();
    let mut nested_conditions = Vec::new();
    for (member, input) in std::mem::take(members).into_iter().zip(std::mem::take(&mut tree.inputs))
    {
        let is_mergeable = member.is_inner()
            && member_count + input.inputs.len() <= MAX_JOIN_MEMBER_COUNT + 1
            && !input.operator.is_volatile();
        match input.operator {
            Operator::Join { members: nested_members, conditions } if is_mergeable => {
                member_count += nested_members.len() - 1;
                members.extend(nested_members);
                tree.inputs.extend(input.inputs);
                nested_conditions.extend(conditions);
            }
            _ if member.is_inner() && input.is_single_row() && !members.is_empty() => {}
            _ => {
                members.push(member);
                tree.inputs.push(input);
            }
        }
    }
    conditions.splice(..0, nested_conditions);
    if members.len() == 1 {
        tree.operator = Operator::Filter(std::mem::take(conditions));
    }
}
