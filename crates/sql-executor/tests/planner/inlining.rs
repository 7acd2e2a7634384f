//! An inlined function has the results of a call.

use celldb_sql_executor::testing::TestSession;

const SCHEMA: &str = "
    CREATE TABLE items (id int PRIMARY KEY, kind int);
    INSERT INTO items VALUES (1, 2), (2, 1), (3, 2), (4, NULL);
    CREATE SEQUENCE counter;
    CREATE FUNCTION twice(value int) RETURNS bigint IMMUTABLE LANGUAGE sql AS 'SELECT value + $1';
    CREATE FUNCTION or_zero(int) RETURNS int STRICT LANGUAGE sql AS 'SELECT coalesce($1, 0)';
    CREATE FUNCTION factorial_of(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE OR REPLACE FUNCTION factorial_of(int) RETURNS int LANGUAGE sql
        AS 'SELECT CASE WHEN $1 = 0 THEN 1 ELSE $1 * factorial_of($1 - 1) END';
    CREATE FUNCTION of_kind(id int) RETURNS SETOF items STABLE LANGUAGE sql
        AS 'WITH own AS MATERIALIZED (SELECT * FROM items WHERE kind = $1) SELECT * FROM own WHERE id > 0';
    CREATE FUNCTION of_next_kind(int) RETURNS TABLE (id int, label text) STABLE LANGUAGE sql
        AS $$SELECT id, 'next' FROM of_kind($1 + 1)$$;
    CREATE TABLE dropped (id int);
    CREATE FUNCTION broken() RETURNS SETOF int STABLE LANGUAGE sql AS 'SELECT id FROM dropped';
    DROP TABLE dropped";

const CASES: &[(&str, &str)] = &[
    ("SELECT twice(kind) FROM items ORDER BY id", "4 2 4 NULL"),
    ("SELECT twice(nextval('counter')::int), nextval('counter')", "2,2"),
    ("SELECT or_zero(kind) FROM items WHERE id > 2 ORDER BY id", "2 NULL"),
    ("SELECT factorial_of(id) FROM items ORDER BY id", "1 2 6 24"),
    ("SELECT twice(kind), count(*) FROM items GROUP BY twice(kind) ORDER BY 1", "2,1 4,2 NULL,1"),
    ("SELECT a.id, b.id FROM items a, of_kind(a.id) b ORDER BY 1, 2", "1,2 2,1 2,3"),
    (
        "SELECT a.id, b FROM items a LEFT JOIN of_kind(a.id) b ON b.id = 3 WHERE a.id < 3 ORDER BY 1",
        "1,NULL 2,(3,2)",
    ),
    ("SELECT id, label FROM of_next_kind(1) ORDER BY 1", "1,next 3,next"),
    ("SELECT id, ordinality FROM of_kind(2) WITH ORDINALITY ORDER BY 1", "1,1 3,2"),
    (
        "SELECT (SELECT count(*) FROM of_next_kind(kind - 1)) FROM items GROUP BY kind ORDER BY kind",
        "1 2 0",
    ),
    ("SELECT count(*) FROM items, broken() WHERE false", "0"),
];

#[test]
fn gives_the_results_of_calls() {
    let mut session = TestSession::new(SCHEMA);
    for (query, expected) in CASES {
        assert_eq!(session.query_rows(query).join(" "), *expected, "{query}");
    }
}

#[test]
fn applies_the_modifiers_and_domains_of_a_declared_result() {
    let mut session = TestSession::new(
        "CREATE TYPE price AS (amount numeric(9, 2));
         CREATE DOMAIN positive AS int CHECK (VALUE > 0);
         CREATE FUNCTION list_prices() RETURNS SETOF price STABLE LANGUAGE sql AS 'SELECT 7.136';
         CREATE FUNCTION list_counts() RETURNS SETOF positive STABLE LANGUAGE sql AS 'SELECT 0';
         CREATE FUNCTION list_pairs() RETURNS TABLE (id int, total positive) STABLE LANGUAGE sql
             AS 'SELECT 1, 0'",
    );
    assert_eq!(session.query_rows("SELECT * FROM list_prices()"), ["7.14"]);
    for query in ["SELECT * FROM list_counts()", "SELECT * FROM list_pairs()"] {
        assert_eq!(session.run_sql(query).unwrap_err().state.as_str(), "23514", "{query}");
    }
}
