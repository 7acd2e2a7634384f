//! Partitioned tables under concurrent writes and changes of their partitions.

use std::time::Duration;

use crate::freed_pages::count_stored_pages;
use crate::harness::{BEGIN_READ_COMMITTED, Fixture, run_test, sleep};
use crate::large_transactions::run_large_test;

const LEVELS: [&str; 2] = ["BEGIN", BEGIN_READ_COMMITTED];
const CREATE_THIRD: &str = "CREATE TABLE third PARTITION OF ledger FOR VALUES IN (3)";
const LIST_ROWS: &str = "SELECT id, month, amount FROM ledger ORDER BY id";

fn create_ledger(fixture: &Fixture) {
    fixture.connect().run_all(
        "CREATE TABLE ledger (id int, month int, amount int, note text, PRIMARY KEY (id, month))
            PARTITION BY LIST (month);
        CREATE TABLE first PARTITION OF ledger FOR VALUES IN (1);
        CREATE TABLE second PARTITION OF ledger FOR VALUES IN (2);
        CREATE TABLE other PARTITION OF ledger DEFAULT;
        INSERT INTO ledger VALUES (1, 1, 10), (2, 2, 20)",
    );
}

fn run_at_both_levels(test: fn(&Fixture, &str)) {
    for begin in LEVELS {
        run_test(move |fixture| {
            create_ledger(&fixture);
            test(&fixture, begin);
        });
    }
}

#[test]
fn update_follows_row_to_another_partition() {
    run_at_both_levels(|fixture, begin| {
        let [mover, writer] = fixture.begin(begin);
        mover.run_all("UPDATE ledger SET month = 2 WHERE id = 1");
        let update = writer.start_blocked("UPDATE ledger SET amount = amount + 1 WHERE id = 1");
        mover.run_all("COMMIT");
        assert_eq!(update.finish(), "UPDATE 1");
        writer.run_all("COMMIT");
        assert_eq!(fixture.run(LIST_ROWS), "1|2|11, 2|2|20");
    });
}

#[test]
fn statement_that_cannot_restart_fails_on_moved_row() {
    run_test(|fixture| {
        create_ledger(&fixture);
        fixture.connect().run_all("CREATE SEQUENCE numbers");
        let [mover, writer] = fixture.begin(BEGIN_READ_COMMITTED);
        mover.run_all("UPDATE ledger SET month = 1 WHERE id = 2");
        // The `setval` is visible to others, so the statement cannot be undone.
        let update = writer
            .start_blocked("UPDATE ledger SET amount = 0 WHERE (SELECT setval('numbers', 5)) > 0");
        mover.run_all("COMMIT");
        assert_eq!(update.finish(), "40001");
    });
}

#[test]
fn write_skew_across_partitions_fails() {
    run_test(|fixture| {
        create_ledger(&fixture);
        let [left, right] = fixture.begin("BEGIN; SELECT sum(amount) FROM ledger");
        left.run_all("INSERT INTO ledger VALUES (3, 1, -30)");
        right.run_all("INSERT INTO ledger VALUES (4, 2, -30); COMMIT");
        assert_eq!(left.run("COMMIT"), "40001");
    });
}

#[test]
fn pruned_partition_is_neither_read_nor_locked() {
    run_test(|fixture| {
        create_ledger(&fixture);
        let [locker] = fixture.begin("BEGIN; LOCK TABLE second; UPDATE second SET amount = 0");
        let [writer] = fixture.begin("BEGIN; SELECT sum(amount) FROM ledger WHERE month = 1");
        writer.run_all("UPDATE ledger SET amount = 11 WHERE month = 1");
        locker.run_all("COMMIT");
        assert_eq!(writer.run("COMMIT"), "COMMIT");
        assert_eq!(fixture.run(LIST_ROWS), "1|1|11, 2|2|0");
    });
}

#[test]
fn read_conflicts_with_rows_of_attached_partition() {
    for preparation in ["SELECT 1", "DROP TABLE other"] {
        run_test(move |fixture| {
            create_ledger(&fixture);
            let load = "CREATE TABLE third (LIKE ledger); INSERT INTO third VALUES (3, 3, 30)";
            fixture.connect().run_all(&format!("{preparation}; {load}"));
            let [reader] = fixture.begin("BEGIN; SELECT count(*) FROM ledger WHERE month = 3");
            fixture
                .connect()
                .run_all("ALTER TABLE ledger ATTACH PARTITION third FOR VALUES IN (3)");
            assert_eq!(reader.commit_after("DELETE FROM accounts WHERE id = 1"), "40001");
        });
    }
}

#[test]
fn new_partition_waits_for_writer_of_default_partition() {
    run_at_both_levels(|fixture, begin| {
        for table in ["ledger", "other"] {
            let [writer] = fixture.begin(&format!("{begin}; INSERT INTO {table} VALUES (3, 3)"));
            let creation = fixture.connect().start_blocked(CREATE_THIRD);
            writer.run_all("COMMIT");
            assert_eq!(creation.finish(), "23514");
            fixture.connect().run_all("DELETE FROM other");
        }
    });
}

#[test]
fn waiting_insert_uses_new_bounds() {
    run_at_both_levels(|fixture, begin| {
        let [creator] = fixture.begin(&format!("BEGIN; {CREATE_THIRD}"));
        let [routed, direct] = fixture.begin(begin);
        let routed_insert = routed
            .start_blocked("INSERT INTO ledger VALUES (3, 3) RETURNING tableoid::regclass::text");
        let direct_insert = direct.start_blocked("INSERT INTO other VALUES (4, 3)");
        creator.run_all("COMMIT");
        assert_eq!(
            (routed_insert.finish(), direct_insert.finish()),
            ("third".into(), "23514".into())
        );
    });
}

#[test]
fn attachment_sees_rows_of_earlier_writer() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all("CREATE TABLE third (LIKE ledger)");
        let [writer] = fixture.begin(&format!("{begin}; INSERT INTO third VALUES (3, 4)"));
        let attachment = (fixture.connect())
            .start_blocked("ALTER TABLE ledger ATTACH PARTITION third FOR VALUES IN (3)");
        assert_eq!(fixture.run("INSERT INTO ledger VALUES (5, 1)"), "INSERT 0 1");
        writer.run_all("COMMIT");
        assert_eq!(attachment.finish(), "23514");
    });
}

#[test]
fn referenced_partition_cannot_leave_during_insert() {
    run_at_both_levels(|fixture, begin| {
        let notes =
            "CREATE TABLE notes (id int, month int, FOREIGN KEY (id, month) REFERENCES ledger)";
        fixture.connect().run_all(notes);
        let [writer] = fixture.begin(&format!("{begin}; INSERT INTO notes VALUES (1, 1)"));
        let deletion = fixture.connect().start_blocked("DELETE FROM first");
        let detachment =
            fixture.connect().start_blocked("ALTER TABLE ledger DETACH PARTITION first");
        writer.run_all("COMMIT");
        assert_eq!((deletion.finish(), detachment.finish()), ("23503".into(), "23503".into()));
    });
}

#[test]
fn workers_skip_locked_rows_of_all_partitions() {
    run_at_both_levels(|fixture, begin| {
        let claim = "UPDATE ledger SET amount = 0 WHERE (id, month) = (SELECT id, month FROM ledger
            WHERE amount > 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id";
        let workers = fixture.begin::<2>(begin);
        assert_eq!(workers.each_ref().map(|worker| worker.run(claim)), ["1", "2"]);
        assert_eq!(workers.map(|worker| worker.run("COMMIT")), ["COMMIT"; 2]);
    });
}

#[test]
fn frees_dropped_partition_later_also_after_takeover() {
    for has_takeover in [false, true] {
        run_large_test(move |mut fixture| {
            create_ledger(&fixture);
            let load = "INSERT INTO ledger SELECT n, 1, n, repeat('x', 300) FROM generate_series(3, 30000) n";
            fixture.connect().run_all(load);
            fixture.connect().run_all("BEGIN; DROP TABLE first; ROLLBACK");
            sleep(Duration::from_secs(20));
            assert_eq!(fixture.run("SELECT count(*) FROM ledger"), "30000");
            fixture.connect().run_all("DROP TABLE first");
            assert!(count_stored_pages(&fixture) > 2000);
            if has_takeover {
                fixture = fixture.take_over();
            }
            fixture.connect().run_all("INSERT INTO ledger VALUES (3, 1, 30)");
            sleep(Duration::from_secs(20));
            let page_count = count_stored_pages(&fixture);
            assert!(page_count < 60, "has_takeover={has_takeover}, page_count={page_count}");
            assert_eq!(fixture.take_over().run(LIST_ROWS), "2|2|20, 3|1|30");
        });
    }
}

#[test]
fn ddl_waits_for_one_step_of_freeing_a_dropped_partition() {
    for has_takeover in [false, true] {
        run_large_test(move |mut fixture| {
            create_ledger(&fixture);
            fixture.connect().run_all(
                "CREATE INDEX ON ledger (amount);
                 INSERT INTO ledger SELECT n, 1, n, repeat('x', 5000) FROM generate_series(3, 12000) n;
                 DROP TABLE first",
            );
            fixture.log.fetch_latency.set(Some(Duration::from_millis(100)));
            sleep(Duration::from_secs(2));
            let fetch_count = fixture.log.get_statistics().fetched_page_count;
            fixture.connect().run_all(CREATE_THIRD);
            let fetch_count = fixture.log.get_statistics().fetched_page_count - fetch_count;
            assert!(fetch_count < 1500, "the DDL has waited for {fetch_count} pages");
            if has_takeover {
                fixture = fixture.take_over();
            }
            fixture.log.fetch_latency.set(None);
            fixture.connect().run_all("INSERT INTO ledger VALUES (3, 3, 30)");
            sleep(Duration::from_secs(60));
            let page_count = count_stored_pages(&fixture);
            assert!(page_count < 80, "has_takeover={has_takeover}, page_count={page_count}");
            assert_eq!(fixture.take_over().run(LIST_ROWS), "2|2|20, 3|3|30");
        });
    }
}

#[test]
fn detach_waits_for_deferred_check_of_deleted_referenced_row() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all(
            "ALTER TABLE ledger ADD FOREIGN KEY (id) REFERENCES accounts INITIALLY DEFERRED",
        );
        let [deleter] = fixture.begin(&format!("{begin}; DELETE FROM accounts WHERE id = 2"));
        let detach = fixture.connect().start_blocked("ALTER TABLE ledger DETACH PARTITION second");
        assert_eq!(deleter.run("COMMIT"), "23503");
        assert_eq!(detach.finish(), "ALTER TABLE");
    });
}

#[test]
fn older_transaction_checks_deferred_key_of_detached_partition() {
    run_at_both_levels(|fixture, begin| {
        fixture.connect().run_all(
            "ALTER TABLE ledger ADD FOREIGN KEY (id) REFERENCES accounts INITIALLY DEFERRED",
        );
        let [deleter, writer] = fixture.begin(&format!("{begin}; SELECT FROM accounts"));
        writer.run_all("UPDATE accounts SET balance = 0 WHERE id = 1");
        assert_eq!(fixture.run("ALTER TABLE ledger DETACH PARTITION second"), "ALTER TABLE");
        deleter.run_all("DELETE FROM accounts WHERE id = 2");
        assert_eq!(deleter.run("COMMIT"), "23503");
    });
}
