//! Derives `a.x = 1 OR a.x = 2` from `(a.x = 1 AND b.y = 3) OR (a.x = 2 AND b.y = 4)`, so that an
//! input is filtered before the join.

use super::simplify_conditions::simplify_condition;
use crate::logical::{Logical, Operator};
use crate::plan::{Scalar, ScalarKind};

pub(super) fn derive_restrictions(tree: &mut Logical) {
    let Operator::Join { members, conditions } = &tree.operator else { return };
    let is_candidate = |condition: &&Scalar| {
        matches!(condition.kind, ScalarKind::Or(_)) && !condition.is_volatile()
    };
    let disjunctions: Vec<_> = conditions.iter().filter(is_candidate).collect();
    if disjunctions.is_empty() {
        return;
    }
    let local_slots = tree.list_defined_slots();
    for (input, _) in tree.inputs.iter_mut().zip(members).filter(|(_, member)| member.is_inner()) {
        let slots = input.list_defined_slots();
        let reads_others = |term: &Scalar| {
            term.reads_slot(|slot| local_slots.contains(&slot) && !slots.contains(&slot))
        };
        let is_restriction = |term: &Scalar| {
            term.reads_any(&slots) && !reads_others(term) && !term.may_read_tables()
        };
        for disjunction in disjunctions.iter().filter(|disjunction| reads_others(disjunction)) {
            let mut restrictions = Vec::new();
            if let Some(restriction) = extract_restriction(disjunction, &is_restriction) {
                simplify_condition(restriction).append_conjuncts(&mut restrictions);
            }
            input.add_filter(restrictions);
        }
    }
}

/// Applies a comparison of the column of `FULL JOIN ... USING` to both inputs too.
pub(super) fn restrict_full_join(tree: &mut Logical) {
    let Operator::Filter(filter) = &tree.operator else { return };
    let Operator::FullJoin(conditions) = &tree.inputs[0].operator else { return };
    let input_slots = [0, 1].map(|index| tree.inputs[0].inputs[index].list_defined_slots());
    let mut restrictions = [Vec::new(), Vec::new()];
    for (merged, operator, value) in filter.iter().flat_map(Scalar::list_comparison_forms) {
        if let ScalarKind::Coalesce(keys) = &merged.kind
            && let [left, right] = &keys[..]
            && conditions.iter().any(|condition| condition.as_equality() == Some((left, right)))
            && keys
                .iter()
                .zip(&input_slots)
                .all(|(key, slots)| key.as_slot().is_some_and(|slot| slots.contains(&slot)))
            && input_slots.iter().all(|slots| !value.reads_any(slots))
            && !value.is_volatile()
        {
            for (key, restrictions) in keys.iter().zip(&mut restrictions) {
                restrictions.push(Scalar::from_comparison(operator, key.clone(), value.clone()));
            }
        }
    }
    tree.inputs[0]
        .inputs
        .iter_mut()
        .zip(restrictions)
        .for_each(|(input, restrictions)| input.add_filter(restrictions));
}

/// Returns a consequence of `condition` that has only terms for which `is_restriction` holds.
fn extract_restriction(
    condition: &Scalar,
    is_restriction: &dyn Fn(&Scalar) -> bool,
) -> Option<Scalar> {
    let extract = |operand| extract_restriction(operand, is_restriction);
    match &condition.kind {
        ScalarKind::Or(operands) => {
            operands.iter().map(extract).collect::<Option<_>>().map(Scalar::from_disjuncts)
        }
        ScalarKind::And(operands) => {
            let terms: Vec<_> = operands.iter().filter_map(extract).collect();
            (!terms.is_empty()).then(|| Scalar::from_conjuncts(terms))
        }
        _ => is_restriction(condition).then(|| condition.clone()),
    }
}
