//! Freed pages are overwritten with zeros, so that they take no disk space.

use std::time::Duration;

use celldb_engine::{DatabaseLog, block_on};
use celldb_protocol::page::PAGE_CONTENT_SIZE;

use crate::harness::{Fixture, sleep};
use crate::large_transactions::{
    CHECK_NOTES, CREATE_NOTES, format_expected_check, format_insert, load_notes, run_large_test,
};

const PASS_DELAY: Duration = Duration::from_secs(5);

/// Counts the pages of the replica that are not all zeros.
pub fn count_stored_pages(fixture: &Fixture) -> usize {
    let fetch = fixture.log.fetch_pages((0..10_000).collect(), fixture.log.get_committed_lsn());
    let pages = block_on(fetch).unwrap().pages.into_iter().flatten();
    pages.filter(|page| page[..PAGE_CONTENT_SIZE] != [0; PAGE_CONTENT_SIZE]).count()
}

#[test]
fn zeroes_pages_of_dropped_table_and_of_deleted_rows() {
    for statement in ["DROP TABLE notes", "TRUNCATE notes", "DELETE FROM notes"] {
        run_large_test(move |fixture| {
            load_notes(&fixture);
            assert!(count_stored_pages(&fixture) > 2500);
            fixture.connect().run_all(statement);
            sleep(2 * PASS_DELAY);
            let page_count = count_stored_pages(&fixture);
            assert!(page_count < 50, "{statement}: page_count={page_count}");
            assert_eq!(fixture.take_over().get_balances(), "100, 100, 100");
        });
    }
}

#[test]
fn zeroes_pages_of_abandoned_load_without_later_writer() {
    run_large_test(|fixture| {
        fixture.connect().run_all(CREATE_NOTES);
        let [writer] = fixture.begin(&format!("BEGIN; {}", format_insert(1, 10_000)));
        sleep(3 * PASS_DELAY);
        assert!(count_stored_pages(&fixture) > 2000);
        writer.run_all("ROLLBACK");
        sleep(3 * PASS_DELAY);
        let page_count = count_stored_pages(&fixture);
        assert!(page_count < 50, "page_count={page_count}");
        fixture.connect().run_all(&format_insert(1, 10_000));
        sleep(3 * PASS_DELAY);
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(10_000));
    });
}

#[test]
fn keeps_pages_until_older_snapshot_ends() {
    run_large_test(|fixture| {
        load_notes(&fixture);
        let [reader] = fixture.begin("BEGIN; SELECT 1 FROM accounts");
        fixture.connect().run_all("DELETE FROM notes");
        sleep(2 * PASS_DELAY);
        assert_eq!(reader.run(CHECK_NOTES), format_expected_check(10_000));
        reader.run_all("COMMIT");
        sleep(PASS_DELAY);
        assert!(count_stored_pages(&fixture) < 50);
    });
}

#[test]
fn keeps_pages_that_are_used_again_during_pass() {
    // Small commits allocate from the free list, and a large one reserves a part of it.
    for rows_per_commit in [100, 5000] {
        run_large_test(move |fixture| {
            load_notes(&fixture);
            fixture.connect().run_all(&format!("DROP TABLE notes; {CREATE_NOTES}"));
            sleep(PASS_DELAY + Duration::from_millis(1));
            for first_id in (1..=10_000).step_by(rows_per_commit) {
                let insert = format_insert(first_id, first_id + rows_per_commit as u64 - 1);
                let [writer] = fixture.begin(&format!("BEGIN; {insert}"));
                sleep(Duration::from_micros(10 * rows_per_commit as u64));
                writer.run_all("COMMIT");
            }
            sleep(2 * PASS_DELAY);
            assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(10_000));
        });
    }
}

#[test]
fn zeroes_pages_beside_frequent_schema_changes() {
    run_large_test(|fixture| {
        load_notes(&fixture);
        let client = fixture.connect();
        client.run_all("DROP TABLE notes; CREATE TABLE kept (id int)");
        sleep(PASS_DELAY - Duration::from_millis(100));
        for id in 0..40 {
            client.run_all(&format!("CREATE TABLE scratch AS SELECT {id} AS id"));
            client.run_all("INSERT INTO kept TABLE scratch; DROP TABLE scratch");
            sleep(Duration::from_millis(7));
        }
        // The schema changes have reserved the pages of one trunk.
        let page_count = count_stored_pages(&fixture);
        assert!(page_count < 1100, "page_count={page_count}");
        assert_eq!(fixture.take_over().run("SELECT count(*), sum(id) FROM kept"), "40|780");
    });
}

/// Opens the database in a new epoch, and runs no statement.
fn take_over_idle_database(fixture: &Fixture) -> Fixture {
    let successor = fixture.take_over();
    block_on(successor.database.load()).unwrap();
    successor
}

#[test]
fn zeroes_pages_that_earlier_epoch_has_freed_exactly_once() {
    for statement in ["DROP TABLE notes", "TRUNCATE notes", "DELETE FROM notes"] {
        // The takeover comes before the pass, or within it.
        for delay in [Duration::ZERO, PASS_DELAY + Duration::from_millis(25)] {
            run_large_test(move |fixture| {
                load_notes(&fixture);
                fixture.connect().run_all(statement);
                sleep(delay);
                let fixture = take_over_idle_database(&fixture);
                sleep(3 * PASS_DELAY);
                let page_count = count_stored_pages(&fixture);
                assert!(page_count < 50, "{statement}: page_count={page_count}");

                let fixture = take_over_idle_database(&fixture);
                let next_lsn = fixture.log.get_next_lsn();
                sleep(3 * PASS_DELAY);
                assert_eq!(fixture.log.get_next_lsn(), next_lsn);
                assert_eq!(fixture.get_balances(), "100, 100, 100");
            });
        }
    }
}

#[test]
fn zeroes_pages_of_load_that_takeover_has_ended() {
    run_large_test(|fixture| {
        fixture.connect().run_all(CREATE_NOTES);
        let [_writer] = fixture.begin(&format!("BEGIN; {}", format_insert(1, 10_000)));
        sleep(PASS_DELAY);
        let fixture = take_over_idle_database(&fixture);
        assert!(count_stored_pages(&fixture) > 2000);
        sleep(3 * PASS_DELAY);
        let page_count = count_stored_pages(&fixture);
        assert!(page_count < 50, "page_count={page_count}");
    });
}

#[test]
fn zeroes_pages_that_are_used_and_freed_again_during_pass() {
    run_large_test(|fixture| {
        load_notes(&fixture);
        let [reader] = fixture.begin("BEGIN; SELECT 1 FROM accounts");
        fixture.connect().run_all("DELETE FROM notes");
        sleep(2 * PASS_DELAY);
        fixture.connect().run_all(&format_insert(1, 10_000));
        fixture.connect().run_all("DELETE FROM notes");
        reader.run_all("COMMIT");
        sleep(3 * PASS_DELAY);
        let page_count = count_stored_pages(&fixture);
        assert!(page_count < 50, "page_count={page_count}");
    });
}

#[test]
fn full_disk_accepts_only_commits_that_free_pages() {
    for statement in ["DROP TABLE notes", "TRUNCATE notes", "DELETE FROM notes"] {
        run_large_test(move |fixture| {
            load_notes(&fixture);
            fixture.log.set_disk_full(true);
            fixture.connect().run_all(statement);
            // This reserves many free pages, and returns most of them.
            assert_eq!(fixture.run("CREATE TABLE other (id int)"), "53100");
            assert_eq!(fixture.run("UPDATE accounts SET balance = 0"), "53100");
            sleep(3 * PASS_DELAY);
            let page_count = count_stored_pages(&fixture);
            assert!(page_count < 50, "{statement}: page_count={page_count}");
        });
    }
}
