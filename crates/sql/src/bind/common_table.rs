//! Binding of `WITH` clauses and of references to their tables.

use std::rc::Rc;

use celldb_sql_parser::ast::{self, QualifiedName, SetOperator};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::from::{create_range, rename_columns};
use super::limits::{SubtreeSize, check_list_length};
use super::rewrite::check_function_width;
use super::scope::{Range, RangeKind};
use super::{Binder, Locate, get_with_clause};
use crate::ResultColumn;
use crate::routine::{Callee, internal};
use crate::tree::{CommonTable, Expr, FromItem, Query, QueryBody, SourceId, Step, StoredTable};

const MAX_INLINED_NODE_COUNT: usize = 128;

pub(super) struct VisibleTable {
    name: String,
    /// The names from the `WITH` clause, which replace the first names of the columns.
    aliases: Vec<String>,
    columns: Vec<ResultColumn>,
    size: SubtreeSize,
    is_counted: bool,
    /// See [`Binder::count_inlined_nodes`].
    output_node_count: usize,
    state: State,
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
            is_counted: false,
            output_node_count: 1,
            state: State::Declared,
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
    /// Binds the `WITH` clause of a whole statement, which alone may modify data.
    pub(super) fn bind_top_level_with(
        &mut self,
        with: &ast::With,
        has_several_steps: bool,
    ) -> SqlResult<Vec<CommonTable>> {
        self.bind_with(with, |step| {
            has_several_steps && !matches!(step, Step::Query(query) if !query.is_volatile())
        })
    }

    /// Binds `with`, whose tables stay visible until the caller truncates `visible_tables`.
    pub(super) fn bind_with(
        &mut self,
        with: &ast::With,
        should_store: impl Fn(&Step) -> bool,
    ) -> SqlResult<Vec<CommonTable>> {
        check_list_length(with.tables.len(), "WITH")?;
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
            let (step, size) = self
                .measure(|binder| binder.bind_common_table(&table.statement, recursion))
                .locate(table.position)?;
            if !with.is_recursive {
                self.visible_tables.push(VisibleTable::new(table));
            }
            self.visible_tables[index].size = size;
            self.visible_tables[index].set_columns(step.get_columns())?;
            self.visible_tables[index].state = match step {
                Step::Query(query) if !should_store(&step) || self.is_self_referencing(index) => {
                    let node_count = self.count_inlined_nodes(&query);
                    let is_inlinable = !query.is_volatile() && node_count <= MAX_INLINED_NODE_COUNT;
                    let is_materialized =
                        if is_inlinable { table.is_materialized } else { Some(true) };
                    self.visible_tables[index].output_node_count =
                        if is_inlinable { node_count.max(1) } else { 1 };
                    if self.has_effects_per_row(&query) {
                        self.effectful_table_ids.push(id);
                    }
                    if self.has_join(&query) {
                        self.joined_table_ids.push(id);
                    }
                    common_tables.push(CommonTable { id, query, is_materialized });
                    State::Defined(id)
                }
                _ if should_store(&step) => {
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
        Ok(common_tables)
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
            let table = self.visible_tables.iter().rfind(
                |table| matches!(table.state, State::Defined(id) if id == common_table_id),
            )?;
            Some(table.output_node_count)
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
        let VisibleTable { size, is_counted, .. } = &mut self.visible_tables[index];
        let size = if std::mem::replace(is_counted, true) { *size } else { size.without_nodes() };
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
            State::Defined(common_table_id) => FromItem::CommonTable { id, common_table_id },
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
