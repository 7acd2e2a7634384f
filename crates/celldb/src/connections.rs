//! `celldb db connections` and `celldb db disconnect`.

use std::io::{Write, stdout};
use std::time::Duration;

use anyhow::ensure;
use celldb_config::RegionConfig;
use celldb_control::get_url;
use tokio::time::{Instant, sleep};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error};

use crate::sql_client::connect_to_database;
use crate::table::format_table;

const HEADER: [&str; 7] =
    ["PID", "USER", "APPLICATION", "STATE", "TRANSACTION", "BLOCKED BY", "QUERY"];
const LIST_SESSIONS: &str = "
    SELECT pid::text, usename::text, application_name, state,
        round(extract(epoch FROM now() - xact_start), 1)::text || ' s',
        array_to_string(pg_blocking_pids(pid), ','), query
    FROM pg_stat_activity WHERE pid <> pg_backend_pid() ORDER BY xact_start, backend_start";
const TERMINATE_SESSIONS: &str = "
    SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE pid <> pg_backend_pid() AND pid = coalesce($1, pid)";

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// An overloaded database admits one request of an operator at a time, and refuses another after 0.5 s.
async fn retry_refusals<T, F: Future<Output = Result<T, Error>>>(
    request: impl Fn() -> F,
) -> Result<T, Error> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        let result = request().await;
        let state = result.as_ref().err().and_then(Error::code);
        if state != Some(&SqlState::INSUFFICIENT_RESOURCES) || Instant::now() >= deadline {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

pub async fn connect_as_operator(config: &RegionConfig, name: &str) -> anyhow::Result<Client> {
    let client = connect_to_database(config, &get_url(config, name).await?).await?;
    // The tenant's functions must not affect the operator's statements.
    retry_refusals(|| client.batch_execute("SET search_path = pg_catalog")).await?;
    Ok(client)
}

pub async fn print_connections(config: &RegionConfig, name: String) -> anyhow::Result<()> {
    let client = connect_as_operator(config, &name).await?;
    let rows = retry_refusals(|| client.query(LIST_SESSIONS, &[])).await?;
    // A tenant's text must not control the operator's terminal.
    let format_cell = |text: Option<&str>| text.unwrap_or_default().replace(char::is_control, " ");
    let rows = rows.iter().map(|row| std::array::from_fn(|index| format_cell(row.get(index))));
    Ok(write!(stdout(), "{}", format_table(HEADER, rows))?)
}

/// Ends the session `process_id`, or all sessions, and prints their process ids.
pub async fn disconnect(
    config: &RegionConfig,
    name: String,
    process_id: Option<i32>,
) -> anyhow::Result<()> {
    let client = connect_as_operator(config, &name).await?;
    let rows =
        retry_refusals(|| async { client.query(TERMINATE_SESSIONS, &[&process_id]).await }).await?;
    if let Some(process_id) = process_id {
        ensure!(!rows.is_empty(), "the database has no connection with the PID {process_id}");
    }
    Ok(rows.iter().try_for_each(|row| writeln!(stdout(), "{}", row.get::<_, i32>(0)))?)
}
