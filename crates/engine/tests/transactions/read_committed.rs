//! READ COMMITTED: a new snapshot for each statement, and no 40001.

use crate::harness::{BEGIN_READ_COMMITTED, run_test};

#[test]
fn sees_new_commits_and_own_writes() {
    run_test(|fixture| {
        let [client] = fixture.begin(BEGIN_READ_COMMITTED);
        assert_eq!(client.run("SELECT sum(balance) FROM accounts"), "300");
        client.run_all("UPDATE accounts SET balance = 1 WHERE id = 1");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 2 WHERE id = 2"), "UPDATE 1");
        assert_eq!(client.run("SELECT sum(balance) FROM accounts"), "103");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 3 WHERE id = 3"), "UPDATE 1");
        client.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "1, 2, 3");
    });
}

#[test]
fn keeps_effect_of_statement_that_would_now_match_other_rows() {
    run_test(|fixture| {
        let [client] = fixture.begin(BEGIN_READ_COMMITTED);
        client.run_all("UPDATE accounts SET balance = (SELECT count(*) FROM accounts) WHERE id > 1; DELETE FROM accounts WHERE balance = 100");
        assert_eq!(fixture.run("INSERT INTO accounts VALUES (4, 100)"), "INSERT 0 1");
        client.run_all("COMMIT");
        assert_eq!(fixture.run("SELECT * FROM accounts ORDER BY id"), "2|3, 3|3, 4|100");
    });
}

#[test]
fn evaluates_condition_again_after_waiting() {
    run_test(|fixture| {
        let debit = "UPDATE accounts SET balance = balance - 60 WHERE id = 1 AND balance >= 60";
        let [first, second] = fixture.begin(BEGIN_READ_COMMITTED);
        assert_eq!(first.run(debit), "UPDATE 1");
        let second_debit = second.start_blocked(debit);
        first.run_all("COMMIT");
        assert_eq!(second_debit.finish(), "UPDATE 0");
    });
}

#[test]
fn follows_own_rows_whose_rowids_change() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE notes (name text, count int); CREATE UNIQUE INDEX ON notes (lower(name))",
        );
        let [client] = fixture.begin(BEGIN_READ_COMMITTED);
        let statements = [
            "INSERT INTO notes VALUES ('a', 1), ('b', 1), ('c', 1)",
            "DELETE FROM notes WHERE name = 'c'",
            "SAVEPOINT; INSERT INTO notes VALUES ('d', 1); DELETE FROM notes WHERE name = 'a'",
            "ROLLBACK TO; INSERT INTO notes VALUES ('e', 1)",
            "UPDATE notes SET count = 2 WHERE name IN ('b', 'e')",
        ];
        for (index, sql) in statements.into_iter().enumerate() {
            client.run_all(sql);
            fixture.connect().run_all(&format!("INSERT INTO notes VALUES ('{index}', 0)"));
        }
        client.run_all("COMMIT");
        assert_eq!(
            fixture.run("SELECT * FROM notes ORDER BY name"),
            "0|0, 1|0, 2|0, 3|0, 4|0, a|1, b|2, e|2"
        );
    });
}

#[test]
fn moves_change_of_primary_key() {
    run_test(|fixture| {
        let [client] = fixture.begin(BEGIN_READ_COMMITTED);
        client.run_all("UPDATE accounts SET id = 9 WHERE id = 1; UPDATE accounts SET id = 1, balance = 7 WHERE id = 2");
        assert_eq!(fixture.run("INSERT INTO accounts VALUES (4, 4)"), "INSERT 0 1");
        client.run_all("COMMIT");
        assert_eq!(fixture.run("SELECT * FROM accounts ORDER BY id"), "1|7, 3|100, 4|4, 9|100");
    });
}

#[test]
fn statement_that_cannot_restart_follows_a_row_whose_key_has_changed() {
    // The `setval` is visible to others, so the statement cannot be undone.
    const DEBIT: &str = "UPDATE accounts SET balance = balance - 1
        WHERE balance > 0 AND (SELECT setval('numbers', 5)) > 0 AND id < 9 RETURNING id";
    for (other_statements, expected_ids, expected_rows) in [
        ("UPDATE accounts SET id = 7 WHERE id = 1", "7, 2, 3", "2|99, 3|99, 7|99"),
        ("UPDATE accounts SET id = 9 WHERE id = 1", "2, 3", "2|99, 3|99, 9|100"),
        ("UPDATE accounts SET id = id - 1", "0, 1, 2", "0|99, 1|99, 2|99"),
        (
            "UPDATE accounts SET id = 7 WHERE id = 1; UPDATE accounts SET id = 1 WHERE id = 2;
             UPDATE accounts SET id = 2, balance = 50 WHERE id = 7",
            "2, 1, 3",
            "1|99, 2|49, 3|99",
        ),
        (
            "DELETE FROM accounts WHERE id = 1; SAVEPOINT; UPDATE accounts SET id = 7 WHERE id = 2;
             ROLLBACK TO",
            "2, 3",
            "2|99, 3|99",
        ),
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE SEQUENCE numbers");
            let [holder, waiter] = fixture.begin(BEGIN_READ_COMMITTED);
            holder.run_all(other_statements);
            let debit = waiter.start_blocked(DEBIT);
            holder.run_all("COMMIT");
            assert_eq!(debit.finish(), expected_ids, "{other_statements}");
            waiter.run_all("COMMIT");
            assert_eq!(fixture.run("SELECT * FROM accounts ORDER BY id"), expected_rows);
        });
    }
}

#[test]
fn key_share_lock_returns_the_version_of_its_snapshot_unless_the_key_has_changed() {
    for (assignment, expected) in [("balance = 5", "1|100"), ("id = 7, balance = 5", "")] {
        run_test(move |fixture| {
            let [holder, waiter] = fixture.begin(BEGIN_READ_COMMITTED);
            holder.run_all("SELECT pg_advisory_xact_lock(1)");
            let query = waiter.start_blocked(
                "SELECT * FROM accounts WHERE id = 1 AND pg_advisory_xact_lock(1) IS NOT NULL
                 FOR KEY SHARE",
            );
            holder.run_all(&format!("UPDATE accounts SET {assignment} WHERE id = 1; COMMIT"));
            assert_eq!(query.finish(), expected);
        });
    }
}
