//! The state of planning one statement, and its phases.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::CompileContext;
use celldb_sql_types::{SqlResult, Type, Value, Volatility, sql_error};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::PlanRequest;
use crate::access::IndexShape;
use crate::assumptions::Assumptions;
use crate::estimate::{Measure, Observation, Probe};
use crate::evaluate::{EvaluationError, Evaluator};
use crate::logical::{CombineKind, Logical, Operator, Scan, StoredQuery, Subquery};
use crate::plan::{Definitions, Scalar, Slot};
use crate::scalar_analysis::SlotSet;

/// Bounds the stack of planning and of execution. It counts the operators of nested subplans too.
const MAX_HEIGHT: usize = 2500;
/// Bounds the optional work on one statement, in nodes of the trees that are planned again.
const MAX_OPTIONAL_WORK: usize = 200_000;
/// Bounds the time and the page fetches for estimates. Further ones use defaults.
const MAX_OBSERVATION_COUNT: usize = 200;
/// Each guard can double the number of plans for one statement.
const MAX_GUARD_COUNT: usize = 24;

/// By the row id of a scan, and by its table or a partition of that.
type ShapeCache = FxHashMap<(Slot, celldb_sql_catalog::Oid), Rc<[IndexShape]>>;

pub(crate) struct Planner<'a> {
    pub request: &'a PlanRequest<'a>,
    slot_types: RefCell<Vec<Type>>,
    /// In ascending order of their slots.
    pub scans: Vec<Scan>,
    /// By the row id of a scan.
    pub aliases: FxHashMap<Slot, Arc<str>>,
    /// The row ids of the scans to which policies apply.
    pub protected_row_ids: SlotSet,
    /// For each group key, the slot that it copies.
    copied_slots: FxHashMap<Slot, Slot>,
    /// `None` once the tree has been merged into another or rewritten.
    pub subqueries: Vec<Option<Subquery>>,
    pub stored_queries: Vec<Option<StoredQuery>>,
    /// The indexes of the stored queries that have an order and have left `stored_queries`.
    pub ordered_table_indexes: Vec<usize>,
    /// The slots that the rewritten trees read.
    pub used_slots: SlotSet,
    /// The subplans and common tables that have been optimized.
    pub definitions: Definitions,
    pub index_shapes: RefCell<ShapeCache>,
    pub assumptions: RefCell<Assumptions>,
    pub uses_statistics: bool,
    /// Suspends `uses_statistics` for one of many partitions.
    pub ignores_statistics: Cell<bool>,
    pub modifies_rows: bool,
    /// Some table has several access paths, or is joined.
    pub has_choices: Cell<bool>,
    /// The row ids of the scans that read fewer rows than a sample would.
    pub short_scans: RefCell<SlotSet>,
    optional_work: Cell<usize>,
}

pub(crate) fn check_height(height: usize) -> SqlResult<()> {
    if height > MAX_HEIGHT {
        return Err(sql_error!(
            STATEMENT_TOO_COMPLEX,
            "the plan of the statement is more than {MAX_HEIGHT} operators deep"
        ));
    }
    Ok(())
}

impl<'a> Planner<'a> {
    pub fn new(request: &'a PlanRequest<'a>) -> Self {
        Self {
            request,
            slot_types: RefCell::default(),
            scans: Vec::new(),
            aliases: FxHashMap::default(),
            protected_row_ids: SlotSet::default(),
            copied_slots: FxHashMap::default(),
            subqueries: Vec::new(),
            stored_queries: Vec::new(),
            ordered_table_indexes: Vec::new(),
            used_slots: SlotSet::default(),
            definitions: Definitions::default(),
            index_shapes: RefCell::default(),
            assumptions: RefCell::default(),
            uses_statistics: false,
            ignores_statistics: Cell::new(false),
            modifies_rows: false,
            has_choices: Cell::new(false),
            short_scans: RefCell::default(),
            optional_work: Cell::new(0),
        }
    }

    pub fn into_results(self) -> (Definitions, Assumptions) {
        (
            Definitions { slot_types: self.slot_types.into_inner(), ..self.definitions },
            self.assumptions.into_inner(),
        )
    }

    pub fn get_next_slot(&self) -> Slot {
        Slot(self.slot_types.borrow().len() as u32)
    }

    pub fn create_slot(&self, data_type: Type) -> Slot {
        let slot = self.get_next_slot();
        self.slot_types.borrow_mut().push(data_type);
        slot
    }

    /// Returns a new slot, whose values come from `source`.
    pub fn create_copy_slot(&mut self, source: Slot) -> Slot {
        let slot = self.create_slot(self.read_slot(source).data_type);
        self.copied_slots.insert(slot, self.copied_slots.get(&source).copied().unwrap_or(source));
        slot
    }

    pub fn read_slot(&self, slot: Slot) -> Scalar {
        Scalar::from_slot(slot, self.slot_types.borrow()[slot.get_index()])
    }

    /// Returns the scan, and the slot of that scan, from which `slot` has its values.
    pub fn find_origin(&self, slot: Slot) -> Option<(&Scan, Slot)> {
        let slot = self.copied_slots.get(&slot).copied().unwrap_or(slot);
        let scan = self.scans.get(self.scans.partition_point(|scan| scan.row_id < slot))?;
        (scan.row.first <= slot).then_some((scan, slot))
    }

    /// Returns whether some rows of `tree` may have the order of an `ORDER BY`.
    pub fn is_ordered(&self, tree: &Logical) -> bool {
        let (mut pending_trees, mut visited_indexes) = (vec![tree], FxHashSet::default());
        while let Some(tree) = pending_trees.pop() {
            match &tree.operator {
                Operator::Sort(_) => return true,
                Operator::FunctionScan { calls, .. }
                    if calls.iter().any(|call| call.callee.get_user_function_id().is_some()) =>
                {
                    return true;
                }
                Operator::CommonTableScan { index, .. } => match &self.stored_queries[*index] {
                    Some(query) if visited_indexes.insert(index) => pending_trees.push(&query.root),
                    None if self.ordered_table_indexes.contains(index) => return true,
                    _ => {}
                },
                Operator::Combine { kind: CombineKind::Append, .. } => {
                    pending_trees.extend(&tree.inputs)
                }
                _ => pending_trees.extend(tree.find_ordering_input()),
            }
        }
        false
    }

    /// Returns whether the statement can afford `amount` more optional work.
    pub fn reserve_work(&self, amount: usize) -> bool {
        let total = self.optional_work.get() + amount;
        if total <= MAX_OPTIONAL_WORK {
            self.optional_work.set(total);
        }
        total <= MAX_OPTIONAL_WORK
    }

    /// Returns whether the statement can afford to plan `tree` once more.
    pub fn reserve_replanning(&self, tree: &Logical) -> bool {
        let mut operator_count: usize = 0;
        tree.visit_operators(&mut |_| operator_count += 1);
        // The work of a join is at least quadratic.
        let mut amount = 4 * operator_count.saturating_pow(2);
        tree.visit_scalars(&mut |scalar| amount += scalar.count_nodes());
        self.reserve_work(amount)
    }

    /// Evaluates an expression whose value is the same for all sessions and parameters.
    pub fn evaluate_constant(&self, scalar: &Scalar) -> Result<Value, EvaluationError> {
        let context = CompileContext::new(self.request.catalog);
        let result = Evaluator {
            catalog: self.request.catalog,
            context: &context,
            parameters: &[],
            row: &[],
        }
        .evaluate(scalar);
        if context.is_session_dependent() { Err(EvaluationError::Unknown) } else { result }
    }

    /// Evaluates a condition on the parameters, and restricts the plan to those with the same result.
    pub fn evaluate_with_guard(&self, condition: &Scalar) -> Option<Value> {
        if condition.reads_slot(|_| true) || condition.get_volatility() != Volatility::Immutable {
            return None;
        }
        if !condition.has_parameter() {
            return self.evaluate_constant(condition).ok();
        }
        let value = self.request.create_evaluator().evaluate(condition).ok()?;
        let guards = &mut self.assumptions.borrow_mut().guards;
        if guards.iter().all(|(other, _)| other != condition) {
            if guards.len() == MAX_GUARD_COUNT {
                return None;
            }
            guards.push((condition.clone(), value.clone()));
        }
        Some(value)
    }

    pub fn observe(&self, scan: &Scan, create_measure: impl FnOnce() -> Measure) -> Option<f64> {
        let measure =
            (self.uses_statistics && !self.ignores_statistics.get()).then(create_measure)?;
        let needs_sample = !matches!(measure, Measure::RowCount | Measure::EntryCount { .. });
        if needs_sample && self.short_scans.borrow().contains(&scan.row_id) {
            return None;
        }
        self.run_probe(Probe::Table(scan.table_id, measure))
    }

    /// See [`Probe::Size`].
    pub fn observe_size(&self, value: &Scalar) -> Option<f64> {
        if value.reads_slot(|_| true) {
            return None;
        }
        let probe = Probe::Size(value.clone());
        if value.has_parameter() {
            self.uses_statistics.then(|| self.run_probe(probe))?
        } else {
            probe.run(self.request)
        }
    }

    pub fn run_probe(&self, probe: Probe) -> Option<f64> {
        let observations = &mut self.assumptions.borrow_mut().observations;
        if let Some(observation) =
            observations.iter().find(|observation| observation.probe == probe)
        {
            return observation.answer;
        }
        if observations.len() >= MAX_OBSERVATION_COUNT {
            return None;
        }
        let answer = probe.run(self.request);
        observations.push(Observation { probe, answer });
        answer
    }
}
