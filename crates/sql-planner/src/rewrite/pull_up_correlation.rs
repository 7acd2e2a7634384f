//! Makes a lateral input independent of the other inputs of its join, if only the conditions at its
//! top refer to them. It can then be hashed, or come first.

use crate::logical::{Logical, Operator};
use crate::plan::{Conditions, Scalar};
use crate::scalar_analysis::SlotSet;

pub(super) fn pull_up_correlation(tree: &mut Logical) {
    let Operator::Join { members, conditions } = &mut tree.operator else { return };
    let mut earlier_slots = SlotSet::default();
    for (member, input) in members.iter_mut().zip(&mut tree.inputs) {
        let mut correlated_count = 0;
        input.visit_scalars(&mut |scalar| {
            correlated_count += usize::from(scalar.reads_any(&earlier_slots))
        });
        if correlated_count > 0 && !input.is_volatile() {
            let is_correlated = |condition: &Scalar| condition.reads_any(&earlier_slots);
            let mut lists = Vec::new();
            collect_top_conditions(input, &mut lists);
            if lists
                .iter()
                .flat_map(|list| list.iter())
                .filter(|condition| is_correlated(condition))
                .count()
                == correlated_count
            {
                let destination =
                    if member.is_inner() { &mut *conditions } else { &mut member.conditions };
                for list in lists {
                    destination.extend(list.extract_if(.., |condition| is_correlated(condition)));
                }
            }
        }
        earlier_slots.extend(input.list_defined_slots());
    }
}

/// A projection ends the search, because it could fail for the rows that the conditions reject.
fn collect_top_conditions<'t>(tree: &'t mut Logical, lists: &mut Vec<&'t mut Conditions>) {
    match &mut tree.operator {
        Operator::Filter(conditions) => {
            lists.push(conditions);
            collect_top_conditions(&mut tree.inputs[0], lists);
        }
        Operator::Join { members, conditions } => {
            lists.push(conditions);
            for (_, input) in
                members.iter().zip(&mut tree.inputs).filter(|(member, _)| member.is_inner())
            {
                collect_top_conditions(input, lists);
            }
        }
        _ => {}
    }
}
