//! An in-memory database with a host that records lock requests.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use celldb_sql::catalog::{Catalog, CatalogCache, Sequence};
use celldb_sql::{
    AdvisoryRequest, Host, KeyId, LockMark, LockMode, Plan, RaiseLevel, RowId, SqlConnection,
    WaitPolicy, compile, execute,
};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult, TimeZone, Timestamp, Value, format_text, sql_error};

pub struct Database {
    pub connection: SqlConnection,
    pub catalog: Rc<Catalog>,
    pub host: TestHost,
}

impl Database {
    pub fn new(schema: &str) -> Self {
        Self::from_sqlite(rusqlite::Connection::open_in_memory().unwrap(), schema)
    }

    pub fn from_sqlite(sqlite: rusqlite::Connection, schema: &str) -> Self {
        let connection = SqlConnection::new(sqlite).unwrap();
        let mut database = Self { connection, catalog: Rc::default(), host: TestHost::default() };
        database.run(schema).unwrap();
        database.host.row_locks.take();
        database.host.key_locks.take();
        database
    }

    pub fn compile(&self, sql: &str) -> SqlResult<Rc<Plan>> {
        compile(&parse_statements(sql)?[0].statement, &[], &self.catalog)
    }

    /// Returns the rows, each as the text of its values with commas between them.
    pub fn execute(&self, plan: &Plan, parameters: &[Value]) -> SqlResult<Vec<String>> {
        let mut rows = Vec::new();
        execute(plan, &self.connection, parameters, &self.host, &mut rows)?;
        let format_value = |value: &Value| match value {
            Value::Null => "NULL".to_owned(),
            _ => format_text(value, &TimeZone::default()),
        };
        Ok(rows
            .iter()
            .map(|row| row.iter().map(format_value).collect::<Vec<_>>().join(","))
            .collect())
    }

    /// Runs statements, and returns the rows of the last.
    pub fn run(&mut self, sql: &str) -> SqlResult<Vec<String>> {
        let mut rows = Vec::new();
        for parsed in parse_statements(sql)? {
            let plan = self.compile(parsed.text)?;
            rows = self.execute(&plan, &[])?;
            if plan.is_ddl() {
                self.catalog = CatalogCache::default().load(self.connection.get_sqlite())?;
            }
        }
        Ok(rows)
    }
}

#[derive(Default)]
pub struct TestHost {
    /// The rowid and the mode of each request.
    pub row_locks: RefCell<Vec<(i64, LockMode)>>,
    pub key_locks: RefCell<Vec<KeyId>>,
    /// The rowids that another transaction has locked.
    pub busy_rowids: Vec<i64>,
    pub is_canceled: bool,
    pub info_messages: RefCell<Vec<String>>,
    /// All sequences share one counter.
    last_sequence_value: Cell<i64>,
    /// Fills the next request for random bytes.
    random_byte: Cell<u8>,
    settings: RefCell<BTreeMap<String, String>>,
}

impl celldb_sql::TableHost for TestHost {
    fn open_tables(&self, _: &[celldb_sql::TableLock], _is_self_contained: bool) -> SqlResult<()> {
        Ok(())
    }

    fn lock_table_explicitly(&self, _: celldb_sql::TableLock, _: bool) -> SqlResult<bool> {
        Ok(true)
    }

    fn begin_definition(&self) -> SqlResult<()> {
        Ok(())
    }

    fn lock_table(&self, _: celldb_sql::TableLock) -> SqlResult<()> {
        Ok(())
    }

    fn build_concurrently(&self, _: u32, build: &mut dyn celldb_sql::IndexBuild) -> SqlResult<()> {
        build.create_index()
    }

    fn lock_database(&self) -> SqlResult<()> {
        Ok(())
    }
}

impl Host for TestHost {
    fn describe_settings(&self) -> Vec<celldb_sql::SettingDescription> {
        Vec::new()
    }

    fn get_transaction_id(&self) -> SqlResult<i64> {
        Ok(1)
    }

    fn get_transaction_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn get_statement_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn get_clock_time(&self) -> Timestamp {
        Timestamp(0)
    }

    fn fill_random(&self, buffer: &mut [u8]) {
        buffer.fill(self.random_byte.replace(self.random_byte.get().wrapping_add(1)));
    }

    fn sleep(&self, _duration: Duration) -> SqlResult<()> {
        Ok(())
    }

    fn check_interrupt(&self) -> SqlResult<()> {
        if self.is_canceled { Err(sql_error!(QUERY_CANCELED, "canceled")) } else { Ok(()) }
    }

    fn get_time_zone(&self) -> TimeZone {
        TimeZone::default()
    }

    fn get_database_name(&self) -> String {
        "test".to_owned()
    }

    fn get_user_name(&self) -> String {
        "test".to_owned()
    }

    fn get_session_key(&self) -> u128 {
        1
    }

    fn get_backend_pid(&self) -> i32 {
        1
    }

    fn get_setting(&self, name: &str) -> Option<String> {
        self.settings.borrow().get(name).cloned()
    }

    fn set_setting(&self, name: &str, value: Option<&str>, _is_local: bool) -> SqlResult<String> {
        let value = value.unwrap_or_default().to_owned();
        self.settings.borrow_mut().insert(name.to_owned(), value.clone());
        Ok(value)
    }

    fn send_notice(&self, _notice: SqlError) {}

    fn send_raised(&self, level: RaiseLevel, message: SqlError) {
        if level == RaiseLevel::Info {
            self.info_messages.borrow_mut().push(message.message.clone());
        }
    }

    fn check_writable(&self, _command: &str) -> SqlResult<()> {
        Ok(())
    }

    fn advance_sequence(&self, _sequence: &Sequence) -> SqlResult<i64> {
        self.last_sequence_value.update(|value| value + 1);
        Ok(self.last_sequence_value.get())
    }

    fn set_sequence(&self, _sequence: &Sequence, _value: i64, _is_called: bool) -> SqlResult<()> {
        Ok(())
    }

    fn get_session_sequence_value(&self, _sequence: &Sequence) -> Option<i64> {
        Some(self.last_sequence_value.get()).filter(|&value| value > 0)
    }

    fn get_last_sequence_id(&self) -> Option<u32> {
        None
    }

    fn get_sequence_state(&self, _sequence: &Sequence) -> SqlResult<(i64, bool)> {
        Ok((self.last_sequence_value.get(), true))
    }

    fn get_activity_host(&self) -> SqlResult<&dyn celldb_sql::ActivityHost> {
        Err(SqlError::unsupported("activity without an engine"))
    }

    fn needs_locks(&self) -> bool {
        true
    }

    fn lock_row(&self, row: RowId, mode: LockMode, policy: WaitPolicy) -> SqlResult<bool> {
        match (self.busy_rowids.contains(&row.rowid), policy) {
            (true, WaitPolicy::SkipLocked) => Ok(false),
            (true, _) => Err(sql_error!(LOCK_NOT_AVAILABLE, "row {} is locked", row.rowid)),
            (false, _) => {
                self.row_locks.borrow_mut().push((row.rowid, mode));
                Ok(true)
            }
        }
    }

    fn lock_key(&self, key: KeyId) -> SqlResult<()> {
        self.key_locks.borrow_mut().push(key);
        Ok(())
    }

    fn create_lock_mark(&self) -> LockMark {
        LockMark::default()
    }

    fn release_later_locks(&self, _: LockMark) {}

    fn refresh_snapshot(&self) -> SqlResult<()> {
        Ok(())
    }

    fn handle_advisory_request(&self, _request: AdvisoryRequest) -> SqlResult<bool> {
        Ok(true)
    }
}
