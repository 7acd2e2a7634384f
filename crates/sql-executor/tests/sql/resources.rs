//! Limits on time and on temporary files.

use std::rc::Rc;

use celldb_sql_executor::testing::TestSession;
use celldb_sql_executor::{WorkLimits, WorkSpace};
use celldb_sql_types::SqlState;

#[test]
fn cancels_endless_statements() {
    let mut session = TestSession::new("SET statement_timeout = 20");
    for statement in [
        "SELECT count(*) FROM generate_series(1, 1e18::bigint)",
        "SELECT count(*) FROM generate_series(1, 1000) a, generate_series(1, 1000) b, generate_series(1, 1000) c, generate_series(1, 1000) d",
        "WITH RECURSIVE r AS (SELECT 1 UNION ALL TABLE r) SELECT count(*) FROM r",
        "SELECT max(n) FROM (SELECT bit_xor(i) OVER (ROWS 500000 PRECEDING EXCLUDE CURRENT ROW) n FROM generate_series(1, 9000000) i) s",
        "DO $$ BEGIN LOOP END LOOP; END $$",
    ] {
        assert_eq!(session.run_sql(statement).unwrap_err().state, SqlState::QUERY_CANCELED);
    }
}

#[test]
fn limits_and_releases_temporary_files() {
    let mut session = TestSession::new("");
    let limits = WorkLimits {
        operator_memory_bytes: 1000,
        max_temporary_bytes: 50_000,
        temporary_directory: None,
    };
    session.space = Rc::new(WorkSpace::new(limits));
    let format_query = |row_count| {
        format!(
            "SELECT i FROM generate_series(1, {row_count}) i ORDER BY i DESC OFFSET {row_count} - 1"
        )
    };
    assert_eq!(
        session.run_sql(&format_query(50_000)).unwrap_err().state,
        SqlState::CONFIGURATION_LIMIT_EXCEEDED
    );
    assert_eq!(session.query_rows(&format_query(5000)), ["1"]);
}

#[test]
fn spills_values_of_all_types() {
    let query = r#"SELECT i, v.* FROM generate_series(1, 3) i, (SELECT true, 1.50, 1e50, 'NaN'::numeric,
        1.5::real, '-0'::float8, 'é', '\x00ff'::bytea, md5('')::uuid, '::1/64'::inet, 'infinity'::date,
        '01:02'::time, '2024-01-01'::timestamp, '2024-01-01'::timestamptz, '1 mon -2 days 3 s'::interval,
        '{"a" : 1}'::json, '{"a": [1.0]}'::jsonb, ARRAY[1, NULL], ROW(1, ROW('x')) OFFSET 0) v
        ORDER BY i DESC"#;
    let mut session = TestSession::new("");
    let expected = session.query_rows(query);
    session.limit_memory(1);
    assert_eq!(session.query_rows(query), expected);
    assert!(session.space.get_spilled_bytes() > 600);
}

#[test]
fn merges_the_slices_of_a_large_sort() {
    let query =
        "SELECT count(*) FILTER (WHERE k <> n - 1) FROM (SELECT k, row_number() OVER (ORDER BY k) n
        FROM (SELECT i * 7919 % 100003 k FROM generate_series(0, 100002) i) s) t";
    assert_eq!(TestSession::new("").query_rows(query), ["0"]);
}

#[test]
fn limits_the_copies_of_a_large_value() {
    let query = format!("SELECT num_nulls({}) FROM repeat('x', 30000000) t", ["t"; 90].join(", "));
    assert_eq!(
        TestSession::new("").run_sql(&query).unwrap_err().state,
        SqlState::PROGRAM_LIMIT_EXCEEDED
    );
}

/// Runs `assignment` to the variable `value` 200 times, and returns the SQLSTATE of the error.
fn repeat_assignment(declaration: &str, assignment: &str) -> String {
    let mut session = TestSession::new(
        "CREATE FUNCTION wrap(value anyelement, OUT inner_value anyelement, OUT label text)
         LANGUAGE plpgsql AS $$ BEGIN inner_value := value; label := 'a b'; END $$",
    );
    let block = format!(
        "DO $$ DECLARE value {declaration}; BEGIN FOR round IN 1..200 LOOP {assignment}; END LOOP; END $$"
    );
    session.run_sql(&block).expect_err(assignment).state.to_string()
}

#[test]
fn limits_the_depth_of_json_results() {
    for assignment in [
        "value := jsonb_set('[0]', '{0}', value)",
        "value := jsonb_insert('[]', '{0}', value)",
        "value := jsonb_path_query_array(value, '$')",
        "value := jsonb_build_array(value)",
        "value[0] := value",
        "value := jsonb_set('{}', '{a}', value || '[]') || '1'",
        "SELECT jsonb_agg(value) INTO value",
    ] {
        assert_eq!(repeat_assignment("jsonb := '[1]'", assignment), "54001", "{assignment}");
    }
    for assignment in [
        "value := json_build_array(value)",
        "value := json_build_object('a', value)",
        "value := to_json(ARRAY[value])",
        "value := row_to_json(ROW(value))",
        "SELECT json_agg(value) INTO value",
    ] {
        assert_eq!(repeat_assignment("json := '[\"]\"]'", assignment), "54001", "{assignment}");
    }
}

#[test]
fn limits_the_size_of_built_values() {
    let nested_call = format!("value := ({}1{})::text", "wrap(".repeat(34), ")".repeat(34));
    let large_document = "jsonb := jsonb_build_array(repeat('x', 1000000))";
    let copies = "[0,0,0,0,0,0,0,0,0,0]".repeat(2);
    for (declaration, assignment) in [
        ("text", nested_call.as_str()),
        (large_document, "value := value || value"),
        ("text[] := ARRAY[repeat('x', 1000000)]", "value := value || value; EXIT WHEN round = 7"),
        (large_document, &format!("PERFORM jsonb_path_query_array(value, '${copies}')")),
        (
            "text",
            "PERFORM array_replace(string_to_array(repeat('a', 100), NULL), 'a', repeat('b', 1000000))",
        ),
    ] {
        assert_eq!(repeat_assignment(declaration, assignment), "54000", "{assignment}");
    }
}

#[test]
fn limits_the_copies_of_a_large_value_in_a_row() {
    let mut session = TestSession::new("");
    let (columns, source) = (["t"; 30].join(", "), "FROM repeat('x', 10000000) t");
    let variables = String::from_iter((0..150).map(|index| format!("copy_{index} text := t; ")));
    for statement in [
        format!("SELECT {columns} {source}"),
        format!(
            "SELECT count(*) FROM (SELECT {columns} {source} UNION SELECT {columns} {source}) u"
        ),
        format!(
            "SELECT count(*) FROM (SELECT {columns} {source} EXCEPT SELECT {columns} {source}) u"
        ),
        format!(
            "WITH copies AS MATERIALIZED (SELECT {columns} {source}) SELECT count(*) FROM copies"
        ),
        format!("DO $$ DECLARE t text := repeat('x', 10000000); {variables} BEGIN END $$"),
    ] {
        let error = session.run_sql(&statement).map(drop).expect_err(&statement);
        assert_eq!(error.state, SqlState::PROGRAM_LIMIT_EXCEEDED, "{statement}");
    }
}
