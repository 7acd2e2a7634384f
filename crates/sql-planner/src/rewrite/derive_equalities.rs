//! Replaces `a.x = b.x` with `b.x = 5` if `a.x = 5`, also in the condition of an outer join.

use crate::logical::{Logical, Operator};
use crate::plan::{Comparison, Scalar};
use crate::scalar_analysis::{SlotSet, Substitution};

pub(super) fn derive_equalities(tree: &mut Logical) {
    if !matches!(tree.operator, Operator::Join { .. }) {
        return;
    }
    let local_slots = tree.list_defined_slots();
    let Operator::Join { members, conditions } = &mut tree.operator else { return };
    let inner_inputs = tree.inputs.iter().zip(&*members).filter(|(_, member)| member.is_inner());
    let mut values = Substitution::default();
    for condition in inner_inputs.flat_map(|(input, _)| input.split_filter().1).chain(&*conditions)
    {
        record_value(condition, &local_slots, &mut values);
    }
    // Each pass reaches at least one more input.
    for _ in 0..members.len() {
        let known_count = values.len();
        for condition in conditions.iter_mut() {
            replace_operand(condition, &local_slots, &values);
            record_value(condition, &local_slots, &mut values);
        }
        if values.len() == known_count {
            break;
        }
    }
    // An equality rejects nulls, so only the slots of inner members have values.
    for condition in members.iter_mut().flat_map(|member| &mut member.conditions) {
        replace_operand(condition, &local_slots, &values);
    }
}

fn record_value(condition: &Scalar, local_slots: &SlotSet, values: &mut Substitution) {
    for (key, operator, value) in condition.list_comparison_forms() {
        if let (Some(slot), Comparison::Equal) = (key.as_slot(), operator)
            && local_slots.contains(&slot)
            && !value.reads_any(local_slots)
            && !value.is_volatile()
            && value.is_copyable()
        {
            values.entry(slot).or_insert_with(|| value.clone());
        }
    }
}

fn replace_operand(condition: &mut Scalar, local_slots: &SlotSet, values: &Substitution) {
    let replacement = condition.list_comparison_forms().find_map(|(known, operator, other)| {
        let value = values.get(&known.as_slot()?)?;
        (operator == Comparison::Equal && other.reads_any(local_slots) && !other.is_volatile())
            .then(|| Scalar::from_comparison(operator, other.clone(), value.clone()))
    });
    if let Some(replacement) = replacement {
        *condition = replacement;
    }
}
