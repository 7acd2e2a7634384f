//! Inserts, updates and deletes.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_types::{Context, SqlError, SqlResult};

use super::Transaction;
use super::row_locks::create_row_lock;
use super::unique_keys::{UniqueKey, create_key_lock};
use crate::command::CommandId;
use crate::key::IndexEntry;
use crate::row_moves::RowMove;
use crate::write_set::{SharedTableWrites, Write, WriteNumber};
use crate::{
    AccessPath, ColumnSet, Command, CommandKind, KeyOrder, LockMode, LockedRow, Row, RowChange,
    RowStore, TableId, TableSchema, WriteOutcome,
};

/// Only this many writes of a transaction all announce their pages. Its commit or flush fetches those of
/// the others in batches, and a small cache would not keep them until then.
const MAX_ANNOUNCING_WRITE_COUNT: WriteNumber = 128;
/// One in this many later writes does too, so that the storage still learns that pages are missing.
const ANNOUNCEMENT_INTERVAL: WriteNumber = 32;

impl Transaction {
    /// Inserts `new_row`, or replaces `old_row` with it.
    pub(super) fn write_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: Option<&LockedRow>,
        new_row: &Row,
        context: &dyn Context,
    ) -> SqlResult<WriteOutcome> {
        if command.0.kind != CommandKind::Append {
            self.apply_shared_increments(context)?;
        }
        self.adopt_schema(table, context)?;
        if let Some(path) = self.claim_new_keys(command, table, old_row, new_row, context)? {
            if self.records_reads() {
                let versions = self.get_probe_versions(command);
                self.reads.borrow_mut().add_probed_row(table, new_row, versions);
            }
            return Ok(WriteOutcome::Duplicate(path));
        }
        let row_id = match (table.row_id_column, old_row) {
            (Some(_), _) => {
                self.manager.invalidate_row_id_counter(table.id);
                let create_error = || SqlError::internal("the row id of a new row is null");
                table.find_row_id(new_row).ok_or_else(create_error)?
            }
            (None, Some(old_row)) => old_row.row_id,
            (None, None) => self.manager.allocate_row_id(table.id, || {
                self.open_newest_state(table.id)?.find_max_row_id(table)
            })?,
        };
        let mut change = RowChange { row_id, old_row: None, new_row: Some(new_row.clone()) };
        match old_row {
            Some(old_row) if old_row.row_id == row_id => {
                change.old_row = Some(old_row.values.clone())
            }
            Some(old_row) => {
                let row_move = RowMove {
                    table_id: table.id,
                    old_row_id: old_row.row_id,
                    new_row_id: Some(row_id),
                };
                self.row_moves.borrow_mut().add_move(self.next_write_number.get(), row_move);
                self.add_write(command.0.id, table, create_deletion(old_row), context)?
            }
            None => {}
        }
        self.add_write(command.0.id, table, change, context)?;
        self.capture_row(Some(command), table, [old_row.map(|row| &row.values), Some(new_row)]);
        self.limit_table_size(table, context)?;
        Ok(WriteOutcome::Written(row_id))
    }

    /// Locks `old_row` for the change, and the unique keys that `new_row` adds. Returns the tree of a
    /// key that is taken.
    fn claim_new_keys(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: Option<&LockedRow>,
        new_row: &Row,
        context: &dyn Context,
    ) -> SqlResult<Option<AccessPath>> {
        let mut changed_columns = ColumnSet::ALL;
        if let Some(old_row) = old_row {
            self.strengthen_lock(table, old_row, LockMode::NoKeyUpdate)?;
            changed_columns = ColumnSet::from_difference(&old_row.values, new_row);
        }
        for path in table.list_unique_paths() {
            if old_row.is_some() && !changed_columns.intersects(&table.get_key_columns(path)) {
                continue;
            }
            let key = table.compute_unique_key(path, new_row, context)?;
            if let Some(old_row) = old_row {
                let is_referenceable = match path {
                    AccessPath::Table => true,
                    AccessPath::Index(number) => table.indexes[number].is_referenceable(),
                };
                if is_referenceable {
                    self.strengthen_lock(table, old_row, LockMode::Delete)?;
                }
                let old_key = table.compute_unique_key(path, &old_row.values, context)?;
                if let (Some(old_key), Some(key)) = (&old_key, &key)
                    && KeyOrder::new(table, path).compare_keys(old_key, key).is_eq()
                {
                    continue;
                }
            }
            if let Some(key) = key
                && !self.claim_key(&UniqueKey { command, table, path, key, context })?
            {
                return Ok(Some(path));
            }
        }
        Ok(None)
    }

    pub(super) fn remove_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        old_row: &LockedRow,
        context: &dyn Context,
    ) -> SqlResult<()> {
        self.apply_shared_increments(context)?;
        self.adopt_schema(table, context)?;
        self.strengthen_lock(table, old_row, LockMode::Delete)?;
        if table.row_id_column.is_none() {
            self.manager.reserve_row_id(table.id, old_row.row_id);
        } else {
            let position = self.next_write_number.get();
            self.row_moves.borrow_mut().add_deletion(position, table.id, old_row.row_id);
        }
        self.add_write(command.0.id, table, create_deletion(old_row), context)?;
        self.capture_row(Some(command), table, [Some(&old_row.values), None]);
        self.limit_table_size(table, context)
    }

    fn strengthen_lock(
        &self,
        table: &TableSchema,
        row: &LockedRow,
        mode: LockMode,
    ) -> SqlResult<()> {
        self.hold_row_lock(table.id, create_row_lock(table.id, row.row_id, mode), true).map(drop)
    }

    pub(super) fn add_write(
        &self,
        command_id: CommandId,
        table: &Arc<TableSchema>,
        change: RowChange,
        context: &dyn Context,
    ) -> SqlResult<()> {
        if let Some(row) = &change.new_row {
            // The error of an expression belongs to this statement, and not to the commit.
            for index in table.indexes.iter().filter(|index| index.has_expression()) {
                index.compute_key(row, context)?;
            }
        }
        let state = self.open_newest_state(table.id)?;
        let number = self.next_write_number.get();
        if number < MAX_ANNOUNCING_WRITE_COUNT || number.is_multiple_of(ANNOUNCEMENT_INTERVAL) {
            state.prefetch_write(table, &change, context);
        }
        let write = Write {
            number: self.next_write_number.replace(self.next_write_number.get() + 1),
            command_id,
            claim_time: self.manager.history.borrow().claim_clock,
            row_id: change.row_id,
            stored_row: change.old_row,
            new_row: change.new_row,
        };
        let writes = self.writes.borrow().open_table(table);
        let writes = &mut *writes.borrow_mut();
        // A pending increment can have an older schema, and has then claimed no key of a later index.
        if !Arc::ptr_eq(&writes.table, table) {
            let indexes = writes.table.indexes.iter();
            let late_indexes =
                indexes.filter(|late| table.indexes.iter().all(|own| own.id != late.id));
            writes.late_indexes.extend(late_indexes.map(|index| (index.id, None)));
        }
        writes.add_write(write);
        Ok(())
    }

    /// Must precede the move of the writes to `table_id` into its trees, which a concurrent build may
    /// have given another index.
    pub(super) fn adopt_newest_schema(
        &self,
        table_id: TableId,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let Some(writes) = self.writes.borrow().find_table(table_id) else { return Ok(()) };
        // A rollback to a savepoint may have undone the transaction's own DDL.
        let has_own_definition = self.has_redefined_table(table_id)
            && self.writes.borrow().find_draft_snapshot(table_id).is_some();
        let is_outdated = self.get_table_versions(table_id).definition
            > self.first_write_version.get()
            && !has_own_definition;
        let table = match is_outdated {
            true => self.storage.get_newest_schema(table_id)?,
            false => writes.borrow().table.clone(),
        };
        self.adopt_schema(&table, context)
    }

    /// Makes `table` the schema of the earlier writes to it. If a concurrent build has added a unique
    /// index since, their keys are locked and checked now.
    pub(super) fn adopt_schema(
        &self,
        table: &Arc<TableSchema>,
        context: &dyn Context,
    ) -> SqlResult<()> {
        let writes = self.writes.borrow().find_table(table.id);
        let may_differ = |writes: &SharedTableWrites| {
            let writes = writes.borrow();
            !Arc::ptr_eq(&writes.table, table) || !writes.late_indexes.is_empty()
        };
        let Some(shared_writes) = writes.filter(may_differ) else { return Ok(()) };
        for path in table.list_unique_paths() {
            let AccessPath::Index(number) = path else { continue };
            let (writes, index_id) = (shared_writes.borrow(), table.indexes[number].id);
            if writes.table.indexes.iter().any(|index| index.id == index_id)
                && writes.late_indexes.get(&index_id) != Some(&None)
            {
                continue;
            }
            let (order, mut keys) = (KeyOrder::new(table, path), BTreeSet::new());
            for row in writes.list_final_writes().iter().filter_map(|write| write.new_row.as_ref())
            {
                let Some(key) = table.compute_unique_key(path, row, context)? else { continue };
                self.hold_row_lock(table.id, create_key_lock(table, path, &key, context)?, true)?;
                let row_id = self.find_stored_key(table, path, &key)?;
                if row_id
                    .is_some_and(|row_id| writes.find_write(row_id, WriteNumber::MAX).is_none())
                    || !keys.insert(IndexEntry::new(&order, key, 0))
                {
                    return Err(self.create_conflict_error());
                }
            }
            drop(writes);
            let check_number = Some(self.next_write_number.get());
            shared_writes.borrow_mut().late_indexes.insert(index_id, check_number);
        }
        shared_writes.borrow_mut().table = table.clone();
        Ok(())
    }
}

fn create_deletion(row: &LockedRow) -> RowChange {
    RowChange { row_id: row.row_id, old_row: Some(row.values.clone()), new_row: None }
}
