//! Computes the expensive outputs of a view after a sort, so that a limit spares most of them.

use crate::logical::{Logical, Operator};
use crate::plan::Projection;
use crate::scalar_analysis::SlotSet;

pub(super) fn postpone_outputs(tree: &mut Logical) {
    let Operator::Limit { limit: Some(_), .. } = tree.operator else { return };
    let mut sort = &mut tree.inputs[0];
    while let Operator::Project(_) = sort.operator {
        sort = &mut sort.inputs[0];
    }
    let Operator::Sort(keys) = &sort.operator else { return };
    let mut needed_slots: SlotSet = keys.iter().map(|key| key.slot).collect();
    let (mut node, mut postponed) = (&mut sort.inputs[0], Vec::new());
    while !node.operator.is_volatile()
        && let Operator::Project(projection) = &mut node.operator
    {
        let moved = projection.extract_if(.., |(slot, value)| {
            !needed_slots.contains(slot) && value.may_read_tables()
        });
        postponed.push(Projection::from_iter(moved));
        projection.iter().for_each(|(_, value)| value.collect_slots(&mut needed_slots));
        node = &mut node.inputs[0];
    }
    postponed.into_iter().rev().for_each(|projection| sort.add_projection(projection));
}
