//! Computes the outputs of a view or a subquery after the join that it is part of. Its tables can then
//! be joined in any order, and as in PostgreSQL an output cannot fail for a row that the join rejects.

use super::can_substitute;
use crate::logical::{Logical, Operator};
use crate::plan::{JoinKind, Projection, Scalar};
use crate::scalar_analysis::{SlotSet, Substitution};

pub(super) fn pull_up_projections(tree: &mut Logical) {
    let Operator::Join { members, .. } = &tree.operator else { return };
    if !tree.inputs.iter().any(is_pure_projection) {
        return;
    }
    let kinds: Vec<_> = members.iter().map(|member| member.kind).collect();
    // The slots that must still be computed below the join.
    let mut pinned_slots: SlotSet =
        tree.inputs.iter().flat_map(Logical::list_outer_slots).collect();
    let mut pulled = Projection::new();
    for (mut input, kind) in tree.inputs.iter_mut().zip(kinds) {
        let own_slots = input.list_defined_slots();
        let is_own_slot =
            |node: &Scalar| node.as_slot().is_some_and(|slot| own_slots.contains(&slot));
        while is_pure_projection(input)
            && let Operator::Project(projection) = &mut input.operator
        {
            // An output of a left member must be null for a row without a match.
            let movable = projection.iter().filter(|(slot, value)| {
                !pinned_slots.contains(slot)
                    && (kind != JoinKind::Left || value.propagates_null(&is_own_slot))
            });
            let substitution: Substitution = movable.cloned().collect();
            let mut is_small = pulled.iter().all(|(_, value)| can_substitute(value, &substitution));
            tree.operator.visit_scalars(&mut |condition| {
                is_small &= can_substitute(condition, &substitution)
            });
            if !is_small {
                break;
            }
            tree.operator
                .visit_scalars_mut(&mut |condition| condition.apply_substitution(&substitution));
            pulled.iter_mut().for_each(|(_, value)| value.apply_substitution(&substitution));
            let moved = projection.extract_if(.., |(slot, _)| substitution.contains_key(slot));
            pulled.extend(moved.filter(|_| matches!(kind, JoinKind::Inner | JoinKind::Left)));
            projection.iter().for_each(|(_, value)| value.collect_slots(&mut pinned_slots));
            if projection.is_empty() {
                input.remove_operator();
            } else {
                input = &mut input.inputs[0];
            }
        }
    }
    tree.add_projection(pulled);
}

fn is_pure_projection(tree: &Logical) -> bool {
    matches!(tree.operator, Operator::Project(_)) && !tree.operator.is_volatile()
}
