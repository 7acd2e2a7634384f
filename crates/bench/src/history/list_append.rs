//! The list-append workload: each row is a list, stored as text.

use std::collections::BTreeMap;

use celldb_checker::list_append::Operation;
use rand::Rng;
use rand::rngs::SmallRng;

use super::transaction::TransactionSender;
use crate::postgres::{Connection, QueryError, Row, Statement};

pub const CREATE_SCHEMA: &str = "
    DROP TABLE IF EXISTS verify_lists;
    CREATE TABLE verify_lists (id bigint PRIMARY KEY, elements text NOT NULL);";

pub const APPEND: Statement = Statement {
    name: "append",
    sql: "INSERT INTO verify_lists (id, elements) VALUES ($1, $2) ON CONFLICT (id) \
          DO UPDATE SET elements = verify_lists.elements || excluded.elements",
};

pub const READ: Statement =
    Statement { name: "read_list", sql: "SELECT elements FROM verify_lists WHERE id = $1" };

const MAX_OPERATION_COUNT: usize = 4;
/// Few keys are in use at a time, so that transactions conflict.
const ACTIVE_KEY_COUNT: u64 = 6;
/// The oldest key retires after this many appends to any key, which keeps the lists short.
const APPENDS_PER_KEY: u64 = 24;

#[derive(Default)]
pub struct Generator {
    append_count: u64,
}

impl Generator {
    /// Returns the operations of a new transaction. Its reads have no elements yet.
    pub fn generate_operations(&mut self, random: &mut SmallRng) -> Vec<Operation> {
        let operation_count = random.random_range(1..=MAX_OPERATION_COUNT);
        let generate_operation = |_| {
            let key = self.get_key_count() - random.random_range(1..=ACTIVE_KEY_COUNT);
            if random.random() {
                return Operation::Read { key, elements: Vec::new() };
            }
            self.append_count += 1;
            Operation::Append { key, element: self.append_count }
        };
        (0..operation_count).map(generate_operation).collect()
    }

    pub fn get_key_count(&self) -> u64 {
        self.append_count / APPENDS_PER_KEY + ACTIVE_KEY_COUNT
    }
}

/// Runs `operations`. Fills in the reads whose result arrived, and removes the other reads.
pub async fn run_transaction(
    sender: &mut TransactionSender<'_>,
    operations: &mut Vec<Operation>,
) -> Result<(), QueryError> {
    let mut result = send_operations(sender, operations).await;
    let mut results = sender.results.iter();
    operations.retain_mut(|operation| match (operation, results.next()) {
        (Operation::Append { .. }, _) => true,
        (Operation::Read { .. }, None) => false,
        (Operation::Read { elements, .. }, Some(read)) => {
            let parsed = parse_list(&read.rows).map(|parsed| *elements = parsed);
            parsed.map_err(|error| result = Err(error)).is_ok()
        }
    });
    result
}

async fn send_operations(
    sender: &mut TransactionSender<'_>,
    operations: &[Operation],
) -> Result<(), QueryError> {
    for operation in operations {
        match operation {
            Operation::Append { key, element } => {
                sender.execute(APPEND, &[key, &format!("{element},")]).await?
            }
            Operation::Read { key, .. } => sender.execute(READ, &[key]).await?,
        }
    }
    sender.finish().await
}

/// Reads the table, and returns a read of each of its rows and of each key below `key_count`.
pub async fn read_all_lists(
    connection: &mut Connection,
    key_count: u64,
) -> Result<Vec<Operation>, QueryError> {
    let mut lists: BTreeMap<_, _> = (0..key_count).map(|key| (key, Vec::new())).collect();
    connection
        .stream_rows("SELECT elements, id FROM verify_lists", |row| {
            lists.entry(row.parse(1)?).or_default().extend(parse_list(&[row])?);
            Ok(())
        })
        .await?;
    Ok(lists.into_iter().map(|(key, elements)| Operation::Read { key, elements }).collect())
}

fn parse_list(rows: &[Row]) -> Result<Vec<u64>, QueryError> {
    let text = match rows {
        [] => "",
        [row] => row.get_text(0)?,
        _ => return Err(QueryError::WrongAnswer(format!("one key has {} rows", rows.len()))),
    };
    let elements: Result<_, _> = text.split_terminator(',').map(str::parse).collect();
    elements.map_err(|_| QueryError::WrongAnswer(format!("list {text:?} is malformed")))
}
