//! Translates the binder's tree, which has SQL's clauses, into relational algebra.

mod expression;
mod from;
mod grouping;
mod inlining;
mod modification;
mod outer_subquery;
mod query;
mod recheck;
mod select;
mod window;

use celldb_sql_binder::tree::{self, Expr, SourceId, Statement, Step};
use celldb_sql_catalog::Table;
use celldb_sql_types::{SqlResult, Type};
use rustc_hash::FxHashMap;

use crate::logical::Logical;
use crate::plan::{Projection, RowSlots, Scalar, ScalarKind, Slot};
use crate::planner::Planner;
use crate::scalar_analysis::SlotSet;

/// A tree and its result columns.
pub(crate) type Relation = (Logical, Vec<Slot>);

pub(crate) struct Translator<'a, 'p> {
    planner: &'a mut Planner<'p>,
    sources: FxHashMap<SourceId, Source>,
    common_tables: FxHashMap<SourceId, CommonTableUse<'a>>,
    /// The subplans and stored common tables around the current expression, the outermost first.
    closures: Vec<Closure>,
    parameter_slots: SlotSet,
    /// The nodes of the current `SELECT` whose values an operator has already computed.
    computed_values: FxHashMap<*const Expr, ScopedSlot>,
    select_scope: Option<SelectScope>,
    statement: Option<&'a Statement>,
    /// The arguments of the function whose query is being translated, and of those around it.
    function_arguments: Vec<&'a [Expr]>,
    /// The number of scalar functions around the current expression.
    inlining_depth: usize,
    /// The latest translation of each subquery.
    subplan_calls: FxHashMap<*const tree::Query, ScalarKind>,
    /// The number of closures around the recheck that is being translated.
    recheck_level: Option<usize>,
    node_count: usize,
    /// An upper bound of the nodes that `NOT MATERIALIZED` adds.
    copied_node_count: usize,
}

/// The innermost `SELECT`.
struct SelectScope {
    /// Lower slots are outer ones.
    first_slot: Slot,
    /// The number of closures around it.
    level: usize,
    /// The common tables that it resets at each start, and their parameters.
    indexes: Vec<usize>,
    bindings: Projection,
}

/// The slots of a `FROM` item.
#[derive(Clone, Default)]
struct Source {
    /// The number of closures around the item.
    level: usize,
    columns: Vec<Slot>,
    row_id: Option<Slot>,
    has_conflict: Option<Slot>,
}

#[derive(Clone, Copy)]
struct ScopedSlot {
    slot: Slot,
    /// The number of closures around its definition.
    level: usize,
}

#[derive(Clone)]
enum CommonTableUse<'a> {
    Inlined(&'a tree::Query),
    /// If its rows can change within the statement, `reset_level` is the level of its definition.
    Stored {
        index: usize,
        types: Vec<Type>,
        reset_level: Option<usize>,
    },
    WorkTable {
        id: usize,
        types: Vec<Type>,
        level: usize,
    },
}

/// A tree that is planned separately, and receives outer values as parameters.
#[derive(Default)]
struct Closure {
    /// Each parameter and its argument.
    bindings: Projection,
    /// It reads a work table or a correlated common table from outside.
    reads_changing_table: bool,
}

impl Closure {
    fn is_correlated(&self) -> bool {
        self.reads_changing_table || !self.bindings.is_empty()
    }
}

impl<'a, 'p> Translator<'a, 'p> {
    pub fn new(planner: &'a mut Planner<'p>) -> Self {
        let (sources, common_tables, closures, parameter_slots, computed_values) =
            Default::default();
        Self {
            planner,
            sources,
            common_tables,
            closures,
            parameter_slots,
            computed_values,
            node_count: 0,
            copied_node_count: 0,
            subplan_calls: FxHashMap::default(),
            recheck_level: None,
            select_scope: None,
            statement: None,
            function_arguments: Vec::new(),
            inlining_depth: 0,
        }
    }

    pub fn translate_statement(&mut self, statement: &'a Statement) -> SqlResult<Relation> {
        self.statement = Some(statement);
        let mut queries = statement.common_tables.iter().peekable();
        for table in &statement.modifying_tables {
            while let Some(query) = queries.next_if(|query| query.id < table.id) {
                self.define_common_table(query)?;
            }
            self.store_common_table(table.id, &table.name, |translator| {
                translator.translate_modification(&table.modification)
            })?;
        }
        queries.try_for_each(|query| self.define_common_table(query).map(drop))?;
        match &statement.main {
            Step::Query(query) => self.translate_query(query),
            Step::Modification(modification) => self.translate_modification(modification),
        }
    }

    /// Gives the source `id` new slots for the columns and the row id of `table`.
    pub fn define_row(&mut self, id: SourceId, table: &Table) -> (RowSlots, Slot) {
        let row =
            RowSlots { first: self.planner.get_next_slot(), column_count: table.columns.len() };
        let columns = self.create_slots(table.columns.iter().map(|column| column.data_type));
        let row_id = self.planner.create_slot(Type::Int8);
        self.define_source(id, columns).row_id = Some(row_id);
        (row, row_id)
    }

    fn define_source(&mut self, id: SourceId, columns: Vec<Slot>) -> &mut Source {
        let source = Source { level: self.closures.len(), columns, ..Source::default() };
        self.sources.entry(id).insert_entry(source).into_mut()
    }

    fn create_slots(&self, types: impl IntoIterator<Item = Type>) -> Vec<Slot> {
        types.into_iter().map(|data_type| self.planner.create_slot(data_type)).collect()
    }

    fn record_value(&mut self, node: &Expr, slot: Slot) {
        self.computed_values.insert(node, ScopedSlot { slot, level: self.closures.len() });
    }

    fn is_computed(&self, node: &Expr) -> bool {
        self.computed_values.contains_key(&std::ptr::from_ref(node))
    }

    /// Returns the slot through which the current closure reads a value.
    fn capture_slot(&mut self, ScopedSlot { mut slot, level }: ScopedSlot) -> Slot {
        for closure in &mut self.closures[level..] {
            let binding =
                closure.bindings.iter().find(|(_, argument)| argument.as_slot() == Some(slot));
            slot = binding.map(|(parameter, _)| *parameter).unwrap_or_else(|| {
                let argument = self.planner.read_slot(slot);
                let parameter = self.planner.create_slot(argument.data_type);
                closure.bindings.push((parameter, argument));
                self.parameter_slots.insert(parameter);
                parameter
            });
        }
        slot
    }

    fn translate_closure<T>(
        &mut self,
        translate: impl FnOnce(&mut Self) -> SqlResult<T>,
    ) -> SqlResult<(T, Closure)> {
        self.closures.push(Closure::default());
        let result = translate(self)?;
        Ok((result, self.closures.pop().unwrap_or_default()))
    }

    /// Returns a slot of `tree` for each expression. The slots before `first_slot` are outer ones.
    fn project_expressions(
        &mut self,
        tree: &mut Logical,
        first_slot: Slot,
        expressions: impl IntoIterator<Item = &'a Expr>,
    ) -> SqlResult<Vec<Slot>> {
        let (mut slots, mut projection) = (Vec::new(), Projection::new());
        for expression in expressions {
            let value: Scalar = self.translate_expression(expression)?;
            let local_slot = value
                .as_slot()
                .filter(|slot| *slot >= first_slot && !self.parameter_slots.contains(slot));
            slots.push(local_slot.unwrap_or_else(|| {
                let slot = self.planner.create_slot(value.data_type);
                projection.push((slot, value));
                slot
            }));
        }
        tree.add_projection(projection);
        Ok(slots)
    }
}
