//! Compares each operator with PostgreSQL, in memory and with temporary files.

use std::path::{Path, PathBuf};

use celldb_sql_executor::testing::TestSession;
use celldb_sql_planner::PlanOptions;

use crate::conformance::check_file;

/// `OPERATOR_CASES` may name another file with recorded answers.
fn check_answers(configure: fn(&mut PlanOptions)) {
    let default_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sql/operators.sql");
    let path = std::env::var_os("OPERATOR_CASES").map_or(default_path, PathBuf::from);
    for (memory_bytes, should_spill) in [(1, true), (2000, true), (32 << 20, false)] {
        let mut session = TestSession::new("");
        configure(&mut session.plan_options);
        session.limit_memory(memory_bytes);
        let (_, different_count) = check_file(&path, &mut session);
        assert_eq!(different_count, 0, "with {memory_bytes} bytes per operator");
        assert_eq!(session.space.get_spilled_bytes() > 0, should_spill);
    }
}

#[test]
fn runs_default_plans() {
    check_answers(|_| {});
}

#[test]
fn runs_hash_plans() {
    check_answers(|options| {
        options.enable_nested_loop = false;
        options.enable_merge_join = false;
        options.enable_index_scan = false;
    });
}

#[test]
fn runs_sorted_plans() {
    check_answers(|options| {
        options.enable_nested_loop = false;
        options.enable_hash_join = false;
        options.enable_hash_aggregate = false;
    });
}

#[test]
fn runs_index_plans_and_subplans() {
    check_answers(|options| {
        options.enable_sequential_scan = false;
        options.enable_sort = false;
        options.enable_hash_join = false;
        options.enable_merge_join = false;
        options.enable_decorrelation = false;
    });
}

/// A stored document is read as text, and a literal as a tree.
#[test]
fn reads_stored_documents_like_parsed_ones() {
    let documents = [
        r#"{"a": 1.50, "b": {"a": [1, {"c": "x"}], "}": "]"}, "c\"d": "e\\", "é": null, "\n": "\t", "": []}"#,
        r#"{"b": "a\": 1, \"", "a": {}}"#,
        r#"["a", {"a": 1}, null]"#,
        r#""a""#,
        "{}",
        "7",
        "null",
    ];
    let mut outputs = Vec::from_iter(
        [
            "d",
            "d -> 0",
            "d ->> -1",
            "d #> '{b,a,1}'",
            "d #>> '{b,a,1,c}'",
            "jsonb_typeof(d)",
            "jsonb_pretty(d)",
            "d || d",
            "d = '7'",
        ]
        .map(str::to_owned),
    );
    for key in ["a", "b", "c\"d", "c\\\"d", "é", "\n", "\\n", "", "z"] {
        outputs.extend(["->", "->>", "?"].map(|operator| format!("d {operator} '{key}'")));
    }
    for part in [
        r#"{"a": 1.5}"#,
        r#"{"b": {"a": [1]}, "é": null}"#,
        r#"{"b": {"a": 1}}"#,
        "{}",
        r#""a""#,
        "[null]",
    ] {
        outputs.push(format!("d @> '{part}'"));
    }
    let (outputs, mut session) = (
        outputs.join(", "),
        celldb_sql_executor::testing::TestSession::new("CREATE TABLE t (d jsonb)"),
    );
    for document in documents {
        session.query_rows(&format!("DELETE FROM t; INSERT INTO t VALUES ('{document}')"));
        let expected = session
            .query_rows(&format!("SELECT {outputs} FROM (SELECT '{document}'::jsonb AS d) t"));
        assert_eq!(session.query_rows(&format!("SELECT {outputs} FROM t")), expected, "{document}");
    }
}

/// PostgreSQL also searches the earlier members, but stored index entries depend on this result.
#[test]
fn json_path_of_an_indexed_table_follows_only_the_last_repeated_key() {
    let mut session = TestSession::new(
        r#"CREATE TABLE t (d json); INSERT INTO t VALUES ('{"a": {"b": 1}, "a": {"c": 2}}')"#,
    );
    let count_matches = "SELECT count(*) FROM t WHERE d #>> '{a,b}' = '1'";
    assert_eq!(session.query_rows(count_matches), ["1"]);
    session.query_rows("CREATE INDEX ON t ((d #>> '{a,b}'))");
    assert_eq!(session.query_rows(count_matches), ["0"]);
    session.plan_options.enable_sequential_scan = false;
    for command in ["SELECT count(*) FROM t", "DELETE FROM t"] {
        let plan = session.query_rows(&format!("EXPLAIN {command} WHERE d #>> '{{a,b}}' = '1'"));
        assert!(plan.concat().contains("Index Cond"), "{plan:?}");
    }
    assert_eq!(session.query_rows("DELETE FROM t WHERE d #>> '{a,b}' IS NULL RETURNING 1"), ["1"]);
}

#[test]
fn groups_by_json_path_beside_a_table_with_a_path_index() {
    let mut session = TestSession::new(
        r#"CREATE TABLE events (id int, body json); INSERT INTO events VALUES (1, '{"a": 7}');
           CREATE TABLE indexed (id int, body jsonb); INSERT INTO indexed VALUES (1, '{}');
           CREATE INDEX ON indexed ((body #>> '{a}'))"#,
    );
    let path = "body #>> '{a}'";
    let source = "FROM events WHERE id IN (SELECT id FROM indexed)";
    assert_eq!(session.query_rows(&format!("SELECT {path} {source} GROUP BY {path}")), ["7"]);
    assert_eq!(
        session.query_rows(&format!("SELECT DISTINCT {path} {source} ORDER BY {path}")),
        ["7"]
    );
}

#[test]
fn cast_of_a_domain_array_ends_the_rounding_of_literals() {
    let mut session = TestSession::new(
        "CREATE DOMAIN price AS numeric(5, 2);
         CREATE TABLE products (amount price); INSERT INTO products VALUES (1.01)",
    );
    for array in ["array_agg(amount)", "ARRAY[amount]", "ARRAY(SELECT amount)"] {
        let query = format!("SELECT array_append({array}::numeric[], '1.005')::text FROM products");
        assert_eq!(session.query_rows(&query), ["{1.01,1.005}"], "{array}");
    }
}

#[test]
fn domain_array_from_a_column_or_a_variable_rounds_a_literal() {
    let mut session = TestSession::new(
        "CREATE DOMAIN price AS numeric(5, 2);
         CREATE TABLE products (amount price); INSERT INTO products VALUES (1.01);
         CREATE VIEW prices AS SELECT array_agg(amount) AS list FROM products;
         CREATE FUNCTION append_price() RETURNS text LANGUAGE plpgsql AS $$ DECLARE found_row record; BEGIN
             SELECT * INTO found_row FROM prices; RETURN array_append(found_row.list, '1.005');
         END $$",
    );
    let append = "SELECT array_append(list, '1.005')::text FROM";
    for (query, expected) in [
        (format!("{append} prices"), "{1.01,1.01}"),
        (format!("{append} (SELECT ARRAY[amount] AS list FROM products) lists"), "{1.01,1.01}"),
        (format!("WITH lists AS (TABLE prices UNION TABLE prices) {append} lists"), "{1.01,1.01}"),
        ("SELECT append_price()".to_owned(), "{1.01,1.01}"),
        (format!("{append} (SELECT list::numeric[] FROM prices) lists"), "{1.01,1.005}"),
        (format!("{append} (TABLE prices UNION SELECT ARRAY[1.01]) lists"), "{1.01,1.005}"),
    ] {
        assert_eq!(session.query_rows(&query), [expected], "{query}");
    }
}

/// PostgreSQL rounds the last element to 2.01.
#[test]
fn known_issue_domain_array_from_a_call_does_not_round_a_literal() {
    let mut session = TestSession::new("CREATE DOMAIN price AS numeric(5, 2)");
    let query = "SELECT array_append(array_append(ARRAY[1::price], '1.005'), '2.005')::text";
    assert_eq!(session.query_rows(query), ["{1.00,1.01,2.005}"]);
}
