//! `celldb db import`: a verified copy of one snapshot of a PostgreSQL database.
//!
//! The copy is loaded into a staged database, which gets its name only after the last check.

mod data;
mod differences;
mod schema;
mod settings;
mod source;
mod source_url;

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::Context;
use celldb_config::RegionConfig;
use celldb_control::create_database_atomically;
use tokio_postgres::Client;

use self::differences::check_acceptance;
use self::schema::Script;
use self::settings::SourceSettings;
use self::source::Source;
use self::source_url::SourceUrl;
use crate::sql_client::connect_to_database;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The name of the new database
    name: String,
    /// The PostgreSQL database. Use the variable, PGPASSWORD or ~/.pgpass for its password
    #[arg(long, value_name = "URL", env = "CELLDB_IMPORT_URL", hide_env_values = true)]
    from: String,
    /// Import despite this difference, as named by an earlier refusal; may be repeated
    #[arg(long, value_name = "DIFFERENCE", value_delimiter = ',')]
    accept: Vec<String>,
    /// The cell to use [default: the one with the most room]
    #[arg(long)]
    cell: Option<String>,
    /// The directory of psql and pg_dump [default: search PATH]
    #[arg(long, value_name = "DIRECTORY")]
    postgres_bin: Option<PathBuf>,
}

pub async fn run(config: &RegionConfig, arguments: ImportArgs) -> anyhow::Result<()> {
    let ImportArgs { name, from, accept, cell, postgres_bin } = arguments;
    let mut source = Source::connect(SourceUrl::parse(&from)?, postgres_bin.unwrap_or_default())?;
    let settings = SourceSettings::read(&mut source).await?;
    let url = create_database_atomically(config, cell.as_deref(), &name, async |staged| {
        let target = connect_to_database(config, &staged.url).await?;
        let result = copy_database(&mut source, &settings, &target, &accept).await;
        result.context("nothing was imported")
    })
    .await?;
    Ok(writeln!(stdout(), "{url}")?)
}

async fn copy_database(
    source: &mut Source,
    settings: &SourceSettings,
    target: &Client,
    accepted_names: &[String],
) -> anyhow::Result<()> {
    let snapshot = data::Snapshot::begin(source).await?;
    let before_data = Script::parse(&source.dump_section(&snapshot.id, "pre-data").await?)?;
    let after_data = Script::parse(&source.dump_section(&snapshot.id, "post-data").await?)?;

    let mut differences = settings.apply_to(target).await?;
    let collations = before_data.collations.iter().chain(&after_data.collations);
    differences.extend(settings.compare_collations(collations));
    check_acceptance(&differences, accepted_names)?;

    before_data.run_statements(target).await?;
    let digests = snapshot.copy_tables(source, target).await?;
    snapshot.copy_sequences(source, target).await?;
    after_data.run_statements(target).await?;
    snapshot.verify_tables(target, &digests).await
}
