//! Runs statements with real time slices and workers, and checks how long they hold the event loop.

use std::cell::{LazyCell, RefCell};
use std::cmp::Reverse;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{
    Database, Engine, EngineOptions, Session, TransactionOptions, block_on, run_coroutine,
};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::{PlanCache, RowSink};
use celldb_sql_types::{SqlError, SqlResult, SqlState, TimeZone, Value, sql_error, write_text};
use rustix::time::ClockId;
use tokio::task::{LocalSet, spawn_local, yield_now};

use crate::poll_time::{PollTime, measure_polls, read_clock, take_max_poll_time};

/// The limit on the event loop's time between two yields, in a build for tests. Noise only adds
/// time, so it applies to the minimum over the engines; see `journal/bug-stall-test-noise.md`.
const MAX_POLL_TIME: Duration = Duration::from_millis(10);
/// The limit on the [`PollTime::tick_time`] of each single execution.
const MAX_SINGLE_POLL_TIME: Duration = Duration::from_millis(100);
/// The limit on the CPU time of all threads after a cancellation.
const MAX_CANCELLED_TIME: Duration = Duration::from_secs(2);
/// The number of engines that repeat a measurement above [`MAX_POLL_TIME`].
const SPARE_ENGINE_COUNT: usize = 3;
/// Statements are cancelled after this time, which tests cancellation and shortens the run.
const STATEMENT_TIMEOUT: Duration = Duration::from_millis(300);
/// The SQLSTATE classes with which a function rejects an argument.
const ARGUMENT_ERROR_CLASSES: [&str; 4] = ["0A", "22", "42", "54"];
const REPORTED_STATEMENT_COUNT: usize = 10;

/// The tests inspect the threads of the whole process.
pub static SERIAL_EXECUTION: Mutex<()> = Mutex::new(());

pub fn run_test(test: impl FnOnce(&Fixture) + 'static) {
    let _guard = SERIAL_EXECUTION.lock();
    let coroutine = run_coroutine(move || test(&Fixture::new()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
    LocalSet::new().block_on(&runtime.unwrap(), measure_polls(coroutine));
}

/// The errors with which a checked statement may end, apart from its cancellation.
#[derive(Clone, Copy, PartialEq)]
pub enum AllowedErrors {
    None,
    /// For generated calls, whose arguments need not make sense.
    InvalidArguments,
}

pub struct Fixture {
    pub engine: Engine,
    pub database: Database,
    /// The arguments of [`run`](Self::run), which reproduce the database.
    history: RefCell<Vec<String>>,
}

impl Fixture {
    fn new() -> Self {
        let engine = Engine::new(EngineOptions::default());
        let database = engine.open_database(DatabaseId(1), MemoryLog::new());
        Self { engine, database, history: RefCell::default() }
    }

    /// Returns the last row of `sql`, which must succeed.
    pub fn run(&self, sql: &str) -> String {
        self.history.borrow_mut().push(sql.to_owned());
        execute(&open_session(&self.database), sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    /// Asserts that each of `statements` yields often, and stops soon after a cancellation.
    pub fn check_statements(
        &self,
        statements: impl IntoIterator<Item = String>,
        allowed_errors: AllowedErrors,
    ) {
        let spares = [(); SPARE_ENGINE_COUNT].map(|()| LazyCell::new(|| self.create_copy()));
        let measure = |sql: String| {
            let fixtures = std::iter::once(self).chain(spares.iter().map(LazyCell::force));
            (find_min_poll_time(fixtures, &sql, allowed_errors), format!("{sql:.150}"))
        };
        let mut results: Vec<_> = statements.into_iter().map(measure).collect();
        results.sort_by_key(|(time, _)| Reverse(time.get_max()));
        for (time, sql) in results.iter().take(REPORTED_STATEMENT_COUNT) {
            println!("{time:?}: {sql}");
        }
        let (time, sql) = &results[0];
        assert!(time.get_max() <= MAX_POLL_TIME, "{sql} held the event loop for {time:?}");
    }

    fn create_copy(&self) -> Self {
        let copy = Self::new();
        self.history.borrow().iter().for_each(|sql| drop(copy.run(sql)));
        copy
    }

    fn measure_statement(&self, sql: &str, allowed_errors: AllowedErrors) -> PollTime {
        let session = open_session(&self.database);
        let cancelled_session = session.clone();
        let timer = spawn_local(async move {
            tokio::time::sleep(STATEMENT_TIMEOUT).await;
            cancelled_session.cancel(sql_error!(QUERY_CANCELED, "statement timeout"));
            read_clock(ClockId::ProcessCPUTime)
        });
        finish_poll();
        let result = execute(&session, sql);
        timer.abort();
        let time = finish_poll();
        if let Ok(cancellation_time) = block_on(timer) {
            while count_workers() > 0 {
                let cpu_time = read_clock(ClockId::ProcessCPUTime) - cancellation_time;
                assert!(cpu_time < MAX_CANCELLED_TIME, "{sql:.150} runs on after a cancellation");
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        if let Err(error) = result {
            let is_allowed = self.is_allowed(&error, sql, allowed_errors);
            assert!(is_allowed, "{sql:.150} failed: {:.150}", error.to_string());
        }
        assert!(time.tick_time <= MAX_SINGLE_POLL_TIME, "{sql:.150} held the loop for {time:?}");
        time
    }

    fn is_allowed(&self, error: &SqlError, sql: &str, allowed_errors: AllowedErrors) -> bool {
        let is_argument_error = allowed_errors == AllowedErrors::InvalidArguments
            && ARGUMENT_ERROR_CLASSES.contains(&&error.state.to_string()[..2]);
        let catalog =
            open_session(&self.database).begin(TransactionOptions::default()).get_catalog();
        (error.state == SqlState::QUERY_CANCELED || is_argument_error)
            && PlanCache::new(0).prepare(sql, &[], &catalog.unwrap()).is_ok()
    }
}

/// Returns the least `tick_time` of an engine's first execution of `sql`, and the least `cpu_time` of
/// any execution. It stops once both are within [`MAX_POLL_TIME`].
fn find_min_poll_time<'a>(
    fixtures: impl Iterator<Item = &'a Fixture>,
    sql: &str,
    allowed_errors: AllowedErrors,
) -> PollTime {
    let mut min = PollTime { cpu_time: Duration::MAX, tick_time: Duration::MAX };
    for fixture in fixtures {
        let first = fixture.measure_statement(sql, allowed_errors);
        min.tick_time = min.tick_time.min(first.tick_time);
        min.cpu_time = min.cpu_time.min(first.cpu_time);
        if min.cpu_time > MAX_POLL_TIME {
            // The second execution reuses memory that the host has already provided.
            let second = fixture.measure_statement(sql, allowed_errors);
            min.cpu_time = min.cpu_time.min(second.cpu_time);
        }
        if min.get_max() <= MAX_POLL_TIME {
            break;
        }
    }
    min
}

/// Yields, and returns the longest poll since the previous call.
fn finish_poll() -> PollTime {
    block_on(yield_now());
    take_max_poll_time()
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

fn count_workers() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.filter_map(|thread| std::fs::read(thread.path().join("comm")).ok());
    names.filter(|name| name.starts_with(b"sql-worker")).count()
}
