//! SQLite's plans for lowered statements.

use celldb_sql_types::Value;

use crate::database::Database;

const SCHEMA: &str = "
    CREATE TYPE status AS ENUM ('pending', 'done');
    CREATE TABLE accounts (id bigint PRIMARY KEY, email varchar(80), code char(3), is_open boolean, token uuid);
    CREATE UNIQUE INDEX by_email ON accounts (lower(email));
    CREATE INDEX by_plain_email ON accounts (email varchar_pattern_ops);
    CREATE INDEX by_code ON accounts (code) WHERE is_open;
    CREATE INDEX by_token ON accounts (token);
    CREATE TABLE payments (key text PRIMARY KEY, account_id integer NOT NULL REFERENCES accounts, amount numeric(12, 2),
        created_at timestamptz NOT NULL, settled_at timestamptz, state status, kind varchar(8), details jsonb);
    CREATE INDEX by_account ON payments (account_id, created_at);
    CREATE INDEX by_amount ON payments (amount);
    CREATE INDEX by_settlement ON payments (kind, settled_at DESC);
    CREATE INDEX by_pending ON payments (created_at) WHERE state = 'pending' AND kind IN ('card', 'bank');
    CREATE TABLE refunds (id integer, account_id bigint, state text CHECK (state IN ('new', 'sent')), note text);
    CREATE INDEX by_refunded_account ON refunds (account_id, id);
    CREATE INDEX by_state ON refunds (state);
    CREATE INDEX by_order ON payments ((details ->> 'order'));
    CREATE VIEW large_payments AS SELECT * FROM payments WHERE amount IS NOT NULL";

/// Returns the table accesses and sorts of the plan, with the names of the catalog.
fn explain(database: &Database, sql: &str) -> String {
    let plan = database.compile(sql).unwrap();
    let mut steps = Vec::new();
    for text in plan.get_sqlite_queries() {
        steps.extend(
            list_steps(database, text)
                .iter()
                .filter_map(|step| summarize_step(database, text, step)),
        );
    }
    steps.join(", ")
}

fn list_steps(database: &Database, sqlite_text: &str) -> Vec<String> {
    let sqlite = database.connection.get_sqlite();
    let mut statement = sqlite.prepare(&format!("EXPLAIN QUERY PLAN {sqlite_text}")).unwrap();
    statement.raw_query().mapped(|row| row.get(3)).map(Result::unwrap).collect()
}

fn summarize_step(database: &Database, sqlite_text: &str, step: &str) -> Option<String> {
    if step.starts_with("USE TEMP B-TREE") {
        return Some("sort".to_owned());
    }
    if step.starts_with("SCAN m") {
        return Some("probe".to_owned());
    }
    let words: Vec<_> = step.split(' ').collect();
    let [access @ ("SCAN" | "SEARCH"), alias, ..] = words[..] else { return None };
    let is_scanned = |table: &&celldb_sql::catalog::Table| {
        sqlite_text.contains(&format!("t{} AS {alias}", table.id))
    };
    let table = database.catalog.get_tables().find(is_scanned)?;
    let index = table.indexes.iter().find(|index| {
        words.contains(&&*format!("i{}", index.id))
            || (table.is_rowid_index(index) && step.contains("PRIMARY KEY"))
    });
    let access =
        if step.contains("AUTOMATIC") { "index".to_owned() } else { access.to_lowercase() };
    Some(format!("{access} {}", index.map_or(&table.name, |index| &index.name)))
}

fn assert_plans(cases: &[(&str, &str)]) {
    let database = Database::new(SCHEMA);
    let actual: Vec<_> = cases.iter().map(|&(sql, _)| (sql, explain(&database, sql))).collect();
    let expected: Vec<_> = cases.iter().map(|&(sql, plan)| (sql, plan.to_owned())).collect();
    let differences: Vec<_> = actual.iter().filter(|case| !expected.contains(case)).collect();
    assert!(differences.is_empty(), "unexpected plans: {differences:#?}");
}

#[test]
fn searches_by_key() {
    assert_plans(&[
        ("SELECT * FROM accounts WHERE id = $1", "search accounts_pkey"),
        ("SELECT * FROM accounts WHERE id = $1::smallint FOR UPDATE", "search accounts_pkey"),
        ("SELECT * FROM accounts WHERE id = ANY ($1)", "search accounts_pkey"),
        (
            "SELECT * FROM accounts WHERE id = ANY (ARRAY(SELECT account_id FROM payments WHERE key = $1))",
            "search accounts_pkey, search payments_pkey",
        ),
        ("SELECT * FROM accounts WHERE token = $1", "search by_token"),
        ("SELECT * FROM accounts WHERE email = $1::text", "search by_plain_email"),
        ("SELECT * FROM payments WHERE $1 = key", "search payments_pkey"),
        ("SELECT * FROM payments WHERE key IN ('a', $1)", "search payments_pkey"),
        ("SELECT * FROM payments WHERE key = ANY ($1)", "search payments_pkey"),
        ("SELECT * FROM payments WHERE account_id = $1::bigint", "search by_account"),
        ("SELECT * FROM payments WHERE amount = 5", "search by_amount"),
        ("SELECT * FROM payments WHERE amount IS NULL", "search by_amount"),
        (
            "SELECT * FROM payments WHERE key = $1 OR amount = $2",
            "search payments_pkey, search by_amount",
        ),
        ("SELECT * FROM large_payments WHERE key = $1", "search payments_pkey"),
    ]);
}

#[test]
fn searches_ranges() {
    assert_plans(&[
        ("SELECT * FROM payments WHERE amount BETWEEN 1 AND $1", "search by_amount"),
        ("SELECT * FROM payments WHERE key LIKE 'ab%'", "search payments_pkey"),
        ("SELECT * FROM accounts WHERE email::text LIKE $1", "search by_plain_email"),
        ("SELECT * FROM payments WHERE key LIKE '%b'", "scan payments"),
        ("SELECT max(amount) FROM payments", "search by_amount"),
        ("SELECT min(created_at) FROM payments WHERE account_id = 1", "search by_account"),
    ]);
}

#[test]
fn reads_in_index_order() {
    assert_plans(&[
        (
            "SELECT * FROM payments WHERE account_id = $1 ORDER BY created_at DESC LIMIT 20",
            "search by_account",
        ),
        (
            "SELECT * FROM payments WHERE account_id = $1 AND created_at > now() - interval '1 day' ORDER BY created_at",
            "search by_account",
        ),
        (
            "SELECT * FROM payments WHERE (account_id, created_at) > ($1, $2) ORDER BY account_id, created_at LIMIT $3",
            "search by_account",
        ),
        ("SELECT * FROM payments WHERE (kind, settled_at) < ($1, $2)", "search by_settlement"),
        (
            "SELECT * FROM payments WHERE kind = $1 ORDER BY settled_at DESC LIMIT 5",
            "search by_settlement",
        ),
        (
            "SELECT * FROM payments WHERE kind > 'a' AND settled_at IS NOT NULL ORDER BY kind, settled_at DESC",
            "search by_settlement",
        ),
        ("SELECT key FROM payments ORDER BY amount LIMIT 5", "scan by_amount"),
        (
            "SELECT * FROM payments ORDER BY key DESC LIMIT 1 FOR UPDATE SKIP LOCKED",
            "scan payments_pkey",
        ),
        ("SELECT account_id, count(*) FROM payments GROUP BY 1 ORDER BY 1", "scan by_account"),
        ("SELECT DISTINCT amount FROM payments", "scan by_amount"),
    ]);
}

#[test]
fn matches_partial_and_expression_indexes() {
    assert_plans(&[
        ("SELECT * FROM accounts WHERE lower(email) = lower($1)", "search by_email"),
        ("SELECT * FROM accounts WHERE code = $1 AND is_open", "search by_code"),
        ("SELECT * FROM accounts WHERE code = $1 AND is_open = true", "search by_code"),
        ("SELECT * FROM accounts WHERE code = $1", "scan accounts"),
        ("SELECT * FROM accounts WHERE is_open ORDER BY code LIMIT 1", "scan by_code"),
        ("SELECT * FROM accounts WHERE is_open", "scan by_code"),
        // A known weakness: `by_pending` would need no sort, but SQLite prefers any index search.
        (
            "SELECT * FROM payments WHERE kind IN ('card', 'bank') AND state = 'pending' ORDER BY created_at LIMIT 1",
            "search by_settlement, sort",
        ),
        ("SELECT * FROM payments WHERE details ->> 'order' = $1", "search by_order"),
        (
            "SELECT * FROM payments WHERE kind IN ('card', 'bank') AND state = 'pending' AND created_at = $1",
            "search by_pending",
        ),
    ]);
}

#[test]
fn prefers_other_indexes_to_one_on_a_status() {
    assert_plans(&[
        (
            "SELECT * FROM refunds WHERE state = $1 AND account_id = $2",
            "search by_refunded_account",
        ),
        (
            "SELECT * FROM refunds WHERE state = $1 AND account_id BETWEEN 1 AND 5",
            "search by_refunded_account",
        ),
        ("SELECT * FROM refunds WHERE state = $1", "search by_state"),
        ("SELECT * FROM refunds WHERE state IN ($1, $2)", "search by_state"),
    ]);
}

#[test]
fn joins_through_indexes() {
    assert_plans(&[
        (
            "SELECT * FROM payments WHERE account_id = (SELECT id FROM accounts WHERE token = $1)",
            "search by_account, search by_token",
        ),
        (
            "SELECT * FROM payments WHERE account_id IN (SELECT id FROM accounts WHERE token = $1)",
            "search by_account, search by_token",
        ),
        (
            "SELECT * FROM accounts a JOIN payments p ON p.key = a.email WHERE id = 1",
            "search accounts_pkey, search payments_pkey",
        ),
        (
            "SELECT * FROM accounts JOIN payments ON account_id = id WHERE key = $1",
            "search payments_pkey, search accounts_pkey",
        ),
        (
            "SELECT * FROM accounts LEFT JOIN payments ON account_id = id WHERE id = $1",
            "search accounts_pkey, search by_account",
        ),
        (
            "SELECT * FROM payments JOIN unnest($1::text[]) AS keys (key) USING (key)",
            "search payments_pkey",
        ),
        (
            "SELECT (SELECT sum(amount) FROM payments WHERE account_id = id) FROM accounts",
            "scan by_token, search by_account",
        ),
        (
            "SELECT (SELECT email FROM accounts WHERE id = account_id) FROM payments WHERE key = $1",
            "search payments_pkey, search accounts_pkey",
        ),
    ]);
}

#[test]
fn builds_hash_tables_instead_of_repeating_scans() {
    assert_plans(&[
        (
            "SELECT note FROM generate_series(1, 99) n LEFT JOIN refunds ON note = n::text",
            "probe, scan refunds, search refunds, search refunds",
        ),
        (
            "SELECT note FROM generate_series(1, 99) n LEFT JOIN refunds ON length(note) = n",
            "probe, scan refunds, search refunds, search refunds",
        ),
    ]);
}

#[test]
fn finds_rows_to_modify_through_indexes() {
    assert_plans(&[
        ("UPDATE payments SET amount = amount + 1 WHERE key = $1", "search payments_pkey"),
        ("DELETE FROM payments WHERE account_id = $1", "search by_account"),
        (
            "UPDATE accounts SET code = new.code FROM (VALUES (1, 'a'), (2, 'b')) new (id, code) WHERE new.id = accounts.id",
            "search accounts_pkey",
        ),
        (
            "UPDATE payments SET state = 'done' WHERE key = (SELECT key FROM payments WHERE account_id = 1 ORDER BY created_at LIMIT 1 FOR UPDATE SKIP LOCKED)",
            "search payments_pkey, search by_account",
        ),
        (
            "WITH next AS (SELECT key FROM payments WHERE account_id = 1 LIMIT 9 FOR UPDATE) DELETE FROM payments USING next WHERE next.key = payments.key",
            "search by_account, search payments_pkey",
        ),
    ]);
}

/// Expression indexes on disk hold descriptors, and match queries only by their text.
#[test]
fn descriptors_keep_their_format() {
    let database =
        Database::new("CREATE TABLE payments (key text PRIMARY KEY, note text, amount numeric)");
    let plan = database.compile("SELECT amount * 2 FROM payments WHERE key = $1").unwrap();
    let expected = "SELECT call('operator * 1700,1700 1700 ', s2.c3, '2') AS column1 FROM t16384 AS s2 WHERE (s2.c1 = ?1)";
    assert_eq!(plan.get_sqlite_queries(), [expected]);
}

#[test]
fn reads_extremes_from_the_ends_of_an_index() {
    assert_plans(&[
        ("SELECT min(amount), max(amount) FROM payments", "search by_amount, search by_amount"),
        (
            "SELECT max(created_at) - min(created_at) FROM payments WHERE account_id = $1",
            "search by_account, search by_account",
        ),
        ("SELECT min(amount), max(details ->> 'x') FROM payments", "scan payments"),
    ]);
    let mut database = Database::new(
        "CREATE TABLE t (k integer, n numeric); CREATE INDEX ON t (k, n);
         INSERT INTO t VALUES (1, NULL), (1, 10), (1, 9.5), (2, NULL), (3, -1)",
    );
    let query =
        "SELECT (SELECT array[min(n), max(n)] FROM t WHERE k = s) FROM generate_series(1, 4) s";
    assert_eq!(database.run(query).unwrap(), ["{9.5,10}", "{NULL,NULL}", "{-1,-1}", "{NULL,NULL}"]);
    assert_eq!(explain(&database, "SELECT max(n) FROM t WHERE k = 1"), "search t_k_n_idx");
}

#[test]
fn searches_a_table_of_a_right_or_full_join() {
    let mut database = Database::new(
        "CREATE TABLE a (k text, n integer); INSERT INTO a VALUES ('x', 1), ('y', 2), (NULL, 3);
         CREATE TABLE b (k text, n integer);
         INSERT INTO b VALUES ('x', 4), ('x', 5), ('z', 6), (NULL, 7), ('y', 0)",
    );
    let right_rows = ["1,4", "1,5", "NULL,0", "NULL,6", "NULL,7"];
    let full_rows = ["1,4", "1,5", "2,NULL", "3,NULL", "NULL,0", "NULL,6", "NULL,7"];
    for (kind, expected_rows) in [("RIGHT", &right_rows[..]), ("FULL", &full_rows)] {
        for right in ["b", "(SELECT DISTINCT * FROM b) b"] {
            let query = format!(
                "SELECT a.n, b.n FROM a {kind} JOIN {right} ON a.k = b.k AND a.n < b.n ORDER BY 1, 2"
            );
            assert_eq!(database.run(&query).unwrap(), expected_rows, "{query}");
            let plan = explain(&database, &query);
            assert!(plan.contains("probe"), "{query}: {plan}");
        }
    }
}

#[test]
fn searches_by_an_optional_filter_that_has_a_value() {
    let mut database = Database::new(
        "CREATE TABLE t (id integer PRIMARY KEY, k integer); INSERT INTO t VALUES (1, 5), (2, 0), (3, 6)",
    );
    let query = "SELECT id FROM t WHERE ($1::integer IS NULL OR id = $1) AND (k > $2 OR $2 IS NULL OR k = 0)";
    let plan = database.compile(query).unwrap();
    for (parameters, expected_ids) in [
        ([Value::Null, Value::Null], &["1", "2", "3"][..]),
        ([Value::Null, Value::Int(5)], &["2", "3"]),
        ([Value::Int(1), Value::Null], &["1"]),
        ([Value::Int(1), Value::Int(5)], &[]),
    ] {
        assert_eq!(database.execute(&plan, &parameters).unwrap(), expected_ids, "{parameters:?}");
    }
    // A scan would divide by the zero in another row.
    let plan =
        database.compile("DELETE FROM t WHERE 30 / k > 0 AND ($1::integer IS NULL OR id = $1)");
    database.execute(&plan.unwrap(), &[Value::Int(3)]).unwrap();
    let plan = database.compile("SELECT id FROM t WHERE 30 / k > 0 AND id = coalesce($1, id)");
    assert_eq!(database.execute(&plan.unwrap(), &[Value::Int(1)]).unwrap(), ["1"]);
    assert_eq!(database.run("SELECT id FROM t").unwrap(), ["1", "2"]);
}

#[test]
fn avoids_a_scan_for_each_row_around_a_subquery() {
    let exists = "EXISTS (SELECT FROM accounts WHERE id = account_id AND token = $1)";
    let (by_token, by_key) = (
        format!("SELECT * FROM payments WHERE {exists}"),
        format!("SELECT * FROM payments WHERE key = $2 AND {exists}"),
    );
    assert_plans(&[
        (&by_token, "search by_account, search by_token, search by_token"),
        (&by_key, "search payments_pkey, search by_token"),
        (
            "SELECT (SELECT count(*) FROM large_payments WHERE key = note) FROM refunds",
            "scan refunds, search payments_pkey",
        ),
    ]);
    let database = Database::new(SCHEMA);
    for source in ["notes", "(SELECT note FROM refunds WHERE id > 0) s"] {
        let query = format!(
            "WITH notes AS (SELECT note FROM refunds) SELECT FROM payments WHERE NOT EXISTS (SELECT FROM {source} WHERE note = key)"
        );
        let expected_plan = "scan payments_pkey, probe, scan refunds, search refunds";
        assert_eq!(explain(&database, &query), expected_plan, "{query}");
    }
}

#[test]
fn rewritten_subqueries_keep_their_results() {
    let mut database = Database::new(
        "CREATE TABLE a (id integer PRIMARY KEY, k integer NOT NULL, n integer); CREATE INDEX ON a (k);
         INSERT INTO a VALUES (1, 2, NULL), (2, 2, 5), (3, 1, 5), (4, 9, 6)",
    );
    for (condition, expected_ids) in [
        ("EXISTS (SELECT FROM a b WHERE b.id = a.k AND b.k = 2)", &["1", "2", "3"][..]),
        ("EXISTS (SELECT FROM a b WHERE b.id = a.k AND b.k = 2 AND b.n = a.n)", &["2"]),
        ("EXISTS (SELECT FROM (SELECT n AS m FROM a) b WHERE m = a.n)", &["2", "3", "4"]),
        ("(id, k) NOT IN (SELECT k, id FROM a)", &["1", "3", "4"]),
        ("(k, n) NOT IN (SELECT k, 5 FROM a WHERE id = 2)", &["3", "4"]),
    ] {
        let query = format!("SELECT id FROM a WHERE {condition} ORDER BY id");
        assert_eq!(database.run(&query).unwrap(), expected_ids, "{query}");
    }
}
