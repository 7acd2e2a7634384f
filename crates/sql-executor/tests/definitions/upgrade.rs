//! Databases whose catalogs have format version 1 or 2.

use celldb_sql_catalog::{Catalog, Object, StoredQuery};
use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

use crate::{load_catalog, open_fixture};

const VERSION_1: &str = "catalog_1";
const VERSION_2: &str = "catalog_2";

fn get_format_version(session: &TestSession) -> u8 {
    session.edit_catalog_rows(|rows| rows[&0][0])
}

#[track_caller]
fn assert_failure(session: &mut TestSession, statement: &str, expected_state: SqlState) {
    assert_eq!(session.run_sql(statement).unwrap_err().state, expected_state, "{statement}");
}

#[test]
fn writes_the_new_version_with_the_first_schema_change() {
    for (name, version) in [(VERSION_1, 1), (VERSION_2, 2)] {
        let mut session = open_fixture(name);
        session.run_sql("ANALYZE; DROP TABLE IF EXISTS missing").unwrap();
        assert_eq!(get_format_version(&session), version);

        let objects: Vec<_> = load_catalog(&mut session).get_objects().cloned().collect();
        session.run_sql("CREATE TABLE added (); DROP TABLE added").unwrap();
        assert_eq!(get_format_version(&session), 4);
        assert!(load_catalog(&mut session).get_objects().eq(&objects));
    }
}

#[test]
fn binds_the_definitions_of_version_1() {
    let mut session = open_fixture(VERSION_1);
    let query = "SELECT o.id, doubled, name, p.* FROM open_invoices o, names, parities p";
    assert_eq!(session.run_sql(query).unwrap(), ["1,100,a,1,1"]);
    session
        .run_sql(
            "ALTER TYPE status RENAME VALUE 'open' TO 'new';
             ALTER SEQUENCE accounts_id_seq RENAME TO numbers;
             ALTER TABLE invoices RENAME cents TO amount;
             ALTER TABLE invoices RENAME TO bills",
        )
        .unwrap();
    assert_eq!(session.run_sql(query).unwrap(), ["1,100,a,1,1"]);
    let insert = "INSERT INTO bills (id, amount) VALUES (2, 4) RETURNING state, doubled";
    assert_eq!(session.run_sql(insert).unwrap(), ["new,8"]);
    for statement in
        ["INSERT INTO accounts (name) VALUES ('A')", "UPDATE bills SET account_id = 1 WHERE id = 2"]
    {
        assert_failure(&mut session, statement, SqlState::UNIQUE_VIOLATION);
    }
    session.run_sql("ALTER TABLE accounts DROP CONSTRAINT accounts_pkey CASCADE").unwrap();
    assert_failure(&mut session, "TABLE names", SqlState::UNDEFINED_TABLE);
}

/// The time zone of the session that created the view is not stored.
#[test]
fn binds_an_old_time_literal_in_the_first_default_time_zone() {
    let mut session = open_fixture(VERSION_1);
    let name = session.run_sql("SELECT current_database()").unwrap().concat();
    for (setting, expected_literal) in [
        ("lock_timeout = 5", "'2025-01-01';"),
        ("timezone = 'Asia/Tokyo'", "'2024-12-31 15:00:00+00';"),
        ("timezone = 'Europe/Paris'", "'2024-12-31 15:00:00+00';"),
    ] {
        session.run_sql(&format!("ALTER DATABASE {name} SET {setting}")).unwrap();
        let definition = session.run_sql("SELECT pg_get_viewdef('due_invoices')").unwrap().concat();
        assert!(definition.ends_with(expected_literal), "{definition}");
    }
    assert_eq!(session.run_sql("TABLE due_invoices").unwrap(), ["1"]);
}

const OLD_CONDITION: &str = "open_invoices.due_at >= '2025-01-01'";

fn format_old_query(condition: &str) -> String {
    format!("SELECT open_invoices.id FROM open_invoices WHERE {condition}")
}

/// Returns the definition of a view of version 1 with `condition`, after its literals are bound.
fn bind_old_condition(condition: &str) -> String {
    let mut session = open_with_condition(condition);
    let name = session.run_sql("SELECT current_database()").unwrap().concat();
    session.run_sql(&format!("ALTER DATABASE {name} SET timezone = 'Asia/Tokyo'")).unwrap();
    session.run_sql("SELECT pg_get_viewdef('due_invoices')").unwrap().concat()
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
    let mut session = open_fixture(VERSION_1);
    let query = "SELECT count(definition) FROM pg_views WHERE schemaname = 'public'";
    assert_eq!(session.run_sql(query).unwrap(), ["5"]);
    assert_failure(&mut session, "TABLE unreadable", SqlState::AMBIGUOUS_COLUMN);
    assert_failure(&mut session, "DROP TABLE days", SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
    session.run_sql("DROP VIEW unreadable; DROP TABLE days").unwrap();
}

#[test]
fn binds_the_definitions_of_version_2() {
    let mut session = open_fixture(VERSION_2);
    for change in [
        "",
        "CREATE FUNCTION get_fee(int) RETURNS int RETURN 2",
        "ALTER TABLE charges RENAME fee TO tax",
    ] {
        session.run_sql(change).unwrap();
        assert_eq!(session.run_sql("TABLE fees").unwrap(), ["1,11"]);
        assert_eq!(
            session.run_sql("INSERT INTO charges DEFAULT VALUES RETURNING *").unwrap(),
            ["00000000-0000-0000-0000-000000000000,1,1,paid"]
        );
        assert_failure(&mut session, "DELETE FROM charges", SqlState::RAISE_EXCEPTION);
        for statement in ["DROP FUNCTION get_fee(numeric)", "DROP EXTENSION \"uuid-ossp\""] {
            assert_failure(&mut session, statement, SqlState::DEPENDENT_OBJECTS_STILL_EXIST);
        }
    }
}

#[test]
fn loads_stored_text_that_the_binder_refuses() {
    let query = "SELECT (ARRAY[5, 6, 7])[1:2][1]";
    StoredQuery::try_from(query.to_owned()).unwrap();
    assert_failure(&mut TestSession::new(""), query, SqlState::FEATURE_NOT_SUPPORTED);
}

#[test]
fn keeps_the_comparisons_of_a_check_of_version_3() {
    let mut session = TestSession::new(
        "CREATE TABLE merchant (codes char(4)[] CHECK (NOT codes @> '{USD}'), rank int)",
    );
    let insert = "INSERT INTO merchant VALUES ('{USD}')";
    assert_failure(&mut session, insert, SqlState::CHECK_VIOLATION);

    convert_to_version_3(&mut session);
    for change in [
        "ALTER TABLE merchant RENAME codes TO currencies",
        "ALTER TABLE merchant ADD name text",
        "ALTER TABLE merchant ALTER rank TYPE bigint",
    ] {
        session.run_sql(insert).unwrap();
        session.run_sql(change).unwrap();
    }
    session.run_sql(insert).unwrap();
}

/// Stores each table and domain as version 3 did. Each must have expressions, and no other addition.
fn convert_to_version_3(session: &mut TestSession) {
    let catalog = load_catalog(session);
    session.edit_catalog_rows(|rows| {
        for object in catalog
            .get_objects()
            .filter(|object| matches!(object, Object::Table(_) | Object::Domain(_)))
        {
            let row = rows.get_mut(&object.get_id()).unwrap();
            // Version 3 lacks the last addition: a tag, a length, and a zero for each expression.
            row[postcard::to_stdvec(object).unwrap().len()] -= 1;
            row.truncate(row.iter().rposition(|&byte| byte != 0).unwrap() - 1);
        }
    });
    set_format_version(session, 3);
}

/// Also changes the hash, so that the catalog is loaded again.
fn set_format_version(session: &TestSession, version: u8) {
    session.edit_catalog_rows(|rows| {
        let header = rows.get_mut(&0).unwrap();
        (header[0], header[1]) = (version, header[1] ^ 1);
    });
}

/// Returns the descriptions of the definitions that a dump cannot reproduce.
fn list_reload_failures(session: &mut TestSession) -> Vec<String> {
    session
        .run_sql("SELECT split_part(message, ':', 1) FROM unnest(celldb_check_definitions()) message ORDER BY 1")
        .unwrap()
}

#[test]
fn prints_a_case_of_version_3_with_its_casts() {
    let mut session = TestSession::new(
        "CREATE DOMAIN reduced AS real CHECK (CASE VALUE WHEN 0.1 THEN true ELSE false END);
         CREATE TABLE items (rate real CHECK (CASE rate WHEN 0.1 THEN true ELSE false END),
             label text GENERATED ALWAYS AS (CASE rate WHEN 0.1 THEN 'reduced' ELSE 'full' END) STORED)",
    );
    convert_to_version_3(&mut session);
    assert_eq!(list_reload_failures(&mut session), [""; 0]);
    let query = "SELECT format('CREATE DOMAIN reduced AS real %s;
            CREATE TABLE items (rate real %s, label text GENERATED ALWAYS AS (%s) STORED)',
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'reduced_check'),
        (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'items_rate_check'),
        pg_get_expr(adbin, adrelid)) FROM pg_attrdef";
    let copy = TestSession::new(&session.run_sql(query).unwrap().concat());
    for mut session in [session, copy] {
        let insert = "INSERT INTO items VALUES (0.1::reduced) RETURNING label";
        assert_eq!(session.run_sql(insert).unwrap(), ["reduced"]);
    }
}

#[test]
fn lists_the_comparisons_of_version_3_that_have_no_printed_form() {
    let mut session = TestSession::new(
        "CREATE TABLE merchant (codes char(4)[] CHECK (NOT codes @> '{USD}'),
             has_euro bool GENERATED ALWAYS AS (codes @> '{EUR}') STORED);
         CREATE INDEX pounds ON merchant (has_euro) WHERE codes && '{GBP}';
         CREATE TABLE ordinary (code char(3) CHECK (code IN ('USD', 'EUR')),
             rate real DEFAULT 0.1 CHECK (rate <> 'NaN' AND rate IN (0.1, 0.5)),
             name varchar(9) CHECK (CASE name WHEN 'a' THEN false ELSE true END))",
    );
    assert_eq!(list_reload_failures(&mut session), [""; 0]);
    convert_to_version_3(&mut session);
    assert_eq!(
        list_reload_failures(&mut session),
        [
            "check merchant_codes_check of table public.merchant",
            "generated column has_euro of table public.merchant",
            "index pounds of table public.merchant",
        ]
    );
}

#[test]
fn lists_an_old_view_whose_printed_form_is_refused_or_differs() {
    assert_eq!(list_reload_failures(&mut open_fixture(VERSION_2)), [""; 0]);
    for (condition, is_listed) in [
        ("due_at >= '2025-01-02'", false),
        ("due_at::time < 'now'", true),
        ("EXISTS (SELECT a FROM accounts a UNION ALL SELECT i FROM invoices i)", true),
    ] {
        let mut session = open_with_condition(condition);
        session.run_sql("DROP VIEW unreadable; TABLE due_invoices").unwrap();
        let expected = Vec::from_iter(is_listed.then_some("view public.due_invoices"));
        assert_eq!(list_reload_failures(&mut session), expected, "{condition}");
    }
}

#[test]
fn prints_the_schema_of_a_polymorphic_function_that_has_an_overload() {
    let mut session = TestSession::new(
        "CREATE TABLE lists (items int[] CHECK (cardinality(items) < 3));
         CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT 9'",
    );
    let query = "SELECT pg_get_constraintdef(oid) FROM pg_constraint";
    assert_eq!(session.run_sql(query).unwrap(), ["CHECK ((pg_catalog.cardinality(items) < 3))"]);
    session
        .run_sql(
            "CREATE TABLE qualified (items int[] CHECK (pg_catalog.cardinality(items) < 3));
             CREATE TABLE copied (LIKE lists INCLUDING ALL);
             INSERT INTO qualified VALUES ('{1}'); INSERT INTO copied VALUES ('{1}')",
        )
        .unwrap();

    let mut session = TestSession::new(
        "CREATE TABLE lists (items int[] CHECK (pg_catalog.cardinality(items) < 3))",
    );
    assert_eq!(session.run_sql(query).unwrap(), ["CHECK ((cardinality(items) < 3))"]);
}

/// Opens the fixture of version 1 with `condition` in place of [`OLD_CONDITION`].
fn open_with_condition(condition: &str) -> TestSession {
    let session = open_fixture(VERSION_1);
    let [old_text, new_text] = [OLD_CONDITION, condition]
        .map(|condition| postcard::to_stdvec(&format_old_query(condition)).unwrap());
    session.edit_catalog_rows(|rows| {
        let find_text =
            |row: &[u8]| row.windows(old_text.len()).position(|bytes| bytes == old_text);
        let (start, row) = rows.values_mut().find_map(|row| Some((find_text(row)?, row))).unwrap();
        row.splice(start..start + old_text.len(), new_text);
    });
    session
}

#[test]
fn an_old_view_keeps_calling_a_polymorphic_built_in_function() {
    let mut session = open_with_condition("cardinality(ARRAY[7]) = 1");
    session
        .run_sql("CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT 2'")
        .unwrap();
    set_format_version(&session, 2);
    assert_eq!(session.run_sql("TABLE due_invoices").unwrap(), ["1"]);
}

/// Earlier releases compared nested fields by their bytes, and their indexes have entries accordingly.
#[test]
fn keeps_the_record_comparisons_of_indexes() {
    let mut session = TestSession::new(
        "CREATE EXTENSION citext;
         CREATE TYPE mailbox AS (email citext); CREATE TYPE contact AS (mailbox mailbox);
         CREATE TABLE customer (id int PRIMARY KEY, first contact, last contact);
         INSERT INTO customer VALUES (1, '(\"(Ann)\")', '(\"(ann)\")');
         CREATE INDEX ON customer (id) WHERE first <> last",
    );
    session.plan_options.enable_sequential_scan = false;
    assert!(session.query_rows("SELECT id FROM customer WHERE first <> last").is_empty());
    let has_entry = session.run_with_host(|host, catalog| {
        let table = catalog.get_tables().next().unwrap();
        let schema = celldb_sql_executor::create_table_schema(table, catalog)?;
        let mut rows = Vec::new();
        let plan = host.get_plan_cache().prepare("TABLE customer", &[], catalog)?;
        celldb_sql_executor::execute(&plan, &[], host, &mut rows)?;
        let predicate = schema.indexes[0].predicate.as_ref().unwrap();
        predicate.evaluate(&rows[0], &celldb_sql_executor::create_context(catalog, host))
    });
    assert_eq!(has_entry, Ok(celldb_sql_types::Value::Bool(true)));
    let create_unique =
        |predicate| format!("CREATE UNIQUE INDEX ON customer (id) WHERE {predicate}");
    assert_failure(&mut session, &create_unique("first <> last"), SqlState::FEATURE_NOT_SUPPORTED);
    session.query_rows(&create_unique("(first).mailbox <> (last).mailbox"));
}

#[test]
fn stores_nothing_that_the_previous_release_reads_differently_until_the_upgrade_is_finished() {
    let mut session = TestSession::new(
        "CREATE TYPE state AS ENUM ('open', 'due'); CREATE TYPE step AS (state state);
         CREATE TYPE flow AS (step step); CREATE TABLE payment (id int, first flow, last flow);
         CREATE TYPE tag AS (code bpchar); CREATE TABLE item (id int, tag tag, step step);
         CREATE EXTENSION citext; CREATE TYPE contact AS (email citext);
         CREATE TABLE customer (email citext, contact contact);
         CREATE TABLE source (id int, note text); CREATE TABLE target (LIKE source);
         CREATE FUNCTION get_first(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1]'",
    );
    let rows = "ARRAY(SELECT source FROM source)";
    let create_function =
        |name, body| format!("CREATE FUNCTION {name}() RETURNS void LANGUAGE plpgsql AS '{body}'");
    let statements = [
        format!("CREATE VIEW ids AS SELECT id FROM unnest({rows})"),
        format!("CREATE MATERIALIZED VIEW stored_ids AS SELECT id FROM unnest({rows})"),
        format!("CREATE POLICY known ON payment USING (EXISTS (SELECT FROM unnest({rows})))"),
        "CREATE FUNCTION get_id(item source) RETURNS int RETURN (get_first(ARRAY[item])).id"
            .to_owned(),
        format!("CREATE VIEW first_id AS SELECT id FROM get_first({rows})"),
        "ALTER TABLE payment ADD CHECK (first < last)".to_owned(),
        "CREATE VIEW ordered AS SELECT first < last FROM payment".to_owned(),
        "CREATE VIEW grouped AS SELECT count(*) FROM item GROUP BY tag".to_owned(),
        "CREATE VIEW tags AS SELECT DISTINCT tag FROM item".to_owned(),
        "CREATE VIEW counted AS SELECT count(DISTINCT tag) FROM item".to_owned(),
        "CREATE VIEW united AS SELECT tag FROM item UNION SELECT tag FROM item".to_owned(),
        "CREATE VIEW found AS SELECT id FROM item WHERE tag IN (SELECT tag FROM item)".to_owned(),
        "CREATE VIEW ranked AS SELECT rank() OVER (PARTITION BY tag) FROM item".to_owned(),
        "CREATE VIEW sorted AS SELECT id FROM item ORDER BY ROW(step, 1)".to_owned(),
        "CREATE VIEW totals AS SELECT count(*) FROM customer GROUP BY ROLLUP (contact)".to_owned(),
        "CREATE VIEW counts AS SELECT count(*) FROM customer GROUP BY contact".to_owned(),
        "CREATE VIEW contacts AS SELECT array_agg(DISTINCT contact) FROM customer".to_owned(),
        "CREATE VIEW latest AS SELECT max(ARRAY[step])::text FROM item".to_owned(),
        "CREATE VIEW usual AS SELECT mode() WITHIN GROUP (ORDER BY step) FROM item".to_owned(),
        "CREATE VIEW equal AS SELECT ARRAY[ROW(email)] @> ARRAY[ROW(email)] FROM customer"
            .to_owned(),
        "CREATE VIEW emails AS SELECT count(DISTINCT contact)
         FROM (SELECT coalesce(ROW(email)) AS contact FROM customer OFFSET 0) contacts"
            .to_owned(),
        create_function("leave", "<<outer>> BEGIN EXIT outer; END"),
        create_function(
            "reset",
            "BEGIN ALTER TABLE source ALTER note SET COMPRESSION default; END",
        ),
        "ALTER DATABASE test SET celldb.user_schema = shop".to_owned(),
    ];
    let database_name = session.query_rows("SELECT current_database()").concat();
    let statements = statements.map(|text| text.replace(" test ", &format!(" {database_name} ")));
    session.is_upgrade_finished = false;
    for statement in &statements {
        let error = session.run_sql(statement).expect_err(statement);
        assert!(error.message.contains("during an upgrade"), "{statement}: {error}");
    }
    session.query_rows(&format!(
        "SELECT id FROM unnest({rows}); DO '<<outer>> BEGIN EXIT outer; END';
         CREATE VIEW steps AS SELECT state FROM unnest(ARRAY[ROW('open')::step]);
         CREATE VIEW changes AS SELECT (first).step < (last).step, to_json(payment) FROM payment;
         CREATE VIEW states AS SELECT count(DISTINCT (id, (step).state)) FROM item GROUP BY step;
         CREATE VIEW all_steps AS SELECT step FROM item UNION SELECT step FROM item ORDER BY 1;
         CREATE VIEW listed AS SELECT (id, note) = ANY (ARRAY[(1, note), (2, note)]) FROM source;
         CREATE VIEW senders AS SELECT count(DISTINCT contact) FROM customer GROUP BY email;
         CREATE VIEW converted AS SELECT to_json(ROW(source.*)::target) FROM source"
    ));
    assert_failure(
        &mut session,
        "ALTER TABLE target DROP note",
        SqlState::DEPENDENT_OBJECTS_STILL_EXIST,
    );
    session.is_upgrade_finished = true;
    for statement in &statements {
        session.query_rows(statement);
    }
    // The previous release can have stored such definitions, and an export only checks them.
    let list_failures = "SELECT celldb_check_definitions()";
    let expected = session.query_rows(list_failures);
    session.is_upgrade_finished = false;
    assert_eq!(session.query_rows(list_failures), expected);
}

#[test]
fn enforces_an_old_unique_index_on_records_with_citext() {
    let mut session = TestSession::new(
        "CREATE EXTENSION citext; CREATE TYPE contact AS (email citext);
         CREATE TABLE customer (shop int, email citext, note text);
         CREATE INDEX ON customer (shop, (ROW(email)::contact))",
    );
    let make_unique = session.run_with_host(|host, catalog| {
        let (mut edited, table_id) =
            (Catalog::clone(catalog), catalog.get_tables().next().unwrap().id);
        edited.update_table(table_id, |table| {
            table.indexes[0].is_unique = true;
            Ok(())
        })?;
        host.save_catalog(&edited, catalog)
    });
    make_unique.unwrap();
    session.query_rows(
        "INSERT INTO customer VALUES (1, 'ann'), (1, 'bob'), (2, 'Ann'), (NULL, 'ANN')",
    );
    let upsert = |email| {
        format!(
            "INSERT INTO customer VALUES (1, '{email}')
             ON CONFLICT (shop, (ROW(email)::contact)) DO UPDATE SET note = 'seen'"
        )
    };
    for statement in [
        "INSERT INTO customer VALUES (1, 'Ann')",
        "INSERT INTO customer VALUES (3, 'eve'), (3, 'EVE')",
        "UPDATE customer SET email = 'ANN' WHERE email = 'bob'",
        "UPDATE customer SET shop = 1 WHERE shop = 2",
        &upsert("Ann"),
    ] {
        assert_failure(&mut session, statement, SqlState::UNIQUE_VIOLATION);
    }
    session.query_rows(&upsert("ann"));
    session.query_rows(
        "INSERT INTO customer VALUES (1, 'BOB') ON CONFLICT DO NOTHING;
         UPDATE customer SET email = 'Bob' WHERE email = 'bob'",
    );
    let rows =
        session.query_rows("SELECT email || coalesce(note, '') FROM customer WHERE shop = 1");
    assert_eq!(rows.len(), 2, "{rows:?}");
    assert!(rows.contains(&"annseen".to_owned()) && rows.contains(&"Bob".to_owned()), "{rows:?}");
}
