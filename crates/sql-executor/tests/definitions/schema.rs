//! The storage of catalogs, and the cost of schema changes.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

use crate::load_catalog;

const SCHEMA: &str = "
    CREATE TYPE status AS ENUM ('new');
    CREATE TABLE t (id serial PRIMARY KEY, s status CHECK (s <> 'new'), parent int REFERENCES t);
    CREATE VIEW v AS SELECT id FROM t";

#[test]
fn writes_no_page_until_an_object_exists() {
    let mut session = TestSession::new("DROP TABLE IF EXISTS t; ANALYZE");
    assert_eq!(session.get_trees().version, 0);
    session.run_sql("CREATE TABLE t (id bigint PRIMARY KEY)").unwrap();
    // The list of trees and the table. The key is the rowid, so it has no index.
    assert_eq!(session.get_trees().pages.to_bytes().len(), 2 * size_of::<celldb_btree::Page>());
}

#[test]
fn shares_the_unchanged_objects_of_two_catalogs() {
    let mut session = TestSession::new(SCHEMA);
    let catalog = load_catalog(&mut session);
    session.query_rows("COMMENT ON VIEW v IS 'changed'");
    let other_catalog = load_catalog(&mut session);
    assert_ne!(catalog.get_hash(), other_catalog.get_hash());
    let object_pairs = catalog.get_objects().zip(other_catalog.get_objects());
    let shared_flags = Vec::from_iter(object_pairs.map(|(left, right)| std::ptr::eq(left, right)));
    assert_eq!(shared_flags, [true, true, true, false]);
}

/// A change of these bytes needs a new format version.
#[test]
fn keeps_the_stored_format() {
    let format_row =
        |row: &Vec<u8>| String::from_iter(row.iter().map(|byte| format!("{byte:02X}"))) + "\n";
    let text = TestSession::new(SCHEMA)
        .edit_catalog_rows(|rows| String::from_iter(rows.values().map(format_row)));
    assert_eq!(text, include_str!("fixtures/catalog_rows.txt"));
}

#[test]
fn refuses_an_unknown_format_and_a_damaged_object() {
    for (id, byte, expected_message) in [
        (0, 5, "the catalog has format version 5, expected at most 4"),
        (16384, 3, "catalog row 16384 is invalid"),
    ] {
        let mut session = TestSession::new(SCHEMA);
        session.edit_catalog_rows(|rows| {
            // With another hash, the catalog is loaded again.
            rows.get_mut(&0).unwrap()[1] ^= 1;
            rows.insert(id, vec![byte])
        });
        let error = session.run_sql("TABLE t").unwrap_err();
        assert_eq!(error.state, SqlState::DATA_CORRUPTED);
        assert!(error.message.starts_with(expected_message), "{error}");
    }
}

#[test]
fn changes_columns_without_writing_rows() {
    let mut session = TestSession::new(
        "CREATE TABLE t (id int PRIMARY KEY, code varchar(4), amount numeric(6, 2), unused int);
         INSERT INTO t SELECT n, 'a', 1.5, n FROM generate_series(1, 1000) AS n",
    );
    for action in [
        "ADD fee numeric(6, 2) NOT NULL DEFAULT 1",
        "ADD created_on date DEFAULT least(now(), '2000-01-01')",
        "ALTER code TYPE varchar(8)",
        "ALTER amount TYPE numeric(12, 2)",
        "DROP unused",
        "RENAME code TO reference",
    ] {
        let initial_pages = session.get_trees().pages.to_bytes();
        session.run_sql(&format!("ALTER TABLE t {action}")).unwrap();
        // Only the first page, which lists the trees, may change.
        let (pages, start) =
            (session.get_trees().pages.to_bytes(), size_of::<celldb_btree::Page>());
        assert!(pages[start..] == initial_pages[start..], "{action}");
    }
    assert_eq!(
        session.run_sql("SELECT * FROM t WHERE id = 1000").unwrap(),
        ["1000,a,1.50,1.00,2000-01-01"]
    );
}

/// Another session may advance the sequence between `ALTER` and its commit.
#[test]
fn replaces_the_state_of_a_sequence_only_on_restart() {
    let mut session = TestSession::new("CREATE SEQUENCE s MINVALUE 0");
    let mut run = |statement: &str| {
        session.run_sql(statement).unwrap();
        load_catalog(&mut session).get_sequences().next().unwrap().state_id
    };
    let initial_id = run("SELECT nextval('s')");
    assert_eq!(run("ALTER SEQUENCE s INCREMENT 2 OWNED BY NONE"), initial_id);
    assert_ne!(run("ALTER SEQUENCE s RESTART"), initial_id);
}

#[test]
fn limits_and_cancels_long_statements() {
    let mut session = TestSession::new("CREATE TABLE t (a int)");
    let alter = |count| format!("ALTER TABLE t {}", vec!["ALTER a DROP DEFAULT"; count].join(", "));
    assert_eq!(session.run_sql(&alter(4097)).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    session.query_rows("SET statement_timeout = 1");
    assert_eq!(session.run_sql(&alter(4096)).unwrap_err().state, SqlState::QUERY_CANCELED);
}

#[test]
fn limits_the_expansion_of_a_stored_expression() {
    let condition = format!("{}a{}", "(".repeat(16), " BETWEEN false AND true)".repeat(16));
    let error = TestSession::new("")
        .run_sql(&format!("CREATE TABLE t (a bool CHECK ({condition}))"))
        .unwrap_err();
    assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
}

#[test]
fn gives_an_expanded_row_in_a_view_an_added_field() {
    let mut session = celldb_sql_executor::testing::TestSession::new(
        "CREATE TABLE pair (a int, b int); INSERT INTO pair VALUES (1, 2);
         CREATE VIEW copies AS SELECT ROW(pair.*)::pair::text FROM pair;
         ALTER TABLE pair ADD c int",
    );
    assert_eq!(session.query_rows("TABLE copies"), ["(1,2,)"]);
}
