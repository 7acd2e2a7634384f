//! The text of plans.

use celldb_sql_executor::testing::TestSession;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, name text);
    CREATE TABLE payments (id int PRIMARY KEY, account_id int NOT NULL, amount int);
    CREATE INDEX by_account ON payments (account_id, id);
    INSERT INTO accounts VALUES (1, 'a'), (2, 'b');
    INSERT INTO payments VALUES (1, 1, 5), (2, 1, 50), (3, 1, 7), (4, 2, 9)";

#[track_caller]
fn assert_plan(statement: &str, expected: &str) {
    let mut lines = TestSession::new(SCHEMA).query_rows(statement);
    lines.retain(|line| !line.starts_with("Execution Time: "));
    assert_eq!(lines.join("\n"), expected.trim());
}

#[test]
fn shows_joins_and_subplans() {
    assert_plan(
        "EXPLAIN (COSTS OFF) SELECT name, sum(amount) FROM payments LEFT JOIN accounts a ON a.id = account_id
         WHERE amount <> (SELECT max(id) FROM accounts) GROUP BY 1 ORDER BY 2 DESC",
        "
Sort
  Sort Key: sum(payments.amount) DESC
  ->  HashAggregate
        Group Key: a.name
        ->  Hash Right Join
              Hash Cond: (a.id = payments.account_id)
              ->  Seq Scan on accounts a
              ->  Seq Scan on payments
                    Filter: (payments.amount <> (InitPlan 1))
  InitPlan 1
    ->  Aggregate
          ->  Append
                ->  Limit
                      ->  Index Scan Backward using accounts_pkey on accounts",
    );
}

#[test]
fn shows_actual_rows() {
    assert_plan(
        "EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF, VERBOSE)
         SELECT amount + 1 FROM payments WHERE account_id = 1 AND amount > 10 ORDER BY id DESC LIMIT 1",
        "
Limit (actual rows=1 loops=1)
  Output: (amount + 1)
  ->  Index Scan Backward using by_account on payments (actual rows=1 loops=1)
        Output: (amount + 1)
        Index Cond: (account_id = 1)
        Filter: (amount > 10)
        Rows Removed by Filter: 1
Rows: 1",
    );
}
