//! Databases whose catalogs have format version 1 or 2.

use celldb_sql::catalog::{CatalogCache, Object, StoredQuery};
use celldb_sql_types::SqlState;
use tempfile::NamedTempFile;

use crate::database::Database;

const VERSION_1: &[u8] = include_bytes!("fixtures/catalog_1.sqlite");
const VERSION_2: &[u8] = include_bytes!("fixtures/catalog_2.sqlite");

fn open_fixture(bytes: &[u8]) -> (Database, NamedTempFile) {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let mut database = Database::from_sqlite(rusqlite::Connection::open(&file).unwrap(), "");
    database.catalog = CatalogCache::default().load(database.connection.get_sqlite()).unwrap();
    (database, file)
}

fn get_format_version(database: &Database) -> u8 {
    let query = "SELECT unicode(substr(definition, 1, 1)) FROM catalog WHERE id = 0";
    database.connection.get_sqlite().query_row(query, [], |row| row.get(0)).unwrap()
}

#[track_caller]
fn assert_failure(database: &mut Database, statement: &str, expected_state: SqlState) {
    assert_eq!(database.run(statement).unwrap_err().state, expected_state, "{statement}");
}

#[test]
fn writes_the_new_version_with_the_first_schema_change() {
    for (bytes, version) in [(VERSION_1, 1), (VERSION_2, 2)] {
        let (mut database, _file) = open_fixture(bytes);
        database.run("ANALYZE; DROP TABLE IF EXISTS missing").unwrap();
        assert_eq!(get_format_version(&database), version);

        let objects: Vec<_> = database.catalog.get_objects().cloned().collect();
        database.run("CREATE TABLE added (); DROP TABLE added").unwrap();
        assert_eq!(get_format_version(&database), 4);
        assert!(database.catalog.get_objects().eq(&objects));
    }
}

#[test]
fn binds_the_definitions_of_version_1() {
    let (mut database, _file) = open_fixture(VERSION_1);
    let query = "SELECT o.id, doubled, name, p.* FROM open_invoices o, names, parities p";
    assert_eq!(database.run(query).unwrap(), ["1,100,a,1,1"]);
    database
        .run(
            "ALTER TYPE status RENAME VALUE 'open' TO 'new';
             ALTER SEQUENCE accounts_id_seq RENAME TO numbers;
             ALTER TABLE invoices RENAME cents TO amount;
             ALTER TABLE invoices RENAME TO bills",
        )
        .unwrap();
    assert_eq!(database.run(query).unwrap(), ["1,100,a,1,1"]);
    let insert = "INSERT INTO bills (id, amount) VALUES (2, 4) RETURNING state, doubled";
    assert_eq!(database.run(insert).unwrap(), ["new,8"]);
    for statement in
        ["INSERT INTO accounts (name) VALUES ('A')", "UPDATE bills SET account_id = 1 WHERE id = 2"]
    {
        assert_failure(&mut database, statement, SqlState::UNIQUE_VIOLATION);
    }
    database.run("ALTER TABLE accounts DROP CONSTRAINT accounts_pkey CASCADE").unwrap();
    assert_failure(&mut database, "TABLE names", SqlState::UNDEFINED_TABLE);
}

/// The time zone of the session that created the view is not stored.
#[test]
fn binds_an_old_time_literal_in_the_first_default_time_zone() {
    let (mut database, _file) = open_fixture(VERSION_1);
    let name = database.run("SELECT current_database()").unwrap().concat();
    for (setting, expected_literal) in [
        ("lock_timeout = 5", "'2025-01-01';"),
        ("timezone = 'Asia/Tokyo'", "'2024-12-31 15:00:00+00';"),
        ("timezone = 'Europe/Paris'", "'2024-12-31 15:00:00+00';"),
    ] {
        database.run(&format!("ALTER DATABASE {name} SET {setting}")).unwrap();
        let definition = database.run("SELECT pg_get_viewdef('due_invoices')").unwrap().concat();
        assert!(definition.ends_with(expected_literal), "{definition}");
    }
    assert_eq!(database.run("TABLE due_invoices").unwrap(), ["1"]);
}

const OLD_CONDITION: &str = "open_invoices.due_at >= '2025-01-01'";

fn format_old_query(condition: &str) -> String {
    format!("SELECT open_invoices.id FROM open_invoices WHERE {condition}")
}

/// Returns the definition of a view of version 1 with `condition`, after its literals are bound.
fn bind_old_condition(condition: &str) -> String {
    let bytes = replace_stored_text(
        VERSION_1,
        &format_old_query(OLD_CONDITION),
        &format_old_query(condition),
    );
    let (mut database, _file) = open_fixture(&bytes);
    let name = database.run("SELECT current_database()").unwrap().concat();
    database.run(&format!("ALTER DATABASE {name} SET timezone = 'Asia/Tokyo'")).unwrap();
    database.run("SELECT pg_get_viewdef('due_invoices')").unwrap().concat()
}

#[test]
fn binds_an_old_time_literal_that_has_two_types() {
    let definition = bind_old_condition("'2025-01-01 02:00' BETWEEN due_at::date AND due_at");
    assert!(definition.contains("'2025-01-01 02:00:00+09'"), "{definition}");
}

#[test]
fn an_old_now_keeps_following_the_time_of_day() {
    let definition = bind_old_condition("due_at::time < 'now'");
    assert!(definition.contains("'now'"), "{definition}");
}

#[test]
fn lists_and_drops_an_invalid_view() {
    let (mut database, _file) = open_fixture(VERSION_1);
    let query = "SELECT count(definition) FROM pg_views WHERE schemaname = 'public'";
    assert_eq!(database.run(query).unwrap(), ["5"]);
    assert_failure(&mut database, "TABLE unreadable", SqlState::AMBIGUOUS_COLUMN);
    assert_failure(&mut database, "DROP TABLE days", SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
    database.run("DROP VIEW unreadable; DROP TABLE days").unwrap();
}

#[test]
fn binds_the_definitions_of_version_2() {
    let (mut database, _file) = open_fixture(VERSION_2);
    for change in [
        "",
        "CREATE FUNCTION get_fee(int) RETURNS int RETURN 2",
        "ALTER TABLE charges RENAME fee TO tax",
    ] {
        database.run(change).unwrap();
        assert_eq!(database.run("TABLE fees").unwrap(), ["1,11"]);
        assert_eq!(
            database.run("INSERT INTO charges DEFAULT VALUES RETURNING *").unwrap(),
            ["00000000-0000-0000-0000-000000000000,1,1,paid"]
        );
        assert_failure(&mut database, "DELETE FROM charges", SqlState::RAISE_EXCEPTION);
        for statement in ["DROP FUNCTION get_fee(numeric)", "DROP EXTENSION \"uuid-ossp\""] {
            assert_failure(&mut database, statement, SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
        }
    }
}

#[test]
fn loads_stored_text_that_the_binder_refuses() {
    let query = "SELECT (ARRAY[5, 6, 7])[1:2][1]";
    StoredQuery::try_from(query.to_owned()).unwrap();
    assert_failure(&mut Database::new(""), query, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn keeps_the_comparisons_of_a_check_of_version_3() {
    let mut database = Database::new(
        "CREATE TABLE merchant (codes char(4)[] CHECK (NOT codes @> '{USD}'), rank int)",
    );
    let insert = "INSERT INTO merchant VALUES ('{USD}')";
    assert_failure(&mut database, insert, SqlState::CHECK_VIOLATION);

    convert_to_version_3(&mut database);
    for change in [
        "ALTER TABLE merchant RENAME codes TO currencies",
        "ALTER TABLE merchant ADD name text",
        "ALTER TABLE merchant ALTER rank TYPE bigint",
    ] {
        database.catalog = CatalogCache::default().load(database.connection.get_sqlite()).unwrap();
        database.run(insert).unwrap();
        database.run(change).unwrap();
    }
    database.run(insert).unwrap();
}

/// Stores each table and domain as version 3 did. Each must have expressions, and no other addition.
fn convert_to_version_3(database: &mut Database) {
    let sqlite = database.connection.get_sqlite();
    for object in database.catalog.get_objects() {
        if !matches!(object, Object::Table(_) | Object::Domain(_)) {
            continue;
        }
        let query = "SELECT definition FROM catalog WHERE id = ?1";
        let id = object.get_id();
        let mut row: Vec<u8> = sqlite.query_row(query, [id], |row| row.get(0)).unwrap();
        // Version 3 lacks the last addition: a tag, a length, and a zero for each expression.
        row[postcard::to_stdvec(object).unwrap().len()] -= 1;
        row.truncate(row.iter().rposition(|&byte| byte != 0).unwrap() - 1);
        sqlite.execute("UPDATE catalog SET definition = ?2 WHERE id = ?1", (id, row)).unwrap();
    }
    database.catalog = CatalogCache::default().load(sqlite).unwrap();
}

/// Returns the descriptions of the definitions that a dump cannot reproduce.
fn list_reload_failures(database: &mut Database) -> Vec<String> {
    database
        .run("SELECT split_part(message, ':', 1) FROM unnest(celldb_check_definitions()) message ORDER BY 1")
        .unwrap()
}

#[test]
fn prints_a_case_of_version_3_with_its_casts() {
    let mut database = Database::new(
        "CREATE DOMAIN reduced AS real CHECK (CASE VALUE WHEN 0.1 THEN true ELSE false END);
         CREATE TABLE items (rate real CHECK (CASE rate WHEN 0.1 THEN true ELSE false END),
             label text GENERATED ALWAYS AS (CASE rate WHEN 0.1 THEN 'reduced' ELSE 'full' END) STORED)",
    );
    convert_to_version_3(&mut database);
    assert_eq!(list_reload_failures(&mut database), [""; 0]);
    let query = "SELECT format('CREATE DOMAIN reduced AS real %s;
            CREATE TABLE items (rate real %s, label text GENERATED ALWAYS AS (%s) STORED)',
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'reduced_check'),
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'items_rate_check'),
        pg_get_expr(adbin, adrelid)) FROM pg_attrdef";
    let copy = Database::new(&database.run(query).unwrap().concat());
    for mut database in [database, copy] {
        let insert = "INSERT INTO items VALUES (0.1::reduced) RETURNING label";
        assert_eq!(database.run(insert).unwrap(), ["reduced"]);
    }
}

#[test]
fn lists_the_comparisons_of_version_3_that_have_no_printed_form() {
    let mut database = Database::new(
        "CREATE TABLE merchant (codes char(4)[] CHECK (NOT codes @> '{USD}'),
             has_euro bool GENERATED ALWAYS AS (codes @> '{EUR}') STORED);
         CREATE INDEX pounds ON merchant (has_euro) WHERE codes && '{GBP}';
         CREATE TABLE ordinary (code char(3) CHECK (code IN ('USD', 'EUR')),
             rate real DEFAULT 0.1 CHECK (rate <> 'NaN' AND rate IN (0.1, 0.5)),
             name varchar(9) CHECK (CASE name WHEN 'a' THEN false ELSE true END))",
    );
    assert_eq!(list_reload_failures(&mut database), [""; 0]);
    convert_to_version_3(&mut database);
    assert_eq!(
        list_reload_failures(&mut database),
        [
            "check merchant_codes_check of table public.merchant",
            "generated column has_euro of table public.merchant",
            "index pounds of table public.merchant",
        ]
    );
}

#[test]
fn lists_an_old_view_whose_printed_form_is_refused_or_differs() {
    assert_eq!(list_reload_failures(&mut open_fixture(VERSION_2).0), [""; 0]);
    for (condition, is_listed) in [
        ("due_at >= '2025-01-02'", false),
        ("due_at::time < 'now'", true),
        ("EXISTS (SELECT a FROM accounts a UNION ALL SELECT i FROM invoices i)", true),
    ] {
        let (old_query, new_query) = (format_old_query(OLD_CONDITION), format_old_query(condition));
        let (mut database, _file) =
            open_fixture(&replace_stored_text(VERSION_1, &old_query, &new_query));
        database.run("DROP VIEW unreadable; TABLE due_invoices").unwrap();
        let expected = Vec::from_iter(is_listed.then_some("view public.due_invoices"));
        assert_eq!(list_reload_failures(&mut database), expected, "{condition}");
    }
}

#[test]
fn prints_the_schema_of_a_polymorphic_function_that_has_an_overload() {
    let mut database = Database::new(
        "CREATE TABLE lists (items int[] CHECK (cardinality(items) < 3));
         CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT 9'",
    );
    let query = "SELECT pg_get_constraintdef(oid) FROM pg_constraint";
    assert_eq!(database.run(query).unwrap(), ["CHECK ((pg_catalog.cardinality(items) < 3))"]);
    database
        .run(
            "CREATE TABLE qualified (items int[] CHECK (pg_catalog.cardinality(items) < 3));
             CREATE TABLE copied (LIKE lists INCLUDING ALL);
             INSERT INTO qualified VALUES ('{1}'); INSERT INTO copied VALUES ('{1}')",
        )
        .unwrap();

    let mut database =
        Database::new("CREATE TABLE lists (items int[] CHECK (pg_catalog.cardinality(items) < 3))");
    assert_eq!(database.run(query).unwrap(), ["CHECK ((cardinality(items) < 3))"]);
}

/// Replaces the stored text `old_text` in a catalog of version 1 or 2 with `new_text`.
fn replace_stored_text(bytes: &[u8], old_text: &str, new_text: &str) -> Vec<u8> {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let edit =
        "UPDATE catalog SET definition = CAST(substr(definition, 1, instr(definition, ?1) - 1)
        || ?2 || substr(definition, instr(definition, ?1) + length(?1)) AS BLOB)
        WHERE instr(definition, ?1)";
    let texts = [old_text, new_text].map(|text| postcard::to_stdvec(text).unwrap());
    assert_eq!(rusqlite::Connection::open(&file).unwrap().execute(edit, texts), Ok(1));
    std::fs::read(&file).unwrap()
}

#[test]
fn an_old_view_keeps_calling_a_polymorphic_built_in_function() {
    let bytes = replace_stored_text(
        VERSION_1,
        &format_old_query(OLD_CONDITION),
        &format_old_query("cardinality(ARRAY[7]) = 1"),
    );
    let (mut database, _file) = open_fixture(&bytes);
    database
        .run("CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT 2'")
        .unwrap();
    let header = "UPDATE catalog SET definition = CAST(char(2) || substr(definition, 2) AS BLOB) WHERE id = 0";
    database.connection.get_sqlite().execute(header, []).unwrap();
    database.catalog = CatalogCache::default().load(database.connection.get_sqlite()).unwrap();
    assert_eq!(database.run("TABLE due_invoices").unwrap(), ["1"]);
}
