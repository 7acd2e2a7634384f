//! Rebases of transactions that have obtained a sequence value, a time or a transaction id.

use crate::harness::{Fixture, run_test};

const CREDIT: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 1";
const POST_ENTRY: &str = "INSERT INTO entries (balance)
    VALUES (1 + (SELECT balance FROM entries ORDER BY position DESC LIMIT 1))";
const LIST_BALANCES: &str = "SELECT balance FROM entries ORDER BY position";

/// Creates a ledger whose rows are ordered by the value of `position_expression`.
fn create_ledger(fixture: &Fixture, position_expression: &str) {
    fixture.connect().run_all(&format!(
        "CREATE SEQUENCE positions;
         CREATE TABLE entries (position numeric DEFAULT {position_expression}, balance int);
         INSERT INTO entries VALUES (0, 0)"
    ));
}

#[test]
fn rejects_replay_that_combines_an_old_position_with_a_newer_row() {
    for position_expression in [
        "nextval('positions')",
        "txid_current()",
        "extract(epoch FROM clock_timestamp())",
        "extract(epoch FROM statement_timestamp())",
        "extract(epoch FROM now())",
    ] {
        run_test(move |fixture| {
            create_ledger(&fixture, position_expression);
            let [client] = fixture.begin(&format!("BEGIN; {POST_ENTRY}"));
            fixture.connect().run_all(POST_ENTRY);
            assert_eq!(client.run("COMMIT"), "40001", "{position_expression}");
            assert_eq!(fixture.run(LIST_BALANCES), "0, 1");
        });
    }
}

#[test]
fn compares_the_writes_of_functions_common_tables_and_earlier_statements() {
    for statements in [
        "SELECT post_entry()",
        "WITH moved AS (DELETE FROM entries RETURNING balance)
         INSERT INTO entries (balance) SELECT sum(balance) FROM moved",
        "INSERT INTO entries SELECT -1, sum(balance) FROM entries;
         UPDATE entries SET position = DEFAULT WHERE position = -1",
        // The rebase that pins the transaction compares them too.
        "SELECT post_entry(); SAVEPOINT",
    ] {
        run_test(move |fixture| {
            create_ledger(&fixture, "nextval('positions')");
            fixture.connect().run_all(&format!(
                "CREATE FUNCTION post_entry() RETURNS void LANGUAGE sql AS $$ {POST_ENTRY} $$"
            ));
            let [client] = fixture.begin(&format!("BEGIN; {statements}"));
            fixture.connect().run_all("INSERT INTO entries (balance) VALUES (7)");
            let is_pinning = statements.ends_with("SAVEPOINT");
            let last = if is_pinning { "CREATE TABLE drafts (id int)" } else { "COMMIT" };
            assert_eq!(client.run(last), "40001", "{statements}");
        });
    }
}

#[test]
fn accepts_replay_with_equal_writes_under_other_rowids() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin(&format!(
            "BEGIN; {POST_ENTRY}; UPDATE entries SET balance = (SELECT 5) FROM accounts
             WHERE position = 1 AND id = 2; {CREDIT}"
        ));
        fixture.connect().run_all(&format!("INSERT INTO entries VALUES (-1, 9); {CREDIT}"));
        client.run_all("COMMIT");
        assert_eq!(fixture.run(LIST_BALANCES), "9, 0, 5");
        assert_eq!(fixture.get_balances(), "120, 100, 100");
    });
}

#[test]
fn accepts_replay_with_other_writes_if_it_has_no_ordered_input() {
    run_test(|fixture| {
        create_ledger(&fixture, "0");
        let [client] =
            fixture.begin("BEGIN; INSERT INTO entries SELECT 1, sum(balance) FROM accounts");
        fixture.connect().run_all(CREDIT);
        client.run_all("COMMIT");
        assert_eq!(fixture.run(LIST_BALANCES), "0, 310");
    });
}

#[test]
fn update_of_an_account_orders_its_later_sequence_values() {
    for statement in [POST_ENTRY, "INSERT INTO entries (balance) VALUES (1)"] {
        run_test(move |fixture| {
            create_ledger(&fixture, "nextval('positions')");
            let [first, second] = fixture.begin(&format!("BEGIN; {CREDIT}"));
            first.run_all(statement);
            let insert = second.start_blocked(statement);
            first.run_all("COMMIT");
            assert_eq!(insert.finish(), "INSERT 0 1");
            second.run_all("COMMIT");
            let expected = if statement == POST_ENTRY { "0, 1, 2" } else { "0, 1, 1" };
            assert_eq!(fixture.run(LIST_BALANCES), expected);
        });
    }
}

#[test]
fn rejects_the_replay_again_after_a_rollback_to_a_later_savepoint() {
    run_test(|fixture| {
        create_ledger(&fixture, "nextval('positions')");
        let [client] = fixture.begin(&format!("BEGIN; {POST_ENTRY}; SAVEPOINT"));
        fixture.connect().run_all(&format!("{POST_ENTRY}; {CREDIT}"));
        assert_eq!(client.run("DELETE FROM accounts WHERE id = 1"), "40001");
        client.run_all("ROLLBACK TO");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}
