//! Rows as SQLite stores them, with all their columns. Writing one checks no constraint but
//! uniqueness.

use rusqlite::types::Value;
use rusqlite::{CachedStatement, Connection, OptionalExtension, Result, params_from_iter};

use crate::RowId;

pub type RowImage = Vec<Value>;

pub fn get_image_size(image: &[Value]) -> usize {
    let get_heap_size = |value: &Value| match value {
        Value::Text(text) => text.len(),
        Value::Blob(bytes) => bytes.len(),
        _ => 0,
    };
    size_of_val(image) + image.iter().map(get_heap_size).sum::<usize>()
}

fn prepare_select(sqlite: &Connection, table_id: u32) -> Result<CachedStatement<'_>> {
    sqlite.prepare_cached(&format!("SELECT * FROM t{table_id} WHERE rowid = ?"))
}

fn format_columns(sqlite: &Connection, table_id: u32) -> Result<String> {
    let mut select = prepare_select(sqlite, table_id)?;
    // A cached statement learns of a changed table only when it runs.
    select.exists([Value::Null])?;
    Ok(select.column_names().collect::<Vec<_>>().join(", "))
}

fn format_placeholders(image: &[Value]) -> String {
    vec!["?"; image.len()].join(", ")
}

/// Runs `sql`, whose parameters are `image` and then the rowid of `row`.
fn write_row(sqlite: &Connection, sql: &str, row: RowId, image: &[Value]) -> Result<()> {
    sqlite
        .prepare_cached(sql)?
        .execute(params_from_iter(image.iter().chain([&Value::Integer(row.rowid)])))
        .map(drop)
}

pub fn read_row(sqlite: &Connection, row: RowId) -> Result<Option<RowImage>> {
    let read_columns = |row: &rusqlite::Row| {
        (0..row.as_ref().column_count()).map(|index| row.get(index)).collect()
    };
    prepare_select(sqlite, row.table_id)?.query_row([row.rowid], read_columns).optional()
}

/// The image includes the rowid if it is the primary key. Otherwise SQLite allocates one.
pub fn insert_row(sqlite: &Connection, table_id: u32, image: &[Value]) -> Result<RowId> {
    let sql = format!("INSERT INTO t{table_id} VALUES ({})", format_placeholders(image));
    let rowid = sqlite.prepare_cached(&sql)?.insert(params_from_iter(image))?;
    Ok(RowId { table_id, rowid })
}

/// Inserts a deleted row with its former rowid.
pub fn restore_row(sqlite: &Connection, row: RowId, image: &[Value]) -> Result<()> {
    let (columns, placeholders) =
        (format_columns(sqlite, row.table_id)?, format_placeholders(image));
    write_row(
        sqlite,
        &format!("INSERT INTO t{} ({columns}, rowid) VALUES ({placeholders}, ?)", row.table_id),
        row,
        image,
    )
}

pub fn update_row(sqlite: &Connection, row: RowId, image: &[Value]) -> Result<()> {
    let (columns, placeholders) =
        (format_columns(sqlite, row.table_id)?, format_placeholders(image));
    write_row(
        sqlite,
        &format!("UPDATE t{} SET ({columns}) = ({placeholders}) WHERE rowid = ?", row.table_id),
        row,
        image,
    )
}

pub fn delete_row(sqlite: &Connection, row: RowId) -> Result<()> {
    write_row(sqlite, &format!("DELETE FROM t{} WHERE rowid = ?", row.table_id), row, &[])
}
