//! Notices that a transaction changes a row that one of its cursors has locked but not returned.
//!
//! PostgreSQL locks a row when it is fetched, and skips it if the transaction has changed it by
//! then. A cursor here computes all its rows at once, so it must refuse that fetch.

use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, Value};
use rustc_hash::FxHashMap;

use super::{Executor, Program, TransactionState};
use crate::row_buffer::MemoryBudget;
use crate::{CursorPosition, RowId, RowSink};

#[derive(Clone)]
pub(super) struct LockedResult {
    cursor_id: u64,
    /// For each locked row, the index of the last result row that comes from it.
    indexes: Rc<(FxHashMap<RowId, u64>, MemoryBudget)>,
    last_changed_index: Option<u64>,
}

impl TransactionState {
    /// Records an update or a deletion of `row`.
    pub(super) fn record_row_change(&mut self, row: RowId) {
        for result in &mut self.locked_results {
            let index = result.indexes.0.get(&row).copied();
            result.last_changed_index = result.last_changed_index.max(index);
        }
    }

    /// Fails if the transaction has changed a locked row at or after `position`.
    pub fn check_unfetched_rows(&self, position: CursorPosition) -> SqlResult<()> {
        let is_outdated = |result: &LockedResult| {
            result.cursor_id == position.cursor_id
                && result.last_changed_index >= Some(position.fetched_count)
        };
        if self.locked_results.iter().any(is_outdated) {
            return Err(SqlError::unsupported(
                "fetching from a query with FOR UPDATE after changing one of its unfetched rows",
            ));
        }
        Ok(())
    }

    pub(super) fn close_cursor(&mut self, cursor_id: u64) {
        self.locked_results.retain(|result| result.cursor_id != cursor_id);
    }
}

/// Calls `run`, which passes the rows of `program` to a sink. If that is a query and `sink` belongs
/// to a cursor, the transaction then watches the rows that it has locked.
pub(super) fn watch_locked_rows(
    program: &Program,
    executor: Executor,
    sink: &mut dyn RowSink,
    run: impl FnOnce(&mut dyn RowSink) -> SqlResult<u64>,
) -> SqlResult<u64> {
    let Some(position) = sink.get_cursor_position().filter(|_| !program.writes_rows()) else {
        return run(sink);
    };
    executor.environment.locked_rows.replace(Some(Vec::new()));
    let (indexes, budget) = Default::default();
    let mut sink = IndexingSink { executor, sink, position, row_count: 0, indexes, budget };
    let row_count = run(&mut sink)?;
    if !sink.indexes.is_empty() {
        executor.connection.transaction_state.borrow_mut().locked_results.push(LockedResult {
            cursor_id: position.cursor_id,
            indexes: Rc::new((sink.indexes, sink.budget)),
            last_changed_index: None,
        });
    }
    Ok(row_count)
}

/// Assigns to each result row the rows that were locked since the previous one.
struct IndexingSink<'a> {
    executor: Executor<'a>,
    sink: &'a mut dyn RowSink,
    position: CursorPosition,
    row_count: u64,
    indexes: FxHashMap<RowId, u64>,
    budget: MemoryBudget,
}

impl RowSink for IndexingSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        let locked_rows = self.executor.environment.locked_rows.replace(Some(Vec::new()));
        if self.row_count >= self.position.fetched_count {
            for locked_row in locked_rows.into_iter().flatten() {
                self.budget.charge_bytes(size_of::<(RowId, u64)>())?;
                self.indexes.insert(locked_row, self.row_count);
            }
        }
        self.row_count += 1;
        self.sink.write_row(row)
    }

    fn get_fetch_limit(&self) -> u64 {
        self.sink.get_fetch_limit()
    }
}
