//! Hash joins return what nested loops return.

use crate::database::Database;

/// Every column has duplicates and nulls, and equal values whose stored forms differ.
const TABLES: &str = "
    CREATE TABLE a (id integer PRIMARY KEY, i integer, t text, n numeric, f float8, c char(4), v interval);
    INSERT INTO a SELECT id, nullif(id * 7 % 11, 3), nullif(chr(65 + id * 5 % 13), 'C'),
        round(nullif(id % 9, 2), id % 3), (id % 4 - 1) * (id % 3)::float8, repeat('x', id % 3),
        make_interval(days => id % 3, hours => id % 2 * 24)
    FROM generate_series(1, 40) id;
    CREATE TABLE b (LIKE a);
    INSERT INTO b SELECT id, i + 2, t, round(n, 1), -f, c, v FROM a WHERE id % 3 > 0;
    CREATE TABLE empty (LIKE a)";

const CONDITIONS: [&str; 10] = [
    "a.i = b.i",
    "b.t = a.t AND b.id > 9",
    "a.n = b.n",
    "a.f = b.f",
    "a.c = b.c AND a.id < b.id",
    "a.v = b.v",
    "a.i = b.i AND a.t = b.t",
    "a.i = b.n",
    "lower(a.t) = lower(b.t)",
    "b.i <> 4 AND a.i + 1 = 12 / (b.i - 4)",
];

const QUERIES: [&str; 11] = [
    "SELECT a.id, b.id FROM a JOIN b ON ?",
    "SELECT a.id, b.id FROM a JOIN b ON ? WHERE b.id % 5 > 0 AND b.f IS NOT NULL",
    "SELECT a.id, b.id FROM a LEFT JOIN b ON ?",
    "SELECT a.id, 0 FROM a LEFT JOIN b ON ? WHERE b.id IS NULL",
    "SELECT a.id, b.id FROM a RIGHT JOIN b ON ? WHERE a.id IS NULL OR b.id > 5",
    "SELECT a.id, b.id FROM a FULL JOIN b ON ?",
    "SELECT a.id, b.id FROM a FULL JOIN empty b ON ?",
    "SELECT a.id, b.id * 100 + c.id FROM b c FULL JOIN a ON c.id = a.i FULL JOIN b ON ?",
    "SELECT id, NOT EXISTS (SELECT FROM b WHERE ?) FROM a",
    "SELECT id, (SELECT sum(b.id * c.id) FROM b c JOIN b ON b.t = c.t WHERE ?) FROM a",
    "SELECT a.id, x.id FROM a, LATERAL (SELECT b.id FROM b WHERE ? ORDER BY b.id LIMIT 2) x",
];

fn count_hash_joins(database: &Database, query: &str) -> usize {
    let plan = database.compile(query).unwrap();
    plan.get_sqlite_queries().concat().matches("probe_hash_table").count()
}

#[test]
fn returns_the_rows_of_nested_loops() {
    let mut database = Database::new(TABLES);
    for (template, condition) in
        QUERIES.iter().flat_map(|query| CONDITIONS.map(|condition| (query, condition)))
    {
        let [hashed, nested] = [condition.to_owned(), format!("({condition}) IS TRUE")]
            .map(|condition| format!("{} ORDER BY 1, 2", template.replace('?', &condition)));
        assert!(count_hash_joins(&database, &hashed) > 0, "{hashed}");
        assert_eq!(database.run(&hashed).unwrap(), database.run(&nested).unwrap(), "{hashed}");
    }
}

#[test]
fn hashes_the_state_before_a_modification() {
    let mut database = Database::new(
        "CREATE TABLE t (k integer, n integer); INSERT INTO t VALUES (1, 1), (1, 2), (2, 4)",
    );
    let update = "UPDATE t SET k = 2, n = (SELECT sum(n) FROM t u WHERE u.k = t.k) RETURNING n";
    assert_eq!(database.run(update).unwrap(), ["3", "3", "4"]);
    assert_eq!(database.run(update).unwrap(), ["10", "10", "10"]);
}

#[test]
fn leaves_indexed_conditions_to_sqlite() {
    let database = Database::new(&format!("{TABLES}; CREATE INDEX ON b (t, i)"));
    for (query, expected_count) in [
        ("SELECT FROM a LEFT JOIN b ON a.t = b.t AND a.f = b.f", 0),
        ("SELECT FROM a LEFT JOIN b ON a.i = b.i AND b.t = 'A'", 0),
        ("SELECT FROM a LEFT JOIN b ON a.i = b.i", 1),
        ("SELECT FROM a LEFT JOIN b ON a.id = b.f::integer WHERE b.t = 'A'", 0),
        ("SELECT FROM a JOIN b ON a.id = b.id", 0),
        ("SELECT FROM b WHERE EXISTS (SELECT FROM a WHERE a.i = b.i AND a.id > b.id)", 1),
        (
            "SELECT FROM b WHERE EXISTS (SELECT FROM a WHERE a.i = b.i AND a.id BETWEEN b.id AND b.id + 2)",
            0,
        ),
        ("SELECT (SELECT n FROM a WHERE a.i = b.i ORDER BY id DESC LIMIT 1) FROM b", 0),
        ("SELECT (SELECT n FROM a WHERE a.i = b.i ORDER BY f DESC LIMIT 1) FROM b", 1),
    ] {
        assert_eq!(count_hash_joins(&database, query), expected_count, "{query}");
    }
}
