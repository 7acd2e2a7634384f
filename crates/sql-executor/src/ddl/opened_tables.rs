//! The tables that a running DDL statement reads or changes.
//!
//! Every scan and every change of a tree opens its table first, which checks the privilege and takes
//! the lock. The functions that the statement calls cannot write a table that it has read, and cannot
//! use one whose trees are incomplete.

use std::cell::RefCell;
use std::collections::BTreeSet;

use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::{TableLock, TableLockMode};

use super::SchemaEditor;

/// A root stands for all tables of its partition hierarchy.
#[derive(Default)]
pub(crate) struct OpenedTables {
    table_ids: RefCell<BTreeSet<Oid>>,
    scanned_root_ids: RefCell<BTreeSet<Oid>>,
    incomplete_root_ids: RefCell<Vec<Oid>>,
    /// The first error of [`Self::check_access`]. It fails the DDL even if a function has caught it.
    refusal: RefCell<Option<SqlError>>,
}

impl OpenedTables {
    /// Precedes a statement of a function or a foreign key, which needs `table_locks`.
    #[cold]
    pub fn check_access(&self, table_locks: &[TableLock], catalog: &Catalog) -> SqlResult<()> {
        for &TableLock { table_id, mode } in table_locks {
            let root_id = catalog.get_root_id(table_id);
            let verb = if self.incomplete_root_ids.borrow().contains(&root_id) {
                "using"
            } else if mode == TableLockMode::RowExclusive
                && self.scanned_root_ids.borrow().contains(&root_id)
            {
                "writing"
            } else {
                continue;
            };
            let error = SqlError::unsupported(format!(
                "{verb} {} in a function that DDL on that table calls",
                catalog.describe_object(table_id)
            ));
            return Err(self.refusal.borrow_mut().get_or_insert(error).clone());
        }
        Ok(())
    }

    pub(super) fn check_no_refusal(&self) -> SqlResult<()> {
        self.refusal.take().map_or(Ok(()), Err)
    }
}

impl SchemaEditor<'_> {
    /// Opens a table in the lock mode of the statement, unless it is open or new. The current role
    /// must own it or one of its ancestors.
    fn open_table(&self, table_id: Oid) -> SqlResult<()> {
        if self.opened_tables.table_ids.borrow().contains(&table_id)
            || self.previous.get_object(table_id).is_none()
        {
            return Ok(());
        }
        self.check_hierarchy_ownership(table_id)?;
        self.open_dependent_table(table_id, self.lock_mode)
    }

    /// Opens a table that the statement may reach without owning it, as through a cascade.
    pub(super) fn open_dependent_table(&self, table_id: Oid, mode: TableLockMode) -> SqlResult<()> {
        self.lock_table(table_id, mode)?;
        self.opened_tables.table_ids.borrow_mut().insert(table_id);
        Ok(())
    }

    pub(super) fn open_for_scan(&self, table_id: Oid) -> SqlResult<()> {
        self.open_table(table_id)?;
        self.opened_tables.scanned_root_ids.borrow_mut().insert(self.catalog.get_root_id(table_id));
        Ok(())
    }

    /// Precedes a change of the indexes of a table.
    pub(super) fn open_for_index_change(&self, table_id: Oid) -> SqlResult<()> {
        self.open_table(table_id)?;
        self.running_statement.map_or(Ok(()), |outer| outer.check_not_in_use(table_id))
    }

    /// Precedes a change of the columns of a table. Deferred triggers and locking queries address them
    /// by index.
    pub(super) fn open_for_column_change(&self, table_id: Oid) -> SqlResult<()> {
        self.open_for_index_change(table_id)?;
        (self.previous.list_table_triggers(table_id))
            .try_for_each(|trigger| self.check_not_pending(trigger.id, table_id))?;
        self.state.record_row_layout_change(table_id);
        Ok(())
    }

    /// Precedes a change of the row ids of a table, on which deferred checks depend too.
    pub(super) fn open_for_row_change(&self, table_id: Oid) -> SqlResult<()> {
        self.open_for_column_change(table_id)?;
        self.check_no_deferred_checks(table_id)
    }

    /// Calls `fill`, during which the trees of the table `table_id` lack rows or entries.
    pub(super) fn fill_table<T>(&self, table_id: Oid, fill: impl FnOnce() -> T) -> T {
        let root_ids = &self.opened_tables.incomplete_root_ids;
        root_ids.borrow_mut().push(self.catalog.get_root_id(table_id));
        let result = fill();
        root_ids.borrow_mut().pop();
        result
    }

    /// PostgreSQL refuses to change a table whose writes still wait for a deferred check.
    pub(super) fn check_no_deferred_checks(&self, table_id: Oid) -> SqlResult<()> {
        if self.state.transaction_state.borrow().constraints.has_pending_events(table_id) {
            return Err(self.create_pending_events_error(table_id));
        }
        Ok(())
    }

    /// Fails if a write to the table `table_id` still waits for the constraint `constraint_id`.
    pub(super) fn check_not_pending(&self, constraint_id: Oid, table_id: Oid) -> SqlResult<()> {
        if self.state.transaction_state.borrow().constraints.is_pending(constraint_id, table_id) {
            return Err(self.create_pending_events_error(table_id));
        }
        Ok(())
    }

    fn create_pending_events_error(&self, table_id: Oid) -> SqlError {
        let name = self.catalog.get_table(table_id).map_or("", |table| &table.name);
        sql_error!(
            OBJECT_IN_USE,
            "cannot change table \"{name}\" because it has pending trigger events"
        )
    }
}
