//! Builds an index while other transactions keep writing its table.
//!
//! The build indexes one version of the table, and then catches up in rounds. Each replaces the
//! entries of the rows that have changed since the previous one. Only the last round, of a few rows,
//! delays the writers. Those that are open by then add their own entries when they commit.

use std::collections::BTreeMap;

use celldb_sql_types::{Context, SqlResult, check_interrupt, count_steps};

use super::Transaction;
use crate::locks::{Lock, LockTarget, Mode};
use crate::{NewIndex, RowId, SchemaChange, TableId, TableLock, TableLockMode, Version};

/// A round with no more rows is the last one.
const LAST_ROUND_ROW_COUNT: usize = 64;
/// If the writers are faster than the build in this many rounds, the next one is the last.
const MAX_LOST_ROUND_COUNT: u32 = 4;
/// The cost of changing one entry, in the steps of [`count_steps`].
const STEPS_PER_ENTRY: usize = 16;

/// The rows that commits have changed in the table of a running build, with the last such commit.
pub(crate) struct ChangedRows {
    pub table_id: TableId,
    pub versions: BTreeMap<RowId, Version>,
}

impl Transaction {
    pub(super) fn build_index(
        &self,
        index: NewIndex,
        load_entries: &dyn Fn() -> SqlResult<bool>,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let table_id = index.table.id;
        self.wait_for_open_writers(table_id)?;
        // The maintenance lock excludes another build, and any commit whose rows are unknown.
        self.manager.history.borrow_mut().changed_rows =
            Some(ChangedRows { table_id, versions: BTreeMap::new() });
        let result = self.run_rounds(index, load_entries, context);
        self.manager.history.borrow_mut().changed_rows = None;
        result
    }

    /// Delays no later writer. As in PostgreSQL, a unique index then judges the rows of the open ones.
    fn wait_for_open_writers(&self, table_id: TableId) -> SqlResult<()> {
        let (locks, target) = (&self.manager.locks, LockTarget::EarlierWriters);
        for (owner, mode) in locks.list_holders(LockTarget::Table(table_id)) {
            if mode == Mode::Table(TableLockMode::RowExclusive) {
                locks.try_acquire(&owner, Lock { target, mode: Mode::SHARED });
            }
        }
        self.locks.probe_lock(Lock { target, mode: Mode::EXCLUSIVE }).map(drop)
    }

    fn run_rounds(
        &self,
        index: NewIndex,
        load_entries: &dyn Fn() -> SqlResult<bool>,
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let NewIndex { table, index_number, carried_columns } = index;
        self.redefine_table(
            SchemaChange::CreateIndex { table, index_number, carried_columns },
            context,
        )?;
        if !load_entries()? {
            return Ok(false);
        }
        let (mut previous_count, mut lost_round_count) = (usize::MAX, 0);
        loop {
            // Commits that are ready go first, instead of waiting for the last round.
            check_interrupt()?;
            let row_count = self.access_changed_rows(|versions| versions.len());
            lost_round_count += u32::from(row_count >= previous_count);
            if row_count <= LAST_ROUND_ROW_COUNT || lost_round_count == MAX_LOST_ROUND_COUNT {
                break;
            }
            previous_count = row_count;
            if !self.catch_up(index, context)? {
                return Ok(false);
            }
        }
        // The build changes no row, so it need not wait for the end of any writer.
        self.manager.locks.revoke_commit_locks(table.id, |_| true);
        self.locks.hold_lasting_lock(Lock::on_pages(TableLock {
            table_id: table.id,
            mode: TableLockMode::Share,
        }))?;
        self.catch_up(index, context)
    }

    fn access_changed_rows<T>(&self, access: impl FnOnce(&mut BTreeMap<RowId, Version>) -> T) -> T {
        let history = &mut *self.manager.history.borrow_mut();
        access(&mut history.changed_rows.as_mut().expect("the build is running").versions)
    }

    /// Moves the index to the newest commit. Returns `false` if a unique key is taken there.
    fn catch_up(&self, index: NewIndex, context: &dyn Context) -> SqlResult<bool> {
        let NewIndex { table, index_number, .. } = index;
        self.modify_draft(|draft| {
            let old_state = draft.create_snapshot()?;
            self.advance_draft(draft)?;
            let new_state = draft.create_snapshot()?;
            let row_ids = self.access_changed_rows(|versions| {
                let row_ids = Vec::from_iter(versions.keys().copied());
                versions.retain(|_, version| *version > new_state.get_version());
                row_ids
            });
            metrics::counter!("celldb_compute_index_catch_up_rows_total")
                .increment(row_ids.len() as u64);
            // A key may have moved between two rows, so all removals come first.
            for &row_id in &row_ids {
                count_steps(STEPS_PER_ENTRY)?;
                if let Some(row) = &old_state.read_row(table, row_id, context)? {
                    draft.change_schema(
                        SchemaChange::UnloadIndexEntry { table, index_number, row_id, row },
                        context,
                    )?;
                }
            }
            for row_id in row_ids {
                count_steps(STEPS_PER_ENTRY)?;
                if let Some(row) = new_state.read_row(table, row_id, context)?
                    && !draft.load_index_entry(table, index_number, row_id, &row, context)?
                {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }
}
