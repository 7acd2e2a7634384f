//! `celldb db export`: a SQL dump of one snapshot, read through a gateway like any other client.
//!
//! The dump is one transaction, so a dump that was cut short loads nothing.

mod checks;
mod definitions;
mod materialized_views;
mod publications;
mod queries;
mod restriction;
mod settings;
mod user_schema;

use std::io::{BufWriter, Write, stdout};
use std::pin::pin;

use anyhow::Context;
use celldb_config::RegionConfig;
use futures_util::TryStreamExt;
use tokio_postgres::error::{DbError, SqlState};
use tokio_postgres::{Client, Row};

use crate::access_statements::{ACCESS_STATEMENTS, AccessStatement, insert_before_refreshes};
use crate::connections::connect_as_operator;
use crate::definition_text::{DATABASE_WORDS, ROLE_WORDS, has_any_word};
use crate::progress::ProgressReporter;

/// Overrides the database's settings. The reader of standard output may stall for any time. The
/// search path hides the tenant's functions, and makes the catalogs print names with their schemas.
const BEGIN_SNAPSHOT: &str = "SET idle_in_transaction_session_timeout = 0;
    SET IntervalStyle = postgres; SET TimeZone = 'UTC'; SET search_path = pg_catalog;
    SET row_security = off; BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";

const DUMP_HEADER: &str =
    "-- A dump of a celldb database. Load it with: psql -v ON_ERROR_STOP=1 -f FILE URL

SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SET search_path = pg_catalog;
SET check_function_bodies = off;
";

const TRANSACTION_ID_WORDS: &[&str] = &["pg_current_xact_id", "txid_current", "xid8"];

pub async fn run(config: &RegionConfig, name: &str) -> anyhow::Result<()> {
    let client = connect_as_operator(config, name).await?;
    let mut output = BufWriter::new(stdout());
    write_dump(&client, name, &mut output).await.context("the dump is incomplete")?;
    Ok(output.flush()?)
}

async fn write_dump(client: &Client, name: &str, output: &mut impl Write) -> anyhow::Result<()> {
    client.batch_execute(BEGIN_SNAPSHOT).await?;
    check_views(client).await?;
    check_definitions(client).await?;
    let mut settings = settings::read_settings(client, name).await?;
    let schema = definitions::read_schema(client, &settings).await?;
    let position_queries = generate_statements(client, &[queries::SEQUENCE_POSITIONS]).await?;
    let mut last_statements = generate_statements(client, queries::AFTER_DATA).await?;
    last_statements.extend(checks::list_foreign_keys(client).await?);
    last_statements.extend(schema.refreshes);
    insert_before_refreshes(&mut last_statements, list_access_statements(client, name).await?);
    let after_data = [
        generate_statements(client, &position_queries).await?,
        schema.after_data,
        last_statements,
        materialized_views::list_row_checks(client, &schema.filtered_views).await?,
        generate_statements(client, queries::COMMENTS).await?,
        generate_statements(client, publications::QUERIES).await?,
    ]
    .concat();

    let uses_any = |words: &[&str]| {
        schema.before_data.iter().chain(&after_data).any(|statement| has_any_word(statement, words))
    };
    if uses_any(&[ROLE_WORDS, DATABASE_WORDS].concat()) {
        eprintln!(
            "warning: the schema reads current_user or current_database(), so the role and the \
             database that use the dump need the name of the exported database"
        );
    }
    let mut last_id = None;
    if uses_any(TRANSACTION_ID_WORDS) {
        last_id = generate_statements(client, &["SELECT txid_current()::text"]).await?.pop();
        eprintln!(
            "warning: the schema uses transaction ids, so a PostgreSQL server that loads the dump \
             needs a txid_current() above {}",
            last_id.as_deref().unwrap_or_default()
        );
    }
    settings.continue_transaction_ids(last_id);

    let before_data = [settings.before_schema, settings.load_settings, schema.before_data].concat();
    let after_data = [after_data, settings.after_schema].concat();
    let (start, end) = restriction::format_restriction(before_data.iter().chain(&after_data));
    writeln!(output, "{DUMP_HEADER}\n{start}\n\nBEGIN;")?;
    write_statements(&before_data, output)?;
    write_data(client, output).await?;
    write_statements(&after_data, output)?;
    client.batch_execute("COMMIT").await?;
    Ok(writeln!(output, "\n{end}\nCOMMIT;")?)
}

async fn list_access_statements(client: &Client, name: &str) -> anyhow::Result<Vec<String>> {
    let rows = client.query(ACCESS_STATEMENTS, &[]).await?;
    let format_row = |row: &Row| {
        let (kind, subject, statement) = (row.try_get(0)?, row.try_get(1)?, row.try_get(2)?);
        Ok(AccessStatement { kind, subject, statement }.format_statement(true, name))
    };
    rows.iter().map(format_row).collect()
}

/// A catalog of version 1 or 2 can hold an invalid view, with which the dump would not load.
async fn check_views(client: &Client) -> anyhow::Result<()> {
    let scans = generate_statements(client, &[queries::VIEW_SCANS]).await?;
    client.batch_execute("SAVEPOINT view_scans").await?;
    for query in scans {
        let result = client.prepare(&query).await;
        // Only reading such a view is refused. Its definition loads.
        let is_refusal = |error: &DbError| {
            *error.code() == SqlState::FEATURE_NOT_SUPPORTED
                && ["side effects", "record"].iter().any(|part| error.message().contains(part))
        };
        if result.as_ref().is_err_and(|error| error.as_db_error().is_some_and(is_refusal)) {
            client.batch_execute("ROLLBACK TO view_scans").await?;
            continue;
        }
        result.with_context(|| format!("`{query}` fails; drop or replace the view"))?;
    }
    if let Some(name) = generate_statements(client, &[queries::WIDE_VIEWS]).await?.first() {
        anyhow::bail!(
            "the view {name} has more columns than PostgreSQL accepts; drop or replace it"
        );
    }
    Ok(client.batch_execute("RELEASE view_scans").await?)
}

/// The load binds each definition as new text, which an earlier release bound by other rules.
async fn check_definitions(client: &Client) -> anyhow::Result<()> {
    let row = client.query_one("SELECT pg_catalog.celldb_check_definitions()", &[]).await?;
    let messages: Vec<String> = row.try_get(0)?;
    anyhow::ensure!(
        messages.is_empty(),
        "these definitions would not load, or would change their meaning; drop or replace them:\n  {}",
        messages.join("\n  ")
    );
    Ok(())
}

async fn query_catalog(client: &Client, query: &str) -> anyhow::Result<Vec<Row>> {
    Ok(client.query(&format!("{} {query}", queries::COMMON_TABLES), &[]).await?)
}

/// Returns the first column of every row of every query.
async fn generate_statements(
    client: &Client,
    queries: &[impl AsRef<str>],
) -> anyhow::Result<Vec<String>> {
    let mut statements = Vec::new();
    for query in queries {
        for row in query_catalog(client, query.as_ref()).await? {
            statements.push(row.try_get(0)?);
        }
    }
    Ok(statements)
}

fn write_statements(statements: &[String], output: &mut impl Write) -> std::io::Result<()> {
    statements.iter().try_for_each(|statement| writeln!(output, "\n{statement};"))
}

async fn write_data(client: &Client, output: &mut impl Write) -> anyhow::Result<()> {
    let copy_prefixes = generate_statements(client, &[queries::COPY_PREFIXES]).await?;
    let (table_count, mut row_count) = (copy_prefixes.len(), 0);
    let mut progress = ProgressReporter::new();
    for (number, prefix) in (1..).zip(&copy_prefixes) {
        writeln!(output, "\n{prefix} FROM stdin;")?;
        let mut rows = pin!(client.copy_out(&format!("{prefix} TO STDOUT")).await?);
        while let Some(row) = rows.try_next().await? {
            output.write_all(&row)?;
            row_count += 1u64;
            progress.report(format_args!("table {number} of {table_count}, {row_count} rows"));
        }
        writeln!(output, "\\.")?;
    }
    eprintln!("exported {row_count} rows of {table_count} tables");
    Ok(())
}
