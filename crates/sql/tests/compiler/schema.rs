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

const NAMESAKE_SCHEMA: &str = "
    CREATE SCHEMA archive;
    CREATE TABLE public.invoice (id int, note text);
    CREATE TABLE archive.invoice (id int, note text);
    CREATE VIEW alias_column AS SELECT 1 AS relation_1;
    INSERT INTO public.invoice VALUES (1, 'a'), (2, 'b'), (3, 'c');
    INSERT INTO archive.invoice VALUES (1, 'a'), (4, 'd')";

#[test]
fn prints_an_equivalent_view_over_two_relations_of_one_name() {
    let conditions = [
        "NOT EXISTS (SELECT FROM archive.invoice WHERE archive.invoice.id = public.invoice.id)",
        "EXISTS (SELECT FROM archive.invoice WHERE id = public.invoice.id) OR invoice.id = 3",
        "EXISTS (SELECT FROM archive.invoice AS invoice WHERE invoice.id = public.invoice.id)",
        "EXISTS (SELECT FROM archive.invoice relation_1, (SELECT 2 AS id) invoice
            WHERE relation_1.id + invoice.id = public.invoice.id)",
        "(2, 'b') IN (SELECT public.invoice.* FROM archive.invoice)",
        "EXISTS (SELECT FROM archive.invoice WHERE (public.invoice.*).id = (invoice.*).id)",
        "EXISTS (SELECT FROM archive.invoice WHERE to_json(public.invoice.*) ->> 'id' = id::text)",
        "EXISTS (SELECT FROM archive.invoice WHERE id = public.invoice.id AND EXISTS
            (SELECT * FROM public.invoice WHERE invoice.id = archive.invoice.id + 1))",
        "id IN (SELECT archive.invoice.id FROM archive.invoice)",
    ];
    for condition in conditions {
        check_printed_view(&format!(
            "SELECT public.invoice.*, id AS key FROM public.invoice WHERE {condition}"
        ));
    }
}

/// Checks that a view of `query` equals its printed definition after each of several schema changes.
/// Returns those definitions.
fn check_printed_view(query: &str) -> Vec<String> {
    let changes = [
        "SELECT 1",
        "ALTER TABLE public.invoice RENAME note TO remark",
        "ALTER TABLE archive.invoice RENAME id TO number",
        "ALTER TABLE public.invoice RENAME TO bill",
        "ALTER TABLE archive.invoice RENAME TO bill",
        "ALTER TABLE public.invoice ADD amount int",
    ];
    let check_change = |change| {
        let mut database =
            Database::new(&format!("{NAMESAKE_SCHEMA}; CREATE VIEW selected AS {query}; {change}"));
        let definition = database.run("SELECT pg_get_viewdef('selected')").unwrap().concat();
        database.run(&format!("CREATE VIEW copied AS {definition}")).expect(&definition);
        let expected = database.run("SELECT * FROM selected ORDER BY 1").unwrap();
        let actual = database.run("SELECT * FROM copied ORDER BY 1").unwrap();
        assert_eq!(actual, expected, "{change}: {definition}");
        let failures = database.run("SELECT unnest(celldb_check_definitions())").unwrap();
        assert!(failures.is_empty(), "{change}: {failures:?}");
        definition
    };
    changes.map(check_change).to_vec()
}

const SHADOWING_CONDITION: &str =
    "NOT EXISTS (SELECT FROM archive.invoice WHERE id = public.invoice.id)";

#[test]
fn prints_the_fresh_alias_in_a_locking_clause() {
    for strength in ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"] {
        let definitions = check_printed_view(&format!(
            "SELECT invoice.id FROM public.invoice, archive.invoice other WHERE NOT EXISTS
                 (SELECT FROM archive.invoice WHERE id = public.invoice.id FOR SHARE OF invoice)
             FOR {strength} OF other, invoice NOWAIT"
        ));
        for definition in definitions {
            assert!(definition.contains("FOR SHARE OF invoice)"), "{definition}");
        }
    }
}

#[test]
fn prints_the_fresh_alias_in_a_whole_row_reference() {
    let outputs = [
        "to_jsonb(invoice)",
        "(invoice).note",
        "invoice IS NULL",
        "invoice = invoice",
        "count(invoice)",
        "invoice::text AS whole_row",
        "invoice::text",
        "(SELECT invoice::text FROM alias_column)",
    ];
    for output in outputs {
        check_printed_view(&format!(
            "SELECT {output} FROM public.invoice WHERE {SHADOWING_CONDITION}"
        ));
    }
}

#[test]
fn prints_a_whole_row_output_that_another_clause_repeats() {
    let outputs = [
        "invoice::text",
        "(invoice.*)::text",
        "CAST(invoice AS text)",
        "CASE WHEN invoice IS NULL THEN 'none' ELSE invoice::text END",
    ];
    for output in outputs {
        let source = format!("FROM public.invoice WHERE {SHADOWING_CONDITION}");
        check_printed_view(&format!("SELECT DISTINCT {output} {source} ORDER BY {output}"));
        check_printed_view(&format!("SELECT DISTINCT ON ({output}) {output} {source} ORDER BY 1"));
        check_printed_view(&format!("SELECT {output} {source} GROUP BY {output} ORDER BY invoice"));
    }
}

#[test]
fn prints_a_whole_row_output_that_is_also_a_group_key() {
    check_printed_view(&format!(
        "SELECT invoice::text FROM public.invoice WHERE {SHADOWING_CONDITION} GROUP BY invoice::text"
    ));
}

#[test]
fn keeps_the_output_name_of_a_whole_row_with_a_fresh_alias() {
    for output in ["invoice::text", "(invoice.*)::text", "(SELECT invoice::text)", "invoice"] {
        check_printed_view(&format!(
            "SELECT source.invoice::text FROM (SELECT {output} FROM public.invoice
             WHERE {SHADOWING_CONDITION} ORDER BY invoice DESC LIMIT 1) source"
        ));
    }
}

#[test]
fn reports_a_view_whose_system_relation_reference_cannot_be_printed() {
    let mut database = Database::new(
        "CREATE TABLE invoice (id int);
         CREATE VIEW selected AS SELECT relname::text FROM pg_catalog.pg_class WHERE EXISTS
             (SELECT FROM invoice, invoice pg_class WHERE pg_catalog.pg_class.relname = 'invoice')",
    );
    let query = "SELECT unnest(celldb_check_definitions())";
    assert!(database.run(query).unwrap().is_empty());
    database.run("ALTER TABLE invoice RENAME TO bill").unwrap();
    let message = database.run(query).unwrap().concat();
    assert!(message.contains("selected") && message.contains("another FROM item"), "{message}");
}
