//! Creation of a tenant's tables and history.

use std::fmt::Display;

use super::dataset::Payment;
use super::model::TenantModel;
use super::sql;
use crate::postgres::{Connection, QueryError};

const ROWS_PER_INSERT: usize = 100;
const FEATURE_NOT_SUPPORTED: &str = "0A000";

/// Replaces the sale's tables with the initial state of `model`.
pub async fn load_tenant(
    connection: &mut Connection,
    model: &TenantModel,
) -> Result<(), QueryError> {
    connection.query(sql::CREATE_SCHEMA).await?;
    let dataset = model.dataset;
    for accounts in split_batches(dataset.account_count) {
        let rows = accounts.map(|id| [id.to_string(), model.get_confirmed_balance(id).to_string()]);
        queue_insert(connection, "bench_accounts (id, balance)", rows)?;
        connection.sync().await?;
    }
    for indexes in split_batches(dataset.history_count) {
        let payments: Vec<_> = indexes.map(|index| dataset.get_payment(index)).collect();
        let payment_rows =
            payments.iter().map(|Payment { key, payer, merchant, amount, .. }| {
                [key as &dyn Display, payer, merchant, amount]
            });
        let table = "bench_payments (idempotency_key, payer_id, merchant_id, amount)";
        queue_insert(connection, table, payment_rows)?;
        let ledger_rows = payments.iter().flat_map(|payment| {
            payment.get_ledger_entries().map(|(account, amount)| {
                [account.to_string(), payment.key.to_string(), amount.to_string()]
            })
        });
        queue_insert(connection, "bench_ledger (account_id, payment_key, amount)", ledger_rows)?;
        connection.sync().await?;
    }
    match connection.query("ANALYZE bench_accounts, bench_payments, bench_ledger").await {
        Err(error) if error.get_sqlstate() != Some(FEATURE_NOT_SUPPORTED) => Err(error),
        _ => Ok(()),
    }
}

fn split_batches(count: u32) -> impl Iterator<Item = std::ops::Range<u32>> {
    (0..count)
        .step_by(ROWS_PER_INSERT)
        .map(move |first| first..count.min(first + ROWS_PER_INSERT as u32))
}

/// Queues one multi-row INSERT into `target`, a table name with its column list.
fn queue_insert<P: Display, const COLUMN_COUNT: usize>(
    connection: &mut Connection,
    target: &str,
    rows: impl Iterator<Item = [P; COLUMN_COUNT]>,
) -> Result<(), QueryError> {
    let parameters: Vec<P> = rows.flatten().collect();
    let placeholders: Vec<_> = (1..=parameters.len()).map(|number| format!("${number}")).collect();
    let tuples: Vec<_> = placeholders.chunks(COLUMN_COUNT).map(|tuple| tuple.join(", ")).collect();
    connection
        .queue_parse("", &format!("INSERT INTO {target} VALUES ({})", tuples.join("), (")))?;
    connection.queue_execute("", parameters)
}
