//! The storage of catalogs, and the cost of schema changes.

use std::rc::Rc;

use celldb_sql::catalog::CatalogCache;
use celldb_sql_types::SqlState;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TYPE status AS ENUM ('new');
    CREATE TABLE t (id serial PRIMARY KEY, s status CHECK (s <> 'new'), parent int REFERENCES t);
    CREATE VIEW v AS SELECT id FROM t";

fn query_sqlite<T: rusqlite::types::FromSql>(database: &Database, query: &str) -> T {
    database.connection.get_sqlite().query_row(query, [], |row| row.get(0)).unwrap()
}

#[test]
fn writes_no_page_until_an_object_exists() {
    let mut database = Database::new("DROP TABLE IF EXISTS t; ANALYZE");
    assert_eq!(query_sqlite::<i64>(&database, "PRAGMA page_count"), 0);
    database.run("CREATE TABLE t (id bigint PRIMARY KEY)").unwrap();
    // SQLite's schema, the catalog and the table. The key is the rowid, so it has no index.
    assert_eq!(query_sqlite::<i64>(&database, "PRAGMA page_count"), 3);
}

#[test]
fn shares_equal_catalogs_and_equal_objects() {
    let cache = CatalogCache::default();
    let load = |schema: &str| cache.load(Database::new(schema).connection.get_sqlite()).unwrap();
    let catalog = load(SCHEMA);
    assert!(Rc::ptr_eq(&catalog, &load(SCHEMA)));

    let other_catalog = load(&format!("{SCHEMA}; COMMENT ON VIEW v IS 'changed'"));
    assert_ne!(catalog.get_hash(), other_catalog.get_hash());
    let object_pairs = catalog.get_objects().zip(other_catalog.get_objects());
    let shared_flags: Vec<_> =
        object_pairs.map(|(left, right)| std::ptr::eq(left, right)).collect();
    assert_eq!(shared_flags, [true, true, true, false]);
}

/// A change of these bytes needs a new format version.
#[test]
fn keeps_the_stored_format() {
    let query = "SELECT group_concat(hex(definition), char(10)) || char(10) FROM catalog";
    assert_eq!(
        query_sqlite::<String>(&Database::new(SCHEMA), query),
        include_str!("catalog_rows.txt")
    );
}

#[test]
fn refuses_an_unknown_format_and_a_damaged_object() {
    for (change, expected_message) in [
        ("definition = x'05' WHERE id = 0", "the catalog has format version 5, expected at most 4"),
        ("definition = x'03' WHERE id = 16384", "catalog row 16384 is invalid"),
    ] {
        let database = Database::new(SCHEMA);
        let sqlite = database.connection.get_sqlite();
        sqlite.execute(&format!("UPDATE catalog SET {change}"), []).unwrap();
        let error = CatalogCache::default().load(sqlite).unwrap_err();
        assert_eq!(error.state, SqlState::DATA_CORRUPTED);
        assert!(error.message.starts_with(expected_message), "{error}");
    }
}

#[test]
fn changes_columns_without_writing_rows() {
    let mut database = Database::new(
        "CREATE TABLE t (id int PRIMARY KEY, code varchar(4), amount numeric(6, 2), unused int);
         INSERT INTO t SELECT n, 'a', 1.5, n FROM generate_series(1, 1000) AS n",
    );
    for action in [
        "ADD fee numeric(6, 2) NOT NULL DEFAULT 1",
        "ADD created_on date DEFAULT now()",
        "ALTER code TYPE varchar(8)",
        "ALTER amount TYPE numeric(12, 2)",
        "DROP unused",
        "RENAME code TO reference",
    ] {
        let initial_count = database.connection.get_sqlite().total_changes();
        database.run(&format!("ALTER TABLE t {action}")).unwrap();
        // The header and the table's row in the catalog.
        assert_eq!(database.connection.get_sqlite().total_changes() - initial_count, 2, "{action}");
    }
    assert_eq!(
        database.run("SELECT * FROM t WHERE id = 1000").unwrap(),
        ["1000,a,1.50,1.00,2000-01-01"]
    );
}

/// Another session may advance the sequence between `ALTER` and its commit.
#[test]
fn replaces_the_state_of_a_sequence_only_on_restart() {
    let mut database = Database::new("CREATE SEQUENCE s MINVALUE 0");
    let mut run = |statement: &str| {
        database.run(statement).unwrap();
        database.catalog.get_sequences().next().unwrap().state_id
    };
    let initial_id = run("SELECT nextval('s')");
    assert_eq!(run("ALTER SEQUENCE s INCREMENT 2 OWNED BY NONE"), initial_id);
    assert_ne!(run("ALTER SEQUENCE s RESTART"), initial_id);
}

#[test]
fn limits_and_cancels_long_statements() {
    let mut database = Database::new("CREATE TABLE t (a int)");
    let alter = |count| format!("ALTER TABLE t {}", vec!["ALTER a DROP DEFAULT"; count].join(", "));
    assert_eq!(database.run(&alter(4097)).unwrap_err().state, SqlState::PROGRAM_LIMIT_EXCEEDED);
    database.host.is_canceled = true;
    assert_eq!(database.run(&alter(4096)).unwrap_err().state, SqlState::QUERY_CANCELED);
}

#[test]
fn limits_the_expansion_of_a_stored_expression() {
    let condition = format!("{}a{}", "(".repeat(16), " BETWEEN false AND true)".repeat(16));
    let error =
        Database::new("").run(&format!("CREATE TABLE t (a bool CHECK ({condition}))")).unwrap_err();
    assert_eq!(error.state, SqlState::STATEMENT_TOO_COMPLEX);
}

#[test]
fn prints_no_schema_before_the_alias_of_a_renamed_table() {
    let mut database = Database::new(
        "CREATE TABLE orders (id int);
         CREATE VIEW order_ids AS SELECT public.orders.id FROM public.orders;
         ALTER TABLE orders RENAME TO purchases",
    );
    let definition = database.run("SELECT pg_get_viewdef('order_ids')").unwrap().concat();
    database.run(&definition).unwrap();
}
