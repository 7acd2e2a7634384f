//! Translates a physical plan to nodes, which hold the programs of its expressions.

use std::sync::Arc;

use celldb_sql_binder::CompileContext;
use celldb_sql_binder::tree::Expr;
use celldb_sql_catalog::{Catalog, Oid, Table};
use celldb_sql_planner::plan::{Definitions, ExpressionPlan, Scalar, Slot};
use celldb_sql_planner::{NoStatistics, PlanOptions, PlanRequest};
use celldb_sql_types::{SqlResult, Type, Value, Volatility, count_steps};
use celldb_transaction::TableSchema;
use rustc_hash::FxHashMap;

use crate::expression::{Evaluation, Program, ProgramBuilder};
use crate::operator::{Profile, SchemaFilters};
use crate::registers::{Register, RegisterLayout};
use crate::table_schema::create_table_schema;

pub(crate) struct Compiler<'a> {
    pub catalog: &'a Arc<Catalog>,
    pub definitions: &'a Definitions,
    pub layout: RegisterLayout,
    /// `None` if the parameters may change between runs of a program on one register file.
    pub hoisted_volatility: Option<Volatility>,
    /// If present, it gets counters for each node.
    pub profile: Option<&'a mut Profile>,
    /// The table and the row id of each lock so far that has `SKIP LOCKED`.
    pub skipping_locks: Vec<(Oid, Slot)>,
    /// An update has the form of an increment, but its rules read tables or settings.
    pub has_ordinary_increment: bool,
    /// The statement runs no function or trigger, and changes no setting.
    pub has_fixed_environment: bool,
    pub schemas: FxHashMap<Oid, Arc<TableSchema>>,
    pub schema_filters: SchemaFilters,
    /// Those of the statement. A partition is locked in the mode of its table.
    pub table_locks: &'a [celldb_transaction::TableLock],
}

impl<'a> Compiler<'a> {
    pub fn new(definitions: &'a Definitions, catalog: &'a Arc<Catalog>) -> Self {
        Self {
            catalog,
            definitions,
            layout: RegisterLayout::new(definitions.slot_types.len()),
            hoisted_volatility: Some(Volatility::Immutable),
            profile: None,
            skipping_locks: Vec::new(),
            has_ordinary_increment: false,
            has_fixed_environment: false,
            schemas: FxHashMap::default(),
            schema_filters: SchemaFilters::default(),
            table_locks: &[],
        }
    }

    pub fn get_type(&self, slot: Slot) -> Type {
        self.definitions.slot_types[slot.get_index()]
    }

    pub fn get_types<'s>(&self, slots: impl IntoIterator<Item = &'s Slot>) -> Box<[Type]> {
        slots.into_iter().map(|&slot| self.get_type(slot)).collect()
    }

    pub fn get_table_schema(&mut self, table_id: Oid) -> SqlResult<Arc<TableSchema>> {
        count_steps(16)?;
        if let Some(schema) = self.schemas.get(&table_id) {
            return Ok(Arc::clone(schema));
        }
        let schema = create_table_schema(self.catalog.get_table(table_id)?, self.catalog)?;
        self.schemas.insert(table_id, Arc::clone(&schema));
        Ok(schema)
    }

    /// Returns a register that always has `value`.
    pub fn add_constant(&mut self, value: Value) -> Register {
        let register = self.layout.allocate(1);
        self.layout.set_constant(register, value);
        register
    }

    pub fn create_builder(&mut self) -> ProgramBuilder<'_> {
        ProgramBuilder::new(&mut self.layout, &self.definitions.subplans, self.hoisted_volatility)
    }

    pub fn compile_value(&mut self, scalar: &Scalar) -> Evaluation {
        self.create_builder().finish_with_result(scalar)
    }

    pub fn compile_conditions(&mut self, conditions: &[Scalar]) -> Program {
        let mut builder = self.create_builder();
        let terms = conditions.iter().flat_map(Scalar::get_conjuncts);
        terms.for_each(|term| builder.add_condition(term));
        builder.finish()
    }

    pub fn compile_projection(&mut self, projection: &[(Slot, Scalar)]) -> Program {
        let mut builder = self.create_builder();
        for (slot, scalar) in projection {
            builder.add_assignment(scalar, slot.get_index());
        }
        builder.finish()
    }
}

/// Plans expressions that read no table, but may read a row of `table`.
pub(crate) fn plan_expressions(
    expressions: &[Expr],
    table: Option<&Table>,
    catalog: &Catalog,
) -> SqlResult<ExpressionPlan> {
    let (context, options) = (&CompileContext::new(catalog), PlanOptions::default());
    let request =
        PlanRequest { catalog, context, statistics: &NoStatistics, parameters: &[], options };
    celldb_sql_planner::plan_expressions(&Vec::from_iter(expressions), table, &request)
}
