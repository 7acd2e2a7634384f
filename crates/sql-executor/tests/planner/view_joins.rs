//! Joins and correlations with views: the rows of nested loops, in time proportional to the tables.

use celldb_sql_executor::testing::TestSession;

use crate::read_rows::count_read_rows;

const VIEWS: [&str; 9] = [
    "SELECT * FROM b",
    "SELECT id, i + 0 AS i, n * 1 AS n, upper(t) AS t FROM b",
    "SELECT id, 1200 / (1200 / i) AS i, n, t FROM b WHERE i BETWEEN 1 AND 1200",
    "SELECT b.*, c.name FROM b JOIN c ON c.id = b.id % 3",
    "SELECT b.*, c.name FROM b LEFT JOIN c ON c.id = b.id % 5",
    "SELECT * FROM (SELECT b.* FROM b, c WHERE c.id = b.id % 3) s WHERE id > 1",
    "SELECT min(id) AS id, i, max(n) AS n, max(t) AS t FROM b GROUP BY i",
    "SELECT * FROM b UNION ALL SELECT -id, -i, n, t FROM b",
    "SELECT * FROM (SELECT id, i, n, upper(t) AS t FROM b) s ORDER BY id DESC",
];

const CONDITIONS: [&str; 3] = ["x.i = y.i", "y.n = x.n AND x.id < y.id", "lower(x.t) = lower(y.t)"];

const QUERIES: [&str; 9] = [
    "SELECT x.id, y.id FROM u x JOIN v y ON ?",
    "SELECT x.id, y.id FROM u x LEFT JOIN v y ON ? AND y.id > 2",
    "SELECT x.id, y.id FROM u x RIGHT JOIN v y ON ?",
    "SELECT x.id, y.id FROM u x FULL JOIN v y ON ?",
    "SELECT x.id, y.id FROM u x FULL JOIN v y ON ? WHERE y.id > 3",
    "SELECT c.id, y.id FROM a x JOIN c ON c.id = x.id % 3 RIGHT JOIN v y ON ? WHERE c IS NULL",
    "SELECT x.id + y.id, z.id FROM u x FULL JOIN v y ON ? FULL JOIN u z ON z.id = coalesce(x.id, y.id)",
    "SELECT id, NOT EXISTS (SELECT FROM v y WHERE ?) FROM a x",
    "SELECT id, (SELECT sum(y.id) FROM v y WHERE ?) FROM a x",
];

fn measure_work(database: &mut TestSession, query: &str) -> u64 {
    let plan = database.query_rows(&format!("EXPLAIN (ANALYZE, TIMING OFF) {query}"));
    // Comparing all pairs reads each row only once. The table `c` has three rows.
    let compares_pairs =
        |lines: &[String]| lines[1].ends_with("materialized") && !lines[0].contains("c.id");
    assert!(!plan.windows(2).any(compares_pairs), "{}", plan.join("\n"));
    count_read_rows(&plan)
}

/// The keys have nulls, duplicates and equal values of different scales.
fn create_database(row_count: usize, view: &str) -> TestSession {
    TestSession::new(&format!(
        "CREATE TABLE a (id integer, i integer, n numeric, t text);
         INSERT INTO a SELECT id, nullif(id / 2, 3), round(nullif(id / 3, 2), id % 3), 't' || id / 2
         FROM generate_series(1, {row_count}) id;
         CREATE TABLE b (LIKE a);
         INSERT INTO b SELECT id, i - 2, round(n + 1, 1), upper(t) FROM a WHERE id % 4 > 0;
         CREATE TABLE c (id integer PRIMARY KEY, name text);
         INSERT INTO c VALUES (0, 'zero'), (1, 'one'), (2, NULL);
         CREATE VIEW u AS SELECT * FROM a WHERE id <> 5;
         CREATE VIEW v AS {view}"
    ))
}

fn list_cases() -> impl Iterator<Item = (&'static str, &'static str)> {
    QUERIES.into_iter().flat_map(|query| CONDITIONS.map(|condition| (query, condition)))
}

#[test]
fn returns_the_rows_of_nested_loops() {
    for view in VIEWS {
        let mut database = create_database(30, view);
        for (template, condition) in list_cases() {
            let [rewritten, nested] = [condition.to_owned(), format!("({condition}) IS TRUE")]
                .map(|condition| format!("{} ORDER BY 1, 2", template.replace('?', &condition)));
            let expected_rows = database.run_sql(&nested).unwrap();
            assert_eq!(database.run_sql(&rewritten).unwrap(), expected_rows, "{rewritten}; {view}");
        }
    }
}

#[test]
fn work_is_proportional_to_the_tables() {
    for view in VIEWS {
        let mut databases = [250, 1000].map(|row_count| create_database(row_count, view));
        for (template, condition) in list_cases() {
            let query = template.replace('?', condition);
            let [small, large] =
                databases.each_mut().map(|database| measure_work(database, &query));
            assert!(large < small * 6, "{small} and {large}: {query}; {view}");
        }
    }
}

#[test]
fn aggregate_receives_the_order_of_a_correlated_view() {
    for view in ["SELECT * FROM a", "SELECT a.* FROM a JOIN c ON c.id = a.id % 3"] {
        let mut database = create_database(5, &format!("{view} ORDER BY 1 DESC"));
        let query = "SELECT (SELECT array_agg(id) FROM v WHERE v.i = c.id) FROM c ORDER BY id";
        assert_eq!(database.run_sql(query).unwrap(), ["{1}", "{3,2}", "{5,4}"], "{view}");
    }
}

/// Each returns the rows of `a` by descending `id`.
const SORTED_VIEWS: [&str; 6] = [
    "SELECT id, i FROM a ORDER BY id DESC",
    "SELECT a.id, other.i FROM a LEFT JOIN a other ON other.id = a.id ORDER BY a.id DESC",
    "SELECT id, i FROM a ORDER BY id DESC LIMIT 9",
    "SELECT DISTINCT ON (id) id, i FROM a ORDER BY id DESC",
    "SELECT id, max(i) AS i FROM a GROUP BY id ORDER BY id DESC",
    "SELECT a.id, i FROM a JOIN c ON c.id = a.id % 3 ORDER BY a.id DESC",
];

#[test]
fn subquery_receives_the_order_of_a_nested_view() {
    let nestings = [
        "SELECT * FROM v",
        "SELECT * FROM (SELECT id, i + 0 AS i FROM v) s WHERE id > 0",
        "SELECT * FROM v LIMIT 8",
        "WITH s AS MATERIALIZED (SELECT * FROM v) SELECT * FROM s",
    ];
    let cases = [
        ("(SELECT id FROM w WHERE i = c.id LIMIT 1)", ["1", "3", "5"]),
        ("(SELECT -id FROM w WHERE i = c.id LIMIT 1 OFFSET 1)", ["NULL", "-2", "-4"]),
        ("(SELECT id FROM w WHERE i = 2 AND id > c.id LIMIT 1)", ["5", "5", "5"]),
        ("(SELECT id FROM w WHERE i = (SELECT 2) LIMIT 1)", ["5", "5", "5"]),
        ("ARRAY(SELECT id FROM w WHERE i IS NOT DISTINCT FROM c.id)", ["{1}", "{3,2}", "{5,4}"]),
        ("ARRAY(SELECT id FROM w WHERE i = c.id)", ["{1}", "{3,2}", "{5,4}"]),
        ("(SELECT array_agg(id) FROM w WHERE i = 1)", ["{3,2}", "{3,2}", "{3,2}"]),
        ("(SELECT string_agg(id::text, '') FROM w WHERE i = c.id)", ["1", "32", "54"]),
        ("(SELECT json_agg(id) FROM w WHERE i = c.id)", ["[1]", "[3, 2]", "[5, 4]"]),
    ];
    for view in SORTED_VIEWS {
        for nesting in nestings {
            let mut database = create_database(5, &format!("{view}; CREATE VIEW w AS {nesting}"));
            for change in ["SELECT 1", "CREATE INDEX ON a (i)"] {
                database.run_sql(change).unwrap();
                for prefix in [String::new(), format!("WITH w AS ({nesting})")] {
                    for (output, expected) in cases {
                        let query = format!("{prefix} SELECT {output} FROM c ORDER BY c.id");
                        let actual = database.run_sql(&query).unwrap();
                        assert_eq!(actual, expected, "{query}; {nesting}; {view}; {change}");
                    }
                }
            }
        }
    }
}

#[test]
fn work_for_a_nested_sorted_view_is_proportional_to_the_tables() {
    for view in SORTED_VIEWS {
        for change in ["SELECT 1", "CREATE INDEX ON a (i)"] {
            let view = format!("SELECT * FROM ({view}) s; {change}");
            let mut databases = [250, 1000].map(|row_count| create_database(row_count, &view));
            for query in [
                "SELECT (SELECT id FROM v WHERE i = b.i LIMIT 1) FROM b",
                "SELECT ARRAY(SELECT id FROM v WHERE i = b.i) FROM b",
                "WITH w AS (SELECT * FROM v) SELECT (SELECT sum(id) FROM w WHERE i = b.i) FROM b",
            ] {
                let [small, large] =
                    databases.each_mut().map(|database| measure_work(database, query));
                assert!(large < small * 6, "{small} and {large}: {query}; {view}");
            }
        }
    }
}

#[test]
fn work_for_a_sum_over_a_sorted_view_is_proportional_to_the_tables() {
    let view = "SELECT * FROM (SELECT id, i FROM a ORDER BY id DESC) s";
    let mut databases = [250, 1000].map(|row_count| create_database(row_count, view));
    for condition in
        ["i IS NOT DISTINCT FROM b.i", "i = b.i AND id IN (SELECT id FROM a WHERE i > 0)"]
    {
        let query = format!("SELECT (SELECT sum(id) FROM v WHERE {condition}) FROM b");
        let [small, large] = databases.each_mut().map(|database| measure_work(database, &query));
        assert!(large < small * 6, "{small} and {large}: {query}");
    }
}

#[test]
fn correlated_sorted_view_computes_no_unused_output() {
    let view = "SELECT * FROM (SELECT id, i, 1 / i AS inverse FROM a ORDER BY id DESC) s";
    let mut database = create_database(5, &format!("{view}; CREATE INDEX ON a (i)"));
    let query = "SELECT ARRAY(SELECT id FROM v WHERE i = c.id) FROM c ORDER BY id";
    assert_eq!(database.run_sql(query).unwrap(), ["{1}", "{3,2}", "{5,4}"]);
}

#[test]
fn condition_on_a_nested_sorted_view_guards_a_later_division() {
    let view = "SELECT * FROM (SELECT id, i, 2 / i AS quotient FROM a ORDER BY id DESC) s";
    let mut database = create_database(5, &format!("{view}; CREATE INDEX ON a (i)"));
    for source in [
        "v WHERE i <> 0 AND quotient = 2 / c.id",
        "(SELECT * FROM a ORDER BY id DESC LIMIT 9) s WHERE i = c.id AND 2 / i = 2 / c.id",
    ] {
        let query =
            format!("SELECT ARRAY(SELECT id FROM {source}) FROM c WHERE id > 0 ORDER BY id");
        assert_eq!(database.run_sql(&query).unwrap(), ["{3,2}", "{5,4}"], "{source}");
    }
}

/// Both subqueries have the same source ids, for a table in one and for a view in the other.
#[test]
fn sibling_subqueries_are_planned_separately() {
    let mut database = create_database(5, VIEWS[6]);
    let query = "SELECT (SELECT count(*) FROM c, c d, b WHERE b.i = a.i),
                        (SELECT count(*) FROM c, v WHERE v.i = a.i) FROM a WHERE id = 1";
    assert_eq!(database.run_sql(query).unwrap(), ["9,3"]);
}

#[test]
fn condition_on_a_subquery_guards_a_later_division() {
    for view in ["SELECT DISTINCT i FROM a", "SELECT max(i) AS i FROM a GROUP BY a.i"] {
        let mut database = create_database(9, view);
        let query = "SELECT i FROM v WHERE i <> 0 AND 4 / i > 1 ORDER BY i";
        assert_eq!(database.run_sql(query).unwrap(), ["1", "2"], "{view}");
    }
}

/// The divisor is 0 only in the row of `b` whose `id` is 1, which has no match.
#[test]
fn stored_view_computes_outputs_only_for_matches() {
    let view = "SELECT id, t, 12 / (id - 1) AS quotient, coalesce(abs(n), -1) AS n FROM b";
    let query =
        "SELECT x.id, y.quotient, y.n FROM u x LEFT JOIN v y ON y.id + 0 = x.id + 1 ORDER BY 1";
    let mut databases = [4, 200, 800].map(|row_count| create_database(row_count, view));
    let rows = databases[0].run_sql(query).unwrap();
    assert_eq!(rows, ["1,12,1.0", "2,6,2.0", "3,NULL,NULL", "4,NULL,NULL"]);
    let [_, small, large] = databases.each_mut().map(|database| measure_work(database, query));
    assert!(large < small * 6, "{small} and {large} rows");
}
