//! Rewrites keep the number and the order of volatile calls.

use celldb_sql_executor::testing::TestSession;

const SCHEMA: &str = "
    CREATE TABLE items (id int PRIMARY KEY, kind int);
    INSERT INTO items VALUES (1, 2), (2, 1), (3, 2), (4, 0);
    CREATE TABLE calls (id serial, argument int);
    CREATE FUNCTION f(int) RETURNS int LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO calls (argument) VALUES ($1); RETURN $1; END';
    CREATE FUNCTION add(int, int) RETURNS int STRICT LANGUAGE plpgsql AS 'BEGIN RETURN $1 + $2; END'";

/// Each statement, and the arguments of its calls in PostgreSQL.
const CASES: &[(&str, &str)] = &[
    ("SELECT f(id) FROM items ORDER BY kind, id LIMIT 2", "4 2"),
    ("SELECT f(id) FROM items ORDER BY id DESC LIMIT 1 OFFSET 1", "4 3"),
    ("SELECT f(id) FROM items ORDER BY 1 DESC LIMIT 1", "1 2 3 4"),
    ("SELECT f(id), f(-id) FROM items WHERE f(10 * id) > 0 AND kind = 2", "10 1 -1 30 3 -3"),
    ("SELECT id FROM (SELECT id, f(id) FROM items) s WHERE id = 3", "3"),
    (
        "SELECT value, value FROM (SELECT f(id) AS value FROM items) s WHERE value > 1 LIMIT 1",
        "1 2",
    ),
    ("SELECT FROM items WHERE f(7) = 7", "7 7 7 7"),
    ("SELECT FROM items WHERE (SELECT f(7)) = 7", "7"),
    ("SELECT (SELECT f(7)) FROM items WHERE kind = 9", ""),
    ("SELECT FROM items WHERE f(id) > 0 AND false", ""),
    ("SELECT f(id) + NULL, coalesce(1, f(id)), true OR f(id) > 0 FROM items", ""),
    ("SELECT EXISTS (SELECT f(id) FROM items)", ""),
    ("SELECT EXISTS (SELECT FROM items WHERE f(id) = 2)", "1 2"),
    (
        "SELECT FROM items a WHERE EXISTS (SELECT FROM items WHERE id = a.kind AND f(id) > 0)",
        "2 1 2",
    ),
    ("SELECT FROM items WHERE kind IN (SELECT f(id) FROM items WHERE kind = 2)", "1 3"),
    ("WITH c AS (SELECT id, f(id) FROM items) SELECT FROM c WHERE id = 2", "1 2 3 4"),
    ("WITH c AS (SELECT f(id) FROM items) SELECT FROM c LIMIT 2", "1 2"),
    ("WITH c AS (SELECT f(id) FROM items) SELECT 1", ""),
    ("WITH c AS NOT MATERIALIZED (SELECT f(1)) SELECT FROM c, c d", "1"),
    ("SELECT add(f(id), NULL) FROM items", ""),
    ("SELECT a.id FROM items a LEFT JOIN items b ON b.id = a.kind AND f(b.id) > 1", ""),
    ("SELECT FROM items, f(7)", "7"),
    ("SELECT f(id) IN (id + 1, id) FROM items WHERE id = 2", "2 2"),
    ("SELECT id IN (1, f(id), 3) FROM items", "2 4"),
    ("SELECT id IN (1, f(7)) FROM items WHERE id = 1", "7"),
    ("SELECT (1, id) = (SELECT f(1), f(2)) FROM items", "1 2"),
    ("SELECT (1, sum(id)) < (SELECT f(1), 2) FROM items", "1"),
    ("SELECT lag(f(id)) OVER (ORDER BY id) FROM items", "1 2 3"),
    ("SELECT count(*) FROM f(1) HAVING 9 IN (SELECT id FROM items)", "1"),
    ("SELECT FROM items LEFT JOIN f(1) ON 9 IN (SELECT id FROM items)", "1"),
    ("SELECT ARRAY(SELECT (SELECT f(a.id)) FROM items) FROM items a", "1 2 3 4"),
    ("SELECT (SELECT count(*) FROM f(7) WHERE a.id > 1) FROM items a", "7"),
    ("SELECT f(id), f(id) FROM items ORDER BY 2", "1 2 3 4"),
    ("SELECT 1 FROM (SELECT (SELECT f(7))) s", "7"),
    ("SELECT FROM f(1) WHERE EXISTS (SELECT FROM items WHERE id = 9 FOR UPDATE)", ""),
    ("SELECT FROM items, (SELECT f(7)) s", "7"),
    ("SELECT FROM items, f(id) WHERE kind = 2", "1 3"),
    ("SELECT FROM items, LATERAL (SELECT f(id)) s LIMIT 2", "1 2"),
    ("SELECT f(kind) FROM items GROUP BY kind HAVING count(*) > 1", "2"),
    ("SELECT sum(f(id)), sum(f(id)) FROM items WHERE kind = 2", "1 1 3 3"),
    ("SELECT sum(f(id)) FILTER (WHERE kind = 2) FROM items", "1 3"),
    ("SELECT f(kind) FROM items GROUP BY 1", "2 1 2 0"),
    ("SELECT DISTINCT ON (kind) f(id) FROM items ORDER BY kind, id", "4 2 1"),
    ("SELECT f(id), row_number() OVER (ORDER BY id DESC) FROM items LIMIT 2", "4 3"),
    ("SELECT f(1) UNION ALL SELECT f(2) UNION ALL SELECT f(3) LIMIT 2", "1 2"),
    ("SELECT FROM (SELECT 1 AS n, f(1) UNION ALL SELECT 2, f(2)) s WHERE n = 2", "2"),
    ("SELECT FROM (VALUES (f(1)), (f(2)), (f(3))) v LIMIT 2", "1 2"),
    ("SELECT f(id) FROM items ORDER BY id LIMIT f(2)", "2 1 2"),
    (
        "UPDATE items SET kind = f(kind) WHERE f(10 * id) > 20 RETURNING f(-id)",
        "10 20 30 2 -3 40 0 -4",
    ),
];

#[test]
fn calls_functions_as_postgres_does() {
    let mut session = TestSession::new(SCHEMA);
    for (statement, expected) in CASES {
        let script =
            format!("DELETE FROM calls; {statement}; SELECT argument FROM calls ORDER BY id");
        assert_eq!(session.query_rows(&script).join(" "), *expected, "{statement}");
    }
}
