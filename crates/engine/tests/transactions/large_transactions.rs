//! Transactions that write many times their memory limit, and stage pages before they commit.

use std::time::Duration;

use celldb_engine::testing::MemoryLog;
use celldb_engine::{EngineOptions, block_on, run_coroutine};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::spawn_local;
use tokio::time::Instant;

use crate::harness::{BEGIN_READ_COMMITTED, Client, Fixture, run_test_with_options, sleep};

const MAX_TRANSACTION_BYTES: usize = 4 << 20;
pub const CREATE_NOTES: &str = "CREATE TABLE notes (id int PRIMARY KEY, body text)";
const CREATE_INDEX: &str = "CREATE INDEX by_body ON notes (body)";
/// Reads every row, and counts those whose body is not the one of [`format_insert`].
pub const CHECK_NOTES: &str = "SELECT count(*), sum(id),
    count(*) FILTER (WHERE body <> repeat(md5(id::text), 28)) FROM notes";
const COUNT_BY_INDEX: &str = "SELECT count(*) FROM notes WHERE body > ''";

pub fn run_large_test(test: impl FnOnce(Fixture) + 'static) {
    let options = EngineOptions {
        max_transaction_bytes: MAX_TRANSACTION_BYTES,
        page_cache_bytes: 1 << 20,
        time_slice: Duration::MAX,
        ..EngineOptions::default()
    };
    run_test_with_options(options, test);
}

/// Four rows fill a page, so 10,000 rows are 2.5 times [`MAX_TRANSACTION_BYTES`].
pub fn format_insert(first_id: u64, last_id: u64) -> String {
    format!(
        "INSERT INTO notes SELECT id, repeat(md5(id::text), 28)
         FROM generate_series({first_id}, {last_id}) id"
    )
}

pub fn format_expected_check(row_count: u64) -> String {
    match row_count {
        0 => "0|NULL|0".to_owned(),
        _ => format!("{row_count}|{}|0", row_count * (row_count + 1) / 2),
    }
}

pub fn load_notes(fixture: &Fixture) {
    fixture.connect().run_all(&format!("{CREATE_NOTES}; {}", format_insert(1, 10_000)));
}

#[test]
fn loads_a_table_and_builds_an_index_beyond_the_memory_limit() {
    run_large_test(|fixture| {
        load_notes(&fixture);
        fixture.connect().run_all(CREATE_INDEX);
        let fixture = fixture.take_over();
        assert_eq!(fixture.run(CHECK_NOTES), format_expected_check(10_000));
        assert_eq!(fixture.run(COUNT_BY_INDEX), "10000");
    });
}

#[test]
fn refuses_to_change_more_existing_pages_than_the_limit() {
    run_large_test(|fixture| {
        load_notes(&fixture);
        assert_eq!(fixture.run("UPDATE notes SET body = repeat('x', 896)"), "54000");
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(10_000));
    });
}

#[test]
fn changes_more_rows_of_its_own_load_than_the_memory_limit() {
    const SCRAMBLE: &str = "UPDATE notes SET body = reverse(body)";
    // Each ends with the loaded bodies. The last commits while a savepoint needs the staged pages.
    for statements in [
        format!("{SCRAMBLE}; {SCRAMBLE}"),
        format!("SAVEPOINT; {SCRAMBLE}; ROLLBACK TO"),
        format!("{SCRAMBLE}; SAVEPOINT; {SCRAMBLE}; {SCRAMBLE}; ROLLBACK TO; {SCRAMBLE}"),
        format!("{SCRAMBLE}; {CREATE_INDEX}; {SCRAMBLE}"),
        format!(
            "DELETE FROM notes WHERE id % 2 = 0; DELETE FROM notes; {}",
            format_insert(1, 10_000)
        ),
        format!("SAVEPOINT; {SCRAMBLE}; SAVEPOINT; {SCRAMBLE}"),
    ] {
        run_large_test(move |fixture| {
            fixture.connect().run_all(CREATE_NOTES);
            let [client] = fixture.begin(&format!("BEGIN; {}", format_insert(1, 10_000)));
            client.run_all(&statements);
            assert_eq!(client.run(CHECK_NOTES), format_expected_check(10_000), "{statements}");
            assert_eq!(fixture.run(CHECK_NOTES), format_expected_check(0));
            client.run_all("COMMIT");
            let result = fixture.take_over().run(CHECK_NOTES);
            assert_eq!(result, format_expected_check(10_000), "{statements}");
        });
    }
}

#[test]
fn hides_staged_pages_from_readers_and_from_the_next_owner() {
    run_large_test(|fixture| {
        fixture.connect().run_all(CREATE_NOTES);
        let [writer, early_reader, late_reader] = fixture.begin("BEGIN");
        assert_eq!(early_reader.run(CHECK_NOTES), format_expected_check(0));
        writer.run_all(&format_insert(1, 10_000));
        assert_eq!(writer.run(CHECK_NOTES), format_expected_check(10_000));
        for reader in [early_reader, late_reader] {
            assert_eq!(reader.run(CHECK_NOTES), format_expected_check(0));
        }
        let fixture = fixture.take_over();
        assert_eq!(writer.run("COMMIT"), "40001");
        assert_eq!(fixture.run(CHECK_NOTES), format_expected_check(0));
        fixture.connect().run_all(&format_insert(1, 12_000));
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(12_000));
    });
}

#[test]
fn commits_on_a_snapshot_from_before_an_abandoned_load() {
    run_large_test(|fixture| {
        fixture.connect().run_all(CREATE_NOTES);
        let [loader, client] = fixture.begin("BEGIN");
        client.run_all(CHECK_NOTES);
        loader.run_all(&format!("{}; ROLLBACK", format_insert(1, 10_000)));
        client.run_all(&format!("{}; COMMIT", format_insert(1, 50)));
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(50));
    });
}

#[test]
fn stages_a_small_load_only_if_definitions_and_its_table_are_already_locked() {
    for (preparation, is_staged) in [
        ("LOCK TABLE notes; COMMENT ON TABLE notes IS 'loading'", true),
        ("LOCK TABLE notes", false),
        ("COMMENT ON TABLE accounts IS 'loading'", false),
    ] {
        run_test_with_options(EngineOptions::default(), move |fixture| {
            fixture.connect().run_all(CREATE_NOTES);
            let [loader] = fixture.begin(&format!("BEGIN; {preparation}"));
            let initial_bytes = fixture.log.get_statistics().appended_bytes;
            loader.run_all(&format_insert(1, 8_000));
            let sent_bytes = fixture.log.get_statistics().appended_bytes - initial_bytes;
            assert_eq!(sent_bytes > 100_000, is_staged, "{preparation}: {sent_bytes} bytes");
            loader.run_all("COMMIT");
            assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(8_000));
        });
    }
}

#[test]
fn stages_in_the_first_transaction_of_a_database() {
    run_large_test(|fixture| {
        let mut fixture = Fixture::open(&fixture.engine, MemoryLog::new());
        let load = format!("BEGIN; {CREATE_NOTES}; {}", format_insert(1, 10_000));
        for _ in 0..2 {
            let loader = fixture.connect();
            loader.run_all(&load);
            assert_eq!(fixture.run(CHECK_NOTES), "42P01");
            fixture = fixture.take_over();
            assert_eq!(fixture.run(CHECK_NOTES), "42P01");
        }
        fixture.connect().run_all(&format!("{load}; COMMIT"));
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(10_000));
    });
}

#[test]
fn stages_into_free_pages_and_keeps_them_for_an_older_snapshot() {
    run_large_test(|fixture| {
        load_notes(&fixture);
        let [reader] = fixture.begin("BEGIN");
        reader.run_all("SELECT * FROM accounts");
        fixture.connect().run_all(&format!("TRUNCATE notes; {}", format_insert(1, 9_000)));
        assert_eq!(reader.run(CHECK_NOTES), format_expected_check(10_000));
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(9_000));
    });
}

#[test]
fn does_not_stage_pages_that_the_transaction_itself_has_freed() {
    run_large_test(|fixture| {
        fixture.connect().run_all(&format!("{CREATE_NOTES}; {}", format_insert(1, 2_000)));
        let reload = format!("BEGIN; TRUNCATE notes; {}; ROLLBACK", format_insert(5_000, 15_000));
        fixture.connect().run_all(&reload);
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(2_000));
    });
}

#[test]
fn a_load_waits_for_its_table_once_it_cannot_buffer_its_rows() {
    for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
        run_large_test(move |fixture| {
            fixture.connect().run_all(CREATE_NOTES);
            let [loader, writer] = fixture.begin(begin);
            writer.run_all("UPDATE accounts SET balance = 1 WHERE id = 1; DELETE FROM notes");
            let load = spawn_local(run_coroutine(move || {
                [format_insert(1, 20_000).as_str(), "COMMIT"].map(|sql| loader.run(sql))
            }));
            sleep(Duration::from_millis(1));
            assert!(!load.is_finished());
            writer.run_all("COMMIT");
            assert_eq!(block_on(load).unwrap(), ["INSERT 0 20000", "COMMIT"]);
            let fixture = fixture.take_over();
            assert_eq!(fixture.run(CHECK_NOTES), format_expected_check(20_000));
            assert_eq!(fixture.get_balances(), "1, 100, 100");
        });
    }
}

#[test]
fn times_out_a_writer_that_waits_for_an_unfinished_load() {
    run_large_test(|fixture| {
        fixture.connect().run_all(CREATE_NOTES);
        let [loader] = fixture.begin(&format!("BEGIN; {}", format_insert(1, 10_000)));
        let start_time = Instant::now();
        let update = fixture
            .connect()
            .start_blocked("WITH deleted AS (DELETE FROM notes) UPDATE accounts SET balance = 1");
        assert_eq!(update.finish(), "55P03");
        assert_eq!(start_time.elapsed().as_secs(), 60);
        assert_eq!(fixture.get_balances(), "100, 100, 100");
        loader.run_all("COMMIT");
    });
}

#[test]
fn recovers_from_a_full_disk_at_a_savepoint() {
    run_large_test(|fixture| {
        let [client] = fixture.begin("BEGIN");
        client.run_all(&format!("{CREATE_NOTES}; {}; SAVEPOINT", format_insert(1, 5_000)));
        fixture.log.set_disk_full(true);
        assert_eq!(client.run(&format_insert(5_001, 15_000)), "53100");
        fixture.log.set_disk_full(false);
        client.run_all("ROLLBACK TO; COMMIT");
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(5_000));
    });
}

#[test]
fn keeps_the_version_of_a_savepoint_whether_or_not_it_is_staged() {
    for row_count in [1_000, 10_000] {
        run_large_test(move |fixture| {
            let [client] = fixture.begin(&format!("BEGIN; {CREATE_NOTES}"));
            client.run_all(&format!("{}; SAVEPOINT", format_insert(1, row_count)));
            client.run_all(&format_insert(row_count + 1, row_count + 4_000));
            client.run_all("UPDATE notes SET body = upper(body) WHERE id <= 2800");
            client.run_all("ROLLBACK TO; COMMIT");
            assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(row_count));
        });
    }
}

#[test]
fn stages_the_pages_of_earlier_savepoints_that_stay_open() {
    run_large_test(|fixture| {
        let [client] = fixture.begin(&format!("BEGIN; {CREATE_NOTES}"));
        for first_id in (1..20_000).step_by(400) {
            client.run_all(&format!("SAVEPOINT; {}", format_insert(first_id, first_id + 399)));
        }
        assert_eq!(client.run(CHECK_NOTES), format_expected_check(20_000));
        for row_count in [16_000, 12_000] {
            client.run_all(&format!("{}ROLLBACK TO", "RELEASE; ".repeat(9)));
            assert_eq!(client.run(CHECK_NOTES), format_expected_check(row_count));
            client.run_all("RELEASE");
        }
        client.run_all(&format!("{}; COMMIT", format_insert(12_001, 13_000)));
        assert_eq!(fixture.take_over().run(CHECK_NOTES), format_expected_check(13_000));
    });
}

/// Changes the notes at random. `row_counts` has the count at each open savepoint and the current one.
fn run_random_step(client: &Client, row_counts: &mut Vec<u64>, random: &mut StdRng) {
    let mut row_count = row_counts.pop().unwrap();
    match random.random_range(0..8) {
        0 | 1 if row_counts.len() < 3 => {
            client.run_all("SAVEPOINT");
            row_counts.push(row_count);
        }
        2 if row_counts.pop().is_some() => client.run_all("RELEASE"),
        3 | 4 if !row_counts.is_empty() => {
            client.run_all("ROLLBACK TO");
            row_count = *row_counts.last().unwrap();
        }
        5 => {
            row_count = random.random_range(0..=row_count);
            client.run_all(&format!("DELETE FROM notes WHERE id > {row_count}"));
        }
        _ => {
            let added_count = random.random_range(1..2_500);
            client.run_all(&format_insert(row_count + 1, row_count + added_count));
            row_count += added_count;
        }
    }
    row_counts.push(row_count);
}

#[test]
fn restores_staged_pages_at_random_savepoints() {
    let options = EngineOptions {
        max_transaction_bytes: 64 << 20,
        page_cache_bytes: 4 << 20,
        ..EngineOptions::default()
    };
    run_test_with_options(options, |mut fixture| {
        let (mut random, mut committed_count) = (StdRng::seed_from_u64(1), 0);
        fixture.connect().run_all(&format!("{CREATE_NOTES}; {CREATE_INDEX}"));
        for _ in 0..6 {
            let [client] = fixture.begin("BEGIN EXCLUSIVE");
            let mut row_counts = vec![committed_count];
            for _ in 0..16 {
                run_random_step(&client, &mut row_counts, &mut random);
                let row_count = *row_counts.last().unwrap();
                assert_eq!(client.run(CHECK_NOTES), format_expected_check(row_count));
                assert_eq!(client.run(COUNT_BY_INDEX), row_count.to_string());
            }
            if random.random_bool(0.5) {
                client.run_all("COMMIT");
                committed_count = *row_counts.last().unwrap();
            }
            fixture = fixture.take_over();
            assert_eq!(fixture.run(CHECK_NOTES), format_expected_check(committed_count));
            assert_eq!(fixture.run(COUNT_BY_INDEX), committed_count.to_string());
            fixture.connect().run_all("DELETE FROM notes WHERE id > 500");
            committed_count = committed_count.min(500);
        }
    });
}

#[test]
fn reads_ahead_in_a_bulk_delete_whose_pages_are_scattered() {
    let options = EngineOptions { page_cache_bytes: 8 << 20, ..EngineOptions::default() };
    run_test_with_options(options, |fixture| {
        let client = fixture.connect();
        client.run_all("CREATE TABLE events (id int PRIMARY KEY, slot int, body text)");
        client.run_all("CREATE INDEX ON events (slot, id)");
        // Each load after the first takes its pages from the free list.
        for _ in 0..3 {
            client.run_all(
                "INSERT INTO events SELECT id, 0, repeat('x', 2400) FROM generate_series(1, 8000) id",
            );
            let previous_count = fixture.log.get_statistics().fetch_count;
            assert_eq!(client.run("DELETE FROM events WHERE slot + 0 = 0"), "DELETE 8000");
            let fetch_count = fixture.log.get_statistics().fetch_count - previous_count;
            assert!(fetch_count < 1000, "{fetch_count} fetches for 8,000 leaves");
        }
    });
}
