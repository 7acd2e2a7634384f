//! Runs statements with real time slices and workers, and measures the event loop's CPU time.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{
    Database, Engine, EngineOptions, Session, TransactionOptions, block_on, run_coroutine,
};
use celldb_protocol::DatabaseId;
use celldb_sql::{PlanCache, RowSink};
use celldb_sql_types::{SqlResult, SqlState, TimeZone, Value, sql_error, write_text};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::{LocalSet, spawn_local, yield_now};

/// The limit on the event loop's CPU time between two yields, in an unoptimized build.
const MAX_POLL_TIME: Duration = Duration::from_millis(10);
/// The limit on the CPU time of all threads after a cancellation.
const MAX_CANCELLED_TIME: Duration = Duration::from_secs(2);
/// A virtual machine sometimes counts time in which it did not run.
const ATTEMPT_COUNT: usize = 4;
/// Statements are cancelled after this time, which tests cancellation and shortens the run.
const STATEMENT_TIMEOUT: Duration = Duration::from_millis(300);

pub fn run_test(test: impl FnOnce(&Fixture) + 'static) {
    /// The tests inspect the threads of the whole process.
    static SERIAL_EXECUTION: Mutex<()> = Mutex::new(());
    let _guard = SERIAL_EXECUTION.lock();
    let max_poll_time = Rc::<Cell<Duration>>::default();
    let shared_time = Rc::clone(&max_poll_time);
    let mut coroutine = pin!(run_coroutine(move || {
        let engine = Engine::new(EngineOptions::default());
        let database = engine.open_database(DatabaseId(1), MemoryLog::new());
        test(&Fixture { engine, database, max_poll_time: shared_time });
    }));
    let measure_poll = poll_fn(|context| {
        let start_time = read_clock(ClockId::ThreadCPUTime);
        let poll = coroutine.as_mut().poll(context);
        max_poll_time.update(|time| time.max(read_clock(ClockId::ThreadCPUTime) - start_time));
        poll
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    LocalSet::new().block_on(&runtime.unwrap(), measure_poll);
}

pub struct Fixture {
    pub engine: Engine,
    pub database: Database,
    max_poll_time: Rc<Cell<Duration>>,
}

impl Fixture {
    /// Returns the last row of `sql`, which must succeed.
    pub fn run(&self, sql: &str) -> String {
        execute(&open_session(&self.database), sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// Asserts that each of `statements` yields often, and stops soon after a cancellation.
    pub fn check_statements(&self, statements: impl IntoIterator<Item = String>) {
        let find_failure = |sql: String| {
            let failures = (0..ATTEMPT_COUNT).map(|_| self.measure_statement(&sql).err());
            Some(format!("{sql:.150}: {}", failures.collect::<Option<Vec<_>>>()?.pop()?))
        };
        let results: Vec<_> = statements.into_iter().map(find_failure).collect();
        assert!(!results.is_empty());
        let failures: Vec<_> = results.iter().flatten().cloned().collect();
        let (failure_count, statement_count) = (failures.len(), results.len());
        println!("{failure_count} of {statement_count} statements failed");
        assert!(failures.is_empty(), "{}", failures.join("\n"));
    }

    fn measure_statement(&self, sql: &str) -> Result<(), String> {
        let session = open_session(&self.database);
        let cancelled_session = session.clone();
        let timer = spawn_local(async move {
            tokio::time::sleep(STATEMENT_TIMEOUT).await;
            cancelled_session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
            read_clock(ClockId::ProcessCPUTime)
        });
        self.take_max_poll_time();
        let result = execute(&session, sql);
        timer.abort();
        let poll_time = self.take_max_poll_time();
        if let Ok(cancellation_time) = block_on(timer) {
            while count_workers() > 0 {
                let cpu_time = read_clock(ClockId::ProcessCPUTime) - cancellation_time;
                assert!(cpu_time < MAX_CANCELLED_TIME, "{sql:.150} runs on after a cancellation");
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        let is_valid = result.is_ok() || self.is_valid(sql);
        match result {
            Err(error) if !is_valid || error.state == SqlState::INTERNAL_ERROR => {
                Err(format!("is invalid: {:.150}", error.to_string()))
            }
            _ if poll_time > MAX_POLL_TIME => Err(format!("held the event loop for {poll_time:?}")),
            _ => Ok(()),
        }
    }

    /// Returns whether `sql` compiles. Its arguments need not make sense.
    fn is_valid(&self, sql: &str) -> bool {
        let catalog =
            open_session(&self.database).begin(TransactionOptions::default()).get_catalog();
        PlanCache::new(0).prepare(sql, &[], &catalog.unwrap()).is_ok()
    }

    fn take_max_poll_time(&self) -> Duration {
        block_on(yield_now());
        self.max_poll_time.take()
    }
}

pub fn open_session(database: &Database) -> Session {
    database.open_session(Rc::new(TestContext::default()))
}

pub fn execute(session: &Session, sql: &str) -> SqlResult<String> {
    let mut transaction = session.begin(TransactionOptions::default());
    let catalog = transaction.get_catalog()?;
    let plan = session.run_preemptible(|| PlanCache::new(0).prepare(sql, &[], &catalog))?;
    let mut last_row = LastRow(Vec::new());
    transaction.execute(&plan, &[], &mut last_row)?;
    transaction.commit(None)?;
    Ok(String::from_utf8(last_row.0).unwrap())
}

/// The text format of the last row, with `|` between its values.
struct LastRow(Vec<u8>);

impl RowSink for LastRow {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.0.clear();
        for value in row {
            write_text(value, &TimeZone::default(), &mut self.0);
            self.0.push(b'|');
        }
        self.0.pop();
        Ok(())
    }
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap()
}

fn count_workers() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.filter_map(|thread| std::fs::read(thread.path().join("comm")).ok());
    names.filter(|name| name.starts_with(b"sql-worker")).count()
}
