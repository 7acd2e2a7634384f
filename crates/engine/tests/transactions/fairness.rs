//! Statements that give up locks between their attempts still end beside queues that never empty.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::run_coroutine;
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::harness::{BEGIN_READ_COMMITTED, Fixture, run_test, sleep};

const HOLD_TIME: Duration = Duration::from_millis(50);

/// Runs `statement` at READ COMMITTED while three clients repeat each of `transactions`, which they
/// keep open for [`HOLD_TIME`]. Returns its result, and checks that it has taken only a few turns.
fn run_beside_queues(fixture: &Fixture, statement: &str, transactions: &[&'static str]) -> String {
    let (start_time, is_finished) = (Instant::now(), Rc::new(Cell::new(false)));
    let max_duration = 100 * HOLD_TIME;
    for transaction in transactions.repeat(3) {
        let (client, is_finished) = (fixture.connect(), is_finished.clone());
        spawn_local(run_coroutine(move || {
            while !is_finished.get() && start_time.elapsed() < max_duration {
                client.run_all(&format!("{BEGIN_READ_COMMITTED}; {transaction}"));
                sleep(HOLD_TIME);
                client.run_all("COMMIT");
            }
        }));
        sleep(Duration::from_millis(23));
    }
    let [client] = fixture.begin(BEGIN_READ_COMMITTED);
    let result = client.run(statement);
    assert!(start_time.elapsed() < max_duration, "{statement} has ended only after the others");
    client.run_all("COMMIT");
    is_finished.set(true);
    sleep(max_duration);
    result
}

const CREDITS: [&str; 2] = [
    "UPDATE accounts SET balance = balance + 1 WHERE id = 1",
    "UPDATE accounts SET balance = balance + 1 WHERE id = 2",
];
const TRY_DEBIT: &str = "CREATE FUNCTION try_debit(account int) RETURNS bool LANGUAGE plpgsql AS $$
    BEGIN UPDATE accounts SET balance = -1 WHERE id = account; RETURN true;
    EXCEPTION WHEN check_violation THEN RETURN false; END $$";

#[test]
fn duplicate_key_check_ends_beside_updates() {
    run_test(|fixture| {
        let insert = "INSERT INTO accounts VALUES (1, 0), (2, 0) ON CONFLICT DO NOTHING";
        assert_eq!(run_beside_queues(&fixture, insert, &CREDITS), "INSERT 0 0");
    });
}

#[test]
fn statement_whose_handlers_release_its_locks_ends_beside_updates() {
    run_test(|fixture| {
        assert_eq!(fixture.run(TRY_DEBIT), "CREATE FUNCTION");
        assert_eq!(
            run_beside_queues(&fixture, "SELECT try_debit(1), try_debit(2)", &CREDITS),
            "f|f"
        );
    });
}

#[test]
fn lock_that_a_handler_has_released_fails_no_transaction_in_a_deadlock() {
    run_test(|fixture| {
        assert_eq!(fixture.run(TRY_DEBIT), "CREATE FUNCTION");
        let transfer = "UPDATE accounts SET balance = balance + 1 WHERE id = 2;
            SELECT pg_sleep(0.01); UPDATE accounts SET balance = balance + 1 WHERE id = 1";
        let result = run_beside_queues(&fixture, "SELECT try_debit(1), try_debit(2)", &[transfer]);
        assert_eq!(result, "f|f");
    });
}

#[test]
fn definition_ends_beside_writers_and_other_definitions() {
    run_test(|fixture| {
        let transactions =
            [CREDITS[0], "CREATE TABLE drafts (id int); DROP TABLE drafts; SELECT pg_sleep(0.3)"];
        let alter = "ALTER TABLE accounts ADD COLUMN note text";
        assert_eq!(run_beside_queues(&fixture, alter, &transactions), "ALTER TABLE");
    });
}

#[test]
fn replay_does_not_wait_for_the_writer_of_a_duplicate_key() {
    run_test(|fixture| {
        let [first, second] = fixture.begin("BEGIN");
        first.settings.lock_timeout.set(Some(HOLD_TIME));
        first.run_all("INSERT INTO accounts VALUES (1, 0), (4, 0) ON CONFLICT DO NOTHING");
        second.run_all("UPDATE accounts SET balance = balance - 1 WHERE id = 1");
        fixture.connect().run_all("DELETE FROM accounts WHERE id = 3");
        assert_eq!([first.run("COMMIT"), second.run("COMMIT")], ["COMMIT", "COMMIT"]);
    });
}

#[test]
fn writing_statement_that_releases_its_advisory_locks_ends_beside_their_holders() {
    run_test(|fixture| {
        let function = "CREATE FUNCTION credit(account int) RETURNS bool LANGUAGE plpgsql AS $$
            BEGIN PERFORM pg_advisory_lock(account);
            UPDATE accounts SET balance = balance + 1 WHERE id = 3;
            RETURN pg_advisory_unlock(account); END $$";
        assert_eq!(fixture.run(function), "CREATE FUNCTION");
        let transactions = [
            "SELECT pg_advisory_xact_lock(1); UPDATE accounts SET balance = balance + 1 WHERE id = 1",
            "SELECT pg_advisory_xact_lock(2); UPDATE accounts SET balance = balance + 1 WHERE id = 2",
        ];
        assert_eq!(
            run_beside_queues(&fixture, "SELECT credit(1), credit(2)", &transactions),
            "t|t"
        );
        assert_eq!(fixture.run("SELECT balance FROM accounts WHERE id = 3"), "102");
        assert_eq!(fixture.run("SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2)"), "t|t");
    });
}
