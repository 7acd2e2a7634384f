//! Binding of `WITH` clauses and of references to their tables.

use celldb_sql_catalog::{Oid, ResultColumn};
use celldb_sql_parser::ast::{self, QualifiedName, SetOperator};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use super::from::{create_range, rename_columns};
use super::limits::{SubtreeSize, check_list_length};
use super::scope::{Range, RangeKind};
use super::{Binder, Locate, get_with_clause};
use crate::tree::{CommonTable, FromItem, ModifyingTable, Query, SourceId, Step};

pub(super) struct VisibleTable {
    name: String,
    /// The names from the `WITH` clause, which replace the first names of the columns.
    aliases: Vec<String>,
    columns: Vec<ResultColumn>,
    /// See [`Binder::list_element_relations`]. Empty unless the table is a complete query.
    element_relation_ids: Vec<Option<Oid>>,
    size: SubtreeSize,

    state: State,
    reference_count: usize,
}

/// A `WITH` clause whose tables are visible.
pub(super) struct OpenWith {
    common_tables: Vec<CommonTable>,
    first_table_index: usize,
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
    /// The index of a [`ModifyingTable`].
    Modifying(usize),
}

/// Identifies the visible table whose definition is a recursive union.
#[derive(Clone, Copy)]
pub(super) struct Recursion {
    index: usize,
    pub id: SourceId,
}

impl VisibleTable {
    fn new(table: &ast::CommonTable) -> Self {
        let (name, aliases) = (table.name.clone(), table.column_names.clone());
        Self {
            name,
            aliases,
            columns: Vec::new(),
            element_relation_ids: Vec::new(),
            size: SubtreeSize::default(),

            state: State::Declared,
            reference_count: 0,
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
    /// statement may modify data.
    pub(super) fn bind_with(
        &mut self,
        with: &ast::With,
        is_top_level: bool,
    ) -> SqlResult<OpenWith> {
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
            let name = table.name.clone();
            self.visible_tables[index].state = match step {
                Step::Query(query) => {
                    self.visible_tables[index].element_relation_ids =
                        self.list_element_relations(&query);
                    let is_materialized = table.is_materialized;
                    common_tables.push(CommonTable {
                        id,
                        name,
                        query,
                        is_materialized,
                        reference_count: 0,
                    });
                    State::Defined(id)
                }
                Step::Modification(modification) if is_top_level => {
                    self.modifying_tables.push(ModifyingTable {
                        id,
                        name,
                        modification: *modification,
                        reference_count: 0,
                    });
                    State::Modifying(self.modifying_tables.len() - 1)
                }
                _ => {
                    return Err(SqlError::unsupported(
                        "a data-modifying WITH clause below the top level",
                    ));
                }
            };
        }
        Ok(OpenWith { common_tables, first_table_index: first_index })
    }

    /// Hides the tables of `with`, and returns those that are queries.
    pub(super) fn finish_with(&mut self, mut with: OpenWith) -> Vec<CommonTable> {
        let visible_tables = self.visible_tables.drain(with.first_table_index..);
        let queries = visible_tables.filter(|table| matches!(table.state, State::Defined(_)));
        for (table, visible) in with.common_tables.iter_mut().zip(queries) {
            table.reference_count = visible.reference_count;
        }
        with.common_tables
    }

    pub(super) fn is_self_referencing(&self, Recursion { index, .. }: Recursion) -> bool {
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
            if matches!(statement, ast::Statement::Merge(_)) {
                return Err(SqlError::unsupported("MERGE in a WITH query"));
            }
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
            recursion.filter(|&recursion| self.is_self_referencing(recursion))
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
        let element_relation_ids = self.list_element_relations(initial_term);
        let table = &mut self.visible_tables[recursion.index];
        table.element_relation_ids = element_relation_ids;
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
        if item.get_leaves().iter().any(|leaf| matches!(leaf, FromItem::WorkingTable { .. })) {
            return Err(sql_error!(
                INVALID_RECURSION,
                "a recursive reference must not appear within {construct}"
            ));
        }
        Ok(())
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
                FromItem::WorkingTable { id, common_table_id }
            }
            State::Incomplete | State::Recursive { .. } => {
                return Err(sql_error!(
                    INVALID_RECURSION,
                    "recursive reference to query \"{name}\" must appear once, in the FROM clause of the second operand of UNION"
                ));
            }
            State::Defined(common_table_id) => FromItem::CommonTable { id, common_table_id },
            State::Modifying(_) if table.columns.is_empty() => {
                return Err(sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "WITH query \"{name}\" does not have a RETURNING clause"
                ));
            }
            State::Modifying(modifying_index) => {
                let modifying_table = &mut self.modifying_tables[modifying_index];
                modifying_table.reference_count += 1;
                FromItem::CommonTable { id, common_table_id: modifying_table.id }
            }
        };
        let range = create_range(&name.name, id, RangeKind::Derived, &table.columns);
        let relation_ids = table.element_relation_ids.clone();
        self.record_row_arrays(&range, &relation_ids);
        Ok(Some((item, range)))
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
