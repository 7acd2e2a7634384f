//! Stores the rows of a table anew.
//!
//! A rewrite has two steps, so that a user's function runs while all tables still have their old rows.

use std::collections::BTreeMap;

use celldb_sql_binder::tree::Expr;
use celldb_sql_catalog::{Column, ColumnId, Table};
use celldb_sql_types::{SqlError, SqlResult};
use celldb_transaction::{Row, SchemaChange, WriteOutcome};

use super::SchemaEditor;
use super::expression::calls_user_function;
use super::physical::TableScan;
use crate::rows::{RowSpool, SpoolReader};
use crate::statement::CompiledExpressions;

/// The rows of a table before its rewrite, and new values for some of their columns.
pub(super) struct RewriteSource {
    table: Table,
    scan: TableScan,
    /// The columns of `new_values`, in ascending order.
    pub column_ids: Vec<ColumnId>,
    new_values: NewValues,
}

enum NewValues {
    /// They are evaluated as the rows are written.
    Expressions(Box<CompiledExpressions>),
    /// One entry for each row of the scan.
    Computed(RowSpool),
}

impl SchemaEditor<'_> {
    /// `new_values` are expressions over the rows of `table`.
    pub(super) fn prepare_rewrite(
        &self,
        table: &Table,
        new_values: BTreeMap<ColumnId, Expr>,
    ) -> SqlResult<RewriteSource> {
        let (column_ids, expressions): (Vec<_>, Vec<_>) = new_values.into_iter().unzip();
        let (scan, compiled) =
            (self.scan_table(table, |_| true)?, self.compile_expressions(&expressions, table)?);
        let new_values = match expressions.iter().any(calls_user_function) {
            true => {
                let mut spool = RowSpool::new(column_ids.len(), &self.state.space);
                let (mut scan, environment) =
                    (self.scan_table(table, |_| true)?, &self.create_environment());
                while let Some((_, row)) = scan.fetch_row(environment)? {
                    spool.push(&compiled.evaluate(row, &[], environment)?)?;
                }
                NewValues::Computed(spool)
            }
            false => NewValues::Expressions(Box::new(compiled)),
        };
        Ok(RewriteSource { table: table.clone(), scan, column_ids, new_values })
    }

    /// Stores the rows of `source` with the definition `table`, and builds its indexes.
    pub(super) fn rewrite_table(&self, source: RewriteSource, table: &Table) -> SqlResult<()> {
        self.fill_table(table.id, || {
            self.copy_rows(source, table)?;
            table.indexes.iter().try_for_each(|index| self.create_stored_index(table, index, false))
        })
    }

    fn copy_rows(&self, mut source: RewriteSource, table: &Table) -> SqlResult<()> {
        let locate_column = |column: &Column| {
            let new_index = source.column_ids.binary_search(&column.id).ok();
            Ok((new_index, source.table.get_column_index(column.id)?))
        };
        let indexes = table.columns.iter().map(locate_column).collect::<SqlResult<Vec<_>>>()?;
        let (schema, environment) = (self.describe_columns(table)?, &self.create_environment());
        self.change_schema(SchemaChange::DropTable(table.id))?;
        self.change_schema(SchemaChange::CreateTable(&schema))?;
        let (command, mut reader, mut row_index) =
            (self.begin_command()?, SpoolReader::default(), 0);
        while let Some((_, old_row)) = source.scan.fetch_row(environment)? {
            let new_values = match &source.new_values {
                NewValues::Expressions(compiled) => {
                    &compiled.evaluate(old_row, &[], environment)?
                }
                NewValues::Computed(spool) => spool.get_row(row_index, &mut reader)?,
            };
            let row = Row::from_iter(indexes.iter().map(|&(new_index, old_index)| {
                new_index.map_or(&old_row[old_index], |index| &new_values[index]).copy()
            }));
            if let WriteOutcome::Duplicate(_) =
                self.store.insert_row(&command, &schema, &row, environment)?
            {
                return Err(SqlError::internal(format!(
                    "table \"{}\" has a duplicate row id",
                    table.name
                )));
            }
            row_index += 1;
        }
        Ok(())
    }
}
