//! Turns bound statements into physical plans.
//!
//! 1. `translate` builds the relational algebra of `logical`.
//! 2. `rewrite` applies the rules that always help.
//! 3. `optimize` chooses join orders and methods by cost, and `access` the indexes. `estimate` derives
//!    their inputs from [`Statistics`].
//! 4. `verification` checks the result.
//!
//! [`PlanVariants`] decides which databases and parameter values share a plan.

mod access;
mod assumptions;
mod estimate;
mod evaluate;
mod explain;
mod logical;
mod optimize;
mod options;
mod phases;
pub mod plan;
mod planner;
mod rewrite;
mod sample_cache;
mod scalar_analysis;
mod statistics;
mod translate;
mod variants;
mod verification;

use celldb_sql_binder::tree::{Expr, SourceId, Statement};
use celldb_sql_catalog::{Catalog, Table};
use celldb_sql_types::{Context, SqlResult, Value};

pub use assumptions::Assumptions;
use evaluate::Evaluator;
pub use explain::{ExplainOptions, Explanation, NodeCounters, explain_plan};
use logical::Logical;
pub use options::PlanOptions;
use phases::Dependencies;
use plan::{ExpressionPlan, PhysicalPlan};
use planner::Planner;
pub use sample_cache::{SampleCache, SampleKey};
pub use statistics::{NoStatistics, SAMPLE_ROW_COUNT, Statistics};
use translate::Translator;
pub use variants::{PlanVariant, PlanVariants};
use verification::verify_plan;

#[derive(Clone, Copy)]
pub struct PlanRequest<'a> {
    pub catalog: &'a Catalog,
    /// Evaluates stable functions for estimates, so reading its time must not affect the transaction.
    pub context: &'a dyn Context,
    pub statistics: &'a dyn Statistics,
    /// The values for one execution. Without them, the plan is correct for all values.
    pub parameters: &'a [Value],
    pub options: PlanOptions,
}

impl PlanRequest<'_> {
    fn create_evaluator(&self) -> Evaluator<'_> {
        Evaluator {
            catalog: self.catalog,
            context: self.context,
            parameters: self.parameters,
            row: &[],
        }
    }
}

/// The plan is correct only for the parameters that its [`Assumptions`] allow.
pub fn plan_statement(statement: &Statement, request: &PlanRequest) -> SqlResult<PhysicalPlan> {
    let mut planner = Planner::new(request);
    let (mut tree, columns) = Translator::new(&mut planner).translate_statement(statement)?;
    let mut dependencies = Dependencies::new(&planner);
    dependencies.rewrite_modifications(&mut planner)?;
    dependencies.rewrite_tree(&mut tree, &columns, &mut planner)?;
    if dependencies.is_empty() && request.options.enable_index_scan {
        rewrite::detect_increment(&mut tree, &planner);
        tree.operator.visit_read_slots(&mut |slot| planner.used_slots.extend([slot]));
    }
    let root = dependencies.optimize(&tree, &columns, &mut planner)?;
    verify_plan(Some(&root), &planner.definitions, &planner.protected_row_ids)?;
    let (definitions, assumptions) = planner.into_results();
    Ok(PhysicalPlan { definitions, root, columns, assumptions })
}

/// Plans expressions that read a row of `table` as [`SourceId::TARGET`], for all parameter values.
pub fn plan_expressions(
    expressions: &[&Expr],
    table: Option<&Table>,
    request: &PlanRequest,
) -> SqlResult<ExpressionPlan> {
    let request = PlanRequest { parameters: &[], ..*request };
    let mut planner = Planner::new(&request);
    let mut translator = Translator::new(&mut planner);
    if let Some(table) = table {
        translator.define_row(SourceId::TARGET, table);
    }
    let translate = |expression| translator.translate_expression(expression);
    let mut expressions =
        expressions.iter().copied().map(translate).collect::<SqlResult<Vec<_>>>()?;
    let mut dependencies = Dependencies::new(&planner);
    for expression in &mut expressions {
        dependencies.rewrite_scalar(expression, &mut planner)?;
    }
    if !dependencies.is_empty() {
        dependencies.optimize(&Logical::create_single_row(), &[], &mut planner)?;
        verify_plan(None, &planner.definitions, &planner.protected_row_ids)?;
    }
    Ok(ExpressionPlan { definitions: planner.into_results().0, expressions })
}
