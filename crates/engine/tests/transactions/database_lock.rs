//! DDL and large transactions.

use std::time::Duration;

use celldb_engine::TransactionOptions;
use celldb_engine::testing::MemoryLog;
use celldb_sql_types::sql_error;

use crate::harness::{BEGIN_READ_COMMITTED, Fixture, run_test};

const CREDIT: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 1";
const ADD_COLUMN: &str = "ALTER TABLE accounts ADD COLUMN tier int NOT NULL DEFAULT 5";

#[test]
fn ddl_queues_between_writers_and_blocks_no_reader() {
    run_test(|fixture| {
        let [early, migration] = fixture.begin("BEGIN");
        let [late] = fixture.begin("BEGIN; SELECT balance FROM accounts WHERE id = 3");
        early.run_all(CREDIT);
        let ddl = migration.start_blocked(ADD_COLUMN);
        let insert = late.start_blocked("INSERT INTO accounts (id, balance) VALUES (4, 4)");
        early.run_all(&format!("{CREDIT}; COMMIT"));
        assert_eq!(ddl.finish(), "ALTER TABLE");
        assert_eq!(fixture.run("SELECT * FROM accounts WHERE id = 1"), "1|120");
        migration.run_all("COMMIT");
        assert_eq!(insert.finish(), "INSERT 0 1");
        late.run_all("COMMIT");
        assert_eq!(fixture.run("SELECT * FROM accounts WHERE id = 4"), "4|4|5");
    });
}

#[test]
fn waiting_writer_obeys_new_constraint() {
    run_test(|fixture| {
        let [migration] = fixture.begin("BEGIN; ALTER TABLE accounts ADD CHECK (balance <= 100)");
        let credit = fixture.connect().start_blocked(CREDIT);
        migration.run_all("COMMIT");
        assert_eq!(credit.finish(), "23514");
    });
}

#[test]
fn rolls_back_ddl() {
    run_test(|fixture| {
        let [client] = fixture.begin(&format!("BEGIN; {CREDIT}; SAVEPOINT; {ADD_COLUMN}"));
        assert_eq!(client.run("SELECT * FROM accounts WHERE id = 1"), "1|110|5");
        client.run_all("ROLLBACK TO");
        assert_eq!(client.run("SELECT * FROM accounts WHERE id = 1"), "1|110");
        client.run_all("DROP TABLE accounts; ROLLBACK");
        assert_eq!(fixture.get_balances(), "100, 100, 100");
    });
}

#[test]
fn wait_for_database_lock_times_out() {
    run_test(|fixture| {
        let [_writer] = fixture.begin(&format!("BEGIN; {CREDIT}"));
        assert_eq!(fixture.connect().start_blocked(ADD_COLUMN).finish(), "55P03");
        assert_eq!(fixture.run(CREDIT), "UPDATE 1");
    });
}

#[test]
fn bulk_load_takes_database_lock() {
    run_test(|fixture| {
        let [loader] = fixture
            .begin("BEGIN; INSERT INTO accounts SELECT n, 1 FROM generate_series(4, 30000) AS n");
        let credit = fixture.connect().start_blocked(CREDIT);
        loader.run_all("COMMIT");
        assert_eq!(credit.finish(), "UPDATE 1");
        assert_eq!(fixture.engine.get_statistics().repeated_commit_count, 0);
    });
}

#[test]
fn concurrent_bulk_loads_do_not_deadlock() {
    for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
        run_test(move |fixture| {
            let [first, second] = fixture.begin(begin);
            first.run_all("DELETE FROM accounts WHERE id = 1");
            second.run_all("DELETE FROM accounts WHERE id = 2");
            first.run_all(
                "INSERT INTO accounts SELECT n, 1 FROM generate_series(10001, 35000) AS n",
            );
            second.run_all(
                "INSERT INTO accounts SELECT n, 1 FROM generate_series(50001, 75000) AS n; COMMIT",
            );
            first.run_all("DELETE FROM accounts WHERE id = 3; COMMIT");
            assert_eq!(fixture.run("SELECT count(*), sum(balance) FROM accounts"), "50000|50000");
        });
    }
}

#[test]
fn exclusive_transaction_cannot_conflict() {
    run_test(|fixture| {
        let [client] = fixture.begin("BEGIN EXCLUSIVE; SELECT sum(balance) FROM accounts");
        let credit = fixture.connect().start_blocked(CREDIT);
        client.run_all("UPDATE accounts SET balance = 0; COMMIT");
        assert_eq!(credit.finish(), "UPDATE 1");
        assert_eq!(fixture.get_balances(), "10, 0, 0");
    });
}

#[test]
fn migration_survives_cancelled_and_failed_statements_in_savepoints() {
    run_test(|fixture| {
        let [client] = fixture.begin(&format!(
            "BEGIN; {ADD_COLUMN}; SAVEPOINT; CREATE TABLE first (id int); SAVEPOINT"
        ));
        let insert = client.start_blocked("INSERT INTO first SELECT n FROM generate_series(1, 50000) AS n WHERE n < 50000 OR pg_sleep(5) IS NULL");
        client.session.cancel(sql_error!(QUERY_CANCELED, "canceled"));
        assert_eq!(insert.finish(), "57014");
        client.session.clear_cancellation();
        client.run_all("ROLLBACK TO; RELEASE");
        assert_eq!(client.run("SELECT count(*) FROM first"), "0");
        assert_eq!(client.run("CREATE UNIQUE INDEX ON accounts (tier)"), "23505");
        client.run_all("ROLLBACK TO; CREATE TABLE second (name text, id int); INSERT INTO second VALUES ('a', 1); COMMIT");
        let fixture = fixture.take_over();
        assert_eq!(fixture.run("SELECT * FROM accounts JOIN second USING (id)"), "1|100|5|a");
        assert_eq!(fixture.run("SELECT * FROM first"), "42P01");
    });
}

#[test]
fn rolls_back_to_empty_database() {
    run_test(|fixture| {
        let fixture = Fixture::open(&fixture.engine, MemoryLog::new());
        let [client] = fixture.begin(
            "BEGIN; SAVEPOINT; CREATE TABLE first (id serial); SAVEPOINT; RELEASE; ROLLBACK TO",
        );
        client.run_all("CREATE TABLE second (name text); INSERT INTO second VALUES ('a'); COMMIT");
        let fixture = fixture.take_over();
        assert_eq!([fixture.run("TABLE second"), fixture.run("TABLE first")], ["a", "42P01"]);
    });
}

#[test]
fn writer_that_waits_for_the_source_of_a_copy_does_not_delay_its_replacement() {
    run_test(|fixture| {
        let [migration] = fixture.begin(
            "BEGIN; CREATE TABLE copied (LIKE accounts); INSERT INTO copied SELECT * FROM accounts",
        );
        let insert = fixture.connect().start_blocked("INSERT INTO accounts VALUES (4, 4)");
        migration.run_all("DROP TABLE accounts; ALTER TABLE copied RENAME TO accounts; COMMIT");
        assert_eq!(insert.finish(), "INSERT 0 1");
        assert_eq!(fixture.get_balances(), "100, 100, 100, 4");
    });
}

#[test]
fn read_only_transaction_is_never_exclusive() {
    run_test(|fixture| {
        let options = TransactionOptions { is_read_only: true, ..TransactionOptions::default() };
        let mut transaction = fixture.connect().session.begin(options);
        assert!(!transaction.try_exclude_writers(Duration::from_secs(1)).unwrap());
    });
}

#[test]
fn validation_whose_function_writes_checks_its_snapshot_once_and_stops_no_writer() {
    run_test(|fixture| {
        let create_function = "CREATE FUNCTION log_call(id int) RETURNS bool LANGUAGE sql AS $$
            SELECT pg_sleep(2 - id); INSERT INTO calls VALUES (id); SELECT true $$";
        fixture.connect().run_all("CREATE TABLE calls (id int)");
        assert_eq!(fixture.run(create_function), "CREATE FUNCTION");
        fixture
            .connect()
            .run_all("ALTER TABLE accounts ADD CONSTRAINT logged CHECK (log_call(id)) NOT VALID");
        let validate = "ALTER TABLE accounts VALIDATE CONSTRAINT logged";
        let validation = fixture.connect().start_blocked(validate);
        fixture.connect().run_all("DELETE FROM accounts WHERE id = 3");
        assert!(validation.is_blocked());
        assert_eq!([validation.finish(), fixture.run("TABLE calls")], ["ALTER TABLE", "1, 2, 3"]);
    });
}

#[test]
fn exclusive_transaction_admits_writers_while_it_waits_for_a_table_lock() {
    for statement in ["INSERT INTO payments VALUES (1)", "LOCK TABLE payments", "TABLE payments"] {
        run_test(move |fixture| {
            fixture.connect().run_all("CREATE TABLE payments (id int)");
            let [holder] = fixture.begin("BEGIN; LOCK TABLE payments");
            let [retry] =
                fixture.begin("BEGIN EXCLUSIVE; UPDATE accounts SET balance = 1 WHERE id = 1");
            let pending = retry.start_blocked(statement);
            holder.run_all(
                "UPDATE accounts SET balance = 2 WHERE id = 2; INSERT INTO payments VALUES (2);
                 ALTER TABLE payments ADD CHECK (id > 0); COMMIT",
            );
            assert_ne!(pending.finish(), "40P01", "{statement}");
            retry.run_all("COMMIT");
            assert_eq!(fixture.get_balances(), "1, 2, 100");
        });
    }
}

#[test]
fn ddl_that_waits_for_other_ddl_does_not_block_the_replacement_of_a_view() {
    run_test(|fixture| {
        fixture.run("CREATE VIEW totals AS SELECT 1 AS total");
        let [writer, indexer, replacer] = fixture.begin(BEGIN_READ_COMMITTED);
        writer.run_all("LOCK TABLE accounts IN EXCLUSIVE MODE");
        let index_build = indexer.start_blocked("CREATE INDEX ON accounts (balance)");
        replacer.run_all("CREATE TABLE notes ()");
        writer.run_all("COMMIT");
        replacer.run_all("CREATE OR REPLACE VIEW totals AS SELECT 2 AS total; COMMIT");
        assert_eq!(index_build.finish(), "CREATE INDEX");
        indexer.run_all("COMMIT");
    });
}

const REPLACE_LIMIT: &str =
    "CREATE OR REPLACE FUNCTION get_limit() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2'";
const CREATE_CODE: &str = "CREATE VIEW totals AS SELECT 1 AS total;
    CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
    CREATE TYPE color AS ENUM ('red'); CREATE TABLE migrations (version int)";

/// A migration tool records a migration on a second connection, and commits that one last.
#[test]
fn change_of_code_stops_no_writer_before_its_commit() {
    for migration in [
        "CREATE OR REPLACE VIEW totals AS SELECT 2 AS total",
        REPLACE_LIMIT,
        "DROP TYPE color",
        "ALTER TYPE color RENAME TO old_color; CREATE TYPE color AS ENUM (); DROP TYPE old_color",
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(CREATE_CODE);
            let [migrator, recorder] = fixture.begin("BEGIN");
            migrator.run_all(migration);
            recorder.run_all("INSERT INTO migrations VALUES (1)");
            assert_eq!(fixture.run("UPDATE accounts SET balance = 1 WHERE id = 1"), "UPDATE 1");
            migrator.run_all("COMMIT");
            recorder.run_all("COMMIT");
        });
    }
}

#[test]
fn commit_of_changed_code_waits_for_a_short_writer_and_deadlocks_with_none() {
    run_test(|fixture| {
        fixture.connect().run_all(CREATE_CODE);
        let [migrator, short_writer, blocked_writer] = fixture.begin("BEGIN");
        short_writer.run_all("UPDATE accounts SET balance = get_limit() WHERE id = 1");
        migrator.run_all(&format!("{REPLACE_LIMIT}; ALTER TABLE migrations ADD note text"));
        let insert = blocked_writer.start_blocked("INSERT INTO migrations VALUES (get_limit())");
        let commit = migrator.start_blocked("COMMIT");
        short_writer.run_all("COMMIT");
        assert_eq!([commit.finish(), insert.finish()], ["COMMIT", "INSERT 0 1"]);
        blocked_writer.run_all("COMMIT");
        assert_eq!(fixture.run("SELECT version FROM migrations"), "2");
    });
}

#[test]
fn open_writer_conflicts_with_a_function_that_its_write_has_run() {
    const INSERT: &str = "INSERT INTO notes (id) VALUES (1)";
    for (setup, write) in [
        ("CREATE TABLE notes (id int CHECK (id <= get_limit()))", INSERT),
        ("CREATE TABLE notes (id int, size int DEFAULT get_limit())", INSERT),
        (
            "CREATE DOMAIN small AS int CHECK (VALUE <= get_limit()); CREATE TABLE notes (id small)",
            INSERT,
        ),
        (
            "CREATE TABLE notes (id int REFERENCES accounts ON DELETE SET NULL,
                CHECK (coalesce(id, 1) <= get_limit()));
             INSERT INTO notes VALUES (1)",
            "DELETE FROM accounts WHERE id = 1",
        ),
    ] {
        for (begin, expected) in [("BEGIN", "40001"), (BEGIN_READ_COMMITTED, "COMMIT")] {
            run_test(move |fixture| {
                fixture.connect().run_all(&format!("{CREATE_CODE}; {setup}"));
                let [writer] = fixture.begin(&format!("{begin}; {write}"));
                fixture.connect().run_all(REPLACE_LIMIT);
                assert_eq!(writer.run("COMMIT"), expected, "{setup}");
            });
        }
    }
}

#[test]
fn known_issue_change_of_a_domain_or_a_publication_stops_all_writers() {
    for migration in [
        "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
        "ALTER TYPE color ADD VALUE 'blue'",
        "ALTER TYPE color RENAME VALUE 'red' TO 'pink'",
        "CREATE PUBLICATION changes FOR TABLE accounts",
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(&format!("{CREATE_CODE}; CREATE DOMAIN amount AS int"));
            let [_migrator] = fixture.begin(&format!("BEGIN; {migration}"));
            assert_eq!(fixture.run("INSERT INTO migrations VALUES (1)"), "55P03", "{migration}");
        });
    }
}

#[test]
fn change_of_code_fails_no_writer_of_a_table_with_an_enum() {
    run_test(|fixture| {
        fixture.connect().run_all(&format!(
            "{CREATE_CODE}; CREATE TABLE items (id int PRIMARY KEY, shade color, size int);
             INSERT INTO items VALUES (1, 'red', 1), (2, 'red', 1)"
        ));
        let [writer] = fixture.begin("BEGIN; UPDATE items SET size = size * 2 WHERE id = 1");
        fixture
            .connect()
            .run_all(&format!("{REPLACE_LIMIT}; UPDATE items SET size = 3 WHERE id = 2"));
        assert_eq!(writer.run("COMMIT"), "COMMIT");
    });
}
