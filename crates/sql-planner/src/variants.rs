//! The plans of one statement, which all databases with the same catalog share.
//!
//! A plan is chosen by its [`Assumptions`], so a database whose tables have grown moves to another one,
//! and nothing is ever invalidated. Guards and table sizes are checked at every execution. The other
//! observations read pages, so they are checked only if the plan is expensive anyway, or if a recent
//! execution has read far more rows than its plan expected. See `journal/planner.md`.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use celldb_sql_binder::tree::Statement;
use celldb_sql_types::{SharedBorrow, SqlResult, check_statement_failure};

use crate::estimate::Probe;
use crate::plan::PhysicalPlan;
use crate::{Assumptions, PlanOptions, PlanRequest, plan_statement};

/// The oldest plan makes room for a new one.
const MAX_VARIANT_COUNT: usize = 24;
/// A large statement keeps fewer plans.
const MAX_TOTAL_NODE_COUNT: usize = 2000;
/// Above this cost, checking all observations is a small part of an execution.
const MIN_CHECKED_COST: f64 = 2000.0;
/// After a misestimate, this many executions check all observations.
const CHECKED_EXECUTION_COUNT: u32 = 100_000;

/// `T` is the executable form of a plan.
pub struct PlanVariants<T> {
    /// The newest first.
    variants: RwLock<Arc<[Arc<PlanVariant<T>>]>>,
    remaining_check_count: AtomicU32,
}

pub struct PlanVariant<T> {
    pub plan: T,
    assumptions: Assumptions,
    options: PlanOptions,
    cost: f64,
    /// Its operators and the nodes of their expressions.
    pub node_count: usize,
}

impl<T> Default for PlanVariants<T> {
    fn default() -> Self {
        Self { variants: RwLock::default(), remaining_check_count: AtomicU32::new(0) }
    }
}

impl<T> PlanVariants<T> {
    /// Returns a plan of `statement` that suits `request`. A new plan is passed through `compile`.
    pub fn get_or_plan(
        &self,
        statement: &Statement,
        request: &PlanRequest,
        compile: impl FnOnce(PhysicalPlan) -> SqlResult<T>,
    ) -> SqlResult<Arc<PlanVariant<T>>> {
        if let Some(variant) = self.find_variant(request) {
            return Ok(variant);
        }
        let mut plan = plan_statement(statement, request)?;
        let cost = plan
            .definitions
            .list_roots()
            .chain([&plan.root])
            .map(|root| root.estimate.total_cost)
            .sum();
        let node_count = count_nodes(&plan);
        let variant_count = (MAX_TOTAL_NODE_COUNT / node_count).clamp(2, MAX_VARIANT_COUNT);
        let assumptions = std::mem::take(&mut plan.assumptions);
        let variant = Arc::new(PlanVariant {
            plan: compile(plan)?,
            assumptions,
            options: request.options,
            cost,
            node_count,
        });
        check_statement_failure()?;
        let mut variants =
            SharedBorrow::new(self.variants.write().unwrap_or_else(PoisonError::into_inner));
        *variants =
            [&variant].into_iter().chain(variants.iter()).take(variant_count).cloned().collect();
        Ok(variant)
    }

    /// Reports how many rows the scans of one execution have read, even if it has failed.
    pub fn record_execution(&self, variant: &PlanVariant<T>, read_row_count: u64) {
        if variant.cost < MIN_CHECKED_COST && read_row_count as f64 > MIN_CHECKED_COST {
            self.remaining_check_count.store(CHECKED_EXECUTION_COUNT, Ordering::Relaxed);
        }
    }

    /// No lock is held, because a probe may suspend the statement.
    pub fn list_variants(&self) -> Arc<[Arc<PlanVariant<T>>]> {
        self.variants.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn find_variant(&self, request: &PlanRequest) -> Option<Arc<PlanVariant<T>>> {
        let variants = self.list_variants();
        let decrement = |count: u32| count.checked_sub(1);
        let is_misestimated = self
            .remaining_check_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement)
            .is_ok();
        let mut answers = Answers { request, known: Vec::new() };
        let mut is_candidate = |variant| answers.fits(variant, true);
        let mut candidates = variants.iter().filter(|variant| is_candidate(variant));
        let first = candidates.next()?;
        if !is_misestimated
            && first.cost < MIN_CHECKED_COST
            && candidates.all(|other| other.cost < MIN_CHECKED_COST)
        {
            return Some(first.clone());
        }
        variants
            .iter()
            .find(|variant| answers.fits(variant, true) && answers.fits(variant, false))
            .cloned()
    }
}

/// Counts the operators and the nodes of their expressions.
fn count_nodes(plan: &PhysicalPlan) -> usize {
    let mut node_count = 0;
    for root in plan.definitions.list_roots().chain([&plan.root]) {
        root.visit_nodes(&mut |node| {
            node_count += 1;
            node.kind.visit_scalars(&mut |scalar| node_count += scalar.count_nodes());
        });
    }
    node_count
}

/// Runs each probe once for all the variants.
struct Answers<'a> {
    request: &'a PlanRequest<'a>,
    known: Vec<(&'a Probe, Option<f64>)>,
}

impl<'a> Answers<'a> {
    /// Tests either the guards and the cheap observations, or the other observations.
    fn fits<T>(&mut self, variant: &'a PlanVariant<T>, is_cheap: bool) -> bool {
        if is_cheap
            && !(variant.options == self.request.options
                && variant.assumptions.allows_parameters(self.request))
        {
            return false;
        }
        let mut observations = variant
            .assumptions
            .observations
            .iter()
            .filter(|observation| observation.is_cheap() == is_cheap);
        observations.all(|observation| observation.is_similar(self.get_answer(&observation.probe)))
    }

    fn get_answer(&mut self, probe: &'a Probe) -> Option<f64> {
        if let Some((_, answer)) = self.known.iter().find(|(other, _)| *other == probe) {
            return *answer;
        }
        let answer = probe.run(self.request);
        self.known.push((probe, answer));
        answer
    }
}
