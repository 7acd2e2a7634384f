//! One attempt at each kind of request, with the verification of its answer.

use super::dataset::{Cents, Payment};
use super::model::{AccountRead, LedgerRow, TenantModel};
use super::shared_model::SharedModel;
use super::sql;
use crate::postgres::{
    BEGIN, CHECK_VIOLATION, COMMIT, Connection, QueryError, Row, StatementResult, UNIQUE_VIOLATION,
};

/// Half of the look-ups select among this many of the newest payments.
const RECENT_PAYMENT_COUNT: u32 = 8;
/// The command tags of a payment's statements, without the interactive balance read.
const PAYMENT_TAGS: [&str; 6] =
    ["BEGIN", "INSERT 0 1", "INSERT 0 2", "UPDATE 1", "UPDATE 1", "COMMIT"];

/// A payment and what its attempts so far have established.
pub struct PendingPayment {
    payment: Payment,
    is_interactive: bool,
    /// Whether an attempt sent COMMIT and did not learn the outcome.
    is_in_doubt: bool,
}

impl PendingPayment {
    pub fn new(model: &SharedModel, is_interactive: bool) -> Self {
        Self { payment: model.lock().start_payment(), is_interactive, is_in_doubt: false }
    }

    /// Succeeds once the payment is committed or correctly declined.
    pub async fn run_attempt(
        &mut self,
        connection: &mut Connection,
        model: &SharedModel,
    ) -> Result<(), QueryError> {
        let key = self.payment.key;
        let result = if self.is_interactive {
            self.run_interactive(connection, model).await
        } else {
            self.run_pipelined(connection).await
        };
        let is_committed = match result {
            Ok(is_committed) => is_committed,
            Err(error) => match error.get_sqlstate() {
                Some(CHECK_VIOLATION) => false,
                Some(UNIQUE_VIOLATION) if self.is_in_doubt => true,
                Some(UNIQUE_VIOLATION) => {
                    let message = format!("payment {key} exists although no attempt committed");
                    return Err(QueryError::WrongAnswer(message));
                }
                _ => return Err(error),
            },
        };
        if is_committed {
            model.lock().confirm_payment(key).map_err(QueryError::WrongAnswer)?;
        } else if !self.payment.must_be_declined() {
            let message = format!("payment {key} was declined although the balance sufficed");
            return Err(QueryError::WrongAnswer(message));
        }
        Ok(())
    }

    /// Returns whether the payment committed.
    async fn run_pipelined(&mut self, connection: &mut Connection) -> Result<bool, QueryError> {
        for step in 0..PAYMENT_TAGS.len() {
            self.queue_step(connection, step)?;
        }
        StatementResult::check_tags(&self.send_commit(connection).await?, &PAYMENT_TAGS)?;
        Ok(true)
    }

    /// Returns whether the payment committed.
    async fn run_interactive(
        &mut self,
        connection: &mut Connection,
        model: &SharedModel,
    ) -> Result<bool, QueryError> {
        let read = model.lock().start_read(self.payment.payer);
        for (step, tag) in PAYMENT_TAGS.into_iter().enumerate() {
            self.queue_step(connection, step)?;
            let results = match tag {
                "COMMIT" => self.send_commit(connection).await?,
                _ => connection.sync().await?,
            };
            StatementResult::check_tags(&results, &[tag])?;
            if tag == "BEGIN" {
                connection.queue(sql::LOCK_BALANCE, &[&self.payment.payer])?;
                if fetch_balance(connection, model, read).await? < self.payment.amount {
                    connection.query("ROLLBACK").await?;
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Queues the statement whose command tag is `PAYMENT_TAGS[step]`.
    fn queue_step(&self, connection: &mut Connection, step: usize) -> Result<(), QueryError> {
        let Payment { key, payer, merchant, amount, .. } = &self.payment;
        match step {
            0 => connection.queue(BEGIN, &[]),
            1 => connection.queue(sql::INSERT_PAYMENT, &[key, payer, merchant, amount]),
            2 => connection
                .queue(sql::INSERT_LEDGER, &[payer, key, &-*amount, merchant, key, amount]),
            3 => connection.queue(sql::DEBIT, &[payer, amount]),
            4 => connection.queue(sql::CREDIT, &[merchant, amount]),
            _ => connection.queue(COMMIT, &[]),
        }
    }

    async fn send_commit(
        &mut self,
        connection: &mut Connection,
    ) -> Result<Vec<StatementResult>, QueryError> {
        connection.sync().await.inspect_err(|error| self.is_in_doubt |= error.is_outcome_unknown())
    }
}

pub async fn read_balance(
    connection: &mut Connection,
    model: &SharedModel,
    selector: u64,
) -> Result<(), QueryError> {
    let read = start_account_read(&mut model.lock(), selector);
    connection.queue(sql::READ_BALANCE, &[&read.account])?;
    fetch_balance(connection, model, read).await.map(drop)
}

pub async fn read_payment(
    connection: &mut Connection,
    model: &SharedModel,
    selector: u64,
) -> Result<(), QueryError> {
    let Payment { index, key, .. } = select_payment(&model.lock(), selector);
    let must_exist = index < model.lock().get_payment_count() && model.lock().is_confirmed(index);
    connection.queue(sql::READ_PAYMENT, &[&key])?;
    let result = match connection.fetch_rows().await?.as_slice() {
        [] if !must_exist => Ok(()),
        [row] => {
            row.get_text(3)?;
            model.lock().check_payment_row(key, parse_payment_columns(row)?).map(drop)
        }
        rows => Err(format!("payment {key} has {} rows, expected 1", rows.len())),
    };
    result.map_err(QueryError::WrongAnswer)
}

pub async fn read_ledger(
    connection: &mut Connection,
    model: &SharedModel,
    selector: u64,
) -> Result<(), QueryError> {
    let read = start_account_read(&mut model.lock(), selector);
    connection.queue(sql::READ_LEDGER, &[&read.account])?;
    let parse_row =
        |row: &Row| Ok(LedgerRow { id: row.parse(0)?, key: row.parse(1)?, amount: row.parse(2)? });
    let rows = connection.fetch_rows().await?;
    let rows = rows.iter().map(parse_row).collect::<Result<Vec<_>, QueryError>>()?;
    model.lock().check_ledger(read, &rows).map_err(QueryError::WrongAnswer)
}

/// Parses `payer_id, merchant_id, amount` from the first three columns of `row`.
pub fn parse_payment_columns(row: &Row) -> Result<(u32, u32, Cents), QueryError> {
    Ok((row.parse(0)?, row.parse(1)?, row.parse(2)?))
}

/// Sends the queued balance query and verifies its answer.
async fn fetch_balance(
    connection: &mut Connection,
    model: &SharedModel,
    read: AccountRead,
) -> Result<Cents, QueryError> {
    let rows = connection.fetch_rows().await?;
    let [row] = rows.as_slice() else {
        let message = format!("account {} has {} rows, expected 1", read.account, rows.len());
        return Err(QueryError::WrongAnswer(message));
    };
    let balance = row.parse(0)?;
    model.lock().check_balance(read, balance).map_err(QueryError::WrongAnswer)?;
    Ok(balance)
}

/// Selects a recent payment, which exposes stale reads, or any payment, which needs cold pages.
/// Returns an unsent payment if the database has none.
fn select_payment(model: &TenantModel, selector: u64) -> Payment {
    let count = model.get_payment_count().max(1);
    let range = if selector & 1 == 0 { count.min(RECENT_PAYMENT_COUNT) } else { count };
    model.dataset.get_payment(count - 1 - (selector >> 32) as u32 % range)
}

/// Selects the payer of a selected payment, or its merchant one time in four.
fn start_account_read(model: &mut TenantModel, selector: u64) -> AccountRead {
    let payment = select_payment(model, selector);
    model.start_read(if selector & 0b110 == 0 { payment.merchant } else { payment.payer })
}
