//! Continues with the data of an earlier run, at a cost that follows that run's payments.
//!
//! Nothing is taken on trust: the final audit still compares every row with the adopted model.

use super::dataset::{Cents, Dataset, MERCHANT_COUNT, Payment};
use super::model::TenantModel;
use super::requests::parse_payment_columns;
use crate::postgres::{Connection, QueryError};

const UNDEFINED_TABLE: &str = "42P01";

/// Returns `initial` plus the payments since, or `None` unless the database holds that history.
pub async fn adopt_data(
    connection: &mut Connection,
    initial: &TenantModel,
) -> Result<Option<TenantModel>, QueryError> {
    let dataset = initial.dataset;
    let sql = format!(
        "SELECT id, balance FROM bench_accounts WHERE id < {MERCHANT_COUNT} OR id >= {} ORDER BY id",
        dataset.account_count - 1
    );
    let accounts = match connection.query(&sql).await {
        Err(error) if error.get_sqlstate() == Some(UNDEFINED_TABLE) => return Ok(None),
        result => result?.remove(0).rows,
    };
    if accounts.len() != MERCHANT_COUNT as usize + 1 || !has_history(connection, &dataset).await? {
        return Ok(None);
    }

    let (mut payments, mut missing_cents) = (Vec::<Payment>::new(), 0);
    for (merchant, row) in (0..MERCHANT_COUNT).zip(&accounts) {
        let new_cents = row.parse::<Cents>(1)?.0 - initial.get_confirmed_balance(merchant).0;
        if new_cents != 0 {
            payments.extend(list_new_payments(connection, &dataset, merchant).await?);
        }
        missing_cents += new_cents;
    }
    missing_cents -= payments.iter().map(|payment| payment.amount.0).sum::<i64>();
    payments.sort_unstable_by_key(|payment| payment.index);
    Ok((missing_cents == 0).then(|| {
        let mut model = initial.clone();
        model.adopt_payments(&payments);
        model
    }))
}

/// The last payment of the history is loaded last.
async fn has_history(connection: &mut Connection, dataset: &Dataset) -> Result<bool, QueryError> {
    let Some(index) = dataset.history_count.checked_sub(1) else { return Ok(false) };
    let Payment { key, payer, merchant, amount, .. } = dataset.get_payment(index);
    let sql = format!(
        "SELECT payer_id, merchant_id, amount FROM bench_payments WHERE idempotency_key = '{key}'"
    );
    let columns = connection.query(&sql).await?[0].rows.first().map(parse_payment_columns);
    Ok(columns.transpose()? == Some((payer, merchant, amount)))
}

async fn list_new_payments(
    connection: &mut Connection,
    dataset: &Dataset,
    merchant: u32,
) -> Result<Vec<Payment>, QueryError> {
    // The history has used up at least two ids per payment.
    let sql = format!(
        "SELECT payment_key FROM bench_ledger WHERE account_id = {merchant} AND id > {}",
        2 * u64::from(dataset.history_count)
    );
    let mut payments = Vec::new();
    connection
        .stream_rows(&sql, |row| {
            let payment = dataset.find_payment(row.parse(0)?);
            payments.extend(payment.filter(|payment| payment.index >= dataset.history_count));
            Ok(())
        })
        .await?;
    Ok(payments)
}
