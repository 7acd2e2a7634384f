//! Compiled statements.

mod cache;
mod normalize;
mod preparation;
mod redaction;
mod row_insert;

use std::fmt;
use std::sync::{Arc, OnceLock};

use celldb_sql_binder::bind::Recording;
use celldb_sql_binder::{Binder, Parameters, TableUse};
use celldb_sql_catalog::{Bindings, Catalog, Item, Oid, ResultColumn};
use celldb_sql_parser::ast::{
    AlterAction, ChannelCommand, CopyTarget, Deferral, Definition, QualifiedName, Statement,
};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};
use celldb_transaction::TableLock;

pub use self::cache::PlanCache;
pub use self::normalize::is_data_statement;
pub use self::preparation::SchemaStamp;
pub use self::redaction::redact_literals;
pub use self::row_insert::{compile_row_insert, compile_row_insert_completion};
use crate::ddl;
use crate::statement::DataStatement;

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

/// A statement compiled against one catalog. It is immutable and holds nothing of a session or a
/// database, so every database with an equal catalog can share it.
pub struct Plan {
    source: PlanSource,
    catalog: Arc<Catalog>,
    kind: PlanKind,
    command: &'static str,
    parameter_types: Vec<Type>,
    described_types: Vec<Type>,
    row_parameters: Vec<(usize, ResultColumn)>,
    columns: Vec<ResultColumn>,
    tables: TableUse,
    /// The locks on the relations that DDL or `LOCK TABLE` names.
    named_locks: Vec<TableLock>,
    returns_rows: bool,
    writes_rows: bool,
    locks_rows: bool,
    needs_literals: bool,
    has_foldable_parameters: OnceLock<bool>,
    has_time_literals: bool,
    has_converted_arguments: bool,
    has_enum_literals: bool,
    /// Computed by the first [`Plan::write_conversions`].
    recording: OnceLock<Box<Recording>>,
    /// See [`Plan::keep_enum_values`].
    enum_literals: Option<Arc<Bindings>>,
}

impl fmt::Debug for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Plan").field(&self.source).finish()
    }
}

/// What a plan is compiled from.
#[derive(Debug)]
enum PlanSource {
    Statement(Arc<Statement>),
    RowInsert(CopyTarget),
    RowInsertCompletion(CopyTarget),
}

pub(crate) enum PlanKind {
    Data(Box<DataStatement>),
    /// `arguments` is the query of the procedure's inputs.
    Call {
        procedure_id: Oid,
        arguments: Box<DataStatement>,
    },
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
    catalog: &Arc<Catalog>,
) -> SqlResult<Arc<Plan>> {
    Plan::new(Arc::new(statement.clone()), declared_types, catalog).map(Arc::new)
}

impl Plan {
    pub(crate) fn new(
        statement: Arc<Statement>,
        declared_types: &[Type],
        catalog: &Arc<Catalog>,
    ) -> SqlResult<Self> {
        Self::with_bindings(statement, declared_types, catalog, None)
    }

    fn with_bindings(
        statement: Arc<Statement>,
        declared_types: &[Type],
        catalog: &Arc<Catalog>,
        enum_literals: Option<Arc<Bindings>>,
    ) -> SqlResult<Self> {
        let create = |kind, command, writes_rows| Self {
            source: PlanSource::Statement(Arc::clone(&statement)),
            catalog: Arc::clone(catalog),
            kind,
            command,
            parameter_types: declared_types.to_vec(),
            described_types: declared_types.to_vec(),
            row_parameters: Vec::new(),
            columns: Vec::new(),
            tables: TableUse::default(),
            named_locks: Vec::new(),
            returns_rows: false,
            writes_rows,
            locks_rows: false,
            needs_literals: false,
            has_foldable_parameters: OnceLock::new(),
            has_time_literals: false,
            has_converted_arguments: false,
            has_enum_literals: false,
            recording: OnceLock::new(),
            enum_literals: enum_literals.clone(),
        };
        let command = match &*statement {
            Statement::Query(_) => "SELECT",
            Statement::Insert(_) => "INSERT",
            Statement::Update(_) => "UPDATE",
            Statement::Delete(_) => "DELETE",
            Statement::Merge(_) => "MERGE",
            Statement::Call(_) => "CALL",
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
        let catalog = &Arc::new(catalog.track_reads());
        let mut binder =
            Binder::new(catalog, Parameters::new(declared_types).resolve_domains(catalog));
        if let Some(bindings) = &enum_literals {
            binder.bindings = Arc::clone(bindings);
        }
        let bound = binder.bind_statement(&statement)?;
        binder.check_parameter_domains()?;
        let (parameter_types, mut columns) =
            (binder.parameters.get_types()?, bound.main.get_columns().to_vec());
        let data = Box::new(DataStatement::new(bound, &binder, catalog)?);
        let Binder { parameters, findings, .. } = binder;
        let writes_rows = data.writes_rows() || findings.calls_writing_function;
        let kind = match findings.procedure_id {
            Some(procedure_id) => {
                let procedure = catalog.get_function(procedure_id)?;
                columns = procedure.get_columns(catalog);
                columns.truncate(procedure.get_outputs().count());
                PlanKind::Call { procedure_id, arguments: data }
            }
            None => PlanKind::Data(data),
        };
        catalog.describe_fields(&mut columns);
        let (row_indexes, mut row_columns): (Vec<_>, Vec<_>) = (parameters.list_row_types())
            .map(|(index, row_type)| (index, ResultColumn::from_type("", row_type)))
            .unzip();
        catalog.describe_fields(&mut row_columns);
        Ok(Self {
            parameter_types,
            described_types: parameters.get_described_types(),
            row_parameters: row_indexes.into_iter().zip(row_columns).collect(),
            returns_rows: matches!(*statement, Statement::Query(_)) || !columns.is_empty(),
            columns,
            tables: findings.tables,
            locks_rows: findings.locks_rows,
            has_time_literals: findings.usage.has_time_literals,
            has_converted_arguments: findings.usage.has_converted_arguments,
            has_enum_literals: findings.usage.has_enum_literals,
            needs_literals: findings.needs_literals,
            ..create(kind, command, writes_rows)
        })
    }

    /// Compiles the statement again for a newer `catalog`, with the same parameter types,
    /// search path and role.
    pub fn recompile(&self, catalog: &Arc<Catalog>) -> SqlResult<Arc<Plan>> {
        let catalog = &Arc::clone(catalog).with_scope_of(&self.catalog);
        match &self.source {
            PlanSource::Statement(statement) => {
                let (statement, types) = (Arc::clone(statement), &self.described_types);
                Self::with_bindings(statement, types, catalog, self.enum_literals.clone())
                    .map(Arc::new)
            }
            PlanSource::RowInsert(copy) => compile_row_insert(copy, catalog),
            PlanSource::RowInsertCompletion(copy) => row_insert::compile_completion(copy, catalog),
        }
    }

    pub fn get_catalog(&self) -> &Arc<Catalog> {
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

    /// Returns the fields of the parameter `index`, if a client sees it as a row type. Its value is text.
    pub fn find_row_parameter(&self, index: usize) -> Option<&ResultColumn> {
        let position = self.row_parameters.binary_search_by_key(&index, |entry| entry.0).ok()?;
        Some(&self.row_parameters[position].1)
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
            PlanKind::Data(data) => data.writes_rows(),
            _ => self.is_ddl(),
        }
    }

    /// Returns whether a read-only transaction may run the statement, although it writes or locks rows.
    pub fn changes_only_temporary_tables(&self) -> bool {
        match &self.kind {
            PlanKind::Data(_) => self.tables.changes_only_temporary_tables(&self.catalog),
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

    /// Returns whether the statement can run as a [`Portal`](crate::Portal).
    pub fn is_suspendable(&self) -> bool {
        self.is_data_statement() && !self.always_writes()
    }

    /// Returns whether the statement neither writes nor locks rows. It may advance sequences.
    pub fn is_read_only(&self) -> bool {
        !self.writes_rows && !self.locks_rows
    }

    /// Returns whether the statement may change the catalog, other than through a block that it runs.
    pub fn is_ddl(&self) -> bool {
        self.writes_rows && !self.is_data_statement() && !self.is_block()
    }

    /// Returns whether the statement is `DO` or `CALL`.
    pub fn is_block(&self) -> bool {
        matches!(self.kind, PlanKind::Call { .. })
            || matches!(self.find_definition(), Some(Definition::Do(_)))
    }

    /// Returns whether the statement is a query or a modification.
    pub fn is_data_statement(&self) -> bool {
        matches!(self.kind, PlanKind::Data(_))
    }

    /// Returns whether the statement may run a block, a trigger or a function of the user's.
    pub fn may_run_functions(&self) -> bool {
        self.is_block() || matches!(&self.kind, PlanKind::Data(data) if data.may_run_functions)
    }

    /// Returns whether the statement or one of its policies reads a view.
    pub fn reads_view(&self) -> bool {
        matches!(&self.kind, PlanKind::Data(data) if data.reads_view)
    }

    /// Returns whether the statement reads rows only to check a constraint that writers already obey.
    pub fn only_validates_rows(&self) -> bool {
        let is_validation = |action: &_| matches!(action, AlterAction::ValidateConstraint(_));
        matches!(self.find_definition(), Some(Definition::Alter { actions, .. }) if actions.iter().all(is_validation))
    }

    fn find_statement(&self) -> Option<&DataStatement> {
        if let PlanKind::Data(statement) = &self.kind { Some(statement) } else { None }
    }

    fn find_definition(&self) -> Option<&Definition> {
        if let PlanKind::Definition(definition) = &self.kind { Some(definition) } else { None }
    }

    /// Returns the table locks with which the statement begins.
    pub fn get_table_locks(&self) -> &[TableLock] {
        match &self.kind {
            PlanKind::Data(data) => &data.table_locks,
            _ => &self.named_locks,
        }
    }

    /// Returns whether the plan is from [`compile_row_insert`].
    pub fn is_row_insert(&self) -> bool {
        matches!(self.source, PlanSource::RowInsert(_))
    }

    pub(crate) fn get_kind(&self) -> &PlanKind {
        &self.kind
    }

    pub(crate) fn needs_literals(&self) -> bool {
        let (PlanKind::Data(data), false) = (&self.kind, self.needs_literals) else { return true };
        // Planning may yield to another session that prepares the same statement.
        let is_foldable = self
            .has_foldable_parameters
            .get()
            .copied()
            .unwrap_or_else(|| data.has_foldable_parameters());
        *self.has_foldable_parameters.get_or_init(|| is_foldable)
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
            .filter(|(table, constraint)| is_searched(table.id) && constraint.get_name() == name)
            .map(|(table, constraint)| {
                (catalog.list_constraint_ids(table, constraint), constraint.get_deferral())
            });
        let triggers = catalog
            .get_triggers()
            .filter(|trigger| trigger.name == *name && is_searched(trigger.table_id))
            .filter_map(|trigger| {
                let copies =
                    catalog.list_inherited_items(trigger.table_id, Item::Object(trigger.id));
                let ids = copies.iter().map(|(_, item)| item.get_object_id()).chain([trigger.id]);
                Some((ids.collect(), trigger.deferral?))
            });
        let matches: Vec<_> = constraints.chain(triggers).collect();
        if matches.is_empty() {
            return Err(sql_error!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist"));
        }
        if is_deferred && matches.iter().any(|&(_, deferral)| deferral == Deferral::NotDeferrable) {
            return Err(sql_error!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable"));
        }
        ids.extend(matches.into_iter().flat_map(|(ids, _)| ids));
    }
    Ok(ids)
}
