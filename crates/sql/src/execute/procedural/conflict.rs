//! Refuses the calls whose result would depend on the lack of a snapshot per statement.
//!
//! In PostgreSQL a statement never sees what the functions that it calls write. Here both use the
//! same B-trees, so a call fails with 0A000 if the calling statement could notice.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use celldb_sql_types::{SqlError, SqlResult, Volatility};

use super::ProceduralState;
use super::buffered_checks::PendingChecks;
use super::call_order::CallOrder;
use crate::bind::TableUse;
use crate::catalog::{Catalog, Function, Oid};
use crate::environment::Environment;
use crate::row_image::read_row;
use crate::{ColumnMask, RowId};

/// The tables that a call has read and written, those of nested calls included.
#[derive(Clone, Default)]
pub(crate) struct Access {
    pub read: BTreeSet<Oid>,
    pub written: BTreeSet<Oid>,
    /// For each of `written`. An insert or a delete writes all columns.
    written_columns: BTreeMap<Oid, ColumnMask>,
}

impl Access {
    pub(in crate::execute) fn extend(&mut self, other: &Self) {
        self.read.extend(&other.read);
        for (&table_id, &columns) in &other.written_columns {
            self.add_write(table_id, columns);
        }
    }

    pub(super) fn add_write(&mut self, table_id: Oid, columns: ColumnMask) {
        self.written.insert(table_id);
        *self.written_columns.entry(table_id).or_default() |= columns;
    }

    pub(super) fn add_reads(&mut self, tables: &TableUse) {
        self.read.extend(tables.scanned.iter().chain(&tables.scanned_by_arguments));
    }
}

/// Returns the columns of `table_id` whose change the queries of a statement with `tables` can notice.
pub(super) fn get_query_columns(tables: &TableUse, table_id: Oid) -> ColumnMask {
    // No column has the id 0, so an insert or a delete conflicts even with a query that reads none.
    (tables.query_columns.get(&table_id))
        .map_or(ColumnMask::ALL, |ids| ids.iter().copied().chain([0]).collect())
}

/// What the running `COPY` has done. It runs one statement for each row.
#[derive(Clone, Default)]
pub(crate) struct CopyAccess {
    /// By the `BEFORE` triggers, the defaults and the filter.
    before: Access,
    /// By the `AFTER` triggers.
    after: Access,
    /// The tables that it or its functions have written.
    written_ids: BTreeSet<Oid>,
}

/// What the earlier calls of one statement have done.
#[derive(Default)]
pub(crate) struct CallHistory {
    has_call: Cell<bool>,
    /// A table that one of them has written, and that the arguments of a later one may scan.
    changed_argument_table: Cell<Option<Oid>>,
    written_tables: RefCell<BTreeSet<Oid>>,
    /// The accesses of [`TableUse::window_input_function_ids`] after their first call.
    window_input_access: RefCell<Option<Access>>,
    /// Whether the statement inserts one row of a `COPY`.
    pub(in crate::execute) is_copy: Cell<bool>,
    /// Whether the statement itself has written a row.
    has_written_row: Cell<bool>,
    pub(super) order: CallOrder,
    /// For each of [`TableUse::buffered_checks`] that has been called.
    pub(super) pending_checks: RefCell<BTreeMap<Oid, PendingChecks>>,
    /// The row that `ON CONFLICT DO UPDATE` has read, and has not written yet.
    pub(in crate::execute) upserted_row: Cell<Option<RowId>>,
}

impl ProceduralState {
    /// Runs a statement until it applies the writes that it defers.
    pub(in crate::execute) fn track_deferred_writes<T>(&self, run: impl FnOnce() -> T) -> T {
        let outer_count = self.unwritten_ids.borrow().len();
        let result = run();
        self.unwritten_ids.borrow_mut().truncate(outer_count);
        result
    }

    pub(in crate::execute) fn add_unwritten_table(&self, table_id: Oid) {
        self.unwritten_ids.borrow_mut().push(table_id);
    }

    /// Fails if `is_used` holds for a table with deferred writes, which `callee` would see in PostgreSQL.
    pub(in crate::execute) fn check_unwritten_tables(
        &self,
        is_used: impl Fn(Oid) -> bool,
        callee: &str,
        catalog: &Catalog,
    ) -> SqlResult<()> {
        let table_id = self.unwritten_ids.borrow().iter().copied().find(|&id| is_used(id));
        table_id.map_or(Ok(()), |id| Err(create_conflict_error(callee, id, catalog)))
    }
}

impl Environment<'_> {
    pub(in crate::execute) fn record_written_row(&self) {
        self.call_history.has_written_row.set(true);
        if let Some(tables) = self.tables.filter(|_| self.call_history.is_copy.get()) {
            let state = &mut self.connection.transaction_state.borrow_mut();
            state.copy_access.written_ids.extend(&tables.written);
        }
    }

    /// Returns a table that has changed during the statement, if `function` has read it and is not
    /// volatile. In PostgreSQL such a function uses the statement's snapshot.
    fn find_changed_table(
        &self,
        function: &Function,
        access: &Access,
        tables: &TableUse,
    ) -> Option<Oid> {
        let (history, state) = (&self.call_history, self.connection.transaction_state.borrow());
        let is_changed = |table_id: &Oid| {
            history.written_tables.borrow().contains(table_id)
                || access.written.contains(table_id)
                || (history.has_written_row.get() && tables.written.contains(table_id))
                || (history.is_copy.get() && state.copy_access.written_ids.contains(table_id))
        };
        let table_id = access.read.iter().copied().find(is_changed);
        table_id.filter(|_| function.volatility != Volatility::Volatile)
    }

    /// Returns a table that `function` shares with a call for a later row of a buffered window input,
    /// if one of them writes it and the other reads it.
    fn find_window_conflict(
        &self,
        function: &Function,
        access: &Access,
        tables: &TableUse,
    ) -> Option<Oid> {
        let input_access = &mut *self.call_history.window_input_access.borrow_mut();
        if tables.window_input_function_ids.contains(&function.id) {
            match input_access {
                Some(input_access) => input_access.extend(access),
                None => *input_access = Some(Access::default()),
            }
            return None;
        }
        let input_access = input_access.as_ref()?;
        let mut table_ids = (access.written.intersection(&input_access.read))
            .chain(access.read.intersection(&input_access.written));
        table_ids.next().copied()
    }

    /// The `AFTER` triggers of a `COPY` fire before its later rows are computed and inserted. This
    /// fails if a call with `access`, or an earlier one, could notice that.
    pub(super) fn check_copy_access(&self, access: &Access, is_after: bool) -> SqlResult<()> {
        let Some(tables) = self.tables.filter(|_| self.call_history.is_copy.get()) else {
            return Ok(());
        };
        let state = &mut self.connection.transaction_state.borrow_mut();
        let CopyAccess { before, after, written_ids } = &mut state.copy_access;
        written_ids.extend(&access.written);
        before.written.extend(&tables.written);
        if is_after { &mut *after } else { &mut *before }.extend(access);
        if before.written.is_disjoint(&after.read)
            && before.written.is_disjoint(&after.written)
            && before.read.is_disjoint(&after.written)
        {
            return Ok(());
        }
        Err(SqlError::unsupported(
            "COPY with an AFTER trigger that uses the same table as the COPY, a default or a BEFORE trigger,",
        ))
    }

    /// Checks a trigger's `function` that has just returned.
    pub(super) fn check_trigger_call(
        &self,
        function: &Function,
        access: &Access,
        is_before: bool,
    ) -> SqlResult<()> {
        let (Some(tables), history) = (self.tables, &self.call_history) else { return Ok(()) };
        let mut table_id = self.find_changed_table(function, access, tables);
        if is_before {
            let is_noticed = |id: &Oid| {
                (access.written_columns.get(id))
                    .is_some_and(|columns| columns.intersects(get_query_columns(tables, *id)))
            };
            let runs = self.subplans.borrow();
            let pending_scans = tables.scanned_after_write.iter().filter(|path| {
                let locks_rows = tables.locked.contains(&path.table_id);
                let has_result = |index| runs.iter().any(|runs| runs.has_result(index, locks_rows));
                !tables.list_subplan_indexes(path).any(has_result)
            });
            table_id = table_id
                .or(pending_scans.map(|path| path.table_id).find(is_noticed))
                .or_else(|| self.find_window_conflict(function, access, tables));
        }
        history.written_tables.borrow_mut().extend(&access.written);
        table_id.map_or(Ok(()), |id| {
            Err(create_conflict_error(&format!("function {}", function.name), id, self.catalog))
        })
    }

    /// Checks a trigger's `WHEN` condition, which PostgreSQL tests at another point of the write.
    pub(super) fn check_trigger_condition(&self, access: &Access) -> SqlResult<()> {
        let table_id =
            self.tables.and_then(|tables| access.read.intersection(&tables.written).next());
        table_id.map_or(Ok(()), |&id| {
            Err(create_conflict_error("a trigger's WHEN condition", id, self.catalog))
        })
    }

    /// Runs `call` of `function`, and fails if it changes the row that an upsert is about to overwrite.
    pub(super) fn protect_upserted_row<T>(
        &self,
        function: &Function,
        call: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let Some(row) = self.call_history.upserted_row.get() else { return call() };
        let read_image = || {
            read_row(self.connection.get_sqlite(), row)
                .map_err(|error| self.connection.convert_error(error))
        };
        let (old_image, result) = (read_image()?, call()?);
        if read_image()? != old_image {
            let callee = format!("function {}", function.name);
            return Err(create_conflict_error(&callee, row.table_id, self.catalog));
        }
        Ok(result)
    }

    /// Checks a call of `function` that has just returned.
    pub(super) fn check_call(&self, function: &Function, access: &Access) -> SqlResult<()> {
        if function.volatility == Volatility::Volatile {
            let is_used = |id| access.read.contains(&id) || access.written.contains(&id);
            self.connection.procedural.check_unwritten_tables(
                is_used,
                "a function",
                self.catalog,
            )?;
        }
        let (Some(tables), history) = (self.tables, &self.call_history) else { return Ok(()) };
        let is_later_call = history.has_call.replace(true)
            || (function.volatility == Volatility::Volatile && history.order.has_buffered_row());
        let argument_table =
            access.written.intersection(&tables.scanned_by_arguments).next().copied();
        let table_id = (history.changed_argument_table.replace(argument_table))
            .or(access.written.intersection(&tables.scanned).next().copied())
            // The statement may or may not have written its earlier rows yet.
            .or(access.read.intersection(&tables.written).next().copied().filter(|_| is_later_call))
            .or_else(|| self.find_changed_table(function, access, tables))
            .or_else(|| self.find_window_conflict(function, access, tables));
        history.written_tables.borrow_mut().extend(&access.written);
        self.check_copy_access(access, false)?;
        table_id.map_or(Ok(()), |table_id| {
            let name = &function.name;
            Err(create_conflict_error(&format!("function {name}"), table_id, self.catalog))
        })
    }
}

pub(in crate::execute) fn create_conflict_error(
    callee: &str,
    table_id: Oid,
    catalog: &Catalog,
) -> SqlError {
    let table = catalog.get_table(table_id).map_or("", |table| &table.name);
    SqlError::unsupported(format!("using table \"{table}\" both in this statement and in {callee}, where one of them changes it,"))
.with_hint("Find the rows first, and then use one statement for each.")
}
