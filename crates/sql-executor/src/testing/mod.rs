//! A database in memory, for tests of the whole SQL stack without a server.
//!
//! Sessions of one database interleave on one thread, so a wait for a lock fails at once with 55P03.

mod host;
mod layout;
mod timeout;
mod transaction_block;
mod trees;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use celldb_btree::MemoryPages;
use celldb_sql_binder::settings::create_unknown_setting_error;
use celldb_sql_catalog::physical::TreeSnapshot;
use celldb_sql_catalog::{Catalog, CatalogCache, CatalogReader, Oid};
use celldb_sql_parser::ast::{ExplainTarget, SessionStatement, Statement};
use celldb_sql_parser::{ParsedStatement, parse_statements};
use celldb_sql_planner::PlanOptions;
use celldb_sql_types::{SqlError, SqlResult, Type, Value, format_text};

pub use self::layout::{LayoutRewriter, TableLayout};
use self::transaction_block::Block;
pub use self::transaction_block::TransactionStatus;
use self::trees::TreeDatabase;
use crate::procedural::is_nested_call;
use crate::{
    CommandTag, Host, Plan, PlanCache, ResultColumn, WorkLimits, WorkSpace, execute, explain,
};

/// What the sessions of a database share.
struct Database {
    rows: Rc<TreeDatabase>,
    catalog_rows: RefCell<Rc<BTreeMap<Oid, Vec<u8>>>>,
    /// The last value of each sequence, and whether it has been used.
    sequences: RefCell<BTreeMap<Oid, (i64, bool)>>,
    /// Numbers the sessions and the transactions, and seeds the random bytes.
    counter: Cell<u64>,
    catalogs: CatalogCache,
    plans: PlanCache,
}

pub struct TestSession {
    database: Rc<Database>,
    id: u64,
    block: Option<Block>,
    settings: BTreeMap<String, String>,
    sequence_values: RefCell<BTreeMap<Oid, i64>>,
    last_sequence_id: Cell<Option<Oid>>,
    /// The messages of notices and of `RAISE`.
    pub notices: RefCell<Vec<String>>,
    /// Called at each `RAISE`, so that another session can run inside a statement. It returns whether
    /// the statement may still restart.
    pub raise_hook: Option<Box<dyn Fn() -> bool>>,
    pub plan_options: PlanOptions,
    pub is_upgrade_finished: bool,
    pub space: Rc<WorkSpace>,
}

#[derive(Debug)]
pub struct Answer {
    /// `None` if the statement has no result set.
    pub columns: Option<Vec<ResultColumn>>,
    pub rows: Vec<Vec<Value>>,
    pub tag: CommandTag,
}

impl Answer {
    fn from_command(command: &'static str) -> Self {
        Self { columns: None, rows: Vec::new(), tag: CommandTag { command, row_count: None } }
    }

    fn from_lines(command: &'static str, column_name: &str, lines: Vec<String>) -> Self {
        Self {
            columns: Some(vec![ResultColumn::from_type(column_name, Type::Text)]),
            rows: lines.into_iter().map(|line| vec![Value::Text(line)]).collect(),
            ..Self::from_command(command)
        }
    }
}

impl Database {
    fn advance_counter(&self) -> u64 {
        self.counter.update(|count| count + 1);
        self.counter.get()
    }
}

impl TestSession {
    /// Creates a database, and runs the statements of `setup`.
    ///
    /// # Panics
    /// Panics if one fails.
    #[track_caller]
    pub fn new(setup: &str) -> Self {
        let mut session = Self::from_pages(MemoryPages::default()).expect("an empty file is valid");
        session.query_rows(setup);
        session
    }

    /// Opens a copy of a stored database. Its sequences have no positions.
    pub fn from_pages(pages: MemoryPages) -> SqlResult<Self> {
        let rows = TreeDatabase::new(pages)?;
        let catalog_rows = BTreeMap::from_iter(rows.get_head().read_catalog_rows()?);
        Ok(Self::from_database(Rc::new(Database {
            rows,
            catalog_rows: Rc::new(catalog_rows).into(),
            sequences: RefCell::default(),
            counter: Cell::new(0),
            catalogs: CatalogCache::new(celldb_sql_binder::bind_legacy_definitions),
            plans: PlanCache::new(64 << 20),
        })))
    }

    /// Returns the committed tables and indexes.
    pub fn get_trees(&self) -> Rc<TreeSnapshot<MemoryPages>> {
        self.database.rows.get_head()
    }

    /// Gives access to the committed rows of the catalog, which are not in the trees.
    pub fn edit_catalog_rows<T>(&self, edit: impl FnOnce(&mut BTreeMap<Oid, Vec<u8>>) -> T) -> T {
        edit(Rc::make_mut(&mut self.database.catalog_rows.borrow_mut()))
    }

    fn from_database(database: Rc<Database>) -> Self {
        Self {
            id: database.advance_counter(),
            database,
            block: None,
            settings: BTreeMap::new(),
            sequence_values: RefCell::default(),
            last_sequence_id: Cell::new(None),
            notices: RefCell::default(),
            raise_hook: None,
            plan_options: PlanOptions::default(),
            is_upgrade_finished: true,
            space: Rc::default(),
        }
    }

    /// Opens another session of the same database.
    pub fn open_session(&self) -> Self {
        Self::from_database(Rc::clone(&self.database))
    }

    /// Makes the operators of later transactions spill beyond `operator_memory_bytes`.
    pub fn limit_memory(&mut self, operator_memory_bytes: usize) {
        self.space =
            Rc::new(WorkSpace::new(WorkLimits { operator_memory_bytes, ..WorkLimits::default() }));
    }

    /// Runs statements, and returns the rows of the last, each as its values with commas between them.
    pub fn run_sql(&mut self, text: &str) -> SqlResult<Vec<String>> {
        let answer = self.run_script(text)?;
        Ok(answer.rows.iter().map(|row| self.format_row(row)).collect())
    }

    /// Like [`run_sql`](Self::run_sql).
    ///
    /// # Panics
    /// Panics if a statement fails.
    #[track_caller]
    pub fn query_rows(&mut self, text: &str) -> Vec<String> {
        match self.run_sql(text) {
            Ok(rows) => rows,
            Err(error) => panic!("{error}\nin: {text}"),
        }
    }

    pub fn format_row(&self, row: &[Value]) -> String {
        let format_value = |value| self.format_value(value).unwrap_or_else(|| "NULL".to_owned());
        row.iter().map(format_value).collect::<Vec<_>>().join(",")
    }

    pub fn format_value(&self, value: &Value) -> Option<String> {
        (!value.is_null()).then(|| format_text(value, &self.get_time_zone()))
    }

    /// Runs statements like the simple query protocol, and returns the answer to the last.
    pub fn run_script(&mut self, text: &str) -> SqlResult<Answer> {
        self.run_request(|session| {
            let statements = parse_statements(text)?;
            if let [ParsedStatement { statement, text }] = &statements[..]
                && is_nested_call(statement)
                && session.get_transaction_status() == TransactionStatus::Idle
            {
                return session.run_non_atomic_call(text);
            }
            let run =
                |_, parsed: &ParsedStatement| session.run_statement(&parsed.statement, parsed.text);
            statements.iter().try_fold(Answer::from_command(""), run)
        })
    }

    /// Runs one statement through the plan cache. `get_parameters` receives its plan.
    pub fn run_prepared(
        &mut self,
        text: &str,
        get_parameters: impl FnMut(&Plan, &dyn Host) -> SqlResult<Vec<Value>>,
    ) -> SqlResult<Answer> {
        self.run_request(|session| session.execute_text(text, get_parameters))
    }

    /// Runs `run` as a statement of its own. It is called again if the statement must restart.
    pub fn run_with_host<T>(
        &mut self,
        run: impl FnMut(&dyn Host, &Arc<Catalog>) -> SqlResult<T>,
    ) -> SqlResult<T> {
        self.run_request(|session| session.run_in_block(run))
    }

    fn execute_text(
        &mut self,
        text: &str,
        mut get_parameters: impl FnMut(&Plan, &dyn Host) -> SqlResult<Vec<Value>>,
    ) -> SqlResult<Answer> {
        self.run_in_block(|host, catalog| {
            let (plan, mut rows) = (host.get_plan_cache().prepare(text, &[], catalog)?, Vec::new());
            if (plan.always_writes() || plan.locks_rows()) && !plan.changes_only_temporary_tables()
            {
                host.check_writable(plan.get_command())?;
            }
            let tag = execute(&plan, &get_parameters(&plan, host)?, host, &mut rows)?;
            Ok(Answer {
                columns: plan.returns_rows().then(|| plan.get_columns().to_vec()),
                rows,
                tag,
            })
        })
    }

    fn run_statement(&mut self, statement: &Statement, text: &str) -> SqlResult<Answer> {
        match statement {
            Statement::Transaction(statement) => {
                self.run_transaction_statement(statement).map(Answer::from_command)
            }
            Statement::Session(statement) => {
                self.run_in_block(|host, catalog| run_session_statement(statement, host, catalog))
            }
            Statement::Copy(_) => Err(SqlError::unsupported("COPY without a server")),
            _ => self.execute_text(text, |_, _| Ok(Vec::new())),
        }
    }
}

fn run_session_statement(
    statement: &SessionStatement,
    host: &dyn Host,
    catalog: &Arc<Catalog>,
) -> SqlResult<Answer> {
    match statement {
        SessionStatement::Set { name, values, is_local } => {
            let value = celldb_sql_parser::ast::join_setting_values(name, values)?;
            host.get_executor_state()
                .procedural
                .set_setting(host, name, value.as_deref(), *is_local)
                .map(|_| Answer::from_command("SET"))
        }
        SessionStatement::Reset(Some(name)) => {
            host.set_setting(name, None, false).map(|_| Answer::from_command("RESET"))
        }
        SessionStatement::Show(Some(name)) => {
            let value = host.get_setting(name).ok_or_else(|| create_unknown_setting_error(name))?;
            let definition = celldb_sql_binder::settings::find_definition(name);
            Ok(Answer::from_lines(
                "SHOW",
                definition.map_or(name, |definition| definition.name),
                vec![value],
            ))
        }
        SessionStatement::Explain(request) if let ExplainTarget::Text(text) = &request.target => {
            let plan = host.get_plan_cache().prepare(text, &[], catalog)?;
            let lines = explain(&plan, &[], request, host)?.format_lines();
            Ok(Answer::from_lines("EXPLAIN", "QUERY PLAN", lines))
        }
        _ => Err(SqlError::unsupported("this statement without a server")),
    }
}
