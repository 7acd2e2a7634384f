//! Continues with the data of an earlier run, at a cost that follows that run's payments.
//!
//! Nothing is taken on trust: the final audit still compares every row with the adopted model.

use super::dataset::{Cents, MERCHANT_COUNT, Payment};
use super::model::TenantModel;
use super::requests::parse_payment_columns;
use crate::postgres::{Connection, QueryError};

/// Each key costs a cold page, and most databases have few new payments, so batches grow to this.
const MAX_BATCH_SIZE: u32 = 256;
/// More consecutive payments than can have failed in one run.
const MAX_GAP_LENGTH: u32 = 1 << 18;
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
    // The last payment of the history is loaded last.
    let last_payments = Vec::from_iter(
        dataset.history_count.checked_sub(1).map(|index| dataset.get_payment(index)),
    );
    if accounts.len() != MERCHANT_COUNT as usize + 1
        || last_payments.is_empty()
        || select_stored_payments(connection, last_payments).await?.is_empty()
    {
        return Ok(None);
    }

    // The merchants' balances say when all later payments have been found.
    let mut missing_cents = 0;
    for (merchant, row) in (0..MERCHANT_COUNT).zip(&accounts) {
        missing_cents += row.parse::<Cents>(1)?.0 - initial.get_confirmed_balance(merchant).0;
    }
    let (mut payments, mut next_index) = (Vec::<Payment>::new(), dataset.history_count);
    while missing_cents > 0
        && next_index
            < payments.last().map_or(dataset.history_count, |last| last.index) + MAX_GAP_LENGTH
    {
        let batch_size = (next_index - dataset.history_count).clamp(8, MAX_BATCH_SIZE);
        let candidates =
            (next_index..next_index + batch_size).map(|index| dataset.get_payment(index));
        let stored = select_stored_payments(connection, candidates.collect()).await?;
        missing_cents -= stored.iter().map(|payment| payment.amount.0).sum::<i64>();
        payments.extend(stored);
        next_index += batch_size;
    }
    Ok((missing_cents == 0).then(|| {
        let mut model = initial.clone();
        model.adopt_payments(&payments);
        model
    }))
}

async fn select_stored_payments(
    connection: &mut Connection,
    mut candidates: Vec<Payment>,
) -> Result<Vec<Payment>, QueryError> {
    let keys =
        Vec::from_iter(candidates.iter().map(|payment| format!("'{}'", payment.key))).join(",");
    let sql = format!(
        "SELECT payer_id, merchant_id, amount, idempotency_key FROM bench_payments \
         WHERE idempotency_key IN ({keys})"
    );
    let mut rows = Vec::new();
    for row in &connection.query(&sql).await?[0].rows {
        rows.push((row.parse(3)?, parse_payment_columns(row)?));
    }
    candidates.retain(|payment| {
        rows.contains(&(payment.key, (payment.payer, payment.merchant, payment.amount)))
    });
    Ok(candidates)
}
