//! Pinned transactions that fetch their pages while writers wait.

use std::time::Duration;

use celldb_engine::EngineOptions;
use tokio::time::Instant;

use crate::harness::{
    BEGIN_READ_COMMITTED, Client, Fixture, PendingStatement, run_test, run_test_with_options, sleep,
};

const REPORT: &str = "INSERT INTO accounts
    SELECT 10 + n, (SELECT length(content) FROM archive WHERE id = 1 + n * 2777 % 8000)
    FROM generate_series(1, 100) AS n";
const UPDATE: &str = "UPDATE archive SET content = 'y' WHERE id = 2778";
const BEGIN_PINNED: &str = "BEGIN; CREATE TABLE reports (id int); SAVEPOINT";

/// Starts a report that fetches pages for over 30 s, `delay` after a takeover.
fn start_report(fixture: &Fixture, delay: Duration) -> (Fixture, Client, PendingStatement) {
    fixture.connect().run_all(
        "CREATE TABLE archive (id int PRIMARY KEY, content text);
         INSERT INTO archive SELECT n, repeat('x', 1000) FROM generate_series(1, 8000) AS n",
    );
    let fixture = fixture.take_over();
    sleep(delay);
    let [client] = fixture.begin(BEGIN_PINNED);
    fixture.log.fetch_latency.set(Some(Duration::from_millis(500)));
    let report = client.start_blocked(REPORT);
    (fixture, client, report)
}

#[test]
fn pinned_transaction_loses_its_tables_to_waiting_writers_after_a_takeover() {
    run_test(|fixture| {
        let (fixture, client, report) = start_report(&fixture, Duration::ZERO);
        let start_time = Instant::now();
        assert_eq!(fixture.run(UPDATE), "UPDATE 1");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 7 WHERE id = 1"), "UPDATE 1");
        assert!(start_time.elapsed() < Duration::from_secs(15), "{:?}", start_time.elapsed());
        assert_eq!(report.finish(), "40001");
        client.run_all("ROLLBACK TO");
        assert_eq!(client.run("COMMIT"), "40001");
        assert_eq!(fixture.get_balances(), "7, 100, 100");

        let start_time = Instant::now();
        client.run_all(&format!("{BEGIN_PINNED}; {REPORT}; COMMIT"));
        assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
        assert_eq!(fixture.take_over().run("SELECT sum(balance) FROM accounts"), "99208");
    });
}

#[test]
fn pinned_transaction_keeps_its_tables_without_a_waiter_or_a_recent_takeover() {
    for (delay_seconds, has_waiter) in [(0, false), (60, true)] {
        run_test(move |fixture| {
            let (fixture, client, report) =
                start_report(&fixture, Duration::from_secs(delay_seconds));
            let writer = fixture.connect();
            writer.settings.lock_timeout.set(Some(Duration::from_secs(600)));
            let update = has_waiter.then(|| writer.start_blocked(UPDATE));
            assert_eq!(report.finish(), "INSERT 0 100");
            client.run_all("COMMIT");
            assert!(update.is_none_or(|update| update.finish() == "UPDATE 1"));
        });
    }
}

#[test]
fn pinned_transaction_without_writes_cannot_commit_after_it_has_lost_its_rows() {
    // After a takeover, row locks pin a table only at `waiting_factor` times their limit.
    let mut options = EngineOptions::default();
    options.escalation.limits.pinning_lock_count = 400;
    run_test_with_options(options, |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE archive (id int PRIMARY KEY, content text);
             INSERT INTO archive SELECT n, repeat('x', 1000) FROM generate_series(1, 8000) AS n;
             CREATE TABLE numbers AS SELECT generate_series(1, 21000) AS id",
        );
        let fixture = fixture.take_over();
        let [client] = fixture.begin(
            "BEGIN; SELECT FROM numbers WHERE id > 2 FOR UPDATE;
             SELECT FROM numbers WHERE id = 2 FOR UPDATE;
             SELECT FROM numbers WHERE id = 1 FOR UPDATE; SAVEPOINT",
        );
        fixture.log.fetch_latency.set(Some(Duration::from_millis(500)));
        let report = client.start_blocked(
            "SELECT sum((SELECT length(content) FROM archive WHERE id = 1 + n * 2777 % 8000) / (100 - n))
             FROM generate_series(1, 100) AS n",
        );
        let writer = fixture.connect();
        writer.settings.lock_timeout.set(Some(Duration::from_secs(600)));
        assert_eq!(writer.run("DELETE FROM numbers WHERE id = 1"), "DELETE 1");
        assert_eq!(report.finish(), "22012");
        client.run_all("ROLLBACK TO");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn pinned_statement_that_has_lost_a_table_does_not_move_its_draft() {
    let mut options = EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() };
    options.escalation.limits.buffered_bytes = 256 << 10;
    run_test_with_options(options, |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE archive (id int PRIMARY KEY, content text);
             INSERT INTO archive SELECT n, repeat('x', 1000) FROM generate_series(1, 8000) AS n;
             CREATE TABLE notes (id int PRIMARY KEY, code text UNIQUE, body text);
             INSERT INTO notes SELECT n * 10, md5(n::text), '' FROM generate_series(1, 3000) AS n;
             CREATE TABLE documents (body text)",
        );
        let fixture = fixture.take_over();
        let [client] = fixture.begin(BEGIN_READ_COMMITTED);
        client.run_all(
            "INSERT INTO notes SELECT n * 10 + 1, 'a' || n, repeat('y', 900) FROM generate_series(1, 400) n",
        );
        fixture.log.fetch_latency.set(Some(Duration::from_millis(500)));
        let statement = client.start_blocked(
            "DO $$ BEGIN
                PERFORM sum((SELECT length(content) FROM archive WHERE id = 1 + n * 2777 % 8000))
                    FROM generate_series(1, 200) AS n;
                INSERT INTO documents SELECT repeat('z', 900) FROM generate_series(1, 400);
                UPDATE notes SET code = code || 'x';
            END $$",
        );
        let writer = fixture.connect();
        writer.settings.lock_timeout.set(Some(Duration::from_secs(600)));
        assert_eq!(writer.run("DELETE FROM notes WHERE id % 70 <> 0"), "DELETE 2572");
        assert_eq!(statement.finish(), "40001");
    });
}
