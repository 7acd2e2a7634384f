//! Decides whether `now()` in a [`CommandKind::Append`](crate::CommandKind::Append) leaves the earlier
//! increments shared.
//!
//! Both choices are serializable. With an exclusive lock, the other writers of the row wait. With a
//! shared one, the snapshot freezes first, so a later read of that row can get 40001. The locks
//! therefore stay shared only for a table whose appends have so far always ended their transactions.

use std::cell::{Cell, RefCell};

use rustc_hash::FxHashMap;

use super::Transaction;
use crate::{CommandKind, TableId, TableLock};

/// For each table, the number of commits after such an append, or `None` once a command has followed one.
#[derive(Default)]
pub(super) struct AppendOutcomes(RefCell<FxHashMap<TableId, Option<u32>>>);

#[derive(Default)]
pub(super) struct AppendState {
    /// The table of the last command, if that was an append.
    last_table_id: Cell<Option<TableId>>,
    /// The table whose append has frozen the snapshot after an increment.
    freezing_table_id: Cell<Option<TableId>>,
}

impl Transaction {
    /// Precedes the first `now()`. Returns whether [`follow_increments`](Self::follow_increments) must
    /// precede it too. At `READ COMMITTED`, that time is older than any lock.
    pub fn prepare_transaction_time(&self) -> bool {
        if !self.is_serializable() || !self.increments.has_pending() {
            return false;
        }
        let table_id = self.appends.last_table_id.get().filter(|_| self.has_open_append_command());
        let Some(table_id) = table_id else { return true };
        self.appends.freezing_table_id.set(Some(table_id));
        let outcomes = self.manager.append_outcomes.0.borrow();
        let commit_count = outcomes.get(&table_id).copied().unwrap_or(Some(0));
        commit_count.is_none_or(|count| count < self.manager.limits.final_append_count)
    }

    pub(super) fn record_command_start(&self, kind: CommandKind, tables: &[TableLock]) {
        let table = tables.first().filter(|_| kind == CommandKind::Append);
        self.appends.last_table_id.set(table.map(|table| table.table_id));
        if !kind.keeps_increments_shared()
            && let Some(table_id) = self.appends.freezing_table_id.take()
        {
            self.manager.append_outcomes.0.borrow_mut().insert(table_id, None);
        }
    }

    /// Follows the commit.
    pub(super) fn record_final_append(&self) {
        let Some(table_id) = self.appends.freezing_table_id.get() else { return };
        let outcomes = &mut *self.manager.append_outcomes.0.borrow_mut();
        if let Some(commit_count) = outcomes.entry(table_id).or_insert(Some(0)) {
            *commit_count = commit_count.saturating_add(1);
        }
    }
}
