//! The rows that ordinary statements read in a tenant with skewed columns.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_planner::PlanOptions;

pub fn create_tenant(payment_count: usize) -> TestSession {
    TestSession::new(
        &include_str!("tenant_schema.sql").replace(":count", &payment_count.to_string()),
    )
}

fn parse_number(line: &str, prefix: &str) -> Option<u64> {
    line.split_once(prefix)?.1.split([' ', ')']).next()?.parse().ok()
}

/// A search that finds nothing counts as one row.
pub fn count_read_rows(plan: &[String]) -> u64 {
    let (mut total, mut scan_count) = (0, 0);
    for line in plan {
        if let Some((row_count, start_count)) =
            parse_number(line, "actual rows=").zip(parse_number(line, "loops="))
        {
            scan_count = if line.contains("Seq Scan") || line.contains("Index Scan") {
                start_count
            } else {
                0
            };
            total += scan_count * row_count.max(1);
        }
        total += scan_count * parse_number(line, "Removed by Filter: ").unwrap_or(0);
    }
    total
}

/// Each line of the file has the most rows that a statement may read, and the statement.
#[test]
fn reads_few_rows_despite_skew() {
    let mut session = create_tenant(24_000);
    let mut failures = Vec::new();
    for line in include_str!("tenant_queries.txt").lines() {
        let (max_row_count, statement) = line.split_once(": ").unwrap();
        let plan = session.query_rows(&format!("EXPLAIN (ANALYZE, TIMING OFF) {statement}"));
        let row_count = count_read_rows(&plan);
        if !(1..=max_row_count.parse().unwrap()).contains(&row_count) {
            failures.push(format!("read {row_count} rows instead of {line}\n{}", plan.join("\n")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn reads_system_relations_by_key() {
    let mut session = TestSession::new("CREATE TABLE t (id serial PRIMARY KEY, name text UNIQUE)");
    for (query, expected) in [
        (
            "SELECT attname, adnum FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
             WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum",
            ["id,1", "name,NULL"],
        ),
        ("SELECT conname FROM pg_constraint WHERE conrelid = 't'::regclass AND contype IN ('p', 'u') ORDER BY 1", ["t_name_key", "t_pkey"]),
        (
            "SELECT i.relname FROM pg_index JOIN pg_class i ON i.oid = indexrelid JOIN pg_class c ON c.oid = indrelid
             WHERE c.relname = 't' ORDER BY 1",
            ["t_name_key", "t_pkey"],
        ),
("SELECT relname FROM pg_class WHERE relname IN ('t', 't_pkey', 't', 'u') ORDER BY 1", ["t", "t_pkey"]),
    ] {
        assert_eq!(session.query_rows(query), expected);
        let plan = session.query_rows(&format!("EXPLAIN {query}")).join("\n");
        assert_eq!(plan.matches("Function Scan").count(), plan.matches("Arguments:").count(), "{plan}");
    }
}

/// The zones skip an hour, repeat one, and skip a whole day.
#[test]
fn searches_local_times_by_absolute_ones() {
    for (zone, day) in [
        ("Europe/Berlin", "2024-03-31"),
        ("America/Havana", "2024-11-03"),
        ("Pacific/Apia", "2011-12-30"),
    ] {
        let mut session = TestSession::new(&format!(
            "SET TIME ZONE '{zone}'; CREATE TABLE t (time timestamp, day date); CREATE INDEX ON t (time); CREATE INDEX ON t (day);
             INSERT INTO t SELECT time, time FROM generate_series(-150, 150) n,
                 LATERAL (SELECT timestamp '{day}' + n * interval '30 min') times (time)"
        ));
        for comparison in ["time >=", "time <", "day >=", "day <="] {
            let query = format!(
                "SELECT (SELECT count(*) FROM t WHERE {comparison} timestamptz '{day}Z' + n * interval '15 min') FROM generate_series(-200, 200) n"
            );
            session.plan_options =
                PlanOptions { enable_index_scan: false, ..PlanOptions::default() };
            let expected = session.query_rows(&query);
            session.plan_options =
                PlanOptions { enable_sequential_scan: false, ..PlanOptions::default() };
            assert!(
                session.query_rows(&format!("EXPLAIN {query}")).concat().contains("local_bound"),
                "{query}"
            );
            assert_eq!(session.query_rows(&query), expected, "{zone}: {query}");
        }
    }
}

#[test]
fn searches_row_ids_after_the_keys_among_stored_and_written_rows() {
    let mut session = TestSession::new(
        "CREATE TABLE t (id bigint PRIMARY KEY, kind int); CREATE INDEX ON t (kind DESC);
         INSERT INTO t SELECT n, nullif(n % 3, 2) FROM generate_series(1, 600, 2) n",
    );
    session.query_rows(
        "BEGIN; INSERT INTO t SELECT n, nullif(n % 3, 2) FROM generate_series(2, 600, 2) n;
         INSERT INTO t VALUES (9223372036854775807, 1), (-9223372036854775808, 1)",
    );
    let bounds = ["300", "301", "304", "9223372036854775807", "-9223372036854775808"];
    for keys in ["kind = 1", "kind IS NULL", "kind IN (0, 1)"] {
        for (operator, bound) in ["<", "<=", ">", ">="]
            .into_iter()
            .flat_map(|operator| bounds.map(|bound| (operator, bound)))
        {
            for order in ["kind DESC, id", "kind, id DESC"] {
                let query = format!(
                    "SELECT id FROM t WHERE {keys} AND id {operator} {bound} ORDER BY {order} LIMIT 5"
                );
                session.plan_options.enable_index_scan = false;
                let expected = session.query_rows(&query);
                session.plan_options.enable_index_scan = true;
                assert_eq!(session.query_rows(&query), expected, "{query}");
            }
        }
    }
}

#[test]
fn skips_an_offset_across_ranges() {
    let mut session = TestSession::new(
        "CREATE TABLE t (id int PRIMARY KEY, kind int); CREATE INDEX ON t (kind);
         INSERT INTO t SELECT n, n / 10 FROM generate_series(0, 99) n",
    );
    session.plan_options.enable_sequential_scan = false;
    for offset in 0..32 {
        let query =
            format!("SELECT id FROM t WHERE kind IN (1, 2, 3) ORDER BY kind, id OFFSET {offset}");
        let expected = Vec::from_iter((10 + offset..40).map(|id| id.to_string()));
        assert_eq!(session.query_rows(&query), expected);
    }
}

#[test]
fn ends_a_ranking_after_all_peers() {
    let mut session = TestSession::new("");
    for (function, counts) in [("rank", [0, 2, 2, 5, 5]), ("dense_rank", [0, 2, 5, 8, 10])] {
        for (bound, expected) in counts.into_iter().enumerate() {
            let query = format!(
                "SELECT count(*) FROM (SELECT {function}() OVER (ORDER BY n / 3) AS position
                 FROM generate_series(1, 10) n) ranked WHERE position <= {bound}"
            );
            assert_eq!(session.query_rows(&query), [expected.to_string()], "{query}");
        }
    }
}

#[test]
fn searches_prefixes_without_losing_matches() {
    let mut session = TestSession::new(
        r"CREATE TABLE t (name text PRIMARY KEY);
          INSERT INTO t VALUES (''), ('a'), ('ab'), ('abb'), ('abc'), ('ac'), ('a%'), ('a\'), ('aé'), ('b'), ('cab')",
    );
    let patterns = [
        "^ab",
        "^ab*",
        "^ab?c",
        "^ab{0,1}$",
        "^ab+",
        "^ab|b",
        "^(?:ab)?$",
        "^(?:a)?(b)$",
        "^aé?",
        r"^a\\",
        "^a%",
        "ab",
    ];
    let tests = patterns
        .map(|pattern| format!("name ~ '{pattern}'"))
        .into_iter()
        .chain(["", "a%", r"a\", "a_"].map(|prefix| format!("starts_with(name, '{prefix}')")))
        .chain(["ab*", "a_", "ab|b"].map(|pattern| format!("name SIMILAR TO '{pattern}'")));
    for test in tests {
        let [expected, actual] = [false, true].map(|has_index| {
            session.plan_options = PlanOptions {
                enable_index_scan: has_index,
                enable_sequential_scan: !has_index,
                ..PlanOptions::default()
            };
            session.query_rows(&format!("SELECT name FROM t WHERE {test} ORDER BY 1"))
        });
        assert_eq!(actual, expected, "{test}");
    }
}

/// Each bounded query must also have the answer of a plan without indexes.
#[test]
fn seeks_past_constant_keys_and_by_expressions() {
    let mut session = TestSession::new(
        "CREATE TABLE postings (id int PRIMARY KEY, currency text, tenant int, loan int, code text);
         INSERT INTO postings SELECT n, CASE WHEN n % 7 > 0 THEN 'USD' END, nullif(n % 3, 0), n / 20,
             CASE WHEN n % 9 > 0 THEN 'C' || n END FROM generate_series(1, 20000) n;
         CREATE INDEX ON postings (tenant DESC, currency, loan);
         ALTER TABLE postings ADD sequence int;
         UPDATE postings SET sequence = id;
         CREATE INDEX ON postings (sequence);
         CREATE INDEX ON postings (lower(code))",
    );
    for query in [
        "SELECT id FROM postings WHERE loan = 70 ORDER BY id",
        "SELECT id FROM postings WHERE loan > 998 ORDER BY tenant, currency DESC, loan DESC, id",
        "SELECT id FROM postings WHERE loan IN (3, 900) ORDER BY id",
        "SELECT min(lower(code)), max(lower(code)), max(id) FROM postings",
        "SELECT count(code) FROM postings, (SELECT max(id) - 20 AS first FROM postings) bound
         WHERE sequence >= first AND loan > 3",
    ] {
        let plan = session.query_rows(&format!("EXPLAIN (ANALYZE, TIMING OFF) {query}"));
        assert!(count_read_rows(&plan) < 100, "{}", plan.join("\n"));
        let actual = session.query_rows(query);
        session.plan_options.enable_index_scan = false;
        assert_eq!(actual, session.query_rows(query), "{query}");
        session.plan_options.enable_index_scan = true;
    }
}
