//! `celldb db restore`: a new database from an archive.

mod api_tokens;
mod role_settings;
mod user_schema;

use std::fmt;
use std::io::{Write, stdout};

use anyhow::{Context, ensure};
use celldb_archive::{
    ArchiveLag, DatabaseImage, LiveDatabase, RestorePoint, RestoreRequest, RestoreTarget,
    Timestamp, import_image, rebuild_database,
};
use celldb_config::RegionConfig;
use celldb_control::{DatabaseLocation, StagedDatabase, StagingConflict, list_databases};
use celldb_protocol::Lsn;
use celldb_protocol::map_service::MapChangeError;

use self::api_tokens::delete_revoked_tokens;
use self::role_settings::rename_selected_roles;
use self::user_schema::replace_user_alias;
use crate::api::API_DATABASE;
use crate::progress::ProgressReporter;

#[derive(clap::Args, Default)]
pub struct RestoreArgs {
    /// The name of the archived database, which may have been deleted
    pub source: String,
    /// The name of the new database
    pub name: String,
    /// Restore the state at this time, such as 2030-01-31T12:00:00Z [default: the current state]
    #[arg(long, value_parser = parse_time)]
    pub time: Option<Timestamp>,
    /// Restore the state at this LSN of the database's group
    #[arg(long, conflicts_with = "time")]
    pub lsn: Option<u64>,
    /// Restore the newest archived state at once, or one a few seconds before --time, even if it
    /// lacks acknowledged commits
    #[arg(long, conflicts_with = "lsn")]
    pub allow_stale: bool,
    /// The cell of the new database [default: the one with the most room]
    #[arg(long)]
    pub cell: Option<String>,
    /// Read only the archive of this cell [default: those of all cells]
    #[arg(long, value_name = "CELL")]
    pub source_cell: Option<String>,
    #[arg(skip)]
    pub conflict: StagingConflict,
}

impl RestoreArgs {
    /// Returns the arguments for a copy of the current state of `source`.
    pub fn new(source: String, name: String, cell: Option<String>) -> Self {
        Self { source, name, cell, ..Self::default() }
    }
}

pub struct RestoredDatabase {
    pub url: String,
    point: RestorePoint,
    lag: Option<ArchiveLag>,
}

/// The archives do not give the requested state.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct SourceError(anyhow::Error);

pub async fn run(config: &RegionConfig, arguments: RestoreArgs) -> anyhow::Result<()> {
    let (source, mut reporter) = (arguments.source.clone(), ProgressReporter::new());
    let restore =
        restore_database(config, arguments, |line| reporter.report(line), async |_| Ok(()));
    let RestoredDatabase { url, point, lag } = restore.await?;
    if let Some(lag) = lag {
        eprintln!("warning: {lag}");
    }
    eprintln!("restored {source} as of {point}");
    Ok(writeln!(stdout(), "{url}")?)
}

/// Calls `prepare` with the URL of the complete database, before others can find it.
pub async fn restore_database(
    config: &RegionConfig,
    arguments: RestoreArgs,
    mut report_progress: impl FnMut(fmt::Arguments),
    prepare: impl AsyncFnOnce(&str) -> anyhow::Result<()>,
) -> anyhow::Result<RestoredDatabase> {
    let RestoreArgs { source, name, time, lsn, allow_stale, cell, source_cell, conflict } =
        arguments;
    let target = time.map(RestoreTarget::Time).or(lsn.map(Lsn).map(RestoreTarget::Lsn));
    let listing = list_databases(config).await?;
    let find_database = |name| listing.databases.iter().find(|database| database.name == name);
    if source_cell.is_none() {
        listing.duplicate_names.require_unique(&source)?;
    }
    // Fail before the long part.
    ensure!(find_database(name.as_str()).is_none(), MapChangeError::DatabaseExists { name });
    let request = RestoreRequest {
        name: source.clone(),
        target: target.unwrap_or(RestoreTarget::Latest),
        allows_stale_state: allow_stale,
        source_cell,
        live_database: find_database(&source).map(convert_location),
        live_histories: listing.history_ids,
        removals: listing.removals,
    };
    let progress = |count, total| report_progress(format_args!("{count} of {total} objects read"));
    let (image, point, lag) =
        rebuild_database(config, &request, progress).await.map_err(SourceError)?;

    let staged = stage_copy(config, cell.as_deref(), &name, conflict, &image).await?;
    let creation = staged.load_and_publish(config, async |staged| {
        let progress =
            |count, total| report_progress(format_args!("{count} of {total} pages loaded"));
        import_image(config, &convert_location(&staged.location), &image, progress).await?;
        let replacement = replace_user_alias(config, &staged.url, &source, &name);
        replacement.await.context("cannot adapt the search paths to the new name")?;
        let renaming = rename_selected_roles(config, &staged.url, &source, &name);
        renaming.await.context("cannot adapt the settings that name roles to the new name")?;
        if name == API_DATABASE {
            delete_revoked_tokens(config, request, &staged.url).await?;
        }
        prepare(&staged.url).await
    });
    Ok(RestoredDatabase { url: creation.await?, point, lag })
}

/// Creates the empty database `name` in a cell that can hold the pages of `image`.
async fn stage_copy(
    config: &RegionConfig,
    cell_name: Option<&str>,
    name: &str,
    conflict: StagingConflict,
    image: &DatabaseImage,
) -> anyhow::Result<StagedDatabase> {
    StagedDatabase::create_for_pages(config, cell_name, name, conflict, image.min_format_version)
        .await
}

pub fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    text.parse().map_err(|_| "expected a date, a time and a UTC offset, as in 2030-01-31T12:00:00Z")
}

fn convert_location(location: &DatabaseLocation) -> LiveDatabase {
    LiveDatabase { cell: location.cell.clone(), group: location.group, id: location.id }
}
