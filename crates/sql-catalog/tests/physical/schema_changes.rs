use std::collections::BTreeMap;
use std::sync::Arc;

use celldb_sql_catalog::CatalogReader;
use celldb_sql_catalog::physical::{SystemTree, TreeWriter, list_carried_columns};
use celldb_sql_types::SqlState;
use celldb_transaction::*;

use crate::database::*;

fn change_schema(database: &mut Database, change: SchemaChange) {
    database.writer.change_schema(change, &database.context).unwrap();
}

/// Creates `table` without its indexes, in a database that may have other tables.
fn copy_table(database: &mut Database, table: &TableSchema, rows: &BTreeMap<RowId, Row>) {
    let table = TableSchema { indexes: Vec::new(), ..table.clone() };
    change_schema(database, SchemaChange::CreateTable(&table));
    for (&row_id, row) in rows {
        let change = RowChange { row_id, old_row: None, new_row: Some(row.clone()) };
        database.writer.write_row(&table, &change, &database.context).unwrap();
    }
}

/// Returns a released database, and an empty one with the same catalog.
fn open_source_and_copy() -> (Database, Database) {
    let mut copy = Database::open(RELEASES[2]);
    copy.writer = TreeWriter::new(Default::default(), Arc::default());
    SystemTree::ALL
        .into_iter()
        .for_each(|tree| assert!(copy.writer.open_system_tree(tree).is_ok()));
    (Database::open(RELEASES[2]), copy)
}

#[test]
fn builds_indexes_from_sorted_and_unsorted_rows() {
    for is_sorted in [false, true] {
        let (source, mut copy) = open_source_and_copy();
        for definition in source.catalog.get_tables() {
            let table = &describe_table(definition);
            let rows = source.read_rows(table);
            copy_table(&mut copy, table, &rows);
            for (index_number, index) in table.indexes.iter().enumerate() {
                let index_definition = definition.indexes.iter().find(|other| other.id == index.id);
                let carried_columns = &list_carried_columns(definition, index_definition.unwrap());
                change_schema(
                    &mut copy,
                    SchemaChange::CreateIndex { table, index_number, carried_columns },
                );
                let path =
                    if is_sorted { AccessPath::Index(index_number) } else { AccessPath::Table };
                let entries = source.scan_rows(table, path, &[], &KeyRange::ALL);
                let mut load_entry = |row_id, row: &Row| {
                    copy.writer.load_index_entry(table, index_number, row_id, row, &copy.context)
                };
                for (row_id, _) in entries {
                    assert_eq!(load_entry(row_id, &rows[&row_id]), Ok(true));
                    if index.uniqueness != Uniqueness::NotUnique {
                        assert_eq!(load_entry(row_id + 5000, &rows[&row_id]), Ok(false));
                    }
                }
            }
            copy.check_table(table, &rows);
        }
    }
}

#[test]
fn added_columns_have_their_defaults_in_existing_rows() {
    let (source, mut copy) = open_source_and_copy();
    let table = describe_table(source.get_table("grown"));
    let rows = BTreeMap::from_iter(source.read_rows(&table).into_iter().take(30));
    let mut partial_table =
        TableSchema { columns: table.columns[..1].into(), indexes: Vec::new(), ..(*table).clone() };
    copy_table(&mut copy, &partial_table, &rows);
    for (column, value) in table.columns.iter().zip(&*rows[&1]).skip(1) {
        partial_table.columns.push(*column);
        change_schema(&mut copy, SchemaChange::AddColumn { table: &partial_table, value });
    }
    copy.check_table(&Arc::new(partial_table), &rows);
}

#[test]
fn dropping_and_truncating_frees_all_trees() {
    let mut database = Database::open(RELEASES[2]);
    let [typed, ledger, pairs] =
        ["typed", "ledger", "pairs"].map(|name| describe_table(database.get_table(name)));
    let (index_id, rows) = (pairs.indexes[0].id, database.read_rows(&pairs));
    assert_eq!(database.open_snapshot().count_relation_pages(index_id), Ok(2));
    change_schema(&mut database, SchemaChange::DropIndex { table_id: pairs.id, index_id });
    change_schema(&mut database, SchemaChange::TruncateTable(ledger.id));
    change_schema(&mut database, SchemaChange::DropTable(typed.id));
    let page_counts =
        [index_id, ledger.id, typed.id].map(|id| database.open_snapshot().count_relation_pages(id));
    assert_eq!(page_counts, [Ok(0), Ok(1), Ok(0)]);
    database.check_table(&ledger, &BTreeMap::new());
    database.check_table(&Arc::new(TableSchema { indexes: Vec::new(), ..(*pairs).clone() }), &rows);
}

#[test]
fn refuses_writes_that_would_leave_an_index_stale() {
    let mut database = Database::open(RELEASES[2]);
    let table = describe_table(database.get_table("pairs"));
    let insert =
        RowChange { row_id: 1, old_row: None, new_row: database.read_rows(&table).remove(&2) };
    let stale_table = TableSchema { indexes: Vec::new(), ..(*table).clone() };
    for (table, expected) in
        [(&stale_table, SqlState::INTERNAL_ERROR), (&table, SqlState::DATA_CORRUPTED)]
    {
        assert_eq!(
            database.writer.write_row(table, &insert, &database.context).unwrap_err().state,
            expected
        );
    }
}

#[test]
fn writes_and_deletes_catalog_rows() {
    let (source, mut copy) = open_source_and_copy();
    let mut rows = source.open_snapshot().read_catalog_rows().unwrap();
    for (id, definition) in &rows {
        copy.writer.write_catalog_row(*id, Some(definition)).unwrap();
    }
    copy.writer.write_catalog_row(rows.remove(2).0, None).unwrap();
    assert_eq!(copy.open_snapshot().read_catalog_rows().unwrap(), rows);
}
