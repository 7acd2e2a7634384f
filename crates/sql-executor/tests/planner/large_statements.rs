//! Statements at and beyond the limits on size and nesting.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_types::SqlState;

/// Half of what the engine gives a statement.
const STACK_BYTES: usize = 4 << 20;

/// Each statement must return the value 1. Above `min_supported_size`, it may be too complex instead.
fn check_sizes(
    min_supported_size: usize,
    sizes: &[usize],
    create_statement: impl Fn(usize) -> String + Send,
) {
    let run = move || {
        let mut session = TestSession::new(
            "CREATE TABLE t (n int UNIQUE, m int); CREATE INDEX ON t (m); INSERT INTO t VALUES (1, 1)",
        );
        for &size in sizes {
            let statement = create_statement(size);
            let explanation = session.run_sql(&format!("EXPLAIN VERBOSE {statement}"));
            let result = session
                .run_sql(&statement)
                .inspect(|rows| assert_eq!(*rows, ["1"], "{}", create_statement(2)));
            for error in explanation.err().into_iter().chain(result.err()) {
                let is_allowed = [SqlState::STATEMENT_TOO_COMPLEX, SqlState::TOO_MANY_COLUMNS]
                    .contains(&error.state)
                    && size > min_supported_size;
                assert!(is_allowed, "{error} at size {size} of {}", create_statement(2));
            }
        }
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new()
            .stack_size(STACK_BYTES)
            .spawn_scoped(scope, run)
            .unwrap()
            .join()
            .unwrap()
    });
}

#[test]
fn nested_statements_succeed_or_are_too_complex() {
    for template in [
        "SELECT (@) AS n",
        "SELECT n FROM t WHERE EXISTS (@)",
        "SELECT n FROM t WHERE n IN (@)",
        "SELECT n FROM t WHERE n = 5 OR m IN (@)",
        "SELECT n * n AS n FROM (@) s WHERE n * n > 0",
        "SELECT CASE WHEN n > 0 THEN n ELSE -n END AS n FROM (@) s",
        "SELECT n FROM t LEFT JOIN (@) s USING (n) WHERE s.n IS NULL OR m = 1",
        "SELECT n FROM t JOIN (@) s USING (n) GROUP BY n HAVING count(*) > 0",
        "SELECT n FROM t FULL JOIN (@) s USING (n)",
        "SELECT n FROM t WHERE n IN (@) FOR UPDATE",
        "SELECT DISTINCT generate_series(1, rank() OVER (ORDER BY max(n + 0) + 0)) + 0 AS n FROM (@) s ORDER BY 1 LIMIT 1",
        "WITH c AS MATERIALIZED (@) SELECT max(n) AS n FROM c",
        "@ INTERSECT ALL SELECT 1",
    ] {
        let (prefix, suffix) = template.split_once('@').unwrap();
        check_sizes(30, &[30, 45, 60, 95, 130, 195, 390, 5000], |depth| {
            format!("{}SELECT n FROM t{}", prefix.repeat(depth), suffix.repeat(depth))
        });
    }
}

/// In each copy of the repeated part, `#` is its number, and `^` the previous one.
#[test]
fn long_statements_succeed_or_are_too_complex() {
    for (prefix, part, suffix) in [
        ("SELECT t0.n FROM t t0", ", t t#", ""),
        ("SELECT t0.n FROM t t0", " JOIN t t# ON t#.n = t^.m", ""),
        ("SELECT t0.n FROM t t0", " JOIN t t# ON t#.m = t0.m", " ORDER BY 1 LIMIT 1"),
        ("SELECT t0.n FROM t t0", " LEFT JOIN t t# ON t#.m = t0.m", ""),
        ("SELECT t0.n FROM t t0", ", LATERAL (SELECT t^.n * t^.n AS n) t#", " WHERE t#.n = 1"),
        (
            "SELECT n FROM t WHERE true",
            " AND EXISTS (SELECT FROM t u WHERE u.m = t.m AND n <= #)",
            "",
        ),
        ("SELECT n FROM t WHERE true", " AND (n = # OR m = 1) AND m <= #", ""),
        ("SELECT n FROM t WHERE false", " OR (n = # AND m = 1)", ""),
        ("SELECT * FROM (SELECT n FROM t", " UNION SELECT m FROM t", ") s WHERE n = 1"),
        ("WITH c0 AS (TABLE t)", ", c# AS (SELECT max(n) AS n FROM c^)", " TABLE c#"),
        (
            "WITH c0 AS (TABLE t)",
            ", c# AS MATERIALIZED (SELECT (SELECT n FROM c^) AS n)",
            " TABLE c#",
        ),
        (
            "WITH c0 AS (TABLE t)",
            ", c# AS (SELECT DISTINCT rank() OVER (ORDER BY max(n) + 1) + 0 AS n FROM c^ ORDER BY 1 LIMIT 1)",
            " TABLE c#",
        ),
    ] {
        check_sizes(63, &[12, 63, 127, 240, 390, 1100, 2400, 6000], |count| {
            let number = |text: &str, index: usize| {
                text.replace('#', &index.to_string()).replace('^', &(index - 1).to_string())
            };
            format!(
                "{prefix}{}{}",
                String::from_iter((1..=count).map(|index| number(part, index))),
                number(suffix, count)
            )
        });
    }
}
