//! The final comparison of every row of a database with what its clients were told.

use super::dataset::{Cents, Payment};
use super::model::TenantModel;
use super::requests::parse_payment_columns;
use crate::postgres::{Connection, QueryError};

/// The rows of a payment, as bits.
const PAYMENT_ROW: u8 = 0b001;
const DEBIT_ROW: u8 = 0b010;
const CREDIT_ROW: u8 = 0b100;
const ALL_ROWS: u8 = PAYMENT_ROW | DEBIT_ROW | CREDIT_ROW;

/// Checks that every confirmed payment has its three rows once, that no other row exists, and that
/// every balance matches. A payment of unknown outcome must be complete or absent.
///
/// Returns the number of rows read.
pub async fn audit_tenant(
    connection: &mut Connection,
    model: &mut TenantModel,
) -> Result<u64, QueryError> {
    connection.query("BEGIN ISOLATION LEVEL REPEATABLE READ").await?;
    let payment_count = audit_payments(connection, model).await?;
    audit_balances(connection, model).await?;
    connection.query("COMMIT").await?;
    Ok(3 * payment_count + u64::from(model.dataset.account_count))
}

/// Returns the number of payments in the database.
async fn audit_payments(
    connection: &mut Connection,
    model: &mut TenantModel,
) -> Result<u64, QueryError> {
    let mut found_rows = vec![0; model.get_payment_count() as usize];
    let mut mark_row = |payment: Payment, row_bit: u8| {
        let rows = &mut found_rows[payment.index as usize];
        if *rows & row_bit != 0 {
            return Err(format!("payment {} has a duplicate row", payment.key));
        }
        *rows |= row_bit;
        Ok(())
    };
    let sql = "SELECT payer_id, merchant_id, amount, idempotency_key FROM bench_payments";
    connection
        .stream_rows(sql, |row| {
            let payment = model.check_payment_row(row.parse(3)?, parse_payment_columns(&row)?);
            payment
                .and_then(|payment| mark_row(payment, PAYMENT_ROW))
                .map_err(QueryError::WrongAnswer)
        })
        .await?;
    connection
        .stream_rows("SELECT account_id, payment_key, amount FROM bench_ledger", |row| {
            let amount: Cents = row.parse(2)?;
            let row_bit = if amount.0 < 0 { DEBIT_ROW } else { CREDIT_ROW };
            let payment = model.check_ledger_row(row.parse(0)?, row.parse(1)?, amount);
            payment.and_then(|payment| mark_row(payment, row_bit)).map_err(QueryError::WrongAnswer)
        })
        .await?;
    for (index, rows) in (0..).zip(&found_rows) {
        if model.is_confirmed(index) && *rows != ALL_ROWS {
            let (key, row_count) = (model.dataset.get_payment(index).key, rows.count_ones());
            let message = format!("confirmed payment {key} has {row_count} of its 3 rows");
            return Err(QueryError::WrongAnswer(message));
        }
    }
    Ok(found_rows.iter().filter(|rows| **rows == ALL_ROWS).count() as u64)
}

async fn audit_balances(
    connection: &mut Connection,
    model: &TenantModel,
) -> Result<(), QueryError> {
    let mut expected_ids = 0..model.dataset.account_count;
    connection
        .stream_rows("SELECT id, balance FROM bench_accounts ORDER BY id", |row| {
            let actual: (u32, Cents) = (row.parse(0)?, row.parse(1)?);
            let expected = expected_ids.next().map(|id| (id, model.get_confirmed_balance(id)));
            if Some(actual) == expected {
                return Ok(());
            }
            Err(QueryError::WrongAnswer(format!(
                "account row is {actual:?}, expected {expected:?}"
            )))
        })
        .await?;
    match expected_ids.next() {
        Some(id) => Err(QueryError::WrongAnswer(format!("account {id} is missing"))),
        None => Ok(()),
    }
}
