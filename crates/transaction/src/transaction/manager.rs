//! The state that the transactions of one database share.

use std::cell::Cell;

use celldb_sql_types::{SharedCell, SqlResult, sql_error};
use rustc_hash::FxHashMap;

use super::appends::AppendOutcomes;
use crate::dependencies::RecentKeys;
use crate::history::History;
use crate::locks::LockTable;
use crate::{RowId, TableId};

/// The sizes at which a transaction changes its strategy. None of them changes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// With this many row and key locks on one table, a transaction tries to pin the table.
    pub pinning_lock_count: usize,
    /// With this many bytes of writes to one table, it tries to pin the table, and moves them to the draft.
    pub buffered_bytes: usize,
    /// At this multiple of either limit, it waits for the table instead of continuing with row locks.
    pub waiting_factor: usize,
    /// More reads of one table count as a read of all its rows.
    pub read_count: usize,
    /// The row images that the database keeps for validation. Older reads are repeated instead.
    pub history_bytes: usize,
    /// After this many transactions have ended with an append to a table, `now()` in such an append
    /// leaves the earlier increments shared.
    pub final_append_count: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            pinning_lock_count: 20_000,
            buffered_bytes: 16 << 20,
            waiting_factor: 50,
            read_count: 65_536,
            history_bytes: 8 << 20,
            final_append_count: 32,
        }
    }
}

#[derive(Default)]
pub struct TransactionManager {
    pub locks: LockTable,
    pub row_counter: crate::RowCounter,
    pub(crate) history: SharedCell<History>,
    pub(crate) recent_keys: SharedCell<RecentKeys>,
    pub(crate) limits: Limits,
    pub(super) append_outcomes: AppendOutcomes,
    row_id_counters: SharedCell<FxHashMap<TableId, RowIdCounter>>,
    open_transaction_count: Cell<usize>,
}

/// Gives open inserts different row ids, and none that an open snapshot has for a deleted row.
#[derive(Default)]
struct RowIdCounter {
    last_row_id: RowId,
    covers_stored_rows: bool,
}

impl TransactionManager {
    pub fn new(limits: Limits) -> Self {
        Self { limits, ..Self::default() }
    }

    pub(super) fn add_transaction(&self) {
        self.open_transaction_count.update(|count| count + 1);
    }

    pub(super) fn has_concurrent_transactions(&self) -> bool {
        self.open_transaction_count.get() > 1
    }

    /// What is kept for each table only serves open transactions, so an idle database keeps little of it.
    pub(super) fn remove_transaction(&self) {
        const MAX_IDLE_TABLE_COUNT: usize = 28;
        self.open_transaction_count.update(|count| count - 1);
        if self.open_transaction_count.get() == 0 {
            self.history.borrow_mut().forget_tables_above(MAX_IDLE_TABLE_COUNT);
            self.recent_keys.borrow_mut().forget_keys();
            if self.row_id_counters.borrow().len() > MAX_IDLE_TABLE_COUNT {
                self.row_id_counters.take();
            }
        }
    }

    /// `find_max_row_id` returns the highest stored row id, and may block.
    pub(super) fn allocate_row_id(
        &self,
        table_id: TableId,
        find_max_row_id: impl FnOnce() -> SqlResult<Option<RowId>>,
    ) -> SqlResult<RowId> {
        let is_ready = |counter: &RowIdCounter| counter.covers_stored_rows;
        let is_ready = self.row_id_counters.borrow().get(&table_id).is_some_and(is_ready);
        let max_row_id = if is_ready { None } else { find_max_row_id()? };
        let counters = &mut *self.row_id_counters.borrow_mut();
        let counter = counters.entry(table_id).or_default();
        let last_row_id = (counter.last_row_id.max(max_row_id.unwrap_or(0)).checked_add(1))
            .ok_or_else(|| {
                sql_error!(PROGRAM_LIMIT_EXCEEDED, "table {table_id} has no row id left")
            })?;
        *counter = RowIdCounter { last_row_id, covers_stored_rows: true };
        Ok(last_row_id)
    }

    /// Precedes the deletion of `row_id`.
    pub(super) fn reserve_row_id(&self, table_id: TableId, row_id: RowId) {
        let counters = &mut *self.row_id_counters.borrow_mut();
        let counter = counters.entry(table_id).or_default();
        counter.last_row_id = counter.last_row_id.max(row_id);
    }

    /// Follows the appearance of a row whose id has not come from the counter.
    pub(super) fn invalidate_row_id_counter(&self, table_id: TableId) {
        if let Some(counter) = self.row_id_counters.borrow_mut().get_mut(&table_id) {
            counter.covers_stored_rows = false;
        }
    }
}
