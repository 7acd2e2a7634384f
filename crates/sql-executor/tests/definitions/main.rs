//! Tests of schema changes, stored definitions and system catalogs.

mod catalog_lookups;
mod concurrent_index;
mod expression_keys;
mod limits;
mod opened_tables;
mod printed_views;
mod schema;
mod upgrade;

use std::sync::Arc;

use celldb_btree::MemoryPages;
use celldb_sql_binder::CompileContext;
use celldb_sql_catalog::Catalog;
use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlResult;
use celldb_transaction::{AccessPath, Direction, KeyRange, ScanSpec, Snapshot, TableSchema};

fn open_fixture(name: &str) -> TestSession {
    let file =
        std::fs::File::open(format!("tests/definitions/fixtures/{name}.sqlite.zst")).unwrap();
    TestSession::from_pages(MemoryPages::from_bytes(&zstd::decode_all(file).unwrap())).unwrap()
}

fn load_catalog(session: &mut TestSession) -> Arc<Catalog> {
    session.run_with_host(|host, _| host.load_catalog()).unwrap()
}

/// Asserts that an index has exactly the entries that the rows of `table` give, and returns their number.
fn check_index_entries(
    session: &mut TestSession,
    table: &Arc<TableSchema>,
    index_number: usize,
    description: &str,
) -> SqlResult<usize> {
    let (catalog, trees) = (load_catalog(session), session.get_trees());
    let context = &CompileContext::new(&catalog);
    let (mut stored_entries, mut expected_entries) = (Vec::new(), Vec::new());
    for path in [AccessPath::Table, AccessPath::Index(index_number)] {
        let scan = Arc::new(ScanSpec { table: table.clone(), path, columns: Vec::new() });
        let mut cursor = trees.clone().open_cursor(&scan)?;
        let mut next_row_id = cursor.seek(&KeyRange::ALL, Direction::Forward)?;
        while let Some(row_id) = next_row_id {
            if path == AccessPath::Table {
                let row = trees.read_row(table, row_id, context)?.unwrap();
                let key = table.indexes[index_number].compute_key(&row, context)?;
                expected_entries.extend(key.map(|key| (row_id, key)));
            } else {
                stored_entries.push((row_id, cursor.read_key()?));
            }
            next_row_id = cursor.advance(&KeyRange::ALL)?;
        }
    }
    stored_entries.sort_by_key(|&(row_id, _)| row_id);
    assert_eq!(stored_entries, expected_entries, "{description}");
    Ok(stored_entries.len())
}
