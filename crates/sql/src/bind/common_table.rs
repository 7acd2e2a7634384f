//! Binding of `WITH` clauses and of references to their tables.

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::rc::Rc;

use celldb_sql_parser::ast::{self, QualifiedName, SetOperator};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::from::{create_range, rename_columns};
use super::limits::{SubtreeSize, check_list_length};
use super::rewrite::check_function_width;
use super::scan_effects::keep_order;
use super::scope::{Range, RangeKind};
use super::subplan::is_unrepeatable;
use super::{Binder, Locate, ScanPath, get_with_clause};
use crate::ResultColumn;
use crate::routine::{Callee, internal, subplan};
use crate::sqlite::MAX_FUNCTION_COLUMN_COUNT;
use crate::tree::{
    CommonTable, Expr, FromItem, OuterReferences, Query, QueryBody, Select, SourceId, Step,
    StoredTable,
};

const MAX_INLINED_NODE_COUNT: usize = 128;

pub(super) struct VisibleTable {
    name: String,
    /// The names from the `WITH` clause, which replace the first names of the columns.
    aliases: Vec<String>,
    columns: Vec<ResultColumn>,
    size: SubtreeSize,

    /// See [`Binder::count_inlined_nodes`].
    output_node_count: usize,
    state: State,
    reference_count: usize,
    /// The references that only test whether the table has a row.
    exists_count: usize,
    properties: TableProperties,
    /// The tables that a reader of this one scans through it.
    scan_paths: BTreeSet<ScanPath>,
}

/// What the query of a common table does, those that it reads included.
#[derive(Clone, Copy, Default)]
pub(super) struct TableProperties {
    /// It reads a column of an outer query.
    is_correlated: bool,
    is_recursive: bool,
    pub has_effects: bool,
    pub has_effects_per_row: bool,
    pub has_limit: bool,
}

/// A `WITH` clause whose tables are visible.
pub(super) struct OpenWith {
    common_tables: Vec<CommonTable>,
    first_table_index: usize,
    first_subplan_index: usize,
    /// For each of `common_tables`, the index of the first stored table after it.
    next_table_indexes: Vec<usize>,
    has_several_steps: bool,
}

#[derive(Clone, Copy)]
enum State {
    /// The table comes later in a `WITH RECURSIVE` clause.
    Declared,
    /// The table's own definition is being bound, outside a recursive term.
    Incomplete,
    /// The recursive term of the table's own definition is being bound.
    Recursive {
        id: SourceId,
        subquery_depth: usize,
        is_referenced: bool,
    },
    Defined(SourceId),
    /// The index of a [`StoredTable`].
    Stored(usize),
}

/// Identifies the visible table whose definition is a recursive union.
#[derive(Clone, Copy)]
pub(super) struct Recursion {
    index: usize,
    id: SourceId,
}

impl VisibleTable {
    fn new(table: &ast::CommonTable) -> Self {
        let (name, aliases) = (table.name.clone(), table.column_names.clone());
        Self {
            name,
            aliases,
            columns: Vec::new(),
            size: SubtreeSize::default(),

            output_node_count: 1,
            state: State::Declared,
            reference_count: 0,
            exists_count: 0,
            properties: TableProperties::default(),
            scan_paths: BTreeSet::new(),
        }
    }

    fn set_columns(&mut self, columns: &[ResultColumn]) -> SqlResult<()> {
        self.columns = columns.to_vec();
        rename_columns(
            self.columns.iter_mut().map(|column| &mut column.name),
            &self.aliases,
            &self.name,
        )
    }
}

impl Binder<'_> {
    /// Binds `with`, whose tables stay visible until [`Binder::finish_with`]. Only the clause of a whole
    /// statement that `has_several_steps` may modify data.
    pub(super) fn bind_with(
        &mut self,
        with: &ast::With,
        has_several_steps: bool,
    ) -> SqlResult<OpenWith> {
        check_list_length(with.tables.len(), "WITH")?;
        let (first_subplan_index, mut next_table_indexes) = (self.subplans.len(), Vec::new());
        let first_index = self.visible_tables.len();
        if with.is_recursive {
            self.visible_tables.extend(with.tables.iter().map(VisibleTable::new));
        }
        let mut common_tables = Vec::new();
        for (index, table) in (first_index..).zip(&with.tables) {
            if self.visible_tables[first_index..index].iter().any(|other| other.name == table.name)
            {
                let error = sql_error!(
                    DUPLICATE_ALIAS,
                    "WITH query name \"{}\" specified more than once",
                    table.name
                );
                return Err(error).locate(table.position);
            }
            let id = self.allocate_source_id();
            let recursion = with.is_recursive.then_some(Recursion { index, id });
            let later_paths = take(&mut self.findings.tables.scanned_after_write);
            let (step, size) = self
                .measure(|binder| binder.bind_common_table(&table.statement, recursion))
                .locate(table.position)?;
            let scan_paths = replace(&mut self.findings.tables.scanned_after_write, later_paths);
            if !with.is_recursive {
                self.visible_tables.push(VisibleTable::new(table));
            }
            self.visible_tables[index].size = size;
            self.visible_tables[index].scan_paths = scan_paths;
            self.visible_tables[index].set_columns(step.get_columns())?;
            self.visible_tables[index].state = match step {
                Step::Query(mut query) => {
                    self.rewrite_recursive_distinct(&mut query, id)?;
                    let node_count = self.count_inlined_nodes(&query);
                    let is_inlinable = !query.is_volatile()
                        && !query.has_volatile_expression()
                        && !query.has_callee(&|callee| self.is_effectful_callee(callee))
                        && node_count <= MAX_INLINED_NODE_COUNT;
                    let is_materialized =
                        if is_inlinable { table.is_materialized } else { Some(true) };
                    self.visible_tables[index].output_node_count =
                        if is_inlinable { node_count.max(1) } else { 1 };
                    let OuterReferences { columns, common_table_ids } =
                        query.find_outer_references();
                    self.visible_tables[index].properties = TableProperties {
                        is_correlated: !columns.is_empty()
                            || common_table_ids
                                .iter()
                                .any(|&other| other != id && self.is_correlated_table(other)),
                        is_recursive: self.is_self_referencing(index),
                        has_effects: self.has_effects(&query),
                        has_effects_per_row: self.has_effects_per_row(&query),
                        has_limit: self.has_limit(&query),
                    };
                    next_table_indexes.push(self.stored_tables.len());
                    if self.has_join(&query) {
                        self.joined_table_ids.push(id);
                    }
                    if self.has_sort(&query) {
                        self.sorted_table_ids.push(id);
                    }
                    if self.findings.calls_user_function {
                        let function_ids = self.list_volatile_function_ids(&query);
                        self.table_function_ids
                            .extend(function_ids.into_iter().map(|function_id| (id, function_id)));
                    }
                    common_tables.push(CommonTable { id, query, is_materialized });
                    State::Defined(id)
                }
                _ if has_several_steps => {
                    self.stored_tables.push(StoredTable { step, is_referenced: false });
                    State::Stored(self.stored_tables.len() - 1)
                }
                _ => {
                    return Err(SqlError::unsupported(
                        "a data-modifying WITH clause below the top level",
                    ));
                }
            };
        }
        Ok(OpenWith {
            common_tables,
            first_table_index: first_index,
            first_subplan_index,
            next_table_indexes,
            has_several_steps,
        })
    }

    /// Hides the tables of `with`, and returns them in a form that gives all readers of a table the
    /// same rows. `body` is the query that follows the clause.
    pub(super) fn finish_with(
        &mut self,
        mut with: OpenWith,
        body: Option<&Query>,
    ) -> SqlResult<Vec<CommonTable>> {
        let leading_table_ids = body.map(list_leading_tables).unwrap_or_default();
        // An inner query may run several times.
        let is_outermost = self.list_query_scopes().next().is_none()
            && self.subquery_depth == 0
            && self.bindings.ranges.is_empty();
        let only_item = body
            .filter(|_| is_outermost && !with.has_several_steps)
            .and_then(Query::as_select)
            .and_then(Select::find_only_item);
        for (table, &next_table_index) in
            with.common_tables.iter_mut().zip(&with.next_table_indexes).rev()
        {
            let Some(&VisibleTable {
                reference_count: reference_count @ 1..,
                properties,
                exists_count,
                ..
            }) = self.find_defined_table(table.id)
            else {
                continue;
            };
            if let QueryBody::Select(select) = &mut table.query.body
                && properties.has_effects_per_row
                && exists_count == reference_count
                && !select.has_trailing_clause()
                && !select.is_distinct
            {
                // PostgreSQL computes only the rows that are read.
                select.limit = Some(Expr::from_integer(1));
            }
            if body
                .and_then(Query::as_select)
                .is_some_and(|body| self.has_order_sensitive_call(body))
            {
                keep_order(&mut table.query);
            }
            // A recursion without tables has one plan, and may end only at the limit of its reader.
            let is_generator = properties.is_recursive && table.query.list_queries().into_iter().flat_map(Query::get_leaves).all(|item| {
matches!(item, FromItem::CommonTable { common_table_id, .. } if *common_table_id == table.id)
});
            let is_shared =
                reference_count > 1 && table.is_materialized != Some(false) && !is_generator;
            let has_several_readers = with.has_several_steps
                || self.is_read_by_subplan(table.id, with.first_subplan_index);
            let is_volatile = table.query.is_volatile();
            let is_unrepeatable = table.query.has_callee(&is_unrepeatable);
            let has_volatile_call = is_volatile
                || table.query.has_callee(&|callee| subplan::find_index(callee).is_some());
            if is_shared {
                table.is_materialized = Some(true);
            }
            let is_only_item = matches!(only_item, Some(FromItem::CommonTable { common_table_id, .. }) if *common_table_id == table.id);
            if let QueryBody::Select(select) = &mut table.query.body
                && is_only_item
                && reference_count == 1
                && properties.has_effects_per_row
            {
                // SQLite then computes each row when the body needs it.
                (select.is_barrier, table.is_materialized) = (true, Some(false));
            } else if is_unrepeatable
                || (is_shared && properties.has_effects)
                || (self.subquery_depth == 0 && self.has_lock_before_trigger(table))
                || (has_several_readers && (has_volatile_call || is_shared))
            {
                match self.store_common_table(table, properties.is_recursive) {
                    // A function that only reads, or that PostgreSQL runs first, must not see later writes.
                    Some(index)
                        if has_volatile_call
                            && with.has_several_steps
                            && (!properties.has_effects
                                || leading_table_ids.contains(&table.id)) =>
                    {
                        self.subplans[index].subplan.next_table_index = Some(next_table_index);
                    }
                    None if properties.is_correlated
                        && is_volatile
                        && is_unrepeatable
                        && reference_count > 1
                        && !self.is_query_repeatable(&table.query) =>
                    {
                        return Err(SqlError::unsupported(
                            "several references to a correlated, volatile WITH query",
                        ));
                    }
                    None if is_volatile
                        && has_several_readers
                        && !self.is_query_repeatable(&table.query) =>
                    {
                        return Err(SqlError::unsupported(format!(
                            "a volatile WITH query with more than {MAX_FUNCTION_COLUMN_COUNT} columns in this statement"
                        )));
                    }
                    _ => {}
                }
            }
            self.copy_table_to_subplans(table, with.first_subplan_index)?;
        }
        self.visible_tables.truncate(with.first_table_index);
        Ok(with.common_tables)
    }

    /// Moves the query of `table` to a subplan if that is possible, and returns its index.
    fn store_common_table(&mut self, table: &mut CommonTable, is_recursive: bool) -> Option<usize> {
        let id = self.allocate_source_id();
        let whole_recursion = is_recursive.then(|| {
            let reader = table
                .query
                .create_reader(id, FromItem::CommonTable { id, common_table_id: table.id });
            Query {
                common_tables: vec![CommonTable { is_materialized: None, ..table.clone() }],
                ..reader
            }
        });
        let mut item = self.evaluate_once(id, whole_recursion.as_ref().unwrap_or(&table.query))?;
        if let FromItem::Computed { callee, .. } = &mut item
            && callee.options.len() == 1
            && self.has_lock_beside_trigger(table.id)
        {
            // As for calls, the position of a reader decides which locks precede a trigger.
            Rc::make_mut(callee).options.push(subplan::HAS_USER_CALL);
        }
        if let FromItem::Computed { callee, .. } = &mut item
            && callee.options.len() == 1
            && self.has_lock_before_trigger(table)
        {
            Rc::make_mut(callee).options.push(subplan::HAS_ROW_LOCK);
        }
        let index = item.get_callee().and_then(subplan::find_index);
        self.findings.tables.subplan_indexes.extend(index.map(|index| (table.id, index)));
        // At a second reference, SQLite would fill a materialized table before it tests a guard.
        let is_materialized =
            index.filter(|&index| self.subplans[index].has_effects).map(|_| false);
        (table.query, table.is_materialized) =
            (table.query.create_reader(id, item), is_materialized);
        index
    }

    /// Returns whether `table` locks rows for one reader, in a statement whose trigger may change them.
    fn has_lock_before_trigger(&self, table: &CommonTable) -> bool {
        self.findings.locks_rows
            && self.find_defined_table(table.id).is_some_and(|table| table.reference_count == 1)
            && table.query.has_callee(&|callee| callee.get_name() == internal::LOCK_ROW.name)
            && (self.is_trigger_source || self.has_writing_trigger())
    }

    /// Returns whether the main query reads locked rows through the common table `id`, in a statement
    /// that may fire a `BEFORE` row trigger.
    fn has_lock_beside_trigger(&self, id: SourceId) -> bool {
        let tables = &self.findings.tables;
        let is_locked = |path: &ScanPath| {
            path.common_table_ids.contains(&id) && tables.locked.contains(&path.table_id)
        };
        !self.stored_tables.is_empty()
            && tables.scanned_after_write.iter().any(is_locked)
            && self.catalog.get_triggers().any(|trigger| {
                trigger.is_before
                    && trigger.is_per_row
                    && tables.written.contains(&trigger.table_id)
            })
    }

    /// Notes that `query` is the operand of `EXISTS`.
    pub(super) fn record_existence_test(&mut self, query: &Query) {
        let is_plain = |select: &&Select| {
            select.filter.is_none() && select.grouping.is_none() && select.offset.is_none()
        };
        if let Some(FromItem::CommonTable { common_table_id, .. }) =
            query.as_select().filter(is_plain).and_then(Select::find_only_item)
            && let Some(table) = self
                .visible_tables
                .iter_mut()
                .rfind(|table| matches!(table.state, State::Defined(id) if id == *common_table_id))
        {
            table.exists_count += 1;
        }
    }

    fn find_defined_table(&self, id: SourceId) -> Option<&VisibleTable> {
        self.visible_tables
            .iter()
            .rfind(|table| matches!(table.state, State::Defined(own_id) if own_id == id))
    }

    /// Returns the properties of the visible common table that `item` reads, if it reads one.
    pub(super) fn find_table_properties(&self, item: &FromItem) -> Option<TableProperties> {
        let FromItem::CommonTable { common_table_id, .. } = item else { return None };
        Some(self.find_defined_table(*common_table_id)?.properties)
    }

    /// The working table of a recursion counts as correlated.
    pub(super) fn is_correlated_table(&self, id: SourceId) -> bool {
        self.find_defined_table(id).is_none_or(|table| table.properties.is_correlated)
    }

    pub(super) fn is_in_recursive_term(&self) -> bool {
        self.visible_tables
            .iter()
            .any(|table| matches!(table.state, State::Recursive { is_referenced: true, .. }))
    }

    fn is_self_referencing(&self, index: usize) -> bool {
        matches!(self.visible_tables[index].state, State::Recursive { is_referenced: true, .. })
    }

    fn bind_common_table(
        &mut self,
        statement: &ast::Statement,
        recursion: Option<Recursion>,
    ) -> SqlResult<Step> {
        if let Some(Recursion { index, .. }) = recursion {
            self.visible_tables[index].state = State::Incomplete;
        }
        let ast::Statement::Query(query) = statement else {
            if get_with_clause(statement).is_some() {
                return Err(SqlError::unsupported("WITH inside a data-modifying WITH statement"));
            }
            return Ok(Step::Modification(Box::new(self.bind_modification(statement)?)));
        };
        let is_union =
            matches!(query.body, ast::QueryBody::SetOperation { operator: SetOperator::Union, .. });
        let bound = self.bind_query(query, recursion.filter(|_| is_union))?;
        let bound = self.resolve_unknown_columns(bound)?;
        if let Some(Recursion { index, .. }) =
            recursion.filter(|recursion| self.is_self_referencing(recursion.index))
        {
            if !query.order_by.is_empty() || query.limit.is_some() || query.offset.is_some() {
                return Err(SqlError::unsupported(
                    "ORDER BY, LIMIT or OFFSET in a recursive query",
                ));
            }
            check_recursive_types(&self.visible_tables[index], &bound)?;
        }
        Ok(Step::Query(bound))
    }

    /// Lets the recursive term refer to the table, with the column types of `initial_term`.
    pub(super) fn start_recursive_term(
        &mut self,
        recursion: Recursion,
        initial_term: &Query,
    ) -> SqlResult<()> {
        let table = &mut self.visible_tables[recursion.index];
        table.set_columns(&initial_term.columns)?;
        for column in table.columns.iter_mut().filter(|column| column.data_type == Type::Unknown) {
            column.data_type = Type::Text;
        }
        table.state = State::Recursive {
            id: recursion.id,
            subquery_depth: self.subquery_depth,
            is_referenced: false,
        };
        Ok(())
    }

    /// Checks that `item`, which is inside `construct`, has no recursive reference.
    pub(super) fn check_not_recursive(&self, item: &FromItem, construct: &str) -> SqlResult<()> {
        let is_recursive = |leaf: &&FromItem| {
            self.visible_tables.iter().any(|table| {
                matches!((table.state, leaf), (State::Recursive { id, .. }, FromItem::CommonTable { common_table_id, .. }) if id == *common_table_id)
            })
        };
        if item.get_leaves().iter().any(is_recursive) {
            return Err(sql_error!(
                INVALID_RECURSION,
                "a recursive reference must not appear within {construct}"
            ));
        }
        Ok(())
    }

    /// Returns the most column references that an output of `query` has, once SQLite has replaced
    /// each column of a common table by its expression. A chain of tables can double it each time.
    fn count_inlined_nodes(&self, query: &Query) -> usize {
        let QueryBody::Select(select) = &query.body else { return 0 };
        let count_column = |source| {
            let mut leaves = select.from.iter().flat_map(FromItem::get_leaves);
            let &FromItem::CommonTable { common_table_id, .. } =
                leaves.find(|item| item.get_id() == Some(source))?
            else {
                return None;
            };
            Some(self.find_defined_table(common_table_id)?.output_node_count)
        };
        let count_output = |output: &Expr| {
            let mut count = 0;
            output.visit(&mut |node| {
                count +=
                    node.as_column().and_then(|column| count_column(column.source)).unwrap_or(0)
            });
            count
        };
        select.outputs.iter().map(count_output).max().unwrap_or(0)
    }

    /// Returns `None` if `name` is not a common table.
    pub(super) fn bind_common_table_reference(
        &mut self,
        name: &QualifiedName,
    ) -> SqlResult<Option<(FromItem, Range)>> {
        let index = self.visible_tables.iter().rposition(|table| table.name == name.name);
        let Some(index) = index.filter(|_| name.schema.is_none()) else { return Ok(None) };
        let id = self.allocate_source_id();
        let VisibleTable { size, reference_count, state, .. } = &mut self.visible_tables[index];
        let size = if *reference_count > 0 { *size } else { size.without_nodes() };
        *reference_count += usize::from(!matches!(state, State::Recursive { .. }));
        self.count_subtree(size)?;
        let table = &mut self.visible_tables[index];
        let item = match table.state {
            State::Declared => {
                return Err(SqlError::unsupported("a forward reference in WITH RECURSIVE"));
            }
            State::Recursive { id: common_table_id, subquery_depth, is_referenced: false }
                if subquery_depth == self.subquery_depth =>
            {
                table.state =
                    State::Recursive { id: common_table_id, subquery_depth, is_referenced: true };
                FromItem::CommonTable { id, common_table_id }
            }
            State::Incomplete | State::Recursive { .. } => {
                return Err(sql_error!(
                    INVALID_RECURSION,
                    "recursive reference to query \"{name}\" must appear once, in the FROM clause of the second operand of UNION"
                ));
            }
            State::Defined(common_table_id) => {
                for mut path in table.scan_paths.iter().cloned() {
                    path.common_table_ids.push(common_table_id);
                    self.findings.tables.scanned_after_write.insert(path);
                }
                FromItem::CommonTable { id, common_table_id }
            }
            State::Stored(_) if table.columns.is_empty() => {
                return Err(sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "WITH query \"{name}\" does not have a RETURNING clause"
                ));
            }
            State::Stored(stored_index) => {
                self.stored_tables[stored_index].is_referenced = true;
                let types = table.columns.iter().map(|column| column.data_type).collect();
                let callee = Callee::from_builtin(&internal::STORED_ROWS, Vec::new(), types);
                check_function_width(&callee)?;
                FromItem::Computed {
                    id,
                    callee: Rc::new(callee.with_options(vec![stored_index as i64])),
                }
            }
        };
        Ok(Some((item, create_range(&name.name, id, RangeKind::Derived, &table.columns))))
    }
}

/// Returns the common tables with which PostgreSQL starts `query`, whatever their rows are.
fn list_leading_tables(query: &Query) -> Vec<SourceId> {
    let is_guard = |conjunct: &Expr| conjunct.has_subquery() || !conjunct.is_row_dependent();
    let is_unguarded =
        |select: &&Select| !select.filter.iter().flat_map(Expr::get_conjuncts).any(is_guard);
    let Some(select) = query.as_select().filter(is_unguarded) else { return Vec::new() };
    match query.get_leaves().next() {
        Some(FromItem::CommonTable { common_table_id, .. }) => vec![*common_table_id],
        Some(FromItem::Subquery { query, .. }) => list_leading_tables(query),
        Some(_) => Vec::new(),
        None => select
            .outputs
            .iter()
            .filter_map(Expr::get_query)
            .flat_map(list_leading_tables)
            .collect(),
    }
}

/// Checks that the recursive term has not widened a column's type.
fn check_recursive_types(table: &VisibleTable, query: &Query) -> SqlResult<()> {
    let format = |column: &ResultColumn| column.data_type.format_with_typmod(column.type_modifier);
    for (number, (initial, overall)) in (1..).zip(table.columns.iter().zip(&query.columns)) {
        if initial.get_type() != overall.get_type() {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "recursive query \"{}\" column {number} has type {} in non-recursive term but type {} overall",
                table.name,
                format(initial),
                format(overall)
            ));
        }
    }
    Ok(())
}
