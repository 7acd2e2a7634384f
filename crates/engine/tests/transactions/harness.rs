//! Clients that run SQL text and describe each result in one line.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use celldb_engine::testing::{MemoryLog, TestContext};
use celldb_engine::{
    Database, Engine, EngineOptions, Isolation, Receipt, Savepoint, Session, Transaction,
    TransactionOptions, block_on, run_coroutine,
};
use celldb_protocol::DatabaseId;
use celldb_sql_executor::PlanCache;
use celldb_sql_executor::testing::{LayoutRewriter, TableLayout};
use celldb_sql_types::{SqlResult, SqlState, TimeZone, Value, format_text};
use tokio::task::{JoinHandle, LocalSet, spawn_local};

use crate::postgres::Schedule;

pub const BEGIN_READ_COMMITTED: &str = "BEGIN READ COMMITTED";
thread_local! {
    static REWRITER: RefCell<LayoutRewriter> =
        RefCell::new(LayoutRewriter::new(TableLayout::from_environment(), Default::default()));
}

const ACCOUNTS: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0));
    INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)";

/// Runs `test` on a database with three accounts. Statements yield only to wait.
pub fn run_test(test: impl FnOnce(Fixture) + 'static) {
    run_test_with_options(
        EngineOptions { time_slice: Duration::MAX, ..EngineOptions::default() },
        test,
    );
}

pub fn run_test_with_options(options: EngineOptions, test: impl FnOnce(Fixture) + 'static) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let coroutine = run_coroutine(move || {
        let fixture = Fixture::create(&Engine::new(options));
        let schedule = fixture.schedule.clone();
        test(fixture);
        schedule
    });
    LocalSet::new().block_on(&runtime.unwrap(), coroutine).assert_postgres_outcome();
}

pub fn sleep(duration: Duration) {
    block_on(tokio::time::sleep(duration));
}

pub struct Fixture {
    pub engine: Engine,
    pub log: Rc<MemoryLog>,
    pub database: Database,
    plans: Rc<PlanCache>,
    schedule: Rc<Schedule>,
}

impl Fixture {
    pub fn create(engine: &Engine) -> Self {
        let fixture = Self::open(engine, MemoryLog::new());
        fixture.connect().run_all(ACCOUNTS);
        fixture
    }

    pub fn open(engine: &Engine, log: Rc<MemoryLog>) -> Self {
        let database = engine.open_database(DatabaseId(1), log.clone());
        Self {
            engine: engine.clone(),
            log,
            database,
            plans: Rc::new(PlanCache::new(1 << 24)),
            schedule: Rc::default(),
        }
    }

    /// Returns the next owner of the database. This one does not learn that it is fenced.
    pub fn take_over(&self) -> Self {
        Self::open(&self.engine, self.log.take_over())
    }

    pub fn connect(&self) -> Client {
        let settings = Rc::new(TestContext::default());
        let session = self.database.open_session(settings.clone());
        Client {
            session,
            settings,
            plans: self.plans.clone(),
            block: Rc::default(),
            schedule: self.schedule.clone(),
            id: self.schedule.allocate_client_id(),
        }
    }

    /// Returns clients that have each run `begin`.
    pub fn begin<const COUNT: usize>(&self, begin: &str) -> [Client; COUNT] {
        std::array::from_fn(|_| self.connect()).map(|client| {
            client.run_all(begin);
            client
        })
    }

    /// Runs one statement in a session of its own.
    pub fn run(&self, sql: &str) -> String {
        self.connect().run(sql)
    }

    pub fn get_balances(&self) -> String {
        self.run("SELECT balance FROM accounts ORDER BY id")
    }
}

#[derive(Clone)]
pub struct Client {
    pub session: Session,
    pub settings: Rc<TestContext>,
    plans: Rc<PlanCache>,
    schedule: Rc<Schedule>,
    id: usize,
    block: Rc<RefCell<Option<Block>>>,
}

struct Block {
    transaction: Transaction,
    savepoints: Vec<Savepoint>,
}

impl Client {
    /// Returns the rows (`1|a, 2|b`), or else the command tag, or the SQLSTATE of the error.
    ///
    /// `SAVEPOINT`, `RELEASE` and `ROLLBACK TO` take no name and refer to the last savepoint.
    pub fn run(&self, sql: &str) -> String {
        self.try_run(sql).unwrap_or_else(|error| error.state.to_string())
    }

    /// Runs statements that are separated by semicolons and must succeed.
    #[track_caller]
    pub fn run_all(&self, statements: &str) {
        for sql in statements.split(';').map(str::trim) {
            if let Err(error) = self.try_run(sql) {
                panic!("{sql}: {error}");
            }
        }
    }

    /// Runs `statements` and commits. Returns `COMMIT`, or the SQLSTATE of the first error.
    pub fn commit_after(&self, statements: &str) -> String {
        let error =
            statements.split(';').chain(["COMMIT"]).find_map(|sql| self.try_run(sql.trim()).err());
        error.map_or("COMMIT".to_owned(), |error| error.state.to_string())
    }

    /// Starts a statement that must block.
    #[track_caller]
    pub fn start_blocked(&self, sql: &'static str) -> PendingStatement {
        let client = self.clone();
        let pending = PendingStatement(spawn_local(run_coroutine(move || client.run(sql))));
        assert!(pending.is_blocked(), "{sql} did not block, and returned {}", pending.finish());
        pending
    }

    pub fn has_writes(&self) -> bool {
        self.block.borrow().as_ref().is_some_and(|block| block.transaction.has_writes())
    }

    pub fn commit_with_receipt(&self, receipt: &Receipt) -> SqlResult<()> {
        self.block.take().unwrap().transaction.commit(Some(receipt)).map(drop)
    }

    pub fn try_run(&self, sql: &str) -> SqlResult<String> {
        let script = REWRITER.with_borrow_mut(|rewriter| rewriter.rewrite_script(sql));
        let result = match script != sql && sql.starts_with("CREATE TABLE") {
            true => script
                .split(';')
                .try_for_each(|sql| self.run_command(sql).map(drop))
                .map(|()| "CREATE TABLE".to_owned()),
            false => self.run_command(&script),
        };
        let has_conflict =
            result.as_ref().is_err_and(|error| error.state == SqlState::SERIALIZATION_FAILURE);
        self.schedule.add_statement(self.id, sql, has_conflict);
        result
    }

    fn run_command(&self, sql: &str) -> SqlResult<String> {
        let mut block = self.block.borrow_mut();
        let begin = |options| {
            Some(Block { transaction: self.session.begin(options), savepoints: Vec::new() })
        };
        let default = TransactionOptions::default();
        match (sql, &mut *block) {
            ("BEGIN", None) => *block = begin(default),
            (BEGIN_READ_COMMITTED, None) => {
                *block =
                    begin(TransactionOptions { isolation: Isolation::ReadCommitted, ..default })
            }
            ("BEGIN READ ONLY", None) => {
                *block = begin(TransactionOptions { is_read_only: true, ..default })
            }
            ("BEGIN EXCLUSIVE", None) => {
                *block = begin(TransactionOptions { is_exclusive: true, ..default })
            }
            ("COMMIT", _) => drop(block.take().unwrap().transaction.commit(None)?),
            ("ROLLBACK", _) => *block = None,
            ("SAVEPOINT", Some(block)) => {
                block.savepoints.push(block.transaction.create_savepoint()?)
            }
            ("RELEASE", Some(block)) => {
                block.transaction.release_savepoint(block.savepoints.pop().unwrap())?
            }
            ("ROLLBACK TO", Some(block)) => {
                block.transaction.rollback_to_savepoint(*block.savepoints.last().unwrap())?
            }
            (_, Some(block)) => return self.execute(&mut block.transaction, sql),
            (_, None) => {
                let mut transaction = self.session.begin(default);
                let result = self.execute(&mut transaction, sql)?;
                return transaction.commit(None).map(|_| result);
            }
        }
        Ok(sql.to_owned())
    }

    fn execute(&self, transaction: &mut Transaction, sql: &str) -> SqlResult<String> {
        let catalog = transaction.get_catalog()?;
        let plan = self.session.run_preemptible(|| self.plans.prepare(sql, &[], &catalog))?;
        let mut rows = Vec::new();
        let tag = transaction.execute(&plan, &[], &mut rows)?;
        if !plan.returns_rows() {
            return Ok(tag.to_string());
        }
        let format_value = |value: &Value| match value {
            Value::Null => "NULL".to_owned(),
            _ => format_text(value, &TimeZone::default()),
        };
        let format_row =
            |row: &Vec<Value>| row.iter().map(format_value).collect::<Vec<_>>().join("|");
        Ok(rows.iter().map(format_row).collect::<Vec<_>>().join(", "))
    }
}

pub struct PendingStatement(JoinHandle<String>);

impl PendingStatement {
    /// Virtual time advances only once nothing can run.
    pub fn is_blocked(&self) -> bool {
        sleep(Duration::from_millis(1));
        !self.0.is_finished()
    }

    pub fn finish(self) -> String {
        block_on(tokio::time::timeout(Duration::from_secs(600), self.0))
            .expect("still blocked")
            .unwrap()
    }
}
