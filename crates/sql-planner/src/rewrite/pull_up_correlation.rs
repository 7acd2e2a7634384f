//! Makes a lateral input independent of the other inputs of its join, if only the conditions at its
//! top refer to them. It can then be hashed, or come first.

use crate::logical::{Logical, Operator};
use crate::plan::Conditions;
use crate::scalar_analysis::SlotSet;

pub(super) fn pull_up_correlation(tree: &mut Logical) {
    let Operator::Join { members, conditions } = &mut tree.operator else { return };
    let mut earlier_slots = SlotSet::default();
    for (member, input) in members.iter_mut().zip(&mut tree.inputs) {
        let mut correlated_count = 0;
        input.visit_scalars(&mut |scalar| {
            correlated_count += usize::from(scalar.reads_any(&earlier_slots))
        });
        if correlated_count > 0
            && !input.is_volatile()
            && let Some(top_conditions) = find_top_conditions(input)
            && top_conditions.iter().filter(|condition| condition.reads_any(&earlier_slots)).count()
                == correlated_count
        {
            let destination =
                if member.is_inner() { &mut *conditions } else { &mut member.conditions };
            destination.extend(
                top_conditions.extract_if(.., |condition| condition.reads_any(&earlier_slots)),
            );
        }
        earlier_slots.extend(input.list_defined_slots());
    }
}

/// A projection ends the search, because it could fail for the rows that the conditions reject.
fn find_top_conditions(input: &mut Logical) -> Option<&mut Conditions> {
    match &mut input.operator {
        Operator::Filter(conditions) | Operator::Join { conditions, .. } => Some(conditions),
        _ => None,
    }
}
