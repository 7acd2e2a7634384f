//! The bank workload: transfers between a few accounts, and reads of all balances.

use celldb_checker::bank::{FinalState, Operation};
use rand::Rng;
use rand::rngs::SmallRng;

use super::transaction::{Style, TransactionSender};
use crate::postgres::{Connection, QueryError, Statement, StatementResult};

pub const INITIAL_BALANCES: [i64; 5] = [100; 5];
const MAX_AMOUNT: i64 = 20;

pub const CREATE_SCHEMA: &str = "
    DROP TABLE IF EXISTS verify_transfers;
    DROP TABLE IF EXISTS verify_accounts;
    CREATE TABLE verify_transfers (id bigint PRIMARY KEY);
    CREATE TABLE verify_accounts (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    INSERT INTO verify_accounts VALUES (0, 100), (1, 100), (2, 100), (3, 100), (4, 100);";

pub const READ_BALANCE: Statement =
    Statement { name: "read_balance", sql: "SELECT balance FROM verify_accounts WHERE id = $1" };
pub const SET_BALANCE: Statement =
    Statement { name: "set_balance", sql: "UPDATE verify_accounts SET balance = $2 WHERE id = $1" };
pub const ADD_BALANCE: Statement = Statement {
    name: "add_balance",
    sql: "UPDATE verify_accounts SET balance = balance + $2 WHERE id = $1",
};
pub const INSERT_TRANSFER: Statement =
    Statement { name: "insert_transfer", sql: "INSERT INTO verify_transfers (id) VALUES ($1)" };

/// Returns a read without balances, or a transfer with `id`.
pub fn generate_operation(id: u64, random: &mut SmallRng) -> Operation {
    if random.random_ratio(1, 3) {
        return Operation::Read { balances: Vec::new() };
    }
    let account_count = INITIAL_BALANCES.len();
    let source = random.random_range(0..account_count);
    let target = (source + random.random_range(1..account_count)) % account_count;
    Operation::Transfer { id, source, target, amount: random.random_range(1..=MAX_AMOUNT) }
}

/// Runs `operation`, and fills in the balances of a read.
pub async fn run_transaction(
    sender: &mut TransactionSender<'_>,
    operation: &mut Operation,
) -> Result<(), QueryError> {
    match *operation {
        Operation::Read { ref mut balances } => {
            // One statement per account, so that the balances agree only within one snapshot.
            for account in 0..INITIAL_BALANCES.len() {
                sender.execute(READ_BALANCE, &[&account]).await?;
            }
            sender.finish().await?;
            *balances = parse_values(&sender.results)?;
            Ok(())
        }
        Operation::Transfer { id, source, target, amount } => {
            // Computing the new balance on the client exposes lost updates.
            let is_read_modify_write = sender.style == Style::Interactive && sender.random.random();
            sender.execute(INSERT_TRANSFER, &[&id]).await?;
            for (account, change) in [(source, -amount), (target, amount)] {
                if is_read_modify_write {
                    sender.execute(READ_BALANCE, &[&account]).await?;
                    let read = &sender.results[sender.results.len().saturating_sub(1)..];
                    let balance: i64 = parse_values::<i64>(read)?.iter().sum();
                    sender
                        .execute(SET_BALANCE, &[&account, &balance.saturating_add(change)])
                        .await?;
                } else {
                    sender.execute(ADD_BALANCE, &[&account, &change]).await?;
                }
            }
            sender.finish().await
        }
    }
}

pub async fn read_final_state(connection: &mut Connection) -> Result<FinalState, QueryError> {
    connection.query("BEGIN").await?;
    let balances =
        parse_values(&connection.query("SELECT balance FROM verify_accounts ORDER BY id").await?)?;
    let transfer_ids = parse_values(&connection.query("SELECT id FROM verify_transfers").await?)?;
    connection.query("COMMIT").await?;
    Ok(FinalState { balances, transfer_ids })
}

/// Returns the first column of every row of `results`.
fn parse_values<T: std::str::FromStr>(results: &[StatementResult]) -> Result<Vec<T>, QueryError> {
    results.iter().flat_map(|result| &result.rows).map(|row| row.parse(0)).collect()
}
