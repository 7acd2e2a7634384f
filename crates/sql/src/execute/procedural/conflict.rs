//! Refuses the calls whose result would depend on the lack of a snapshot per statement.
//!
//! In PostgreSQL a statement never sees what the functions that it calls write. Here both use the
//! same B-trees, so a call fails with 0A000 if the calling statement could notice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use celldb_sql_types::{SqlError, SqlResult, Value, Volatility};

use super::ProceduralState;
use crate::RowSink;
use crate::bind::TableUse;
use crate::catalog::{Catalog, Function, Oid};
use crate::environment::Environment;

/// The tables that a call has read and written, those of nested calls included.
#[derive(Clone, Default)]
pub(crate) struct Access {
    pub read: BTreeSet<Oid>,
    pub written: BTreeSet<Oid>,
}

impl Access {
    pub(in crate::execute) fn extend(&mut self, other: &Self) {
        self.read.extend(&other.read);
        self.written.extend(&other.written);
    }

    pub(super) fn add_reads(&mut self, tables: &TableUse) {
        self.read.extend(tables.scanned.iter().chain(&tables.scanned_by_arguments));
    }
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
    /// Whether the statement inserts one row of a `COPY`.
    pub(in crate::execute) is_copy: Cell<bool>,
    /// Whether the statement itself has written a row.
    has_written_row: Cell<bool>,
    /// A buffered source is computing a row after its first. PostgreSQL would have processed the
    /// earlier rows by now.
    is_ahead: Cell<bool>,
    /// By the volatile calls that were made while `is_ahead` was set.
    ahead_access: RefCell<Access>,
    /// The table whose row `ON CONFLICT DO UPDATE` has read, and has not written yet.
    pub(in crate::execute) upserted_table: Cell<Option<Oid>>,
}

/// A query whose rows are all computed before the first is processed.
pub(in crate::execute) struct BufferedSource<'e> {
    history: &'e CallHistory,
    was_ahead: bool,
}

impl BufferedSource<'_> {
    pub fn finish_row(&self) {
        self.history.is_ahead.set(true);
    }
}

impl Drop for BufferedSource<'_> {
    fn drop(&mut self) {
        self.history.is_ahead.set(self.was_ahead);
    }
}

struct SourceSink<'e, 's>(BufferedSource<'e>, &'s mut dyn RowSink);

impl RowSink for SourceSink<'_, '_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.0.finish_row();
        self.1.write_row(row)
    }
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
    pub(in crate::execute) fn begin_source(&self) -> BufferedSource<'_> {
        BufferedSource { history: &self.call_history, was_ahead: self.call_history.is_ahead.get() }
    }

    /// Calls `stream_rows`, which computes a [`BufferedSource`], with a sink that fills `buffer`.
    pub(in crate::execute) fn buffer_source<T>(
        &self,
        buffer: &mut dyn RowSink,
        stream_rows: impl FnOnce(&mut dyn RowSink) -> T,
    ) -> T {
        stream_rows(&mut SourceSink(self.begin_source(), buffer))
    }

    /// Returns a table that a call of `function` with `access` shares with a call that PostgreSQL
    /// would make later, if one of them writes it.
    fn find_reordered_table(&self, function: &Function, access: &Access) -> Option<Oid> {
        let ahead = &mut *self.call_history.ahead_access.borrow_mut();
        if self.call_history.is_ahead.get() {
            if function.volatility == Volatility::Volatile {
                ahead.extend(access);
            }
            return None;
        }
        let table_ids = access.written.intersection(&ahead.read);
        table_ids.chain(access.read.intersection(&ahead.written)).next().copied()
    }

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
            table_id = table_id
                .or(access.written.intersection(&tables.scanned_after_write).next().copied())
                .or_else(|| self.find_reordered_table(function, access));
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
        let is_later_call = history.has_call.replace(true);
        let argument_table =
            access.written.intersection(&tables.scanned_by_arguments).next().copied();
        let table_id = (history.changed_argument_table.replace(argument_table))
            .or(access.written.intersection(&tables.scanned).next().copied())
            // The statement may or may not have written its earlier rows yet.
            .or(access.read.intersection(&tables.written).next().copied().filter(|_| is_later_call))
            .or(history.upserted_table.get().filter(|id| access.written.contains(id)))
            .or_else(|| self.find_changed_table(function, access, tables))
            .or_else(|| self.find_reordered_table(function, access));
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
