//! The lifetime of temporary objects.
//!
//! They are ordinary objects in a schema that is named after their session. A session can end
//! without running anything, as in a takeover, so each schema change drops those of ended sessions.

use std::sync::Arc;

use celldb_engine::SessionContext;
use celldb_sql_catalog::{Catalog, parse_temporary_schema};
use celldb_sql_executor::{compile, list_commit_statements};
use celldb_sql_parser::ast::{Definition, DropObjects, ObjectKind, QualifiedName, Statement};
use celldb_sql_types::SqlResult;

use super::Session;

impl Session {
    /// Until a transaction that has dropped the objects ends, a rollback could restore them.
    pub(super) fn track_temporary_objects(&mut self, catalog: &Catalog) {
        let has_objects = catalog.find_temporary_schema().is_some();
        self.has_dropped_temporary_objects = self.has_temporary_objects && !has_objects;
        self.has_only_uncommitted_temporary_objects |=
            has_objects && !self.has_temporary_objects && self.block.has_writes();
        if has_objects || !self.block.has_writes() {
            self.set_temporary_objects(has_objects);
        }
    }

    /// Applies the commit or the rollback of the whole transaction.
    pub(super) fn finish_temporary_changes(&mut self, is_committed: bool) {
        let are_dropped = std::mem::take(&mut self.has_dropped_temporary_objects);
        let are_uncommitted = std::mem::take(&mut self.has_only_uncommitted_temporary_objects);
        let are_absent = if is_committed { are_dropped } else { are_uncommitted };
        if are_absent {
            self.set_temporary_objects(false);
        }
    }

    pub(super) fn set_temporary_objects(&mut self, has_objects: bool) {
        if std::mem::replace(&mut self.has_temporary_objects, has_objects) != has_objects {
            let key = (self.attachment.database.get_id(), self.context.get_session_key());
            let mut owners = self.shared.temporary_owners.borrow_mut();
            if has_objects {
                owners.insert(key)
            } else {
                owners.remove(&key)
            };
        }
    }

    pub(super) fn drop_orphaned_objects(&mut self) -> SqlResult<()> {
        if self.list_orphaned_schemas()?.is_empty() {
            return Ok(());
        }
        // A listed session may create objects again until this one excludes all other DDL. Any
        // definition waits for that, and moves the transaction to the newest schema.
        self.drop_schemas(Vec::new())?;
        let names = self.list_orphaned_schemas()?;
        self.drop_schemas(names)
    }

    fn list_orphaned_schemas(&mut self) -> SqlResult<Vec<QualifiedName>> {
        let (catalog, database) = (self.get_catalog()?, self.attachment.database.get_id());
        let is_orphaned = |name: &&String| {
            parse_temporary_schema(name).is_some_and(|session_key| {
                !self.shared.temporary_owners.borrow().contains(&(database, session_key))
            })
        };
        let names = catalog.get_schemas().map(|schema| &schema.name).filter(is_orphaned);
        Ok(names.map(QualifiedName::new).collect())
    }

    /// Implements `DISCARD TEMP`.
    pub(super) fn drop_temporary_objects(&mut self) -> SqlResult<()> {
        if !self.has_temporary_objects {
            return Ok(());
        }
        let name = self.get_catalog()?.find_temporary_schema().map(QualifiedName::new);
        name.map_or(Ok(()), |name| self.drop_schemas(vec![name]))?;
        self.has_dropped_temporary_objects = true;
        Ok(())
    }

    fn drop_schemas(&mut self, names: Vec<QualifiedName>) -> SqlResult<()> {
        let schemas = DropObjects {
            kind: ObjectKind::Schema,
            names,
            if_exists: true,
            is_cascade: true,
            is_concurrent: false,
            is_internal: true,
        };
        self.run_internal_statement(&Statement::Definition(Box::new(Definition::Drop(schemas))))?;
        self.context.discard_notices();
        Ok(())
    }

    fn run_internal_statement(&mut self, statement: &Statement) -> SqlResult<()> {
        let plan = self.compile_statement(statement)?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        transaction.execute(&plan, &[], &mut Vec::new()).map(drop)
    }

    /// Precedes a commit, and implements `ON COMMIT DROP` and `ON COMMIT DELETE ROWS`.
    pub(super) fn run_commit_actions(&mut self) -> SqlResult<()> {
        // A function in a cursor or in `COPY` may have created the first temporary object.
        let has_new_schema = self.block.take_nested_schema_change();
        if !(self.has_temporary_objects || has_new_schema) || !self.block.has_writes() {
            return Ok(());
        }
        // Like the commit, this is not a statement that overload can refuse.
        let refusal = self.block.refusal.take();
        let result = self.run_commit_statements();
        self.block.refusal = refusal;
        result
    }

    /// The creator of the table has asked for `statement`, so no privilege or policy applies to it.
    fn run_commit_action(&mut self, statement: &Statement) -> SqlResult<()> {
        let plan = self.compile_on_locked_schema(|session, catalog| {
            let mut catalog = catalog.replace_role(None).unwrap_or_else(|| Catalog::clone(catalog));
            catalog.set_table_exemption(true);
            session
                .attachment
                .engine
                .run_preemptible(|| compile(statement, &[], &Arc::new(catalog)))
        })?;
        let transaction = self.block.access_database(&mut self.output.gate)?;
        transaction.execute(&plan, &[], &mut Vec::new()).map(drop)
    }

    fn run_commit_statements(&mut self) -> SqlResult<()> {
        let statements = list_commit_statements(&*self.get_catalog()?)?;
        let Some((deferred_triggers, actions)) = statements.split_first() else { return Ok(()) };
        self.run_internal_statement(deferred_triggers)?;
        self.context.write_notices(&mut self.output.buffer);
        actions.iter().try_for_each(|statement| self.run_commit_action(statement))?;
        self.context.discard_notices();
        self.get_catalog().map(drop)
    }
}
