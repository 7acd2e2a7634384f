//! Row images, with which a READ COMMITTED transaction moves its writes to a newer snapshot.
//!
//! Its statements cannot run again, because they may now match other rows. Their results can be
//! copied instead: row locks have kept the rows unchanged, and key locks have kept new keys free.

use celldb_sql::RowId;
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, params_from_iter};
use rustc_hash::FxHashMap;

use crate::vfs::{RowWrite, WriteKind};

/// The rows that the transaction has inserted. They get new rowids on each snapshot.
#[derive(Default)]
pub(super) struct InsertedRows {
    rows: Vec<RowId>,
    indexes: FxHashMap<RowId, usize>,
}

impl InsertedRows {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn contains(&self, row: RowId) -> bool {
        self.indexes.contains_key(&row)
    }

    pub fn add_inserts(&mut self, writes: &[RowWrite]) {
        let inserts = writes.iter().filter(|write| write.kind == WriteKind::Insert);
        inserts.for_each(|write| self.add_row(write.row));
    }

    fn add_row(&mut self, row: RowId) {
        self.indexes.insert(row, self.rows.len());
        self.rows.push(row);
    }

    pub fn truncate(&mut self, length: usize) {
        if length < self.rows.len() {
            self.rows.truncate(length);
            self.indexes = self.rows.iter().copied().zip(0..).collect();
        }
    }
}

/// Identifies a row on every snapshot.
#[derive(Clone, Copy)]
enum RowReference {
    Committed { rowid: i64 },
    Inserted { index: usize },
}

pub(super) struct RowChange {
    kind: WriteKind,
    table_id: u32,
    row: RowReference,
    /// The row at the end of its statement, or `None` if it no longer existed.
    image: Option<Vec<Value>>,
}

impl RowChange {
    pub fn get_size(&self) -> usize {
        let get_value_size = |value: &Value| match value {
            Value::Text(text) => size_of::<Value>() + text.len(),
            Value::Blob(bytes) => size_of::<Value>() + bytes.len(),
            _ => size_of::<Value>(),
        };
        size_of::<Self>() + self.image.iter().flatten().map(get_value_size).sum::<usize>()
    }
}

/// Reads the rows of `writes`, and adds the inserted ones to `inserted_rows`.
pub(super) fn capture_changes(
    sqlite: &Connection,
    writes: &[RowWrite],
    inserted_rows: &mut InsertedRows,
) -> rusqlite::Result<Vec<RowChange>> {
    let capture_change = |&RowWrite { kind, row }: &RowWrite| {
        if kind == WriteKind::Insert {
            inserted_rows.add_row(row);
        }
        let image = match kind {
            WriteKind::Delete => None,
            WriteKind::Insert | WriteKind::Update => read_row(sqlite, row)?,
        };
        let reference = match inserted_rows.indexes.get(&row) {
            Some(&index) => RowReference::Inserted { index },
            None => RowReference::Committed { rowid: row.rowid },
        };
        Ok(RowChange { kind, table_id: row.table_id, row: reference, image })
    };
    writes.iter().map(capture_change).collect()
}

pub(super) fn apply_changes(
    sqlite: &Connection,
    changes: &[RowChange],
    inserted_rows: &mut InsertedRows,
) -> rusqlite::Result<()> {
    for &RowChange { kind, table_id, row, ref image } in changes {
        if kind == WriteKind::Insert {
            // No table has id 0, so a row that its own statement deleted matches nothing.
            let inserted =
                image.as_ref().map(|image| insert_row(sqlite, table_id, image)).transpose()?;
            inserted_rows.add_row(inserted.unwrap_or(RowId { table_id: 0, rowid: 0 }));
            continue;
        }
        let row = match row {
            RowReference::Committed { rowid } => RowId { table_id, rowid },
            RowReference::Inserted { index } => inserted_rows.rows[index],
        };
        match image {
            _ if row.table_id != table_id => {}
            Some(image) => update_row(sqlite, row, image)?,
            None if kind == WriteKind::Delete => delete_row(sqlite, row)?,
            None => {}
        }
    }
    Ok(())
}

fn prepare_select(
    sqlite: &Connection,
    table_id: u32,
) -> rusqlite::Result<rusqlite::CachedStatement<'_>> {
    sqlite.prepare_cached(&format!("SELECT * FROM t{table_id} WHERE rowid = ?"))
}

fn read_row(sqlite: &Connection, row: RowId) -> rusqlite::Result<Option<Vec<Value>>> {
    let read_columns = |row: &rusqlite::Row| {
        (0..row.as_ref().column_count()).map(|index| row.get(index)).collect()
    };
    prepare_select(sqlite, row.table_id)?.query_row([row.rowid], read_columns).optional()
}

/// The image includes the rowid if it is the primary key. Otherwise SQLite allocates one.
fn insert_row(sqlite: &Connection, table_id: u32, image: &[Value]) -> rusqlite::Result<RowId> {
    let sql = format!("INSERT INTO t{table_id} VALUES ({})", format_placeholders(image));
    let rowid = sqlite.prepare_cached(&sql)?.insert(params_from_iter(image))?;
    Ok(RowId { table_id, rowid })
}

fn update_row(sqlite: &Connection, row: RowId, image: &[Value]) -> rusqlite::Result<()> {
    let columns =
        prepare_select(sqlite, row.table_id)?.column_names().collect::<Vec<_>>().join(", ");
    let placeholders = format_placeholders(image);
    let sql =
        format!("UPDATE t{} SET ({columns}) = ({placeholders}) WHERE rowid = ?", row.table_id);
    let rowid = Value::Integer(row.rowid);
    sqlite.prepare_cached(&sql)?.execute(params_from_iter(image.iter().chain([&rowid]))).map(drop)
}

fn delete_row(sqlite: &Connection, row: RowId) -> rusqlite::Result<()> {
    let sql = format!("DELETE FROM t{} WHERE rowid = ?", row.table_id);
    sqlite.prepare_cached(&sql)?.execute([row.rowid]).map(drop)
}

fn format_placeholders(image: &[Value]) -> String {
    vec!["?"; image.len()].join(", ")
}
