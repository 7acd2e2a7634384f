//! Grouping with a hash table, compared with SQLite's sort, which a volatile query always uses.

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TYPE level AS ENUM ('low', 'high');
    CREATE TABLE t (id integer PRIMARY KEY, n integer, amount numeric, code bpchar, level level,
                    ratio float8, note text);
    INSERT INTO t
    SELECT i, nullif(i % 7, 3), round(i % 5 * 1.0, i % 3), 'c' || i % 3 || repeat(' ', i % 2),
           (ARRAY['low', 'high'])[i % 3]::level, (ARRAY['NaN', '0', '-0', '2'])[i % 5]::float8, md5(i::text)
    FROM generate_series(1, 500) i";

fn is_hashed(database: &Database, query: &str) -> bool {
    format!("{:?}", database.compile(query).unwrap()).contains("HashGrouping")
}

#[test]
fn hashing_gives_the_rows_of_sorting() {
    let mut database = Database::new(SCHEMA);
    for query in [
        "SELECT n, count(*), count(level), sum(amount), avg(id), min(note), max(note) FROM t GROUP BY n",
        "SELECT amount, code, count(*) FROM t GROUP BY 1, 2",
        "SELECT n, min(level), max(level), max(ratio), min(amount), max(code) FROM t GROUP BY n",
        "SELECT level, ratio, count(*) FROM t GROUP BY 1, 2",
        "SELECT id, note, count(*) FROM t GROUP BY id",
        "SELECT n + 1, (n + 1) * sum(id) FROM t GROUP BY n + 1 HAVING count(*) > 71",
        "SELECT code, sum(id / n) FILTER (WHERE n <> 0), count(*) FILTER (WHERE n > 4) FROM t GROUP BY 1",
        "SELECT n, rank() OVER (ORDER BY sum(id)), sum(count(*)) OVER () FROM t GROUP BY n ORDER BY n",
        "SELECT DISTINCT count(*) FROM t GROUP BY n ORDER BY 1",
        "SELECT 2::bigint, n % 4, sum(id) FROM t GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 2 OFFSET 2",
        "WITH c AS (SELECT n FROM t) SELECT n, bool_or(n > 2) FROM c GROUP BY n",
        "SELECT n, count(*) FROM t WHERE id < 0 GROUP BY n",
        "SELECT n, level, sum(id), grouping(n, level) FROM t GROUP BY CUBE (n, level)",
        "SELECT id, total FROM t LEFT JOIN (SELECT n, sum(id) AS total FROM t GROUP BY n) s USING (n)",
        "WITH c AS (SELECT n, count(*) FROM t GROUP BY n), d AS (SELECT count, max(n) FROM c GROUP BY 1) SELECT * FROM c FULL JOIN d USING (count)",
        "WITH RECURSIVE c AS (SELECT n, count(*) FROM t GROUP BY n UNION SELECT n - 1, count FROM c WHERE n > 0) SELECT * FROM c",
        "SELECT n FROM t GROUP BY n EXCEPT (WITH c AS (SELECT id FROM t) SELECT id % 3 FROM c GROUP BY 1)",
        "SELECT * FROM (SELECT 1 / n FROM t GROUP BY 1) s LIMIT 0",
        "SELECT n, n, sum(n), count(*) FILTER (WHERE n > 1), max(n) FILTER (WHERE n > 1) FROM t GROUP BY 1, 2",
        "SELECT count(*), sum(amount), avg(amount), min(amount), max(amount) FROM t WHERE n > 1",
        "SELECT count(*), count(n), sum(n), avg(n), min(note) FROM t WHERE id < 0",
        "SELECT count(n), sum(n), avg(n) FROM t HAVING count(*) < 0",
        "SELECT count(n), sum(n) FILTER (WHERE n <> 0), max(n), sum(9 / n) FILTER (WHERE n <> 0) FROM t",
        "SELECT DISTINCT ON (n) * FROM t ORDER BY n, ratio DESC, level, id",
    ] {
        let sorted_query = format!(
            "SELECT * FROM ({query}) s (a) WHERE clock_timestamp() IS NOT NULL OR a IS NULL"
        );
        assert!(is_hashed(&database, query), "{query}");
        assert!(!is_hashed(&database, &sorted_query), "{sorted_query}");
        let mut run_query = |query: &str| {
            let mut rows = database.run(query).unwrap();
            rows.sort();
            rows
        };
        assert_eq!(run_query(query), run_query(&sorted_query), "{query}");
    }
}

#[test]
fn distinct_on_gives_the_first_rows_of_a_window() {
    let mut database = Database::new(SCHEMA);
    let outputs = "n, amount, code, level, ratio, to_jsonb(note), ARRAY[level], ROW(level, code)";
    for (keys, order) in [
        ("n", "id DESC"),
        ("amount, code", "ratio DESC, id"),
        ("ratio", "level NULLS FIRST, n DESC NULLS LAST, note"),
        ("level, id % 4", "amount, id"),
    ] {
        let numbered =
            format!("SELECT *, row_number() OVER (PARTITION BY {keys} ORDER BY {order}) FROM t");
        let expected =
            format!("SELECT {outputs} FROM ({numbered}) s WHERE row_number = 1 ORDER BY {keys}");
        let query =
            format!("SELECT DISTINCT ON ({keys}) {outputs} FROM t ORDER BY {keys}, {order}");
        assert_eq!(database.run(&query).unwrap(), database.run(&expected).unwrap(), "{query}");
    }
}

#[test]
fn too_many_groups_are_sorted_instead() {
    let mut database = Database::new(SCHEMA);
    let query = "SELECT n / 2, count(*) FROM generate_series(0, 199999) n GROUP BY 1 ORDER BY 1";
    let rows = database.run(query).unwrap();
    let expected_rows = database.run("SELECT n, 2 FROM generate_series(0, 99999) n").unwrap();
    assert!(rows == expected_rows);
}
