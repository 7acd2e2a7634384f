//! Calls reuse the state of earlier calls, and subplans their results. Neither may be observable.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

#[test]
fn starts_each_call_with_initial_values() {
    let mut session = TestSession::new(
        "CREATE FUNCTION describe(n int, OUT previous text, OUT doubled int) LANGUAGE plpgsql AS $$
         DECLARE row_count int;
         BEGIN
             GET DIAGNOSTICS row_count = ROW_COUNT;
             previous := concat(previous, doubled, FOUND, row_count);
             doubled := abs(n) + abs(n) + (n = ANY (ARRAY[n - 1, 2]))::int;
             PERFORM 1;
         END $$",
    );
    let rows = session.query_rows("SELECT d.* FROM generate_series(1, 3) n, describe(n) d");
    assert_eq!(rows, ["f0,2", "f0,5", "f0,6"]);
}

#[test]
fn follows_the_shape_of_a_record() {
    let mut session = TestSession::new(
        "CREATE FUNCTION read_field(query text) RETURNS text LANGUAGE plpgsql AS $$
         DECLARE item record;
         BEGIN
             IF query <> '' THEN EXECUTE query INTO item; END IF;
             RETURN item.x + item.x;
         END $$",
    );
    let query = "SELECT read_field(q) FROM unnest(ARRAY['SELECT 1 x', 'SELECT 0 y, 1.5 x']) q";
    assert_eq!(session.query_rows(query), ["2", "3.0"]);
    let error = session.run_sql("SELECT read_field('SELECT 1 x'), read_field('')").unwrap_err();
    assert_eq!(error.state, session.run_sql("SELECT read_field('')").unwrap_err().state);
    assert_ne!(error.state, SqlState::INTERNAL_ERROR);
}

#[test]
fn separates_recursive_calls_and_keeps_variables_after_errors() {
    let mut session = TestSession::new(
        "CREATE FUNCTION count_leaves(n int) RETURNS int LANGUAGE plpgsql AS $$
         DECLARE counts int[] := '{}';
         BEGIN
             BEGIN counts[1] := 1 / (n / 2); EXCEPTION WHEN division_by_zero THEN RETURN n; END;
             FOR i IN 1..2 LOOP counts[i] := count_leaves(n - i); END LOOP;
             RETURN counts[1] + counts[2] + coalesce(counts[0], counts[3], 0);
         END $$",
    );
    assert_eq!(session.query_rows("SELECT count_leaves(10)"), ["55"]);
}

#[test]
fn caches_only_repeatable_subplans_by_exact_arguments() {
    let mut session = TestSession::new("CREATE SEQUENCE calls");
    let rows = session.query_rows(
        "SELECT (SELECT max(n * i) FROM generate_series(1, 2) i),
             (SELECT nextval('calls') FROM generate_series(1, 2) i WHERE i = n)
         FROM unnest(ARRAY[1.0, 1.0, 1.00]) n",
    );
    assert_eq!(rows, ["2.0,1", "2.0,2", "2.00,3"]);
}

#[test]
fn declares_found_in_each_anonymous_block() {
    let block = "DO $$ BEGIN RAISE NOTICE '%', FOUND; PERFORM 1; RAISE NOTICE '%', FOUND; END $$;";
    assert_eq!(*TestSession::new(&block.repeat(2)).notices.borrow(), ["f", "t", "f", "t"]);
}

#[test]
fn expands_a_set_before_distinct_on_unless_order_by_postpones_it() {
    let query = "SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM (VALUES (1), (1), (2)) t (a)";
    let mut session = TestSession::new("");
    assert_eq!(session.query_rows(query).len(), 2);
    assert_eq!(session.query_rows(&format!("{query} ORDER BY a")).len(), 6);
}
