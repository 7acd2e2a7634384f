//! Blind updates must not make a transaction fail that would succeed with PostgreSQL's row locks.

use std::time::Duration;

use celldb_engine::Limits;

use crate::harness::{BEGIN_READ_COMMITTED, Fixture, run_test};

const CREDIT_FIRST: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 1";
const CREDIT_SECOND: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 2";
const DEBIT_SECOND: &str = "UPDATE accounts SET balance = balance - 10 WHERE id = 2";
const READ_FIRST: &str = "SELECT balance FROM accounts WHERE id = 1";

#[test]
fn columns_of_a_wide_table_are_independent() {
    run_test(|fixture| {
        let padding = String::from_iter((0..130).map(|index| format!("padding_{index} int, ")));
        fixture.connect().run_all(&format!(
            "CREATE TABLE wide ({padding} code text PRIMARY KEY, balance int, note text);
             INSERT INTO wide (code, balance) VALUES ('a', 100);
             CREATE TABLE cards (code text REFERENCES wide)"
        ));
        let debit = "UPDATE wide SET balance = balance - 10 WHERE code = 'a'";
        for (begin, note) in [("BEGIN", 1), (BEGIN_READ_COMMITTED, 2)] {
            let [client] = fixture.begin(&format!("{begin}; SELECT now(), balance FROM wide"));
            assert_eq!(fixture.run(&format!("UPDATE wide SET note = {note}")), "UPDATE 1");
            assert_eq!(client.commit_after(&format!("{debit}; {debit}")), "COMMIT", "{begin}");
        }
        assert_eq!(fixture.run("SELECT balance FROM wide"), "60");
        let [_card_holder] = fixture.begin("BEGIN; INSERT INTO cards VALUES ('a')");
        assert_eq!(fixture.run("UPDATE wide SET note = NULL"), "UPDATE 1");
    });
}

#[test]
fn update_that_observes_another_column_excludes_other_updates() {
    for clause in ["AND status = 'open'", "RETURNING status"] {
        run_test(move |fixture| {
            fixture.connect().run_all("ALTER TABLE accounts ADD status text DEFAULT 'open'");
            let [client] = fixture.begin(&format!("BEGIN; {CREDIT_FIRST} {clause}"));
            let update = fixture
                .connect()
                .start_blocked("UPDATE accounts SET status = 'frozen' WHERE id = 1");
            client.run_all("COMMIT");
            assert_eq!(update.finish(), "UPDATE 1");
        });
    }
}

#[test]
fn writing_statement_that_reads_the_row_excludes_other_credits() {
    for statement in [
        "INSERT INTO ledger SELECT balance FROM accounts WHERE id = 1 RETURNING balance",
        "UPDATE accounts SET balance = 0 WHERE id = 1 AND balance > 110",
        "DO $$ BEGIN PERFORM FROM ledger; END $$",
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE ledger (balance int)");
            let [client] = fixture.begin(&format!("BEGIN; {CREDIT_FIRST}"));
            client.try_run(statement).unwrap();
            let credit = fixture.connect().start_blocked(CREDIT_FIRST);
            client.run_all("COMMIT");
            assert_eq!(credit.finish(), "UPDATE 1");
        });
    }
}

#[test]
fn ordinary_lock_after_a_blind_one_keeps_their_order() {
    run_test(|fixture| {
        let [first, second] = fixture.begin(&format!("BEGIN; {CREDIT_FIRST}"));
        second.run_all(DEBIT_SECOND);
        let read = first.start_blocked(READ_FIRST);
        second.run_all(&format!("{READ_FIRST}; COMMIT"));
        assert_eq!(read.finish(), "120");
        first.run_all(&format!("{DEBIT_SECOND}; COMMIT"));
        assert_eq!(fixture.get_balances(), "120, 80, 100");
    });
}

#[test]
fn wait_for_a_revoked_lock_releases_the_later_blind_locks() {
    run_test(|fixture| {
        let [debtor, creditor] = fixture.begin(&format!("BEGIN; {CREDIT_FIRST}"));
        creditor.run_all(CREDIT_SECOND);
        debtor.run_all(READ_FIRST);
        let debit = debtor.start_blocked(DEBIT_SECOND);
        let commit = creditor.start_blocked("COMMIT");
        assert_eq!(debit.finish(), "UPDATE 1");
        debtor.run_all("COMMIT");
        assert_eq!(commit.finish(), "COMMIT");
        assert_eq!(fixture.get_balances(), "120, 100, 100");
    });
}

#[test]
fn write_fails_if_its_function_or_trigger_has_incremented_its_row() {
    for statement in [
        "UPDATE accounts SET tier = credit(id) WHERE id = 1",
        "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET tier = credit(1)",
        "MERGE INTO accounts USING (SELECT 1 AS n) s ON id = n WHEN MATCHED THEN UPDATE SET tier = credit(1)",
        "DELETE FROM accounts WHERE id = 1",
    ] {
        run_test(move |fixture| {
            for sql in [
                "ALTER TABLE accounts ADD tier int",
                "CREATE FUNCTION credit(account_id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                 UPDATE accounts SET balance = balance + 1 WHERE id = account_id; RETURN 7; END $$",
                "CREATE FUNCTION credit_row() RETURNS trigger LANGUAGE plpgsql
                 AS $$ BEGIN PERFORM credit(OLD.id); RETURN OLD; END $$",
                "CREATE TRIGGER credit_row BEFORE DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION credit_row()",
            ] {
                fixture.connect().try_run(sql).unwrap();
            }
            assert_eq!(fixture.run(statement), "27000", "{statement}");
        });
    }
}

const CREATE_LOG: &str = "CREATE TABLE log (amount int, time timestamptz DEFAULT now())";
const APPEND: &str = "INSERT INTO log VALUES (10)";

#[test]
fn insert_keeps_increments_shared_only_if_it_reads_no_row_and_locks_no_key() {
    for (columns, insert, stays_shared) in [
        ("amount int", APPEND, true),
        ("amount int", "INSERT INTO log VALUES (1), (2) RETURNING amount", true),
        ("amount int UNIQUE", APPEND, false),
        ("amount int, id serial", APPEND, false),
        ("amount int, time timestamptz DEFAULT clock_timestamp()", APPEND, false),
        ("amount int, account int REFERENCES accounts", APPEND, false),
        ("amount int", "INSERT INTO log SELECT count(*) FROM log", false),
        ("amount int", "INSERT INTO log VALUES ((SELECT count(*) FROM log))", false),
    ] {
        for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
            run_test(move |fixture| {
                fixture.connect().run_all(&format!("CREATE TABLE log ({columns})"));
                let [client] = fixture.begin(&format!("{begin}; {CREDIT_FIRST}; {insert}"));
                assert_eq!(is_lock_shared(&fixture), stays_shared, "{begin}, {columns}, {insert}");
                assert_eq!(client.run("COMMIT"), "COMMIT");
            });
        }
    }
}

/// Credits the first account, unless that would have to wait.
fn is_lock_shared(fixture: &Fixture) -> bool {
    let client = fixture.connect();
    client.settings.lock_timeout.set(Some(Duration::from_millis(1)));
    let answer = client.run(CREDIT_FIRST);
    assert!(["UPDATE 1", "55P03"].contains(&&*answer), "{answer}");
    answer == "UPDATE 1"
}

#[test]
fn insert_of_the_time_keeps_increments_shared_while_such_inserts_end_their_transactions() {
    run_test(|fixture| {
        fixture.connect().run_all(CREATE_LOG);
        let begin = format!("BEGIN; {CREDIT_FIRST}; {APPEND}");
        for _ in 0..Limits::default().final_append_count {
            let [client] = fixture.begin(&begin);
            assert!(!is_lock_shared(&fixture));
            client.run_all("COMMIT");
        }
        let [reader] = fixture.begin(&begin);
        assert!(is_lock_shared(&fixture));
        assert_eq!(reader.run(READ_FIRST), "40001");
        reader.run_all(&format!("ROLLBACK; {begin}"));
        assert!(!is_lock_shared(&fixture));
        assert_eq!([reader.run(READ_FIRST), reader.run("COMMIT")], ["440", "COMMIT"]);
    });
}

#[test]
fn insert_of_the_time_keeps_increments_shared_at_read_committed() {
    run_test(|fixture| {
        fixture.connect().run_all(CREATE_LOG);
        let [client] = fixture.begin(&format!("{BEGIN_READ_COMMITTED}; {CREDIT_FIRST}; {APPEND}"));
        assert!(is_lock_shared(&fixture));
        assert_eq!([client.run(READ_FIRST), client.run("COMMIT")], ["120", "COMMIT"]);
    });
}

#[test]
fn scan_does_not_return_half_of_a_later_commit_through_an_increment() {
    for increment in [CREDIT_SECOND, DEBIT_SECOND] {
        run_test(move |fixture| {
            let [client] = fixture.begin("BEGIN; SELECT txid_current()");
            fixture.connect().run_all("UPDATE accounts SET balance = 50 * id + 1");
            client.run_all(increment);
            assert_eq!(client.run("SELECT balance FROM accounts ORDER BY id"), "40001");
        });
    }
}

#[test]
fn scan_does_not_return_half_of_a_later_commit_through_an_upsert() {
    run_test(|fixture| {
        fixture.connect().run_all("ALTER TABLE accounts ADD tier int DEFAULT 0");
        let [client] = fixture.begin("BEGIN; SELECT txid_current()");
        fixture.connect().run_all("UPDATE accounts SET tier = 1");
        client.run_all(
            "INSERT INTO accounts VALUES (2, 0) ON CONFLICT (id) DO UPDATE SET balance = 5",
        );
        assert_eq!(client.run("SELECT tier FROM accounts ORDER BY id"), "40001");
    });
}

#[test]
fn function_of_a_check_sees_the_pending_increments() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE FUNCTION is_small(int) RETURNS bool STABLE LANGUAGE sql
                AS 'SELECT balance < 105 FROM accounts WHERE id = $1';
            CREATE TABLE cards (id int PRIMARY KEY, use_count int, CHECK (is_small(id)));
            INSERT INTO cards VALUES (1, 0)",
        );
        let [client] = fixture.begin(&format!("BEGIN; {CREDIT_FIRST}"));
        assert_eq!(client.run("UPDATE cards SET use_count = use_count + 1 WHERE id = 1"), "23514");
    });
}

#[test]
fn pending_credit_fails_only_if_a_discarded_deletion_may_have_freed_its_key() {
    const PURGE: &str = "DELETE FROM accounts";
    for (removal, batch_change) in [
        (Some("DELETE FROM accounts WHERE id = 1"), PURGE),
        (Some("UPDATE accounts SET id = 9 WHERE id = 1"), "UPDATE accounts SET id = -id"),
        (None, PURGE),
    ] {
        run_test(move |fixture| {
            fixture.run("INSERT INTO accounts SELECT id, 0 FROM generate_series(1000, 18999) id");
            let [payer, operator] =
                fixture.begin(&format!("{BEGIN_READ_COMMITTED}; {CREDIT_FIRST}"));
            operator.run_all(&removal.map_or("ROLLBACK".to_owned(), |removal| {
                format!("{removal}; INSERT INTO accounts VALUES (1, 0); COMMIT")
            }));
            for id in (1000..19000).step_by(500) {
                operator.run_all(&format!("{batch_change} WHERE id BETWEEN {id} AND {id} + 499"));
            }
            assert_eq!(payer.run("COMMIT") == "40001", removal.is_some(), "{removal:?}");
            assert_eq!(fixture.run(READ_FIRST), if removal.is_some() { "0" } else { "110" });
        });
    }
}

#[test]
fn purge_of_another_table_fails_a_pending_credit_only_if_its_row_was_replaced() {
    for (deleted_ids, is_replaced) in [("-1, 9", false), ("-1, 1, 9", true)] {
        run_test(move |fixture| {
            fixture.run("INSERT INTO accounts VALUES (-1, 0), (9, 0)");
            fixture.run("CREATE TABLE purged (id int PRIMARY KEY)");
            fixture.run("INSERT INTO purged SELECT generate_series(0, 16999)");
            let [payer, operator] =
                fixture.begin(&format!("{BEGIN_READ_COMMITTED}; {CREDIT_FIRST}"));
            operator.run_all(&format!("DELETE FROM accounts WHERE id IN ({deleted_ids})"));
            if is_replaced {
                operator.run_all("INSERT INTO accounts VALUES (1, 0)");
            }
            operator.run_all("COMMIT");
            for id in (0..17000).step_by(500) {
                operator.run_all(&format!("DELETE FROM purged WHERE id < {id} + 500"));
            }
            assert_eq!(payer.run("COMMIT") == "40001", is_replaced, "{deleted_ids}");
            // The operator has committed a credit too.
            assert_eq!(fixture.run(READ_FIRST), if is_replaced { "0" } else { "120" });
        });
    }
}

#[test]
fn pending_credit_fails_if_another_row_has_taken_its_key() {
    for removal in ["DELETE FROM accounts WHERE id = 1", "UPDATE accounts SET id = 9 WHERE id = 1"]
    {
        run_test(move |fixture| {
            let [payer, operator] =
                fixture.begin(&format!("{BEGIN_READ_COMMITTED}; {CREDIT_FIRST}"));
            operator.run_all(&format!("{removal}; INSERT INTO accounts VALUES (1, 0); COMMIT"));
            assert_eq!(payer.run("COMMIT"), "40001");
            assert_eq!(fixture.run(READ_FIRST), "0");
        });
    }
}
