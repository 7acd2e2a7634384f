//! Compiled statements.

mod explain;
mod key_search;
mod preparation;
mod row_insert;

use std::cell::OnceCell;
use std::fmt;
use std::rc::Rc;

use celldb_sql_parser::ast::{
    AlterAction, ChannelCommand, CopyTarget, Deferral, Definition, QualifiedName, Statement,
};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

use self::key_search::AccessHints;
pub use self::key_search::{KeyField, KeySearch};
pub use self::row_insert::{compile_row_insert, compile_row_insert_completion};
use crate::bind::{Binder, Parameters, Recording, TableUse};
use crate::catalog::{Bindings, Catalog, Oid, TypeDescriptor};
use crate::execute::Program;
use crate::tree::Expr;
use crate::{TableLock, TableLockMode, ddl};

/// One column of a statement's result, as a `RowDescription` message reports it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    pub name: String,
    pub data_type: Type,
    pub type_modifier: i32,
    /// The OID of the column's domain, or of the relation's row type that its records have.
    pub nominal_oid: Option<u32>,
    /// The table or view that the column comes from, or 0.
    pub table_oid: u32,
    pub column_number: i16,
}

impl ResultColumn {
    pub(crate) fn new(name: &str, expr: &Expr) -> Self {
        Self::from_type(name, expr.get_type())
    }

    pub(crate) fn from_type(name: &str, descriptor: impl Into<TypeDescriptor>) -> Self {
        let TypeDescriptor { data_type, type_modifier, nominal_oid } = descriptor.into();
        Self {
            name: name.to_owned(),
            data_type,
            type_modifier,
            nominal_oid,
            table_oid: 0,
            column_number: 0,
        }
    }

    pub(crate) fn get_type(&self) -> TypeDescriptor {
        let Self { data_type, type_modifier, nominal_oid, .. } = *self;
        TypeDescriptor { data_type, type_modifier, nominal_oid }
    }

    /// Returns the OID that a `RowDescription` has. For a domain it is that of the base type.
    pub fn get_type_oid(&self) -> u32 {
        self.nominal_oid
            .filter(|_| self.data_type == Type::Record)
            .unwrap_or(self.data_type.get_oid())
    }
}

/// The outcome of a statement. Its text is that of a `CommandComplete` message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommandTag {
    pub command: &'static str,
    pub row_count: Option<u64>,
}

impl fmt::Display for CommandTag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.command, self.row_count) {
            ("INSERT", Some(row_count)) => write!(formatter, "INSERT 0 {row_count}"),
            (command, Some(row_count)) => write!(formatter, "{command} {row_count}"),
            (command, None) => formatter.write_str(command),
        }
    }
}

/// The stored rows on which a statement's result and writes depend, apart from its constraints.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Observation {
    /// It is an `INSERT` without `ON CONFLICT` that reads no table.
    Nothing,
    /// It reads only the table that it changes, and its command tag counts the changed rows.
    Target {
        /// `WHERE` and `RETURNING` read no column outside the unique keys.
        has_only_keys: bool,
        /// `WHERE` gives a value to each column of a unique key.
        is_single_row: bool,
    },
    Anything,
}

/// A statement compiled against one catalog. It is immutable and holds nothing of a session or a
/// database, so every database with an equal catalog can share it.
#[derive(Debug)]
pub struct Plan {
    source: PlanSource,
    catalog: Rc<Catalog>,
    kind: PlanKind,
    command: &'static str,
    parameter_types: Vec<Type>,
    described_types: Vec<Type>,
    columns: Vec<ResultColumn>,
    tables: TableUse,
    /// The locks on the relations that DDL or `LOCK TABLE` names.
    named_locks: Vec<TableLock>,
    hints: AccessHints,
    returns_rows: bool,
    writes_rows: bool,
    locks_rows: bool,
    calls_locking_function: bool,
    has_effects_per_row: bool,
    needs_literals: bool,
    has_time_literals: bool,
    has_converted_arguments: bool,
    /// Computed by the first [`Plan::write_conversions`].
    recording: OnceCell<Box<Recording>>,
    /// See [`Plan::keep_enum_values`].
    enum_literals: Option<Rc<Bindings>>,
}

/// What a plan is compiled from.
#[derive(Debug)]
enum PlanSource {
    Statement(Rc<Statement>),
    RowInsert(CopyTarget),
    RowInsertCompletion,
}

#[derive(Debug)]
pub(crate) enum PlanKind {
    Program(Program),
    Definition(Box<Definition>),
    Channel(ChannelCommand),
    /// `constraint_ids` is `None` for `ALL`.
    SetConstraints {
        constraint_ids: Option<Vec<Oid>>,
        is_deferred: bool,
    },
    LockTables {
        should_wait: bool,
    },
}

/// Compiles `statement`. The type of a parameter is inferred if it is beyond the end of
/// `declared_types`, or declared as [`Type::Unknown`].
pub fn compile(
    statement: &Statement,
    declared_types: &[Type],
    catalog: &Rc<Catalog>,
) -> SqlResult<Rc<Plan>> {
    Plan::new(Rc::new(statement.clone()), declared_types, catalog).map(Rc::new)
}

impl Plan {
    pub(crate) fn new(
        statement: Rc<Statement>,
        declared_types: &[Type],
        catalog: &Rc<Catalog>,
    ) -> SqlResult<Self> {
        Self::with_bindings(statement, declared_types, catalog, None)
    }

    fn with_bindings(
        statement: Rc<Statement>,
        declared_types: &[Type],
        catalog: &Rc<Catalog>,
        enum_literals: Option<Rc<Bindings>>,
    ) -> SqlResult<Self> {
        let create = |kind, command, writes_rows| Self {
            source: PlanSource::Statement(Rc::clone(&statement)),
            catalog: Rc::clone(catalog),
            kind,
            command,
            parameter_types: declared_types.to_vec(),
            described_types: declared_types.to_vec(),
            columns: Vec::new(),
            tables: TableUse::default(),
            named_locks: Vec::new(),
            hints: AccessHints::default(),
            returns_rows: false,
            writes_rows,
            locks_rows: false,
            calls_locking_function: false,
            has_effects_per_row: false,
            needs_literals: false,
            has_time_literals: false,
            has_converted_arguments: false,
            recording: OnceCell::new(),
            enum_literals: enum_literals.clone(),
        };
        let command = match &*statement {
            Statement::Query(_) => "SELECT",
            Statement::Insert(_) => "INSERT",
            Statement::Update(_) => "UPDATE",
            Statement::Delete(_) => "DELETE",
            Statement::Merge(_) => "MERGE",
            Statement::Definition(definition) => {
                let writes_rows = !matches!(**definition, Definition::Maintain { .. });
                let kind = PlanKind::Definition(definition.clone());
                return Ok(Self {
                    named_locks: ddl::list_named_locks(definition, catalog),
                    ..create(kind, ddl::get_command(definition), writes_rows)
                });
            }
            Statement::Channel(command) => {
                let tag = match command {
                    ChannelCommand::Listen(_) => "LISTEN",
                    ChannelCommand::Unlisten(_) => "UNLISTEN",
                    ChannelCommand::Notify { .. } => "NOTIFY",
                };
                return Ok(create(PlanKind::Channel(command.clone()), tag, false));
            }
            Statement::SetConstraints { names, is_deferred } => {
                let constraint_ids = (!names.is_empty())
                    .then(|| resolve_constraints(names, *is_deferred, catalog))
                    .transpose()?;
                return Ok(create(
                    PlanKind::SetConstraints { constraint_ids, is_deferred: *is_deferred },
                    "SET CONSTRAINTS",
                    false,
                ));
            }
            Statement::Lock(lock) => {
                let kind = PlanKind::LockTables { should_wait: !lock.is_nowait };
                return Ok(Self {
                    named_locks: ddl::list_explicit_locks(lock, catalog)?,
                    ..create(kind, "LOCK TABLE", false)
                });
            }
            Statement::Copy(_) | Statement::Transaction(_) | Statement::Session(_) => {
                return Err(SqlError::internal("the session must execute this statement itself"));
            }
        };
        let mut binder =
            Binder::new(catalog, Parameters::new(declared_types).resolve_domains(catalog));
        if let Some(bindings) = &enum_literals {
            binder.bindings = Rc::clone(bindings);
        }
        let bound = binder.bind_statement(&statement)?;
        binder.check_parameter_domains()?;
        let Binder { parameters, findings, .. } = binder;
        let (parameter_types, columns) =
            (parameters.get_types()?, bound.main.get_columns().to_vec());
        let hints = AccessHints::new(&bound, catalog);
        let mut program = Program::new(bound, findings.eager_calls, catalog)?;
        if !findings.calls_user_function && !findings.tables.scans_written_table() {
            program.allow_streaming();
        }
        let writes_rows = program.writes_rows() || findings.calls_writing_function;
        Ok(Self {
            parameter_types,
            described_types: parameters.get_described_types(),
            returns_rows: matches!(*statement, Statement::Query(_)) || !columns.is_empty(),
            columns,
            tables: findings.tables,
            hints,
            locks_rows: findings.locks_rows,
            calls_locking_function: findings.calls_locking_function,
            has_effects_per_row: findings.has_effects_per_row && !program.writes_rows(),
            has_time_literals: findings.usage.has_time_literals,
            has_converted_arguments: findings.usage.has_converted_arguments,
            needs_literals: findings.needs_literals
                || (findings.has_constant_case && findings.calls_writing_function),
            ..create(PlanKind::Program(program), command, writes_rows)
        })
    }

    /// Compiles the statement again for a newer `catalog`, with the same parameter types and
    /// search path.
    pub fn recompile(&self, catalog: &Rc<Catalog>) -> SqlResult<Rc<Plan>> {
        let catalog = &catalog
            .replace_search_path(self.catalog.get_search_path())
            .map_or_else(|| Rc::clone(catalog), Rc::new);
        match &self.source {
            PlanSource::Statement(statement) => {
                let (statement, types) = (Rc::clone(statement), &self.described_types);
                Self::with_bindings(statement, types, catalog, self.enum_literals.clone())
                    .map(Rc::new)
            }
            PlanSource::RowInsert(copy) => compile_row_insert(copy, catalog),
            PlanSource::RowInsertCompletion => compile_row_insert_completion(catalog),
        }
    }

    pub fn get_catalog(&self) -> &Rc<Catalog> {
        &self.catalog
    }

    /// Returns the first words of the command tag.
    pub fn get_command(&self) -> &'static str {
        self.command
    }

    /// Returns the types of the parameters' values.
    pub fn get_parameter_types(&self) -> &[Type] {
        &self.parameter_types
    }

    /// Returns the types that a client sees, and that declare the same parameters again. A domain
    /// is the [`Type::Enum`] with its OID, as [`Type::from_oid`] gives for any user-defined type.
    pub fn get_described_types(&self) -> &[Type] {
        &self.described_types
    }

    pub fn get_columns(&self) -> &[ResultColumn] {
        &self.columns
    }

    /// Returns whether the statement has a result set, which may have no columns.
    pub fn returns_rows(&self) -> bool {
        self.returns_rows
    }

    /// Returns whether the statement may write a table or the catalog.
    pub fn writes_rows(&self) -> bool {
        self.writes_rows
    }

    /// Returns whether the statement itself writes, as opposed to a function or a block that it runs.
    pub fn always_writes(&self) -> bool {
        match &self.kind {
            PlanKind::Program(program) => program.writes_rows(),
            _ => self.is_ddl(),
        }
    }

    /// Returns whether a read-only transaction may run the statement, although it writes or locks rows.
    pub fn changes_only_temporary_tables(&self) -> bool {
        match &self.kind {
            PlanKind::Program(_) => self.tables.changes_only_temporary_tables(&self.catalog),
            PlanKind::Definition(definition) => {
                matches!(&**definition, Definition::Drop(objects) if objects.is_internal)
            }
            _ => false,
        }
    }

    /// Returns whether the statement has `FOR UPDATE` or one of its weaker forms.
    pub fn locks_rows(&self) -> bool {
        self.locks_rows
    }

    /// Returns whether a function of the user's may take an advisory lock.
    pub fn calls_locking_function(&self) -> bool {
        self.calls_locking_function
    }

    /// Returns whether the statement is a query whose functions may have side effects for each row,
    /// so that it must compute no row that the client does not fetch.
    pub fn has_effects_per_row(&self) -> bool {
        self.has_effects_per_row
    }

    /// Returns whether the statement neither writes nor locks rows. It may advance sequences.
    pub fn is_read_only(&self) -> bool {
        !self.writes_rows && !self.locks_rows
    }

    /// Returns whether the statement may change the catalog, other than through a block that it runs.
    pub fn is_ddl(&self) -> bool {
        self.writes_rows && !self.is_data_statement() && !self.is_block()
    }

    /// Returns whether the statement is `DO`.
    pub fn is_block(&self) -> bool {
        matches!(self.find_definition(), Some(Definition::Do(_)))
    }

    /// Returns whether the statement is a query or a modification.
    pub fn is_data_statement(&self) -> bool {
        matches!(self.kind, PlanKind::Program(_))
    }

    /// Returns whether the statement may run a block, a trigger or a function of the user's.
    pub fn may_run_functions(&self) -> bool {
        self.is_block()
            || matches!(&self.kind, PlanKind::Program(program) if program.may_run_functions)
    }

    /// Returns whether the statement is a modification on which a concurrent change of any column
    /// outside the unique keys has no effect, unless it locks that row.
    pub fn observes_only_keys(&self) -> bool {
        use Observation::{Nothing, Target};
        matches!(self.get_observation(), Nothing | Target { has_only_keys: true, .. })
    }

    /// Returns the least row count with which a successful run depends only on what it has locked.
    pub fn find_self_locking_row_count(&self) -> Option<u64> {
        match self.get_observation() {
            Observation::Nothing => Some(0),
            Observation::Target { is_single_row: true, .. } => Some(1),
            _ => None,
        }
    }

    /// Returns whether two runs with equal results and row counts can write different rows or values,
    /// even if the rows that the first has locked are unchanged.
    pub fn may_hide_reads(&self) -> bool {
        self.get_observation() == Observation::Anything
    }

    fn get_observation(&self) -> Observation {
        let TableUse { scanned, scanned_by_arguments, .. } = &self.tables;
        match &self.kind {
            PlanKind::Program(program) => {
                program.get_observation(!scanned.is_empty() || !scanned_by_arguments.is_empty())
            }
            _ => Observation::Anything,
        }
    }

    /// Returns whether the statement reads rows only to check a constraint that writers already obey.
    pub fn only_validates_rows(&self) -> bool {
        let is_validation = |action: &_| matches!(action, AlterAction::ValidateConstraint(_));
        matches!(self.find_definition(), Some(Definition::Alter { actions, .. }) if actions.iter().all(is_validation))
    }

    fn find_definition(&self) -> Option<&Definition> {
        if let PlanKind::Definition(definition) = &self.kind { Some(definition) } else { None }
    }

    /// Returns the table locks with which the statement begins.
    pub fn get_table_locks(&self) -> &[TableLock] {
        match &self.kind {
            PlanKind::Program(program) => &program.table_locks,
            _ => &self.named_locks,
        }
    }

    /// Returns whether the statement may use a table that [`Plan::get_table_locks`] does not list.
    pub fn may_use_other_tables(&self) -> bool {
        let PlanKind::Program(program) = &self.kind else { return true };
        let is_written = |table_id| {
            program.table_locks.contains(&TableLock { table_id, mode: TableLockMode::RowExclusive })
        };
        program.may_run_functions
            || self.catalog.get_tables().any(|table| {
                let mut keys = table.foreign_keys.iter();
                keys.any(|key| is_written(table.id) || is_written(key.referenced_table_id))
            })
    }

    /// Returns whether the plan is from [`compile_row_insert`].
    pub fn is_row_insert(&self) -> bool {
        matches!(self.source, PlanSource::RowInsert(_))
    }

    /// Returns the SQLite queries that find the statement's rows, for inspection of their plans.
    pub fn get_sqlite_queries(&self) -> Vec<&str> {
        let PlanKind::Program(program) = &self.kind else { return Vec::new() };
        program.get_queries().map(|query| query.text.as_str()).collect()
    }

    pub(crate) fn get_tables(&self) -> &TableUse {
        &self.tables
    }

    pub(crate) fn get_kind(&self) -> &PlanKind {
        &self.kind
    }

    pub(crate) fn needs_literals(&self) -> bool {
        self.needs_literals
    }
}

/// Returns the deferrable constraints that `names` refer to.
fn resolve_constraints(
    names: &[QualifiedName],
    is_deferred: bool,
    catalog: &Catalog,
) -> SqlResult<Vec<Oid>> {
    let mut ids = Vec::new();
    for qualified_name @ QualifiedName { name, .. } in names {
        // Only the first schema that has the name counts.
        let constraint_tables = catalog
            .get_constraints()
            .filter(|(_, constraint)| constraint.get_name() == name)
            .map(|(table, _)| table.id);
        let trigger_tables = catalog
            .get_triggers()
            .filter(|trigger| trigger.name == *name && trigger.deferral.is_some())
            .map(|trigger| trigger.table_id);
        let find_index = |table_id| catalog.find_search_index(table_id, qualified_name);
        let first_index = constraint_tables.chain(trigger_tables).filter_map(find_index).min();
        let is_searched = |table_id| first_index.is_some() && find_index(table_id) == first_index;
        let constraints = catalog
            .get_constraints()
            .filter_map(|(table, constraint)| is_searched(table.id).then_some(constraint))
            .filter(|constraint| constraint.get_name() == name)
            .map(|constraint| {
                (
                    constraint.get_id(),
                    constraint.as_foreign_key().map_or(Deferral::NotDeferrable, |key| key.deferral),
                )
            });
        let triggers = catalog
            .get_triggers()
            .filter(|trigger| trigger.name == *name && is_searched(trigger.table_id))
            .filter_map(|trigger| Some((trigger.id, trigger.deferral?)));
        let matches: Vec<_> = constraints.chain(triggers).collect();
        if matches.is_empty() {
            return Err(sql_error!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist"));
        }
        if is_deferred && matches.iter().any(|&(_, deferral)| deferral == Deferral::NotDeferrable) {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable"));
        }
        ids.extend(matches.into_iter().map(|(id, _)| id));
    }
    Ok(ids)
}
