//! Look-ups in system relations by their keys, and the validation of look-ups by name.

use std::sync::Arc;

use celldb_sql_binder::system_catalog::find_relation_by_oid;
use celldb_sql_catalog::{Catalog, Object, SearchPath};
use celldb_sql_executor::testing::TestSession;
use celldb_sql_parser::ast::QualifiedName;

const SCHEMA: &str = "
    CREATE SCHEMA archive;
    CREATE TYPE status AS ENUM ('new');
    CREATE TYPE pair AS (first int, second int);
    CREATE DOMAIN cents AS numeric CHECK (VALUE >= 0);
    CREATE TABLE invoice (id serial PRIMARY KEY, state status DEFAULT 'new', total cents CHECK (total < 9));
    CREATE TABLE archive.invoice (id int GENERATED ALWAYS AS IDENTITY UNIQUE REFERENCES public.invoice);
    CREATE INDEX ON invoice ((state = 'new'));
    CREATE TABLE ledger (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE ledger_other PARTITION OF ledger DEFAULT;
    CREATE VIEW totals AS SELECT total FROM invoice;
    CREATE FUNCTION get_fee(int) RETURNS int RETURN 1;
    CREATE FUNCTION archive.get_fee(text) RETURNS int RETURN 2;
    COMMENT ON COLUMN invoice.id IS 'a'; COMMENT ON INDEX invoice_pkey IS 'b'; COMMENT ON TYPE status IS 'c';
    COMMENT ON CONSTRAINT invoice_total_check ON invoice IS 'd'; COMMENT ON SCHEMA archive IS 'e'";

#[test]
fn finds_each_row_by_each_key() {
    let mut session = TestSession::new(SCHEMA);
    let oids = session.query_rows("SELECT oid FROM pg_class");
    let relations = oids.iter().filter_map(|oid| find_relation_by_oid(oid.parse().unwrap()));
    let mut key_count = 0;
    for relation in relations {
        let mut read_rows = |key: Option<&_>| {
            session.run_with_host(|host, catalog| relation.read_rows(key, catalog, host)).unwrap()
        };
        for column in relation.list_key_columns() {
            let rows = read_rows(None);
            assert!(!rows.is_empty(), "{}", relation.name);
            for row in rows {
                assert!(read_rows(Some(&row[column])).contains(&row), "{}: {row:?}", relation.name);
            }
            key_count += 1;
        }
    }
    assert!(key_count >= 20);
}

#[test]
fn reads_only_the_rows_of_the_named_table() {
    let queries = [
        "SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attribute
            LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = 't3'::regclass AND attnum > 0 ORDER BY attnum",
        "SELECT conname FROM pg_constraint WHERE conrelid = 't3'::regclass AND contype IN ('p', 'u')",
        "SELECT column_name FROM information_schema.columns WHERE table_name = 't3'",
        "SELECT attname, typname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
            WHERE relname = 't3' AND nspname = 'public'",
        "SELECT i.relname FROM pg_class t, pg_index, pg_class i
            WHERE t.oid = indrelid AND i.oid = indexrelid AND t.relname = 't3'",
    ];
    let create_table =
        |number| format!("CREATE TABLE t{number} (id serial PRIMARY KEY, name text);");
    let mut session = TestSession::new(&String::from_iter((0..200).map(create_table)));
    for query in queries {
        let plan = session.query_rows(&format!("EXPLAIN (ANALYZE, COSTS OFF) {query}")).join("\n");
        let parse_count =
            |text: &str| text.split([' ', '.', ')']).next().unwrap().parse::<usize>().unwrap();
        let counts = ["rows=", "Filter: "].into_iter().flat_map(|label| plan.split(label).skip(1));
        let counts = counts.filter(|text| text.starts_with(|first: char| first.is_ascii_digit()));
        assert!(counts.map(parse_count).max().unwrap() < 200, "{plan}");
    }
}

/// A look-up visits its namesakes in all schemas, so one for each changed table would be quadratic.
#[test]
fn validation_repeats_a_lookup_only_for_a_possible_new_match() {
    let mut session = TestSession::new(
        "CREATE SCHEMA own; CREATE TABLE own.accounts (id int);
         CREATE SCHEMA other; CREATE TABLE other.accounts (id int)",
    );
    let get_catalog = |session: &mut TestSession| {
        session.run_with_host(|_, catalog| Ok(Catalog::clone(catalog))).unwrap()
    };
    let old = get_catalog(&mut session);
    let paths = [SearchPath::new("early, own, late", "owner", 1, None)];
    let compiled = Arc::new(old.track_reads()).with_search_path(&paths[0]);
    assert!(compiled.find_relation(&QualifiedName::new("accounts")).is_some());
    let read_ids = compiled.list_read_ids().into_iter().collect();
    for (definition, expects_lookup, expected) in [
        ("ALTER TABLE other.accounts ADD note text", false, false),
        ("ALTER TABLE own.accounts ADD note text", false, false),
        ("CREATE SCHEMA added; CREATE TABLE added.accounts (id int)", false, false),
        ("CREATE SCHEMA early; CREATE SCHEMA late", false, false),
        ("CREATE TABLE late.accounts (id int)", true, false),
        ("CREATE TABLE early.accounts (id int)", true, true),
    ] {
        session.query_rows(definition);
        let new = get_catalog(&mut session).track_reads();
        let ids = new.get_objects().map(Object::get_id);
        let is_rebound = new.has_rebound_name(&old, ids, &paths, &read_ids);
        assert_eq!(is_rebound, expected, "{definition}");
        assert_eq!(!new.list_read_ids().is_empty(), expects_lookup, "{definition}");
    }
}
