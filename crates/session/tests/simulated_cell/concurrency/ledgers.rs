//! Ledgers whose postings compute a balance from the newest row. Each seed draws what orders the rows,
//! the query that finds the newest one, and how clients lock. Every committed row must continue the
//! one before it, and postings that lock their account first must never get 40001.

use std::rc::Rc;
use std::time::Duration;

use celldb_engine::EngineOptions;
use futures_util::future::join_all;

use super::{advance_time_at_random_yields, draw_options};
use crate::cell::{SimulatedCell, get_seeds, simulate_with_options, sleep_millis};
use crate::client::Client;

/// Each is a type, an expression for the next position, and one that grows with `$position`.
const POSITIONS: [(&str, &str, &str); 8] = [
    ("bigint", "nextval('ascending')", "$position"),
    ("bigint", "nextval('descending')", "-$position"),
    ("numeric", "nextval('ascending') / 8.0", "$position + 0"),
    ("text", "'P' || to_char(nextval('ascending'), 'FM000000')", "$position"),
    ("bigint", "txid_current()", "$position"),
    ("timestamptz", "now()", "$position"),
    ("timestamptz", "statement_timestamp()", "$position"),
    ("numeric", "extract(epoch FROM clock_timestamp())", "$position"),
];
/// Each has the rows of `entries`.
const RELATIONS: [&str; 6] = [
    "entries",
    "all_entries",
    "(SELECT entries.* FROM accounts JOIN entries ON account = id)",
    "(SELECT entries.* FROM entries LEFT JOIN accounts ON account = id)",
    "(SELECT * FROM entries WHERE amount < 0 UNION ALL SELECT * FROM entries WHERE amount >= 0)",
    "(SELECT DISTINCT * FROM entries)",
];
/// Each returns the balance of `$account`. `$a` and `$b` grow with the positions of `a` and `b`.
const QUERIES: [&str; 9] = [
    "SELECT balance FROM $rows a WHERE account = $account ORDER BY $a DESC LIMIT 1",
    "SELECT balance FROM $rows a WHERE account = $account
     AND $a = (SELECT max($b) FROM $rows b WHERE account = $account)",
    "SELECT balance FROM $rows a WHERE account = $account
     AND $a >= ALL (SELECT $b FROM $rows b WHERE account = $account)",
    "SELECT balance FROM entries a WHERE account = $account
     AND NOT EXISTS (SELECT FROM $rows b WHERE b.account = a.account AND $b > $a)",
    "SELECT a.balance FROM entries a LEFT JOIN $rows b ON b.account = a.account AND $b > $a
     WHERE a.account = $account AND b.account IS NULL",
    "SELECT balance FROM (SELECT DISTINCT ON (account) * FROM $rows a ORDER BY account, $a DESC) c
     WHERE account = $account",
    "SELECT balance FROM (SELECT *, rank() OVER (PARTITION BY account ORDER BY $a DESC) FROM $rows a) c
     WHERE account = $account AND rank = 1",
    "SELECT (array_agg(balance ORDER BY $a DESC))[1] FROM $rows a WHERE account = $account",
    "SELECT (SELECT balance FROM $rows a WHERE account = owner.id ORDER BY $a DESC LIMIT 1)
     FROM accounts owner WHERE id = $account",
];

struct Ledger {
    next_position: &'static str,
    query: String,
    /// Whether each posting locks its account before anything else.
    is_locking: bool,
}

/// Returns the statements of one posting, in which `$value` is the result of the previous one.
fn draw_posting(cell: &SimulatedCell, ledger: &Ledger, amount: i64) -> Vec<String> {
    let (environment, Ledger { next_position, query, is_locking }) = (&cell.environment, ledger);
    let lock = environment.choose(&[
        "UPDATE accounts SET version = version + 1 WHERE id = $account",
        "SELECT FROM accounts WHERE id = $account FOR UPDATE",
    ]);
    let insert = |position: &str, balance: &str| {
        format!(
            "INSERT INTO entries VALUES ({position}, $account, {amount}, {amount} + ({balance}))"
        )
    };
    let keep_position =
        format!("SELECT FROM set_config('app.position', ({next_position})::text, true)");
    let mut statements = match environment.draw_number(0..=3) {
        0 => vec![insert(next_position, query)],
        1 => vec![insert(next_position, "get_balance($account)")],
        2 => vec![query.clone(), insert(next_position, "$value")],
        _ => vec![keep_position, insert("current_setting('app.position')::position_type", query)],
    };
    if *is_locking || environment.choose(&[false, true]) {
        let index = if *is_locking { 0 } else { environment.choose(&[0, 1]) };
        statements.insert(index, lock.to_owned());
    }
    let account = environment.draw_number(1..=2).to_string();
    let statements = ["BEGIN".to_owned()].into_iter().chain(statements).chain(["COMMIT".into()]);
    statements.map(|statement| statement.replace("$account", &account)).collect()
}

/// Returns the number of committed postings.
async fn run_postings(cell: &SimulatedCell, ledger: &Ledger) -> usize {
    let environment = &cell.environment;
    let (mut client, mut commit_count) =
        (Client::connect(cell, environment.choose(&[0, 1])).await, 0);
    let query = &ledger.query;
    'postings: for _ in 0..10 {
        // Postings that cancel each other leave the newest balance as it was.
        let mut statements = draw_posting(cell, ledger, environment.choose(&[-1, 0, 1]));
        let is_interactive = statements.iter().any(|statement| statement.contains("$value"))
            || environment.choose(&[false, true, true]);
        if !is_interactive {
            statements = vec![statements.join("; ")];
        }
        let mut value = String::new();
        for statement in &statements {
            sleep_millis(environment.choose(&[0, 0, 3, 30])).await;
            let answer = client.query(&statement.replace("$value", &value)).await;
            if answer.contains("ERROR") {
                // A posting that is pinned locks whole tables.
                let may_conflict = is_interactive && !ledger.is_locking;
                let is_expected =
                    answer.contains("40P01") || (may_conflict && answer.contains("40001"));
                assert!(is_expected, "{answer} for {statement} of {statements:#?} with {query}");
                client.query("ROLLBACK").await;
                continue 'postings;
            }
            let row = answer.split(['(', ')']).nth(1).filter(|row| !row.is_empty());
            value = row.map_or(value, str::to_owned);
        }
        commit_count += 1;
    }
    commit_count
}

#[test]
fn each_posting_continues_the_previous_one() {
    for seed in get_seeds(0..96) {
        println!("seed {seed}");
        // A pinned transaction counts as having written all rows of its tables, so it can fail others.
        let options = match seed % 4 {
            0 => draw_options(seed),
            _ => EngineOptions { time_slice: Duration::ZERO, ..EngineOptions::default() },
        };
        simulate_with_options(seed, None, options, async |cell| {
            tokio::task::spawn_local(advance_time_at_random_yields(Rc::clone(&cell)));
            let environment = &cell.environment;
            let (position_type, next_position, key) = environment.choose(&POSITIONS);
            let format_key = |alias: &str| key.replace("$position", &format!("{alias}.position"));
            let query = (environment.choose(&QUERIES))
                .replace("$rows", environment.choose(&RELATIONS))
                .replace("$account", "$ACCOUNT")
                .replace("$a", &format_key("a"))
                .replace("$b", &format_key("b"))
                .replace("$ACCOUNT", "$account");
            let mut client = Client::connect(&cell, 0).await;
            let schema = format!(
                "CREATE SEQUENCE ascending; CREATE SEQUENCE descending INCREMENT -1;
                 CREATE DOMAIN position_type AS {position_type};
                 CREATE TABLE accounts (id int PRIMARY KEY, version int);
                 CREATE TABLE entries (position {position_type}, account int, amount int, balance int);
                 CREATE VIEW all_entries AS TABLE entries;
                 CREATE FUNCTION get_balance(int) RETURNS int LANGUAGE sql AS $${}$$;
                 INSERT INTO accounts VALUES (1, 0), (2, 0);
                 INSERT INTO entries SELECT {next_position}, id, 100, 100 FROM accounts",
                query.replace("$account", "$1")
            );
            let answer = client.query(&schema).await;
            assert!(!answer.contains("ERROR"), "{answer} for {schema}");
            let ledger = Ledger { next_position, query, is_locking: seed % 4 == 1 };
            let commit_counts = join_all((0..4).map(|_| run_postings(&cell, &ledger))).await;
            let audit = format!(
                "SELECT count(*) - 2 AS postings, count(*) FILTER (WHERE balance <> total) AS errors
                 FROM (SELECT balance, sum(amount) OVER (PARTITION BY account ORDER BY {}) AS total
                 FROM entries a) rows",
                format_key("a")
            );
            let commit_count: usize = commit_counts.into_iter().sum();
            let expected = format!("<postings,errors>; ({commit_count},0); SELECT 1; idle");
            assert_eq!(client.query(&audit).await, expected, "{schema}");
        });
    }
}
