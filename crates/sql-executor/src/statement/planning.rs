//! Chooses the plan for an execution, and explains it.

use std::sync::Arc;
use std::time::Instant;

use celldb_quota::{WorkingMemory, measure_allocations};
use celldb_sql_parser::ast::Explain;
use celldb_sql_planner::{Explanation, PlanRequest, PlanVariant, explain_plan, plan_statement};
use celldb_sql_types::{SqlResult, Value};

use super::statistics::Estimator;
use super::{CompiledPlan, DataStatement, DiscardSink, PlanRun};
use crate::environment::Environment;
use crate::operator::Profile;

impl DataStatement {
    pub(super) fn choose_plan(
        &self,
        parameters: &[Value],
        environment: &Environment,
    ) -> SqlResult<Arc<PlanVariant<CompiledPlan>>> {
        let mut compiled_bytes = None;
        let variant = self.run_planner(parameters, environment, |request| {
            self.variants.get_or_plan(&self.tree, request, |plan| {
                let (compiled, byte_count) =
                    measure_allocations(|| CompiledPlan::new(&plan, self, None))?;
                compiled_bytes = Some(byte_count);
                Ok(compiled)
            })
        })?;
        if let Some(compiled_bytes) = compiled_bytes {
            let variants = self.variants.list_variants();
            let node_counts = variants.iter().map(|variant| variant.node_count);
            self.variant_charge.update(node_counts, compiled_bytes, self.node_count);
        }
        Ok(variant)
    }

    pub fn explain(
        &self,
        parameters: &[Value],
        explain: &Explain,
        environment: &Environment,
    ) -> SqlResult<Explanation> {
        let plan = self
            .run_planner(parameters, environment, |request| plan_statement(&self.tree, request))?;
        let (mut profile, mut execution) = (Profile::default(), None);
        if explain.is_analyzed {
            let (compiled, byte_count) =
                measure_allocations(|| CompiledPlan::new(&plan, self, Some(&mut profile)))?;
            let mut memory = WorkingMemory::default();
            memory.resize(byte_count)?;
            let start_time = Instant::now();
            let mut run = PlanRun::start(&compiled, self, parameters, environment)?;
            let row_count =
                self.run_to_end(&mut run, &mut Default::default(), environment, &mut DiscardSink)?;
            execution = Some((row_count, start_time.elapsed()));
        }
        let mut options = explain.options;
        options.shows_costs &= !self.hides_rows;
        let mut explanation =
            explain_plan(&plan, &self.catalog, options, &|node| profile.find_counters(node))?;
        explanation.execution = execution;
        Ok(explanation)
    }

    fn run_planner<T>(
        &self,
        parameters: &[Value],
        environment: &Environment,
        plan: impl FnOnce(&PlanRequest) -> SqlResult<T>,
    ) -> SqlResult<T> {
        if let Some(error) = &self.denial {
            return Err(error.clone());
        }
        let convert_and_plan = || {
            if let Some(calls) = &self.eager_calls {
                calls.as_ref().map_err(Clone::clone)?.evaluate_first(parameters, environment)?;
            }
            let estimator = &Estimator { statement: self, environment };
            let (catalog, options) = (&self.catalog, environment.host.get_plan_options());
            plan(&PlanRequest {
                catalog,
                context: estimator,
                statistics: estimator,
                parameters,
                options,
            })
        };
        // Only an execution records the definitions that the statement uses.
        convert_and_plan().inspect_err(|_| environment.store.record_failed_binding())
    }
}
