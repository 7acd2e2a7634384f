//! A table with an index, which both this crate and SQLite can write.

use std::collections::BTreeMap;

use celldb_btree::*;
use celldb_sql_types::{Collation, SqlResult};
use rand::Rng;
use rand::rngs::StdRng;
use rusqlite::Connection;
use rusqlite::types::Value;

pub const TABLE_ROOT: PageId = 2;
pub const INDEX_ROOT: PageId = 3;
pub const INDEX_ORDERS: [FieldOrder; 2] = [
    FieldOrder { collation: Collation::Binary, is_descending: true },
    FieldOrder { collation: Collation::Rtrim, is_descending: false },
];

pub type Row = [Value; 2];
pub type Rows = BTreeMap<i64, Row>;

pub fn create_database() -> MemoryPages {
    let mut pages = MemoryPages::default();
    add_tree(&mut pages, 1, TreeKind::Table, "t", "CREATE TABLE t (a, b)");
    add_tree(&mut pages, 2, TreeKind::Index, "i", "CREATE INDEX i ON t (a DESC, b COLLATE RTRIM)");
    pages
}

/// Creates a tree and its row in `sqlite_schema`.
pub fn add_tree(
    pages: &mut MemoryPages,
    rowid: i64,
    kind: TreeKind,
    name: &str,
    sql: &str,
) -> PageId {
    let root = create_tree(pages, kind).unwrap();
    let texts = if kind == TreeKind::Table { ["table", name, name] } else { ["index", name, "t"] };
    let [kind, name, table] = texts.map(|text| Field::Text(text.as_bytes()));
    let fields = [kind, name, table, Field::Integer(root.into()), Field::Text(sql.as_bytes())];
    put_entry(pages, FIRST_PAGE, Key::Rowid(rowid), &create_record(&fields)).unwrap();
    root
}

pub fn create_record(fields: &[Field]) -> Vec<u8> {
    let mut record = Vec::new();
    encode_record(fields, &mut record);
    record
}

pub fn to_field(value: &Value) -> Field<'_> {
    match value {
        Value::Null => Field::Null,
        Value::Integer(integer) => Field::Integer(*integer),
        Value::Real(real) => Field::Real(*real),
        Value::Text(text) => Field::Text(text.as_bytes()),
        Value::Blob(bytes) => Field::Blob(bytes),
    }
}

pub fn decode_values(record: &[u8]) -> SqlResult<Vec<Value>> {
    let fields: Vec<_> = RecordReader::new(record)?.read_fields()?;
    let to_value = |field| match field {
        Field::Null => Value::Null,
        Field::Integer(integer) => Value::Integer(integer),
        Field::Real(real) => Value::Real(real),
        Field::Text(bytes) => Value::Text(String::from_utf8_lossy(bytes).into()),
        Field::Blob(bytes) => Value::Blob(bytes.into()),
    };
    Ok(fields.into_iter().map(to_value).collect())
}

pub fn generate_integer(random: &mut StdRng) -> i64 {
    random.random::<i64>() >> random.random_range(0..64)
}

pub fn generate_row(random: &mut StdRng, max_size: usize) -> Row {
    [(); 2].map(|()| {
        let size = random.random_range(0..=max_size) >> random.random_range(0..4);
        match random.random_range(0..10) {
            0 => Value::Null,
            1 | 2 => Value::Integer(generate_integer(random)),
            3 => Value::Real(generate_integer(random) as f64 / 2.0),
            4 => Value::Blob((0..size).map(|_| random.random()).collect()),
            _ => {
                Value::Text((0..size).map(|_| [' ', 'a', 'é'][random.random_range(0..3)]).collect())
            }
        }
    })
}

/// Replaces `old_row` with `new_row` in the table and in the index.
pub fn write_row(
    pages: &mut MemoryPages,
    rowid: i64,
    old_row: Option<&Row>,
    new_row: Option<&Row>,
) -> SqlResult<bool> {
    let mut has_expected_entries = true;
    if let Some([a, b]) = old_row {
        let entry = [to_field(a), to_field(b), Field::Integer(rowid)];
        has_expected_entries &=
            delete_entry(pages, INDEX_ROOT, Key::Prefix(&entry, &INDEX_ORDERS))?;
    }
    let had_row = match new_row {
        Some([a, b]) => {
            let entry = [to_field(a), to_field(b), Field::Integer(rowid)];
            let key = Key::Prefix(&entry, &INDEX_ORDERS);
            has_expected_entries &= !put_entry(pages, INDEX_ROOT, key, &create_record(&entry))?;
            put_entry(pages, TABLE_ROOT, Key::Rowid(rowid), &create_record(&entry[..2]))?
        }
        None => delete_entry(pages, TABLE_ROOT, Key::Rowid(rowid))?,
    };
    Ok(has_expected_entries && had_row == old_row.is_some())
}

/// Returns the fields of up to `limit` entries. Those of a table end with the rowid.
pub fn scan_entries(
    pages: &dyn PageSource,
    root: PageId,
    (position, direction): (Position, Direction),
    limit: usize,
) -> SqlResult<Vec<Vec<Value>>> {
    let (mut cursor, mut entries) = (Cursor::new(root), Vec::new());
    cursor.seek(pages, position, direction)?;
    while entries.len() < limit && cursor.advance(pages)? {
        let mut values = decode_values(cursor.read_payload(pages)?)?;
        values.extend((root == TABLE_ROOT).then(|| cursor.get_rowid().into()));
        entries.push(values);
    }
    Ok(entries)
}

/// Returns all entries, and asserts that both directions agree.
pub fn scan_tree(pages: &dyn PageSource, root: PageId) -> Vec<Vec<Value>> {
    let [forward, backward] =
        [(Position::Start, Direction::Forward), (Position::End, Direction::Backward)]
            .map(|start| scan_entries(pages, root, start, usize::MAX).unwrap());
    assert!(forward.iter().eq(backward.iter().rev()), "the directions differ in tree {root}");
    assert_eq!(count_entries(pages, root), Ok(forward.len()));
    forward
}

/// Asserts that SQLite finds `pages` intact, and lets `operation` read and write them.
pub fn use_sqlite<T>(pages: &mut MemoryPages, operation: impl FnOnce(&Connection) -> T) -> T {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, pages.to_bytes()).unwrap();
    let sqlite = Connection::open(&file).unwrap();
    assert_eq!(query_rows(&sqlite, "PRAGMA integrity_check"), [[Value::Text("ok".into())]]);
    sqlite.execute_batch("PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY; BEGIN").unwrap();
    let result = operation(&sqlite);
    sqlite.execute_batch("COMMIT").unwrap();
    *pages = MemoryPages::from_bytes(&std::fs::read(&file).unwrap());
    result
}

pub fn query_rows(sqlite: &Connection, sql: &str) -> Vec<Vec<Value>> {
    let mut statement = sqlite.prepare(sql).unwrap();
    let column_count = statement.column_count();
    let rows =
        statement.query_map([], |row| (0..column_count).map(|index| row.get(index)).collect());
    rows.unwrap().collect::<Result<_, _>>().unwrap()
}

/// Returns a database whose row `n` is `(-n / 10, text of text_size bytes)`, for `n` below `row_count`.
pub fn build_sorted_database(row_count: i64, text_size: usize) -> MemoryPages {
    let (mut pages, text) = (create_database(), "x".repeat(text_size));
    let (mut table, mut index) = (Appender::new(TABLE_ROOT), Appender::new(INDEX_ROOT));
    for rowid in 0..row_count {
        let entry =
            [Field::Integer(-rowid / 10), Field::Text(text.as_bytes()), Field::Integer(rowid)];
        table.append_entry(&mut pages, Some(rowid), &create_record(&entry[..2])).unwrap();
        index.append_entry(&mut pages, None, &create_record(&entry)).unwrap();
    }
    pages
}
