//! Random transactions that lock rows by key in one order, beside a writer of another table. Only a
//! serializable one that locks a row after its first id may fail, as in PostgreSQL, and it must then
//! succeed with its locks first. That writer must never wait for their clients.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::EngineOptions;
use futures_util::future::{join, join_all};
use tokio::time::Instant;

use super::advance_time_at_random_yields;
use crate::cell::{SimulatedCell, get_seeds, simulate_with_options, sleep_millis};
use crate::client::Client;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int CHECK (balance >= 0), status int);
    INSERT INTO accounts SELECT id, 10000, 0 FROM generate_series(1, 4) AS id;
    CREATE TABLE entries (id serial PRIMARY KEY, account_id int REFERENCES accounts, balance int);
    CREATE TABLE counters (id int PRIMARY KEY, value int);
    INSERT INTO counters VALUES (1, 0);
    CREATE TABLE events (id int)";
/// Each locks the account `$id`, and changes its balance by the amount.
const LOCKING_STATEMENTS: [(&str, i64); 7] = [
    ("UPDATE accounts SET balance = balance + 1 WHERE id = $id", 1),
    ("UPDATE accounts SET balance = balance + 2 WHERE id = $id", 2),
    ("UPDATE accounts SET balance = balance - 1 WHERE id = $id", -1),
    ("UPDATE accounts SET balance = balance + 1 WHERE id = $id AND status >= 0", 1),
    ("UPDATE accounts SET balance = balance + 1 WHERE id = $id RETURNING status", 1),
    ("UPDATE accounts SET status = status + 1 WHERE id = $id", 0),
    ("SELECT balance FROM accounts WHERE id = $id FOR NO KEY UPDATE", 0),
];
/// Each uses the account `$id`, which the transaction has locked.
const DEPENDENT_STATEMENTS: [&str; 3] = [
    "SELECT balance FROM accounts WHERE id = $id",
    "INSERT INTO entries (account_id) VALUES ($id) RETURNING id",
    "INSERT INTO entries (balance) SELECT balance FROM accounts WHERE id = $id RETURNING balance",
];
/// It conflicts with its own kind, so the server retries it, and it leaves its transaction open.
const RETRIED_REQUEST: &str = "BEGIN; TABLE counters; DELETE FROM counters WHERE id = 1;
    INSERT INTO counters VALUES (1, floor(random() * 1e9))";
const IDLE_MILLIS: u64 = 2000;
const MAX_UNRELATED_DELAY: Duration = Duration::from_millis(IDLE_MILLIS / 2);

/// Returns the sum of the committed amounts.
async fn run_transfers(cell: &SimulatedCell) -> i64 {
    let environment = &cell.environment;
    let (mut client, mut total) = (Client::connect(cell, environment.choose(&[0, 1])).await, 0);
    for _ in 0..20 {
        let level = environment.choose(&["SERIALIZABLE", "SERIALIZABLE", "READ COMMITTED"]);
        let mut statements = vec![format!("BEGIN ISOLATION LEVEL {level}")];
        let ids = Vec::from_iter((1..=4).filter(|_| environment.choose(&[false, true])));
        for (index, id) in ids.iter().enumerate() {
            let (statement, amount) = environment.choose(&LOCKING_STATEMENTS);
            statements.push(statement.replace("$id", &id.to_string()));
            total += amount;
            if environment.choose(&[false, false, true]) {
                let id = environment.choose(&ids[..=index]).to_string();
                statements.push(environment.choose(&DEPENDENT_STATEMENTS).replace("$id", &id));
            }
        }
        let is_insert = |statement: &String| statement.starts_with("INSERT");
        let mut frozen_statements = statements.iter().skip_while(|statement| !is_insert(statement));
        let may_fail = level == "SERIALIZABLE"
            && frozen_statements.any(|statement| statement.contains("UPDATE"));
        if !run_transaction(cell, &mut client, &statements, may_fail).await {
            statements.sort_by_key(is_insert);
            run_transaction(cell, &mut client, &statements, false).await;
        }
    }
    total
}

/// Returns whether the transaction has committed. If `may_fail`, it may get 40001.
async fn run_transaction(
    cell: &SimulatedCell,
    client: &mut Client,
    statements: &[String],
    may_fail: bool,
) -> bool {
    for statement in statements.iter().map(String::as_str).chain(["COMMIT"]) {
        sleep_millis(cell.environment.choose(&[0, 0, 3, 30])).await;
        let answer = client.query(statement).await;
        if may_fail && answer.contains("ERROR 40001") {
            client.query("ROLLBACK").await;
            return false;
        }
        assert!(!answer.contains("ERROR"), "{answer} for {statement} of {statements:#?}");
    }
    true
}

async fn run_idle_transactions(cell: &SimulatedCell) {
    let mut client = Client::connect(cell, 0).await;
    for _ in 0..3 {
        let answer = client.query(RETRIED_REQUEST).await;
        assert!(!answer.contains("ERROR"), "{answer}");
        sleep_millis(IDLE_MILLIS).await;
        assert_eq!(client.query("COMMIT").await, "COMMIT; idle");
    }
}

async fn run_unrelated_writer(cell: &SimulatedCell, is_finished: &Cell<bool>) {
    let mut client = Client::connect(cell, 1).await;
    while !is_finished.get() {
        let start_time = Instant::now();
        assert_eq!(client.query("INSERT INTO events VALUES (1)").await, "INSERT 0 1; idle");
        assert!(start_time.elapsed() < MAX_UNRELATED_DELAY, "{:?}", start_time.elapsed());
        sleep_millis(50).await;
    }
}

#[test]
fn no_transaction_that_locks_first_fails_and_no_unrelated_writer_waits() {
    for seed in get_seeds(0..24) {
        println!("seed {seed}");
        let time_slice = if seed % 2 == 0 { Duration::ZERO } else { Duration::MAX };
        let options = EngineOptions { time_slice, ..EngineOptions::default() };
        simulate_with_options(seed, None, options, async |cell| {
            tokio::task::spawn_local(advance_time_at_random_yields(Rc::clone(&cell)));
            let (mut client, is_finished) = (Client::connect(&cell, 0).await, Cell::new(false));
            assert!(!client.query(SCHEMA).await.contains("ERROR"));
            let run_clients = async {
                let transfers = join_all((0..6).map(|_| run_transfers(&cell)));
                let idlers = join_all((0..2).map(|_| run_idle_transactions(&cell)));
                let (totals, _) = join(transfers, idlers).await;
                is_finished.set(true);
                totals.into_iter().sum::<i64>()
            };
            let (total, ()) = join(run_clients, run_unrelated_writer(&cell, &is_finished)).await;
            let answer = client.query("SELECT sum(balance) - 40000 AS total FROM accounts").await;
            assert_eq!(answer, format!("<total>; ({total}); SELECT 1; idle"));
        });
    }
}
