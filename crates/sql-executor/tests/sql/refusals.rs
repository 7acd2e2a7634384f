//! Statements that get an error instead of an answer that could differ from PostgreSQL's.

use celldb_sql_executor::testing::TestSession;

fn assert_unsupported(session: &mut TestSession, statement: &str) {
    let result = session.run_sql(statement).map_err(|error| error.state.to_string());
    assert_eq!(result, Err("0A000".to_owned()), "{statement}");
}

#[test]
fn refuses_to_replace_array_of_domain_with_base_type() {
    let mut session = TestSession::new(
        "CREATE DOMAIN positive AS int CHECK (VALUE > 0);
         CREATE TABLE item (id int, amount positive)",
    );
    session.run_sql("SELECT pg_typeof(array_agg(id)) FROM item").unwrap();
    assert_unsupported(&mut session, "SELECT pg_typeof(array_agg(amount)) FROM item");
    assert_unsupported(&mut session, "CREATE TABLE copy AS SELECT ARRAY[amount] FROM item");
}

#[test]
fn refuses_to_change_variadic_parameter_under_view() {
    let format_function = |mode: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION count_ids({mode} ids int[]) RETURNS int RETURN cardinality(ids)"
        )
    };
    let mut session = TestSession::new(&format_function(""));
    session.run_sql(&format_function("VARIADIC")).unwrap();
    session.run_sql("CREATE VIEW id_count AS SELECT count_ids(1, 2)").unwrap();
    assert_unsupported(&mut session, &format_function(""));
    assert_eq!(session.run_sql("TABLE id_count").unwrap(), ["2"]);
}

#[test]
fn ignores_the_padding_of_grouped_records() {
    let mut session = TestSession::new(
        "CREATE TABLE code (free bpchar, short char(3), long char(5));
         INSERT INTO code VALUES ('a', 'a', 'a'), ('a ', 'a', 'a')",
    );
    for statement in [
        "SELECT DISTINCT (short, 1) FROM code",
        "SELECT DISTINCT (free, 1) FROM code",
        "SELECT FROM code GROUP BY ROW(ROW(free))",
        "SELECT (short, 1) FROM code UNION SELECT (long, 1) FROM code",
    ] {
        assert_eq!(session.query_rows(statement).len(), 1, "{statement}");
    }
}

#[test]
fn refuses_to_print_object_name_as_number() {
    let mut session = TestSession::new("CREATE TABLE item (id int)");
    assert_unsupported(&mut session, "SELECT array_agg(ROW('item'::regclass))");
    assert_unsupported(&mut session, "SELECT to_json((SELECT ROW('item'::regclass)))");
}

#[test]
fn refuses_array_dimensions_and_unusual_rows() {
    let mut session = TestSession::new("");
    for statement in [
        "SELECT (ARRAY[5, 6, 7])[1:2][2]",
        r#"SELECT * FROM jsonb_to_record('{"tags": [["a"], ["b"]]}') AS item (tags text[])"#,
        "SELECT ROW() IN (SELECT)",
        "SELECT (SELECT GROUPING(id)) FROM abs(1) AS id GROUP BY ROLLUP (id)",
        "CREATE TABLE item (id int); CREATE VIEW whole_items AS SELECT item FROM item",
    ] {
        assert_unsupported(&mut session, statement);
    }
}

#[test]
fn refuses_settings_of_plpgsql() {
    let normalize =
        |value| celldb_sql_binder::settings::normalize_value("plpgsql.extra_errors", value);
    normalize("none").unwrap();
    assert_eq!(normalize("too_many_rows").unwrap_err().state.as_str(), "0A000");
}

#[test]
fn refuses_to_show_the_bounds_of_trigger_arguments() {
    let format_function = |expression: &str| {
        format!(
            "CREATE OR REPLACE FUNCTION read_arguments() RETURNS trigger LANGUAGE plpgsql AS
                 $$ BEGIN PERFORM {expression}; RETURN NULL; END $$"
        )
    };
    let mut session = TestSession::new(&format_function("TG_ARGV[0] = ANY (TG_ARGV)"));
    assert_unsupported(&mut session, &format_function("array_lower(TG_ARGV, 1)"));
}

#[test]
fn refuses_arrays_of_rows_whose_text_exceeds_the_limit() {
    let row = format!("{}'a b'{}", "ROW(".repeat(22), ")".repeat(22));
    let mut session = TestSession::new("CREATE TABLE t (n integer)");
    for (row_count, is_refused) in [(2, false), (64, true)] {
        let rows = vec![row.as_str(); row_count].join(", ");
        for array in [
            format!("array_agg({row}) FROM generate_series(1, {row_count})"),
            format!("ARRAY(SELECT {row} FROM generate_series(1, {row_count}))"),
            format!("ARRAY[{rows}]"),
        ] {
            let result =
                session.run_sql(&format!("SELECT cardinality(a) FROM (SELECT {array}) s (a)"));
            let expected =
                if is_refused { Err("54000".to_owned()) } else { Ok(vec!["2".to_owned()]) };
            assert_eq!(result.map_err(|error| error.state.to_string()), expected, "{array:.40}");
        }
    }
}

#[test]
fn rejects_ties_with_skip_locked_or_a_null_count() {
    let mut session = TestSession::new("CREATE TABLE t (id int)");
    for (clauses, expected) in
        [("1 ROW WITH TIES FOR UPDATE SKIP LOCKED", "42601"), ("NULL ROWS WITH TIES", "2201W")]
    {
        let result = session.run_sql(&format!("SELECT FROM t ORDER BY id FETCH FIRST {clauses}"));
        assert_eq!(result.unwrap_err().state.to_string(), expected);
    }
}

#[test]
fn refuses_to_cast_a_row_in_place_of_selecting_its_field() {
    let mut session = TestSession::new("CREATE TABLE item AS SELECT 'a' AS name, 1 AS id");
    assert_eq!(session.query_rows("SELECT name(item) FROM item"), ["a"]);
    assert_eq!(session.query_rows("SELECT name(item.name), item::name FROM item"), ["a,(a,1)"]);
}

#[test]
fn rejects_an_alias_that_names_another_relation() {
    let mut session = TestSession::new(
        "CREATE SCHEMA south; CREATE TABLE entry (id int); CREATE TABLE south.entry (id int)",
    );
    let error = session.run_sql("SELECT FROM entry AS entry, south.entry").unwrap_err();
    assert_eq!(error.state.as_str(), "42712");
    assert_unsupported(&mut session, "SELECT FROM entry, south.entry");
}

#[test]
fn refuses_to_rename_a_label_that_a_record_or_a_running_statement_holds() {
    let rename = "ALTER TYPE status RENAME VALUE 'open' TO 'pending'";
    let mut session = TestSession::new(&format!(
        "CREATE TYPE status AS ENUM ('open', 'held'); CREATE TYPE state AS (status status);
         CREATE TABLE item (status status UNIQUE DEFERRABLE INITIALLY DEFERRED);
         CREATE FUNCTION rename_label() RETURNS int LANGUAGE plpgsql AS $$ BEGIN {rename}; RETURN 1; END $$"
    ));
    for (statement, expected) in [
        ("CREATE VIEW initial AS SELECT '(open)'::state", "0A000"),
        ("CREATE INDEX ON item ((ROW(status)::state))", "0A000"),
        ("INSERT INTO item VALUES ('open'), ('open')", "55006"),
        ("INSERT INTO item SELECT 'open' WHERE rename_label() = 1", "55006"),
    ] {
        let error = session.run_sql(&format!("{statement}; {rename}")).unwrap_err();
        assert_eq!(error.state.as_str(), expected, "{statement}");
    }
    session.run_sql("SELECT rename_label()").unwrap();
}

#[test]
fn names_the_features_of_valid_statements_that_it_lacks() {
    let mut session = TestSession::new(
        "CREATE TABLE item (id int); CREATE TYPE price AS (amount int);
         CREATE DOMAIN cents AS int CONSTRAINT is_positive CHECK (VALUE > 0)",
    );
    for statement in [
        "ALTER TABLE item ALTER id RESET (n_distinct)",
        "COMMENT ON CONSTRAINT is_positive ON DOMAIN cents IS 'minor units'",
        "CREATE TABLE draft (LIKE price)",
        "CREATE TABLE draft USING heap AS SELECT 1 AS id",
        "CREATE MATERIALIZED VIEW draft USING heap AS SELECT 1 AS id",
        "DO $$ #print_strict_params on BEGIN END $$",
        "DROP AGGREGATE IF EXISTS count_items(*)",
        "SELECT tsquery('rent')",
        "SELECT interval 'P00010203T040506'",
        "SELECT interval 'P1DT0405'",
        "SELECT int4mul(6, 7)",
        "SELECT date '400000-01-01' > timestamp '2026-05-01'",
        "CREATE FUNCTION is_void(anycompatiblerange) RETURNS bool LANGUAGE sql AS 'SELECT true'",
        "SELECT current_setting('autovacuum_naptime')",
        "SELECT current_setting('bgwriter_delay')",
    ] {
        assert_unsupported(&mut session, statement);
    }
}

#[test]
fn names_the_rare_constructs_that_it_lacks() {
    let mut session = TestSession::new(
        "CREATE TABLE item (id int); CREATE FUNCTION get_id(item) RETURNS int RETURN $1.id",
    );
    for statement in [
        "SELECT item.count FROM item",
        "SELECT (item).row_to_json FROM item",
        "SELECT item.get_id FROM item",
        "CREATE AGGREGATE total(int) (SFUNC = int4pl(int, int), STYPE = int)",
        "SELECT 1::information_schema.cardinal_number",
        "CREATE TABLE answer (value information_schema.yes_or_no)",
        "SELECT '{}'::tid[]",
        "SELECT ctid FROM pg_class",
        "SELECT proargtypes::regtype[] FROM pg_proc",
        "SELECT ARRAY['int4'::regtype]::oidvector",
        "SELECT pg_lsn(1::numeric)",
        "CREATE TABLE part (id int) PARTITION BY LIST ((part))",
    ] {
        assert_unsupported(&mut session, statement);
    }
    for statement in ["SELECT item.length FROM item", "SELECT other.get_id FROM (SELECT 1) other"] {
        assert_eq!(session.run_sql(statement).unwrap_err().state.to_string(), "42703");
    }
    session.query_rows("CREATE VIEW one AS SELECT 1 AS id");
    let query = "SELECT pg_get_viewdef('one'::regclass, 30), (interval '2 millenniums')::text";
    assert_eq!(session.query_rows(query), [" SELECT 1 AS id;,2000 years"]);
}

#[test]
fn reports_the_settings_of_postgres_that_have_a_meaning() {
    let mut session = TestSession::new("CREATE TABLE item (id int)");
    for (name, expected) in
        [("max_function_args", "100"), ("password_encryption", "scram-sha-256"), ("fsync", "on")]
    {
        let query = format!("SELECT current_setting('{name}', true)");
        assert_eq!(session.query_rows(&query), [expected]);
    }
}

#[test]
fn probes_for_missing_features_return_null() {
    let mut session = TestSession::new("CREATE TABLE item (id int)");
    for probe in ["current_setting('bgwriter_delay', true)", "to_regtype('event_trigger')"] {
        assert_eq!(session.query_rows(&format!("SELECT 1 WHERE {probe} IS NULL")), ["1"]);
    }
}
