//! Scans of system relations, which record the columns and the rows that their statement uses.

use std::any::Any;
use std::sync::Arc;

use celldb_sql_binder::routine::Routine;
use celldb_sql_binder::system_catalog::{RowUsage, SystemRelation, SystemRowFilter};
use celldb_sql_planner::plan::{
    Comparison, JoinKind, JoinMethod, NodeKind, PlanNode, Scalar, ScalarKind, Slot,
};
use celldb_sql_types::{Context, RowIterator, SqlResult, Value};
use celldb_transaction::RowFilter;
use rustc_hash::FxHashMap;

use super::is_repeatable;
use super::read_filter::{BoundExpression, ScanExpression, is_immutable};
use crate::compiler::Compiler;
use crate::execution::Execution;

/// Bounds the search for [`SchemaFilters`], which is quadratic in the scans of one join.
const MAX_JOINED_SCAN_COUNT: usize = 8;

pub(super) struct SystemScan {
    relation: &'static SystemRelation,
    column_indexes: Arc<[usize]>,
    filter: Option<CompiledFilter>,
    /// See [`RowUsage::schema_filter`].
    schema_filter: Option<(usize, CompiledFilter)>,
}

/// The [`SystemScan::schema_filter`] of each scan that is yet to be compiled, by the address of its node.
#[derive(Default)]
pub(crate) struct SchemaFilters(FxHashMap<usize, (usize, FilterSource)>);

/// The immutable conditions on the row of a system relation that has the slots `columns`.
#[derive(Clone, PartialEq)]
struct FilterSource {
    conditions: Vec<Scalar>,
    columns: Vec<Slot>,
}

struct CompiledFilter {
    expression: ScanExpression,
    source: Arc<FilterSource>,
}

struct BoundFilter {
    expression: BoundExpression,
    source: Arc<FilterSource>,
}

/// The scans of system relations in a tree of inner joins, and what holds for each row of its result.
#[derive(Default)]
struct InnerJoin<'p> {
    scans: Vec<&'p PlanNode>,
    conditions: Vec<&'p Scalar>,
    equalities: Vec<[Slot; 2]>,
}

/// Returns the system relation that `plan` reads, and the slots of its columns.
fn find_system_relation(plan: &PlanNode) -> Option<(&'static SystemRelation, &[Slot])> {
    let NodeKind::FunctionScan { calls, ordinality: None } = &plan.kind else { return None };
    let [call] = &calls[..] else { return None };
    let Routine::SystemRelation(relation) = call.callee.routine else { return None };
    Some((relation, &call.columns))
}

fn get_address(plan: &PlanNode) -> usize {
    std::ptr::from_ref(plan).addr()
}

impl SystemScan {
    /// Returns `None` unless `plan` reads a system relation. Its consumer must discard each row that
    /// fails one of `conditions`.
    pub fn new(plan: &PlanNode, conditions: &[Scalar], compiler: &mut Compiler) -> Option<Self> {
        let (relation, columns) = find_system_relation(plan)?;
        let is_used = |&index: &usize| plan.output.contains(&columns[index]);
        let filter = FilterSource::new(conditions.iter().flat_map(Scalar::get_conjuncts), columns);
        let schema_filter = compiler.schema_filters.0.remove(&get_address(plan));
        Some(Self {
            relation,
            column_indexes: (0..columns.len()).filter(is_used).collect(),
            filter: filter.map(|source| source.compile_filter(compiler)),
            schema_filter: schema_filter
                .map(|(index, source)| (index, source.compile_filter(compiler))),
        })
    }

    pub fn open_rows(
        &self,
        key: Option<&Value>,
        registers: &[Value],
        execution: &Execution,
    ) -> SqlResult<RowIterator> {
        let bind_filter = |CompiledFilter { expression, source }: &CompiledFilter| {
            let expression = expression.bind_values(registers, execution)?;
            Some(Box::new(BoundFilter { expression, source: Arc::clone(source) }) as _)
        };
        let get_usage = || RowUsage {
            column_indexes: Arc::clone(&self.column_indexes),
            filter: self.filter.as_ref().and_then(bind_filter),
            schema_filter: (self.schema_filter.as_ref())
                .and_then(|(index, filter)| Some((*index, bind_filter(filter)?))),
        };
        self.relation.open_rows(key, &get_usage, &execution.environment)
    }
}

impl SchemaFilters {
    /// Precedes the compilation of the join `plan`. A scan in it that is joined with the `oid` of
    /// `pg_namespace` gets the conditions that read only that relation.
    pub(super) fn derive_from_join(&mut self, plan: &PlanNode) {
        let mut join = InnerJoin::default();
        join.add_node(plan);
        if !(2..=MAX_JOINED_SCAN_COUNT).contains(&join.scans.len()) || !is_repeatable(plan) {
            return;
        }
        let scans = join.scans.iter().filter_map(|&scan| find_system_relation(scan));
        for (_, columns) in scans.filter(|(relation, _)| relation.name == "pg_namespace") {
            let is_foreign =
                |part: &Scalar| part.as_slot().is_some_and(|slot| !columns.contains(&slot));
            let conditions = join.conditions.iter().filter(|part| !part.contains(&is_foreign));
            let Some(source) = FilterSource::new(conditions.copied(), columns) else { continue };
            let is_joined = |&slot: &Slot| {
                let mut pairs = join.equalities.iter();
                pairs.any(|&pair| pair == [slot, columns[0]] || pair == [columns[0], slot])
            };
            for &scan in &join.scans {
                let slots = find_system_relation(scan).map_or(&[][..], |(_, slots)| slots);
                if let Some(index) = slots.iter().position(is_joined) {
                    self.0.entry(get_address(scan)).or_insert_with(|| (index, source.clone()));
                }
            }
        }
    }
}

impl<'p> InnerJoin<'p> {
    fn add_node(&mut self, plan: &'p PlanNode) {
        match &plan.kind {
            NodeKind::Join(join) if join.kind == JoinKind::Inner => {
                self.add_node(&join.outer);
                self.add_node(&join.inner);
                self.add_conditions(&join.conditions);
                if let JoinMethod::Hash { keys } | JoinMethod::Merge { keys } = &join.method
                    && !self.scans.is_empty()
                {
                    self.equalities.extend(keys.iter().map(|key| [key.outer, key.inner]));
                }
            }
            NodeKind::Filter { input, conditions } => {
                self.add_node(input);
                self.add_conditions(conditions);
            }
            NodeKind::HashLookup { input, keys, values } => {
                self.add_node(input);
                let pairs = keys.iter().zip(values);
                self.equalities
                    .extend(pairs.filter_map(|(&key, value)| Some([key, value.as_slot()?])));
            }
            NodeKind::Project { input, .. } => self.add_node(input),
            NodeKind::Sort { input, limit_terms, .. } if limit_terms.is_empty() => {
                self.add_node(input)
            }
            _ => self.scans.extend(find_system_relation(plan).map(|_| plan)),
        }
    }

    /// Follows the inputs whose rows `conditions` test.
    fn add_conditions(&mut self, conditions: &'p [Scalar]) {
        if self.scans.is_empty() {
            return;
        }
        for condition in conditions.iter().flat_map(Scalar::get_conjuncts) {
            self.conditions.push(condition);
            if let ScalarKind::Compare { operator: Comparison::Equal, left, right } =
                &condition.kind
            {
                self.equalities.extend(left.as_slot().zip(right.as_slot()).map(<[_; 2]>::from));
            }
        }
    }
}

impl FilterSource {
    /// Returns `None` if none of `conditions` is immutable.
    fn new<'s>(conditions: impl Iterator<Item = &'s Scalar>, columns: &[Slot]) -> Option<Self> {
        let conditions = Vec::from_iter(conditions.filter(|part| is_immutable(part)).cloned());
        (!conditions.is_empty()).then(|| Self { conditions, columns: columns.to_vec() })
    }

    fn compile_filter(self, compiler: &mut Compiler) -> CompiledFilter {
        let kind = ScalarKind::And(self.conditions.clone());
        let condition = Scalar { data_type: self.conditions[0].data_type, kind };
        let columns = Vec::from_iter(self.columns.iter().copied().enumerate());
        let expression = ScanExpression::new(condition, &columns, &[], compiler);
        CompiledFilter { expression, source: Arc::new(self) }
    }
}

impl SystemRowFilter for BoundFilter {
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool> {
        self.expression.matches_row(row, context)
    }

    fn is_equal(&self, other: &dyn Any) -> bool {
        other.downcast_ref::<Self>().is_some_and(|other| {
            self.expression.has_equal_operands(&other.expression) && self.source == other.source
        })
    }
}
