//! Undoes the writes of a block whose handler catches an error.
//!
//! SQLite has no journal here, and the engine's savepoints lie between statements. So while such a
//! block runs, the old image of each written row is kept, and written back in reverse order.

use std::cell::{Cell, RefCell};

use celldb_sql_types::{SqlError, SqlResult};

use super::ProceduralState;
use crate::catalog::Oid;
use crate::environment::Environment;
use crate::row_buffer::MemoryBudget;
use crate::row_image::{RowImage, delete_row, get_image_size, read_row, restore_row, update_row};
use crate::{ColumnMask, Host, LockMark, RowId, SqlConnection, TransactionState};

/// A write of one row. An update or a delete has the rowid.
#[derive(Clone, Copy)]
pub(in crate::execute) enum RowOperation {
    Insert,
    Update(i64),
    Delete(i64),
}

struct Entry {
    operation: RowOperation,
    row: RowId,
    old_image: RowImage,
}

/// A call of `set_config`.
struct SettingChange {
    name: String,
    old_value: Option<String>,
    is_local: bool,
}

#[derive(Default)]
pub(super) struct UndoLog {
    /// The number of running blocks that have handlers.
    depth: Cell<usize>,
    entries: RefCell<(Vec<Entry>, MemoryBudget)>,
    setting_changes: RefCell<Vec<SettingChange>>,
    /// Counts the statements that have changed what the entries cannot restore.
    schema_change_count: Cell<u64>,
}

pub(super) struct Mark {
    entry_count: usize,
    setting_change_count: usize,
    schema_change_count: u64,
    state: TransactionState,
    locks: LockMark,
}

impl ProceduralState {
    /// Calls [`Host::set_setting`], and keeps the old value if a handler may have to restore it.
    pub(crate) fn set_setting(
        &self,
        host: &dyn Host,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> SqlResult<String> {
        if self.undo_log.depth.get() == 0 {
            return host.set_setting(name, value, is_local);
        }
        let old_value = host.get_setting(name);
        let byte_count =
            size_of::<SettingChange>() + name.len() + old_value.as_ref().map_or(0, String::len);
        self.undo_log.entries.borrow_mut().1.charge_bytes(byte_count)?;
        let new_value = host.set_setting(name, value, is_local)?;
        let change = SettingChange { name: name.to_owned(), old_value, is_local };
        self.undo_log.setting_changes.borrow_mut().push(change);
        Ok(new_value)
    }

    /// Runs `write`, which performs `operation` on `columns` of the table `table_id`.
    #[inline]
    pub(in crate::execute) fn track_write(
        &self,
        connection: &SqlConnection,
        table_id: Oid,
        operation: RowOperation,
        columns: ColumnMask,
        write: impl FnOnce() -> SqlResult<()>,
    ) -> SqlResult<()> {
        if !self.is_running() {
            return write();
        }
        self.access.borrow_mut().add_write(table_id, columns);
        if self.undo_log.depth.get() == 0 {
            return write();
        }
        let sqlite = connection.get_sqlite();
        let old_row = match operation {
            RowOperation::Insert => None,
            RowOperation::Update(rowid) | RowOperation::Delete(rowid) => {
                Some(RowId { table_id, rowid })
            }
        };
        let old_image = old_row
            .map_or(Ok(None), |row| read_row(sqlite, row))
            .map_err(|error| connection.convert_error(error))?
            .unwrap_or_default();
        write()?;
        let (entries, budget) = &mut *self.undo_log.entries.borrow_mut();
        budget.charge_bytes(size_of::<Entry>() + get_image_size(&old_image))?;
        entries.push(Entry {
            operation,
            row: old_row.unwrap_or(RowId { table_id, rowid: sqlite.last_insert_rowid() }),
            old_image,
        });
        Ok(())
    }
}

impl UndoLog {
    pub fn create_mark(&self, connection: &SqlConnection, host: &dyn Host) -> Mark {
        self.depth.update(|depth| depth + 1);
        Mark {
            entry_count: self.entries.borrow().0.len(),
            setting_change_count: self.setting_changes.borrow().len(),
            schema_change_count: self.schema_change_count.get(),
            state: connection.get_transaction_state(),
            locks: host.create_lock_mark(),
        }
    }

    /// Ends the block of `_mark`, and keeps its writes.
    pub fn release(&self, _mark: Mark) {
        self.depth.update(|depth| depth - 1);
        if self.depth.get() == 0 {
            self.entries.take();
            self.setting_changes.take();
        }
    }

    /// Ends the block of `mark`, undoes its writes and releases its locks.
    pub fn roll_back(&self, mark: Mark, environment: &Environment) -> SqlResult<()> {
        let Environment { connection, catalog, host, .. } = *environment;
        let entries = self.entries.borrow_mut().0.split_off(mark.entry_count);
        let setting_changes =
            self.setting_changes.borrow_mut().split_off(mark.setting_change_count);
        let has_changed_schema = self.schema_change_count.get() != mark.schema_change_count;
        connection.restore_transaction_state(&mark.state);
        let lock_mark = mark.locks;
        self.release(mark);
        if has_changed_schema {
            return Err(SqlError::unsupported(
                "catching an error after a change of schema in the same block",
            ));
        }
        for SettingChange { name, old_value, is_local } in setting_changes.into_iter().rev() {
            // `host` does not expose the session value that a local value hides.
            if !is_local {
                return Err(SqlError::unsupported(
                    "catching an error after set_config with is_local = false in the same block",
                ));
            }
            host.set_setting(&name, old_value.as_deref(), true)?;
        }
        let sqlite = connection.get_sqlite();
        let undo = |Entry { operation, row, old_image }| match operation {
            RowOperation::Insert => delete_row(sqlite, row),
            RowOperation::Update(_) => update_row(sqlite, row, &old_image),
            RowOperation::Delete(_) => restore_row(sqlite, row, &old_image),
        };
        connection.with_context(catalog, host, || {
            entries
                .into_iter()
                .rev()
                .try_for_each(undo)
                .map_err(|error| connection.convert_error(error))
        })?;
        host.release_later_locks(lock_mark);
        Ok(())
    }

    /// Runs a statement that may change the schema, and notes whether it has written anything.
    pub fn watch_schema<T>(
        &self,
        connection: &SqlConnection,
        run: impl FnOnce() -> SqlResult<T>,
    ) -> SqlResult<T> {
        let sqlite = connection.get_sqlite();
        let get_version = || {
            sqlite
                .query_row("PRAGMA schema_version", [], |row| row.get::<_, i64>(0))
                .map(|version| (version, sqlite.total_changes()))
                .map_err(|error| connection.convert_error(error))
        };
        let old_version = get_version()?;
        let result = run();
        // A statement that fails on a row, such as CREATE INDEX, leaves pages without a new version.
        let has_failed_on_data = result
            .as_ref()
            .is_err_and(|error| !["42", "2B", "3F"].contains(&&error.state.as_str()[..2]));
        if has_failed_on_data || get_version().ok() != Some(old_version) {
            self.schema_change_count.update(|count| count + 1);
        }
        result
    }
}
