//! Changes of the stored tables and indexes behind the catalog.

use std::sync::Arc;

use celldb_sql_catalog::{ColumnId, Table};
use celldb_sql_types::{Context, SqlResult, Value, count_steps};
use celldb_transaction::{
    AccessPath, Command, CommandKind, Cursor, Direction, KeyRange, RowId, ScanColumn, ScanSpec,
    SchemaChange, TableSchema,
};

use super::SchemaEditor;
use super::whole_row::check_no_whole_row_key;

/// The rows that a table had when the scan was opened, even if it has been changed or dropped since.
pub(super) struct TableScan {
    cursor: Cursor,
    row: Vec<Value>,
}

impl TableScan {
    /// Returns a value for each column. Those that the scan does not read are null.
    pub fn fetch_row(&mut self, context: &dyn Context) -> SqlResult<Option<(RowId, &[Value])>> {
        count_steps(self.row.len() + 1)?;
        let row_id = self.cursor.fetch_row(&mut self.row, context)?;
        Ok(row_id.map(|row_id| (row_id, &self.row[..])))
    }
}

impl SchemaEditor<'_> {
    pub(super) fn change_schema(&self, change: SchemaChange) -> SqlResult<()> {
        match change {
            SchemaChange::CreateTable(_) => {}
            SchemaChange::CreateIndex { .. }
            | SchemaChange::DropIndex { .. }
            | SchemaChange::UnloadIndexEntry { .. } => {
                self.open_for_index_change(change.get_table_id())?
            }
            SchemaChange::DropTable(_)
            | SchemaChange::ShrinkTable { .. }
            | SchemaChange::TruncateTable(_) => self.open_for_row_change(change.get_table_id())?,
            SchemaChange::AddColumn { .. } | SchemaChange::DropColumn { .. } => {
                self.open_for_column_change(change.get_table_id())?
            }
        }
        self.store.change_schema(change, &self.create_environment())
    }

    pub(super) fn begin_command(&self) -> SqlResult<Command> {
        self.store.begin_command(CommandKind::Definition, &[], &self.create_environment())
    }

    /// Describes `table` without its indexes, whose expressions may be in the middle of a change.
    pub(super) fn describe_columns(&self, table: &Table) -> SqlResult<Arc<TableSchema>> {
        let Table { id, rowid_column_id, .. } = *table;
        self.describe_table(&Table {
            id,
            rowid_column_id,
            columns: table.columns.clone(),
            ..Table::default()
        })
    }

    /// Opens a scan of the columns for whose indexes `is_read` holds.
    pub(super) fn scan_table(
        &self,
        table: &Table,
        is_read: impl Fn(usize) -> bool,
    ) -> SqlResult<TableScan> {
        self.open_for_scan(table.id)?;
        let indexes = (0..table.columns.len()).filter(|&index| is_read(index));
        let columns =
            indexes.map(|index| ScanColumn { column_index: index, output_index: index }).collect();
        let scan =
            ScanSpec { table: self.describe_columns(table)?, path: AccessPath::Table, columns };
        let mut cursor = self.store.open_cursor(&self.begin_command()?, &Arc::new(scan), None)?;
        cursor.seek(KeyRange::ALL, Direction::Forward, &self.create_environment())?;
        Ok(TableScan { cursor, row: vec![Value::Null; table.columns.len()] })
    }

    pub(super) fn has_rows(&self, table: &Table) -> SqlResult<bool> {
        Ok(self.scan_table(table, |_| false)?.fetch_row(&self.create_environment())?.is_some())
    }

    /// Creates `table` without its indexes.
    pub(super) fn create_stored_table(&self, table: &Table) -> SqlResult<()> {
        self.change_schema(SchemaChange::CreateTable(&*self.describe_columns(table)?))
    }

    /// Removes the column `id` from `table`. Its values stay in the rows until they are rewritten.
    pub(super) fn drop_stored_column(&self, table: &mut Table, id: ColumnId) -> SqlResult<()> {
        check_no_whole_row_key(table)?;
        let column_index = table.get_column_index(id)?;
        self.change_schema(SchemaChange::DropColumn {
            table: &*self.describe_table(table)?,
            column_index,
        })?;
        table.columns.remove(column_index);
        Ok(())
    }
}
