//! Commits and restarted statements end, and delay other transactions only for a bounded time.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::{EngineOptions, EscalationThresholds, Limits, block_on, run_coroutine};
use tokio::task::{spawn_local, yield_now};
use tokio::time::Instant;

use crate::harness::{
    BEGIN_READ_COMMITTED, Client, Fixture, PendingStatement, run_test, run_test_with_options, sleep,
};

const CREDIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const INSERT_MANY: &str = "INSERT INTO accounts SELECT generate_series(100, 400), 0";

fn create_function(fixture: &Fixture, name: &str, body: &str) {
    let sql = format!("CREATE FUNCTION {name}() RETURNS void LANGUAGE plpgsql AS $$ {body} $$");
    assert_eq!(fixture.run(&sql), "CREATE FUNCTION");
}

fn run_interleaved_test(test: impl FnOnce(Fixture) + 'static) {
    let options = EngineOptions { time_slice: Duration::ZERO, ..EngineOptions::default() };
    run_test_with_options(options, test);
}

/// Runs `sql` while another session repeats `other_sql`. Returns the result, the number of those
/// repetitions, and the most yields that one of them has taken.
fn run_beside(
    fixture: &Fixture,
    (client, sql): (&Client, &'static str),
    other_sql: &str,
) -> (String, usize, usize) {
    let client = client.clone();
    let task = spawn_local(run_coroutine(move || client.run(sql)));
    let yield_count = Rc::new(Cell::new(0));
    let counter = spawn_local({
        let yield_count = yield_count.clone();
        async move {
            loop {
                yield_count.update(|count| count + 1);
                yield_now().await;
            }
        }
    });
    let (other, mut repetition_count, mut max_yield_count) = (fixture.connect(), 0, 0);
    while !task.is_finished() {
        assert!(repetition_count < 20_000, "{sql} does not end");
        yield_count.set(0);
        other.run_all(other_sql);
        max_yield_count = max_yield_count.max(yield_count.get());
        repetition_count += 1;
        block_on(yield_now());
    }
    counter.abort();
    (block_on(task).unwrap(), repetition_count, max_yield_count)
}

#[test]
fn commit_after_a_polling_loop_fails_instead_of_spinning() {
    run_interleaved_test(|fixture| {
        let body = "BEGIN WHILE (SELECT balance > 100 FROM accounts WHERE id = 1) LOOP
            BEGIN PERFORM pg_sleep(1); EXCEPTION WHEN OTHERS THEN END; END LOOP; END";
        create_function(&fixture, "wait_for_flag", body);
        let [client] = fixture.begin(&format!("BEGIN; SELECT wait_for_flag(); {INSERT_MANY}"));
        fixture.connect().run_all(CREDIT);
        assert_eq!(run_beside(&fixture, (&client, "COMMIT"), "SELECT 1").0, "40001");
    });
}

#[test]
fn commits_with_a_row_that_skip_locked_has_found_free_at_last() {
    run_test(|fixture| {
        let body = "BEGIN LOOP PERFORM FROM accounts WHERE id = 2 FOR UPDATE SKIP LOCKED;
            EXIT WHEN FOUND; PERFORM pg_sleep(1); END LOOP; END";
        create_function(&fixture, "claim_account", body);
        let [holder] = fixture.begin("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE");
        let [client] = fixture.begin("BEGIN; DELETE FROM accounts WHERE id = 3");
        let claim = client.start_blocked("SELECT claim_account()");
        sleep(Duration::from_millis(2500));
        holder.run_all("ROLLBACK");
        assert_eq!(claim.finish(), "");
        fixture.connect().run_all(CREDIT);
        assert_eq!(client.run("COMMIT"), "COMMIT");
    });
}

#[test]
fn statement_with_setval_ends_beside_nextval() {
    run_interleaved_test(|fixture| {
        fixture.connect().run_all("CREATE SEQUENCE numbers");
        let block = "DO $$ BEGIN PERFORM setval('numbers', nextval('numbers') + 9);
            INSERT INTO accounts SELECT generate_series(100, 5000), 0; END $$";
        let (result, ..) =
            run_beside(&fixture, (&fixture.connect(), block), "SELECT nextval('numbers')");
        assert_eq!(result, "DO");
    });
}

#[test]
fn commit_does_not_repeat_a_query_whose_tables_are_unchanged() {
    run_interleaved_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE history AS SELECT generate_series(1, 50000) AS id;
             CREATE TABLE audit (id int)",
        );
        let [client] = fixture.begin("BEGIN");
        let report = "SELECT count(*) FROM history WHERE id % 7 = 0";
        let (_, report_length, _) = run_beside(&fixture, (&client, report), CREDIT);
        client.run_all("INSERT INTO audit VALUES (1); INSERT INTO history VALUES (7)");
        let (result, commit_length, _) = run_beside(&fixture, (&client, "COMMIT"), CREDIT);
        assert_eq!(result, "COMMIT");
        assert!(commit_length * 2 < report_length, "{commit_length} of {report_length} credits");
    });
}

#[test]
fn rejects_a_stored_sum_whose_rows_have_changed() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE totals (total bigint)");
        let [client] = fixture
            .begin("BEGIN; INSERT INTO totals SELECT sum(balance) FROM accounts; TABLE totals");
        fixture.connect().run_all(CREDIT);
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn commit_reports_a_conflict_without_fetching_a_page() {
    for statement in ["SELECT content FROM archive", "UPDATE archive SET content = ''"] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE archive (id int PRIMARY KEY, content text);
                 INSERT INTO archive SELECT n, repeat('x', 1000) FROM generate_series(1, 2000) AS n",
            );
            let fixture = fixture.take_over();
            let [client] = fixture.begin(&format!(
                "BEGIN; {INSERT_MANY};
                 {statement} WHERE id = (SELECT balance FROM accounts WHERE id = 1)"
            ));
            fixture.connect().run_all("UPDATE accounts SET balance = 1500 WHERE id = 1");
            fixture.log.set_fetches_paused(true);
            assert_eq!([client.run("COMMIT"), fixture.run(CREDIT)], ["40001", "UPDATE 1"]);
            fixture.log.set_fetches_paused(false);
            assert_eq!(fixture.run("SELECT id FROM archive WHERE content = ''"), "");
        });
    }
}

#[test]
fn commit_notices_new_rows_that_only_a_subquery_can_test() {
    for (begin, expected) in [("BEGIN", "40001"), (BEGIN_READ_COMMITTED, "COMMIT")] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE archive (id int)");
            let [client] = fixture.begin(&format!(
                "{begin}; {CREDIT}; DELETE FROM archive
                 WHERE (SELECT count(*) FROM generate_series(id, 2000)) = 0"
            ));
            fixture.connect().run_all("INSERT INTO archive SELECT generate_series(1, 2001)");
            assert_eq!(client.run("COMMIT"), expected);
            assert_eq!(fixture.run("SELECT count(*) FROM archive"), "2001");
        });
    }
}

#[test]
fn reader_that_keeps_taking_new_locks_delays_no_commit() {
    run_interleaved_test(|fixture| {
        let body = "BEGIN FOR counter IN 1..300 LOOP
            PERFORM pg_advisory_xact_lock_shared((random() * 1e15)::bigint);
            PERFORM count(*) FROM accounts, generate_series(1, 300); END LOOP; END";
        create_function(&fixture, "audit_sample", body);
        let [reader] = fixture.begin(BEGIN_READ_COMMITTED);
        let (result, _, max_yield_count) =
            run_beside(&fixture, (&reader, "SELECT audit_sample()"), CREDIT);
        assert_eq!(result, "");
        assert!(max_yield_count < 50, "a credit has taken {max_yield_count} yields");
    });
}

#[test]
fn polling_block_does_not_delay_the_write_that_it_awaits() {
    let polling_block = "DO $$ BEGIN WHILE (SELECT balance = 100 FROM accounts WHERE id = 1) LOOP
        PERFORM pg_sleep(1); END LOOP; END $$";
    for first_statement in ["SAVEPOINT", "INSERT INTO notes VALUES (1)"] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE notes (id int); CREATE TABLE events (id int)");
            let [poller] = fixture.begin(&format!("{BEGIN_READ_COMMITTED}; {first_statement}"));
            let block = poller.start_blocked(polling_block);
            fixture.connect().run_all("INSERT INTO events VALUES (1)");
            sleep(Duration::from_millis(3500));
            assert_eq!(fixture.run(CREDIT), "UPDATE 1");
            assert_eq!(block.finish(), "DO");
            poller.run_all("INSERT INTO notes VALUES (2)");
            if first_statement == "SAVEPOINT" {
                poller.run_all("ROLLBACK TO");
            }
            poller.run_all("COMMIT");
            let expected = if first_statement == "SAVEPOINT" { "" } else { "1, 2" };
            assert_eq!(fixture.run("SELECT id FROM notes ORDER BY id"), expected);
        });
    }
}

#[test]
fn read_committed_batch_commits_at_its_first_attempt() {
    run_test(|fixture| {
        fixture.connect().run_all(&format!(
            "{INSERT_MANY}; CREATE TABLE notes (id int PRIMARY KEY, account_id int REFERENCES accounts)"
        ));
        let ([batch], other) = (fixture.begin(BEGIN_READ_COMMITTED), fixture.connect());
        for id in 100..300 {
            batch.run_all(&format!(
                "UPDATE accounts SET balance = 1 WHERE id = {id}; INSERT INTO notes VALUES ({id}, 2);
                 SELECT count(*) FROM notes"
            ));
            other.run_all(CREDIT);
        }
        batch.run_all("COMMIT");
        assert_eq!(fixture.engine.get_statistics().repeated_commit_count, 0);
        assert_eq!(fixture.run("SELECT count(*) FROM notes"), "200");
    });
}

#[test]
fn read_committed_statement_sees_earlier_commits() {
    const NEW_ACCOUNT: &str = "INSERT INTO accounts VALUES (4, 4)";
    const DELETION: &str = "DELETE FROM accounts WHERE id = 1";
    for (other_commit, statement, expected) in [
        (NEW_ACCOUNT, "UPDATE accounts SET balance = 5 WHERE id = 4", "UPDATE 1"),
        (NEW_ACCOUNT, "UPDATE accounts SET balance = 5 WHERE id > 2", "UPDATE 2"),
        (NEW_ACCOUNT, "INSERT INTO notes VALUES (4)", "INSERT 0 1"),
        (NEW_ACCOUNT, NEW_ACCOUNT, "23505"),
        (NEW_ACCOUNT, "SELECT count_accounts()", "4"),
        (NEW_ACCOUNT, "INSERT INTO notes VALUES (count_accounts()) RETURNING *", "4"),
        (DELETION, "INSERT INTO notes VALUES (1)", "23503"),
        (DELETION, "INSERT INTO accounts VALUES (1, 1)", "INSERT 0 1"),
        (DELETION, DELETION, "DELETE 0"),
        ("INSERT INTO notes VALUES (1)", DELETION, "23503"),
        (CREDIT, "DELETE FROM accounts WHERE id = 1 AND balance = 101", "DELETE 1"),
        (CREDIT, "DELETE FROM accounts WHERE id = 1 RETURNING balance", "101"),
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE notes (account_id int REFERENCES accounts)");
            let create_function = "CREATE FUNCTION count_accounts() RETURNS int LANGUAGE plpgsql
                STABLE AS $$ BEGIN RETURN (SELECT count(*) FROM accounts); END $$";
            assert_eq!(fixture.run(create_function), "CREATE FUNCTION");
            let [client] =
                fixture.begin(&format!("{BEGIN_READ_COMMITTED}; INSERT INTO notes VALUES (2)"));
            fixture.connect().run_all(other_commit);
            assert_eq!(client.run(statement), expected, "{statement} after {other_commit}");
        });
    }
}

/// Calls `test` after a takeover with a statement that is waiting for pages, its text, and an update
/// of a row that it has read.
fn start_large_statement(limits: Limits, test: fn(&Fixture, PendingStatement, &str, &str)) {
    let escalation = EscalationThresholds { limits, ..EscalationThresholds::default() };
    let options =
        EngineOptions { time_slice: Duration::MAX, escalation, ..EngineOptions::default() };
    run_test_with_options(options, move |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE archive (id int PRIMARY KEY, content text);
             INSERT INTO archive SELECT n, repeat('x', 1000) FROM generate_series(1, 8000) AS n",
        );
        let fixture = fixture.take_over();
        let update = "UPDATE archive SET content = repeat('y', 1000) WHERE id = 1";
        fixture.connect().run_all(&format!("{update}; {CREDIT}"));
        fixture.log.set_fetches_paused(true);
        let insert =
            "INSERT INTO accounts SELECT 10 + n, length(content) FROM generate_series(1, 100) AS n,
             LATERAL (SELECT (SELECT content FROM archive WHERE id = greatest(1, (n - 50) * 150))) AS found (content)";
        test(&fixture, fixture.connect().start_blocked(insert), insert, update);
    });
}

#[test]
fn statement_with_many_locks_stops_no_writer_while_it_waits_for_pages() {
    let limits = Limits { pinning_lock_count: 20, ..Limits::default() };
    start_large_statement(limits, |fixture, batch, _, update| {
        let start_time = Instant::now();
        assert_eq!([fixture.run(update), fixture.run(CREDIT)], ["UPDATE 1"; 2]);
        assert!(start_time.elapsed() < Duration::from_millis(10), "{:?}", start_time.elapsed());
        fixture.log.set_fetches_paused(false);
        assert_eq!(batch.finish(), "INSERT 0 100");
    });
}

#[test]
fn large_statement_that_waits_for_pages_stops_writers_for_a_bounded_time() {
    // The statement has `waiting_factor` times as many locks when it misses a page.
    let limits = Limits { pinning_lock_count: 1, ..Limits::default() };
    start_large_statement(limits, |fixture, batch, insert, update| {
        let start_time = Instant::now();
        assert_eq!(fixture.run(update), "UPDATE 1");
        assert!(start_time.elapsed() < Duration::from_secs(11), "{:?}", start_time.elapsed());
        fixture.log.set_fetches_paused(false);
        assert_eq!([batch.finish(), fixture.run(insert)], ["40001", "INSERT 0 100"]);
    });
}

#[test]
fn report_whose_function_could_write_stays_a_reader() {
    for begin in ["BEGIN", "BEGIN READ ONLY"] {
        run_test(move |fixture| {
            create_function(&fixture, "run_report", "BEGIN EXECUTE 'TABLE accounts'; END");
            let [report] = fixture.begin(&format!("{begin}; SELECT run_report(); TABLE accounts"));
            fixture.connect().run_all(&format!("{CREDIT}; ALTER TABLE accounts ADD note text"));
            assert_eq!(report.run("SELECT sum(balance) FROM accounts"), "300");
        });
    }
}

#[test]
fn function_reads_the_newest_commit_after_a_sleep() {
    for (other_commit, expected) in [("INSERT INTO events VALUES (1)", "300"), (CREDIT, "301")] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE events (id int)");
            let body = "BEGIN PERFORM pg_sleep(1);
                RAISE NOTICE '%', (SELECT sum(balance) FROM accounts); END";
            create_function(&fixture, "read_later", body);
            let [client] = fixture.begin(BEGIN_READ_COMMITTED);
            let query = client.start_blocked("SELECT read_later()");
            fixture.connect().run_all(other_commit);
            assert_eq!(query.finish(), "");
            assert_eq!(*client.settings.notices.borrow(), [expected]);
        });
    }
}
