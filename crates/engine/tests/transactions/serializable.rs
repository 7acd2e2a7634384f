//! Snapshots and validation at the default isolation level.

use std::sync::Arc;

use celldb_engine::{EngineOptions, TransactionOptions};
use celldb_sql_executor::PlanCache;
use celldb_sql_types::{SqlState, sql_error};

use crate::harness::{Fixture, run_test, run_test_with_options};

#[test]
fn report_keeps_its_snapshot_and_blocks_nobody() {
    run_test(|fixture| {
        let [report] = fixture.begin("BEGIN");
        assert_eq!(report.run("SELECT sum(balance) FROM accounts"), "300");
        assert_eq!(fixture.run("DELETE FROM accounts WHERE id = 1"), "DELETE 1");
        assert_eq!(fixture.run("DROP TABLE accounts"), "DROP TABLE");
        assert_eq!(report.run("SELECT count(*) FROM accounts"), "3");
        assert_eq!(report.run("COMMIT"), "COMMIT");
    });
}

#[test]
fn open_transactions_on_different_rows_both_commit() {
    run_test(|fixture| {
        let [first, second] = fixture.begin("BEGIN");
        assert_eq!(
            first.run("UPDATE accounts SET balance = 1 WHERE id = 1 RETURNING balance"),
            "1"
        );
        assert_eq!(
            second.run("UPDATE accounts SET balance = 2 WHERE id = 2 RETURNING balance"),
            "2"
        );
        assert_eq!(fixture.get_balances(), "100, 100, 100");
        second.run_all("COMMIT");
        first.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "1, 2, 100");
    });
}

#[test]
fn rejects_write_skew() {
    run_test(|fixture| {
        let [first, second] = fixture.begin("BEGIN; SELECT sum(balance) FROM accounts");
        first.run_all("UPDATE accounts SET balance = 0 WHERE id = 1");
        second.run_all("UPDATE accounts SET balance = 0 WHERE id = 2");
        assert_eq!([first.run("COMMIT"), second.run("COMMIT")], ["COMMIT", "40001"]);
        assert_eq!(fixture.get_balances(), "0, 100, 100");
    });
}

#[test]
fn rejects_phantom_that_changes_row_count() {
    run_test(|fixture| {
        let [client] = fixture.begin("BEGIN");
        assert_eq!(client.run("DELETE FROM accounts WHERE id > 2"), "DELETE 1");
        assert_eq!(fixture.run("INSERT INTO accounts VALUES (4, 7)"), "INSERT 0 1");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn validates_the_reads_of_a_failed_statement() {
    run_test(|fixture| {
        let [client] = fixture.begin("BEGIN; SAVEPOINT");
        assert_eq!(client.run("INSERT INTO accounts VALUES (3, 0)"), "23505");
        assert_eq!(client.run("SELECT 1"), "25P02");
        client.run_all("ROLLBACK TO; UPDATE accounts SET balance = 1 WHERE id = 1");
        assert_eq!(fixture.run("DELETE FROM accounts WHERE id = 3"), "DELETE 1");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn validates_the_reads_of_a_rolled_back_statement() {
    run_test(|fixture| {
        let [client] = fixture.begin("BEGIN; SAVEPOINT");
        assert_eq!(client.run("DELETE FROM accounts WHERE id = 3 RETURNING balance"), "100");
        client.run_all("ROLLBACK TO; UPDATE accounts SET balance = 1 WHERE id = 1");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 5 WHERE id = 3"), "UPDATE 1");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn commits_after_savepoints_and_errors_beside_an_unrelated_commit() {
    run_test(|fixture| {
        let [client] =
            fixture.begin("BEGIN; SAVEPOINT; INSERT INTO accounts VALUES (4, 4); SAVEPOINT");
        assert_eq!(client.run("INSERT INTO accounts VALUES (5, 5), (1, 0)"), "23505");
        client.run_all("ROLLBACK TO; INSERT INTO accounts VALUES (6, 6); RELEASE; RELEASE");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 2 WHERE id = 2"), "UPDATE 1");
        client.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "100, 2, 100, 4, 6");
    });
}

#[test]
fn commits_the_returned_times_sequence_values_and_random_values() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE events (id serial, token uuid DEFAULT gen_random_uuid(),
                 started timestamptz DEFAULT now(), written timestamptz DEFAULT clock_timestamp())",
        );
        let [client] = fixture.begin("BEGIN");
        let event = client.run("INSERT INTO events DEFAULT VALUES RETURNING *");
        assert_eq!(fixture.run("INSERT INTO events DEFAULT VALUES RETURNING id"), "2");
        client.run_all("COMMIT");
        assert_eq!(fixture.run("SELECT * FROM events WHERE id = 1"), event);
        assert_eq!(client.run("SELECT lastval(), nextval('events_id_seq')"), "1|3");
    });
}

#[test]
fn restores_savepoint_after_cancelled_write() {
    run_test(|fixture| {
        let [client] =
            fixture.begin("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1; SAVEPOINT");
        let insert = client
            .start_blocked("INSERT INTO accounts SELECT 4, 4 FROM (SELECT pg_sleep(5)) AS delay");
        client.session.cancel(sql_error!(QUERY_CANCELED, "canceled"));
        assert_eq!(insert.finish(), "57014");
        client.session.clear_cancellation();
        assert_eq!(fixture.run("UPDATE accounts SET balance = 2 WHERE id = 2"), "UPDATE 1");
        client.run_all("ROLLBACK TO; COMMIT");
        assert_eq!(fixture.get_balances(), "1, 2, 100");
    });
}

#[test]
fn refuses_writes_in_read_only_transaction() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE SEQUENCE counter");
        for sql in [
            "DELETE FROM accounts",
            "SELECT 1 FROM accounts FOR UPDATE",
            "SELECT nextval('counter')",
        ] {
            let [client] = fixture.begin("BEGIN READ ONLY");
            assert_eq!(client.run(sql), "25006", "{sql}");
        }
    });
}

#[test]
fn writer_that_waits_for_page_blocks_nobody() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TABLE archive (id int PRIMARY KEY, content text);
             INSERT INTO archive SELECT n, repeat('x', 1000) FROM generate_series(1, 200) AS n",
        );
        let fixture = fixture.take_over();
        let [client] = fixture.begin("BEGIN; UPDATE accounts SET balance = 1 WHERE id = 1");
        fixture.log.set_fetches_paused(true);
        let update = client.start_blocked("UPDATE archive SET content = '' WHERE id = 150");
        assert_eq!(fixture.run("UPDATE accounts SET balance = 2 WHERE id = 2"), "UPDATE 1");
        fixture.log.set_fetches_paused(false);
        assert_eq!(update.finish(), "UPDATE 1");
        client.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "1, 2, 100");
    });
}

#[test]
fn report_reads_a_sequence_that_has_been_restarted_since_its_snapshot() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE SEQUENCE numbers; SELECT setval('numbers', 7)");
        let [report] = fixture.begin("BEGIN READ ONLY; TABLE accounts");
        fixture.connect().run_all("ALTER SEQUENCE numbers RESTART");
        assert_eq!(report.run("SELECT last_value FROM numbers"), "7");
    });
}

#[test]
fn random_values_take_no_transaction_memory() {
    let options = EngineOptions { max_transaction_bytes: 1 << 20, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let [client] = fixture.begin("BEGIN; SELECT max(random()) FROM generate_series(1, 50000)");
        client.run_all("ALTER TABLE accounts ADD tier int; COMMIT");
    });
}

#[test]
fn lookup_of_long_setting_names_stays_within_the_memory_limit() {
    let options = EngineOptions { max_database_memory_bytes: 4 << 20, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let query = "SELECT count(current_setting(repeat('x', 100000) || number, true))
            FROM generate_series(1, 100) AS number";
        let [client] = fixture.begin(&format!("BEGIN; {query}; DELETE FROM accounts WHERE id = 1"));
        fixture.connect().run_all("DELETE FROM accounts WHERE id = 2");
        assert_eq!([client.run("COMMIT"), fixture.run("SELECT id FROM accounts")], ["COMMIT", "3"]);
    });
}

#[test]
fn repeated_statement_shares_its_plan_after_unrelated_ddl() {
    const BATCH_ROW_COUNT: usize = 100;
    run_test(|fixture| {
        let client = fixture.connect();
        client.run_all("CREATE TABLE items (id serial CHECK (id <= 300))");
        let mut transaction = client.session.begin(TransactionOptions::default());
        let catalog = transaction.get_catalog().unwrap();
        let sql = "INSERT INTO items DEFAULT VALUES";
        let plan = PlanCache::new(1 << 20).prepare(sql, &[], &catalog).unwrap();
        for index in 0..3 {
            fixture.connect().run_all(&format!("CREATE TABLE unrelated_{index} (id int)"));
            for _ in 0..BATCH_ROW_COUNT {
                transaction.execute(&plan, &[], &mut Vec::new()).unwrap();
            }
            // Each compiled plan in the history holds a reference to the catalog.
            let reference_count = Arc::strong_count(&transaction.get_catalog().unwrap());
            assert!(reference_count < BATCH_ROW_COUNT, "reference_count is {reference_count}");
        }
        let error = transaction.execute(&plan, &[], &mut Vec::new()).unwrap_err();
        assert_eq!(error.state, SqlState::CHECK_VIOLATION);
    });
}

#[test]
fn rejects_phantom_with_a_renamed_enum_label() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE TYPE status AS ENUM ('open', 'paid'); CREATE TABLE invoices (status status)",
        );
        let [client] = fixture.begin("BEGIN; SELECT count(*) FROM invoices WHERE status = 'open'");
        fixture.connect().run_all(
            "ALTER TYPE status RENAME VALUE 'open' TO 'unpaid'; INSERT INTO invoices VALUES ('unpaid')",
        );
        assert_eq!(client.commit_after("DELETE FROM accounts WHERE id = 1"), "40001");
    });
}

#[test]
fn conflicts_with_ddl_that_changes_the_meaning_of_an_earlier_query() {
    const REPLACE_VIEW: &str = "CREATE OR REPLACE VIEW current_prices AS SELECT 200 AS amount";
    const REPLACE_FUNCTION: &str =
        "CREATE OR REPLACE FUNCTION get_price() RETURNS int LANGUAGE sql AS 'SELECT 200'";
    for (source, migration, expected) in [
        (
            "prices",
            "ALTER TABLE prices RENAME TO old; ALTER TABLE new_prices RENAME TO prices",
            "40001",
        ),
        (
            "prices",
            "ALTER TABLE prices DROP amount; ALTER TABLE prices RENAME spare TO amount",
            "40001",
        ),
        ("prices", "ALTER TABLE prices DROP amount; ALTER TABLE prices ADD amount int", "40001"),
        ("current_prices", REPLACE_VIEW, "40001"),
        ("get_price() AS amount", REPLACE_FUNCTION, "40001"),
        (
            "prices",
            "ALTER TABLE prices DROP spare, ADD note text; CREATE INDEX ON prices (note)",
            "COMMIT",
        ),
        ("prices", "DROP TABLE new_prices", "COMMIT"),
        ("prices", REPLACE_VIEW, "COMMIT"),
        ("current_prices", REPLACE_FUNCTION, "COMMIT"),
    ] {
        // The migration precedes or follows the first write.
        for is_writer in [false, true] {
            run_test(move |fixture| {
                fixture.connect().run_all(
                    "CREATE TABLE prices AS SELECT 100 AS amount, 200 AS spare;
                     CREATE TABLE new_prices AS SELECT 200 AS amount;
                     CREATE VIEW current_prices AS SELECT 100 AS amount;
                     CREATE FUNCTION get_price() RETURNS int LANGUAGE sql AS 'SELECT 100'",
                );
                let [client] = fixture.begin(&format!("BEGIN; SELECT amount FROM {source}"));
                let write = "UPDATE accounts SET balance = 0 WHERE id = 1";
                client.run_all(if is_writer { write } else { "SELECT" });
                fixture.connect().run_all(&format!("BEGIN; {migration}; COMMIT"));
                let result =
                    if is_writer { client.run("COMMIT") } else { client.commit_after(write) };
                assert_eq!(result, expected, "{source}, {migration}, {is_writer}");
            });
        }
    }
}

#[test]
fn rolled_back_insert_conflicts_with_a_later_constraint() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE notes (id int)");
        let [client] = fixture.begin(
            "BEGIN; DELETE FROM accounts WHERE id = 1; SAVEPOINT; INSERT INTO notes VALUES (0); ROLLBACK TO",
        );
        fixture.connect().run_all("ALTER TABLE notes ADD CHECK (id > 0)");
        assert_eq!(client.run("COMMIT"), "40001");
    });
}

#[test]
fn locker_that_sees_the_new_column_of_a_commit_does_not_miss_its_rows() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE notes (id int); CREATE TABLE migrations (id int)");
        let [client] = fixture.begin("BEGIN; SELECT now() FROM accounts WHERE id = 1 FOR UPDATE");
        fixture.connect().run_all(
            "BEGIN; ALTER TABLE notes ADD body text; INSERT INTO migrations VALUES (1); COMMIT",
        );
        assert_eq!(client.commit_after("SELECT body FROM notes; TABLE migrations"), "40001");
    });
}

/// Runs `test` with a table that references `accounts`, and validates all reads by rescans.
fn run_without_history(test: impl FnOnce(Fixture) + 'static) {
    let mut options = EngineOptions::default();
    options.escalation.limits.history_bytes = 0;
    run_test_with_options(options, |fixture| {
        fixture.connect().run_all("CREATE TABLE entries (account int REFERENCES accounts)");
        test(fixture);
    });
}

#[test]
fn rescan_notices_a_parent_that_was_missing_only_during_its_check() {
    run_without_history(|fixture| {
        let [client] = fixture.begin("BEGIN");
        client.run_all("SELECT id FROM accounts WHERE id = 3; SELECT txid_current()");
        fixture.connect().run_all("DELETE FROM accounts WHERE id = 3");
        let insert = "DO $$ BEGIN INSERT INTO entries VALUES (3); RAISE 'the parent exists';
            EXCEPTION WHEN foreign_key_violation THEN NULL; END $$";
        assert_eq!(client.run(insert), "DO");
        fixture.connect().run_all("INSERT INTO accounts VALUES (3, 100)");
        assert_eq!(client.commit_after("INSERT INTO entries VALUES (1)"), "40001");
    });
}

#[test]
fn key_check_without_history_ignores_the_removal_of_another_parent() {
    for is_removed_before_check in [false, true] {
        run_without_history(move |fixture| {
            let [client] = fixture.begin("BEGIN");
            client.run_all("INSERT INTO entries VALUES (NULL); SELECT txid_current()");
            fixture.connect().run_all(match is_removed_before_check {
                true => "DELETE FROM accounts WHERE id = 2",
                false => "UPDATE accounts SET balance = 0 WHERE id = 2",
            });
            client.run_all("INSERT INTO entries VALUES (1)");
            fixture.connect().run_all("DELETE FROM accounts WHERE id = 3");
            assert_eq!(client.run("COMMIT"), "COMMIT");
        });
    }
}

/// The check's statement does not validate a table with over 256 reads, and the commit has no history.
#[test]
fn known_issue_key_check_fails_after_many_reads_of_its_parent() {
    for (read_count, expected) in [(200, "COMMIT"), (300, "40001")] {
        run_without_history(move |fixture| {
            let [client] = fixture.begin("BEGIN");
            client.run_all("INSERT INTO entries VALUES (NULL); SELECT txid_current()");
            for id in 1000..1000 + read_count {
                client.run_all(&format!("SELECT balance FROM accounts WHERE id = {id}"));
            }
            fixture.connect().run_all("UPDATE accounts SET balance = 0 WHERE id = 2");
            client.run_all("INSERT INTO entries VALUES (1)");
            fixture.connect().run_all("DELETE FROM accounts WHERE id = 3");
            assert_eq!(client.run("COMMIT"), expected, "{read_count} reads");
        });
    }
}

#[test]
fn point_read_conflicts_with_exactly_the_changes_of_an_equal_key() {
    // The last field is whether `change` has an image whose key equals the one that was read.
    for (data_type, read_key, change, expected) in [
        ("text", "'7'", "INSERT INTO keys VALUES ('7', 0)", true),
        ("text", "'7'", "INSERT INTO keys VALUES ('70', 0)", false),
        ("text", "'7'", "UPDATE keys SET key = '7'", true),
        ("text", "'1'", "UPDATE keys SET key = '7'", true),
        ("text", "'1'", "DELETE FROM keys", true),
        ("text", "'7'", "UPDATE keys SET key = NULL", false),
        ("int", "7", "UPDATE keys SET key = 7", true),
        ("int", "7", "UPDATE keys SET key = 8", false),
        ("numeric", "7.0", "INSERT INTO keys VALUES (7.00, 0)", true),
        ("float8", "'0'", "INSERT INTO keys VALUES ('-0', 0)", true),
        ("char(3)", "'7'", "INSERT INTO keys VALUES ('7  ', 0)", true),
        ("interval", "'1 day'", "INSERT INTO keys VALUES ('24 hours', 0)", true),
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(&format!(
                "CREATE TABLE keys (key {data_type} UNIQUE, value int);
                 INSERT INTO keys VALUES ('1', 0)"
            ));
            let [reader] = fixture.begin("BEGIN");
            reader.run_all(&format!("SELECT value FROM keys WHERE key = {read_key}"));
            reader.run_all("UPDATE accounts SET balance = 0 WHERE id = 1");
            fixture.connect().run_all(change);
            assert_eq!(reader.run("COMMIT") != "COMMIT", expected, "{data_type}: {change}");
        });
    }
}

#[test]
fn rescan_accepts_a_parent_whose_table_has_lost_no_key() {
    run_without_history(|fixture| {
        let [client] = fixture.begin("BEGIN");
        client.run_all("SELECT balance FROM accounts WHERE id = 2; SELECT txid_current()");
        for id in [4, 5] {
            client.run_all("INSERT INTO entries VALUES (3)");
            fixture.connect().run_all(&format!(
                "INSERT INTO accounts VALUES ({id}, 0); UPDATE accounts SET balance = {id} WHERE id = 1"
            ));
        }
        assert_eq!(client.run("COMMIT"), "COMMIT");
    });
}
