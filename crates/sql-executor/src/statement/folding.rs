//! Finds the expressions that the planner would compute if the parameters were literals.

use celldb_sql_binder::CompileContext;
use celldb_sql_binder::routine::internal;
use celldb_sql_planner::plan::{Scalar, ScalarKind};
use celldb_sql_planner::{NoStatistics, PlanOptions, PlanRequest, plan_statement};
use celldb_sql_types::Volatility;

use super::DataStatement;

impl DataStatement {
    /// Folding such an expression can raise an error without any row, or remove a volatile call.
    pub fn has_foldable_parameters(&self) -> bool {
        let (catalog, options) = (&*self.catalog, PlanOptions::default());
        let context = &CompileContext::new(catalog);
        let request =
            PlanRequest { catalog, context, statistics: &NoStatistics, parameters: &[], options };
        let Ok(plan) = plan_statement(&self.tree, &request) else { return true };
        let mut is_found = false;
        for root in plan.definitions.list_roots().chain([&plan.root]) {
            root.visit_nodes(&mut |node| {
                node.kind.visit_scalars(&mut |scalar| is_found |= scalar.contains(&is_foldable))
            });
        }
        is_found
    }
}

/// A cast that can fail is one of the statement's eager calls, so it behaves like a folded one.
fn is_literal(scalar: &Scalar) -> bool {
    match &scalar.kind {
        ScalarKind::Call { callee, arguments } => {
            callee.get_name() == internal::CAST.name && arguments.iter().all(is_literal)
        }
        kind => matches!(kind, ScalarKind::Constant(_) | ScalarKind::Parameter(_)),
    }
}

fn is_foldable(scalar: &Scalar) -> bool {
    match &scalar.kind {
        ScalarKind::Slot(_) | ScalarKind::Subplan { .. } => false,
        ScalarKind::Call { callee, .. }
            if callee.volatility != Volatility::Immutable
                || callee.get_name() == internal::ARRAY.name =>
        {
            false
        }
        ScalarKind::Case { operand: Some(operand), .. } => is_literal(operand),
        _ => {
            let mut has_only_literals = !is_literal(scalar);
            scalar.visit_operands(&mut |operand| has_only_literals &= is_literal(operand));
            has_only_literals
        }
    }
}
