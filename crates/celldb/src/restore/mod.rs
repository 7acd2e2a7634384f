//! `celldb db restore`: a new database from an archive.

mod user_schema;

use std::io::{Write, stdout};

use anyhow::{Context, ensure};
use celldb_archive::{
    LiveDatabase, RestoreRequest, RestoreTarget, Timestamp, import_image, rebuild_database,
};
use celldb_config::RegionConfig;
use celldb_control::{DatabaseLocation, create_database_atomically, list_databases};
use celldb_protocol::Lsn;

use self::user_schema::replace_user_alias;
use crate::progress::ProgressReporter;

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The name of the archived database, which may have been deleted
    source: String,
    /// The name of the new database
    name: String,
    /// Restore the state at this time, such as 2030-01-31T12:00:00Z [default: the current state]
    #[arg(long, value_parser = parse_time)]
    time: Option<Timestamp>,
    /// Restore the state at this LSN of the database's group
    #[arg(long, conflicts_with = "time")]
    lsn: Option<u64>,
    /// Restore the newest archived state at once, even if it lacks acknowledged commits
    #[arg(long, conflicts_with_all = ["time", "lsn"])]
    allow_stale: bool,
    /// The cell of the new database [default: the one with the most room]
    #[arg(long)]
    cell: Option<String>,
    /// Read only the archive of this cell [default: those of all cells]
    #[arg(long, value_name = "CELL")]
    source_cell: Option<String>,
}

pub async fn run(config: &RegionConfig, arguments: RestoreArgs) -> anyhow::Result<()> {
    let RestoreArgs { source, name, time, lsn, allow_stale, cell, source_cell } = arguments;
    let target = time.map(RestoreTarget::Time).or(lsn.map(Lsn).map(RestoreTarget::Lsn));
    let listing = list_databases(config).await?;
    let find_database = |name| listing.databases.iter().find(|database| database.name == name);
    if source_cell.is_none() {
        listing.duplicate_names.require_unique(&source)?;
    }
    // Fail before the long part.
    ensure!(find_database(name.as_str()).is_none(), "database {name:?} already exists");
    let request = RestoreRequest {
        name: source.clone(),
        target: target.unwrap_or(RestoreTarget::Latest),
        allows_stale_state: allow_stale,
        source_cell,
        live_database: find_database(&source).map(convert_location),
        live_histories: listing.history_ids,
        removals: listing.removals,
    };
    let (image, point, lag) =
        rebuild_database(config, &request, create_progress_reporter("objects read")).await?;

    let creation = create_database_atomically(config, cell.as_deref(), &name, async |staged| {
        let progress = create_progress_reporter("pages loaded");
        import_image(config, &convert_location(&staged.location), &image, progress).await?;
        let replacement = replace_user_alias(config, &staged.url, &source, &name);
        replacement.await.context("cannot adapt the search paths to the new name")
    });
    let url = creation.await?;
    if let Some(lag) = lag {
        eprintln!("warning: {lag}");
    }
    eprintln!("restored {source} as of {point}");
    Ok(writeln!(stdout(), "{url}")?)
}

fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    text.parse().map_err(|_| "expected a date, a time and a UTC offset, as in 2030-01-31T12:00:00Z")
}

fn convert_location(location: &DatabaseLocation) -> LiveDatabase {
    LiveDatabase { cell: location.cell.clone(), group: location.group, id: location.id }
}

fn create_progress_reporter(unit: &str) -> impl FnMut(usize, usize) {
    let mut reporter = ProgressReporter::new();
    move |count, total_count| reporter.report(format_args!("{count} of {total_count} {unit}"))
}
