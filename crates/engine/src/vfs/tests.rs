//! Tests of SQLite on the page cache, below the SQL compiler and the transaction layer.

use std::time::Duration;

use celldb_protocol::{DatabaseId, PAGE_SIZE};
use celldb_sql_types::{SqlError, SqlResult, SqlState};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::{LocalSet, spawn_local, yield_now};

use super::*;
use crate::connection::Connection;
use crate::interrupt::Interrupt;
use crate::testing::MemoryLog;
use crate::{Database, Engine, EngineOptions, block_on, run_coroutine};

const CREATE_TABLE: &str = "CREATE TABLE items (id INTEGER PRIMARY KEY, value INTEGER, padding)";
const SUM_VALUES: &str = "SELECT coalesce(sum(value), 0) FROM items";

struct Fixture {
    engine: Engine,
    log: Rc<MemoryLog>,
    database: Database,
    interrupt: Rc<Interrupt>,
}

fn format_insert(row_count: u32, padding_size: u32) -> String {
    format!(
        "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
         INSERT INTO items (value, padding) SELECT n * 7919 % 1000, printf('%.{padding_size}c', 'x') FROM series"
    )
}

fn write(connection: &Connection, sql: &str) -> SqlResult<()> {
    connection.begin_writing()?;
    connection.use_sqlite(|sqlite| sqlite.execute_batch(sql))
}

/// Changes more pages than SQLite caches, and the schema, inside nested savepoints.
fn write_and_roll_back(connection: &Connection) {
    for sql in
        [&format_insert(200, 3000), "CREATE INDEX by_value ON items (value)", "DELETE FROM items"]
    {
        connection.create_savepoint().unwrap();
        write(connection, sql).unwrap();
    }
    connection.release_savepoints(2);
    connection.roll_back_to_savepoint(0).unwrap();
}

fn query(connection: &Connection, sql: &str) -> SqlResult<i64> {
    connection.use_sqlite(|sqlite| sqlite.query_row(sql, [], |row| row.get(0)))
}

impl Fixture {
    fn open(engine: &Engine, log: Rc<MemoryLog>) -> Self {
        let database = engine.open_database(DatabaseId(1), log.clone());
        let interrupt = Rc::new(Interrupt::new(database.0.tenant.clone()));
        Self { engine: engine.clone(), log, database, interrupt }
    }

    fn create(engine: &Engine) -> Self {
        let fixture = Self::open(engine, MemoryLog::new());
        let mut connection = fixture.connect();
        connection.schema = None;
        write(&connection, CREATE_TABLE).unwrap();
        assert!(fixture.commit(connection));
        fixture
    }

    fn take_over(&self) -> Self {
        Self::open(&self.engine, self.log.take_over())
    }

    fn connect(&self) -> Box<Connection> {
        self.database.0.acquire_connection(self.interrupt.clone()).unwrap()
    }

    fn commit(&self, connection: Box<Connection>) -> bool {
        let lsn =
            self.database.0.try_commit(&connection, None, &self.interrupt, |_| Ok(true)).unwrap();
        self.engine.0.pool.release_connection(connection);
        lsn.is_some()
    }

    fn write(&self, sql: &str) {
        let connection = self.connect();
        write(&connection, sql).unwrap();
        assert!(self.commit(connection));
    }

    fn query(&self, sql: &str) -> SqlResult<i64> {
        let connection = self.connect();
        let result = query(&connection, sql);
        self.engine.0.pool.release_connection(connection);
        result
    }
}

async fn run_test(options: EngineOptions, test: fn(Fixture)) {
    let coroutine = run_coroutine(move || test(Fixture::create(&Engine::new(options))));
    LocalSet::new().run_until(coroutine).await;
}

fn create_options(cache_page_count: usize) -> EngineOptions {
    EngineOptions { page_cache_bytes: cache_page_count * PAGE_SIZE, ..EngineOptions::default() }
}

#[tokio::test]
async fn drops_sqlite_cache_when_connection_moves_to_another_database() {
    run_test(EngineOptions::default(), |first| {
        let second = Fixture::create(&first.engine);
        first.write("INSERT INTO items (value) VALUES (1)");
        let idle_count = first.engine.get_statistics().idle_connection_count;
        second.write("INSERT INTO items (value) VALUES (20)");
        // Both files have the same change counter. This loads a page without changing it.
        first.write("DELETE FROM items WHERE id = 2");
        second.write("UPDATE items SET value = value + 1");
        assert_eq!((first.query(SUM_VALUES), second.query(SUM_VALUES)), (Ok(1), Ok(21)));
        assert_eq!(first.engine.get_statistics().idle_connection_count, idle_count);
    })
    .await;
}

#[tokio::test]
async fn discards_overtaken_commit() {
    run_test(EngineOptions::default(), |fixture| {
        let overtaken = fixture.connect();
        write(&overtaken, "INSERT INTO items (value) VALUES (1)").unwrap();
        fixture.write("INSERT INTO items (value) VALUES (20)");
        assert!(!fixture.commit(overtaken));
        assert_eq!(fixture.query(SUM_VALUES), Ok(20));
    })
    .await;
}

#[tokio::test]
async fn keeps_snapshot_while_its_freed_pages_are_reused() {
    run_test(create_options(16), |fixture| {
        fixture.write(&format_insert(100, 20_000));
        let reader = fixture.connect();
        fixture.write("DELETE FROM items");
        fixture.write("INSERT INTO items (padding) VALUES (zeroblob(2000000))");
        let intact_count = "SELECT count(*) FROM items WHERE padding = printf('%.20000c', 'x')";
        assert_eq!(query(&reader, intact_count), Ok(100));
    })
    .await;
}

#[tokio::test]
async fn keeps_random_history_through_evictions_and_takeovers() {
    run_test(create_options(32), |mut fixture| {
        let mut random = StdRng::seed_from_u64(1);
        let model = rusqlite::Connection::open_in_memory().unwrap();
        model.execute_batch(CREATE_TABLE).unwrap();
        let checksum = "SELECT coalesce(sum(id * value + length(padding)), 0) FROM items";
        let mut readers = Vec::new();
        for _ in 0..300 {
            let remainder = random.random_range(0..5);
            let sql = match random.random_range(0..3) {
                0 => format_insert(random.random_range(1..200), random.random_range(1..6000)),
                1 => format!("DELETE FROM items WHERE id % 5 = {remainder}"),
                _ => format!("UPDATE items SET value = value + 1 WHERE id % 5 = {remainder}"),
            };
            let connection = fixture.connect();
            write(&connection, &sql).unwrap();
            if random.random_ratio(1, 3) {
                write_and_roll_back(&connection);
            }
            assert!(fixture.commit(connection));
            model.execute_batch(&sql).unwrap();
            readers.push((
                fixture.connect(),
                model.query_row(checksum, [], |row| row.get(0)).unwrap(),
            ));
            if random.random_ratio(1, 10) {
                for (reader, expected) in readers.drain(..) {
                    assert_eq!(query(&reader, checksum), Ok(expected));
                    fixture.engine.0.pool.release_connection(reader);
                }
                fixture = fixture.take_over();
            }
        }
        assert_eq!(
            fixture.query("SELECT integrity_check = 'ok' FROM pragma_integrity_check"),
            Ok(1)
        );
    })
    .await;
}

#[tokio::test]
async fn opens_small_database_with_one_fetch() {
    run_test(EngineOptions::default(), |fixture| {
        fixture.write(&format_insert(1000, 10));
        let fixture = fixture.take_over();
        assert_eq!(fixture.query(SUM_VALUES), Ok(499_500));
        assert_eq!(fixture.log.get_statistics().fetch_count, 1);
    })
    .await;
}

#[tokio::test]
async fn reads_ahead_in_scan_but_not_in_lookup() {
    run_test(EngineOptions::default(), |fixture| {
        fixture.write(&format_insert(2000, 3000));
        let fixture = fixture.take_over();
        assert_eq!(fixture.query("SELECT value FROM items WHERE id = 1501"), Ok(419));
        let statistics = fixture.log.get_statistics();
        assert_eq!((statistics.fetch_count, statistics.fetched_page_count), (3, 19));
        assert_eq!(fixture.query(SUM_VALUES), Ok(999_000));
        assert!(fixture.log.get_statistics().fetch_count < 30);
    })
    .await;
}

#[tokio::test]
async fn reads_ahead_in_scattered_leaves_in_both_directions() {
    run_test(EngineOptions::default(), |fixture| {
        // The values are in no order, so the leaves of the index split at random.
        fixture.write("CREATE INDEX by_value ON items (value, padding)");
        fixture.write(&format_insert(40_000, 40));
        for direction in ["ASC", "DESC"] {
            let fixture = fixture.take_over();
            let scan = format!("SELECT sum(value) FROM (SELECT value FROM items ORDER BY value {direction} LIMIT 99999)");
            assert_eq!(fixture.query(&scan), Ok(19_980_000));
            let statistics = fixture.log.get_statistics();
            let (fetch_count, page_count) = (statistics.fetch_count, statistics.fetched_page_count);
            assert!(fetch_count < 40 && (500..800).contains(&page_count), "{fetch_count} fetches of {page_count} pages");
        }
    })
    .await;
}

#[tokio::test]
async fn yields_while_sorter_writes_its_buffer() {
    let options = EngineOptions { time_slice: Duration::ZERO, ..EngineOptions::default() };
    run_test(options, |fixture| {
        fixture.write(&format_insert(20_000, 200));
        let connection = fixture.connect();
        let (view, interrupt) = (connection.vfs.get_vfs().view.clone(), fixture.interrupt.clone());
        let observer = spawn_local(async move {
            while view.temporary_bytes.get() == 0 {
                yield_now().await;
            }
            interrupt.cancellation.trigger(SqlError::new(SqlState::QUERY_CANCELED, "canceled"));
            view.temporary_bytes.get()
        });
        let result = write(&connection, "CREATE INDEX by_padding ON items (padding, value)");
        assert_eq!(result.unwrap_err().state, SqlState::QUERY_CANCELED);
        assert_eq!(block_on(observer).unwrap(), PAGE_SIZE as u64);
        assert_eq!(connection.get_view().temporary_bytes.get(), 0);
    })
    .await;
}

#[tokio::test]
async fn enforces_size_limits() {
    let options = EngineOptions {
        max_transaction_bytes: 1 << 20,
        max_database_bytes: 2 << 20,
        max_temporary_bytes: 1 << 20,
        ..EngineOptions::default()
    };
    run_test(options, |fixture| {
        let get_state = |sql: &str| write(&fixture.connect(), sql).unwrap_err().state;
        assert_eq!(get_state(&format_insert(400, 4000)), SqlState::PROGRAM_LIMIT_EXCEEDED);
        fixture.write(&format_insert(200, 4000));
        fixture.write(&format_insert(200, 4000));
        assert_eq!(get_state(&format_insert(200, 4000)), SqlState::DISK_FULL);
        assert_eq!(
            get_state("SELECT padding, upper(padding) FROM items ORDER BY value"),
            SqlState::CONFIGURATION_LIMIT_EXCEEDED
        );
        assert_eq!(fixture.query("SELECT count(*) FROM items"), Ok(400));
    })
    .await;
}

#[tokio::test]
async fn cancels_wait_for_page() {
    run_test(EngineOptions::default(), |fixture| {
        fixture.write(&format_insert(100, 3000));
        let fixture = fixture.take_over();
        block_on(fixture.database.load()).unwrap();
        fixture.log.set_fetches_paused(true);
        let database = fixture.database.clone();
        spawn_local(async move { database.close() });
        assert_eq!(fixture.query(SUM_VALUES), Err(crate::LogError::Fenced.into()));
    })
    .await;
}
