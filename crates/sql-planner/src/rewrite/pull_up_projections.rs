//! Computes the outputs of a view or a subquery after the join that it is part of. Its tables can then
//! be joined in any order, and as in PostgreSQL an output cannot fail for a row that the join rejects.

use super::{can_substitute, create_substitution};
use crate::logical::{Logical, Operator};
use crate::plan::{JoinKind, Projection};
use crate::scalar_analysis::SlotSet;

pub(super) fn pull_up_projections(tree: &mut Logical) {
    let Operator::Join { members, .. } = &tree.operator else { return };
    let is_candidate = |input: &Logical| {
        matches!(input.operator, Operator::Project(_)) && !input.operator.is_volatile()
    };
    if !tree.inputs.iter().any(is_candidate) {
        return;
    }
    // The outputs of a left member must become null for a row without a match.
    let indexes =
        Vec::from_iter((0..members.len()).filter(|&index| members[index].kind != JoinKind::Left));
    let visibilities: Vec<_> = members.iter().map(|member| member.is_inner()).collect();
    let lateral_slots: SlotSet = tree.inputs.iter().flat_map(Logical::list_outer_slots).collect();
    let mut pulled = Projection::new();
    for index in indexes {
        while is_candidate(&tree.inputs[index])
            && let Operator::Project(projection) = &tree.inputs[index].operator
        {
            let substitution = create_substitution(projection);
            let mut is_movable = !projection.iter().any(|(slot, _)| lateral_slots.contains(slot))
                && pulled.iter().all(|(_, value)| can_substitute(value, &substitution));
            tree.operator.visit_scalars(&mut |condition| {
                is_movable &= can_substitute(condition, &substitution)
            });
            if !is_movable {
                break;
            }
            tree.operator
                .visit_scalars_mut(&mut |condition| condition.apply_substitution(&substitution));
            pulled.iter_mut().for_each(|(_, value)| value.apply_substitution(&substitution));
            if let Operator::Project(projection) = tree.inputs[index].remove_operator()
                && visibilities[index]
            {
                pulled.extend(projection);
            }
        }
    }
    tree.add_projection(pulled);
}
