//! Index builds during which another session writes the table.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_executor::{create_context, create_table_schema};
use celldb_sql_types::{SqlResult, SqlState};
use celldb_transaction::{NewIndex, Snapshot, TableLock, TableLockMode};

use crate::{check_index_entries, load_catalog};

const SCHEMA: &str = "CREATE TABLE items (id int PRIMARY KEY, code int);
    INSERT INTO items SELECT n, n FROM generate_series(1, 300) n";
const CREATE_INDEX: &str =
    "CREATE UNIQUE INDEX CONCURRENTLY ON items (code) NULLS NOT DISTINCT WHERE id <> 7";

/// Builds the index of [`CREATE_INDEX`], and commits `writes` after its scan. Returns the number of
/// entries, or `None` if the build has found a duplicate.
fn build_during_writes(writes: &str) -> SqlResult<Option<usize>> {
    let catalog = load_catalog(&mut TestSession::new(&format!("{SCHEMA}; {CREATE_INDEX}")));
    let table = &create_table_schema(catalog.get_tables().next().unwrap(), &catalog)?;
    let mut session = TestSession::new(SCHEMA);
    let (writer, trees) = (session.open_session(), session.get_trees());
    let is_built = session.run_with_host(|host, catalog| {
        let (store, context) = (host.get_row_store(), &create_context(catalog, host));
        store.begin_definition(
            &[TableLock { table_id: table.id, mode: TableLockMode::ShareUpdateExclusive }],
            false,
        )?;
        let load_entries = || {
            for row_id in 1..=300 {
                let row = trees.read_row(table, row_id, context)?.unwrap();
                assert!(store.load_index_entry(table, 0, row_id, &row, context)?);
            }
            writes.split(';').try_for_each(|text| writer.open_session().run_sql(text).map(drop))?;
            Ok(true)
        };
        store.build_index_concurrently(
            NewIndex { table, index_number: 0, carried_columns: &[] },
            &load_entries,
            context,
        )
    })?;
    is_built.then(|| check_index_entries(&mut session, table, 0, writes)).transpose()
}

#[test]
fn catches_up_with_commits() -> SqlResult<()> {
    for (writes, expected_count) in [
        ("UPDATE items SET code = -code; UPDATE items SET code = 301 + code", Some(299)),
        (
            "DELETE FROM items WHERE id = 3; INSERT INTO items VALUES (400, 3), (401, NULL)",
            Some(300),
        ),
        ("UPDATE items SET id = 500 WHERE id = 7; UPDATE items SET id = 7 WHERE id = 8", Some(299)),
        ("INSERT INTO items VALUES (400, 3); DELETE FROM items WHERE id <= 100", Some(201)),
        ("INSERT INTO items VALUES (400, 3)", None),
        ("UPDATE items SET code = NULL WHERE id < 3", None),
    ] {
        assert_eq!(build_during_writes(writes)?, expected_count, "{writes}");
    }
    Ok(())
}

#[test]
fn waits_for_an_open_writer() {
    let mut session = TestSession::new(SCHEMA);
    let mut writer = session.open_session();
    writer.query_rows("BEGIN; INSERT INTO items VALUES (400, 3)");
    assert_eq!(session.run_sql(CREATE_INDEX).unwrap_err().state, SqlState::LOCK_NOT_AVAILABLE);
    writer.query_rows("COMMIT");
    assert_eq!(session.run_sql(CREATE_INDEX).unwrap_err().state, SqlState::UNIQUE_VIOLATION);
    writer.query_rows("DELETE FROM items WHERE id = 400");
    session.query_rows(CREATE_INDEX);
    assert_eq!(
        writer.run_sql("INSERT INTO items VALUES (400, 3)").unwrap_err().state,
        SqlState::UNIQUE_VIOLATION
    );
}
