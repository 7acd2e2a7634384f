//! Pinned transactions beside the writers of other tables.

use std::time::Duration;

use celldb_engine::{
    DatabaseLog, EngineOptions, EscalationThresholds, HEADER_PAGE_COUNT, Limits, block_on,
    run_coroutine,
};
use celldb_protocol::Lsn;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::{JoinHandle, spawn_local, yield_now};

use crate::harness::{
    BEGIN_READ_COMMITTED, Client, Fixture, run_test, run_test_with_options, sleep,
};

const CREATE_INDEX: &str = "CREATE UNIQUE INDEX CONCURRENTLY by_code ON notes (code DESC)";
const LOAD_NOTES: &str = "BEGIN; INSERT INTO notes SELECT generate_series(1, 21000)";

#[test]
fn commit_that_fails_to_regain_a_table_writes_nothing() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE notes (id int PRIMARY KEY)");
        let [loader] = fixture.begin(LOAD_NOTES);
        let [writer] = fixture.begin("BEGIN; DELETE FROM accounts WHERE id = 1; SAVEPOINT");
        let insert = writer.start_blocked("INSERT INTO notes VALUES (0)");
        assert_eq!(loader.run("SELECT sum(balance) FROM accounts"), "300");
        assert_eq!(insert.finish(), "55P03");
        writer.run_all("ROLLBACK TO");
        assert_eq!(writer.start_blocked("COMMIT").finish(), "55P03");
        loader.run_all("COMMIT");
        assert_eq!(fixture.get_balances(), "100, 100, 100");
    });
}

#[test]
fn writer_that_has_lost_a_table_does_not_commit_without_it() {
    run_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE notes (id int PRIMARY KEY)");
        let [loader] = fixture.begin(LOAD_NOTES);
        let [writer] = fixture.begin("BEGIN; DELETE FROM accounts WHERE id = 1; SAVEPOINT");
        let insert = writer.start_blocked("INSERT INTO notes VALUES (0)");
        assert_eq!(loader.run("SELECT sum(balance) FROM accounts"), "300");
        assert_eq!(insert.finish(), "55P03");
        writer.run_all("ROLLBACK TO");
        loader.run_all("UPDATE accounts SET balance = 2 WHERE id = 2");
        let commit = writer.start_blocked("COMMIT");
        loader.run_all("COMMIT");
        assert_eq!(commit.finish(), "COMMIT");
        assert_eq!(fixture.get_balances(), "2, 100");
    });
}

fn start_statement(client: &Client, sql: &'static str) -> JoinHandle<String> {
    let client = client.clone();
    spawn_local(run_coroutine(move || client.run(sql)))
}

/// Statements yield as often as they can, and the table `notes` exceeds the cache.
fn run_interleaved_test(test: impl FnOnce(Fixture) + 'static) {
    let escalation = EscalationThresholds {
        limits: Limits { pinning_lock_count: 100, ..Limits::default() },
        staging_batch_page_count: 4,
        ..EscalationThresholds::default()
    };
    let options = EngineOptions {
        time_slice: Duration::ZERO,
        page_cache_bytes: 256 << 10,
        escalation,
        ..EngineOptions::default()
    };
    run_test_with_options(options, |fixture| {
        fixture.connect().run_all(
            "CREATE TABLE notes (id int PRIMARY KEY, code int, body bytea DEFAULT repeat('x', 300)::bytea);
             INSERT INTO notes SELECT id, id * 7919 % 100003 FROM generate_series(1, 20000) id",
        );
        test(fixture);
    });
}

/// Lets SQLite check that each page has one use, and that each index has the entries of its rows.
/// Returns the number of pages.
fn check_file(fixture: &Fixture) -> u32 {
    let fetch = |pages| block_on(fixture.log.fetch_pages(pages, Lsn::ZERO)).unwrap();
    let page_count = fetch(vec![0]).page_count;
    let pages = fetch((HEADER_PAGE_COUNT..page_count).collect()).pages;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, pages.into_iter().flat_map(Option::unwrap).collect::<Vec<_>>()).unwrap();
    let sqlite = rusqlite::Connection::open(&file).unwrap();
    let result = sqlite.query_row("PRAGMA integrity_check", [], |row| row.get::<_, String>(0));
    assert_eq!(result.unwrap(), "ok");
    page_count
}

#[test]
fn concurrent_index_has_the_rows_that_change_during_its_build() {
    run_interleaved_test(|fixture| {
        let (writer, mut commit_count) = (fixture.connect(), 0);
        let build = start_statement(&fixture.connect(), CREATE_INDEX);
        block_on(yield_now());
        let [open_writer] = fixture.begin(BEGIN_READ_COMMITTED);
        while !build.is_finished() {
            commit_count += 1;
            let id = commit_count * 3;
            writer.run_all(&format!(
                "BEGIN; INSERT INTO notes VALUES (-{id}, NULL); DELETE FROM notes WHERE id = {id};
                 UPDATE notes SET code = {id} * 7919 % 100003 WHERE id = {id} + 1; COMMIT"
            ));
            if commit_count == 10 {
                open_writer.run_all("INSERT INTO notes VALUES (0, -1)");
            }
        }
        assert_eq!(block_on(build).unwrap(), "CREATE INDEX");
        assert!(commit_count > 25, "only {commit_count} transactions committed during the build");
        open_writer.run_all("COMMIT");
        let fixture = fixture.take_over();
        assert_eq!(fixture.run("SELECT id FROM notes WHERE code = -1"), "0");
        check_file(&fixture);
    });
}

#[test]
fn concurrent_unique_index_fails_on_a_duplicate_that_commits_during_its_build() {
    run_interleaved_test(|fixture| {
        let build = start_statement(&fixture.connect(), CREATE_INDEX);
        for id in 1..=10 {
            fixture
                .connect()
                .run_all(&format!("INSERT INTO notes VALUES (-{id}, -least({id}, 9))"));
        }
        assert!(!build.is_finished());
        assert_eq!(block_on(build).unwrap(), "23505");
        assert_eq!(fixture.run("DELETE FROM notes WHERE id = -10"), "DELETE 1");
        assert_eq!(fixture.run(CREATE_INDEX), "CREATE INDEX");
        check_file(&fixture.take_over());
    });
}

#[test]
fn takeovers_during_maintenance_leave_no_object_and_lose_no_page() {
    run_interleaved_test(|mut fixture| {
        let (mut random, mut interrupted_count) = (StdRng::seed_from_u64(1), 0);
        for statement in [CREATE_INDEX, "CREATE TABLE drafts AS TABLE notes"].repeat(8) {
            let [migration] = fixture.begin(BEGIN_READ_COMMITTED);
            let task = start_statement(&migration, statement);
            // These free and allocate pages that the statement's snapshot may use.
            for _ in (0..1 << random.random_range(2..12)).take_while(|_| !task.is_finished()) {
                let (id, size) = (random.random_range(1..40) * 500, random.random_range(0..30_000));
                let update =
                    format!("UPDATE notes SET body = repeat('x', {size})::bytea WHERE id = {id}");
                // The last round of a build holds the table until the commit, which follows the loop.
                let result = fixture.connect().run(&update);
                let awaits_commit = statement == CREATE_INDEX && task.is_finished();
                assert!(result == "UPDATE 1" || awaits_commit, "{result} beside {statement}");
            }
            let is_finished = task.is_finished();
            if is_finished {
                migration.run_all("COMMIT");
            }
            interrupted_count += usize::from(!is_finished);
            fixture.database.close();
            fixture = fixture.take_over();
            let count_objects =
                "SELECT count(*) FROM pg_class WHERE relname IN ('by_code', 'drafts')";
            assert_eq!(fixture.run(count_objects), u8::from(is_finished).to_string());
            fixture.connect().run_all("UPDATE accounts SET balance = balance + 1");
            fixture = fixture.take_over();
            let page_count = check_file(&fixture);
            assert!(page_count < 4500, "{page_count} pages hold at most two tables of 1,900");
            fixture.connect().run_all("DROP INDEX IF EXISTS by_code; DROP TABLE IF EXISTS drafts");
        }
        assert!((2..15).contains(&interrupted_count), "{interrupted_count} of 16 were interrupted");
    });
}

#[test]
fn set_not_null_reads_no_row_that_a_validated_check_covers() {
    run_interleaved_test(|fixture| {
        const SET_NOT_NULL: &str = "ALTER TABLE notes ALTER code SET NOT NULL";
        fixture.connect().run_all(
            "INSERT INTO notes VALUES (0, NULL);
             ALTER TABLE notes ADD CONSTRAINT has_code CHECK (id >= 0 AND code IS NOT NULL) NOT VALID",
        );
        assert_eq!(fixture.run(SET_NOT_NULL), "23502");
        fixture.connect().run_all(
            "DELETE FROM notes WHERE id = 0; ALTER TABLE notes VALIDATE CONSTRAINT has_code",
        );
        let fixture = fixture.take_over();
        assert_eq!(fixture.run(SET_NOT_NULL), "ALTER TABLE");
        let fetch_count = fixture.log.get_statistics().fetch_count;
        assert!(fetch_count < 10, "{fetch_count} fetches for a table of 1,700 pages");
    });
}

/// The account appears after the function has run, and the deposit arrives during the `COMMIT`.
#[test]
fn pinned_commit_and_concurrent_deposit_lose_no_write() {
    run_interleaved_test(|fixture| {
        fixture.connect().run_all("CREATE TABLE ledger (id int, amount int)");
        let create_function = "CREATE FUNCTION pay_interest(first_id int) RETURNS void LANGUAGE sql AS $$
            WITH paid AS (UPDATE accounts SET balance = balance + 100 WHERE id >= first_id RETURNING id)
            INSERT INTO ledger SELECT id, 100 FROM paid $$";
        fixture.connect().run_all(create_function);
        let spawn_client = |statements: String| {
            let client = fixture.connect();
            spawn_local(run_coroutine(move || client.run_all(&statements)))
        };
        let mut commit_yield_count = usize::MAX;
        // The first round measures the `COMMIT`, and the others approach its end.
        for (id, lead) in (4..).zip([0, 1, 2, 3, 4, 6, 8, 12, 16, 32]) {
            let [batch] = fixture.begin(&format!(
                "BEGIN; SELECT pay_interest({id}); UPDATE notes SET code = code + 1"
            ));
            let insert = spawn_client(format!("INSERT INTO accounts VALUES ({id}, 0)"));
            sleep(Duration::from_millis(1));
            let commit = start_statement(&batch, "COMMIT");
            let yield_count = (0..commit_yield_count.saturating_sub(lead))
                .take_while(|_| !commit.is_finished())
                .inspect(|_| block_on(yield_now()))
                .count();
            if lead == 0 {
                commit_yield_count = yield_count;
            }
            let deposit = spawn_client(format!(
                "{BEGIN_READ_COMMITTED};
                 WITH paid AS (UPDATE accounts SET balance = balance + 1 WHERE id = {id} RETURNING id)
                 INSERT INTO ledger SELECT id, 1 FROM paid; COMMIT"
            ));
            let locking_deposit = spawn_client(format!(
                "{BEGIN_READ_COMMITTED}; SELECT FROM accounts WHERE id = {id} FOR UPDATE;
                 WITH paid AS (UPDATE accounts SET balance = balance + 1 WHERE id = {id} RETURNING id)
                 INSERT INTO ledger SELECT id, 1 FROM paid; COMMIT"
            ));
            for task in [insert, deposit, locking_deposit] {
                block_on(task).unwrap();
            }
            assert!(["COMMIT", "40001"].contains(&&*block_on(commit).unwrap()));
            assert_eq!(
                fixture.run(&format!("SELECT balance FROM accounts WHERE id = {id}")),
                fixture
                    .run(&format!("SELECT coalesce(sum(amount), 0) FROM ledger WHERE id = {id}")),
                "after {yield_count} yields"
            );
        }
    });
}

#[test]
fn rollback_after_a_concurrent_unique_index_commits_no_duplicate() {
    // The first rollback releases the lock of the key 3, and the second restores a row with the key 1.
    for (before_build, after_build, other_code) in [
        ("INSERT INTO notes VALUES (3, 3)", "SAVEPOINT; INSERT INTO notes VALUES (4, 4)", 3),
        (
            "INSERT INTO notes VALUES (3, 1); SAVEPOINT; UPDATE notes SET code = 7 WHERE id = 3",
            "INSERT INTO notes VALUES (4, 4)",
            5,
        ),
    ] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE notes (id int PRIMARY KEY, code int); INSERT INTO notes VALUES (1, 1)",
            );
            let [holder] = fixture.begin("BEGIN; INSERT INTO notes VALUES (9, 9)");
            let build = fixture.connect().start_blocked(CREATE_INDEX);
            let [writer] = fixture.begin(&format!("BEGIN; {before_build}"));
            holder.run_all("COMMIT");
            assert_eq!(build.finish(), "CREATE INDEX");
            writer.run_all(&format!("{after_build}; ROLLBACK TO"));
            fixture.connect().run_all(&format!("INSERT INTO notes VALUES (5, {other_code})"));
            assert_eq!(writer.run("COMMIT"), "40001", "{before_build}");
            check_file(&fixture.take_over());
        });
    }
}

#[test]
fn pending_increment_is_checked_against_an_index_that_a_later_increment_has_adopted() {
    for begin in ["BEGIN", BEGIN_READ_COMMITTED] {
        run_test(move |fixture| {
            fixture.connect().run_all(
                "CREATE TABLE notes (id int PRIMARY KEY, code int, size int);
                INSERT INTO notes VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0)",
            );
            let [holder] = fixture.begin("BEGIN; INSERT INTO notes VALUES (9, 9)");
            let build = fixture.connect().start_blocked(CREATE_INDEX);
            let [writer] = fixture.begin(begin);
            writer.run_all(
                "UPDATE notes SET size = abs(size) WHERE id = 3; UPDATE notes SET code = code + 1 WHERE id = 1",
            );
            holder.run_all("COMMIT");
            assert_eq!(build.finish(), "CREATE INDEX");
            writer.run_all("UPDATE notes SET size = size + 5 WHERE id = 3");
            assert_eq!(writer.run("COMMIT"), "40001");
            assert_eq!(fixture.run("SELECT code FROM notes ORDER BY id"), "1, 2, 3, 9");
        });
    }
}

#[test]
fn pending_increment_reaches_a_late_index_after_its_own_ddl_is_rolled_back() {
    run_test(|fixture| {
        let [holder] = fixture.begin("BEGIN; UPDATE accounts SET balance = 5 WHERE id = 2");
        let build =
            fixture.connect().start_blocked("CREATE INDEX CONCURRENTLY ON accounts (balance)");
        let [writer] =
            fixture.begin("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1");
        holder.run_all("COMMIT");
        assert_eq!(build.finish(), "CREATE INDEX");
        writer.run_all("SAVEPOINT; ALTER TABLE accounts ADD remark text; ROLLBACK TO; COMMIT");
        assert_eq!(fixture.run("SELECT id FROM accounts WHERE balance = 101"), "1");
    });
}
