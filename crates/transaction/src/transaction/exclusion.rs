//! The locking protocol of exclusion constraints.
//!
//! Two rows can conflict only if the keys that the constraint compares with `=` are equal. The writer
//! of a row holds a lock on those keys, so the newest commit has every row that can conflict with it.

use std::sync::Arc;

use celldb_sql_types::{Context, SqlResult};

use super::Transaction;
use super::row_locks::create_row_lock;
use super::unique_keys::create_key_lock;
use crate::ColumnSet;
use crate::key::encode_field;
use crate::{
    AccessPath, Command, ConflictingRows, ExclusionCheck, Key, LockMode, RowId, TableSchema,
};

impl Transaction {
    pub(super) fn find_excluding_row(
        &self,
        command: &Command,
        table: &Arc<TableSchema>,
        check: ExclusionCheck,
        context: &dyn Context,
    ) -> SqlResult<Option<RowId>> {
        self.apply_shared_increments(context)?;
        let index = &table.indexes[check.index_number];
        let fields = check.prefix.iter().zip(&index.keys);
        let prefix: Key = fields
            .map(|(value, key)| encode_field(value, key.data_type, context))
            .collect::<SqlResult<_>>()?;
        let lock = create_key_lock(table, AccessPath::Index(check.index_number), &prefix, context)?;
        let row_id = loop {
            let lock_count = self.locks.get_lock_count();
            self.hold_row_lock(table.id, lock, true)?;
            let version = self.get_table_versions(table.id).any_row;
            let Some(ConflictingRows { row_id, tested_row_id }) = (check.search_row)()? else {
                return Ok(None);
            };
            if self.is_pinned(table.id) {
                break row_id;
            }
            // A transaction that is changing either row may need the lock, and may end the conflict.
            self.locks.release_later_locks(lock_count);
            let probe_row =
                |id| self.locks.probe_lock(create_row_lock(table.id, id, LockMode::Share));
            if !probe_row(row_id)?
                && !tested_row_id.map_or(Ok(false), probe_row)?
                && self.get_table_versions(table.id).any_row == version
            {
                break row_id;
            }
        };
        if check.is_arbiter
            && self.is_serializable()
            && self.find_later_writer(command, table.id, row_id).is_none()
            && self
                .read_newest_row(command, table, row_id, &ColumnSet::ALL, context)?
                .has_changed(&index.used_columns)
        {
            return Err(self.create_restart_or_conflict_error());
        }
        Ok(Some(row_id))
    }
}
