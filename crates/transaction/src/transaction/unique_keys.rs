//! Locks unique keys, and checks them against the newest state.

use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult, StoredValue, Value};

use super::Transaction;
use super::row_locks::create_row_lock;
use crate::key::{IndexEntry, hash_key};
use crate::locks::{Lock, LockTarget, Mode};
use crate::read_set::{Read, ReadVersions};
use crate::write_set::WriteNumber;
use crate::{
    AccessPath, ColumnSet, Command, Direction, Key, KeyConflict, KeyOrder, KeyRange, LockMode,
    LockedRow, RowId, RowLockRequest, RowStore, TableSchema,
};

/// A key of a unique tree, on behalf of one command.
pub(super) struct UniqueKey<'a> {
    pub command: &'a Command,
    pub table: &'a Arc<TableSchema>,
    pub path: AccessPath,
    pub key: Key,
    pub context: &'a dyn Context,
}

impl Transaction {
    /// Returns whether `key` is free, and then stays locked.
    pub(super) fn claim_key(&self, key: &UniqueKey) -> SqlResult<bool> {
        let is_taken = self.lock_or_find_key(key)?.is_some();
        if !self.agrees_with_snapshot(key, is_taken)? {
            // As in PostgreSQL, it is a duplicate unless the transaction has seen that it is free.
            let head = self.open_head()?;
            let is_duplicate =
                is_taken && self.validate_reads(head.get_version(), Some(&head), key.context)?;
            // A handler of the error finds the other row only if the snapshot can advance.
            if !is_duplicate || self.is_snapshot_frozen() {
                self.restart_on_newer_snapshot()?;
            }
            if !is_duplicate {
                return Err(self.create_conflict_error());
            }
        }
        Ok(!is_taken)
    }

    pub(super) fn find_key_conflict(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        path: AccessPath,
        row: &[Value],
        request: Option<RowLockRequest>,
        context: &dyn Context,
    ) -> SqlResult<Option<KeyConflict>> {
        self.apply_shared_increments(context)?;
        let Some(key) = table.compute_unique_key(path, row, context)? else { return Ok(None) };
        let key = UniqueKey { command, table, path, key, context };
        let mut owner_id = self.lock_or_find_key(&key)?;
        while let (Some(row_id), Some(request)) = (owner_id, &request) {
            let lock = create_row_lock(table.id, row_id, request.mode);
            self.record_row_use(lock, false);
            if self.hold_row_lock(table.id, lock, false)? {
                break;
            }
            self.hold_row_lock(table.id, lock, true)?;
            owner_id = self.lock_or_find_key(&key)?;
        }
        if !self.agrees_with_snapshot(&key, owner_id.is_some())? {
            return Err(self.create_restart_or_conflict_error());
        }
        self.record_key_read(&key);
        let Some(row_id) = owner_id else { return Ok(None) };
        let writer_id = self.find_later_writer(command, table.id, row_id);
        let mut conflict = KeyConflict { locked_row: None };
        if let Some(RowLockRequest { used_columns, .. }) = request {
            let newest = self.read_newest_row(command, table, row_id, &ColumnSet::ALL, context)?;
            if self.is_serializable() && writer_id.is_none() && newest.has_changed(&used_columns) {
                if !self.can_restart_on_newer_snapshot() {
                    self.record_conflicting_row(table.id, row_id);
                }
                return Err(self.create_restart_or_conflict_error());
            }
            if newest.change.is_some() && self.records_reads() {
                self.record_outdated_lock(table.id);
            }
            self.record_row_read(command, table, row_id, used_columns, newest.version);
            self.limit_table_size(table, context)?;
            conflict.locked_row = newest.values.map(|values| LockedRow { row_id, values });
        }
        Ok(Some(conflict))
    }

    /// Locks `key` if it is free. Otherwise returns its row, which no other transaction is changing.
    pub(super) fn lock_or_find_key(&self, key: &UniqueKey) -> SqlResult<Option<RowId>> {
        let &UniqueKey { table, path, context, .. } = key;
        if self.is_pinned(table.id) {
            return self.find_newest_key(key);
        }
        let lock = create_key_lock(table, path, &key.key, context)?;
        loop {
            let lock_count = self.locks.get_lock_count();
            self.hold_row_lock(table.id, lock, true)?;
            let removal_version = self.get_table_versions(table.id).key_removal;
            let Some(row_id) = self.find_newest_key(key)? else { return Ok(None) };
            // A transaction that has deleted the row may insert the key again.
            self.locks.release_later_locks(lock_count);
            if !self.locks.probe_lock(create_row_lock(table.id, row_id, LockMode::KeyProbe))?
                && self.get_table_versions(table.id).key_removal == removal_version
            {
                return Ok(Some(row_id));
            }
        }
    }

    fn find_newest_key(&self, key: &UniqueKey) -> SqlResult<Option<RowId>> {
        let UniqueKey { table, path, ref key, context, .. } = *key;
        let writes = self.writes.borrow().find_table(table.id);
        if let Some(writes) = writes {
            let writes = &mut *writes.borrow_mut();
            if let (AccessPath::Table, [StoredValue::Integer(row_id)]) = (path, &key[..]) {
                if let Some(write) = writes.find_write(*row_id, WriteNumber::MAX) {
                    return Ok(write.new_row.as_ref().map(|_| *row_id));
                }
            } else {
                writes.update_index(table, path, context)?;
                let range = KeyRange::from_prefix(key.clone());
                let range = IndexEntry::from_range(&KeyOrder::new(table, path), &range);
                let found =
                    writes.find_entry(table, path, &range, Direction::Forward, WriteNumber::MAX);
                if let Some((entry, _)) = found {
                    return Ok(Some(entry.get_row_id()));
                }
            }
        }
        let row_id = self.find_stored_key(table, path, key)?;
        Ok(row_id.filter(|&row_id| self.visit_last_write(table.id, row_id, |_| ()).is_none()))
    }

    /// Returns the row that has `key` in the newest state, without the write set.
    pub(super) fn find_stored_key(
        &self,
        table: &TableSchema,
        path: AccessPath,
        key: &Key,
    ) -> SqlResult<Option<RowId>> {
        let state = self.open_newest_state(table.id)?;
        self.dependencies.record_key(table, path, key, state.get_version());
        state.find_key(table, path, key)
    }

    /// Returns `false` if a serializable transaction finds `key` taken or free only because of a
    /// commit after its snapshot.
    fn agrees_with_snapshot(&self, key: &UniqueKey, is_taken: bool) -> SqlResult<bool> {
        let &UniqueKey { command, table, path, .. } = key;
        let versions = self.get_table_versions(table.id);
        let change_version = if is_taken { versions.any_row } else { versions.key_removal };
        if !self.records_reads() || change_version <= command.0.snapshot_version {
            return Ok(true);
        }
        let snapshot = command.0.select_snapshot(table.id);
        if snapshot.get_version() > command.0.snapshot_version {
            // The command sees a later state of this table, so only validation can tell.
            self.record_key_read(key);
            return Ok(true);
        }
        let was_stored = snapshot.find_key(table, path, &key.key)?.is_some();
        // If the stored key is unchanged, this transaction's own write explains the difference.
        Ok(was_stored == is_taken
            || was_stored == self.open_head()?.find_key(table, path, &key.key)?.is_some())
    }

    fn record_key_read(&self, key: &UniqueKey) {
        if self.records_reads() {
            let range = KeyRange::from_prefix(key.key.clone());
            let versions = self.get_probe_versions(key.command);
            let read = Read::new(key.path, range, ColumnSet::EMPTY, versions);
            self.reads.borrow_mut().add_read(key.table, read);
        }
    }

    /// Returns the versions of a read of the newest state by `command`.
    pub(super) fn get_probe_versions(&self, command: &Command) -> ReadVersions {
        let observed = self.storage.get_head_version();
        ReadVersions::new(command.0.snapshot_version, observed)
    }
}

pub(super) fn create_key_lock(
    table: &TableSchema,
    path: AccessPath,
    key: &Key,
    context: &dyn Context,
) -> SqlResult<Lock> {
    let tree_id = table.get_index_id(path).unwrap_or(table.id);
    let target = LockTarget::Key(tree_id, hash_key(table, path, key, context)?);
    Ok(Lock { target, mode: Mode::EXCLUSIVE })
}
