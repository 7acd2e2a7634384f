//! Calls that commit, through takeovers and conflicts.

use std::rc::Rc;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{EngineOptions, TransactionOptions, run_coroutine};
use celldb_protocol::Epoch;

use crate::cell::{SimulatedCell, run_scenario, simulate_with_options, sleep_millis};
use crate::client::{Client, Messages};
use crate::failover::connect_with_table;

const LIST_ITEMS: &str = "SELECT string_agg(name, ' ' ORDER BY id) AS names FROM items";

/// Creates a procedure that inserts two rows in two transactions. A repetition would add more.
async fn connect_with_procedure(cell: &SimulatedCell) -> Client {
    let mut client = connect_with_table(cell).await;
    let definitions = "CREATE SEQUENCE ids; CREATE PROCEDURE insert_twice() LANGUAGE plpgsql AS $$
        BEGIN
            INSERT INTO items VALUES (nextval('ids'), 'first');
            COMMIT;
            PERFORM pg_sleep(1);
            INSERT INTO items VALUES (nextval('ids'), 'second');
        END $$; SELECT nextval('ids') AS id";
    let expected = "CREATE SEQUENCE; CREATE PROCEDURE; <id>; (1); SELECT 1; idle";
    client.check_queries(&[(definitions, expected)]).await;
    client
}

/// Returns the call in both protocols, each with the replies that precede its outcome.
fn list_calls() -> [(Messages, &'static str); 2] {
    let call = "CALL insert_twice()";
    [(Messages::new().query(call), ""), (Messages::new().run(call).sync(), "parsed; bound; ")]
}

async fn check_items(client: &mut Client, names: &str) {
    assert_eq!(client.query(LIST_ITEMS).await, format!("<names>; ({names}); SELECT 1; idle"));
}

#[test]
fn a_call_is_repeated_only_if_its_first_commit_is_lost() {
    for (should_adopt_tail, outcome, names) in
        [(false, "CALL", "first second"), (true, "ERROR 2D000", "first")]
    {
        for (messages, prefix) in list_calls() {
            run_scenario(async |cell| {
                let mut client = connect_with_procedure(&cell).await;
                cell.get_log().set_stalled(true);
                client.submit(messages);
                sleep_millis(50).await;
                cell.fail_over(should_adopt_tail);
                assert_eq!(client.receive().await, format!("{prefix}{outcome}; idle"));
                check_items(&mut client, names).await;
            });
        }
    }
}

#[test]
fn a_takeover_between_two_commits_gives_an_error_that_is_not_retryable() {
    for (messages, prefix) in list_calls() {
        run_scenario(async |cell| {
            let mut client = connect_with_procedure(&cell).await;
            client.submit(messages);
            sleep_millis(500).await;
            cell.fail_over_to_new_process(true);
            assert_eq!(client.receive().await, format!("{prefix}ERROR 2D000; idle"));
            check_items(&mut client, "first").await;
        });
    }
}

#[test]
fn a_takeover_during_the_last_commit_repeats_nothing() {
    for (should_adopt_tail, names) in [(false, "first"), (true, "first second")] {
        for (messages, prefix) in list_calls() {
            run_scenario(async |cell| {
                let mut client = connect_with_procedure(&cell).await;
                client.submit(messages);
                sleep_millis(950).await;
                cell.get_log().set_stalled(true);
                sleep_millis(150).await;
                cell.fail_over(should_adopt_tail);
                assert_eq!(client.receive().await, format!("{prefix}ERROR 2D000; idle"));
                check_items(&mut client, names).await;
            });
        }
    }
}

#[test]
fn a_conflict_repeats_only_the_current_transaction_of_a_call() {
    run_scenario(async |cell| {
        let (mut caller, mut writer) =
            (connect_with_table(&cell).await, Client::connect(&cell, 1).await);
        caller.submit(Messages::new().query(
            "DO $$ DECLARE suffix text = ''; previous text; BEGIN
                INSERT INTO items VALUES (1, 'first');
                COMMIT;
                suffix = suffix || '+';
                SELECT name INTO previous FROM items;
                PERFORM pg_sleep(1);
                UPDATE items SET name = previous || suffix;
            END $$",
        ));
        sleep_millis(500).await;
        writer.check_queries(&[("UPDATE items SET name = 'changed'", "UPDATE 1; idle")]).await;
        assert_eq!(caller.receive().await, "DO; idle");
        check_items(&mut caller, "changed+").await;
    });
}

#[test]
fn the_first_temporary_table_of_a_session_hides_a_table_after_a_commit() {
    run_scenario(async |cell| {
        let mut client = connect_with_table(&cell).await;
        let call = "DO $$ BEGIN
            INSERT INTO items VALUES (1, 'kept');
            CREATE TEMPORARY TABLE items AS SELECT * FROM items;
            COMMIT;
            DELETE FROM items;
            DROP TABLE items;
        END $$";
        client.check_queries(&[(call, "DO; idle")]).await;
        check_items(&mut client, "kept").await;
    });
}

#[test]
fn a_call_that_has_committed_gets_no_retryable_error() {
    let options = EngineOptions { max_open_transactions: 4, ..EngineOptions::default() };
    simulate_with_options(0, None, options, async |cell| {
        let mut client = connect_with_table(&cell).await;
        let mut blocker = Client::connect(&cell, 1).await;
        blocker.query("BEGIN; TABLE items").await;
        let call = "DO $$ BEGIN INSERT INTO items VALUES (1, 'first'); PERFORM pg_sleep(1);
            COMMIT; INSERT INTO items VALUES (2, 'second'); END $$";
        client.submit(Messages::new().query(call));
        sleep_millis(500).await;
        // The transactions of other databases shrink the share of this one to the blocker's.
        let owner = Rc::clone(cell.get_owner());
        let _transactions = run_coroutine(move || {
            [(); 2].map(|()| {
                owner.serve_database(Epoch::default(), MemoryLog::new());
                let session =
                    owner.find_database().unwrap().open_session(Rc::new(TestContext::default()));
                let mut transaction = session.begin(TransactionOptions::default());
                transaction.get_catalog().unwrap();
                (transaction, session)
            })
        })
        .await;
        assert_eq!(client.receive().await, "ERROR 2D000; idle");
    });
}

#[test]
fn statement_timeout_outlasts_a_commit_that_checks_a_deferred_constraint() {
    run_scenario(async |cell| {
        let mut client = Client::connect(&cell, 0).await;
        let setup = "CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
            CREATE TABLE payments (account_id int REFERENCES accounts INITIALLY DEFERRED);
            SET statement_timeout = '1s'";
        client.query(setup).await;
        let call =
            "DO $$ BEGIN INSERT INTO payments VALUES (1); COMMIT; PERFORM pg_sleep(2); END $$";
        assert_eq!(client.query(call).await, "ERROR 57014; idle");
    });
}
