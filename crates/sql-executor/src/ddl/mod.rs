//! Runs data definition statements.
//!
//! A statement edits a copy of the catalog and the stored trees together, and saves the catalog
//! last. Both are pages of the database, so the caller's rollback undoes a failed statement.

mod aggregate;
mod alter;
mod authorization;
mod column;
mod column_type;
mod comment;
mod commit_action;
mod composite;
mod constraint;
mod database;
mod domain;
mod drop;
mod enum_type;
mod exclusion;
mod expression;
mod extension_use;
mod foreign_key;
mod function;
mod function_options;
mod grant;
mod identity;
mod index;
mod index_build;
mod like;
mod locking;
mod materialized_view;
mod naming;
mod opened_tables;
mod operator_class;
mod ownership;
mod partition;
mod physical;
mod policy;
mod publication;
mod reload;
mod rename;
mod rewrite;
mod role;
mod schema;
mod sequence;
mod table;
mod trigger;
mod truncate;
mod type_usage;
mod validation;
mod view;
mod whole_row;

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_binder::{system_catalog, tree::Expr};
use celldb_sql_catalog::{Catalog, Oid, Relation, Table};
use celldb_sql_parser::ast::{
    CodeObject, Definition, ObjectKind, QualifiedName, RoutineKind, Statement,
};
use celldb_sql_types::{SqlError, SqlResult, SqlState, Value, sql_error};
use celldb_transaction::{RowStore, TableLockMode, TableSchema};

pub(crate) use self::commit_action::find_skipped_temporary_table;
pub use self::commit_action::list_commit_statements;
pub(crate) use self::locking::{list_explicit_locks, list_named_locks, lock_tables_explicitly};
pub(crate) use self::opened_tables::OpenedTables;
pub(crate) use self::reload::list_reload_failures;
use crate::environment::Environment;
use crate::procedural::RunningStatement;
use crate::statement::CompiledExpressions;
use crate::{CommandTag, ExecutorState, Host, create_table_schema};

/// Bounds the steps that compare each element of a statement with the others.
const MAX_LIST_LENGTH: usize = 4096;

/// The state of one running statement.
struct SchemaEditor<'a> {
    catalog: Arc<Catalog>,
    /// The catalog before the statement.
    previous: &'a Catalog,
    /// The mode in which the statement locks the tables that it changes.
    lock_mode: TableLockMode,
    opened_tables: Rc<OpenedTables>,
    /// The statement that has called the function which runs this one.
    running_statement: Option<&'a RunningStatement<'a>>,
    store: &'a dyn RowStore,
    state: &'a ExecutorState,
    host: &'a dyn Host,
    /// See [`Environment::is_reload_check`].
    is_reload_check: bool,
}

/// Returns the command tag of `definition`.
pub(crate) fn get_command(definition: &Definition) -> &'static str {
    match definition {
        Definition::Access(command) => command.get_command(),
        Definition::CreateSchema { .. } => "CREATE SCHEMA",
        Definition::CreateTable(_) => "CREATE TABLE",
        Definition::CreateTableAs(_) => "CREATE TABLE AS",
        Definition::CreateIndex(_) => "CREATE INDEX",
        Definition::CreateSequence { .. } => "CREATE SEQUENCE",
        Definition::CreateView(_) => "CREATE VIEW",
        Definition::CreateMaterializedView { .. } => "CREATE MATERIALIZED VIEW",
        Definition::Refresh { .. } => "REFRESH MATERIALIZED VIEW",
        Definition::CreateComposite { .. } | Definition::CreateEnum { .. } => "CREATE TYPE",
        Definition::CreateFunction(function) if function.kind == RoutineKind::Procedure => {
            "CREATE PROCEDURE"
        }
        Definition::CreateFunction(_) => "CREATE FUNCTION",
        Definition::CreateAggregate(_) => "CREATE AGGREGATE",
        Definition::AlterFunction { function, .. } => function_options::get_commands(function).0,
        Definition::CreateTrigger(_) => "CREATE TRIGGER",
        Definition::CreateExtension { .. } => "CREATE EXTENSION",
        Definition::CreateDomain { .. } => "CREATE DOMAIN",
        Definition::Reindex { .. } => "REINDEX",
        Definition::AddDomainCheck { .. } | Definition::SetCodeOwner(CodeObject::Domain(_), _) => {
            "ALTER DOMAIN"
        }
        Definition::SetCodeOwner(object, _) => function_options::get_commands(object).0,
        Definition::DropCode { objects, .. } => match objects.first() {
            Some(CodeObject::Trigger { .. }) => "DROP TRIGGER",
            Some(CodeObject::Extension(_)) => "DROP EXTENSION",
            Some(CodeObject::Domain(_)) => "DROP DOMAIN",
            object => object.map_or("DROP", |object| function_options::get_commands(object).1),
        },
        Definition::Do(_) => "DO",
        Definition::Publication(statement) => statement.get_command(),
        Definition::AlterDatabase { .. } => "ALTER DATABASE",
        Definition::Alter { kind, .. } => match kind {
            ObjectKind::Schema => "ALTER SCHEMA",
            ObjectKind::Table => "ALTER TABLE",
            ObjectKind::Index => "ALTER INDEX",
            ObjectKind::Sequence => "ALTER SEQUENCE",
            ObjectKind::View => "ALTER VIEW",
            ObjectKind::MaterializedView => "ALTER MATERIALIZED VIEW",
            ObjectKind::Type => "ALTER TYPE",
        },
        Definition::Drop(drop) => match drop.kind {
            ObjectKind::Schema => "DROP SCHEMA",
            ObjectKind::Table => "DROP TABLE",
            ObjectKind::Index => "DROP INDEX",
            ObjectKind::Sequence => "DROP SEQUENCE",
            ObjectKind::View => "DROP VIEW",
            ObjectKind::MaterializedView => "DROP MATERIALIZED VIEW",
            ObjectKind::Type => "DROP TYPE",
        },
        Definition::Truncate { .. } => "TRUNCATE TABLE",
        Definition::Comment { .. } => "COMMENT",
        Definition::Maintain { is_vacuum: true, .. } => "VACUUM",
        Definition::Maintain { is_vacuum: false, .. } => "ANALYZE",
    }
}

/// Runs `definition` on the catalog of `environment`. The caller loads the new
/// catalog afterwards, or rolls back after an error.
pub(crate) fn execute(definition: &Definition, environment: &Environment) -> SqlResult<CommandTag> {
    let catalog = environment.catalog;
    check_list_length(definition)?;
    database::check_column_collations(definition, catalog)?;
    if let Some(name) = find_skipped_temporary_table(definition, catalog) {
        SchemaEditor::new(environment).should_create_relation(name, true)?;
        return Ok(CommandTag { command: get_command(definition), row_count: None });
    }
    let editor = SchemaEditor {
        lock_mode: locking::select_mode(definition),
        ..SchemaEditor::new(environment)
    };
    let opened_tables = &environment.state.opened_tables;
    let outer_tables = opened_tables.replace(Some(Rc::clone(&editor.opened_tables)));
    let result = run_steps(definition, editor, environment);
    opened_tables.replace(outer_tables);
    result
}

fn run_steps(
    definition: &Definition,
    mut editor: SchemaEditor,
    environment: &Environment,
) -> SqlResult<CommandTag> {
    let catalog = environment.catalog;
    editor.authorize_definition(definition)?;
    if let Definition::Access(command) = definition {
        editor.end_blocking_sessions(command)?;
    }
    if !matches!(definition, Definition::Maintain { .. }) {
        let locks =
            partition::extend_locks(definition, list_named_locks(definition, catalog), catalog);
        environment.store.begin_definition(&locks, locking::is_temporary(definition, catalog))?;
    }
    editor.check_partition_restrictions(definition)?;
    let mut tag = CommandTag { command: get_command(definition), row_count: None };
    match definition {
        Definition::CreateSchema { name, if_not_exists, .. } => {
            editor.create_schema(name, *if_not_exists)?
        }
        Definition::CreateTable(table) => editor.create_table(table)?,
        Definition::CreateTableAs(table) => {
            if let Some(row_count) = editor.create_table_as(table)? {
                tag = CommandTag { command: "SELECT", row_count: Some(row_count) };
            }
        }
        Definition::CreateIndex(index) => editor.create_index(index)?,
        Definition::CreateSequence { name, options, if_not_exists } => {
            editor.create_sequence(name, options, *if_not_exists)?;
        }
        Definition::CreateMaterializedView { table, text } => {
            if let Some(row_count) = editor.create_materialized_view(table, text)? {
                tag = CommandTag { command: "SELECT", row_count: Some(row_count) };
            }
        }
        Definition::Refresh { name, is_concurrent, has_data } => {
            editor.refresh_view(name, *is_concurrent, *has_data)?
        }
        Definition::CreateView(view) => editor.create_view(view)?,
        Definition::CreateComposite { name, fields } => editor.create_composite(name, fields)?,
        Definition::CreateEnum { name, labels } => editor.create_enum(name, labels)?,
        Definition::Alter { kind, name, if_exists, actions } => {
            editor.alter_object(*kind, name, *if_exists, actions)?;
        }
        Definition::AlterDatabase { name, change } => editor.alter_database(name, change)?,
        Definition::CreateFunction(function) => editor.create_function(function)?,
        Definition::CreateAggregate(aggregate) => editor.create_aggregate(aggregate)?,
        Definition::AlterFunction { function, options } => {
            editor.alter_function(function, options)?
        }
        Definition::CreateTrigger(trigger) => editor.create_trigger(trigger)?,
        Definition::CreateExtension { name, if_not_exists } => {
            editor.create_extension(name, *if_not_exists)?
        }
        Definition::CreateDomain { name, column, constraints } => {
            editor.create_domain(name, column, constraints)?
        }
        Definition::AddDomainCheck { name, constraint } => editor.alter_domain(name, constraint)?,
        Definition::Reindex { name } => editor.reindex_relation(name)?,
        Definition::SetCodeOwner(object, owner) => {
            editor.change_owner(editor.resolve_code_object(object)?, owner)?
        }
        Definition::Access(command) => editor.run_access_command(command)?,
        Definition::DropCode { objects, if_exists, is_cascade } => {
            editor.drop_code_objects(objects, *if_exists, *is_cascade)?
        }
        Definition::Do(_) => return Err(SqlError::internal("the interpreter must run DO itself")),
        Definition::Drop(drop) => editor.drop_objects(drop)?,
        Definition::Publication(statement) => editor.run_publication_statement(statement)?,
        Definition::Truncate { tables, restarts_identity, is_cascade } => {
            editor.truncate_tables(tables, *restarts_identity, *is_cascade)?;
        }
        Definition::Comment { target, comment } => editor.set_comment(target, comment.clone())?,
        // Deleted rows leave no garbage, and the planner samples the tables itself.
        Definition::Maintain { tables, .. } => {
            tables.iter().try_for_each(|name| editor.resolve_relation(name).map(|_| ()))?;
        }
    }
    editor.update_partitions(definition, catalog)?;
    editor.opened_tables.check_no_refusal()?;
    editor.authorize_changes(definition, catalog)?;
    editor.update_security(definition, catalog)?;
    editor.lock_changed_objects(definition, catalog)?;
    editor.check_temporary_dependencies(catalog)?;
    if editor.catalog.is_edited() {
        environment.host.save_catalog(&editor.catalog, catalog)?;
    }
    editor.log_definition(definition, catalog);
    Ok(tag)
}

fn check_list_length(definition: &Definition) -> SqlResult<()> {
    let length = match definition {
        Definition::CreateTable(table) => table.elements.len().max(table.constraints.len()),
        Definition::CreateIndex(index) => index.keys.len() + index.included_columns.len(),
        Definition::CreateEnum { labels, .. } => labels.len(),
        Definition::Alter { actions, .. } => actions.len(),
        Definition::Drop(drop) => drop.names.len(),
        Definition::DropCode { objects, .. } => objects.len(),
        Definition::CreateDomain { constraints, .. } => constraints.len(),
        Definition::Truncate { tables, .. } => tables.len(),
        _ => 0,
    };
    if length > MAX_LIST_LENGTH {
        return Err(sql_error!(
            PROGRAM_LIMIT_EXCEEDED,
            "a list in the statement has {length} elements, and the limit is {MAX_LIST_LENGTH}"
        ));
    }
    Ok(())
}

impl<'a> SchemaEditor<'a> {
    fn new(environment: &Environment<'a>) -> Self {
        let Environment { catalog, host, store, state, running_statement, .. } = *environment;
        Self {
            catalog: Arc::clone(catalog),
            previous: catalog,
            lock_mode: TableLockMode::AccessExclusive,
            opened_tables: Rc::default(),
            running_statement,
            store,
            state,
            host,
            is_reload_check: false,
        }
    }

    fn edit_catalog(&mut self) -> &mut Catalog {
        Arc::make_mut(&mut self.catalog)
    }

    fn describe_table(&self, table: &Table) -> SqlResult<Arc<TableSchema>> {
        create_table_schema(table, &self.catalog)
    }

    /// The `expressions` may read the columns of `table`.
    fn compile_expressions(
        &self,
        expressions: &[Expr],
        table: &Table,
    ) -> SqlResult<CompiledExpressions> {
        CompiledExpressions::new(expressions, Some(table), &self.catalog)
    }

    /// Returns `error`, or sends it as a notice if the statement has `IF [NOT] EXISTS`.
    fn skip_or_fail(&self, should_skip: bool, mut error: SqlError) -> SqlResult<()> {
        if !should_skip {
            return Err(error);
        }
        if !error.message.contains("already exists") {
            error.state = SqlState::SUCCESSFUL_COMPLETION;
        }
        error.message.push_str(", skipping");
        error.position = None;
        self.host.send_notice(error);
        Ok(())
    }

    fn create_environment(&self) -> Environment<'_> {
        Environment {
            is_reload_check: self.is_reload_check,
            ..Environment::new(&self.catalog, self.host)
        }
    }

    fn send_notice(&self, message: String) {
        self.host.send_notice(SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message));
    }

    fn find_relation(&self, name: &QualifiedName) -> SqlResult<Option<Relation<'_>>> {
        celldb_sql_types::count_steps(32)?;
        if system_catalog::find_relation(name)?.is_some() {
            return Err(sql_error!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied: \"{}\" is a system catalog",
                name.name
            ));
        }
        Ok(self.catalog.find_relation(name))
    }

    fn resolve_relation(&self, name: &QualifiedName) -> SqlResult<Relation<'_>> {
        self.find_relation(name)?.ok_or_else(|| self.create_missing_error("relation", name))
    }

    fn resolve_table(&self, name: &QualifiedName) -> SqlResult<&Table> {
        match self.resolve_stored_relation(name)? {
            table if table.materialization.is_none() => Ok(table),
            view => Err(create_wrong_kind_error(Relation::Table(view), ObjectKind::Table)),
        }
    }

    /// Returns a table or a materialized view.
    fn resolve_stored_relation(&self, name: &QualifiedName) -> SqlResult<&Table> {
        match self.resolve_relation(name)? {
            Relation::Table(table) => Ok(table),
            relation => Err(create_wrong_kind_error(relation, ObjectKind::Table)),
        }
    }

    /// Every step of a statement starts here, so this is also where it yields or is cancelled.
    fn get_table(&self, id: Oid) -> SqlResult<&Table> {
        celldb_sql_types::check_interrupt()?;
        self.catalog.get_table(id)
    }

    /// Runs `statement` against a copy of the edited `catalog`, and returns its tag and its rows.
    fn run_statement(
        &self,
        statement: &Statement,
        catalog: Catalog,
    ) -> SqlResult<(CommandTag, Vec<Vec<Value>>)> {
        let plan = crate::compile(statement, &[], &Arc::new(catalog))?;
        let mut rows = Vec::new();
        let path = Some(&**self.catalog.get_search_path());
        let tag = crate::execute::execute_with_search_path(&plan, path, &[], self.host, &mut rows)?;
        Ok((tag, rows))
    }

    /// Returns the error for a missing relation, table, index, sequence, view, type or schema.
    fn create_missing_error(&self, noun: &str, name: &QualifiedName) -> SqlError {
        let state = match noun {
            "schema" => SqlState::INVALID_SCHEMA_NAME,
            "index" | "type" => SqlState::UNDEFINED_OBJECT,
            _ => SqlState::UNDEFINED_TABLE,
        };
        let error = SqlError::new(state, format!("{noun} \"{name}\" does not exist"));
        self.catalog.check_schema_exists(name).err().unwrap_or(error)
    }
}

fn create_wrong_kind_error(relation: Relation<'_>, expected_kind: ObjectKind) -> SqlError {
    let article = if expected_kind == ObjectKind::Index { "an" } else { "a" };
    let (name, noun) = (relation.get_name(), expected_kind.get_name());
    sql_error!(WRONG_OBJECT_TYPE, "\"{name}\" is not {article} {noun}")
}
