//! A statement's rows, catalog and privileges come from one state.

use std::time::Duration;

use celldb_engine::EngineOptions;

use crate::cell::simulate_with_options;
use crate::client::{Client, Messages};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int, minimum int, CHECK (balance >= minimum));
    INSERT INTO accounts VALUES (1, 100, 0), (2, 100, 0);
    CREATE TABLE savings (balance int); INSERT INTO savings VALUES (0);
    CREATE TABLE audit (total int);
    CREATE TYPE status AS ENUM ('open', 'paid');
    CREATE ROLE staff; CREATE ROLE teller IN ROLE staff;
    GRANT ALL ON accounts, audit TO teller; GRANT SELECT ON savings TO staff";
const WRITE: &str = "INSERT INTO audit VALUES (1)";
const WRITE_AND_COMMIT: &str = "INSERT INTO audit VALUES (1); COMMIT";
const TRANSFER: &str = "UPDATE accounts SET balance = balance - 30 WHERE id = 1;
    UPDATE savings SET balance = balance + 30";

/// Runs `setup` and then `steps`, which alternate between two sessions and of which only the last may
/// fail. Returns the rows of the last one, or its SQLSTATE, or else its last tag.
fn run_steps_with_history(history_bytes: usize, setup: &str, steps: &[&str]) -> String {
    let mut options = EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() };
    options.escalation.limits.history_bytes = history_bytes;
    simulate_with_options(0, None, options, async |cell| {
        let mut clients = [Client::connect(&cell, 1).await, Client::connect(&cell, 0).await];
        let setup = format!("{SCHEMA}; {setup}");
        let mut summary = String::new();
        for (index, text) in [&*setup].iter().chain(steps).enumerate() {
            assert!(!summary.contains("ERROR"), "step {} of {steps:?}: {summary}", index - 1);
            summary = clients[index % 2].query(text).await;
        }
        let messages = Vec::from_iter(summary.split("; "));
        let rows = Vec::from_iter(messages.iter().copied().filter(|text| text.starts_with('(')));
        match messages.iter().find_map(|text| text.strip_prefix("ERROR ")) {
            Some(state) => state.to_owned(),
            None if rows.is_empty() => messages[messages.len() - 2].to_owned(),
            None => rows.join(" "),
        }
    })
}

#[track_caller]
fn check_steps(setup: &str, steps: &[&str], expected: &str) {
    assert_eq!(run_steps_with_history(8 << 20, setup, steps), expected, "{setup}: {steps:?}");
}

#[test]
fn validates_the_late_read_of_a_cursor_from_its_own_snapshot() {
    let setup = "CREATE TABLE parts (id int PRIMARY KEY, balance int) PARTITION BY LIST (id);
        CREATE TABLE part_1 PARTITION OF parts FOR VALUES IN (1);
        CREATE TABLE part_2 PARTITION OF parts FOR VALUES IN (2, 3);
        INSERT INTO parts VALUES (1, 100), (2, 100), (3, 100)";
    let begin = format!(
        "BEGIN; DECLARE rows CURSOR FOR SELECT balance FROM parts WHERE id < 3; FETCH rows; {WRITE}"
    );
    for history_bytes in [0, 8 << 20] {
        for (changed_id, expected) in [(2, "40001"), (3, "(100)")] {
            let deposit = format!("UPDATE parts SET balance = 150 WHERE id = {changed_id}");
            let finish = "FETCH rows; UPDATE parts SET balance = 110 WHERE id = 2; COMMIT";
            let result = run_steps_with_history(history_bytes, setup, &[&begin, &deposit, finish]);
            assert_eq!(result, expected, "{history_bytes} bytes of history: {deposit}");
        }
    }
}

#[test]
fn any_query_fixes_the_snapshot() {
    for begin in ["BEGIN", "BEGIN READ ONLY"] {
        for query in ["SELECT count(*) FROM pg_class", "SELECT 1", "DO $$ BEGIN END $$"] {
            let steps = [&format!("{begin}; {query}"), TRANSFER, "TABLE savings"];
            check_steps("", &steps, "(0)");
        }
        for lock in ["LOCK savings IN ACCESS SHARE MODE", "SELECT pg_advisory_xact_lock(1)"] {
            check_steps("", &[&format!("{begin}; {lock}"), TRANSFER, "TABLE savings"], "(30)");
        }
    }
}

#[test]
fn a_writer_conflicts_only_with_ddl_that_changes_its_catalog_query() {
    const CREATE: &str = "CREATE TABLE reserves (balance int)";
    for (query, definition, expected) in [
        ("SELECT tablename FROM pg_tables", CREATE, "40001"),
        ("SELECT tablename FROM pg_tables", "CREATE TEMP TABLE notes (id int)", "COMMIT"),
        ("SELECT to_regclass('reserves')", CREATE, "40001"),
        ("SELECT to_regclass('savings')", CREATE, "COMMIT"),
        ("SELECT relname FROM pg_class WHERE relname = 'savings'", CREATE, "COMMIT"),
        ("SELECT 'savings'::regclass::oid", "ALTER TABLE savings RENAME TO old", "40001"),
        ("SELECT ('sav' || lower('INGS'))::regclass::oid", "DROP TABLE savings", "40001"),
        ("SELECT enum_range(NULL::status)", "ALTER TYPE status ADD VALUE 'void'", "40001"),
        ("SELECT 'open'::status", "ALTER TYPE status ADD VALUE 'void'", "COMMIT"),
        ("SELECT 'open'::status", "ALTER TYPE status RENAME VALUE 'open' TO 'due'", "40001"),
        (
            "SELECT has_table_privilege('staff', 'audit', 'SELECT')",
            "GRANT ALL ON audit TO staff",
            "40001",
        ),
        ("SELECT FROM savings WHERE false", "DROP TABLE savings", "40001"),
    ] {
        check_steps("", &[&format!("BEGIN; {query}"), definition, WRITE_AND_COMMIT], expected);
    }
}

#[test]
fn a_writer_conflicts_with_ddl_that_accepts_a_value_which_it_saw_rejected() {
    const SETUP: &str =
        "CREATE TABLE events (id int, name text); INSERT INTO events VALUES (1, 'void')";
    const ADD_LABEL: &str = "ALTER TYPE status ADD VALUE 'void'";
    const CHANGE_TYPE: &str = "ALTER TABLE events ALTER id TYPE text";
    const ASSIGN: &str = "DO $$ DECLARE name text = 'void'; state status;
        BEGIN state = name; EXCEPTION WHEN OTHERS THEN NULL; END $$";
    let query = |text: &str| Messages::new().query(text);
    let search = Messages::new().parse("", "SELECT FROM events WHERE id = $1");
    let cases = [
        (query("SELECT 'void'::status"), ADD_LABEL, "40001"),
        (query("SELECT name::status FROM events"), ADD_LABEL, "40001"),
        (query(ASSIGN), ADD_LABEL, "40001"),
        (query("SELECT FROM events WHERE id = 1 / 0"), CHANGE_TYPE, "40001"),
        (search.run_prepared("", &["void"]).sync(), CHANGE_TYPE, "40001"),
        (query("SELECT name::int FROM events"), ADD_LABEL, "COMMIT"),
    ];
    let results = cases.map(|(messages, definition, expected)| {
        simulate_with_options(0, None, EngineOptions::default(), async |cell| {
            let [mut writer, mut migrator] =
                [Client::connect(&cell, 1).await, Client::connect(&cell, 0).await];
            migrator.query(&format!("{SCHEMA}; {SETUP}")).await;
            writer.query("BEGIN; SELECT 1; SAVEPOINT attempt").await;
            writer.send(messages).await;
            writer.query("ROLLBACK TO attempt").await;
            let summary = migrator.query(&format!("TABLE audit; {definition}")).await;
            assert!(!summary.contains("ERROR"), "{definition}: {summary}");
            writer.query(WRITE_AND_COMMIT).await.contains(expected)
        })
    });
    assert_eq!(results, [true; 6]);
}

#[test]
fn a_writer_conflicts_only_with_ddl_that_changes_the_object_of_its_parameter() {
    const CREATE: &str = "CREATE TABLE reserves (balance int)";
    let cases = [
        ("regclass", "savings", "ALTER TABLE savings RENAME TO old", "40001"),
        ("regtype", "status", "ALTER TYPE status RENAME TO old", "40001"),
        ("regclass", "savings", CREATE, "COMMIT"),
        ("regtype", "status", CREATE, "COMMIT"),
    ];
    let results = cases.map(|(data_type, name, definition, expected)| {
        simulate_with_options(0, None, EngineOptions::default(), async |cell| {
            let [mut writer, mut migrator] =
                [Client::connect(&cell, 1).await, Client::connect(&cell, 0).await];
            migrator.query(SCHEMA).await;
            writer.query("BEGIN").await;
            let lookup = Messages::new().parse("", &format!("SELECT $1::{data_type} IS NULL"));
            let summary = writer.send(lookup.run_prepared("", &[name]).sync()).await;
            assert!(!summary.contains("ERROR"), "{data_type}: {summary}");
            let summary = migrator.query(&format!("TABLE audit; {definition}")).await;
            assert!(!summary.contains("ERROR"), "{definition}: {summary}");
            writer.query(WRITE_AND_COMMIT).await.contains(expected)
        })
    });
    assert_eq!(results, [true; 4]);
}

#[test]
fn a_writer_conflicts_with_ddl_that_binds_its_query_differently() {
    let setup = "CREATE SCHEMA early; CREATE SCHEMA other;
        CREATE FUNCTION get_fee(amount numeric) RETURNS int LANGUAGE sql AS 'SELECT 1'";
    const ADD_COLUMN: &str = "ALTER TABLE savings ADD note text DEFAULT 'new'";
    const SHADOW: &str = "CREATE TABLE early.savings (balance int)";
    const OVERLOAD: &str = "CREATE FUNCTION get_fee(amount int) RETURNS int RETURN 2";
    for (query, definition, expected) in [
        ("SELECT * FROM savings", ADD_COLUMN, "40001"),
        ("SELECT to_jsonb(savings) FROM savings", ADD_COLUMN, "40001"),
        ("SELECT balance FROM savings", ADD_COLUMN, "COMMIT"),
        ("SELECT * FROM savings", "CREATE INDEX ON savings (balance)", "COMMIT"),
        ("SELECT balance FROM savings", "CREATE TABLE early.savings (balance int)", "40001"),
        ("SELECT balance FROM savings", "CREATE TABLE other.savings (balance int)", "COMMIT"),
        ("SELECT balance FROM public.savings", SHADOW, "COMMIT"),
        ("SELECT FROM public.savings, savings other", SHADOW, "40001"),
        ("SELECT 'savings'::regclass::oid", SHADOW, "40001"),
        ("SELECT balance FROM savings; SET search_path = public", SHADOW, "40001"),
        (
            "SET search_path = late, public; SELECT balance FROM savings",
            "CREATE SCHEMA late; CREATE TABLE late.savings ()",
            "40001",
        ),
        ("SELECT FROM savings WHERE savings IS NOT NULL", ADD_COLUMN, "40001"),
        ("SELECT EXISTS (SELECT * FROM savings)", ADD_COLUMN, "COMMIT"),
        ("SELECT EXISTS (SELECT * FROM savings WHERE savings IS NULL)", ADD_COLUMN, "40001"),
        ("SELECT EXISTS (SELECT * FROM (TABLE savings) s WHERE s IS NULL)", ADD_COLUMN, "40001"),
        ("SELECT EXISTS (SELECT DISTINCT * FROM savings OFFSET 1)", ADD_COLUMN, "40001"),
        ("SELECT get_fee(1)", "CREATE FUNCTION other.get_fee(int) RETURNS int RETURN 2", "COMMIT"),
        ("SELECT public.get_fee(1)", OVERLOAD, "40001"),
        ("SELECT public.get_fee(1)", &OVERLOAD.replace("get_fee", "early.get_fee"), "COMMIT"),
        ("SELECT get_fee(1)", &OVERLOAD.replace("get_fee", "early.get_fee"), "40001"),
        (
            "SELECT get_fee(1); SET search_path = public",
            &OVERLOAD.replace("get_fee", "early.get_fee"),
            "40001",
        ),
        (
            "SET search_path = late, public; SELECT get_fee(1)",
            "CREATE SCHEMA late; CREATE FUNCTION late.get_fee(int) RETURNS int RETURN 2",
            "40001",
        ),
        ("SELECT get_fee(1)", OVERLOAD, "40001"),
        ("SELECT get_fee(1)", "CREATE FUNCTION get_rate() RETURNS int RETURN 2", "COMMIT"),
    ] {
        let begin = format!("SET search_path = early, public; BEGIN; {query}");
        check_steps(setup, &[&begin, definition, WRITE_AND_COMMIT], expected);
    }
}

#[test]
fn a_writer_conflicts_with_ddl_that_changes_what_its_compilation_has_read() {
    let setup = "CREATE SCHEMA early; CREATE VIEW totals AS TABLE audit;
        CREATE FUNCTION get_fee(amount numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE FUNCTION get_inlined() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT get_fee(1)';
        CREATE FUNCTION get_own() RETURNS int LANGUAGE sql SET search_path = late, public
            AS 'SELECT balance FROM savings';
        CREATE FUNCTION get_row() RETURNS text LANGUAGE plpgsql
            AS 'DECLARE saving savings%ROWTYPE; BEGIN RETURN saving::text; END';
        CREATE FUNCTION get_type() RETURNS text LANGUAGE plpgsql
            AS 'DECLARE amount savings.balance%TYPE; BEGIN RETURN pg_typeof(amount); END';
        CREATE FUNCTION get_absolute() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN abs(''1''); END'";
    const ADD_COLUMN: &str = "ALTER TABLE savings ADD note text DEFAULT 'new'";
    const CHANGE_TYPE: &str = "ALTER TABLE savings ALTER balance TYPE bigint";
    const SHADOW: &str = "CREATE SCHEMA late; CREATE TABLE late.savings (balance int)";
    const OVERLOAD: &str = "CREATE FUNCTION abs(text) RETURNS int RETURN 2";
    for (query, definition, expected) in [
        ("SELECT (NULL::savings).*", ADD_COLUMN, "40001"),
        ("SELECT (saving).* FROM savings saving", ADD_COLUMN, "40001"),
        ("SELECT ROW(1)::savings::text", ADD_COLUMN, "40001"),
        ("SELECT * FROM json_populate_record(NULL::savings, '{}')", ADD_COLUMN, "40001"),
        ("SELECT (NULL::savings).*", "ALTER TABLE audit ADD note text", "COMMIT"),
        ("SELECT NULL::savings IS NULL", "ALTER TABLE savings RENAME TO old", "40001"),
        (
            "SELECT (NULL::totals).*",
            "CREATE OR REPLACE VIEW totals AS SELECT *, 1 FROM audit",
            "40001",
        ),
        ("SELECT pg_typeof(sum(balance)) FROM savings WHERE false", CHANGE_TYPE, "40001"),
        ("SELECT get_row()", ADD_COLUMN, "40001"),
        ("SELECT get_type()", CHANGE_TYPE, "40001"),
        ("SELECT get_type()", ADD_COLUMN, "COMMIT"),
        ("SELECT 'open'::status", "CREATE TYPE early.status AS ENUM ('due')", "40001"),
        ("SELECT 'open'::status", "CREATE FUNCTION status(int) RETURNS int RETURN 2", "COMMIT"),
        ("SELECT abs('1')", OVERLOAD, "40001"),
        ("SELECT get_absolute()", OVERLOAD, "40001"),
        ("SELECT pg_catalog.abs('1')", OVERLOAD, "COMMIT"),
        ("SELECT get_inlined()", "CREATE FUNCTION get_fee(int) RETURNS int RETURN 2", "40001"),
        ("SELECT get_own()", SHADOW, "40001"),
        ("SET search_path = late, public; TABLE savings; RESET search_path", SHADOW, "40001"),
        ("SET search_path = public, late; TABLE savings", SHADOW, "COMMIT"),
        ("SET search_path = late, public; SELECT to_regclass('savings')", SHADOW, "40001"),
        ("SET search_path = late, public; SELECT current_schema()", SHADOW, "40001"),
        ("SELECT to_regclass('savings'), current_schema()", SHADOW, "COMMIT"),
        ("TABLE savings", SHADOW, "COMMIT"),
        ("TABLE savings", "ALTER ROLE staff CREATEROLE", "COMMIT"),
    ] {
        let path = "SET search_path = early, public";
        // The second transaction reuses the plans and the activations of the first.
        for earlier in ["", &format!("BEGIN; {query}; ROLLBACK;")] {
            let begin = format!("{path}; COMMIT; {earlier} BEGIN; {query}");
            check_steps(setup, &[&begin, definition, WRITE_AND_COMMIT], expected);
        }
    }
}

#[test]
fn a_writer_conflicts_with_a_new_signature_of_an_overload_that_it_has_not_called() {
    const CALL: &str = "SELECT abs('1')";
    const PAIR: &str = "CREATE FUNCTION abs(first text, second int) RETURNS int RETURN 2";
    const DEFAULT: &str =
        "CREATE OR REPLACE FUNCTION abs(first text, second int = 0) RETURNS int RETURN 2";
    const BODY: &str =
        "CREATE OR REPLACE FUNCTION abs(first text, second int) RETURNS int RETURN 3";
    let in_schema = |text: &str, schema| text.replace("abs(", &format!("{schema}.abs("));
    let probe = |call| {
        format!("DO $$ BEGIN EXECUTE 'SELECT {call}'; EXCEPTION WHEN OTHERS THEN NULL; END $$")
    };
    let hidden_default = format!("{}; {DEFAULT}", in_schema(PAIR, "early"));
    let unnamed = "CREATE FUNCTION abs(text, int) RETURNS int RETURN 2";
    let ambiguous = "CREATE FUNCTION get_fee(date) RETURNS int RETURN 1;
        CREATE FUNCTION get_fee(uuid) RETURNS int RETURN 2";
    let other_name = "CREATE FUNCTION get_fee(text) RETURNS int RETURN 2";
    for (setup, query, definition, expected) in [
        (PAIR, CALL, DEFAULT, "40001"),
        (PAIR, CALL, BODY, "COMMIT"),
        (PAIR, CALL, "COMMENT ON FUNCTION abs(text, int) IS 'unused'", "COMMIT"),
        (PAIR, "SELECT pg_catalog.abs('1')", DEFAULT, "COMMIT"),
        (PAIR, &probe("public.abs(''1'')"), DEFAULT, "40001"),
        (unnamed, &probe("abs(first => ''1'', second => 2)"), BODY, "40001"),
        (&in_schema(PAIR, "other"), CALL, &in_schema(DEFAULT, "other"), "COMMIT"),
        (&hidden_default, CALL, "DROP FUNCTION early.abs(text, int)", "40001"),
        (&hidden_default, CALL, "DROP SCHEMA early CASCADE", "40001"),
        (ambiguous, &probe("get_fee(NULL)"), "DROP FUNCTION get_fee(uuid)", "40001"),
        (other_name, CALL, "DROP FUNCTION get_fee(text)", "COMMIT"),
    ] {
        let setup = format!("CREATE SCHEMA early; CREATE SCHEMA other; {setup}");
        let begin = format!("SET search_path = early, public; BEGIN; {query}");
        check_steps(&setup, &[&begin, definition, WRITE_AND_COMMIT], expected);
        check_steps(&setup, &[&format!("{begin}; {WRITE}"), definition, "COMMIT"], expected);
    }
}

#[test]
fn a_writer_conflicts_only_with_a_change_of_a_type_that_it_may_have_used() {
    let setup = "CREATE DOMAIN amount AS int;
        CREATE TABLE items (net amount); CREATE TABLE states (state status[]);
        CREATE TABLE checked (total int CHECK (total::amount > 0 AND 'open'::status < 'paid'));
        CREATE VIEW prices AS SELECT (1::amount)::int, 'paid'::status::text;
        CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql
            AS $$ BEGIN RETURN 1::amount; END $$;
        CREATE TABLE guarded (total int); GRANT ALL ON guarded TO teller;
        ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
        CREATE POLICY positive ON guarded USING (total::amount > 0);
        CREATE TYPE size AS ENUM ('small'); CREATE TABLE boxes (sizes size[]);
        CREATE TYPE pair AS (id int); CREATE EXTENSION citext";
    const CHECK: &str = "ALTER DOMAIN amount ADD CHECK (VALUE > 5)";
    const ATTRIBUTE: &str = "ALTER TYPE pair ADD ATTRIBUTE note text";
    const RENAME: &str = "ALTER TYPE size RENAME VALUE 'small' TO 'tiny'";
    for (query, definition, expected) in [
        ("TABLE savings", CHECK, "COMMIT"),
        ("TABLE savings", ATTRIBUTE, "COMMIT"),
        ("TABLE savings", RENAME, "COMMIT"),
        ("TABLE savings", "COMMENT ON DOMAIN amount IS 'cents'", "COMMIT"),
        ("TABLE savings", "COMMENT ON EXTENSION citext IS 'emails'", "COMMIT"),
        ("TABLE states", CHECK, "COMMIT"),
        ("SELECT 1::amount", CHECK, "40001"),
        ("TABLE items", CHECK, "40001"),
        ("TABLE checked", CHECK, "40001"),
        ("TABLE prices", CHECK, "40001"),
        ("SELECT get_price()", CHECK, "40001"),
        ("DO $$ DECLARE total amount := 1; BEGIN END $$", CHECK, "40001"),
        ("SET ROLE teller; TABLE guarded", CHECK, "40001"),
        ("TABLE boxes", RENAME, "40001"),
        ("SELECT '(1)'::pair", ATTRIBUTE, "40001"),
        (
            "COMMIT; PREPARE echo (size) AS SELECT $1; BEGIN; EXECUTE echo ('small')",
            RENAME,
            "40001",
        ),
    ] {
        check_steps(setup, &[&format!("BEGIN; {query}"), definition, WRITE_AND_COMMIT], expected);
    }
}

#[test]
fn a_writer_with_many_search_paths_conflicts_only_with_ddl_that_rebinds_a_name() {
    let begin = "BEGIN; DO $$ BEGIN FOR tenant IN 1..1000 LOOP
        PERFORM set_config('search_path', format('tenant_%s, public', tenant), true);
        EXECUTE 'TABLE savings';
    END LOOP; END $$";
    for (schema, expected) in [("tenant_700", "40001"), ("tenant_1001", "COMMIT")] {
        let create_table = format!("CREATE TABLE {schema}.savings (balance int)");
        let create_schema = format!("CREATE SCHEMA {schema}");
        check_steps(&create_schema, &[begin, &create_table, WRITE_AND_COMMIT], expected);
        let definition = format!("{create_schema}; {create_table}");
        check_steps("", &[begin, &definition, WRITE_AND_COMMIT], expected);
    }
}

#[test]
fn a_writer_conflicts_with_a_new_column_that_rebinds_a_name() {
    let setup = "CREATE TABLE notes (note text); INSERT INTO notes VALUES ('old');
        CREATE TABLE items (id int, spare text); INSERT INTO items VALUES (1, 'new');
        CREATE FUNCTION count_items(note text) RETURNS bigint LANGUAGE sql
            AS $$ SELECT count(*) FROM items WHERE note = 'old' $$;
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'SELECT NULL::items'";
    const OUTER_REFERENCE: &str =
        "SELECT FROM notes WHERE EXISTS (SELECT * FROM items WHERE note = 'old')";
    let names = Vec::from_iter((0..100).map(|index| format!("column_{index}"))).join(", ");
    let nulls = ["NULL"; 100].join(", ");
    let wide_query = format!(
        "SELECT {names}, (SELECT note FROM items) FROM notes, (SELECT {nulls}) wide ({names})"
    );
    for query in [
        wide_query.as_str(),
        "SELECT EXISTS (SELECT * FROM items NATURAL JOIN notes)",
        "SELECT count(*) FROM notes NATURAL JOIN items",
        OUTER_REFERENCE,
        "SELECT (SELECT note FROM items) FROM notes",
        "SELECT (SELECT note FROM list_items()) FROM notes",
        "SELECT count_items('old')",
        "SELECT note FROM notes, items",
        "SELECT FROM notes CROSS JOIN items JOIN notes other USING (note)",
        "SELECT 1 AS note FROM items GROUP BY note",
        "SELECT (SELECT note IS NULL FROM items) FROM notes note (content)",
    ] {
        for change in ["ADD note text DEFAULT 'new'", "RENAME spare TO note"] {
            let definition = format!("ALTER TABLE items {change}");
            check_steps(
                setup,
                &[&format!("BEGIN; {query}"), &definition, WRITE_AND_COMMIT],
                "40001",
            );
        }
    }
    for (query, definition) in [
        (OUTER_REFERENCE, "ALTER TABLE items ADD unrelated text"),
        ("SELECT count_items('old')", "ALTER TABLE items ADD unrelated text"),
        ("SELECT notes.note FROM notes, items", "ALTER TABLE items ADD note text"),
    ] {
        check_steps(setup, &[&format!("BEGIN; {query}"), definition, WRITE_AND_COMMIT], "COMMIT");
    }
}

#[test]
fn a_missing_table_moves_the_snapshot_or_counts_as_read() {
    const CREATE: &str = "CREATE TABLE reserves AS SELECT 5 AS balance";
    check_steps("", &["BEGIN; TABLE savings", CREATE, "TABLE reserves"], "(5)");
    let migration = format!("{CREATE}; {TRANSFER}");
    check_steps("", &["BEGIN; TABLE savings", &migration, "TABLE reserves"], "42P01");
    let probe = "BEGIN;
        DO $$ BEGIN PERFORM FROM reserves; EXCEPTION WHEN undefined_table THEN NULL; END $$";
    check_steps("", &[probe, CREATE, WRITE_AND_COMMIT], "40001");
}

#[test]
fn a_cursor_keeps_its_tables_and_the_snapshot_of_a_reader() {
    const DECLARE: &str = "BEGIN; DECLARE rows CURSOR FOR TABLE savings";
    let replace = "ALTER TABLE savings RENAME TO old; CREATE TABLE savings AS SELECT 7 AS balance";
    check_steps("", &[DECLARE, replace, &format!("{WRITE}; TABLE savings; FETCH rows")], "40001");
    let rename = "ALTER TABLE savings RENAME balance TO old; ALTER TABLE savings ADD balance int";
    check_steps("", &[DECLARE, rename, &format!("{WRITE}; FETCH rows; COMMIT")], "40001");
    let begin = format!("{DECLARE}; SELECT pg_advisory_xact_lock(1)");
    check_steps("", &[&begin, TRANSFER, "TABLE savings; FETCH rows; COMMIT"], "(0) (0)");
}

#[test]
fn a_cursor_over_an_unchanged_table_lets_a_lock_advance_the_snapshot() {
    let begin = "BEGIN; DECLARE rows CURSOR FOR TABLE audit; SELECT pg_advisory_xact_lock(1)";
    let finish = "TABLE savings; UPDATE savings SET balance = 29; FETCH rows; COMMIT";
    check_steps("", &[begin, TRANSFER, finish], "(30)");
}

#[test]
fn only_the_tables_and_calls_of_an_open_cursor_keep_a_lock_from_advancing_the_snapshot() {
    let setup = "CREATE FUNCTION get_savings(id int) RETURNS int LANGUAGE plpgsql STABLE
            AS 'BEGIN RETURN (SELECT balance FROM savings); END';
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        CREATE VIEW balances AS TABLE savings";
    for (statements, expected) in [
        ("DECLARE rows CURSOR FOR TABLE audit; SELECT FROM accounts WHERE id = 2", "(30)"),
        ("SELECT get_fee(); DECLARE rows CURSOR FOR TABLE audit", "(30)"),
        ("DECLARE rows CURSOR FOR TABLE balances; TABLE audit", "(0) (0)"),
        ("DECLARE rows CURSOR FOR SELECT get_savings(1); TABLE audit", "(0) (0)"),
        (
            "DECLARE first CURSOR FOR TABLE audit; DECLARE rows CURSOR FOR TABLE savings; CLOSE first",
            "(0) (0)",
        ),
    ] {
        let begin = format!("BEGIN; {statements}; SELECT pg_advisory_xact_lock(1)");
        check_steps(setup, &[&begin, TRANSFER, "TABLE savings; FETCH rows; COMMIT"], expected);
    }
}

#[test]
fn an_open_cursor_does_not_postpone_the_validation_of_other_reads() {
    let begin = format!(
        "BEGIN; DECLARE rows CURSOR FOR TABLE audit; SELECT balance FROM accounts; {WRITE}"
    );
    let migration = format!("{TRANSFER}; ALTER TABLE savings ADD note text");
    check_steps("", &[&begin, &migration, "SELECT balance FROM savings"], "40001");
}

#[test]
fn a_read_only_transaction_that_writes_a_temporary_table_keeps_its_snapshot() {
    let migration = format!("{TRANSFER}; ALTER TABLE savings ADD note text");
    for action in ["PRESERVE", "DELETE"] {
        let begin = format!(
            "CREATE TEMP TABLE sums (amount bigint) ON COMMIT {action} ROWS; COMMIT;
             BEGIN READ ONLY; INSERT INTO sums SELECT sum(balance) FROM accounts"
        );
        let finish = "INSERT INTO sums SELECT balance FROM savings;
            SELECT sum(amount) FROM sums; COMMIT";
        check_steps("", &[&begin, &migration, finish], "(200)");
    }
}

#[test]
fn a_stable_function_of_a_cursor_keeps_the_catalog_of_the_cursor() {
    let setup = "CREATE TABLE invoices AS SELECT '2026-02-01'::date AS due_on;
        CREATE FUNCTION get_due_date() RETURNS date LANGUAGE plpgsql STABLE
            AS 'BEGIN RETURN (SELECT max(due_on)::date FROM invoices); END';
        CREATE FUNCTION add_audit_row(id int) RETURNS int LANGUAGE sql
            AS 'INSERT INTO audit (total) VALUES (id) RETURNING total'";
    let declare = |call| {
        format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED;
             DECLARE rows CURSOR FOR SELECT {call} FROM accounts"
        )
    };
    let stable_cursor = declare("CASE WHEN id > 0 THEN get_due_date() END");
    for migration in [
        "ALTER TABLE invoices ALTER due_on TYPE timestamp",
        "ALTER TABLE invoices ADD note text; CREATE INDEX ON invoices (due_on)",
    ] {
        check_steps(setup, &[&stable_cursor, migration, "FETCH rows"], "(2026-02-01)");
        check_steps(setup, &[&format!("{stable_cursor}; {migration}; FETCH rows")], "(2026-02-01)");
    }
    let constraint = "ALTER TABLE audit ADD CHECK (total > 1)";
    check_steps(setup, &[&declare("add_audit_row(id)"), constraint, "FETCH rows"], "23514");
}

#[test]
fn a_writer_conflicts_with_a_change_of_the_policies_that_it_has_read_under() {
    let setup = "ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
        CREATE POLICY first ON accounts USING (id = 1);
        CREATE POLICY second ON accounts TO staff USING (id = 2)";
    for (definition, expected) in [
        ("ALTER POLICY first ON accounts USING (false)", "40001"),
        ("CREATE POLICY third ON accounts USING (true)", "40001"),
        ("DROP POLICY first ON accounts", "40001"),
        ("ALTER TABLE accounts DISABLE ROW LEVEL SECURITY", "40001"),
        ("ALTER TABLE accounts OWNER TO teller", "40001"),
        ("REVOKE staff FROM teller", "40001"),
        ("ALTER TABLE savings ENABLE ROW LEVEL SECURITY", "COMMIT"),
        ("CREATE ROLE auditor; GRANT SELECT ON accounts TO auditor", "COMMIT"),
    ] {
        let steps = ["SET ROLE teller; BEGIN; TABLE accounts", definition, WRITE_AND_COMMIT];
        check_steps(setup, &steps, expected);
    }
}

#[test]
fn a_revocation_applies_to_the_next_statement_of_an_open_transaction() {
    let setup = "CREATE VIEW totals AS TABLE savings; GRANT SELECT ON totals TO teller;
        CREATE SEQUENCE numbers; GRANT USAGE ON numbers TO teller;
        CREATE FUNCTION get_total() RETURNS int LANGUAGE plpgsql SECURITY DEFINER
            AS 'BEGIN RETURN (TABLE savings); END';
        CREATE FUNCTION count_accounts() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT count(*) FROM accounts); END';
        CREATE VIEW calls AS SELECT get_total(); GRANT SELECT ON calls TO teller";
    const REVOKE: &str = "REVOKE ALL ON accounts FROM teller";
    const REVOKE_EXECUTE: &str = "REVOKE ALL ON FUNCTION get_total FROM PUBLIC";
    for (definition, statement, expected) in [
        (REVOKE, "TABLE accounts", "42501"),
        (REVOKE, "EXECUTE debit", "42501"),
        (REVOKE, "SELECT count_accounts()", "42501"),
        (REVOKE, "LOCK accounts", "42501"),
        (REVOKE, "COPY accounts TO STDOUT", "42501"),
        (REVOKE, "TABLE savings", "(0)"),
        ("REVOKE DELETE ON accounts FROM teller", "EXECUTE debit", "UPDATE 1"),
        ("REVOKE DELETE ON accounts FROM teller", "SELECT count(*) FROM accounts", "(2)"),
        ("REVOKE staff FROM teller", "TABLE savings", "42501"),
        ("REVOKE staff FROM teller", "TABLE totals", "40001"),
        ("REVOKE ALL ON audit FROM teller", "TABLE totals", "(0)"),
        ("REVOKE ALL ON totals FROM teller", "TABLE totals", "42501"),
        ("REVOKE ALL ON numbers FROM teller", "SELECT nextval('numbers'::text)", "42501"),
        ("REVOKE ALL ON SCHEMA public FROM PUBLIC", "TABLE public.savings", "42501"),
        (REVOKE_EXECUTE, "SELECT get_total()", "42501"),
        (REVOKE_EXECUTE, "DO $$ DECLARE total int := get_total(); BEGIN END $$", "42501"),
        (REVOKE_EXECUTE, "TABLE calls", "40001"),
        ("ALTER TABLE accounts ENABLE ROW LEVEL SECURITY", "TABLE accounts", "40001"),
        ("DROP TABLE accounts", "SELECT count(*) FROM accounts", "(2)"),
    ] {
        let begin = "SET ROLE teller;
            PREPARE debit AS UPDATE accounts SET balance = balance - 1 WHERE id = 1;
            COMMIT; BEGIN; TABLE audit";
        check_steps(setup, &[begin, definition, statement], expected);
    }
    let begin = "SET SESSION AUTHORIZATION teller; SET ROLE staff; BEGIN; TABLE savings";
    check_steps("", &[begin, "REVOKE staff FROM teller", "TABLE savings"], "42501");
}

#[test]
fn the_feed_position_of_a_transaction_is_that_of_its_snapshot() {
    let setup = "CREATE PUBLICATION changes FOR TABLE audit; COMMIT;
        SELECT pg_create_logical_replication_slot('consumer', 'pgoutput')";
    let has_moved = "SELECT pg_current_wal_lsn() > current_setting('app.start')::pg_lsn";
    for (level, expected) in [("SERIALIZABLE", "(f)"), ("READ COMMITTED", "(t)")] {
        let begin = format!(
            "BEGIN ISOLATION LEVEL {level};
             SELECT set_config('app.start', pg_current_wal_lsn()::text, true)"
        );
        check_steps(setup, &[&begin, WRITE, has_moved], expected);
    }
}

#[test]
fn only_the_sessions_of_debezium_default_to_read_committed() {
    const DEBEZIUM: &str = "SET application_name = 'Debezium General'";
    let explicit = format!("SET default_transaction_isolation = serializable; {DEBEZIUM}");
    for (settings, expected) in
        [(DEBEZIUM, "COMMIT"), (&explicit, "40001"), ("SET application_name = 'shop'", "40001")]
    {
        let begin = format!("{settings}; COMMIT; BEGIN; TABLE accounts");
        check_steps("", &[&begin, TRANSFER, WRITE_AND_COMMIT], expected);
    }
}

#[test]
fn a_rolled_back_increment_counts_as_a_read_of_what_permitted_it() {
    let setup = "CREATE TABLE counters (id int PRIMARY KEY, count smallint);
        INSERT INTO counters VALUES (1, 0)";
    const DEBIT: &str = "UPDATE accounts SET balance = balance - 80 WHERE id = 1";
    const CREDIT: &str = "UPDATE counters SET count = count + 20000 WHERE id = 1";
    for (increment, change, expected) in [
        (DEBIT, "UPDATE accounts SET minimum = 50", "40001"),
        (CREDIT, "UPDATE counters SET count = 20000", "40001"),
        (CREDIT, "UPDATE counters SET count = 5", "COMMIT"),
    ] {
        let begin = format!("BEGIN; SAVEPOINT test; {increment}; ROLLBACK TO test");
        check_steps(setup, &[&begin, change, WRITE_AND_COMMIT], expected);
    }
}

#[test]
fn a_partitioned_ledger_loses_no_posting() {
    let setup = "CREATE TABLE ledger (id serial PRIMARY KEY, amount int, balance int)
            PARTITION BY RANGE (id);
        CREATE TABLE ledger_1 PARTITION OF ledger FOR VALUES FROM (0) TO (3);
        CREATE TABLE ledger_2 PARTITION OF ledger FOR VALUES FROM (3) TO (MAXVALUE);
        INSERT INTO ledger (amount, balance) VALUES (100, 100)";
    let insert = "BEGIN; INSERT INTO ledger (amount) VALUES (10)";
    let format_update = |id| {
        format!(
            "UPDATE ledger SET balance = amount + (SELECT balance FROM ledger WHERE id < {id}
                ORDER BY id DESC LIMIT 1) WHERE id = {id}; COMMIT"
        )
    };
    let later_posting = format!("{insert}; {}", format_update(3));
    check_steps(setup, &[insert, &later_posting, &format_update(2)], "40001");
}
