//! `celldb db export`: a SQL dump of one snapshot, read through a gateway like any other client.
//!
//! The dump is one transaction, so a dump that was cut short loads nothing.

mod definitions;
mod queries;
mod settings;

use std::io::{BufWriter, Write, stdout};
use std::pin::pin;
use std::slice;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_control::{Operation, apply_operation};
use futures_util::TryStreamExt;
use tokio_postgres::{Client, Row};

use crate::progress::ProgressReporter;
use crate::sql_client::connect_to_database;

/// Overrides the database's settings. The reader of standard output may stall for any time.
const BEGIN_SNAPSHOT: &str = "SET idle_in_transaction_session_timeout = 0;
    SET statement_timeout = 0; SET TimeZone = 'UTC'; SET search_path = public;
    BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY";

const DUMP_HEADER: &str =
    "-- A dump of a celldb database. Load it with: psql -v ON_ERROR_STOP=1 -f FILE URL

SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SET search_path = public;
SET check_function_bodies = off;
SET TimeZone = 'UTC';

BEGIN;
";

pub async fn run(config: &RegionConfig, name: &String) -> anyhow::Result<()> {
    let url = apply_operation(config, &Operation::GetUrl, slice::from_ref(name)).await?.concat();
    let client = connect_to_database(config, &url).await?;
    let mut output = BufWriter::new(stdout());
    write_dump(&client, &mut output).await.context("the dump is incomplete")?;
    Ok(output.flush()?)
}

async fn write_dump(client: &Client, output: &mut impl Write) -> anyhow::Result<()> {
    client.batch_execute(BEGIN_SNAPSHOT).await?;
    check_views(client).await?;
    let settings = settings::read_settings(client).await?;
    let schema = definitions::read_schema(client).await?;
    let before_data = generate_statements(client, queries::BEFORE_DATA).await?;
    let after_data = generate_statements(client, queries::AFTER_DATA).await?;

    let comments = generate_statements(client, queries::COMMENTS).await?;
    let position_queries = generate_statements(client, &[queries::SEQUENCE_POSITIONS]).await?;
    let positions = generate_statements(client, &position_queries).await?;

    write!(output, "{DUMP_HEADER}")?;
    write_statements(&[settings.before_schema, schema.before_data, before_data].concat(), output)?;
    write_data(client, output).await?;
    write_statements(&[positions, schema.after_data, after_data, comments].concat(), output)?;
    write_statements(&settings.after_schema, output)?;
    client.batch_execute("COMMIT").await?;
    Ok(writeln!(output, "\nCOMMIT;")?)
}

/// A catalog of version 1 or 2 can hold an invalid view, with which the dump would not load.
async fn check_views(client: &Client) -> anyhow::Result<()> {
    for query in generate_statements(client, &[queries::VIEW_SCANS]).await? {
        let result = client.prepare(&query).await;
        result.with_context(|| format!("`{query}` fails; drop or replace the view"))?;
    }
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
