//! Applies migrations to one database, which records them in its table `celldb.migrations`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use celldb_config::RegionConfig;
use celldb_control::find_url;
use celldb_sql_parser::quote_literal;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;
use tokio_postgres::error::{DbError, SqlState};

use super::files::Migration;
use crate::sql_client::connect_with_heartbeats;

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Overrides the database's settings. Under contention, `SERIALIZABLE` would abort a backfill.
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED, READ WRITE";
/// The key is "celldbmg" in ASCII.
const TRY_LOCK: &str = "SELECT pg_catalog.pg_try_advisory_lock(7162249995199081831)";
const HAS_HISTORY: &str = "SELECT pg_catalog.to_regclass('celldb.migrations') IS NOT NULL";
const CREATE_HISTORY: &str = "CREATE SCHEMA IF NOT EXISTS celldb;
    CREATE TABLE IF NOT EXISTS celldb.migrations (
        version bigint PRIMARY KEY, file_name text NOT NULL, checksum bytea NOT NULL,
        applied_at timestamptz NOT NULL DEFAULT now())";

pub struct Migrator<'a> {
    pub config: &'a RegionConfig,
    pub migrations: &'a [Migration],
    pub lock_timeout: Duration,
    /// For how long after its first transient error a file is tried again.
    pub retry_period: Duration,
    pub is_dry_run: bool,
}

enum Failure {
    Transient(anyhow::Error),
    Permanent(anyhow::Error),
}

impl Migrator<'_> {
    /// Returns whether database `name` had pending migrations.
    pub async fn migrate_database(&self, name: &str) -> anyhow::Result<bool> {
        let (mut deadline, mut delay, mut had_pending) = (None, FIRST_RETRY_DELAY, false);
        loop {
            match self.run_attempt(name, &mut had_pending).await {
                Ok(0) => return Ok(had_pending),
                Ok(_) => {
                    (deadline, delay) = (None, FIRST_RETRY_DELAY);
                    continue;
                }
                Err(Failure::Permanent(error)) => return Err(error),
                Err(Failure::Transient(error)) => {
                    if Instant::now() >= *deadline.get_or_insert(Instant::now() + self.retry_period)
                    {
                        return Err(error);
                    }
                }
            }
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    /// Applies the first pending file, and returns the number of the others. It starts from the stored
    /// history, so an earlier attempt's unknown outcome does not matter, and with a login, so the file
    /// gets the defaults that earlier ones have stored.
    async fn run_attempt(&self, name: &str, had_pending: &mut bool) -> Result<usize, Failure> {
        let url = find_url(self.config, name).await.map_err(Failure::Transient)?;
        let url = url.context("it has been deleted").map_err(Failure::Permanent)?;
        let client =
            connect_with_heartbeats(self.config, &url).await.map_err(Failure::Transient)?;
        let history = read_history(&client).await.map_err(classify_error("celldb.migrations"))?;
        let pending = select_pending(self.migrations, &history).map_err(Failure::Permanent)?;
        for Migration { file_name, refusal, .. } in pending {
            if let Some(refusal) = refusal {
                return Err(Failure::Permanent(anyhow!("{file_name}: {refusal}")));
            }
        }
        *had_pending |= !pending.is_empty();
        let Some(migration) = pending.first().filter(|_| !self.is_dry_run) else { return Ok(0) };
        self.apply_migration(&client, migration, history.is_empty()).await?;
        if pending.len() > 1 {
            // The session may outlive its connection for a moment, and its locks must not.
            client.batch_execute("DISCARD ALL").await.map_err(classify_error("DISCARD ALL"))?;
        }
        Ok(pending.len() - 1)
    }

    async fn apply_migration(
        &self,
        client: &Client,
        migration: &Migration,
        is_first: bool,
    ) -> Result<(), Failure> {
        let Migration { version, file_name, checksum, statements, is_transactional, .. } =
            migration;
        let prepare_session = format!("SET lock_timeout = {}", self.lock_timeout.as_millis());
        client.batch_execute(&prepare_session).await.map_err(classify_error(file_name))?;
        let mut body = statements.join("\n;");
        if !is_transactional {
            lock_pending_migration(client, migration).await?;
            client.batch_execute(&body).await.map_err(classify_error(file_name))?;
            body.clear();
        }
        let checksum: String = checksum.iter().map(|byte| format!("{byte:02x}")).collect();
        // The row's key excludes a concurrent run, which may also be creating the table.
        let record = format!(
            "{BEGIN}; {};
            INSERT INTO celldb.migrations VALUES ({version}, {}, pg_catalog.decode('{checksum}', 'hex'))",
            if is_first { CREATE_HISTORY } else { "" },
            quote_literal(file_name),
        );
        client.batch_execute(&record).await.map_err(|error| match error.code() {
            Some(&SqlState::UNIQUE_VIOLATION) => Failure::Transient(error.into()),
            _ => classify_error("celldb.migrations")(error),
        })?;
        // One request, so that no round trip lengthens the file's locks.
        client.batch_execute(&format!("{body}\n;COMMIT")).await.map_err(classify_error(file_name))
    }
}

/// Excludes other runs from a file that is recorded only after it has run. Otherwise a delayed run
/// could repeat it after later files.
async fn lock_pending_migration(client: &Client, migration: &Migration) -> Result<(), Failure> {
    let Migration { version, file_name, .. } = migration;
    let rows = client.query_typed(TRY_LOCK, &[]).await.map_err(classify_error(file_name))?;
    if !rows.iter().any(|row| row.get(0)) {
        return Err(Failure::Transient(anyhow!("{file_name}: another run is applying a file")));
    }
    let history = read_history(client).await.map_err(classify_error("celldb.migrations"))?;
    match history.range(version..).next() {
        Some(_) => Err(Failure::Transient(anyhow!("{file_name}: another run has applied it"))),
        None => Ok(()),
    }
}

/// Returns the checksum of each applied version.
async fn read_history(client: &Client) -> Result<BTreeMap<i64, Vec<u8>>, tokio_postgres::Error> {
    if !client.query_typed(HAS_HISTORY, &[]).await?.iter().any(|row| row.get(0)) {
        return Ok(BTreeMap::new());
    }
    let rows = client.query_typed("SELECT version, checksum FROM celldb.migrations", &[]).await?;
    rows.iter().map(|row| Ok((row.try_get(0)?, row.try_get(1)?))).collect()
}

fn select_pending<'a>(
    migrations: &'a [Migration],
    history: &BTreeMap<i64, Vec<u8>>,
) -> anyhow::Result<&'a [Migration]> {
    let Some((&last_version, _)) = history.last_key_value() else { return Ok(migrations) };
    let (applied, pending) =
        migrations.split_at(migrations.partition_point(|file| file.version <= last_version));
    for Migration { version, file_name, checksum, .. } in applied {
        let Some(applied_checksum) = history.get(version) else {
            bail!("{file_name} was never applied, but the later version {last_version} was");
        };
        ensure!(applied_checksum == checksum, "{file_name} has changed since it was applied");
    }
    Ok(pending)
}

/// Returns a function that classifies an error of the step `context`.
fn classify_error(context: &str) -> impl Fn(tokio_postgres::Error) -> Failure {
    move |error| {
        let Some(report) = error.as_db_error() else {
            return Failure::Transient(anyhow::Error::new(error).context(context.to_owned()));
        };
        let error = anyhow!("{context}: {} {}", report.code().code(), report.message());
        if is_transient(report) { Failure::Transient(error) } else { Failure::Permanent(error) }
    }
}

fn is_transient(report: &DbError) -> bool {
    let code = report.code().code();
    code.starts_with("08") || ["40001", "40P01", "53000", "55P03", "57P01", "57P03"].contains(&code)
}
