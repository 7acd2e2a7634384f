//! Moves the outputs of a subquery into the conditional expressions that read them, so that
//! `CASE WHEN total <> 0 THEN ratio END` guards the division in `ratio`, as it does in PostgreSQL.

use super::{can_substitute, create_substitution};
use crate::logical::{Logical, Operator};
use crate::plan::{Scalar, ScalarKind};

pub(super) fn inline_projections(tree: &mut Logical) {
    let has_filter = match &tree.operator {
        Operator::Project(_) => false,
        Operator::Aggregate(grouping) => grouping.calls.iter().any(|call| call.filter.is_some()),
        _ => return,
    };
    super::push_down_filters::push_down_filter(&mut tree.inputs[0]);
    let is_conditional = |node: &Scalar| {
        matches!(
            node.kind,
            ScalarKind::Case { .. }
                | ScalarKind::Coalesce(_)
                | ScalarKind::And(_)
                | ScalarKind::Or(_)
        )
    };
    let mut input = &tree.inputs[0];
    while let Operator::Project(projection) = &input.operator
        && !input.operator.is_volatile()
    {
        let substitution = create_substitution(projection);
        tree.operator.visit_scalars_mut(&mut |scalar| {
            if (has_filter || scalar.contains(&is_conditional))
                && can_substitute(scalar, &substitution)
            {
                scalar.apply_substitution(&substitution);
            }
        });
        input = &input.inputs[0];
    }
}
