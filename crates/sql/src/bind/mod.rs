//! The binder, which turns a syntax tree into a typed tree by PostgreSQL's rules.

mod aggregate;
mod call;
mod call_count;
mod check_columns;
mod check_comparisons;
mod coercion;
mod collation;
mod common_table;
mod comparison;
mod composite;
mod definition;
mod distinct_on;
mod domain;
mod expression;
mod from;
mod grouping;
mod grouping_sets;
mod implication;
mod insert;
mod limits;
mod locking;
mod merge;
mod modification;
mod name_use;
mod naming;
mod object_name;
mod parameters;
mod pipelining;
mod query;
mod range_frame;
mod record;
mod record_order;
mod recording;
mod recursion;
mod rewrite;
mod row_identifier;
mod scan_effects;
mod scope;
mod select;
mod sorted_setting_reads;
mod subplan;
mod subscript_assignment;
mod table;
mod user_call;
mod variable;
mod volatility;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use celldb_sql_parser::ast::{self, Position};
use celldb_sql_types::{SqlResult, Type};

pub(crate) use self::pipelining::{BufferedCheck, CURRENT_SETTING_ID, SharedSource};
pub(crate) use self::volatility::check_join_filter;
pub(crate) use call::{find_built_in_signature, find_declared_signature};
pub(crate) use call_count::create_position_error;
use common_table::VisibleTable;
use limits::TreeSize;
pub(crate) use name_use::{NameUse, QualifiedColumn, ReferenceKind, RelationReference};
pub(crate) use object_name::create_object_field_error;
pub(crate) use parameters::{Parameters, UNTYPED_LITERAL};
pub(crate) use recording::Recording;
pub(crate) use row_identifier::check_not_row_identifier;
pub(crate) use scope::Clause;
use scope::Scope;
use subplan::BoundSubplan;
pub(crate) use table::check_copied_column;
pub(crate) use variable::{Shape, Variable};

use crate::catalog::{Bindings, Catalog, ColumnId, Oid, TypeDescriptor};
use crate::tree::{ColumnRef, Expr, SourceId, Statement, Step, StoredTable};
use crate::{TableLock, TableLockMode};

pub(crate) struct Binder<'a> {
    catalog: &'a Catalog,
    pub parameters: Parameters,
    /// One for each enclosing query, innermost last.
    scopes: Vec<Scope>,
    /// The common tables that a name can refer to, innermost last.
    visible_tables: Vec<VisibleTable>,
    stored_tables: Vec<StoredTable>,
    subplans: Vec<BoundSubplan>,
    /// A sort or group key is being bound, whose subqueries must equal those of the outputs.
    is_binding_key: bool,
    next_source_id: SourceId,
    size: TreeSize,
    /// The bindings of the text that is being bound. Empty unless that is a stored definition.
    pub bindings: Rc<Bindings>,
    /// The text is bound only to be printed, so the refusals of its comparisons do not apply.
    pub is_printing: bool,
    /// Nonzero inside an operand that a preceding constant may leave unevaluated.
    conditional_depth: usize,
    /// The number of enclosing subqueries that are part of an expression.
    subquery_depth: usize,
    /// The outer-joined subqueries whose whole row is used, and which need an output that tells
    /// whether it exists.
    marked_sources: Vec<SourceId>,
    /// The subqueries and common tables whose marker must be a row number.
    numbered_sources: Vec<SourceId>,
    /// The functions in `FROM` that return the rows of a table or a view, each with that relation.
    row_type_sources: Vec<(SourceId, Oid)>,
    /// The index of each row parameter of PL/pgSQL, and the variable that holds its current value.
    row_parameters: Vec<(usize, SourceId)>,
    /// The tables in `FROM` items, those behind views included.
    queried_table_ids: BTreeSet<Oid>,
    /// The common tables whose queries have a join.
    joined_table_ids: Vec<SourceId>,
    /// The common tables for which [`Binder::has_sort`] holds.
    sorted_table_ids: Vec<SourceId>,
    /// Whether the query being bound is the source of an `INSERT` into a table with a `BEFORE` trigger.
    is_trigger_source: bool,
    /// See [`Binder::list_late_readers`], for the query that was bound last.
    late_reader_ids: BTreeSet<Oid>,
    /// Each common table with each of its [`Binder::list_volatile_function_ids`].
    table_function_ids: BTreeSet<(SourceId, Oid)>,

    /// The outputs of subqueries that are records with known fields.
    record_outputs: Vec<(ColumnRef, Vec<(String, TypeDescriptor)>)>,
    /// The statement refers to `ctid`.
    has_row_identifier: bool,
    /// The number of records that have a field such as a `regclass`, which they would print as an OID.
    object_record_count: usize,
    /// The statement collects values of a domain or a row type in an array, which has no such type.
    has_nominal_array: bool,
    /// The statement has a record with a field of an enum type.
    has_enum_record: bool,
    /// A `COLLATE` that has been bound has another case mapping than the database.
    overrides_case_mapping: bool,
    pub findings: Findings,
}

/// What a statement turned out to use and do.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    pub usage: Usage,
    pub tables: TableUse,
    pub locks_rows: bool,
    pub calls_user_function: bool,
    /// A function that the statement calls may write or lock rows.
    pub calls_writing_function: bool,
    /// A function that the statement calls may take an advisory lock.
    pub calls_locking_function: bool,
    /// A call that may be made for each row may change a table, a sequence or the session.
    pub has_effects_per_row: bool,
    /// Parameters cannot replace the literals, because expressions must be recognized as equal: for
    /// a partial or an expression index, or as sort or group keys.
    pub needs_literals: bool,
    /// A `CASE` has a first test that reads no row. Its literals may remove a call beside it.
    pub has_constant_case: bool,
    /// Calls on constants and parameters that may fail. PostgreSQL computes them while planning,
    /// so it raises their errors even if no row needs their values.
    pub eager_calls: Vec<Expr>,
}

/// The tables that a statement reads and writes, those behind views included.
#[derive(Clone, Debug, Default)]
pub(crate) struct TableUse {
    pub scanned: BTreeSet<Oid>,
    /// Scanned by the arguments of a user's function, which are complete before it runs.
    pub scanned_by_arguments: BTreeSet<Oid>,
    /// Scanned by the parts of a query that run after its data-modifying `WITH` statements.
    pub scanned_after_write: BTreeSet<ScanPath>,
    /// The subplan of each common table that is evaluated once for all its readers.
    pub subplan_indexes: BTreeMap<SourceId, usize>,
    /// See [`Statement::find_query_columns`].
    pub query_columns: BTreeMap<Oid, BTreeSet<ColumnId>>,
    pub written: BTreeSet<Oid>,
    /// The tables to which `FOR UPDATE` or one of its weaker forms applies.
    pub locked: BTreeSet<Oid>,
    /// The volatile functions below a window that PostgreSQL streams and SQLite buffers.
    pub window_input_function_ids: BTreeSet<Oid>,
    /// By function id. Empty if no function or `BEFORE` trigger of the statement writes.
    pub buffered_checks: BTreeMap<Oid, BufferedCheck>,
    /// Comparisons of the result of a buffered check, which is parameter 0, with the other parameters.
    pub check_comparisons: Vec<Expr>,
    /// The targets of `INSERT`s that read a subquery whose outputs change a setting or a sequence, and
    /// whose rows PostgreSQL may alternate with the inserts.
    pub late_writer_targets: BTreeSet<Oid>,
    /// The target of each `INSERT` with the [late readers](Binder::list_late_readers) of its source.
    pub late_readers: BTreeSet<(Oid, Oid)>,
    /// Each written table with the `WITH` queries whose rows PostgreSQL may alternate with that write.
    pub pipelined_sources: BTreeSet<(Oid, SharedSource)>,
    /// In PostgreSQL, the statement's row locks may alternate with a `BEFORE` row trigger that writes.
    pub has_late_locks: bool,
}

/// A scanned table, and the common tables through which a query reaches it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ScanPath {
    pub table_id: Oid,
    pub common_table_ids: Vec<SourceId>,
}

impl ScanPath {
    fn from_table(table_id: Oid) -> Self {
        Self { table_id, common_table_ids: Vec::new() }
    }
}

impl TableUse {
    /// Returns the subplans on `path`. Once one of them has run, the scan is complete.
    pub fn list_subplan_indexes(&self, path: &ScanPath) -> impl Iterator<Item = usize> {
        path.common_table_ids.iter().filter_map(|id| self.subplan_indexes.get(id).copied())
    }

    /// Returns whether the statement writes or locks rows, and only those of temporary tables.
    pub fn changes_only_temporary_tables(&self, catalog: &Catalog) -> bool {
        let mut table_ids = self.written.iter().chain(&self.locked).peekable();
        table_ids.peek().is_some() && table_ids.all(|&id| catalog.is_temporary(id))
    }

    pub fn scans_written_table(&self) -> bool {
        self.scanned.union(&self.scanned_by_arguments).any(|id| self.written.contains(id))
    }

    /// Returns one lock for each table, the strongest ones first.
    fn list_locks(&self) -> Vec<TableLock> {
        let groups = [
            (&self.written, TableLockMode::RowExclusive),
            (&self.locked, TableLockMode::RowShare),
            (&self.scanned, TableLockMode::AccessShare),
            (&self.scanned_by_arguments, TableLockMode::AccessShare),
        ];
        let mut listed_ids = BTreeSet::new();
        (groups.into_iter())
            .flat_map(|(ids, mode)| ids.iter().map(move |&table_id| TableLock { table_id, mode }))
            .filter(|lock| listed_ids.insert(lock.table_id))
            .collect()
    }
}

/// The catalog objects that a statement names itself, without those behind views and defaults.
#[derive(Debug, Default)]
pub(crate) struct Usage {
    /// Relations, types, functions and extensions.
    pub object_ids: BTreeSet<Oid>,
    pub table_columns: BTreeSet<(Oid, ColumnId)>,
    /// The value of a literal depends on the time or the time zone.
    pub has_time_literals: bool,
    /// An argument does not have the type of its parameter, so a new overload could match better.
    pub has_converted_arguments: bool,
    /// By character position. Recorded only if it is not `None`.
    pub names: Option<BTreeMap<u32, NameUse>>,
    /// Recorded only if `names` is.
    pub relation_references: Vec<RelationReference>,
    /// Present while a definition is bound for the first time.
    recording: Option<Box<Recording>>,
}

impl<'a> Binder<'a> {
    pub fn new(catalog: &'a Catalog, parameters: Parameters) -> Self {
        Self {
            catalog,
            parameters,
            scopes: Vec::new(),
            visible_tables: Vec::new(),
            stored_tables: Vec::new(),
            subplans: Vec::new(),
            is_binding_key: false,
            next_source_id: SourceId::FIRST_ALLOCATED,
            size: TreeSize::default(),
            bindings: Rc::default(),
            is_printing: false,
            conditional_depth: 0,
            subquery_depth: 0,
            marked_sources: Vec::new(),
            numbered_sources: Vec::new(),
            row_type_sources: Vec::new(),
            row_parameters: Vec::new(),
            queried_table_ids: BTreeSet::new(),
            joined_table_ids: Vec::new(),
            sorted_table_ids: Vec::new(),
            is_trigger_source: false,
            late_reader_ids: BTreeSet::new(),
            table_function_ids: BTreeSet::new(),

            record_outputs: Vec::new(),
            has_row_identifier: false,
            object_record_count: 0,
            has_nominal_array: false,
            has_enum_record: false,
            overrides_case_mapping: false,
            findings: Findings::default(),
        }
    }

    /// Binds a query, `INSERT`, `UPDATE` or `DELETE`.
    pub fn bind_statement(&mut self, statement: &ast::Statement) -> SqlResult<Statement> {
        let is_query = |statement: &ast::Statement| matches!(statement, ast::Statement::Query(_));
        let with = get_with_clause(statement).map(|with| {
            let statements = with.tables.iter().map(|table| &table.statement);
            self.bind_with(with, !statements.chain([statement]).all(is_query))
        });
        let with = with.transpose()?;
        let merge_table_index =
            matches!(statement, ast::Statement::Merge(_)).then_some(self.stored_tables.len());
        let main = match statement {
            ast::Statement::Query(query) => {
                let query = self.bind_query_body(query, None)?;
                Step::Query(self.resolve_unknown_columns(query)?)
            }
            ast::Statement::Merge(merge) => Step::Query(
                self.enter_scope(Clause::JoinCondition, |binder| binder.bind_merge(merge))?,
            ),
            _ => Step::Modification(Box::new(self.bind_modification(statement)?)),
        };
        main.get_columns()
            .iter()
            .try_for_each(|column| check_not_row_identifier(column.data_type))?;
        if self.scopes.is_empty() {
            main.get_columns()
                .iter()
                .try_for_each(|column| self.check_printable(column.data_type))?;
        }
        let common_tables = with
            .map(|with| self.finish_with(with, main.find_source_query()))
            .transpose()?
            .unwrap_or_default();
        if !is_query(statement) {
            self.findings.tables.scanned_after_write.clear();
        }
        let call_restrictions = self.check_call_counts(&main, &common_tables)?;
        let stored_tables = std::mem::take(&mut self.stored_tables);
        let mut statement = Statement {
            common_tables,
            stored_tables,
            main,
            call_restrictions,
            subplans: self.subplans.drain(..).map(|bound| bound.subplan).collect(),
            queries_written_table: !self
                .queried_table_ids
                .is_disjoint(&self.findings.tables.written),
            merge_table_index,
            table_locks: self.findings.tables.list_locks(),
            calls_user_function: self.findings.calls_user_function,
        };
        self.findings.tables.query_columns = statement.find_query_columns();
        self.record_pipelining(&statement);
        self.findings.tables.wrap_check_comparisons(&mut statement);
        Ok(statement)
    }

    fn allocate_source_id(&mut self) -> SourceId {
        let id = self.next_source_id;
        self.next_source_id = SourceId(id.0 + 1);
        id
    }

    /// Returns the name of `data_type` for an error message.
    fn format_type(&self, data_type: Type) -> String {
        match data_type {
            Type::Enum(id) => self.catalog.find_enum(id).map(|user_enum| user_enum.name.clone()),
            _ => None,
        }
        .unwrap_or_else(|| data_type.to_string())
    }
}

fn get_with_clause(statement: &ast::Statement) -> Option<&ast::With> {
    match statement {
        ast::Statement::Query(query) => query.with.as_ref(),
        ast::Statement::Insert(insert) => insert.with.as_ref(),
        ast::Statement::Update(update) => update.with.as_ref(),
        ast::Statement::Delete(delete) => delete.with.as_ref(),
        ast::Statement::Merge(merge) => merge.with.as_ref(),
        _ => None,
    }
}

trait Locate {
    /// Gives an error `position`, unless it has a more precise one.
    fn locate(self, position: Position) -> Self;
}

impl<T> Locate for SqlResult<T> {
    fn locate(self, position: Position) -> Self {
        self.map_err(|mut error| {
            error.position = error.position.or(Some(position.0)).filter(|&index| index != 0);
            error
        })
    }
}
