//! Changes of the stored tables and indexes behind the catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_binder::schema_support::bind_column_value;
use celldb_sql_binder::tree::{Expr, SourceId};
use celldb_sql_catalog::{Column, ColumnId, StoredExpr, Table};
use celldb_sql_types::{Context, SqlError, SqlResult, Value, count_steps};
use celldb_transaction::{
    AccessPath, Command, CommandKind, Cursor, Direction, KeyRange, Row, RowId, ScanColumn,
    ScanSpec, SchemaChange, TableSchema, WriteOutcome,
};

use super::SchemaEditor;

/// The rows that a table had when the scan was opened, even if it has been changed or dropped since.
pub(super) struct TableScan {
    table: Table,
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
        self.store.change_schema(change, &self.create_environment())
    }

    fn begin_command(&self) -> SqlResult<Command> {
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
        let indexes = (0..table.columns.len()).filter(|&index| is_read(index));
        let columns =
            indexes.map(|index| ScanColumn { column_index: index, output_index: index }).collect();
        let scan =
            ScanSpec { table: self.describe_columns(table)?, path: AccessPath::Table, columns };
        let mut cursor = self.store.open_cursor(&self.begin_command()?, &Arc::new(scan), None)?;
        cursor.seek(KeyRange::ALL, Direction::Forward, &self.create_environment())?;
        Ok(TableScan { table: table.clone(), cursor, row: vec![Value::Null; table.columns.len()] })
    }

    pub(super) fn has_rows(&self, table: &Table) -> SqlResult<bool> {
        Ok(self.scan_table(table, |_| false)?.fetch_row(&self.create_environment())?.is_some())
    }

    /// Creates `table` without its indexes.
    pub(super) fn create_stored_table(&self, table: &Table) -> SqlResult<()> {
        self.change_schema(SchemaChange::CreateTable(&*self.describe_columns(table)?))
    }

    /// Adds `column`, the last one of `table`, with `default` in the existing rows. They are written
    /// only if each needs its own value. Returns whether all have one value other than null.
    pub(super) fn add_stored_column(
        &self,
        table: &Table,
        column: &Column,
        default: Option<&StoredExpr>,
    ) -> SqlResult<bool> {
        let bind_default = |default| bind_column_value(default, table, column, &self.catalog);
        let mut default = default.map(bind_default).transpose()?;
        let value = &match default.take_if(|default| !default.is_row_dependent()) {
            Some(default) => self
                .compile_expressions(&[default], table)?
                .evaluate_first(&[], &self.create_environment())?,
            None => Value::Null,
        };
        self.change_schema(SchemaChange::AddColumn {
            table: &*self.describe_columns(table)?,
            value,
        })?;
        if let Some(default) = default {
            self.rewrite_table(
                self.scan_table(table, |_| true)?,
                table,
                &BTreeMap::from([(column.id, default)]),
            )?;
        }
        Ok(!value.is_null())
    }

    /// Removes the column `id` from `table`. Its values stay in the rows until they are rewritten.
    pub(super) fn drop_stored_column(&self, table: &mut Table, id: ColumnId) -> SqlResult<()> {
        let column_index = table.get_column_index(id)?;
        self.change_schema(SchemaChange::DropColumn {
            table: &*self.describe_table(table)?,
            column_index,
        })?;
        table.columns.remove(column_index);
        Ok(())
    }

    /// Stores the rows of `source` anew with the definition `table`, and builds its indexes.
    /// `new_values` replaces the values of some columns, with expressions over the rows of `source`.
    pub(super) fn rewrite_table(
        &self,
        mut source: TableScan,
        table: &Table,
        new_values: &BTreeMap<ColumnId, Expr>,
    ) -> SqlResult<()> {
        let get_value = |column: &Column| {
            let old_index = source.table.get_column_index(column.id)?;
            let old_value = Expr::from_table_column(SourceId::TARGET, &source.table, old_index);
            Ok(new_values.get(&column.id).cloned().unwrap_or(old_value))
        };
        let values = table.columns.iter().map(get_value).collect::<SqlResult<Vec<_>>>()?;
        let values = self.compile_expressions(&values, &source.table)?;
        let (schema, environment) = (self.describe_columns(table)?, self.create_environment());
        self.change_schema(SchemaChange::DropTable(table.id))?;
        self.change_schema(SchemaChange::CreateTable(&schema))?;
        let command = self.begin_command()?;
        while let Some((_, old_row)) = source.fetch_row(&environment)? {
            let row = Row::from(values.evaluate(old_row, &[], &environment)?);
            if let WriteOutcome::Duplicate(_) =
                self.store.insert_row(&command, &schema, &row, &environment)?
            {
                return Err(SqlError::internal(format!(
                    "table \"{}\" has a duplicate row id",
                    table.name
                )));
            }
        }
        table.indexes.iter().try_for_each(|index| self.create_stored_index(table, index, false))
    }
}
