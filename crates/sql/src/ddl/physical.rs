//! The SQLite tables and indexes behind the catalog. No text from the client reaches SQLite.

use std::collections::BTreeMap;

use celldb_sql_types::{SqlError, SqlResult, SqlState, sql_error};
use rusqlite::Connection;
use rusqlite::types::Value;

use super::SchemaEditor;
use crate::catalog::{Column, ColumnId, Index, IndexKeyValue, Oid, StoredExpr, Table};
use crate::lower::index_layout::{format_short_value, list_carried_columns, may_be_long};
use crate::schema_support::{
    TableExpr, bind_column_value, bind_table_condition, bind_table_expression,
    lower_table_condition, lower_table_expression,
};

pub(super) struct SqliteIndex {
    pub name: String,
    pub terms: Vec<IndexTerm>,
    pub filter: Option<String>,
}

pub(super) struct IndexTerm {
    pub expression: String,
    /// The collation and the direction.
    ordering: String,
}

impl From<String> for IndexTerm {
    fn from(expression: String) -> Self {
        Self { expression, ordering: String::new() }
    }
}

impl SchemaEditor<'_> {
    pub(super) fn use_sqlite<T>(
        &self,
        operation: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> SqlResult<T> {
        self.connection.with_context(&self.catalog, self.host, || {
            operation(self.connection.get_sqlite()).map_err(|e| self.connection.convert_error(e))
        })
    }

    fn run_sqlite(&self, statements: &str) -> SqlResult<()> {
        self.use_sqlite(|sqlite| sqlite.execute_batch(statements))
    }

    /// Creates `table` without its indexes.
    pub(super) fn create_sqlite_table(&self, table: &Table) -> SqlResult<()> {
        self.run_sqlite(&format!("CREATE TABLE t{} ({})", table.id, declare_columns(table)))
    }

    pub(super) fn drop_sqlite_table(&self, id: Oid) -> SqlResult<()> {
        self.run_sqlite(&format!("DROP TABLE t{id}"))
    }

    pub(super) fn delete_all_rows(&self, id: Oid) -> SqlResult<()> {
        self.run_sqlite(&format!("DELETE FROM t{id}"))
    }

    pub(super) fn has_rows(&self, id: Oid) -> SqlResult<bool> {
        self.use_sqlite(|sqlite| sqlite.prepare(&format!("SELECT 1 FROM t{id}"))?.exists([]))
    }

    /// Builds `index`, and returns 23505 if it is unique and the rows are not.
    pub(super) fn create_sqlite_index(&self, table: &Table, index: &Index) -> SqlResult<()> {
        let kind = if index.is_unique { "UNIQUE INDEX" } else { "INDEX" };
        for SqliteIndex { name, terms, filter } in self.describe_sqlite_indexes(table, index)? {
            let declare = |term: &IndexTerm| format!("{}{}", term.expression, term.ordering);
            let terms = terms.iter().map(declare).collect::<Vec<_>>().join(", ");
            let filter = filter.map(|filter| format!(" WHERE {filter}")).unwrap_or_default();
            let statement = format!("CREATE {kind} {name} ON t{} ({terms}){filter}", table.id);
            self.run_sqlite(&statement).map_err(|error| match error.state {
                SqlState::UNIQUE_VIOLATION => create_duplicates_error(table, index),
                _ => error,
            })?;
        }
        Ok(())
    }

    /// Returns the SQLite indexes that implement `index`.
    pub(super) fn describe_sqlite_indexes(
        &self,
        table: &Table,
        index: &Index,
    ) -> SqlResult<Vec<SqliteIndex>> {
        if table.is_rowid_index(index) || !index.is_built() {
            return Ok(Vec::new());
        }
        let (mut keys, mut null_keys) = (Vec::new(), Vec::new());
        for key in &index.keys {
            let (value, data_type) = match &key.value {
                IndexKeyValue::Column(id) => (format!("c{id}"), table.get_column(*id)?.data_type),
                IndexKeyValue::Expression(stored) => {
                    let bound = bind_table_expression(stored, table, &self.catalog)?;
                    (
                        format!("({})", lower_table_expression(&bound, &self.catalog)?),
                        bound.data_type,
                    )
                }
            };
            let collation = format!(" COLLATE {}", data_type.get_collation().get_name());
            null_keys.push(IndexTerm::from(format!("{value} IS NULL")));
            let expression = format!("ifnull({value}, 0)");
            null_keys.push(IndexTerm { expression, ordering: collation.clone() });
            let direction = if key.is_descending { "DESC" } else { "ASC" };
            keys.push(IndexTerm {
                expression: value,
                ordering: format!("{collation} {direction}"),
            });
        }
        let carried_values =
            list_carried_columns(table, index).into_iter().map(format_carried_value);
        keys.extend(carried_values.map(IndexTerm::from));
        let lower_predicate = |predicate| {
            let bound = bind_table_condition(predicate, table, &self.catalog)?;
            lower_table_condition(&bound, &self.catalog)
        };
        let filter = index.predicate.as_ref().map(lower_predicate).transpose()?;
        let describe = |prefix, terms| SqliteIndex {
            name: format!("{prefix}{}", index.id),
            terms,
            filter: filter.clone(),
        };
        let mut indexes = vec![describe('i', keys)];
        // SQLite's nulls are always distinct, so a second index has keys that are never null.
        if index.is_unique && index.options.are_nulls_equal {
            indexes.push(describe('n', null_keys));
        }
        Ok(indexes)
    }

    pub(super) fn drop_sqlite_index(&self, id: Oid) -> SqlResult<()> {
        self.run_sqlite(&format!("DROP INDEX IF EXISTS i{id}; DROP INDEX IF EXISTS n{id}"))
    }

    /// Adds `column` without writing any row: `value`, evaluated once, becomes the SQLite default
    /// that the existing rows read. Returns whether that is a value other than null.
    pub(super) fn add_sqlite_column(
        &self,
        table: &Table,
        column: &Column,
        value: Option<&StoredExpr>,
    ) -> SqlResult<bool> {
        let mut statement =
            format!("ALTER TABLE t{} ADD COLUMN {}", table.id, declare_column(column));
        let literal =
            value.map(|value| self.evaluate_literal(value, table, column)).transpose()?.flatten();
        if let Some(literal) = &literal {
            statement += &format!(" DEFAULT ({literal})");
        }
        self.run_sqlite(&statement).map(|()| literal.is_some())
    }

    /// Returns the stored form of `value` as a SQLite constant, or `None` if it is null.
    fn evaluate_literal(
        &self,
        value: &StoredExpr,
        table: &Table,
        column: &Column,
    ) -> SqlResult<Option<String>> {
        let value = self.lower_column_value(value, table, column)?;
        let query = format!("SELECT v, quote(v) FROM (SELECT {value} AS v)");
        let (value, literal): (_, String) =
            self.use_sqlite(|sqlite| sqlite.query_row(&query, [], |row| row.try_into()))?;
        Ok(match value {
            Value::Null => None,
            // Without the cast, SQLite reads the default 1.0 as an integer.
            // `quote` drops the sign of 0.
            Value::Real(real @ 0.0) => Some(format!("CAST('{real:?}' AS REAL)")),
            Value::Real(_) => Some(format!("CAST({literal} AS REAL)")),
            _ => Some(literal),
        })
    }

    /// Sets `column` to `value` in every row.
    pub(super) fn fill_sqlite_column(
        &self,
        table: &Table,
        column: &Column,
        value: &StoredExpr,
    ) -> SqlResult<()> {
        let value = self.lower_column_value(value, table, column)?;
        self.run_sqlite(&format!("UPDATE t{} SET c{} = {value}", table.id, column.id))
    }

    /// Returns the SQLite expression for `value`, over the rows of `table`, converted for `column`.
    pub(super) fn lower_column_value(
        &self,
        value: &impl TableExpr,
        table: &Table,
        column: &Column,
    ) -> SqlResult<String> {
        lower_table_expression(
            &bind_column_value(value, table, column, &self.catalog)?,
            &self.catalog,
        )
    }

    /// Copies the rows into a SQLite table with the current definition of `table`, and builds its
    /// indexes. `new_values` has the SQLite expressions that replace the values of some columns.
    pub(super) fn rebuild_sqlite_table(
        &self,
        table: &Table,
        new_values: &BTreeMap<ColumnId, String>,
    ) -> SqlResult<()> {
        let get_value = |column: &Column| {
            new_values.get(&column.id).cloned().unwrap_or_else(|| format!("c{}", column.id))
        };
        let values: Vec<_> = table.columns.iter().map(get_value).collect();
        let values = if values.is_empty() { "NULL".to_owned() } else { values.join(", ") };
        let (id, columns) = (table.id, declare_columns(table));
        self.run_sqlite(&format!(
            "CREATE TABLE rebuilt ({columns});
             INSERT INTO rebuilt SELECT {values} FROM t{id} ORDER BY rowid;
             DROP TABLE t{id};
             ALTER TABLE rebuilt RENAME TO t{id}"
        ))?;
        table.indexes.iter().try_for_each(|index| self.create_sqlite_index(table, index))
    }
}

/// SQLite does not take an expression from an index that declares it with `COLLATE`.
fn format_carried_value(column: &Column) -> String {
    let value = format!("c{}", column.id);
    if may_be_long(column) { format_short_value(&value) } else { value }
}

fn declare_columns(table: &Table) -> String {
    let declare = |column: &Column| match table.rowid_column_id {
        Some(id) if id == column.id => format!("c{id} INTEGER PRIMARY KEY"),
        _ => declare_column(column),
    };
    let declarations: Vec<_> = table.columns.iter().map(declare).collect();
    // A SQLite table needs a column, and no real column has the id 0.
    if declarations.is_empty() { "c0".to_owned() } else { declarations.join(", ") }
}

/// An integer column has the affinity of a rowid, or SQLite could not use its index for a
/// comparison with one. No other column has an affinity, so SQLite converts no value.
fn declare_column(column: &Column) -> String {
    let affinity = if column.data_type.is_integer() { " INT" } else { "" };
    format!("c{}{affinity} COLLATE {}", column.id, column.data_type.get_collation().get_name())
}

pub(super) fn create_duplicates_error(table: &Table, index: &Index) -> SqlError {
    sql_error!(UNIQUE_VIOLATION, "could not create unique index \"{}\"", index.name)
        .with_table(&table.name)
        .with_constraint(&index.name)
}
