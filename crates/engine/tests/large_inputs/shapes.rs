//! Reads and runs the scripts of `shapes.txt`, whose header describes the format.

use std::collections::HashMap;
use std::rc::Rc;

use celldb_engine::testing::TestContext;
use celldb_engine::{Database, Isolation, Savepoint, Session, Transaction, TransactionOptions};
use celldb_sql_executor::{PlanCache, RowSink};
use celldb_sql_types::{SqlResult, Value};

pub struct Shape<'a> {
    pub name: &'a str,
    pub size: usize,
    pub lines: Vec<&'a str>,
}

pub fn parse_shapes(text: &str) -> Vec<Shape<'_>> {
    let mut shapes = Vec::new();
    for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        match line.strip_prefix("== ").and_then(|title| title.rsplit_once(": ")) {
            Some((name, size)) => {
                shapes.push(Shape { name, size: size.parse().unwrap(), lines: Vec::new() })
            }
            None => shapes.last_mut().unwrap().lines.push(line),
        }
    }
    shapes
}

/// One line of a shape, at one size.
pub struct Step {
    session_name: char,
    expected_state: Option<String>,
    statements: Vec<String>,
}

impl Step {
    pub fn new(line: &str, size: usize) -> Self {
        let (session_name, line) = line.strip_prefix("b: ").map_or(('a', line), |line| ('b', line));
        let (line, expected_state) = line
            .split_once(" => ")
            .map_or((line, None), |(line, state)| (line, Some(state.into())));
        let repeat_text = |text: &str| {
            Vec::from_iter((1..=size).map(|number| text.replace("$i", &number.to_string())))
        };
        let mut line = line.replace("$n", &size.to_string());
        while let Some((prefix, rest)) = line.split_once("[[") {
            let (list, suffix) = rest.split_once("]]").unwrap();
            let (item, separator) = list.rsplit_once('…').unwrap();
            line = format!("{prefix}{}{suffix}", repeat_text(item).join(separator));
        }
        let texts = line.strip_prefix("each ").map_or_else(|| vec![line.clone()], repeat_text);
        let statements = texts.iter().flat_map(|text| text.split(";; ")).map(str::to_owned);
        Self { session_name, expected_state, statements: statements.collect() }
    }
}

/// The sessions of one run of a shape.
pub struct Runner {
    database: Database,
    plans: PlanCache,
    clients: HashMap<char, Client>,
}

struct Client {
    block: Option<(Transaction, Vec<Savepoint>)>,
    session: Session,
}

impl Runner {
    pub fn new(database: Database) -> Self {
        Self { database, plans: PlanCache::new(64 << 20), clients: HashMap::new() }
    }

    /// Calls `finish_statement` after each statement.
    pub fn run_step(&mut self, step: &Step, finish_statement: impl Fn()) -> Result<(), String> {
        let client = self.clients.entry(step.session_name).or_insert_with(|| Client {
            block: None,
            session: self.database.open_session(Rc::new(TestContext::default())),
        });
        for sql in &step.statements {
            let error = client.run_command(sql, &self.plans).err();
            finish_statement();
            if error.as_ref().map(|error| error.state.to_string()) != step.expected_state {
                return Err(format!("{sql:.100}: {:.200}", format!("{error:?}")));
            }
        }
        Ok(())
    }
}

impl Client {
    fn run_command(&mut self, sql: &str, plans: &PlanCache) -> SqlResult<()> {
        let options = TransactionOptions::default();
        let execute = |transaction: &mut Transaction| {
            let catalog = transaction.get_catalog()?;
            let plan = self.session.run_preemptible(|| plans.prepare(sql, &[], &catalog))?;
            transaction.execute(&plan, &[], &mut DiscardedRows).map(drop)
        };
        match (sql, &mut self.block) {
            ("BEGIN", block) => *block = Some((self.session.begin(options), Vec::new())),
            ("BEGIN READ COMMITTED", block) => {
                let options = TransactionOptions { isolation: Isolation::ReadCommitted, ..options };
                *block = Some((self.session.begin(options), Vec::new()));
            }
            ("COMMIT", block) => drop(block.take().unwrap().0.commit(None)?),
            ("ROLLBACK", block) => block.take().unwrap().0.roll_back(),
            ("SAVEPOINT", Some((transaction, savepoints))) => {
                savepoints.push(transaction.create_savepoint()?)
            }
            ("RELEASE", Some((transaction, savepoints))) => {
                transaction.release_savepoint(savepoints.pop().unwrap())?
            }
            ("ROLLBACK TO", Some((transaction, savepoints))) => {
                transaction.rollback_to_savepoint(*savepoints.last().unwrap())?
            }
            (_, Some((transaction, _))) => execute(transaction)?,
            (_, None) => {
                let mut transaction = self.session.begin(options);
                execute(&mut transaction)?;
                transaction.commit(None)?;
            }
        }
        Ok(())
    }
}

struct DiscardedRows;

impl RowSink for DiscardedRows {
    fn write_row(&mut self, _: &[Value]) -> SqlResult<()> {
        Ok(())
    }
}
