//! DDL in a body, and its effect on the calls and the statements that are running.
//!
//! A running call loads the catalog again before its next statement. A running statement keeps its
//! plan, so the tables that it can still reach must not change.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Object, Oid, Table};
use celldb_sql_parser::ast::Definition;
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::{TableLock, TableLockMode};

use super::compilation::remove_position;
use super::{Interpreter, ProceduralState};
use crate::environment::Environment;
use crate::{CommandTag, ddl};

/// Counts the changes, by bodies, of the two parts of a catalog.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct CatalogVersion {
    schema: u32,
    search_path: u32,
}

impl CatalogVersion {
    /// Returns a version whose schema is older than this one's.
    pub fn outdate_schema(self) -> Self {
        Self { schema: self.schema.wrapping_sub(1), ..self }
    }
}

pub(crate) struct RunningStatement<'a> {
    table_locks: &'a [TableLock],
    catalog: &'a Catalog,
    outer: Option<&'a RunningStatement<'a>>,
}

impl<'a> RunningStatement<'a> {
    pub fn new(table_locks: &'a [TableLock], environment: &Environment<'a>) -> Self {
        Self { table_locks, catalog: environment.catalog, outer: environment.running_statement }
    }

    pub fn check_not_in_use(&self, table_id: Oid) -> SqlResult<()> {
        if let Some(Object::Table(table)) = self.catalog.get_object(table_id) {
            // A statement reads the partitions of its table, and obeys the bounds of its ancestors.
            let ancestor_ids =
                Vec::from_iter(self.catalog.list_ancestors(table).map(|table| table.id));
            let writes_partition = |lock: &TableLock| {
                let written = self.catalog.get_table(lock.table_id).into_iter();
                lock.mode == TableLockMode::RowExclusive
                    && written
                        .flat_map(|table| self.catalog.list_ancestors(table))
                        .any(|table| table.id == table_id)
            };
            if self
                .table_locks
                .iter()
                .any(|lock| ancestor_ids.contains(&lock.table_id) || writes_partition(lock))
            {
                return Err(create_use_error(table));
            }
            if self.list_key_tables().iter().any(|id| ancestor_ids.contains(id)) {
                return Err(SqlError::unsupported(format!(
                    "changing table \"{}\" while foreign keys connect it to a table that a running statement writes",
                    table.name
                )));
            }
        }
        self.outer.map_or(Ok(()), |outer| outer.check_not_in_use(table_id))
    }

    /// Returns the tables that the checks and the referential actions of the statement can reach.
    fn list_key_tables(&self) -> BTreeSet<Oid> {
        let locks = self.table_locks.iter().filter(|lock| lock.mode == TableLockMode::RowExclusive);
        let (mut pending_ids, mut table_ids) =
            (Vec::from_iter(locks.map(|lock| lock.table_id)), BTreeSet::new());
        while let Some(id) = pending_ids.pop() {
            if let Ok(table) = self.catalog.get_table(id)
                && table_ids.insert(id)
            {
                pending_ids.extend(table.foreign_keys.iter().map(|key| key.referenced_table_id));
                let children = self.catalog.get_referencing_keys(id);
                pending_ids.extend(children.into_iter().map(|(child, _)| child.id));
                pending_ids.extend(self.catalog.list_partitions(id).map(|table| table.id));
            }
        }
        table_ids
    }
}

fn create_use_error(table: &Table) -> SqlError {
    sql_error!(
        OBJECT_IN_USE,
        "cannot change table \"{}\" because it is being used by active queries in this session",
        table.name
    )
}

impl ProceduralState {
    pub(super) fn record_search_path_change(&self) {
        let version = self.catalog_version.get();
        self.catalog_version
            .set(CatalogVersion { search_path: version.search_path.wrapping_add(1), ..version });
    }

    fn record_schema_change(&self) {
        let version = self.catalog_version.get();
        self.catalog_version
            .set(CatalogVersion { schema: version.schema.wrapping_add(1), ..version });
        self.has_changed_schema.set(true);
    }

    /// Follows the rollback of a block that began at `version`.
    pub(super) fn record_rollback_to(&self, version: CatalogVersion) {
        if self.catalog_version.get().schema != version.schema {
            self.record_schema_change();
        }
        if self.catalog_version.get().search_path != version.search_path {
            self.record_search_path_change();
        }
    }

    /// Refuses DDL in the functions that `run` calls. `context` names them in the error.
    pub(crate) fn forbid_definitions<T>(
        &self,
        context: &'static str,
        run: impl FnOnce() -> T,
    ) -> T {
        let outer_context = self.definition_refusal.replace(Some(context));
        let result = run();
        self.definition_refusal.set(outer_context);
        result
    }
}

/// Runs DDL. It edits a copy of the catalog, so the functions that it calls cannot run any.
pub(crate) fn run_definition(
    definition: &Definition,
    environment: &Environment,
) -> SqlResult<CommandTag> {
    let state = &environment.state.procedural;
    if let Some(context) = state.definition_refusal.get()
        && ddl::find_skipped_temporary_table(definition, environment.catalog).is_none()
    {
        return Err(SqlError::unsupported(format!("DDL in {context}")));
    }
    state.forbid_definitions("a function that other DDL calls", || {
        ddl::execute(definition, environment)
    })
}

impl Interpreter<'_> {
    /// Precedes each statement.
    #[inline]
    pub(super) fn refresh_catalog(&mut self) -> SqlResult<()> {
        if self.catalog_version == self.select_catalog_version() {
            return Ok(());
        }
        self.reload_catalog()
    }

    /// A call that shares its caller's command reads that command's rows, and so keeps its schema.
    fn select_catalog_version(&self) -> CatalogVersion {
        let version = self.get_state().catalog_version.get();
        match self.caller.command.is_some() && !self.is_volatile {
            true => CatalogVersion { schema: self.catalog_version.schema, ..version },
            false => version,
        }
    }

    #[cold]
    fn reload_catalog(&mut self) -> SqlResult<()> {
        let Environment { host, state, .. } = *self.caller;
        let version = self.select_catalog_version();
        let mut catalog = Arc::clone(self.get_catalog());
        if version.schema != self.catalog_version.schema {
            catalog = host.load_catalog()?;
            let new_labels = &state.transaction_state.borrow().new_enum_labels;
            if !new_labels.is_empty() {
                catalog = Arc::new(catalog.restrict_enum_labels(new_labels));
            }
            self.follow_label_renames(&catalog)?;
            // The cached statements of the new catalog belong to the body that it has.
            let is_replaced = |id| catalog.get_object(id) != self.get_catalog().get_object(id);
            self.cache_key = self.cache_key.filter(|&(id, _)| !is_replaced(id));
        }
        let search_path = state.procedural.settings.get_search_path(host);
        self.replace_catalog(Some(catalog.with_search_path(&search_path)));
        self.catalog_version = version;
        self.check_row_shapes()
    }

    pub(super) fn run_schema_change(&mut self, definition: &Definition) -> SqlResult<CommandTag> {
        if let Some(command) = definition.get_non_transactional_command() {
            return Err(sql_error!(
                ACTIVE_SQL_TRANSACTION,
                "{command} cannot be executed from a function"
            ));
        }
        let environment = &self.create_environment();
        let Environment { catalog, host, state, running_statement, .. } = *environment;
        if matches!(definition, Definition::Maintain { .. }) {
            return ddl::execute(definition, environment).map_err(remove_position);
        }
        host.check_writable(ddl::get_command(definition))?;
        let check_not_in_use =
            |id| running_statement.map_or(Ok(()), |outer| outer.check_not_in_use(id));
        let layout_change_count = state.transaction_state.borrow().row_layout_changes.len();
        let tag = run_definition(definition, environment).map_err(remove_position)?;
        for id in &state.transaction_state.borrow().row_layout_changes[layout_change_count..] {
            if state.procedural.loop_table_ids.borrow().contains(id) {
                return Err(create_use_error(catalog.get_table(*id)?));
            }
        }
        if ddl::find_skipped_temporary_table(definition, catalog).is_some() {
            return Ok(tag);
        }
        self.get_state().record_schema_change();
        if running_statement.is_some() && !matches!(definition, Definition::Comment { .. }) {
            let new_catalog = host.load_catalog()?;
            let mut ids = new_catalog.list_changed_ids(catalog);
            ids.retain(|&id| new_catalog.get_object(id) != catalog.get_object(id));
            let get_parent_id =
                |catalog: &Catalog, id| catalog.get_object(id)?.as_table()?.get_parent_id();
            let parent_ids = ids
                .iter()
                .map(|&id| [catalog, &new_catalog].map(|catalog| get_parent_id(catalog, id)));
            let parent_ids =
                Vec::from_iter(parent_ids.filter(|[old, new]| old != new).flatten().flatten());
            ids.into_iter().chain(parent_ids).try_for_each(check_not_in_use)?;
        }
        self.refresh_catalog().map(|()| tag)
    }
}
