//! Checks, indexes and partition keys that use the whole row, as in `orders IS NOT NULL`.
//!
//! Their text has the name of the table, and their value depends on every column.

use celldb_sql_binder::deparse::PrintStoredExpr;
use celldb_sql_catalog::Table;
use celldb_sql_parser::ast::ExprKind;
use celldb_sql_types::{SqlError, SqlResult, Type};

use super::SchemaEditor;

/// Precedes the addition or removal of a column, which would change the keys of the stored rows.
pub(super) fn check_no_whole_row_key(table: &Table) -> SqlResult<()> {
    let partition_key = table.partitioning.key.as_ref().map(|key| key.to_index());
    let mut expressions =
        table.indexes.iter().chain(&partition_key).flat_map(|index| index.get_expressions());
    if expressions.any(|stored| table.is_whole_row_used(stored)) {
        return Err(SqlError::unsupported(format!(
            "changing the columns of table \"{}\", whose whole row an index or its partition key uses,",
            table.name
        )));
    }
    Ok(())
}

/// Fails if the new name of a column or of `table` makes the two equal, and the column would then
/// replace the whole row in an expression.
pub(super) fn check_whole_row_name(
    table: &Table,
    table_name: &str,
    column_name: &str,
) -> SqlResult<()> {
    if table_name == column_name
        && table.clone().get_expressions_mut().iter().any(|stored| table.is_whole_row_used(stored))
    {
        return Err(SqlError::unsupported(format!(
            "a column with the name of table \"{table_name}\", whose whole row an expression uses,"
        )));
    }
    Ok(())
}

impl SchemaEditor<'_> {
    /// Writes the name of the renamed `table` into its expressions.
    pub(super) fn rename_whole_rows(&self, table: &mut Table) -> SqlResult<()> {
        let scope = table.clone();
        for stored in table.get_expressions_mut() {
            if !scope.is_whole_row_used(stored) {
                continue;
            }
            let mut expr = stored.create_syntax(&self.catalog)?;
            expr.visit_mut(&mut |node| {
                if let ExprKind::Column { name, .. } = &mut node.kind
                    && !scope.has_column_name(name)
                {
                    name.clone_from(&scope.name);
                }
            });
            *stored = self.store_expression(&expr, &scope, Type::Text)?;
        }
        Ok(())
    }
}
