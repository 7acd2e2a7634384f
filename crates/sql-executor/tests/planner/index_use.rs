//! The conditions and orders that an index can serve.

use celldb_sql_executor::testing::TestSession;
use celldb_sql_planner::{ExplainOptions, PlanOptions, explain_plan};

use crate::variants::plan_without_statistics;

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

/// Each statement, and the indexes that it uses.
const CASES: &[(&str, &str)] = &[
    ("SELECT * FROM accounts WHERE id = $1", "accounts_pkey"),
    ("SELECT * FROM accounts WHERE id = $1::smallint FOR UPDATE", "accounts_pkey"),
    ("SELECT * FROM accounts WHERE id = ANY ($1)", "accounts_pkey"),
    (
        "SELECT * FROM accounts WHERE id = ANY (ARRAY(SELECT account_id FROM payments WHERE key = $1))",
        "accounts_pkey payments_pkey",
    ),
    ("SELECT * FROM accounts WHERE token = $1", "by_token"),
    ("SELECT * FROM accounts WHERE email = $1::text", "by_plain_email"),
    ("SELECT * FROM payments WHERE $1 = key", "payments_pkey"),
    ("SELECT * FROM payments WHERE key IN ('a', $1)", "payments_pkey"),
    ("SELECT * FROM payments WHERE key = ANY ($1)", "payments_pkey"),
    ("SELECT * FROM payments WHERE account_id = $1::bigint", "by_account"),
    ("SELECT * FROM payments WHERE amount = 5", "by_amount"),
    ("SELECT * FROM payments WHERE amount IS NULL", "by_amount"),
    ("SELECT * FROM payments WHERE key = $1 OR amount = $2", "by_amount payments_pkey"),
    ("SELECT * FROM large_payments WHERE key = $1", "payments_pkey"),
    ("SELECT * FROM payments WHERE amount BETWEEN 1 AND $1", "by_amount"),
    ("SELECT * FROM payments WHERE key LIKE 'ab%'", "payments_pkey"),
    ("SELECT * FROM accounts WHERE email::text LIKE $1", "by_plain_email"),
    ("SELECT * FROM payments WHERE key LIKE '%b'", ""),
    ("SELECT max(amount) FROM payments", "by_amount"),
    ("SELECT min(created_at) FROM payments WHERE account_id = 1", "by_account"),
    (
        "SELECT * FROM payments WHERE account_id = $1 ORDER BY created_at DESC LIMIT 20",
        "by_account",
    ),
    (
        "SELECT * FROM payments WHERE account_id = $1 AND created_at > now() - interval '1 day' ORDER BY created_at",
        "by_account",
    ),
    (
        "SELECT * FROM payments WHERE (account_id, created_at) > ($1, $2) ORDER BY account_id, created_at LIMIT $3",
        "by_account",
    ),
    ("SELECT * FROM payments WHERE (kind, settled_at) < ($1, $2)", "by_settlement"),
    ("SELECT * FROM payments WHERE kind = $1 ORDER BY settled_at DESC LIMIT 5", "by_settlement"),
    (
        "SELECT * FROM payments WHERE kind > 'a' AND settled_at IS NOT NULL ORDER BY kind, settled_at DESC",
        "by_settlement",
    ),
    ("SELECT key FROM payments ORDER BY amount LIMIT 5", "by_amount"),
    ("SELECT * FROM payments ORDER BY key DESC LIMIT 1 FOR UPDATE SKIP LOCKED", "payments_pkey"),
    ("SELECT account_id, count(*) FROM payments GROUP BY 1 ORDER BY 1", "by_account"),
    ("SELECT * FROM accounts WHERE lower(email) = lower($1)", "by_email"),
    ("SELECT * FROM accounts WHERE code = $1 AND is_open", "by_code"),
    ("SELECT * FROM accounts WHERE code = $1 AND is_open = true", "by_code"),
    ("SELECT * FROM accounts WHERE code = $1", ""),
    ("SELECT * FROM accounts WHERE is_open ORDER BY code LIMIT 1", "by_code"),
    ("SELECT * FROM accounts WHERE is_open", "by_code"),
    ("SELECT * FROM payments WHERE details ->> 'order' = $1", "by_order"),
    (
        "SELECT * FROM payments WHERE kind IN ('card', 'bank') AND state = 'pending' AND created_at = $1",
        "by_pending",
    ),
    ("SELECT * FROM refunds WHERE state = $1", "by_state"),
    ("SELECT * FROM refunds WHERE state IN ($1, $2)", "by_state"),
    (
        "SELECT * FROM payments WHERE account_id = (SELECT id FROM accounts WHERE token = $1)",
        "by_account by_token",
    ),
    (
        "SELECT * FROM payments WHERE account_id IN (SELECT id FROM accounts WHERE token = $1)",
        "by_account by_token",
    ),
    (
        "SELECT * FROM accounts a JOIN payments p ON p.key = a.email WHERE id = 1",
        "accounts_pkey payments_pkey",
    ),
    (
        "SELECT * FROM accounts JOIN payments ON account_id = id WHERE key = $1",
        "accounts_pkey payments_pkey",
    ),
    (
        "SELECT * FROM accounts LEFT JOIN payments ON account_id = id WHERE id = $1",
        "accounts_pkey by_account",
    ),
    ("SELECT * FROM payments JOIN unnest($1::text[]) AS keys (key) USING (key)", "payments_pkey"),
    ("SELECT (SELECT sum(amount) FROM payments WHERE account_id = id) FROM accounts", "by_account"),
    (
        "SELECT (SELECT email FROM accounts WHERE id = account_id) FROM payments WHERE key = $1",
        "accounts_pkey payments_pkey",
    ),
    ("UPDATE payments SET amount = amount + 1 WHERE key = $1", "payments_pkey"),
    ("DELETE FROM payments WHERE account_id = $1", "by_account"),
    (
        "UPDATE accounts SET code = new.code FROM (VALUES (1, 'a'), (2, 'b')) new (id, code) WHERE new.id = accounts.id",
        "accounts_pkey",
    ),
    (
        "UPDATE payments SET state = 'done' WHERE key = (SELECT key FROM payments WHERE account_id = 1 ORDER BY created_at LIMIT 1 FOR UPDATE SKIP LOCKED)",
        "by_account payments_pkey",
    ),
    (
        "WITH next AS (SELECT key FROM payments WHERE account_id = 1 LIMIT 9 FOR UPDATE) DELETE FROM payments USING next WHERE next.key = payments.key",
        "by_account payments_pkey",
    ),
    ("SELECT min(amount), max(amount) FROM payments", "by_amount"),
    ("SELECT max(created_at) - min(created_at) FROM payments WHERE account_id = $1", "by_account"),
    ("SELECT min(amount), max(details ->> 'x') FROM payments", ""),
    ("SELECT (SELECT count(*) FROM large_payments WHERE key = note) FROM refunds", "payments_pkey"),
];

#[test]
fn uses_indexes_without_sorting() {
    let mut session = TestSession::new(SCHEMA);
    let options = PlanOptions { enable_sequential_scan: false, ..PlanOptions::default() };
    for (statement, expected) in CASES {
        let (catalog, plan) = plan_without_statistics(&mut session, statement, options);
        let text = explain_plan(&plan, &catalog, ExplainOptions::default(), &|_| None)
            .unwrap()
            .format_lines()
            .join("\n");
        let mut names =
            Vec::from_iter(text.split(" using ").skip(1).filter_map(|rest| rest.split(' ').next()));
        names.sort_unstable();
        names.dedup();
        assert!(names.join(" ") == *expected && !text.contains("Sort"), "{statement}\n{text}");
    }
}

#[test]
fn index_does_not_take_an_array_for_the_operand_of_its_operator() {
    let mut session = TestSession::new(
        r#"CREATE EXTENSION pg_trgm;
           CREATE TABLE merchants (id int, name text, tags jsonb);
           INSERT INTO merchants
           VALUES (1, 'north bakery', '{"food": 1}'), (2, 'south garage', '{"cars": 1}');
           CREATE INDEX ON merchants (name);
           CREATE INDEX ON merchants USING gin (name gin_trgm_ops);
           CREATE INDEX ON merchants USING gin (tags)"#,
    );
    session.plan_options.enable_sequential_scan = false;
    for (condition, expected_count) in [
        ("name LIKE ANY ('{north%,south%}')", "2"),
        ("name LIKE ANY (ARRAY[(SELECT 'north%'), 'south%'])", "2"),
        ("name ILIKE ALL ('{%NORTH%,%BAKERY%}')", "1"),
        ("name ~ ANY (ARRAY[(SELECT '^north'), '^south'])", "2"),
        ("tags ? ANY ('{food,cars}')", "2"),
        (r#"tags @> ANY (ARRAY['{"food": 1}', '{"cars": 1}']::jsonb[])"#, "2"),
    ] {
        let query = format!("SELECT count(*) FROM merchants WHERE {condition}");
        assert_eq!(session.query_rows(&query), [expected_count], "{condition}");
    }
}
