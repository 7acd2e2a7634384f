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
