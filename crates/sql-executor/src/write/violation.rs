//! The errors of violated constraints, with PostgreSQL's fields.

use celldb_sql_catalog::{Catalog, Index, IndexKeyValue, Oid, Table};
use celldb_sql_types::{
    Context, SqlError, SqlResult, Value, format_text, quote_identifier, sql_error,
};
use celldb_transaction::{AccessPath, KeySchema, TableSchema};

/// PostgreSQL's limit for each value of a failing row.
const MAX_ROW_VALUE_BYTES: usize = 64;
/// PostgreSQL prints keys in full, but an index entry here can be much longer than there.
const MAX_KEY_VALUE_BYTES: usize = 4096;

#[cold]
pub(super) fn create_null_violation(
    table: &Table,
    column_index: usize,
    row: &[Value],
    context: &dyn Context,
) -> SqlError {
    let (name, table_name) = (&table.columns[column_index].name, &table.name);
    let error = sql_error!(
        NOT_NULL_VIOLATION,
        "null value in column \"{name}\" of relation \"{table_name}\" violates not-null constraint"
    );
    add_failing_row(error.with_column(name), row, context)
}

#[cold]
pub(super) fn create_check_violation(
    table: &Table,
    check_index: usize,
    row: &[Value],
    context: &dyn Context,
) -> SqlError {
    let (name, table_name) = (&table.checks[check_index].name, &table.name);
    let error = sql_error!(
        CHECK_VIOLATION,
        "new row for relation \"{table_name}\" violates check constraint \"{name}\""
    );
    add_failing_row(error.with_constraint(name), row, context)
}

#[cold]
pub(super) fn create_type_error(table: &Table, column_index: usize) -> SqlError {
    let column = &table.columns[column_index];
    SqlError::internal(format_args!(
        "the value for column \"{}\" of table \"{}\" does not have type {}",
        column.name, table.name, column.data_type
    ))
}

/// Names the table `table_id` and its schema in `error`. Removes the detail, unless the current role
/// may read the stored values in it: those of `index`, or else of the whole row.
#[cold]
pub(crate) fn complete_violation(
    mut error: SqlError,
    catalog: &Catalog,
    table_id: Oid,
    index: Option<&Index>,
) -> SqlError {
    let list_column_ids = |table: &Table| match index {
        Some(index) => table.get_index_column_ids(index),
        None => table.columns.iter().map(|column| column.id).collect(),
    };
    // A partition has the privileges and the policies of the table that the statement names.
    let mut tables =
        catalog.get_table(table_id).into_iter().flat_map(|table| catalog.list_ancestors(table));
    if !tables.all(|table| catalog.can_show_values(table.id, &list_column_ids(table))) {
        error.detail = None;
    }
    match catalog.get_table(table_id) {
        Ok(table) => error.with_table(catalog.get_schema_name(table_id), &table.name),
        Err(_) => error,
    }
}

pub(super) fn add_failing_row(error: SqlError, row: &[Value], context: &dyn Context) -> SqlError {
    let values = format_truncated_values(row, MAX_ROW_VALUE_BYTES, context);
    error.with_detail(format!("Failing row contains ({values})."))
}

/// Returns the tree of `schema` that implements `index`.
pub(super) fn find_access_path(
    table: &Table,
    schema: &TableSchema,
    index: &Index,
) -> Option<AccessPath> {
    if table.is_rowid_index(index) {
        return Some(AccessPath::Table);
    }
    schema.indexes.iter().position(|other| other.id == index.id).map(AccessPath::Index)
}

/// Another row has the key that `row` has in `path`.
#[cold]
pub(super) fn create_unique_violation(
    table: &Table,
    schema: &TableSchema,
    path: AccessPath,
    row: &[Value],
    context: &dyn Context,
) -> SqlResult<SqlError> {
    let index =
        table.indexes.iter().find(|index| find_access_path(table, schema, index) == Some(path));
    let index = index.ok_or_else(|| {
        SqlError::internal(format_args!("table \"{}\" has no index for {path:?}", table.name))
    })?;
    let compute_value = |key: &KeySchema| key.evaluate(row, context);
    let key: Vec<_> = match path {
        AccessPath::Table => schema.row_id_column.iter().map(|&index| row[index].copy()).collect(),
        AccessPath::Index(number) => {
            schema.indexes[number].keys.iter().map(compute_value).collect::<SqlResult<_>>()?
        }
    };
    let (names, values) = (format_key_names(table, index), format_values(&key, context));
    let detail = format!("Key ({names})=({values}) already exists.");
    let error = sql_error!(
        UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"{}\"",
        index.name
    );
    Ok(error.with_detail(detail).with_constraint(&index.name))
}

/// A function or a trigger has changed a row that the statement was about to change as `verb` says.
#[cold]
pub(super) fn create_triggered_change_error(verb: &str) -> SqlError {
    sql_error!(
        TRIGGERED_DATA_CHANGE_VIOLATION,
        "tuple to be {verb} was already modified by an operation triggered by the current command"
    )
    .with_hint(
        "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.",
    )
}

/// Formats the keys of `index` for the detail of an error.
pub(super) fn format_key_names(table: &Table, index: &Index) -> String {
    let names = index.list_declared_keys().into_iter().map(|key| match &key.value {
        IndexKeyValue::Column(id) => {
            quote_identifier(table.get_column(*id).map_or("", |column| &column.name))
        }
        IndexKeyValue::Expression(stored) => stored.text.as_str().into(),
    });
    Vec::from_iter(names).join(", ")
}

/// Formats the values of a key for the detail of an error.
pub(super) fn format_values(key: &[Value], context: &dyn Context) -> String {
    format_truncated_values(key, MAX_KEY_VALUE_BYTES, context)
}

fn format_truncated_values(values: &[Value], max_bytes: usize, context: &dyn Context) -> String {
    let time_zone = context.get_time_zone();
    let format_value = |value: &Value| match value {
        Value::Null => "null".to_owned(),
        _ => match format_text(value, &time_zone) {
            text if text.len() <= max_bytes => text,
            text => format!("{}...", &text[..text.floor_char_boundary(max_bytes)]),
        },
    };
    values.iter().map(format_value).collect::<Vec<_>>().join(", ")
}
