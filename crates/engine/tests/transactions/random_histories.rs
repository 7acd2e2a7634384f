//! Seeded concurrent clients, on a cache so small that most statements wait for pages.

use std::time::Duration;

use celldb_engine::{EngineOptions, block_on, run_coroutine};
use celldb_protocol::{Lsn, PAGE_SIZE};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::spawn_local;

use crate::harness::{BEGIN_READ_COMMITTED, Client, Fixture, run_test_with_options, sleep};

const CLIENT_COUNT: u64 = 16;
const SCHEMA: &str = "
    CREATE TABLE items (key text PRIMARY KEY, count int NOT NULL, padding text);
    CREATE INDEX ON items (count);
    CREATE TABLE history (account_id int, delta int, padding text)";

/// Runs `client_function` concurrently in all clients, and passes their results to `check`: first
/// with statements that yield only to wait, then with statements that yield wherever they can.
fn run_clients<T: 'static>(
    client_function: impl Fn(&Client, &mut StdRng) -> T + Copy + 'static,
    check: fn(Fixture, Vec<T>),
) {
    for time_slice in [Duration::MAX, Duration::ZERO] {
        let options = EngineOptions {
            page_cache_bytes: 8 * PAGE_SIZE,
            time_slice,
            ..EngineOptions::default()
        };
        run_test_with_options(options, move |fixture| {
            fixture.connect().run_all(SCHEMA);
            let start_client = |seed| {
                let client = fixture.connect();
                spawn_local(run_coroutine(move || {
                    client_function(&client, &mut StdRng::seed_from_u64(seed))
                }))
            };
            let tasks: Vec<_> = (0..CLIENT_COUNT).map(start_client).collect();
            let results = tasks.into_iter().map(|task| block_on(task).unwrap()).collect();
            check(fixture.take_over(), results);
        });
    }
}

fn run_after_delay(client: &Client, random: &mut StdRng, sql: &str) -> String {
    if random.random() {
        sleep(Duration::from_millis(random.random_range(1..4)));
    }
    client.run(sql)
}

fn generate_statement(random: &mut StdRng) -> String {
    let (id, key) = (random.random_range(1..=3), random.random_range(0..60));
    let amount = random.random_range(1..80);
    match random.random_range(0..11) {
        0 | 1 => format!("UPDATE accounts SET balance = balance + {amount} WHERE id = {id}"),
        2 => format!("UPDATE accounts SET balance = balance - 2 * {amount} WHERE id = {id}"),
        3 => format!("SELECT balance FROM accounts WHERE id = {id}"),
        4 => format!("SELECT count FROM items WHERE key = '{key}' FOR UPDATE"),
        5 => format!("INSERT INTO items VALUES ('{key}', {amount}, repeat('x', 2000))"),
        6 => format!(
            "INSERT INTO items VALUES ('{key}', 1) ON CONFLICT (key) DO UPDATE SET count = items.count + 1"
        ),
        7 => format!("DELETE FROM items WHERE key = '{key}' RETURNING count"),
        8 => format!(
            "UPDATE items SET count = count + 1 WHERE count BETWEEN {amount} AND {amount} + 3"
        ),
        9 => format!("SELECT count(*) FROM items WHERE count = {amount}"),
        _ => format!(
            "INSERT INTO history SELECT id, balance, repeat('x', 900) FROM accounts WHERE id = {id}"
        ),
    }
}

/// Mixes in joins, limited sorts and subqueries, whose reads are narrower than their scans.
fn generate_compound_statement(random: &mut StdRng) -> String {
    let (id, amount) = (random.random_range(1..=3), random.random_range(1..80));
    match random.random_range(0..14) {
        0 => format!(
            "SELECT count(*), sum(delta) FROM items JOIN history ON delta % 80 = count + 0
             WHERE account_id = {id} AND delta % 7 = {id}"
        ),
        1 => format!(
            "SELECT count(*), count(delta) FROM items LEFT JOIN history ON delta % 80 = count
             WHERE count / 4 = {amount} / 4"
        ),
        2 => format!("SELECT key, count FROM items ORDER BY abs(count - {amount}), key LIMIT 2"),
        3 => format!(
            "SELECT sum((SELECT count(*) FROM history WHERE delta % 80 = count)) FROM items
             WHERE count / 4 = {amount} / 4"
        ),
        4 => format!(
            "SELECT count(*) FROM items WHERE count / 8 = (SELECT balance % 10 FROM accounts WHERE id = {id})"
        ),
        5 => format!(
            "DELETE FROM items WHERE key IN
             (SELECT key FROM items ORDER BY abs(count - {amount}), key LIMIT 1 FOR UPDATE) RETURNING key"
        ),
        _ => generate_statement(random),
    }
}

/// A committed transaction, with each statement and its result.
struct CommittedTransaction {
    /// The newest commit before its first statement.
    begin_lsn: Lsn,
    /// Its own commit, or the newest one that it can have seen.
    end_lsn: Lsn,
    is_writer: bool,
    statements: Vec<(String, String)>,
}

impl CommittedTransaction {
    /// Runs the statements alone, and returns the first one with another result.
    fn find_difference(&self, client: &Client) -> Option<String> {
        client.run_all("BEGIN");
        let difference = self.statements.iter().find_map(|(sql, expected)| {
            let result = client.run(sql);
            (result != *expected).then(|| format!("{sql} returns {result} instead of {expected}"))
        });
        client.run_all(if self.is_writer && difference.is_none() { "COMMIT" } else { "ROLLBACK" });
        difference
    }
}

fn run_random_transaction(
    client: &Client,
    random: &mut StdRng,
    generate_statement: fn(&mut StdRng) -> String,
) -> Option<CommittedTransaction> {
    let mut statements = Vec::new();
    client.run_all("SELECT 1; BEGIN");
    let begin_lsn = client.session.get_visible_lsn();
    for _ in 0..random.random_range(1..5) {
        let sql = generate_statement(random);
        client.run_all("SAVEPOINT");
        let result = run_after_delay(client, random, &sql);
        if result == "40001" || result == "40P01" {
            client.run_all("ROLLBACK");
            return None;
        }
        let is_failed = result == "23505" || result == "23514";
        let ending = if is_failed || random.random_ratio(1, 8) { "ROLLBACK TO" } else { "RELEASE" };
        client.run_all(ending);
        let echo = |command: &str| (command.to_owned(), command.to_owned());
        statements.extend([echo("SAVEPOINT"), (sql, result), echo(ending)]);
    }
    let is_writer = client.has_writes();
    let result = run_after_delay(client, random, "COMMIT");
    assert!(["COMMIT", "40001", "40P01"].contains(&&*result), "COMMIT returned {result}");
    let end_lsn = client.session.get_visible_lsn();
    (result == "COMMIT").then_some(CommittedTransaction {
        begin_lsn,
        end_lsn,
        is_writer,
        statements,
    })
}

#[test]
fn random_transactions_equal_their_serial_execution() {
    check_serializability(generate_statement);
}

#[test]
fn random_joins_and_sorts_equal_their_serial_execution() {
    check_serializability(generate_compound_statement);
}

fn check_serializability(generate_statement: fn(&mut StdRng) -> String) {
    run_clients(
        move |client, random| {
            (0..60)
                .filter_map(|_| run_random_transaction(client, random, generate_statement))
                .collect::<Vec<_>>()
        },
        |fixture, histories| {
            let mut transactions: Vec<_> = histories.into_iter().flatten().collect();
            assert!(transactions.len() > 500, "only {} transactions committed", transactions.len());
            transactions.sort_by_key(|transaction| transaction.end_lsn);
            let (writers, mut readers): (Vec<_>, Vec<_>) =
                transactions.into_iter().partition(|transaction| transaction.is_writer);
            let model = Fixture::create(&fixture.engine);
            let client = model.connect();
            client.run_all(SCHEMA);
            // A writer takes effect at its commit, and a reader at any point while it is open.
            for writer in writers.iter().map(Some).chain([None]) {
                let is_before_writer = |lsn| writer.is_none_or(|writer| lsn < writer.end_lsn);
                readers.retain(|reader| {
                    if !is_before_writer(reader.begin_lsn) {
                        return true;
                    }
                    let Some(difference) = reader.find_difference(&client) else { return false };
                    assert!(!is_before_writer(reader.end_lsn), "{difference} in a reader");
                    true
                });
                assert_eq!(writer.and_then(|writer| writer.find_difference(&client)), None);
            }
            for table in ["accounts", "items", "history"] {
                let sql = format!("SELECT * FROM {table} ORDER BY 1, 2");
                assert!(fixture.run(&sql) == model.run(&sql), "table {table} differs");
            }
        },
    );
}

/// The statements of pgbench's default script, with far more contention on each row.
#[test]
fn contended_updates_with_reads_never_fail() {
    for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
        let run_transactions = move |client: &Client, random: &mut StdRng| {
            for _ in 0..30 {
                let (id, delta) = (random.random_range(1..=2), random.random_range(1..100));
                let key = random.random_range(0..3);
                client.run_all(begin);
                for sql in [
                    format!("UPDATE accounts SET balance = balance + {delta} WHERE id = {id}"),
                    format!("SELECT balance FROM accounts WHERE id = {id}"),
                    format!(
                        "INSERT INTO items VALUES ('{key}', {delta}) ON CONFLICT (key) DO UPDATE SET count = items.count + {delta}"
                    ),
                    format!("UPDATE accounts SET balance = balance + {delta} WHERE id = 3"),
                    format!("INSERT INTO history VALUES ({id}, {delta}, repeat('x', 900))"),
                    "COMMIT".to_owned(),
                ] {
                    sleep(Duration::from_millis(random.random_range(0..2)));
                    client.run_all(&sql);
                }
            }
        };
        run_clients(run_transactions, |fixture, _| {
            let total = fixture.run("SELECT sum(delta) FROM history");
            assert_eq!(fixture.run("SELECT count(*) FROM history"), "480");
            assert_eq!(fixture.run("SELECT sum(balance - 100) FROM accounts WHERE id < 3"), total);
            assert_eq!(fixture.run("SELECT balance - 100 FROM accounts WHERE id = 3"), total);
            assert_eq!(fixture.run("SELECT sum(count) FROM items"), total);
        });
    }
}

#[test]
fn read_committed_keeps_every_committed_row_change_and_never_fails_to_serialize() {
    let run_transactions = |client: &Client, random: &mut StdRng| {
        let mut total = 0;
        for _ in 0..60 {
            client.run_all(BEGIN_READ_COMMITTED);
            let mut change = Some(0);
            for _ in 0..3 {
                let (key, amount) = (random.random_range(0..30), random.random_range(1..9));
                let sql = match random.random_range(0..3) {
                    0 => format!("DELETE FROM items WHERE key = '{key}' RETURNING -count"),
                    1 => format!("UPDATE items SET count = count + 1 WHERE count = {amount} RETURNING 1"),
                    _ => format!(
                        "INSERT INTO items VALUES ('{key}', {amount}, repeat('x', 2000))
                         ON CONFLICT (key) DO UPDATE SET count = items.count + {amount} RETURNING {amount}"
                    ),
                };
                let result = run_after_delay(client, random, &sql);
                assert_ne!(result, "40001", "{sql}");
                if result == "40P01" {
                    change = None;
                    break;
                }
                let deltas =
                    result.split_terminator(", ").map(|delta| delta.parse::<i64>().unwrap());
                change = change.map(|change| change + deltas.sum::<i64>());
            }
            client.run_all(if change.is_some() { "COMMIT" } else { "ROLLBACK" });
            total += change.unwrap_or(0);
        }
        total
    };
    run_clients(run_transactions, |fixture, totals| {
        assert_eq!(
            fixture.run("SELECT sum(count) FROM items"),
            totals.iter().sum::<i64>().to_string()
        );
    });
}
