//! Functions and triggers in concurrent transactions.

use std::time::Duration;

use crate::harness::{BEGIN_READ_COMMITTED, Fixture, run_test, sleep};

const ISOLATION_LEVELS: [&str; 2] = ["BEGIN", BEGIN_READ_COMMITTED];

fn create_function(fixture: &Fixture, signature: &str, body: &str) {
    let sql = format!("CREATE FUNCTION {signature} LANGUAGE plpgsql AS $$ BEGIN {body} END $$");
    assert_eq!(fixture.run(&sql), "CREATE FUNCTION");
}

#[test]
fn rebases_rows_that_one_call_writes_repeatedly() {
    for begin in ISOLATION_LEVELS {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE seats (name text UNIQUE, number int UNIQUE); INSERT INTO seats VALUES ('a', 1), ('b', 2), ('c', 3)");
            create_function(
                &fixture,
                "swap() RETURNS void",
                "UPDATE seats SET number = 0 WHERE name = 'a';
                 UPDATE seats SET number = 1 WHERE name = 'b';
                 UPDATE seats SET number = 2 WHERE name = 'a';
                 INSERT INTO seats VALUES ('d', 4);
                 DELETE FROM seats WHERE name = 'd';
                 INSERT INTO seats VALUES ('e', 5);
                 BEGIN
                     DELETE FROM seats WHERE name = 'c';
                     DELETE FROM accounts WHERE id = 1;
                     UPDATE accounts SET id = 7 WHERE id = 2;
                     INSERT INTO seats VALUES ('f', 6), ('g', 1);
                 EXCEPTION WHEN unique_violation THEN NULL;
                 END;",
            );
            let [client] = fixture.begin(begin);
            client.run_all("SELECT swap()");
            assert_eq!(fixture.run("INSERT INTO seats VALUES ('x', 9)"), "INSERT 0 1");
            client.run_all("UPDATE seats SET number = 8 WHERE name = 'e'");
            assert_eq!(fixture.run("INSERT INTO seats VALUES ('y', 10)"), "INSERT 0 1");
            client.run_all("COMMIT");
            assert_eq!(
                fixture.run("SELECT * FROM seats ORDER BY name"),
                "a|2, b|1, c|3, e|8, x|9, y|10"
            );
            assert_eq!(fixture.run("SELECT id FROM accounts ORDER BY id"), "1, 2, 3");
        });
    }
}

#[test]
fn queues_calls_on_a_row_and_decides_on_its_newest_value() {
    for begin in ISOLATION_LEVELS {
        run_test(move |fixture| {
            create_function(
                &fixture,
                "debit(amount int) RETURNS boolean",
                "UPDATE accounts SET balance = balance - amount WHERE id = 1;
                 RETURN true;
                 EXCEPTION WHEN check_violation THEN RETURN false;",
            );
            let [first, second] = fixture.begin(begin);
            assert_eq!(first.run("SELECT debit(60)"), "t");
            let second_debit = second.start_blocked("SELECT debit(60)");
            first.run_all("COMMIT");
            assert_eq!(second_debit.finish(), "f");
            second.run_all("COMMIT");
            assert_eq!(fixture.get_balances(), "40, 100, 100");
        });
    }
}

#[test]
fn fires_deferred_trigger_only_for_rows_of_the_final_run() {
    for begin in ISOLATION_LEVELS {
        run_test(move |fixture| {
            create_function(
                &fixture,
                "check_even() RETURNS trigger",
                "ASSERT NEW.balance % 2 = 0 OR NEW.balance > 100; RETURN NULL;",
            );
            fixture.connect().run_all("CREATE CONSTRAINT TRIGGER even AFTER UPDATE ON accounts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_even()");
            let [first, second] = fixture.begin(begin);
            first.run_all("UPDATE accounts SET balance = 101 WHERE id = 1");
            // The first run computes 99 from the old snapshot.
            let update =
                second.start_blocked("UPDATE accounts SET balance = balance - 1 WHERE id = 1");
            first.run_all("COMMIT");
            assert_eq!(update.finish(), "UPDATE 1");
            second.run_all("SAVEPOINT; UPDATE accounts SET balance = 1 WHERE id = 2");
            assert_eq!(fixture.run("UPDATE accounts SET balance = 2 WHERE id = 3"), "UPDATE 1");
            second.run_all("ROLLBACK TO; COMMIT");
            assert_eq!(fixture.run("UPDATE accounts SET balance = 3 WHERE id = 3"), "P0004");
            assert_eq!(fixture.get_balances(), "100, 100, 2");
        });
    }
}

#[test]
fn releases_locks_of_a_block_whose_error_is_caught() {
    for begin in ISOLATION_LEVELS {
        run_test(move |fixture| {
            create_function(
                &fixture,
                "try_transfer() RETURNS boolean",
                "UPDATE accounts SET balance = 1 WHERE id = 1;
                 BEGIN
                     PERFORM pg_advisory_xact_lock(7);
                     UPDATE accounts SET balance = balance + 1 WHERE id <= 2;
                     DELETE FROM accounts WHERE id = 3;
                     RAISE 'failed';
                 EXCEPTION WHEN raise_exception THEN RETURN false;
                 END;",
            );
            let [client] = fixture.begin(begin);
            assert_eq!(client.run("SELECT try_transfer()"), "f");
            assert_eq!(fixture.run("SELECT id FROM accounts FOR UPDATE SKIP LOCKED"), "2, 3");
            assert_eq!(fixture.run("SELECT pg_try_advisory_xact_lock(7)"), "t");
            assert_eq!(fixture.run("UPDATE accounts SET balance = 5 WHERE id > 1"), "UPDATE 2");
            // The block has read the balance of the account 2, and its rollback keeps that read.
            let expected =
                if begin == "BEGIN" { ["40001", "100, 5, 5"] } else { ["COMMIT", "1, 5, 5"] };
            assert_eq!([client.run("COMMIT"), fixture.get_balances()], expected);
        });
    }
}

#[test]
fn keeps_only_locks_and_notices_of_the_final_run() {
    for begin in ISOLATION_LEVELS {
        run_test(move |fixture| {
            create_function(
                &fixture,
                "debit(amount int) RETURNS boolean",
                "RAISE NOTICE 'debit';
                 UPDATE accounts SET balance = balance - amount WHERE id = 1;
                 RAISE NOTICE 'accepted';
                 RETURN true;
                 EXCEPTION WHEN check_violation THEN RETURN false;",
            );
            let [first, second] = fixture.begin(begin);
            assert_eq!(first.run("SELECT debit(60)"), "t");
            let second_debit = second.start_blocked("SELECT debit(60)");
            first.run_all("COMMIT");
            assert_eq!(second_debit.finish(), "f");
            assert_eq!(*second.settings.notices.borrow(), ["debit"]);
            assert_eq!(fixture.run("SELECT id FROM accounts FOR UPDATE NOWAIT"), "1, 2, 3");
        });
    }
}

#[test]
fn shows_a_function_the_writes_of_the_previous_holder_of_an_advisory_lock() {
    for begin in ISOLATION_LEVELS {
        run_test(move |fixture| {
            create_function(
                &fixture,
                "count_accounts() RETURNS bigint",
                "PERFORM pg_advisory_xact_lock(7); RETURN (SELECT count(*) FROM accounts);",
            );
            let [first, second] = fixture.begin(begin);
            assert_eq!(first.run("SELECT count_accounts()"), "3");
            let count = second.start_blocked("SELECT count_accounts()");
            first.run_all("INSERT INTO accounts (id, balance) VALUES (4, 0); COMMIT");
            assert_eq!(count.finish(), "4");
            assert_eq!(fixture.run("SELECT pg_try_advisory_xact_lock(7)"), "f");
        });
    }
}

#[test]
fn read_committed_function_sees_a_commit_during_its_sleep() {
    run_test(|fixture| {
        create_function(
            &fixture,
            "poll() RETURNS bigint",
            "PERFORM pg_sleep(3600); RETURN (SELECT count(*) FROM accounts);",
        );
        let [client] = fixture.begin(BEGIN_READ_COMMITTED);
        let count = client.start_blocked("SELECT poll()");
        assert_eq!(fixture.run("DELETE FROM accounts WHERE id = 1"), "DELETE 1");
        sleep(Duration::from_secs(3600));
        assert_eq!(count.finish(), "2");
    });
}

#[test]
fn rejects_a_replay_whose_notice_differs() {
    run_test(|fixture| {
        let body = "RAISE NOTICE '%', (SELECT balance FROM accounts WHERE id = 2);";
        create_function(&fixture, "report() RETURNS void", body);
        let [client] = fixture.begin("BEGIN; SELECT report(); DELETE FROM accounts WHERE id = 1");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 0 WHERE id = 2"), "UPDATE 1");
        assert_eq!(client.run("COMMIT"), "40001");
        assert_eq!(*client.settings.notices.borrow(), ["100"]);
    });
}

#[test]
fn never_repeats_a_transaction_id_after_takeover() {
    run_test(|fixture| {
        assert_eq!(fixture.run("SELECT txid_current(), txid_current()"), "3|3");
        fixture.connect().run_all("CREATE TABLE other (id int)");
        assert_eq!(fixture.run("SELECT txid_current()"), "4");
        assert_eq!(fixture.take_over().run("SELECT txid_current() > 4"), "t");
    });
}

#[test]
fn stable_function_sees_commit_of_lock_holder_that_its_caller_waited_for() {
    for lock in ["pg_advisory_xact_lock(1)", "FROM accounts WHERE id = 1 FOR UPDATE"] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE ledger (amount int); INSERT INTO ledger VALUES (100);
                 CREATE FUNCTION sum_ledger() RETURNS bigint LANGUAGE sql STABLE
                     AS 'SELECT sum(amount) FROM ledger';
                 CREATE FUNCTION get_balance() RETURNS bigint LANGUAGE sql STABLE
                     AS 'SELECT sum_ledger()'",
            );
            let body = format!(
                "PERFORM {lock};
                 IF get_balance() < 100 THEN RETURN false; END IF;
                 INSERT INTO ledger VALUES (-100);
                 RETURN true;"
            );
            create_function(&fixture, "withdraw() RETURNS boolean", &body);
            let [first, second] = fixture.begin(BEGIN_READ_COMMITTED);
            assert_eq!(first.run("SELECT withdraw()"), "t");
            let second_withdrawal = second.start_blocked("SELECT withdraw()");
            first.run_all("COMMIT");
            assert_eq!(second_withdrawal.finish(), "f", "{lock}");
            second.run_all("COMMIT");
            assert_eq!(fixture.run("SELECT get_balance()"), "0");
        });
    }
}

#[test]
fn handler_catches_no_violation_that_lock_holder_has_removed() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE orders (account_id int REFERENCES accounts)");
        create_function(
            &fixture,
            "add_order() RETURNS boolean",
            "PERFORM pg_advisory_xact_lock(1);
             BEGIN
                 INSERT INTO orders VALUES (4);
                 RETURN true;
             EXCEPTION WHEN foreign_key_violation THEN RETURN false;
             END;",
        );
        let [holder, waiter] = fixture.begin(BEGIN_READ_COMMITTED);
        holder.run_all("SELECT pg_advisory_xact_lock(1); INSERT INTO accounts VALUES (4, 0)");
        let order = waiter.start_blocked("SELECT add_order()");
        holder.run_all("COMMIT");
        assert_eq!(order.finish(), "t");
    });
}

#[test]
fn a_rolled_back_sequence_leaves_no_value_for_its_successor() {
    run_test(|fixture| {
        let client = fixture.connect();
        client.run_all("BEGIN; CREATE SEQUENCE undone; SELECT nextval('undone'); ROLLBACK");
        fixture.connect().run_all("CREATE SEQUENCE numbers START 500");
        assert_eq!(client.run("SELECT currval('numbers')"), "55000");
        assert_eq!(client.run("SELECT lastval()"), "55000");
    });
}
