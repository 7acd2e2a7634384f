//! Creation of a tenant's tables and history.

use std::fmt::Display;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::dataset::Payment;
use super::model::TenantModel;
use super::sql;
use crate::postgres::{Connection, QueryError, retry_errors_until};

const ROWS_PER_INSERT: usize = 100;
const MIN_PAYMENTS_PER_TRANSACTION: u32 = 1000;
const MAX_PAYMENTS_PER_TRANSACTION: u32 = 20_000;
/// A transaction adds at most this fraction of the loaded payments. Several rows then share the log
/// record of a page, while the indexes stay as sparse as after random inserts.
const GROWTH_DIVISOR: u32 = 4;
const FEATURE_NOT_SUPPORTED: &str = "0A000";
const DISK_FULL: &str = "53100";
const DISK_FULL_TIMEOUT: Duration = Duration::from_secs(120);

/// Replaces the sale's tables with the initial state of `model`.
pub async fn load_tenant(
    connection: &mut Connection,
    model: &TenantModel,
) -> Result<(), QueryError> {
    retry_while_disk_full(async || connection.query(sql::CREATE_SCHEMA).await).await?;
    let dataset = model.dataset;
    for ids in split_batches(dataset.account_count, ROWS_PER_INSERT) {
        retry_while_disk_full(async || insert_accounts(connection, model, ids.clone()).await)
            .await?;
    }
    for indexes in split_history(dataset.history_count) {
        let payments: Vec<_> = indexes.map(|index| dataset.get_payment(index)).collect();
        retry_while_disk_full(async || insert_payments(connection, &payments).await).await?;
    }
    match connection.query("ANALYZE bench_accounts, bench_payments, bench_ledger").await {
        Err(error) if error.get_sqlstate() != Some(FEATURE_NOT_SUPPORTED) => Err(error),
        _ => Ok(()),
    }
}

/// A load can write the log faster than checkpoints truncate it. Unlike a lost connection,
/// [`DISK_FULL`] means that `transaction` did not commit, so the load need not start over.
async fn retry_while_disk_full<T>(
    transaction: impl AsyncFnMut() -> Result<T, QueryError>,
) -> Result<T, QueryError> {
    let deadline = Instant::now() + DISK_FULL_TIMEOUT;
    retry_errors_until(deadline, |error| error.get_sqlstate() == Some(DISK_FULL), transaction).await
}

async fn insert_accounts(
    connection: &mut Connection,
    model: &TenantModel,
    ids: Range<u32>,
) -> Result<(), QueryError> {
    let rows = ids.map(|id| [id.to_string(), model.get_confirmed_balance(id).to_string()]);
    queue_insert(connection, "bench_accounts (id, balance)", rows)?;
    connection.sync().await.map(drop)
}

async fn insert_payments(
    connection: &mut Connection,
    payments: &[Payment],
) -> Result<(), QueryError> {
    payments.chunks(ROWS_PER_INSERT).try_for_each(|batch| queue_payments(connection, batch))?;
    connection.sync().await.map(drop)
}

fn queue_payments(connection: &mut Connection, payments: &[Payment]) -> Result<(), QueryError> {
    let payment_rows = payments.iter().map(|Payment { key, payer, merchant, amount, .. }| {
        [key as &dyn Display, payer, merchant, amount]
    });
    let table = "bench_payments (idempotency_key, payer_id, merchant_id, amount)";
    queue_insert(connection, table, payment_rows)?;
    let ledger_rows = payments.iter().flat_map(|payment| {
        payment.get_ledger_entries().map(|(account, amount)| {
            [account.to_string(), payment.key.to_string(), amount.to_string()]
        })
    });
    queue_insert(connection, "bench_ledger (account_id, payment_key, amount)", ledger_rows)
}

fn split_batches(count: u32, batch_size: usize) -> impl Iterator<Item = Range<u32>> {
    (0..count).step_by(batch_size).map(move |first| first..count.min(first + batch_size as u32))
}

fn split_history(history_count: u32) -> impl Iterator<Item = Range<u32>> {
    let mut loaded_count = 0;
    std::iter::from_fn(move || {
        let first_index = loaded_count;
        let batch_size = (loaded_count / GROWTH_DIVISOR)
            .clamp(MIN_PAYMENTS_PER_TRANSACTION, MAX_PAYMENTS_PER_TRANSACTION);
        loaded_count = history_count.min(loaded_count + batch_size);
        (first_index < loaded_count).then_some(first_index..loaded_count)
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_batches_cover_every_payment_once() {
        for history_count in [0, 1, 1000, 1001, 250_000] {
            assert!(split_history(history_count).flatten().eq(0..history_count));
        }
    }

    #[tokio::test]
    async fn retries_after_full_disk_but_not_after_unknown_outcome() {
        let mut sqlstates = [DISK_FULL, DISK_FULL, "40003"].into_iter();
        let result = retry_while_disk_full(async || match sqlstates.next() {
            Some(sqlstate) => {
                Err(QueryError::Server { sqlstate: sqlstate.to_owned(), message: String::new() })
            }
            None => Ok(()),
        });
        assert_eq!(result.await.unwrap_err().get_sqlstate(), Some("40003"));
    }
}
