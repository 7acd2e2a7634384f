//! `EXPLAIN`.

use crate::cell::run_scenario;
use crate::client::{Client, Messages};

const SCHEMA: &str = "CREATE TABLE accounts (id int PRIMARY KEY, name text);
    CREATE TABLE payments (key text PRIMARY KEY, account_id int, day date, note text, details jsonb);
    CREATE INDEX by_account ON payments (account_id, day);
    INSERT INTO accounts VALUES (1), (2)";

#[test]
fn shows_the_scans_with_the_names_of_the_catalog() {
    let cases = [
        (
            "SELECT * FROM accounts WHERE id = 1",
            "(Index Scan using accounts_pkey on accounts); (  Index Cond: (id = $1))",
        ),
        ("SELECT max(note) FROM payments", "(Aggregate); (  ->  Seq Scan on payments)"),
        ("SELECT max(name) FROM accounts", "(Aggregate); (  ->  Seq Scan on accounts)"),
        (
            "SELECT * FROM accounts ORDER BY name",
            "(Sort); (  Sort Key: name); (  ->  Seq Scan on accounts)",
        ),
        (
            "SELECT day FROM payments WHERE account_id = 1 AND day > '2020-01-01'",
            "(Index Scan using by_account on payments); (  Index Cond: ((account_id = $1) AND (day > $2)))",
        ),
        (
            "DELETE FROM accounts WHERE NOT EXISTS (SELECT FROM payments WHERE key = name)",
            "(Delete on accounts); (  ->  Hash Anti Join); \
             (        Hash Cond: (accounts.name = payments.key)); \
             (        ->  Seq Scan on accounts); (        ->  Seq Scan on payments)",
        ),
        (
            "SELECT note, count(*) FROM payments GROUP BY 1",
            "(HashAggregate); (  Group Key: note); (  ->  Seq Scan on payments)",
        ),
        (
            "SELECT key FROM accounts JOIN payments ON note = name",
            "(Hash Join); (  Hash Cond: (accounts.name = payments.note)); \
             (  ->  Seq Scan on accounts); (  ->  Seq Scan on payments)",
        ),
    ];
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query(SCHEMA).await;
        for (statement, expected) in cases {
            let summary = client.query(&format!("EXPLAIN (COSTS OFF) {statement}")).await;
            assert_eq!(summary, format!("<QUERY PLAN>; {expected}; EXPLAIN; idle"));
        }
    });
}

#[test]
fn runs_the_statement_only_with_analyze() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        client.query(SCHEMA).await;
        for (options, remaining_count) in
            [("", 2), ("(ANALYZE false)", 2), ("(BUFFERS, ANALYZE)", 1)]
        {
            let text = format!("EXPLAIN {options} DELETE FROM accounts WHERE id = $1");
            let summary =
                client.send(Messages::new().parse("", &text).run_prepared("", &["2"]).sync()).await;
            assert!(summary.contains("(Delete on accounts  (cost="), "{summary}");
            assert_eq!(summary.contains("(Rows: 1); (Execution Time: "), remaining_count == 1);
            let expected = format!("<count>; ({remaining_count}); SELECT 1; idle");
            assert_eq!(client.query("SELECT count(*) FROM accounts").await, expected);
        }
        client.query("PREPARE find AS SELECT * FROM accounts WHERE id = $1").await;
        let summary = client.query("EXPLAIN (VERBOSE, FORMAT JSON) EXECUTE find(NULL)").await;
        assert_eq!(summary, "<QUERY PLAN>; (300 bytes); EXPLAIN; idle");
        assert_eq!(client.query("EXPLAIN (FORMAT XML) SELECT 1").await, "ERROR 0A000; idle");
    });
}
