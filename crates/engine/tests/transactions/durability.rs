//! The output gate, takeovers, sequences and receipts.

use celldb_engine::testing::MemoryLog;
use celldb_engine::{DatabaseLog, Engine, EngineOptions, Receipt, ReceiptStatus, block_on};
use celldb_protocol::commit::CommitEncoder;
use celldb_protocol::page::stamp_page;
use celldb_protocol::{DatabaseId, Lsn, PAGE_SIZE};

use crate::harness::{Fixture, run_test};

const CREDIT: &str = "UPDATE accounts SET balance = balance + 10 WHERE id = 1";

#[test]
fn commit_releases_row_before_quorum_and_readers_depend_on_it() {
    run_test(|fixture| {
        fixture.log.set_commits_paused(true);
        let [first, second, reader, failed] = [(); 4].map(|()| fixture.connect());
        let lsn = fixture.log.get_next_lsn();
        first.run_all("INSERT INTO accounts VALUES (4, 4)");
        second.run_all("UPDATE accounts SET balance = 5 WHERE id = 4");
        assert_eq!(reader.run("SELECT balance FROM accounts WHERE id = 4"), "5");
        assert_eq!(failed.run("INSERT INTO accounts VALUES (4, 0)"), "23505");
        let visible_lsns =
            [first, second, reader, failed].map(|client| client.session.get_visible_lsn());
        assert_eq!(visible_lsns, [lsn, lsn.next(), lsn.next(), lsn.next()]);
        assert_eq!(fixture.take_over().get_balances(), "100, 100, 100");
    });
}

#[test]
fn fenced_owner_commits_nothing() {
    run_test(|fixture| {
        let [client] = fixture.begin(&format!("BEGIN; {CREDIT}"));
        let lock = fixture.connect().start_blocked("SELECT * FROM accounts FOR UPDATE");
        let next_owner = fixture.take_over();
        fixture.database.close();
        assert_eq!([lock.finish(), client.run("COMMIT")], ["40001", "40001"]);
        assert_eq!(next_owner.get_balances(), "100, 100, 100");
    });
}

#[test]
fn full_disk_refuses_writes_but_not_reads() {
    run_test(|fixture| {
        fixture.log.set_disk_full(true);
        assert_eq!(fixture.run(CREDIT), "53100");
        assert_eq!(fixture.get_balances(), "100, 100, 100");
        assert_eq!(fixture.engine.get_statistics().open_transaction_count, 0);
    });
}

#[test]
fn only_large_commits_wait_for_page_replicas() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE documents (content text)");
        let count_waits = |sql| {
            fixture.log.page_wait_count.set(0);
            fixture.connect().run_all(sql);
            fixture.log.page_wait_count.get()
        };
        let statements = [
            "INSERT INTO documents VALUES (repeat('x', 40000))",
            "UPDATE accounts SET balance = balance + 1",
            "INSERT INTO documents SELECT 'x' FROM generate_series(1, 100)",
            "INSERT INTO documents VALUES (repeat('x', 2000))",
        ];
        assert_eq!(statements.map(count_waits), [1, 0, 1, 0]);
    });
}

/// Removing keys of varying length splits some interior pages of the index.
#[test]
fn database_at_its_size_limit_deletes_scattered_rows() {
    let options = celldb_engine::EngineOptions {
        max_database_bytes: 6 << 20,
        time_slice: std::time::Duration::MAX,
        ..Default::default()
    };
    crate::harness::run_test_with_options(options, |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE events (id int PRIMARY KEY, key text); CREATE TABLE filler (body text);
            INSERT INTO events SELECT id, repeat(md5(id::text), 1 + id % 11) FROM generate_series(1, 10000) id;
            CREATE INDEX ON events (key)",
        );
        let fill = |row_count| {
            let rows = format!("SELECT repeat('x', 900) FROM generate_series(1, {row_count})");
            fixture.run(&format!("INSERT INTO filler {rows}")) == "53100"
        };
        for row_count in [100, 10, 1] {
            assert!((0..100).any(|_| fill(row_count)), "row_count={row_count}");
        }
        for remainder in 0..3 {
            let deletion = format!("DELETE FROM events WHERE id % 20 = {remainder} RETURNING 1");
            let query = format!("WITH deleted AS ({deletion}) SELECT count(*) FROM deleted");
            assert_eq!(fixture.run(&query), "500");
        }
        assert!(fill(1000));
    });
}

#[test]
fn full_disk_lets_a_slot_advance_and_be_dropped() {
    run_test(|fixture| {
        let create = |name| {
            format!("SELECT 1 FROM pg_create_logical_replication_slot('{name}', 'pgoutput')")
        };
        fixture
            .connect()
            .run_all(&format!("CREATE PUBLICATION feed FOR ALL TABLES; {}", create("a")));
        fixture.connect().run_all("UPDATE accounts SET balance = 0");
        fixture.log.set_disk_full(true);
        let advance = "SELECT 1 FROM pg_replication_slot_advance('a', pg_current_wal_lsn())";
        let outcomes = [advance, "SELECT 1 FROM pg_drop_replication_slot('a')", &create("b")];
        assert_eq!(outcomes.map(|sql| fixture.run(sql)), ["1", "1", "53100"]);
    });
}

#[test]
fn sequence_ignores_rollback_and_never_repeats_after_takeover() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE SEQUENCE counter");
        let [client] = fixture.begin("BEGIN");
        assert_eq!(client.run("SELECT nextval('counter')"), "1");
        assert_eq!(client.session.get_visible_lsn(), fixture.log.get_committed_lsn());
        client.run_all("ROLLBACK");
        let append_count = fixture.log.get_statistics().append_count;
        assert_eq!(fixture.run("SELECT max(nextval('counter')) FROM generate_series(2, 32)"), "32");
        assert_eq!(fixture.log.get_statistics().append_count, append_count);
        assert_eq!(fixture.run("SELECT nextval('counter')"), "33");
        assert_eq!(fixture.take_over().run("SELECT nextval('counter')"), "97");
    });
}

fn create_many_sequences(fixture: &Fixture) {
    let statements = (0..1100).map(|index| {
        format!("CREATE SEQUENCE s{index} INCREMENT {}", if index == 749 { -1 } else { 1 })
    });
    fixture.connect().run_all(&format!("BEGIN; {}; COMMIT", Vec::from_iter(statements).join(";")));
}

fn advance_sequences(fixture: &Fixture) -> Vec<String> {
    (0..1100).map(|index| fixture.run(&format!("SELECT abs(nextval('s{index}'))"))).collect()
}

#[test]
fn first_transaction_id_keeps_positions_in_extension_pages() {
    run_test(|fixture| {
        create_many_sequences(&fixture);
        assert_eq!(fixture.run("SELECT txid_current(), nextval('s499')"), "3|1");
        let mut expected_values = vec!["1"; 1100];
        expected_values[499] = "33";
        assert_eq!(advance_sequences(&fixture.take_over()), expected_values);
    });
}

#[test]
fn repairs_shifted_extension_pages() {
    run_test(|fixture| {
        let read_pages = || {
            let pages =
                fixture.log.fetch_pages((0..4096).collect(), fixture.log.get_committed_lsn());
            block_on(pages).unwrap()
        };
        create_many_sequences(&fixture);
        let old_pages = read_pages();
        fixture.connect().run_all("SELECT txid_current(), nextval('s249'), nextval('s749')");
        let new_pages = read_pages().pages;
        let extensions = (4..4096).filter(|&index| old_pages.pages[index] != new_pages[index]);
        // The first and the third page get the layout from before the first transaction id.
        let mut encoder = CommitEncoder::new(DatabaseId(1), old_pages.page_count);
        for index in extensions.step_by(2).take(2) {
            let mut page = *old_pages.pages[index].as_ref().unwrap().first_chunk().unwrap();
            stamp_page(&mut page, DatabaseId(1), index as u32, fixture.log.get_next_lsn());
            encoder.add_page(index as u32, None, &page);
        }
        fixture.log.append(encoder.finish()).unwrap();

        // The first append must not shift further positions, and the lost one stays lost after DDL.
        let fixture = fixture.take_over();
        assert_eq!(fixture.run("SELECT nextval('s1000')"), "1");
        let fixture = fixture.take_over();
        fixture.connect().run_all("CREATE TABLE notes (id int)");
        let mut expected_values = vec!["1"; 1100];
        [249, 749, 1000].into_iter().for_each(|index| expected_values[index] = "33");
        expected_values[499] = "55000";
        assert_eq!(advance_sequences(&fixture), expected_values);
        assert_eq!(fixture.run("SELECT setval('s499', 70)"), "70");
        assert_eq!(fixture.take_over().run("SELECT nextval('s499'), nextval('s500')"), "71|33");
    });
}

#[test]
fn failed_append_of_termination_closes_database() {
    run_test(|fixture| {
        fixture.database.record_termination(1);
        let next_owner = fixture.take_over();
        assert!(next_owner.database.is_session_terminated(1).unwrap());
        assert!(!fixture.database.is_closed());
        fixture.database.record_termination(2);
        assert!(fixture.database.is_closed());
    });
}

#[test]
fn nextval_waits_for_its_reservation_but_not_for_later_commits() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE SEQUENCE counter");
        let [client] = fixture.begin("BEGIN; SELECT count(*) FROM accounts");
        assert_eq!(fixture.run("SELECT nextval('counter')"), "1");
        let reservation_lsn = fixture.database.get_last_lsn();
        fixture.connect().run_all(CREDIT);
        assert!(fixture.database.get_last_lsn() > reservation_lsn);
        assert_eq!(client.run("SELECT nextval('counter')"), "2");
        assert_eq!(client.session.get_visible_lsn(), reservation_lsn);
    });
}

#[test]
fn sequence_observes_bounds_and_direction() {
    run_test(|fixture| {
        fixture.connect().run_all(
            "CREATE SEQUENCE cyclic INCREMENT -2 MINVALUE 1 MAXVALUE 6 CYCLE;
             CREATE SEQUENCE bounded START 9223372036854775806",
        );
        assert_eq!(
            fixture.run("SELECT nextval('cyclic') FROM generate_series(1, 5)"),
            "6, 4, 2, 6, 4"
        );
        assert_eq!(fixture.run("SELECT nextval('bounded')"), "9223372036854775806");
        let fixture = fixture.take_over();
        assert_eq!(fixture.run("SELECT nextval('bounded')"), "2200H");
        assert_eq!(fixture.run("SELECT setval('bounded', 5, false)"), "5");
        assert_eq!(fixture.take_over().run("SELECT nextval('bounded')"), "5");
    });
}

#[test]
fn receipt_commits_atomically_with_its_transaction() {
    run_test(|fixture| {
        let client = fixture.connect();
        for sequence in [1, 2] {
            client.run_all(&format!("BEGIN; {CREDIT}"));
            assert_eq!(
                fixture.run("UPDATE accounts SET balance = balance + 1 WHERE id = 2"),
                "UPDATE 1"
            );
            fixture.log.set_commits_paused(sequence == 2);
            client
                .commit_with_receipt(&Receipt {
                    session: 7,
                    sequence,
                    lsn_offset: 0,
                    result: "result".into(),
                })
                .unwrap();
        }
        let fixture = fixture.take_over();
        let find_receipt =
            |session, sequence| fixture.database.find_receipt(session, sequence, Lsn::ZERO);
        assert_eq!(fixture.get_balances(), "110, 102, 100");
        assert_eq!(find_receipt(7, 1), Ok(ReceiptStatus::Committed("result".into())));
        assert_eq!(find_receipt(7, 2), Ok(ReceiptStatus::NotCommitted));
        assert_eq!(find_receipt(8, 1), Ok(ReceiptStatus::NotCommitted));
    });
}

#[test]
fn refuses_database_that_has_tables_and_no_header() {
    run_test(|fixture| {
        let page_count =
            block_on(fixture.log.fetch_pages(Vec::new(), fixture.log.get_committed_lsn()));
        let mut encoder = CommitEncoder::new(DatabaseId(1), page_count.unwrap().page_count);
        let mut empty_header = [0; PAGE_SIZE];
        stamp_page(&mut empty_header, DatabaseId(1), 0, fixture.log.get_next_lsn());
        encoder.add_page(0, None, &empty_header);
        fixture.log.append(encoder.finish()).unwrap();
        // The new engine has no connection yet, and the copy would label its first one as empty.
        let engine = Engine::new(EngineOptions::default());
        let incomplete_copy = Fixture::open(&engine, fixture.log.take_over());
        assert_eq!(incomplete_copy.run("SELECT count(*) FROM accounts"), "XX001");
        let new_database = Fixture::open(&engine, MemoryLog::new());
        assert_eq!(new_database.run("SELECT count(*) FROM accounts"), "42P01");
    });
}
