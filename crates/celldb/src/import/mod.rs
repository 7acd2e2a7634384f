//! `celldb db import`: a verified copy of one snapshot of a PostgreSQL database.
//!
//! The copy is loaded into a staged database, which gets its name only after the last check.

mod data;
mod differences;
mod objects;
mod schema;
mod settings;
mod source;
mod source_url;
mod versions;

use std::io::{Write, stdout};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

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

const URL_VARIABLE: &str = "CELLDB_IMPORT_URL";

#[derive(clap::Args)]
pub struct ImportArgs {
    /// The name of the new database
    name: String,
    /// The PostgreSQL database. Use the variable, PGPASSWORD or ~/.pgpass for its password
    #[arg(long, value_name = "URL", env = URL_VARIABLE, hide_env_values = true)]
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
    let source_url = SourceUrl::parse(&from)?;
    if source_url.password.is_some() {
        move_url_to_environment(&from)?;
    }
    let mut source = Source::connect(source_url, postgres_bin.unwrap_or_default())?;
    let settings = SourceSettings::read(&mut source, &name).await?;
    let url = create_database_atomically(config, cell.as_deref(), &name, async |staged| {
        let target = connect_to_database(config, &staged.url).await?;
        let result = copy_database(&mut source, &settings, &target, &accept).await;
        result.context("nothing was imported")
    })
    .await?;
    Ok(writeln!(stdout(), "{url}")?)
}

/// Every local user can read the arguments of a process. If `url` is among them, this replaces the
/// process by one that has it in its environment.
fn move_url_to_environment(url: &str) -> anyhow::Result<()> {
    let mut arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let option = format!("--from={url}");
    if let Some(index) = arguments.windows(2).position(|pair| pair == ["--from", url]) {
        arguments.drain(index..index + 2);
    } else if let Some(index) = arguments.iter().position(|argument| *argument == *option) {
        arguments.remove(index);
    } else {
        return Ok(());
    }
    let error =
        Command::new(std::env::current_exe()?).args(arguments).env(URL_VARIABLE, url).exec();
    Err(error).with_context(|| format!("cannot move --from to {URL_VARIABLE}"))
}

async fn copy_database(
    source: &mut Source,
    settings: &SourceSettings,
    target: &Client,
    accepted_names: &[String],
) -> anyhow::Result<()> {
    let snapshot = data::Snapshot::begin(source).await?;
    let mut before_data = Script::parse(&source.dump_section(&snapshot.id, "pre-data").await?)?;
    let mut after_data = Script::parse(&source.dump_section(&snapshot.id, "post-data").await?)?;
    if let Some(user) = settings.get_user_schema() {
        before_data.expand_user_alias(user);
    }
    after_data.restore_key_order(source).await?;

    let mut differences = settings.apply_to(target).await?;
    let collations = before_data.collations.iter().chain(&after_data.collations);
    differences.extend(settings.compare_collations(collations));
    differences.extend(settings.compare_names(&[&before_data, &after_data]));
    differences.extend(objects::list_omitted_objects(source).await?);
    differences.extend(objects::list_dynamic_functions(&before_data));
    differences.extend(versions::compare_versions(source, &[&before_data, &after_data]).await?);
    check_acceptance(&differences, accepted_names)?;

    let load_settings = settings.format_load_settings(&differences);
    before_data.run_statements(target).await?;
    let differences = objects::check_definitions(target, &after_data, &load_settings).await?;
    check_acceptance(&differences, accepted_names)?;

    target.batch_execute(&load_settings).await?;
    let digests = snapshot.copy_tables(source, target).await?;
    snapshot.copy_sequences(source, target).await?;
    after_data.run_statements(target).await?;
    snapshot.verify_tables(target, &digests).await?;
    data::continue_transaction_ids(source, target).await
}
