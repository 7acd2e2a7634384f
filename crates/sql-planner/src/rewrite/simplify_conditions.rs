//! Simplifies a filter, in which null means false: factors common terms out of `OR`, and turns
//! alternative equalities into a list.

use crate::plan::{Scalar, ScalarKind};

/// Factoring compares the terms of the shortest alternative with all others.
const MAX_FACTORED_TERM_COUNT: usize = 32;

pub(crate) fn simplify_condition(condition: Scalar) -> Scalar {
    match condition.kind {
        ScalarKind::And(operands) => {
            let mut terms = Vec::with_capacity(operands.len());
            operands
                .into_iter()
                .for_each(|operand| simplify_condition(operand).append_conjuncts(&mut terms));
            if terms.iter().any(|term| term.is_bool(false)) {
                return Scalar::from_bool(false);
            }
            Scalar::from_conjuncts(terms)
        }
        ScalarKind::Or(operands) => {
            let mut alternatives = Vec::with_capacity(operands.len());
            for operand in operands.into_iter().map(simplify_condition) {
                match operand.kind {
                    ScalarKind::Or(nested) => alternatives.extend(nested),
                    _ if operand.is_bool(false) => {}
                    _ => alternatives.push(operand),
                }
            }
            factor_alternatives(alternatives)
        }
        _ if condition.is_null() => Scalar::from_bool(false),
        _ => condition,
    }
}

fn factor_alternatives(mut alternatives: Vec<Scalar>) -> Scalar {
    let shortest = alternatives.iter().map(Scalar::get_conjuncts).min_by_key(|terms| terms.len());
    let Some(shortest) = shortest.filter(|_| alternatives.len() > 1) else {
        return Scalar::from_disjuncts(alternatives);
    };
    let is_common = |term: &&Scalar| {
        alternatives.iter().all(|alternative| alternative.get_conjuncts().contains(term))
            && !term.is_volatile()
    };
    let mut common_terms: Vec<_> =
        shortest.iter().take(MAX_FACTORED_TERM_COUNT).filter(is_common).cloned().collect();
    if !common_terms.is_empty() {
        for alternative in &mut alternatives {
            let mut terms = Vec::new();
            alternative.take().append_conjuncts(&mut terms);
            terms.retain(|term| !common_terms.contains(term));
            *alternative = Scalar::from_conjuncts(terms);
        }
    }
    if !alternatives.iter().any(|alternative| alternative.is_bool(true)) {
        common_terms.push(
            create_list_test(&alternatives).unwrap_or_else(|| Scalar::from_disjuncts(alternatives)),
        );
    }
    Scalar::from_conjuncts(common_terms)
}

fn create_list_test(alternatives: &[Scalar]) -> Option<Scalar> {
    let (operand, _) =
        alternatives[0].as_equality().filter(|(left, _)| left.as_slot().is_some())?;
    let find_item = |alternative: &Scalar| {
        let (left, right) = alternative.as_equality()?;
        let is_value = matches!(right.kind, ScalarKind::Constant(_) | ScalarKind::Parameter(_));
        (left == operand && is_value).then(|| right.clone())
    };
    let list = alternatives.iter().map(find_item).collect::<Option<_>>()?;
    Some(Scalar::from_condition(ScalarKind::InList { operand: Box::new(operand.clone()), list }))
}
