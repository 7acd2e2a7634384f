//! The binder, which turns a syntax tree into a typed tree by PostgreSQL's rules.

mod access;
mod aggregate;
mod bit_string;
mod call;
mod call_probe;
mod citext_use;
mod coercion;
mod collation;
mod common_table;
mod comparison;
mod composite;
mod definition;
mod domain;
mod expression;
mod from;
mod grouping;
mod implication;
mod inlining;
mod insert;
mod json_path;
mod limits;
mod locking;
mod lookup;
mod merge;
mod modification;
mod name_use;
mod naming;
mod object_name;
mod parameters;
mod partition;
mod procedure_call;
mod query;
mod range_frame;
mod record;
mod record_order;
mod recording;
mod row_identifier;
mod row_security;
mod row_shape;
mod scope;
mod select;
mod sort_keys;
mod subscript_assignment;
mod table;
mod transition_table;
mod user_call;
mod using_join;
mod variable;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use celldb_sql_parser::ast::{self, Position};
use celldb_sql_types::{SqlError, SqlResult, Type};

pub(crate) use call::check_plain_call;
pub use call::{find_built_in_signature, find_declared_signature};
pub(crate) use citext_use::find_compared_query;
use common_table::VisibleTable;
pub use inlining::bind_function_expression;
use limits::TreeSize;
pub use name_use::{NameUse, QualifiedColumn, ReferenceKind, RelationReference};
pub use object_name::create_object_field_error;
pub use parameters::{Parameters, UNTYPED_LITERAL};
pub use recording::Recording;
pub use row_identifier::check_not_row_identifier;
pub(crate) use row_shape::RowShape;
pub use scope::Clause;
use scope::Scope;
pub use table::check_copied_column;
pub(crate) use using_join::UsingJoins;
pub use variable::{Shape, Variable};

use crate::tree::{ColumnRef, Expr, ModifyingTable, Query, SourceId, Statement, Step};
use crate::{TableLock, TableLockMode};
use celldb_sql_catalog::{Bindings, Catalog, ColumnId, Oid, TypeDescriptor};

pub struct Binder<'a> {
    catalog: &'a Catalog,
    pub parameters: Parameters,
    /// One for each enclosing query, innermost last.
    scopes: Vec<Scope>,
    /// The common tables that a name can refer to, innermost last.
    visible_tables: Vec<VisibleTable>,
    modifying_tables: Vec<ModifyingTable>,
    /// Present while a statement is bound. See [`Statement::function_queries`].
    function_queries: Option<BTreeMap<SourceId, Query>>,
    aliases: BTreeMap<SourceId, Arc<str>>,
    /// The functions whose bodies are being bound.
    inlined_function_ids: Vec<Oid>,
    next_source_id: SourceId,
    size: TreeSize,
    /// The bindings of the text that is being bound. Empty unless that is a stored definition.
    pub bindings: Arc<Bindings>,
    /// The text is bound only to be printed, so the refusals of its comparisons do not apply.
    pub is_printing: bool,
    /// The trigger whose transition tables the statement can read.
    pub trigger_id: Option<Oid>,
    /// Enables [`Findings::refused_call`].
    pub probes_calls: bool,
    /// Nonzero inside an operand that a preceding constant may leave unevaluated.
    conditional_depth: usize,
    /// The number of enclosing subqueries that are part of an expression.
    subquery_depth: usize,
    /// The outer-joined subqueries whose whole row is used, and which need an output that tells
    /// whether it exists.
    marked_sources: Vec<SourceId>,
    /// The functions in `FROM` that return the rows of a table or a view, each with that relation.
    row_type_sources: Vec<(SourceId, Oid)>,
    /// The index of each row parameter of PL/pgSQL, and the variable that holds its current value.
    row_parameters: Vec<(usize, SourceId)>,

    /// The outputs of subqueries that are records with known fields.
    record_outputs: Vec<(ColumnRef, Vec<(String, TypeDescriptor)>)>,
    /// The outputs of subqueries that are arrays of rows, each with the relation of those rows.
    row_arrays: Vec<(ColumnRef, Oid)>,
    /// The same for the fields of `record` variables, by the index of their parameters.
    row_array_parameters: BTreeMap<usize, Oid>,
    /// The address of the `*` of the enclosing `EXISTS (SELECT * ...)`, whose columns affect no result.
    unused_star_address: Option<usize>,
    /// The statement refers to `ctid`.
    has_row_identifier: bool,
    /// The number of records that have a field such as a `regclass`, which they would print as an OID.
    object_record_count: usize,
    /// The statement collects values of a domain or a row type in an array, which has no such type.
    has_nominal_array: bool,
    /// A `COLLATE` that has been bound has another case mapping than the database.
    overrides_case_mapping: bool,
    access: access::AccessState,
    pub findings: Findings,
}

/// What a statement turned out to use and do.
#[derive(Debug, Default)]
pub struct Findings {
    pub usage: Usage,
    pub tables: TableUse,
    /// The row types of the relations whose columns it uses through `*` or as a whole row.
    pub row_type_oids: BTreeSet<Oid>,
    /// The [columns](celldb_sql_catalog::get_column_lookup_id) that it has searched for in relations
    /// that lack them.
    pub lookup_ids: BTreeSet<Oid>,
    pub locks_rows: bool,
    /// The error of the first privilege that the statement lacks. Each execution must raise it.
    pub denial: Option<SqlError>,
    /// A policy or a security barrier hides rows, which the estimates of the plan could reveal.
    pub hides_rows: bool,
    /// The procedure of `CALL`, which is bound as the query of its input arguments.
    pub procedure_id: Option<Oid>,
    pub calls_user_function: bool,
    /// The statement reads a view, also through a policy, which `usage` omits.
    pub reads_view: bool,
    /// The statement calls a volatile function of the user, which may write or lock rows.
    pub calls_writing_function: bool,
    /// Parameters cannot replace the literals, because expressions must be recognized as equal: for
    /// a partial or an expression index, or as sort or group keys.
    pub needs_literals: bool,
    /// Calls on constants and parameters that may fail. PostgreSQL computes them while planning,
    /// so it raises their errors even if no row needs their values.
    pub eager_calls: Vec<Expr>,
    /// The error of the first call whose constant arguments are not supported.
    pub refused_call: Option<SqlError>,
}

/// The tables that a statement reads and writes, those behind views included.
#[derive(Clone, Debug, Default)]
pub struct TableUse {
    pub scanned: BTreeSet<Oid>,
    pub written: BTreeSet<Oid>,
    /// The tables to which `FOR UPDATE` or one of its weaker forms applies.
    pub locked: BTreeSet<Oid>,
}

impl TableUse {
    /// Returns whether the statement writes or locks rows, and only those of temporary tables.
    pub fn changes_only_temporary_tables(&self, catalog: &Catalog) -> bool {
        let mut table_ids = self.written.iter().chain(&self.locked).peekable();
        table_ids.peek().is_some() && table_ids.all(|&id| catalog.is_temporary(id))
    }

    /// Returns one lock for each table, the strongest ones first.
    fn list_locks(&self) -> Vec<TableLock> {
        let groups = [
            (&self.written, TableLockMode::RowExclusive),
            (&self.locked, TableLockMode::RowShare),
            (&self.scanned, TableLockMode::AccessShare),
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
pub struct Usage {
    /// Relations, types, functions and extensions.
    pub object_ids: BTreeSet<Oid>,
    pub table_columns: BTreeSet<(Oid, ColumnId)>,
    /// The value of a literal depends on the time or the time zone.
    pub has_time_literals: bool,
    /// An argument does not have the type of its parameter, so a new overload could match better.
    pub has_converted_arguments: bool,
    pub has_enum_literals: bool,
    /// By character position. Recorded only if it is not `None`.
    pub names: Option<BTreeMap<u32, NameUse>>,
    /// Recorded only if `names` is.
    pub relation_references: Vec<RelationReference>,
    /// Recorded only if it is not `None`.
    pub citext_uses: Option<Box<citext_use::CitextUses>>,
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
            modifying_tables: Vec::new(),
            function_queries: None,
            aliases: BTreeMap::new(),
            inlined_function_ids: Vec::new(),
            next_source_id: SourceId::FIRST_ALLOCATED,
            size: TreeSize::default(),
            bindings: Arc::default(),
            is_printing: false,
            trigger_id: None,
            probes_calls: false,
            conditional_depth: 0,
            subquery_depth: 0,
            marked_sources: Vec::new(),
            row_type_sources: Vec::new(),
            row_parameters: Vec::new(),

            record_outputs: Vec::new(),
            row_arrays: Vec::new(),
            row_array_parameters: BTreeMap::new(),
            unused_star_address: None,
            has_row_identifier: false,
            object_record_count: 0,
            has_nominal_array: false,
            overrides_case_mapping: false,
            access: access::AccessState::new(catalog),
            findings: Findings::default(),
        }
    }

    /// Binds a query, `INSERT`, `UPDATE`, `DELETE`, `MERGE` or `CALL`.
    pub fn bind_statement(&mut self, statement: &ast::Statement) -> SqlResult<Statement> {
        self.function_queries = Some(BTreeMap::new());
        self.access.is_enabled = !self.catalog.is_unrestricted();
        let with = get_with_clause(statement).map(|with| self.bind_with(with, true)).transpose()?;
        let main = match statement {
            ast::Statement::Query(query) => {
                let query = self.bind_query_body(query, None)?;
                Step::Query(self.resolve_unknown_columns(query)?)
            }
            ast::Statement::Call(call) => Step::Query(self.bind_procedure_call(call)?),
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
        Ok(Statement {
            common_tables: with.map(|with| self.finish_with(with)).unwrap_or_default(),
            modifying_tables: std::mem::take(&mut self.modifying_tables),
            main,
            aliases: self.aliases.clone(),
            function_queries: self.function_queries.take().unwrap_or_default(),
            table_locks: self.findings.tables.list_locks(),
        })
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
