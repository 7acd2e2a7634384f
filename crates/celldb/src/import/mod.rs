//! `celldb db import`: a verified copy of one snapshot of a PostgreSQL database.
//!
//! The copy is loaded into a staged database, which gets its name only after the last check.

mod data;
mod differences;
mod dynamic_sql;
mod live;
mod materialized_views;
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

use anyhow::{Context, anyhow};
use celldb_config::RegionConfig;
use celldb_control::{StagedDatabase, StagingConflict, create_database_atomically, find_url};
use celldb_placement::validate_database_name;
use xxhash_rust::xxh3::xxh3_64;

use self::data::Snapshot;
use self::differences::Obstacles;
use self::live::LiveImport;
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
    /// Let the source keep serving, and apply its changes until interrupted; a later run continues
    #[arg(long)]
    follow: bool,
    /// Verify the copy, stop the source's writes, apply its last changes, and print the URL
    #[arg(long, requires = "follow")]
    cutover: bool,
    /// Delete the copy of --follow, and remove its slot from the source
    #[arg(long, conflicts_with_all = ["cutover", "dry_run"])]
    cancel: bool,
    /// List every obstacle, copy no rows, and leave the source unchanged
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(config: &RegionConfig, arguments: ImportArgs) -> anyhow::Result<()> {
    let ImportArgs { name, from, cell, postgres_bin, .. } = &arguments;
    let source_url = SourceUrl::parse(from)?;
    if source_url.password.is_some() {
        move_url_to_environment(from)?;
    }
    let mut source = Source::connect(source_url, postgres_bin.clone().unwrap_or_default())?;
    let settings = SourceSettings::read(&mut source, name).await?;
    let url = if arguments.dry_run {
        return run_dry(config, &arguments, &mut source, &settings).await;
    } else if arguments.cancel {
        return LiveImport::open(config, &arguments, source).await?.cancel().await;
    } else if arguments.follow {
        LiveImport::open(config, &arguments, source).await?.run(&settings).await?
    } else {
        let mut obstacles = Obstacles::new(&arguments);
        let load = async |staged: &StagedDatabase| {
            let result =
                load_snapshot(config, &mut source, &settings, staged, &mut obstacles).await;
            result.context("nothing was imported")
        };
        create_database_atomically(config, cell.as_deref(), name, StagingConflict::Replace, load)
            .await?
    };
    Ok(writeln!(stdout(), "{url}")?)
}

/// Loads the definitions into a staged database of another name, so that a running import continues.
async fn run_dry(
    config: &RegionConfig,
    arguments: &ImportArgs,
    source: &mut Source,
    settings: &SourceSettings,
) -> anyhow::Result<()> {
    let ImportArgs { name, cell, follow, .. } = arguments;
    let mut obstacles = Obstacles::new(arguments);
    validate_database_name(name)?;
    if find_url(config, name).await?.is_some() {
        obstacles.record(anyhow!("database {name:?} already exists"))?;
    }
    if *follow {
        let descriptions = live::list_obstacles(source).await?;
        descriptions.into_iter().try_for_each(|text| obstacles.record(anyhow!(text)))?;
        obstacles.check_differences(&live::list_unblocked_writes(source).await?)?;
    }
    let staged_name = format!("dry-run-{:016x}", xxh3_64(name.as_bytes()));
    let staged =
        StagedDatabase::create(config, cell.as_deref(), &staged_name, StagingConflict::Replace)
            .await?;
    let result = load_snapshot(config, source, settings, &staged, &mut obstacles).await;
    result.and(staged.discard(config).await).and(obstacles.require_none())?;
    eprintln!("found no obstacle");
    Ok(())
}

async fn load_snapshot(
    config: &RegionConfig,
    source: &mut Source,
    settings: &SourceSettings,
    staged: &StagedDatabase,
    obstacles: &mut Obstacles<'_>,
) -> anyhow::Result<()> {
    let snapshot = Snapshot::begin(source).await?;
    copy_database(config, source, settings, &snapshot, &staged.url, obstacles).await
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
    config: &RegionConfig,
    source: &mut Source,
    settings: &SourceSettings,
    snapshot: &Snapshot,
    url: &str,
    obstacles: &mut Obstacles<'_>,
) -> anyhow::Result<()> {
    let target = &connect_to_database(config, url).await?;
    live::check_not_cut_over(source).await.or_else(|error| obstacles.record(error))?;
    let before_data =
        Script::parse(&source.dump_section(&snapshot.id, "pre-data").await?, obstacles)?;
    let mut after_data =
        Script::parse(&source.dump_section(&snapshot.id, "post-data").await?, obstacles)?;
    settings.keep_user_schema(target).await.or_else(|error| obstacles.record(error))?;

    let mut differences = settings.apply_to(target).await?;
    let collations = before_data.collations.iter().chain(&after_data.collations);
    differences.extend(settings.compare_collations(collations));
    differences.extend(settings.compare_names(&[&before_data, &after_data]));
    differences.extend(objects::list_omitted_objects(source).await?);

    differences.extend(objects::list_dynamic_functions(&before_data));
    differences.extend(versions::compare_versions(source, &[&before_data, &after_data]).await?);
    differences.extend(after_data.add_access_statements(source).await?);
    after_data.restore_key_order(source).await?;
    let refreshes = after_data.take_refreshes();
    obstacles.check_differences(&differences)?;

    let load_settings = settings.format_load_settings(&differences);
    before_data.run_statements(target, obstacles).await?;
    let differences =
        objects::check_definitions(target, &after_data, &load_settings, obstacles).await?;
    obstacles.check_differences(&differences)?;
    if obstacles.is_dry_run {
        return Ok(());
    }

    target.batch_execute(&load_settings).await?;
    let digests = snapshot.copy_tables(source, target).await?;
    snapshot.copy_sequences(source, target).await?;
    after_data.run_statements(target, obstacles).await?;
    // The functions of a view may rely on the application's search path.
    target.batch_execute(&format!("RESET search_path; {load_settings}")).await?;
    let errors = materialized_views::refresh_views(target, refreshes).await?;
    errors.into_iter().try_for_each(Err)?;
    snapshot.verify_tables(target, &digests).await?;
    data::continue_transaction_ids(source, target).await?;
    obstacles.check_differences(&objects::check_views(config, source, url, &load_settings).await?)
}
